//! Scenarios of the undelete model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::undelete::{DATA_EXISTS, DISK_HAS_ONE_HEAD, RETENTION_IS_KEPT, Rule, UndeleteModel};

const NAMES: UndeleteModel = UndeleteModel {
    max_delete_count: 3,
    max_attempt_count: 3,
    has_claims: false,
    has_head_loss: false,
    max_create_count: 1,
    has_fork: false,
    has_expiry: false,
    removed_rule: None,
};
const FORK: UndeleteModel =
    UndeleteModel { max_delete_count: 2, max_attempt_count: 2, has_claims: true, has_fork: true, ..NAMES };
const EXPIRY: UndeleteModel =
    UndeleteModel { max_delete_count: 2, max_attempt_count: 2, max_create_count: 0, has_expiry: true, ..NAMES };
const CLAIMS: UndeleteModel = UndeleteModel { has_claims: true, ..NAMES };
const LOST_HEADS: UndeleteModel = UndeleteModel { max_delete_count: 2, has_head_loss: true, ..NAMES };

#[test]
fn verifies_claims_beside_reservations() {
    assert_properties(CLAIMS);
}

#[test]
fn verifies_the_loss_of_a_head() {
    assert_properties(LOST_HEADS);
}

#[test]
fn verifies_racing_undeletes_purges_and_creates() {
    assert_properties(NAMES);
}

#[test]
fn verifies_a_fork_across_an_undelete() {
    assert_properties(FORK);
}

#[test]
fn verifies_expiry() {
    assert_properties(EXPIRY);
}

define_rule_tests! {
    UndeleteModel;
    requires_reserve_before_link: ReserveBeforeLink, LOST_HEADS, DISK_HAS_ONE_HEAD;
    requires_link_before_commit: LinkBeforeCommit, NAMES, DISK_HAS_ONE_HEAD;
    requires_link_only_copied_version: LinkOnlyCopiedVersion, NAMES, DISK_HAS_ONE_HEAD;
    requires_fence_source_before_cancel: FenceSourceBeforeCancel, NAMES, DISK_HAS_ONE_HEAD;
    requires_commit_linked_reservation: CommitLinkedReservation, NAMES, DISK_HAS_ONE_HEAD;
    requires_cancel_with_new_id: CancelWithNewId, NAMES, DATA_EXISTS;
    requires_keep_reservation_of_lost_source: KeepReservationOfLostSource, LOST_HEADS, DISK_HAS_ONE_HEAD;
    requires_ignore_unlinked_reservation: IgnoreUnlinkedReservation, CLAIMS, DISK_HAS_ONE_HEAD;
    requires_claim_source_first: ClaimSourceFirst, CLAIMS, DATA_EXISTS;
    requires_read_source_before_destination: ReadSourceBeforeDestination, CLAIMS, DISK_HAS_ONE_HEAD;
    requires_compare_destination_id: CompareDestinationId, CLAIMS, DISK_HAS_ONE_HEAD;
    requires_fence_absent_destination: FenceAbsentDestination, CLAIMS, DATA_EXISTS;
    requires_purge_only_without_destination: PurgeOnlyWithoutDestination, CLAIMS, DATA_EXISTS;
    requires_retain_soft_deleted_disk: RetainSoftDeletedDisk, NAMES, DATA_EXISTS;
    requires_retain_moved_disk: RetainMovedDisk, NAMES, DATA_EXISTS;
    requires_confirm_only_live_head: ConfirmOnlyLiveHead, FORK, DATA_EXISTS;
    requires_ignore_wall_clock: IgnoreWallClock, EXPIRY, RETENTION_IS_KEPT;
    requires_measure_retention_per_version: MeasureRetentionPerVersion, EXPIRY, RETENTION_IS_KEPT;
}
