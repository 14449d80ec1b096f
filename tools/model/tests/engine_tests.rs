//! Maps each rule to an engine test that fails when the rule is removed from the engine.
//! `journal/engine-rule-tests.md` records each removal.

use std::path::Path;

/// Panics unless `test_path`, such as `rules::packs::keeps_a_delta`, names an integration test of the engine.
/// A path that starts with `crate::` names a unit test.
fn assert_engine_test_exists(test_path: &str) {
    let (module_path, test_name) = test_path.rsplit_once("::").unwrap();
    let (directory, module_path, header) = match module_path.strip_prefix("crate::") {
        Some(module_path) => ("../../crates/engine/src", module_path, "#[test]\n    fn"),
        None => {
            ("../../crates/engine/tests/integration", module_path, "\n#[tokio::test(start_paused = true)]\nasync fn")
        }
    };
    let test_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(directory);
    let source_path = test_directory.join(module_path.replace("::", "/")).with_extension("rs");
    let source = std::fs::read_to_string(&source_path).unwrap_or_else(|error| panic!("{source_path:?}: {error}"));
    let definition = format!("{header} {test_name}()");
    assert!(source.contains(&definition), "{source_path:?} has no test {test_name}");
}

/// The generated `match` makes a rule without a row a compile error.
macro_rules! assert_engine_tests_exist {
    ($model:ident; $($rule:ident: $test_path:literal,)*) => {
        use wakedisk_model::$model::Rule;
        const _: fn(Rule) = |rule| match rule { $(Rule::$rule => (),)* };
        $(assert_engine_test_exists($test_path);)*
    };
}

#[test]
fn maps_each_rule_of_takeover_to_an_engine_test() {
    assert_engine_tests_exist! {
        takeover;
        AcknowledgeUnbrokenChain: "rules::flushes::neither_acknowledges_nor_recovers_a_record_after_a_gap",
        RetryUndecidedSlot: "rules::flushes::leaves_no_gap_in_a_lane_whose_slot_is_undecided",
        ReadBackSlot: "rules::flushes::seal_stops_a_flush_after_the_log_was_cleaned_up",
        ReadBackSwap: "rules::flushes::sleep_repeats_a_head_swap_whose_request_was_lost",
        SwapOnlyOwnHead: "rules::flushes::checkpoint_does_not_replace_the_head_of_a_new_holder",
        TruncateOnlyCheckpointed: "rules::flushes::keeps_the_slots_of_one_disk_when_another_is_checkpointed",
        RaiseFloorBeforeDelete: "rules::flushes::keeps_slots_until_their_floor_is_in_an_active_descriptor",
        TruncateOnlyActive: "rules::flushes::keeps_slots_until_their_floor_is_in_an_active_descriptor",
        KeepSeals: "rules::flushes::seal_stops_a_flush_after_the_log_was_cleaned_up",
        KeepRecoveredDescriptor: "rules::recovery::slow_recoverer_does_not_rewrite_a_recovered_descriptor",
        SealBeforeReadingHeads: "rules::recovery::recovers_a_disk_that_was_woken_just_before_the_seals",
        RecoverUnbrokenChain: "rules::flushes::neither_acknowledges_nor_recovers_a_record_after_a_gap",
        RecoverOnlyHeadEpoch: "rules::recovery::slow_recoverer_ignores_the_records_of_an_earlier_epoch",
        RecheckHolder: "rules::recovery::slow_recoverer_does_not_release_the_disk_of_a_new_holder",
        RecomputeDelta: "rules::recovery::recovery_keeps_a_checkpoint_that_lands_before_its_swap",
        ProposeOnlyWhenSwappable: "rules::leases::forced_wake_returns_only_after_the_lease_has_expired",
        ConfirmJointSwap: "rules::joint_swaps::recoverer_swaps_the_head_of_a_wake_that_does_not",
        SwapHeadWithBrokenChain: "rules::recovery::recovery_fences_a_checkpoint_that_would_close_a_gap",
        OpenOnlyAfterRecovery: "rules::leases::forced_wake_returns_only_after_the_lease_has_expired",
        ValidateMainWrite: "rules::ownership::commit_that_replaces_a_deleted_seal_acknowledges_no_flush_after_the_lease",
        CheckMainSealsAfterLease: "rules::ownership::recovers_a_flush_that_replaced_a_deleted_seal_during_the_lease",
        CheckMainEnds: "rules::ownership::refuses_a_log_without_the_commits_that_a_heartbeat_published",
        WaitForLeaseExpiry: "rules::leases::forced_wake_returns_only_after_the_lease_has_expired",
        StartLeaseAtFirstSend: "rules::leases::late_heartbeat_response_does_not_extend_the_lease",
        WaitForLeaseOfLastCommit: "rules::leases::commit_just_before_the_seals_grants_no_lease_beyond_the_takeover",
        StartCommitLeaseAtFirstSend: "rules::leases::commit_response_within_the_lease_does_not_extend_it_beyond_the_takeover",
        UseUniqueSwapBodies: "rules::leases::heartbeats_invalidate_a_delayed_swap_to_sealing",
        RenewLeaseOnlyActive: "rules::leases::heartbeat_does_not_renew_the_lease_of_a_sealed_log",
        WaitForNewSlot: "rules::flushes::empty_flush_ignores_a_slot_that_was_issued_before_it",
        WaitForNewRead: "rules::flushes::empty_flush_ignores_a_read_that_began_before_it",
        WaitForEarlierGenerations: "rules::flushes::empty_flush_waits_for_earlier_generations",
        FlushThroughOwnLog: "rules::abandonment::empty_flush_waits_for_the_log_switch",
        ReplaceForcedAttachment: "rules::eviction::holder_does_not_reattach_an_evicted_disk_that_recovery_released",
        CompareAttachmentOnReattach: "rules::eviction::holder_does_not_reattach_an_evicted_disk_that_recovery_released",
        CheckEvictionOnReattach: "rules::eviction::holder_does_not_reattach_an_evicted_disk_without_records",
        SkipSleepingDiskOnReattach:
            "rules::eviction::holder_does_not_reattach_a_disk_that_its_undecided_sleep_released",
        CheckpointAfterReattach: "rules::reattachment::flush_that_missed_the_old_log_waits_for_a_checkpoint",
        BeginEpochBeforeAcknowledging:
            "rules::flushes::checkpoint_that_reattaches_the_disk_acknowledges_no_later_record_of_the_old_log",
        RepeatOnlyNewerCheckpoint:
            "rules::reattachment::background_checkpoint_does_not_replace_a_newer_recovered_generation",
        DiscardCheckpointOnReattach:
            "rules::reattachment::reattachment_discards_a_checkpoint_older_than_the_recovered_generation",
        IgnoreAbandonedRecords: "rules::abandonment::flush_waits_for_the_log_switch",
        IgnoreAbandonedSlots: "rules::abandonment::empty_flush_waits_for_the_log_switch",
        RevokeAbandonedLease: "rules::abandonment::empty_flush_waits_for_the_log_switch",
        IgnoreAbandonedHeartbeats: "rules::abandonment::late_heartbeat_response_does_not_renew_an_abandoned_lease",
        AbandonBeforeOwnRecovery: "rules::abandonment::host_abandons_its_log_before_it_recovers_it",
        PublishAllOnLogSwitch: "rules::reattachment::log_switch_publishes_the_records_of_the_old_log",
        ReleaseEvictedOnLogSwitch: "rules::eviction::holder_does_not_reattach_an_evicted_disk_without_records",
        ReplaceEvictedOnLogSwitch:
            "rules::eviction::holder_does_not_reattach_an_evicted_disk_that_its_undecided_log_switch_released",
        RecheckChangedHolder: "rules::eviction::forced_wake_starts_again_when_the_holder_switches_logs",
        CompareAttachmentOnResume: "rules::eviction::refuses_to_resume_after_another_attachment",
        ResumeOnlyAfterSleep: "rules::eviction::refuses_to_resume_after_a_recovery",
    }
}

