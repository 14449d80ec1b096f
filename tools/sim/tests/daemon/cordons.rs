//! A cordon or drain has the effect of its latest request, whatever is delayed and across restarts.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use wakedisk_api::{DiskState, DrainQuery, ErrorKind, HostState, WakeRequest};
use wakedisk_engine::WakeMode;
use wakedisk_format::{Marker, encode_object};
use wakedisk_host::shut_down;
use wakedisk_test_support::Fault;

use crate::fixture::{Cluster, Host};
use crate::{DISK_SIZE, create_awake_disk};

const MARKER_KEY: &str = "cordons/host-host-0";

/// Starts another process of `host-0`, at another URL.
async fn start_successor(cluster: &Cluster) -> Host {
    cluster.start_host(|config, _| config.host_name = "host-0".to_owned()).await
}

async fn set_cordon(host: &Host, is_set: bool) {
    let result =
        if is_set { host.client.cordon_host("host-0").await } else { host.client.uncordon_host("host-0").await };
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn late_store_request_does_not_change_a_cordon() {
    for is_set in [true, false] {
        let cluster = Cluster::default();
        let [host] = cluster.start_hosts().await;
        set_cordon(&host, is_set).await;
        let fault = Fault::Duplicate(Duration::from_secs(10));
        host.connection.set_interceptor(move |request| request.key.starts_with("cordons/").then(|| fault.clone()));
        set_cordon(&host, !is_set).await;
        host.connection.clear_interceptor();
        set_cordon(&host, is_set).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(start_successor(&cluster).await.daemon.exports.cordon.is_set(), is_set);
    }
}

#[tokio::test(start_paused = true)]
async fn marker_of_an_earlier_release_is_a_cordon_until_it_is_undone() {
    let cluster = Cluster::default();
    cluster.store.set_object(MARKER_KEY, Some(encode_object(MARKER_KEY, &Marker)));
    let [host] = cluster.start_hosts().await;
    assert!(host.daemon.exports.cordon.is_set());
    set_cordon(&host, false).await;
    assert!(!start_successor(&cluster).await.daemon.exports.cordon.is_set());
}

#[tokio::test(start_paused = true)]
async fn cordon_that_timed_out_is_stored_before_a_stop() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    host.connection.set_interceptor(|request| request.key.starts_with("cordons/").then_some(Fault::LoseRequest));
    host.client.uncordon_host("host-0").await.unwrap_err();
    host.client.cordon_host("host-0").await.unwrap_err();
    assert_eq!(host.client.get_host().await.unwrap().state, HostState::Cordoned);
    host.connection.clear_interceptor();
    shut_down(&host.daemon.exports).await.unwrap();
    host.process.crash();
    assert!(start_successor(&cluster).await.daemon.exports.cordon.is_set());
}

#[tokio::test(start_paused = true)]
async fn undone_drain_does_not_run_at_a_shutdown() {
    let [host] = Cluster::default().start_hosts().await;
    create_awake_disk(&host, "disk").await;
    let (name, client) = ("disk".parse().unwrap(), host.client.clone());
    // The drain waits for the disk's lock, under which it is undone and the shutdown begins.
    let undo_drain = host.daemon.exports.run_exclusively(&name, async move |exports, _| {
        sleep(Duration::from_secs(10)).await;
        client.cancel_drain().await?;
        exports.begin_shutdown();
        Ok(())
    });
    let (undone, drained) = futures::join!(undo_drain, host.client.drain_host());
    undone.unwrap();
    assert_eq!(drained.unwrap_err().kind, ErrorKind::Conflict);
    assert!(host.daemon.exports.get_export(&name).is_some());
}

#[tokio::test(start_paused = true)]
async fn drain_ends_a_suspension_at_another_url_only_on_request_and_if_no_host_runs_there() {
    for is_running in [false, true] {
        let cluster = Cluster::default();
        let ([host], name) = (cluster.start_hosts().await, "disk".parse().unwrap());
        host.client.create_disk("disk", DISK_SIZE).await.unwrap();
        host.daemon.engine.wake_disk(&name, WakeMode::Normal).await.unwrap();
        host.daemon.engine.suspend_disk(&name).await.unwrap();
        if !is_running {
            shut_down(&host.daemon.exports).await.unwrap();
            host.process.crash();
        }
        let client = start_successor(&cluster).await.client;
        let error_kind = client.drain_host().await.err().map(|error| error.kind);
        assert_eq!(error_kind, (!is_running).then_some(ErrorKind::Conflict));
        assert_eq!(client.get_disk_status("disk").await.unwrap().disk.state, DiskState::Suspended);
        client.drain_with_query("host-0", DrainQuery { discard_unflushed: true }).await.unwrap();
        let expected = if is_running { DiskState::Suspended } else { DiskState::Asleep };
        assert_eq!(client.get_disk_status("disk").await.unwrap().disk.state, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn cordoned_host_refuses_a_disk_whose_loss_it_has_not_noticed() {
    let [host, peer] = Cluster::default().start_hosts().await;
    create_awake_disk(&host, "disk").await;
    set_cordon(&host, true).await;
    host.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    host.process.pause();
    peer.client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
    peer.client.sleep_disk("disk").await.unwrap();
    host.process.resume();
    let error = host.client.wake_disk("disk", &WakeRequest::default()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::HostUnavailable, "{error}");
}

#[tokio::test(start_paused = true)]
async fn cordon_that_cannot_be_stored_fails_a_stop_in_bounded_time() {
    let [host] = Cluster::default().start_hosts().await;
    host.connection.set_interceptor(|request| request.key.starts_with("cordons/").then_some(Fault::LoseRequest));
    host.client.cordon_host("host-0").await.unwrap_err();
    let error = timeout(Duration::from_secs(60), shut_down(&host.daemon.exports)).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("cordon"), "{error}");
}
