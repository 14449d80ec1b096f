//! The access history, read-around and readahead. Every duration is simulated time.

use std::time::Duration;

use az::SaturatingAs;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{Disk, EngineConfig, WakeMode};
use wakedisk_format::{CHUNK_SIZE, Head, keys};
use wakedisk_test_support::{Fault, FaultRates, Method};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name, sleep_seconds};

const LATENCY: Duration = Duration::from_millis(100);
const CACHE_CAPACITY: u64 = 1 << 30;
const SCATTERED_BLOCK_COUNT: u32 = 48;

/// Starts a host on which every request takes `LATENCY`.
async fn start_host(cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.gc.is_enabled = false;
        configure(config);
    };
    let host = cluster.start_configured_host(configure).await;
    host.connection.set_latency(100..101);
    host
}

/// Returns blocks that are too far apart for read-around.
fn list_scattered_blocks() -> impl Iterator<Item = u64> + Clone {
    (0..u64::from(SCATTERED_BLOCK_COUNT)).map(|index| index * 5300)
}

/// Creates a sleeping disk that has each scattered block in a pack of its own.
async fn create_scattered_disk(cluster: &Cluster) -> Image {
    let host = start_host(cluster, |config| config.inline_limit = 0).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    for block in list_scattered_blocks() {
        image.write_blocks(&disk, [block]).await;
        disk.flush().await.unwrap();
    }
    host.sleep_disk("disk").await;
    image
}

/// Reads and verifies `blocks` one after another. Returns the time that it took.
async fn read_blocks(disk: &Disk, image: &Image, blocks: impl IntoIterator<Item = u64>) -> Duration {
    let start_time = Instant::now();
    for block in blocks {
        assert!(disk.read(block * BLOCK_BYTES, BLOCK_SIZE).await.unwrap() == image.get_block(block), "block={block}");
    }
    start_time.elapsed()
}

/// Returns the sum of the samples of `name` whose labels include all of `labels`.
fn sum_metric(host: &Host, name: &str, labels: &[&str]) -> u64 {
    let mut metrics = host.engine.get_metrics();
    metrics.retain(|metric| {
        metric.name == name && labels.iter().all(|label| metric.labels.iter().any(|(_, value)| value == label))
    });
    metrics.iter().map(|metric| metric.value.saturating_as::<u64>()).sum()
}

/// Wakes `name` on a new host, reads the scattered blocks, and returns the host and the time that the reads took.
async fn run_cold_start(cluster: &Cluster, name: &str, image: &Image) -> (Host, Duration) {
    let host = start_host(cluster, |config| config.read_around_size = 0).await;
    let disk = host.engine.wake_disk(&parse_name(name), WakeMode::Force).await.unwrap();
    let duration = read_blocks(&disk, image, list_scattered_blocks()).await;
    (host, duration)
}

#[tokio::test(start_paused = true)]
async fn prefetches_history_after_sleep_and_in_fork() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    let (host, duration) = run_cold_start(&cluster, "disk", &image).await;
    assert!(duration > LATENCY * (SCATTERED_BLOCK_COUNT - 2), "duration={duration:?}");
    host.sleep_disk("disk").await;
    host.create_snapshot("disk", "base").await;
    host.create_fork("fork", "disk", "base").await;
    for name in ["disk", "fork"] {
        let (host, duration) = run_cold_start(&cluster, name, &image).await;
        // The last chunks may have been too few for a save of their own.
        assert!(duration < LATENCY * 4, "name={name} duration={duration:?}");
        sleep_seconds(60).await;
        let expected = if name == "fork" { 0 } else { SCATTERED_BLOCK_COUNT };
        assert_eq!(sum_metric(&host, "history_rewritten_chunks", &[]), u64::from(expected), "name={name}");
        assert_eq!(sum_metric(&host, "history_pages", &[]), 0, "name={name}");
    }
}

