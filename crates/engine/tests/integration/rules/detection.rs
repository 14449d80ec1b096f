//! When a host's peers take it over without a forced wake.

use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::Fault;

use super::script::*;
use crate::fixture::{Cluster, Host, sleep_seconds};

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
async fn host_that_never_answered_gets_the_whole_failure_timeout() {
    let (host, watcher) = start_hosts(false).await;
    host.cut_off_store();
    sleep_seconds(8).await;
    assert_eq!(watcher.get_metric("recoveries"), 0.0);
    sleep_seconds(8).await;
    assert_eq!(watcher.get_metric("recoveries"), 1.0);
}

#[tokio::test(start_paused = true)]
async fn host_without_heartbeats_is_taken_over_only_once_it_stops_answering() {
    for matcher in [ANY_REQUEST, DESCRIPTOR_PUT] {
        let (host, watcher) = start_hosts(true).await;
        set_script(&host, [lose_requests(matcher)]);
        sleep_seconds(300).await;
        assert_eq!(watcher.get_metric("recoveries"), 0.0);
        host.process.crash();
        sleep_seconds(8).await;
        assert_eq!(watcher.get_metric("recoveries"), 1.0);
    }
}

#[tokio::test(start_paused = true)]
async fn outage_that_answers_heartbeats_with_conflicts_seals_nobody() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let log_id = keys::parse_log_marker_key(&cluster.store.list_keys(keys::LOG_MARKERS_PREFIX)[0]).unwrap();
    let hosts = [host, cluster.start_host().await];
    sleep_seconds(10).await;
    for host in &hosts {
        let descriptor_key = keys::format_descriptor_key(log_id);
        host.connection.set_interceptor(move |request| {
            (DESCRIPTOR_PUT(request) && request.key == descriptor_key)
                .then_some(Fault::Refuse(StoreError::PreconditionFailed))
        });
    }
    sleep_seconds(75).await;
    // A pending claim would now succeed before the next heartbeat.
    for host in hosts.iter().rev() {
        host.connection.clear_interceptor();
        sleep_seconds(20).await;
    }
    assert_eq!((hosts[0].get_metric("sealed_logs"), hosts[1].get_metric("recoveries")), (0.0, 0.0));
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
