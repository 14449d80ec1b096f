//! Flushes while one of the store's partitions fails and the others work. All times are simulated.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep};
use wakedisk_block::BlockDevice;
use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, NetworkProfile};

use crate::fixture::{Cluster, Image, sleep_seconds};

const DISK_COUNT: usize = 20;
const PARTITION_COUNT: u64 = 4;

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
            let partition = BuildHasherDefault::<DefaultHasher>::new().hash_one(request.key) % PARTITION_COUNT;
            let is_commit = request.method == Method::Put && keys::parse_lane_and_slot(request.key).is_some();
            (is_commit && partition == 0).then(|| fault.clone())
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
