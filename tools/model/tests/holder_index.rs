//! The model of the index of each host's disks, and a counterexample for the removal of each rule.
#![expect(clippy::needless_update, reason = "`removed_rule` is the model's only field")]

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::holder_index::{HELD_DISK_IS_LISTED, HolderIndexModel, Rule};

const TWO_LOGS: HolderIndexModel = HolderIndexModel { removed_rule: None };

#[test]
fn verifies_wakes_through_two_logs() {
    assert_properties(TWO_LOGS);
}

define_rule_tests! {
    HolderIndexModel;
    requires_index_before_holder: IndexBeforeHolder, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_index_each_log: IndexEachLog, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_keep_entry_during_swap: KeepEntryDuringSwap, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_replace_removed_entry: ReplaceRemovedEntry, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_remove_only_recovered_entry: RemoveOnlyRecoveredEntry, TWO_LOGS, HELD_DISK_IS_LISTED;
}