#[test]
fn maps_each_rule_of_mirror_to_an_engine_test() {
    assert_engine_tests_exist! {
        mirror;
        WriteEveryStore: "rules::zonal::mirrors::flush_survives_a_zone_that_lost_it_beside_a_silent_zone",
        CreateOneKeyInEveryStore: "rules::zonal::mirrors::flush_survives_the_zone_that_several_addresses_reached",
        RefuseDamagedLastSlot: "rules::zonal::last_slots::takeover_fails_until_a_damaged_last_header_is_restored",
        CheckGroupEnds: "rules::zonal::last_slots::main_commit_exposes_a_commit_that_all_zones_lost",
    }
}

#[test]
fn maps_each_rule_of_quorum_to_an_engine_test() {
    assert_engine_tests_exist! {
        quorum;
        CountDistinctBuckets: "rules::zonal::one_zone_acknowledges_nothing",
        RequireDurableAncestors: "rules::zonal::flush_waits_for_the_quorum_of_its_ancestor",
        ValidateZonalWrite: "rules::zonal::zone_that_lost_its_seals_does_not_acknowledge_a_fenced_flush",
        RenewLeaseOnlyByHeartbeat: "rules::zonal::commits_do_not_renew_the_lease",
        SealMainBucket: "rules::zonal::recovers_a_chain_that_alternates_between_zones_and_the_main_bucket",
        SealZonalQuorum: "rules::zonal::takeover_waits_for_two_zones",
        RefuseMissingZonalSlot: "rules::zonal::takeover_does_not_count_a_zone_with_a_missing_slot",
        CheckMarkers: "rules::zonal::takeover_does_not_count_an_emptied_zone",
        ReadDescriptorWithoutLease: "rules::zonal::proofs::zone_that_lost_only_its_seals_does_not_acknowledge_a_fenced_flush",
        CheckStoreIdentity: "rules::zonal::proofs::two_addresses_of_one_zone_count_once",
        ReadEveryAnsweringStore: "rules::zonal::proofs::takeover_reads_a_slow_zone",
        ReadMisroutedSlots: "rules::zonal::proofs::recovers_flushes_that_went_to_swapped_zones",
        SealLanesInEveryStore: "rules::zonal::proofs::swapped_zones_do_not_acknowledge_a_flush_after_an_early_release",
        CheckPublishedEnds: "rules::zonal::proofs::heartbeat_exposes_a_zone_that_lost_its_last_slots",
        CheckWitnessedEnds: "rules::zonal::proofs::later_commit_exposes_a_zone_that_lost_the_last_slot_of_a_lane",
        CheckSealsAfterLease: "rules::zonal::proofs::recovers_a_flush_that_replaced_a_deleted_seal",
        WaitForHeartbeatLease: "rules::zonal::proofs::recovers_a_flush_that_replaced_a_deleted_seal",
        CheckMarkersAfterLease: "rules::zonal::recovers_a_flush_that_followed_an_erasure_during_the_lease",
        WriteMarkerOnce: "rules::zonal::neither_the_host_nor_a_late_request_restores_a_marker",
        RaiseZonalFloorsOnlyWhileActive: "rules::zonal::deletes_slots_only_below_the_floors_of_an_active_descriptor",
        KeepZonalSeals: "rules::zonal::seal_stops_a_flush_after_the_zones_were_cleaned_up",
        UseOnlyPublishedGroups: "rules::zonal::uses_a_group_only_once_the_descriptor_has_it",
        DropOnlyCheckpointedGroups: "rules::zonal::keeps_a_retired_group_until_its_records_are_checkpointed",
        SweepOnlyDroppedGroups: "rules::recovery::seals::sweep_keeps_the_seals_of_a_group_whose_heartbeat_is_unanswered",
    }
}

