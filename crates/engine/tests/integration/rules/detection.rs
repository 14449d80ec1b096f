//! When a host's peers take it over without a forced wake.

use super::script::*;
use crate::fixture::{Cluster, Gate, Host, sleep_seconds};

/// Returns a host and its watcher, which has probed it.
async fn start_hosts(is_reachable: bool) -> (Host, Host) {
    let cluster = Cluster::default();
    let watcher = cluster.start_host().await;
    let host =
        cluster.start_configured_host(|config| config.api_url += if is_reachable { "" } else { ".invalid" }).await;
    sleep_seconds(10).await;
    (host, watcher)
}

#[tokio::test(start_paused = true)]
async fn host_that_stops_heartbeats_and_answers_is_taken_over_early() {
    for is_paused in [false, true] {
        let (host, watcher) = start_hosts(true).await;
        if is_paused {
            host.process.pause()
        } else {
            host.process.crash()
        }
        sleep_seconds(5).await;
        assert_eq!(watcher.get_metric("recoveries"), 1.0, "is_paused={is_paused}");
    }
}

#[tokio::test(start_paused = true)]
async fn host_that_answers_or_never_did_gets_the_whole_failure_timeout() {
    for is_reachable in [false, true] {
        let (host, watcher) = start_hosts(is_reachable).await;
        host.cut_off_store();
        sleep_seconds(8).await;
        assert_eq!(watcher.get_metric("recoveries"), 0.0, "is_reachable={is_reachable}");
        sleep_seconds(8).await;
        assert_eq!(watcher.get_metric("recoveries"), 1.0, "is_reachable={is_reachable}");
    }
}

#[tokio::test(start_paused = true)]
async fn host_that_reaches_the_store_without_a_heartbeat_gets_six_failure_timeouts() {
    let (host, watcher) = start_hosts(true).await;
    set_script(&host, [lose_requests(DESCRIPTOR_PUT)]);
    sleep_seconds(58).await;
    assert_eq!(watcher.get_metric("recoveries"), 0.0);
    sleep_seconds(8).await;
    assert_eq!(watcher.get_metric("recoveries"), 1.0);
}

#[tokio::test(start_paused = true)]
async fn outage_of_one_descriptor_seals_its_host_only_if_no_heartbeat_follows() {
    for has_heartbeat in [true, false] {
        let (scenario, outage) = (Scenario::start().await, Gate::default());
        let watcher = scenario.cluster.start_host().await;
        sleep_seconds(10).await;
        let (key, gate) = (scenario.descriptor_key.clone(), outage.clone());
        watcher.connection.set_interceptor(move |request| {
            (DESCRIPTOR_PUT(request) && request.key == key).then(|| gate.hold_request())
        });
        set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
        sleep_seconds(70).await;
        // The watcher's write is the first to arrive after the outage.
        outage.open();
        sleep_seconds(3).await;
        if has_heartbeat {
            set_script(&scenario.holder, []);
        }
        sleep_seconds(15).await;
        assert_eq!(watcher.get_metric("recoveries"), f64::from(!has_heartbeat), "has_heartbeat={has_heartbeat}");
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_all_hosts_seals_nobody() {
    for seconds in 1..8 {
        let hosts = <[Host; 2]>::from(start_hosts(true).await);
        hosts.iter().for_each(|host| host.process.pause());
        sleep_seconds(seconds).await;
        hosts.iter().for_each(|host| host.process.resume());
        sleep_seconds(20).await;
        assert_eq!(hosts.map(|host| host.get_metric("sealed_logs")), [0.0; 2], "seconds={seconds}");
    }
}
