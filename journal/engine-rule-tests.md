# Testing the model's rules against the engine

## Problem

The models show that each of 81 rules is necessary, but not that the engine obeys it. Fifteen rules were removed from
the engine, one at a time, and for six no test failed: `SwapHeadWithBrokenChain`, `AbandonBeforeOwnRecovery`,
`ProtectOverwrittenChanges`, `SkipSleepingDiskOnReattach`, `CheckEvictionOnReattach` and `ReplaceForcedAttachment`.

## Options

| Option | Decision |
|---|---|
| More simulator seeds | Not tried. A seed that reaches a race stops doing so when the engine changes, and no seed had a record large enough to keep a chain broken |
| Switches in the engine, so that CI repeats every removal | Rejected: 81 ways to lose data would be in production code |
| A directed test for each rule, through the public API and a scripted store | Chosen. The tests do not depend on the engine's modules. The cost is that nothing repeats the removals |

52 tests were added, and 10 existing ones cover the remaining rules.

## Method

A copy of the engine at f96b031 had all 81 removals, each behind a value of one environment variable, so that one build
served them all. Every test passed with no removal. Each rule's test then ran alone with that rule removed, and all 81
runs failed an assertion.

## What was learned

- A broken chain needs a record of more than 1 MiB. A smaller record is sent again in another slot after 400 ms, which
  closes the gap. The simulator's disks had at most 640 KiB of data. One seed in 50 now flushes 1.2, 2.2 or 4.3 MiB of
  incompressible data at once, and the fault campaign writes 1.2 to 4.9 MiB below its inline limit.
- The first such seeds reported wrong reads. The fault was in the simulator, whose larger regions overlapped.
- No schedule of requests was found that reaches the check of `CheckEvictionOnReattach`. It needs a changed head that
  still names the holder, but every other writer clears the holder or replaces the wake nonce, and for an unchanged head
  the log switch applies `ReleaseEvictedOnLogSwitch` instead. The test rewrites the head with a new ETag. The test of
  `AbandonBeforeOwnRecovery` does the same to make a host recover its active log.
- A restore replaces both the attachment id and the wake nonce, and either stops a re-attachment. The removal of
  `ReplaceAttachmentOnRestore` therefore keeps both.
- The first test of `WaitForNewSlot` passed without the rule. With a free lane, the empty flush gets its own slot at once,
  and never waits while an older one lands. The test now has one lane.
- Without `ReleaseEvictedOnLogSwitch` or `SwapOnlyOwnHead`, the whole suite ran until it was stopped after 90 s. The
  fixture's forced wake now has a timeout.

## Removals

### `takeover`

