//! The rules of GC's queue and clock. Unless a test says otherwise, no audit hides a missing entry.

use std::time::Duration;

use wakedisk_engine::EngineConfig;
use wakedisk_format::{GC_CLOCK_KEY, GC_QUEUE_PREFIX, Head};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Gate, Host, parse_name, sleep_seconds};

async fn start_host(cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> Host {
    let disable_audit = |config: &mut EngineConfig| {
        config.gc.audit_interval = Duration::MAX;
        configure(config);
    };
    cluster.start_configured_host(disable_audit).await
}

/// Soft-deletes a new disk through a host that collects only on request.
async fn delete_disk(cluster: &Cluster, retention_seconds: u64) -> Host {
    let retention = Duration::from_secs(retention_seconds);
    let host =
        start_host(cluster, |config| (config.gc.is_enabled, config.gc.delete_retention) = (false, retention)).await;
    host.create_filled_disk("disk", 1).await;
    host.engine.soft_delete_disk(&parse_name("disk")).await.unwrap();
    host
}

#[tokio::test(start_paused = true)]
async fn collects_a_purge_whose_host_crashed_after_the_acknowledgement() {
    let cluster = Cluster::default();
    let host = start_host(&cluster, |_| {}).await;
    host.create_filled_disk("disk", 1).await;
    sleep_seconds(10).await;
    let entry_write = host.hold_requests(Method::Put, GC_QUEUE_PREFIX);
    let purge = async {
        host.delete_disk("disk").await;
        host.process.crash();
        assert_eq!(cluster.count_objects(GC_QUEUE_PREFIX), 1);
    };
    tokio::join!(purge, async {
        sleep_seconds(1).await;
        entry_write.open();
    });
    let _collector = start_host(&cluster, |_| {}).await;
    sleep_seconds(60).await;
    cluster.assert_no_data();
    assert_eq!(cluster.count_objects(GC_QUEUE_PREFIX), 0);
}

#[tokio::test(start_paused = true)]
async fn frees_a_retained_disk_whichever_write_of_a_collector_never_lands() {
    for write_index in 0.. {
        let cluster = Cluster::default();
        let deleter = delete_disk(&cluster, 40).await;
        deleter.engine.shut_down().await.unwrap();
        let (collector, gate, mut write_count) = (start_host(&cluster, |_| {}).await, Gate::default(), 0);
        let (held_write, mut held_key) = (gate.clone(), None);
        collector.connection.set_interceptor(move |request| {
            let is_work = !["logs/", "hosts/", GC_CLOCK_KEY].iter().any(|prefix| request.key.starts_with(prefix));
            if is_work && matches!(request.method, Method::Put | Method::Delete) {
                held_key = held_key.take().or((write_count == write_index).then(|| request.key.to_owned()));
                write_count += 1;
            }
            (held_key.as_deref() == Some(request.key)).then(|| held_write.hold_request())
        });
        if tokio::time::timeout(Duration::from_secs(120), gate.wait_until_reached()).await.is_err() {
            assert!(write_index >= 8, "write_index={write_index}");
            return cluster.assert_no_data();
        }
        sleep_seconds(3).await;
        collector.process.crash();
        let _successor = start_host(&cluster, |_| {}).await;
        sleep_seconds(200).await;
        let leftovers = ["packs/", "deleted/", GC_QUEUE_PREFIX].map(|prefix| cluster.count_objects(prefix));
        assert_eq!(leftovers, [0; 3], "write_index={write_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn audit_finds_lost_entries_and_continues_after_each_restart() {
    let cluster = Cluster::default();
    let writer = cluster.start_host().await;
    for index in 0..100 {
        let name = format!("disk-{index}");
        writer.update_disk(&name, &writer.create_filled_disk(&name, 1).await, [0]).await;
    }
    writer.engine.shut_down().await.unwrap();
    cluster.store.list_keys(GC_QUEUE_PREFIX).iter().for_each(|key| cluster.store.set_object(key, None));
    assert_eq!(cluster.count_objects("packs/"), 200);
    // Each of these hosts takes one step, and a cycle has four.
    for _ in 0..7 {
        let host = cluster.start_configured_host(|config| config.gc.audit_interval = Duration::from_secs(10)).await;
        sleep_seconds(15).await;
        host.process.crash();
    }
    assert_eq!(cluster.count_objects("packs/"), 100);
}

/// Starts the timer of a deleted disk while the only host that advances the clock has been stalled for 10 minutes. Checks
/// that the disk is purged, but not before `retention_seconds`.
async fn check_retention_after_stalled_clock(retention_seconds: u64, is_clock_lost: bool) {
    let cluster = Cluster::default();
    let collector = start_host(&cluster, |_| {}).await;
    sleep_seconds(20).await;
    let clock_read = collector.hold_requests(Method::Get, GC_CLOCK_KEY);
    sleep_seconds(600).await;
    let deleter = delete_disk(&cluster, retention_seconds).await;
    deleter.collect_garbage().await;
    deleter.engine.shut_down().await.unwrap();
    if is_clock_lost {
        cluster.store.set_object(GC_CLOCK_KEY, None);
    }
    clock_read.open();
    sleep_seconds(retention_seconds - 1).await;
    assert_eq!(cluster.count_objects("packs/"), 1);
    sleep_seconds(60).await;
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn stalled_clock_does_not_jump_over_a_retention() {
    check_retention_after_stalled_clock(300, false).await;
}

#[tokio::test(start_paused = true)]
async fn retention_excludes_the_step_of_the_clock_that_began_before_it() {
    check_retention_after_stalled_clock(24, false).await;
}

#[tokio::test(start_paused = true)]
async fn retention_starts_again_on_a_replaced_clock() {
    check_retention_after_stalled_clock(300, true).await;
}

#[tokio::test(start_paused = true)]
async fn time_that_another_collector_has_deducted_does_not_count_again() {
    let (cluster, key) = (Cluster::default(), "heads/disk/00000000");
    let host = delete_disk(&cluster, 100).await;
    host.collect_garbage().await;
    sleep_seconds(60).await;
    let head = Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
    let deducted = Head { swap_count: head.swap_count + 1, retention_millis: 40_000, ..head };
    cluster.store.set_object(key, Some(deducted.encode(key)));
    host.collect_garbage().await;
    assert_eq!(cluster.count_objects("packs/"), 1);
    sleep_seconds(40).await;
    host.collect_garbage().await;
    cluster.assert_no_data();
}
