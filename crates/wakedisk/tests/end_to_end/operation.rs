//! Drain, placement, limits, status and metrics.

use std::time::{Duration, Instant};

use futures::future::join_all;
use wakedisk_api::{ApiError, Attachment, Client, DiskState, ErrorKind, HostState, Limits, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use crate::fixture::{
    DISK_SIZE, Fixture, StoreKind, await_with_timeout, read_metric, read_stdout, wait_until, write_and_flush,
    write_blocks,
};

async fn create_and_wake(client: &Client, name: &str, host_name: &str) -> Result<Attachment, ApiError> {
    client.create_disk(name, DISK_SIZE).await?;
    client.wake_disk(name, &WakeRequest { on: Some(host_name.into()), ..Default::default() }).await
}

#[tokio::test]
async fn drain_publishes_writes_and_refuses_wakes_until_undone() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let client = fixture.get_host(0).client().clone();
    let guests = fixture.create_guests(3, 0).await;
    join_all(guests.iter().map(|guest| write_blocks(guest, 0, 4))).await;
    let drain = futures::FutureExt::shared(client.drain_host());
    for result in join_all(guests.iter().map(|guest| guest.session.record_as_flush(drain.clone()))).await {
        assert_eq!(result.unwrap().slept_disks, ["disk-0", "disk-1", "disk-2"]);
    }
    assert_eq!(client.list_hosts().await.unwrap()[0].state, HostState::Draining);
    assert_eq!(client.wake_disk("disk-0", &WakeRequest::default()).await.unwrap_err().kind, ErrorKind::HostUnavailable);
    fixture
        .verify_disks(&join_all(guests.iter().map(|guest| fixture.connect_guest(&guest.disk.name, 1, false))).await)
        .await;

    read_stdout(&mut fixture.build_client_command(0, &["drain", "--undo"]));
    assert_eq!(create_and_wake(&client, "new", "host-0").await.unwrap().host, "host-0");
}

#[tokio::test]
async fn drain_skips_a_disk_that_the_host_loses_meanwhile() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let guest = fixture.create_guest("disk", 0).await;
    control.add_fault(&Fault::new(FaultKind::InternalError).with_client(host.access_key_id())).await.unwrap();
    write_blocks(&guest, 0, 4).await;
    let drain = async {
        let other_client = fixture.get_host(1).client().clone();
        other_client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
        let end_outage = async {
            wait_until("the drain", async || read_metric(host.client(), "draining").await == 1.0).await;
            control.clear_faults().await.unwrap();
        };
        tokio::join!(host.client().drain_host(), end_outage).0
    };
    let (flush_result, drain_result) = tokio::join!(guest.session.flush(), drain);
    flush_result.unwrap_err();
    assert_eq!(drain_result.unwrap().slept_disks, [""; 0]);
}

#[tokio::test]
async fn drain_leaves_no_disk_of_concurrent_wakes() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let names: Vec<String> = (0..20).map(|index| format!("disk-{index}")).collect();
    for name in &names {
        client.create_disk(name, DISK_SIZE).await.unwrap();
    }
    let request = WakeRequest::default();
    let drain = async {
        wait_until("the first wake", async || client.get_host().await.unwrap().awake_disk_count > 0).await;
        client.drain_host().await.unwrap()
    };
    let (results, report) = tokio::join!(join_all(names.iter().map(|name| client.wake_disk(name, &request))), drain);
    assert_eq!(report.slept_disks.len(), results.iter().flatten().count());
    assert!(client.list_all_disks().await.unwrap().iter().all(|disk| disk.state == DiskState::Asleep));
}

#[tokio::test]
async fn auto_placement_avoids_dead_draining_and_full_hosts() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    for _ in 0..2 {
        fixture.cluster.add_host(&["--max-awake-disks", "2"]).await.unwrap();
    }
    let client = fixture.get_host(0).client().clone();
    client.drain_host().await.unwrap();
    fixture.get_host(1).kill();
    let named = create_and_wake(&client, "named", "host-2").await.unwrap();
    assert_eq!(named.host, "host-2");
    let mut host_names = Vec::new();
    for name in ["first", "second"] {
        host_names.push(create_and_wake(&client, name, "auto").await.unwrap().host);
    }
    assert_eq!(create_and_wake(&client, "named", "auto").await.unwrap(), named);
    host_names.push(create_and_wake(&client, "third", "auto").await.unwrap().host);
    host_names.sort();
    assert_eq!(host_names, ["host-2", "host-3", "host-3"]);

    assert_eq!(create_and_wake(&client, "fourth", "auto").await.unwrap_err().kind, ErrorKind::HostUnavailable);
    assert_eq!(create_and_wake(&client, "named", "auto").await.unwrap(), named);
    assert!(create_and_wake(&client, "fourth", "host-1").await.unwrap_err().message.contains("host-1"));
}

