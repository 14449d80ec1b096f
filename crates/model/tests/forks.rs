//! Scenarios of the fork model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::forks::{ForkModel, Rule, SPACE_IS_FREED, VISIBLE_PACKS_EXIST};

const CHAINS: ForkModel = ForkModel {
    attempt_count: 1,
    has_name_collision: false,
    snapshot_count: 2,
    overwrite_count: 2,
    collector_count: 1,
    removed_rule: None,
};
const RACING_COLLECTORS: ForkModel = ForkModel { snapshot_count: 1, overwrite_count: 1, collector_count: 2, ..CHAINS };
const RETRIES: ForkModel =
    ForkModel { attempt_count: 2, has_name_collision: true, snapshot_count: 1, overwrite_count: 1, ..CHAINS };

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
    requires_fence_absent_owner: FenceAbsentOwner, CHAINS, VISIBLE_PACKS_EXIST;
    requires_release_abandoned_pins: ReleaseAbandonedPins, CHAINS, SPACE_IS_FREED;
    requires_compare_owner_id: CompareOwnerId, RETRIES, SPACE_IS_FREED;
}
