//! The engine on stores that limit the writes to each key, or whose listings and reads disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_block::BlockDevice;
use wakedisk_engine::WakeMode;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name};

const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// Shared by all hosts, as a store's limit is.
#[derive(Default)]
struct KeyWriteLimit {
    write_times: Mutex<BTreeMap<String, Instant>>,
    refusal_count: AtomicU64,
}

struct KeyLimitedBackend {
    connection: Arc<Connection>,
    limit: Arc<KeyWriteLimit>,
}

#[async_trait]
impl Backend for KeyLimitedBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        if self.limit.write_times.lock().get(key).is_some_and(|time| time.elapsed() < KEY_WRITE_INTERVAL) {
            self.limit.refusal_count.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(20)).await;
            return Err(StoreError::Throttled);
        }
        let etag = self.connection.put(key, body, condition).await?;
        self.limit.write_times.lock().insert(key.to_owned(), Instant::now());
        Ok(etag)
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

async fn start_limited_host(cluster: &Cluster, limit: &Arc<KeyWriteLimit>) -> Host {
    let wrap_connection = |connection| Arc::new(KeyLimitedBackend { connection, limit: limit.clone() }) as _;
    cluster.start_host_with_backend(wrap_connection, |config| config.gc.is_enabled = false).await
}

#[tokio::test(start_paused = true)]
async fn heartbeats_keep_to_the_write_limit_of_their_key_and_leave_time_for_a_seal() {
    let (cluster, limit, mut image) = (Cluster::default(), Arc::default(), Image::default());
    let (holder, peer) = (start_limited_host(&cluster, &limit).await, start_limited_host(&cluster, &limit).await);
    let disk = holder.create_awake_disk("disk").await;
    image.write_blocks(&disk, 0..4).await;
    disk.flush().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    limit.refusal_count.store(0, Relaxed);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(limit.refusal_count.load(Relaxed), 0);

    // The holder's heartbeats continue, and the peer cannot ask it to release the disk.
    let name = parse_name("disk");
    let wake = tokio::time::timeout(Duration::from_secs(60), peer.engine.wake_disk(&name, WakeMode::Force));
    image.assert_equal(&wake.await.expect("the takeover stalled").unwrap()).await;
}

/// Answers every GET of a key that `is_hidden` selects with "no such key", while listings have it.
fn hide_from_reads(host: &Host, is_hidden: impl Fn(&str) -> bool + Send + Sync + 'static) {
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Get && is_hidden(request.key)).then_some(Fault::Refuse(StoreError::NotFound))
    });
}

#[tokio::test(start_paused = true)]
async fn listed_head_that_reads_lack_is_blamed_on_the_store() {
    let cluster = Cluster::default();
    cluster.start_host().await.engine.create_disk(&parse_name("disk"), DISK_SIZE).await.unwrap();
    let host = cluster.start_host().await;
    hide_from_reads(&host, |key| key.starts_with("heads/"));
    let error = host.engine.wake_disk(&parse_name("disk"), WakeMode::Normal).await.err().unwrap();
    assert!(error.is_store_inconsistent() && error.to_string().contains("mc admin heal"), "error={error}");
    host.connection.clear_interceptor();
    host.wake_disk("disk").await;
}

#[tokio::test(start_paused = true)]
async fn listed_commit_that_reads_lack_is_blamed_on_the_store() {
    let (cluster, mut image) = (Cluster::default(), Image::default());
    let holder = cluster.start_host().await;
    let disk = holder.create_awake_disk("disk").await;
    image.write_blocks(&disk, 0..4).await;
    disk.flush().await.unwrap();
    holder.process.crash();
    let peer = cluster.start_host().await;
    let mut commit_keys = cluster.store.list_keys("logs/");
    commit_keys.retain(|key| wakedisk_format::keys::parse_slot_key(key).is_some());
    hide_from_reads(&peer, move |key| commit_keys.iter().any(|commit_key| commit_key == key));
    let error = peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.err().unwrap();
    assert!(error.is_store_inconsistent(), "error={error}");
    peer.connection.clear_interceptor();
    cluster.assert_content("disk", &image).await;
}

/// Until their next PUT, only listings, conditions and copies find the objects with `hidden_keys`.
struct HiddenVersionBackend {
    connection: Arc<Connection>,
    hidden_keys: Mutex<BTreeSet<String>>,
}

