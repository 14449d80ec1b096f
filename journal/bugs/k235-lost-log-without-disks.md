# K235: the takeover of a lost log without disks never ended

An independent test of recorded histories found it. A host that held no disk crashed, and two log stores were emptied. The
host stayed `unreachable`, its watchers logged a failed recovery every 10 s, and the third store kept a purged disk's block.

**Cause.** Only a request for a disk that the log held could abandon it.

**First attempt.** A watcher abandoned a damaged log if no head named it, and the heads that its readable commits named existed.
A missing head whose commits were missing too was in neither set, so this lost flushes ([K237](k237-abandoned-log-of-missing-head.md)).

**Fix.** A watcher whose takeover has failed as damaged abandons the log only if it can name every disk with a flush in it:

1. The checkpoint table and the main bucket's lanes are complete, and so is one member of each lane group, with its marker. A flush
   is in all three members.
2. Each disk in any readable commit has a head that is readable, no older than the commit's epoch, and does not name the log.
3. No other head names the log or is unreadable.

That search only decides. The abandonment reads all heads again after it has sealed the log and waited out the lease, and a disk that
it finds keeps its claim. A head that names the log later is `damaged` ([K256](k256-missing-head-during-discard.md)). The watcher remembers
the disks that it found, and searches again only once the log holds none of them.

Hosts of 0.3.0 ignore K256's field. Steps 1 and 2 protect them too, unless the third store has also lost the flush
[without a trace](../../docs/log-stores.md#what-cannot-be-detected) and the head is missing.

| Rejected | Reason |
|---|---|
| Trust the descriptor's `awake_disk_count` | It is as old as the last heartbeat |
| Abandon every damaged log | Its disks would then no longer be released without a request when the log returns |
| K256's field without step 1 | The loss of K237 would be reported, but still be permanent: the clean-up deletes the restored commits |
| Version 4 for an abandoned descriptor | Hosts of 0.3.0 could no longer list the hosts |

**Remainder.** If no store has a complete copy, nothing shows which disks had flushes in the log. A log without disks then equals one
whose only disk has a missing head, and it stays unrecovered. So does a lost log of 0.2.0 or 0.3.0, whose members are not mirrors.
`known/log_without_copies_or_disks_stays.py` is an expected failure.

**Tests.** `known/lost_log_without_disks_stays.py`, `rules::unused_logs` and the `abandonment` model.
`unrecoverable_logs_do_not_stop_failure_detection` now wakes a disk on each host, so that its logs stay unrecoverable.