#[test]
fn maps_each_rule_of_packs_to_an_engine_test() {
    assert_engine_tests_exist! {
        packs;
        UploadBeforeRecord: "rules::packs::flush_waits_for_the_upload_of_its_packs",
        UploadBeforeSwap: "rules::packs::checkpoint_waits_for_the_upload_of_its_packs",
        DeleteOnlyBelowWatermark: "rules::packs::keeps_a_pack_that_only_a_record_names",
        ReadRootsWithWatermark: "published_bugs::keeps_data_written_while_a_collector_is_paused",
        RetainDeltas: "rules::packs::keeps_a_delta_below_the_watermark",
        RetainSnapshots: "snapshots::restores_unflushed_writes_and_size_of_awake_snapshot",
        AbortPassOnError: "published_bugs::deletes_nothing_from_a_disk_with_an_unreadable_root",
        ProtectUploadingPacks: "rules::packs::keeps_a_pack_that_was_uploading_during_a_checkpoint",
        ProtectUnflushedPacks: "published_bugs::keeps_an_unflushed_pack_that_later_checkpoints_overtake",
        ProtectLoggedPacks: "rules::packs::keeps_a_pack_that_only_a_record_names",
        ProtectOverwrittenChanges: "rules::packs::keeps_a_logged_pack_whose_overwrite_is_not_durable",
        ProtectEarlierEpochs: "rules::packs::keeps_an_unflushed_pack_across_a_recovery_and_a_reattachment",
        ProtectMovedPacks: "published_bugs::keeps_moved_data_while_other_checkpoints_and_overwrites_happen",
        ProtectSpilledRuns: "index::keeps_spilled_runs_until_their_checkpoint_is_confirmed",
        CollectUnflushedOnlyWithoutRecords: "rules::packs::holder_keeps_a_logged_pack_that_unflushed_writes_overwrite",
        RetainUnflushedPacks: "convergence::bounds_the_space_of_a_guest_that_never_flushes",
        ProtectPendingPacks: "rules::packs::holder_keeps_an_unflushed_pack_that_waits_for_an_earlier_upload",
        ProtectPacksOnLogSwitch: "rules::packs::keeps_an_unflushed_pack_across_a_log_switch",
        KeepWatermarkInRecovery: "rules::packs::keeps_an_unflushed_pack_across_a_recovery_and_a_reattachment",
        NumberDeltaAboveWatermark: "rules::packs::keeps_the_packs_of_a_recovery_that_has_not_swapped_the_head",
        RebaseOnReattach: "rules::packs::reattachment_does_not_build_on_a_collected_manifest",
        CompareWakeNonceOnReattach: "collection::holder_reattaches_after_hours_but_not_after_the_reattach_timeout",
        ReplaceAttachmentOnRestore: "rules::reattachment::holder_does_not_reattach_a_restored_disk",
        IncrementEpochForMaintenance: "rules::packs::keeps_an_unflushed_pack_of_the_first_wake_after_maintenance",
        ReplaceWakeNonceInMaintenance: "collection::holder_reattaches_after_hours_but_not_after_the_reattach_timeout",
        NumberMaintenanceInNextEpoch: "published_bugs::keeps_the_packs_of_a_swap_that_lands_after_its_host_died",
        RandomizeMaintenanceSequence: "compaction::lets_a_wake_preempt_compaction_of_a_sleeping_disk",
        AbortPreemptedMaintenance: "compaction::lets_a_wake_preempt_compaction_of_a_sleeping_disk",
        MaintainToCollectOrphans: "rules::packs::collects_the_unflushed_packs_of_a_crashed_holder",
    }
}