#[async_trait]
impl Backend for HiddenVersionBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let object = self.connection.get(key, range).await?;
        if self.hidden_keys.lock().contains(key) { Err(StoreError::NotFound) } else { Ok(object) }
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, mut condition: PutCondition) -> Result<ETag, StoreError> {
        if self.hidden_keys.lock().contains(key) {
            let current = self.connection.get(key, None).await?;
            if condition == PutCondition::Matches(compute_md5_etag(&current.bytes)) {
                condition = PutCondition::Matches(current.etag);
            }
        }
        self.connection.put(key, body, condition).await.inspect(|_| _ = self.hidden_keys.lock().remove(key))
    }

    async fn copy(&self, source_key: &str, key: &str) -> Result<(), StoreError> {
        let body = self.connection.get(source_key, None).await?.bytes;
        self.connection.put(key, vec![body], PutCondition::None).await.map(drop)
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

async fn start_host_with_hidden_keys(cluster: &Cluster, keys: Vec<String>) -> Host {
    let hidden_keys = Mutex::new(BTreeSet::from_iter(keys));
    let wrap_connection = |connection| Arc::new(HiddenVersionBackend { connection, hidden_keys }) as _;
    cluster.start_host_with_backend(wrap_connection, |_| {}).await
}

#[tokio::test(start_paused = true)]
async fn partial_head_is_completed_by_the_next_request_for_its_name() {
    for is_creation_repeated in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let id = cluster.start_host().await.engine.create_disk(&name, DISK_SIZE).await.unwrap().disk.id;
        let host = start_host_with_hidden_keys(&cluster, cluster.store.list_keys("heads/")).await;
        if is_creation_repeated {
            let creation = tokio::time::timeout(Duration::from_secs(60), host.engine.create_disk(&name, DISK_SIZE));
            assert_eq!(creation.await.expect("the creation stalled").unwrap().disk.id, id);
        }
        host.wake_disk("disk").await;
        assert_eq!(host.engine.get_disk_info(&name).await.unwrap().id, id);
        assert_eq!(cluster.count_objects("probes/"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn partial_commit_is_completed_by_the_takeover() {
    let (cluster, mut image) = (Cluster::default(), Image::default());
    let holder = cluster.start_host().await;
    let disk = holder.create_awake_disk("disk").await;
    image.write_blocks(&disk, 0..4).await;
    disk.flush().await.unwrap();
    holder.process.crash();
    let mut commit_keys = cluster.store.list_keys("logs/");
    commit_keys.retain(|key| wakedisk_format::keys::parse_slot_key(key).is_some());
    let (peer, name) = (start_host_with_hidden_keys(&cluster, commit_keys).await, parse_name("disk"));
    let wake = tokio::time::timeout(Duration::from_secs(60), peer.engine.wake_disk(&name, WakeMode::Force));
    image.assert_equal(&wake.await.expect("the takeover stalled").unwrap()).await;
}

/// Has MD5s as ETags. Until the next PUT of the key of `old_version`, every other GET of it returns that version.
struct PartialVersionBackend {
    connection: Arc<Connection>,
    old_version: Arc<Mutex<Option<(String, Bytes)>>>,
    read_count: AtomicU64,
}

fn compute_md5_etag(bytes: &[u8]) -> ETag {
    ETag(format!("{:x}", md5::compute(bytes)))
}

#[async_trait]
impl Backend for PartialVersionBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let object = self.connection.get(key, range).await?;
        if !key.starts_with("heads/") {
            return Ok(object);
        }
        let old_version = self.old_version.lock().clone().filter(|(old_key, _)| old_key == key);
        let old_version = old_version.filter(|_| self.read_count.fetch_add(1, Relaxed) % 2 == 1);
        let bytes = old_version.map_or(object.bytes, |(_, bytes)| bytes);
        Ok(Object { etag: compute_md5_etag(&bytes), bytes })
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let (PutCondition::Matches(etag), true) = (&condition, key.starts_with("heads/")) else {
            return self.connection.put(key, body, condition).await;
        };
        let (current, new_etag) = (self.connection.get(key, None).await?, compute_md5_etag(&body.concat()));
        if compute_md5_etag(&current.bytes) != *etag {
            return Err(StoreError::PreconditionFailed);
        }
        self.connection.put(key, body, PutCondition::Matches(current.etag)).await?;
        self.old_version.lock().take_if(|(old_key, _)| old_key == key);
        Ok(new_etag)
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_request_completes_the_partial_swap_that_it_reports() {
    let (cluster, key, [name, snapshot]) =
        (Cluster::default(), "heads/disk/00000000", ["disk", "base"].map(parse_name));
    let crashed_host = cluster.start_host().await;
    crashed_host.create_filled_disk("disk", 1).await;
    let old_version = Arc::new(Mutex::new(Some((key.to_owned(), cluster.store.get_object(key).unwrap()))));
    crashed_host.create_snapshot("disk", "base").await;
    crashed_host.process.crash();
    let wrap_connection =
        |connection| Arc::new(PartialVersionBackend { connection, old_version, read_count: 0.into() }) as _;
    let host = cluster.start_host_with_backend(wrap_connection, |config| config.read_hedge_count = 1).await;
    let result = host.engine.create_snapshot(&name, &snapshot).await;
    assert!(matches!(result, Err(wakedisk_engine::EngineError::AlreadyExists(_))), "{result:?}");
    for _ in 0..2 {
        assert_eq!(host.engine.list_snapshots(&name).await.unwrap().len(), 1);
    }
}
