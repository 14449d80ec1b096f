//! A destructive request without a deadline either is refused, or affects only the version that it names.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use serde_json::Value;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use wakedisk_api::{ApiError, DiskState, ErrorKind, UndeleteRequest, VERSION_HEADER, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_engine::Disk;
use wakedisk_host::{AcceptedTokens, TokenTable, build_router};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Host};

const DISK_SIZE: u64 = 1 << 20;
const DELETE: &str = "POST /v1/disks/disk/delete";
const PURGE: &str = "POST /v1/disks/disk/purge";
const RESTORE: &str = "POST /v1/disks/disk/snapshots/base/restore";
const DELETE_SNAPSHOT: &str = "DELETE /v1/disks/disk/snapshots/base";
const FORCE: &str = r#"POST /v1/disks/disk/wake {"force":true}"#;
/// The requests that discard the content of a sleeping disk.
const CONTENT_REQUESTS: [&str; 5] =
    [DELETE, PURGE, RESTORE, "DELETE /v1/disks/disk", "DELETE /v1/disks/disk?purge=true"];

/// Sends `METHOD PATH [BODY]` without a deadline, as a request that the network has delayed for any time.
async fn send_request(host: &Host, request_line: &str, version: Option<&str>) -> Result<(), ErrorKind> {
    let mut words = request_line.split(' ');
    let builder = Request::builder().method(words.next().unwrap()).uri(words.next().unwrap());
    let builder = version.iter().fold(builder, |builder, version| builder.header(VERSION_HEADER, *version));
    let request = builder.header("authorization", "Bearer token").body(Body::from(words.collect::<String>())).unwrap();
    let tokens = AcceptedTokens::new(TokenTable::from_scopes(&[("token", "host")]).unwrap());
    let response = build_router(host.daemon.clone(), tokens).oneshot(request).await.unwrap();
    let (status, body) = (response.status(), to_bytes(response.into_body(), usize::MAX).await.unwrap());
    if status.is_success() {
        return Ok(());
    }
    let kind = serde_json::from_slice::<ApiError>(&body).unwrap().kind;
    assert_eq!(status == StatusCode::PRECONDITION_REQUIRED, kind == ErrorKind::PreconditionRequired);
    Err(kind)
}

/// Returns the version of the new disk `disk`, which has the snapshot `base`.
async fn create_disk(host: &Host) -> String {
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("disk", "base").await.unwrap();
    get_version(host).await
}

async fn get_version(host: &Host) -> String {
    host.client.get_disk_status("disk").await.unwrap().disk.version
}

async fn wake_disk(host: &Host, force: bool) -> Arc<Disk> {
    host.client.wake_disk("disk", &WakeRequest { force, ..WakeRequest::default() }).await.unwrap();
    host.daemon.exports.get_export(&"disk".parse().unwrap()).unwrap().disk().clone()
}

async fn flush_block(disk: &Disk) {
    disk.write(0, vec![1; 4096].into()).await.unwrap();
    disk.flush().await.unwrap();
}

/// What happens between the sending and the arrival of a request.
#[derive(Debug, Clone, Copy)]
enum Change {
    Recreation,
    Wake,
    WakeAndFlush,
    Undelete,
    Restore,
}