| Rule | Removal | Test that failed |
|---|---|---|
| `AcknowledgeUnbrokenChain` | Any landed record advances the durable generation | `neither_acknowledges_nor_recovers_a_record_after_a_gap` |
| `RetryUndecidedSlot` | A lane skips a slot that is overdue | `leaves_no_gap_in_a_lane_whose_slot_is_undecided` |
| `ReadBackSlot` | A conflict on a slot counts as success | `seal_stops_a_flush_after_the_log_was_cleaned_up` |
| `ReadBackSwap` | A head swap that times out counts as success | `sleep_repeats_a_head_swap_whose_request_was_lost` |
| `SwapOnlyOwnHead` | A checkpoint repeats its swap on the conflicting version | `checkpoint_does_not_replace_the_head_of_a_new_holder` |
| `TruncateOnlyCheckpointed` | The floor passes every landed slot | `keeps_the_slots_of_one_disk_when_another_is_checkpointed` |
| `RaiseFloorBeforeDelete` | Deletion follows the floors before the heartbeat lands | `keeps_slots_until_their_floor_is_in_an_active_descriptor` |
| `TruncateOnlyActive` | A heartbeat writes its floors into the conflicting descriptor | `keeps_slots_until_their_floor_is_in_an_active_descriptor` |
| `KeepSeals` | The clean-up deletes the seals | `seal_stops_a_flush_after_the_log_was_cleaned_up` |
| `KeepRecoveredDescriptor` | The final swap is repeated on the conflicting version | `slow_recoverer_does_not_rewrite_a_recovered_descriptor` |
| `SealBeforeReadingHeads` | Recovery uses heads that it read before sealing | `recovers_a_disk_that_was_woken_just_before_the_seals` |
| `RecoverUnbrokenChain` | The chain skips missing generations | `neither_acknowledges_nor_recovers_a_record_after_a_gap` |
| `RecoverOnlyHeadEpoch` | The chain takes a record of any epoch | `slow_recoverer_ignores_the_records_of_an_earlier_epoch` |
| `RecheckHolder` | Recovery releases a head with any holder | `slow_recoverer_does_not_release_the_disk_of_a_new_holder` |
| `RecomputeDelta` | Recovery reuses its first delta after a conflict | `recovery_keeps_a_checkpoint_that_lands_before_its_swap` |
| `SwapHeadWithBrokenChain` | Recovery skips a head whose generation does not advance | `recovery_fences_a_checkpoint_that_would_close_a_gap` |
| `OpenOnlyAfterRecovery` | A forced wake swaps the held head at once | `forced_wake_returns_only_after_the_lease_has_expired` |
| `WaitForLeaseExpiry` | The recoverer assumes a lease of zero | `forced_wake_returns_only_after_the_lease_has_expired` |
| `StartLeaseAtFirstSend` | The lease starts at the response | `late_heartbeat_response_does_not_extend_the_lease` |
| `UseUniqueSwapBodies` | A descriptor's swap count and nonce are zero | `heartbeats_invalidate_a_delayed_swap_to_sealing` |
| `RenewLeaseOnlyActive` | A heartbeat adopts the conflicting descriptor and renews the lease | `heartbeat_does_not_renew_the_lease_of_a_sealed_log` |
| `WaitForNewSlot` | Any slot that lands confirms the waiting empty flushes | `empty_flush_ignores_a_slot_that_was_issued_before_it` |
| `WaitForEarlierGenerations` | An empty flush returns once ownership is confirmed | `empty_flush_waits_for_earlier_generations` |
| `FlushThroughOwnLog` | An empty flush asks the newest log | `empty_flush_waits_for_the_log_switch` |
| `ReplaceForcedAttachment` | Recovery keeps the attachment id | `holder_does_not_reattach_an_evicted_disk_that_recovery_released` |
| `CompareAttachmentOnReattach` | The comparison is skipped | `holder_does_not_reattach_an_evicted_disk_that_recovery_released` |
| `CheckEvictionOnReattach` | The comparison is skipped | `holder_does_not_reattach_an_evicted_disk_without_records` |
| `SkipSleepingDiskOnReattach` | A resumable head is re-attached | `holder_does_not_reattach_a_disk_that_its_undecided_sleep_released` |
| `CheckpointAfterReattach` | Re-attachment counts every generation as durable | `flush_that_missed_the_old_log_waits_for_a_checkpoint` |
| `DiscardCheckpointOnReattach` | The conflicting checkpoint is published after the re-attachment | `reattachment_discards_a_checkpoint_older_than_the_recovered_generation` |
| `RepeatOnlyNewerCheckpoint` | The generations are not compared | `background_checkpoint_does_not_replace_a_newer_recovered_generation` |
| `BeginEpochBeforeAcknowledging` | The checkpoint is recorded in the old epoch | `checkpoint_that_reattaches_the_disk_acknowledges_no_later_record_of_the_old_log` |
| `WaitForLeaseOfLastCommit` | A commit that the listing lacks does not restart the wait | `commit_just_before_the_seals_grants_no_lease_beyond_the_takeover` |
| `IgnoreAbandonedRecords` | An abandoned log keeps its committer and its records | `flush_waits_for_the_log_switch` |
| `IgnoreAbandonedSlots` | The same, and an empty flush waits for one of its slots | `empty_flush_waits_for_the_log_switch` |
| `RevokeAbandonedLease` | The lease of an abandoned log counts | `empty_flush_waits_for_the_log_switch` |
| `IgnoreAbandonedHeartbeats` | Abandoning resets the lease once, and the heartbeat in flight continues | `late_heartbeat_response_does_not_renew_an_abandoned_lease` |
| `AbandonBeforeOwnRecovery` | A host recovers its own log without abandoning it | `host_abandons_its_log_before_it_recovers_it` |
| `PublishAllOnLogSwitch` | A log switch keeps the head's generation and manifest | `log_switch_publishes_the_records_of_the_old_log` |
| `ReleaseEvictedOnLogSwitch` | A log switch ignores the eviction | `holder_does_not_reattach_an_evicted_disk_without_records` |
| `ReplaceEvictedOnLogSwitch` | A log switch keeps the attachment id | `holder_does_not_reattach_an_evicted_disk_that_its_undecided_log_switch_released` |
| `RecheckChangedHolder` | A forced wake opens the head after any change of holder | `forced_wake_starts_again_when_the_holder_switches_logs` |
| `CompareAttachmentOnResume` | The comparison is skipped | `refuses_to_resume_after_another_attachment` |
| `ResumeOnlyAfterSleep` | A head that is not resumable is resumed | `refuses_to_resume_after_a_recovery` |

