//! The start-up check of every behaviour of the store that the protocol relies on.
//!
//! Any request can be duplicated or applied late, so no step depends on a request taking effect exactly once.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::{Backend, Class, ETag, Environment, PutCondition, Store, StoreError};

pub(crate) const PROBE_PREFIX: &str = "probes/";
const DELETE_ATTEMPT_COUNT: u32 = 4;
/// Includes attempts with both forms of `If-Match`, any of which can meet a spurious 409.
const WRITE_ATTEMPT_COUNT: u32 = 12;
const TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_ATTEMPT_COUNT: u32 = 12;
/// No attempt starts later than this after the first.
const RETRY_PERIOD: Duration = Duration::from_secs(25);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Far longer than any probe.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const FIRST_BODY: &str = "0123456789";
const SECOND_BODY: &str = "abcdefghij";

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("{error} (start-up check of {method})")]
    Request { method: &'static str, error: StoreError },
    #[error("object store ignores {0} on PUT, so it cannot fence hosts")]
    ConditionIgnored(&'static str),
    #[error("object store refuses a PUT whose {0} holds")]
    ConditionRefused(&'static str),
    #[error("object store is incompatible: {request} returned {actual}, expected {expected}")]
    WrongResponse { request: String, actual: String, expected: String },
}

impl ProbeError {
    /// Whether a later probe may succeed without a change of the configuration.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Request { error, .. } if is_outage(error))
    }
}

fn is_outage(error: &StoreError) -> bool {
    error.is_transient() && !matches!(error, StoreError::Rejected(_))
}

fn check_response<T: PartialEq + std::fmt::Debug>(request: &str, actual: T, expected: T) -> Result<(), ProbeError> {
    if actual == expected {
        return Ok(());
    }
    Err(ProbeError::WrongResponse {
        request: request.to_owned(),
        actual: format!("{actual:?}"),
        expected: format!("{expected:?}"),
    })
}

/// For a mismatch that no stale state explains. Ranges and listings have no checksum, so it may be corruption in
/// transit, and the request is repeated.
fn convert_to_unproven(mismatch: ProbeError) -> StoreError {
    StoreError::Unproven(mismatch.to_string())
}

/// Sends a request at most `REQUEST_ATTEMPT_COUNT` times, and returns the store's definite answer.
async fn send_with_retries<T, F: Future<Output = Result<T, StoreError>>>(
    method: &'static str,
    create_request: impl Fn() -> F,
) -> Result<Result<T, StoreError>, ProbeError> {
    let (mut attempt, started_at) = (1, tokio::time::Instant::now());
    loop {
        let result = tokio::time::timeout(TIMEOUT, create_request())
            .await
            .unwrap_or_else(|_| Err(StoreError::Unavailable(format!("no response within {TIMEOUT:?}"))));
        match result {
            Err(error)
                if is_outage(&error) && attempt < REQUEST_ATTEMPT_COUNT && started_at.elapsed() < RETRY_PERIOD =>
            {
                attempt += 1
            }
            Err(error) if error.is_transient() => return Err(ProbeError::Request { method, error }),
            result => return Ok(result),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

struct Probe<'a> {
    backend: &'a dyn Backend,
    prefix: String,
    /// In ascending order. The last is never written.
    keys: [String; 4],
}

impl Probe<'_> {
    async fn put_text(
        &self,
        key: &str,
        text: &'static str,
        condition: &PutCondition,
    ) -> Result<Option<ETag>, ProbeError> {
        match send_with_retries("PUT", || self.backend.put(key, vec![Bytes::from(text)], condition.clone())).await? {
            Ok(etag) => Ok(Some(etag)),
            Err(StoreError::PreconditionFailed) => Ok(None),
            Err(error) => Err(ProbeError::Request { method: "PUT", error }),
        }
    }

    /// Writes under a condition that holds. Leaves the backend with the form of `If-Match` that the store accepted.
    async fn check_write(&self, key: &str, text: &'static str, condition: PutCondition) -> Result<ETag, ProbeError> {
        for attempt in 0..WRITE_ATTEMPT_COUNT {
            if matches!(condition, PutCondition::Matches(_)) {
                self.backend.set_etag_quoting(attempt % 2 == 0);
            }
            if let Some(etag) = self.put_text(key, text, &condition).await? {
                return Ok(etag);
            }
            if let Ok(object) = send_with_retries("GET", || self.backend.get(key, None)).await?
                && object.bytes == text
            {
                return Ok(object.etag);
            }
        }
        Err(ProbeError::ConditionRefused(condition.get_name()))
    }

    async fn check_refusal(&self, condition: PutCondition) -> Result<(), ProbeError> {
        match self.put_text(&self.keys[0], "refused", &condition).await? {
            Some(_) => Err(ProbeError::ConditionIgnored(condition.get_name())),
            None => Ok(()),
        }
    }

    async fn check_read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        expected: Result<(&'static str, &ETag), StoreError>,
    ) -> Result<(), ProbeError> {
        let request = range.as_ref().map_or(format!("GET {key}"), |range| format!("GET {key} with Range {range:?}"));
        let expected = expected.map(|(text, etag)| (Bytes::from(text), etag.clone()));
        let read_object = || async {
            let object = self.backend.get(key, range.clone()).await?;
            if let Some((bytes, _)) = expected.as_ref().ok().filter(|(_, etag)| *etag == object.etag) {
                check_response(&request, &object.bytes, bytes).map_err(convert_to_unproven)?;
            }
            Ok((object.bytes, object.etag))
        };
        let actual = send_with_retries("GET", read_object).await?;
        check_response(&request, actual, expected)
    }

    /// Checks that the page of two keys that starts at `keys[start_index]` is in order and has `etags`, which have
    /// replaced `old_etag`.
    async fn check_listing(&self, start_index: usize, etags: &[ETag], old_etag: &ETag) -> Result<(), ProbeError> {
        let after = start_index.checked_sub(1).map(|index| self.keys[index].as_str());
        let check_page = || async {
            let page = self.backend.list(&self.prefix, after, 2).await?;
            let actual: Vec<_> = page.objects.iter().map(|object| (&object.key, object.size, &object.etag)).collect();
            // A truncated page may have fewer keys than its limit.
            let end_index =
                if page.is_truncated { etags.len().min(start_index + actual.len().clamp(1, 2)) } else { etags.len() };
            let expected: Vec<_> = (start_index..end_index)
                .map(|index| (&self.keys[index], FIRST_BODY.len() as u64, &etags[index]))
                .collect();
            let is_stale = actual.len() != expected.len()
                || actual.iter().any(|(key, _, etag)| (*key, *etag) == (&self.keys[0], old_etag));
            let result =
                check_response(if after.is_some() { "LIST with start-after" } else { "LIST" }, actual, expected);
            if is_stale { Ok(result) } else { result.map(Ok).map_err(convert_to_unproven) }
        };
        send_with_retries("LIST", check_page).await?.map_err(|error| ProbeError::Request { method: "LIST", error })?
    }

    async fn check_writes_and_reads(&self) -> Result<(), ProbeError> {
        let [swapped_key, read_key, last_key, absent_key] = &self.keys;
        // All writes finish before an error is returned, so that the deletion comes after them.
        let (last_etag, read_etag, old_etag) = futures::join!(
            self.check_write(last_key, FIRST_BODY, PutCondition::None),
            self.check_write(read_key, FIRST_BODY, PutCondition::Absent),
            self.check_write(swapped_key, FIRST_BODY, PutCondition::Absent),
        );
        let (last_etag, read_etag, old_etag) = (last_etag?, read_etag?, old_etag?);
        let new_etag = self.check_write(swapped_key, SECOND_BODY, PutCondition::Matches(old_etag.clone())).await?;
        let etags = [new_etag, read_etag, last_etag];
        let check_reads = async {
            futures::try_join!(
                self.check_read(swapped_key, None, Ok((SECOND_BODY, &etags[0]))),
                self.check_read(read_key, Some(2..5), Ok((&FIRST_BODY[2..5], &etags[1]))),
                self.check_read(read_key, Some(7..100), Ok((&FIRST_BODY[7..], &etags[1]))),
                self.check_read(read_key, Some(50..100), Err(StoreError::InvalidRange)),
                self.check_read(absent_key, None, Err(StoreError::NotFound)),
                self.check_listing(0, &etags, &old_etag),
                self.check_listing(1, &etags, &old_etag),
            )
        };
        let (create_result, swap_result, read_result) = futures::join!(
            self.check_refusal(PutCondition::Absent),
            self.check_refusal(PutCondition::Matches(old_etag.clone())),
            check_reads,
        );
        // An ignored condition also changes what the reads return, so it is reported first.
        create_result.and(swap_result).and(read_result.map(drop))
    }

    async fn delete_keys(&self) -> Result<(), ProbeError> {
        check_response("DELETE", send_with_retries("DELETE", || self.backend.delete(&self.keys)).await?, Ok(()))
    }

    async fn check_deletion(&self) -> Result<(), ProbeError> {
        let mut attempt = 1;
        loop {
            self.delete_keys().await?;
            let page = send_with_retries("LIST", || self.backend.list(&self.prefix, None, self.keys.len())).await?;
            let keys = page.map(|page| page.objects.into_iter().map(|object| object.key).collect());
            match check_response("LIST after DELETE", keys, Ok(Vec::new())) {
                // A late duplicate of a PUT can create a key again.
                Err(_) if attempt < DELETE_ATTEMPT_COUNT => attempt += 1,
                result => return result,
            }
        }
    }
}

/// Checks conditional writes, reads, ranges, listings and deletes on scratch keys, in six round trips.
pub async fn probe_store(backend: &dyn Backend, environment: &(dyn Environment + 'static)) -> Result<(), ProbeError> {
    let prefix = format!("{PROBE_PREFIX}{:032x}/", environment.generate_id::<u128>());
    let probe = Probe { backend, keys: std::array::from_fn(|index| format!("{prefix}{index}")), prefix };
    // A store that fails deletes would keep the keys of every attempt.
    probe.delete_keys().await?;
    match probe.check_writes_and_reads().await {
        Err(error @ ProbeError::Request { error: StoreError::Unavailable(_), .. }) => return Err(error),
        result => result.and(probe.check_deletion().await)?,
    }
    backend.freeze_proofs();
    Ok(())
}

impl Store {
    /// Deletes the scratch keys of interrupted probes, which are those in two successive listings. Never returns.
    pub async fn sweep_probe_keys(&self) {
        let mut previous_keys = BTreeSet::new();
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let objects = self.list_all(Class::Gc.into(), PROBE_PREFIX, None).await;
            let keys = objects.into_iter().map(|object| object.key).filter(|key| is_probe_key(key));
            let (stale_keys, new_keys): (Vec<_>, Vec<_>) = keys.partition(|key| previous_keys.contains(key));
            self.delete(Class::Gc.into(), &stale_keys).await;
            previous_keys = new_keys.into_iter().collect();
        }
    }
}

/// Another application can have keys under the same prefix.
fn is_probe_key(key: &str) -> bool {
    let segments = key.strip_prefix(PROBE_PREFIX).and_then(|suffix| suffix.split_once('/'));
    segments.is_some_and(|(id, index)| {
        id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) && matches!(index.as_bytes(), [b'0'..=b'3'])
    })
}
