//! When peers take over a host whose heartbeats have stopped.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_format::keys;
use wakedisk_test_support::{Fault, Method};

use crate::create_awake_disk;
use crate::fixture::{Cluster, Host};
use crate::sleeps::start_fast_hosts;

/// Returns a predecessor whose disk has not moved yet, its successor, and a peer that has probed the predecessor. The
/// hand-over's socket is open until the last result is dropped.
async fn begin_handover(cluster: &Cluster) -> ([Host; 3], impl Sized + use<>) {
    let [predecessor, peer] = start_fast_hosts(cluster).await;
    create_awake_disk(&predecessor, "disk").await;
    sleep(Duration::from_secs(10)).await;
    let successor = cluster.start_host(|config, _| config.api_url = predecessor.daemon.api_url.clone()).await;
    let log_id = predecessor.daemon.engine.get_receiving_log().await.id();
    *successor.daemon.exports.predecessor_log_id.lock() = Some(log_id);
    let registration = successor.daemon.engine.register_predecessor(log_id);
    // The peer probes the successor's log at the same URL.
    cluster.pass_listener(&predecessor.daemon.name, &successor);
    ([predecessor, successor, peer], registration)
}

async fn count_takeovers(cluster: &Cluster, delay_seconds: u64) -> usize {
    sleep(Duration::from_secs(delay_seconds)).await;
    cluster.store.list_keys(keys::TAKEOVER_MARKERS_PREFIX).len()
}

#[tokio::test(start_paused = true)]
async fn no_store_fault_seals_a_predecessor() {
    for is_read_lost in [false, true] {
        let cluster = Cluster::default();
        let ([predecessor, _successor, _peer], _registration) = begin_handover(&cluster).await;
        predecessor.connection.set_interceptor(move |request| {
            (is_read_lost || request.method == Method::Put).then_some(Fault::LoseRequest)
        });
        assert_eq!(count_takeovers(&cluster, 200).await, 0, "is_read_lost={is_read_lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn predecessor_is_taken_over_early_once_its_socket_is_closed() {
    let cluster = Cluster::default();
    let ([predecessor, _successor, _peer], registration) = begin_handover(&cluster).await;
    predecessor.process.crash();
    drop(registration);
    assert_eq!(count_takeovers(&cluster, 5).await, 1);
}

#[tokio::test(start_paused = true)]
async fn host_without_its_store_answers_a_watcher_that_starts_during_the_outage() {
    let cluster = Cluster::default();
    let [host] = start_fast_hosts(&cluster).await;
    host.connection.set_interceptor(|_| Some(Fault::LoseRequest));
    let _watchers: [Host; 1] = start_fast_hosts(&cluster).await;
    assert_eq!(count_takeovers(&cluster, 200).await, 0);
}
