//! Forks that race with the deletion and collection of their snapshot.

use tokio::time::Instant;
use wakedisk_engine::{Creation, EngineError, ForkSpecification, GcOptions};
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};

/// Creates `parent` with the snapshot `base`, which alone references the returned image.
pub(super) async fn create_parent() -> (Cluster, Host, Image) {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 16).await;
    host.create_snapshot("parent", "base").await;
    host.update_disk("parent", &image, 0..16).await;
    (cluster, host, image)
}

fn start_fork(host: &Host) -> impl Future<Output = Option<Result<(), EngineError>>> + use<> {
    let (engine, [name, parent, snapshot]) = (host.engine.clone(), ["fork", "parent", "base"].map(parse_name));
    host.process.run(async move { engine.create_fork(&name, &parent, &snapshot).await.map(drop) })
}

/// Runs `operation` while a collector is paused after `request_count` requests for heads and pins.
/// Returns false if the collector finished first.
async fn run_during_collection(cluster: &Cluster, request_count: usize, operation: impl Future<Output = ()>) -> bool {
    let (collector, gate) = (cluster.start_host().await, Gate::default());
    set_script(&collector, [hold_after(HEAD_OR_PIN, request_count, &gate)]);
    let mut collection = std::pin::pin!(collector.run_collection(GcOptions::default()));
    tokio::select! {
        biased;
        _ = &mut collection => return false,
        () = gate.wait_until_reached() => {}
    }
    operation.await;
    gate.open();
    assert_eq!(collection.await.errors, [""; 0]);
    collector.collect_garbage().await;
    true
}

const HEAD_OR_PIN: Matcher = |request| request.key.starts_with("heads/") || request.key.starts_with("pins/");

