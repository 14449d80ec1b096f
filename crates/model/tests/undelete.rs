//! Scenarios of the undelete model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::undelete::{DATA_EXISTS, DISK_HAS_ONE_HEAD, RETENTION_IS_KEPT, Rule, UndeleteModel};

const NAMES: UndeleteModel = UndeleteModel {
    max_delete_count: 3,
    max_claim_count: 3,
    max_create_count: 1,
    has_fork: false,
    has_expiry: false,
    removed_rule: None,
};
const FORK: UndeleteModel = UndeleteModel { max_delete_count: 2, has_fork: true, ..NAMES };
const EXPIRY: UndeleteModel =
    UndeleteModel { max_delete_count: 2, max_claim_count: 2, max_create_count: 0, has_expiry: true, ..NAMES };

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
    requires_claim_source_first: ClaimSourceFirst, NAMES, DATA_EXISTS;
    requires_read_source_before_destination: ReadSourceBeforeDestination, NAMES, DISK_HAS_ONE_HEAD;
    requires_compare_destination_id: CompareDestinationId, NAMES, DISK_HAS_ONE_HEAD;
    requires_fence_absent_destination: FenceAbsentDestination, NAMES, DATA_EXISTS;
    requires_purge_only_without_destination: PurgeOnlyWithoutDestination, NAMES, DATA_EXISTS;
    requires_retain_soft_deleted_disk: RetainSoftDeletedDisk, NAMES, DATA_EXISTS;
    requires_retain_moved_disk: RetainMovedDisk, NAMES, DATA_EXISTS;
    requires_confirm_only_live_head: ConfirmOnlyLiveHead, FORK, DATA_EXISTS;
    requires_ignore_wall_clock: IgnoreWallClock, EXPIRY, RETENTION_IS_KEPT;
    requires_measure_retention_per_version: MeasureRetentionPerVersion, EXPIRY, RETENTION_IS_KEPT;
}
