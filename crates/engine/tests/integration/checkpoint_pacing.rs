//! The cost of background checkpoints.

use std::time::Duration;

use futures::future::join_all;
use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineConfig;
use wakedisk_test_support::{LogServerOptions, LogServers, Method};

use crate::fixture::{Cluster, Host, Image, generate_block, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn many_busy_disks_stay_within_the_put_budget() {
    const DISK_COUNT: u64 = 200;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.put_budget = 20).await;
    let start_guest = async |index: u64| {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        let guest = tokio::spawn(async move {
            loop {
                disk.write(0, generate_block(index + 1)).await.unwrap();
                disk.flush().await.unwrap();
                tokio::time::sleep(Duration::from_millis(2000 + 7 * index)).await;
            }
        });
        guest.abort_handle()
    };
    let guests = join_all((0..DISK_COUNT).map(start_guest)).await;
    sleep_seconds(60).await;
    let requests = host.record_requests();
    sleep_seconds(60).await;
    assert!(guests.iter().all(|guest| !guest.is_finished()));
    let count_puts = |prefix| {
        requests.lock().iter().filter(|(method, key)| *method == Method::Put && key.starts_with(prefix)).count()
    };
    let (put_count, pack_count) = (count_puts(""), count_puts("packs/"));
    assert!(put_count <= 22 * 60 && pack_count as u64 >= DISK_COUNT, "put_count={put_count} pack_count={pack_count}");
}

#[tokio::test(start_paused = true)]
async fn decompressed_size_of_records_counts_towards_the_log_size_target() {
    let cluster = Cluster::default();
    let configure = |config: &mut EngineConfig| {
        (config.log_size_target, config.checkpoint_interval) = (256 << 10, Duration::from_secs(3600));
    };
    let host = cluster.start_configured_host(configure).await;
    let disk = host.create_awake_disk("disk").await;
    // These take 3 MiB decompressed, and less than 100 bytes each as records.
    for value in 1..=192 {
        disk.write(0, vec![value; 16 << 10].into()).await.unwrap();
        disk.flush().await.unwrap();
        sleep_seconds(1).await;
    }
    let checkpoint_count = host.get_metric("checkpoints");
    assert!((3.0..=5.0).contains(&checkpoint_count), "checkpoint_count={checkpoint_count}");
}

#[tokio::test(start_paused = true)]
async fn prepared_handover_postpones_due_checkpoints_briefly() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.checkpoint_interval = Duration::from_millis(100)).await;
    host.connection.set_latency(2..3);
    let disk = host.create_awake_disk("disk").await;
    disk.prepare_handover().await;
    disk.write(0, generate_block(1)).await.unwrap();
    disk.flush().await.unwrap();
    tokio::time::sleep(Duration::from_millis(800)).await;
    assert_eq!(disk.get_status().checkpoint_generation, 0);
    sleep_seconds(1).await;
    assert_eq!(disk.get_status().checkpoint_generation, 1);
}

async fn start_host_with_servers(
    options: LogServerOptions,
    configure: impl FnOnce(&mut EngineConfig),
) -> (Cluster, Host) {
    let log_servers = LogServers::with_options(3, 0, options);
    let urls = log_servers.list_urls();
    let cluster = Cluster { log_servers: Some(log_servers), ..Cluster::default() };
    let host = cluster.start_configured_host(|config| {
        config.log_servers = urls;
        configure(config);
    });
    let host = host.await;
    (cluster, host)
}

