//! Scenarios of the pack model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::packs::{PACK_IDS_ARE_UNIQUE, PACKS_ARE_FREED, PackModel, REACHABLE_PACKS_EXIST, Rule};

const STREAMING: PackModel = PackModel {
    write_count: 2,
    checkpoint_count: 3,
    snapshot_count: 0,
    maintenance_count: 1,
    has_compaction: false,
    has_spill: false,
    has_unflushed_collection: false,
    has_log_switches: false,
    max_epoch: 1,
    removed_rule: None,
};
const COMPACTION: PackModel = PackModel { write_count: 1, has_compaction: true, has_log_switches: true, ..STREAMING };
const SPILL: PackModel = PackModel { checkpoint_count: 2, has_spill: true, has_log_switches: true, ..STREAMING };
const UNFLUSHED: PackModel = PackModel { has_unflushed_collection: true, maintenance_count: 0, ..SPILL };
const MAINTENANCE: PackModel = PackModel { checkpoint_count: 2, maintenance_count: 2, max_epoch: 2, ..STREAMING };
const LOG_SWITCH: PackModel = PackModel { maintenance_count: 1, has_log_switches: true, ..MAINTENANCE };
const SNAPSHOTS: PackModel = PackModel { write_count: 1, snapshot_count: 1, maintenance_count: 1, ..MAINTENANCE };

#[test]
fn verifies_streamed_packs() {
    assert_properties(STREAMING);
}

#[test]
fn verifies_compaction() {
    assert_properties(COMPACTION);
}

#[test]
fn verifies_maintenance_and_reattachment() {
    assert_properties(MAINTENANCE);
}

#[test]
fn verifies_spills() {
    assert_properties(SPILL);
}

#[test]
fn verifies_collection_of_unflushed_packs() {
    assert_properties(UNFLUSHED);
}

#[test]
fn verifies_collection_of_unflushed_packs_during_compaction() {
    assert_properties(PackModel { has_compaction: true, has_spill: false, has_log_switches: false, ..UNFLUSHED });
}

#[test]
fn verifies_log_switches() {
    assert_properties(LOG_SWITCH);
}

#[test]
fn verifies_snapshots_and_restore() {
    assert_properties(SNAPSHOTS);
}

define_rule_tests! {
    PackModel;
    requires_upload_before_record: UploadBeforeRecord, STREAMING, REACHABLE_PACKS_EXIST;
    requires_upload_before_swap: UploadBeforeSwap, STREAMING, REACHABLE_PACKS_EXIST;
    requires_delete_only_below_watermark: DeleteOnlyBelowWatermark, STREAMING, REACHABLE_PACKS_EXIST;
    requires_read_roots_with_watermark: ReadRootsWithWatermark, STREAMING, REACHABLE_PACKS_EXIST;
    requires_retain_deltas: RetainDeltas, SNAPSHOTS, REACHABLE_PACKS_EXIST;
    requires_retain_snapshots: RetainSnapshots, SNAPSHOTS, REACHABLE_PACKS_EXIST;
    requires_abort_pass_on_error: AbortPassOnError, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_uploading_packs: ProtectUploadingPacks, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_unflushed_packs: ProtectUnflushedPacks, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_logged_packs: ProtectLoggedPacks, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_overwritten_changes: ProtectOverwrittenChanges, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_earlier_epochs: ProtectEarlierEpochs, STREAMING, REACHABLE_PACKS_EXIST;
    requires_protect_moved_packs: ProtectMovedPacks, COMPACTION, REACHABLE_PACKS_EXIST;
    requires_protect_spilled_runs: ProtectSpilledRuns, SPILL, REACHABLE_PACKS_EXIST;
    requires_collect_unflushed_only_without_records: CollectUnflushedOnlyWithoutRecords, UNFLUSHED, REACHABLE_PACKS_EXIST;
    requires_retain_unflushed_packs: RetainUnflushedPacks, UNFLUSHED, REACHABLE_PACKS_EXIST;
    requires_protect_pending_packs: ProtectPendingPacks, UNFLUSHED, REACHABLE_PACKS_EXIST;
    requires_protect_packs_on_log_switch: ProtectPacksOnLogSwitch, LOG_SWITCH, REACHABLE_PACKS_EXIST;
    requires_keep_watermark_in_recovery: KeepWatermarkInRecovery, STREAMING, REACHABLE_PACKS_EXIST;
    requires_number_delta_above_watermark: NumberDeltaAboveWatermark, STREAMING, REACHABLE_PACKS_EXIST;
    requires_rebase_on_reattach: RebaseOnReattach, COMPACTION, REACHABLE_PACKS_EXIST;
    requires_compare_wake_nonce_on_reattach: CompareWakeNonceOnReattach, MAINTENANCE, REACHABLE_PACKS_EXIST;
    requires_replace_attachment_on_restore: ReplaceAttachmentOnRestore, SNAPSHOTS, REACHABLE_PACKS_EXIST;
    requires_increment_epoch_for_maintenance: IncrementEpochForMaintenance, MAINTENANCE, REACHABLE_PACKS_EXIST;
    requires_replace_wake_nonce_in_maintenance: ReplaceWakeNonceInMaintenance, MAINTENANCE, REACHABLE_PACKS_EXIST;
    requires_number_maintenance_in_next_epoch: NumberMaintenanceInNextEpoch, MAINTENANCE, REACHABLE_PACKS_EXIST;
    requires_randomize_maintenance_sequence: RandomizeMaintenanceSequence, MAINTENANCE, PACK_IDS_ARE_UNIQUE;
    requires_abort_preempted_maintenance: AbortPreemptedMaintenance, MAINTENANCE, REACHABLE_PACKS_EXIST;
    requires_maintain_to_collect_orphans: MaintainToCollectOrphans, MAINTENANCE, PACKS_ARE_FREED;
}
