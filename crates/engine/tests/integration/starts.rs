//! The requests of forks and wakes. The clock is simulated and the latency constant, so durations count round trips.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, EngineError, ForkSpecification, WakeMode};
use wakedisk_format::{DiskKey, Head, keys};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_unfinalized_cluster;

const LATENCY_MILLISECONDS: u64 = 100;

/// Returns a host that has not read `parent@base`, and the content of that.
async fn start_cold_host(cluster: &Cluster) -> (Host, Image) {
    let (creator, host) = (cluster.start_host().await, cluster.start_host().await);
    let image = creator.create_filled_disk("parent", 4).await;
    creator.create_snapshot("parent", "base").await;
    host.connection.set_latency(LATENCY_MILLISECONDS..LATENCY_MILLISECONDS + 1);
    (host, image)
}

fn specify_fork(name: &str, snapshot_name: Option<&str>) -> ForkSpecification {
    ForkSpecification::new(&parse_name(name), &parse_name("parent"), snapshot_name.map(parse_name).as_ref())
}

/// Returns the output of `operation`, its sequential round trips, and its LISTs.
async fn count_requests<T>(host: &Host, operation: impl Future<Output = T>) -> (T, [usize; 2]) {
    let (requests, start_time) = (host.record_requests(), Instant::now());
    let output = operation.await;
    let round_trip_count = start_time.elapsed().as_millis() / u128::from(LATENCY_MILLISECONDS);
    let list_count = requests.lock().iter().filter(|(method, key)| *method == Method::List && key != "hosts/").count();
    (output, [round_trip_count.try_into().unwrap(), list_count])
}

#[tokio::test(start_paused = true)]
async fn fork_with_wake_has_its_first_block_after_four_round_trips() {
    let cluster = Cluster::with_cache(64 << 20);
    let (host, image) = start_cold_host(&cluster).await;
    let start = async {
        let (_, disk) = host.engine.fork_and_wake_disk(specify_fork("fork", Some("base"))).await.unwrap();
        disk.unwrap().read(0, 4096).await.unwrap()
    };
    assert_eq!(count_requests(&host, start).await, (image.get_block(0), [4, 0]));
}

#[tokio::test(start_paused = true)]
async fn wake_after_a_fork_or_a_sleep_on_the_same_host_takes_one_round_trip() {
    let cluster = Cluster::with_cache(64 << 20);
    let (host, image) = start_cold_host(&cluster).await;
    assert_eq!(count_requests(&host, host.create_fork("fork", "parent", "base")).await.1, [4, 0]);
    for _ in 0..2 {
        let start = async { host.wake_disk("fork").await.read(0, 4096).await.unwrap() };
        assert_eq!(count_requests(&host, start).await, (image.get_block(0), [1, 0]));
        host.sleep_disk("fork").await;
    }
}

#[tokio::test(start_paused = true)]
async fn running_disk_is_snapshotted_in_two_round_trips_and_forked_in_four() {
    let cluster = Cluster::with_cache(64 << 20);
    let (host, mut image) = start_cold_host(&cluster).await;
    let disk = host.wake_disk("parent").await;
    sleep_seconds(5).await;
    image.write_blocks(&disk, [1]).await;
    assert_eq!(count_requests(&host, host.create_snapshot("parent", "running")).await.1, [2, 0]);
    image.write_blocks(&disk, [2]).await;
    let (result, counts) = count_requests(&host, host.engine.fork_and_wake_disk(specify_fork("fork", None))).await;
    assert_eq!(counts, [4, 0]);
    image.assert_equal(&result.unwrap().1.unwrap()).await;
    host.process.crash();
    cluster.assert_content("fork", &image).await;
    cluster.assert_content("parent", &image).await;
}

#[tokio::test(start_paused = true)]
async fn undelete_to_the_same_name_takes_six_round_trips() {
    let cluster = Cluster::default();
    let ((host, image), name) = (start_cold_host(&cluster).await, parse_name("parent"));
    for _ in 0..3 {
        host.engine.soft_delete_disk(&name).await.unwrap();
        let (result, counts) = count_requests(&host, host.engine.undelete_disk(&name, None, &name)).await;
        assert_eq!((result.unwrap().already_existed, counts), (false, [6, 1]));
    }
    cluster.assert_content("parent", &image).await;
}