#[tokio::test(start_paused = true)]
async fn busy_disks_on_log_servers_get_more_checkpoints_than_quiet_ones() {
    const QUIET_DISK_COUNT: u64 = 60;
    const BUSY_FLUSH_SIZE: usize = 64 << 10;
    let configure = |config: &mut EngineConfig| (config.put_budget, config.log_size_target) = (10, 2 << 20);
    let (_cluster, host) = start_host_with_servers(LogServerOptions::default(), configure).await;
    let start_guest = async |index: u64| {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        let (flush_size, delay_ms) = if index == 0 { (BUSY_FLUSH_SIZE, 25) } else { (4096, 1000 + index) };
        let guest_disk = disk.clone();
        tokio::spawn(async move {
            for value in (1..=u8::MAX).cycle() {
                guest_disk.write(0, vec![value; flush_size].into()).await.unwrap();
                guest_disk.flush().await.unwrap();
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
        });
        disk
    };
    let disks = join_all((0..=QUIET_DISK_COUNT).map(start_guest)).await;
    sleep_seconds(30).await;
    let (initial_count, mut max_generation_count) = (host.get_metric("checkpoints"), 0);
    for _ in 0..60 {
        sleep_seconds(1).await;
        let status = disks[0].get_status();
        max_generation_count = max_generation_count.max(status.generation - status.checkpoint_generation);
    }
    // Equal intervals of 4.5 s would take 800 checkpoints, and leave up to 12 MiB of the busy disk uncovered.
    let checkpoint_count = host.get_metric("checkpoints") - initial_count;
    let max_busy_bytes = max_generation_count * BUSY_FLUSH_SIZE as u64;
    assert!(
        checkpoint_count < 300.0 && max_busy_bytes < 8 << 20,
        "checkpoint_count={checkpoint_count} max_busy_bytes={max_busy_bytes}"
    );
}

#[tokio::test(start_paused = true)]
async fn return_to_equal_intervals_causes_no_burst_of_checkpoints() {
    let configure = |config: &mut EngineConfig| (config.put_budget, config.log_size_target) = (20, 4 << 20);
    let (_cluster, host) = start_host_with_servers(LogServerOptions::default(), configure).await;
    let start_guest = async |index: u64| {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        let (flush_size, delay_ms) = if index == 0 { (128 << 10, 50) } else { (4096, 1000 + index) };
        let guest = tokio::spawn(async move {
            for value in (1..=u8::MAX).cycle() {
                disk.write(0, vec![value; flush_size].into()).await.unwrap();
                disk.flush().await.unwrap();
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
        });
        guest.abort_handle()
    };
    let guests = join_all((0..100).map(start_guest)).await;
    sleep_seconds(60).await;
    let mut checkpoint_counts = Vec::new();
    // Without the busy guest, equal intervals fit the budget.
    guests[0].abort();
    for _ in 0..40 {
        let previous_count = host.get_metric("checkpoints");
        sleep_seconds(1).await;
        checkpoint_counts.push(host.get_metric("checkpoints") - previous_count);
    }
    assert!(checkpoint_counts.iter().all(|count| *count <= 20.0), "checkpoint_counts={checkpoint_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn log_stays_within_the_limit_of_its_servers() {
    let options = LogServerOptions { max_log_bytes: 4 << 20, ..LogServerOptions::default() };
    let (_cluster, host) = start_host_with_servers(options, |_| {}).await;
    let disk = host.create_awake_disk("disk").await;
    for index in 0..3000 {
        disk.write(0, generate_block(2 * index + 1)).await.unwrap();
        disk.write(4096, generate_block(2 * index + 2)).await.unwrap();
        disk.flush().await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(host.get_metric("log_server_size_target_bytes"), f64::from(1 << 20));
    assert_eq!(host.get_metric("log_server_fallback_records"), 0.0);
}

/// Flushes one block that compresses to a few bytes, every 10 ms for a minute.
async fn run_tiny_flushes(host: &Host, name: &str) {
    let disk = host.create_awake_disk(name).await;
    for index in 0..6000_u32 {
        disk.write(0, index.to_be_bytes().repeat(1024).into()).await.unwrap();
        disk.flush().await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn count_server_failures(host: &Host) -> f64 {
    host.get_metric("log_server_failures") + host.get_metric("log_server_fallback_records")
}

#[tokio::test(start_paused = true)]
async fn padding_of_small_flushes_stays_within_the_limit_of_the_servers() {
    let options = LogServerOptions { max_log_bytes: 4 << 20, ..LogServerOptions::default() };
    let (_cluster, host) = start_host_with_servers(options, |_| {}).await;
    run_tiny_flushes(&host, "disk").await;
    assert_eq!(count_server_failures(&host), 0.0);
    assert!(host.engine.list_log_servers().iter().all(|server| server.warning.is_none()));
}

#[tokio::test(start_paused = true)]
async fn four_busy_hosts_share_the_capacity_of_their_servers() {
    let options = LogServerOptions { capacity_bytes: 16 << 20, max_log_bytes: 16 << 20, ..LogServerOptions::default() };
    let (cluster, host) = start_host_with_servers(options, |_| {}).await;
    let (urls, mut hosts) = (cluster.log_servers.as_ref().unwrap().list_urls(), vec![host]);
    for _ in 0..3 {
        hosts.push(cluster.start_configured_host(|config| config.log_servers.clone_from(&urls)).await);
    }
    futures::future::join_all(hosts.iter().zip(["a", "b", "c", "d"]).map(|(host, name)| run_tiny_flushes(host, name)))
        .await;
    assert_eq!(Vec::from_iter(hosts.iter().map(count_server_failures)), [0.0; 4]);
}

#[tokio::test(start_paused = true)]
async fn reports_servers_that_are_too_small_for_the_load() {
    let options = LogServerOptions { max_log_bytes: 1 << 20, ..LogServerOptions::default() };
    let (_cluster, host) = start_host_with_servers(options, |_| {}).await;
    let list_warnings =
        || Vec::from_iter(host.engine.list_log_servers().into_iter().filter_map(|server| server.warning));
    run_tiny_flushes(&host, "disk").await;
    assert!(list_warnings().len() == 3 && list_warnings()[0].contains("--max-log-size"), "{:?}", list_warnings());
    sleep_seconds(90).await;
    assert_eq!(list_warnings(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn caches_the_frames_of_a_background_checkpoint_as_they_are_stored() {
    let cluster = Cluster::with_cache(64 << 20);
    let host = cluster.start_host().await;
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    for start in (0..256).step_by(16) {
        image.write_blocks(&disk, start..start + 16).await;
        disk.flush().await.unwrap();
    }
    sleep_seconds(60).await;
    assert_eq!(disk.get_status().dirty_bytes, 0);
    // The blocks have 1 MiB, and compress to half of that.
    let cache_bytes = host.get_metric("cache_bytes");
    assert!((f64::from(512 << 10)..f64::from(768 << 10)).contains(&cache_bytes), "cache_bytes={cache_bytes}");
    let requests = host.record_requests();
    image.assert_equal(&disk).await;
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Get && key.starts_with("packs/")));
}
