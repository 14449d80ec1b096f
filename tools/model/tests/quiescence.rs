//! The model of quiesced disks, and a counterexample for the removal of each rule.
#![expect(clippy::needless_update, reason = "`removed_rule` is the model's only field")]

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::quiescence::{FLAG_IMPLIES_ALL_WRITES, QuiescenceModel, Rule};

const SCENARIO: QuiescenceModel = QuiescenceModel { removed_rule: None };

#[test]
fn verifies_takeovers_between_any_two_swaps() {
    assert_properties(SCENARIO);
}

define_rule_tests! {
    QuiescenceModel;
    requires_quiesce_only_with_all_writes: QuiesceOnlyWithAllWrites, SCENARIO, FLAG_IMPLIES_ALL_WRITES;
    requires_delay_writes_before_flag: DelayWritesBeforeFlag, SCENARIO, FLAG_IMPLIES_ALL_WRITES;
    requires_clear_flag_before_writes: ClearFlagBeforeWrites, SCENARIO, FLAG_IMPLIES_ALL_WRITES;
    requires_clear_flag_with_attachment: ClearFlagWithAttachment, SCENARIO, FLAG_IMPLIES_ALL_WRITES;
}
