//! The model of the deletion of a recovered log's records, and a counterexample for the removal of each rule.

use wakedisk_model::check::{assert_counterexample, assert_properties};
use wakedisk_model::define_rule_tests;
use wakedisk_model::witness::{RECORDS_ARE_KEPT, Rule, WitnessModel};

const OUTDATED_COPY: WitnessModel = WitnessModel { is_copy_outdated: true, removed_rule: None };

#[test]
fn verifies_hosts_that_are_moved_to_an_outdated_copy() {
    assert_properties(OUTDATED_COPY);
}

#[test]
fn copy_with_the_last_heartbeat_of_a_host_passes_for_the_original() {
    assert_counterexample(WitnessModel { is_copy_outdated: false, ..OUTDATED_COPY }, RECORDS_ARE_KEPT);
}

define_rule_tests! {
    WitnessModel;
    requires_heartbeat_after_recovery: HeartbeatAfterRecovery, OUTDATED_COPY, RECORDS_ARE_KEPT;
    requires_observe_heartbeat_after_binding: ObserveHeartbeatAfterBinding, OUTDATED_COPY, RECORDS_ARE_KEPT;
}
