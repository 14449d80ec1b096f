//! Forks that start with further snapshots of their parent.

use wakedisk_engine::{EngineError, ForkSpecification, InheritedSnapshot};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Gate, Host, Image, parse_name};

const BLOCK_COUNT: u64 = 300;

/// Creates `parent` with the snapshots `0`, `1` and so on, which share no data.
async fn create_parent(host: &Host, snapshot_count: u64) -> Vec<Image> {
    let mut images = vec![host.create_filled_disk("parent", BLOCK_COUNT).await];
    for index in 0..snapshot_count {
        host.create_snapshot("parent", &index.to_string()).await;
        images.push(host.update_disk("parent", images.last().unwrap(), 0..BLOCK_COUNT).await);
    }
    images.pop();
    images
}

/// Forks the last snapshot, and inherits each as `copy-INDEX`.
fn build_specification(snapshot_count: u64) -> ForkSpecification {
    let inherit_snapshot = |index: u64| InheritedSnapshot {
        name: parse_name(&format!("copy-{index}")),
        source_name: parse_name(&index.to_string()),
        created_at: index,
        expires_at: None,
    };
    ForkSpecification {
        tenant: None,
        name: parse_name("fork"),
        parent_name: parse_name("parent"),
        snapshot_name: Some(parse_name(&(snapshot_count - 1).to_string())),
        labels: Default::default(),
        inherited_snapshots: (0..snapshot_count).map(inherit_snapshot).collect(),
    }
}

#[tokio::test(start_paused = true)]
async fn inherited_snapshots_outlast_the_parent_and_end_with_the_fork() {
    let cluster = Cluster::default();
    let host = cluster
        .start_configured_host(|config| (config.gc.is_enabled, config.index.page_snapshot_count) = (false, 2))
        .await;
    let images = create_parent(&host, 7).await;
    host.engine.fork_disk(build_specification(7)).await.unwrap();
    host.update_disk("fork", &images[6], 0..10).await;
    host.create_snapshot("fork", "own").await;
    host.delete_disk("parent").await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    assert_eq!(host.check_disks().await.problems, [""; 0]);

    let snapshots = host.engine.list_snapshots(&parse_name("fork")).await.unwrap();
    let expected_names = (0..7).map(|index| format!("copy-{index}")).chain(["own".to_owned()]);
    assert!(snapshots.iter().map(|info| info.name.to_string()).eq(expected_names), "{snapshots:?}");
    for (info, image) in snapshots.iter().zip(&images) {
        host.engine.restore_snapshot(&parse_name("fork"), &info.name).await.unwrap();
        cluster.assert_content("fork", image).await;
    }
    host.delete_disk("fork").await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn fails_if_an_inherited_snapshot_is_replaced_before_its_pin() {
    let cluster = Cluster::default();
    let (host, other_host) = (cluster.start_host().await, cluster.start_host().await);
    create_parent(&host, 2).await;
    let (gate, mut first_key) = (Gate::default(), None);
    let shared = gate.clone();
    host.connection.set_interceptor(move |request| -> Option<Fault> {
        let is_pin = request.method == Method::Put && request.key.starts_with("pins/");
        (is_pin && first_key.get_or_insert(request.key.to_owned()) != request.key).then(|| shared.hold_request())
    });
    let replace_snapshot = async {
        gate.wait_until_reached().await;
        other_host.delete_snapshot("parent", "0").await;
        other_host.create_snapshot("parent", "0").await;
        gate.open();
    };
    let (result, ()) = tokio::join!(host.engine.fork_disk(build_specification(2)), replace_snapshot);
    assert!(matches!(result, Err(EngineError::NotFound(_))), "{result:?}");
    host.delete_disk("parent").await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn purged_parent_counts_for_one_fork_although_each_has_several_pins() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.gc.is_enabled = false).await;
    create_parent(&host, 3).await;
    // The pin that a fork's head names is the first of its three for only one of these.
    let names = ["0", "1", "2"];
    for name in names {
        let (name, snapshot_name) = (parse_name(name), Some(parse_name(name)));
        host.engine.fork_disk(ForkSpecification { name, snapshot_name, ..build_specification(3) }).await.unwrap();
    }
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    let keys = cluster.store.list_keys("packs/");
    let expected_bytes: u64 = keys.iter().map(|key| cluster.store.get_object(key).unwrap().len() as u64).sum();
    for (index, purged_name) in names.iter().enumerate() {
        let mut stored_bytes = 0;
        for name in &names[index..] {
            stored_bytes += host.engine.get_disk_usage(&parse_name(name)).await.unwrap().stored_bytes;
        }
        assert_eq!(stored_bytes, expected_bytes, "forks={:?}", &names[index..]);
        host.delete_disk(purged_name).await;
    }
}
