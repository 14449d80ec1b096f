//! Scenarios of the takeover model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::takeover::Feature::*;
use wakedisk_model::takeover::property::*;
use wakedisk_model::takeover::{Rule, TakeoverModel};

const BASE: TakeoverModel = TakeoverModel {
    disk_count: 1,
    host_count: 1,
    log_count: 1,
    sealable_log_count: 1,
    lane_count: 2,
    recoverer_count: 1,
    write_count: 2,
    commit_count: 2,
    max_epoch: 0,
    waking_hosts: &[],
    leased_logs: &[],
    features: &[],
    witnesses: &[],
    removed_rule: None,
};

const LANES: TakeoverModel = TakeoverModel {
    write_count: 3,
    commit_count: 3,
    features: &[Checkpoints, Truncation],
    witnesses: &[Witness::CopyLanded, Witness::AcknowledgedWhileSealing, Witness::RecoveredAfterTruncation],
    ..BASE
};

const RACING_RECOVERERS: TakeoverModel = TakeoverModel {
    recoverer_count: 2,
    features: &[Checkpoints, Truncation],
    witnesses: &[Witness::SlowRecovererSealedDeletedSlot],
    ..BASE
};

const TWO_DISKS: TakeoverModel = TakeoverModel {
    disk_count: 2,
    write_count: 3,
    features: &[Checkpoints, Truncation],
    witnesses: &[Witness::DisksShareCommit, Witness::RecoveredAfterTruncation],
    ..BASE
};

const TWO_HOLDERS: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 2,
    sealable_log_count: 2,
    lane_count: 1,
    recoverer_count: 2,
    max_epoch: 1,
    waking_hosts: &[1],
    features: &[Checkpoints, Truncation, ForcedWake],
    witnesses: &[Witness::SecondHolderRecovered],
    ..BASE
};

const REPEATED_WAKES: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 2,
    lane_count: 1,
    recoverer_count: 2,
    write_count: 3,
    max_epoch: 2,
    waking_hosts: &[0, 1],
    features: &[Sleep, Truncation],
    witnesses: &[Witness::WokenOnRecoveredLog],
    ..BASE
};

const LEASE: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 2,
    recoverer_count: 2,
    write_count: 1,
    max_epoch: 1,
    waking_hosts: &[1],
    leased_logs: &[0],
    features: &[EmptyFlushes],
    witnesses: &[Witness::LeaseValidWhileSealing, Witness::StaleEmptyFlushWaits],
    ..BASE
};

const COMMIT_LEASE: TakeoverModel =
    TakeoverModel { recoverer_count: 1, features: &[EmptyFlushes, CommitLease], ..LEASE };

const JOINT_SWAP: TakeoverModel = TakeoverModel { features: &[EmptyFlushes, CommitLease, ForcedWake], ..COMMIT_LEASE };

const SEAL_LOSS: TakeoverModel =
    TakeoverModel { features: &[EmptyFlushes, CommitLease, SealLoss], witnesses: &[], ..COMMIT_LEASE };

const COMMIT_LOSS: TakeoverModel = TakeoverModel { features: &[CommitLoss], ..BASE };

const COMMIT_LEASE_WITH_LOG_SWITCH: TakeoverModel = TakeoverModel {
    leased_logs: &[0],
    features: &[Checkpoints, EmptyFlushes, CommitLease, Reattachment, LogSwitch, ForcedWake],
    ..LOG_SWITCH_RACES_WAKE
};

const REATTACHMENT: TakeoverModel = TakeoverModel {
    log_count: 2,
    sealable_log_count: 2,
    lane_count: 1,
    recoverer_count: 2,
    write_count: 3,
    max_epoch: 1,
    features: &[Checkpoints, Reattachment, ForcedWake],
    witnesses: &[Witness::ReattachedWithLostWrite],
    ..BASE
};

/// A record can land before its parent.
const REATTACHMENT_WITH_GAP: TakeoverModel =
    TakeoverModel { lane_count: 2, sealable_log_count: 1, recoverer_count: 1, ..REATTACHMENT };

