//! The model of the archive of held records, and a counterexample for the removal of each rule.

use wakedisk_model::archive::{ArchiveModel, DISK_IS_RECOVERABLE, FLUSH_SURVIVES, Rule};
use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;

const TAKEOVER: ArchiveModel = ArchiveModel { removed_rule: None, recoverer_count: 2 };

#[test]
fn verifies_racing_takeovers_without_the_key() {
    assert_properties(TAKEOVER);
}

define_rule_tests! {
    ArchiveModel;
    requires_archive_held_records: ArchiveHeldRecords, TAKEOVER, DISK_IS_RECOVERABLE;
    requires_archive_records_after_gaps: ArchiveRecordsAfterGaps, TAKEOVER, FLUSH_SURVIVES;
    requires_archive_only_intact_disks: ArchiveOnlyIntactDisks, TAKEOVER, FLUSH_SURVIVES;
}