#[tokio::test(start_paused = true)]
async fn requests_for_a_reused_name_grow_with_the_logarithm_of_its_incarnations() {
    for (tombstone_count, max_round_trip_count, max_list_count) in [(1, 8, 1), (900, 7, 1), (50_000, 20, 2)] {
        let cluster = Cluster::default();
        let (host, image) = start_cold_host(&cluster).await;
        for incarnation in 0..tombstone_count {
            let key = keys::format_head_key(&DiskKey { name: parse_name("fork"), incarnation });
            let tombstone = Head::new_final_tombstone(u128::from(incarnation).into());
            cluster.store.set_object(&key, Some(tombstone.encode(&key)));
        }
        let ((), [round_trip_count, list_count]) =
            count_requests(&host, host.create_fork("fork", "parent", "base")).await;
        assert!(
            round_trip_count <= max_round_trip_count && list_count <= max_list_count,
            "tombstone_count={tombstone_count} round_trip_count={round_trip_count} list_count={list_count}"
        );
        let key = keys::format_head_key(&DiskKey { name: parse_name("fork"), incarnation: tombstone_count });
        assert!(cluster.store.get_object(&key).is_some(), "key={key}");
        image.assert_equal(&*cluster.start_host().await.wake_disk("fork").await).await;
    }
}

