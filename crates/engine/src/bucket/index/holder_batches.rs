//! Reads the batches of holders' entries, and replaces them by those entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, ready};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::keys::{HOLDER_BATCHES_PREFIX, HolderBatchKey, HolderEntry};
use wakedisk_format::{Holder, HolderBatch, LogId, decode_object};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::{HeadIndex, list_entries};
use crate::bucket::{DueBatch, KeyGroup, Precondition, RetiredEntry};
use crate::error::{EngineError, Result};
use crate::pacing::gc_rate::GcPriority;
use crate::protocol::head::get_responsible_holder;
use crate::util::race::race_copies;
use crate::util::reread::read_until_confirmed;

const CONCURRENT_REQUEST_COUNT: usize = 128;
const CONCURRENT_REMOVAL_COUNT: usize = 8;
/// A listing of a host's disks takes two LISTs in a row, which with this many copies take as long as one.
pub(super) const LIST_COPY_COUNT: usize = 4;

/// The batches of the latest listings. A batch is never rewritten.
#[derive(Default)]
pub(super) struct BatchCache(Mutex<BTreeMap<HolderBatchKey, Arc<HolderBatch>>>);

impl HeadIndex {
    async fn list_batch_keys(
        &self,
        requester: Requester,
        host_name: Option<&str>,
        copy_count: usize,
    ) -> Vec<HolderBatchKey> {
        let prefix = host_name.map_or(HOLDER_BATCHES_PREFIX.to_owned(), HolderBatchKey::format_host_prefix);
        let mut keys = Vec::new();
        loop {
            let start = (prefix.as_str(), keys.last().map(HolderBatchKey::format));
            let list_page =
                || list_entries(&self.store, requester, start.clone(), MAX_KEYS_PER_REQUEST, HolderBatchKey::parse);
            let (page, is_truncated) = race_copies(copy_count, list_page).await;
            keys.extend(page);
            if !is_truncated {
                return keys;
            }
        }
    }

    /// Returns no entry if the batch has been removed.
    async fn read_batch(&self, requester: Requester, key: &HolderBatchKey) -> Result<Vec<HolderEntry>> {
        let (object_key, cached) = (&key.format(), self.batch_cache.0.lock().get(key).cloned());
        let read = || async move {
            let object = self.store.get(requester, object_key, None).await?;
            let batch = decode_object::<HolderBatch>(object_key, &object.bytes);
            Some(batch.map(Arc::new).map_err(|error| EngineError::from_format_error(object_key, error)))
        };
        let batch = match cached {
            Some(batch) => batch,
            None => match read_until_confirmed(read, |result| result.iter().all(Result::is_ok)).await {
                Some(result) => result?,
                None => return Ok(Vec::new()),
            },
        };
        self.batch_cache.0.lock().insert(key.clone(), batch.clone());
        Ok(batch.disk_names.iter().map(|name| key.build_entry(name)).collect())
    }

