# The simulator

## Problem

The model checks the protocol's rules, not the code. End-to-end tests run the code, but reach a few interleavings a
minute and cannot repeat one. The simulator runs the production daemon through many interleavings, repeatably.

## Execution

| Option | Result |
|---|---|
| madsim | Not built: it needs patched dependencies. |
| turmoil | Not built: it simulates TCP, and the engine's boundary is the `Backend` trait above it. |
| tokio's paused clock, with tasks wrapped by the injected `Environment` | Chosen. The wrapper pauses, crashes, delays and reorders a host's tasks. |

`watch` receivers and `select!` draw from tokio's own generator, and seeding it needs `--cfg tokio_unstable`, which
`.cargo/config.toml` sets. tokio's `UnhandledPanic::ShutdownRuntime` aborted the process on the first panicking task
("RefCell already borrowed"), so a panic hook ends the seed instead.

Each seed disables a random subset of the requests, commands and faults, and gives each host its own small thresholds.
More than half of the pauses and crashes wait for the host's next request of a chosen kind, so that they fall between
two steps of a protocol. Guests use at most 640 KiB of a disk of up to 2.6 GiB, across a boundary between manifest pages.

## The oracle

Every write stamps its cells, which are parts of a block at odd byte offsets. A stamp is allowed from the write's issue
until a later write has completed. An image is a valid generation if the intervals of all its cells share a time that
lies within a flush, a sleep or a snapshot, and is not before the newest acknowledged flush.

- Reading the whole disk after every wake would be simpler, but would warm the cache and hide the cold paths. A new guest
  usually reads only the cells that its predecessor left undetermined.
- A false acknowledgement shows only if the host dies before it catches up. So 2% of the flushes, and some random
  moments, copy the bucket and wake the disk in the copy. A quarter of these audits first damage a pack or a slot, and
  accept an error but no other data.
- An error is allowed only if a wake, resize, restore, delete or GC maintenance may have taken the disk. That checks that
  re-attachment is invisible to guests.

## The daemon

At first the simulator had its own copy of the daemon's logic: a lock per disk, sleep, shutdown, resumption and requests
between hosts. Bugs in the real ones were out of its reach. Now it replaces three traits: `Environment`, the API client's
`Transport`, and `Sockets`.

| Option | Result |
|---|---|
| HTTP over simulated TCP | Not built: it would simulate hyper, and its connection tasks escape `Environment`. |
| The oracle observes the operator | Not built: an operator does not see forwarded requests, the sleep that a forced wake asks for, or a request that runs after its timeout. |
| Whole requests in memory, observed where they arrive | Chosen. A task-local trace attributes each socket that is bound or closed to its request. |

A seed cost 50 ms of CPU instead of 46 in one pair of runs on a busy machine, and 63 instead of 43 in another.

The copy refused 40% of a forced wake's sleep requests outright. With message faults instead, and with a fifth of the wakes
placed by `auto`, fewer seeds have a superseded guest that flushes: 26% instead of 35%. Raising the fault probabilities from
0, 0.1, 0.2 and 0.5 to 0.02, 0.15, 0.3 and 0.7 gave only 27%.

The oracle needed one more rule: a sleep on another host ends a recovered attachment, so its old holder may then fail.

| Bug injected into the daemon | Failing seeds |
|---|---|
| A lost disk gets a resume record | 3 of 110 |
| A sleep ignores its attachment id | 3 of 266 |
| A request's deadline is ignored | 3 of 432 |
| A drain or shutdown ignores admitted wakes | 3 of 794 |
| A draining host accepts wakes | **0 of 1,000**: the host is checked only when the drain responds |

## Bugs found

| Where | Bug | Frequency | Fix |
|---|---|---|---|
| Takeover | A sealed log named the *disk* that a forced wake had asked for. If the holder woke that disk again before noticing the seal, the new attachment was closed for good. No flushed data was lost. | 1 of 12,000 seeds | Name the attachment id. `tools/sim/tests/regressions.rs` |
| Export | An export that expired while it began reported a damaged object. | 1 of 20,000 seeds | Report the expiry |
| Engine | A log and its context referenced each other, so an engine dropped without a shutdown was never freed: 28 GB after 10,000 seeds. | Every seed | `Drop for Engine`; 0.4 GB after 100,000 |
| Restart | The flush before a resume record was subject to `--request-deadline`, so a slow store left no record. | 3 of 5,000 seeds | Rely on the release instead |
| Restart | If a release landed, its response was lost and the head was then edited, the disk was closed as fenced, not released. | 1 of 6,000 seeds, with the fix above | It stays fenced, and `suspend_disk` checks the head instead. Closing it as released was rejected: `sleep` could then return another guest's content version |
| Restart | A disk could be resumed after a drain or shutdown had begun, which then missed it. | 3 of 45,000 seeds | Refuse it, and keep the record |
| fsck | Under a small memory limit it read one page per round trip, so an awake disk replaced each run before it was read. It gave up, or outlasted the timeout. | 4 of 100,000 seeds | A minimum batch size |
| Checkpoint | With both a spill and moved blocks, it merged a run whose pack it had not uploaded yet. If the caches had lost the page, the merge failed and GC reported damage. No data was lost. | 1 of 100,000 seeds | Upload that pack first |
| Cache | A read that raced with eviction trusted its CRC. Found by reasoning from the first mistake below. | | [cache.md](cache.md) |

