//! The runs of a manifest: what they cost, background merges, and spills of unflushed extents.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{Disk, EngineConfig, IndexConfig, WakeMode};
use wakedisk_format::{Head, RunRef, keys};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{BLOCK_BYTES, Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};

const SPILL_EXTENT_COUNT: usize = 64;

async fn start_host(cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> Host {
    let configure = |config: &mut EngineConfig| {
        let spill_extent_count = SPILL_EXTENT_COUNT;
        config.index = IndexConfig {
            page_extent_count: 8,
            inline_merge_extent_count: 100,
            spill_extent_count,
            ..IndexConfig::default()
        };
        (config.pack_size, config.gc.is_enabled) = (64 << 10, false);
        (config.history_size, config.read_around_size, config.readahead_size) = (0, 0, 0);
        configure(config);
    };
    cluster.start_configured_host(configure).await
}

fn get_runs(cluster: &Cluster) -> Vec<RunRef> {
    let key = cluster.store.list_keys("heads/disk/").remove(0);
    Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap().manifest.runs
}

/// Returns block `offset` of each of the first `chunk_count` chunks.
fn scatter_blocks(chunk_count: u64, offset: u64) -> impl Iterator<Item = u64> {
    (0..chunk_count).map(move |chunk| 16 * chunk + offset)
}

/// Creates a sleeping disk with runs of 1,000, 80 and 5 extents, which have the blocks 0, 1 and 2 of their chunks.
async fn create_three_runs(cluster: &Cluster) -> Image {
    let host = start_host(cluster, |config| config.index.spill_extent_count = usize::MAX).await;
    let mut image = host.create_filled_disk("disk", 0).await;
    for (offset, chunk_count) in (0..).zip([1000, 80, 5]) {
        image = host.update_disk("disk", &image, scatter_blocks(chunk_count, offset)).await;
    }
    assert_eq!(get_runs(cluster).iter().map(|run| run.extent_count).collect::<Vec<_>>(), [1000, 80, 5]);
    host.engine.shut_down().await.unwrap();
    image
}

async fn assert_block(disk: &Disk, image: &Image, block: u64) {
    assert!(
        disk.read(block * BLOCK_BYTES, BLOCK_SIZE).await.unwrap() == image.get_block(block),
        "block {block} differs"
    );
}

#[tokio::test(start_paused = true)]
async fn cached_reads_send_no_get_although_no_page_fits_in_memory() {
    let cluster = Cluster::with_cache(64 << 20);
    let image = create_three_runs(&cluster).await;
    let host = start_host(&cluster, |config| config.page_cache_size = 0).await;
    let disk = host.wake_disk("disk").await;
    image.assert_equal(&disk).await;
    sleep_seconds(1).await;
    let requests = host.record_requests();
    image.assert_equal(&disk).await;
    assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("packs/")).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_takes_two_round_trips_however_many_runs_it_passes() {
    let cluster = Cluster::default();
    let image = create_three_runs(&cluster).await;
    let host = start_host(&cluster, |_| {}).await;
    // Unlike a wake, an export loads only the directories in advance.
    let export = host.engine.begin_export(&parse_name("disk"), None).await.unwrap();
    host.connection.set_interceptor(|request| {
        request.key.starts_with("packs/").then(|| {
            let gate = Gate::default();
            let fault = gate.hold_request();
            tokio::spawn(async move {
                sleep_seconds(1).await;
                gate.open();
            });
            fault
        })
    });
    let started_at = Instant::now();
    let extents = host.engine.read_export(&export.id, 0..16 * BLOCK_BYTES).await.unwrap();
    assert!(extents[0].1.starts_with(&image.get_block(0)));
    assert_eq!(started_at.elapsed().as_secs(), 2, "expected the pages and the frames");
}

#[tokio::test(start_paused = true)]
async fn neither_checkpoints_nor_a_sleep_wait_for_a_large_merge() {
    for is_slept in [false, true] {
        let cluster = Cluster::default();
        let mut image = create_three_runs(&cluster).await;
        let (host, base) = (start_host(&cluster, |config| config.page_cache_size = 0).await, get_runs(&cluster)[0]);
        let disk = host.wake_disk("disk").await;
        sleep_seconds(1).await;
        let gate = host.hold_requests(Method::Get, keys::format_pack_key(base.directory.pack));
        for offset in 3..8 {
            image.write_blocks(&disk, scatter_blocks(60, offset)).await;
            timeout(Duration::from_secs(5), host.create_snapshot("disk", "snapshot")).await.unwrap();
            host.delete_snapshot("disk", "snapshot").await;
        }
        gate.wait_until_reached().await;
        assert_eq!(get_runs(&cluster)[0], base);
        if is_slept {
            timeout(Duration::from_secs(5), host.sleep_disk("disk")).await.unwrap();
        }
        gate.open();
        sleep_seconds(5).await;
        host.collect_garbage().await;
        assert!(get_runs(&cluster)[0].extent_count > base.extent_count, "is_slept={is_slept}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_run_fails_only_its_own_blocks_and_newer_runs_still_merge() {
    let cluster = Cluster::default();
    let mut image = create_three_runs(&cluster).await;
    cluster.store.set_object(&keys::format_pack_key(get_runs(&cluster)[0].directory.pack), None);
    let host = start_host(&cluster, |_| {}).await;
    let disk = host.wake_disk("disk").await;
    for offset in 3..16 {
        image.write_blocks(&disk, scatter_blocks(60, offset)).await;
        disk.flush().await.unwrap();
        sleep_seconds(35).await;
    }
    assert!(get_runs(&cluster).len() <= 4, "{:?}", get_runs(&cluster));
    assert!(disk.read(0, BLOCK_SIZE).await.is_err());
    for block in 1..16 {
        assert_block(&disk, &image, block).await;
    }
}

/// Flushes some blocks, then spills overwrites and trims of them. Returns the flushed and the current content.
async fn spill_over_flushed_blocks(disk: &Disk) -> (Image, Image) {
    let mut image = Image::default();
    image.write_blocks(disk, scatter_blocks(10, 0)).await;
    disk.flush().await.unwrap();
    let flushed = image.clone();
    image.trim_blocks(disk, 0..40).await;
    image.write_blocks(disk, scatter_blocks(10 * SPILL_EXTENT_COUNT as u64, 0).skip(5)).await;
    sleep_seconds(5).await;
    assert!(disk.get_status().dirty_bytes < 100 << 10, "the extents are still in memory");
    image.assert_equal(disk).await;
    (flushed, image)
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_publishes_no_spilled_run_before_its_flush() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |_| {}).await;
    let disk = host.create_awake_disk("disk").await;
    let (flushed, image) = spill_over_flushed_blocks(&disk).await;
    let runs = get_runs(&cluster);
    disk.request_rewrite((0..10).collect());
    sleep_seconds(60).await;
    assert_ne!(get_runs(&cluster), runs, "expected a checkpoint");
    image.assert_equal(&disk).await;
    host.process.crash();
    cluster.assert_content("disk", &flushed).await;
}

#[tokio::test(start_paused = true)]
async fn flushes_after_a_spill_wait_for_the_head_and_survive_a_takeover() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |_| {}).await;
    let disk = host.create_awake_disk("disk").await;
    let (_, mut image) = spill_over_flushed_blocks(&disk).await;
    let gate = host.hold_requests(Method::Put, "heads/");
    for block in [1, 160] {
        image.write_blocks(&disk, [block]).await;
        assert!(timeout(Duration::from_secs(2), disk.flush()).await.is_err(), "the head lacks the spilled runs");
    }
    gate.open();
    timeout(Duration::from_secs(5), disk.flush()).await.expect("the flush waited for checkpoint_interval").unwrap();
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn a_spill_survives_reattachment_and_garbage_collection() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |config| config.gc.is_enabled = true).await;
    let disk = host.create_awake_disk("disk").await;
    host.create_awake_disk("other").await;
    let (_, image) = spill_over_flushed_blocks(&disk).await;
    cluster.start_host().await.engine.wake_disk(&parse_name("other"), WakeMode::Force).await.unwrap();
    sleep_seconds(120).await;
    assert_eq!(host.get_metric("reattachments"), 1.0);
    disk.flush().await.unwrap();
    host.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_spilled_runs_until_their_checkpoint_is_confirmed() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |config| config.page_cache_size = 0).await;
    let peer = start_host(&cluster, |config| config.gc.reattach_timeout = Duration::from_secs(3600)).await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    host.create_awake_disk("other").await;
    image.write_blocks(&disk, scatter_blocks(SPILL_EXTENT_COUNT as u64, 0)).await;
    sleep_seconds(1).await;
    // The checkpoint merges the spilled run with these extents, so the head does not reference it.
    image.write_blocks(&disk, scatter_blocks(10, 1)).await;
    let swap_sent = host.inject_fault(Method::Put, "heads/disk/", 0, Fault::LoseResponse);
    assert!(timeout(Duration::from_millis(600), disk.flush()).await.is_err() && swap_sent.is_cancelled());
    // This record makes the recoverer replace the head, so the holder cannot tell that its swap was applied.
    image.write_blocks(&disk, [2]).await;
    assert!(timeout(Duration::from_millis(300), disk.flush()).await.is_err());
    host.process.pause();
    peer.engine.wake_disk(&parse_name("other"), WakeMode::Force).await.unwrap();
    peer.collect_garbage().await;
    host.process.resume();
    sleep_seconds(60).await;
    image.assert_equal(&disk).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_overlaps_a_checkpoint_and_gc_is_published_only_if_its_inputs_remain() {
    for is_trimmed in [false, true] {
        let cluster = Cluster::default();
        let mut image = create_three_runs(&cluster).await;
        let host = start_host(&cluster, |config| config.pack_size = 1 << 20).await;
        let disk = host.wake_disk("disk").await;
        // The first pack is the checkpoint's, and the second the merge's.
        let merged = host.inject_fault(Method::Put, "packs/", 1, Fault::DelayResponse(Duration::from_secs(2)));
        image.write_blocks(&disk, scatter_blocks(60, 3)).await;
        host.engine.resize_disk(disk.name(), DISK_SIZE + BLOCK_BYTES).await.unwrap();
        merged.cancelled().await;
        image.trim_blocks(&disk, 0..if is_trimmed { disk.size() / BLOCK_BYTES } else { 1 }).await;
        host.create_snapshot("disk", "snapshot").await;
        host.collect_garbage().await;
        sleep_seconds(10).await;
        assert_eq!(get_runs(&cluster).len(), if is_trimmed { 0 } else { 2 });
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_of_moved_blocks_and_a_spill_reads_only_uploaded_packs() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |_| {}).await;
    let image = host.create_filled_disk("disk", 160).await;
    let mut image = host.update_disk("disk", &image, (0..160).filter(|block| block % 16 != 0)).await;
    let configure = |config: &mut EngineConfig| {
        (config.gc.is_enabled, config.page_cache_size, config.index.inline_merge_extent_count) = (true, 0, 1000);
    };
    host.engine.shut_down().await.unwrap();
    let host = start_host(&cluster, configure).await;
    let disk = host.wake_disk("disk").await;

    // The checkpointer spills while the moved blocks reach its queue, and a flush then commits the spill.
    let compaction = host.hold_requests(Method::Put, "packs/");
    compaction.wait_until_reached().await;
    sleep_seconds(1).await;
    let spill = host.hold_requests(Method::Put, "packs/");
    for block in scatter_blocks(SPILL_EXTENT_COUNT as u64, 1000) {
        image.trim_blocks(&disk, block..block + 1).await;
    }
    spill.wait_until_reached().await;
    let requests = host.record_requests();
    compaction.open();
    sleep_seconds(1).await;
    let (flush, ()) = tokio::join!(disk.flush(), async { spill.open() });
    flush.unwrap();
    assert!(host.get_metric("gc_moved_bytes") > 0.0);
    let requests = requests.lock().clone();
    for (index, (_, key)) in requests.iter().enumerate().filter(|(_, (method, _))| *method == Method::Get) {
        assert!(!requests[index..].contains(&(Method::Put, key.clone())) || !key.starts_with("packs/"), "key={key}");
    }
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn caches_every_read_although_cache_jobs_start_more_slowly_than_reads_complete() {
    const READ_COUNT: u64 = 5000;
    let mut cluster = Cluster::with_cache(256 << 20);
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 0).await;
    let image = host.update_disk("disk", &image, scatter_blocks(READ_COUNT, 0)).await;
    cluster.process_options.start_delay_probability = 1.0;
    let host = start_host(&cluster, |_| {}).await;
    let disk = host.wake_disk("disk").await;
    host.connection.set_latency(1..2);
    let read_blocks = || join_all(scatter_blocks(READ_COUNT, 0).map(|block| assert_block(&disk, &image, block)));
    read_blocks().await;
    // Each job starts at most 50 ms late. With one job for each insert, 16 threads would need 8 s.
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(host.get_metric("cache_bytes") >= (READ_COUNT * BLOCK_BYTES) as f64);
    let requests = host.record_requests();
    read_blocks().await;
    assert_eq!(requests.lock().iter().filter(|(_, key)| key.starts_with("packs/")).count(), 0);
}
