# A crash after the guest has left

**Problem.** The store could not show that a crashed host had no unflushed writes. A disk whose guest had flushed and disconnected was listed as
asleep, but refused snapshots, forks, exports and sleeps until somebody discarded writes that did not exist.

| Option | Result |
|---|---|
| A log record at the disconnection, and another before the next client | A new record type behind the format gate. Checkpoints, truncation and both kinds of replay would have to carry the state to the head |
| Mark every disk that has been idle for a while | A running guest's write would then wait for a PUT after each pause |
| **A flag in the head, set a second after a disconnection** | The takeover needs no change, since it keeps the head's fields. Release 0.4.0 drops the flag, which only brings the refusal back |

The holder stops completing writes before it sets the flag, and continues only after a swap has cleared it. The flag is therefore true in every version of the head
that has it, whether or not the client really has left. A disconnection is only the hint for when it is cheap, so connections need no counting.

**Cost.** Two swaps of the head for each disconnection that no sleep follows within a second, and the next client's first write waits for the second one.
Flushes are not affected. A disk that never had a client is not marked.

**A resize** of such a disk at first ended the attachment, like that of any sleeping disk, so a holder that had only been paused could not take its client back.
Refusing the resize would have brought the problem back for a crashed holder. It now keeps the attachment: a re-attachment starts from the head, takes its size, and announces that to the guest.
