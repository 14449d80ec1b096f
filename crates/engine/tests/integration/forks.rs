//! Forks and their pins.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_engine::EngineError;
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Gate, Image, parse_name};
use crate::rules::script::{HEAD_PUT, hold_after, set_script};

#[tokio::test(start_paused = true)]
async fn keeps_a_chain_of_forks_readable_in_every_order_of_deletion() {
    let names = ["first", "second", "third"];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let mut images = vec![host.create_filled_disk(names[0], 300).await];
        for index in 1..3 {
            host.create_snapshot(names[index - 1], "base").await;
            host.create_fork(names[index], names[index - 1], "base").await;
            let first_block = 100 * index as u64;
            images.push(host.update_disk(names[index], &images[index - 1], first_block..first_block + 50).await);
        }
        for (step, index) in order.into_iter().enumerate() {
            host.delete_disk(names[index]).await;
            host.collect_garbage().await;
            for survivor in &order[step + 1..] {
                cluster.assert_content(names[*survivor], &images[*survivor]).await;
            }
        }
        cluster.assert_no_data();
    }
}

#[tokio::test(start_paused = true)]
async fn creates_a_thousand_forks_without_writing_the_parent() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 50).await;
    host.create_snapshot("parent", "base").await;
    let (requests, start_time) = (host.record_requests(), Instant::now());
    let names: Vec<String> = (0..1000).map(|index| format!("fork-{index}")).collect();
    join_all(names.iter().map(|name| host.create_fork(name, "parent", "base"))).await;

    // The clock is simulated, so this counts round trips of at most 200 ms.
    assert!(start_time.elapsed() <= Duration::from_millis(1000), "elapsed={:?}", start_time.elapsed());
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Put && key.starts_with("heads/parent/")));
    cluster.assert_content("fork-999", &image).await;

    host.create_fork("fork-0", "parent", "base").await;
    let result = host.engine.create_fork(&parse_name("parent"), &parse_name("parent"), &parse_name("base")).await;
    assert!(matches!(result, Err(EngineError::AlreadyExists(_))));
    assert_eq!(cluster.count_objects("pins/"), 1000);
}

/// The fork stalls before its reservation or its pin, while its snapshot is deleted and collected.
#[tokio::test(start_paused = true)]
async fn fails_a_fork_that_is_overtaken_by_collection() {
    for prefix in ["pins/", "heads/fork/"] {
        let cluster = Cluster::default();
        let (host, forking_host) = (cluster.start_host().await, cluster.start_host().await);
        host.create_filled_disk("parent", 50).await;
        host.create_snapshot("parent", "base").await;
        let gate = forking_host.hold_requests(Method::Put, prefix);
        let [name, parent, snapshot] = ["fork", "parent", "base"].map(parse_name);
        let (result, ()) = tokio::join!(forking_host.engine.create_fork(&name, &parent, &snapshot), async {
            gate.wait_until_reached().await;
            host.delete_disk("parent").await;
            host.collect_garbage().await;
            cluster.assert_no_data();
            gate.open();
        });
        assert!(matches!(result, Err(EngineError::NotFound(_))), "prefix={prefix} result={result:?}");
        assert!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks.is_empty());
        cluster.assert_no_data();
    }
}

#[tokio::test(start_paused = true)]
async fn retains_a_slow_fork_for_the_grace_period() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.grace_period = Duration::from_secs(600)).await;
    let forking_host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 50).await;
    host.create_snapshot("parent", "base").await;
    let gate = Gate::default();
    set_script(&forking_host, [hold_after(HEAD_PUT, 1, &gate)]);
    tokio::join!(forking_host.create_fork("fork", "parent", "base"), async {
        gate.wait_until_reached().await;
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        gate.open();
    });
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn reservation_at_the_key_of_a_lost_tombstone_hides_no_disk() {
    let cluster = Cluster::default();
    let (host, forking_host) = (cluster.start_host().await, cluster.start_host().await);
    host.create_filled_disk("parent", 4).await;
    host.create_snapshot("parent", "base").await;
    for _ in 0..2 {
        host.create_filled_disk("fork", 0).await;
        host.delete_disk("fork").await;
    }
    // No index has a final tombstone.
    host.collect_garbage().await;
    let image = host.create_filled_disk("fork", 2).await;
    for key in ["heads/fork/00000000", "heads/fork/00000001"] {
        cluster.store.set_object(key, None);
    }
    let listing = forking_host.hold_requests(Method::Get, "heads/fork/-exists-");
    let [name, parent, snapshot] = ["fork", "parent", "base"].map(parse_name);
    let (result, ()) = tokio::join!(forking_host.engine.create_fork(&name, &parent, &snapshot), async {
        crate::fixture::sleep_seconds(1).await;
        assert!(cluster.store.get_object("heads/fork/00000000").is_some());
        image.assert_equal(&*host.wake_disk("fork").await).await;
        listing.open();
    });
    assert!(matches!(result, Err(EngineError::AlreadyExists(_))), "result={result:?}");
    assert_eq!(cluster.count_objects("pins/"), 0);
}

#[tokio::test(start_paused = true)]
async fn requests_of_a_snapshot_and_a_fork_do_not_depend_on_the_size_of_the_disk() {
    let mut request_counts = Vec::new();
    for (size, block_count) in [(1 << 20, 1), (4 << 40, 20_000)] {
        let cluster = Cluster::default();
        let (host, name) = (cluster.start_host().await, parse_name("disk"));
        host.engine.create_disk(&name, size).await.unwrap();
        let stride = size / 4096 / block_count;
        host.update_disk("disk", &Image::default(), (0..block_count).map(|index| index * stride)).await;
        let other = cluster.start_host().await;
        let (request_count, prefetch_gate) = (Arc::new(AtomicUsize::new(0)), Gate::default());
        let shared = request_count.clone();
        other.connection.set_interceptor(move |request| {
            // A fork starts to prefetch its index, and must not wait for that.
            let is_prefetch = request.method == Method::Get && request.key.starts_with("packs/");
            // Heartbeats and the watch of the other host depend on the time.
            let is_periodic = ["logs/", "hosts/", "cluster/"].iter().any(|prefix| request.key.starts_with(prefix));
            shared.fetch_add(usize::from(!is_prefetch && !is_periodic), Relaxed);
            is_prefetch.then(|| prefetch_gate.hold_request())
        });
        other.create_snapshot("disk", "v1").await;
        tokio::time::timeout(Duration::from_secs(1), other.create_fork("fork", "disk", "v1")).await.unwrap();
        request_counts.push(request_count.load(Relaxed));
    }
    assert_eq!(request_counts[0], request_counts[1]);
}
