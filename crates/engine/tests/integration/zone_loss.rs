//! The recovery of lost hosts on a store that is overloaded, or by many hosts at once. All times are simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Engine, EngineConfig, WakeMode};
use wakedisk_format::keys;
use wakedisk_test_support::{Fault, LogServers, Method};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, generate_block, parse_name, sleep_seconds};
use crate::loaded_fleet::{Conditions, LoadedFleet};

/// A host's share of the standard store's limits in a fleet of 125.
const WRITE_RATE_PER_HOST: f64 = 112.0;
const READ_RATE_PER_HOST: f64 = 176.0;
/// Starts at this interval need about twice a host's share.
const START_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the names and the content of `disk_count` disks, each with one record in the log of `host`, which has crashed.
pub async fn crash_with_disks(host: &Host, prefix: &str, disk_count: usize) -> Vec<(String, Image)> {
    let names = Vec::from_iter((0..disk_count).map(|index| format!("{prefix}-{index}")));
    let disks = join_all(names.iter().map(|name| host.create_awake_disk(name))).await;
    let write_disk = async |disk: &Arc<_>| {
        let mut image = Image::default();
        image.write_blocks(disk, [0]).await;
        disk.flush().await.unwrap();
        image
    };
    let images = join_all(disks.iter().map(write_disk)).await;
    host.process.crash();
    names.into_iter().zip(images).collect()
}

/// Wakes `disks` by force, all at once and on each of `hosts` in turn, and checks their content.
pub async fn wake_on_all_hosts(hosts: &[Host], disks: &[(String, Image)]) {
    let wake_disk = async |(host, (name, image)): (&Host, &(String, Image))| {
        let disk = host.engine.wake_disk(&parse_name(name), WakeMode::Force).await.unwrap();
        assert!(disk.read(0, image.get_block(0).len()).await.unwrap() == image.get_block(0), "name={name}");
    };
    let wakes = join_all(hosts.iter().cycle().zip(disks).map(wake_disk));
    timeout(Duration::from_secs(60), wakes).await.expect("the recovery has not finished");
}

async fn run_sandbox(engine: Arc<Engine>, name: String) {
    let name = parse_name(&name);
    engine.create_fork(&name, &parse_name("base"), &parse_name("snapshot")).await.unwrap();
    let disk = engine.wake_disk(&name, WakeMode::Normal).await.unwrap();
    disk.write(0, generate_block(1)).await.unwrap();
    engine.sleep_disk(&name).await.unwrap();
    engine.delete_disk(&name).await.unwrap();
}

/// Starts a sandbox on `host` after each `START_INTERVAL`, and counts those that end in `finished_count`.
fn start_sandboxes(host: &Host, prefix: String, finished_count: Arc<AtomicUsize>) {
    let (engine, process) = (host.engine.clone(), host.process.clone());
    drop(host.process.run(async move {
        for number in 0_u64.. {
            sleep(START_INTERVAL).await;
            let (sandbox, finished_count) =
                (run_sandbox(engine.clone(), format!("{prefix}-{number}")), finished_count.clone());
            drop(process.run(async move {
                sandbox.await;
                finished_count.fetch_add(1, Relaxed);
            }));
        }
    }));
}

