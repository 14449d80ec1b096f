# What a backup needs before it deletes, or calls itself current

Eighteen bugs of 0.5.0 (K510 to K527) had one cause: the target concluded from absence, from a wall clock, or from one host's
settings. The options below were weighed by reasoning, not built; no speed was compared.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a disk deleted? | The source shows a head with that id in a deleted state. Heads are never removed, so the proof is permanent | The cluster id alone: a bucket that is restored from an older copy keeps its id and lacks disks. A limit on deletions per pass: a fleet purges legitimately at any rate |
| Which cluster is the source? | Id, `store` URL and the log of one of its hosts, which an earlier copy lacks. They are read before each job. That read is also the probe of the host's store | The endpoint too: hosts of one cluster may reach it through different proxies. Id and URL alone, my first version: a copy at another endpoint passed. One that has the stored log still does if only its hosts answer, since that equals a move |
| A source of 0.5.0 | Absent disks are kept and counted, and fail no pass | Failing the pass: every deletion would raise the alert until the upgrade |
| Retention | Stored; hosts add rules, and a command removes them | Refusing to start with other settings: a rolling change would be impossible, and guests run on those hosts |
| Clock for expiry | Its own stored clock, and the time of day as well | GC's clock: its timers start with a margin of more than two ticks, too coarse for short rules. A wall clock with a limited step: it never catches up after an outage, or else catches up with a wrong clock |
| Time of a point | The target's clock, unless both the source's and the stored one contradict it; then the median | The minimum of two clocks, as before, gives later writes if one is behind. The maximum hides points if one is ahead. Forcing times to rise spreads one wrong stamp to all later points, which then miss every spacing |
| A lost record | Rebuilt from the replica's snapshots, marked as damaged | Setting it aside: `restore --all` would then skip a disk whose data exists |
| A stalled holder | One slow failure limits its jobs to two per round | Failing at once for a `stall_reason`: a disk that is merely throttled has one too |

The new fields of a record are optional. Release 0.5.0 drops them, which only starts the timers again.

The rules are checked by tests of whole daemons on simulated time. No exhaustive model covers them; `tools/model`'s `backup` is about raw copies.
