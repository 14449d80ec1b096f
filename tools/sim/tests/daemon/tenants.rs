//! A `prefix=` token neither changes nor learns anything of another tenant, even if it knows every id.

use std::time::Duration;

use axum::body::Bytes;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ByteRange, Client, ErrorKind, ExportRequest, UndeleteRequest, WakeRequest, encode_extents};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::Cluster;

const DISK_SIZE: u64 = 1 << 20;
const FIRST_BLOCK: ByteRange = ByteRange { offset: 0, length: 4096 };

async fn export_new_disk(client: &Client, name: &str) -> String {
    client.create_disk(name, DISK_SIZE).await.unwrap();
    client.begin_export(&ExportRequest { name: name.to_owned(), snapshot: None }).await.unwrap().id
}

#[tokio::test(start_paused = true)]
async fn tenant_cannot_write_finish_or_cancel_a_foreign_import() {
    let cluster = Cluster::default();
    let [_host] = cluster.start_hosts().await;
    let [owner, tenant] = ["owner", "tenant"].map(|token| cluster.create_client("host-0", token));
    let id = owner.begin_import("disk", DISK_SIZE).await.unwrap().id;
    let extents = encode_extents(&[(0, Bytes::from(vec![1; 4096]))]);
    assert_eq!(tenant.write_import(&id, extents).await.unwrap_err().kind, ErrorKind::Forbidden);
    assert_eq!(tenant.finish_import(&id).await.unwrap_err().kind, ErrorKind::Forbidden);
    let error = tenant.cancel_import(&id).await.unwrap_err();
    assert!(error.kind == ErrorKind::Forbidden && !error.message.contains("disk"), "{error}");
    owner.finish_import(&id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn export_id_with_the_pin_of_another_disk_changes_no_pin() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    let [owner, tenant] = ["owner", "tenant"].map(|token| cluster.create_client("host-0", token));
    let (foreign_id, own_id) = (export_new_disk(&owner, "disk").await, export_new_disk(&tenant, "other").await);
    let get_disk_id = |export_id: &str| export_id.split('~').nth_back(2).unwrap().to_owned();
    let (sender, changed_keys) = std::sync::mpsc::channel();
    host.connection.set_interceptor(move |request| {
        if matches!(request.method, Method::Put | Method::Delete) && request.key.starts_with("pins/") {
            sender.send(request.key.to_owned()).unwrap();
        }
        None
    });
    for id in [
        foreign_id.replace("disk", "other"),
        foreign_id.replace("disk", "other-absent"),
        own_id.replace(&get_disk_id(&own_id), &get_disk_id(&foreign_id)),
    ] {
        assert_eq!(tenant.renew_export(&id).await.unwrap_err().kind, ErrorKind::NotFound, "id={id}");
        assert_eq!(tenant.end_export(&id).await.unwrap_err().kind, ErrorKind::NotFound, "id={id}");
    }
    assert_eq!(changed_keys.try_recv().ok(), None);
}

#[tokio::test(start_paused = true)]
async fn export_id_does_not_follow_a_disk_to_another_tenant() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    let tenant = cluster.create_client("host-0", "tenant");
    let id = export_new_disk(&tenant, "other").await;
    tenant.delete_disk("other").await.unwrap();
    tenant.read_export(&id, FIRST_BLOCK).await.unwrap();
    host.client.undelete_disk("other", &UndeleteRequest { name: Some("disk".into()), id: None }).await.unwrap();
    assert_eq!(tenant.read_export(&id, FIRST_BLOCK).await.unwrap_err().kind, ErrorKind::Forbidden);
}

#[tokio::test(start_paused = true)]
async fn store_failure_shows_a_tenant_no_foreign_key() {
    let cluster = Cluster::default();
    let [host, _peer] = cluster.start_hosts().await;
    let tenant = cluster.create_client("host-0", "tenant");
    tenant.create_disk("other", DISK_SIZE).await.unwrap();
    tenant.wake_disk("other", &WakeRequest::default()).await.unwrap();
    host.connection.set_interceptor(|request| request.key.starts_with("heads/").then_some(Fault::LoseRequest));
    let engine = host.daemon.engine.clone();
    tokio::spawn(async move { engine.create_disk(&"disk-secret".parse().unwrap(), DISK_SIZE).await });
    while !host.client.get_host().await.unwrap().error.is_some_and(|error| error.contains("disk-secret")) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    for text in [
        tenant.get_host().await.unwrap().error.unwrap(),
        cluster.create_client("host-1", "tenant").list_hosts().await.unwrap().remove(0).error.unwrap(),
        tenant.create_disk("other-2", DISK_SIZE).await.unwrap_err().message,
    ] {
        assert!(text.contains("heads/") && !text.contains("secret"), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_purge_shows_a_tenant_no_foreign_fork() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    host.client.create_disk("other", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("other", "v1").await.unwrap();
    host.client.create_fork("disk-secret", "other", "v1").await.unwrap();
    for name in ["other", "disk-secret"] {
        let key = format!("heads/{name}/00000000");
        let mut head = cluster.store.get_object(&key).unwrap().to_vec();
        *head.last_mut().unwrap() ^= 1;
        cluster.store.set_object(&key, Some(head.into()));
    }
    for (token, is_name_expected) in [("token", true), ("tenant", false)] {
        let error = cluster.create_client("host-0", token).purge_damaged_heads("other").await.unwrap_err();
        assert_eq!((error.kind, error.message.contains("secret")), (ErrorKind::Conflict, is_name_expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_undelete_shows_a_tenant_no_foreign_name() {
    let cluster = Cluster::default();
    let [host, peer] = cluster.start_hosts().await;
    let tenant = cluster.create_client("host-0", "tenant");
    tenant.create_disk("other", DISK_SIZE).await.unwrap();
    tenant.delete_disk("other").await.unwrap();
    let (held, released) = (CancellationToken::new(), CancellationToken::new());
    let (on_hold, hold) = (held.clone(), released.clone());
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/")).then(|| {
            on_hold.cancel();
            Fault::Hold(hold.clone())
        })
    });
    let undelete = tokio::spawn(async move { tenant.undelete_disk("other", &UndeleteRequest::default()).await });
    held.cancelled().await;
    peer.client.undelete_disk("other", &UndeleteRequest { name: Some("disk-secret".into()), id: None }).await.unwrap();
    released.cancel();
    let error = undelete.await.unwrap().unwrap_err();
    assert!(error.kind == ErrorKind::NotFound && !error.message.contains("secret"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn commands_on_all_tenants_outlast_the_api_timeout() {
    let (_cluster, [host, _peer]) = crate::isolation::start_tenant_cluster(&[]).await;
    let client = crate::backup::get_streaming_client(&host);
    for index in 0..4000 {
        host.daemon
            .engine
            .tenants
            .create_tenant(&format!("tenant-{index}").parse().unwrap(), false, None)
            .await
            .unwrap();
    }
    host.connection.set_interceptor(|request| {
        request.key.starts_with("tenants/").then_some(Fault::DelayResponse(Duration::from_secs(2)))
    });
    let (start, timeout) = (tokio::time::Instant::now(), host.daemon.config.api_timeout);
    client.rewrap_tenants().await.unwrap();
    let rewrap_duration = start.elapsed();
    client.adopt_key_store(&Default::default()).await.unwrap();
    let durations = [rewrap_duration, start.elapsed() - rewrap_duration];
    assert!(durations.iter().all(|duration| *duration > timeout), "durations={durations:?}");
}
