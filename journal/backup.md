# Backup: a second cluster pulls changed blocks

## The problem

A fleet had no backup. The only consistent copy of a bucket needed every host stopped. A copy of a running cluster can silently lack
flushes, and [no reader can detect that](bugs/k80-torn-backup.md); a host that is moved to a copy
[harms the original](bugs/k177-host-on-outdated-copy.md). Each patch for raw copies left a narrower remainder, because a copy is
indistinguishable from its original. `export` was consistent, but moved 724 MiB after a change of 1 MiB.

## What is copied

A prototype made a full and ten incremental backups of 512 MiB, each after 5% random 4 KiB writes and a `gc`.

| Option | Bytes per changed byte: uniform; on a fifth of the disk | Other costs |
|---|---|---|
| Copy packs, and heads after them | 2.27, and 3.5 once compaction runs; 1.10 | The target's GC needs new rules for watermarks, pins and successors |
| **Copy changed blocks into ordinary disks** | 1.00; 1.00 | The target needs hosts. No rule of its GC changes, and a restore is a fork |

The target pulls, so the source holds no credential that could delete a backup. It has none of the source's logs, so no running host
can continue on it, which is what K80 and K177 needed.

## The difference

Packs are immutable, so equal locations imply equal data, for any two manifests. The changes are therefore computed from the index.

- The runs that both manifests start with are skipped. If only the base has a block in the remaining runs, as after a restore, the
  shared runs decide whether it is data or zeros, and that page is computed again from all runs. Reporting it as data would be correct,
  but would send a trimmed terabyte as zeros.
- Two ordinary exports, and `?base=` on a new route, instead of one export with two pins. The export id, its authorization and GC
  stay as they are, and the base can belong to another disk.
- The list of changes and the data are separate requests. One response with both would be sequential, since each page starts where the
  last ended, or would scan the index twice. The data is then one zstd frame without extent headers, so there is almost nothing to parse.
- Comparing the data where locations differ would make the list exact, but costs the source a GET for each randomly overwritten block.
  Not built. The price is that a rewrite of the same bytes is sent, and so are chunks that the access history has moved.

## Where the state is

The first plan kept it in the replica's labels: the pending snapshot's name and an offset. That failed on paper. A disk may use all 16
labels itself, each restore point needs its own labels, and an offset in a label describes the replica's *current* content, which a
paused worker, a takeover or a graceful stop can change afterwards. Each of those needed its own rule.

Instead one **record** per disk maps the source's content versions to snapshots of the replica, and is changed by compare-and-swap.

| Rule | What it removes |
|---|---|
| A transfer wakes the replica only with the content version of a recorded snapshot, and restores that snapshot otherwise | All reasoning about what a crashed worker had written |
| Progress is a snapshot too | Resumption is the same code as an incremental transfer. Each job stops after 20 s, so every large transfer exercises it |
| A new snapshot counts only if it has the content version of the worker's own open disk | Snapshots are taken by name, so a worker that had lost the replica would have snapshotted another's writes |
| Replica snapshots have random names. A job lists them, swaps the record, and only then deletes those that it does not name | A paused job's commit fails, instead of naming a deleted snapshot. With names derived from the content it could revive one |
| The source's snapshot is named after the target and the pass, and the base is found by its content version | The record need not be written before that snapshot exists, nor at all for an idle awake disk |

A replica cannot shrink. The first version kept one map of contents for all replicas of a disk, so a restore point's snapshots could be
spread over several, which one fork cannot share. With a map for each replica, copying snapshots oldest first could loop for ever: a large
one begins the new replica, and the next, smaller one needs another. They are copied smallest first.

## Who does the work

| Option | Result |
|---|---|
| Each host lists the source, and takes its share by rendezvous hashing | One listing per target host, and `backup run` and `status` still need every host |
| **One host lists, and sends each job to a host by rendezvous hashing** | One listing. Nothing depends on there being one coordinator, so `backup run` simply is another one |

The listing had content versions and labels, but nothing that changes with a user's snapshot, so a sleeping disk would have cost a request in
each pass. It now has `snapshots_version`. The deletion of the previous base changes that too, so a changed disk costs one more job.

Forks without a restore point wait for their parent's job. Otherwise the first pass would copy a template once for each fork.

## Snapshots of a restored disk

A fork starts from one snapshot, but a template is useless after a disaster without its named ones.

| Option | Result |
|---|---|
| Fork the oldest snapshot, and apply the differences to the later ones | Copies data, so the time of a restore depends on the disk |
| Give the replica the disk's name | Ends its backup, so no drill |
| **The fork pins several snapshots of its parent, and starts with copies of their manifests** | One PUT for each. GC already keeps any pin whose owner lives, and each pin is created and confirmed like the first, so the model has no new rule |

The price: a purged replica transfers its packs only to a sole pin, so it keeps those snapshots until the restored disk is purged.

## Retention

Ages count from when a point was *superseded*. Counted from its creation, the only good point of a disk that had slept for two months would
expire in the pass that backs up its corruption. `AGE/SPACING` keeps the point that was newest at each multiple of the spacing, so its expiry
is a function of the point alone, and thinning never shifts. A count of points was rejected: a busy attacker could flush it.

## Found while building it

- A snapshot of a disk whose host had crashed fails with `unflushed_writes` until someone wakes it. Its flushed writes would never have been
  backed up. `accept_last_flush` takes the snapshot and leaves the error for the control plane.
- A token that may delete `backup-*` could delete a user's `backup-monday`, and the backup would have omitted that snapshot. The pattern is exact.
- The simulator's processes have wall clocks that are days apart, which showed that a coordinator whose clock was ahead would delay its
  replacement by that much. A host also counts how long the schedule has stayed unchanged.
- Some stores omit a key from a listing while it is overwritten, so `restore --all` could have missed a disk. Each record has an immutable marker.
- fio ignores `--randseed` for its offsets unless `--randrepeat=0` is given. The first measurement overwrote the same blocks in each round,
  and showed no compaction and a space of 1.04 that no real workload gets.

## Results

[Benchmarks](../docs/benchmarks.md#backup) has the methods.

| Target | Measured |
|---|---|
| At most 1.1 bytes per changed byte, across compaction | 1.016 |
| No data or index read for an unchanged sleeping disk | No GET for 1,003 disks |
| The source's space within 10% beyond the changes | The same peak as without a backup |
| A lag under 10 minutes for 3,000 busy disks | About 400 s (388 s in the last sample before a pass ended) |
| The source's flush p99 within 10% | 1% to 2% on the main bucket. **Missed** with log servers: from 2.2 ms to between 4.5 and 39 |

A first run, of a debug build on a busy machine, had the bucket's p99 18% to 154% higher during a pass. We suspected the checkpoints of the snapshots, which
share the PUT budget with commits. A release build on an idle machine shows that this was wrong.

The cause of the miss with log servers is not isolated. The servers synced to the drive that also had the caches of 16 hosts, and the p99 reached 6 to 8 ms between passes too.
That suggests the caches' writeback, which a real target has on other machines. A run with separate drives would tell; after that, the thing to try is to spread a scheduled pass over its interval.

## A stale snapshot as the newest point

The fault campaign found a restore point with the time of its predecessor and older content. A job named its snapshot after
its pass, so that a repetition would reuse it. When the first attempt failed, another pass added a later point, and the
repetition then appended the older snapshot. Each attempt now creates a snapshot under a new name. Only the pending snapshot
in the record, which orders it, is ever continued.
