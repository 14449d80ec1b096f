//! The model of the indexes of heads, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::head_index::{
    ENTRY_HAS_HEAD, HeadIndexModel, NAME_IS_NOT_DELETED, NO_DISK_IS_HIDDEN, Rule, SCAN_IS_COMPLETE,
};

const NEW_BUCKET: HeadIndexModel = HeadIndexModel { removed_rule: None, is_migrated: false };
const MIGRATION: HeadIndexModel = HeadIndexModel { is_migrated: true, ..NEW_BUCKET };

#[test]
fn verifies_a_reused_name_and_an_undelete() {
    assert_properties(NEW_BUCKET);
}

#[test]
fn verifies_a_migration_beside_running_hosts() {
    assert_properties(MIGRATION);
}

define_rule_tests! {
    HeadIndexModel;
    requires_index_only_existing_head: IndexOnlyExistingHead, NEW_BUCKET, ENTRY_HAS_HEAD;
    requires_index_before_commit: IndexBeforeCommit, NEW_BUCKET, NO_DISK_IS_HIDDEN;
    requires_index_before_delete: IndexBeforeDelete, NEW_BUCKET, NO_DISK_IS_HIDDEN;
    requires_remove_only_after_delete: RemoveOnlyAfterDelete, NEW_BUCKET, NO_DISK_IS_HIDDEN;
    requires_remove_only_after_final_tombstone: RemoveOnlyAfterFinalTombstone, NEW_BUCKET, NO_DISK_IS_HIDDEN;
    requires_migrate_before_use: MigrateBeforeUse, MIGRATION, NO_DISK_IS_HIDDEN;
    requires_list_live_before_deleted: ListLiveBeforeDeleted, NEW_BUCKET, SCAN_IS_COMPLETE;
    requires_confirm_entry_by_head: ConfirmEntryByHead, NEW_BUCKET, NAME_IS_NOT_DELETED;
}
