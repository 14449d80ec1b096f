# K306: the abandonment of a lost log makes an idle disk `damaged`

**Open. Found by** an independent test of the fix of [K235](k235-lost-log-without-disks.md), which causes it. A host crashed with one
awake disk that had no record in its log. Two log stores lost the log, and the disk's head was missing. A watcher abandoned the log.
After every object was restored, the wake failed with `damaged`. `accept-checkpoint --discard-flushes` freed the disk, and lost nothing.

**Cause.** Neither a head nor a record named the disk, and a head that names an abandoned log is
[`damaged`](k256-missing-head-during-discard.md).

| Rejected | Reason |
|---|---|
| Keep the log if its descriptor counts an awake disk | That count is as old as the last heartbeat. A host that crashes just after its last sleep has the same descriptor, which is K235's script, and has no workaround |
| Release such a head, since the complete log store has no record of it | That store may have lost the last flush without a trace, so the wake could hide a loss |

**Test.** `leads/abandonment_damages_idle_disk.py` is an expected failure.
