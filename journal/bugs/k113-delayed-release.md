# K113 and K114: a requested pass on an awake disk

**Found by** an independent test of the [fix of K68](k67-garbage-that-stayed.md), which made `gc` expire the snapshots of awake disks.
Neither bug was released.

**K113.** The test delayed that pass's listing of pins by 3 s, and a fork gave EIO for good. A release did not say which previous
manifest had been seen without a pin. That was safe only while one task both compacted and released. The delayed pass cleared
the previous manifest of the next compaction, which a new fork used. A release now names the manifest, as it always did in the
model `forks`, and the pass drops only marked snapshots. The [audit of deletes](../deletions.md) had left out the dropping of roots.

**K114.** The pass asked each awake disk for its head, and so waited for any stalled checkpoint. It now reads the head from the
store, and waits at most 20 s for an edit that is due. It then reports the disk as skipped.

The same test showed that the `Moved` head of an undeleted disk hid [the loss of its live head](k42-damage-that-checks-missed.md).
`fsck` now follows it to its destination.

**Tests.** `delayed_release_keeps_the_previous_manifest_of_a_later_compaction`, `requested_pass_does_not_wait_for_a_stalled_checkpoint`
and `names_the_packs_of_an_undeleted_disk_whose_head_is_lost`.