#[tokio::test(start_paused = true)]
async fn recovery_goes_ahead_of_starts_that_exceed_the_limits_of_the_store() {
    const SURVIVOR_COUNT: u32 = 4;
    const DISK_COUNT: usize = 300;
    let fleet = LoadedFleet::new();
    let start_host = |index| fleet.start_host(index, |config| config.gc = EngineConfig::default().gc);
    let (hosts, activities): (Vec<_>, Vec<_>) =
        join_all((0..SURVIVOR_COUNT.into()).map(start_host)).await.into_iter().unzip();
    hosts[0].create_filled_disk("base", 1).await;
    hosts[0].create_snapshot("base", "snapshot").await;
    let finished_count = Arc::new(AtomicUsize::new(0));
    for (index, host) in hosts.iter().enumerate() {
        start_sandboxes(host, format!("sandbox-{index}"), finished_count.clone());
    }
    let [write_rate, read_rate] =
        [WRITE_RATE_PER_HOST, READ_RATE_PER_HOST].map(|rate| Some(rate * f64::from(SURVIVOR_COUNT)));
    fleet.set_conditions(Conditions { write_rate, read_rate, ..Conditions::default() });
    sleep_seconds(15).await;
    // The limits do not apply to this host.
    let disks = crash_with_disks(&fleet.cluster.start_host().await, "disk", DISK_COUNT).await;

    let count_puts = || activities.iter().map(|activity| activity.lock().put_count).sum::<usize>();
    let previous_put_count = count_puts();
    wake_on_all_hosts(&hosts, &disks).await;
    // The recovery itself needs 4, and the rest includes the starts and the refused requests.
    let puts_per_disk = (count_puts() - previous_put_count) / DISK_COUNT;
    assert!(puts_per_disk <= 16, "puts_per_disk={puts_per_disk}");
    let previous_finished_count = finished_count.load(Relaxed);
    sleep_seconds(5).await;
    assert!(finished_count.load(Relaxed) > previous_finished_count, "the starts have not resumed");
}

/// Returns the hosts that have listed the lanes, and the requests for the descriptor, of a takeover that copies records for
/// over 20 s while `host_count` hosts each wait for a disk.
async fn measure_slow_takeover(host_count: usize) -> (usize, usize) {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let log_id = keys::parse_log_marker_key(&cluster.store.list_keys("hosts/")[0]).unwrap();
    let (large_disk, mut image) = (holder.create_awake_disk("large").await, Image::default());
    for first_block in (0..2048).step_by(16) {
        image.write_blocks(&large_disk, first_block..first_block + 16).await;
        large_disk.flush().await.unwrap();
    }
    let hosts =
        join_all((0..host_count).map(|_| cluster.start_configured_host(|config| config.memory_limit = 2 << 20)));
    let hosts = hosts.await;
    sleep_seconds(5).await;
    let disks = crash_with_disks(&holder, "disk", host_count).await;

    let descriptor_request_count = Arc::new(AtomicUsize::new(0));
    let count_listings = |host: &Host| {
        let (list_count, request_count) = (Arc::new(AtomicUsize::new(0)), descriptor_request_count.clone());
        let (shared_count, prefix) = (list_count.clone(), keys::format_log_prefix(log_id));
        host.connection.set_interceptor(move |request| {
            let is_listing = request.method == Method::List && request.key.starts_with(&prefix);
            shared_count.fetch_add(is_listing.into(), Relaxed);
            request_count.fetch_add((request.key == keys::format_descriptor_key(log_id)).into(), Relaxed);
            let is_pack_put = request.method == Method::Put && request.key.starts_with("packs/");
            is_pack_put.then_some(Fault::DelayResponse(Duration::from_secs(3)))
        });
        list_count
    };
    let (list_counts, started_at) = (Vec::from_iter(hosts.iter().map(count_listings)), tokio::time::Instant::now());
    wake_on_all_hosts(&hosts, &[disks, vec![("large".to_owned(), image)]].concat()).await;
    assert!(started_at.elapsed() > Duration::from_secs(20), "elapsed={:?}", started_at.elapsed());
    (list_counts.iter().filter(|count| count.load(Relaxed) > 0).count(), descriptor_request_count.load(Relaxed))
}

#[tokio::test(start_paused = true)]
async fn followers_of_a_slow_takeover_neither_repeat_it_nor_poll_the_store() {
    let results = [measure_slow_takeover(16).await, measure_slow_takeover(32).await];
    assert_eq!(results.map(|(recoverer_count, _)| recoverer_count), [1, 1]);
    // Each reads the descriptor for its wake, after it has lost the claim, and at the end.
    let requests_per_host = results[1].1.saturating_sub(results[0].1) / 16;
    assert!(requests_per_host <= 8, "results={results:?}");
}