#[tokio::test(start_paused = true)]
async fn memory_snapshot_has_four_times_the_history() {
    let history_chunk_count = SCATTERED_BLOCK_COUNT / 4;
    for (is_memory, expected_miss_count) in [(false, 3 * history_chunk_count), (true, 0)] {
        let cluster = Cluster::with_cache(CACHE_CAPACITY);
        let (image, mut duration) = (create_scattered_disk(&cluster).await, Duration::ZERO);
        for _ in 0..2 {
            let configure = |config: &mut EngineConfig| {
                (config.read_around_size, config.history_size) = (0, u64::from(history_chunk_count) * CHUNK_SIZE);
            };
            let host = start_host(&cluster, configure).await;
            let disk = host.wake_disk("disk").await;
            if is_memory {
                disk.extend_history();
            }
            sleep_seconds(1).await;
            duration = read_blocks(&disk, &image, list_scattered_blocks()).await;
            host.sleep_disk("disk").await;
        }
        let expected = LATENCY * expected_miss_count..LATENCY * (expected_miss_count + 4);
        assert!(expected.contains(&duration), "is_memory={is_memory} duration={duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_contiguous_history_of_read_only_guest_after_crash() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    let (host, _) = run_cold_start(&cluster, "disk", &image).await;
    sleep_seconds(30).await;
    let disk = host.wake_disk("disk").await;
    assert_eq!(read_blocks(&disk, &image, list_scattered_blocks()).await, Duration::ZERO, "a copy left the cache");
    let requests = host.record_requests();
    sleep_seconds(600).await;
    assert!(requests.lock().iter().all(|(method, key)| *method != Method::Put || key.ends_with("/descriptor")));
    host.process.crash();

    let (host, duration) = run_cold_start(&cluster, "disk", &image).await;
    assert!(duration < LATENCY * 4, "duration={duration:?}");
    let get_count = ["prefetch", "demand_read"].map(|class| sum_metric(&host, "store_requests", &[class, "get"]));
    assert!(get_count.iter().sum::<u64>() <= 6, "get_count={get_count:?}");
    host.collect_garbage().await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn ignores_damaged_history() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    run_cold_start(&cluster, "disk", &image).await.0.sleep_disk("disk").await;
    let head_key = &cluster.store.list_keys(keys::HEADS_PREFIX)[0];
    let head = Head::decode(head_key, &cluster.store.get_object(head_key).unwrap()).unwrap();
    cluster.store.set_object(&keys::format_pack_key(head.manifest.history.unwrap().pack), Some("damaged".into()));

    let (host, duration) = run_cold_start(&cluster, "disk", &image).await;
    assert!(duration > LATENCY * (SCATTERED_BLOCK_COUNT - 2), "duration={duration:?}");
    host.sleep_disk("disk").await;
    assert!(run_cold_start(&cluster, "disk", &image).await.1 < LATENCY * 4);
}

#[tokio::test(start_paused = true)]
async fn overtakes_stalled_prefetch_and_replaces_failed_one() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    run_cold_start(&cluster, "disk", &image).await.0.sleep_disk("disk").await;
    for (hedge_count, max_duration) in [(2, LATENCY * 2), (1, Duration::from_secs(5))] {
        let host = start_host(&cluster, |config| config.read_hedge_count = hedge_count).await;
        // By then, the index has been requested, and the frames have not.
        let hold_frames = async {
            tokio::time::sleep(LATENCY * 3 / 2).await;
            host.hold_requests(Method::Get, "packs/")
        };
        let (disk, gate) = tokio::join!(host.wake_disk("disk"), hold_frames);
        gate.wait_until_reached().await;
        sleep_seconds(1).await;
        host.connection.clear_interceptor();
        // The history's first chunk is requested like a read.
        let duration = read_blocks(&disk, &image, list_scattered_blocks().skip(1).take(1)).await;
        assert!((LATENCY..max_duration).contains(&duration), "hedge_count={hedge_count} duration={duration:?}");
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_throttled_prefetch() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    let host = run_cold_start(&cluster, "disk", &image).await.0;
    host.sleep_disk("disk").await;
    let host = start_host(&cluster, |config| config.read_around_size = 0).await;
    host.connection.set_fault_rates(FaultRates { throttled: 0.3, ..FaultRates::default() });
    let disk = host.wake_disk("disk").await;
    sleep_seconds(4).await;
    host.connection.set_fault_rates(FaultRates::default());
    assert!(sum_metric(&host, "store_throttled_requests", &["prefetch"]) >= 10);
    let duration = read_blocks(&disk, &image, list_scattered_blocks()).await;
    assert!(duration < LATENCY * 4, "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn stops_hedging_while_the_store_throttles_reads() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = create_scattered_disk(&cluster).await;
    for (throttled, expected_gets_per_read) in [(0.0, 5..8), (0.5, 1..4)] {
        let configure = |config: &mut EngineConfig| {
            (config.read_around_size, config.history_size, config.read_hedge_count) = (0, 0, 6);
        };
        let host = start_host(&cluster, configure).await;
        let disk = host.wake_disk("disk").await;
        host.connection.set_fault_rates(FaultRates { throttled, ..FaultRates::default() });
        read_blocks(&disk, &image, list_scattered_blocks()).await;
        let gets_per_read = sum_metric(&host, "store_requests", &["demand_read"]) / u64::from(SCATTERED_BLOCK_COUNT);
        assert!(expected_gets_per_read.contains(&gets_per_read), "throttled={throttled} gets_per_read={gets_per_read}");
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn sends_more_copies_for_frames_than_for_heads() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", 64).await;
    let host = start_host(&cluster, |config| (config.read_around_size, config.read_hedge_count) = (0, 12)).await;
    let requests = host.record_requests();
    let take_get_count = |prefix| {
        requests.lock().drain(..).filter(|(method, key)| *method == Method::Get && key.starts_with(prefix)).count()
    };
    let disk = host.wake_disk("disk").await;
    sleep_seconds(1).await;
    assert_eq!(take_get_count("heads/"), 6);
    read_blocks(&disk, &image, [32]).await;
    assert_eq!(take_get_count("packs/"), 12);
}

#[tokio::test(start_paused = true)]
async fn shares_one_get_between_concurrent_misses() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", 64).await;
    let host = start_host(&cluster, |config| config.read_around_size = 0).await;
    let disk = host.wake_disk("disk").await;
    sleep_seconds(1).await;
    let requests = host.record_requests();
    join_all((32..48).map(|block| read_blocks(&disk, &image, [block]))).await;
    assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("packs/")).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn reads_around_misses_and_ahead_of_streams() {
    let (cluster, block_count) = (Cluster::with_cache(CACHE_CAPACITY), 16_384);
    let image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", block_count).await;
    let strided_blocks: Vec<u64> = (0..200).map(|index| index * 7919 % block_count).collect();
    for (blocks, read_around_size) in [(strided_blocks, 16 << 20), ((0..block_count).collect(), 0)] {
        let configure =
            |config: &mut EngineConfig| (config.history_size, config.read_around_size) = (0, read_around_size);
        let host = start_host(&cluster, configure).await;
        let duration = read_blocks(&*host.wake_disk("disk").await, &image, blocks).await;
        // Without read-around, the first 128 of the stream's 1,024 chunks miss.
        let max_duration = LATENCY * if read_around_size == 0 { 135 } else { 12 };
        assert!(duration < max_duration, "read_around_size={read_around_size} duration={duration:?}");
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_around_widens_quickly_in_a_large_cache() {
    const REGION_BLOCK_COUNT: u64 = 1024;
    let cluster = Cluster::with_cache(4 << 30);
    // One whole chunk in each region, of which the guest reads every sixth.
    let list_blocks = |region| region * REGION_BLOCK_COUNT..region * REGION_BLOCK_COUNT + 16;
    let host = start_host(&cluster, |_| {}).await;
    host.create_filled_disk("disk", 1).await;
    let image = host.update_disk("disk", &Image::default(), (0..180).flat_map(list_blocks)).await;
    let host = start_host(&cluster, |_| {}).await;
    let blocks = (1..30).map(|index| index * 6 * REGION_BLOCK_COUNT);
    // With a radius of four regions, each of these 29 reads misses.
    let duration = read_blocks(&*host.wake_disk("disk").await, &image, blocks).await;
    assert!(duration < LATENCY * 20, "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn bounds_amplification_of_random_reads() {
    let (cluster, block_count, read_count) = (Cluster::with_cache(16 << 20), 65_536, 4000);
    let image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", block_count).await;
    let host = start_host(&cluster, |_| {}).await;
    let blocks = (0..read_count).map(|index| index * 40_503 % block_count);
    read_blocks(&*host.wake_disk("disk").await, &image, blocks).await;
    // Unbounded read-around would fetch 64 chunks for each read.
    let chunk_count = sum_metric(&host, "store_request_bytes", &["get"]) / (CHUNK_SIZE / 2);
    assert!((read_count / 2..read_count * 6).contains(&chunk_count), "chunk_count={chunk_count}");
}

#[tokio::test(start_paused = true)]
async fn writes_ten_times_the_memory_limit_without_flush() {
    let (cluster, memory_limit) = (Cluster::with_cache(1 << 20), 4 << 20);
    let host = start_host(&cluster, |config| config.memory_limit = memory_limit).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    host.inject_fault(Method::Put, "packs/", 3, Fault::DelayResponse(Duration::from_secs(3)));
    for block in 0..10 * memory_limit / BLOCK_BYTES {
        image.write_blocks(&disk, [block]).await;
        assert!(disk.get_status().dirty_bytes <= memory_limit, "block={block}");
    }
    image.assert_equal(&disk).await;
    assert_eq!(disk.get_status().generation, 0);
    disk.flush().await.unwrap();
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn overwrites_part_of_cold_chunk_without_reading_it() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let mut image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", 1024).await;
    let host = start_host(&cluster, |_| {}).await;
    let disk = host.wake_disk("disk").await;
    sleep_seconds(1).await;
    let requests = host.record_requests();
    image.write_blocks(&disk, (20..1024).step_by(16)).await;
    disk.flush().await.unwrap();
    host.sleep_disk("disk").await;
    assert_eq!(
        requests.lock().iter().filter(|(method, key)| *method == Method::Get && key.starts_with("packs/")).count(),
        0
    );
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn fetches_small_fragments_by_pack() {
    let (cluster, block_count, pack_count) = (Cluster::with_cache(CACHE_CAPACITY), 262_144, 20);
    let (host, mut image) = (start_host(&cluster, |_| {}).await, Image::default());
    host.engine.create_disk(&parse_name("disk"), block_count * BLOCK_BYTES).await.unwrap();
    for pack_index in 0..pack_count {
        image = host.update_disk("disk", &image, (pack_index..block_count).step_by(1024)).await;
    }
    let host = start_host(&cluster, |_| {}).await;
    read_blocks(&*host.wake_disk("disk").await, &image, (0..block_count).step_by(10_240)).await;
    // Each of the 26 windows has fragments in every pack.
    let get_count = sum_metric(&host, "store_requests", &["get"]);
    assert!(get_count < 10 * pack_count, "get_count={get_count}");
}

/// Returns the first block of each chunk, in an order that is no stream.
fn list_chunks_backward(block_count: u64) -> impl Iterator<Item = u64> {
    (0..block_count / 16).rev().map(|chunk| chunk * 16)
}

/// Creates a sleeping disk whose history lists all of its `block_count` blocks.
async fn create_recorded_disk(cluster: &Cluster, name: &str, block_count: u64) -> Image {
    let host = start_host(cluster, |_| {}).await;
    let image = host.create_filled_disk(name, block_count).await;
    read_blocks(&*host.wake_disk(name).await, &image, list_chunks_backward(block_count)).await;
    host.sleep_disk(name).await;
    image
}

#[tokio::test(start_paused = true)]
async fn limits_prefetch_in_flight_only_while_guests_flush() {
    let (cluster, block_count) = (Cluster::with_cache(CACHE_CAPACITY), 32_768);
    let image = create_recorded_disk(&cluster, "disk", block_count).await;
    for (flush_count, expected_mebibytes) in [(0, 64..70), (30, 64..70), (130, 24..33)] {
        let host = start_host(&cluster, |_| {}).await;
        let busy_disk = host.create_awake_disk(&format!("busy-{flush_count}")).await;
        for block in 0..flush_count {
            Image::default().write_blocks(&busy_disk, [block]).await;
            busy_disk.flush().await.unwrap();
        }
        let disk = host.wake_disk("disk").await;
        let get_requested_bytes = || sum_metric(&host, "store_request_bytes", &["prefetch", "get"]);
        while get_requested_bytes() == 0 {
            tokio::time::sleep(LATENCY / 4).await;
        }
        tokio::time::sleep(LATENCY / 4).await;
        let mebibytes = get_requested_bytes() >> 20;
        assert!(expected_mebibytes.contains(&mebibytes), "flush_count={flush_count} mebibytes={mebibytes}");
        assert!(read_blocks(&disk, &image, list_chunks_backward(block_count)).await < LATENCY * 4);
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_history_compressed_in_small_cache_until_a_frame_is_hot() {
    let (mut cluster, block_count) = (Cluster::default(), 2048);
    let image = create_recorded_disk(&cluster, "disk", block_count).await;
    // A compressed chunk takes nine blocks.
    for (cache_capacity, expected_range, expected_growth) in [(1 << 30, 1950..2100, 0), (32 << 20, 1090..1200, 16)] {
        cluster.cache_capacity = cache_capacity;
        let host = start_host(&cluster, |_| {}).await;
        let disk = host.wake_disk("disk").await;
        sleep_seconds(1).await;
        let count_cached_blocks = || sum_metric(&host, "cache_bytes", &[]) / BLOCK_BYTES;
        let cached_count = count_cached_blocks();
        assert!(expected_range.contains(&cached_count), "cache_capacity={cache_capacity} cached_count={cached_count}");
        assert_eq!(read_blocks(&disk, &image, [100; 500]).await, Duration::ZERO);
        sleep_seconds(1).await;
        assert_eq!(count_cached_blocks() - cached_count, expected_growth, "cache_capacity={cache_capacity}");
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn caches_frame_again_after_damaged_response() {
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let image = start_host(&cluster, |_| {}).await.create_filled_disk("disk", 64).await;
    let host = start_host(&cluster, |config| config.read_around_size = 0).await;
    let disk = host.wake_disk("disk").await;
    sleep_seconds(1).await;
    let key = &cluster.store.list_keys("packs/")[0];
    let pack = cluster.store.get_object(key).unwrap();
    cluster.store.set_object(key, Some(vec![1; pack.len()].into()));
    assert!(disk.read(32 * BLOCK_BYTES, BLOCK_SIZE).await.is_err());
    sleep_seconds(1).await;
    cluster.store.set_object(key, Some(pack));
    assert!(read_blocks(&disk, &image, [32]).await >= LATENCY);
    sleep_seconds(1).await;
    assert_eq!(read_blocks(&disk, &image, [32]).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn busy_host_queues_histories_but_not_wakes_and_bounds_the_wait_of_reads() {
    const DISK_COUNT: u64 = 40;
    for (flush_seconds, is_held) in [(0, false), (15, false), (15, true)] {
        let cluster = Cluster::with_cache(CACHE_CAPACITY);
        let previous_host = cluster.start_configured_host(|_| {}).await;
        let host = start_host(&cluster, |config| config.read_hedge_count = 1).await;
        let names: Vec<String> = (0..DISK_COUNT).map(|index| format!("disk-{index}")).collect();
        let blocks = (0..32).map(|chunk| chunk * CHUNK_SIZE / BLOCK_BYTES);
        let images = join_all(names.iter().map(async |name| {
            let (disk, mut image) = (previous_host.create_awake_disk(name).await, Image::default());
            image.write_blocks(&disk, blocks.clone()).await;
            read_blocks(&disk, &image, blocks.clone()).await;
            previous_host.sleep_disk(name).await;
            // The count of a large disk gives its wake the greatest weight.
            let key = format!("heads/{name}/00000000");
            let mut head = Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
            head.manifest.runs[0].extent_count = 1 << 20;
            cluster.store.set_object(&key, Some(head.encode_finalized(&key)));
            if is_held {
                previous_host.wake_disk(name).await;
            }
            image
        }))
        .await;
        let run_flushes = async |name| {
            let (disk, mut image) = (host.create_awake_disk(name).await, Image::default());
            loop {
                image.write_blocks(&disk, [0]).await;
                disk.flush().await.unwrap();
            }
        };
        let check_wakes = async {
            sleep_seconds(flush_seconds).await;
            // No index is returned, so every history keeps its permit until the timeout.
            let gate = host.hold_requests(Method::Get, "packs/");
            let start_time = Instant::now();
            let wakes = names.iter().map(async |name| host.engine.wake_disk(&parse_name(name), WakeMode::Force).await);
            let disks: Vec<_> = join_all(wakes).await.into_iter().map(Result::unwrap).collect();
            assert!(start_time.elapsed() < Duration::from_secs(5), "is_held={is_held}");
            // A history that has been admitted sends GETs for its page and for the directory.
            let request_count = sum_metric(&host, "store_requests", &["demand_read"]);
            assert_eq!(
                request_count < 2 * DISK_COUNT,
                flush_seconds > 0,
                "is_held={is_held} request_count={request_count}"
            );
            gate.open();
            let reads = disks.iter().zip(&images).map(|(disk, image)| read_blocks(disk, image, [0]));
            let slowest_read = join_all(reads).await.into_iter().max().unwrap();
            assert!(slowest_read <= Duration::from_secs(2) + 4 * LATENCY, "slowest_read={slowest_read:?}");
        };
        tokio::select! {
            () = check_wakes => {}
            _ = join_all(["busy-0", "busy-1", "busy-2"].map(run_flushes)) => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_share_their_prefetch_while_the_store_throttles() {
    const DISK_COUNT: u64 = 40;
    const CHUNK_COUNT: u64 = 64;
    const READS_PER_SECOND: f64 = 40.0;
    let list_blocks = || (0..CHUNK_COUNT).map(|index| index * 7 % CHUNK_COUNT * 16);
    let cluster = Cluster::with_cache(CACHE_CAPACITY);
    let names = Vec::from_iter((0..DISK_COUNT).map(|index| format!("disk-{index}")));
    let writer = start_host(&cluster, |_| {}).await;
    let images = join_all(names.iter().map(|name| writer.create_filled_disk(name, CHUNK_COUNT * 16))).await;
    let run_cold_starts = async |host: &Host| {
        let run_cold_start = async |(name, image): (&String, _)| {
            read_blocks(&*host.wake_disk(name).await, image, list_blocks()).await;
            host.sleep_disk(name).await;
        };
        join_all(names.iter().zip(&images).map(run_cold_start)).await;
    };
    run_cold_starts(&start_host(&cluster, |config| config.read_around_size = 0).await).await;
    let host = start_host(&cluster, |config| config.read_around_size = 0).await;
    let (mut balance, mut refilled_at) = (0.0, Instant::now());
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Get && request.key.starts_with("packs/")).then_some(())?;
        let elapsed = std::mem::replace(&mut refilled_at, Instant::now()).elapsed();
        balance = READS_PER_SECOND.min(balance + elapsed.as_secs_f64() * READS_PER_SECOND);
        let is_accepted = balance >= 1.0;
        balance -= f64::from(is_accepted);
        (!is_accepted).then_some(Fault::Refuse(wakedisk_store::StoreError::Throttled))
    });
    let start_time = Instant::now();
    run_cold_starts(&host).await;
    // One GET for each read would take 64 s.
    assert!(start_time.elapsed() < Duration::from_secs(16), "duration={:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn readahead_that_a_scan_has_consumed_is_evicted_before_data_in_use() {
    const CACHE_BLOCK_COUNT: u64 = 4096 * 4;
    const IDLE_BLOCK_COUNT: u64 = CACHE_BLOCK_COUNT / 8 * 7;
    let cluster = Cluster::with_cache(CACHE_BLOCK_COUNT * BLOCK_BYTES);
    let writer = start_host(&cluster, |_| {}).await;
    for (name, block_count) in [("idle", IDLE_BLOCK_COUNT), ("scanned", 2 * CACHE_BLOCK_COUNT)] {
        let (disk, mut data) = (writer.create_awake_disk(name).await, vec![0; 256 * BLOCK_SIZE]);
        for index in 0..block_count / 256 {
            SmallRng::seed_from_u64(index).fill_bytes(&mut data);
            disk.write(index * 256 * BLOCK_BYTES, data.clone().into()).await.unwrap();
        }
        writer.sleep_disk(name).await;
    }
    let host = start_host(&cluster, |config| (config.read_around_size, config.history_size) = (0, 0)).await;
    let (idle_disk, scanned_disk) = (host.wake_disk("idle").await, host.wake_disk("scanned").await);
    let chunk_count = IDLE_BLOCK_COUNT / 16;
    let measure_miss_ratio = async |is_reversed| {
        let mut miss_count = 0;
        for index in (0..chunk_count).map(|index| if is_reversed { chunk_count - 1 - index } else { index }) {
            let start_time = Instant::now();
            idle_disk.read(index * 337 % chunk_count * CHUNK_SIZE, 16 * BLOCK_SIZE).await.unwrap();
            miss_count += u32::from(start_time.elapsed() >= LATENCY);
        }
        f64::from(miss_count) / chunk_count as f64
    };
    for _ in 0..3 {
        measure_miss_ratio(false).await;
    }
    for index in 0..2 * CACHE_BLOCK_COUNT / 256 {
        scanned_disk.read(index * 256 * BLOCK_BYTES, 256 * BLOCK_SIZE).await.unwrap();
    }
    let miss_ratio = measure_miss_ratio(true).await;
    assert!(miss_ratio < 0.03, "miss_ratio={miss_ratio}");
}