### `packs`

| Rule | Removal | Test that failed |
|---|---|---|
| `UploadBeforeRecord` | A streamed pack's PUT is not awaited | `flush_waits_for_the_upload_of_its_packs` |
| `UploadBeforeSwap` | Any other pack's PUT is not awaited | `checkpoint_waits_for_the_upload_of_its_packs` |
| `DeleteOnlyBelowWatermark` | The collector ignores the watermark | `keeps_a_pack_that_only_a_record_names` |
| `ReadRootsWithWatermark` | The collector reads the watermark again after the roots | `keeps_data_written_while_a_collector_is_paused` |
| `RetainDeltas` | Deltas are not roots | `keeps_a_delta_below_the_watermark` |
| `RetainSnapshots` | Named snapshots are not roots | `restores_unflushed_writes_and_size_of_awake_snapshot` |
| `AbortPassOnError` | An unreadable snapshot has no packs | `deletes_nothing_from_a_disk_with_an_unreadable_root` |
| `ProtectUploadingPacks` | The watermark ignores uploading packs | `keeps_a_pack_that_was_uploading_during_a_checkpoint` |
| `ProtectUnflushedPacks` | The watermark ignores uploaded, unflushed changes | `keeps_an_unflushed_pack_that_later_checkpoints_overtake` |
| `ProtectLoggedPacks` | The watermark ignores committed generations | `keeps_a_pack_that_only_a_record_names` |
| `ProtectOverwrittenChanges` | A layer's lowest pack is that of its live fragments | `keeps_a_logged_pack_whose_overwrite_is_not_durable` |
| `ProtectEarlierEpochs` | The watermark ignores packs of earlier epochs | `keeps_an_unflushed_pack_across_a_recovery_and_a_reattachment` |
| `ProtectMovedPacks` | The watermark ignores reserved packs | `keeps_moved_data_while_other_checkpoints_and_overwrites_happen` |
| `ProtectPacksOnLogSwitch` | A log switch raises the watermark to the new epoch | `keeps_an_unflushed_pack_across_a_log_switch` |
| `KeepWatermarkInRecovery` | Recovery raises the watermark to the end of the epoch | `keeps_an_unflushed_pack_across_a_recovery_and_a_reattachment` |
| `NumberDeltaAboveWatermark` | A recoverer numbers its packs from zero | `keeps_the_packs_of_a_recovery_that_has_not_swapped_the_head` |
| `RebaseOnReattach` | Re-attachment keeps the manifest in memory | `reattachment_does_not_build_on_a_collected_manifest` |
| `CompareWakeNonceOnReattach` | The comparison is skipped | `holder_reattaches_after_hours_but_not_after_the_reattach_timeout` |
| `ReplaceAttachmentOnRestore` | A restore keeps the attachment id, the wake nonce and the resumable flag | `holder_does_not_reattach_a_restored_disk` |
| `IncrementEpochForMaintenance` | Maintenance keeps the epoch | `keeps_an_unflushed_pack_of_the_first_wake_after_maintenance` |
| `ReplaceWakeNonceInMaintenance` | Maintenance keeps the wake nonce | `holder_reattaches_after_hours_but_not_after_the_reattach_timeout` |
| `NumberMaintenanceInNextEpoch` | The packs of maintenance have the head's epoch | `keeps_the_packs_of_a_swap_that_lands_after_its_host_died` |
| `RandomizeMaintenanceSequence` | Maintenance numbers its packs from zero | `lets_a_wake_preempt_compaction_of_a_sleeping_disk` |
| `AbortPreemptedMaintenance` | Maintenance swaps the newest version of the head | `lets_a_wake_preempt_compaction_of_a_sleeping_disk` |
| `MaintainToCollectOrphans` | Unreferenced packs start no maintenance | `collects_the_unflushed_packs_of_a_crashed_holder` |

