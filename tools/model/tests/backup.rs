//! The model of a copy that is made key by key, and a counterexample for the removal of each rule.

use wakedisk_model::backup::{BackupModel, INTACT_BUCKET_IS_ACCEPTED, LOSS_IS_REPORTED, Rule};
use wakedisk_model::check::{assert_counterexample, assert_properties};
use wakedisk_model::define_rule_tests;

const KEY_ORDER: BackupModel = BackupModel { is_in_key_order: true, is_heartbeat_required: false, removed_rule: None };
const ANY_ORDER: BackupModel = BackupModel { is_in_key_order: false, is_heartbeat_required: true, ..KEY_ORDER };

#[test]
fn verifies_a_copy_in_key_order() {
    assert_properties(KEY_ORDER);
}

#[test]
fn verifies_a_copy_in_any_order() {
    assert_properties(ANY_ORDER);
}

#[test]
fn copy_in_any_order_can_lack_the_flushes_since_the_last_heartbeat() {
    assert_counterexample(BackupModel { is_heartbeat_required: false, ..ANY_ORDER }, LOSS_IS_REPORTED);
}

define_rule_tests! {
    BackupModel;
    requires_publish_head_generations: PublishHeadGenerations, KEY_ORDER, LOSS_IS_REPORTED;
    requires_publish_released_holders: PublishReleasedHolders, KEY_ORDER, LOSS_IS_REPORTED;
    requires_list_released_epochs: ListReleasedEpochs, KEY_ORDER, LOSS_IS_REPORTED;
    requires_reread_outdated_head: RereadOutdatedHead, KEY_ORDER, INTACT_BUCKET_IS_ACCEPTED;
}
