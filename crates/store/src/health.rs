//! Tracks the failures that retries do not overcome, so that the success of other requests does not hide them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::{Method, ProgressTracker, Requester, StoreError};

/// A failure is persistent at the first rejection, or after this many timeouts and server errors of one operation.
const PERSISTENT_ERROR_COUNT: u32 = 4;
/// A failure of any kind, throttling too, is also persistent this long after the operation's first error. The
/// inactivity before a timeout counts as a part of that error.
const PERSISTENT_ERROR_AGE: Duration = Duration::from_secs(8);
/// A request in flight is reported after `PERSISTENT_ERROR_AGE` of inactivity, or after this multiple of the longest
/// inactivity before a recent success if that is more: a proxy that buffers an upload hides its progress.
const INACTIVITY_FACTOR: u32 = 2;
/// How long a success counts as recent.
const INACTIVITY_RETENTION: Duration = Duration::from_secs(300);
/// How long a rejection is reported after its operation was cancelled. A rejected delete has no such limit, because it
/// stalls nothing and the next attempt can be minutes away.
const REJECTION_RETENTION: Duration = Duration::from_secs(30);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A persistent failure of one operation.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{error} ({} {key})", method.as_str())]
pub struct Failure {
    pub requester: Requester,
    pub method: Method,
    /// The key, the prefix of a listing, or the first key of a bulk delete.
    pub key: String,
    pub error: StoreError,
    /// Whether the request is only silent so far. It has not timed out, and may still succeed.
    pub is_in_flight: bool,
}

/// The latest error of an operation that is being retried.
struct RetriedFailure {
    failure: Failure,
    persistent_at: Instant,
    /// An attempt that was sent before `persistent_at`, and its progress time at that point.
    attempt: Option<(ProgressTracker, Instant)>,
}

impl RetriedFailure {
    /// An attempt that transfers data is not being throttled, however long it takes.
    fn is_persistent(&self) -> bool {
        self.persistent_at <= Instant::now()
            && self.attempt.as_ref().is_none_or(|(progress, sent_at)| progress.get_progress_time() == *sent_at)
    }
}

/// A request in flight, which fails for as long as its inactivity plus `earlier_inactivity` reaches `State::get_max_inactivity`.
struct SilentRequest {
    failure: Failure,
    progress: ProgressTracker,
    /// The timeouts of the operation's earlier attempts.
    earlier_inactivity: Duration,
}

#[derive(Default)]
struct State {
    /// The error of the most recently finished request other than a delete.
    last_error: Option<StoreError>,
    /// The failures of the operations that are being retried, oldest first.
    retried: BTreeMap<u64, RetriedFailure>,
    silent: BTreeMap<u64, SilentRequest>,
    next_failure_id: u64,
    /// The inactivity before each recent success, and the time of that success, oldest first. Each is longer than all
    /// later ones, and long enough to raise `get_max_inactivity`.
    longest_inactivities: Vec<(Duration, Instant)>,
    /// For each method, the latest rejection that is no longer retried, and when its operation ended.
    abandoned: [Option<(Failure, Instant)>; Method::ALL.len()],
    /// By method, and by whether the failure was persistent.
    logged_at: [[Option<Instant>; 2]; Method::ALL.len()],
}

impl State {
    /// Returns the inactivity after which a request in flight is reported.
    fn get_max_inactivity(&self) -> Duration {
        let recent =
            self.longest_inactivities.iter().find(|(_, succeeded_at)| succeeded_at.elapsed() < INACTIVITY_RETENTION);
        recent.map_or(PERSISTENT_ERROR_AGE, |(duration, _)| INACTIVITY_FACTOR * *duration)
    }

    fn record_inactivity(&mut self, inactivity_duration: Duration) {
        if INACTIVITY_FACTOR * inactivity_duration > PERSISTENT_ERROR_AGE {
            self.longest_inactivities.retain(|(duration, succeeded_at)| {
                *duration > inactivity_duration && succeeded_at.elapsed() < INACTIVITY_RETENTION
            });
            self.longest_inactivities.push((inactivity_duration, Instant::now()));
        }
    }
}

