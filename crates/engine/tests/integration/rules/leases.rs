//! The lease that lets a read succeed without a request.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_test_support::{Fault, Zones};

use super::script::*;
use crate::fixture::{BLOCK_BYTES, Cluster, Gate, generate_block, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn forced_wake_returns_only_after_the_lease_has_expired() {
    let scenario = Scenario::start().await;
    scenario.holder.cut_off_store();
    start_forced_wake(&scenario.peer, "disk").await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn late_heartbeat_response_does_not_extend_the_lease() {
    let scenario = Scenario::start_configured(|config| config.lease_duration = Duration::from_secs(2)).await;
    let heartbeat = Gate::default();
    let delay_response = inject_once(DESCRIPTOR_PUT, Fault::DelayResponse(RESPONSE_DELAY), &heartbeat);
    set_script(&scenario.holder, [delay_response, lose_requests(ANY_REQUEST)]);
    heartbeat.wait_until_reached().await;
    tokio::join!(start_forced_wake(&scenario.peer, "disk"), sleep_seconds(RESPONSE_DELAY.as_secs() + 1));
    assert_no_answer(&scenario.disk).await;
}

/// The recoverer counts the lease from its read of the descriptor, so later heartbeats must make its swap fail.
#[tokio::test(start_paused = true)]
async fn heartbeats_invalidate_a_delayed_swap_to_sealing() {
    let scenario = Scenario::start().await;
    sleep_seconds(5).await;
    let sealing_swap = Gate::default();
    set_script(&scenario.peer, [hold_after(DESCRIPTOR_PUT, 0, &sealing_swap)]);
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(10).await;
    scenario.holder.cut_off_store();
    sealing_swap.open();
    wake.await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn heartbeat_does_not_renew_the_lease_of_a_sealed_log() {
    let scenario = Scenario::start().await;
    start_forced_wake(&scenario.peer, "disk").await;
    assert_no_answer(&scenario.disk).await;
    assert_fenced(&scenario.disk).await;
}

/// Only the commit lease can end a takeover's wait.
async fn start_with_long_heartbeat_lease() -> Scenario {
    Scenario::start_configured(|config| config.lease_duration = Duration::from_secs(3600)).await
}

#[tokio::test(start_paused = true)]
async fn commit_just_before_the_seals_grants_no_lease_beyond_the_takeover() {
    let (mut scenario, seals) = (start_with_long_heartbeat_lease().await, Gate::default());
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    set_script(&scenario.peer, [hold_after(SLOT_PUT, 0, &seals)]);
    let wake = start_forced_wake(&scenario.peer, "disk");
    // Only an unbroken run of commits keeps the lease valid while the log is `Sealing`.
    for block in 0..10 {
        sleep(Duration::from_millis(200)).await;
        scenario.write_and_flush([block]).await;
    }
    set_script(&scenario.holder, [lose_requests(ANY_REQUEST)]);
    seals.open();
    wake.await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn late_commit_response_does_not_extend_the_lease() {
    let (mut scenario, commit) = (start_with_long_heartbeat_lease().await, Gate::default());
    let delay_response = inject_once(SLOT_PUT, Fault::DelayResponse(RESPONSE_DELAY), &commit);
    set_script(&scenario.holder, [delay_response, lose_requests(ANY_REQUEST)]);
    scenario.write_blocks([0]).await;
    let wake = async {
        commit.wait_until_reached().await;
        timeout(RESPONSE_DELAY, start_forced_wake(&scenario.peer, "other")).await.unwrap()
    };
    let check_after_response = async {
        commit.wait_until_reached().await;
        sleep(RESPONSE_DELAY + Duration::from_millis(100)).await;
        assert_no_answer(&scenario.other_disk).await;
    };
    assert!(!tokio::join!(try_flush(&scenario.disk), wake, check_after_response).0);
}

#[tokio::test(start_paused = true)]
async fn commit_response_within_the_lease_does_not_extend_it_beyond_the_takeover() {
    let (mut scenario, commit) = (start_with_long_heartbeat_lease().await, Gate::default());
    scenario.write_and_flush([0]).await;
    sleep(Duration::from_millis(50)).await;
    let delay_response = inject_once(SLOT_PUT, Fault::DelayResponse(Duration::from_secs(1)), &commit);
    set_script(&scenario.holder, [delay_response, lose_requests(ANY_REQUEST)]);
    scenario.write_blocks([1]).await;
    let wake = async {
        commit.wait_until_reached().await;
        start_forced_wake(&scenario.peer, "other").await
    };
    assert!(tokio::join!(try_flush(&scenario.disk), wake).0);
    assert_no_answer(&scenario.other_disk).await;
}

#[tokio::test(start_paused = true)]
async fn heartbeats_renew_the_lease_of_reads_before_it_ends() {
    let scenario = Scenario::start().await;
    scenario.holder.connection.set_latency(20..150);
    for index in 0..500 {
        sleep(Duration::from_millis(20)).await;
        let started_at = Instant::now();
        assert!(try_read(&scenario.disk).await && started_at.elapsed().is_zero(), "index={index}");
    }
}

/// The holder runs until the recoverer sends its request number `step`, and is then paused or cut off from the main
/// bucket. Returns false if the wake has fewer requests.
async fn check_fencing_at_step(has_log_stores: bool, is_paused: bool, step: usize) -> bool {
    let mut scenario = Scenario::start_configured(|config| {
        (config.lane_count, config.flush_hedge_count) = (2, 1);
        config.log_stores = if has_log_stores { Zones::list_addresses() } else { Vec::new() };
    })
    .await;
    scenario.write_and_flush([0]).await;
    let (holder, gate) = (&scenario.holder, Gate::default());
    // A failed heartbeat would tell the holder about the takeover.
    set_script(holder, [lose_requests(DESCRIPTOR_PUT)]);
    set_script(&scenario.peer, [hold_after(ANY_REQUEST, step, &gate)]);
    let mut wake = Box::pin(start_forced_wake(&scenario.peer, "disk"));
    tokio::select! {
        _ = &mut wake => return false,
        () = gate.wait_until_reached() => {}
    }
    let mut image = scenario.image.clone();
    image.write_blocks(&scenario.disk, [1]).await;
    if let Ok(Ok(())) = timeout(Duration::from_millis(50), scenario.disk.flush()).await {
        scenario.image = image;
    }
    if is_paused {
        holder.process.pause()
    } else {
        set_script(holder, [lose_requests(ANY_REQUEST)])
    }
    gate.open();
    let disk = wake.await;
    holder.process.resume();
    let description = format!("has_log_stores={has_log_stores} is_paused={is_paused} step={step}");
    let (is_read, is_flushed) = tokio::join!(try_read(&scenario.disk), try_flush(&scenario.disk));
    assert!(!is_read && !is_flushed, "{description}");
    if scenario.disk.write(0, generate_block(1)).await.is_ok() {
        assert!(!try_flush(&scenario.disk).await, "{description}");
    }
    // A flush that was not acknowledged may have been published.
    let expected = scenario.image.get_block(1);
    assert!(
        expected == generate_block(0) || disk.read(BLOCK_BYTES, expected.len()).await.unwrap() == expected,
        "{description}"
    );
    true
}

#[tokio::test(start_paused = true)]
async fn holder_that_stops_at_any_step_of_a_takeover_completes_no_later_flush() {
    for (has_log_stores, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut step_count = 0;
        while check_fencing_at_step(has_log_stores, is_paused, step_count).await {
            step_count += 1;
        }
        assert!(step_count > 12, "step_count={step_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_read_of_the_descriptor_stalls_no_guest_until_its_timeout() {
    let mut scenario = Scenario::start_configured(|config| config.lease_duration = Duration::ZERO).await;
    let read = Gate::default();
    let descriptor_get: Matcher =
        |request| request.method == wakedisk_test_support::Method::Get && request.key.ends_with("descriptor");
    set_script(&scenario.holder, [inject_once(descriptor_get, Fault::LoseRequest, &read)]);
    timeout(Duration::from_millis(500), scenario.write_and_flush([0])).await.unwrap();
    read.wait_until_reached().await;
}

#[tokio::test(start_paused = true)]
async fn slow_read_of_the_descriptor_does_not_delay_the_next_one() {
    let scenario = Scenario::start_configured(|config| config.lease_duration = Duration::ZERO).await;
    scenario.holder.connection.set_latency(1000..1001);
    let later_read = async {
        sleep(Duration::from_millis(100)).await;
        let started_at = Instant::now();
        assert!(try_read(&scenario.other_disk).await);
        assert!(started_at.elapsed() < Duration::from_millis(1500), "elapsed={:?}", started_at.elapsed());
    };
    assert!(tokio::join!(try_read(&scenario.disk), later_read).0);
}

#[tokio::test(start_paused = true)]
async fn heartbeat_that_creates_a_deleted_descriptor_again_renews_no_lease() {
    for is_heartbeat_in_flight in [false, true] {
        let (cluster, heartbeat) = (Cluster::default(), Gate::default());
        cluster.store.accept_swaps_of_absent_keys();
        let scenario = Scenario::start_in_cluster(cluster, |_| {}).await;
        if is_heartbeat_in_flight {
            set_script(&scenario.holder, [hold_after(DESCRIPTOR_PUT, 0, &heartbeat)]);
            heartbeat.wait_until_reached().await;
        }
        scenario.holder.process.pause();
        start_forced_wake(&scenario.peer, "disk").await;
        sleep_seconds(60).await;
        scenario.cluster.store.set_object(&scenario.descriptor_key, None);
        heartbeat.open();
        scenario.holder.process.resume();
        for _ in 0..5 {
            assert!(!try_read(&scenario.disk).await, "is_heartbeat_in_flight={is_heartbeat_in_flight}");
            sleep_seconds(1).await;
        }
    }
}
