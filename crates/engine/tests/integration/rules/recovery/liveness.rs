//! Failure detection and takeovers continue despite faults that need not stop them.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{LogState, keys};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::support::*;
use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

const WAKE_TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test(start_paused = true)]
async fn recoverer_without_progress_gives_up_its_claim() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    set_script(&scenario.peer, [lose_requests(PACK_PUT)]);
    drop(start_forced_wake(&scenario.peer, "other"));
    sleep_seconds(1).await;
    let host = scenario.start_host().await;
    scenario.image.assert_equal(&timeout(WAKE_TIMEOUT, start_forced_wake(&host, "disk")).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn unavailable_head_blocks_only_its_own_disk() {
    for has_records in [true, false] {
        let (mut scenario, mut other_image) = (Scenario::start().await, Image::default());
        other_image.write_blocks(&scenario.other_disk, [0]).await;
        assert!(try_flush(&scenario.other_disk).await);
        if has_records {
            scenario.write_and_flush([0]).await;
        }
        scenario.holder.process.crash();
        set_script(&scenario.peer, [lose_requests(|request| request.key.starts_with("heads/other/"))]);
        let wake = timeout(WAKE_TIMEOUT, start_forced_wake(&scenario.peer, "disk")).await;
        scenario.image.assert_equal(&wake.unwrap_or_else(|_| panic!("has_records={has_records}"))).await;
        set_script(&scenario.peer, []);
        other_image.assert_equal(&*start_forced_wake(&scenario.peer, "other").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_without_a_zone_that_fails_only_reads_of_records() {
    for failing_zone in 0..3 {
        let mut scenario = start_zonal_scenario(Duration::from_millis(2500)).await;
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        let (connections, head_read) = (&scenario.peer.zone_connections.0, Gate::default());
        connections.iter().for_each(|zone| zone.set_latency(20..21));
        connections[failing_zone].set_latency(1..2);
        let is_head_read: Matcher = |request| HEAD_GET(request) && request.key.starts_with("heads/disk/");
        set_script(&scenario.peer, [hold_after(is_head_read, 0, &head_read)]);
        drop(start_forced_wake(&scenario.peer, "other"));
        head_read.wait_until_reached().await;
        // All commit headers have been read by now.
        sleep_seconds(1).await;
        let commits = list_seals_and_commits(&scenario.cluster.zones.0[failing_zone]).1;
        connections[failing_zone].set_interceptor(move |request| {
            (request.method == Method::Get && commits.iter().any(|key| key == request.key))
                .then_some(Fault::LoseRequest)
        });
        head_read.open();
        let wake = timeout(WAKE_TIMEOUT, start_forced_wake(&scenario.peer, "disk")).await;
        scenario.image.assert_equal(&wake.unwrap_or_else(|_| panic!("failing_zone={failing_zone}"))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_without_one_zone_reads_other_copies_or_else_reports_its_stall() {
    let record_get: Matcher = |request| request.method == Method::Get && request.offset > 0;
    for failing_zones in [&[0][..], &[1], &[0, 1]] {
        let mut scenario = start_zonal_scenario(Duration::from_millis(2500)).await;
        for block in 0..40 {
            scenario.write_and_flush([block]).await;
        }
        scenario.holder.process.crash();
        lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
        lose_zone_requests(&scenario.peer, failing_zones, record_get);
        let mut wake = Box::pin(start_forced_wake(&scenario.peer, "disk"));
        if failing_zones.len() > 1 {
            assert!(timeout(2 * WAKE_TIMEOUT, &mut wake).await.is_err());
            let cause = scenario.peer.engine.get_takeover_stall();
            assert!(cause.as_ref().is_some_and(|cause| cause.contains("needs records from s3://zone-")), "{cause:?}");
            scenario.peer.zone_connections.0.iter().for_each(|zone| zone.clear_interceptor());
        }
        let disk = timeout(2 * WAKE_TIMEOUT, wake).await.unwrap_or_else(|_| panic!("failing_zones={failing_zones:?}"));
        scenario.image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn watcher_does_not_seal_a_host_whose_heartbeats_have_resumed() {
    let (scenario, claim) = (Scenario::start().await, Gate::default());
    let watcher = scenario.cluster.start_host().await;
    let (key, gate) = (scenario.descriptor_key.clone(), claim.clone());
    watcher.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key == key).then(|| gate.hold_request())
    });
    scenario.holder.cut_off_store();
    claim.wait_until_reached().await;
    let previous_descriptor = scenario.get_descriptor_bytes();
    set_script(&scenario.holder, []);
    while scenario.get_descriptor_bytes() == previous_descriptor {
        sleep(Duration::from_millis(10)).await;
    }
    release_requests(&claim).await;
    assert_eq!(read_descriptor(&scenario).state, LogState::Active);
}

#[tokio::test(start_paused = true)]
async fn survivor_takes_over_many_hosts_that_crash_together() {
    let (cluster, mut hosts) = (Cluster::default(), Vec::new());
    for _ in 0..12 {
        hosts.push(start_passive_host(&cluster, |_| {}).await);
    }
    let survivor = cluster.start_host().await;
    sleep_seconds(10).await;
    hosts.iter().for_each(|host| host.process.crash());
    sleep_seconds(20).await;
    assert_eq!(survivor.get_metric("recoveries"), 12.0);
    sleep_seconds(10).await;
    assert_eq!(cluster.count_objects(keys::LOG_MARKERS_PREFIX), 1);
}

#[tokio::test(start_paused = true)]
async fn concurrent_takeovers_keep_their_indexes_within_the_memory_limit() {
    const MEMORY_LIMIT: u64 = 4 << 20;
    let (cluster, mut disks) = (Cluster::default(), Vec::new());
    for index in 0..8 {
        let (host, name) = (start_passive_host(&cluster, |_| {}).await, format!("disk-{index}"));
        let (disk, mut image, mut flushes) = (host.create_awake_disk(&name).await, Image::default(), Vec::new());
        for block in 0..3000 {
            image.write_blocks(&disk, [block % 4]).await;
            let disk = disk.clone();
            flushes.push(tokio::spawn(async move { try_flush(&disk).await }));
            tokio::task::yield_now().await;
        }
        assert!(join_all(flushes).await.into_iter().all(Result::unwrap));
        host.create_awake_disk(&format!("{name}-idle")).await;
        host.process.crash();
        disks.push((name, image));
    }
    let (host, head_reads) =
        (start_passive_host(&cluster, |config| config.memory_limit = MEMORY_LIMIT).await, Gate::default());
    // Each wake reads the head of an idle disk before its takeover reads that of the other.
    set_script(&host, [hold_after(HEAD_GET, disks.len(), &head_reads)]);
    let wakes = Vec::from_iter(disks.iter().map(|(name, _)| start_forced_wake(&host, &format!("{name}-idle"))));
    sleep_seconds(3).await;
    let reserved_bytes = host.get_metric("reserved_bytes");
    assert!(reserved_bytes > 0.0 && reserved_bytes < MEMORY_LIMIT as f64, "reserved_bytes={reserved_bytes}");
    head_reads.open();
    join_all(wakes).await;
    for (name, image) in &disks {
        image.assert_equal(&*start_forced_wake(&host, name).await).await;
    }
}

fn create_refusal() -> Fault {
    Fault::Refuse(StoreError::Unavailable("internal error".to_owned()))
}

/// Crashes a host whose log has 4 MiB of stored records of the disk `failing`, and a record of `intact`. Returns their
/// images, and a host with 1 MiB for decoded records, whose PUTs of the packs of `failing` get `fault`.
async fn start_recoverer_with_failing_packs(cluster: &Cluster, fault: Fault) -> (Host, [Image; 2]) {
    let holder = start_passive_host(cluster, |_| {}).await;
    let (mut images, failing) = (<[Image; 2]>::default(), holder.create_awake_disk("failing").await);
    for first_block in (0..2048).step_by(16) {
        images[0].write_blocks(&failing, first_block..first_block + 16).await;
        assert!(try_flush(&failing).await);
    }
    let intact = holder.create_awake_disk("intact").await;
    images[1].write_blocks(&intact, [0]).await;
    assert!(try_flush(&intact).await);
    holder.process.crash();
    assert_eq!(cluster.count_objects("packs/"), 0);
    let host =
        start_passive_host(cluster, |config| (config.memory_limit, config.pack_size) = (4 << 20, 64 << 10)).await;
    let prefix = keys::format_packs_prefix(failing.id());
    host.connection.set_interceptor(move |request| {
        let is_failing = request.method == Method::Put && request.key.starts_with(&prefix);
        is_failing.then(|| fault.clone())
    });
    (host, images)
}

#[tokio::test(start_paused = true)]
async fn failing_packs_of_one_disk_block_neither_its_log_nor_another_takeover() {
    let cluster = Cluster::default();
    let (host, [failing_image, intact_image]) = start_recoverer_with_failing_packs(&cluster, create_refusal()).await;
    let failing_wake = start_forced_wake(&host, "failing");
    sleep_seconds(1).await;
    let other_holder = start_passive_host(&cluster, |_| {}).await;
    let (disk, mut other_image) = (other_holder.create_awake_disk("other").await, Image::default());
    other_image.write_blocks(&disk, 0..200).await;
    assert!(try_flush(&disk).await);
    other_holder.process.crash();
    for (name, image) in [("other", other_image), ("intact", intact_image)] {
        image.assert_equal(&timeout(WAKE_TIMEOUT, start_forced_wake(&host, name)).await.expect(name)).await;
    }
    let reserved_bytes = host.get_metric("reserved_bytes");
    assert!(reserved_bytes < f64::from(2 << 20), "reserved_bytes={reserved_bytes}");
    host.connection.clear_interceptor();
    failing_image.assert_equal(&*failing_wake.await).await;
    host.process.crash();
    cluster.assert_content("failing", &failing_image).await;
}

#[tokio::test(start_paused = true)]
async fn disk_whose_dropped_packs_cannot_be_encoded_again_is_not_released() {
    let cluster = Cluster::default();
    let (host, [image, _]) = start_recoverer_with_failing_packs(&cluster, create_refusal()).await;
    start_forced_wake(&host, "intact").await;
    let commits = list_seals_and_commits(&cluster.store).1;
    let originals = Vec::from_iter(commits.iter().map(|key| (key, cluster.store.get_object(key))));
    commits.iter().for_each(|key| cluster.store.set_object(key, None));
    host.connection.clear_interceptor();
    let error = host.engine.wake_disk(&parse_name("failing"), WakeMode::Force).await.err();
    assert!(matches!(error, Some(EngineError::Damaged(_))), "error={error:?}");
    originals.into_iter().for_each(|(key, original)| cluster.store.set_object(key, original));
    cluster.assert_content("failing", &image).await;
}

#[tokio::test(start_paused = true)]
async fn hung_packs_are_dropped_without_waiting_for_a_persistent_failure() {
    let cluster = Cluster::default();
    let (host, [failing_image, _]) = start_recoverer_with_failing_packs(&cluster, Fault::LoseRequest).await;
    let failing_wake = start_forced_wake(&host, "failing");
    let other_holder = start_passive_host(&cluster, |_| {}).await;
    let (disk, mut other_image) = (other_holder.create_awake_disk("other").await, Image::default());
    other_image.write_blocks(&disk, 0..200).await;
    assert!(try_flush(&disk).await);
    other_holder.process.crash();
    sleep_seconds(1).await;
    let other_wake = timeout(Duration::from_secs(18), start_forced_wake(&host, "other"));
    other_image.assert_equal(&other_wake.await.expect("the hung packs kept their memory")).await;
    host.connection.clear_interceptor();
    failing_image.assert_equal(&*failing_wake.await).await;
    host.process.crash();
    cluster.assert_content("failing", &failing_image).await;
}

#[tokio::test(start_paused = true)]
async fn store_that_hangs_only_large_packs_delays_another_takeover_once() {
    let cluster = Cluster::default();
    let (host, [failing_image, _]) = start_recoverer_with_failing_packs(&cluster, Fault::LoseRequest).await;
    let disk_id = host.engine.get_disk_info(&parse_name("failing")).await.unwrap().id.parse().unwrap();
    let prefix = keys::format_packs_prefix(disk_id);
    host.connection.set_interceptor(move |request| {
        (request.body_size > 8 << 10 && request.key.starts_with(&prefix)).then_some(Fault::LoseRequest)
    });
    let failing_wake = start_forced_wake(&host, "failing");
    let other_holder = start_passive_host(&cluster, |_| {}).await;
    let (disk, mut other_image) = (other_holder.create_awake_disk("other").await, Image::default());
    for first_block in (0..2048).step_by(16) {
        other_image.write_blocks(&disk, first_block..first_block + 16).await;
        assert!(try_flush(&disk).await);
    }
    other_holder.process.crash();
    sleep_seconds(1).await;
    let other_wake = timeout(Duration::from_secs(18), start_forced_wake(&host, "other"));
    other_image.assert_equal(&other_wake.await.expect("the hung packs kept their memory")).await;
    sleep_seconds(100).await;
    host.connection.clear_interceptor();
    failing_image.assert_equal(&*failing_wake.await).await;
    host.process.crash();
    cluster.assert_content("failing", &failing_image).await;
}