#[tokio::test(start_paused = true)]
async fn late_request_does_not_discard_the_content_of_a_later_version() {
    use Change::*;
    for (request, change) in CONTENT_REQUESTS
        .into_iter()
        .flat_map(|request| [Recreation, Wake, WakeAndFlush, Undelete, Restore].map(|change| (request, change)))
    {
        let [host, peer] = Cluster::default().start_hosts().await;
        let (client, version) = (&peer.client, create_disk(&peer).await);
        match change {
            Recreation => {
                client.purge_disk("disk", None).await.unwrap();
                create_disk(&peer).await;
            }
            Wake => drop(wake_disk(&peer, false).await),
            WakeAndFlush => flush_block(&*wake_disk(&peer, false).await).await,
            Undelete => {
                client.delete_disk("disk").await.unwrap();
                client.undelete_disk("disk", &UndeleteRequest::default()).await.unwrap();
            }
            Restore => drop(client.restore_snapshot("disk", "base").await.unwrap()),
        }
        client.sleep_disk("disk").await.unwrap();
        let expected_disks = client.list_all_disks().await.unwrap();
        for (version, expected) in
            [(None, ErrorKind::PreconditionRequired), (Some(&*version), ErrorKind::PreconditionFailed)]
        {
            assert_eq!(send_request(&host, request, version).await, Err(expected), "{request} {change:?}");
            assert_eq!(client.list_all_disks().await.unwrap(), expected_disks, "{request} {change:?}");
        }
        assert_eq!(
            send_request(&host, request, Some(&expected_disks[0].version)).await,
            Ok(()),
            "{request} {change:?}"
        );
        assert_ne!(client.list_all_disks().await.unwrap(), expected_disks, "{request} {change:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn version_of_an_awake_disk_does_not_cover_its_later_flushes() {
    for request in CONTENT_REQUESTS {
        let [host] = Cluster::default().start_hosts().await;
        create_disk(&host).await;
        let (disk, version) = (wake_disk(&host, false).await, get_version(&host).await);
        flush_block(&disk).await;
        let slept_version = host.client.sleep_disk("disk").await.unwrap().version;
        assert_eq!(send_request(&host, request, Some(&version)).await, Err(ErrorKind::PreconditionFailed), "{request}");
        assert_eq!(send_request(&host, request, Some(&slept_version)).await, Ok(()), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn version_is_checked_again_after_a_swap_that_conflicts() {
    for request in CONTENT_REQUESTS.into_iter().chain([FORCE]) {
        let [host, peer] = Cluster::default().start_hosts().await;
        let (version, sent, gate) = (create_disk(&peer).await, CancellationToken::new(), CancellationToken::new());
        let (shared_sent, fault) = (sent.clone(), Fault::Hold(gate.clone()));
        host.connection.set_interceptor(move |request| {
            let is_swap = request.method == Method::Put && request.key.starts_with("heads/");
            is_swap.then(|| shared_sent.cancel()).map(|()| fault.clone())
        });
        let flush_on_peer = async {
            sent.cancelled().await;
            flush_block(&*wake_disk(&peer, false).await).await;
            let disk = peer.client.sleep_disk("disk").await.unwrap();
            gate.cancel();
            wakedisk_api::Disk { attachment_io: None, ..disk }
        };
        let (result, expected_disk) = tokio::join!(send_request(&host, request, Some(&version)), flush_on_peer);
        assert_eq!(result, Err(ErrorKind::PreconditionFailed), "{request}");
        assert_eq!(peer.client.list_all_disks().await.unwrap(), [expected_disk], "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn own_swap_with_a_lost_response_does_not_fail_the_precondition() {
    for request in CONTENT_REQUESTS.into_iter().chain([FORCE]) {
        let [host] = Cluster::default().start_hosts().await;
        let (version, is_lost) = (create_disk(&host).await, AtomicBool::new(false));
        host.connection.set_interceptor(move |request| {
            let is_swap = request.method == Method::Put && request.key.starts_with("heads/");
            (is_swap && !is_lost.swap(true, Relaxed)).then_some(Fault::LoseResponse)
        });
        assert_eq!(send_request(&host, request, Some(&version)).await, Ok(()), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_purge_spares_a_disk_that_was_undeleted_and_deleted_again() {
    for has_id in [false, true] {
        let [host] = Cluster::default().start_hosts().await;
        let client = &host.client;
        create_disk(&host).await;
        client.delete_disk("disk").await.unwrap();
        let first = client.list_deleted_disks().await.unwrap().remove(0);
        let request = if has_id { format!(r#"{PURGE} {{"id":"{}"}}"#, first.id) } else { PURGE.to_owned() };
        client.undelete_disk("disk", &UndeleteRequest::default()).await.unwrap();
        flush_block(&*wake_disk(&host, false).await).await;
        client.sleep_disk("disk").await.unwrap();
        client.delete_disk("disk").await.unwrap();
        assert_eq!(send_request(&host, &request, None).await, Err(ErrorKind::PreconditionRequired));
        assert_eq!(send_request(&host, &request, Some(&first.version)).await, Err(ErrorKind::PreconditionFailed));
        let second = client.list_deleted_disks().await.unwrap().remove(0);
        assert_eq!(send_request(&host, &request, Some(&second.version)).await, Ok(()));
        assert_eq!(client.list_deleted_disks().await.unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn late_deletion_does_not_cancel_an_import_of_the_same_name() {
    for request in [DELETE, PURGE] {
        let [host] = Cluster::default().start_hosts().await;
        let version = create_disk(&host).await;
        host.client.purge_disk("disk", None).await.unwrap();
        let import = host.client.begin_import("disk", DISK_SIZE).await.unwrap();
        assert_eq!(send_request(&host, request, Some(&version)).await, Err(ErrorKind::PreconditionFailed));
        host.client.finish_import(&import.id).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn late_deletion_spares_a_later_snapshot_of_the_same_name() {
    for holder_index in [None, Some(0), Some(1)] {
        let hosts: [Host; 2] = Cluster::default().start_hosts().await;
        let (host, client) = (&hosts[0], &hosts[0].client);
        create_disk(host).await;
        let version = client.list_snapshots("disk").await.unwrap().snapshots.remove(0).version;
        if let Some(index) = holder_index {
            wake_disk(&hosts[index], false).await;
        }
        client.delete_snapshot("disk", "base").await.unwrap();
        let snapshot = client.create_snapshot("disk", "base").await.unwrap();
        assert_eq!(send_request(host, DELETE_SNAPSHOT, None).await, Err(ErrorKind::PreconditionRequired));
        let result = send_request(host, DELETE_SNAPSHOT, Some(&version)).await;
        assert_eq!(result, Err(ErrorKind::PreconditionFailed), "holder_index={holder_index:?}");
        assert_eq!(send_request(host, DELETE_SNAPSHOT, Some(&snapshot.version)).await, Ok(()));
        assert_eq!(client.list_snapshots("disk").await.unwrap().snapshots, []);
    }
}

#[tokio::test(start_paused = true)]
async fn late_forced_wake_does_not_end_a_later_attachment() {
    let placed_requests = ["host-1", "host-2", "auto"].map(|name| FORCE.replace('}', &format!(r#","on":"{name}"}}"#)));
    for request in placed_requests.iter().map(String::as_str).chain([FORCE]) {
        for is_recreated in [false, true] {
            let [host, holder, _] = Cluster::default().start_hosts().await;
            create_disk(&holder).await;
            wake_disk(&holder, false).await;
            let version = get_version(&host).await;
            holder.client.sleep_disk("disk").await.unwrap();
            if is_recreated {
                holder.client.purge_disk("disk", None).await.unwrap();
                create_disk(&holder).await;
            }
            let disk = wake_disk(&holder, false).await;
            assert_eq!(send_request(&host, request, None).await, Err(ErrorKind::PreconditionRequired));
            let result = send_request(&host, request, Some(&version)).await;
            assert_eq!(result, Err(ErrorKind::PreconditionFailed), "{request} is_recreated={is_recreated}");
            flush_block(&disk).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forced_wake_takes_the_attachment_that_it_names_once() {
    for is_holder_alive in [true, false] {
        let [host, holder] = Cluster::default().start_hosts().await;
        create_disk(&holder).await;
        let (disk, version) = (wake_disk(&holder, false).await, get_version(&host).await);
        flush_block(&disk).await;
        if !is_holder_alive {
            holder.process.crash();
        }
        assert_eq!(send_request(&host, FORCE, Some(&version)).await, Ok(()), "is_holder_alive={is_holder_alive}");
        assert_eq!(send_request(&host, FORCE, Some(&version)).await, Err(ErrorKind::PreconditionFailed));
        assert_eq!(wake_disk(&host, false).await.read(0, 4096).await.unwrap(), vec![1; 4096]);
    }
}

#[tokio::test(start_paused = true)]
async fn late_discarding_sleep_does_not_discard_the_writes_of_a_later_attachment() {
    for is_recreated in [false, true] {
        let [host, holder] = Cluster::default().start_hosts().await;
        create_disk(&host).await;
        let first_id = wake_disk(&host, false).await.attachment_id();
        host.client.sleep_disk("disk").await.unwrap();
        if is_recreated {
            host.client.purge_disk("disk", None).await.unwrap();
            create_disk(&host).await;
        }
        let second_id = wake_disk(&holder, false).await.attachment_id();
        holder.process.crash();
        while host.client.get_disk_status("disk").await.unwrap().disk.state != DiskState::Asleep {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let request = "POST /v1/disks/disk/sleep?discard_unflushed=true";
        assert_eq!(send_request(&host, request, None).await, Err(ErrorKind::PreconditionRequired));
        assert_eq!(send_request(&host, &format!("{request}&attachment={first_id}"), None).await, Ok(()));
        assert_eq!(host.client.sleep_disk("disk").await.unwrap_err().kind, ErrorKind::UnflushedWrites);
        assert_eq!(send_request(&host, &format!("{request}&attachment={second_id}"), None).await, Ok(()));
        host.client.sleep_disk("disk").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn request_without_a_version_to_name_needs_a_deadline() {
    let [host] = Cluster::default().start_hosts().await;
    let version = create_disk(&host).await;
    for request in [
        r#"POST /v1/disks/disk/accept-checkpoint {"discard_flushes":true}"#,
        r#"POST /v1/disks/disk/purge {"damaged":true}"#,
        "POST /v1/hosts/host-0/drain?discard_unflushed=true",
    ] {
        assert_eq!(send_request(&host, request, None).await, Err(ErrorKind::PreconditionRequired), "{request}");
        assert_eq!(send_request(&host, request, Some(&version)).await, Err(ErrorKind::InvalidArgument), "{request}");
    }
    for request in [
        r#"POST /v1/disks/disk/accept-checkpoint {"discard_flushes":false}"#,
        r#"POST /v1/disks/disk/wake {"force":false}"#,
        "POST /v1/disks/disk/sleep?discard_unflushed=false",
        "POST /v1/hosts/host-0/drain",
    ] {
        assert_eq!(send_request(&host, request, None).await, Ok(()), "{request}");
    }
    for (request, version) in [(DELETE, ""), (DELETE, "null"), (DELETE_SNAPSHOT, &*version)] {
        assert_eq!(send_request(&host, request, Some(version)).await, Err(ErrorKind::InvalidArgument), "{version:?}");
    }
}

/// A route that accepted the header without enforcing it would be unprotected, so each needs a test above.
#[tokio::test(start_paused = true)]
async fn only_tested_routes_accept_a_version() {
    let [host] = Cluster::default().start_hosts().await;
    let (document, mut routes) = (host.client.get_openapi_document().await.unwrap(), Vec::new());
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let is_version = |parameter: &Value| parameter["name"] == VERSION_HEADER;
            if operation["parameters"].as_array().unwrap().iter().any(is_version) {
                let path = path.replace("{name}", "disk").replace("{snapshot}", "base");
                routes.push(format!("{} {path}", method.to_uppercase()));
            }
        }
    }
    routes.sort();
    assert_eq!(routes, ["DELETE /v1/disks/disk", DELETE_SNAPSHOT, DELETE, PURGE, RESTORE, "POST /v1/disks/disk/wake"]);
}
