//! Sleeps and suspensions that race other requests, or the guest's requests that a limit delays.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ApiError, DiskState, ErrorKind, Limits, Protocol, SleepQuery, WakeRequest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_host::{resume_exports, shut_down};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};

pub const DATA: &[u8] = &[7; BLOCK_SIZE];
/// Longer than any operation of [`start_fast_hosts`] that nothing holds.
const STEP_DELAY: Duration = Duration::from_millis(100);

pub async fn start_fast_hosts<const N: usize>(cluster: &Cluster) -> [Host; N] {
    let hosts = cluster.start_hosts().await;
    hosts.iter().for_each(|host| host.connection.set_latency(1..2));
    hosts
}

fn create_limits(iops: u64) -> Limits {
    Limits { iops: iops.try_into().ok(), bandwidth: None }
}

/// Wakes the new disk `disk` with a limit of 1 IOPS. Returns its guest's device, and a sleep for its content version.
pub async fn create_limited_disk(host: &Host, protocol: Protocol) -> (Arc<dyn BlockDevice>, SleepQuery) {
    let if_content_version = host.client.create_disk("disk", DISK_SIZE).await.unwrap().disk.content_version;
    let request = WakeRequest { protocol, limits: create_limits(1), ..WakeRequest::default() };
    host.client.wake_disk("disk", &request).await.unwrap();
    let export = host.daemon.exports.get_export(&"disk".parse().unwrap()).unwrap();
    (export.device.clone(), SleepQuery { if_content_version, ..SleepQuery::default() })
}

pub async fn run_at_step<T>(step_index: u32, future: impl Future<Output = T>) -> T {
    sleep(step_index * STEP_DELAY).await;
    future.await
}

pub fn get_error_kind<T>(result: Result<T, ApiError>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

/// Holds the swaps of heads until the result is cancelled.
pub fn hold_head_swaps(host: &Host) -> CancellationToken {
    let gate = CancellationToken::new();
    let fault = Fault::Hold(gate.clone());
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/")).then(|| fault.clone())
    });
    gate
}

#[tokio::test(start_paused = true)]
async fn refused_conditional_sleep_keeps_the_state_of_the_limiter() {
    for protocol in [Protocol::Nbd, Protocol::File] {
        let [host] = start_fast_hosts(&Cluster::default()).await;
        let (device, query) = create_limited_disk(&host, protocol).await;
        device.write(0, DATA.into()).await.unwrap();
        let start = Instant::now();
        let measure_read = async { device.read(0, BLOCK_SIZE).await.map(|_| start.elapsed()).unwrap() };
        let (delay, result) = tokio::join!(measure_read, run_at_step(1, host.client.sleep_attachment("disk", &query)));
        assert_eq!(get_error_kind(result), Some(ErrorKind::ContentChanged));
        assert!(delay >= Duration::from_millis(800), "protocol={protocol} delay={delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn limits_apply_and_can_change_while_a_conditional_sleep_waits_for_a_snapshot() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let ((device, query), client) = (create_limited_disk(&host, Protocol::Nbd).await, &host.client);
    device.write(0, DATA.into()).await.unwrap();
    let (gate, start) = (hold_head_swaps(&host), Instant::now());
    let read_and_set_limits = async {
        device.read(0, BLOCK_SIZE).await.unwrap();
        let delay = start.elapsed();
        client.set_limits("disk", create_limits(5)).await.unwrap();
        gate.cancel();
        delay
    };
    let (snapshot, result, delay) = tokio::join!(
        client.create_snapshot("disk", "snapshot"),
        run_at_step(1, client.sleep_attachment("disk", &query)),
        run_at_step(2, read_and_set_limits),
    );
    assert_eq!((get_error_kind(snapshot), get_error_kind(result)), (None, Some(ErrorKind::ContentChanged)));
    assert!(delay >= Duration::from_millis(800), "delay={delay:?}");
    assert_eq!(client.get_disk_status("disk").await.unwrap().export.unwrap().limits, create_limits(5));
}

#[tokio::test(start_paused = true)]
async fn conditional_sleep_fails_no_request_that_a_limit_delays() {
    for is_write in [false, true] {
        let [host] = start_fast_hosts(&Cluster::default()).await;
        let (device, query) = create_limited_disk(&host, Protocol::Nbd).await;
        device.read(0, BLOCK_SIZE).await.unwrap();
        let request = async {
            if is_write { device.write(0, DATA.into()).await } else { device.read(0, BLOCK_SIZE).await.map(drop) }
        };
        let (request_result, flush_result, sleep_result) =
            tokio::join!(request, device.flush(), run_at_step(1, host.client.sleep_attachment("disk", &query)));
        assert!(request_result.is_ok() && flush_result.is_ok(), "{request_result:?} {flush_result:?}");
        assert_eq!(get_error_kind(sleep_result), is_write.then_some(ErrorKind::ContentChanged));
    }
}

#[tokio::test(start_paused = true)]
async fn conditional_sleep_refuses_only_writes_while_its_export_drains() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&host, Protocol::Nbd).await;
    let close_guard = host.socket.close_gate.lock().await;
    let send_requests = async {
        let _guard = close_guard;
        assert!(!device.try_write(0, DATA));
        [device.read(0, 512).await.is_ok(), device.flush().await.is_ok(), device.write(0, DATA.into()).await.is_ok()]
    };
    let (disk, successes) = tokio::join!(host.client.sleep_attachment("disk", &query), run_at_step(1, send_requests));
    assert_eq!((disk.unwrap().content_version, successes), (query.if_content_version, [true, true, false]));
}

