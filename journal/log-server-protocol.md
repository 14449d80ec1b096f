# The safety of log servers

## Problem

Acknowledging at two of three servers needs a takeover that can tell "this server never had the flush" from "it lost it". Log
stores cannot, so they write all three copies, and a dead zone sends their flushes to the main bucket. A first model, of one record
and one recoverer, had found six rules around an incarnation that changes with each start of a server. It lacked truncation,
racing recoverers, replaced members, deletion, leases and groups of two. `docs/internals/log-servers.md` has the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a server returns | The host copies the missing records to it, and publishes its new incarnation. Or groups never change | Immutable groups. No copying, and `CatchUpBeforeRejoin` holds trivially. The old group stays until checkpoints cover it |
| What identifies a restarted server after a power loss | An id of its journal. Or the stream's own incarnation, stored, with continuity only in memory | The second. With a journal id, a late duplicate of `Open` after a `Delete` looks like an intact, empty stream. That was found by writing out the requests, before the model |
| Whether a fence is stored | | No. A restart ends continuity, which refuses appends anyway |
| The lease of cached reads | A third lease that applies while a group is listed, with a cut of the running lease before the first such heartbeat. Or a commit lease of 400 ms for the log's whole life, and a heartbeat lease of 63 s | The second, which needs no new field and no transition. It costs a host whose servers are all down a read of its descriptor every few hundred milliseconds |
| Abandonment | Fence whichever servers answer. Or wait out the heartbeat lease | The wait, of about 70 s. It outlasts a request, whose discard then took effect unreported; now only a repetition discards. An emptied server at the same address does not show that the member is dead |
| An unreadable batch that only one member has | Treat it as damage, or wait for that member. Or ask the others | Ask. If the members that lack it cover every pair, it was never acknowledged. Otherwise a server that dies just after the fence would block a takeover for a flush that nobody was promised |

The model has twelve rules beyond the six, and found no flaw in them. Two are easy to miss: `CheckStreamFloor`, because a restored descriptor makes a
truncated stream look like one without records, and `DeleteOnlyDroppedGroups`, because a sweep otherwise deletes a stream between its
`Open` and its heartbeat. `CheckServerGroupEnd` is not needed under the assumption of one rollback. It costs one field, and limits two
rollbacks to the last second.

The first scenarios had 13 million states, and took 62 s on a busy machine. Giving each scenario only the faults that its rules need
cut the larger ones from 3 million to about 1 million. Every removal still has a counterexample.

## Freeing streams

A copy of the main bucket is identical to the original, so its hosts can recover a crashed host's log, and would then delete flushes
that the original has not recovered yet.

| Option | Result |
|---|---|
| Keep streams for `--log-retention`, as log stores do | Up to 2 GiB for each crash, for a week, on a journal of a few GiB |
| Let a server evict recovered streams when it is full | Not built. The loss would then depend on load |
| Delete at once if the deleter has the log's store URL and endpoint | Built first. In the fault campaign each host has a relay of its own, so every log was retained, and the servers were full after 35 s |
| Also if the deleter has seen the log's heartbeats advance | Rejected: a host on a live replica sees that too |
| Also if the log's host has sent the deleter a request | Chosen. The request names a log of the receiver, which the sender found in its own bucket. Watchers get one twice a second |

## The price

If one server is destroyed and a second has restarted, no proof exists, although the other two almost always have every flush. In a
test they listed all 1,012, and the only exit, `accept-checkpoint`, discarded them all. It now replays their unbroken chain. A takeover
does not do that by itself, since a rolled-back server would then lose flushes silently.
