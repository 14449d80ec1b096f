//! Deletes objects at the rate that the store allows, and only while they are garbage.
//!
//! A DELETE can be queued and retried for any time, and the bucket may be restored from a backup meanwhile. Each attempt
//! therefore directly follows a *validation*: a read of its [`Precondition`]s. See `journal/validated-deletion.md`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use wakedisk_store::{Environment, Requester, Store, StoreError};

use super::precondition::{Precondition, VALIDATION_TTL};
use crate::error::EngineError;
use crate::pacing::deletion::DeletionPacer;
use crate::pacing::gc_rate::GcPriority;

/// A batch fails after this many validations in a row have expired although the store answered.
const MAX_EXPIRED_VALIDATION_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(2);
const CONCURRENT_BATCH_COUNT: usize = 32;
/// So many rounds wait for the pacer at once, which keeps it busy between two rounds.
const ADMITTED_ROUND_COUNT: usize = 8;
/// A throttled batch has a few keys, and takes seconds.
const CONCURRENT_ROUND_BATCH_COUNT: usize = 256;
/// A request takes one more batch for each so many unfinished ones, which bounds them however long each is throttled.
const REQUESTS_PER_MERGED_BATCH: usize = 32;

/// Any subset of the keys may have been deleted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DeleteError {
    /// The object at `key` has a later version, or the bucket was restored. The caller has to find the garbage again.
    #[error("object {key} changed before its garbage was deleted")]
    PreconditionFailed { key: String },
    #[error("cannot delete garbage: the read that precedes each DELETE takes over {VALIDATION_TTL:?}")]
    ValidationExpired,
    #[error("cannot delete garbage: {0}")]
    Store(StoreError),
}

impl DeleteError {
    pub fn into_engine_error(self) -> EngineError {
        match self {
            Self::PreconditionFailed { .. } => EngineError::Conflict(self.to_string()),
            Self::ValidationExpired | Self::Store(_) => EngineError::Store(self.to_string()),
        }
    }
}

/// Keys that are garbage for as long as all `preconditions` hold.
#[derive(Clone, Copy)]
pub(crate) struct KeyGroup<'a> {
    pub keys: &'a [String],
    pub preconditions: &'a [Precondition],
}

pub(crate) struct Deleter {
    store: Arc<Store>,
    environment: Arc<dyn Environment>,
    pacer: DeletionPacer,
    /// Each unfinished request holds a clone.
    request_token: Arc<()>,
    retried_error_count: AtomicU64,
    /// Set until the next batch is validated and deleted. The store's health has the other errors.
    validation_error: Mutex<Option<DeleteError>>,
}

impl Deleter {
    pub fn new(store: Arc<Store>, environment: Arc<dyn Environment>) -> Arc<Self> {
        let (request_token, retried_error_count, validation_error) = Default::default();
        let pacer = DeletionPacer::new();
        Arc::new(Self { store, environment, pacer, request_token, retried_error_count, validation_error })
    }

    /// Returns the number of errors that [`Self::delete_keys`] and [`Self::delete_rounds`] have retried.
    pub fn get_retried_error_count(&self) -> u64 {
        self.retried_error_count.load(Relaxed)
    }

    pub fn get_validation_error(&self) -> Option<DeleteError> {
        self.validation_error.lock().clone()
    }

    /// Deletes `keys` ahead of the garbage of sleeping disks. Retries every error, unless one of `preconditions` fails.
    pub async fn delete_keys(&self, requester: Requester, keys: &[String], preconditions: &[Precondition]) {
        let delete_batch = |batch| self.delete_batch(requester, KeyGroup { keys: &keys[batch], preconditions });
        self.admit_batches(GcPriority::Awake, keys.len())
            .for_each_concurrent(CONCURRENT_BATCH_COUNT, delete_batch)
            .await;
    }

    /// Like [`Self::delete_keys`] for each of `rounds`. A slow request holds up neither its round nor a later one.
    pub async fn delete_rounds(&self, requester: Requester, rounds: BoxStream<'_, (Vec<String>, Vec<Precondition>)>) {
        let admit_round = |(keys, preconditions): (Vec<String>, Vec<Precondition>)| {
            let batches = self.admit_batches(GcPriority::Awake, keys.len());
            batches.map(move |batch| (keys[batch].to_vec(), preconditions.clone())).boxed()
        };
        let delete_batch = |(keys, preconditions): (Vec<String>, Vec<Precondition>)| async move {
            self.delete_batch(requester, KeyGroup { keys: &keys, preconditions: &preconditions }).await;
        };
        let batches = rounds.flat_map_unordered(ADMITTED_ROUND_COUNT, admit_round).boxed();
        batches.for_each_concurrent(CONCURRENT_ROUND_BATCH_COUNT, delete_batch).await;
    }

