//! The model of inherited packs and shortcuts, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::inheritance::{InheritanceModel, REFERENCED_PACKS_EXIST, Rule};

const SCENARIO: InheritanceModel = InheritanceModel { collector_count: 2, merge_count: 3, removed_rule: None };

#[test]
fn verifies_shortcuts_with_racing_collectors() {
    assert_properties(SCENARIO);
}

define_rule_tests! {
    InheritanceModel;
    requires_retain_every_run_of_successor: RetainEveryRunOfSuccessor, SCENARIO, REFERENCED_PACKS_EXIST;
    requires_use_own_inventory: UseOwnInventory, SCENARIO, REFERENCED_PACKS_EXIST;
}
