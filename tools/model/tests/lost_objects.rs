//! The model of lost, rolled back and left over objects, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::lost_objects::{KEY_STAYS_FREE, LostObjectsModel, REFERENCED_PACK_EXISTS, Rule};

const ONE_OBJECT: LostObjectsModel = LostObjectsModel { is_bucket_restored: false, removed_rule: None };
const RESTORE: LostObjectsModel = LostObjectsModel { is_bucket_restored: true, ..ONE_OBJECT };

#[test]
fn verifies_the_loss_and_the_rollback_of_each_object() {
    assert_properties(ONE_OBJECT);
}

#[test]
fn verifies_a_restore_over_later_objects() {
    assert_properties(RESTORE);
}

define_rule_tests! {
    LostObjectsModel;
    requires_keep_key_of_indexed_head: KeepKeyOfIndexedHead, ONE_OBJECT, KEY_STAYS_FREE;
    requires_skip_used_key: SkipUsedKey, ONE_OBJECT, KEY_STAYS_FREE;
    requires_copy_each_pin: CopyEachPin, ONE_OBJECT, REFERENCED_PACK_EXISTS;
    requires_release_only_unreferenced: ReleaseOnlyUnreferenced, ONE_OBJECT, REFERENCED_PACK_EXISTS;
    requires_check_forks_of_head: CheckForksOfHead, ONE_OBJECT, REFERENCED_PACK_EXISTS;
    requires_check_other_heads: CheckOtherHeads, RESTORE, REFERENCED_PACK_EXISTS;
    requires_confirm_shortcut_at_ancestor: ConfirmShortcutAtAncestor, RESTORE, REFERENCED_PACK_EXISTS;
    requires_keep_packs_of_later_version: KeepPacksOfLaterVersion, ONE_OBJECT, REFERENCED_PACK_EXISTS;
}
