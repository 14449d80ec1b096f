//! Running hosts whose main bucket is replaced by a copy with the same content, and other modification times.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_sim::Connection;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};

use super::*;
use crate::fixture::Image;

const ORIGINAL_TIME: u64 = 1;
const COPY_TIME: u64 = 2;

/// Reports `time` as the modification time of every object.
struct TimedBackend {
    connection: Arc<Connection>,
    time: Arc<AtomicU64>,
}

#[async_trait]
impl Backend for TimedBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn get_modification_time(&self, key: &str) -> Result<Option<u64>, StoreError> {
        self.connection.get(key, None).await.map(|_| Some(self.time.load(Relaxed)))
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

/// Returns the host, and the modification time that it sees.
async fn start_timed_host(cluster: &Cluster, time: u64, has_log_stores: bool) -> (Host, Arc<AtomicU64>) {
    let time = Arc::new(AtomicU64::new(time));
    let wrap_connection = |connection| Arc::new(TimedBackend { connection, time: time.clone() }) as Arc<dyn Backend>;
    let host = cluster.start_host_with_backend(wrap_connection, |config| {
        config.log_stores = if has_log_stores { Zones::list_addresses() } else { Vec::new() };
        config.checkpoint_interval = Duration::from_secs(3600);
    });
    let host = host.await;
    host.connection.set_latency(2..3);
    sleep_seconds(5).await;
    (host, time)
}

/// Creates `disk`, and returns its content with the keys of its commits in zone 0.
async fn flush_disk(cluster: &Cluster, host: &Host) -> (Image, Vec<String>) {
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    for block in 0..30 {
        image.write_blocks(&disk, [block]).await;
        disk.flush().await.unwrap();
    }
    let slots = cluster.zones.0[0].list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    let slots = Vec::from_iter(slots);
    assert_eq!(slots.len(), 30);
    (image, slots)
}

/// Asserts that each zone has all of `slots` if `time` is that of the copy, and otherwise none.
fn assert_kept_only_in_copy(cluster: &Cluster, slots: &[String], time: u64) {
    let counts = cluster.zones.0.each_ref().map(|zone| slots.iter().filter_map(|key| zone.get_object(key)).count());
    assert_eq!(counts, [if time == COPY_TIME { slots.len() } else { 0 }; 3], "time={time}");
}

#[tokio::test(start_paused = true)]
async fn host_on_a_current_copy_deletes_no_record() {
    for (new_time, is_stopped) in [(ORIGINAL_TIME, false), (ORIGINAL_TIME, true), (COPY_TIME, false), (COPY_TIME, true)]
    {
        let cluster = Cluster::default();
        let (host, time) = start_timed_host(&cluster, ORIGINAL_TIME, true).await;
        let (image, slots) = flush_disk(&cluster, &host).await;
        let original = Cluster { store: cluster.store.copy(), zones: cluster.zones.clone(), ..Cluster::default() };
        time.store(new_time, Relaxed);
        // Heartbeats and checkpoints succeed for 20 s before any read of the marker does.
        let marker_reads = Gate::default();
        let is_marker_read: Matcher = |request| request.method == Method::Get && request.key.starts_with("hosts/");
        set_script(&host, [hold_after(is_marker_read, 0, &marker_reads)]);
        host.sleep_disk("disk").await;
        let release_reads = async {
            sleep_seconds(20).await;
            marker_reads.open();
        };
        let stop_host = async { is_stopped && host.engine.shut_down().await.is_ok() };
        assert_eq!(tokio::join!(stop_host, release_reads).0, is_stopped);
        sleep_seconds(120).await;
        assert_kept_only_in_copy(&cluster, &slots, new_time);
        if new_time == COPY_TIME {
            original.host_count.store(100, Relaxed);
            original.assert_content("disk", &image).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn guest_continues_in_a_new_log_on_a_current_copy() {
    let cluster = Cluster::default();
    let (host, time) = start_timed_host(&cluster, ORIGINAL_TIME, true).await;
    let (mut image, slots) = flush_disk(&cluster, &host).await;
    let disk = host.engine.get_open_disks().pop().unwrap();
    time.store(COPY_TIME, Relaxed);
    sleep_seconds(120).await;
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    assert_eq!(host.get_metric("sealed_logs"), 1.0);
    assert_kept_only_in_copy(&cluster, &slots, COPY_TIME);
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn watcher_that_starts_on_a_current_copy_is_no_witness() {
    for watcher_time in [ORIGINAL_TIME, COPY_TIME] {
        let cluster = Cluster::default();
        // The holder does not notice the copy.
        let (holder, _) = start_timed_host(&cluster, ORIGINAL_TIME, true).await;
        let (_, slots) = flush_disk(&cluster, &holder).await;
        let (watcher, _) = start_timed_host(&cluster, watcher_time, false).await;
        holder.process.crash();
        start_forced_wake(&watcher, "disk").await;
        sleep_seconds(120).await;
        assert_kept_only_in_copy(&cluster, &slots, watcher_time);
    }
}

#[tokio::test(start_paused = true)]
async fn witness_that_is_moved_to_a_current_copy_deletes_no_record() {
    for new_time in [ORIGINAL_TIME, COPY_TIME] {
        let cluster = Cluster::default();
        let (holder, _) = start_timed_host(&cluster, ORIGINAL_TIME, true).await;
        let (watcher, time) = start_timed_host(&cluster, ORIGINAL_TIME, false).await;
        let (_, slots) = flush_disk(&cluster, &holder).await;
        holder.process.crash();
        time.store(new_time, Relaxed);
        start_forced_wake(&watcher, "disk").await;
        sleep_seconds(120).await;
        assert_kept_only_in_copy(&cluster, &slots, new_time);
    }
}
