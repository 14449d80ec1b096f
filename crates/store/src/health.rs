//! Tracks the failures that retries do not overcome, so that the success of other requests does not hide them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Method, Requester, StoreError};

/// A failure is persistent at the first rejection, or after this many timeouts and server errors of one operation.
const PERSISTENT_ERROR_COUNT: u32 = 4;
/// A failure of any kind, throttling too, is also persistent this long after the operation's first error. The
/// silence before a timeout counts as a part of that error.
const PERSISTENT_ERROR_AGE: Duration = Duration::from_secs(8);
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
}

#[derive(Default)]
struct State {
    /// The error of the most recently finished request other than a delete.
    last_error: Option<StoreError>,
    /// The failures of the operations that are being retried, oldest first.
    retried: BTreeMap<u64, Failure>,
    next_failure_id: u64,
    /// For each method, the latest rejection that is no longer retried, and when its operation ended.
    abandoned: [Option<(Failure, Instant)>; Method::ALL.len()],
    /// By method, and by whether the failure was persistent.
    logged_at: [[Option<Instant>; 2]; Method::ALL.len()],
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
        state.retried.values().chain(abandoned).find(|failure| predicate(failure)).cloned()
    }

    /// Describes a persistent failure, or else that of the most recent request. Ignores deletes: no guest waits for one.
    pub fn get_stall_cause(&self) -> Option<String> {
        let failure = self.find_failure(|failure| failure.method != Method::Delete).map(|failure| failure.to_string());
        failure.or_else(|| self.0.lock().last_error.as_ref().map(ToString::to_string))
    }

    pub(crate) fn start_operation<'a>(&'a self, requester: Requester, method: Method, key: &'a str) -> Operation<'a> {
        Operation { health: self, requester, method, key, progress: Mutex::default() }
    }
}

#[derive(Default)]
struct Progress {
    /// Excludes throttling.
    error_count: u32,
    /// Its time, and the silence before it.
    first_error: Option<(Instant, Duration)>,
    /// The operation's key in `State::retried`.
    failure_id: Option<u64>,
}

/// All attempts of one request.
pub(crate) struct Operation<'a> {
    health: &'a Health,
    pub requester: Requester,
    pub method: Method,
    key: &'a str,
    progress: Mutex<Progress>,
}

impl Operation<'_> {
    pub fn record_success(&self) {
        let mut state = self.health.0.lock();
        state.last_error = None;
        if let Some(failure_id) = self.progress.lock().failure_id.take() {
            state.retried.remove(&failure_id);
        }
        // Policies grant access by method and prefix.
        state.abandoned[self.method as usize]
            .take_if(|(failure, _)| failure.key.split('/').next() == self.key.split('/').next());
    }

    /// `silence_duration` is the timeout that has expired, or zero for any other error.
    pub fn record_error(&self, error: &StoreError, silence_duration: Duration) {
        let Self { requester, method, key, .. } = *self;
        let (mut state, mut progress) = (self.health.0.lock(), self.progress.lock());
        if method != Method::Delete {
            state.last_error = Some(error.clone());
        }
        let (first_error_at, first_silence) = *progress.first_error.get_or_insert((Instant::now(), silence_duration));
        let is_old = first_silence + first_error_at.elapsed() >= PERSISTENT_ERROR_AGE;
        if *error != StoreError::Throttled {
            progress.error_count = progress.error_count.saturating_add(1);
        } else if !is_old || method == Method::Delete {
            return;
        }
        let is_persistent =
            is_old || matches!(error, StoreError::Rejected(_)) || progress.error_count >= PERSISTENT_ERROR_COUNT;
        if is_persistent {
            state.next_failure_id += 1;
            let failure_id = *progress.failure_id.get_or_insert(state.next_failure_id);
            state.retried.insert(failure_id, Failure { requester, method, key: key.to_owned(), error: error.clone() });
        }
        let logged_at = &mut state.logged_at[method as usize][usize::from(is_persistent)];
        if logged_at.is_none_or(|logged_at| logged_at.elapsed() >= LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            drop((state, progress));
            let (class, method) = (requester.class.as_str(), method.as_str());
            tracing::warn!(class, method, key, is_persistent, %error, "request failed");
        }
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let Some(failure_id) = self.progress.get_mut().failure_id else { return };
        let mut state = self.health.0.lock();
        if let Some(failure @ Failure { error: StoreError::Rejected(_), .. }) = state.retried.remove(&failure_id) {
            state.abandoned[self.method as usize] = Some((failure, Instant::now()));
        }
    }
}
