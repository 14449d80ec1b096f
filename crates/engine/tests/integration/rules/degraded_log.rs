//! Skipped slots and lease extensions keep a log's host fenced, and its flushes recoverable.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, EngineError, WakeMode};
use wakedisk_format::{CommitHeader, MAX_SKIPPED_SLOT_COUNT, keys};
use wakedisk_test_support::{Fault, ProcessOptions, Request};

use super::script::*;
use crate::fixture::{Cluster, Gate, parse_name, sleep_seconds};

const DESCRIPTOR_REQUEST: Matcher = |request| request.key.ends_with("descriptor");
/// The first flush of [`enter_degraded_mode`] waits for the first, and the flush after that function for the second.
const SILENT_SLOT: Matcher = |request| is_slot(request, 0, 1) || is_slot(request, 1, 3);

fn is_slot(request: &Request<'_>, lane: usize, slot: u64) -> bool {
    keys::parse_lane_and_slot(request.key) == Some((lane, slot))
}

fn format_slot_key(scenario: &Scenario, lane: usize, slot: u64) -> String {
    let log_id = scenario.descriptor_key.split('/').nth(1).unwrap().parse().unwrap();
    keys::format_slot_key(log_id, lane, slot)
}

fn read_header(scenario: &Scenario, lane: usize, slot: u64) -> Option<CommitHeader> {
    let key = format_slot_key(scenario, lane, slot);
    Some(CommitHeader::decode(&key, &scenario.cluster.store.get_object(&key)?).unwrap().0)
}

fn configure_two_lanes(config: &mut EngineConfig) {
    (config.lane_count, config.flush_hedge_count, config.max_record_copies) = (2, 1, 1);
}

