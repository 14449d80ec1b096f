//! The model of GC's queue and clock, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::gc_queue::{AUDIT_FREES_THE_DISK, GcQueueModel, QUEUE_FREES_THE_DISK, RETENTION_IS_KEPT, Rule};

const RACING_COLLECTORS: GcQueueModel = GcQueueModel { collector_count: 2, clock_writer_count: 0, removed_rule: None };
const RACING_CLOCK_WRITERS: GcQueueModel =
    GcQueueModel { collector_count: 1, clock_writer_count: 2, removed_rule: None };

#[test]
fn verifies_racing_collectors() {
    assert_properties(RACING_COLLECTORS);
}

#[test]
fn verifies_racing_clock_writers() {
    assert_properties(RACING_CLOCK_WRITERS);
}

define_rule_tests! {
    GcQueueModel;
    requires_enqueue_before_acknowledging: EnqueueBeforeAcknowledging, RACING_COLLECTORS, QUEUE_FREES_THE_DISK;
    requires_requeue_before_deleting_batch: RequeueBeforeDeletingBatch, RACING_COLLECTORS, QUEUE_FREES_THE_DISK;
    requires_expire_claims: ExpireClaims, RACING_COLLECTORS, QUEUE_FREES_THE_DISK;
    requires_audit_without_entry: AuditWithoutEntry, RACING_COLLECTORS, AUDIT_FREES_THE_DISK;
    requires_limit_clock_step: LimitClockStep, RACING_CLOCK_WRITERS, RETENTION_IS_KEPT;
    requires_start_timer_at_upper_bound: StartTimerAtUpperBound, RACING_CLOCK_WRITERS, RETENTION_IS_KEPT;
    requires_compare_clock_id: CompareClockId, RACING_CLOCK_WRITERS, RETENTION_IS_KEPT;
}
