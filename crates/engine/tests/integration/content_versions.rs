//! Wakes that require a content version.

use wakedisk_block::BlockDevice;
use wakedisk_engine::{ContentVersion, EngineError, ForkSpecification, WakeMode};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name};

async fn sleep_disk(host: &Host) -> ContentVersion {
    host.engine.sleep_disk(&parse_name("disk")).await.unwrap().content_version.unwrap()
}

async fn assert_refused(host: &Host, version: ContentVersion, mode: WakeMode) {
    let result = host.engine.wake_disk_if(&parse_name("disk"), mode, Some(version)).await.map(drop);
    assert!(matches!(result, Err(EngineError::ContentChanged(_))), "result={result:?}");
}

async fn assert_accepted(host: &Host, version: ContentVersion, mode: WakeMode, expected: &Image) {
    expected.assert_equal(&host.engine.wake_disk_if(&parse_name("disk"), mode, Some(version)).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn version_survives_everything_that_keeps_the_content() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 1024).await;
    let image = host.update_disk("disk", &image, (0..1024).filter(|block| block % 64 < 48)).await;
    let version = sleep_disk(&host).await;
    assert_eq!(version.to_string().parse(), Ok(version));
    assert!(host.collect_garbage().await.moved_bytes > 0);
    assert_accepted(&host, version, WakeMode::Normal, &image).await;
    host.create_snapshot("disk", "snapshot").await;
    assert_accepted(&host, version, WakeMode::Normal, &image).await;
    // The takeover discards this unflushed write.
    Image::default().write_blocks(&*host.wake_disk("disk").await, [0]).await;
    host.process.crash();
    assert_accepted(&cluster.start_host().await, version, WakeMode::Force, &image).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_after_a_write_restore_resize_or_recreation() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let image = host.create_filled_disk("disk", 1).await;
    host.create_snapshot("disk", "snapshot").await;
    // The snapshot's own version returns with a restore.
    let image = host.update_disk("disk", &image, [0]).await;
    let mut versions = Vec::new();
    for operation in ["write", "restore", "write", "resize", "recreate"] {
        versions.push(sleep_disk(&host).await);
        match operation {
            "write" => drop(host.update_disk("disk", &image, [0]).await),
            "restore" => drop(host.engine.restore_snapshot(&name, &parse_name("snapshot")).await.unwrap()),
            "resize" => drop(host.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap()),
            _ => {
                host.delete_disk("disk").await;
                host.create_filled_disk("disk", 1).await;
            }
        }
        for version in &versions {
            assert_refused(&host, *version, WakeMode::Normal).await;
        }
        assert_eq!(host.engine.get_disk_info(&name).await.unwrap().holder, None, "operation={operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_writes_that_are_only_in_memory_or_in_the_log() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let mut image = host.create_filled_disk("disk", 1).await;
    let version = sleep_disk(&host).await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, [0]).await;
    assert_refused(&host, version, WakeMode::Normal).await;
    disk.flush().await.unwrap();
    assert_refused(&host, version, WakeMode::Force).await;
    assert_eq!(disk.get_status().checkpoint_generation, 1);
    host.process.crash();
    assert_refused(&cluster.start_host().await, version, WakeMode::Force).await;
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn forced_wake_with_an_outdated_version_does_not_evict_the_holder() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let mut image = host.create_filled_disk("disk", 1).await;
    let version = sleep_disk(&host).await;
    host.update_disk("disk", &image, [0]).await;
    let disk = host.wake_disk("disk").await;
    assert_refused(&cluster.start_host().await, version, WakeMode::Force).await;
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn ending_an_attachment_never_returns_the_version_of_a_later_one() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let earlier_id = host.create_awake_disk("disk").await.attachment_id();
    host.sleep_disk("disk").await;
    let disk = host.wake_disk("disk").await;
    Image::default().write_blocks(&disk, [0]).await;
    let version = sleep_disk(&host).await;
    for (id, expected) in [(earlier_id, None), (disk.attachment_id(), Some(version))] {
        assert_eq!(host.engine.end_attachment(&name, Some(id), false).await.unwrap().content_version, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn separately_written_copies_of_a_bucket_have_different_versions() {
    let original = Cluster::default();
    let host = original.start_host().await;
    let image = host.create_filled_disk("disk", 1).await;
    let copy = Cluster { host_count: 1.into(), ..Cluster::default() };
    original.store.list_keys("").iter().for_each(|key| copy.store.set_object(key, original.store.get_object(key)));
    let copy_host = copy.start_host().await;
    assert_accepted(&copy_host, sleep_disk(&host).await, WakeMode::Normal, &image).await;
    host.update_disk("disk", &image, [0]).await;
    let version = sleep_disk(&host).await;

    let disk = copy_host.wake_disk("disk").await;
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    assert_refused(&copy_host, version, WakeMode::Normal).await;
    assert_ne!(sleep_disk(&copy_host).await, version);
    assert_refused(&copy_host, version, WakeMode::Normal).await;
}

#[tokio::test(start_paused = true)]
async fn fork_or_restore_has_the_version_of_its_snapshot_until_it_changes() {
    let cluster = Cluster::default();
    let (host, name, base) = (cluster.start_host().await, parse_name("disk"), parse_name("base"));
    let (disk, mut image) = (host.create_awake_disk("base").await, Image::default());
    image.write_blocks(&disk, [0, 1]).await;
    let version = host.engine.create_snapshot(&base, &parse_name("v1")).await.unwrap().content_version.unwrap();
    assert_eq!(host.engine.sleep_disk(&base).await.unwrap().content_version, Some(version));
    host.update_disk("base", &image, [0]).await;
    host.create_fork("middle", "base", "v1").await;
    host.engine.fork_disk(ForkSpecification::new(&name, &parse_name("middle"), None)).await.unwrap();
    host.create_snapshot("disk", "unwritten").await;
    for operation in ["write", "resize"] {
        // The second wake finds the disk awake.
        for _ in 0..2 {
            assert_accepted(&host, version, WakeMode::Normal, &image).await;
        }
        let disk = host.wake_disk("disk").await;
        match operation {
            "write" => Image::default().write_blocks(&disk, [0]).await,
            _ => drop(host.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap()),
        }
        disk.flush().await.unwrap();
        assert_refused(&host, version, WakeMode::Normal).await;
        host.create_snapshot("disk", operation).await;
        let changed_version = sleep_disk(&host).await;
        assert_refused(&host, version, WakeMode::Normal).await;
        let restore = async |snapshot| host.engine.restore_snapshot(&name, &parse_name(snapshot)).await.unwrap();
        assert_eq!(restore(operation).await.content_version, Some(changed_version));
        assert_eq!(restore("unwritten").await.content_version, Some(version));
        assert_refused(&host, changed_version, WakeMode::Normal).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_wake_leaves_the_disk_to_a_holder_that_does_not_answer() {
    for is_paused in [false, true] {
        let cluster = Cluster::default();
        let (holder, host) = (cluster.start_host().await, cluster.start_host().await);
        let mut image = holder.create_filled_disk("disk", 1).await;
        let version = sleep_disk(&holder).await;
        let disk = holder.wake_disk("disk").await;
        image.write_blocks(&disk, [1]).await;
        disk.flush().await.unwrap();
        image.write_blocks(&disk, [2]).await;
        if is_paused {
            holder.process.pause();
        }
        assert_refused(&host, version, WakeMode::Force).await;
        holder.process.resume();
        disk.flush().await.unwrap();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn accepted_wake_evicts_a_holder_that_does_not_answer() {
    let cluster = Cluster::default();
    let (holder, host) = (cluster.start_host().await, cluster.start_host().await);
    let image = holder.create_filled_disk("disk", 1).await;
    let version = sleep_disk(&holder).await;
    let disk = holder.wake_disk("disk").await;
    assert_accepted(&host, version, WakeMode::Force, &image).await;
    assert!(disk.flush().await.is_err());
}
