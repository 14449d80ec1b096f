//! No route lifts a quota, and a sleep reports what its attachment has used.

use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::Instant;
use wakedisk_api::{
    ApiError, DrainQuery, ErrorKind, ForkRequest, IoTotals, Limits, SleepQuery, UndeleteRequest, WakeRequest,
};
use wakedisk_block::BlockDevice;
use wakedisk_host::{TokenTable, resume_exports};
use wakedisk_test_support::Fault;

use crate::fixture::Host;
use crate::isolation::{DISK_SIZE, create_disk, start_tenant_cluster};

#[track_caller]
fn assert_exceeded<T: std::fmt::Debug>(result: Result<T, ApiError>) {
    let error = result.unwrap_err();
    assert_eq!(error.kind, ErrorKind::QuotaExceeded, "{error}");
}

fn wake_on(host_name: &str) -> WakeRequest {
    WakeRequest { on: Some(host_name.to_owned()), ..WakeRequest::default() }
}

#[tokio::test(start_paused = true)]
async fn no_route_exceeds_the_disks_or_the_size_of_a_quota() {
    for scope in ["prefix=a. fork-from=base", "tenant=a fork-from=base"] {
        for quota in [json!({"disks": 3}), json!({"size": "3M"})] {
            // The second token states no quota, and shares that of the first.
            let (cluster, [host, _peer]) =
                start_tenant_cluster(&[("first", scope, quota), ("a", scope, Value::Null)]).await;
            let client = cluster.create_client("host-0", "a");
            create_disk(&host.client, "base", None).await;
            create_disk(&client, "a.deleted", None).await;
            client.delete_disk("a.deleted").await.unwrap();
            create_disk(&client, "a.awake", None).await;
            client.wake_disk("a.awake", &wake_on("host-1")).await.unwrap();
            client.create_fork("a.fork", "base", "v1").await.unwrap();
            let import_id = client.begin_import("a.import", DISK_SIZE).await.unwrap().id;

            let read_heads =
                || Vec::from_iter(cluster.store.list_keys("heads/").iter().map(|key| cluster.store.get_object(key)));
            let expected_heads = read_heads();
            assert_exceeded(client.create_disk("a.new", 512).await);
            assert_exceeded(client.begin_import("a.new", 512).await);
            assert_exceeded(client.undelete_disk("a.deleted", &UndeleteRequest::default()).await);
            for (parent, snapshot) in [("base", Some("v1")), ("a.awake", None), ("a.fork", None)] {
                for wake in [None, Some(WakeRequest::default()), Some(wake_on("host-1")), Some(wake_on("auto"))] {
                    assert_exceeded(
                        client.fork_disk(parent, snapshot, &ForkRequest { wake, ..ForkRequest::new("a.new") }).await,
                    );
                }
            }
            assert!(read_heads() == expected_heads, "scope={scope}");
            assert_exceeded(host.client.create_fork("a.new", "a.awake", "v1").await);

            assert!(client.create_disk("a.awake", DISK_SIZE).await.unwrap().already_existed);
            assert!(client.create_fork("a.fork", "base", "v1").await.unwrap().already_existed);
            client.finish_import(&import_id).await.unwrap();
            cluster.create_client("host-1", "a").delete_disk("a.import").await.unwrap();
            client.undelete_disk("a.deleted", &UndeleteRequest::default()).await.unwrap();
            assert!(client.undelete_disk("a.deleted", &UndeleteRequest::default()).await.unwrap().already_existed);
            assert_exceeded(client.undelete_disk("a.import", &UndeleteRequest::default()).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_resize_nor_a_restore_exceeds_the_size_of_a_quota() {
    let (cluster, [_host, _peer]) = start_tenant_cluster(&[("a", "tenant=a", json!({"size": 4 * DISK_SIZE}))]).await;
    let client = cluster.create_client("host-0", "a");
    create_disk(&client, "a.disk", None).await;
    client.resize_disk("a.disk", 4 * DISK_SIZE).await.unwrap();
    client.create_snapshot("a.disk", "large").await.unwrap();
    client.restore_snapshot("a.disk", "v1").await.unwrap();
    client.create_disk("a.other", DISK_SIZE).await.unwrap();
    assert_exceeded(client.restore_snapshot("a.disk", "large").await);
    assert_exceeded(client.create_fork("a.fork", "a.disk", "large").await);
    for host_name in [None, Some("host-0"), Some("host-1")] {
        if let Some(host_name) = host_name {
            client.wake_disk("a.disk", &wake_on(host_name)).await.unwrap();
        }
        assert_exceeded(client.resize_disk("a.disk", 3 * DISK_SIZE + 512).await);
        assert_eq!(client.sleep_disk("a.disk").await.unwrap().size, DISK_SIZE);
    }
    client.wake_disk("a.disk", &wake_on("host-1")).await.unwrap();
    let results = join_all(["a.disk", "a.other"].map(|name| client.resize_disk(name, 3 * DISK_SIZE))).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
}

fn get_device(host: &Host, name: &str) -> std::sync::Arc<dyn BlockDevice> {
    host.daemon.exports.get_export(&name.parse().unwrap()).unwrap().device.clone()
}

/// Returns the whole seconds that 500 reads of 4 KiB from each of two disks take.
async fn measure_reads(host: &Host) -> u64 {
    let (devices, start) = (["a.0", "a.1"].map(|name| get_device(host, name)), Instant::now());
    join_all((0..1000).map(|index| devices[index % 2].read(0, 4096))).await;
    (start.elapsed() + Duration::from_millis(500)).as_secs()
}

#[tokio::test(start_paused = true)]
async fn disks_on_a_host_share_the_rates_of_their_quota_until_a_reload() {
    let (high, low) = (NonZeroU64::new(1 << 30), NonZeroU64::new(50));
    for (quota, limits) in [
        (json!({"iops": 100}), Limits { iops: high, bandwidth: None }),
        (json!({"bandwidth": "400K/s"}), Limits { iops: None, bandwidth: high }),
    ] {
        let (cluster, [host, peer]) = start_tenant_cluster(&[("a", "tenant=a", quota)]).await;
        let client = cluster.create_client("host-0", "a");
        create_disk(&client, "a.0", None).await;
        let excessive_wake = WakeRequest { limits, ..wake_on("host-1") };
        assert_exceeded(client.wake_disk("a.0", &excessive_wake).await);
        let fork = ForkRequest { wake: Some(excessive_wake.clone()), ..ForkRequest::new("a.1") };
        assert_exceeded(client.fork_disk("a.0", Some("v1"), &fork).await);
        client.wake_disk("a.0", &wake_on("host-1")).await.unwrap();
        assert!(!client.create_fork("a.1", "a.0", "v1").await.unwrap().already_existed);
        host.client.wake_disk("a.1", &excessive_wake).await.unwrap();
        assert_exceeded(client.set_limits("a.0", limits).await);
        assert_ne!(client.set_limits("a.0", Limits::default()).await.unwrap(), Limits::default());
        assert_eq!(measure_reads(&peer).await, 10);
        assert_eq!(client.set_limits("a.0", Limits { iops: low, bandwidth: None }).await.unwrap().iops, low);
        client.set_limits("a.0", Limits::default()).await.unwrap();

        let quotas = TokenTable::parse(cluster.token_file.as_ref().unwrap()).unwrap().get_quotas();
        peer.daemon.set_quotas(Default::default());
        assert_eq!(measure_reads(&peer).await, 0);
        peer.daemon.set_quotas(quotas);
        assert_eq!(measure_reads(&peer).await, 10);
    }
}

#[tokio::test(start_paused = true)]
async fn sleep_reports_the_requests_of_the_whole_attachment() {
    let (_cluster, [host, peer]) = start_tenant_cluster(&[]).await;
    create_disk(&host.client, "disk", None).await;
    for round_count in [3, 1] {
        host.client.wake_disk("disk", &wake_on("host-1")).await.unwrap();
        let device = get_device(&peer, "disk");
        for _ in 0..round_count {
            device.write(0, vec![1; 8192].into()).await.unwrap();
            device.flush().await.unwrap();
            device.read(0, 4096).await.unwrap();
            tokio::time::sleep(Duration::from_secs(100)).await;
        }
        let expected = IoTotals {
            read_count: round_count,
            read_bytes: round_count * 4096,
            write_count: round_count,
            written_bytes: round_count * 8192,
            flush_count: round_count,
            is_partial: false,
        };
        assert_eq!(host.client.sleep_disk("disk").await.unwrap().attachment_io, Some(expected));
        assert_eq!(peer.client.sleep_disk("disk").await.unwrap().attachment_io, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn holder_reports_the_requests_of_an_attachment_however_it_ends() {
    for ending in ["forced wake", "conditional wake", "takeover", "refusal", "drain"] {
        let (_cluster, [host, peer]) = start_tenant_cluster(&[]).await;
        create_disk(&host.client, "disk", None).await;
        host.client.wake_disk("disk", &wake_on("host-0")).await.unwrap();
        let export = host.daemon.exports.get_export(&"disk".parse().unwrap()).unwrap();
        export.device.write(0, vec![1; 8192].into()).await.unwrap();
        export.device.flush().await.unwrap();
        let mut wake = WakeRequest { force: true, ..wake_on("host-1") };
        match ending {
            "conditional wake" => {
                wake.if_content_version = host.client.create_snapshot("disk", "moved").await.unwrap().content_version
            }
            "takeover" => host.process.pause(),
            "refusal" | "drain" => {
                export.suspend().await;
                host.daemon.engine.suspend_disk(export.disk().name()).await.unwrap();
                host.daemon.exports.remove_export(&export);
            }
            _ => {}
        }
        let attachment = Some(export.disk().attachment_id().to_string());
        drop(export);
        if ending == "takeover" {
            host.connection.set_interceptor(|_| Some(Fault::LoseRequest));
        }
        if ending == "drain" {
            let _drain = host.daemon.exports.begin_drain();
            resume_exports(host.daemon.exports.clone()).await.unwrap().await;
            host.client.drain_with_query("host-0", DrainQuery { discard_unflushed: true }).await.unwrap();
        }
        peer.client.wake_disk("disk", &wake).await.unwrap();
        host.connection.clear_interceptor();
        host.process.resume();
        if ending == "refusal" {
            resume_exports(host.daemon.exports.clone()).await.unwrap().await;
        }
        tokio::time::sleep(Duration::from_secs(30)).await;
        let query = SleepQuery { attachment, ..Default::default() };
        create_disk(&host.client, "other", None).await;
        assert_eq!(host.client.sleep_attachment("other", &query).await.unwrap().attachment_io, None);
        let disk = host.client.sleep_attachment("disk", &query).await.unwrap();
        let expected = IoTotals { write_count: 1, written_bytes: 8192, flush_count: 1, ..IoTotals::default() };
        assert_eq!((disk.host.as_deref(), disk.attachment_io), (Some("host-1"), Some(expected)), "ending={ending}");
    }
}