#[tokio::test(start_paused = true)]
async fn follower_replaces_a_recoverer_that_answers_it_but_has_lost_the_store() {
    let cluster = Cluster::default();
    let disks = crash_with_disks(&cluster.start_host().await, "disk", 2).await;
    let (recoverer, followers) = (cluster.start_host().await, [cluster.start_host().await]);
    let uploads = recoverer.hold_requests(Method::Put, "packs/");
    let (engine, name) = (recoverer.engine.clone(), parse_name(&disks[0].0));
    drop(recoverer.process.run(async move { engine.wake_disk(&name, WakeMode::Force).await }));
    uploads.wait_until_reached().await;
    recoverer.cut_off_store();
    // The recoverer's own stall would take 10 s.
    timeout(Duration::from_secs(9), wake_on_all_hosts(&followers, &disks[1..]))
        .await
        .expect("the claim has not expired");
}

#[tokio::test(start_paused = true)]
async fn logs_of_a_lost_zone_go_to_different_hosts_although_one_is_fastest() {
    const HOST_COUNT: usize = 8;
    let cluster = Cluster::default();
    let lost_hosts = join_all((0..HOST_COUNT).map(|_| cluster.start_host())).await;
    let hosts = join_all((0..HOST_COUNT).map(|_| cluster.start_host())).await;
    hosts[0].connection.set_latency(10..11);
    let crash_host = async |(index, host)| crash_with_disks(host, &format!("log-{index}"), HOST_COUNT).await;
    wake_on_all_hosts(&hosts, &join_all(lost_hosts.iter().enumerate().map(crash_host)).await.concat()).await;
    sleep_seconds(2).await;
    let recovery_counts = Vec::from_iter(hosts.iter().map(|host| host.get_metric("recoveries")));
    assert!(recovery_counts.iter().all(|count| *count <= 2.0), "recovery_counts={recovery_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn recovered_disk_with_few_records_takes_one_pack_and_one_swap() {
    let cluster = Cluster::default();
    let disks = crash_with_disks(&cluster.start_host().await, "disk", 10).await;
    let hosts = [cluster.start_host().await];
    let requests = hosts[0].record_requests();
    wake_on_all_hosts(&hosts, &disks).await;
    let count_puts = |prefix| {
        requests.lock().iter().filter(|(method, key)| *method == Method::Put && key.starts_with(prefix)).count()
    };
    assert_eq!(["packs/", "held/", "held-batches/", "heads/"].map(count_puts), [10, 8, 1, 10]);
    hosts[0].process.crash();
    cluster.assert_content(&disks[0].0, &disks[0].1).await;
}

#[tokio::test(start_paused = true)]
async fn burst_of_wakes_on_a_throttled_store_takes_little_more_than_one_put_each() {
    const HOST_COUNT: usize = 4;
    const DISKS_PER_HOST: usize = 800;
    let fleet = LoadedFleet::new();
    let (hosts, activities): (Vec<_>, Vec<_>) = join_all((0..HOST_COUNT as u64).map(|index| {
        fleet.start_host(index, |config| config.write_hedge_count = EngineConfig::default().write_hedge_count)
    }))
    .await
    .into_iter()
    .unzip();
    let creator = fleet.cluster.start_host().await;
    let names = Vec::from_iter((0..HOST_COUNT * DISKS_PER_HOST).map(|index| parse_name(&format!("disk-{index}"))));
    join_all(names.iter().map(async |name| creator.engine.create_disk(name, DISK_SIZE).await.unwrap())).await;
    let [write_rate, read_rate] = [WRITE_RATE_PER_HOST, READ_RATE_PER_HOST].map(|rate| Some(rate * HOST_COUNT as f64));
    fleet.set_conditions(Conditions { write_rate, read_rate, ..Conditions::default() });
    sleep_seconds(40).await;
    let count_puts = || activities.iter().map(|activity| activity.lock().accepted_put_count).sum::<usize>();
    let (previous_put_count, started_at) = (count_puts(), tokio::time::Instant::now());
    let wake_disks = async |(host, names): (&Host, &[_])| {
        let wake_disk = async |name| drop(host.engine.wake_disk(name, WakeMode::Normal).await.unwrap());
        stream::iter(names).for_each_concurrent(256, wake_disk).await;
    };
    join_all(hosts.iter().zip(names.chunks(DISKS_PER_HOST)).map(wake_disks)).await;
    let puts_per_wake = (count_puts() - previous_put_count) as f64 / names.len() as f64;
    assert!(puts_per_wake <= 1.3, "puts_per_wake={puts_per_wake} elapsed={:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn large_flush_does_not_queue_behind_the_jobs_of_a_takeover() {
    const JOB_DURATION: Duration = Duration::from_millis(20);
    const DISK_COUNT: usize = 100;
    let cluster = Cluster::default();
    let (holder, host) = (cluster.start_host().await, cluster.start_host().await);
    let (disk, disks) = (host.create_awake_disk("own").await, crash_with_disks(&holder, "lost", DISK_COUNT).await);
    host.process.set_job_duration(JOB_DURATION);
    let mut durations = Vec::new();
    let flush_repeatedly = async {
        loop {
            // A record of this size is compressed by a job.
            Image::default().write_blocks(&disk, 0..100).await;
            let start_time = tokio::time::Instant::now();
            disk.flush().await.unwrap();
            durations.push(start_time.elapsed());
        }
    };
    tokio::select! {
        () = flush_repeatedly => {}
        () = wake_on_all_hosts(std::slice::from_ref(&host), &disks) => {}
    }
    let max_duration = durations.into_iter().max().unwrap();
    assert!(max_duration < JOB_DURATION * 50, "max_duration={max_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn lost_zone_with_logs_of_several_batches_takes_few_requests_for_each_disk() {
    const LOST_COUNT: usize = 2;
    const DISKS_PER_HOST: usize = 800;
    let (mut fleet, servers) = (LoadedFleet::new(), LogServers::new(3));
    let urls = servers.list_urls();
    fleet.cluster = Cluster { log_servers: Some(servers), ..Cluster::with_cache(64 << 20) };
    let configure = |config: &mut EngineConfig| (config.log_servers, config.memory_limit) = (urls.clone(), 32 << 20);
    let hosts = join_all((0..2 * LOST_COUNT as u64).map(|index| fleet.start_host(index, configure))).await;
    let hosts = Vec::from_iter(hosts.into_iter().map(|(host, _)| host));
    let start_lost_host = |_| fleet.cluster.start_configured_host(|config| config.log_servers = urls.clone());
    let lost_hosts = join_all((0..LOST_COUNT).map(start_lost_host)).await;
    // Each has a run, and records of about 2 KiB. Those of one host make several batches.
    let write_disk = async |index: usize| {
        let (host, name) = (&lost_hosts[index / DISKS_PER_HOST], format!("disk-{index}"));
        let mut image = host.create_filled_disk(&name, 2).await;
        let (disk, record_count) = (host.wake_disk(&name).await, 4 + 150 / (1 + index % DISKS_PER_HOST) as u64);
        for block in 0..record_count {
            image.write_blocks(&disk, [16 + block]).await;
            disk.flush().await.unwrap();
            sleep(Duration::from_millis(2000 / record_count)).await;
        }
        (name, image)
    };
    let disks = join_all((0..LOST_COUNT * DISKS_PER_HOST).map(write_disk)).await;
    lost_hosts.iter().for_each(|host| host.process.crash());
    let [write_rate, read_rate] =
        [WRITE_RATE_PER_HOST, READ_RATE_PER_HOST].map(|rate| Some(rate * 3.0 * LOST_COUNT as f64));
    fleet.set_conditions(Conditions { write_rate, read_rate, ..Conditions::default() });
    let (requests, started_at) = (Vec::from_iter(hosts.iter().map(Host::record_requests)), tokio::time::Instant::now());
    wake_on_all_hosts(&hosts, &disks).await;
    let [put_count, get_count] = [Method::Put, Method::Get].map(|method| {
        let counts =
            requests.iter().map(|requests| requests.lock().iter().filter(|request| request.0 == method).count());
        counts.sum::<usize>() as f64 / disks.len() as f64
    });
    println!("put_count={put_count:.2} get_count={get_count:.2} elapsed={:?}", started_at.elapsed());
    assert!(put_count <= 2.5 && get_count <= 6.5, "put_count={put_count} get_count={get_count}");
}
