# K557: the example control plane slept the disk of a guest that had just been started

**Found by** an independent test that delayed the supervisor's `sleep`. A further `start` then succeeded for a guest that got EIO.

**Cause.** A repeated wake returns the same attachment, so its id does not identify a guest. And only a takeover made the example stop an earlier guest.

**Fix.** The supervisor labels the attachment before it stops the guest. A start that finds that label, before its wake or after it has started the guest, finishes the sleep
and wakes the disk again. Every wake that yields a new attachment first stops the previous guest.

A `sleep` that fails while a socket has a client would not do: it could still land between the wake and the VMM's connection.

**Cost.** One swap of the head for each idle sleep, and one status request for each start.

**Test.** `example_never_leaves_a_started_guest_on_an_attachment_that_ends`. It fails with the previous example.
