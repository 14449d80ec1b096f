//! A failed request is never taken for absence, and one that keeps failing is reported for as long as it does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_engine::WakeMode;
use wakedisk_format::{LogDescriptor, LogState, decode_object};
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Fault, Method};

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

const UNEXPECTED_ERRORS: [StoreError; 2] = [StoreError::PreconditionFailed, StoreError::InvalidRange];

fn create_denial() -> StoreError {
    StoreError::Rejected("AccessDenied".to_owned())
}

fn refuse_requests(host: &Host, method: Method, prefix: &str, error: StoreError) {
    let prefix = prefix.to_owned();
    host.connection.set_interceptor(move |request| {
        (request.method == method && request.key.starts_with(&prefix)).then(|| Fault::Refuse(error.clone()))
    });
}

/// Returns `METHOD CAUSE` for each `store_persistent_failure` gauge that is set.
fn get_failing_labels(host: &Host) -> Vec<String> {
    let metrics = host
        .engine
        .get_metrics()
        .into_iter()
        .filter(|metric| metric.name == "store_persistent_failure" && metric.value > 0.0);
    metrics.map(|metric| format!("{} {}", metric.labels[0].1, metric.labels[1].1)).collect()
}

#[tokio::test(start_paused = true)]
async fn keeps_the_data_of_a_fork_after_a_failed_read_of_its_pin() {
    for error in UNEXPECTED_ERRORS {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("base", 64).await;
        host.create_snapshot("base", "v1").await;
        host.create_fork("fork", "base", "v1").await;
        host.delete_disk("base").await;
        let sent = host.inject_fault(Method::Get, "pins/", 0, Fault::Refuse(error));
        host.collect_garbage().await;
        assert!(sent.is_cancelled());
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wakes_and_reads_a_disk_after_unexpected_responses() {
    for (error, read_hedge_count) in UNEXPECTED_ERRORS.iter().flat_map(|error| [(error, 1), (error, 2)]) {
        for prefix in ["heads/", "packs/"] {
            let cluster = Cluster::default();
            let image = cluster.start_host().await.create_filled_disk("disk", 64).await;
            let host = cluster.start_configured_host(|config| config.read_hedge_count = read_hedge_count).await;
            refuse_requests(&host, Method::Get, prefix, error.clone());
            let repair_store = async {
                sleep_seconds(3).await;
                host.connection.clear_interceptor();
            };
            tokio::join!(repair_store, async { image.assert_equal(&*host.wake_disk("disk").await).await });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_failing_read_while_other_requests_succeed() {
    for (error, expected_labels) in
        [(create_denial(), "get rejected"), (StoreError::Unavailable("InternalError".to_owned()), "get unavailable")]
    {
        let cluster = Cluster::default();
        let writer = cluster.start_host().await;
        let image = writer.create_filled_disk("disk", 64).await;
        let pack_key = cluster.store.list_keys("packs/").remove(0);
        let other_image = writer.create_filled_disk("other", 64).await;
        let host = cluster.start_host().await;
        let (disk, other_disk) = (host.wake_disk("disk").await, host.wake_disk("other").await);
        sleep_seconds(60).await;
        refuse_requests(&host, Method::Get, pack_key.rsplit_once('/').unwrap().0, error.clone());
        let check_reports = async {
            sleep_seconds(5).await;
            for _ in 0..100 {
                sleep_seconds(1).await;
                other_image.assert_equal(&other_disk).await;
                assert!(disk.get_status().stall_reason.unwrap().starts_with(&format!("reads wait: {error}")));
                assert_eq!(other_disk.get_status().stall_reason, None);
                assert!(host.engine.get_store_error().unwrap().starts_with(&format!("{error} (get packs/")));
                assert_eq!(get_failing_labels(&host), [expected_labels]);
            }
            host.connection.clear_interceptor();
        };
        assert_eq!(tokio::join!(disk.read(0, BLOCK_SIZE), check_reports).0.unwrap(), image.get_block(0));
        assert_eq!((disk.get_status().stall_reason, host.engine.get_store_error()), (None, None));
        assert_eq!(get_failing_labels(&host), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_swap_that_is_refused_although_its_condition_holds() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    refuse_requests(&host, Method::Put, "heads/", StoreError::PreconditionFailed);
    let check_report = async {
        sleep_seconds(10).await;
        assert!(host.engine.get_store_error().unwrap().contains("If-Match"));
        host.connection.clear_interceptor();
    };
    tokio::join!(host.wake_disk("disk"), check_report);
    assert_eq!(host.engine.get_store_error(), None);
}

#[tokio::test(start_paused = true)]
async fn reports_the_rejection_of_a_cancelled_request_for_a_limited_time() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    refuse_requests(&host, Method::Put, "heads/", create_denial());
    let name = parse_name("disk");
    assert!(tokio::time::timeout(Duration::from_secs(5), host.engine.create_disk(&name, 1 << 30)).await.is_err());
    sleep_seconds(10).await;
    assert!(host.engine.get_store_error().unwrap().contains("AccessDenied"));
    sleep_seconds(30).await;
    assert_eq!(host.engine.get_store_error(), None);
}

#[tokio::test(start_paused = true)]
async fn collection_fails_while_deletes_are_denied_and_leaks_nothing() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 64).await;
    host.delete_disk("disk").await;
    refuse_requests(&host, Method::Delete, "packs/", create_denial());
    let report = tokio::time::timeout(Duration::from_secs(60), host.run_collection(Default::default())).await.unwrap();
    assert_eq!((report.error_count, report.deleted_object_count), (1, 0));
    assert!(report.errors[0].contains("AccessDenied"));
    sleep_seconds(600).await;
    assert!(host.engine.get_deletion_error().unwrap().contains("AccessDenied"));
    assert_eq!(get_failing_labels(&host), ["delete rejected"]);
    assert_eq!((host.get_metric("gc_errors"), host.engine.get_store_error()), (1.0, None));

    host.connection.clear_interceptor();
    host.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(host.engine.get_deletion_error(), None);
}

#[tokio::test(start_paused = true)]
async fn keys_of_an_interrupted_probe_are_deleted() {
    let cluster = Cluster::default();
    for key in [&format!("probes/{:032x}/0", 1), "probes/of/another/application"] {
        cluster.store.set_object(key, Some("0123456789".into()));
    }
    let _host = cluster.start_host().await;
    sleep_seconds(1300).await;
    assert_eq!(cluster.store.list_keys("probes/"), ["probes/of/another/application"]);
}

/// Corrupts the first six responses for each range of an object outside the start-up probe, and for each version of a
/// `Sealing` descriptor and each checkpoint table, three of them equally.
struct CorruptingBackend {
    connection: Arc<Connection>,
    read_counts: Mutex<BTreeMap<(String, u64, u64), usize>>,
}

pub fn create_corrupting_backend(connection: Arc<Connection>) -> Arc<dyn Backend> {
    Arc::new(CorruptingBackend { connection, read_counts: Mutex::default() })
}

#[async_trait]
impl Backend for CorruptingBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let object = self.connection.get(key, range.clone()).await?;
        let descriptor = decode_object::<LogDescriptor>(key, &object.bytes).ok();
        let sealing = descriptor.filter(|descriptor| descriptor.state == LogState::Sealing);
        let range = range.or(sealing.map(|descriptor| 0..descriptor.swap_count));
        let range = range.or(key.contains("/checkpoints/").then_some(0..0));
        let Some(range) = range.filter(|_| !key.starts_with("probes/")) else { return Ok(object) };
        let read_counts = &mut *self.read_counts.lock();
        let read_count = read_counts.entry((key.to_owned(), range.start, range.end)).or_default();
        *read_count += 1;
        let mask = [1, 1, 1, 2, 3, 4].get(*read_count - 1).unwrap_or(&0);
        Ok(Object {
            bytes: object
                .bytes
                .iter()
                .zip(0..)
                .map(|(byte, offset)| if offset < 10 { *byte } else { byte ^ mask })
                .collect(),
            ..object
        })
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.connection.put(key, body, condition).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_responses_for_the_descriptor_evict_no_other_disk() {
    let cluster = Cluster::default();
    let (holder, peer) =
        (cluster.start_host_with_backend(create_corrupting_backend, |_| {}).await, cluster.start_host().await);
    holder.connection.set_latency(2..3);
    let (evicted, other) = (holder.create_awake_disk("evicted").await, holder.create_awake_disk("other").await);
    peer.engine.wake_disk(evicted.name(), WakeMode::Force).await.unwrap();
    sleep_seconds(10).await;
    assert_eq!((evicted.is_fenced(), other.is_fenced()), (true, false));
}

#[tokio::test(start_paused = true)]
async fn equally_corrupted_responses_damage_no_commit_header_record_or_pack_entry() {
    let cluster = Cluster::default();
    let holder =
        cluster.start_configured_host(|config| (config.flush_hedge_count, config.max_record_copies) = (1, 1)).await;
    let mut image = holder.create_filled_disk("disk", 64).await;
    let disk = holder.wake_disk("disk").await;
    image.write_blocks(&disk, 0..8).await;
    disk.flush().await.unwrap();
    holder.process.crash();
    let host = cluster.start_host_with_backend(create_corrupting_backend, |_| {}).await;
    image.assert_equal(&host.engine.wake_disk(disk.name(), WakeMode::Force).await.unwrap()).await;
    sleep_seconds(10).await;
    // A wake would repair a disk that the takeover has declared damaged.
    for key in cluster.store.list_keys("logs/").into_iter().filter(|key| key.ends_with("/descriptor")) {
        let LogDescriptor { state, .. } = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
        assert!(!matches!(&state, LogState::Recovered(outcome) if !outcome.damaged_disks.is_empty()), "{state:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_large_upload_at_its_first_timeout() {
    let cluster = Cluster::default();
    let host =
        cluster.start_configured_host(|config| (config.pack_size, config.inline_limit) = (16 << 20, 1 << 20)).await;
    let disk = host.create_awake_disk("disk").await;
    let uploads = host.hold_requests(Method::Put, "packs/");
    Image::default().write_blocks(&disk, 0..3000).await;
    // The pack has 6 MiB, so its attempts time out after 10 s and 30 s.
    assert!(timeout(Duration::from_secs(15), disk.flush()).await.is_err());
    for _ in 0..5 {
        let reason = disk.get_status().stall_reason;
        assert!(reason.as_ref().is_some_and(|reason| reason.contains("packs/")), "{reason:?}");
        assert_eq!(get_failing_labels(&host), ["put unavailable"]);
        sleep_seconds(1).await;
    }
    uploads.open();
    disk.flush().await.unwrap();
    assert_eq!((disk.get_status().stall_reason, get_failing_labels(&host)), (None, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_no_record_as_damaged_after_corrupted_responses() {
    let cluster = Cluster::default();
    let holder = cluster.start_configured_host(|config| config.checkpoint_interval = Duration::from_secs(3600)).await;
    let disk = holder.create_awake_disk("disk").await;
    Image::default().write_blocks(&disk, 0..8).await;
    disk.flush().await.unwrap();
    let checker = cluster.start_host_with_backend(create_corrupting_backend, |_| {}).await;
    assert_eq!(checker.check_disks().await.problems, [""; 0]);
    assert_eq!(holder.get_metric("checkpoints"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn reports_each_kind_of_request_that_waits_although_the_store_has_not_failed() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    cluster.start_host().await.create_filled_disk("disk", 64).await;
    let gate = host.hold_requests(Method::Get, "packs/");
    let disk = host.wake_disk("disk").await;
    let assert_reported = async |kind: &str, mut request: BoxFuture<'_, Result<(), BlockError>>| {
        assert!(timeout(Duration::from_millis(900), &mut request).await.is_err(), "the {kind} did not wait");
        assert_eq!(disk.get_status().stall_reason, None);
        assert!(timeout(Duration::from_millis(200), &mut request).await.is_err(), "the {kind} did not wait");
        assert_eq!(disk.get_status().stall_reason, Some(format!("a {kind} has waited for 1 s")));
        drop(request);
        assert_eq!(disk.get_status().stall_reason, None);
    };
    assert_reported("read", disk.read(0, BLOCK_SIZE).map_ok(drop).boxed()).await;
    assert_reported("write", disk.write(0, vec![1; 512].into())).await;
    assert_reported("write", disk.write_zeroes(0, 512)).await;
    gate.open();
    disk.write(0, vec![1; BLOCK_SIZE].into()).await.unwrap();
    let _gate = host.hold_requests(Method::Put, "logs/");
    assert_reported("flush", disk.flush()).await;
}
