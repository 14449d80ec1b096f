//! The start-up check of every behaviour of the store that the protocol relies on.
//!
//! Any request can be duplicated or applied late, so no step depends on a request taking effect exactly once.

mod reads;
mod retry;
mod sweep;
mod writes;

use futures::FutureExt;
use futures::future::OptionFuture;

use self::retry::send_with_retries;
use crate::{Backend, Capabilities, Environment, PutCondition, StoreError};

pub(crate) const PROBE_PREFIX: &str = "probes/";
const DELETE_ATTEMPT_COUNT: u32 = 4;
/// A store is refused once this many checks in a row have a race with unproven winners.
const UNPROVEN_RACE_CHECK_COUNT: u32 = 3;

/// In byte order. A store that lists one directory after the other returns the first key last.
const LISTED_KEYS: [&str; 3] = [READ_KEY, SWAPPED_KEY, UNCONDITIONAL_KEY];
const READ_KEY: &str = "a-1/0";
const SWAPPED_KEY: &str = "a/0";
const UNCONDITIONAL_KEY: &str = "a/1";
/// These three are written while `LISTED_KEYS` are listed.
const RACED_KEY: &str = "b/0";
const WRONG_CHECKSUM_KEY: &str = "b/1";
const ABSENT_SWAP_KEY: &str = "b/2";
/// Never written. It differs from `SWAPPED_KEY` only in case, as the names of two disks can.
const ABSENT_KEY: &str = "A/0";
const WRITTEN_KEYS: [&str; 6] =
    [READ_KEY, SWAPPED_KEY, UNCONDITIONAL_KEY, RACED_KEY, WRONG_CHECKSUM_KEY, ABSENT_SWAP_KEY];

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("{error} (start-up check of {check})")]
    Request { check: &'static str, error: StoreError },
    #[error("object store ignores {0} on PUT, so it cannot fence hosts")]
    ConditionIgnored(&'static str),
    #[error("object store refuses a PUT whose {0} holds")]
    ConditionRefused(&'static str),
    #[error(
        "object store does not evaluate {header} atomically: it accepted {accepted_count} simultaneous PUTs of one key, \
         expected 1. Two hosts could hold one disk and lose its flushes"
    )]
    ConditionNotAtomic {
        header: &'static str,
        accepted_count: usize,
        /// If not, a proxy may have sent all but one of the responses.
        is_proven: bool,
    },
    #[error("object store is incompatible: {mismatch} (start-up check of {check})")]
    Incompatible { check: &'static str, mismatch: String },
}

impl ProbeError {
    /// Whether a later probe may succeed without a change of the configuration.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Request { error, .. } if retry::is_outage(error))
    }
}

/// Returns a description of the mismatch, if there is one.
fn compare_response<T: PartialEq + std::fmt::Debug>(request: &str, actual: T, expected: T) -> Result<(), String> {
    if actual == expected { Ok(()) } else { Err(format!("{request} returned {actual:?}, expected {expected:?}")) }
}

/// Keys are relative to `prefix`.
struct Probe<'a> {
    backend: &'a dyn Backend,
    prefix: String,
}

impl Probe<'_> {
    fn get_full_key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    /// Takes three round trips. All writes finish before an error is returned, so that the deletion comes after them.
    async fn check_writes_and_reads(&self) -> Result<Capabilities, ProbeError> {
        let (read, created, unconditional, checksum_result) = futures::join!(
            self.write_object(READ_KEY, PutCondition::Absent),
            self.race_writes(SWAPPED_KEY, PutCondition::Absent),
            self.write_object(UNCONDITIONAL_KEY, PutCondition::None),
            self.check_upload_checksum(),
        );
        let (created, read, unconditional, ()) = (created?, read?, unconditional?, checksum_result?);

        let (swapped, raced, swaps_absent_keys) = futures::join!(
            self.race_first_swap(SWAPPED_KEY, &created.etag),
            self.race_writes(RACED_KEY, PutCondition::Absent),
            self.is_swap_accepted(ABSENT_SWAP_KEY, &created.etag),
        );
        let (swapped, raced) = (swapped?, raced?);
        let key_write_interval = writes::infer_key_write_interval(&swapped, &raced);

        let (create_result, swap_result, race_result, read_result) = futures::join!(
            self.check_refusal(SWAPPED_KEY, PutCondition::Absent),
            self.check_refusal(SWAPPED_KEY, PutCondition::Matches(created.etag.clone())),
            self.race_writes(RACED_KEY, PutCondition::Matches(raced.etag)),
            self.check_reads([&read, &swapped, &unconditional], &created.etag),
        );
        // An ignored condition also changes what the reads return, so it is reported first.
        create_result.and(swap_result).and(race_result).and(read_result)?;
        Ok(Capabilities { key_write_interval, swaps_absent_keys })
    }

    async fn delete_keys(&self, keys: &[&str]) -> Result<(), ProbeError> {
        let keys = Vec::from_iter(keys.iter().map(|key| self.get_full_key(key)));
        let result = send_with_retries("DELETE", || self.backend.delete(&keys)).await?;
        result.map_err(|error| ProbeError::Request { check: "DELETE", error: error.into_transient() })
    }

    /// Takes two round trips. With `is_read_checked`, also reads a key that has been read before, and may be cached.
    async fn check_deletion(&self, is_read_checked: bool) -> Result<(), ProbeError> {
        let (key, mut attempt) = (self.get_full_key(SWAPPED_KEY), 1);
        loop {
            self.delete_keys(&WRITTEN_KEYS).await?;
            let (page, object) = futures::join!(
                send_with_retries("LIST", || self.backend.list(&self.prefix, None, WRITTEN_KEYS.len())),
                OptionFuture::from(is_read_checked.then(|| send_with_retries("GET", || self.backend.get(&key, None)))),
            );
            let keys = page?.map(|page| page.objects.into_iter().map(|object| object.key).collect());
            let body =
                object.transpose()?.map_or(Err(StoreError::NotFound), |object| object.map(|object| object.bytes));
            let listing_result = compare_response("LIST after DELETE", keys, Ok(Vec::new()));
            match listing_result.and(compare_response("GET after DELETE", body, Err(StoreError::NotFound))) {
                // A late duplicate of a PUT can create a key again.
                Err(_) if attempt < DELETE_ATTEMPT_COUNT => attempt += 1,
                result => return result.map_err(|mismatch| ProbeError::Incompatible { check: "DELETE", mismatch }),
            }
        }
    }
}