    /// Returns the entries in the batches of `host_name`, or else of all hosts. Rule `ListBatchesFirst`: the caller lists
    /// the other entries afterwards.
    pub async fn list_batched_entries(
        &self,
        requester: Requester,
        host_name: Option<&str>,
    ) -> Result<Vec<HolderEntry>> {
        let copy_count = if requester.class == Class::Gc { 1 } else { LIST_COPY_COUNT };
        let mut keys = self.list_batch_keys(requester, host_name, copy_count).await;
        keys.sort();
        let is_current = |key: &HolderBatchKey| {
            host_name.is_some_and(|name| name != key.host_name) || keys.binary_search(key).is_ok()
        };
        self.batch_cache.0.lock().retain(|key, _| is_current(key));
        let reads = stream::iter(keys).map(|key| async move { self.read_batch(requester, &key).await });
        let batches: Vec<_> = reads.buffer_unordered(CONCURRENT_REQUEST_COUNT).collect().await;
        Ok(batches.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    /// Each PUT waits for `admit_write`.
    async fn write_entries<F: Future<Output = ()>>(&self, entries: Vec<HolderEntry>, admit_write: &impl Fn() -> F) {
        let write_entry = |entry: HolderEntry| async move {
            self.heads.index_writer.write_object(Class::Gc.into(), &entry.format_key(), false).await;
        };
        let admitted = stream::iter(entries).then(|entry| admit_write().map(|()| entry));
        admitted.for_each_concurrent(CONCURRENT_REQUEST_COUNT, write_entry).await;
    }

    async fn try_remove_batch(&self, key: &HolderBatchKey, preconditions: &[Precondition]) -> bool {
        let group = KeyGroup { keys: &[key.format()], preconditions };
        self.batch_cache.0.lock().remove(key);
        self.deleter.try_delete_keys(Class::Gc.into(), GcPriority::Sleeping, group).await.is_ok()
    }

    /// Replaces `batches` of this process by the entries that a head may need, and returns those of them that are retired.
    /// Each PUT waits for `admit_write`. Rule `ExpandBeforeRemoval`.
    pub async fn expand_own_batches<F: Future<Output = ()>>(
        &self,
        batches: Vec<DueBatch>,
        admit_write: &impl Fn() -> F,
    ) -> Vec<RetiredEntry> {
        let used_entries = batches.iter().flat_map(|batch| &batch.used_entries).map(|(entry, _)| entry.clone());
        self.write_entries(used_entries.collect(), admit_write).await;
        let remove_batch = |DueBatch { key, retired_entries, .. }: DueBatch| async move {
            let disk_keys = retired_entries.iter().flat_map(|retired| &retired.disk_keys);
            let preconditions =
                Vec::from_iter(disk_keys.map(|disk_key| Precondition::require_unrelated_head(disk_key, key.log_id)));
            if self.try_remove_batch(&key, &preconditions).await {
                return Vec::new();
            }
            let entries = retired_entries.iter().map(|retired| retired.entry.clone()).collect();
            self.write_entries(entries, admit_write).await;
            // After another failure, the batch stays until its log is recovered.
            self.try_remove_batch(&key, &[]).await;
            retired_entries
        };
        stream::iter(batches).map(remove_batch).buffer_unordered(CONCURRENT_REMOVAL_COUNT).concat().await
    }

    /// Replaces the batches of `host_name`, or else of all hosts, by the entries that a head needs, if their log
    /// `is_recovered`. Rules `RemoveOnlyRecoveredEntry` and `ExpandBeforeRemoval`.
    pub async fn expand_recovered_batches<F: Future<Output = bool>>(
        &self,
        host_name: Option<&str>,
        is_recovered: impl Fn(LogId) -> F,
    ) {
        let (requester, mut keys_by_log) = (Class::Gc.into(), BTreeMap::<LogId, Vec<_>>::new());
        for key in self.list_batch_keys(requester, host_name, 1).await {
            keys_by_log.entry(key.log_id).or_default().push(key);
        }
        let select_entry = |entry: HolderEntry| async move {
            let stored = self.heads.read_newest_head(requester, &entry.disk_name).await;
            let names_log = |holder: &Holder| holder.log_id == entry.log_id;
            let is_needed = stored.map_or(true, |stored| {
                stored.is_some_and(|stored| get_responsible_holder(&stored.head).is_some_and(names_log))
            });
            is_needed.then_some(entry)
        };
        for (log_id, keys) in keys_by_log {
            if !is_recovered(log_id).await {
                continue;
            }
            for key in keys {
                match self.read_batch(requester, &key).await {
                    Ok(entries) => {
                        let needed = join_all(entries.into_iter().map(select_entry)).await.into_iter().flatten();
                        self.write_entries(needed.collect(), &|| ready(())).await;
                        self.try_remove_batch(&key, &[Precondition::require_recovered_log(log_id)]).await;
                    }
                    Err(error) => tracing::warn!(%error, "run `fsck --repair-index`, and then delete this batch"),
                }
            }
        }
    }
}
