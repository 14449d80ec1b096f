//! Downloads over a slow link that delivers only whole responses, as a buffering proxy does. All times are simulated.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use wakedisk_store::{Backend, Class, ETag, ListPage, Object, PutCondition, Store, StoreError};
use wakedisk_test_support::{Network, NetworkProfile, Process};

const RANGE_SIZE: usize = 256 << 10;

struct BufferedLink(Network);

#[async_trait]
impl Backend for BufferedLink {
    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<Object, StoreError> {
        let profile = NetworkProfile { link_rate: Some("100Mbit".parse().unwrap()), ..NetworkProfile::default() };
        self.0.receive_body(profile, RANGE_SIZE).await;
        Ok(Object { bytes: Bytes::new(), etag: ETag(String::new()) })
    }

    async fn put(&self, _: &str, _: Vec<Bytes>, _: PutCondition) -> Result<ETag, StoreError> {
        unimplemented!("no test writes")
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
        unimplemented!("no test lists")
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unimplemented!("no test deletes")
    }
}

#[tokio::test(start_paused = true)]
async fn downloads_that_time_out_together_are_not_all_repeated_together() {
    let store = Store::new(Arc::new(BufferedLink(Network::new(0))), Arc::new(Process::new(0)));
    let read_range = async |_| drop(store.get(Class::Recovery.into(), "key", Some(0..RANGE_SIZE as u64)).await);
    // The link needs 42 s for these bytes, and 21 s for those in flight.
    let downloads = stream::iter(0..2000).for_each_concurrent(1000, read_range);
    tokio::time::timeout(Duration::from_secs(100), downloads).await.expect("the downloads have not finished");
}