/// Checks conditional writes and their races, reads, ranges, listings and deletes on scratch keys, in six round trips.
pub async fn probe_store(
    backend: &dyn Backend,
    environment: &(dyn Environment + 'static),
) -> Result<Capabilities, ProbeError> {
    repeat_check(backend, environment, true).await
}

/// Like [`probe_store`], but accepts a store that fails deletes, as a running host does.
pub async fn probe_store_for_guests(
    backend: &dyn Backend,
    environment: &(dyn Environment + 'static),
) -> Result<Capabilities, ProbeError> {
    repeat_check(backend, environment, false).await
}

async fn repeat_check(
    backend: &dyn Backend,
    environment: &(dyn Environment + 'static),
    is_deletion_required: bool,
) -> Result<Capabilities, ProbeError> {
    for _ in 1..UNPROVEN_RACE_CHECK_COUNT {
        match run_check(backend, environment, is_deletion_required).await {
            Err(ProbeError::ConditionNotAtomic { is_proven: false, .. }) => {}
            result => return result,
        }
    }
    run_check(backend, environment, is_deletion_required).await
}

async fn run_check(
    backend: &dyn Backend,
    environment: &(dyn Environment + 'static),
    is_deletion_required: bool,
) -> Result<Capabilities, ProbeError> {
    let probe = Probe { backend, prefix: format!("{PROBE_PREFIX}{:032x}/", environment.generate_id::<u128>()) };
    // A store that fails deletes would keep the keys of every attempt.
    let try_deletion = async {
        match probe.delete_keys(&[ABSENT_KEY]).await {
            Err(error) if !is_deletion_required => {
                tracing::warn!(%error, "the object store fails deletes");
                Ok(false)
            }
            result => result.map(|()| true),
        }
    };
    let (is_deletion_possible, ()) = futures::try_join!(try_deletion, probe.prime_cache().map(Ok))?;
    let result = match probe.check_writes_and_reads().await {
        Err(error @ ProbeError::Request { error: StoreError::Unavailable(_), .. }) => return Err(error),
        result => result,
    };
    let deletion_result = match is_deletion_possible {
        true => probe.check_deletion(result.is_ok()).await,
        false => probe.check_overwrite().await,
    };
    let capabilities = match (result, deletion_result) {
        // The store answered before and after, so no outage explains that every attempt of one request lacked its proof.
        (Err(ProbeError::Request { check, error: StoreError::Unproven(mismatch) }), Ok(())) => {
            return Err(ProbeError::Incompatible { check, mismatch });
        }
        (Err(error), _) | (_, Err(error)) => return Err(error),
        (Ok(capabilities), Ok(())) => capabilities,
    };
    backend.freeze_proofs();
    report_capabilities(capabilities);
    Ok(capabilities)
}

fn report_capabilities(Capabilities { key_write_interval, swaps_absent_keys }: Capabilities) {
    if swaps_absent_keys {
        tracing::warn!(
            "the object store ignores If-Match for an absent key: if another tool deletes a head, a late \
             request can create an earlier version of it again. Upgrade the store"
        );
    }
    if !key_write_interval.is_zero() {
        tracing::info!(?key_write_interval, "the object store limits the rate of writes to each key");
    }
}
