//! When peers take over a host whose API its successor serves.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_test_support::{Fault, Method};

use crate::create_awake_disk;
use crate::fixture::{Cluster, Host};
use crate::sleeps::start_fast_hosts;

/// Returns a predecessor whose disk has not moved yet, its successor, and a peer that has probed the predecessor.
async fn begin_handover() -> [Host; 3] {
    let cluster = Cluster::default();
    let [predecessor, peer] = start_fast_hosts(&cluster).await;
    create_awake_disk(&predecessor, "disk").await;
    sleep(Duration::from_secs(10)).await;
    // Only the peer may take the predecessor over.
    let successor = cluster.start_host(|config, _| config.failure_timeout = Duration::from_secs(3600)).await;
    let (engine, exports) = (&predecessor.daemon.engine, &successor.daemon.exports);
    *exports.predecessor_log_id.lock() = Some(engine.get_receiving_log().await.id());
    let disk = engine.get_open_disk(&"disk".parse().unwrap()).unwrap();
    exports.incoming_attachments.lock().insert(disk.attachment_id());
    cluster.pass_listener(&predecessor.daemon.name, &successor);
    [predecessor, successor, peer]
}

async fn assert_takeover_between(peer: &Host, min_seconds: u64, max_seconds: u64) {
    for (seconds, expected_count) in [(min_seconds, 0.0), (max_seconds - min_seconds, 1.0)] {
        sleep(Duration::from_secs(seconds)).await;
        let metrics = peer.daemon.engine.get_metrics();
        assert_eq!(metrics.iter().find(|metric| metric.name == "recoveries").unwrap().value, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn predecessor_without_its_store_gets_the_whole_failure_timeout() {
    let [predecessor, successor, peer] = begin_handover().await;
    predecessor.connection.set_interceptor(|_| Some(Fault::LoseRequest));
    // The successor's heartbeats continue, so that the peer recovers only one log.
    successor.connection.set_interceptor(|request| (request.method == Method::Get).then_some(Fault::LoseRequest));
    assert_takeover_between(&peer, 8, 16).await;
}

#[tokio::test(start_paused = true)]
async fn predecessor_whose_writes_fail_gets_six_failure_timeouts() {
    let [predecessor, _successor, peer] = begin_handover().await;
    predecessor.connection.set_interceptor(|request| (request.method == Method::Put).then_some(Fault::LoseRequest));
    assert_takeover_between(&peer, 58, 66).await;
}

#[tokio::test(start_paused = true)]
async fn predecessor_that_dies_during_or_after_the_transfer_is_taken_over_early() {
    for has_transfer_ended in [false, true] {
        let [predecessor, successor, peer] = begin_handover().await;
        predecessor.process.crash();
        if has_transfer_ended {
            successor.daemon.exports.incoming_attachments.lock().clear();
        } else {
            *successor.daemon.exports.predecessor_log_id.lock() = None;
        }
        assert_takeover_between(&peer, 0, 5).await;
    }
}