const REATTACHMENT_RACES_WAKE: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 3,
    lane_count: 1,
    write_count: 1,
    max_epoch: 2,
    waking_hosts: &[1],
    leased_logs: &[0, 2],
    features: &[Checkpoints, EmptyFlushes, Reattachment],
    witnesses: &[Witness::StaleEmptyFlushWaits],
    ..BASE
};

const RESTART: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 3,
    sealable_log_count: 3,
    lane_count: 1,
    commit_count: 1,
    max_epoch: 2,
    waking_hosts: &[1],
    features: &[Sleep, Restart],
    witnesses: &[Witness::ResumedAfterWrite],
    ..BASE
};

const HANDOVER: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 3,
    sealable_log_count: 2,
    lane_count: 1,
    commit_count: 1,
    max_epoch: 2,
    waking_hosts: &[0],
    features: &[Handover, EmptyFlushes, ForcedWake, Reattachment, LogSwitch],
    witnesses: &[Witness::AdoptedAfterAnotherWake],
    ..BASE
};

const TWO_DISK_REATTACHMENT: TakeoverModel = TakeoverModel { disk_count: 2, recoverer_count: 1, ..REATTACHMENT };

const LOG_SWITCH: TakeoverModel = TakeoverModel {
    log_count: 3,
    sealable_log_count: 2,
    lane_count: 1,
    max_epoch: 2,
    features: &[Checkpoints, Reattachment, LogSwitch, ForcedWake],
    witnesses: &[Witness::SwitchedBeforeSeal, Witness::ReattachedAfterUndecidedSwitch],
    ..BASE
};

const LOG_SWITCH_WITH_LANES: TakeoverModel = TakeoverModel {
    log_count: 2,
    max_epoch: 1,
    features: &[Checkpoints, Truncation, Reattachment, LogSwitch, ForcedWake],
    witnesses: &[Witness::SwitchedBeforeSeal, Witness::CopyLanded],
    ..BASE
};

const LOG_SWITCH_RACES_WAKE: TakeoverModel = TakeoverModel {
    features: &[Checkpoints, EmptyFlushes, Reattachment, LogSwitch, ForcedWake],
    witnesses: &[Witness::WokenBeforeSeal, Witness::StaleEmptyFlushWaits],
    ..REATTACHMENT_RACES_WAKE
};

const OWN_RECOVERY: TakeoverModel = TakeoverModel {
    recoverer_count: 2,
    leased_logs: &[0],
    features: &[Checkpoints, EmptyFlushes, Reattachment, OwnRecovery],
    witnesses: &[Witness::RecoveredDuringLease],
    ..REATTACHMENT_RACES_WAKE
};

const ALL_FEATURES: TakeoverModel = TakeoverModel {
    host_count: 2,
    log_count: 3,
    lane_count: 1,
    commit_count: 1,
    max_epoch: 2,
    waking_hosts: &[1],
    features: &[Checkpoints, Truncation, Sleep, EmptyFlushes, ForcedWake, Reattachment, LogSwitch, Restart],
    witnesses: &[Witness::ReattachedWithLostWrite, Witness::ResumedAfterWrite],
    ..BASE
};

#[test]
fn verifies_reattachment_of_two_disks() {
    assert_properties(TWO_DISK_REATTACHMENT);
}

#[test]
fn verifies_reattachment_after_a_gap() {
    assert_properties(REATTACHMENT_WITH_GAP);
}

#[test]
fn verifies_all_features_together() {
    assert_properties(ALL_FEATURES);
}

#[test]
fn verifies_lanes_copies_and_truncation() {
    assert_properties(LANES);
}

#[test]
fn verifies_handover() {
    assert_properties(HANDOVER);
}

#[test]
fn verifies_racing_recoverers() {
    assert_properties(RACING_RECOVERERS);
}

#[test]
fn verifies_two_disks_in_one_log() {
    assert_properties(TWO_DISKS);
}

#[test]
fn verifies_two_successive_holders() {
    assert_properties(TWO_HOLDERS);
}

#[test]
fn verifies_repeated_wakes_on_one_log() {
    assert_properties(REPEATED_WAKES);
}

#[test]
fn verifies_lost_seals_and_commits() {
    assert_properties(SEAL_LOSS);
    assert_properties(TakeoverModel { leased_logs: &[], recoverer_count: 2, ..SEAL_LOSS });
    assert_properties(COMMIT_LOSS);
}

