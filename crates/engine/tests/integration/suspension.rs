//! Suspensions beside compaction and takeovers.

use wakedisk_engine::{EngineError, WakeMode};

use crate::fixture::{Cluster, parse_name};

#[tokio::test(start_paused = true)]
async fn compaction_preserves_a_suspension() {
    let cluster = Cluster::default();
    let (host, peer, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, 0..150).await;
    host.engine.suspend_disk(&name).await.unwrap();
    assert!(peer.collect_garbage().await.moved_bytes > 0);
    assert!(matches!(peer.engine.wake_disk(&name, WakeMode::Normal).await, Err(EngineError::Suspended(_))));
    image.assert_equal(&host.engine.wake_disk(&name, WakeMode::Resume(disk.attachment_id())).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_to_suspend_a_disk_that_was_taken_over_and_released() {
    let cluster = Cluster::default();
    let (host, peer, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    host.create_awake_disk("disk").await;
    *cluster.registry.sleep_request_latency.lock() = std::time::Duration::from_secs(3600);
    host.process.pause();
    peer.engine.wake_disk(&name, WakeMode::Force).await.unwrap();
    peer.sleep_disk("disk").await;
    assert!(host.engine.get_open_disk(&name).is_some());
    host.process.resume();
    assert!(matches!(host.engine.suspend_disk(&name).await, Err(EngineError::Fenced(_))));
    assert_eq!(peer.engine.get_disk_info(&name).await.unwrap().suspended_by, None);
}
