//! Scenarios of the fork model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::forks::{ForkModel, LOST_FORK_IS_RESTORABLE, Rule, SPACE_IS_FREED, VISIBLE_PACKS_EXIST};

const CHAINS: ForkModel = ForkModel {
    attempt_count: 1,
    has_name_collision: false,
    snapshot_count: 2,
    overwrite_count: 2,
    compaction_count: 0,
    has_transfers: false,
    has_current_content_forks: false,
    has_head_loss: false,
    collector_count: 1,
    removed_rule: None,
};
const RACING_COLLECTORS: ForkModel = ForkModel { snapshot_count: 1, overwrite_count: 1, collector_count: 2, ..CHAINS };
const RETRIES: ForkModel =
    ForkModel { attempt_count: 2, has_name_collision: true, snapshot_count: 1, overwrite_count: 1, ..CHAINS };
const TRANSFERS: ForkModel = ForkModel { snapshot_count: 1, overwrite_count: 1, has_transfers: true, ..CHAINS };
const RACING_TRANSFERS: ForkModel = ForkModel { snapshot_count: 0, collector_count: 2, ..TRANSFERS };
const COMPACTIONS: ForkModel = ForkModel { overwrite_count: 0, compaction_count: 2, ..TRANSFERS };
const LOST_HEADS: ForkModel =
    ForkModel { has_head_loss: true, has_name_collision: true, snapshot_count: 0, overwrite_count: 1, ..CHAINS };
const LOST_HEADS_IN_CHAINS: ForkModel = ForkModel { has_head_loss: true, ..TRANSFERS };
const CURRENT_CONTENT: ForkModel = ForkModel { has_current_content_forks: true, snapshot_count: 0, ..TRANSFERS };

#[test]
fn verifies_forks_of_the_current_content() {
    assert_properties(CURRENT_CONTENT);
}

#[test]
fn verifies_the_loss_of_a_head_in_a_chain() {
    assert_properties(LOST_HEADS_IN_CHAINS);
}

#[test]
fn verifies_the_loss_of_a_head() {
    assert_properties(LOST_HEADS);
}

#[test]
fn verifies_fork_chains_and_deletion_in_any_order() {
    assert_properties(CHAINS);
}

#[test]
fn verifies_racing_collectors() {
    assert_properties(RACING_COLLECTORS);
}

#[test]
fn verifies_retries_and_name_collisions() {
    assert_properties(RETRIES);
}

#[test]
fn verifies_transfers_along_a_chain() {
    assert_properties(TRANSFERS);
}

#[test]
fn verifies_transfers_with_racing_collectors() {
    assert_properties(RACING_TRANSFERS);
}

#[test]
fn verifies_compaction_of_snapshots() {
    assert_properties(COMPACTIONS);
}

define_rule_tests! {
    ForkModel;
    requires_confirm_after_pin: ConfirmAfterPin, CHAINS, VISIBLE_PACKS_EXIST;
    requires_confirm_snapshot_id: ConfirmSnapshotId, CHAINS, VISIBLE_PACKS_EXIST;
    requires_confirm_parent_is_live: ConfirmParentIsLive, CHAINS, VISIBLE_PACKS_EXIST;
    requires_pin_each_attempt: PinEachAttempt, RETRIES, VISIBLE_PACKS_EXIST;
    requires_keep_pin_while_undecided: KeepPinWhileUndecided, CHAINS, VISIBLE_PACKS_EXIST;
    requires_restore_only_unmarked: RestoreOnlyUnmarked, CHAINS, VISIBLE_PACKS_EXIST;
    requires_read_head_before_pins: ReadHeadBeforePins, CHAINS, VISIBLE_PACKS_EXIST;
    requires_retain_pinned_snapshots: RetainPinnedSnapshots, CHAINS, VISIBLE_PACKS_EXIST;
    requires_retain_tombstone_snapshots: RetainTombstoneSnapshots, CHAINS, VISIBLE_PACKS_EXIST;
    requires_release_only_deleted_owner: ReleaseOnlyDeletedOwner, CHAINS, VISIBLE_PACKS_EXIST;
    requires_release_only_unpinned_owner: ReleaseOnlyUnpinnedOwner, CHAINS, VISIBLE_PACKS_EXIST;
    requires_read_owner_before_pins: ReadOwnerBeforePins, CHAINS, VISIBLE_PACKS_EXIST;
    requires_reserve_before_pin: ReserveBeforePin, CHAINS, SPACE_IS_FREED;
    requires_commit_only_reservation: CommitOnlyReservation, CHAINS, VISIBLE_PACKS_EXIST;
    requires_pin_before_marked_snapshot: PinBeforeMarkedSnapshot, CURRENT_CONTENT, VISIBLE_PACKS_EXIST;
    requires_cancel_before_release: CancelBeforeRelease, CHAINS, VISIBLE_PACKS_EXIST;
    requires_cancel_abandoned_reservations: CancelAbandonedReservations, CHAINS, SPACE_IS_FREED;
    requires_keep_pin_of_lost_head: KeepPinOfLostHead, LOST_HEADS, LOST_FORK_IS_RESTORABLE;
    requires_fork_confirmed_manifest: ForkConfirmedManifest, COMPACTIONS, VISIBLE_PACKS_EXIST;
    requires_retain_previous_manifests: RetainPreviousManifests, COMPACTIONS, VISIBLE_PACKS_EXIST;
    requires_compact_only_without_previous_manifest:
        CompactOnlyWithoutPreviousManifest, COMPACTIONS, VISIBLE_PACKS_EXIST;
    requires_transfer_only_from_tombstone: TransferOnlyFromTombstone, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_transfer_only_to_sole_fork: TransferOnlyToSoleFork, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_skip_transferred_tombstone: SkipTransferredTombstone, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_compare_successor_id: CompareSuccessorId, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_finalize_only_without_packs: FinalizeOnlyWithoutPacks, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_finalize_only_after_parent: FinalizeOnlyAfterParent, TRANSFERS, VISIBLE_PACKS_EXIST;
    requires_finalize_after_last_successor: FinalizeAfterLastSuccessor, TRANSFERS, VISIBLE_PACKS_EXIST;
}
