//! Snapshots, restores, resizing and deletion.

use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineError;

use crate::fixture::{BLOCK_BYTES, Cluster, DISK_SIZE, Image, Journal, parse_name};
use crate::stored_objects::read_head;

#[tokio::test(start_paused = true)]
async fn restores_unflushed_writes_and_size_of_awake_snapshot() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let disk = host.create_awake_disk("disk").await;
    let mut first = Image::default();
    first.write_blocks(&disk, 0..300).await;
    host.create_snapshot("disk", "first").await;

    let mut second = first.clone();
    host.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap();
    second.write_blocks(&disk, (100..400).chain([DISK_SIZE / BLOCK_BYTES])).await;
    host.sleep_disk("disk").await;
    host.create_snapshot("disk", "second").await;

    for (snapshot, expected, size) in [("first", &first, DISK_SIZE), ("second", &second, 2 * DISK_SIZE)] {
        assert_eq!(host.engine.restore_snapshot(&name, &parse_name(snapshot)).await.unwrap().size, size);
        host.collect_garbage().await;
        cluster.assert_content("disk", expected).await;
    }
    let listed = host.engine.list_snapshots(&name).await.unwrap();
    assert_eq!(listed.iter().map(|snapshot| snapshot.name.as_str()).collect::<Vec<_>>(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn refuses_invalid_operations_without_changing_the_disk() {
    let cluster = Cluster::default();
    let (holder, other) = (cluster.start_host().await, cluster.start_host().await);
    let (name, snapshot, missing) = (parse_name("disk"), parse_name("snapshot"), parse_name("missing"));
    let image = holder.create_filled_disk("disk", 10).await;
    holder.create_snapshot("disk", "snapshot").await;
    let disk = holder.wake_disk("disk").await;

    for engine in [&holder.engine, &other.engine] {
        for error in [engine.delete_disk(&name).await.err(), engine.restore_snapshot(&name, &snapshot).await.err()] {
            assert!(
                matches!(&error, Some(EngineError::Conflict(text)) if text.contains("awake on host host-0")),
                "{error:?}"
            );
        }
        assert!(matches!(engine.delete_disk(&missing).await, Err(EngineError::NotFound(_))));
    }
    assert!(matches!(other.engine.create_snapshot(&name, &missing).await, Err(EngineError::HeldElsewhere { .. })));
    assert!(matches!(holder.engine.create_snapshot(&name, &snapshot).await, Err(EngineError::AlreadyExists(_))));
    assert!(matches!(holder.engine.delete_snapshot(&name, &missing).await, Err(EngineError::NotFound(_))));
    assert!(matches!(holder.engine.resize_disk(&name, DISK_SIZE / 2).await, Err(EngineError::InvalidArgument(_))));
    assert_eq!(disk.size(), DISK_SIZE);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn ends_the_attachment_on_restore_and_resize_but_not_on_snapshot_or_compaction() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let image = host.create_filled_disk("disk", 200).await;
    host.update_disk("disk", &image, 0..150).await;
    for (operation, is_kept) in [("compact", true), ("snapshot", true), ("resize", false), ("restore", false)] {
        let disk = host.wake_disk("disk").await;
        let journal = Journal::start(&disk);
        // A suspended disk refuses a resize and a restore.
        if is_kept {
            host.engine.suspend_disk(&name).await.unwrap();
        } else {
            host.sleep_disk("disk").await;
        }
        assert_eq!(read_head(&cluster, "disk").attachment_id, disk.attachment_id());
        match operation {
            "compact" => assert!(host.collect_garbage().await.moved_bytes > 0),
            "snapshot" => host.create_snapshot("disk", "snapshot").await,
            "resize" => drop(host.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap()),
            _ => drop(host.engine.restore_snapshot(&name, &parse_name("snapshot")).await.unwrap()),
        }
        assert_eq!(read_head(&cluster, "disk").attachment_id == disk.attachment_id(), is_kept, "operation={operation}");
        assert_eq!(journal.resume_disk(&host).await.is_ok(), is_kept, "operation={operation}");
        host.sleep_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn frees_the_name_of_a_deleted_disk_and_of_a_deleted_snapshot() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    for round in 0..3 {
        let image = host.create_filled_disk("disk", 10 - round).await;
        for _ in 0..2 {
            host.create_snapshot("disk", "snapshot").await;
            host.delete_snapshot("disk", "snapshot").await;
        }
        cluster.assert_content("disk", &image).await;
        host.delete_disk("disk").await;
        assert!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks.is_empty());
        if round != 1 {
            host.collect_garbage().await;
            cluster.assert_no_data();
        }
    }
}
