//! Scripts of store faults, and the steps that several tests share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig, WakeMode};
use wakedisk_format::{LogDescriptor, decode_object, keys};
use wakedisk_test_support::{Fault, LogServers, Method, Request, TestLogServer};

use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};

/// The blocks that fill one pack, whose upload therefore starts without a flush.
pub const FULL_PACK: std::ops::Range<u64> = 256..512;
/// Shorter than a request's timeout.
pub const RESPONSE_DELAY: Duration = Duration::from_secs(3);

pub type Matcher = fn(&Request<'_>) -> bool;

pub const ANY_REQUEST: Matcher = |_| true;
pub const DELETE: Matcher = |request| request.method == Method::Delete;
pub const HEAD_GET: Matcher = |request| request.method == Method::Get && request.key.starts_with("heads/");
pub const HEAD_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("heads/");
pub const PACK_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("packs/");
pub const LOG_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("logs/");
pub const DESCRIPTOR_PUT: Matcher = |request| LOG_PUT(request) && request.key.ends_with("descriptor");
pub const DESCRIPTOR_GET: Matcher = |request| request.method == Method::Get && request.key.ends_with("descriptor");
pub const SLOT_PUT: Matcher = |request| LOG_PUT(request) && !DESCRIPTOR_PUT(request);

type Step = Box<dyn FnMut(&Request<'_>) -> Option<Fault> + Send>;

/// Replaces the host's script. The first of `steps` that returns a fault decides each request.
pub fn set_script<const N: usize>(host: &Host, mut steps: [Step; N]) {
    host.connection.set_interceptor(move |request| steps.iter_mut().find_map(|step| step(request)));
}

pub fn lose_requests(matcher: Matcher) -> Step {
    Box::new(move |request| matcher(request).then_some(Fault::LoseRequest))
}

/// Applies `fault` to the first matching request, and marks `gate` as reached.
pub fn inject_once(matcher: Matcher, fault: Fault, gate: &Gate) -> Step {
    let (mut fault, gate) = (Some(fault), gate.clone());
    Box::new(move |request| fault.take_if(|_| matcher(request)).inspect(|_| gate.mark_reached()))
}

/// Holds all matching requests but the first `skip_count`.
pub fn hold_after(matcher: Matcher, skip_count: usize, gate: &Gate) -> Step {
    let (mut request_count, gate) = (0, gate.clone());
    Box::new(move |request| {
        request_count += usize::from(matcher(request));
        (matcher(request) && request_count > skip_count).then(|| gate.hold_request())
    })
}

/// Holds the first matching request and its retries.
pub fn hold_first_key(matcher: Matcher, gate: &Gate) -> Step {
    let (mut held_key, gate) = (None, gate.clone());
    Box::new(move |request| {
        let is_held = matcher(request) && held_key.get_or_insert_with(|| request.key.to_owned()) == request.key;
        is_held.then(|| gate.hold_request())
    })
}

/// Runs `operation`, and crashes `host` after `put_count` PUTs of heads and pins. Returns false if `operation` ended first.
pub async fn crash_after_puts(host: &Host, put_count: usize, operation: impl Future) -> bool {
    let gate = Gate::default();
    let is_counted: Matcher = |request| {
        request.method == Method::Put
            && (keys::parse_head_key(request.key).is_some() || request.key.starts_with("pins/"))
    };
    set_script(host, [hold_after(is_counted, put_count, &gate)]);
    let is_interrupted = tokio::select! {
        biased;
        _ = operation => false,
        () = gate.wait_until_reached() => true,
    };
    host.process.crash();
    is_interrupted
}

/// Returns a cluster whose bucket an earlier release has used.
pub fn create_unfinalized_cluster() -> Cluster {
    let cluster = Cluster::default();
    cluster.store.set_object("logs/ignored", Some("ignored".into()));
    cluster
}

/// Returns a cluster with the format of release 0.5.0, whose hosts can start at any time.
pub fn create_format_5_cluster() -> Cluster {
    let (cluster, key) = (Cluster::default(), keys::BUCKET_FORMAT_KEY);
    let format = wakedisk_format::BucketFormat { is_finalized: true, is_format_6: false };
    cluster.store.set_object(key, Some(wakedisk_format::encode_object(key, &format)));
    cluster
}

/// Starts a host with a fast store, which takes over, collects and checkpoints only on request.
pub async fn start_passive_host(cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.gc.is_enabled = false;
        config.gc.reattach_timeout = Duration::from_secs(3600);
        config.failure_timeout = Duration::from_secs(3600);
        config.checkpoint_interval = Duration::from_secs(3600);
        configure(config);
        // The write that fills a pack starts its upload, which scripts rely on.
        config.inline_limit = config.inline_limit.min(config.pack_size - 1);
    };
    let host = cluster.start_configured_host(configure).await;
    host.connection.set_latency(2..3);
    host
}

/// A holder with the awake disks `disk` and `other`, and a peer.
pub struct Scenario {
    pub cluster: Cluster,
    pub holder: Host,
    pub peer: Host,
    pub disk: Arc<Disk>,
    pub other_disk: Arc<Disk>,
    /// Every completed write to `disk`.
    pub image: Image,
    /// Of the holder's first log.
    pub descriptor_key: String,
}

impl Scenario {
    pub async fn start() -> Self {
        Self::start_configured(|_| {}).await
    }

    pub async fn start_configured(configure_holder: impl FnOnce(&mut EngineConfig)) -> Self {
        Self::start_in_cluster(Cluster::default(), configure_holder).await
    }

    /// The holder uses all of `log_servers`.
    pub async fn start_with_servers(log_servers: LogServers) -> Self {
        let urls = log_servers.list_urls();
        let cluster = Cluster { log_servers: Some(log_servers), ..Cluster::default() };
        Self::start_in_cluster(cluster, |config| config.log_servers = urls).await
    }

    pub async fn start_in_cluster(cluster: Cluster, configure_holder: impl FnOnce(&mut EngineConfig)) -> Self {
        let holder = start_passive_host(&cluster, configure_holder).await;
        let log_id = keys::parse_log_marker_key(&cluster.store.list_keys(keys::LOG_MARKERS_PREFIX)[0]).unwrap();
        let descriptor_key = keys::format_descriptor_key(log_id);
        let peer = start_passive_host(&cluster, |_| {}).await;
        let (disk, other_disk) = (holder.create_awake_disk("disk").await, holder.create_awake_disk("other").await);
        Self { cluster, holder, peer, disk, other_disk, image: Image::default(), descriptor_key }
    }

    pub async fn start_host(&self) -> Host {
        start_passive_host(&self.cluster, |_| {}).await
    }

    pub fn get_descriptor_bytes(&self) -> bytes::Bytes {
        self.cluster.store.get_object(&self.descriptor_key).unwrap()
    }

    pub fn get_descriptor(&self) -> LogDescriptor {
        decode_object(&self.descriptor_key, &self.get_descriptor_bytes()).unwrap()
    }

    pub fn get_server(&self, index: usize) -> &TestLogServer {
        &self.cluster.log_servers.as_ref().unwrap().0[index]
    }

    pub async fn write_blocks(&mut self, blocks: impl IntoIterator<Item = u64>) {
        self.image.write_blocks(&self.disk, blocks).await;
    }

    pub async fn write_and_flush(&mut self, blocks: impl IntoIterator<Item = u64>) {
        self.write_blocks(blocks).await;
        assert!(try_flush(&self.disk).await, "the flush was not acknowledged");
    }

    /// Starts a checkpoint of every completed write to `disk`, by growing the disk.
    pub fn start_checkpoint(&self) -> impl Future<Output = bool> + use<> {
        let (engine, size) = (self.holder.engine.clone(), 2 * self.disk.size());
        let result = self.holder.process.run(async move { engine.resize_disk(&parse_name("disk"), size).await });
        async { result.await.unwrap().is_ok() }
    }

    /// Recovers the holder's log on the peer, without evicting `disk`.
    pub async fn recover_log(&self) {
        start_forced_wake(&self.peer, "other").await;
    }

    /// Leaves the holder's descriptor `Sealing`, with no lane sealed and `other` evicted.
    pub async fn begin_sealing(&self) {
        let (recoverer, seals) = (self.start_host().await, Gate::default());
        set_script(&recoverer, [hold_after(SLOT_PUT, 0, &seals)]);
        drop(start_forced_wake(&recoverer, "other"));
        seals.wait_until_reached().await;
        recoverer.process.crash();
    }

    /// Crashes the holder, and asserts that `disk` has the content `image`.
    pub async fn assert_durable(&self) {
        self.holder.process.crash();
        self.cluster.assert_content("disk", &self.image).await;
    }
}

pub fn start_forced_wake(host: &Host, name: &str) -> impl Future<Output = Arc<Disk>> + use<> {
    let (engine, name) = (host.engine.clone(), parse_name(name));
    let result = host.process.run(async move { engine.wake_disk(&name, WakeMode::Force).await });
    async { timeout(Duration::from_secs(600), result).await.expect("the wake stalled").unwrap().unwrap() }
}

/// Returns whether a flush succeeds within 10 simulated seconds.
pub async fn try_flush(disk: &Disk) -> bool {
    matches!(timeout(Duration::from_secs(10), disk.flush()).await, Ok(Ok(())))
}

/// Returns whether a read succeeds within 10 simulated seconds.
pub async fn try_read(disk: &Disk) -> bool {
    matches!(timeout(Duration::from_secs(10), disk.read(0, 512)).await, Ok(Ok(_)))
}

/// Asserts that neither a read nor a flush that starts now succeeds.
pub async fn assert_no_answer(disk: &Disk) {
    assert_eq!(tokio::join!(try_read(disk), try_flush(disk)), (false, false), "(is_read, is_flushed)");
}

/// Opens `gate`, and lets the held requests and their consequences finish.
pub async fn release_requests(gate: &Gate) {
    gate.open();
    sleep_seconds(5).await;
}

pub async fn assert_fenced(disk: &Disk) {
    assert!(!try_flush(disk).await, "the previous holder's flush was acknowledged");
    assert!(disk.is_fenced(), "the previous holder's disk is not fenced");
}

/// The private fields of a `MovedHead`.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct MovedHeadFields {
    name: String,
    incarnation: u32,
    etag: String,
    pub object: Vec<u8>,
    keys: Vec<(String, usize, Vec<u8>)>,
    journal: Option<(u128, u64)>,
}
