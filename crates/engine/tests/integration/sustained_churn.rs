//! With default settings, GC keeps up with chains and trees of forks, and the cost of a purge does not grow with them.
//! All times are simulated. `WAKEDISK_CHURN_SCALE=25` gives 10,000 generations and 20,000 forks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use wakedisk_engine::{EngineConfig, GcConfig};
use wakedisk_test_support::Method;

use crate::background_collection::fork_current_content;
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};
use crate::stored_objects::format_packs_prefix;

type Requests = Arc<Mutex<Vec<(Method, String)>>>;

fn get_scale() -> u64 {
    std::env::var("WAKEDISK_CHURN_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

/// Starts a host with the default settings of GC, but no audit.
async fn start_default_host(cluster: &Cluster) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.gc = GcConfig { audit_interval: Duration::MAX, ..GcConfig::default() };
    };
    let host = cluster.start_configured_host(configure).await;
    host.connection.set_latency(15..40);
    host
}

/// Replaces `{name}-0`, which has `image`, by its own fork every 2 s. Generation `n` writes `select_blocks(n)`.
async fn run_chain(
    host: &Host,
    name: &str,
    mut image: Image,
    generation_count: u64,
    select_blocks: impl Fn(u64) -> std::ops::Range<u64>,
) -> Image {
    for generation in 1..=generation_count {
        let end = Instant::now() + Duration::from_secs(2);
        let (parent, fork) = (format!("{name}-{}", generation - 1), format!("{name}-{generation}"));
        fork_current_content(host, &fork, &parent).await;
        let disk = host.wake_disk(&fork).await;
        host.delete_disk(&parent).await;
        image.write_blocks(&disk, select_blocks(generation)).await;
        // The API's sleep waits for this.
        disk.wait_for_chain_compaction().await;
        host.sleep_disk(&fork).await;
        sleep_until(end).await;
    }
    image
}

/// Purges the disk `name`, and returns the seconds until `is_freed`.
async fn measure_purge(host: &Host, name: &str, is_freed: impl Fn() -> bool) -> f64 {
    host.delete_disk(name).await;
    let purged_at = Instant::now();
    while !is_freed() && purged_at.elapsed() < Duration::from_secs(600) {
        sleep(Duration::from_millis(100)).await;
    }
    purged_at.elapsed().as_secs_f64()
}

/// Removes the recorded requests, and counts those that no idle host sends.
fn take_request_count(requests: &Requests) -> usize {
    let requests = std::mem::take(&mut *requests.lock());
    requests.iter().filter(|(_, key)| !key.starts_with("logs/") && !key.starts_with("hosts/")).count()
}

async fn count_usage_requests(host: &Host, name: &str, requests: &Requests) -> usize {
    take_request_count(requests);
    host.engine.get_disk_usage(&parse_name(name)).await.unwrap();
    take_request_count(requests)
}

#[tokio::test(start_paused = true)]
async fn keeps_up_with_chains_of_short_lived_forks() {
    const CHAIN_COUNT: u64 = 16;
    const GENERATION_COUNT: u64 = 100;
    let cluster = Cluster::default();
    let host = start_default_host(&cluster).await;
    host.create_filled_disk("unrelated", 16).await;
    let (prefix, requests) = (format_packs_prefix(&cluster, "unrelated"), host.record_requests());
    let run_indexed_chain = async |index: u64| {
        let image = host.create_filled_disk(&format!("chain{index}-0"), 256).await;
        let select_blocks =
            |generation: u64| (generation * 7 + index) % 16 * 16..(generation * 7 + index) % 16 * 16 + 16;
        run_chain(&host, &format!("chain{index}"), image, GENERATION_COUNT, select_blocks).await
    };
    let observe_bucket = async {
        sleep_seconds(2 * GENERATION_COUNT - 20).await;
        let purge_seconds = measure_purge(&host, "unrelated", || cluster.count_objects(&prefix) == 0).await;
        (purge_seconds, cluster.count_objects("packs/") as u64, cluster.count_objects("deleted/") as u64)
    };
    let (images, (purge_seconds, pack_count, tombstone_count)) =
        tokio::join!(join_all((0..CHAIN_COUNT).map(run_indexed_chain)), observe_bucket);
    sleep_seconds(15).await;
    let requests_per_generation = take_request_count(&requests) as u64 / (CHAIN_COUNT * GENERATION_COUNT);
    let summary = format!(
        "purge_seconds={purge_seconds} pack_count={pack_count} tombstone_count={tombstone_count} requests_per_generation={requests_per_generation}"
    );
    eprintln!("{summary}");
    assert!(purge_seconds < 4.0 && pack_count.max(tombstone_count) < 32 * CHAIN_COUNT, "{summary}");
    assert!(requests_per_generation < 250, "{summary}");
    sleep_seconds(900).await;
    assert_eq!(cluster.count_objects("gc/queue/"), 0);
    assert_eq!(host.get_metric("gc_errors"), 0.0);
    cluster.assert_content(&format!("chain0-{GENERATION_COUNT}"), &images[0]).await;
}

