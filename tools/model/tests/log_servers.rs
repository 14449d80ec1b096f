//! Scenarios of the model of log servers, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::log_servers::{
    CACHED_READ_IS_FENCED, EMPTY_FLUSH_IS_FENCED, INTACT_MEMBER_COUNTS, LogServerModel,
    OPENED_DISK_HAS_EVERY_FLUSH as DURABILITY, OPENED_DISK_HAS_PUBLISHED_FLUSHES, Rule,
};

const SERVER_FAULTS: LogServerModel = LogServerModel {
    member_counts: &[3],
    record_count: 1,
    recoverer_count: 1,
    max_fault_count: 2,
    max_rolled_back_server_count: 1,
    has_misrouting: true,
    has_moved_servers: false,
    has_main_commits: false,
    has_checkpoints: false,
    has_member_removal: false,
    has_leases: false,
    has_sweeps: false,
    has_bucket_copy: false,
    removed_rule: None,
};
const NO_FAULTS: LogServerModel = LogServerModel { max_fault_count: 0, ..SERVER_FAULTS };
const MOVED_SERVERS: LogServerModel = LogServerModel { has_moved_servers: true, max_fault_count: 3, ..SERVER_FAULTS };
const RACING_RECOVERERS: LogServerModel =
    LogServerModel { recoverer_count: 2, max_fault_count: 1, has_sweeps: true, ..SERVER_FAULTS };
const TRUNCATION: LogServerModel =
    LogServerModel { record_count: 2, has_checkpoints: true, has_main_commits: true, ..NO_FAULTS };
const REPLACED_GROUP: LogServerModel =
    LogServerModel { member_counts: &[3, 2], has_checkpoints: true, has_sweeps: true, ..NO_FAULTS };
const REMOVED_MEMBER: LogServerModel =
    LogServerModel { has_member_removal: true, has_misrouting: false, ..SERVER_FAULTS };
const LEASES: LogServerModel =
    LogServerModel { record_count: 0, max_fault_count: 1, has_leases: true, has_checkpoints: true, ..SERVER_FAULTS };
const BUCKET_COPY: LogServerModel =
    LogServerModel { has_checkpoints: true, has_sweeps: true, has_bucket_copy: true, ..NO_FAULTS };
const TWO_ROLLBACKS: LogServerModel =
    LogServerModel { max_fault_count: 2, max_rolled_back_server_count: 2, has_checkpoints: true, ..SERVER_FAULTS };

#[test]
fn verifies_restarts_erasures_rollbacks_and_power_loss() {
    assert_properties(LogServerModel { max_fault_count: 3, ..SERVER_FAULTS });
}

#[test]
fn verifies_exchanged_addresses_and_copied_files() {
    assert_properties(MOVED_SERVERS);
}

#[test]
fn verifies_a_group_of_two() {
    assert_properties(LogServerModel { member_counts: &[2], max_fault_count: 1, ..TRUNCATION });
}

#[test]
fn verifies_racing_recoverers_beside_the_deletion_of_streams() {
    assert_properties(RACING_RECOVERERS);
}

#[test]
fn verifies_truncation_and_fallback_to_the_main_bucket() {
    assert_properties(TRUNCATION);
}

#[test]
fn verifies_the_replacement_of_a_group() {
    assert_properties(REPLACED_GROUP);
    assert_properties(LogServerModel {
        member_counts: &[2, 2],
        max_fault_count: 1,
        has_sweeps: false,
        ..REPLACED_GROUP
    });
}

#[test]
fn verifies_the_removal_of_a_member() {
    assert_properties(REMOVED_MEMBER);
    assert_properties(LogServerModel { has_member_removal: true, has_misrouting: false, ..TRUNCATION });
    assert_properties(LogServerModel { has_member_removal: true, max_fault_count: 0, ..LEASES });
}

#[test]
fn verifies_empty_flushes_leases_and_abandonment() {
    assert_properties(LEASES);
}

#[test]
fn verifies_a_copy_and_a_restore_of_the_bucket() {
    assert_properties(BUCKET_COPY);
}

#[test]
fn verifies_published_flushes_after_two_rollbacks() {
    assert_properties(TWO_ROLLBACKS);
}

define_rule_tests! {
    LogServerModel;
    requires_count_distinct_servers: CountDistinctServers, NO_FAULTS, DURABILITY;
    requires_count_only_published_incarnations: CountOnlyPublishedIncarnations, SERVER_FAULTS, DURABILITY;
    requires_count_only_listed_groups: CountOnlyListedGroups, LEASES, EMPTY_FLUSH_IS_FENCED;
    requires_count_only_within_heartbeat_lease: CountOnlyWithinHeartbeatLease, LEASES, EMPTY_FLUSH_IS_FENCED;
    requires_check_after_empty_flush: CheckAfterEmptyFlush, LEASES, EMPTY_FLUSH_IS_FENCED;
    requires_catch_up_before_rejoin: CatchUpBeforeRejoin, SERVER_FAULTS, DURABILITY;
    requires_shrink_only_to_complete_members: ShrinkOnlyToCompleteMembers, REMOVED_MEMBER, DURABILITY;
    requires_count_only_listed_members: CountOnlyListedMembers, REMOVED_MEMBER, DURABILITY;
    requires_drop_only_checkpointed_batches: DropOnlyCheckpointedBatches, TRUNCATION, DURABILITY;
    requires_fence_before_read: FenceBeforeRead, NO_FAULTS, DURABILITY;
    requires_trust_only_published_incarnations: TrustOnlyPublishedIncarnations, SERVER_FAULTS, DURABILITY;
    requires_require_both_restarted_members: RequireBothRestartedMembers, SERVER_FAULTS, DURABILITY;
    requires_match_answers_by_incarnation: MatchAnswersByIncarnation, MOVED_SERVERS, INTACT_MEMBER_COUNTS;
    requires_refuse_two_copied_members: RefuseTwoCopiedMembers, MOVED_SERVERS, DURABILITY;
    requires_refuse_damaged_streams: RefuseDamagedStreams, SERVER_FAULTS, DURABILITY;
    requires_use_every_record_read: UseEveryRecordRead, SERVER_FAULTS, DURABILITY;
    requires_check_stream_floor: CheckStreamFloor, BUCKET_COPY, DURABILITY;
    requires_check_server_group_end: CheckServerGroupEnd, TWO_ROLLBACKS, OPENED_DISK_HAS_PUBLISHED_FLUSHES;
    requires_wait_for_lease_after_fence: WaitForLeaseAfterFence, LEASES, CACHED_READ_IS_FENCED;
    requires_truncate_only_published_floors: TruncateOnlyPublishedFloors, TRUNCATION, INTACT_MEMBER_COUNTS;
    requires_delete_only_dropped_groups: DeleteOnlyDroppedGroups, BUCKET_COPY, INTACT_MEMBER_COUNTS;
    requires_delete_only_in_own_bucket: DeleteOnlyInOwnBucket, BUCKET_COPY, INTACT_MEMBER_COUNTS;
    requires_observe_heartbeat_after_binding: ObserveHeartbeatAfterBinding, BUCKET_COPY, INTACT_MEMBER_COUNTS;
    requires_heartbeat_after_recovery: HeartbeatAfterRecovery, BUCKET_COPY, INTACT_MEMBER_COUNTS;
    requires_retain_open_streams: RetainOpenStreams, BUCKET_COPY, INTACT_MEMBER_COUNTS;
}
