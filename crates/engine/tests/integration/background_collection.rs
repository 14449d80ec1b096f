//! GC meets its deadlines by its queue alone, without a requested pass or the audit.

use std::time::Duration;

use wakedisk_engine::ForkSpecification;
use wakedisk_format::{Head, keys};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, Host, parse_name, sleep_seconds};

async fn start_host(cluster: &Cluster) -> Host {
    cluster.start_configured_host(|config| config.gc.audit_interval = Duration::MAX).await
}

fn read_head(cluster: &Cluster, name: &str) -> Head {
    let key = format!("heads/{name}/00000000");
    Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap()
}

fn count_packs(cluster: &Cluster, name: &str) -> usize {
    cluster.count_objects(&keys::format_packs_prefix(read_head(cluster, name).id))
}

pub async fn fork_current_content(host: &Host, name: &str, parent: &str) {
    host.engine.fork_disk(ForkSpecification::new(&parse_name(name), &parse_name(parent), None)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn collects_a_disk_whose_wakes_and_sleeps_are_all_short() {
    for (awake_seconds, asleep_seconds) in [(4, 6), (10, 0), (0, 10)] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let host = start_host(&cluster).await;
        let mut image = host.create_filled_disk("disk", 64).await;
        let disk_bytes = cluster.get_pack_bytes();
        host.engine
            .create_snapshot_with(&name, &parse_name("expiring"), Some(Duration::from_secs(45)), false)
            .await
            .unwrap();
        for _ in 0..30 {
            image.write_blocks(&*host.wake_disk("disk").await, 0..64).await;
            sleep_seconds(awake_seconds).await;
            host.sleep_disk("disk").await;
            sleep_seconds(asleep_seconds).await;
        }
        let stored_bytes = cluster.get_pack_bytes();
        assert!(stored_bytes < 6 * disk_bytes, "awake_seconds={awake_seconds} stored_bytes={stored_bytes}");
        assert_eq!(host.engine.list_snapshots(&name).await.unwrap(), [], "awake_seconds={awake_seconds}");
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn resumes_an_erasure_after_the_last_fork_of_a_named_snapshot() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    let image = host.create_filled_disk("parent", 64).await;
    fork_current_content(&host, "successor", "parent").await;
    let image = host.update_disk("successor", &image, 0..32).await;
    host.create_snapshot("successor", "base").await;
    host.create_fork("temporary", "successor", "base").await;
    host.delete_disk("parent").await;
    sleep_seconds(300).await;
    assert_eq!(count_packs(&cluster, "parent"), 1);
    host.delete_disk("temporary").await;
    sleep_seconds(60).await;
    assert_eq!(count_packs(&cluster, "parent"), 0);
    cluster.assert_content("successor", &image).await;
}

#[tokio::test(start_paused = true)]
async fn erases_a_root_whose_last_two_purges_are_in_one_job() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    let image = host.create_filled_disk("root", 64).await;
    for (parent, name) in [("root", "middle"), ("middle", "survivor"), ("root", "a"), ("a", "b"), ("b", "c")] {
        fork_current_content(&host, name, parent).await;
    }
    let image = host.update_disk("survivor", &image, 0..32).await;
    for name in ["root", "a", "b"] {
        host.delete_disk(name).await;
    }
    sleep_seconds(300).await;
    tokio::join!(host.delete_disk("middle"), host.delete_disk("c"));
    sleep_seconds(120).await;
    assert_eq!(count_packs(&cluster, "root"), 0);
    cluster.assert_content("survivor", &image).await;
}

#[tokio::test(start_paused = true)]
async fn releases_snapshots_beside_steady_forks_of_the_current_content() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    let image = host.create_filled_disk("template", 64).await;
    host.create_snapshot("template", "old").await;
    host.update_disk("template", &image, 0..64).await;
    for index in 0..100 {
        fork_current_content(&host, &format!("fork-{index}"), "template").await;
        if index == 20 {
            host.delete_snapshot("template", "old").await;
        }
        if index >= 10 {
            host.delete_disk(&format!("fork-{}", index - 10)).await;
        }
    }
    let snapshot_count = read_head(&cluster, "template").count_snapshots();
    assert!(snapshot_count < 30, "snapshot_count={snapshot_count}");
    assert_eq!(count_packs(&cluster, "template"), 1);
}

