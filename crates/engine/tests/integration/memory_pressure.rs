//! Guests' writes while checkpoints get few PUTs, or reservations take memory. All times are simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::sleep;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{Disk, EngineConfig};
use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, LogServerOptions, LogServers, Method};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, sleep_seconds};
use crate::loaded_fleet::{Conditions, LoadedFleet};

const WRITE_INTERVAL: Duration = Duration::from_millis(500);

/// A host with log servers, whose guests each write one block and flush it after every `WRITE_INTERVAL`.
struct BusyHost {
    fleet: LoadedFleet,
    host: Host,
    write_count: Arc<AtomicU64>,
}

async fn write_blocks(disk: Arc<Disk>, seed: u64, random_byte_count: usize, write_count: Arc<AtomicU64>) {
    let mut random = SmallRng::seed_from_u64(seed);
    sleep(WRITE_INTERVAL * random.random_range(0..100) / 100).await;
    for block in 0.. {
        let mut data = vec![0; BLOCK_SIZE];
        random.fill_bytes(&mut data[..random_byte_count]);
        disk.write(block * BLOCK_BYTES, data.into()).await.unwrap();
        disk.flush().await.unwrap();
        write_count.fetch_add(1, Relaxed);
        sleep(WRITE_INTERVAL).await;
    }
}

impl BusyHost {
    async fn start(disk_count: u64, random_byte_count: usize, configure: impl FnOnce(&mut EngineConfig)) -> Self {
        let (mut fleet, log_servers) =
            (LoadedFleet::new(), LogServers::with_options(3, 0, LogServerOptions::default()));
        let urls = log_servers.list_urls();
        fleet.cluster.log_servers = Some(log_servers);
        let configure = |config: &mut EngineConfig| {
            (config.log_servers, config.gc.is_enabled) = (urls, false);
            configure(config);
        };
        let ((host, _), write_count) = (fleet.start_host(0, configure).await, Arc::<AtomicU64>::default());
        let start_guest = async |index| {
            let disk = host.create_awake_disk(&format!("disk-{index}")).await;
            tokio::spawn(write_blocks(disk, index, random_byte_count, write_count.clone()));
        };
        join_all((0..disk_count).map(start_guest)).await;
        Self { fleet, host, write_count }
    }

