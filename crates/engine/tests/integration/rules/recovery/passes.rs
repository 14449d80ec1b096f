//! Logs whose index does not fit in memory are taken over in several passes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{LogDescriptor, LogState, decode_object, keys};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, Zones};

use super::support::{list_seals_and_commits, lose_zone_requests};
use crate::commit_log::damage_records;
use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

const MEMORY_LIMIT: u64 = 2 << 20;

/// Crashes a host whose disks `<prefix>-<index>` have `record_count` records each, and returns their names and images.
async fn crash_busy_host(
    cluster: &Cluster,
    prefix: &str,
    (disk_count, record_count): (usize, u64),
    has_log_stores: bool,
) -> Vec<(String, Image)> {
    let log_stores = if has_log_stores { Zones::list_addresses() } else { Vec::new() };
    let (host, mut disks) = (start_passive_host(cluster, |config| config.log_stores = log_stores).await, Vec::new());
    for name in (0..disk_count).map(|index| format!("{prefix}-{index:02}")) {
        let (disk, mut image, mut flushes) = (host.create_awake_disk(&name).await, Image::default(), Vec::new());
        for index in 0..record_count {
            if index % 50 == 0 {
                image.write_blocks(&disk, [index / 50]).await;
            } else {
                image.trim_blocks(&disk, 1000 + index % 100..1001 + index % 100).await;
            }
            let disk = disk.clone();
            flushes.push(tokio::spawn(async move { try_flush(&disk).await }));
            tokio::task::yield_now().await;
        }
        assert!(join_all(flushes).await.into_iter().all(Result::unwrap));
        disks.push((name, image));
    }
    host.process.crash();
    assert_eq!(host.get_metric("checkpoints"), 0.0);
    sleep_seconds(1).await;
    disks
}

async fn start_small_host(cluster: &Cluster) -> Host {
    start_passive_host(cluster, |config| config.memory_limit = MEMORY_LIMIT).await
}

/// Wakes all `disks`, checks their content, and returns the highest value of `reserved_bytes` until they were awake.
async fn wake_and_measure(host: &Host, disks: &[(String, Image)]) -> f64 {
    let mut peak_bytes = 0.0;
    let measure = async {
        loop {
            peak_bytes = host.get_metric("reserved_bytes").max(peak_bytes);
            sleep(Duration::from_millis(2)).await;
        }
    };
    let awake_disks: Vec<Arc<_>> = tokio::select! {
        disks = join_all(disks.iter().map(|(name, _)| start_forced_wake(host, name))) => disks,
        disks = measure => disks,
    };
    for (disk, (_, image)) in awake_disks.iter().zip(disks) {
        image.assert_equal(disk).await;
    }
    peak_bytes
}