/// An earlier release has left no marker of an incarnation.
#[tokio::test(start_paused = true)]
async fn fork_finds_a_disk_behind_lost_tombstones_before_and_after_the_finalization() {
    for is_finalized in [false, true] {
        let (cluster, name) = (create_unfinalized_cluster(), parse_name("fork"));
        let (host, _) = start_cold_host(&cluster).await;
        let creator = cluster.start_host().await;
        for _ in 0..2 {
            creator.engine.create_disk(&name, DISK_SIZE).await.unwrap();
            creator.delete_disk("fork").await;
        }
        let image = creator.create_filled_disk("fork", 2).await;
        creator.engine.shut_down().await.unwrap();
        let lost_keys = cluster.store.list_keys("heads/fork/").into_iter().filter(|key| key != "heads/fork/00000002");
        lost_keys.for_each(|key| cluster.store.set_object(&key, None));
        if is_finalized {
            host.engine.finalize_bucket(&Default::default()).await.unwrap();
        }
        let result = host.engine.fork_disk(specify_fork("fork", Some("base"))).await;
        assert!(matches!(result, Err(EngineError::AlreadyExists(_))), "is_finalized={is_finalized} result={result:?}");
        image.assert_equal(&*cluster.start_host().await.wake_disk("fork").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wake_does_not_rely_on_a_head_that_another_host_has_changed() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (host, other_host) = (cluster.start_host().await, cluster.start_host().await);
    [&host, &other_host].iter().for_each(|host| host.connection.set_latency(2..3));
    let image = host.create_filled_disk("disk", 2).await;
    let image = other_host.update_disk("disk", &image, 1..3).await;
    image.assert_equal(&*host.wake_disk("disk").await).await;

    host.sleep_disk("disk").await;
    other_host.update_disk("disk", &image, 0..1).await;
    other_host.wake_disk("disk").await;
    let result = host.engine.wake_disk(&name, WakeMode::Normal).await.map(drop);
    assert!(matches!(result, Err(EngineError::HeldElsewhere { .. })), "result={result:?}");

    other_host.sleep_disk("disk").await;
    host.update_disk("disk", &image, 0..1).await;
    other_host.delete_disk("disk").await;
    let image = other_host.create_filled_disk("disk", 1).await;
    image.assert_equal(&*host.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn hosts_share_the_limit_on_hedged_requests_for_one_base() {
    let (cluster, host_count, fork_count) = (Cluster::default(), 100, 100);
    let (_, image) = start_cold_host(&cluster).await;
    let other_hosts = futures::future::join_all((2..host_count).map(|_| cluster.start_host())).await;
    let host =
        cluster.start_configured_host(|config| (config.read_hedge_count, config.write_hedge_count) = (12, 3)).await;
    sleep_seconds(20).await;
    let (requests, start_time) = (host.record_requests(), Instant::now());
    let create_fork = async |index: u32| {
        tokio::time::sleep(Duration::from_millis(20) * index).await;
        host.create_fork(&format!("fork-{index}"), "parent", "base").await;
    };
    futures::future::join_all((0..fork_count).map(create_fork)).await;
    let seconds = start_time.elapsed().as_secs_f64();
    for (method, prefix, per_fork, total_rate) in
        [(Method::Get, "heads/parent/", 2, 2000), (Method::Put, "pins/", 1, 1000)]
    {
        let count =
            requests.lock().iter().filter(|request| request.0 == method && request.1.starts_with(prefix)).count();
        let (copy_count, limit) =
            (count as f64 - f64::from(per_fork * fork_count), 24.0 + seconds * f64::from(total_rate / host_count));
        assert!(0.0 < copy_count && copy_count <= limit, "prefix={prefix} copy_count={copy_count} limit={limit}");
    }
    drop(other_hosts);
    cluster.assert_content("fork-99", &image).await;
}

#[tokio::test(start_paused = true)]
async fn collects_what_a_late_copy_has_created_again() {
    for prefix in ["packs/", "pins/", "live/fork/"] {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.write_hedge_count = 3).await;
        let image = host.create_filled_disk("parent", 4).await;
        host.create_snapshot("parent", "base").await;
        sleep_seconds(60).await;
        let keys = cluster.store.list_keys(prefix);
        host.inject_fault(Method::Put, prefix, 0, Fault::FailThenApply(Duration::from_secs(20)));
        host.create_fork("fork", "parent", "base").await;
        host.update_disk("fork", &image, 0..1).await;
        host.delete_disk("fork").await;
        for (seconds, is_created) in [(12, false), (10, true), (90, false)] {
            sleep_seconds(seconds).await;
            assert_eq!(cluster.store.list_keys(prefix) != keys, is_created, "prefix={prefix} seconds={seconds}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lifetime_sends_copies_only_of_the_puts_of_its_start_and_sleep() {
    const LIFETIME_COUNT: usize = 100;
    let cluster = Cluster::with_cache(64 << 20);
    let (_, image) = start_cold_host(&cluster).await;
    let configure = |config: &mut EngineConfig| {
        (config.gc.is_enabled, config.read_hedge_count, config.write_hedge_count) = (true, 12, 3);
    };
    let host = cluster.start_configured_host(configure).await;
    host.connection.set_latency(20..200);
    sleep_seconds(120).await;
    let requests = host.record_requests();
    for name in (0..LIFETIME_COUNT).map(|index| format!("fork-{index}")) {
        let (_, disk) = host.engine.fork_and_wake_disk(specify_fork(&name, Some("base"))).await.unwrap();
        image.clone().write_blocks(&disk.unwrap(), [0]).await;
        host.sleep_disk(&name).await;
        host.delete_disk(&name).await;
    }
    sleep_seconds(30).await;
    let mut counts = BTreeMap::<_, usize>::new();
    for (method, key) in requests.lock().iter() {
        let directory = if key.starts_with("heads/parent") { "parent" } else { key.split('/').next().unwrap() };
        *counts.entry(format!("{method:?} {directory}")).or_default() += 1;
    }
    // Four copies of the reservation and of the commit, three of the sleep, and one of the purge and the final tombstone.
    let expected_counts = [("heads", 13), ("live", 3), ("pins", 4), ("held", 1), ("packs", 3), ("deleted", 1)];
    for (directory, expected_count) in expected_counts {
        assert_eq!(counts[&format!("Put {directory}")] / LIFETIME_COUNT, expected_count, "counts={counts:?}");
    }
    println!("counts={counts:?}");
}

#[tokio::test(start_paused = true)]
async fn undelete_by_id_reads_many_incarnations_at_once() {
    let cluster = Cluster::default();
    let ((host, image), name) = (start_cold_host(&cluster).await, parse_name("parent"));
    let disk_id = host.engine.get_disk_info(&name).await.unwrap().id.parse().unwrap();
    host.engine.soft_delete_disk(&name).await.unwrap();
    for incarnation in 1..6000 {
        let key = keys::format_head_key(&DiskKey { name: name.clone(), incarnation });
        cluster.store.set_object(&key, Some(Head::new_final_tombstone(u128::from(incarnation).into()).encode(&key)));
    }
    let (result, [round_trip_count, _]) =
        count_requests(&host, host.engine.undelete_disk(&name, Some(disk_id), &name)).await;
    assert!(result.is_ok() && round_trip_count < 100, "round_trip_count={round_trip_count}");
    image.assert_equal(&*host.wake_disk("parent").await).await;
}