#[test]
fn maps_each_rule_of_forks_to_an_engine_test() {
    assert_engine_tests_exist! {
        forks;
        ConfirmAfterPin: "forks::fails_a_fork_that_is_overtaken_by_collection",
        ConfirmSnapshotId: "rules::pins::fails_a_fork_whose_snapshot_name_was_reused",
        ConfirmParentIsLive: "forks::fails_a_fork_that_is_overtaken_by_collection",
        PinEachAttempt: "rules::pins::does_not_commit_a_fork_whose_pin_the_collector_has_released",
        KeepPinWhileUndecided: "rules::pins::fork_keeps_its_pin_while_its_commit_is_undecided",
        RestoreOnlyUnmarked: "rules::pins::refuses_to_restore_a_deleted_snapshot",
        ReadHeadBeforePins: "rules::pins::keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection",
        RetainPinnedSnapshots: "rules::pins::keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection",
        RetainTombstoneSnapshots: "forks::keeps_a_chain_of_forks_readable_in_every_order_of_deletion",
        ReleaseOnlyDeletedOwner: "forks::keeps_a_chain_of_forks_readable_in_every_order_of_deletion",
        ReleaseOnlyUnpinnedOwner: "forks::keeps_a_chain_of_forks_readable_in_every_order_of_deletion",
        ReadOwnerBeforePins:
            "rules::pins::keeps_the_pin_of_a_fork_that_is_forked_and_deleted_at_any_point_of_a_collection",
        ReserveBeforePin: "rules::pins::releases_the_pin_of_a_crashed_fork",
        CommitOnlyReservation: "rules::pins::does_not_commit_a_fork_whose_pin_the_collector_has_released",
        PinBeforeMarkedSnapshot: "rules::pins::fork_of_the_current_content_adds_no_snapshot_before_its_pin",
        CancelBeforeRelease: "rules::pins::does_not_commit_a_fork_whose_pin_the_collector_has_released",
        CancelAbandonedReservations: "rules::pins::releases_the_pin_of_a_crashed_fork",
        KeepPinOfLostHead: "rules::lost_forks::keeps_the_pin_of_an_unwritten_fork_whose_head_is_lost",
        ForkConfirmedManifest: "rules::successors::fork_uses_the_manifest_of_a_compaction_that_precedes_its_pin",
        RetainPreviousManifests:
            "rules::successors::keeps_the_previous_manifest_of_a_snapshot_that_is_forked_during_its_compaction",
        CompactOnlyWithoutPreviousManifest:
            "crate::protocol::head_check::keeps_the_first_previous_manifest_of_a_snapshot",
        TransferOnlyFromTombstone: "rules::successors::only_fork_of_a_live_parent_deletes_none_of_its_packs",
        TransferOnlyToSoleFork: "space::keeps_a_deleted_base_shared_until_one_fork_remains",
        SkipTransferredTombstone: "space::keeps_a_deleted_base_shared_until_one_fork_remains",
        CompareSuccessorId: "rules::successors::collector_of_a_deleted_fork_does_not_inherit_the_packs_of_its_sibling",
        FinalizeOnlyWithoutPacks: "space::frees_what_a_chain_of_forks_has_overwritten",
        FinalizeOnlyAfterParent:
            "rules::successors::keeps_the_pin_of_a_tombstone_without_packs_whose_successor_reads_an_ancestor",
        FinalizeAfterLastSuccessor: "inheritance::keeps_a_chain_whose_last_successor_is_purged_but_has_forks",
    }
}

#[test]
fn maps_each_rule_of_inheritance_to_an_engine_test() {
    assert_engine_tests_exist! {
        inheritance;
        RetainEveryRunOfSuccessor: "inheritance::collector_with_a_head_older_than_a_shortcut_keeps_inherited_packs",
        UseOwnInventory: "inheritance::closing_attachment_keeps_the_packs_that_the_next_one_has_inherited",
    }
}

#[test]
fn maps_each_rule_of_undelete_to_an_engine_test() {
    assert_engine_tests_exist! {
        undelete;
        ReserveBeforeLink:
            "rules::undeletes::retained_disk_can_be_undeleted_whatever_happens_to_the_destination_of_a_crashed_undelete",
        LinkBeforeCommit: "rules::undeletes::disk_is_retained_until_the_link_and_live_from_then_on",
        LinkOnlyCopiedVersion: "rules::undeletes::repetition_does_not_link_a_reservation_that_is_being_cancelled",
        FenceSourceBeforeCancel: "rules::undeletes::stalled_link_does_not_lead_to_a_cancelled_reservation",
        CommitLinkedReservation: "rules::undeletes::disk_is_retained_until_the_link_and_live_from_then_on",
        CancelWithNewId: "rules::undeletes::stalled_link_does_not_lead_to_a_cancelled_reservation",
        KeepReservationOfLostSource: "rules::undeletes::keeps_a_reservation_while_its_source_is_lost",
        IgnoreUnlinkedReservation: "rules::undeletes::claim_fails_on_a_reservation_of_the_same_disk",
        ClaimSourceFirst: "undelete::only_one_of_two_racing_undeletes_succeeds",
        ReadSourceBeforeDestination: "undelete::undeletes_a_disk_that_has_had_the_destination_name_meanwhile",
        CompareDestinationId: "undelete::retains_a_disk_whose_destination_is_taken_by_a_create",
        FenceAbsentDestination: "undelete::purge_and_expiry_fence_a_stalled_undelete",
        PurgeOnlyWithoutDestination: "undelete::purge_and_expiry_fence_a_stalled_undelete",
        RetainSoftDeletedDisk: "undelete::keeps_snapshots_ancestors_and_forks_across_an_undelete",
        RetainMovedDisk: "undelete::keeps_snapshots_ancestors_and_forks_across_an_undelete",
        ConfirmOnlyLiveHead: "undelete::previous_head_of_an_undeleted_disk_neither_confirms_a_fork_nor_is_purged",
        IgnoreWallClock: "undelete::purges_after_a_day_despite_a_wrong_clock_two_collectors_and_restarts",
        MeasureRetentionPerVersion: "rules::gc_queue::time_that_another_collector_has_deducted_does_not_count_again",
    }
}

