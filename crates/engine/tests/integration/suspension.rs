//! Suspensions and hand-overs beside compaction and takeovers.

use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, WakeMode};

use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Gate, Host, Journal, parse_name, sleep_seconds};

/// Loses the response to the next swap of a head, and every commit. Holds later requests for heads until the gate opens.
fn lose_swap_response(host: &Host) -> Gate {
    let (gate, mut has_swapped) = (Gate::default(), false);
    let shared = gate.clone();
    host.connection.set_interceptor(move |request| match request.method {
        _ if has_swapped && request.key.starts_with("heads/") => Some(shared.hold_request()),
        Method::Put if request.key.starts_with("heads/") => {
            has_swapped = true;
            Some(Fault::LoseResponse)
        }
        Method::Put if request.key.starts_with("logs/") && !request.key.ends_with("/descriptor") => {
            Some(Fault::LoseRequest)
        }
        _ => None,
    });
    gate
}

#[tokio::test(start_paused = true)]
async fn suspension_whose_response_is_lost_succeeds_after_a_compaction() {
    let cluster = Cluster::default();
    let (host, peer, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    let journal = Journal::start(&disk);
    image.write_blocks(&disk, 0..150).await;
    let gate = lose_swap_response(&host);
    let compact = async {
        gate.wait_until_reached().await;
        sleep_seconds(1).await;
        assert!(peer.collect_garbage().await.moved_bytes > 0);
        gate.open();
    };
    tokio::join!(host.engine.suspend_disk(&name), compact).0.unwrap();
    image.assert_equal(&journal.resume_disk(&peer).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn handover_whose_response_is_lost_succeeds_after_a_takeover_and_an_edit() {
    let cluster = Cluster::default();
    let (host, successor, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    host.create_snapshot("disk", "first").await;
    image.write_blocks(&*host.wake_disk("disk").await, 0..10).await;
    let log = successor.engine.get_receiving_log().await;
    let target = host.engine.resolve_handover_target(log.id()).await.unwrap();
    let gate = lose_swap_response(&host);
    let clear_holder = async {
        gate.wait_until_reached().await;
        sleep_seconds(1).await;
        successor.engine.recover_receiving_log(&log).await.unwrap();
        successor.delete_snapshot("disk", "first").await;
        gate.open();
    };
    let head = tokio::join!(host.engine.hand_over_disk(&name, target), clear_holder).0.unwrap();

    let adopted = successor.engine.adopt_disk(&name, log, head).await.unwrap();
    image.write_blocks(&adopted, 5..15).await;
    adopted.flush().await.unwrap();
    successor.process.crash();
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_preserves_a_suspension() {
    let cluster = Cluster::default();
    let (host, peer, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    let journal = Journal::start(&disk);
    image.write_blocks(&disk, 0..150).await;
    host.engine.suspend_disk(&name).await.unwrap();
    assert!(peer.collect_garbage().await.moved_bytes > 0);
    assert!(matches!(peer.engine.wake_disk(&name, WakeMode::Normal).await, Err(EngineError::Suspended(_))));
    image.assert_equal(&journal.resume_disk(&host).await.unwrap()).await;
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

#[tokio::test(start_paused = true)]
async fn handover_keeps_the_attachment_and_moves_flushes_to_the_successors_log() {
    let cluster = Cluster::default();
    let (host, successor, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, 0..10).await;
    let log = successor.engine.get_receiving_log().await;
    let target = host.engine.resolve_handover_target(log.id()).await.unwrap();
    let head = host.engine.hand_over_disk(&name, target).await.unwrap();
    disk.flush().await.unwrap_err();
    host.engine.shut_down().await.unwrap();

    let adopted = successor.engine.adopt_disk(&name, log, head).await.unwrap();
    assert_eq!(adopted.attachment_id(), disk.attachment_id());
    image.write_blocks(&adopted, 5..15).await;
    adopted.flush().await.unwrap();
    successor.process.crash();
    image.assert_equal(&cluster.start_host().await.engine.wake_disk(&name, WakeMode::Force).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn disk_that_was_woken_elsewhere_before_its_adoption_acknowledges_no_flush() {
    let cluster = Cluster::default();
    let (host, successor, name) = (cluster.start_host().await, cluster.start_host().await, parse_name("disk"));
    let mut image = host.create_filled_disk("disk", 200).await;
    let disk = host.wake_disk("disk").await;
    image.write_blocks(&disk, 0..10).await;
    let log = successor.engine.get_receiving_log().await;
    let target = host.engine.resolve_handover_target(log.id()).await.unwrap();
    let head = host.engine.hand_over_disk(&name, target).await.unwrap();
    let woken = cluster.start_host().await.engine.wake_disk(&name, WakeMode::Force).await.unwrap();

    let adopted = successor.engine.adopt_disk(&name, log, head).await.unwrap();
    adopted.write(0, vec![1; 4096].into()).await.and(adopted.flush().await).unwrap_err();
    image.assert_equal(&woken).await;
}