#[tokio::test(start_paused = true)]
async fn snapshot_succeeds_while_a_conditional_sleep_drains_the_export() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let (_, query) = create_limited_disk(&host, Protocol::Nbd).await;
    let close_guard = host.socket.close_gate.lock().await;
    let (disk, snapshot, ()) = tokio::join!(
        host.client.sleep_attachment("disk", &query),
        run_at_step(1, host.client.create_snapshot("disk", "snapshot")),
        run_at_step(2, async { drop(close_guard) }),
    );
    assert_eq!((disk.unwrap().state, get_error_kind(snapshot)), (DiskState::Asleep, None));
}

#[tokio::test(start_paused = true)]
async fn conditional_sleep_on_a_former_holder_leaves_the_suspension_of_another_host() {
    let [holder, peer] = start_fast_hosts(&Cluster::default()).await;
    let (_, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    holder.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("outage".to_owned()))));
    // A host that answers is not taken over, and the wake would send it a sleep that closes the stale export.
    holder.process.pause();
    while peer.client.list_all_disks().await.unwrap()[0].state != DiskState::Asleep {
        sleep(STEP_DELAY).await;
    }
    peer.client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
    peer.daemon.engine.suspend_disk(&"disk".parse().unwrap()).await.unwrap();
    holder.process.resume();
    assert_eq!(holder.daemon.exports.list_attachments().len(), 1);
    let end_outage = async { holder.connection.clear_interceptor() };
    let (result, ()) = tokio::join!(holder.client.sleep_attachment("disk", &query), run_at_step(1, end_outage));
    assert_eq!(get_error_kind(result), Some(ErrorKind::Conflict));
    assert_eq!(peer.client.get_disk_status("disk").await.unwrap().disk.state, DiskState::Suspended);
}

#[tokio::test(start_paused = true)]
async fn resumption_that_a_drain_postponed_follows_the_end_of_its_request() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let (attachment_id, Host { daemon, client, .. }) = (host.create_suspended_disk("disk", DISK_SIZE).await, &host);
    let drain = daemon.exports.begin_drain();
    resume_exports(daemon.exports.clone()).await.unwrap().await;
    assert_eq!(run_at_step(1, client.get_disk_status("disk")).await.unwrap().disk.state, DiskState::Suspended);
    drop(drain);
    sleep(STEP_DELAY).await;
    assert!(daemon.exports.get_mode().is_drained);
    assert_eq!(daemon.exports.list_attachments(), [attachment_id].into());
}

