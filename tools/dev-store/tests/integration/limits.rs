//! These tests assert only bounds that hold on a loaded machine.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use wakedisk_dev_store::{RequestKind, Settings, Totals};
use wakedisk_store::{Backend, PutCondition, StoreError};

use crate::{Fixture, create_object, read_object, wait_until};

#[tokio::test]
async fn no_request_finishes_before_its_latency_and_transfer_time() {
    let fixture = Fixture::start(0).await;
    let Fixture { control, backend, .. } = &fixture;
    control.set_settings(&Settings { latency: "30ms".parse().unwrap(), ..Settings::UNLIMITED }).await.unwrap();
    for (size, expected_ms) in [(1, 30), (10_000_000, 130)] {
        let expected = Duration::from_millis(expected_ms);
        let start = Instant::now();
        backend.put("key", vec![Bytes::from(vec![7; size])], PutCondition::None).await.unwrap();
        assert!(start.elapsed() >= expected, "PUT size={size}");
        let start = Instant::now();
        assert_eq!(read_object(backend, "key").await.unwrap().len(), size);
        assert!(start.elapsed() >= expected, "GET size={size}");
    }
}

#[tokio::test]
async fn writes_take_effect_at_random_moments_even_after_the_client_disconnects() {
    const WRITE_COUNT: u64 = 50;
    let fixture = Fixture::start(0).await;
    let Fixture { control, backend, .. } = &fixture;
    control.set_settings(&Settings { latency: "6s".parse().unwrap(), ..Settings::UNLIMITED }).await.unwrap();
    let get_object_count = async || control.get_counters().await.unwrap().object_count;
    let keys: Vec<_> = (0..WRITE_COUNT).map(|index| index.to_string()).collect();
    tokio::select! {
        _ = join_all(keys.iter().map(|key| create_object(backend, key, "body"))) => panic!("no write took effect early"),
        () = wait_until("half of the writes are applied", async || get_object_count().await >= WRITE_COUNT / 2) => {}
    }
    assert!(get_object_count().await < WRITE_COUNT);
    wait_until("all writes are applied", async || get_object_count().await == WRITE_COUNT).await;
}

#[tokio::test]
async fn bulk_delete_throttles_the_writes_of_its_partition_only() {
    for shard_count in [0, 3] {
        let fixture = Fixture::start(shard_count).await;
        let Fixture { control, backend, .. } = &fixture;
        control.set_settings(&Settings { write_rate: 3, partition_count: 64, ..Settings::UNLIMITED }).await.unwrap();
        backend.delete(&(0..1000).map(|index| format!("busy/{index}")).collect::<Vec<_>>()).await.unwrap();
        for index in 0..20 {
            assert_eq!(create_object(backend, &format!("busy/{index}"), "body").await, Err(StoreError::Throttled));
        }
        assert_eq!(
            backend.delete(&(0..99).map(|index| format!("busy/{index}")).collect::<Vec<_>>()).await,
            Err(StoreError::Throttled)
        );
        assert_eq!(read_object(backend, "busy/0").await, None);
        create_object(backend, "idle/0", "body").await.unwrap();
    }
}

#[tokio::test]
async fn counts_each_request_once() {
    for shard_count in [0, 3] {
        let fixture = Fixture::start(shard_count).await;
        let Fixture { control, backend, .. } = &fixture;
        let keys: Vec<_> = (0..10).map(|index| index.to_string()).collect();
        for key in &keys {
            create_object(backend, key, "12345").await.unwrap();
        }
        backend.put("9", vec![Bytes::from("12")], PutCondition::None).await.unwrap();
        backend.get("0", Some(1..4)).await.unwrap();
        backend.list("", None, 1000).await.unwrap();
        backend.delete(&keys[..4]).await.unwrap();

        let counters = control.get_counters().await.unwrap();
        let expected = Totals { request_count: 11, key_count: 11, received_bytes: 52, sent_bytes: 0 };
        assert_eq!(counters.sum_kind(RequestKind::Put), expected);
        assert_eq!(counters.sum_kind(RequestKind::Get).sent_bytes, 3);
        assert_eq!(counters.sum_kind(RequestKind::List).request_count, 1);
        let deletes = counters.sum_kind(RequestKind::Delete);
        assert_eq!((deletes.request_count, deletes.key_count), (1, 4));
        assert_eq!((counters.object_count, counters.stored_bytes), (6, 27));
    }
}

#[tokio::test]
async fn concurrent_requests_of_a_client_share_its_link_in_each_direction() {
    let fixture = Fixture::start(0).await;
    let Fixture { control, backend, .. } = &fixture;
    control.set_settings(&Settings { link_rate: "80Mbit".parse().ok(), ..Settings::UNLIMITED }).await.unwrap();
    let (keys, expected, start) = (["a", "b", "c"], Duration::from_millis(300), Instant::now());
    join_all(
        keys.map(async |key| backend.put(key, vec![vec![7; 1_000_000].into()], PutCondition::None).await.unwrap()),
    )
    .await;
    assert!(start.elapsed() >= expected);
    let start = Instant::now();
    join_all(keys.map(async |key| assert_eq!(read_object(backend, key).await.unwrap().len(), 1_000_000))).await;
    assert!(start.elapsed() >= expected);
}
