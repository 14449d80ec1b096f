//! Flushes on a full link, beyond the log stores' budget, and beside a silent part of the store. Times are simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig, WakeMode};
use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, NetworkProfile, Zones};

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

/// Flushes `block_count` blocks every `interval`, without waiting for earlier flushes. Returns the latencies, sorted.
async fn run_guest(disk: &Arc<Disk>, block_count: u64, interval: Duration, duration: Duration) -> Vec<Duration> {
    let (mut flushes, mut image, end) = (Vec::new(), Image::default(), Instant::now() + duration);
    while Instant::now() < end {
        let (disk, started_at) = (disk.clone(), Instant::now());
        image.write_blocks(&disk, 0..block_count).await;
        flushes.push(tokio::spawn(async move { disk.flush().await.map(|()| started_at.elapsed()).unwrap() }));
        sleep(interval).await;
    }
    let mut latencies: Vec<_> = join_all(flushes).await.into_iter().map(Result::unwrap).collect();
    latencies.sort();
    latencies
}

async fn start_host(cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> (Host, Arc<Disk>, Arc<Disk>) {
    let host = cluster
        .start_configured_host(|config| {
            config.pack_size = EngineConfig::default().pack_size;
            configure(config);
        })
        .await;
    let (heavy, light) = (host.create_awake_disk("heavy").await, host.create_awake_disk("light").await);
    (host, heavy, light)
}

#[tokio::test(start_paused = true)]
async fn light_guest_does_not_wait_behind_the_backlog_of_a_heavy_one() {
    let cluster = Cluster::default();
    let (host, heavy, light) = start_host(&cluster, |_| {}).await;
    let link_rate = Some("100Mbit".parse().unwrap());
    host.connection.set_profile(NetworkProfile { link_rate, ..NetworkProfile::default() });
    // The heavy guest offers twice what the link carries.
    let measure_light_guest = async {
        sleep_seconds(8).await;
        run_guest(&light, 1, Duration::from_millis(100), Duration::from_secs(4)).await
    };
    let (heavy_latencies, light_latencies) =
        tokio::join!(run_guest(&heavy, 128, Duration::from_millis(10), Duration::from_secs(12)), measure_light_guest);
    let (heavy_max, light_max) = (*heavy_latencies.last().unwrap(), *light_latencies.last().unwrap());
    assert!(heavy_max > Duration::from_secs(5) && light_max < Duration::from_secs(1), "{heavy_max:?} {light_max:?}");
}

#[tokio::test(start_paused = true)]
async fn only_repeated_medium_flushes_go_to_packs_on_a_full_link() {
    let cluster = Cluster::default();
    let (host, heavy, disk) = start_host(&cluster, |config| config.inline_limit = config.pack_size).await;
    let link_rate = Some("100Mbit".parse().unwrap());
    host.connection.set_profile(NetworkProfile { link_rate, ..NetworkProfile::default() });
    let count_streamed_packs = || {
        let metrics = host.engine.get_metrics().into_iter().filter(|metric| metric.name == "store_requests");
        metrics.filter(|metric| metric.labels.contains(&("class", "stream"))).map(|metric| metric.value).sum::<f64>()
    };
    let flush_twice = async {
        sleep_seconds(3).await;
        for expected_count in [0.0, 1.0] {
            assert_eq!(host.get_metric("upload_link_full"), 1.0);
            Image::default().write_blocks(&disk, 0..600).await;
            disk.flush().await.unwrap();
            assert_eq!(count_streamed_packs(), expected_count);
        }
    };
    tokio::join!(run_guest(&heavy, 128, Duration::from_millis(20), Duration::from_secs(5)), flush_twice);
}

#[tokio::test(start_paused = true)]
async fn records_beyond_the_budget_of_the_log_stores_go_to_the_main_bucket() {
    const PUT_BUDGET: usize = 40;
    let cluster = Cluster::default();
    let configure = |config: &mut EngineConfig| {
        (config.log_stores, config.log_store_put_budget) = (Zones::list_addresses(), PUT_BUDGET)
    };
    let (host, heavy, light) = start_host(&cluster, configure).await;
    let sum_puts = |name: &str| {
        let metrics = host.engine.get_metrics().into_iter();
        let puts = metrics.filter(|metric| metric.name == name && metric.labels.contains(&("method", "put")));
        puts.map(|metric| metric.value).sum::<f64>()
    };
    let duration = Duration::from_secs(10);
    let (heavy_latencies, _) = tokio::join!(
        run_guest(&heavy, 128, Duration::from_millis(20), duration),
        run_guest(&light, 1, Duration::from_millis(20), duration)
    );
    let cost = sum_puts("log_store_requests") + sum_puts("log_store_request_bytes") / 380e3;
    let spilled_count = host.get_metric("log_store_spilled_records");
    assert!(cost <= 1.2 * PUT_BUDGET as f64 * duration.as_secs_f64(), "cost={cost}");
    assert!((100.0..=heavy_latencies.len() as f64).contains(&spilled_count), "spilled_count={spilled_count}");
}

#[tokio::test(start_paused = true)]
async fn replaces_stuck_lanes_and_a_takeover_reads_and_seals_the_new_ones() {
    const LANE_COUNT: usize = 4;
    let cluster = Cluster::default();
    let (host, disk, _) = start_host(&cluster, |config| config.lane_count = LANE_COUNT).await;
    let mut image = Image::default();
    // One more of the first lanes gets stuck every 4 s, and no checkpoint succeeds.
    for stuck_count in 1..=LANE_COUNT {
        host.connection.set_interceptor(move |request| {
            let is_stuck = keys::parse_lane_and_slot(request.key).is_some_and(|(lane, _)| lane < stuck_count);
            (request.method == Method::Put && (is_stuck || request.key.starts_with("heads/")))
                .then_some(Fault::LoseRequest)
        });
        for block in 0..20 {
            image.write_blocks(&disk, [block]).await;
            timeout(Duration::from_secs(2), disk.flush()).await.expect("the flush stalled").unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    }
    host.connection
        .set_interceptor(|request| keys::parse_lane_and_slot(request.key).is_none().then_some(Fault::LoseRequest));
    let peer = cluster.start_host().await;
    let woken = peer.engine.wake_disk(&parse_name("heavy"), WakeMode::Force).await.unwrap();
    image.assert_equal(&woken).await;
    image.write_blocks(&disk, [0]).await;
    assert!(!matches!(timeout(Duration::from_secs(20), disk.flush()).await, Ok(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn failing_packs_of_one_disk_block_no_upload_of_another() {
    let errors = [StoreError::Unavailable("partition".to_owned()), StoreError::Throttled];
    for fault in errors.map(Fault::Refuse).into_iter().chain([Fault::LoseRequest]) {
        let cluster = Cluster::default();
        let (host, heavy, light) = start_host(&cluster, |_| {}).await;
        let (prefix, injected_fault) = (format!("packs/{}/", heavy.id()), fault.clone());
        host.connection
            .set_interceptor(move |request| request.key.starts_with(&prefix).then(|| injected_fault.clone()));
        Image::default().write_blocks(&heavy, 0..80_000).await;
        sleep_seconds(3).await;
        Image::default().write_blocks(&light, 0..10_000).await;
        assert!(timeout(Duration::from_secs(60), light.flush()).await.is_ok(), "fault={fault:?}");
        host.process.crash();
    }
}