#[tokio::test(start_paused = true)]
async fn wake_fails_with_the_cause_of_a_postponed_resumption_and_then_returns_its_attachment() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let (attachment_id, Host { daemon, client, .. }) = (host.create_suspended_disk("disk", DISK_SIZE).await, &host);
    *host.socket.journal_error.lock() = Some("too many open files");
    resume_exports(daemon.exports.clone()).await.unwrap().await;
    for discard_unflushed in [false, true] {
        let error =
            client.wake_disk("disk", &WakeRequest { discard_unflushed, ..Default::default() }).await.unwrap_err();
        assert!(error.kind == ErrorKind::Busy && error.message.contains("too many open files"), "{error:?}");
    }
    assert_eq!(get_error_kind(client.purge_disk("disk", None).await), Some(ErrorKind::Conflict));
    client.create_disk("other", DISK_SIZE).await.unwrap();
    client.wake_disk("other", &WakeRequest::default()).await.unwrap();

    *host.socket.journal_error.lock() = None;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(client.wake_disk("disk", &WakeRequest::default()).await.unwrap().id, attachment_id.to_string());
}

#[tokio::test(start_paused = true)]
async fn sleep_of_another_attachment_on_the_holder_of_a_purged_disk_reaches_the_new_disk() {
    let cluster = Cluster::default();
    let [holder, peer] = start_fast_hosts(&cluster).await;
    create_limited_disk(&holder, Protocol::Nbd).await;
    cluster.store.set_object(&cluster.store.list_keys("heads/disk/")[0], Some("damaged".into()));
    peer.client.purge_damaged_heads("disk").await.unwrap();
    peer.client.create_disk("disk", DISK_SIZE).await.unwrap();
    let attachment = peer.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    let query = SleepQuery { attachment: Some(attachment.id), ..SleepQuery::default() };
    holder.client.sleep_attachment("disk", &query).await.unwrap();
    assert_eq!(peer.daemon.exports.get_awake_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn conditional_sleep_returns_no_version_for_an_attachment_whose_write_is_gone() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    let ((device, query), client) = (create_limited_disk(&host, Protocol::Nbd).await, &host.client);
    let attachment = client.get_disk_status("disk").await.unwrap().export.map(|export| export.attachment);
    client.create_snapshot("disk", "base").await.unwrap();
    device.write(0, DATA.into()).await.unwrap();
    let written_version = client.sleep_disk("disk").await.unwrap().content_version;
    let written_query = SleepQuery { attachment, if_content_version: written_version.clone(), ..SleepQuery::default() };
    assert_eq!(client.sleep_attachment("disk", &written_query).await.unwrap().content_version, written_version);
    client.restore_snapshot("disk", "base").await.unwrap();
    let restored_query = SleepQuery { attachment: written_query.attachment, ..query };
    assert_eq!(client.sleep_attachment("disk", &restored_query).await.unwrap().content_version, None);
}

#[tokio::test(start_paused = true)]
async fn stop_fails_if_it_loses_a_disk_while_it_waits_for_another_operation() {
    let [holder, peer] = start_fast_hosts(&Cluster::default()).await;
    create_limited_disk(&holder, Protocol::Nbd).await;
    let (exports, name) = (&holder.daemon.exports, "disk".parse().unwrap());
    let wait_for_loss = exports.run_exclusively(&name, async |exports, name| {
        exports.get_export(&name).unwrap().disk().wait_until_closed().await;
        sleep(STEP_DELAY).await;
        Ok(())
    });
    let request = WakeRequest { force: true, ..WakeRequest::default() };
    let (_, result, wake) = tokio::join!(
        wait_for_loss,
        run_at_step(1, shut_down(exports)),
        run_at_step(2, peer.client.wake_disk("disk", &request)),
    );
    wake.unwrap();
    assert!(result.unwrap_err().to_string().contains("1 disks were not suspended"));
}

#[tokio::test(start_paused = true)]
async fn status_shows_no_failure_during_a_sleep() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    create_limited_disk(&host, Protocol::Nbd).await;
    let gate = hold_head_swaps(&host);
    let get_status = async {
        let _guard = gate.drop_guard();
        host.client.get_disk_status("disk").await.unwrap()
    };
    let (result, status) = tokio::join!(host.client.sleep_disk("disk"), run_at_step(1, get_status));
    assert_eq!((get_error_kind(result), status.disk.state, status.failure), (None, DiskState::Awake, None));
}

