//! Scenarios of the quorum model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::quorum::{MAIN_BUCKET, QuorumModel, RELEASED_HEADS_HAVE_EVERY_FLUSH as DURABILITY, Rule};

const ERASURE: QuorumModel = QuorumModel {
    lane_buckets: &[0, 1, 2],
    commits_per_lane: 1,
    has_two_disks: false,
    uses_lease: true,
    has_erasure: true,
    has_gradual_loss: false,
    has_old_content: false,
    has_silent_zone: false,
    has_misrouting: false,
    has_truncation: false,
    has_group_changes: false,
    recoverer_count: 1,
    removed_rule: None,
};
const INTACT: QuorumModel = QuorumModel { has_erasure: false, uses_lease: false, ..ERASURE };
const MAIN_LANE: QuorumModel = QuorumModel { lane_buckets: &[0, 1, 2, MAIN_BUCKET], ..INTACT };
const TWO_LANES: QuorumModel = QuorumModel { lane_buckets: &[0, 0, 1, 2], ..INTACT };
const TRUNCATION: QuorumModel = QuorumModel { has_truncation: true, ..INTACT };
const LONG_LANES: QuorumModel = QuorumModel { lane_buckets: &[0, 1], commits_per_lane: 2, ..TRUNCATION };
const GROUP_CHANGES: QuorumModel =
    QuorumModel { lane_buckets: &[0, 1, MAIN_BUCKET], has_group_changes: true, ..ERASURE };
const SWEEP: QuorumModel =
    QuorumModel { lane_buckets: &[0, 1], uses_lease: true, has_group_changes: true, ..TRUNCATION };
const GRADUAL_LOSS: QuorumModel = QuorumModel { has_gradual_loss: true, ..INTACT };
const OLD_CONTENT: QuorumModel =
    QuorumModel { lane_buckets: &[0, 1], uses_lease: true, has_old_content: true, ..GRADUAL_LOSS };
const SILENT_ZONE: QuorumModel = QuorumModel { has_silent_zone: true, ..GRADUAL_LOSS };
const SILENT_ZONE_WITH_LEASE: QuorumModel = QuorumModel { has_silent_zone: true, ..OLD_CONTENT };
const MISROUTING: QuorumModel = QuorumModel { lane_buckets: &[0, 1], uses_lease: true, has_misrouting: true, ..INTACT };

#[test]
fn verifies_gradual_loss() {
    assert_properties(GRADUAL_LOSS);
}

#[test]
fn verifies_old_content() {
    assert_properties(OLD_CONTENT);
}

#[test]
fn verifies_gradual_loss_beside_a_silent_zone() {
    assert_properties(SILENT_ZONE);
}

#[test]
fn verifies_old_content_beside_a_silent_zone() {
    assert_properties(SILENT_ZONE_WITH_LEASE);
}

#[test]
fn verifies_misrouted_commits() {
    assert_properties(MISROUTING);
}

/// The group has two members, so the third zonal bucket counts as sealed and read.
#[test]
fn verifies_adding_and_dropping_a_lane_group() {
    assert_properties(GROUP_CHANGES);
}

#[test]
fn verifies_the_sweep_of_a_dropped_lane_group() {
    assert_properties(SWEEP);
}

#[test]
fn verifies_truncation_and_erasure_of_longer_lanes() {
    assert_properties(QuorumModel { has_erasure: true, uses_lease: true, ..LONG_LANES });
}

#[test]
fn verifies_erasure_with_the_lease() {
    assert_properties(ERASURE);
}

#[test]
fn verifies_erasure_with_descriptor_reads() {
    assert_properties(QuorumModel { uses_lease: false, ..ERASURE });
}

#[test]
fn verifies_a_lane_in_the_main_bucket() {
    assert_properties(MAIN_LANE);
}

#[test]
fn verifies_two_lanes_in_one_bucket() {
    assert_properties(TWO_LANES);
}

#[test]
fn verifies_truncation_with_two_disks() {
    assert_properties(QuorumModel { has_two_disks: true, ..TRUNCATION });
}

#[test]
fn verifies_racing_recoverers() {
    assert_properties(QuorumModel { recoverer_count: 2, ..INTACT });
}

define_rule_tests! {
    QuorumModel;
    requires_count_distinct_buckets: CountDistinctBuckets, TWO_LANES, DURABILITY;
    requires_durable_ancestors: RequireDurableAncestors, INTACT, DURABILITY;
    requires_validate_zonal_write: ValidateZonalWrite, ERASURE, DURABILITY;
    requires_renew_lease_only_by_heartbeat: RenewLeaseOnlyByHeartbeat, ERASURE, DURABILITY;
    requires_seal_main_bucket: SealMainBucket, MAIN_LANE, DURABILITY;
    requires_seal_zonal_quorum: SealZonalQuorum, INTACT, DURABILITY;
    requires_refuse_missing_zonal_slot: RefuseMissingZonalSlot, ERASURE, DURABILITY;
    requires_check_markers: CheckMarkers, ERASURE, DURABILITY;
    requires_read_descriptor_without_lease: ReadDescriptorWithoutLease, SILENT_ZONE, DURABILITY;
    requires_check_store_identity: CheckStoreIdentity, ERASURE, DURABILITY;
    requires_read_every_answering_store: ReadEveryAnsweringStore, GRADUAL_LOSS, DURABILITY;
    requires_read_misrouted_slots: ReadMisroutedSlots, MISROUTING, DURABILITY;
    requires_seal_lanes_in_every_store: SealLanesInEveryStore, MISROUTING, DURABILITY;
    requires_check_published_ends: CheckPublishedEnds, SILENT_ZONE_WITH_LEASE, DURABILITY;
    requires_check_witnessed_ends: CheckWitnessedEnds, SILENT_ZONE, DURABILITY;
    requires_check_seals_after_lease: CheckSealsAfterLease, SILENT_ZONE_WITH_LEASE, DURABILITY;
    requires_wait_for_heartbeat_lease: WaitForHeartbeatLease, ERASURE, DURABILITY;
    requires_check_markers_after_lease: CheckMarkersAfterLease, ERASURE, DURABILITY;
    requires_write_marker_once: WriteMarkerOnce, ERASURE, DURABILITY;
    requires_raise_zonal_floors_only_while_active: RaiseZonalFloorsOnlyWhileActive, QuorumModel { uses_lease: true, ..LONG_LANES }, DURABILITY;
    requires_keep_zonal_seals: KeepZonalSeals, QuorumModel { uses_lease: true, ..TRUNCATION }, DURABILITY;
    requires_use_only_published_groups: UseOnlyPublishedGroups, GROUP_CHANGES, DURABILITY;
    requires_drop_only_checkpointed_groups: DropOnlyCheckpointedGroups, GROUP_CHANGES, DURABILITY;
    requires_sweep_only_dropped_groups: SweepOnlyDroppedGroups, SWEEP, DURABILITY;
}