#[derive(Default)]
pub struct Health(Mutex<State>);

impl Health {
    /// Returns the oldest persistent failure that satisfies `predicate`.
    pub fn find_failure(&self, predicate: impl Fn(&Failure) -> bool) -> Option<Failure> {
        let state = self.0.lock();
        let abandoned = state.abandoned.iter().flatten().filter_map(|(failure, ended_at)| {
            (failure.method == Method::Delete || ended_at.elapsed() < REJECTION_RETENTION).then_some(failure)
        });
        let retried = state.retried.values().filter(|retried| retried.is_persistent()).map(|retried| &retried.failure);
        let silent = state.silent.values().filter_map(|request| {
            let inactivity_duration = request.earlier_inactivity + request.progress.get_progress_time().elapsed();
            (inactivity_duration >= state.get_max_inactivity()).then_some(&request.failure)
        });
        retried.chain(abandoned).chain(silent).find(|failure| predicate(failure)).cloned()
    }

    /// Describes a persistent failure, or else that of the most recent request. Ignores deletes: no guest waits for one.
    pub fn get_stall_cause(&self) -> Option<String> {
        let failure = self.find_failure(|failure| failure.method != Method::Delete).map(|failure| failure.to_string());
        failure.or_else(|| self.0.lock().last_error.as_ref().map(ToString::to_string))
    }

    pub(crate) fn start_operation<'a>(&'a self, requester: Requester, method: Method, key: &'a str) -> Operation<'a> {
        Operation { health: self, requester, method, key, key_limit_end: None, errors: Mutex::default() }
    }
}

#[derive(Default)]
struct ErrorHistory {
    /// Excludes throttling.
    error_count: u32,
    /// When the first error, with the inactivity before it, reaches `PERSISTENT_ERROR_AGE`.
    old_at: Option<Instant>,
    /// The sum of the timeouts that have expired.
    total_inactivity: Duration,
    /// The operation's key in `State::retried`.
    failure_id: Option<u64>,
}

/// All attempts of one request.
pub(crate) struct Operation<'a> {
    health: &'a Health,
    pub requester: Requester,
    pub method: Method,
    pub key: &'a str,
    /// Until then, throttling is the store's limit for this one key, and says nothing about its other keys.
    pub key_limit_end: Option<Instant>,
    errors: Mutex<ErrorHistory>,
}

/// Removes its key from `State::silent` when it is dropped.
struct InactivityReport<'a>(&'a Health, u64);

impl Drop for InactivityReport<'_> {
    fn drop(&mut self) {
        self.0.0.lock().silent.remove(&self.1);
    }
}