Mistakes in the simulator itself:

- The first ETag was a CRC64 of the body. Objects end in their own CRC64, so all heads of equal length had one ETag, and
  15 of 35 seeds failed.
- The oracle forgot a snapshot's cut if it happened before the guest had read the disk (22 of 3,000 seeds).
- The leak check assumed that all disks were asleep, but a wake that nobody waits for can finish late (2 of 20,000).

## Injected bugs

Each was applied alone, and run from seed 0 until three seeds had failed or the stated count was reached. The rows come
from three successive versions of the simulator, so their seeds cannot be repeated at one commit.

| Bug | Failing seeds |
|---|---|
| A flush is acknowledged one generation early | 6 of 8 |
| A record is acknowledged before its ancestors | 3 of 37 |
| An empty flush does not confirm ownership | 3 of 36 |
| The lease counts from the heartbeat's response | 3 of 2,156 |
| Recovery does not wait for the lease | 3 of 1,071 |
| Recovery does not wait for the lease of disks without records | 4 of 68 |
| The lease has no margin for clock rates | 3 of 16,420 |
| Truncation passes one uncheckpointed record | 6 of 8 |
| Seals are deleted | 3 of 38 |
| Recovery ignores slots written after its listing | 3 of 103 |
| Recovery skips a head whose chain does not advance | 1 of 40,000 |
| A new delta drops the earlier ones | 3 of 61 |
| Re-attachment ignores the attachment id | 5 of 15 |
| Re-attachment requests no checkpoint | **0 of 10,000** |
| An attachment is resumed after a crash | 3 of 534 |
| A 412 for the caller's own write counts as a conflict | 6 of 13 |
| A 409 for an absent key counts as written | 3 of 17 |
| A checkpoint includes unflushed packs | 3 of 248 |
| A partial write ignores a concurrent overwrite | 4 of 24 |
| The cache verifies no checksum | 4 of 72 |
| GC ignores the watermark | 6 of 8 |
| GC ignores snapshots | 4 of 10 |
| GC ignores the packs that a delta names | 3 of 95 |
| The watermark passes an unflushed pack | 4 of 31 |
| A fork does not confirm its snapshot | 3 of 1,151 |
| GC releases the pin of a deleted fork that still has snapshots | 3 of 174 |
| GC releases a slow fork's pin without occupying its key | 1 of 10,000 |
| Compaction moves blocks that were overwritten meanwhile | 3 of 44 |
| A reader does not retry after a 404 | 3 of 69 |

The one that survives appears to cost only latency, since the periodic checkpoint follows, and the simulator bounds only
the time after the faults (180 s a step). Three others are so rare that CI's 10,000 seeds can miss them.

Survivors and rare catches changed the simulator:

| Change | Bug | Before | After |
|---|---|---|---|
| The old guest flushes the moment that another wake returns; forced wakes aim at isolated holders | Empty flush without confirmation | 3 of 414 | 3 of 36 |
| | No lease wait for disks without records | 3 of 3,851 | 4 of 68 |
| | Lease from the response | 2 of 10,000 | 3 of 2,156 |
| Writes may overlap | Partial write race | 0 of 10,000 | 4 of 24 |
| Every clock is at the limit of its rate | No margin | 0 of 10,000 | 3 of 16,420 |

## 100,000 seeds

At e71a3b3, seeds 0 to 99,999 all passed: 465 s on 12 threads of a loaded machine, 34 ms of CPU a seed. At 67ee057, after
re-attachment was changed to use one checkpoint, seeds 100,000 to 199,999 all passed too. So did seeds 2,000,000 to 2,099,999 at 754ed2b. The counts are from the first run.

