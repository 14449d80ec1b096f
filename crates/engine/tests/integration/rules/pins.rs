//! Forks that race with the deletion and collection of their snapshot.

use wakedisk_engine::{EngineError, GcOptions};
use wakedisk_sim::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};

/// Creates `parent` with the snapshot `base`, which alone references the returned image.
async fn create_parent() -> (Cluster, Host, Image) {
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
async fn fork_keeps_its_pin_while_the_creation_of_its_head_is_undecided() {
    let (cluster, host, image) = create_parent().await;
    host.connection.set_interceptor(|request| HEAD_PUT(request).then_some(Fault::LoseResponse));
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

#[tokio::test(start_paused = true)]
async fn releases_the_pin_of_a_crashed_fork() {
    for is_name_reused in [false, true] {
        let (cluster, host, _) = create_parent().await;
        let forking_host = cluster.start_host().await;
        let head_creation = forking_host.hold_requests(Method::Put, "heads/fork/");
        drop(start_fork(&forking_host));
        head_creation.wait_until_reached().await;
        forking_host.process.crash();
        if is_name_reused {
            host.engine.create_disk(&parse_name("fork"), DISK_SIZE).await.unwrap();
        }
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        cluster.assert_no_data();
    }
}