### `forks`

| Rule | Removal | Test that failed |
|---|---|---|
| `ConfirmAfterPin` | The confirmation always succeeds | `fails_a_fork_that_is_overtaken_by_collection` |
| `ConfirmSnapshotId` | The confirmation looks up the name | `fails_a_fork_whose_snapshot_name_was_reused` |
| `ConfirmParentIsLive` | The confirmation accepts a tombstone | `fails_a_fork_that_is_overtaken_by_collection` |
| `PinEachAttempt` | A fenced fork creates the same head at the next incarnation | `fails_a_fork_that_is_overtaken_by_collection` |
| `KeepPinWhileUndecided` | A fork deletes its pin when the creation times out | `fork_keeps_its_pin_while_the_creation_of_its_head_is_undecided` |
| `RestoreOnlyUnmarked` | A restore falls back to a marked snapshot | `refuses_to_restore_a_deleted_snapshot` |
| `ReadHeadBeforePins` | The collector reads the head again after it finds no pin | `keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection` |
| `RetainPinnedSnapshots` | The marked snapshots of a live disk are not roots | `keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection` |
| `RetainTombstoneSnapshots` | The snapshots of a tombstone are not roots | `keeps_a_chain_of_forks_readable_in_every_order_of_deletion` |
| `ReleaseOnlyDeletedOwner` | The pin of a live owner without snapshots is released | `keeps_a_chain_of_forks_readable_in_every_order_of_deletion` |
| `ReleaseOnlyUnpinnedOwner` | The pin of every deleted owner is released | `keeps_a_chain_of_forks_readable_in_every_order_of_deletion` |
| `ReadOwnerBeforePins` | The collector lists the owner's pins before it reads the owner | `keeps_the_pin_of_a_fork_that_is_forked_and_deleted_at_any_point_of_a_collection` |
| `FenceAbsentOwner` | The pin of an absent owner is released without a tombstone | `fails_a_fork_that_is_overtaken_by_collection` |
| `ReleaseAbandonedPins` | The pin of an absent owner is kept | `releases_the_pin_of_a_crashed_fork` |
| `CompareOwnerId` | The comparison is skipped | `releases_the_pin_of_a_crashed_fork` |
| `ForkConfirmedManifest` | A fork uses the manifest of its first read | `fork_uses_the_manifest_of_a_compaction_that_precedes_its_pin` |
| `RetainPreviousManifests` | Previous manifests are not roots | `keeps_the_previous_manifest_of_a_snapshot_that_is_forked_during_its_compaction` |
| `CompactOnlyWithoutPreviousManifest` | A substitution changes every named snapshot | `keeps_the_first_previous_manifest_of_a_snapshot`, a unit test |
| `TransferOnlyFromTombstone` | A fork inherits the packs of a live parent | `only_fork_of_a_live_parent_deletes_none_of_its_packs` |
| `TransferOnlyToSoleFork` | The owner of the first pin becomes the successor | `keeps_a_deleted_base_shared_until_one_fork_remains` |
| `SkipTransferredTombstone` | A tombstone with a successor is collected like any other | `keeps_a_deleted_base_shared_until_one_fork_remains` |
| `CompareSuccessorId` | The comparison is skipped | `collector_of_a_deleted_fork_does_not_inherit_the_packs_of_its_sibling` |
| `FinalizeOnlyWithoutPacks` | The packs are not listed | `frees_what_a_chain_of_forks_has_overwritten` |
| `FinalizeOnlyAfterParent` | The parent is not read | `keeps_the_pin_of_a_tombstone_without_packs_whose_successor_reads_an_ancestor` |

