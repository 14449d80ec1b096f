//! The model of the abandonment of a lost log, and a counterexample for the removal of each rule.
#![expect(clippy::needless_update, reason = "`removed_rule` is the model's only field")]

use wakedisk_model::abandonment::{AbandonmentModel, LOSS_IS_REPORTED, Rule};
use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;

const REQUEST: AbandonmentModel = AbandonmentModel { removed_rule: None };

#[test]
fn verifies_abandonment_by_a_request() {
    assert_properties(REQUEST);
}

define_rule_tests! {
    AbandonmentModel;
    requires_hold_unlisted_disks: HoldUnlistedDisks, REQUEST, LOSS_IS_REPORTED;
}
