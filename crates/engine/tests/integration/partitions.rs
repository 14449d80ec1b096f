//! Flushes while one of the store's partitions fails and the others work. All times are simulated.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep};
use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineConfig;
use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, NetworkProfile};

use crate::fixture::{Cluster, Host, Image, sleep_seconds};
use crate::rules::script::{Scenario, try_flush, try_read};

const DISK_COUNT: usize = 20;
const PARTITION_COUNT: u64 = 4;

fn is_in_first_partition(key: &str) -> bool {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(key).is_multiple_of(PARTITION_COUNT)
}

/// Loses all requests for the keys of one partition, which has every descriptor or none.
fn silence_partition(host: &Host, has_descriptors: bool) {
    host.connection.set_interceptor(move |request| {
        let is_silent =
            if request.key.ends_with("descriptor") { has_descriptors } else { is_in_first_partition(request.key) };
        is_silent.then_some(Fault::LoseRequest)
    });
}

/// Returns the sorted latencies of serial flushes, each 100 ms after the previous one, while a partition is silent.
async fn measure_silent_partition(put_budget: usize, has_descriptors: bool, duration: Duration) -> Vec<Duration> {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.put_budget = put_budget).await;
    host.connection.set_latency(20..200);
    let disks =
        join_all((0..DISK_COUNT).map(async |index| host.create_awake_disk(&format!("disk-{index}")).await)).await;
    sleep_seconds(2).await;
    silence_partition(&host, has_descriptors);
    let (end, latencies) = (Instant::now() + duration, Mutex::new(Vec::new()));
    let run_guest = async |disk: &Arc<_>| {
        let mut image = Image::default();
        while Instant::now() < end {
            let block = latencies.lock().len() as u64 % 64;
            image.write_blocks(disk, [block]).await;
            let started_at = Instant::now();
            assert!(try_flush(disk).await, "put_budget={put_budget} has_descriptors={has_descriptors}");
            latencies.lock().push(started_at.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        image
    };
    let images = join_all(disks.iter().map(run_guest)).await;
    host.process.crash();
    for (index, image) in images.iter().enumerate() {
        cluster.assert_content(&format!("disk-{index}"), image).await;
    }
    let mut latencies = latencies.into_inner();
    latencies.sort();
    latencies
}

#[tokio::test(start_paused = true)]
async fn flushes_continue_while_a_partition_stays_silent_or_has_the_descriptor() {
    let default_budget = EngineConfig::default().put_budget;
    for (put_budget, has_descriptors, seconds) in [(default_budget, true, 120), (2000, true, 40), (2000, false, 40)] {
        let latencies = measure_silent_partition(put_budget, has_descriptors, Duration::from_secs(seconds)).await;
        let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        println!("put_budget={put_budget} has_descriptors={has_descriptors} p50={p50:?} p99={p99:?} max={max:?}");
        assert!(p50 < Duration::from_millis(200) && max < Duration::from_secs(3));
    }
}

#[tokio::test(start_paused = true)]
async fn idle_host_keeps_its_lease_while_the_descriptor_is_silent() {
    let mut scenario = Scenario::start().await;
    sleep_seconds(2).await;
    silence_partition(&scenario.holder, true);
    sleep_seconds(600).await;
    assert!(try_read(&scenario.disk).await && try_flush(&scenario.disk).await);
    scenario.write_and_flush([0]).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn host_without_disks_keeps_its_lease_while_the_descriptor_is_silent() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    sleep_seconds(2).await;
    host.connection.set_interceptor(|request| request.key.ends_with("descriptor").then_some(Fault::LoseRequest));
    sleep_seconds(20).await;
    let disk = host.wake_disk("disk").await;
    Image::default().write_blocks(&disk, [0]).await;
    assert!(try_flush(&disk).await);
}

#[tokio::test(start_paused = true)]
async fn large_record_in_a_silent_partition_is_sent_again() {
    let configure = |config: &mut EngineConfig| {
        (config.flush_hedge_count, config.max_record_copies) = (1, 1);
        (config.pack_size, config.inline_limit) = (16 << 20, 4 << 20);
    };
    let mut scenario = Scenario::start_configured(configure).await;
    scenario.holder.connection.set_interceptor(|request| {
        (keys::parse_lane_and_slot(request.key) == Some((0, 0))).then_some(Fault::LoseRequest)
    });
    let data = Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(2 << 20));
    scenario.other_disk.write(0, data.into()).await.unwrap();
    assert!(try_flush(&scenario.other_disk).await);
    scenario.write_and_flush([0]).await;
}

/// Applies `fault` to the commits of one partition for a minute. Returns the highest flush latency.
async fn measure_max_latency(fault: Fault) -> Duration {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.connection.set_profile(NetworkProfile { latency: "50ms".parse().unwrap(), ..NetworkProfile::default() });
    let (end, latencies) = (Instant::now() + Duration::from_secs(65), Arc::new(Mutex::new(Vec::new())));
    let run_guest = async |index: usize| {
        let (disk, mut image) = (host.create_awake_disk(&format!("disk-{index}")).await, Image::default());
        let mut flushes = Vec::new();
        sleep(Duration::from_millis(5 * index as u64)).await;
        while Instant::now() < end {
            image.write_blocks(&disk, [flushes.len() as u64 % 64]).await;
            let (disk, latencies) = (disk.clone(), latencies.clone());
            flushes.push(tokio::spawn(async move {
                let started_at = Instant::now();
                disk.flush().await.unwrap();
                latencies.lock().push(started_at.elapsed());
            }));
            sleep(Duration::from_millis(100)).await;
        }
        join_all(flushes).await.into_iter().for_each(Result::unwrap);
        image
    };
    let fail_partition = async {
        sleep_seconds(5).await;
        host.connection.set_interceptor(move |request| {
            let is_commit = request.method == Method::Put && keys::parse_lane_and_slot(request.key).is_some();
            (is_commit && is_in_first_partition(request.key)).then(|| fault.clone())
        });
        sleep_seconds(60).await;
        host.connection.set_interceptor(|_| None);
    };
    let (images, ()) = tokio::join!(join_all((0..DISK_COUNT).map(run_guest)), fail_partition);
    host.process.crash();
    cluster.assert_content("disk-0", &images[0]).await;
    *latencies.lock().iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn flushes_continue_while_one_partition_is_silent_or_throttles() {
    for fault in [Fault::LoseRequest, Fault::Refuse(StoreError::Throttled)] {
        let max_latency = measure_max_latency(fault.clone()).await;
        assert!(max_latency < Duration::from_secs(5), "fault={fault:?} max_latency={max_latency:?}");
    }
}
