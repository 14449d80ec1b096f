//! GC ends in every state, and what it leaves is bounded.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::EngineConfig;
use wakedisk_format::{CHUNK_SIZE, Head, keys};
use wakedisk_test_support::Method;

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name, sleep_seconds};

fn read_head(cluster: &Cluster, name: &str) -> Head {
    let key = format!("heads/{name}/00000000");
    Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap()
}

/// Asserts that GC stops changing the disk `name`, both asleep and awake. `host` must collect by itself.
async fn assert_fixed_point(cluster: &Cluster, host: &Host, name: &str) {
    for is_awake in [false, true] {
        if is_awake {
            host.wake_disk(name).await;
        }
        sleep_seconds(200).await;
        let expected = (read_head(cluster, name), cluster.store.list_keys("packs/"));
        sleep_seconds(100).await;
        host.collect_garbage().await;
        assert!((read_head(cluster, name), cluster.store.list_keys("packs/")) == expected, "is_awake={is_awake}");
    }
}

#[tokio::test(start_paused = true)]
async fn stops_compacting_snapshots_that_consist_mostly_of_pages() {
    for (page_extent_count, read_count, write_count) in [(1024, 1500, 1), (1, 0, 60)] {
        let (cluster, mut random) = (Cluster::default(), SmallRng::seed_from_u64(1));
        let configure = |config: &mut EngineConfig| config.index.page_extent_count = page_extent_count;
        let host = cluster.start_configured_host(configure).await;
        let mut image = host.create_filled_disk("disk", 0).await;
        for index in 0..30 {
            let disk = host.wake_disk("disk").await;
            for _ in 0..read_count {
                disk.read(random.random_range(0..16_384) * CHUNK_SIZE, BLOCK_SIZE).await.unwrap();
            }
            image.write_blocks(&disk, 0..12).await;
            for chunk in 1..write_count {
                disk.write(CHUNK_SIZE * (256 + chunk), vec![1; BLOCK_SIZE].into()).await.unwrap();
            }
            image.trim_blocks(&disk, 0..1).await;
            host.sleep_disk("disk").await;
            image.trim_blocks(&*host.wake_disk("disk").await, 0..12).await;
            host.sleep_disk("disk").await;
            host.create_snapshot("disk", &format!("s{index}")).await;
        }
        assert_fixed_point(&cluster, &host, "disk").await;
        assert!(host.get_metric("gc_deleted_bytes") > 0.0, "page_extent_count={page_extent_count}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_and_repeats_a_failed_merge_of_an_awake_disk() {
    for is_missing in [false, true] {
        let cluster = Cluster::default();
        let configure = |config: &mut EngineConfig| {
            (config.index.inline_merge_extent_count, config.page_cache_size) = (0, 0);
            // A pack that was missing when the holder listed its packs is collected only after the next audit.
            if is_missing {
                config.gc.audit_interval = Duration::from_secs(90);
            }
        };
        let host = cluster.start_configured_host(configure).await;
        let mut image = host.create_filled_disk("disk", 512).await;
        let (disk, expected_bytes) = (host.wake_disk("disk").await, cluster.get_pack_bytes());
        let key = keys::format_pack_key(read_head(&cluster, "disk").manifest.runs[0].directory.pack);
        let pack = cluster.store.get_object(&key);
        cluster.store.set_object(&key, pack.as_ref().filter(|_| !is_missing).map(|pack| vec![0; pack.len()].into()));
        image.write_blocks(&disk, 0..512).await;
        disk.flush().await.unwrap();
        sleep_seconds(60).await;
        assert!(host.get_metric("gc_errors") > 0.0, "is_missing={is_missing}");
        cluster.store.set_object(&key, pack);
        sleep_seconds(120).await;
        let stored_bytes = cluster.get_pack_bytes();
        assert!(stored_bytes < expected_bytes * 5 / 4, "is_missing={is_missing} stored_bytes={stored_bytes}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn bounds_the_space_of_a_guest_that_never_flushes() {
    const PACK_BLOCK_COUNT: u64 = 32;
    const ROUND_COUNT: u64 = 200;
    for (has_cold_blocks, spill_extent_count) in [(false, 1 << 16), (true, 1 << 16), (true, 16)] {
        let cluster = Cluster::default();
        let configure = |config: &mut EngineConfig| {
            (config.pack_size, config.index.spill_extent_count) = (PACK_BLOCK_COUNT * BLOCK_BYTES, spill_extent_count);
        };
        let host = cluster.start_configured_host(configure).await;
        let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
        for round in 1..=ROUND_COUNT {
            // A block that is never overwritten keeps its pack referenced.
            let last_block = if has_cold_blocks { 16 * (round + 2) } else { PACK_BLOCK_COUNT };
            image.write_blocks(&disk, (1..PACK_BLOCK_COUNT).chain([last_block])).await;
            sleep_seconds(1).await;
        }
        sleep_seconds(30).await;
        let live_count = PACK_BLOCK_COUNT + if has_cold_blocks { ROUND_COUNT } else { 0 };
        let stored_count = cluster.get_pack_bytes() / (BLOCK_BYTES / 2);
        assert!(stored_count < 3 * live_count + 4 * PACK_BLOCK_COUNT, "{stored_count} blocks for {live_count}");
        assert_eq!(read_head(&cluster, "disk").generation, 0);
        image.assert_equal(&disk).await;
        disk.flush().await.unwrap();
        assert_eq!(host.get_metric("gc_errors"), 0.0);
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_a_read_of_unflushed_data_that_is_overwritten_and_deleted_meanwhile() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, 0..256).await;
    sleep_seconds(1).await;
    let key = cluster.store.list_keys("packs/").remove(0);
    let gate = host.hold_requests(Method::Get, key.clone());
    let (data, ()) = tokio::join!(disk.read(0, BLOCK_SIZE), async {
        gate.wait_until_reached().await;
        image.write_blocks(&disk, 0..256).await;
        sleep_seconds(10).await;
        assert!(cluster.store.get_object(&key).is_none());
        gate.open();
    });
    assert!(data.unwrap() == image.get_block(0));
}

#[tokio::test(start_paused = true)]
async fn cost_of_a_disk_does_not_grow_with_its_purged_ancestors() {
    const ANCESTOR_COUNT: u64 = 60;
    for (write_count, max_read_count) in [(0, 6), (1, 20)] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let mut image = host.create_filled_disk("d0", 256).await;
        for depth in 1..=ANCESTOR_COUNT {
            let (parent, name) = (format!("d{}", depth - 1), format!("d{depth}"));
            host.create_snapshot(&parent, "base").await;
            host.create_fork(&name, &parent, "base").await;
            // A whole pack has no pages, so merges leave no garbage in it.
            image = host.update_disk(&name, &image, 256 * depth..256 * (depth + write_count)).await;
            host.delete_disk(&parent).await;
        }
        for _ in 0..3 {
            host.collect_garbage().await;
        }
        let (name, requests) = (format!("d{ANCESTOR_COUNT}"), host.record_requests());
        let count_head_reads = || {
            requests
                .lock()
                .drain(..)
                .filter(|(method, key)| *method == Method::Get && key.starts_with("heads/"))
                .count()
        };
        host.engine.get_disk_usage(&parse_name(&name)).await.unwrap();
        assert!(count_head_reads() <= max_read_count, "write_count={write_count}");
        host.engine.catalog.list_disks(None, 100).await.unwrap();
        assert!(count_head_reads() <= max_read_count, "write_count={write_count}");
        cluster.assert_content(&name, &image).await;

        // No pass follows, so each tombstone must be reached from its successor.
        let host = cluster.start_configured_host(|config| config.gc.pass_interval *= 1000).await;
        host.delete_disk(&name).await;
        sleep_seconds(300).await;
        cluster.assert_no_data();
    }
}