| Event | Seeds | Count |
|---|---|---|
| Store request | 100,000 | 104,424,103 |
| Acknowledged flush that waited | 99,694 | 7,184,362 |
| Flush acknowledged under the lease | 79,976 | 1,088,769 |
| Flush by a superseded guest | 37,204 | 85,420 |
| Crash | 45,641 | 128,541 |
| Log sealed by a forced wake | 55,826 | 113,366 |
| Delta written | 51,807 | 86,197 |
| Re-attachment | 36,627 | 66,861 |
| Truncation | 97,942 | 1,422,230 |
| Graceful restart resumed | 13,133 | 21,390 |
| Audit of a copy of the bucket | 74,535 | 225,820 |
| Snapshot | 49,304 | 164,189 |
| Fork | 17,339 | 30,583 |
| Restore | 8,364 | 12,617 |
| Pack deleted | 82,866 | 2,836,721 |
| Maintenance of a sleeping disk | 13,652 | 19,154 |
| Slow fork fenced by GC | 342 | 347 |

## Review of the exemptions, for 0.5.0

Several checks had been weakened to pass one seed each. An exemption that stays open for the rest of its seed also hides the
next bug, so each now needs evidence of its own case.

| Exemption | It applied | It now needs |
|---|---|---|
| A failed deletion in `gc_errors` | After any 16 refused DELETEs | 16 refusals for one first key |
| `key_unavailable` | At any time | A fault of the key store, or of that tenant's record, during the request or the 5 s before it |
| `log_unavailable` from a tenant's disk | At any time | Removed: a repair now reads only the main bucket |
| fsck reports a key that its host lacks | At any time | Removed with K443 |
| A refused resumption | After any sleep of the disk, any drain, or any disabling of its tenant | Also a head that shows the end of that attachment |
| A pack without a head after a restore of the bucket | To any pack of a removed disk | The position of a compaction's pack, and still no head |

Three changes were sound. A forced wake that fails for its key may have ended an attachment, because the key can vanish after
the wake has checked it; `forced_wake_without_the_key_leaves_the_holder_running` covers the other order. Audits without a key
start only during the faults, which reduces their number but accepts no other result. And `head_check` must allow the resumption
of a recovered head: only the journal shows whether writes are missing, and the rules of resumption check that.

A test of the engine had become vacuous: it ended the attachment itself before the restore or resize that should end it.

The simulator also gained quotas. These bugs were injected to test the new checks, from seed 600000:

| Bug | Failing seeds |
|---|---|
| The bound of a quota ignores grants | 3 of 688 |
| A grant never expires | 4 of 604 |
| A suspended disk is not resumed from its third epoch on | 3 of 226 |

## The seeds of 0.5.0

The goal was 100,000 new seeds on the release's code. **It was missed:** 69,500 ran on two builds, because the tests needed the
same cores. None of them had upgrades.

| Build | Seeds | Count | Failures |
|---|---|---|---|
| 58bd2fbc | 13,250 from 50000000; 6,000 from 1000050000000; 3,750 from 2000050000000 | 23,000 | 1, an error of the check |
| c4d5a215 before its last rebase | 27,500 from 60000000; 11,750 from 1000060000000; 7,250 from 2000060000000 | 46,500 | 0 |

The second build lacked these changes of code that the simulator runs: a drain cancels waiting resumptions, a hand-over waits for
its journal's lock, and `copy_without_sources` moved to `protocol`. Six earlier builds ran another 48,400 new seeds, 5,600 of them
with upgrades, and one of those 48,400 failed.

| Seed | Cause | Fix |
|---|---|---|
| 1000001016188, before f4ebcbd8 | A group of log servers failed to open, and the deletion of one of its streams was misrouted. Sweeps skip numbers from `next_server_group_number` on, so the empty stream stayed while the log published no later group | The heartbeat raises that number past a group that failed to open. For the model, that is a publication followed by a drop |
| 50001131 at 58bd2fbc | The check of the quota counted an abandoned undelete's reservation, which was never linked and so is no disk | It counts from the link |

## Limits

- One thread: races between two statements without an `await` between them are not explored.
- The data is too small for readahead and multi-page listings. The access history asked for a rewrite in 2 seeds, so
  guests request rewrites directly.
- Heads and descriptors are never damaged, and neither are the objects that running hosts use.

## Faults of single objects

Independent tests kept finding losses in this class, which the simulator did not have. One seed of ten now builds a family of forks, snapshots and deleted disks, and about six times gives one object an earlier state in a copy of
the bucket. After three passes of GC and some purges of other disks, it puts the object back and reads everything.

| Removed check | Failing runs of the phase |
|---|---|
| The lifetime on GC's clock (K772) | 111 of 200 |
| Packs of a later version (K721) | 68 of 200 |
| The references of a disk (K720, K721) | 11 of 1,000 |
| The packs of an erased ancestor (K923) | 0 of 1,000. Only an engine test has that case |

It found [K924](bugs/k924-hidden-rolled-back-head-is-compacted.md). Two of its first three kinds of failure were its own: it required the later snapshots of a head whose rollback nothing shows, and it took the random wall clock
of each simulated process, which differ by days, for a missed expiry. A wall clock that is behind does delay an expiry until the audit.
