//! Requests that reach a holder which does not know of its takeover, or that outlive their caller.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineError, RequestScope, WakeMode};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

/// A host that still has `disk` open, with the snapshot `base`, although `peer` has taken it over.
struct StaleHolder {
    holder: Host,
    peer: Host,
    disk: Arc<Disk>,
}

impl StaleHolder {
    async fn start(cluster: &Cluster) -> Self {
        let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
        let disk = holder.create_awake_disk("disk").await;
        holder.create_snapshot("disk", "base").await;
        holder.cut_off_store();
        holder.pause_for_takeover().await;
        sleep_seconds(30).await;
        assert_eq!(peer.get_metric("recoveries"), 1.0);
        Self { holder, peer, disk }
    }

    /// Starts `request`, and then gives the holder its store back.
    async fn heal_during<T>(&self, request: impl Future<Output = T>) -> T {
        let heal = async {
            sleep_seconds(1).await;
            self.holder.connection.set_interceptor(|_| None);
        };
        futures::join!(request, heal).0
    }

    async fn count_snapshots(&self) -> usize {
        self.peer.engine.list_snapshots(&parse_name("disk")).await.unwrap().len()
    }
}

#[tokio::test(start_paused = true)]
async fn stale_holder_creates_a_snapshot_whose_name_was_freed() {
    for is_attachment_ended in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let stale = StaleHolder::start(&cluster).await;
        stale.peer.delete_snapshot("disk", "base").await;
        if is_attachment_ended {
            stale.peer.engine.end_attachment(&name, None, true).await.unwrap();
        }
        stale.heal_during(stale.holder.create_snapshot("disk", "base")).await;
        assert_eq!(stale.count_snapshots().await, 1);
        assert_eq!(stale.disk.flush().await.is_err(), is_attachment_ended);
    }
}

#[tokio::test(start_paused = true)]
async fn stale_holder_deletes_the_current_snapshot_of_a_name() {
    let cluster = Cluster::default();
    let stale = StaleHolder::start(&cluster).await;
    stale.peer.delete_snapshot("disk", "base").await;
    cluster.forget_last_holder("disk");
    stale.peer.create_snapshot("disk", "base").await;
    stale.heal_during(stale.holder.delete_snapshot("disk", "base")).await;
    assert_eq!(stale.count_snapshots().await, 0);
}

#[tokio::test(start_paused = true)]
async fn stale_holder_resizes_the_current_disk_of_a_name() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let stale = StaleHolder::start(&cluster).await;
    stale.peer.delete_disk("disk").await;
    stale.peer.engine.create_disk(&name, 1 << 20).await.unwrap();
    assert_eq!(stale.heal_during(stale.holder.engine.resize_disk(&name, 2 << 20)).await.unwrap().size, 2 << 20);
}

#[tokio::test(start_paused = true)]
async fn forced_wake_that_expires_while_reading_the_descriptor_evicts_nobody() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
    let disk = holder.create_awake_disk("disk").await;
    let gate = peer.hold_requests(Method::Get, "logs/");
    let deadline = peer.engine.get_boot_time() + Duration::from_secs(1);
    let wake = RequestScope::run_request(Some(deadline), peer.engine.wake_disk(&name, WakeMode::Force));
    let (result, ()) = futures::join!(wake, async {
        sleep_seconds(2).await;
        gate.open();
    });
    assert_eq!(result.err(), Some(EngineError::Expired));
    Image::default().write_blocks(&disk, 0..1).await;
    disk.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn wake_that_ended_an_attachment_is_not_reported_as_refused() {
    let cluster = Cluster::default();
    let (stale, waker) = (StaleHolder::start(&cluster).await, cluster.start_host().await);
    // The wake's swap lands, and then its host loses the store.
    let mut has_swapped = false;
    waker.connection.set_interceptor(move |request| {
        let fault = has_swapped.then_some(Fault::LoseRequest);
        has_swapped |= request.method == Method::Put && request.key.starts_with("heads/");
        fault.or(has_swapped.then_some(Fault::LoseResponse))
    });
    let take_over = async {
        sleep_seconds(60).await;
        assert!(stale.heal_during(stale.disk.flush()).await.is_err());
        stale.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.unwrap();
        waker.connection.clear_interceptor();
    };
    let name = parse_name("disk");
    let result = futures::join!(waker.engine.wake_disk(&name, WakeMode::Normal), take_over).0.map(drop);
    assert!(matches!(result, Err(EngineError::Fenced(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn edits_that_outlive_their_caller_do_not_affect_later_snapshots_after_a_reattachment() {
    for is_deletion in [true, false] {
        let (cluster, name, snapshot) = (Cluster::default(), parse_name("disk"), parse_name("daily"));
        let (holder, peer) = (cluster.start_host().await, cluster.start_host().await);
        let disk = holder.create_awake_disk("disk").await;
        if is_deletion {
            holder.create_snapshot("disk", "daily").await;
        }
        Image::default().write_blocks(&disk, [0]).await;
        disk.flush().await.unwrap();
        holder.cut_off_store();
        let edit = RequestScope::run_request(None, async {
            match is_deletion {
                true => holder.engine.delete_snapshot(&name, &snapshot).await,
                false => holder.engine.create_snapshot(&name, &snapshot).await.map(drop),
            }
        });
        tokio::time::timeout(Duration::from_secs(2), edit).await.unwrap_err();
        sleep_seconds(60).await;
        cluster.forget_last_holder("disk");
        if !is_deletion {
            peer.create_snapshot("disk", "daily").await;
        }
        peer.delete_snapshot("disk", "daily").await;
        if is_deletion {
            peer.create_snapshot("disk", "daily").await;
        }
        holder.connection.clear_interceptor();
        disk.flush().await.unwrap();
        holder.sleep_disk("disk").await;
        assert_eq!(peer.engine.list_snapshots(&name).await.unwrap().len(), usize::from(is_deletion));
    }
}
