//! Requests whose swap takes effect, and is followed by other requests before its host learns the outcome.

use tokio::time::{Duration, sleep};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{DiskState, ErrorKind, ForkRequest, Limits, Protocol, SleepQuery, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_test_support::{Fault, Method};

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};
use crate::sleeps::{DATA, create_limited_disk, get_error_kind, run_at_step, start_fast_hosts};

/// Runs `request`, and loses the response to the first PUT of `host` below `key_prefix`, or to the commit of the disk that it names. Holds the later requests for
/// those keys until `rival` has run.
async fn run_with_lost_response<T>(
    host: &Host,
    key_prefix: &'static str,
    request: impl Future<Output = T>,
    rival: impl Future<Output = ()>,
) -> T {
    let (sent, gate) = (CancellationToken::new(), CancellationToken::new());
    let (shared_sent, fault) = (sent.clone(), Fault::Hold(gate.clone()));
    let mut has_reservation = ["heads/fork/", "heads/disk/"].contains(&key_prefix);
    host.connection.set_interceptor(move |request| {
        if !request.key.starts_with(key_prefix) {
            return None;
        } else if shared_sent.is_cancelled() {
            return Some(fault.clone());
        }
        (request.method == Method::Put && !std::mem::take(&mut has_reservation))
            .then(|| shared_sent.cancel())
            .map(|()| Fault::LoseResponse)
    });
    let run_rival = async {
        sent.cancelled().await;
        sleep(Duration::from_millis(100)).await;
        rival.await;
        gate.cancel();
    };
    tokio::join!(request, run_rival).0
}

async fn wake_disk(host: &Host) {
    host.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
}

async fn write_block(host: &Host) {
    let export = host.daemon.exports.get_export(&"disk".parse().unwrap()).unwrap();
    export.device.write(0, DATA.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sleep_returns_its_own_version_and_leaves_the_next_attachment() {
    for (is_conditional, has_write) in [(false, false), (false, true), (true, false)] {
        let [holder, peer] = start_fast_hosts(&Cluster::default()).await;
        let (_, conditional_query) = create_limited_disk(&holder, Protocol::Nbd).await;
        let query = if is_conditional { conditional_query } else { SleepQuery::default() };
        if has_write {
            write_block(&holder).await;
        }
        let mut expected_version = None;
        let wake = async {
            expected_version = peer.client.get_disk_status("disk").await.unwrap().disk.content_version;
            wake_disk(&peer).await;
        };
        let request = holder.client.sleep_attachment("disk", &query);
        let disk = run_with_lost_response(&holder, "heads/", request, wake).await.unwrap();
        assert_eq!(peer.daemon.exports.get_awake_count(), 1, "is_conditional={is_conditional} has_write={has_write}");
        assert_eq!((disk.state, disk.content_version), (DiskState::Asleep, expected_version));
    }
}

#[tokio::test(start_paused = true)]
async fn sleep_with_an_unknown_outcome_is_not_repeated() {
    for (is_suspended, is_awake) in [(false, false), (false, true), (true, false), (true, true)] {
        let [holder, peer] = start_fast_hosts(&Cluster::default()).await;
        create_limited_disk(&holder, Protocol::Nbd).await;
        if is_suspended {
            holder.daemon.engine.suspend_disk(&"disk".parse().unwrap()).await.unwrap();
        }
        let run_next_guests = async {
            wake_disk(&peer).await;
            write_block(&peer).await;
            peer.client.sleep_disk("disk").await.unwrap();
            if is_awake {
                wake_disk(&peer).await;
            }
        };
        let result = run_with_lost_response(&holder, "heads/", holder.client.sleep_disk("disk"), run_next_guests).await;
        assert_eq!(
            (get_error_kind(result), peer.daemon.exports.get_awake_count()),
            (Some(ErrorKind::Conflict), usize::from(is_awake)),
            "is_suspended={is_suspended} is_awake={is_awake}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn create_succeeds_although_its_disk_has_changed() {
    for is_deleted in [false, true] {
        let [host, peer] = start_fast_hosts(&Cluster::default()).await;
        let change_disk = async {
            peer.client.resize_disk("disk", 2 * DISK_SIZE).await.unwrap();
            if is_deleted {
                peer.daemon.engine.soft_delete_disk(&"disk".parse().unwrap()).await.unwrap();
            }
        };
        let request = host.client.create_disk("disk", DISK_SIZE);
        let creation = run_with_lost_response(&host, "heads/disk/", request, change_disk).await.unwrap();
        assert_eq!((creation.disk.size, creation.already_existed), (DISK_SIZE, false));
    }
}

#[tokio::test(start_paused = true)]
async fn finished_import_is_not_reported_as_cancelled() {
    for is_purged in [false, true] {
        let ([host, peer], name) = (start_fast_hosts(&Cluster::default()).await, "disk".parse().unwrap());
        let id = host.client.begin_import("disk", DISK_SIZE).await.unwrap().id;
        let delete = async {
            peer.daemon.engine.soft_delete_disk(&name).await.unwrap();
            if is_purged {
                peer.daemon.engine.purge_disk(&name, None).await.unwrap();
            }
        };
        match run_with_lost_response(&host, "heads/", host.client.finish_import(&id), delete).await {
            Ok(disk) => assert_eq!((disk.size, is_purged), (DISK_SIZE, false)),
            Err(error) => assert!(is_purged && error.message.contains("may have taken effect"), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fork_describes_no_redirect() {
    let ([host, peer], name) = (start_fast_hosts(&Cluster::default()).await, "fork".parse().unwrap());
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("disk", "base").await.unwrap();
    let rename = async {
        peer.daemon.engine.soft_delete_disk(&name).await.unwrap();
        peer.daemon.engine.undelete_disk(&name, None, &"renamed".parse().unwrap()).await.unwrap();
    };
    let request = host.client.create_fork("fork", "disk", "base");
    assert_eq!(run_with_lost_response(&host, "heads/fork/", request, rename).await.unwrap().disk.size, DISK_SIZE);
}

#[tokio::test(start_paused = true)]
async fn fork_leaves_no_snapshot_if_another_host_wakes_its_parent() {
    let [host, peer] = start_fast_hosts(&Cluster::default()).await;
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    let fork = ForkRequest::new("fork");
    let request = host.client.fork_disk("disk", None, &fork);
    run_with_lost_response(&host, "heads/fork/", request, wake_disk(&peer)).await.unwrap();
    assert_eq!(peer.daemon.engine.list_snapshots(&"disk".parse().unwrap()).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn limits_wait_for_a_wake_on_their_host() {
    let [host] = start_fast_hosts(&Cluster::default()).await;
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.connection.set_interceptor(|request| {
        let is_swap = request.method == Method::Put && request.key.starts_with("heads/");
        is_swap.then_some(Fault::DelayResponse(Duration::from_secs(2)))
    });
    let limits = Limits { iops: 5.try_into().ok(), bandwidth: None };
    let ((), result) = tokio::join!(wake_disk(&host), run_at_step(1, host.client.set_limits("disk", limits)));
    result.unwrap();
    assert_eq!(host.client.get_disk_status("disk").await.unwrap().export.unwrap().limits, limits);
}