### `undelete`

| Rule | Removal | Failing test |
|---|---|---|
| `ClaimSourceFirst` | The new head is created without a swap of the source | `only_one_of_two_racing_undeletes_succeeds` |
| `ReadSourceBeforeDestination` | The destination is chosen first | `undeletes_a_disk_that_has_had_the_destination_name_meanwhile` |
| `CompareDestinationId` | The comparison is skipped | `retains_a_disk_whose_destination_is_taken_by_a_create` |
| `FenceAbsentDestination` | The destination is removed without a tombstone | `purge_and_expiry_fence_a_stalled_undelete` |
| `PurgeOnlyWithoutDestination` | A purge ignores the destination | `purge_and_expiry_fence_a_stalled_undelete` |
| `RetainSoftDeletedDisk` | GC purges at once | `keeps_snapshots_ancestors_and_forks_across_an_undelete` |
| `RetainMovedDisk` | GC takes a `Moved` head for a final tombstone | `keeps_snapshots_ancestors_and_forks_across_an_undelete` |
| `ConfirmOnlyLiveHead` | The state is not checked | `previous_head_of_an_undeleted_disk_neither_confirms_a_fork_nor_is_purged` |
| `IgnoreWallClock` | The time is measured from `deleted_at` | `purges_after_a_day_despite_a_wrong_clock_two_collectors_and_restarts` |
| `MeasureRetentionPerVersion` | The time is measured per key | `purges_after_a_day_despite_a_wrong_clock_two_collectors_and_restarts` |

## Takeover from log servers

The tests are in `rules::server_takeover`. All removals were in one build, selected by an environment variable.

| Rule | Removal | Failing test |
|---|---|---|
| `FenceBeforeRead` | The server answers `Fence` without fencing | `holder_without_the_bucket_completes_no_flush_after_the_takeover` |
| `TrustOnlyPublishedIncarnations` | An absent stream counts; the incarnation is not compared | `server_that_was_emptied_shows_no_absence`, for each |
| `RequireBothRestartedMembers` | A restarted member counts as continuous | `restarted_server_shows_no_absence_beside_a_silent_one` |
| `RefuseDamagedStreams` | `is_damaged` is ignored | `server_that_found_damage_shows_no_absence` |
| `UseEveryRecordRead` | The batches of restarted members are dropped | `replays_a_record_that_only_a_restarted_server_has` |
| `CheckStreamFloor` | The floors are not compared | `restored_bucket_waits_for_batches_that_were_truncated_since` |
| `CheckServerGroupEnd` | The end is ignored | `published_end_reveals_the_rollback_of_every_server` |
| `WaitForLeaseAfterFence` | The wait starts at the claim | `lease_that_servers_renew_until_a_late_fence_ends_before_the_wake` |
| `DeleteOnlyDroppedGroups` | Every unlisted group is deleted | `sweep_of_an_active_log_deletes_only_its_dropped_groups` |
| `DeleteOnlyInOwnBucket` | Every recoverer deletes at once | `copy_of_the_bucket_frees_no_stream_of_the_original_within_the_retention` |

## Resumption

Each of the eleven rules of the model `resumption` was removed in the same way, and the test that `tools/model/tests/engine_tests.rs`
names for it failed. No other test of resumption failed, except for `JournalBeforeCompleting`, without which eight do. The five rules of hand-overs were removed
in two builds, four in one and `RecordHandoverNonce` in the other, and the test of each failed.

## The degraded mode

Each rule of the model `degraded_log` was removed behind an environment variable, and the test that `tools/model/tests/engine_tests.rs` names for it failed. So did `holder_of_an_abandoned_log_cannot_skip_the_seals` with one seal
for each lane, and `log_that_release_0_5_0_can_recover_is_never_degraded` without the check of the format. Of `EndModeBeforeHeartbeat` only the end of the extension was removed: no engine test has a commit that is acknowledged after that heartbeat was prepared.
