//! fsck and `usage` on log stores, along chains of forks, on busy disks and after a restore.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::FsckOptions;
use wakedisk_format::keys;
use wakedisk_test_support::{Method, Zones};

use crate::fixture::{Cluster, Gate, Image, parse_name, sleep_seconds};
use crate::stored_objects::{flip_stored_bit, format_packs_prefix, read_head};

#[tokio::test(start_paused = true)]
async fn names_each_damaged_copy_of_a_record_in_the_log_stores() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| {
        (config.log_stores, config.checkpoint_interval) = (Zones::list_addresses(), Duration::from_secs(3600));
    });
    let host = host.await;
    let disk = host.create_awake_disk("disk").await;
    sleep_seconds(5).await;
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    let mut copy_count = 0;
    for store in &cluster.zones.0 {
        for key in store.list_keys("logs/").iter().filter(|key| keys::parse_slot_key(key).is_some()) {
            let byte_index = store.get_object(key).unwrap().len() - 20;
            flip_stored_bit(store, key, byte_index);
            let problems = host.check_disks().await.problems;
            assert!(problems.len() == 1 && problems[0].contains(key), "key={key} problems={problems:?}");
            flip_stored_bit(store, key, byte_index);
            copy_count += 1;
        }
    }
    assert!(copy_count >= 2, "copy_count={copy_count}");
}

#[tokio::test(start_paused = true)]
async fn names_the_missing_pin_of_an_ancestor() {
    for is_purged in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_filled_disk("base", 16).await;
        for (name, parent) in [("middle", "base"), ("leaf", "middle")] {
            host.create_snapshot(parent, "forked").await;
            host.create_fork(name, parent, "forked").await;
        }
        if is_purged {
            host.delete_disk("middle").await;
            host.collect_garbage().await;
        }
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        let key = keys::format_pin_key(read_head(&cluster, "middle").get_parent_pin().unwrap());
        cluster.store.set_object(&key, None);
        for name in [None, Some(parse_name("leaf"))] {
            let report = Mutex::default();
            host.engine
                .check_disks(&FsckOptions { name, is_data_verified: false, ..FsckOptions::default() }, &report)
                .await
                .unwrap();
            let problems = report.into_inner().problems;
            assert!(
                problems.iter().any(|problem| problem.contains(&key)),
                "is_purged={is_purged} problems={problems:?}"
            );
        }
    }
}

/// Checks a disk that replaces its newest pack during each of the first 30 GETs under the selected
/// prefix. Returns the problems, and the number of replacements.
async fn check_busy_disk(select_prefix: fn(&[String]) -> &str, is_damaged: bool) -> (Vec<String>, usize) {
    let cluster = Cluster::default();
    let (host, checker) = (cluster.start_host().await, cluster.start_host().await);
    host.connection.set_latency(1..2);
    let mut image = host.create_filled_disk("disk", 16).await;
    for blocks in [16..32, 32..48] {
        image = host.update_disk("disk", &image, blocks).await;
    }
    let (pack_keys, gate) = (cluster.store.list_keys("packs/"), Arc::new(Mutex::new(Gate::default())));
    if is_damaged {
        cluster.store.set_object(&pack_keys[1], None);
    }
    let (prefix, shared_gate) = (select_prefix(&pack_keys).to_owned(), gate.clone());
    checker.connection.set_interceptor(move |request| {
        (request.method == Method::Get && request.key.starts_with(&prefix)).then(|| shared_gate.lock().hold_request())
    });
    let mut replacement_count = 0;
    let replace_packs = async {
        while replacement_count < 30 {
            let current_gate = gate.lock().clone();
            current_gate.wait_until_reached().await;
            host.update_disk("disk", &image, 32..48).await;
            host.collect_garbage().await;
            std::mem::take(&mut *gate.lock()).open();
            replacement_count += 1;
        }
        gate.lock().open();
        std::future::pending().await
    };
    let report = tokio::select! {
        report = checker.check_disks() => report,
        report = replace_packs => report,
    };
    (report.problems, replacement_count)
}

#[tokio::test(start_paused = true)]
async fn reports_no_problem_however_often_a_disk_replaces_its_pages() {
    assert_eq!(check_busy_disk(|_| "packs/", false).await, (Vec::new(), 30));
}

#[tokio::test(start_paused = true)]
async fn verifies_data_once_although_the_disk_changes_meanwhile() {
    assert_eq!(check_busy_disk(|pack_keys| &pack_keys[0], false).await, (Vec::new(), 1));
    let (problems, replacement_count) = check_busy_disk(|pack_keys| &pack_keys[0], true).await;
    assert!(problems.len() == 1 && problems[0].contains("packs/"), "problems={problems:?}");
    assert!(replacement_count <= 3, "replacement_count={replacement_count}");
}

