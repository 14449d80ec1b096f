# Format 6

## Problem

Two savings of round trips store what 0.5.0 misreads: [batches of entries](holder-batches.md), and the reservation that a creation writes before it looks for a lost head. Both were enabled while a
listing showed no log of 0.5.0. Independent tests found the flaw within minutes: a host that starts later is in no listing ([K840](bugs/k840-old-host-ignores-batches.md), [K841](bugs/k841-reservation-hides-lost-head.md)).
The absence of a log was no proof, and we had avoided the format only so that users would gain without a command.

## Options

Compared by reading; only the last was built.

| Option | Result |
|---|---|
| Peers expand every batch when 0.5.0 appears | Leaves a window of seconds, and does nothing for the reservation |
| Version 6 only for `cluster/format` | A paused host of 0.5.0 whose log was recovered returns without a start, and has stopped reading that key |
| Version 6 for every head too | Rewrites all heads: 377 s for 200,000 disks in format 5's migration |
| **Version 6 for `cluster/format` and descriptors** | 0.5.0 cannot start. One that returns from a pause can neither take a host over nor abandon its log, and is shown as `incompatible` |

`finalize` refuses while a guest may wait on such a host, so one that returns has none. What remains is that a client can still send it requests for sleeping disks, which it serves with the bugs of 0.5.0, and that its
listings of awake disks are incomplete.

The stages stay in one order: a bucket without indexes first completes format 5. One object with two independent flags would have saved that bucket one wait of 2 s.

An independent test showed that 0.5.0 can also join in a race with `finalize`: [K930](bugs/k930-old-host-outlasts-finalize.md).

## Hosts of 0.4.0

They are refused, which ends [K595](bugs/k595-hosts-of-0.4.0.md). Deleted with them: the rollback of a hand-over to protocol 1, with the model's rule `AbandonJournalBeforeRollback`; the request for the daemon's version;
the reasons of errors that were inferred from their text; and the separate fork and wake.

The stage without indexes stays. It serves stored data of formats 1 to 4, and hosts of 0.5.0 on such a bucket. Finalizing it at the first start would have let us delete the passes over all heads and the older undelete, but would keep a crashed daemon's guests waiting
for the migration.
