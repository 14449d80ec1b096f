//! The model of a tenant's record, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::key_store::{DATA_IS_READABLE, KEYS_SURVIVE, KeyStoreModel, ONE_KEY_STORE, Rule};

const COMMANDS: KeyStoreModel = KeyStoreModel { removed_rule: None, creation_count: 3 };

#[test]
fn verifies_concurrent_commands_on_a_record_that_is_lost_and_restored() {
    assert_properties(COMMANDS);
}

define_rule_tests! {
    KeyStoreModel;
    requires_publish_key_before_use: PublishKeyBeforeUse, COMMANDS, DATA_IS_READABLE;
    requires_create_only_without_marker: CreateOnlyWithoutMarker, COMMANDS, KEYS_SURVIVE;
    requires_rewrap_after_write: RewrapAfterWrite, COMMANDS, KEYS_SURVIVE;
    requires_bind_key_store: BindKeyStore, COMMANDS, ONE_KEY_STORE;
}