#[tokio::test(start_paused = true)]
async fn stalled_wake_of_another_disk_does_not_delay_the_suspension_of_a_file() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    create_limited_disk(&host, Protocol::File).await;
    host.client.create_disk("other", DISK_SIZE).await.unwrap();
    let gate = CancellationToken::new();
    let fault = Fault::Hold(gate.clone());
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/other/")).then(|| fault.clone())
    });
    let read_record = async {
        let record = host.socket.preserved_description.lock().clone();
        gate.cancel();
        record
    };
    let request = WakeRequest::default();
    let (_, result, record) = tokio::join!(
        host.client.wake_disk("other", &request),
        run_at_step(1, shut_down(&host.daemon.exports)),
        run_at_step(20, read_record),
    );
    assert!(record.contains(r#""disk":"disk""#), "record={record:?}");
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn disabling_a_tenant_sleeps_only_its_disks_and_keeps_their_unflushed_writes() {
    let mut cluster = Cluster::default();
    cluster.key_store = Some(Default::default());
    let [holder, peer] = cluster.start_hosts().await;
    let (data, mut disks) = (vec![7; 4096], Vec::new());
    for name in ["acme", "other"] {
        peer.client.create_tenant(name, false).await.unwrap();
        let request =
            wakedisk_api::CreateRequest { size: 1 << 20, labels: Default::default(), tenant: Some(name.into()) };
        holder.client.create_disk_with(name, &request).await.unwrap();
        holder.client.wake_disk(name, &Default::default()).await.unwrap();
        let disk = holder.daemon.engine.get_open_disk(&name.parse().unwrap()).unwrap();
        disk.write(0, data.clone().into()).await.unwrap();
        disks.push(disk.name().clone());
    }
    peer.client.disable_tenant("acme").await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(
        Vec::from_iter(disks.iter().map(|name| holder.daemon.engine.get_open_disk(name).is_some())),
        [false, true]
    );
    assert_eq!(holder.client.wake_disk("acme", &Default::default()).await.unwrap_err().kind, ErrorKind::KeyUnavailable);
    let metrics = holder.daemon.engine.get_metrics();
    assert_eq!(metrics.iter().find(|metric| metric.name == "tenant_keys_loaded").unwrap().value, 1.0);

    peer.client.enable_tenant("acme").await.unwrap();
    holder.client.wake_disk("acme", &Default::default()).await.unwrap();
    assert_eq!(holder.daemon.engine.get_open_disk(&disks[0]).unwrap().read(0, data.len()).await.unwrap(), data);
}

#[tokio::test(start_paused = true)]
async fn repeated_sleeps_do_not_lift_the_limits_of_a_disk() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    let count_completed_writes = async |iops| {
        let request = WakeRequest { limits: create_limits(iops), ..WakeRequest::default() };
        host.client.wake_disk("disk", &request).await.unwrap();
        let export = host.daemon.exports.get_export(&"disk".parse().unwrap()).unwrap();
        let writes = futures::future::join_all((0..200).map(|_| export.device.write(0, DATA.into())));
        // The first step of a sleep. A real socket would also wait for these writes.
        let (results, ()) = tokio::join!(writes, run_at_step(1, export.close()));
        host.client.sleep_disk("disk").await.unwrap();
        results.iter().flatten().count()
    };
    for (iops, expected_count) in [(10, 200), (10, 0), (1, 0)] {
        assert_eq!(count_completed_writes(iops).await, expected_count, "iops={iops}");
    }
    sleep(Duration::from_secs(20)).await;
    assert_eq!(count_completed_writes(10).await, 200);
}
