//! The model of a takeover without a key, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::missing_key::{FLUSH_SURVIVES, GUEST_SURVIVES, MissingKeyModel, Rule};

const CRASH: MissingKeyModel = MissingKeyModel { removed_rule: None, is_holder_alive: false };
const PAUSE: MissingKeyModel = MissingKeyModel { is_holder_alive: true, ..CRASH };

#[test]
fn verifies_the_takeover_of_a_crashed_and_of_a_paused_holder() {
    assert_properties(CRASH);
    assert_properties(PAUSE);
}

define_rule_tests! {
    MissingKeyModel;
    requires_hold_disk_without_key: HoldDiskWithoutKey, CRASH, FLUSH_SURVIVES;
    requires_report_missing_key: ReportMissingKey, CRASH, FLUSH_SURVIVES;
    requires_discard_only_with_key: DiscardOnlyWithKey, CRASH, FLUSH_SURVIVES;
    requires_repair_before_restore: RepairBeforeRestore, CRASH, FLUSH_SURVIVES;
    requires_recover_with_held_keys: RecoverWithHeldKeys, PAUSE, GUEST_SURVIVES;
}
