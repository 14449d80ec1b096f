//! The model of the abandonment of a lost log, and a counterexample for the removal of each rule.

use wakedisk_model::abandonment::{AbandonmentModel, LOSS_IS_REPORTED, RECORD_IS_KEPT, Rule};
use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;

const WATCHER: AbandonmentModel = AbandonmentModel { has_requests: false, removed_rule: None };
const REQUEST: AbandonmentModel = AbandonmentModel { has_requests: true, removed_rule: None };

#[test]
fn verifies_abandonment_by_a_watcher_and_by_a_request() {
    [WATCHER, REQUEST].into_iter().for_each(assert_properties);
}

define_rule_tests! {
    AbandonmentModel;
    requires_hold_unlisted_disks: HoldUnlistedDisks, REQUEST, LOSS_IS_REPORTED;
    requires_abandon_only_with_complete_copy: AbandonOnlyWithCompleteCopy, WATCHER, RECORD_IS_KEPT;
    requires_read_heads_of_logged_disks: ReadHeadsOfLoggedDisks, WATCHER, RECORD_IS_KEPT;
}
