//! Routers in front of several shards.

use wakedisk_store::{Backend, StoreError};

use crate::{Fixture, create_backend, create_object, read_object, start_router, wait_until};

#[tokio::test]
async fn routers_share_objects_that_are_spread_over_all_shards() {
    let fixture = Fixture::start(3).await;
    let other_router = start_router(fixture.shards.iter()).await;
    let other_backend = create_backend(&other_router, "second");
    for key in (0..60).map(|index| format!("packs/{index}")) {
        create_object(&fixture.backend, &key, "body").await.unwrap();
        assert_eq!(create_object(&other_backend, &key, "rival").await, Err(StoreError::PreconditionFailed));
    }
    for shard in &fixture.shards {
        assert!(shard.create_control_client().get_counters().await.unwrap().object_count >= 10);
    }
}

#[tokio::test]
async fn bulk_insertion_stores_each_object_on_its_own_shard() {
    let fixture = Fixture::start(3).await;
    let objects = Vec::from_iter((0..30).map(|index| (format!("packs/{index}"), format!("body {index}").into())));
    fixture.control.insert_objects(wakedisk_dev_store::DEFAULT_BUCKET, &objects).await.unwrap();
    assert_eq!(fixture.control.get_counters().await.unwrap().object_count, 30);
    for (key, body) in objects {
        assert_eq!(fixture.backend.get(&key, None).await.unwrap().bytes, body);
    }
}

#[tokio::test]
async fn requests_that_assume_another_shard_layout_are_rejected() {
    let fixture = Fixture::start(2).await;
    fixture.backend.list("", None, 1).await.unwrap();
    let reversed_router = start_router(fixture.shards.iter().rev()).await;
    for store in [&reversed_router, &fixture.shards[0]] {
        let error = create_backend(store, "second").get("key", None).await.unwrap_err();
        assert!(matches!(&error, StoreError::Rejected(message) if message.contains("--shards")), "{error:?}");
    }
    assert_eq!(read_object(&fixture.backend, "key").await, None);
}

#[tokio::test]
async fn listing_fails_instead_of_omitting_a_stopped_shard() {
    let mut fixture = Fixture::start(2).await;
    fixture.shards.pop();
    wait_until("the shard has stopped", async || fixture.control.get_counters().await.is_err()).await;
    for _ in 0..10 {
        assert!(matches!(fixture.backend.list("", None, 1).await, Err(StoreError::Unavailable(_))));
    }
}
