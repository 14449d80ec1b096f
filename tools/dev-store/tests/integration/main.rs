//! Tests of dev-store over HTTP. The `Backend` contract tests in wakedisk-store cover the basic operations.

mod aws_cli;
mod directory;
mod faults;
mod limits;
mod shards;
mod zonal;

use std::time::Duration;

use bytes::Bytes;
use wakedisk_dev_store::{ControlClient, DEFAULT_BUCKET, DevStore, DevStoreArgs, SECRET_ACCESS_KEY};
use wakedisk_store::{Backend, ETag, PutCondition, S3Backend, S3Options, StoreError};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A store, or a router in front of its shards, with one client whose access key id is "first".
struct Fixture {
    store: DevStore,
    shards: Vec<DevStore>,
    control: ControlClient,
    backend: S3Backend,
}

impl Fixture {
    async fn start(shard_count: usize) -> Self {
        let mut shards = Vec::new();
        for _ in 0..shard_count {
            shards.push(DevStore::start(&DevStoreArgs::for_tests()).await.unwrap());
        }
        let store = start_router(shards.iter()).await;
        Self { control: store.create_control_client(), backend: create_backend(&store, "first"), store, shards }
    }
}

/// Starts a plain store if `shards` is empty.
async fn start_router(shards: impl Iterator<Item = &DevStore>) -> DevStore {
    let shards = shards.map(|shard| shard.address().to_string().parse().unwrap()).collect();
    DevStore::start(&DevStoreArgs { shards, ..DevStoreArgs::for_tests() }).await.unwrap()
}

fn create_backend(store: &DevStore, access_key_id: &str) -> S3Backend {
    let options = S3Options::for_endpoint(&store.endpoint(), access_key_id, SECRET_ACCESS_KEY);
    S3Backend::new(&format!("s3://{DEFAULT_BUCKET}"), &options).unwrap()
}

async fn create_object(backend: &S3Backend, key: &str, text: &'static str) -> Result<ETag, StoreError> {
    backend.put(key, vec![Bytes::from(text)], PutCondition::Absent).await
}

async fn read_object(backend: &S3Backend, key: &str) -> Option<Bytes> {
    match backend.get(key, None).await {
        Err(StoreError::NotFound) => None,
        result => Some(result.unwrap().bytes),
    }
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}
