//! Logs whose descriptor, commit headers or records are damaged.

use std::sync::Arc;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineError, WakeMode};
use wakedisk_format::CommitHeader;
use wakedisk_test_support::Method;

use super::damage_records;
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

async fn create_flushed_disk(host: &Host, name: &str) -> (Arc<Disk>, Image) {
    let (disk, mut image) = (host.create_awake_disk(name).await, Image::default());
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    (disk, image)
}

/// Returns the keys of the descriptors, and those of the slots.
fn list_log_keys(cluster: &Cluster) -> (Vec<String>, Vec<String>) {
    cluster.store.list_keys("logs/").into_iter().partition(|key| key.ends_with("/descriptor"))
}

fn count_existing_keys(cluster: &Cluster, keys: &[String]) -> usize {
    keys.iter().filter(|key| cluster.store.get_object(key).is_some()).count()
}

async fn assert_damaged(host: &Host, name: &str) {
    let result = host.engine.wake_disk(&parse_name(name), WakeMode::Force).await.map(drop);
    assert!(matches!(result, Err(EngineError::Damaged(_))), "name={name} result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn evicted_holder_is_fenced_although_its_descriptor_is_damaged() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let descriptor_key = list_log_keys(&cluster).0.remove(0);
    let (disk, peer) = (holder.create_awake_disk("disk").await, cluster.start_host().await);
    holder.process.pause();
    // Recovery does not swap the head of a disk without records, so only the descriptor shows the eviction.
    let wake_swap = peer.hold_requests(Method::Put, "heads/");
    tokio::select! {
        _ = peer.engine.wake_disk(disk.name(), WakeMode::Force) => panic!("the wake did not swap the head"),
        () = wake_swap.wait_until_reached() => {}
    }
    cluster.store.set_object(&descriptor_key, Some("damaged".into()));
    holder.process.resume();
    assert!(disk.flush().await.is_err() && disk.is_fenced());
}

#[tokio::test(start_paused = true)]
async fn guests_continue_if_the_descriptor_is_damaged_or_deleted_without_a_takeover() {
    for replacement in [Some("damaged".into()), None] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let (disk, mut image) = create_flushed_disk(&host, "disk").await;
        cluster.store.set_object(&list_log_keys(&cluster).0[0], replacement);
        sleep_seconds(20).await;
        image.write_blocks(&disk, [1]).await;
        disk.flush().await.unwrap();
        assert_eq!(disk.get_status().epoch, 2);
        image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn forks_restores_and_deletes_disks_behind_a_damaged_header_and_then_frees_the_log() {
    for is_repaired in [false, true] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let snapshot_image = host.create_filled_disk("restored", 4).await;
        host.create_snapshot("restored", "snapshot").await;
        host.wake_disk("restored").await;
        host.create_awake_disk("idle").await;
        let (_, image) = create_flushed_disk(&host, "flushed").await;
        host.process.crash();
        sleep_seconds(1).await;
        let slot_keys = list_log_keys(&cluster).1;
        let originals = Vec::from_iter(slot_keys.iter().map(|key| (key, cluster.store.get_object(key))));
        slot_keys.iter().for_each(|key| cluster.store.set_object(key, Some(vec![0xff; 100].into())));

        let host = cluster.start_host().await;
        assert_damaged(&host, "restored").await;
        host.create_fork("fork", "restored", "snapshot").await;
        host.engine.abandon_logs("host-0").await.unwrap();
        host.engine.restore_snapshot(&parse_name("restored"), &parse_name("snapshot")).await.unwrap();
        sleep_seconds(120).await;
        // No readable header names these disks, but either could have a flush in the log.
        assert_damaged(&host, "flushed").await;
        assert_damaged(&host, "idle").await;
        assert_eq!(count_existing_keys(&cluster, &slot_keys), slot_keys.len());

        if is_repaired {
            originals.into_iter().for_each(|(key, original)| cluster.store.set_object(key, original));
            image.assert_equal(&*host.wake_disk("flushed").await).await;
        } else {
            host.delete_disk("flushed").await;
            host.delete_disk("idle").await;
        }
        sleep_seconds(120).await;
        assert_eq!(count_existing_keys(&cluster, &slot_keys), 0, "is_repaired={is_repaired}");
        cluster.assert_content("restored", &snapshot_image).await;
        cluster.assert_content("fork", &snapshot_image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_behind_a_damaged_header_fences_a_paused_holder() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let (disk, mut image) = create_flushed_disk(&holder, "disk").await;
    holder.process.pause();
    sleep_seconds(1).await;
    let (descriptor_keys, slot_keys) = list_log_keys(&cluster);
    slot_keys.iter().for_each(|key| cluster.store.set_object(key, Some(vec![0xff; 100].into())));
    // Without heartbeats, only the seals can stop the holder's commits.
    holder.hold_requests(Method::Put, &descriptor_keys[0]);
    let peer = cluster.start_host().await;
    assert_damaged(&peer, "disk").await;
    peer.engine.abandon_logs("host-0").await.unwrap();
    peer.delete_disk("disk").await;
    image.write_blocks(&disk, [1]).await;
    holder.process.resume();
    assert!(disk.flush().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn frees_a_log_once_its_last_damaged_record_is_repaired() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let (_, image) = create_flushed_disk(&host, "disk").await;
    host.process.crash();
    sleep_seconds(1).await;
    let (slot_keys, originals) = (list_log_keys(&cluster).1, damage_records(&cluster, "disk"));
    let host = cluster.start_host().await;
    assert_damaged(&host, "disk").await;
    sleep_seconds(120).await;
    originals.into_iter().for_each(|(key, original)| cluster.store.set_object(&key, Some(original)));
    let disk = host.wake_disk("disk").await;
    sleep_seconds(120).await;
    assert_eq!(count_existing_keys(&cluster, &slot_keys), 0);
    image.assert_equal(&disk).await;
}

/// Replaces each of `slot_keys` with the result of `edit`, which also gets the size of the header.
fn edit_commits(cluster: &Cluster, slot_keys: &[String], edit: impl Fn(&mut Vec<u8>, usize)) {
    for key in slot_keys {
        let mut object = cluster.store.get_object(key).unwrap().to_vec();
        let header_size = CommitHeader::decode(key, &object).unwrap().1;
        edit(&mut object, header_size);
        cluster.store.set_object(key, Some(object.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_every_disk_from_the_trailers_of_damaged_commit_headers() {
    // The version, the codec, both lengths, the payload, and the whole header.
    for range in [0..1, 1..2, 2..3, 6..7, 9..10, 24..25, 0..usize::MAX] {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_awake_disk("idle").await;
        let (_, image) = create_flushed_disk(&host, "flushed").await;
        host.process.crash();
        sleep_seconds(1).await;
        edit_commits(&cluster, &list_log_keys(&cluster).1, |object, header_size| {
            object[range.start..range.end.min(header_size)].iter_mut().for_each(|byte| *byte ^= 0x55);
        });
        cluster.assert_content("idle", &Image::default()).await;
        cluster.assert_content("flushed", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_header_blocks_wakes_if_the_trailer_is_damaged_absent_or_displaced() {
    let edits: [fn(&mut Vec<u8>, usize); 4] = [
        |object, _| *object.last_mut().unwrap() ^= 1,
        |object, _| *object.iter_mut().nth_back(20).unwrap() ^= 1,
        |object, header_size| object.truncate(object.len() - header_size - 4),
        |object, header_size| object.insert(header_size, 0),
    ];
    for edit in edits {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        host.create_awake_disk("idle").await;
        create_flushed_disk(&host, "flushed").await;
        host.process.crash();
        sleep_seconds(1).await;
        edit_commits(&cluster, &list_log_keys(&cluster).1[..1], |object, header_size| {
            object[24] ^= 1;
            edit(object, header_size);
        });
        assert_damaged(&cluster.start_host().await, "idle").await;
    }
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_a_damaged_header_or_trailer_and_accepts_a_commit_without_a_trailer() {
    let edits: [fn(&mut Vec<u8>, usize); 4] = [
        |object, _| object[24] ^= 1,
        |object, _| *object.last_mut().unwrap() ^= 1,
        |object, _| object.truncate(object.len() - 1),
        |object, header_size| object.truncate(object.len() - header_size - 4),
    ];
    for (edit, expected_count) in edits.into_iter().zip([1, 1, 1, 0]) {
        let cluster = Cluster::default();
        let host = cluster.start_host().await;
        let (_, image) = create_flushed_disk(&host, "disk").await;
        sleep_seconds(1).await;
        edit_commits(&cluster, &list_log_keys(&cluster).1[..1], edit);
        let problems = host.check_disks().await.problems;
        assert_eq!(problems.len(), expected_count, "problems={problems:?}");
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}
