//! The model of a log's degraded mode, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::degraded_log::{
    COMMITS_ARE_RECOVERED, DegradedLogModel, Fault, LEASE_ENDS_FIRST, RESULT_IS_FINAL, Rule,
};

const COMMIT_LOSS: DegradedLogModel =
    DegradedLogModel { commit_count: 4, fault: Fault::CommitLoss, removed_rule: None };
const SEAL_LOSS: DegradedLogModel = DegradedLogModel { commit_count: 3, fault: Fault::SealLoss, ..COMMIT_LOSS };
const STOPPED_CLOCK: DegradedLogModel = DegradedLogModel { fault: Fault::StoppedClock, ..SEAL_LOSS };

#[test]
fn verifies_skipping_with_lost_commits() {
    assert_properties(COMMIT_LOSS);
}

#[test]
fn verifies_skipping_with_lost_seals() {
    assert_properties(SEAL_LOSS);
}

#[test]
fn verifies_skipping_with_a_stopped_clock() {
    assert_properties(STOPPED_CLOCK);
}

define_rule_tests! {
    DegradedLogModel;
    requires_skip_only_while_degraded: SkipOnlyWhileDegraded, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
    requires_limit_skipped_slots: LimitSkippedSlots, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
    requires_ignore_skipped_commits: IgnoreSkippedCommits, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
    requires_stay_degraded_while_skipping: StayDegradedWhileSkipping, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
    requires_end_mode_before_heartbeat: EndModeBeforeHeartbeat, COMMIT_LOSS, LEASE_ENDS_FIRST;
    requires_seal_skippable_slots: SealSkippableSlots, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
    requires_fill_skipped_slots: FillSkippedSlots, COMMIT_LOSS, RESULT_IS_FINAL;
    requires_fill_only_skipped_slots: FillOnlySkippedSlots, COMMIT_LOSS, COMMITS_ARE_RECOVERED;
    requires_check_skipped_seals: CheckSkippedSeals, SEAL_LOSS, COMMITS_ARE_RECOVERED;
    requires_wait_for_lease_extension: WaitForLeaseExtension, COMMIT_LOSS, LEASE_ENDS_FIRST;
    requires_check_trailing_seals: CheckTrailingSeals, SEAL_LOSS, COMMITS_ARE_RECOVERED;
    requires_keep_trailing_seals: KeepTrailingSeals, STOPPED_CLOCK, COMMITS_ARE_RECOVERED;
}
