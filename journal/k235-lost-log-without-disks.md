# K235: the takeover of a lost log without disks never ends

An independent test of recorded histories found it. A host that held no disk crashed, and two log stores were emptied. The
host stayed `unreachable`, its watchers logged a failed recovery every 10 s, and the third store kept a purged disk's block.

**Cause.** Only a request for a disk that the log held could abandon it.

**Still open.** This fix was built and reverted, because it could lose flushes ([K237](k237-abandoned-log-of-missing-head.md)).

A watcher whose takeover has failed as damaged abandons the log if no head names it, and every head is readable. That
search only decides. The abandonment reads all heads again after it has sealed the log and waited out the lease. By then each
disk with a flush in the log names it, and stops only by a release, so reading the heads one by one misses none. A disk that
it finds keeps its claim on the log, as after a discard.

A missing head is in no listing, so the watcher first reads the heads that the readable commits and the checkpoint table
name. It remembers the disks that it found, and searches again only once the log holds none of them.

| Rejected | Reason |
|---|---|
| Trust the descriptor's `awake_disk_count` | It is as old as the last heartbeat |
| Abandon every damaged log | Its disks would then no longer be released without a request when the log returns |

**Test.** `known/lost_log_without_disks_stays.py` is an expected failure.
