//! Stored against needed bytes, with snapshots and with deleted ancestors.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::BlockDevice;
use wakedisk_test_support::{Method, NetworkProfile};

use crate::fixture::{BLOCK_BYTES, Cluster, Host, Image, parse_name, sleep_seconds};

const BLOCK_COUNT: u64 = 2048;
const OVERWRITE_COUNT: u64 = BLOCK_COUNT / 16;

fn choose_blocks(random: &mut SmallRng, count: u64) -> Vec<u64> {
    (0..count).map(|_| random.random_range(0..BLOCK_COUNT)).collect()
}

/// A block compresses to half of its size.
fn assert_space_ratio(cluster: &Cluster, needed_block_count: u64) {
    let ratio = cluster.get_pack_bytes() as f64 / (needed_block_count * BLOCK_BYTES / 2) as f64;
    assert!(ratio <= 1.5, "ratio={ratio}");
}

async fn assert_snapshots(cluster: &Cluster, host: &Host, snapshots: &VecDeque<(String, Image)>) {
    for (name, image) in snapshots {
        host.create_fork(name, "disk", name).await;
        cluster.assert_content(name, image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn compacts_the_rolling_snapshots_of_an_awake_disk() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
    let (disk, mut random, mut snapshots) = (host.wake_disk("disk").await, SmallRng::seed_from_u64(1), VecDeque::new());
    for step in 0..60 {
        for _ in 0..16 {
            image.write_blocks(&disk, choose_blocks(&mut random, OVERWRITE_COUNT / 16)).await;
            disk.flush().await.unwrap();
            sleep_seconds(1).await;
        }
        host.create_snapshot("disk", &format!("step-{step}")).await;
        snapshots.push_back((format!("step-{step}"), image.clone()));
        if snapshots.len() > 3 {
            host.delete_snapshot("disk", &snapshots.pop_front().unwrap().0).await;
        }
        if step % 20 == 19 {
            sleep_seconds(30).await;
            assert_space_ratio(&cluster, BLOCK_COUNT + 2 * OVERWRITE_COUNT);
        }
    }
    assert_snapshots(&cluster, &host, &snapshots).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compacts_the_snapshots_of_a_sleeping_disk_once_and_keeps_its_content_version() {
    for has_restores in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
        let (mut random, mut snapshots) = (SmallRng::seed_from_u64(2), VecDeque::<(String, Image)>::new());
        for step in 0..30 {
            if let Some((name, oldest)) = snapshots.front().filter(|_| has_restores) {
                host.engine.restore_snapshot(&parse_name("disk"), &parse_name(name)).await.unwrap();
                image = oldest.clone();
            }
            image = host.update_disk("disk", &image, choose_blocks(&mut random, OVERWRITE_COUNT)).await;
            if step >= 26 {
                host.create_snapshot("disk", &format!("step-{step}")).await;
                snapshots.push_back((format!("step-{step}"), image.clone()));
            }
        }
        let get_version = async || host.engine.get_disk_info(&parse_name("disk")).await.unwrap().content_version;
        let version = get_version().await.unwrap();
        assert!(host.collect_garbage().await.moved_bytes > 0);
        assert_space_ratio(&cluster, BLOCK_COUNT + 3 * OVERWRITE_COUNT);
        assert_eq!(host.collect_garbage().await.moved_bytes, 0, "has_restores={has_restores}");
        assert_eq!(get_version().await, Some(version));
        assert_snapshots(&cluster, &host, &snapshots).await;
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn frees_what_a_chain_of_forks_has_overwritten() {
    for overwrite_count in [OVERWRITE_COUNT, BLOCK_COUNT / 2] {
        let cluster = Cluster::default();
        let host = cluster.start_collecting_host().await;
        let (mut image, mut random) =
            (host.create_filled_disk("fork-0", BLOCK_COUNT).await, SmallRng::seed_from_u64(3));
        for depth in 1..=25 {
            let (parent, name) = (format!("fork-{}", depth - 1), format!("fork-{depth}"));
            host.create_snapshot(&parent, "base").await;
            host.create_fork(&name, &parent, "base").await;
            image = host.update_disk(&name, &image, choose_blocks(&mut random, overwrite_count)).await;
            // A pass finds no garbage on the fork before its parent is deleted.
            sleep_seconds(60).await;
            host.delete_disk(&parent).await;
        }
        sleep_seconds(120).await;
        assert_space_ratio(&cluster, BLOCK_COUNT);
        cluster.assert_content("fork-25", &image).await;

        let disk = host.wake_disk("fork-25").await;
        image.write_blocks(&disk, 0..BLOCK_COUNT).await;
        disk.flush().await.unwrap();
        sleep_seconds(240).await;
        assert_space_ratio(&cluster, BLOCK_COUNT);
        assert_eq!(cluster.count_objects("pins/"), 0, "an empty ancestor is not final");
        cluster.assert_content("fork-25", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn check_of_a_chain_that_a_sleep_waits_for_does_not_queue_in_the_rate_limit() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| (config.gc.is_enabled, config.gc.rate) = (true, 0.01)).await;
    host.create_filled_disk("fork-0", 4).await;
    for depth in 1..=4 {
        let parent = format!("fork-{}", depth - 1);
        host.create_snapshot(&parent, "base").await;
        host.create_fork(&format!("fork-{depth}"), &parent, "base").await;
    }
    let requests = host.record_requests();
    host.wake_disk("fork-4").await.wait_for_chain_compaction().await;
    let is_pin_listing = |(method, key): &&(Method, String)| *method == Method::List && key.starts_with("pins/");
    // Two for the parent, and two for its parent.
    assert_eq!(requests.lock().iter().filter(is_pin_listing).count(), 4, "the wait has ended before the check");
}

#[tokio::test(start_paused = true)]
async fn keeps_a_deleted_base_shared_until_one_fork_remains() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let base = host.create_filled_disk("base", BLOCK_COUNT).await;
    host.create_snapshot("base", "base").await;
    for name in ["first", "second", "third"] {
        host.create_fork(name, "base", "base").await;
    }
    let image = host.update_disk("first", &base, (0..BLOCK_COUNT).filter(|block| block % 4 != 0)).await;
    for name in ["base", "third"] {
        host.delete_disk(name).await;
        assert_eq!(host.collect_garbage().await.moved_bytes, 0);
        cluster.assert_content("second", &base).await;
    }
    host.delete_disk("second").await;
    host.collect_garbage().await;
    assert_space_ratio(&cluster, BLOCK_COUNT);
    cluster.assert_content("first", &image).await;
}

#[tokio::test(start_paused = true)]
async fn merges_a_snapshot_that_was_created_while_a_merge_was_due() {
    for is_awake in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.index.inline_merge_extent_count = 0).await;
        let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
        image.write_blocks(&*host.wake_disk("disk").await, 0..BLOCK_COUNT).await;
        host.create_snapshot("disk", "unmerged").await;
        if !is_awake {
            host.sleep_disk("disk").await;
        }
        sleep_seconds(120).await;
        assert_space_ratio(&cluster, BLOCK_COUNT);
        assert_snapshots(&cluster, &host, &[("unmerged".to_owned(), image)].into()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn frees_overwritten_data_that_has_few_of_the_blocks_and_most_of_the_bytes() {
    for (is_awake, has_snapshot) in [(false, false), (true, false), (false, true), (true, true)] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
        image.write_blocks(&disk, 0..BLOCK_COUNT).await;
        for index in 1..=10 {
            let compressible_data = vec![1; usize::try_from(BLOCK_COUNT * BLOCK_BYTES).unwrap()];
            disk.write(index * BLOCK_COUNT * BLOCK_BYTES, compressible_data.into()).await.unwrap();
        }
        host.sleep_disk("disk").await;
        image = host.update_disk("disk", &image, 0..BLOCK_COUNT).await;
        if has_snapshot {
            host.create_snapshot("disk", "snapshot").await;
        }
        let collector = cluster.start_collecting_host().await;
        if is_awake {
            collector.wake_disk("disk").await;
        }
        sleep_seconds(120).await;
        assert_space_ratio(&cluster, BLOCK_COUNT);
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn compacts_a_chain_of_forks_that_live_for_less_than_a_pass_and_a_checkpoint_interval() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.pass_interval = Duration::from_secs(300)).await;
    let (mut image, mut random) = (host.create_filled_disk("fork-0", BLOCK_COUNT).await, SmallRng::seed_from_u64(4));
    for depth in 1..=12 {
        let (parent, name) = (format!("fork-{}", depth - 1), format!("fork-{depth}"));
        host.create_snapshot(&parent, "base").await;
        host.create_fork(&name, &parent, "base").await;
        let disk = host.wake_disk(&name).await;
        host.delete_disk(&parent).await;
        sleep_seconds(20).await;
        image.write_blocks(&disk, choose_blocks(&mut random, BLOCK_COUNT / 4)).await;
        host.sleep_disk(&name).await;
        // Garbage of up to two packs, which is half of this disk, waits for a checkpoint.
        assert_space_ratio(&cluster, BLOCK_COUNT * 3 / 2);
    }
    cluster.assert_content("fork-12", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compacts_a_chain_of_forks_that_are_purged_before_their_parents_are_collected() {
    for is_parent_purged_first in [true, false] {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.gc = Default::default()).await;
        let (mut image, mut random) =
            (host.create_filled_disk("fork-0", BLOCK_COUNT).await, SmallRng::seed_from_u64(4));
        host.connection.set_latency(20..200);
        for depth in 1..=40 {
            let (parent, name) = (format!("fork-{}", depth - 1), format!("fork-{depth}"));
            host.create_snapshot(&parent, "base").await;
            host.sleep_disk(&parent).await;
            host.create_fork(&name, &parent, "base").await;
            if is_parent_purged_first {
                host.delete_disk(&parent).await;
            }
            image.write_blocks(&*host.wake_disk(&name).await, choose_blocks(&mut random, BLOCK_COUNT / 4)).await;
            if !is_parent_purged_first {
                host.delete_disk(&parent).await;
            }
        }
        host.sleep_disk("fork-40").await;
        assert_space_ratio(&cluster, BLOCK_COUNT * 3);
        cluster.assert_content("fork-40", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn compacts_a_disk_on_which_a_merge_is_always_due() {
    let mut peak_ratios = Vec::new();
    for seed in 0..7 {
        let ratios = measure_space_during_merges(Cluster { host_count: seed.into(), ..Cluster::default() }).await;
        assert!(ratios.iter().sum::<f64>() / ratios.len() as f64 <= 2.25, "seed={seed} ratios={ratios:?}");
        peak_ratios.push(ratios.into_iter().fold(0.0, f64::max));
    }
    // A round of compaction takes 5 to 25 steps, depending on when the merges end, and its copies count too.
    // Without compaction, the ratio would reach 6.
    peak_ratios.sort_by(f64::total_cmp);
    assert!(peak_ratios[3] <= 3.25 && peak_ratios[6] <= 4.0, "peak_ratios={peak_ratios:?}");
}

/// Returns the stored bytes per byte of the disk after each step.
async fn measure_space_during_merges(cluster: Cluster) -> Vec<f64> {
    let mut ratios = Vec::new();
    let host = cluster.start_configured_host(|config| config.index.inline_merge_extent_count = 0).await;
    host.connection.set_latency(100..101);
    let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
    let (disk, mut random) = (host.wake_disk("disk").await, SmallRng::seed_from_u64(5));
    for step in 0..80 {
        image.write_blocks(&disk, choose_blocks(&mut random, OVERWRITE_COUNT)).await;
        disk.flush().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        host.create_snapshot("disk", &format!("step-{step}")).await;
        if step > 0 {
            host.delete_snapshot("disk", &format!("step-{}", step - 1)).await;
        }
        ratios.push(cluster.get_pack_bytes() as f64 / (BLOCK_COUNT * BLOCK_BYTES / 2) as f64);
    }
    cluster.assert_content("disk", &image).await;
    ratios
}

#[tokio::test(start_paused = true)]
async fn compacts_a_disk_whose_checkpoints_all_come_from_snapshots() {
    for seed in 0..4 {
        let cluster = Cluster { host_count: seed.into(), ..Cluster::default() };
        let host = cluster.start_collecting_host().await;
        let mut image = host.create_filled_disk("disk", BLOCK_COUNT).await;
        let (disk, mut random, mut ratios) = (host.wake_disk("disk").await, SmallRng::seed_from_u64(6), Vec::new());
        for step in 0..60 {
            image.write_blocks(&disk, choose_blocks(&mut random, OVERWRITE_COUNT)).await;
            host.create_snapshot("disk", &format!("step-{step}")).await;
            host.delete_snapshot("disk", &format!("step-{step}")).await;
            sleep_seconds(4).await;
            ratios.push(cluster.get_pack_bytes() as f64 / (BLOCK_COUNT * BLOCK_BYTES / 2) as f64);
        }
        // One sample can fall between a compaction's copies and the deletion of its victims.
        ratios.sort_by(f64::total_cmp);
        assert!(ratios[58] <= 3.0 && ratios.iter().sum::<f64>() / 60.0 <= 2.0, "seed={seed} ratios={ratios:?}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn compacts_an_idle_disk_once_the_link_is_no_longer_full() {
    let cluster = Cluster::default();
    let writer = cluster.start_host().await;
    let image = writer.create_filled_disk("disk", BLOCK_COUNT).await;
    let image = writer.update_disk("disk", &image, (0..BLOCK_COUNT).step_by(2)).await;
    let host = cluster.start_configured_host(|config| config.gc.pass_interval = Duration::from_secs(3600)).await;
    let link_rate = Some("20Mbit".parse().unwrap());
    host.connection.set_profile(NetworkProfile { link_rate, ..NetworkProfile::default() });
    let bulk_disk = host.create_awake_disk("bulk").await;
    host.wake_disk("disk").await;
    let fill_link = async {
        Image::default().write_blocks(&bulk_disk, 0..16 * BLOCK_COUNT).await;
        bulk_disk.flush().await.unwrap();
    };
    let change_head = async {
        sleep_seconds(10).await;
        host.create_snapshot("disk", "snapshot").await;
    };
    tokio::join!(fill_link, change_head);
    sleep_seconds(120).await;
    assert!(host.get_metric("gc_moved_bytes") > 0.0);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn copies_no_pack_whose_halves_two_branches_of_a_restore_use() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let first = host.create_filled_disk("disk", 200).await;
    host.create_snapshot("disk", "first").await;
    host.update_disk("disk", &first, 0..100).await;
    host.create_snapshot("disk", "second").await;
    host.engine.restore_snapshot(&parse_name("disk"), &parse_name("first")).await.unwrap();
    let image = host.update_disk("disk", &first, 100..200).await;
    host.delete_snapshot("disk", "first").await;
    assert_eq!(host.collect_garbage().await.moved_bytes, 0);

    host.delete_snapshot("disk", "second").await;
    assert!(host.collect_garbage().await.moved_bytes > 0);
    cluster.assert_content("disk", &image).await;
}
