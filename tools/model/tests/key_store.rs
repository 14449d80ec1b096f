//! The model of a tenant's record and marker, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::key_store::Command::{self, Create, Move, Rewrap, Rotate, SetState};
use wakedisk_model::key_store::{DATA_IS_READABLE, KEYS_SURVIVE, KeyStoreModel, ONE_KEY_STORE, Rule, STATE_HOLDS};

const fn build_model(commands: &'static [Command], has_loss: bool, has_rollback: bool) -> KeyStoreModel {
    KeyStoreModel { removed_rule: None, commands, has_loss, has_rollback }
}

const DISABLE: Command = SetState { is_disabled: true };
const ENABLE: Command = SetState { is_disabled: false };
const CREATIONS: KeyStoreModel =
    build_model(&[Create { key: 1 }, Create { key: 2 }, Rewrap { master_key: 1 }], true, false);
const REPEATED_CREATION: KeyStoreModel = build_model(&[Create { key: 2 }], true, false);
const ROTATIONS: KeyStoreModel = build_model(&[Rotate { key: 2 }, Rotate { key: 4 }], true, false);
const ROLLBACK: KeyStoreModel =
    build_model(&[Rotate { key: 2 }, Rotate { key: 4 }, Rewrap { master_key: 1 }], false, true);
const REWRAPS: KeyStoreModel =
    build_model(&[Rotate { key: 2 }, Rewrap { master_key: 1 }, Rewrap { master_key: 0 }], false, false);
const STATE_CHANGES: KeyStoreModel = build_model(&[DISABLE, ENABLE, DISABLE], false, true);
const MOVE: KeyStoreModel = build_model(&[Create { key: 1 }, Rotate { key: 2 }, Move], false, false);

#[test]
fn verifies_concurrent_commands_on_a_record_that_is_lost_and_restored() {
    assert_properties(CREATIONS);
    assert_properties(REPEATED_CREATION);
    assert_properties(ROTATIONS);
}

#[test]
fn verifies_rotations_and_a_rewrap_during_a_rollback() {
    assert_properties(ROLLBACK);
}

#[test]
fn verifies_reversals_of_failed_commands() {
    assert_properties(REWRAPS);
    assert_properties(STATE_CHANGES);
}

#[test]
fn verifies_commands_during_a_move() {
    assert_properties(MOVE);
}

define_rule_tests! {
    KeyStoreModel;
    requires_publish_key_before_use: PublishKeyBeforeUse, ROTATIONS, DATA_IS_READABLE;
    requires_record_key_before_use: RecordKeyBeforeUse, ROLLBACK, KEYS_SURVIVE;
    requires_refuse_outdated_record: RefuseOutdatedRecord, ROLLBACK, KEYS_SURVIVE;
    requires_create_only_without_marker: CreateOnlyWithoutMarker, REPEATED_CREATION, KEYS_SURVIVE;
    requires_rewrap_after_write: RewrapAfterWrite, CREATIONS, KEYS_SURVIVE;
    requires_fence_pending_creation: FencePendingCreation, CREATIONS, KEYS_SURVIVE;
    requires_read_master_key_after_record: ReadMasterKeyAfterRecord, REWRAPS, KEYS_SURVIVE;
    requires_check_marker_after_rewrap: CheckMarkerAfterRewrap, ROLLBACK, KEYS_SURVIVE;
    requires_always_write_nonce: AlwaysWriteNonce, STATE_CHANGES, STATE_HOLDS;
    requires_marker_decides_state: MarkerDecidesState, STATE_CHANGES, STATE_HOLDS;
    requires_bind_key_store: BindKeyStore, CREATIONS, ONE_KEY_STORE;
    requires_write_only_bound_copy: WriteOnlyBoundCopy, MOVE, KEYS_SURVIVE;
    requires_fence_markers_before_move: FenceMarkersBeforeMove, MOVE, KEYS_SURVIVE;
    requires_write_only_as_owner: WriteOnlyAsOwner, ROTATIONS, KEYS_SURVIVE;
}
