//! A short run of the simulator. CI also runs many more seeds with the `wakedisk-sim` binary.

use wakedisk_sim::{FIRST_LOG_SERVER_SEED, FIRST_TENANT_SEED, FIRST_UPGRADE_SEED, run_seed, run_seeds};

const BATCH_SEED_COUNT: u16 = 500;
const MAX_SEED_COUNT: u64 = 1500;

/// Rare paths that the seeds must reach, or else their passing shows little.
const REQUIRED_EVENTS: &[&str] = &[
    "api.forwarded",
    "api.late_request_refused",
    "api.message_lost",
    "api.timed_out",
    "api.wrong_receiver",
    "cache_corruptions",
    "drain.slept_disk",
    "fault.sweep_released",
    "fault.zone_erasure",
    "fault.zone_destruction",
    "fault.zone_misrouting",
    "fault.zone_object_deleted",
    "fault.zone_outage",
    "fault.zone_swap",
    "oracle.second_zone_destroyed",
    "log_store_fallback_records",
    "guest.deadline_exceeded",
    "guest.fenced",
    "guest.zombie_flush",
    "guest.read_under_lease",
    "gc_moved_bytes",
    "head.finalized",
    "dependent_flush_records",
    "head.maintained",
    "interim_checkpoints",
    "head.moved",
    "head.undelete_cancelled",
    "head.packs_transferred",
    "head.snapshot_compacted_asleep",
    "head.snapshot_compacted_awake",
    "head.snapshot_released",
    "lifecycle.export",
    "lifecycle.fork",
    "lifecycle.import",
    "lifecycle.restore",
    "head.run_appended",
    "head.runs_merged",
    "head.reattached",
    "log.commit_after_skipped_slot",
    "log.degraded_commit",
    "log.large_record",
    "log.sealed_by_wake",
    "log.truncated",
    "operation.cancelled",
    "oracle.audit",
    "oracle.damage_reported",
    "oracle.undetermined_base",
    "quota.refused",
    "restart.journal_kept",
    "resumption.refused",
    "fault.crash_during_resumption",
    "journal.overflow",
    "wake.forced",
    "wake.placed",
    "wake.resumed",
    "head.suspended",
];

const REQUIRED_LOG_SERVER_EVENTS: &[&str] = &[
    "fault.server_corruption",
    "fault.server_disk_failure",
    "fault.server_misrouting",
    "fault.server_partition",
    "fault.server_restart",
    "fault.server_rollback",
    "fault.server_wipe",
    "fault.server_zone_destruction",
    "fault.total_power_loss",
    "guest.zombie_flush",
    "log_server_batches",
    "log_server_fallback_records",
    "log_server_removed_members",
    "oracle.takeover_waited",
];

const REQUIRED_TENANT_EVENTS: &[&str] = &[
    "fault.key_lost",
    "fault.record_rolled_back",
    "fault.key_store_outage",
    "fault.tenant_disabled",
    "gc_moved_bytes",
    "head.packs_transferred",
    "lifecycle.export",
    "lifecycle.import",
    "log_server_batches",
    "log_store_fallback_records",
    "oracle.disk_waited_for_key",
    "tenant.discard_refused",
    "tenant.key_rotated",
];

const REQUIRED_UPGRADE_EVENTS: &[&str] = &[
    "upgrade.both_crashed",
    "upgrade.completed",
    "upgrade.crash_at_adoption",
    "upgrade.crash_at_request",
    "upgrade.crash_in_transit",
    "upgrade.disk_adopted",
    "upgrade.predecessor_crashed",
    "upgrade.successor_crashed",
];

#[test]
fn keeps_the_promises_and_reaches_rare_paths() {
    run_until_reached(0, REQUIRED_EVENTS);
}

#[test]
fn keeps_the_promises_with_log_servers() {
    run_until_reached(FIRST_LOG_SERVER_SEED, REQUIRED_LOG_SERVER_EVENTS);
}

#[test]
fn keeps_the_promises_while_keys_are_missing() {
    run_until_reached(FIRST_TENANT_SEED, REQUIRED_TENANT_EVENTS);
}

#[test]
fn keeps_the_promises_while_upgrades_crash() {
    run_until_reached(FIRST_UPGRADE_SEED, REQUIRED_UPGRADE_EVENTS);
}

fn run_until_reached(base_seed: u64, required_events: &[&str]) {
    // Any change to the order of requests changes the seeds that reach a path, and one batch can miss the rarest.
    let mut missing_events = required_events.to_vec();
    for first_seed in (base_seed..base_seed + MAX_SEED_COUNT).step_by(BATCH_SEED_COUNT.into()) {
        let seeds = first_seed..first_seed + u64::from(BATCH_SEED_COUNT);
        let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get().min(8), 5);
        assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
        missing_events.retain(|event| !summary.coverage.contains_key(event));
        if missing_events.is_empty() {
            return;
        }
    }
    panic!("none of {MAX_SEED_COUNT} seeds from {base_seed} reached {missing_events:?}");
}

#[test]
fn repeats_the_trace_of_a_seed() {
    let run_on_new_thread = |seeds: Vec<u64>| std::thread::spawn(|| Vec::from_iter(seeds.into_iter().map(run_seed)));
    let seeds = Vec::from_iter((0..60).chain(
        [FIRST_LOG_SERVER_SEED, FIRST_TENANT_SEED, FIRST_UPGRADE_SEED].into_iter().flat_map(|seed| seed..seed + 20),
    ));
    let (forward, backward) =
        (run_on_new_thread(seeds.clone()), run_on_new_thread(seeds.iter().rev().copied().collect()));
    let (forward, backward) = (forward.join().unwrap(), backward.join().unwrap());
    for ((first, second), seed) in forward.iter().zip(backward.iter().rev()).zip(seeds) {
        assert_eq!(first, second, "seed={seed}");
    }
    assert_ne!(forward[0].trace_digest, forward[1].trace_digest);
}