#[test]
fn maps_each_rule_of_interim_to_an_engine_test() {
    assert_engine_tests_exist! {
        interim;
        CheckpointOnlyDurableGenerations: "rules::interim::reattaches_with_a_generation_whose_record_never_landed",
        TruncateOnlyPublishedTables: "rules::interim::keeps_records_and_the_previous_table_until_the_descriptor_names_the_next",
        KeepEntryUntilHeadSwap: "rules::interim::recovers_from_the_table_once_the_records_are_gone",
        KeepPublishedTable: "rules::interim::keeps_records_and_the_previous_table_until_the_descriptor_names_the_next",
        ProtectInterimPacks: "rules::interim::collection_keeps_the_packs_of_an_interim_checkpoint",
        ReplayFromInterimCheckpoint: "rules::interim::recovers_from_the_table_once_the_records_are_gone",
        IgnoreSupersededEntries: "rules::interim::recovery_ignores_an_entry_that_the_head_has_passed",
    }
}

#[test]
fn maps_each_rule_of_backup_to_an_engine_test() {
    assert_engine_tests_exist! {
        backup;
        PublishHeadGenerations: "rules::recovery::backups::reports_a_head_from_before_a_checkpoint",
        PublishReleasedHolders: "rules::recovery::backups::reports_a_head_from_before_a_sleep",
        ListReleasedEpochs: "rules::recovery::backups::reports_a_head_from_before_a_takeover",
        RereadOutdatedHead: "rules::recovery::backups::accepts_a_head_that_changed_after_it_was_read",
    }
}

#[test]
fn maps_each_rule_of_abandonment_to_an_engine_test() {
    assert_engine_tests_exist! {
        abandonment;
        HoldUnlistedDisks: "rules::lost_logs::head_that_was_missing_during_a_discard_is_damaged",
    }
}

#[test]
fn maps_each_rule_of_restore_to_an_engine_test() {
    assert_engine_tests_exist! {
        restore;
        ValidateEachAttempt: "restored_bucket::pending_delete_is_not_sent_to_a_backup_with_the_last_heartbeat",
        ExpireValidation: "restored_bucket::validation_expires_while_the_host_is_paused",
        AbandonSwapAfterGap: "restored_bucket::keeps_the_deleted_snapshot_of_a_restored_fork",
        ValidateAncestors: "restored_bucket::successor_keeps_the_packs_of_a_restored_parent",
        AcceptOnlyHoldersVersions: "restored_bucket::holder_keeps_the_packs_of_a_restored_head_with_a_higher_swap_count",
    }
}

#[test]
fn maps_each_rule_of_log_servers_to_an_engine_test() {
    assert_engine_tests_exist! {
        log_servers;
        ShrinkOnlyToCompleteMembers: "rules::retired_groups::member_stays_listed_while_another_lacks_a_batch",
        CountOnlyListedMembers: "rules::retired_groups::group_that_still_gets_records_loses_no_member",
        CountDistinctServers: "rules::server_commits::two_urls_of_one_server_never_form_a_quorum",
        CountOnlyPublishedIncarnations: "rules::server_commits::sends_no_record_to_a_group_before_a_heartbeat_has_published_it",
        CountOnlyListedGroups: "rules::server_commits::dropped_group_gets_no_request_but_its_deletion",
        CountOnlyWithinHeartbeatLease: "rules::server_commits::answers_count_only_within_the_heartbeat_lease",
        CheckAfterEmptyFlush: "rules::server_commits::empty_flush_ignores_a_check_that_was_sent_before_it",
        CatchUpBeforeRejoin: "rules::server_groups::restarted_server_joins_only_a_new_group_during_a_rolling_restart",
        DropOnlyCheckpointedBatches: "rules::server_commits::keeps_every_batch_and_group_that_no_checkpoint_covers",
        FenceBeforeRead: "rules::server_takeover::proofs::holder_without_the_bucket_completes_no_flush_after_the_takeover",
        TrustOnlyPublishedIncarnations: "rules::server_takeover::proofs::server_that_was_emptied_shows_no_absence",
        RequireBothRestartedMembers: "rules::server_takeover::proofs::restarted_server_shows_no_absence_beside_a_silent_one",
        RefuseDamagedStreams: "rules::server_takeover::proofs::server_that_found_damage_shows_no_absence",
        UseEveryRecordRead: "rules::server_takeover::proofs::replays_a_record_that_only_a_restarted_server_has",
        CheckStreamFloor: "rules::server_takeover::proofs::restored_bucket_waits_for_batches_that_were_truncated_since",
        CheckServerGroupEnd: "rules::server_takeover::proofs::published_end_reveals_the_rollback_of_every_server",
        WaitForLeaseAfterFence: "rules::server_takeover::proofs::lease_that_servers_renew_until_a_late_fence_ends_before_the_wake",
        TruncateOnlyPublishedFloors: "rules::server_commits::truncates_a_stream_only_up_to_a_published_floor",
        DeleteOnlyDroppedGroups: "rules::server_takeover::clean_up::sweep_of_an_active_log_deletes_only_its_dropped_groups",
        DeleteOnlyInOwnBucket:
            "rules::server_takeover::clean_up::copy_of_the_bucket_frees_no_stream_of_the_original_within_the_retention",
        MatchAnswersByIncarnation: "rules::server_takeover::proofs::finds_members_whose_addresses_were_exchanged",
        RefuseTwoCopiedMembers:
            "rules::server_takeover::proofs::servers_on_copies_of_their_files_show_no_absence_together",
        ObserveHeartbeatAfterBinding:
            "rules::server_takeover::clean_up::request_that_no_heartbeat_follows_makes_no_witness",
        HeartbeatAfterRecovery:
            "rules::server_takeover::clean_up::host_that_continues_on_an_outdated_copy_frees_no_stream_of_the_original",
        RetainOpenStreams:
            "rules::server_takeover::clean_up::copy_that_abandons_a_running_log_deletes_no_stream_that_its_host_uses",
    }
}