#[tokio::test(start_paused = true)]
async fn purge_of_one_of_many_forks_lists_the_pins_of_few_others() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    host.create_filled_disk("template", 4).await;
    for index in 0..100 {
        fork_current_content(&host, &format!("fork-{index}"), "template").await;
    }
    sleep_seconds(600).await;
    let requests = host.record_requests();
    host.delete_disk("fork-0").await;
    sleep_seconds(20).await;
    let list_count =
        requests.lock().iter().filter(|(method, key)| *method == Method::List && key.starts_with("pins/")).count();
    // Two for each of 16 snapshots.
    assert!(list_count <= 36, "list_count={list_count}");
    assert_eq!(read_head(&cluster, "template").count_snapshots(), 99);
}

#[tokio::test(start_paused = true)]
async fn frees_an_undeleted_parent_whose_forks_name_its_redirect() {
    let (cluster, name) = (Cluster::default(), parse_name("parent"));
    let host = start_host(&cluster).await;
    host.create_filled_disk("parent", 4).await;
    for fork_name in ["left", "right"] {
        fork_current_content(&host, fork_name, "parent").await;
    }
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &name).await.unwrap();
    for name in ["parent", "left", "right"] {
        host.delete_disk(name).await;
        sleep_seconds(10).await;
    }
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn usage_does_not_read_each_generation_of_another_chain() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    host.create_filled_disk("root", 4).await;
    host.create_snapshot("root", "base").await;
    let mut names = ["left", "right"].map(str::to_owned);
    for name in &names {
        host.create_fork(name, "root", "base").await;
    }
    host.delete_disk("root").await;
    // The chain has the first pin.
    names.sort_by_key(|name| read_head(&cluster, name).id);
    for generation in 0..50 {
        let parent = std::mem::replace(&mut names[0], format!("generation-{generation}"));
        fork_current_content(&host, &names[0], &parent).await;
        host.delete_disk(&parent).await;
        sleep_seconds(10).await;
    }
    let requests = host.record_requests();
    host.engine.get_disk_usage(&parse_name(&names[1])).await.unwrap();
    let request_count =
        requests.lock().iter().filter(|(_, key)| key.starts_with("heads/") || key.starts_with("pins/")).count();
    assert!(request_count <= 20, "request_count={request_count}");
}

#[tokio::test(start_paused = true)]
async fn expires_the_snapshots_of_idle_awake_forks() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    host.create_filled_disk("parent", 4).await;
    host.create_snapshot("parent", "base").await;
    let count_snapshots = async |index: u64| {
        let name = format!("fork-{index}");
        host.create_fork(&name, "parent", "base").await;
        let _disk = host.wake_disk(&name).await;
        let (name, lifetime) = (parse_name(&name), Some(Duration::from_secs(70 + index % 30)));
        host.engine.create_snapshot_with(&name, &parse_name("expiring"), lifetime, false).await.unwrap();
        sleep_seconds(300).await;
        host.engine.list_snapshots(&name).await.unwrap().len()
    };
    assert_eq!(futures::future::join_all((0..200).map(count_snapshots)).await.iter().sum::<usize>(), 0);
}

#[tokio::test(start_paused = true)]
async fn releases_many_snapshots_whose_pins_have_left_only_their_copies() {
    let cluster = Cluster::default();
    let host = start_host(&cluster).await;
    host.create_filled_disk("template", 4).await;
    for index in 0..41 {
        fork_current_content(&host, &format!("fork-{index}"), "template").await;
    }
    sleep_seconds(10).await;
    let before = cluster.store.copy();
    for index in 1..41 {
        host.delete_disk(&format!("fork-{index}")).await;
    }
    sleep_seconds(60).await;
    // Release 0.5.0 deletes no copy.
    for key in before.list_keys("references/").into_iter().chain(before.list_keys("heads/template/")) {
        cluster.store.set_object(&key, before.get_object(&key));
    }
    host.delete_disk("fork-0").await;
    sleep_seconds(60).await;
    assert_eq!(read_head(&cluster, "template").count_snapshots(), 0);
}

#[tokio::test(start_paused = true)]
async fn purge_reads_each_redirect_of_its_disk_once() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = start_host(&cluster).await;
    host.create_filled_disk("disk", 4).await;
    for _ in 0..40 {
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
    }
    sleep_seconds(300).await;
    host.delete_disk("disk").await;
    sleep_seconds(20).await;
    cluster.assert_no_data();
}
