//! A damaged head or snapshot directory affects only what needs it.

use std::time::Duration;

use wakedisk_engine::{EngineError, ForkSpecification};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_unfinalized_cluster;

const SOURCE_RETENTION: Duration = Duration::from_secs(600);

fn flip_bit(cluster: &Cluster, key: &str) {
    let mut bytes = cluster.store.get_object(key).unwrap().to_vec();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    cluster.store.set_object(key, Some(bytes.into()));
}

async fn list_names(host: &Host) -> Vec<String> {
    host.engine.catalog.list_disks(None, 100).await.unwrap().disks.iter().map(|info| info.name.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn listings_skip_a_damaged_head() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    for name in ["damaged", "deleted", "intact"] {
        host.create_filled_disk(name, 1).await;
    }
    host.engine.soft_delete_disk(&parse_name("deleted")).await.unwrap();
    flip_bit(&cluster, "heads/damaged/00000000");
    assert_eq!(list_names(&host).await, ["intact"]);
    assert_eq!(host.engine.catalog.list_disks(None, 100).await.unwrap().damaged_names, [parse_name("damaged")].into());
    host.create_filled_disk("damaged-deleted", 1).await;
    host.engine.soft_delete_disk(&parse_name("damaged-deleted")).await.unwrap();
    flip_bit(&cluster, "heads/damaged-deleted/00000000");
    let page = host.engine.catalog.list_deleted_disks(None).await.unwrap();
    assert_eq!((page.disks.len(), page.damaged_names), (1, [parse_name("damaged-deleted")].into()));
}

#[tokio::test(start_paused = true)]
async fn damaged_tombstone_does_not_affect_later_disks_of_its_name() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.delete_disk("disk").await;
    host.collect_garbage().await;
    let image = host.create_filled_disk("disk", 2).await;
    flip_bit(&cluster, "heads/disk/00000000");
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &name).await.unwrap();
    image.assert_equal(&*host.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_snapshot_directory_does_not_affect_the_content_of_the_head() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    for index in 0..50 {
        host.create_snapshot("disk", &format!("v{index}")).await;
    }
    cluster.store.list_keys("snapshots/").iter().for_each(|key| flip_bit(&cluster, key));
    let host = cluster.start_host().await;
    host.engine.begin_export(&name, None).await.unwrap();
    host.engine.restore_snapshot(&name, &parse_name("v49")).await.unwrap();
    host.delete_snapshot("disk", "v49").await;
    let result = host.engine.restore_snapshot(&name, &parse_name("v20")).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
    let result = host.engine.create_snapshot(&name, &parse_name("v20")).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn purge_of_damaged_heads_frees_the_name_and_keeps_intact_disks() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    let pack_keys = cluster.store.list_keys("packs/");
    assert!(matches!(host.engine.purge_damaged_heads(&name).await, Err(EngineError::NotFound(_))));
    flip_bit(&cluster, "heads/disk/00000000");
    host.engine.purge_damaged_heads(&name).await.unwrap();
    let image = host.create_filled_disk("disk", 2).await;
    flip_bit(&cluster, "heads/disk/00000000");
    host.engine.purge_damaged_heads(&name).await.unwrap();
    assert!(host.engine.catalog.list_disks(None, 100).await.unwrap().damaged_names.is_empty());
    host.collect_garbage().await;
    let problems = host.check_disks().await.problems;
    assert!(problems.len() == 1 && problems[0].contains("belong to no head"), "problems={problems:?}");
    pack_keys.iter().for_each(|key| cluster.store.set_object(key, None));
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_head_that_keeps_the_data_of_a_fork_is_not_purged() {
    for is_redirect in [false, true] {
        let (cluster, middle, fork) = (Cluster::default(), parse_name("middle"), parse_name("fork"));
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("base", 4).await;
        host.create_snapshot("base", "v1").await;
        host.create_fork("middle", "base", "v1").await;
        if is_redirect {
            host.engine.soft_delete_disk(&middle).await.unwrap();
            host.engine.undelete_disk(&middle, None, &fork).await.unwrap();
        } else {
            host.engine.fork_disk(ForkSpecification::new(&fork, &middle, None)).await.unwrap();
        }
        flip_bit(&cluster, "heads/middle/00000000");
        host.delete_disk("base").await;
        let result = host.engine.purge_damaged_heads(&middle).await;
        assert!(matches!(result, Err(EngineError::Conflict(_))), "is_redirect={is_redirect} result={result:?}");
        host.run_collection(Default::default()).await;
        image.assert_equal(&*host.wake_disk("fork").await).await;

        host.sleep_disk("fork").await;
        host.delete_disk("fork").await;
        host.run_collection(Default::default()).await;
        host.engine.purge_damaged_heads(&middle).await.unwrap();
        host.collect_garbage().await;
    }
}

#[tokio::test(start_paused = true)]
async fn wake_does_not_return_an_open_disk_whose_head_was_purged() {
    for is_purged_by_holder in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
        let purged_disk = holder.create_awake_disk("disk").await;
        flip_bit(&cluster, "heads/disk/00000000");
        let purging_host = if is_purged_by_holder { &holder } else { &peer };
        purging_host.engine.purge_damaged_heads(&name).await.unwrap();
        assert_eq!(purged_disk.is_fenced(), is_purged_by_holder);
        let image = peer.create_filled_disk("disk", 2).await;
        let disk = holder.wake_disk("disk").await;
        assert_ne!(disk.id(), purged_disk.id());
        assert!(purged_disk.is_fenced());
        image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_head_is_not_purged_before_its_damaged_fork() {
    let (cluster, middle, fork) = (Cluster::default(), parse_name("middle"), parse_name("fork"));
    let host = cluster.start_host().await;
    host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    host.create_fork("middle", "base", "v1").await;
    host.engine.fork_disk(ForkSpecification::new(&fork, &middle, None)).await.unwrap();
    flip_bit(&cluster, "heads/middle/00000000");
    flip_bit(&cluster, "heads/fork/00000000");
    let result = host.engine.purge_damaged_heads(&middle).await;
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
    host.engine.purge_damaged_heads(&fork).await.unwrap();
    host.engine.purge_damaged_heads(&middle).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn listing_shows_the_holder_of_a_disk_whose_descriptor_is_lost() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    holder.create_awake_disk("disk").await;
    holder.process.crash();
    let key = cluster.store.list_keys("logs/").into_iter().find(|key| key.ends_with("/descriptor")).unwrap();
    cluster.store.set_object(&key, None);
    let page = cluster.start_host().await.engine.catalog.list_disks(None, 100).await.unwrap();
    assert_eq!(page.disks[0].holder.as_ref().unwrap().host_name, "host-0");
}

/// Creates the fork `name` of the disk `base`, and purges `base`.
async fn create_fork_of_purged_disk(host: &Host, name: &str) -> Image {
    let image = host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    host.create_fork(name, "base", "v1").await;
    host.delete_disk("base").await;
    image
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_destination_does_not_reactivate_the_source_of_an_undelete() {
    let (cluster, [source, middle, last]) =
        (create_unfinalized_cluster(), ["source", "middle", "last"].map(parse_name));
    let (host, undeleter) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("source", 4).await;
    host.engine.soft_delete_disk(&source).await.unwrap();
    let destination_gate = undeleter.hold_requests(Method::Put, "heads/middle/");
    let wait_for_last_swap = async {
        destination_gate.wait_until_reached().await;
        let source_gate = undeleter.hold_requests(Method::Put, "heads/source/");
        destination_gate.open();
        source_gate.wait_until_reached().await;
    };
    tokio::select! {
        biased;
        result = undeleter.engine.undelete_disk(&source, None, &middle) => panic!("result={result:?}"),
        () = wait_for_last_swap => undeleter.process.crash(),
    }
    host.engine.soft_delete_disk(&middle).await.unwrap();
    host.engine.undelete_disk(&middle, None, &last).await.unwrap();
    flip_bit(&cluster, "heads/middle/00000000");

    let source_result = host.engine.purge_disk(&source, None).await;
    assert!(matches!(source_result, Err(EngineError::Damaged(_))), "source_result={source_result:?}");
    host.engine.purge_damaged_heads(&middle).await.unwrap();
    host.engine.purge_disk(&source, None).await.unwrap();
    let page = host.engine.catalog.list_deleted_disks(None).await.unwrap();
    assert!(page.disks.is_empty() && page.damaged_names.is_empty(), "page={page:?}");
    host.collect_garbage().await;
    cluster.assert_content("last", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_source_keeps_the_data_of_a_stalled_undelete() {
    let (cluster, [old, new]) = (create_unfinalized_cluster(), ["old", "new"].map(parse_name));
    let (host, undeleter) = (cluster.start_host().await, cluster.start_host().await);
    let image = create_fork_of_purged_disk(&host, "old").await;
    host.engine.soft_delete_disk(&old).await.unwrap();
    let gate = undeleter.hold_requests(Method::Put, "heads/new/");
    let purge_source = async {
        gate.wait_until_reached().await;
        flip_bit(&cluster, "heads/old/00000000");
        host.engine.purge_damaged_heads(&old).await.unwrap();
        host.collect_garbage().await;
        gate.open();
    };
    let (result, ()) = futures::join!(undeleter.engine.undelete_disk(&old, None, &new), purge_source);
    cluster.assert_content("new", &image).await;
    result.unwrap();
    host.delete_disk("new").await;
    for _ in 0..2 {
        host.collect_garbage().await;
    }
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_redirect_keeps_the_data_of_its_damaged_destination() {
    let (cluster, [old, new]) = (Cluster::default(), ["old", "new"].map(parse_name));
    let host = cluster.start_host().await;
    let image = create_fork_of_purged_disk(&host, "old").await;
    host.engine.soft_delete_disk(&old).await.unwrap();
    host.engine.undelete_disk(&old, None, &new).await.unwrap();
    flip_bit(&cluster, "heads/old/00000000");
    flip_bit(&cluster, "heads/new/00000000");
    host.engine.purge_damaged_heads(&old).await.unwrap();
    let problems = host.check_disks().await.problems;
    assert!(problems.iter().all(|problem| problem.contains("heads/new/")), "problems={problems:?}");
    flip_bit(&cluster, "heads/new/00000000");
    host.collect_garbage().await;
    cluster.assert_content("new", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purge_is_refused_for_a_fork_whose_head_is_restored_meanwhile() {
    let (cluster, [middle, fork]) = (Cluster::default(), ["middle", "fork"].map(parse_name));
    let host = cluster.start_host().await;
    create_fork_of_purged_disk(&host, "middle").await;
    host.engine.fork_disk(ForkSpecification::new(&fork, &middle, None)).await.unwrap();
    flip_bit(&cluster, "heads/middle/00000000");
    flip_bit(&cluster, "heads/fork/00000000");
    let gate = host.hold_requests(Method::List, "pins/");
    let restore_head = async {
        gate.wait_until_reached().await;
        flip_bit(&cluster, "heads/fork/00000000");
        gate.open();
    };
    let (result, ()) = futures::join!(host.engine.purge_damaged_heads(&middle), restore_head);
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn fsck_names_the_pin_of_a_purged_damaged_head_until_it_is_deleted() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    create_fork_of_purged_disk(&host, "fork").await;
    let pin_key = cluster.store.list_keys("pins/").remove(0);
    flip_bit(&cluster, "heads/fork/00000000");
    host.engine.purge_damaged_heads(&parse_name("fork")).await.unwrap();
    host.collect_garbage().await;
    assert_eq!(list_names(&host).await, [""; 0]);
    let problems = host.check_disks().await.problems;
    assert!(problems.len() == 1 && problems[0].contains(&pin_key), "problems={problems:?}");
    cluster.store.set_object(&pin_key, None);
    host.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(host.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn edits_do_not_use_an_open_disk_whose_head_was_purged() {
    for operation in ["snapshot", "resize", "label", "delete"] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
        let purged_disk = holder.create_awake_disk("disk").await;
        holder.create_snapshot("disk", "v1").await;
        flip_bit(&cluster, "heads/disk/00000000");
        peer.engine.purge_damaged_heads(&name).await.unwrap();
        peer.engine.create_disk(&name, 1 << 20).await.unwrap();
        let result = match operation {
            "snapshot" => holder.engine.create_snapshot(&name, &parse_name("v1")).await.map(drop),
            "resize" => holder.engine.resize_disk(&name, 2 << 20).await.map(drop),
            "label" => holder.engine.update_labels(&name, [("key".to_owned(), None)].into()).await.map(drop),
            _ => holder.engine.soft_delete_disk(&name).await,
        };
        assert_eq!((result, purged_disk.is_fenced()), (Ok(()), true), "operation={operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_paged_snapshot_does_not_succeed_without_its_page() {
    let (cluster, [name, snapshot_name]) = (Cluster::default(), ["disk", "v20"].map(parse_name));
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    peer.create_filled_disk("disk", 1).await;
    for index in 0..50 {
        peer.create_snapshot("disk", &format!("v{index}")).await;
    }
    let gate = host.hold_requests(Method::Put, "heads/disk/");
    let flip_page_bits = || cluster.store.list_keys("snapshots/").iter().for_each(|key| flip_bit(&cluster, key));
    let replace_directory = async {
        gate.wait_until_reached().await;
        for index in 50..100 {
            peer.create_snapshot("disk", &format!("v{index}")).await;
        }
        flip_page_bits();
        gate.open();
    };
    let (result, ()) = futures::join!(host.engine.delete_snapshot(&name, &snapshot_name), replace_directory);
    flip_page_bits();
    assert_eq!(peer.engine.list_snapshots(&name).await.unwrap().len(), 100);
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn damaged_head_without_a_parent_is_not_purged_before_its_damaged_forks() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    for (parent, forks) in [("base", &["first", "second"][..]), ("intact", &["unrelated"])] {
        host.create_filled_disk(parent, 4).await;
        host.create_snapshot(parent, "v1").await;
        for fork in forks {
            host.create_fork(fork, parent, "v1").await;
            flip_bit(&cluster, &format!("heads/{fork}/00000000"));
        }
    }
    flip_bit(&cluster, "heads/base/00000000");
    let result = host.engine.purge_damaged_heads(&parse_name("base")).await;
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
    for name in ["first", "second", "base"] {
        host.engine.purge_damaged_heads(&parse_name(name)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn collector_keeps_a_pin_that_names_a_replacement_tombstone() {
    let (cluster, [old, new]) = (Cluster::default(), ["old", "new"].map(parse_name));
    let host = cluster.start_host().await;
    let image = create_fork_of_purged_disk(&host, "old").await;
    host.engine.soft_delete_disk(&old).await.unwrap();
    host.engine.undelete_disk(&old, None, &new).await.unwrap();
    flip_bit(&cluster, "heads/old/00000000");
    flip_bit(&cluster, "heads/new/00000000");
    host.engine.purge_damaged_heads(&old).await.unwrap();
    flip_bit(&cluster, "heads/new/00000000");
    host.collect_garbage().await;
    cluster.assert_content("new", &image).await;
}

#[tokio::test(start_paused = true)]
async fn tombstone_keeps_its_pin_if_its_parent_key_has_a_replacement_tombstone() {
    let (cluster, [base, renamed]) = (Cluster::default(), ["base", "renamed"].map(parse_name));
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    host.create_fork("child", "base", "v1").await;
    host.engine.soft_delete_disk(&base).await.unwrap();
    host.engine.undelete_disk(&base, None, &renamed).await.unwrap();
    flip_bit(&cluster, "heads/base/00000000");
    flip_bit(&cluster, "heads/child/00000000");
    host.engine.purge_damaged_heads(&base).await.unwrap();
    flip_bit(&cluster, "heads/child/00000000");
    host.create_snapshot("child", "v1").await;
    host.create_fork("grandchild", "child", "v1").await;
    for name in ["child", "renamed"] {
        host.delete_disk(name).await;
        host.collect_garbage().await;
    }
    let reader = cluster.start_host().await;
    image.assert_equal(&*reader.wake_disk("grandchild").await).await;

    reader.sleep_disk("grandchild").await;
    host.delete_disk("grandchild").await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_head_keeps_the_disk_whose_undelete_it_preempted() {
    for is_fork in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (host, undeleter) = (cluster.start_host().await, cluster.start_host().await);
        let image = host.create_filled_disk("disk", 4).await;
        host.engine.soft_delete_disk(&name).await.unwrap();
        let gate = undeleter.hold_requests(Method::Put, "heads/disk/00000001");
        tokio::select! {
            biased;
            result = undeleter.engine.undelete_disk(&name, None, &name) => panic!("result={result:?}"),
            () = gate.wait_until_reached() => undeleter.process.crash(),
        }
        if is_fork {
            create_fork_of_purged_disk(&host, "disk").await;
        } else {
            host.engine.create_disk(&name, 1 << 20).await.unwrap();
        }
        flip_bit(&cluster, "heads/disk/00000001");
        host.engine.purge_damaged_heads(&name).await.unwrap();
        let id = host.engine.catalog.list_deleted_disks(None).await.unwrap().disks[0].id;
        host.engine.undelete_disk(&name, Some(id), &name).await.unwrap();
        image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}

/// Deletes the disk `source`, and crashes its undelete as `middle` before or after the creation of that head.
async fn crash_undelete(cluster: &Cluster, is_destination_created: bool) {
    let undeleter = cluster.start_configured_host(|config| config.gc.delete_retention = SOURCE_RETENTION).await;
    let [source, middle] = ["source", "middle"].map(parse_name);
    undeleter.engine.soft_delete_disk(&source).await.unwrap();
    let destination_gate = undeleter.hold_requests(Method::Put, "heads/middle/");
    let wait_for_crash_point = async {
        destination_gate.wait_until_reached().await;
        if is_destination_created {
            let source_gate = undeleter.hold_requests(Method::Put, "heads/source/");
            destination_gate.open();
            source_gate.wait_until_reached().await;
        }
    };
    tokio::select! {
        biased;
        result = undeleter.engine.undelete_disk(&source, None, &middle) => panic!("result={result:?}"),
        () = wait_for_crash_point => undeleter.process.crash(),
    }
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_head_keeps_a_retained_disk_of_another_name() {
    let (cluster, [source, middle]) = (Cluster::default(), ["source", "middle"].map(parse_name));
    let host = cluster.start_host().await;
    let image = create_fork_of_purged_disk(&host, "source").await;
    let image = host.update_disk("source", &image, [0]).await;
    crash_undelete(&cluster, false).await;
    host.engine.create_disk(&middle, 1 << 20).await.unwrap();
    flip_bit(&cluster, "heads/middle/00000000");
    let result = host.engine.purge_damaged_heads(&source).await;
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
    host.engine.purge_damaged_heads(&middle).await.unwrap();
    for _ in 0..2 {
        host.collect_garbage().await;
    }
    assert_eq!(host.engine.catalog.list_deleted_disks(None).await.unwrap().disks.len(), 1);
    host.engine.undelete_disk(&source, None, &source).await.unwrap();
    cluster.assert_content("source", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_head_keeps_a_retained_disk_that_has_claimed_it() {
    let (cluster, [source, middle]) = (create_unfinalized_cluster(), ["source", "middle"].map(parse_name));
    let host = cluster.start_host().await;
    let image = create_fork_of_purged_disk(&host, "source").await;
    let image = host.update_disk("source", &image, [0]).await;
    crash_undelete(&cluster, false).await;
    host.engine.create_disk(&middle, 1 << 20).await.unwrap();
    let intact_head = cluster.store.get_object("heads/middle/00000000");
    flip_bit(&cluster, "heads/middle/00000000");
    host.engine.purge_damaged_heads(&middle).await.unwrap();
    for _ in 0..2 {
        host.collect_garbage().await;
    }
    assert_eq!(host.engine.catalog.list_deleted_disks(None).await.unwrap().disks.len(), 1);
    let result = host.engine.undelete_disk(&source, None, &source).await;
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
    cluster.store.set_object("heads/middle/00000000", intact_head);
    host.engine.undelete_disk(&source, None, &source).await.unwrap();
    cluster.assert_content("source", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_damaged_head_keeps_an_older_disk_whose_undelete_it_preempted() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (host, undeleter) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("disk", 4).await;
    host.engine.soft_delete_disk(&name).await.unwrap();
    let id = Some(host.engine.catalog.list_deleted_disks(None).await.unwrap().disks[0].id);
    host.engine.create_disk(&name, 1 << 20).await.unwrap();
    host.engine.soft_delete_disk(&name).await.unwrap();
    let gate = undeleter.hold_requests(Method::Put, "heads/disk/00000002");
    tokio::select! {
        biased;
        result = undeleter.engine.undelete_disk(&name, id, &name) => panic!("result={result:?}"),
        () = gate.wait_until_reached() => undeleter.process.crash(),
    }
    host.engine.create_disk(&name, 1 << 20).await.unwrap();
    flip_bit(&cluster, "heads/disk/00000002");
    host.engine.purge_damaged_heads(&name).await.unwrap();
    host.engine.undelete_disk(&name, id, &name).await.unwrap();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn undelete_that_took_effect_is_not_cancelled_although_its_destination_left_no_pack() {
    for is_restored in [false, true] {
        let (cluster, [source, middle]) = (create_unfinalized_cluster(), ["source", "middle"].map(parse_name));
        let (host, snapshot) = (cluster.start_host().await, "old".parse().unwrap());
        let image = host.create_filled_disk("source", 4).await;
        host.engine.create_snapshot(&source, &snapshot).await.unwrap();
        host.update_disk("source", &image, [0]).await;
        crash_undelete(&cluster, true).await;
        // The restore makes a pack of `source` garbage, and the wake begins an epoch that `source` would use again.
        if is_restored {
            host.engine.restore_snapshot(&middle, &snapshot).await.unwrap();
        } else {
            host.wake_disk("middle").await;
        }
        flip_bit(&cluster, "heads/middle/00000000");
        cluster.start_host().await.engine.purge_damaged_heads(&middle).await.unwrap();
        let result = host.engine.undelete_disk(&source, None, &source).await;
        assert!(matches!(result, Err(EngineError::Conflict(_))), "is_restored={is_restored}, result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn undelete_with_an_unknown_outcome_never_gives_packs_a_second_owner() {
    for ending in ["purge", "expiry"] {
        let (cluster, [source, middle, last]) =
            (create_unfinalized_cluster(), ["source", "middle", "last"].map(parse_name));
        let host = cluster.start_host().await;
        let image = create_fork_of_purged_disk(&host, "source").await;
        let image = host.update_disk("source", &image, [0]).await;
        crash_undelete(&cluster, true).await;
        host.engine.soft_delete_disk(&middle).await.unwrap();
        host.engine.undelete_disk(&middle, None, &last).await.unwrap();
        flip_bit(&cluster, "heads/middle/00000000");
        flip_bit(&cluster, "heads/last/00000000");
        host.engine.purge_damaged_heads(&middle).await.unwrap();
        let result = host.engine.undelete_disk(&source, None, &source).await;
        assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
        flip_bit(&cluster, "heads/last/00000000");
        host.collect_garbage().await;
        match ending {
            "purge" => host.engine.purge_disk(&source, None).await.unwrap(),
            _ => sleep_seconds(SOURCE_RETENTION.as_secs()).await,
        }
        for _ in 0..2 {
            host.collect_garbage().await;
        }
        assert_eq!(host.engine.catalog.list_deleted_disks(None).await.unwrap().disks, [], "ending={ending}");
        cluster.assert_content("last", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn collection_keeps_the_pin_of_a_fork_whose_head_is_lost() {
    for evidence in ["successor", "packs", "pins"] {
        for is_name_reused in [false, true] {
            let (cluster, key) = (Cluster::default(), "heads/fork/00000000");
            let host = cluster.start_host().await;
            let mut image = host.create_filled_disk("base", 4).await;
            host.create_snapshot("base", "v1").await;
            host.create_fork("fork", "base", "v1").await;
            match evidence {
                "successor" => {
                    host.delete_disk("base").await;
                    host.collect_garbage().await;
                }
                "packs" => image = host.update_disk("fork", &image, [0]).await,
                _ => {
                    host.create_snapshot("fork", "v1").await;
                    host.create_fork("descendant", "fork", "v1").await;
                }
            }
            let head = cluster.store.get_object(key);
            cluster.store.set_object(key, None);
            if is_name_reused {
                cluster.remove_index_entries("fork");
                host.engine.create_disk(&parse_name("fork"), 1 << 20).await.unwrap();
            }
            if evidence != "successor" {
                host.delete_disk("base").await;
            }
            for _ in 0..3 {
                host.run_collection(Default::default()).await;
            }
            let problems = host.check_disks().await.problems;
            cluster.store.set_object(key, head);
            cluster.assert_content("fork", &image).await;
            assert!(!problems.is_empty(), "evidence={evidence} is_name_reused={is_name_reused}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn data_of_a_lost_successor_is_collected_once_its_pin_is_deleted_and_its_head_purged() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    create_fork_of_purged_disk(&host, "fork").await;
    host.collect_garbage().await;
    cluster.store.set_object("heads/fork/00000000", None);
    let pin_key = cluster.store.list_keys("pins/").remove(0);
    let problems = host.check_disks().await.problems;
    assert!(problems.len() == 1 && problems[0].contains(pin_key.rsplit('/').next().unwrap()), "problems={problems:?}");
    cluster.store.set_object(&pin_key, None);
    host.run_collection(Default::default()).await;
    assert_eq!((cluster.count_objects("packs/"), host.check_disks().await.problems.len()), (1, 1));
    host.engine.purge_damaged_heads(&parse_name("fork")).await.unwrap();
    host.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(host.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn fsck_finds_a_parent_whose_redirect_was_purged() {
    let (cluster, [base, renamed]) = (Cluster::default(), ["base", "renamed"].map(parse_name));
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    host.create_fork("child", "base", "v1").await;
    host.engine.soft_delete_disk(&base).await.unwrap();
    host.engine.undelete_disk(&base, None, &renamed).await.unwrap();
    flip_bit(&cluster, "heads/base/00000000");
    flip_bit(&cluster, "heads/child/00000000");
    host.engine.purge_damaged_heads(&base).await.unwrap();
    flip_bit(&cluster, "heads/child/00000000");
    cluster.assert_content("child", &image).await;

    cluster.store.set_object("heads/renamed/00000000", None);
    let problems = host.check_disks().await.problems;
    assert!(
        problems.iter().any(|problem| problem.contains("ancestor base has no intact head")),
        "problems={problems:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn fork_keeps_its_pin_if_its_new_head_is_purged_before_the_response() {
    let (cluster, [fork, renamed]) = (Cluster::default(), ["fork", "renamed"].map(parse_name));
    let (host, slow) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    let (gate, mut put_count) = (Gate::default(), 0);
    let shared = gate.clone();
    // The second PUT is the commit.
    slow.connection.set_interceptor(move |request| {
        if !request.key.starts_with("heads/fork/") {
            return None;
        } else if put_count == 2 {
            return Some(shared.hold_request());
        }
        put_count += usize::from(request.method == Method::Put);
        (put_count == 2).then_some(Fault::LoseResponse)
    });
    let purge_redirect = async {
        gate.wait_until_reached().await;
        host.engine.soft_delete_disk(&fork).await.unwrap();
        host.engine.undelete_disk(&fork, None, &renamed).await.unwrap();
        flip_bit(&cluster, "heads/fork/00000000");
        flip_bit(&cluster, "heads/renamed/00000000");
        host.engine.purge_damaged_heads(&fork).await.unwrap();
        flip_bit(&cluster, "heads/renamed/00000000");
        gate.open();
    };
    let [base, snapshot] = ["base", "v1"].map(parse_name);
    futures::join!(slow.engine.create_fork(&fork, &base, &snapshot), purge_redirect).0.unwrap();
    for name in ["fork", "base"] {
        host.delete_disk(name).await;
        host.collect_garbage().await;
    }
    cluster.assert_content("renamed", &image).await;
}

#[tokio::test(start_paused = true)]
async fn lost_redirect_of_a_fork_is_reported_and_keeps_its_pin() {
    let (cluster, [old, new], key) = (Cluster::default(), ["old", "new"].map(parse_name), "heads/old/00000000");
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    host.create_fork("old", "base", "v1").await;
    host.engine.soft_delete_disk(&old).await.unwrap();
    host.engine.undelete_disk(&old, None, &new).await.unwrap();
    cluster.store.set_object(key, None);
    host.delete_disk("base").await;
    for _ in 0..3 {
        host.collect_garbage().await;
    }
    image.assert_equal(&*cluster.start_host().await.wake_disk("new").await).await;
    let problems = host.check_disks().await.problems;
    assert!(problems.len() == 1 && problems[0].contains(key), "problems={problems:?}");
}

#[tokio::test(start_paused = true)]
async fn fork_inherits_the_packs_of_a_parent_whose_redirect_was_purged() {
    for purged_name in ["base", "middle"] {
        let (cluster, [base, middle, last]) = (Cluster::default(), ["base", "middle", "last"].map(parse_name));
        let host = cluster.start_host().await;
        let image = host.create_filled_disk("base", 4).await;
        host.create_snapshot("base", "v1").await;
        host.create_fork("child", "base", "v1").await;
        let child_image = host.update_disk("child", &image, [0]).await;
        let child_pack_keys = cluster.store.list_keys("packs/");
        host.update_disk("base", &image, [1, 2]).await;
        let mut unused_pack_keys = cluster.store.list_keys("packs/");
        unused_pack_keys.retain(|key| !child_pack_keys.contains(key));
        assert!(!unused_pack_keys.is_empty());
        for (source, destination) in [(&base, &middle), (&middle, &last)] {
            host.engine.soft_delete_disk(source).await.unwrap();
            host.engine.undelete_disk(source, None, destination).await.unwrap();
        }
        flip_bit(&cluster, &format!("heads/{purged_name}/00000000"));
        flip_bit(&cluster, "heads/child/00000000");
        host.engine.purge_damaged_heads(&parse_name(purged_name)).await.unwrap();
        flip_bit(&cluster, "heads/child/00000000");
        host.delete_disk("last").await;
        for _ in 0..2 {
            host.collect_garbage().await;
        }
        unused_pack_keys.retain(|key| cluster.store.get_object(key).is_some());
        assert_eq!(unused_pack_keys, [""; 0], "purged_name={purged_name}");
        cluster.assert_content("child", &child_image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn create_does_not_wait_for_the_head_of_an_older_incarnation() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    for _ in 0..3 {
        host.engine.create_disk(&name, 1 << 20).await.unwrap();
        host.engine.purge_disk(&name, None).await.unwrap();
    }
    let _read = host.hold_requests(Method::Get, "heads/disk/00000000");
    tokio::time::timeout(Duration::from_secs(10), host.engine.create_disk(&name, 1 << 20)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn search_for_an_ancestor_is_shared_and_keeps_to_the_gc_rate() {
    let (cluster, fork_names, gc_rate) = (Cluster::default(), ["fork-0", "fork-1", "fork-2", "fork-3"], 10.0);
    let host = cluster.start_host().await;
    host.create_filled_disk("base", 4).await;
    host.create_snapshot("base", "v1").await;
    for name in fork_names {
        host.create_fork(name, "base", "v1").await;
    }
    let unrelated_names = Vec::from_iter((0..300).map(|index| parse_name(&format!("unrelated-{index}"))));
    futures::future::try_join_all(unrelated_names.iter().map(|name| host.engine.create_disk(name, 1 << 20)))
        .await
        .unwrap();
    // The purge is refused while the forks have heads or pins.
    let fork_keys = [cluster.store.list_keys("heads/fork-"), cluster.store.list_keys("pins/")].concat();
    let fork_heads = Vec::from_iter(fork_keys.iter().map(|key| cluster.store.get_object(key)));
    fork_keys.iter().for_each(|key| cluster.store.set_object(key, None));
    flip_bit(&cluster, "heads/base/00000000");
    host.engine.purge_damaged_heads(&parse_name("base")).await.unwrap();
    fork_keys.iter().zip(fork_heads).for_each(|(key, head)| cluster.store.set_object(key, head));

    let collector = cluster
        .start_configured_host(|config| {
            (config.gc.rate, config.gc.pass_interval) = (gc_rate, Duration::from_secs(3600))
        })
        .await;
    let requests = collector.record_requests();
    let count_reads = || requests.lock().iter().filter(|(_, key)| key.starts_with("heads/unrelated-")).count();
    for name in fork_names {
        collector.wake_disk(name).await;
    }
    sleep_seconds(15).await;
    assert!((1..=170).contains(&count_reads()), "gc_rate={gc_rate} read_count={}", count_reads());
    sleep_seconds(600).await;
    assert_eq!(count_reads(), unrelated_names.len());
}