#[test]
fn maps_each_rule_of_holder_index_to_an_engine_test() {
    assert_engine_tests_exist! {
        holder_index;
        IndexBeforeHolder: "rules::holder_index::wake_swaps_no_head_before_its_entry",
        IndexEachLog: "rules::holder_index::lists_a_disk_that_has_moved_to_the_next_log_of_its_host",
        KeepEntryDuringSwap: "rules::holder_index::keeps_the_entry_of_a_wake_until_its_late_swap",
        ReplaceRemovedEntry: "rules::holder_index::late_removal_does_not_hide_the_next_wake",
        RemoveOnlyRecoveredEntry: "rules::holder_index::keeps_the_entry_of_a_wake_until_its_late_swap",
        ExpandBeforeRemoval: "rules::holder_batches::keeps_a_batch_until_its_entries_are_written",
        ListBatchesFirst: "rules::holder_batches::listing_finds_the_disks_of_a_batch_that_is_expanded_meanwhile",
        BatchOnlyWithoutOlderHosts: "rules::holder_batches::each_wake_writes_its_entry_while_an_older_host_can_start",
    }
}

#[test]
fn maps_each_rule_of_gc_queue_to_an_engine_test() {
    assert_engine_tests_exist! {
        gc_queue;
        EnqueueBeforeAcknowledging: "rules::gc_queue::collects_a_purge_whose_host_crashed_after_the_acknowledgement",
        RequeueBeforeDeletingBatch: "rules::gc_queue::frees_a_retained_disk_whichever_write_of_a_collector_never_lands",
        ExpireClaims: "rules::gc_queue::frees_a_retained_disk_whichever_write_of_a_collector_never_lands",
        AuditWithoutEntry: "rules::gc_queue::audit_finds_lost_entries_and_continues_after_each_restart",
        LimitClockStep: "rules::gc_queue::stalled_clock_does_not_jump_over_a_retention",
        StartTimerAtUpperBound: "rules::gc_queue::retention_excludes_the_step_of_the_clock_that_began_before_it",
        CompareClockId: "rules::gc_queue::retention_starts_again_on_a_replaced_clock",
    }
}

#[test]
fn maps_each_rule_of_head_index_to_an_engine_test() {
    assert_engine_tests_exist! {
        head_index;
        IndexOnlyExistingHead: "rules::head_index::writes_no_entry_before_its_head",
        IndexBeforeCommit: "rules::head_index::commits_no_disk_before_its_entry",
        IndexBeforeDelete: "rules::head_index::deletes_no_disk_before_its_entry",
        RemoveOnlyAfterDelete: "rules::head_index::keeps_the_entry_of_a_reservation_until_its_late_commit",
        RemoveOnlyAfterFinalTombstone: "rules::head_index::keeps_the_entry_of_a_delete_until_its_late_swap",
        MigrateBeforeUse: "rules::head_index::finalization_indexes_the_heads_of_a_release_that_wrote_no_entries",
        ConfirmEntryByHead: "rules::head_index::names_omit_a_deleted_head_whose_entry_a_late_put_has_created_again",
        ListLiveBeforeDeleted: "rules::head_index::fsck_finds_a_disk_that_is_created_and_deleted_meanwhile_without_reading_tombstones",
    }
}