#[tokio::test(start_paused = true)]
async fn keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection() {
    for request_count in 0.. {
        let (cluster, host, image) = create_parent().await;
        let fork_and_delete = async {
            host.create_fork("fork", "parent", "base").await;
            host.delete_snapshot("parent", "base").await;
        };
        if !run_during_collection(&cluster, request_count, fork_and_delete).await {
            return assert!(request_count > 1);
        }
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_a_fork_that_is_forked_and_deleted_at_any_point_of_a_collection() {
    for request_count in 0.. {
        let (cluster, host, image) = create_parent().await;
        host.create_fork("fork", "parent", "base").await;
        host.create_snapshot("fork", "base").await;
        host.delete_snapshot("parent", "base").await;
        let fork_and_delete = async {
            host.create_fork("descendant", "fork", "base").await;
            host.delete_disk("fork").await;
        };
        if !run_during_collection(&cluster, request_count, fork_and_delete).await {
            return assert!(request_count > 1);
        }
        cluster.assert_content("descendant", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fails_a_fork_whose_snapshot_name_was_reused() {
    let (cluster, host, _) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let pin = forking_host.hold_requests(Method::Put, "pins/");
    let fork = start_fork(&forking_host);
    pin.wait_until_reached().await;
    host.delete_snapshot("parent", "base").await;
    host.collect_garbage().await;
    host.create_snapshot("parent", "base").await;
    pin.open();
    assert!(matches!(fork.await, Some(Err(EngineError::NotFound(_)))));
}

#[tokio::test(start_paused = true)]
async fn fork_keeps_its_pin_while_its_commit_is_undecided() {
    let (cluster, host, image) = create_parent().await;
    let mut put_count = 0;
    host.connection.set_interceptor(move |request| {
        put_count += usize::from(HEAD_PUT(request));
        (HEAD_PUT(request) && put_count > 1).then_some(Fault::LoseResponse)
    });
    let fork = start_fork(&host);
    sleep_seconds(60).await;
    set_script(&host, []);
    fork.await.unwrap().unwrap();
    host.delete_snapshot("parent", "base").await;
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_to_restore_a_deleted_snapshot() {
    let (_cluster, host, _) = create_parent().await;
    host.delete_snapshot("parent", "base").await;
    let result = host.engine.restore_snapshot(&parse_name("parent"), &parse_name("base")).await;
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
}

/// Forks the snapshot `base` of `parent`, or else its current content.
fn build_specification(has_snapshot: bool) -> ForkSpecification {
    let [name, parent_name, snapshot_name] = ["fork", "parent", "base"].map(parse_name);
    ForkSpecification {
        tenant: None,
        name,
        parent_name,
        snapshot_name: has_snapshot.then_some(snapshot_name),
        labels: Default::default(),
        inherited_snapshots: Vec::new(),
    }
}

/// Crashes a host after `put_count` PUTs of a fork. Returns false if the fork finished first.
async fn crash_fork(cluster: &Cluster, has_snapshot: bool, put_count: usize) -> bool {
    let host = cluster.start_host().await;
    crash_after_puts(&host, put_count, host.engine.fork_disk(build_specification(has_snapshot))).await
}

#[tokio::test(start_paused = true)]
async fn releases_the_pin_of_a_crashed_fork() {
    for (has_snapshot, is_name_reused) in [(true, false), (true, true), (false, false), (false, true)] {
        for put_count in 0.. {
            let (cluster, host, _) = create_parent().await;
            if !crash_fork(&cluster, has_snapshot, put_count).await {
                assert!(put_count >= 3);
                break;
            }
            assert_eq!(host.check_disks().await.problems, [""; 0]);
            assert_eq!(host.engine.list_snapshots(&parse_name("parent")).await.unwrap().len(), 1);
            if is_name_reused {
                assert!(!host.engine.create_disk(&parse_name("fork"), DISK_SIZE).await.unwrap().already_existed);
            }
            host.delete_disk("parent").await;
            host.collect_garbage().await;
            cluster.assert_no_data();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repetition_succeeds_after_a_crash_at_any_step() {
    for put_count in 0..3 {
        let (cluster, host, image) = create_parent().await;
        assert!(crash_fork(&cluster, true, put_count).await);
        assert!(matches!(host.engine.delete_disk(&parse_name("fork")).await, Err(EngineError::NotFound(_))));
        assert!(!host.engine.fork_disk(build_specification(true)).await.unwrap().already_existed);
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        assert_eq!(cluster.count_objects("pins/"), 1, "put_count={put_count}");
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn does_not_commit_a_fork_whose_pin_the_collector_has_released() {
    const SHARD_COUNT: u64 = 16;
    let mut cancellation_count = 0;
    for shard_index in 0..SHARD_COUNT {
        let (cluster, host, image) = create_parent().await;
        let (forking_host, commit) = (cluster.start_host().await, Gate::default());
        set_script(&forking_host, [hold_after(HEAD_PUT, 1, &commit)]);
        let fork = start_fork(&forking_host);
        commit.wait_until_reached().await;
        host.delete_disk("parent").await;
        host.run_collection(GcOptions { shard_index, shard_count: SHARD_COUNT.try_into().unwrap(), is_dry_run: false })
            .await;
        commit.open();
        match fork.await.unwrap() {
            Ok(()) => cluster.assert_content("fork", &image).await,
            Err(EngineError::NotFound(_)) => cancellation_count += 1,
            Err(error) => panic!("shard_index={shard_index} error={error}"),
        }
    }
    assert_eq!(cancellation_count, 2, "the shards of the parent and of the fork each cancel the reservation");
}

#[tokio::test(start_paused = true)]
async fn fork_of_the_current_content_adds_no_snapshot_before_its_pin() {
    let (cluster, host, image) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let pin = forking_host.hold_requests(Method::Put, "pins/");
    let overwrite_parent = async {
        pin.wait_until_reached().await;
        let image = host.update_disk("parent", &image, 0..16).await;
        host.collect_garbage().await;
        pin.open();
        image
    };
    let (result, image) = tokio::join!(forking_host.engine.fork_disk(build_specification(false)), overwrite_parent);
    result.unwrap();
    host.update_disk("parent", &image, 0..16).await;
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn fork_of_the_current_content_pins_the_disk_that_has_replaced_its_parent() {
    let (cluster, host, _) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let pin = forking_host.hold_requests(Method::Put, "pins/");
    let replace_parent = async {
        pin.wait_until_reached().await;
        host.delete_disk("parent").await;
        let image = host.create_filled_disk("parent", 4).await;
        pin.open();
        image
    };
    let (result, image) = tokio::join!(forking_host.engine.fork_disk(build_specification(false)), replace_parent);
    result.unwrap();
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn equal_forks_on_many_hosts_all_succeed_and_create_one_disk() {
    for latency_millis in [20..200, 1000..3000] {
        let (cluster, host, image) = create_parent().await;
        let hosts = futures::future::join_all((0..8).map(|_| cluster.start_host())).await;
        hosts.iter().for_each(|host| host.connection.set_latency(latency_millis.clone()));
        let forks = hosts.iter().map(|host| host.engine.fork_disk(build_specification(true)));
        let creations: Vec<Creation> = futures::future::try_join_all(forks).await.unwrap();
        assert_eq!(creations.iter().filter(|creation| !creation.already_existed).count(), 1);
        assert!(creations.iter().all(|creation| creation.disk.id == creations[0].disk.id));
        assert_eq!(cluster.count_objects("pins/"), 1);
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        image.assert_equal(&*host.wake_disk("fork").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn forks_and_wakes_in_four_round_trips_without_a_listing() {
    const LATENCY_MILLIS: u64 = 100;
    let (cluster, host, mut image) = create_parent().await;
    host.connection.set_latency(LATENCY_MILLIS..LATENCY_MILLIS + 1);
    let (requests, start_time) = (host.record_requests(), Instant::now());
    let (_, disk) = host.engine.fork_and_wake_disk(build_specification(true)).await.unwrap();
    // The clock is simulated.
    assert_eq!(start_time.elapsed().as_millis() / u128::from(LATENCY_MILLIS), 4);
    assert_eq!(requests.lock().iter().filter(|(method, key)| *method == Method::List && key != "hosts/").count(), 0);

    let disk = disk.unwrap();
    image.write_blocks(&disk, 8..24).await;
    assert!(try_flush(&disk).await);
    let (creation, disk) = host.engine.fork_and_wake_disk(build_specification(true)).await.unwrap();
    assert!(creation.already_existed && disk.is_none());
    host.process.crash();
    cluster.assert_content("fork", &image).await;
}