#[tokio::test]
async fn auto_placement_reads_each_descriptor_once() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let client = fixture.get_host(0).client().clone();
    client.drain_host().await.unwrap();
    create_and_wake(&client, "disk", "auto").await.unwrap();
    let fault = Fault::new(FaultKind::InternalError).with_client(fixture.get_host(0).access_key_id());
    fixture.get_store_control().add_fault(&fault.with_request_kind(RequestKind::Get)).await.unwrap();
    // The listing of hosts expires after 2 s.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    let request = WakeRequest { on: Some("auto".into()), ..Default::default() };
    assert_eq!(client.wake_disk("disk", &request).await.unwrap().host, "host-1");
}

#[tokio::test]
async fn limits_slow_only_their_disk_and_do_not_delay_sleep() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let clients = [0, 1].map(|index| fixture.get_host(index).client().clone());
    let mut devices = Vec::new();
    for name in ["limited", "unlimited"] {
        let attachment = create_and_wake(&clients[0], name, "host-0").await.unwrap();
        devices.push(wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap());
    }
    let read_blocks = async |index: usize| {
        assert!(join_all((0..21).map(|_| devices[index].read(0, 4096))).await.iter().all(Result::is_ok));
    };
    for (iops, bandwidth) in [(20, 0), (0, 20 * 4096)] {
        let limits = Limits { iops: iops.try_into().ok(), bandwidth: bandwidth.try_into().ok() };
        clients[1].set_limits("limited", limits).await.unwrap();
        let start = Instant::now();
        read_blocks(0).await;
        assert!(start.elapsed() >= Duration::from_millis(890), "{limits:?}: {:?}", start.elapsed());
    }

    // The first read uses up more than an hour of this limit, so the second waits until the limit is removed.
    clients[0].set_limits("limited", Limits { iops: None, bandwidth: 1.try_into().ok() }).await.unwrap();
    devices[0].read(0, 4096).await.unwrap();
    let sleep = async {
        await_with_timeout("reads of the other disk", read_blocks(1)).await;
        let get_stall_reason = async || clients[1].get_disk_status("limited").await.unwrap().stall_reason;
        wait_until("the stall", async || get_stall_reason().await.is_some_and(|reason| reason.contains("limit"))).await;
        clients[0].sleep_disk("limited").await.unwrap();
    };
    drop(await_with_timeout("the sleep", async { tokio::join!(devices[0].read(0, 4096), sleep) }).await);
    assert!(read_metric(&clients[0], "guest_throttled_requests_total").await > 0.0);
}

#[tokio::test]
async fn metrics_count_guest_requests() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let device =
        wakedisk_nbd::Client::connect(&create_and_wake(&client, "disk", "auto").await.unwrap().uri).await.unwrap();
    for index in 0..3 {
        device.write(index * 8192, vec![1; 8192].into()).await.unwrap();
        device.flush().await.unwrap();
    }
    device.read(0, 512).await.unwrap();
    for (name, expected) in [
        ("awake_disks", 1),
        ("flush_duration_seconds_count", 3),
        ("wake_duration_seconds_count", 1),
        ("guest_writes_total", 3),
        ("guest_written_bytes_total", 3 * 8192),
        ("guest_read_bytes_total", 512),
        ("guest_failed_requests_total", 0),
    ] {
        assert_eq!(read_metric(&client, name).await, f64::from(expected), "{name}");
    }
    let text = client.get_metrics().await.unwrap();
    let mut series: Vec<&str> = text.lines().filter_map(|line| Some(line.rsplit_once(' ')?.0)).collect();
    series.sort_unstable();
    assert_eq!(series.windows(2).find(|pair| pair[0] == pair[1]), None);
    assert!(text.contains("wakedisk_store_requests_total{class=") && text.ends_with("# EOF\n"), "{text}");
}

#[tokio::test]
async fn status_says_why_a_disk_is_stalled() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (holder, control) = (fixture.get_host(0), fixture.get_store_control());
    let guest = fixture.create_guest("disk", 0).await;
    let get_stall_reason = async |host_index| {
        fixture.get_host(host_index).client().get_disk_status("disk").await.unwrap().stall_reason.unwrap_or_default()
    };
    assert_eq!(get_stall_reason(0).await, "");

    control.add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let end_outage = async {
        wait_until("a stall reason", async || get_stall_reason(0).await.contains("object store")).await;
        assert_eq!(read_metric(holder.client(), "stalled_disks").await, 1.0);
        assert_eq!(holder.client().get_host().await.unwrap().state, HostState::Stalled);
        control.clear_faults().await.unwrap();
    };
    tokio::join!(write_and_flush(&guest, 0, 1), end_outage);
    wait_until("the end of the stall", async || get_stall_reason(0).await.is_empty()).await;

    holder.kill();
    let status = fixture.get_host(1).client().get_disk_status("disk").await.unwrap();
    let is_explained = status.stall_reason.as_ref().is_some_and(|reason| reason.contains("--force"));
    assert!(is_explained || status.disk.state == DiskState::Asleep, "{status:?}");
}
