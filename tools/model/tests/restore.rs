//! The model of deletions across restores of the bucket, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::restore::{NEEDED_OBJECT_EXISTS, RestoreModel, Rule};

const RESTORES: RestoreModel = RestoreModel { max_version_count: 5, has_fork: false, removed_rule: None };
const FORK: RestoreModel = RestoreModel { max_version_count: 3, has_fork: true, removed_rule: None };

#[test]
fn verifies_deletions_across_restores() {
    [RESTORES, FORK].into_iter().for_each(assert_properties);
}

define_rule_tests! {
    RestoreModel;
    requires_validate_each_attempt: ValidateEachAttempt, RESTORES, NEEDED_OBJECT_EXISTS;
    requires_expire_validation: ExpireValidation, RESTORES, NEEDED_OBJECT_EXISTS;
    requires_abandon_swap_after_gap: AbandonSwapAfterGap, FORK, NEEDED_OBJECT_EXISTS;
    requires_validate_ancestors: ValidateAncestors, RESTORES, NEEDED_OBJECT_EXISTS;
    requires_accept_only_holders_versions: AcceptOnlyHoldersVersions, RESTORES, NEEDED_OBJECT_EXISTS;
}