#[test]
fn maps_each_rule_of_encryption_to_an_engine_test() {
    assert_engine_tests_exist! {
        missing_key;
        HoldDiskWithoutKey: "tenants::missing_keys::takeover_holds_only_the_disk_without_a_key_and_loses_nothing",
        ReportMissingKey: "tenants::missing_keys::record_that_lacks_the_newest_key_justifies_no_discard",
        DiscardOnlyWithKey: "tenants::missing_keys::takeover_holds_only_the_disk_without_a_key_and_loses_nothing",
        RepairBeforeRestore: "tenants::missing_keys::record_that_lacks_the_newest_key_justifies_no_discard",
        RecoverWithHeldKeys: "tenants::missing_keys::holder_recovers_its_own_log_without_the_key_store",
    }
}

#[test]
fn maps_each_rule_of_archive_to_an_engine_test() {
    assert_engine_tests_exist! {
        archive;
        ArchiveHeldRecords: "tenants::archives::held_flushes_survive_the_loss_of_all_log_servers_and_log_stores",
        ArchiveRecordsAfterGaps: "tenants::archives::archives_a_record_that_a_late_checkpoint_makes_durable",
        ArchiveOnlyIntactDisks: "tenants::archives::unreadable_record_keeps_the_streams_only_for_its_own_disk",
    }
}

#[test]
fn maps_each_rule_of_key_store_to_an_engine_test() {
    assert_engine_tests_exist! {
        key_store;
        PublishKeyBeforeUse: "tenants::commands::host_with_a_fresh_copy_of_the_record_can_export_all_data_after_a_rotation",
        CreateOnlyWithoutMarker: "tenants::commands::lost_record_is_neither_created_again_nor_skipped_by_a_rewrap",
        RewrapAfterWrite: "tenants::commands::creation_that_a_rewrap_overtakes_ends_with_the_new_master_key",
        BindKeyStore: "tenants::binding::hosts_that_start_together_use_one_key_store",
        RecordKeyBeforeUse: "tenants::rollbacks::key_that_the_previous_release_has_activated_is_recorded_before_its_use",
        RefuseOutdatedRecord: "tenants::rollbacks::outdated_record_is_neither_used_nor_rotated_nor_rewrapped",
        FencePendingCreation: "tenants::late_writes::creation_whose_marker_lands_after_a_rewrap_has_the_new_master_key",
        ReadMasterKeyAfterRecord: "tenants::late_writes::slow_rewrap_does_not_bring_back_a_master_key_that_a_later_one_has_retired",
        CheckMarkerAfterRewrap: "tenants::rollbacks::rewrap_fails_if_its_swap_lands_on_a_record_that_was_rolled_back",
        AlwaysWriteNonce: "tenants::late_writes::failed_change_of_state_does_not_land_after_its_reversal",
        MarkerDecidesState: "tenants::rollbacks::rollback_of_the_record_undoes_no_change_of_state",
        WriteOnlyBoundCopy: "tenants::moves::move_of_the_key_store_loses_no_key_and_undoes_no_destruction",
        FenceMarkersBeforeMove: "tenants::moves::command_that_a_move_overtakes_records_no_key",
        WriteOnlyAsOwner: "tenants::moves::other_cluster_changes_a_key_store_only_after_it_has_named_the_owner",
    }
}

#[test]
fn maps_each_rule_of_label_index_to_an_engine_test() {
    assert_engine_tests_exist! {
        label_index;
        IndexBeforeLabel: "rules::label_index::sets_no_label_before_its_entry",
        VersionLabelEntries: "rules::label_index::late_removal_does_not_hide_a_label_that_is_set_again",
        RemoveOnlyPassedVersion: "rules::label_index::keeps_the_entry_of_a_label_until_its_late_swap",
        KeepUnversionedEntries: "rules::label_index::finalization_indexes_a_label_that_an_earlier_release_has_set_again",
    }
}

#[test]
fn maps_each_rule_of_lost_objects_to_an_engine_test() {
    assert_engine_tests_exist! {
        lost_objects;
        KeepKeyOfIndexedHead: "lost_objects::heads::no_request_takes_the_key_of_a_lost_head",
        SkipUsedKey: "lost_objects::heads::new_disk_survives_the_return_of_a_lost_final_tombstone",
        CopyEachPin: "lost_objects::collection::putting_back_any_lost_object_restores_every_disk",
        ReleaseOnlyUnreferenced:
            "lost_objects::collection::reports_the_lost_pack_of_a_purged_parent_and_keeps_it_once_restored",
        CheckForksOfHead:
            "lost_objects::collection::keeps_the_data_of_a_fork_that_the_restored_head_of_its_parent_does_not_know",
        CheckOtherHeads:
            "lost_objects::collection::head_that_is_left_over_from_an_undelete_deletes_nothing_of_the_restored_disk",
        ConfirmShortcutAtAncestor: "lost_objects::collection::shortcut_that_is_left_over_does_not_skip_a_restored_disk",
        KeepPacksOfLaterVersion: "lost_objects::collection::putting_back_any_rolled_back_object_restores_every_disk",
    }
}

#[test]
fn maps_each_rule_of_quiescence_to_an_engine_test() {
    assert_engine_tests_exist! {
        quiescence;
        QuiesceOnlyWithAllWrites: "rules::quiescence::sets_the_flag_only_without_unflushed_writes",
        DelayWritesBeforeFlag: "rules::quiescence::completes_no_write_during_either_swap",
        ClearFlagBeforeWrites: "rules::quiescence::completes_no_write_during_either_swap",
        ClearFlagWithAttachment: "rules::quiescence::wake_after_a_takeover_clears_the_flag",
    }
}