#[test]
fn verifies_commit_lease() {
    assert_properties(COMMIT_LEASE);
    assert_properties(JOINT_SWAP);
    assert_properties(COMMIT_LEASE_WITH_LOG_SWITCH);
}

#[test]
fn verifies_empty_flush_lease() {
    assert_properties(LEASE);
}

#[test]
fn verifies_reattachment() {
    assert_properties(REATTACHMENT);
}

#[test]
fn verifies_reattachment_racing_with_wake() {
    assert_properties(REATTACHMENT_RACES_WAKE);
}

#[test]
fn verifies_log_switch() {
    assert_properties(LOG_SWITCH);
}

#[test]
fn verifies_log_switch_with_lanes_and_truncation() {
    assert_properties(LOG_SWITCH_WITH_LANES);
}

#[test]
fn verifies_log_switch_racing_with_wake() {
    assert_properties(LOG_SWITCH_RACES_WAKE);
}

#[test]
fn verifies_own_recovery_without_lease_wait() {
    assert_properties(OWN_RECOVERY);
}

#[test]
fn verifies_restart_and_resume() {
    assert_properties(RESTART);
}

define_rule_tests! {
    TakeoverModel;
    requires_acknowledge_unbroken_chain: AcknowledgeUnbrokenChain, LANES, FLUSHED_WRITES_SURVIVE;
    requires_retry_undecided_slot: RetryUndecidedSlot, LANES, NO_FALSE_SUCCESS;
    requires_read_back_slot: ReadBackSlot, LANES, NO_FALSE_SUCCESS;
    requires_read_back_swap: ReadBackSwap, LANES, NO_FALSE_SUCCESS;
    requires_swap_only_own_head: SwapOnlyOwnHead, TWO_HOLDERS, OLD_HOLDER_IS_FENCED;
    requires_truncate_only_checkpointed: TruncateOnlyCheckpointed, TWO_DISKS, NO_FALSE_SUCCESS;
    requires_raise_floor_before_delete: RaiseFloorBeforeDelete, LANES, NO_FALSE_SUCCESS;
    requires_truncate_only_active: TruncateOnlyActive, RACING_RECOVERERS, FLUSHED_WRITES_SURVIVE;
    requires_keep_seals: KeepSeals, TWO_HOLDERS, OLD_HOLDER_IS_FENCED;
    requires_keep_recovered_descriptor: KeepRecoveredDescriptor, RACING_RECOVERERS, FLUSHED_WRITES_SURVIVE;
    requires_seal_before_reading_heads: SealBeforeReadingHeads, LANES, FLUSHED_WRITES_SURVIVE;
    requires_recover_unbroken_chain: RecoverUnbrokenChain, LANES, HEAD_IS_ONE_GENERATION;
    requires_recover_only_head_epoch: RecoverOnlyHeadEpoch, REPEATED_WAKES, HEAD_IS_ONE_GENERATION;
    requires_recheck_holder: RecheckHolder, TWO_HOLDERS, FLUSHED_WRITES_SURVIVE;
    requires_recompute_delta: RecomputeDelta, LANES, HEAD_IS_ONE_GENERATION;
    requires_propose_only_when_swappable: ProposeOnlyWhenSwappable, JOINT_SWAP, OLD_HOLDER_IS_FENCED;
    requires_confirm_joint_swap: ConfirmJointSwap, JOINT_SWAP, FLUSHED_WRITES_SURVIVE;
    requires_swap_head_with_broken_chain: SwapHeadWithBrokenChain, RACING_RECOVERERS, FLUSHED_WRITES_SURVIVE;
    requires_open_only_after_recovery: OpenOnlyAfterRecovery, TWO_HOLDERS, FLUSHED_WRITES_SURVIVE;
    requires_validate_main_write: ValidateMainWrite, SEAL_LOSS, OLD_HOLDER_IS_FENCED;
    requires_check_main_seals_after_lease: CheckMainSealsAfterLease, SEAL_LOSS, FLUSHED_WRITES_SURVIVE;
    requires_check_main_ends: CheckMainEnds, COMMIT_LOSS, FLUSHED_WRITES_SURVIVE;
    requires_wait_for_lease_expiry: WaitForLeaseExpiry, LEASE, OLD_HOLDER_IS_FENCED;
    requires_start_lease_at_first_send: StartLeaseAtFirstSend, LEASE, OLD_HOLDER_IS_FENCED;
    requires_wait_for_lease_of_last_commit: WaitForLeaseOfLastCommit, COMMIT_LEASE, OLD_HOLDER_IS_FENCED;
    requires_start_commit_lease_at_first_send: StartCommitLeaseAtFirstSend, COMMIT_LEASE, OLD_HOLDER_IS_FENCED;
    requires_use_unique_swap_bodies: UseUniqueSwapBodies, LEASE, OLD_HOLDER_IS_FENCED;
    requires_renew_lease_only_active: RenewLeaseOnlyActive, LEASE, OLD_HOLDER_IS_FENCED;
    requires_wait_for_new_slot: WaitForNewSlot, LEASE, OLD_HOLDER_IS_FENCED;
    requires_wait_for_new_read: WaitForNewRead, LEASE, OLD_HOLDER_IS_FENCED;
    requires_wait_for_earlier_generations: WaitForEarlierGenerations, LEASE, NO_FALSE_SUCCESS;
    requires_flush_through_own_log: FlushThroughOwnLog, REATTACHMENT_RACES_WAKE, OLD_HOLDER_IS_FENCED;
    requires_replace_forced_attachment: ReplaceForcedAttachment, REATTACHMENT, FORCED_DISK_IS_RELEASED;
    requires_compare_attachment_on_reattach: CompareAttachmentOnReattach, REATTACHMENT, FORCED_DISK_IS_RELEASED;
    requires_check_eviction_on_reattach: CheckEvictionOnReattach, REATTACHMENT, FORCED_DISK_IS_RELEASED;
    requires_skip_sleeping_disk_on_reattach: SkipSleepingDiskOnReattach, ALL_FEATURES, FORCED_DISK_IS_RELEASED;
    requires_checkpoint_after_reattach: CheckpointAfterReattach, REATTACHMENT, NO_FALSE_SUCCESS;
    requires_discard_checkpoint_on_reattach: DiscardCheckpointOnReattach, REATTACHMENT, NO_FALSE_SUCCESS;
    requires_repeat_only_newer_checkpoint: RepeatOnlyNewerCheckpoint, REATTACHMENT, FLUSHED_WRITES_SURVIVE;
    requires_begin_epoch_before_acknowledging: BeginEpochBeforeAcknowledging, REATTACHMENT_WITH_GAP, NO_FALSE_SUCCESS;
    requires_ignore_abandoned_records: IgnoreAbandonedRecords, LOG_SWITCH, NO_FALSE_SUCCESS;
    requires_ignore_abandoned_slots: IgnoreAbandonedSlots, LOG_SWITCH_RACES_WAKE, OLD_HOLDER_IS_FENCED;
    requires_revoke_abandoned_lease: RevokeAbandonedLease, LOG_SWITCH_RACES_WAKE, OLD_HOLDER_IS_FENCED;
    requires_ignore_abandoned_heartbeats: IgnoreAbandonedHeartbeats, OWN_RECOVERY, OLD_HOLDER_IS_FENCED;
    requires_abandon_before_own_recovery: AbandonBeforeOwnRecovery, OWN_RECOVERY, OLD_HOLDER_IS_FENCED;
    requires_publish_all_on_log_switch: PublishAllOnLogSwitch, LOG_SWITCH, NO_FALSE_SUCCESS;
    requires_release_evicted_on_log_switch: ReleaseEvictedOnLogSwitch, LOG_SWITCH, FORCED_DISK_IS_RELEASED;
    requires_replace_evicted_on_log_switch: ReplaceEvictedOnLogSwitch, LOG_SWITCH, FORCED_DISK_IS_RELEASED;
    requires_recheck_changed_holder: RecheckChangedHolder, LOG_SWITCH_RACES_WAKE, OLD_HOLDER_IS_FENCED;
    requires_compare_attachment_on_resume: CompareAttachmentOnResume, RESTART, RESUME_PRESERVES_CONTENT;
    requires_resume_only_after_sleep: ResumeOnlyAfterSleep, RESTART, RESUME_PRESERVES_CONTENT;
}