#[tokio::test(start_paused = true)]
async fn one_takeover_keeps_its_index_within_the_memory_limit() {
    for (counts, has_log_stores) in [((30, 400), false), ((30, 400), true), ((1, 10_000), false), ((2, 5000), true)] {
        let cluster = Cluster::default();
        let disks = crash_busy_host(&cluster, "disk", counts, has_log_stores).await;
        let peak_bytes = wake_and_measure(&start_small_host(&cluster).await, &disks).await;
        assert!(
            peak_bytes < MEMORY_LIMIT as f64,
            "peak_bytes={peak_bytes} counts={counts:?} has_log_stores={has_log_stores}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_takeovers_keep_their_indexes_within_the_memory_limit() {
    let (cluster, mut logs) = (Cluster::default(), Vec::new());
    for index in 0..8 {
        logs.push(crash_busy_host(&cluster, &format!("log-{index}"), (20, 60), false).await);
    }
    let host = start_small_host(&cluster).await;
    let (swaps, mut wakes) = (host.hold_requests(Method::Put, "heads/"), Vec::new());
    for disks in &logs {
        wakes.push(start_forced_wake(&host, &disks[0].0));
        sleep_seconds(15).await;
    }
    let reserved_bytes = host.get_metric("reserved_bytes");
    assert!(reserved_bytes < MEMORY_LIMIT as f64, "reserved_bytes={reserved_bytes}");
    swaps.open();
    join_all(wakes).await;
    wake_and_measure(&host, &logs.concat()).await;
}

#[tokio::test(start_paused = true)]
async fn deferred_disk_is_not_released_as_idle_while_an_earlier_pass_stalls() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster, "disk", (10, 400), false).await;
    let (host, swap) = (start_small_host(&cluster).await, Gate::default());
    set_script(&host, [hold_first_key(HEAD_PUT, &swap)]);
    let first_wake = start_forced_wake(&host, &disks[0].0);
    swap.wait_until_reached().await;
    let last_wake = start_forced_wake(&host, &disks[9].0);
    sleep_seconds(30).await;
    swap.open();
    disks[0].1.assert_equal(&*first_wake.await).await;
    disks[9].1.assert_equal(&*last_wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn outcome_has_the_damaged_disks_and_released_epochs_of_every_pass() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster, "disk", (10, 400), false).await;
    let key = keys::format_descriptor_key(keys::parse_log_marker_key(&cluster.store.list_keys("hosts/")[0]).unwrap());
    damage_records(&cluster, "disk-00");
    let host = start_small_host(&cluster).await;
    let error = host.engine.wake_disk(&parse_name("disk-00"), WakeMode::Force).await.err();
    assert!(matches!(error, Some(EngineError::Damaged(_))), "error={error:?}");
    let LogDescriptor { state, .. } = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    let LogState::Recovered(outcome) = state else { panic!("state={state:?}") };
    let damaged_names = BTreeSet::from_iter(outcome.damaged_disks.iter().map(|key| key.name.as_str()));
    assert_eq!((damaged_names, outcome.released_epochs.len()), (["disk-00"].into(), 9));
    wake_and_measure(&host, &disks[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn outlined_disk_is_not_released_if_a_slot_vanishes_before_its_window() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster, "disk", (1, 3000), false).await;
    let (host, name) = (start_small_host(&cluster).await, parse_name("disk-00"));
    let commits = list_seals_and_commits(&cluster.store).1;
    let originals = Vec::from_iter(commits.iter().map(|key| (key, cluster.store.get_object(key))));
    // The first pack is that of the first window.
    let (store, deleted_keys) = (cluster.store.clone(), commits.clone());
    host.connection.set_interceptor(move |request| {
        deleted_keys.iter().filter(|_| PACK_PUT(request)).for_each(|key| store.set_object(key, None));
        None
    });
    let error = host.engine.wake_disk(&name, WakeMode::Force).await.err();
    assert!(matches!(error, Some(EngineError::Damaged(_))), "error={error:?}");
    host.connection.clear_interceptor();
    originals.into_iter().for_each(|(key, original)| cluster.store.set_object(key, original));
    wake_and_measure(&host, &disks).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_passes_block_no_other_disk() {
    let refusal = Fault::Refuse(StoreError::Unavailable("internal error".to_owned()));
    for (method, fault, has_log_stores) in [(Method::Get, refusal, false), (Method::Put, Fault::LoseRequest, true)] {
        let cluster = Cluster::default();
        let disks = crash_busy_host(&cluster, "disk", (10, 400), has_log_stores).await;
        let host = start_small_host(&cluster).await;
        host.connection.set_interceptor(move |request| {
            let is_failing = ["heads/disk-00/", "heads/disk-09/"].iter().any(|prefix| request.key.starts_with(prefix));
            (is_failing && request.method == method).then(|| fault.clone())
        });
        wake_and_measure(&host, &disks[1..2]).await;
        timeout(Duration::from_secs(60), wake_and_measure(&host, &disks[2..9])).await.expect("the wakes are blocked");
        // Several rounds end meanwhile, and none may release a failing disk without its records.
        sleep_seconds(100).await;
        host.connection.clear_interceptor();
        wake_and_measure(&host, &[&disks[..1], &disks[9..]].concat()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_pass_waits_for_a_silent_or_stalled_zone() {
    let record_get: Matcher = |request| request.method == Method::Get && request.offset > 0;
    for (zone, matcher, max_seconds) in [(2, ANY_REQUEST, 9), (0, record_get, 14)] {
        let cluster = Cluster::default();
        let disks = crash_busy_host(&cluster, "disk", (20, 400), true).await;
        let (host, started_at) = (start_small_host(&cluster).await, Instant::now());
        lose_zone_requests(&host, &[zone], matcher);
        wake_and_measure(&host, &disks).await;
        assert!(started_at.elapsed().as_secs() < max_seconds, "zone={zone} elapsed={:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn later_pass_waits_for_a_silent_zone_once_the_others_are_too_few() {
    let cluster = Cluster::default();
    let disks = crash_busy_host(&cluster, "disk", (20, 400), true).await;
    let host = start_small_host(&cluster).await;
    lose_zone_requests(&host, &[2], ANY_REQUEST);
    wake_and_measure(&host, &disks[..1]).await;
    cluster.zones.erase_zone(0);
    let mut last_wake = Box::pin(start_forced_wake(&host, &disks[19].0));
    assert!(timeout(Duration::from_secs(30), &mut last_wake).await.is_err(), "one log store sufficed");
    host.zone_connections.0[2].clear_interceptor();
    disks[19].1.assert_equal(&*last_wake.await).await;
    wake_and_measure(&host, &disks[1..19]).await;
}

/// Returns how long the forced wake of a disk takes whose pass copies records for over 10 s.
async fn measure_slow_pass(is_other_disk_failing: bool) -> Duration {
    let cluster = Cluster::default();
    let holder = start_passive_host(&cluster, |_| {}).await;
    let (mut image, mut flushes) = (Image::default(), Vec::new());
    let disk = holder.create_awake_disk("disk").await;
    for first_block in (0..2048).step_by(16) {
        image.write_blocks(&disk, first_block..first_block + 16).await;
        assert!(try_flush(&disk).await);
    }
    for name in (0..10).map(|index| format!("trimmed-{index}")) {
        let disk = holder.create_awake_disk(&name).await;
        for index in 0..400 {
            Image::default().trim_blocks(&disk, index..index + 1).await;
            let disk = disk.clone();
            flushes.push(tokio::spawn(async move { try_flush(&disk).await }));
            tokio::task::yield_now().await;
        }
    }
    assert!(join_all(flushes).await.into_iter().all(Result::unwrap));
    holder.process.crash();
    let host = start_small_host(&cluster).await;
    host.connection.set_interceptor(move |request| {
        if is_other_disk_failing && HEAD_PUT(request) && request.key.starts_with("heads/other/") {
            return Some(Fault::Refuse(StoreError::Unavailable("internal error".to_owned())));
        }
        PACK_PUT(request).then_some(Fault::DelayResponse(RESPONSE_DELAY))
    });
    let engine = host.engine.clone();
    drop(host.process.run(async move { engine.create_disk(&parse_name("other"), 1 << 20).await }));
    let started_at = Instant::now();
    let disk = start_forced_wake(&host, "disk").await;
    let duration = started_at.elapsed();
    assert_eq!(host.engine.get_store_error().is_some(), is_other_disk_failing);
    image.assert_equal(&disk).await;
    duration
}

#[tokio::test(start_paused = true)]
async fn unrelated_failure_cancels_no_pass_that_copies_records() {
    let (expected, actual) = (measure_slow_pass(false).await, measure_slow_pass(true).await);
    assert!(expected > Duration::from_secs(15), "expected={expected:?}");
    assert!(actual < expected + RESPONSE_DELAY, "expected={expected:?} actual={actual:?}");
}

#[tokio::test(start_paused = true)]
async fn small_host_reads_a_bounded_number_of_slots_at_once() {
    let cluster = Cluster::default();
    let holder = start_passive_host(&cluster, |_| {}).await;
    let (disk, mut image) = (holder.create_awake_disk("disk").await, Image::default());
    for block in 0..600 {
        image.write_blocks(&disk, [block]).await;
        assert!(try_flush(&disk).await);
    }
    holder.process.crash();
    let host = start_passive_host(&cluster, |config| config.memory_limit = 64 << 20).await;
    let read_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = read_times.clone();
    host.connection.set_interceptor(move |request| {
        let is_slot_read = request.method == Method::Get && keys::parse_slot_key(request.key).is_some();
        recorded_times.lock().extend(is_slot_read.then(Instant::now));
        is_slot_read.then_some(Fault::DelayResponse(Duration::from_secs(1)))
    });
    image.assert_equal(&*start_forced_wake(&host, "disk").await).await;
    let times = read_times.lock();
    let count_concurrent =
        |index: usize| times[index..].partition_point(|time| *time - times[index] < Duration::from_secs(1));
    let peak_count = (0..times.len()).map(count_concurrent).max().unwrap();
    // Each of the 32 lanes also has its seal read.
    assert!((256..=256 + 32).contains(&peak_count), "peak_count={peak_count}");
}
