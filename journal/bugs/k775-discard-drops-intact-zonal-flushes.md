# K775: a discard ignored log stores, the main bucket and interim checkpoints

**Found by** an independent test of the weakened promises. A host was lost with two log stores. `accept-checkpoint` counted 20 flushes in the third, and discarded them. `status` then
showed an ordinary takeover.

**Cause.** Only logs with servers had a [salvage](k561-salvage-drops-intact-flushes.md). Behind a lost descriptor, the newest checkpoint table and the streams were not looked for.

**Fix.** Every log has one, from whichever stores answer, and so has an archive. A lost descriptor is completed from the listing of the tables and of the host's own log
servers. The head records the discard in `last_holder.has_discarded_flushes`.

**Still open.** Behind a lost descriptor, log stores are not searched, and the report before a discard shows the head's checkpoint, since it must seal nothing.

**Cost.** `accept-checkpoint` without `--discard-flushes` now replays the disk too, and leaves packs for GC.

**Tests.** `accepts_what_the_last_zone_has_of_a_disk`, `accepted_checkpoint_behind_a_lost_descriptor_is_the_interim_one`,
`disks_behind_a_lost_descriptor_are_freed_only_on_request` and the last two in `rules/server_takeover/salvage.rs`. Each was seen to fail.
