//! Sends several identical PUTs at once, for the small writes that a user waits for. See `journal/starts.md`.
//!
//! Each copy may take effect late, exactly like a request that has timed out.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture, FutureExt};
use tokio::sync::mpsc;

use super::{Method, Store, WriteOutcome, compute_md5_etag};
use crate::{Direction, ETag, Object, Priority, PutCondition, Requester, StoreError};

/// With fewer samples, a slow store is assumed to have a spread, so that the first wakes of a new host are hedged too.
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 64;
/// Copies are sent only if fast PUTs take at least this long, and the median at least this much longer.
const MIN_LATENCY_SPREAD: Duration = Duration::from_millis(10);
/// A GET costs a twelfth of a PUT.
const READ_COPIES_PER_WRITE_COPY: usize = 2;

/// The latencies of the last small PUTs.
#[derive(Default)]
pub(super) struct RecentLatencies(VecDeque<Duration>);

impl RecentLatencies {
    pub fn record_latency(&mut self, latency: Duration) {
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(latency);
    }

    fn has_wide_spread(&self) -> bool {
        let mut latencies = Vec::from_iter(self.0.iter().copied());
        latencies.sort_unstable();
        let Some((&fast, &median)) = latencies.get(latencies.len() / 8).zip(latencies.get(latencies.len() / 2)) else {
            return false;
        };
        fast >= MIN_LATENCY_SPREAD && (latencies.len() < MIN_SAMPLE_COUNT || median - fast >= MIN_LATENCY_SPREAD)
    }
}

impl Store {
    /// Returns whether copies of a small PUT would save time, and the store has room for them.
    pub fn is_write_hedging_useful(&self) -> bool {
        self.capabilities.key_write_interval.is_zero()
            && self.get_throttle_factor(Direction::Write) <= 1.0
            && self.recent_latencies.lock().has_wide_spread()
    }

    /// Makes `copy_count` single attempts. They run to completion, because cancelling one would close its connection.
    fn spawn_put_copies(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        body: &Bytes,
        condition: &PutCondition,
        copy_count: usize,
    ) -> mpsc::Receiver<Result<ETag, StoreError>> {
        let (sender, receiver) = mpsc::channel(copy_count);
        for _ in 0..copy_count {
            let (store, key, sender) = (self.clone(), key.to_owned(), sender.clone());
            let (body, condition, byte_count) = (body.clone(), condition.clone(), body.len() as u64);
            self.environment.spawn(async move {
                let (priority, owner) = (Priority::for_class(requester.class), requester.owner);
                let window_permit =
                    store.scheduler.get_admission(Direction::Write).enter_window(requester, &key, false).await;
                let _upload = store.uploads.acquire_permit(priority, owner, byte_count).await;
                let _permit =
                    store.scheduler.acquire_permit_in_window(requester, Direction::Write, window_permit).await;
                if !sender.is_closed() {
                    let operation = store.health.start_operation(requester, Method::Put, &key);
                    let request = store.backend.put(&key, vec![body], condition);
                    drop(sender.try_send(store.send_request(&operation, byte_count, 0, request).await));
                }
            });
        }
        receiver
    }

    /// Like [`Self::put_immutable`], but takes the first response to `copy_count` requests.
    pub async fn put_immutable_hedged(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        body: Bytes,
        copy_count: usize,
    ) {
        if self.is_hedged(requester, Direction::Write, key, copy_count) {
            let mut responses = self.spawn_put_copies(requester, key, &body, &PutCondition::None, copy_count);
            while let Some(response) = responses.recv().await {
                if response.is_ok() {
                    self.created_object_count.fetch_add(1, Relaxed);
                    return;
                }
            }
        }
        self.put_immutable(requester, key, body).await;
    }

    /// Like [`Self::create`], with `copy_count` requests.
    pub async fn create_hedged(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        body: Bytes,
        copy_count: usize,
    ) -> WriteOutcome {
        let (outcome, _) = self.put_conditionally_hedged(requester, key, body, PutCondition::Absent, copy_count).await;
        self.created_object_count.fetch_add(u64::from(matches!(outcome, WriteOutcome::Written(_))), Relaxed);
        outcome
    }

    /// Like [`Self::swap`], with `copy_count` requests. Also returns whether any request had no definite response, so that
    /// `body` may have been written before a conflicting version.
    pub async fn swap_hedged(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        etag: &ETag,
        body: Bytes,
        copy_count: usize,
    ) -> (WriteOutcome, bool) {
        self.put_conditionally_hedged(requester, key, body, PutCondition::Matches(etag.clone()), copy_count).await
    }

    async fn put_conditionally_hedged(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        body: Bytes,
        condition: PutCondition,
        copy_count: usize,
    ) -> (WriteOutcome, bool) {
        let send_count = AtomicU64::new(0);
        if self.is_hedged(requester, Direction::Write, key, copy_count)
            && let Some(outcome) =
                Box::pin(self.race_copies(requester, key, &body, &condition, copy_count, &send_count)).await
        {
            return (outcome, send_count.into_inner() > 0);
        }
        let outcome = self.put_conditionally(requester, key, vec![body], condition, &send_count).await;
        (outcome, send_count.into_inner() > 1)
    }

    /// At most one copy succeeds, and it need not answer first, so a read of `key` follows the first refusal. Returns `None`
    /// if the outcome is still undecided. Adds the copies without a definite response to `indefinite_count`.
    async fn race_copies(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        body: &Bytes,
        condition: &PutCondition,
        copy_count: usize,
        indefinite_count: &AtomicU64,
    ) -> Option<WriteOutcome> {
        let mut responses = self.spawn_put_copies(requester, key, body, condition, copy_count);
        let (mut read, mut conflicting) = (pin!(Fuse::terminated()), None::<Object>);
        let (mut unanswered_count, mut is_refused) = (copy_count, false);
        while unanswered_count > 0 || !read.is_terminated() {
            tokio::select! {
                biased;
                response = responses.recv(), if unanswered_count > 0 => {
                    unanswered_count -= 1;
                    match response {
                        Some(Ok(etag)) => return Some(WriteOutcome::Written(etag)),
                        Some(Err(StoreError::PreconditionFailed)) if is_refused => {}
                        Some(Err(StoreError::PreconditionFailed)) => {
                            is_refused = true;
                            read.set(self.get_hedged(requester, key, None, READ_COPIES_PER_WRITE_COPY * copy_count).fuse());
                        }
                        Some(Err(_)) | None => _ = indefinite_count.fetch_add(1, Relaxed),
                    }
                }
                object = &mut read => match (object, condition) {
                    // See `rewrite_own_version`: with such an ETag, only a successful PUT shows that the version is durable.
                    (Some(object), _) if object.bytes == *body => {
                        if object.etag != compute_md5_etag(std::slice::from_ref(body)) {
                            return Some(WriteOutcome::Written(object.etag));
                        }
                    }
                    (Some(object), PutCondition::Matches(etag)) => conflicting = Some(object).filter(|object| object.etag != *etag),
                    (Some(object), _) => return Some(WriteOutcome::Conflict(object)),
                    (None, _) => {}
                },
            }
        }
        conflicting.map(WriteOutcome::Conflict)
    }
}
