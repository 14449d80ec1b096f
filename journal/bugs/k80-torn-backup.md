# K80: a backup that is copied key by key lacks flushes

**Found by** an independent test of backups. It copied `heads/` while a disk was awake, and `logs/` after a later
checkpoint had let the log be truncated. The disk woke in the copy without 20 of 20 earlier flushes, and `fsck` was clean.

**Cause.** Truncation relied on the newer head, and left no trace of which disks it concerned. The copy has an old head and a
log with raised floors. So did the intact bucket of a host on which this disk was idle and another was busy.

| Option | Result |
|---|---|
| Copy in another order | Each order pairs some object with a later deletion |
| An object for each checkpoint | A further PUT each, and the copy's listing can miss it |
| The descriptor lists each attached disk's generation | The model loses the flushes of a disk that sleeps during the copy. Keeping those disks makes the list unbounded |
| A head is outdated if the list lacks it | A wake in flight, or a field that 0.3.0 drops, would give a false `damaged` |
| **Holders have consecutive numbers, and the descriptor maps ranges of them to a generation or to "released"** | Released holders merge into one range. The model still loses flushes if a takeover ends during the copy, so its outcome lists the released epochs too |

**Fix.** A head that is older than the descriptor states fails wakes and edits with `damaged`, unless the copy's records reach
the stated generation. `fsck` reports it, GC skips it, and `accept-checkpoint`, a restore or a purge frees it. Nothing can return
flushes that are in no copied object.

**Two gaps**, which an independent test of the fix found, are closed:

- A disk whose records were all replaced by an interim checkpoint was missing from the released epochs. They now include the entries
  of the checkpoint table.
- A hand-over by 0.3.0 writes holder number 0, which was not tracked. The log and the reader now both derive a number from the disk's
  random id and its epoch, so the head needs no swap. Two such disks in one log have the same number with probability 2^-63.

**A third gap**, found by reading: a swap that conflicted kept its holder's number at generation 0, between released ones. Each lost
wake race or re-attachment so added two ranges, and 4,096 of them pushed a log's oldest holders out. Such a number now counts as
released, unless the conflicting head has it: the swap can no longer land.

**Why an intact bucket is never reported.** Each entry records a swap that has already happened, generations and epochs never
fall, and the head is read again after the descriptor. An absent entry states nothing, so a release that drops the fields only
disables the check. No object has a new version.

**Cost.** A few bytes of each heartbeat for each awake disk, and 22 bytes of a `Recovered` descriptor for each epoch with records or
an interim checkpoint. A disk that 0.3.0 handed over keeps two ranges until the log ends, since derived numbers are not consecutive. `fsck`
reads each awake disk's head once more. In a torn copy, a disk that slept during the copy is reported even if it had no flush to lose, or if
its records are still there: the log does not keep its last generation.

**Still silent.**

- A host of 0.3.0 or earlier held the disk when its head was copied, claimed its log, or serves the copy.
- The descriptor is copied before the slots, and a flush followed the last heartbeat before the copy.
  `leads/unordered_backup_loses_earlier_flushes.py` shows it, and the proof is below.
- The oldest holders of a log with more than 8,192 ranges, which takes more than 4,096 disks that are awake on one host at once.

**No reader can detect an unordered copy.** Take two histories that are equal until a host sends the PUTs of a flush's commit objects.

1. The PUTs land, and the flush is acknowledged. A copy lists the bucket, and reads every object but those. The disk is checkpointed,
   truncation deletes them, and the copy skips them as deleted.
2. The PUTs are lost, and the host crashes. No flush was acknowledged, and the disk must wake.

The copy of the first equals the intact bucket of the second, byte for byte, which
`copy_that_reads_the_slots_last_equals_the_bucket_of_an_unacknowledged_flush` checks on the engine. The script's copy lists the bucket
again, so it also has the sleep's pack. That is no evidence: in the second history, the host may begin a sleep and crash before its swap.

| Change of the writer | Why it is no fix |
|---|---|
| Truncation leaves a marker, or keeps each lane's last slot | A new key is not in the copy's listing, an existing one can be read first, and a later commit displaces the last slot |
| Slots are deleted later | A copy can take longer than any delay |
| Slots are replaced by empty objects instead of deleted | The bucket gains a key for each commit, for ever |
| A takeover refuses a log that was written under another `store` URL | A valid copy of a crashed cluster has such a log too, and a copy that is restored at the original URL has none. It could only ask for consent, which the takeover of any such disk already needs |
| A flush also waits for a write to a key that stays, such as the descriptor | This would work. It doubles the latency of each flush, and serializes a host's commits on one key |

**Tests.** The `backup` model, the engine's tests in `rules/recovery/backups.rs` and `rules/interim.rs`, and in `leads/` the scripts
`backup_by_keys_loses_earlier_flushes.py`, `backup_loses_interim_checkpoints.py` and `backup_after_upgrade_loses_earlier_flushes.py`.

**Open.** Release 0.5.0 added a [supported backup](../backup.md), and declared copies of a running cluster unsupported, which is no fix. `tests/reproductions/k80_raw_copy_lacks_flushes.py` shows the undetectable case.
In such a copy, every disk that was awake when its head was copied is listed as `interrupted`, unless its client had flushed and disconnected, and a plain wake refuses it.