impl Operation<'_> {
    fn create_failure(&self, error: StoreError, is_in_flight: bool) -> Failure {
        Failure { requester: self.requester, method: self.method, key: self.key.to_owned(), error, is_in_flight }
    }

    pub fn is_key_limit(&self, error: &StoreError) -> bool {
        *error == StoreError::Throttled && self.key_limit_end.is_some_and(|end| Instant::now() < end)
    }

    /// Returns the sum of the timeouts that have expired.
    pub fn get_total_inactivity(&self) -> Duration {
        self.errors.lock().total_inactivity
    }

    /// Notes that the attempt of `progress` is being sent.
    pub fn record_attempt(&self, progress: &ProgressTracker) {
        let Some(failure_id) = self.errors.lock().failure_id else { return };
        let mut state = self.health.0.lock();
        if let Some(retried) = state.retried.get_mut(&failure_id).filter(|retried| !retried.is_persistent()) {
            retried.attempt = Some((progress.clone(), progress.get_progress_time()));
        }
    }

    /// Returns once the attempt of `progress` has been silent for `timeout`, and reports a long inactivity before that.
    pub async fn wait_for_timeout(&self, progress: &ProgressTracker, timeout: Duration) {
        let earlier_inactivity = self.get_total_inactivity();
        let mut _report = None;
        loop {
            let max_inactivity = self.health.0.lock().get_max_inactivity();
            let remaining_inactivity = max_inactivity.saturating_sub(earlier_inactivity);
            // After timeouts of `PERSISTENT_ERROR_AGE` in all, `record_error` has made the failure persistent.
            if earlier_inactivity >= PERSISTENT_ERROR_AGE || remaining_inactivity >= timeout {
                break;
            }
            progress.wait_for_stall(remaining_inactivity).await;
            let mut state = self.health.0.lock();
            if state.get_max_inactivity() > max_inactivity {
                continue;
            }
            let error = StoreError::Unavailable(format!("no response for {} s", max_inactivity.as_secs()));
            let failure = self.create_failure(error.clone(), true);
            state.next_failure_id += 1;
            let failure_id = state.next_failure_id;
            let request = SilentRequest { failure, progress: progress.clone(), earlier_inactivity };
            state.silent.insert(failure_id, request);
            _report = Some(InactivityReport(self.health, failure_id));
            self.log_error(state, &error, true);
            break;
        }
        progress.wait_for_stall(timeout).await;
    }

    /// `inactivity_duration` is the time from the attempt's last progress to its response.
    pub fn record_success(&self, inactivity_duration: Duration) {
        let mut state = self.health.0.lock();
        state.last_error = None;
        state.record_inactivity(inactivity_duration);
        if let Some(failure_id) = self.errors.lock().failure_id.take() {
            state.retried.remove(&failure_id);
        }
        // Policies grant access by method and prefix.
        state.abandoned[self.method as usize]
            .take_if(|(failure, _)| failure.key.split('/').next() == self.key.split('/').next());
    }

    /// `inactivity_duration` is how long ago the failure began: the timeout that has expired, or zero for a response.
    pub fn record_error(&self, error: &StoreError, inactivity_duration: Duration) {
        let (mut state, mut errors, now) = (self.health.0.lock(), self.errors.lock(), Instant::now());
        if self.method != Method::Delete {
            state.last_error = Some(error.clone());
        }
        errors.total_inactivity += inactivity_duration;
        let old_at = *errors.old_at.get_or_insert(now + PERSISTENT_ERROR_AGE.saturating_sub(inactivity_duration));
        let is_throttled = *error == StoreError::Throttled;
        if !is_throttled {
            errors.error_count = errors.error_count.saturating_add(1);
        } else if self.method == Method::Delete {
            return;
        }
        let previous = errors.failure_id.and_then(|failure_id| state.retried.get(&failure_id));
        let is_persistent = old_at <= now
            || matches!(error, StoreError::Rejected(_))
            || errors.error_count >= PERSISTENT_ERROR_COUNT
            || previous.is_some_and(RetriedFailure::is_persistent);
        // Throttling continues during the backoff, so it becomes persistent without a further response.
        if is_persistent || is_throttled {
            state.next_failure_id += 1;
            let failure_id = *errors.failure_id.get_or_insert(state.next_failure_id);
            let (failure, persistent_at) =
                (self.create_failure(error.clone(), false), if is_persistent { now } else { old_at });
            state.retried.insert(failure_id, RetriedFailure { failure, persistent_at, attempt: None });
        } else if let Some(failure_id) = errors.failure_id.take() {
            state.retried.remove(&failure_id);
        }
        drop(errors);
        if is_persistent || !is_throttled {
            self.log_error(state, error, is_persistent);
        }
    }

    fn log_error(&self, mut state: MutexGuard<'_, State>, error: &StoreError, is_persistent: bool) {
        let logged_at = &mut state.logged_at[self.method as usize][usize::from(is_persistent)];
        if logged_at.is_none_or(|logged_at| logged_at.elapsed() >= LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            drop(state);
            let (class, method, key) = (self.requester.class.as_str(), self.method.as_str(), self.key);
            tracing::warn!(class, method, key, is_persistent, %error, "request failed");
        }
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let Some(failure_id) = self.errors.get_mut().failure_id else { return };
        let mut state = self.health.0.lock();
        let failure = state.retried.remove(&failure_id).map(|retried| retried.failure);
        if let Some(failure @ Failure { error: StoreError::Rejected(_), .. }) = failure {
            state.abandoned[self.method as usize] = Some((failure, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests;