    /// Like [`Self::delete_keys`], but stops at the first error.
    pub async fn try_delete_keys(
        &self,
        requester: Requester,
        priority: GcPriority,
        KeyGroup { keys, preconditions }: KeyGroup<'_>,
    ) -> Result<(), DeleteError> {
        let delete_batch = |batch| self.try_delete_batch(requester, KeyGroup { keys: &keys[batch], preconditions });
        let batches = self.admit_batches(priority, keys.len()).map(Ok);
        batches.try_for_each_concurrent(CONCURRENT_BATCH_COUNT, delete_batch).await
    }

    /// Deletes the keys of `groups`, which [`Self::admit_batches`] has admitted, in shared requests. Returns the result of
    /// each group. One whose validation is slow is left out, before that of the others expires.
    pub async fn try_delete_groups(
        &self,
        requester: Requester,
        groups: &[KeyGroup<'_>],
    ) -> Vec<Result<(), DeleteError>> {
        let _token = self.request_token.clone();
        let read_timeout = if groups.len() > 1 { VALIDATION_TTL / 2 } else { VALIDATION_TTL };
        let group_indices =
            Vec::from_iter(groups.iter().zip(0..).flat_map(|(group, index)| vec![index; group.keys.len()]));
        let keys = Vec::from_iter(groups.iter().flat_map(|group| group.keys).cloned());
        let (errors, attempt_count) = (Mutex::new(vec![None; groups.len()]), AtomicU64::new(0));
        let (group_indices, keys, errors) = (&group_indices, &keys, &errors);
        // Rule `ValidateEachAttempt`.
        let select_keys = |batch: Range<usize>| {
            let is_retry = attempt_count.fetch_add(1, Relaxed) > 0;
            async move {
                let indices = group_indices[batch.start]..=group_indices[batch.end - 1];
                let validate = |index: usize| self.validate(groups[index].preconditions, is_retry, read_timeout);
                let results = join_all(indices.clone().map(validate)).await;
                let (now, mut errors) = (self.environment.get_boot_time(), errors.lock());
                for (index, result) in indices.zip(results) {
                    let expiry_error = |expires_at| (now >= expires_at).then_some(DeleteError::ValidationExpired);
                    errors[index] = errors[index].take().or(result.map_or_else(Some, expiry_error));
                }
                batch.filter(|index| errors[group_indices[*index]].is_none()).map(|index| keys[index].clone()).collect()
            }
        };
        let store_error =
            self.store.try_delete_selected(requester, keys, select_keys).await.err().map(DeleteError::Store);
        errors.lock().drain(..).map(|error| error.or(store_error.clone()).map_or(Ok(()), Err)).collect()
    }

    /// Returns the boot time at which the validation expires. A retry relies on nothing from before the failed attempt.
    async fn validate(
        &self,
        preconditions: &[Precondition],
        is_retry: bool,
        read_timeout: Duration,
    ) -> Result<Duration, DeleteError> {
        let now = self.environment.get_boot_time();
        let evaluations = preconditions.iter().map(|precondition| async move {
            let time = precondition.evaluate(&self.store, now, is_retry).await;
            time.ok_or_else(|| DeleteError::PreconditionFailed { key: precondition.key.clone() })
        });
        let times =
            timeout(read_timeout, try_join_all(evaluations)).await.or(Err(DeleteError::ValidationExpired))??;
        Ok(times.into_iter().min().map_or(Duration::MAX, |time| time + VALIDATION_TTL))
    }

    async fn try_delete_batch(&self, requester: Requester, group: KeyGroup<'_>) -> Result<(), DeleteError> {
        for _ in 0..MAX_EXPIRED_VALIDATION_COUNT {
            match self.try_delete_groups(requester, &[group]).await.remove(0) {
                // An outage delays these reads like all others, without a permit, and the store's health reports it.
                Err(DeleteError::ValidationExpired) => {
                    drop(self.validate(group.preconditions, true, Duration::MAX).await)
                }
                result if group.preconditions.is_empty() => return result,
                result => return result.inspect(|()| *self.validation_error.lock() = None),
            }
        }
        *self.validation_error.lock() = Some(DeleteError::ValidationExpired);
        Err(DeleteError::ValidationExpired)
    }

    async fn delete_batch(&self, requester: Requester, group: KeyGroup<'_>) {
        while let Err(DeleteError::ValidationExpired | DeleteError::Store(_)) =
            self.try_delete_batch(requester, group).await
        {
            self.retried_error_count.fetch_add(1, Relaxed);
            let _token = self.request_token.clone();
            sleep(self.environment.add_jitter(RETRY_DELAY)).await;
        }
    }

    /// Yields consecutive index ranges of `key_count` keys, each when it may be deleted.
    pub fn admit_batches(&self, priority: GcPriority, key_count: usize) -> impl Stream<Item = Range<usize>> {
        stream::unfold(0, move |start: usize| async move {
            if start == key_count {
                return None;
            }
            let mut end = start;
            for _ in 0..=Arc::strong_count(&self.request_token) / REQUESTS_PER_MERGED_BATCH {
                if end < key_count {
                    end += self.pacer.admit_batch(&self.store, priority, key_count - end).await;
                }
            }
            Some((start..end, end))
        })
    }
}
