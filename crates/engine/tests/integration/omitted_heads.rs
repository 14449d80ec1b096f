//! Listings that omit heads, as erasure-coded MinIO does while they are being swapped.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use wakedisk_format::keys;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, MemoryStore};

use crate::fixture::{Cluster, DISK_SIZE, Host, parse_name};

/// Omits from every listing the heads whose keys satisfy `is_omitted`.
struct OmittingBackend {
    connection: Arc<Connection>,
    store: MemoryStore,
    is_omitted: fn(&str) -> bool,
    page_size: usize,
}

#[async_trait]
impl Backend for OmittingBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.connection.put(key, body, condition).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        let mut page = self.connection.list(prefix, start_after, limit).await?;
        if prefix.starts_with(keys::HEADS_PREFIX) {
            page.objects
                .retain(|object| keys::parse_head_key(&object.key).is_none() || !(self.is_omitted)(&object.key));
            page.is_truncated |= page.objects.len() > self.page_size;
            page.objects.truncate(self.page_size);
        }
        Ok(page)
    }

    async fn list_directories(
        &self,
        prefix: &str,
        _: Option<&str>,
        _: Option<&str>,
    ) -> Result<Vec<String>, StoreError> {
        let get_directory = |key: &String| Some(key[..=prefix.len() + key[prefix.len()..].find('/')?].to_owned());
        Ok(Vec::from_iter(BTreeSet::from_iter(self.store.list_keys(prefix).iter().filter_map(get_directory))))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

async fn start_omitting_host(cluster: &Cluster, is_omitted: fn(&str) -> bool, page_size: usize) -> Host {
    let store = cluster.store.clone();
    let wrap_connection =
        |connection| -> Arc<dyn Backend> { Arc::new(OmittingBackend { connection, store, is_omitted, page_size }) };
    cluster.start_host_with_backend(wrap_connection, |config| config.gc.is_enabled = false).await
}

async fn list_live_names(host: &Host) -> Vec<String> {
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let page = host.engine.catalog.list_disks(after.as_ref(), 2).await.unwrap();
        names.extend(page.disks.iter().map(|disk| disk.name.to_string()));
        after = page.next_after;
        if after.is_none() {
            return names;
        }
    }
}

async fn count_deleted_disks(host: &Host) -> usize {
    let (mut disk_count, mut after) = (0, None);
    loop {
        let page = host.engine.catalog.list_deleted_disks(after.as_ref()).await.unwrap();
        disk_count += page.disks.len();
        after = page.next_after;
        if after.is_none() {
            return disk_count;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_disk_is_listed_although_all_listings_omit_its_head() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    // In the order of their keys. Each has `index % 3` deleted incarnations.
    let names = ["a-b", "a", "a0", "b", "c", "d", "e"];
    let create_incarnations = async |(index, name): (usize, &str)| {
        for _ in 0..index % 3 {
            host.engine.create_disk(&parse_name(name), DISK_SIZE).await.unwrap();
            host.engine.soft_delete_disk(&parse_name(name)).await.unwrap();
        }
        host.create_filled_disk(name, 1).await;
    };
    join_all(names.into_iter().enumerate().map(create_incarnations)).await;
    let predicates: [fn(&str) -> bool; 3] = [|_| true, |key| key.ends_with('0'), |key| !key.ends_with('0')];
    for (predicate_index, is_omitted) in predicates.into_iter().enumerate() {
        for page_size in [1, 2, 3, 1000] {
            let reader = start_omitting_host(&cluster, is_omitted, page_size).await;
            let case = format!("predicate_index={predicate_index} page_size={page_size}");
            assert_eq!(list_live_names(&reader).await, names, "{case}");
            assert_eq!(count_deleted_disks(&reader).await, 6, "{case}");
            assert_eq!(reader.check_disks().await.problems, [""; 0], "{case}");
        }
    }
}
