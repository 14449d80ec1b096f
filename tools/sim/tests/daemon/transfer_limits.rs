//! The bounds on imports and on the memory of transfers.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Request;
use futures::future::join_all;
use tower::ServiceExt;
use wakedisk_api::{ByteRange, ErrorKind, ExportRequest, FinishImportQuery, encode_extents};
use wakedisk_host::{AcceptedTokens, TokenTable, build_router};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::Cluster;

const DISK_SIZE: u64 = 1 << 20;

#[tokio::test(start_paused = true)]
async fn concurrent_imports_stay_within_the_limit() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    let begin_import = async |index| host.client.begin_import(&format!("disk-{index}"), DISK_SIZE).await;
    let imports: Vec<_> = join_all((0..100).map(&begin_import)).await.into_iter().flatten().collect();
    assert_eq!(imports.len(), 64);
    host.client.cancel_import(&imports[0].id).await.unwrap();
    begin_import(100).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn unread_export_responses_are_bounded_and_block_no_other_principal() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    let import_id = host.client.begin_import("disk", DISK_SIZE).await.unwrap().id;
    host.client.write_import(&import_id, encode_extents(&[(0, Bytes::from(vec![1; 4096]))])).await.unwrap();
    host.client.finish_import(&import_id).await.unwrap();
    let id = host.client.begin_export(&ExportRequest { name: "disk".into(), snapshot: None }).await.unwrap().id;
    let tokens = AcceptedTokens::new(TokenTable::from_scopes(&[("token", "host"), ("owner", "prefix=disk")]).unwrap());
    let router = build_router(host.daemon.clone(), tokens);
    let responses = join_all((0..40).map(|_| {
        let request = Request::get(format!("/v1/exports/{id}/data?offset=0&length=4096"));
        router.clone().oneshot(request.header("authorization", "Bearer owner").body(Body::empty()).unwrap())
    }))
    .await;
    assert_eq!(responses.iter().flatten().filter(|response| response.status().is_success()).count(), 12);
    let range = ByteRange { offset: 0, length: 4096 };
    host.client.read_export(&id, range).await.unwrap();
    drop(responses);
    cluster.create_client("host-0", "owner").read_export(&id, range).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn import_refuses_data_after_a_finish_whose_outcome_is_unknown() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    let id = host.client.begin_import("disk", DISK_SIZE).await.unwrap().id;
    host.connection.set_interceptor(|request| {
        let fault = if request.method == Method::Put { Fault::LoseResponse } else { Fault::LoseRequest };
        request.key.starts_with("heads/").then_some(fault)
    });
    host.client.with_timeout(Duration::from_secs(2)).finish_import(&id).await.unwrap_err();
    host.connection.clear_interceptor();
    let result = host.client.write_import(&id, encode_extents(&[(0, Bytes::from(vec![1; 4096]))])).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
    host.client.finish_import(&id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn import_does_not_finish_without_every_data_request() {
    let [host] = Cluster::default().start_hosts().await;
    let (client, query) = (&host.client, FinishImportQuery { data_bytes: Some(2 * 4096) });
    let id = client.begin_import("disk", DISK_SIZE).await.unwrap().id;
    let write_block =
        async |offset| client.write_import(&id, encode_extents(&[(offset, Bytes::from(vec![1; 4096]))])).await;
    for _ in 0..2 {
        write_block(0).await.unwrap();
        assert_eq!(client.finish_import_with(&id, query).await.unwrap_err().kind, ErrorKind::Conflict);
    }
    write_block(8192).await.unwrap();
    client.finish_import_with(&id, query).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn import_is_idle_only_between_its_requests() {
    let [host] = Cluster::default().start_hosts().await;
    let id = host.client.begin_import("disk", DISK_SIZE).await.unwrap().id;
    let write_block =
        async |offset| host.client.write_import(&id, encode_extents(&[(offset, Bytes::from(vec![1; 4096]))])).await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    let gate = crate::sleeps::hold_head_swaps(&host);
    let release_swap = async {
        tokio::time::sleep(Duration::from_secs(40)).await;
        gate.cancel();
    };
    tokio::join!(write_block(0), release_swap).0.unwrap();
    tokio::time::sleep(Duration::from_secs(110)).await;
    write_block(4096).await.unwrap();
    tokio::time::sleep(Duration::from_secs(121)).await;
    assert_eq!(write_block(8192).await.unwrap_err().kind, ErrorKind::NotFound);
}
