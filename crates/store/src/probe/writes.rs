//! The probe's writes. A condition is raced, since a store that evaluates it without a lock passes any sequential test.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::retry::{TIMEOUT, send_with_retries};
use super::{Probe, ProbeError, WRONG_CHECKSUM_KEY};
use crate::backend::UNCONFIRMED_WRITE_DEFECT;
use crate::{ETag, PutCondition, StoreError};

/// See `journal/start-up-check.md` for the detection rate of each count.
const RACING_WRITE_COUNT: usize = 6;
/// Once a race has a winner, a write that is still unanswered after this long no longer delays the start.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// Includes attempts with both forms of `If-Match`, any of which can meet a spurious 409.
const WRITE_ATTEMPT_COUNT: u32 = 12;
/// The limit of every store that documents one. Measuring it would delay the start of all others.
const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The version that a key has after a write or a race.
pub(super) struct Version {
    pub body: Bytes,
    pub etag: ETag,
    /// How many attempts the store throttled entirely before it accepted a write.
    throttled_attempt_count: u32,
}

struct WinnerCounts {
    proven: usize,
    /// Successes that only a read could have proven, which returned another body.
    unproven: usize,
}

/// `swap` followed a write of its key at once. `create` was simultaneous, and so shows any throttling of all keys.
pub(super) fn infer_key_write_interval(swap: &Version, create: &Version) -> Duration {
    let is_limited = swap.throttled_attempt_count >= 2 && create.throttled_attempt_count == 0;
    if is_limited { KEY_WRITE_INTERVAL } else { Duration::ZERO }
}

/// Returns `count` bodies of 10 bytes. They differ from each other, and between a create and a swap.
fn create_bodies(condition: &PutCondition, count: usize) -> Vec<Bytes> {
    let text = if matches!(condition, PutCondition::Matches(_)) { "abcdefghi" } else { "123456789" };
    (0..count).map(|index| Bytes::from(format!("{index}{text}"))).collect()
}

