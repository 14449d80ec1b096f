//! An abandoned log acknowledges nothing: its host may release the log's disks without a seal or a lease wait.

use std::time::Duration;

use wakedisk_test_support::Fault;

use super::eviction::rewrite_head;
use super::script::*;
use crate::fixture::{Gate, Image, sleep_seconds};

async fn start_with_long_lease() -> Scenario {
    Scenario::start_configured(|config| config.lease_duration = Duration::from_secs(120)).await
}

/// The holder has abandoned its log, whose lanes are not sealed, and has opened another. Its log switch is held.
async fn start_log_switch() -> Scenario {
    let (scenario, head_swap) = (start_with_long_lease().await, Gate::default());
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &head_swap)]);
    scenario.begin_sealing().await;
    head_swap.wait_until_reached().await;
    sleep_seconds(1).await;
    scenario
}

#[tokio::test(start_paused = true)]
async fn flush_waits_for_the_log_switch() {
    let mut scenario = start_log_switch().await;
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn empty_flush_waits_for_the_log_switch() {
    let scenario = start_log_switch().await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn late_heartbeat_response_does_not_renew_an_abandoned_lease() {
    let (scenario, heartbeat) = (start_with_long_lease().await, Gate::default());
    let delay_response = inject_once(DESCRIPTOR_PUT, Fault::DelayResponse(RESPONSE_DELAY), &heartbeat);
    set_script(&scenario.holder, [delay_response, lose_requests(DESCRIPTOR_PUT)]);
    heartbeat.wait_until_reached().await;
    drop(start_forced_wake(&scenario.peer, "other"));
    sleep_seconds(1).await;
    // This flush finds a seal before the heartbeat's response arrives.
    Image::default().write_blocks(&scenario.other_disk, [0]).await;
    assert!(!try_flush(&scenario.other_disk).await);
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn host_abandons_its_log_before_it_recovers_it() {
    let scenario = start_with_long_lease().await;
    // No heartbeat tells the holder that its descriptor has changed.
    let heartbeat = Gate::default();
    set_script(&scenario.holder, [inject_once(DESCRIPTOR_PUT, Fault::LoseRequest, &heartbeat)]);
    heartbeat.wait_until_reached().await;
    // The checkpoint conflicts with a head that names the holder's active log, so the holder recovers that log.
    rewrite_head(&scenario.cluster, "disk");
    drop(scenario.start_checkpoint());
    tokio::time::sleep(Duration::from_millis(200)).await;
    let holder = scenario.peer.engine.get_disk_info(scenario.other_disk.name()).await.unwrap().holder;
    assert_eq!(scenario.holder.get_metric("recoveries"), 1.0);
    // The disk has either moved to a new log, or is free for any host to open.
    if holder.is_none() {
        scenario.peer.wake_disk("other").await;
    }
    assert_eq!(try_flush(&scenario.other_disk).await, holder.is_some());
}
