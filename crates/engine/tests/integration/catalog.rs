//! Names, tombstones, foreign keys, and discarding the content of damaged disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{DiskFilter, EngineError, WakeMode};
use wakedisk_format::{DiskKey, Head, keys};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Image, parse_name, sleep_seconds};
use crate::rules::script::create_unfinalized_cluster;

fn format_head_key(name: &str, incarnation: u32) -> String {
    keys::format_head_key(&DiskKey { name: parse_name(name), incarnation })
}

#[tokio::test(start_paused = true)]
async fn finds_a_live_disk_whichever_tombstones_are_missing() {
    for missing_incarnations in [&[0][..], &[1], &[0, 1]] {
        let cluster = Cluster::default();
        let (host, name) = (cluster.start_host().await, parse_name("disk"));
        host.create_filled_disk("parent", 1).await;
        host.create_snapshot("parent", "snapshot").await;
        for _ in 0..2 {
            assert!(!host.engine.create_disk(&name, DISK_SIZE).await.unwrap().already_existed);
            host.delete_disk("disk").await;
        }
        let image = host.create_filled_disk("disk", 4).await;
        for incarnation in missing_incarnations {
            cluster.store.set_object(&format_head_key("disk", *incarnation), None);
        }
        assert!(host.engine.create_disk(&name, DISK_SIZE).await.unwrap().already_existed);
        assert!(matches!(host.engine.begin_import(&name, DISK_SIZE).await, Err(EngineError::AlreadyExists(_))));
        let fork = host.engine.create_fork(&name, &parse_name("parent"), &parse_name("snapshot")).await;
        assert!(matches!(fork, Err(EngineError::AlreadyExists(_))));
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ignores_and_keeps_a_cluster_that_is_nested_under_any_prefix() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("logs", 1).await;
    host.delete_disk("logs").await;
    let mut image = host.create_filled_disk("logs", 4).await;
    host.create_snapshot("logs", "snapshot").await;
    host.create_fork("fork", "logs", "snapshot").await;
    let disk = host.wake_disk("logs").await;
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    host.process.crash();

    let own_keys = cluster.store.list_keys("");
    let mut foreign_keys = Vec::new();
    for prefix in own_keys.iter().flat_map(|key| key.match_indices('/').map(|(index, _)| &key[..=index])) {
        for key in &own_keys {
            let foreign_key = format!("{prefix}{key}");
            cluster.store.set_object(&foreign_key, cluster.store.get_object(key));
            foreign_keys.push(foreign_key);
        }
    }

    let host = cluster.start_host().await;
    image.assert_equal(&host.engine.wake_disk(&parse_name("logs"), WakeMode::Force).await.unwrap()).await;
    assert_eq!(host.engine.catalog.list_disks(None, 1000).await.unwrap().disks.len(), 2);
    assert_eq!(host.check_disks().await.problems, [""; 0]);
    host.sleep_disk("logs").await;
    for name in ["logs", "fork"] {
        host.delete_disk(name).await;
        host.collect_garbage().await;
    }
    sleep_seconds(120).await;
    assert!(!cluster.store.list_keys("").iter().any(|key| keys::parse_pack_key(key).is_some()));
    assert_eq!(foreign_keys.iter().find(|key| cluster.store.get_object(key).is_none()), None);
}

#[tokio::test(start_paused = true)]
async fn bounds_the_requests_of_a_page_behind_many_tombstones() {
    let cluster = create_unfinalized_cluster();
    let host = cluster.start_host().await;
    for index in 0..12_000 {
        let key = format_head_key(&format!("disk-{index:05}"), 0);
        cluster.store.set_object(&key, Some(Head::new_final_tombstone(index.into()).encode(&key)));
    }
    // The tombstone of the first name ends a LIST, and its live head begins the next.
    let expected = ["disk-03999", "disk-04000", "disk-11000"];
    for name in expected {
        host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
    }
    for limit in [1, 2, 1000] {
        let (mut names, mut after) = (Vec::new(), None);
        loop {
            let requests = host.record_requests();
            let page = host.engine.catalog.list_disks(after.as_ref(), limit).await.unwrap();
            let is_listing = |(method, key): &&(Method, String)| *method == Method::List && key == "heads/";
            assert!((1..=4).contains(&requests.lock().iter().filter(is_listing).count()), "limit={limit}");
            assert!(page.disks.len() <= limit);
            names.extend(page.disks.iter().map(|disk| disk.name.to_string()));
            after = page.next_after;
            if after.is_none() {
                break;
            }
        }
        assert_eq!(names, expected, "limit={limit}");
    }
}

#[tokio::test(start_paused = true)]
async fn forks_restores_and_deletes_disks_with_damaged_records_and_then_frees_their_log() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("restored", 4).await;
    host.create_snapshot("restored", "snapshot").await;
    for name in ["restored", "deleted"] {
        let disk = host.create_awake_disk(name).await;
        Image::default().write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
    }
    sleep_seconds(1).await;
    host.process.crash();
    let slots = ["restored", "deleted"].map(|name| crate::commit_log::damage_records(&cluster, name)).concat();
    let count_slots = || slots.iter().filter(|(key, _)| cluster.store.get_object(key).is_some()).count();

    let host = cluster.start_host().await;
    for name in ["restored", "deleted"] {
        let result = host.engine.wake_disk(&parse_name(name), WakeMode::Force).await;
        assert!(matches!(result, Err(EngineError::Damaged(_))), "name={name}");
    }
    // A snapshot would lack the flush in the damaged record.
    let snapshot = host.engine.create_snapshot(&parse_name("restored"), &parse_name("later")).await;
    assert!(matches!(snapshot, Err(EngineError::Damaged(_))));
    host.create_fork("fork", "restored", "snapshot").await;
    host.engine.restore_snapshot(&parse_name("restored"), &parse_name("snapshot")).await.unwrap();
    sleep_seconds(120).await;
    assert_eq!(count_slots(), slots.len());
    assert!(matches!(host.engine.soft_delete_disk(&parse_name("deleted")).await, Err(EngineError::Damaged(_))));
    host.delete_disk("deleted").await;
    sleep_seconds(120).await;
    assert_eq!(count_slots(), 0);
    host.collect_garbage().await;
    cluster.assert_content("restored", &image).await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn bounds_the_requests_of_a_page_whose_filter_matches_no_disk() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    for index in 0..3100 {
        host.engine.create_disk(&parse_name(&format!("disk-{index:04}")), DISK_SIZE).await.unwrap();
    }
    // A page starts no second batch after 300 ms.
    for (delay_milliseconds, max_batch_count) in [(0, 2), (300, 1)] {
        let (host, head_keys) = (cluster.start_host().await, Arc::new(Mutex::new(Vec::new())));
        let shared = head_keys.clone();
        host.connection.set_interceptor(move |request| {
            let is_head_read = request.method == Method::Get && request.key.starts_with("heads/");
            shared.lock().extend(is_head_read.then(|| request.key.to_owned()));
            is_head_read.then(|| Fault::DelayRequest(Duration::from_millis(delay_milliseconds)))
        });
        let filter = DiskFilter { predicate: Some(&|_| false), ..Default::default() };
        let page = host.engine.catalog.find_disks(filter, None, 1000).await.unwrap();
        assert!(page.disks.is_empty() && page.next_after.is_some());
        let head_count = BTreeSet::from_iter(head_keys.lock().iter()).len();
        assert!((1000..=max_batch_count * 1000).contains(&head_count), "head_count={head_count}");
    }
}
