//! The model of the index of each host's disks, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::holder_index::{HELD_DISK_IS_LISTED, HolderIndexModel, LISTING_IS_COMPLETE, Rule};

const TWO_LOGS: HolderIndexModel = HolderIndexModel { has_batches: false, has_older_host: false, removed_rule: None };
const BATCHES: HolderIndexModel = HolderIndexModel { has_batches: true, ..TWO_LOGS };
const OLDER_HOST: HolderIndexModel = HolderIndexModel { has_older_host: true, ..BATCHES };

#[test]
fn verifies_wakes_through_two_logs() {
    assert_properties(TWO_LOGS);
}

#[test]
fn verifies_batches() {
    assert_properties(BATCHES);
}

#[test]
fn verifies_batches_beside_an_older_host() {
    assert_properties(OLDER_HOST);
}

define_rule_tests! {
    HolderIndexModel;
    requires_expand_before_removal: ExpandBeforeRemoval, BATCHES, HELD_DISK_IS_LISTED;
    requires_list_batches_first: ListBatchesFirst, BATCHES, LISTING_IS_COMPLETE;
    requires_batch_only_without_older_hosts: BatchOnlyWithoutOlderHosts, OLDER_HOST, LISTING_IS_COMPLETE;
    requires_index_before_holder: IndexBeforeHolder, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_index_each_log: IndexEachLog, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_keep_entry_during_swap: KeepEntryDuringSwap, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_replace_removed_entry: ReplaceRemovedEntry, TWO_LOGS, HELD_DISK_IS_LISTED;
    requires_remove_only_recovered_entry: RemoveOnlyRecoveredEntry, TWO_LOGS, HELD_DISK_IS_LISTED;
}