#[tokio::test(start_paused = true)]
async fn counts_the_blocks_that_two_branches_use_of_one_pack() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 200).await;
    let half_bytes = cluster.get_pack_bytes() / 2;
    let count_halves = |bytes: u64| (bytes + half_bytes / 2) / half_bytes;
    host.create_snapshot("disk", "base").await;
    host.update_disk("disk", &image, (0..200).step_by(2)).await;
    host.create_snapshot("disk", "branch").await;
    host.engine.restore_snapshot(&name, &parse_name("base")).await.unwrap();
    host.update_disk("disk", &image, (1..200).step_by(2)).await;
    let count_exclusive_halves = async || {
        let usage = host.engine.get_disk_usage(&name).await.unwrap();
        let usages = usage.snapshots.into_iter().map(|(_, usage)| usage).chain([usage.current]);
        Vec::from_iter(usages.map(|usage| count_halves(usage.exclusive_bytes)))
    };
    assert_eq!(count_exclusive_halves().await, [0, 1, 1]);
    host.delete_snapshot("disk", "base").await;
    assert_eq!(count_exclusive_halves().await, [2, 2]);

    // This drops the deleted snapshot, and compacts nothing.
    let collector = cluster.start_configured_host(|config| config.gc.min_compaction_bytes = 1 << 30).await;
    collector.collect_garbage().await;
    let report = host.check_disks().await;
    assert_eq!([report.live_bytes, report.snapshot_bytes, report.garbage_bytes].map(count_halves), [2, 2, 0]);
}

#[tokio::test(start_paused = true)]
async fn names_the_packs_of_a_disk_whose_head_is_lost() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("base", 1).await;
    host.create_snapshot("base", "forked").await;
    host.create_fork("fork", "base", "forked").await;
    host.update_disk("fork", &image, [1]).await;
    for name in ["first", "second", "purged"] {
        host.create_filled_disk(name, 1).await;
    }
    // A late upload to a final tombstone is only garbage.
    let late_key = cluster.store.list_keys(&format_packs_prefix(&cluster, "purged")).remove(0);
    host.delete_disk("purged").await;
    host.collect_garbage().await;
    cluster.store.set_object(&late_key, Some("late".into()));
    assert_eq!(host.check_disks().await.problems, [""; 0]);
    for name in ["fork", "first", "second"] {
        let (prefix, key) = (format_packs_prefix(&cluster, name), format!("heads/{name}/00000000"));
        let head = cluster.store.get_object(&key);
        cluster.store.set_object(&key, None);
        let problems = host.check_disks().await.problems;
        let mut expected_keys = if name == "fork" { cluster.store.list_keys("pins/") } else { Vec::new() };
        expected_keys.push(prefix);
        expected_keys.extend((name != "fork").then(|| key.clone()));
        assert_eq!(problems.len(), expected_keys.len(), "name={name} problems={problems:?}");
        assert!(
            problems.iter().zip(&expected_keys).all(|(problem, key)| problem.contains(key)),
            "problems={problems:?}"
        );
        cluster.store.set_object(&key, head);
    }
}

#[tokio::test(start_paused = true)]
async fn names_the_packs_of_an_undeleted_disk_whose_head_is_lost() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &name).await.unwrap();
    assert_eq!(host.check_disks().await.problems, [""; 0]);
    cluster.store.set_object("heads/disk/00000001", None);
    let (prefix, problems) = (format_packs_prefix(&cluster, "disk"), host.check_disks().await.problems);
    assert!(problems.len() == 2 && problems[0].contains(&prefix), "problems={problems:?}");
    assert!(problems[1].contains("heads/disk/00000001 is lost"), "problems={problems:?}");
}

#[tokio::test(start_paused = true)]
async fn names_the_lost_head_of_a_successor_without_packs() {
    for names in [&["base", "fork"][..], &["base", "middle", "fork"]] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_filled_disk("base", 4).await;
        for pair in names.windows(2) {
            host.create_snapshot(pair[0], "forked").await;
            host.create_fork(pair[1], pair[0], "forked").await;
            host.delete_disk(pair[0]).await;
        }
        host.collect_garbage().await;
        assert_eq!(cluster.count_objects(&format_packs_prefix(&cluster, "fork")), 0);
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        let key = "heads/fork/00000000";
        cluster.store.set_object(key, None);
        let problems = host.check_disks().await.problems;
        assert!(problems.len() == 1 && problems[0].contains(key), "names={names:?} problems={problems:?}");
    }
}