    /// Returns the guests' writes, those that waited for memory, and the checkpoints.
    async fn measure_counts(&self, write_rate: Option<f64>, seconds: u64) -> [f64; 3] {
        let get_counts = || {
            let [delayed_count, checkpoint_count] =
                ["memory_delayed_writes", "checkpoints"].map(|name| self.host.get_metric(name));
            [self.write_count.load(Relaxed) as f64, delayed_count, checkpoint_count]
        };
        self.fleet.set_conditions(Conditions { write_rate, ..Conditions::default() });
        let previous_counts = get_counts();
        sleep_seconds(seconds).await;
        let counts = get_counts();
        std::array::from_fn(|index| counts[index] - previous_counts[index])
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_waits_for_memory_while_checkpoints_get_few_puts() {
    // The guests write the limit in 10 s.
    let busy = BusyHost::start(100, BLOCK_SIZE / 16, |config| config.memory_limit = 8 << 20).await;
    busy.measure_counts(None, 40).await;
    for write_rate in [Some(3.0), None] {
        let [_, delayed_count, ..] = busy.measure_counts(write_rate, 20).await;
        assert_eq!(delayed_count, 0.0, "write_rate={write_rate:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn incompressible_writes_recover_from_full_memory_on_a_store_that_carried_them_before() {
    const WRITE_RATE: Option<f64> = Some(80.0);
    let busy = BusyHost::start(300, BLOCK_SIZE, |config| config.memory_limit = 9 << 20).await;
    busy.measure_counts(None, 20).await;
    let [previous_write_count, delayed_count, previous_checkpoint_count] = busy.measure_counts(WRITE_RATE, 10).await;
    assert_eq!(delayed_count, 0.0);
    let [write_count, delayed_count, checkpoint_count] = busy.measure_counts(Some(30.0), 20).await;
    assert!(delayed_count > 0.0, "the memory has not filled");
    busy.measure_counts(WRITE_RATE, 10).await;
    let [final_write_count, delayed_count, ..] = busy.measure_counts(WRITE_RATE, 10).await;
    assert!(delayed_count == 0.0 && final_write_count > 0.95 * previous_write_count, "delayed_count={delayed_count}");
    let writes_per_checkpoint = [previous_write_count / previous_checkpoint_count, write_count / checkpoint_count];
    assert!(
        writes_per_checkpoint[1] > 0.8 * writes_per_checkpoint[0],
        "writes_per_checkpoint={writes_per_checkpoint:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn overfull_log_drains_although_a_checkpoint_that_it_waits_for_has_many_packs() {
    const LOG_SIZE_TARGET: u32 = 12 << 20;
    const WRITE_RATE: Option<f64> = Some(50.0);
    let configure = |config: &mut EngineConfig| {
        (config.log_size_target, config.pack_size) = (LOG_SIZE_TARGET.into(), 256 << 10);
    };
    let busy = BusyHost::start(200, BLOCK_SIZE / 2, configure).await;
    let disk = busy.host.create_awake_disk("large").await;
    tokio::spawn(async move {
        for first_block in (0..).step_by(16) {
            Image::default().write_blocks(&disk, first_block..first_block + 16).await;
            disk.flush().await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    });
    busy.measure_counts(WRITE_RATE, 20).await;
    let get_size_factor = || busy.host.get_metric("log_bytes") / f64::from(LOG_SIZE_TARGET);
    busy.measure_counts(Some(5.0), 25).await;
    assert!(get_size_factor() > 3.0, "the log is not overfull: size_factor={}", get_size_factor());
    busy.measure_counts(WRITE_RATE, 35).await;
    assert!(get_size_factor() < 3.0, "size_factor={}", get_size_factor());
}

#[tokio::test(start_paused = true)]
async fn overfull_log_that_waits_for_one_disk_does_not_keep_the_store_at_its_limit() {
    const LOG_SIZE_TARGET: u32 = 10 << 20;
    const WRITE_RATE: f64 = 100.0;
    let busy = BusyHost::start(300, BLOCK_SIZE / 2, |config| config.log_size_target = LOG_SIZE_TARGET.into()).await;
    let prefix = keys::format_packs_prefix(busy.host.engine.get_open_disks()[0].id());
    let _gate = busy.host.hold_requests(Method::Put, prefix);
    busy.measure_counts(Some(10.0), 26).await;
    assert!(busy.host.get_metric("log_bytes") > 3.0 * f64::from(LOG_SIZE_TARGET), "the log is not overfull");
    busy.measure_counts(Some(WRITE_RATE), 3).await;
    let [.., checkpoint_count] = busy.measure_counts(Some(WRITE_RATE), 4).await;
    assert!(checkpoint_count < 0.8 * 4.0 * WRITE_RATE, "checkpoint_count={checkpoint_count}");
}

#[tokio::test(start_paused = true)]
async fn disks_whose_packs_are_refused_do_not_stall_the_others() {
    let busy = BusyHost::start(200, BLOCK_SIZE, |config| config.memory_limit = 6 << 20).await;
    let [previous_write_count, ..] = busy.measure_counts(None, 10).await;
    let disks = busy.host.engine.get_open_disks();
    let prefixes = Vec::from_iter(disks.iter().step_by(4).map(|disk| keys::format_packs_prefix(disk.id())));
    busy.host.connection.set_interceptor(move |request| {
        prefixes.iter().any(|prefix| request.key.starts_with(prefix)).then_some(Fault::Refuse(StoreError::Throttled))
    });
    busy.measure_counts(None, 20).await;
    let [write_count, ..] = busy.measure_counts(None, 10).await;
    assert!(write_count > 0.4 * previous_write_count, "write_count={write_count} previously={previous_write_count}");
}

#[tokio::test(start_paused = true)]
async fn due_checkpoints_yield_to_a_throttling_store_for_a_bounded_time_and_catch_up_without_a_burst() {
    const DISK_COUNT: u32 = 200;
    let busy = BusyHost::start(DISK_COUNT.into(), 64, |_| {}).await;
    busy.measure_counts(None, 60).await;
    let [.., steady_count] = busy.measure_counts(None, 10).await;
    let throttle_store = async |seconds| {
        let previous_count = busy.host.get_metric("checkpoints");
        busy.fleet.set_conditions(Conditions { throttled_fraction: 0.5, ..Conditions::default() });
        sleep_seconds(seconds).await;
        busy.host.get_metric("checkpoints") - previous_count
    };
    throttle_store(10).await;
    let checkpoint_count = throttle_store(15).await;
    assert!(checkpoint_count < steady_count / 4.0, "checkpoint_count={checkpoint_count} steady_count={steady_count}");
    let checkpoint_count = throttle_store(60).await;
    assert!(checkpoint_count >= DISK_COUNT.into(), "checkpoint_count={checkpoint_count}");
    for _ in 0..13 {
        let [.., checkpoint_count] = busy.measure_counts(None, 10).await;
        assert!(
            checkpoint_count < 1.5 * steady_count,
            "checkpoint_count={checkpoint_count} steady_count={steady_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn compressed_blocks_survive_overwrites_trims_and_checkpoints() {
    const BLOCK_COUNT: u64 = 256;
    for cache_capacity in [0, 16 << 20] {
        let cluster = Cluster::with_cache(cache_capacity);
        let host = cluster.start_configured_host(|config| config.memory_limit = 4 << 20).await;
        let create_disk = async |index| (host.create_awake_disk(&format!("disk-{index}")).await, Image::default());
        let (mut disks, mut random) = (join_all((0..5).map(create_disk)).await, SmallRng::seed_from_u64(0));
        for step in 0..1500 {
            let (disk, image) = &mut disks[step % 5];
            let first_block = random.random_range(0..BLOCK_COUNT - 24);
            let blocks = first_block..first_block + random.random_range(1..24);
            match random.random_range(0..8) {
                0 => image.trim_blocks(disk, blocks).await,
                1 => image.write_blocks(disk, blocks.step_by(3)).await,
                _ => image.write_blocks(disk, blocks).await,
            }
            disk.flush().await.unwrap();
            image.assert_equal(disk).await;
            let data = disk.read(first_block * BLOCK_BYTES, BLOCK_SIZE).await.unwrap();
            assert!(data == image.get_block(first_block), "step={step}");
        }
        assert!(host.get_metric("memory_compressed_bytes") > f64::from(16 << 20));
        sleep_seconds(60).await;
        assert_eq!(host.get_metric("dirty_bytes"), 0.0);
        let requests = host.record_requests();
        join_all(disks.iter().map(|(disk, image)| image.assert_equal(disk))).await;
        let has_read_packs =
            requests.lock().iter().any(|(method, key)| *method == Method::Get && key.starts_with("packs/"));
        assert_eq!(has_read_packs, cache_capacity == 0);
        host.process.crash();
        join_all(disks.iter().map(|(disk, image)| cluster.assert_content(disk.name().as_str(), image))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_writes_stay_within_the_limit_and_leave_a_share_to_light_disks() {
    const MEMORY_LIMIT: u32 = 32 << 20;
    const WRITE_SIZE: usize = 1 << 20;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.memory_limit = MEMORY_LIMIT.into()).await;
    let light_disk = host.create_awake_disk("light").await;
    let bulk_disks = join_all((0..48).map(async |index| host.create_awake_disk(&format!("bulk-{index}")).await)).await;
    // The uploads complete one after another, as on a full link.
    let mut idle_at = tokio::time::Instant::now();
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("packs/")).then(|| {
            idle_at = idle_at.max(tokio::time::Instant::now()) + Duration::from_millis(100);
            Fault::DelayRequest(idle_at - tokio::time::Instant::now())
        })
    });
    let writers = Vec::from_iter(bulk_disks.into_iter().map(|disk| {
        tokio::spawn(async move {
            for index in 0..3 {
                disk.write((index * WRITE_SIZE) as u64, vec![1; WRITE_SIZE].into()).await.unwrap();
            }
        })
    }));
    let start = tokio::time::Instant::now();
    while !writers.iter().all(tokio::task::JoinHandle::is_finished) {
        sleep(Duration::from_millis(20)).await;
        let write = light_disk.write(0, vec![1; 16 * BLOCK_SIZE].into());
        assert!(futures::FutureExt::now_or_never(write).is_some(), "the light disk waits after {:?}", start.elapsed());
        assert!(host.get_metric("dirty_bytes") <= MEMORY_LIMIT.into() && start.elapsed() < Duration::from_secs(30));
    }
}
