//! The model of resumption from a write journal, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::resumption::*;

const BASE: ResumptionModel = ResumptionModel { write_count: 3, has_handovers: false, removed_rule: None };
const HANDOVERS: ResumptionModel = ResumptionModel { write_count: 2, has_handovers: true, ..BASE };

#[test]
fn verifies_two_resumptions_beside_another_host() {
    assert_properties(BASE);
}

#[test]
fn verifies_interrupted_handovers() {
    assert_properties(HANDOVERS);
}

define_rule_tests! {
    ResumptionModel;
    requires_lock_journal_before_resuming: LockJournalBeforeResuming, BASE, OLD_HOLDER_IS_FENCED;
    requires_skip_lease_only_of_journal_owner: SkipLeaseOnlyOfJournalOwner, BASE, OLD_HOLDER_IS_FENCED;
    requires_journal_before_completing: JournalBeforeCompleting, BASE, GUEST_HAS_ITS_WRITES;
    requires_require_journal_base: RequireJournalBase, BASE, GUEST_HAS_ITS_WRITES;
    requires_compare_journal_attachment: CompareJournalAttachment, BASE, GUEST_HAS_ITS_WRITES;
    requires_compare_journal_nonce: CompareJournalNonce, BASE, GUEST_HAS_ITS_WRITES;
    requires_replace_nonce_on_resumption: ReplaceNonceOnResumption, BASE, GUEST_HAS_ITS_WRITES;
    requires_record_nonce_before_swap: RecordNonceBeforeSwap, BASE, INTACT_GUEST_IS_RESUMED;
    requires_resume_only_suspended_sleep: ResumeOnlySuspendedSleep, BASE, ENDED_GUEST_IS_REFUSED;
    requires_check_eviction_on_resumption: CheckEvictionOnResumption, BASE, ENDED_GUEST_IS_REFUSED;
    requires_rewrite_journal_before_collecting: RewriteJournalBeforeCollecting, BASE, GUEST_HAS_ITS_WRITES;
    requires_record_handover_nonce: RecordHandoverNonce, HANDOVERS, INTACT_GUEST_IS_RESUMED;
    requires_await_lease_of_successor: AwaitLeaseOfSuccessor, HANDOVERS, OLD_HOLDER_IS_FENCED;
    requires_lock_journal_before_adopting: LockJournalBeforeAdopting, HANDOVERS, OLD_HOLDER_IS_FENCED;
    requires_adopt_only_unresumed_journal: AdoptOnlyUnresumedJournal, HANDOVERS, GUEST_HAS_ITS_WRITES;
}
