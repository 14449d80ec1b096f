//! The requests and the delays of background collection, which depend neither on the fleet nor on its history.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, GcConfig};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

const HOUR_SECONDS: u64 = 3600;

/// Has the default settings of GC. Rare heartbeats make hours cheap to simulate.
async fn start_default_host(cluster: &Cluster, configure: impl FnOnce(&mut GcConfig)) -> Host {
    let configure = |config: &mut EngineConfig| {
        (config.gc, config.heartbeat_interval) = (GcConfig::default(), Duration::from_secs(60));
        config.failure_timeout = 10 * config.heartbeat_interval;
        configure(&mut config.gc);
    };
    cluster.start_configured_host(configure).await
}

async fn create_base(host: &Host, name: &str) -> Image {
    let image = host.create_filled_disk(name, 8).await;
    host.create_snapshot(name, "base").await;
    image
}

#[tokio::test(start_paused = true)]
async fn lists_only_the_references_and_packs_from_the_wake_of_a_fork_to_its_collection() {
    let cluster = Cluster::default();
    let host = start_default_host(&cluster, |_| {}).await;
    let mut image = create_base(&host, "base").await;
    sleep_seconds(600).await;
    host.create_fork("fork", "base", "base").await;
    let requests = host.record_requests();
    let disk = host.wake_disk("fork").await;
    image.write_blocks(&disk, 100..104).await;
    disk.flush().await.unwrap();
    sleep_seconds(900).await;
    image.write_blocks(&disk, 200..204).await;
    host.sleep_disk("fork").await;
    sleep_seconds(900).await;
    host.delete_disk("fork").await;
    sleep_seconds(900).await;
    let is_disk_key = |key: &str| {
        !["gc/queue/", "gc/purged/", "logs/", "hosts/", "probes/", "cluster/", "held/", "held-batches/"]
            .iter()
            .any(|prefix| key.starts_with(prefix))
    };
    let mut requests = requests.lock().clone();
    requests.retain(|(method, key)| *method == Method::List && is_disk_key(key));
    assert_eq!(requests, ["references", "packs"].map(|prefix| (Method::List, format!("{prefix}/{}/", disk.id()))));
    assert_eq!(["packs/", "pins/", "gc/queue/"].map(|prefix| cluster.count_objects(prefix)), [1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn default_rate_limit_admits_twenty_purges_a_second() {
    let cluster = Cluster::default();
    let host = start_default_host(&cluster, |_| {}).await;
    let image = create_base(&host, "base").await;
    let names = Vec::from_iter((0..200).map(|index| format!("fork-{index}")));
    for name in &names {
        host.create_fork(name, "base", "base").await;
        host.update_disk(name, &image, [100]).await;
    }
    sleep_seconds(60).await;
    join_all(names.iter().map(|name| host.delete_disk(name))).await;
    // The clock is simulated.
    sleep_seconds(2 + 200 / 20).await;
    assert_eq!(["packs/", "pins/", "deleted/"].map(|prefix| cluster.count_objects(prefix)), [1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn frees_a_disk_within_ten_minutes_of_its_retention_although_every_host_is_replaced() {
    let (cluster, retention) = (Cluster::default(), Duration::from_secs(6 * HOUR_SECONDS));
    let mut host = start_default_host(&cluster, |config| config.delete_retention = retention).await;
    host.create_filled_disk("disk", 1).await;
    host.engine.soft_delete_disk(&parse_name("disk")).await.unwrap();
    let deleted_at = Instant::now();
    for _ in 0..2 {
        host.connection.set_latency(100..400);
        sleep_seconds(2 * HOUR_SECONDS).await;
        std::mem::replace(&mut host, start_default_host(&cluster, |_| {}).await).process.crash();
    }
    tokio::time::sleep_until(deleted_at + retention).await;
    assert_eq!(cluster.count_objects("packs/"), 1);
    sleep_seconds(600).await;
    cluster.assert_no_data();
}

/// Returns the monthly price on S3 of the requests of an idle host's GC, while its audit always has work.
async fn measure_idle_dollars(awake_disk_count: usize, hour_count: u64) -> f64 {
    let cluster = Cluster::default();
    let host = start_default_host(&cluster, |config| config.awake_interval = Duration::from_secs(100)).await;
    let image = create_base(&host, "base").await;
    for index in 0..awake_disk_count + 600 * usize::try_from(hour_count.min(8)).unwrap() {
        let name = format!("fork-{index}");
        host.create_fork(&name, "base", "base").await;
        host.update_disk(&name, &image, [100]).await;
        if index < awake_disk_count {
            host.wake_disk(&name).await;
        }
    }
    sleep_seconds(24 * HOUR_SECONDS).await;
    let requests = host.record_requests();
    sleep_seconds(hour_count * HOUR_SECONDS).await;
    let get_price = |(method, key): &(Method, String)| match method {
        _ if key.starts_with("logs/") || key.starts_with("hosts/") => 0.0,
        Method::Get => 0.4e-6,
        Method::Put | Method::List => 5e-6,
        Method::Delete => 0.0,
    };
    let examined_count = requests.lock().iter().filter(|(_, key)| key.starts_with("packs/")).count();
    assert!(examined_count > awake_disk_count + 100, "examined_count={examined_count}");
    requests.lock().iter().map(get_price).sum::<f64>() * 730.0 / hour_count as f64
}

#[tokio::test(start_paused = true)]
async fn idle_host_spends_less_than_two_dollars_a_month() {
    let dollars = measure_idle_dollars(20, 3).await;
    assert!(dollars < 2.0, "dollars={dollars}");
}

#[tokio::test(start_paused = true)]
async fn idle_holder_releases_a_snapshot_whose_fork_another_host_has_purged() {
    let cluster = Cluster::default();
    let (holder, other) = (start_default_host(&cluster, |_| {}).await, start_default_host(&cluster, |_| {}).await);
    let image = create_base(&holder, "parent").await;
    other.create_fork("fork", "parent", "base").await;
    holder.update_disk("parent", &image, 0..8).await;
    holder.wake_disk("parent").await;
    holder.delete_snapshot("parent", "base").await;
    sleep_seconds(HOUR_SECONDS).await;
    assert_eq!(cluster.count_objects("packs/"), 2);
    other.delete_disk("fork").await;
    sleep_seconds(120).await;
    assert_eq!(cluster.count_objects("packs/"), 1);
}

#[tokio::test(start_paused = true)]
async fn frees_the_unflushed_uploads_of_a_crashed_holder_that_has_logged_no_record() {
    let cluster = Cluster::default();
    let (_collector, host) = (cluster.start_collecting_host().await, cluster.start_host().await);
    Image::default().write_blocks(&*host.create_awake_disk("disk").await, 0..1000).await;
    sleep_seconds(1).await;
    assert!(cluster.count_objects("packs/") > 0);
    host.process.crash();
    sleep_seconds(300).await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn expires_the_snapshot_of_a_disk_whose_head_still_names_a_recovered_log() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (collector, host) = (cluster.start_collecting_host().await, cluster.start_host().await);
    host.create_filled_disk("disk", 1).await;
    collector
        .engine
        .create_expiring_snapshot(&name, &parse_name("short"), Some(Duration::from_secs(300)))
        .await
        .unwrap();
    host.wake_disk("disk").await;
    sleep_seconds(10).await;
    host.process.crash();
    sleep_seconds(200).await;
    assert_eq!(collector.engine.list_snapshots(&name).await.unwrap().len(), 1);
    sleep_seconds(150).await;
    assert_eq!(collector.engine.list_snapshots(&name).await.unwrap().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn maintenance_of_a_retained_successor_does_not_restart_its_retention() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.delete_retention = Duration::from_secs(300)).await;
    let image = create_base(&host, "base").await;
    host.create_fork("fork", "base", "base").await;
    host.update_disk("fork", &image, [0]).await;
    for name in ["base", "fork"] {
        host.engine.soft_delete_disk(&parse_name(name)).await.unwrap();
        sleep_seconds(100).await;
    }
    sleep_seconds(199).await;
    assert!(host.get_metric("gc_moved_bytes") > 0.0 && cluster.count_objects("packs/") > 0);
    sleep_seconds(60).await;
    cluster.assert_no_data();
}
