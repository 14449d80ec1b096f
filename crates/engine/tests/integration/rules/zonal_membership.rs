//! Which log stores are members of a log's lane groups.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use wakedisk_test_support::{FaultRates, Zones};

use super::script::*;
use crate::fixture::{Gate, sleep_seconds};

async fn start_scenario() -> Scenario {
    Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await
}

async fn assert_flush_uses_log_stores(scenario: &mut Scenario) {
    let main_commit_count = scenario.holder.get_metric("commit_objects");
    scenario.write_and_flush([0]).await;
    assert_eq!(scenario.holder.get_metric("commit_objects"), main_commit_count);
}

#[tokio::test(start_paused = true)]
async fn zone_that_stays_down_leaves_the_quorum() {
    let cases = [(0, 1, true), (1, 0, false), (2, 0, true), (0, 2, false)];
    for ((first_zone, second_zone, is_erased), matcher) in
        cases.into_iter().flat_map(|case| [(case, ANY_REQUEST), (case, LOG_PUT)])
    {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0]).await;
        for host in [&scenario.holder, &scenario.peer] {
            host.zone_connections.0[first_zone].set_interceptor(lose_requests(matcher));
        }
        scenario.write_and_flush([2]).await;
        sleep_seconds(10).await;
        // No checkpoint covers this flush.
        set_script(&scenario.holder, [lose_requests(HEAD_PUT)]);
        scenario.write_and_flush([1]).await;
        scenario.holder.process.crash();
        if is_erased {
            scenario.cluster.zones.erase_zone(second_zone);
        } else {
            scenario.peer.zone_connections.0[second_zone].set_interceptor(lose_requests(ANY_REQUEST));
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_that_fails_repeatedly_causes_few_checkpoints_and_returns_when_it_works() {
    const RECORD_PUT: Matcher = |request| LOG_PUT(request) && !request.key.contains("group-");
    for (matcher, is_intermittent, zone_count, max_checkpoint_count) in [
        (RECORD_PUT, false, 1, 10.0),
        (RECORD_PUT, false, 2, 10.0),
        (RECORD_PUT, false, 3, 10.0),
        (ANY_REQUEST, true, 1, 25.0),
    ] {
        let mut scenario = start_scenario().await;
        for step in 0..3000 {
            for zone in &scenario.holder.zone_connections.0[..zone_count] {
                if is_intermittent && step % 100 >= 50 {
                    zone.clear_interceptor();
                } else {
                    zone.set_interceptor(lose_requests(matcher));
                }
            }
            scenario.write_and_flush([step % 100]).await;
            sleep(Duration::from_millis(100)).await;
        }
        let checkpoint_count = scenario.holder.get_metric("checkpoints");
        assert!(checkpoint_count <= max_checkpoint_count, "checkpoint_count={checkpoint_count}");

        scenario.holder.zone_connections.0.iter().for_each(|zone| zone.clear_interceptor());
        assert!(scenario.start_checkpoint().await);
        sleep_seconds(310).await;
        assert_eq!(scenario.holder.get_metric("log_store_usable"), 1.0);
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_that_fails_some_requests_causes_one_checkpoint_and_returns_when_it_works() {
    for rates in [
        FaultRates { lost_request: 0.2, ..FaultRates::default() },
        FaultRates { unavailable: 0.5, ..FaultRates::default() },
        FaultRates { unavailable: 0.7, ..FaultRates::default() },
    ] {
        let mut scenario = start_scenario().await;
        scenario.holder.zone_connections.0[0].set_fault_rates(rates);
        let deadline = Instant::now() + Duration::from_secs(60);
        while Instant::now() < deadline {
            scenario.write_and_flush([0]).await;
            sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(scenario.holder.get_metric("checkpoints"), 1.0, "rates={rates:?}");

        scenario.holder.zone_connections.0[0].set_fault_rates(FaultRates::default());
        sleep_seconds(70).await;
        assert_flush_uses_log_stores(&mut scenario).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_is_used_within_seconds_after_a_long_outage() {
    for unavailable in [0.0, 0.03] {
        let mut scenario = start_scenario().await;
        scenario.holder.zone_connections.0[0].set_interceptor(lose_requests(ANY_REQUEST));
        sleep_seconds(200).await;
        scenario.holder.zone_connections.0[0].clear_interceptor();
        scenario.holder.zone_connections.0[0].set_fault_rates(FaultRates { unavailable, ..FaultRates::default() });
        sleep_seconds(5).await;
        assert_flush_uses_log_stores(&mut scenario).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_zone_is_used_within_seconds_and_keeps_no_test_object() {
    let scenario = start_scenario().await;
    let zone = &scenario.holder.zone_connections.0[0];
    zone.set_interceptor(lose_requests(ANY_REQUEST));
    sleep_seconds(20).await;
    assert_eq!(scenario.holder.get_metric("log_store_usable"), 0.0);
    zone.set_latency(120..121);
    zone.clear_interceptor();
    sleep_seconds(6).await;
    assert_eq!(scenario.holder.get_metric("log_store_usable"), 1.0);
    sleep_seconds(10).await;
    assert!(scenario.cluster.zones.0[0].list_keys("logs/").iter().all(|key| key.contains("/group-")));
}

#[tokio::test(start_paused = true)]
async fn zone_that_accepts_markers_but_no_commit_causes_one_checkpoint() {
    let mut scenario = start_scenario().await;
    let is_commit: Matcher = |request| LOG_PUT(request) && !request.key.contains("group-");
    scenario.holder.zone_connections.0[0].set_interceptor(lose_requests(is_commit));
    for _ in 0..600 {
        scenario.write_and_flush([0]).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(scenario.holder.get_metric("checkpoints"), 1.0);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn takeover_ignores_and_deletes_remaining_test_objects() {
    let mut scenario = start_scenario().await;
    let zone = scenario.holder.zone_connections.0[0].clone();
    zone.set_interceptor(lose_requests(ANY_REQUEST));
    sleep_seconds(10).await;
    zone.set_interceptor(lose_requests(DELETE));
    sleep_seconds(10).await;
    assert_flush_uses_log_stores(&mut scenario).await;
    let store = scenario.cluster.zones.0[0].clone();
    let count_test_objects = || store.list_keys("logs/").iter().filter(|key| key.contains("/ff/")).count();
    assert_eq!(count_test_objects(), 64);
    scenario.holder.process.crash();
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    sleep_seconds(60).await;
    assert_eq!(count_test_objects(), 0);
}

#[tokio::test(start_paused = true)]
async fn host_uses_the_zones_again_after_two_exchanged_addresses_while_the_third_was_down() {
    let mut scenario = start_scenario().await;
    let zones = scenario.cluster.zones.0.clone();
    scenario.holder.zone_connections.0[2].set_interceptor(lose_requests(ANY_REQUEST));
    sleep_seconds(15).await;
    zones[0].exchange_objects(&zones[1]);
    sleep_seconds(10).await;
    scenario.holder.zone_connections.0[2].clear_interceptor();
    sleep_seconds(10).await;
    scenario.write_and_flush([0]).await;
    assert_eq!(scenario.holder.get_metric("commit_objects"), 0.0);
    assert_eq!(zones[0].list_keys("logs/").iter().filter(|key| key.contains("group-")).count(), 2);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn graceful_stop_does_not_wait_for_lost_zones_after_a_slow_heartbeat() {
    let (mut scenario, heartbeats) = (start_scenario().await, Gate::default());
    scenario.write_and_flush([0]).await;
    scenario.holder.zone_connections.0[1..].iter().for_each(|zone| zone.set_interceptor(lose_requests(ANY_REQUEST)));
    set_script(&scenario.holder, [hold_after(DESCRIPTOR_PUT, 0, &heartbeats)]);
    heartbeats.wait_until_reached().await;
    let release_heartbeats = async {
        sleep_seconds(2).await;
        heartbeats.open();
    };
    let (result, ()) =
        tokio::join!(timeout(Duration::from_secs(60), scenario.holder.engine.shut_down()), release_heartbeats);
    result.expect("the stop waits for the zones").unwrap();
    scenario.assert_durable().await;
}
