//! Requests whose swap takes effect, and is followed by other requests before its host learns the outcome.

use tokio::time::{Duration, sleep};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{DiskState, ErrorKind, Protocol, SleepQuery, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_sim::{Fault, Method};

use crate::fixture::{Cluster, Host};
use crate::sleeps::{DATA, create_limited_disk, get_error_kind, start_fast_hosts};

/// Runs `request`, and loses the response to the first PUT of `host` below `key_prefix`. Holds the later requests for
/// those keys until `rival` has run.
async fn run_with_lost_response<T>(
    host: &Host,
    key_prefix: &'static str,
    request: impl Future<Output = T>,
    rival: impl Future<Output = ()>,
) -> T {
    let (sent, gate) = (CancellationToken::new(), CancellationToken::new());
    let (shared_sent, fault) = (sent.clone(), Fault::Hold(gate.clone()));
    host.connection.set_interceptor(move |request| {
        if !request.key.starts_with(key_prefix) {
            return None;
        } else if shared_sent.is_cancelled() {
            return Some(fault.clone());
        }
        (request.method == Method::Put).then(|| shared_sent.cancel()).map(|()| Fault::LoseResponse)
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
