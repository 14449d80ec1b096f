# What proves that a snapshot has expired

**Problem.** One wrong reading of a wall clock deleted a snapshot (K772). The options were compared by reading, not measured.

| Option | Result |
|---|---|
| Require a second reading, some minutes later | No help if the clock was wrong at the creation |
| A timer in GC's queue, as for a deleted disk | A wake drops the disk's entry with its timers, so the snapshot of a disk that is woken daily would never expire |
| **The end of the lifetime on `gc/clock`, in the snapshot** | It survives wakes and restarts. The wall clock still chooses the second |

Timers start at an upper bound of the clock, which would delay each expiry by 2.5 polls. The comparison here tolerates one step instead, so expiries
are as punctual as before. A wrong wall clock can therefore still take two steps off a lifetime, 4 minutes by default.

A snapshot has no such time if release 0.5.0 created or rewrote it, if a backup restored it, or if the clock was replaced. When it is due, GC starts its
whole lifetime on the clock, so it lives up to twice as long. Hosts of 0.5.0 still expire it by their wall clocks.