#[test]
fn maps_each_rule_of_inherited_snapshots_to_an_engine_test() {
    assert_engine_tests_exist! {
        inherited_snapshots;
        PinEachInheritedSnapshot: "inherited_snapshots::inherited_snapshots_outlast_the_parent_and_end_with_the_fork",
        ConfirmAfterAllPins: "inherited_snapshots::fails_if_an_inherited_snapshot_is_replaced_before_its_pin",
        ConfirmEachPinnedId: "inherited_snapshots::fails_if_an_inherited_snapshot_is_replaced_before_its_pin",
    }
}

#[test]
fn maps_each_rule_of_resumption_to_an_engine_test() {
    assert_engine_tests_exist! {
        resumption;
        LockJournalBeforeResuming: "rules::resumption::journal_stays_locked_while_its_disk_is_open",
        SkipLeaseOnlyOfJournalOwner: "rules::resumption::leaves_the_log_of_a_later_holder_alone",
        JournalBeforeCompleting: "rules::resumption::keeps_unflushed_writes_and_trims_without_publishing_them",
        RequireJournalBase: "rules::resumption::refuses_a_journal_that_had_no_space_until_the_next_flush_is_durable",
        CompareJournalAttachment: "rules::resumption::refuses_the_suspension_of_another_attachment",
        CompareJournalNonce: "rules::resumption::refuses_the_journal_of_an_earlier_process",
        ReplaceNonceOnResumption: "rules::resumption::refuses_the_journal_of_an_earlier_process",
        RecordNonceBeforeSwap: "rules::resumption::resumes_whichever_request_of_a_resumption_its_process_crashes_at",
        ResumeOnlySuspendedSleep: "rules::resumption::refuses_a_disk_that_has_slept",
        CheckEvictionOnResumption: "rules::resumption::refuses_an_evicted_attachment_without_records",
        RewriteJournalBeforeCollecting:
            "rules::resumption::bulk_writes_survive_in_a_small_journal_while_gc_moves_and_deletes_their_packs",
        RecordHandoverNonce: "rules::handover::resumes_a_disk_in_transit_after_the_lease_of_the_successor",
        AwaitLeaseOfSuccessor: "rules::handover::resumes_a_disk_in_transit_after_the_lease_of_the_successor",
        LockJournalBeforeAdopting: "rules::handover::successor_continues_the_journal_and_has_its_lock",
        AdoptOnlyUnresumedJournal: "rules::handover::successor_refuses_a_journal_that_was_resumed",
    }
}

#[test]
fn maps_each_rule_of_quota_to_an_engine_test() {
    assert_engine_tests_exist! {
        quota;
        GrantBeforeSwap: "rules::quotas::creation_in_flight_keeps_its_share",
        SettleAfterSwap: "rules::quotas::abandoned_creation_keeps_its_share_while_its_swap_can_land",
        SettleExpiredGrant: "rules::quotas::grant_of_a_crashed_host_counts_as_used_until_a_count",
        AddSettledSinceCount: "rules::quotas::count_includes_a_disk_that_was_settled_after_its_listing",
        CreditOnlySameCount: "rules::quotas::deletion_that_a_count_has_seen_is_not_credited_again",
        CreditOnlyOnce: "rules::quotas::credit_whose_response_is_lost_is_not_repeated",
        ResetAfterUnlimitedUse: "rules::quotas::disks_that_were_added_without_the_quota_count_once_it_is_back",
    }
}

#[test]
fn maps_each_rule_of_degraded_log_to_an_engine_test() {
    assert_engine_tests_exist! {
        degraded_log;
        SkipOnlyWhileDegraded: "crate::log::lanes::skips_a_limited_number_of_overtaken_slots_and_ignores_their_completion",
        LimitSkippedSlots: "crate::log::lanes::skips_a_limited_number_of_overtaken_slots_and_ignores_their_completion",
        IgnoreSkippedCommits: "crate::log::lanes::skips_a_limited_number_of_overtaken_slots_and_ignores_their_completion",
        StayDegradedWhileSkipping: "rules::degraded_log::heartbeats_keep_the_mode_until_a_commit_lists_the_skipped_slot",
        EndModeBeforeHeartbeat: "rules::degraded_log::heartbeat_without_the_mode_ends_the_lease_extension",
        SealSkippableSlots: "rules::degraded_log::replaced_holder_cannot_skip_the_seals",
        FillSkippedSlots: "rules::degraded_log::recovers_a_flush_after_a_skipped_slot_and_seals_that_slot",
        FillOnlySkippedSlots: "rules::degraded_log::refuses_a_log_without_the_commit_before_a_skipped_slot",
        CheckSkippedSeals: "rules::degraded_log::takeover_does_not_pass_a_flush_that_replaced_its_first_seal",
        WaitForLeaseExtension: "rules::degraded_log::forced_wake_returns_only_after_the_lease_extension",
        CheckTrailingSeals: "rules::degraded_log::recovers_a_flush_that_replaced_a_deleted_later_seal",
        KeepTrailingSeals: "rules::degraded_log::replaced_holder_cannot_skip_the_seals",
    }
}