impl Probe<'_> {
    pub(super) async fn write_object(&self, key: &str, condition: PutCondition) -> Result<Version, ProbeError> {
        self.write_one_of(key, &create_bodies(&condition, 1), condition, |_| ()).await
    }

    /// Sends simultaneous writes under a `condition` that holds, of which the store must accept one.
    pub(super) async fn race_writes(&self, key: &str, condition: PutCondition) -> Result<Version, ProbeError> {
        self.write_one_of(key, &create_bodies(&condition, RACING_WRITE_COUNT), condition, |_| ()).await
    }

    /// Like [`Self::race_writes`], and leaves the backend with the form of `If-Match` that the store accepted.
    pub(super) async fn race_first_swap(&self, key: &str, etag: &ETag) -> Result<Version, ProbeError> {
        let condition = PutCondition::Matches(etag.clone());
        let select_quoting = |attempt| self.backend.set_etag_quoting(attempt % 2 == 0);
        self.write_one_of(key, &create_bodies(&condition, RACING_WRITE_COUNT), condition, select_quoting).await
    }

    async fn write_one_of(
        &self,
        key: &str,
        bodies: &[Bytes],
        condition: PutCondition,
        prepare_attempt: impl Fn(u32),
    ) -> Result<Version, ProbeError> {
        let (full_key, throttled_count) = (self.get_full_key(key), AtomicU32::new(0));
        let create_version =
            |body, etag| Version { body, etag, throttled_attempt_count: throttled_count.load(Relaxed) };
        let send_writes = || async {
            let result = self.send_simultaneously(&full_key, bodies, &condition).await;
            throttled_count.fetch_add(u32::from(matches!(result, Err(StoreError::Throttled))), Relaxed);
            result
        };
        for attempt in 0..WRITE_ATTEMPT_COUNT {
            prepare_attempt(attempt);
            match send_with_retries("PUT", send_writes).await? {
                Ok((body, etag, WinnerCounts { proven: 1, unproven: 0 })) => return Ok(create_version(body, etag)),
                Ok((_, _, WinnerCounts { proven, unproven })) => {
                    self.check_refusal(key, condition.clone()).await?;
                    let (header, accepted_count) = (condition.get_name(), proven + unproven);
                    return Err(ProbeError::ConditionNotAtomic { header, accepted_count, is_proven: proven > 1 });
                }
                Err(StoreError::PreconditionFailed) => {}
                Err(error) => return Err(ProbeError::Request { check: "PUT", error }),
            }
            if let Ok(object) = send_with_retries("GET", || self.backend.get(&full_key, None)).await?
                && bodies.contains(&object.bytes)
            {
                return Ok(create_version(object.bytes, object.etag));
            }
        }
        Err(ProbeError::ConditionRefused(condition.get_name()))
    }

    /// Sends each of `bodies` once. Returns a body that the store has written, its ETag, and how many it has accepted.
    /// If it has written none, the error is a refusal if there was one.
    async fn send_simultaneously(
        &self,
        full_key: &str,
        bodies: &[Bytes],
        condition: &PutCondition,
    ) -> Result<(Bytes, ETag, WinnerCounts), StoreError> {
        let put_body = async |body: Bytes| {
            self.backend.put(full_key, vec![body.clone()], condition.clone()).await.map(|etag| (body, etag))
        };
        let (mut writes, mut errors) = (FuturesUnordered::from_iter(bodies.iter().cloned().map(put_body)), Vec::new());
        while let Some(result) = writes.next().await {
            match result {
                Ok((body, etag)) => {
                    let mut accepted_count = 1;
                    let wait_for_others = async {
                        while let Some(result) = writes.next().await {
                            result.map_or_else(|error| errors.push(error), |_| accepted_count += 1);
                        }
                    };
                    _ = timeout(STRAGGLER_TIMEOUT, wait_for_others).await;
                    let unproven = errors.into_iter().filter(is_overwritten).count();
                    return Ok((body, etag, WinnerCounts { proven: accepted_count, unproven }));
                }
                Err(error) => errors.push(error),
            }
        }
        let get_rank = |error: &StoreError| (*error != StoreError::PreconditionFailed, *error == StoreError::Throttled);
        Err(errors.into_iter().min_by_key(get_rank).expect("bodies is not empty"))
    }

    /// Checks that the store refuses a write under a `condition` that does not hold.
    pub(super) async fn check_refusal(&self, key: &str, condition: PutCondition) -> Result<(), ProbeError> {
        let key = self.get_full_key(key);
        match send_with_retries("PUT", || self.backend.put(&key, vec!["refused".into()], condition.clone())).await? {
            Ok(_) => Err(ProbeError::ConditionIgnored(condition.get_name())),
            Err(StoreError::PreconditionFailed) => Ok(()),
            Err(error) => Err(ProbeError::Request { check: "PUT", error }),
        }
    }

    /// Sends one request, since a wrong result matters only if another tool deletes objects.
    pub(super) async fn is_swap_accepted(&self, key: &str, etag: &ETag) -> bool {
        let (key, condition) = (self.get_full_key(key), PutCondition::Matches(etag.clone()));
        matches!(timeout(TIMEOUT, self.backend.put(&key, vec!["absent".into()], condition)).await, Ok(Ok(_)))
    }

    pub(super) async fn check_upload_checksum(&self) -> Result<(), ProbeError> {
        let key = self.get_full_key(WRONG_CHECKSUM_KEY);
        let result = send_with_retries("PUT", || self.backend.test_upload_checksum(&key)).await?;
        result.map_err(|error| ProbeError::Request { check: "PUT", error })
    }
}

/// Whether the store accepted the write, and the backend then read another body back.
fn is_overwritten(error: &StoreError) -> bool {
    matches!(error, StoreError::Unproven(message) if message.ends_with(UNCONFIRMED_WRITE_DEFECT))
}