/// The oldest ancestor keeps its packs, and pins a deleted snapshot of a live disk.
#[tokio::test(start_paused = true)]
async fn cost_of_a_purge_does_not_grow_with_its_chain() {
    for is_appending in [false, true] {
        let (cluster, generation_count) = (Cluster::default(), 400 * get_scale());
        let host = start_default_host(&cluster).await;
        let image = host.create_filled_disk("base", 16).await;
        let base_key = cluster.store.list_keys("packs/").remove(0);
        fork_current_content(&host, "chain-0", "base").await;
        host.update_disk("base", &image, 0..16).await;
        let image = host.update_disk("chain-0", &image, 256..768).await;
        let select_blocks = |generation| if is_appending { 1024 + generation..1025 + generation } else { 1024..1040 };
        let requests = host.record_requests();
        let image = run_chain(&host, "chain", image, generation_count, select_blocks).await;
        sleep_seconds(15).await;
        let requests_per_generation = take_request_count(&requests) as u64 / generation_count;
        let name = format!("chain-{generation_count}");
        let usage_count = count_usage_requests(&host, &name, &requests).await;
        image.assert_equal(&*host.wake_disk(&name).await).await;
        host.sleep_disk(&name).await;
        sleep_seconds(15).await;
        take_request_count(&requests);

        let is_freed = || cluster.store.get_object(&base_key).is_none() && cluster.count_objects("packs/") <= 2;
        let purge_seconds = measure_purge(&host, &name, is_freed).await;
        let purge_count = take_request_count(&requests);
        sleep_seconds(2 * generation_count).await;
        let releases_per_generation = take_request_count(&requests) as u64 / generation_count;
        let summary = format!(
            "is_appending={is_appending} requests_per_generation={requests_per_generation} usage_count={usage_count} purge_seconds={purge_seconds} purge_count={purge_count} \
             releases_per_generation={releases_per_generation}"
        );
        eprintln!("{summary}");
        assert!(requests_per_generation < 250 && releases_per_generation < 50, "{summary}");
        assert!(usage_count < 80 && purge_count < 500 && purge_seconds < 10.0, "{summary}");
        sleep_seconds(900).await;
        assert_eq!(["pins/", "deleted/", "gc/queue/"].map(|prefix| cluster.count_objects(prefix)), [0; 3]);
        assert_eq!(host.get_metric("gc_errors"), 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn cost_of_a_purge_does_not_grow_with_the_forks_of_its_parent() {
    for (is_named, is_parent_purged) in [(true, false), (true, true), (false, false), (false, true)] {
        let (cluster, fork_count) = (Cluster::default(), 800 * get_scale() - 1);
        let host = start_default_host(&cluster).await;
        let image = host.create_filled_disk("parent", 16).await;
        host.create_snapshot("parent", "base").await;
        let create_fork = async |index: u64| match is_named {
            true => host.create_fork(&format!("fork-{index}"), "parent", "base").await,
            false => fork_current_content(&host, &format!("fork-{index}"), "parent").await,
        };
        stream::iter(0..fork_count).for_each_concurrent(if is_named { 16 } else { 1 }, create_fork).await;
        host.update_disk("fork-0", &image, 0..16).await;
        let prefix = format_packs_prefix(&cluster, "fork-0");
        if is_parent_purged {
            host.delete_disk("parent").await;
        }
        sleep_seconds(400).await;
        let requests = host.record_requests();
        let usage_count =
            count_usage_requests(&host, if is_parent_purged { "fork-1" } else { "parent" }, &requests).await;
        let purge_seconds = measure_purge(&host, "fork-0", || cluster.count_objects(&prefix) == 0).await;
        sleep_seconds(60).await;
        let purge_count = take_request_count(&requests);
        let summary = format!(
            "is_named={is_named} is_parent_purged={is_parent_purged} usage_count={usage_count} purge_seconds={purge_seconds} purge_count={purge_count}"
        );
        eprintln!("{summary}");
        // A listing has 1,000 keys in a page.
        let max_count = 200 + usize::try_from(fork_count / 50).unwrap();
        assert!(usage_count.max(purge_count) < max_count && purge_seconds < 4.0, "{summary}");
        assert_eq!(cluster.count_objects("pins/") as u64, fork_count - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_the_deletions_of_another_disk() {
    let cluster = Cluster::default();
    let host = start_default_host(&cluster).await;
    host.create_filled_disk("large", 1).await;
    let large_prefix = format_packs_prefix(&cluster, "large");
    for sequence in 0..30_000 {
        cluster.store.set_object(&format!("{large_prefix}{:016x}-{sequence:016x}", 0), Some("garbage".into()));
    }
    let image = host.create_filled_disk("parent", 16).await;
    let parent_key = cluster.store.list_keys(&format_packs_prefix(&cluster, "parent")).remove(0);
    fork_current_content(&host, "fork", "parent").await;
    host.update_disk("parent", &image, 0..16).await;
    sleep_seconds(10).await;
    // Both purges are in one job.
    host.delete_disk("large").await;
    let purge_seconds = measure_purge(&host, "fork", || cluster.store.get_object(&parent_key).is_none()).await;
    assert!(purge_seconds < 5.0 && cluster.count_objects(&large_prefix) > 20_000, "purge_seconds={purge_seconds}");
}
