//! The model of interim checkpoints, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::interim::{DISK_IS_RECOVERABLE, InterimModel, REATTACHMENT_KEEPS_WRITES, Rule};

const SCENARIO: InterimModel = InterimModel { generation_count: 4, removed_rule: None };

#[test]
fn verifies_interim_checkpoints() {
    assert_properties(SCENARIO);
}

define_rule_tests! {
    InterimModel;
    requires_checkpoint_only_durable_generations: CheckpointOnlyDurableGenerations, SCENARIO, REATTACHMENT_KEEPS_WRITES;
    requires_truncate_only_published_tables: TruncateOnlyPublishedTables, SCENARIO, DISK_IS_RECOVERABLE;
    requires_keep_entry_until_head_swap: KeepEntryUntilHeadSwap, SCENARIO, DISK_IS_RECOVERABLE;
    requires_keep_published_table: KeepPublishedTable, SCENARIO, DISK_IS_RECOVERABLE;
    requires_protect_interim_packs: ProtectInterimPacks, SCENARIO, DISK_IS_RECOVERABLE;
    requires_replay_from_interim_checkpoint: ReplayFromInterimCheckpoint, SCENARIO, DISK_IS_RECOVERABLE;
    requires_ignore_superseded_entries: IgnoreSupersededEntries, SCENARIO, DISK_IS_RECOVERABLE;
}