async fn wait_for_heartbeat(scenario: &Scenario) {
    let descriptor = scenario.get_descriptor_bytes();
    while scenario.get_descriptor_bytes() == descriptor {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Afterwards lane 0 waits for its slot 1, lane 1 has three commits, and the last of those has `is_degraded`. No further
/// heartbeat succeeds, so only that commit shows the mode.
async fn enter_degraded_mode(cluster: Cluster) -> Scenario {
    let mut scenario = Scenario::start_in_cluster(cluster, configure_two_lanes).await;
    wait_for_heartbeat(&scenario).await;
    set_script(&scenario.holder, [lose_requests(SILENT_SLOT), lose_requests(DESCRIPTOR_REQUEST)]);
    for block in 0..4 {
        scenario.write_and_flush([block]).await;
    }
    assert_eq!((read_header(&scenario, 0, 1), read_header(&scenario, 1, 3)), (None, None));
    scenario
}

async fn skip_slot() -> Scenario {
    let mut scenario = enter_degraded_mode(Cluster::default()).await;
    scenario.write_and_flush([4]).await;
    let header = read_header(&scenario, 0, 2);
    assert!(matches!(header, Some(CommitHeader::Records { mode, .. }) if mode.skipped_slot_count == 1), "{header:?}");
    scenario
}

/// Only the holder's clock has stopped.
async fn enter_degraded_mode_without_clock() -> Scenario {
    let process_options = ProcessOptions { clock_rate: 0.0, ..ProcessOptions::default() };
    let mut scenario = enter_degraded_mode(Cluster { process_options, ..Cluster::default() }).await;
    scenario.cluster.process_options = ProcessOptions::default();
    scenario.peer = scenario.start_host().await;
    scenario
}

#[tokio::test(start_paused = true)]
async fn recovers_a_flush_after_a_skipped_slot_and_seals_that_slot() {
    for is_published in [false, true] {
        let scenario = skip_slot().await;
        if is_published {
            set_script(&scenario.holder, [lose_requests(SILENT_SLOT)]);
            sleep_seconds(30).await;
            assert!(scenario.get_descriptor().ends[0] > 2);
        }
        scenario.holder.process.crash();
        let problems = scenario.peer.check_disks().await.problems;
        assert!(problems.is_empty(), "problems={problems:?}");
        set_script(&scenario.peer, [lose_requests(DELETE)]);
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
        assert_eq!(read_header(&scenario, 0, 1), Some(CommitHeader::Seal), "is_published={is_published}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_log_without_the_commit_before_a_skipped_slot() {
    let scenario = skip_slot().await;
    scenario.holder.process.crash();
    scenario.cluster.store.set_object(&format_slot_key(&scenario, 0, 0), None);
    assert!(!scenario.peer.check_disks().await.problems.is_empty());
    let result = scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.map(drop);
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
    assert_eq!(read_header(&scenario, 0, 0), None);
}

#[tokio::test(start_paused = true)]
async fn replaced_holder_cannot_skip_the_seals() {
    let mut scenario = enter_degraded_mode_without_clock().await;
    scenario.holder.process.pause();
    start_forced_wake(&scenario.peer, "disk").await;
    sleep_seconds(60).await;
    assert_eq!(read_header(&scenario, 0, 0), None, "the log was not cleaned up");
    let last_seal = read_header(&scenario, 0, 1 + MAX_SKIPPED_SLOT_COUNT);
    scenario.holder.process.resume();
    scenario.write_blocks([4]).await;
    assert!(!try_flush(&scenario.disk).await);
    assert_eq!(last_seal, Some(CommitHeader::Seal));
}

#[tokio::test(start_paused = true)]
async fn holder_of_an_abandoned_log_cannot_skip_the_seals() {
    let mut scenario = enter_degraded_mode_without_clock().await;
    scenario.holder.process.pause();
    scenario.cluster.store.set_object(&format_slot_key(&scenario, 1, 0), None);
    assert!(scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.is_err());
    scenario.peer.engine.abandon_logs("host-0").await.unwrap();
    scenario.holder.process.resume();
    scenario.write_blocks([4]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn abandonment_without_a_descriptor_outlasts_the_commits_in_truncated_lanes() {
    let mut scenario = Scenario::start_configured(|config| config.lane_count = 64).await;
    for _ in 0..64 * 2 * MAX_SKIPPED_SLOT_COUNT {
        scenario.write_and_flush([0]).await;
    }
    assert!(scenario.start_checkpoint().await);
    sleep_seconds(60).await;
    assert!(scenario.get_descriptor().floors.iter().all(|floor| *floor > MAX_SKIPPED_SLOT_COUNT + 1));
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_REQUEST)]);
    sleep_seconds(5).await;
    assert!(try_read(&scenario.disk).await);
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    scenario.peer.discard_flushes("disk").await;
    scenario.peer.wake_disk("disk").await;
    scenario.write_blocks([1]).await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn recovers_a_flush_that_replaced_a_deleted_later_seal() {
    let mut scenario = enter_degraded_mode(Cluster::default()).await;
    let wake = start_forced_wake(&scenario.peer, "disk");
    while read_header(&scenario, 0, 1 + MAX_SKIPPED_SLOT_COUNT).is_none() {
        sleep(Duration::from_millis(10)).await;
    }
    scenario.cluster.store.set_object(&format_slot_key(&scenario, 0, 2), None);
    scenario.write_and_flush([4]).await;
    scenario.holder.process.crash();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_pass_a_flush_that_replaced_its_first_seal() {
    let (mut scenario, gate) = (enter_degraded_mode(Cluster::default()).await, Gate::default());
    set_script(&scenario.peer, [hold_after(|request| SLOT_PUT(request) && is_slot(request, 1, 4), 0, &gate)]);
    let engine = scenario.peer.engine.clone();
    let wake = scenario.peer.process.run(async move { engine.wake_disk(&parse_name("disk"), WakeMode::Force).await });
    gate.wait_until_reached().await;
    scenario.cluster.store.set_object(&format_slot_key(&scenario, 1, 3), None);
    set_script(&scenario.holder, [lose_requests(|request| !SLOT_PUT(request) || is_slot(request, 0, 1))]);
    for block in [4, 5] {
        scenario.write_and_flush([block]).await;
    }
    scenario.holder.process.crash();
    gate.open();
    if let Ok(disk) = wake.await.unwrap() {
        scenario.image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn forced_wake_returns_only_after_the_lease_extension() {
    let mut scenario = Scenario::start().await;
    sleep_seconds(1).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_REQUEST)]);
    sleep_seconds(20).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.cut_off_store();
    assert!(scenario.disk.try_read(0, &mut [0; 4096]));
    start_forced_wake(&scenario.peer, "disk").await;
    assert!(!scenario.disk.try_read(0, &mut [0; 4096]));
}

#[tokio::test(start_paused = true)]
async fn heartbeat_without_the_mode_ends_the_lease_extension() {
    let (mut scenario, gate) = (enter_degraded_mode(Cluster::default()).await, Gate::default());
    set_script(&scenario.holder, [hold_after(|request| is_slot(request, 0, 1), 0, &gate)]);
    sleep_seconds(30).await;
    wait_for_heartbeat(&scenario).await;
    sleep(Duration::from_millis(900)).await;
    scenario.write_and_flush([0]).await;
    assert!(scenario.get_descriptor().is_degraded);
    gate.open();
    wait_for_heartbeat(&scenario).await;
    assert!(!scenario.get_descriptor().is_degraded);
    scenario.holder.cut_off_store();
    sleep(EngineConfig::default().commit_lease_duration).await;
    assert!(!scenario.disk.try_read(0, &mut [0; 4096]));
}

#[tokio::test(start_paused = true)]
async fn heartbeats_keep_the_mode_until_a_commit_lists_the_skipped_slot() {
    let mut scenario = enter_degraded_mode(Cluster::default()).await;
    let gate = Gate::default();
    let delay_commit =
        |request: &Request<'_>| is_slot(request, 1, 3).then_some(Fault::DelayRequest(Duration::from_millis(450)));
    set_script(
        &scenario.holder,
        [hold_after(|request| is_slot(request, 0, 2), 0, &gate), Box::new(delay_commit), lose_requests(SILENT_SLOT)],
    );
    scenario.write_and_flush([4]).await;
    gate.wait_until_reached().await;
    sleep_seconds(30).await;
    assert!(scenario.get_descriptor().is_degraded);
    release_requests(&gate).await;
    assert!(!scenario.get_descriptor().is_degraded);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn log_that_release_0_5_0_can_recover_is_never_degraded() {
    let mut scenario = enter_degraded_mode(create_format_5_cluster()).await;
    scenario.write_blocks([4]).await;
    assert!(!try_flush(&scenario.disk).await);
    assert!(matches!(read_header(&scenario, 1, 2), Some(CommitHeader::Records { mode, .. }) if !mode.is_degraded));
}
