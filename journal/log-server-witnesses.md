# Who frees a recovered log's streams

**Problem.** Release 0.5.0 deleted them at once if the recoverer's `--store` URL and endpoint equalled the dead host's. A copy of the bucket can
have both ([K560](bugs/k560-bucket-copy-deletes-streams.md)). A copy that is made after the crash equals the original byte for byte, `cluster/id`
included, so a host that starts later cannot tell which of the two it has.

| Option | Result |
|---|---|
| Compare the cluster's id too | A copy has it |
| Let the servers record which bucket recovered the log first | The copy can be first, and the flushes are then only in the copy |
| Always wait for `--log-retention`, as log stores do | Safe, but a bucket has no capacity and a server has: three crashes of busy hosts in a week would fill 4 GiB |
| Retain, and let a full server evict | The original's flushes then depend on how much the copy's hosts write |
| Any host that the log's host has sent a request | [K177](bugs/k177-host-on-outdated-copy.md) again: a host that was moved to an outdated copy sends requests there |
| **A witness deletes at once. Any other host fences, and deletes after the retention** | In a running cluster the dead host's watchers are witnesses, so nothing changes there |

A witness has had a request from the log's host and then seen one of its heartbeats, and it deletes only after a further heartbeat of its own. These are
the two rules that 0.4.0 had for log stores. The process that resumes the host's guests from their journals, with the same URL, counts too. Otherwise
each crash of a cluster's only host would take a log's space for a week.

**Wrong guess.** A retention alone seemed enough. But a copy can abandon a log without reaching its servers, or know only groups that the original has
dropped since. The original's host then writes the log for months, and the copy's sweep deleted its live streams. So a host that is no witness fences
them, which makes the original leave the log, and the retention starts again if a stream is open at its end. Log stores had the same gap: at the
end of the retention, a lane that the takeover has not sealed gets a seal, and a second retention. So the records of an abandoned log, and those that a
dropped group has left in a store that was down, stay twice as long.

**Cost.** One GET for each pair of logs that exchange requests, in clusters with log servers. A deletion waits for one heartbeat. A sweep that finds
retained streams sends one LIST. If all hosts fail together and lose their journals, their streams, each at most `--max-log-size`, stay for 7 days. Servers
that fill up meanwhile send flushes to the bucket.

**What remains.**

- A copy runs for the whole retention while nobody recovers the original. The only alternative is never to free such streams.
- A host of the original continues on a copy that has its last heartbeat, or resumes its guests on one. That equals a deliberate move of the bucket in
  every response, as K177 shows. The original's takeover notices the raised floors, and waits.
- A host of 0.5.0 on the copy still deletes at once.
