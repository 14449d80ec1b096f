//! Stops of a host whose requests for a sleeping fork wait for the store.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use wakedisk_api::{DiskState, ErrorKind, Protocol, WakeRequest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::WakeMode;
use wakedisk_host::shut_down;
use wakedisk_test_support::Fault;

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};
use crate::sleeps::{DATA, create_limited_disk, hold_head_swaps, start_fast_hosts};

/// Less than the API timeout.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

async fn create_parent(host: &Host) {
    host.client.create_disk("parent", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("parent", "base").await.unwrap();
}

fn drop_requests(host: &Host, prefix: &'static str) {
    host.connection.set_interceptor(move |request| request.key.starts_with(prefix).then_some(Fault::LoseRequest));
}

/// Asserts that `host` stops during `operation` on the disk `fork`, and that this request times out.
async fn assert_stop_expires_request(host: &Host, operation: &str) {
    let send_request = async {
        match operation {
            "wake" => host.client.wake_disk("fork", &WakeRequest::default()).await.map(drop),
            "resize" => host.client.resize_disk("fork", 2 * DISK_SIZE).await.map(drop),
            "resize to the same size" => host.client.resize_disk("fork", DISK_SIZE).await.map(drop),
            _ => host.client.sleep_disk("fork").await.map(drop),
        }
    };
    let stop_host = async {
        sleep(Duration::from_secs(1)).await;
        timeout(STOP_TIMEOUT, shut_down(&host.daemon.exports)).await
    };
    let (result, stop) = tokio::join!(send_request, stop_host);
    assert!(matches!(stop, Ok(Ok(()))), "operation={operation} stop={stop:?}");
    assert_eq!(result.unwrap_err().kind, ErrorKind::Timeout, "operation={operation}");
}

#[tokio::test(start_paused = true)]
async fn stop_expires_a_request_that_waits_for_a_head() {
    for operation in ["wake", "resize", "resize to the same size", "sleep"] {
        let [host, peer] = start_fast_hosts(&Cluster::default()).await;
        // A host does not read a head that it has just written.
        create_parent(&peer).await;
        peer.client.create_fork("fork", "parent", "base").await.unwrap();
        create_limited_disk(&host, Protocol::Nbd).await.0.write(0, DATA.into()).await.unwrap();
        drop_requests(&host, "heads/fork/");
        assert_stop_expires_request(&host, operation).await;

        let fork = peer.client.get_disk_status("fork").await.unwrap().disk;
        assert_eq!((fork.state, fork.size), (DiskState::Asleep, DISK_SIZE), "operation={operation}");
        let disk = peer.daemon.engine.wake_disk(&"disk".parse().unwrap(), WakeMode::Force).await.unwrap();
        assert!(disk.read(0, BLOCK_SIZE).await.unwrap() == DATA, "operation={operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_creation_delays_neither_a_request_for_its_name_nor_a_stop() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    create_parent(&host).await;
    drop_requests(&host, "pins/");
    assert_eq!(host.client.create_fork("fork", "parent", "base").await.unwrap_err().kind, ErrorKind::Timeout);
    assert_eq!(host.client.wake_disk("fork", &WakeRequest::default()).await.unwrap_err().kind, ErrorKind::NotFound);
    timeout(STOP_TIMEOUT, shut_down(&host.daemon.exports)).await.expect("the stop waits for the fork").unwrap();
}

#[tokio::test(start_paused = true)]
async fn stop_waits_for_an_expired_wake_that_has_sent_its_swap() {
    let [host, peer] = start_fast_hosts(&Cluster::default()).await;
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    let (gate, request) = (hold_head_swaps(&host), WakeRequest::default());
    let stop_host = async {
        sleep(Duration::from_secs(1)).await;
        let mut stop = std::pin::pin!(shut_down(&host.daemon.exports));
        assert!(timeout(STOP_TIMEOUT, &mut stop).await.is_err(), "the stop ended before the swap");
        gate.cancel();
        stop.await.unwrap();
    };
    let (result, ()) = tokio::join!(host.client.wake_disk("disk", &request), stop_host);
    assert_eq!(result.unwrap_err().kind, ErrorKind::Timeout);
    assert_eq!(peer.client.get_disk_status("disk").await.unwrap().disk.state, DiskState::Suspended);
}

#[tokio::test(start_paused = true)]
async fn stop_expires_a_request_that_waits_for_the_descriptor_of_a_peer() {
    for operation in ["wake", "resize", "sleep"] {
        let [host, peer] = start_fast_hosts(&Cluster::default()).await;
        create_parent(&peer).await;
        peer.client.create_fork("fork", "parent", "base").await.unwrap();
        peer.client.wake_disk("fork", &WakeRequest::default()).await.unwrap();
        let prefix = format!("logs/{}/", peer.daemon.engine.get_receiving_log().await.id());
        host.connection.set_interceptor(move |request| request.key.starts_with(&prefix).then_some(Fault::LoseRequest));
        assert_stop_expires_request(&host, operation).await;
    }
}

#[tokio::test(start_paused = true)]
async fn plain_drain_keeps_a_file_that_a_stop_has_suspended_or_that_waits_for_its_resumption() {
    for is_stopping in [true, false] {
        let [host] = Cluster::default().start_hosts().await;
        let (exports, request) = (&host.daemon.exports, WakeRequest { protocol: Protocol::File, ..Default::default() });
        host.client.create_disk("disk", DISK_SIZE).await.unwrap();
        host.client.wake_disk("disk", &request).await.unwrap();
        let export = exports.list_exports().remove(0);
        export.suspend().await;
        host.daemon.engine.suspend_disk(export.disk().name()).await.unwrap();
        exports.remove_export(&export);
        match is_stopping {
            true => exports.begin_shutdown(),
            false => drop(exports.pending_resumptions.lock().insert(export.disk().attachment_id())),
        }
        let expected_kind = if is_stopping { ErrorKind::HostUnavailable } else { ErrorKind::Busy };
        assert_eq!(host.client.drain_host().await.unwrap_err().kind, expected_kind);
        assert_eq!(host.client.get_disk_status("disk").await.unwrap().disk.state, DiskState::Suspended);
    }
}
