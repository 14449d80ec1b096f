//! The model of forks with several pins, and a counterexample for the removal of each rule.
#![expect(clippy::needless_update, reason = "`removed_rule` is the model's only field")]

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::inherited_snapshots::{INHERITED_PACKS_EXIST, InheritedSnapshotModel, Rule};

const SCENARIO: InheritedSnapshotModel = InheritedSnapshotModel { removed_rule: None };

#[test]
fn verifies_a_fork_of_two_snapshots_that_are_replaced() {
    assert_properties(SCENARIO);
}

define_rule_tests! {
    InheritedSnapshotModel;
    requires_pin_each_inherited_snapshot: PinEachInheritedSnapshot, SCENARIO, INHERITED_PACKS_EXIST;
    requires_confirm_after_all_pins: ConfirmAfterAllPins, SCENARIO, INHERITED_PACKS_EXIST;
    requires_confirm_each_pinned_id: ConfirmEachPinnedId, SCENARIO, INHERITED_PACKS_EXIST;
}
