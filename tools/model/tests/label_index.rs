//! The model of the index of labels, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::label_index::{LABEL_IS_INDEXED, LabelIndexModel, Rule};

const NEW_BUCKET: LabelIndexModel = LabelIndexModel { removed_rule: None, is_migrated: false };
const MIGRATION: LabelIndexModel = LabelIndexModel { is_migrated: true, ..NEW_BUCKET };

#[test]
fn verifies_a_label_that_is_removed_and_set_again() {
    assert_properties(NEW_BUCKET);
}

#[test]
fn verifies_a_migration_after_hosts_that_write_no_entries() {
    assert_properties(MIGRATION);
}

define_rule_tests! {
    LabelIndexModel;
    requires_index_before_label: IndexBeforeLabel, NEW_BUCKET, LABEL_IS_INDEXED;
    requires_version_label_entries: VersionLabelEntries, NEW_BUCKET, LABEL_IS_INDEXED;
    requires_remove_only_passed_version: RemoveOnlyPassedVersion, NEW_BUCKET, LABEL_IS_INDEXED;
    requires_keep_unversioned_entries: KeepUnversionedEntries, MIGRATION, LABEL_IS_INDEXED;
}
