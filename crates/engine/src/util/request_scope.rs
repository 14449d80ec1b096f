//! Keeps an operation whose caller has given up from acting on what happened afterwards.
//!
//! Operations are detached from their callers, and wait out a store outage. By then the caller may have repeated the
//! operation on another host, and gone on to use the disk or to reuse its name. So once its scope has ended, an
//! operation no longer resolves a name to a head. A swap that it has already sent can still land, but only on the
//! version that it read in time. See `journal/late-requests.md`.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use wakedisk_format::TenantName;
use wakedisk_store::Environment;

use super::version::Precondition;
use crate::error::{EngineError, Result};

tokio::task_local! {
    static CURRENT_SCOPE: RequestScope;
}

/// The time for which a caller waits for an operation. The default scope never ends.
#[derive(Clone, Default)]
pub struct RequestScope {
    ended: CancellationToken,
    /// A boot time. Unlike a timer, it also holds in a process that has just been resumed.
    deadline: Option<Duration>,
    pub(super) precondition: Option<Precondition>,
    tenant: Option<Arc<TenantScope>>,
}

/// Of the disks whose names start with `name_prefix`, a request may use only those of `tenant`. The caller decides about
/// other names, such as that of a shared base.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TenantScope {
    pub tenant: TenantName,
    pub name_prefix: String,
}

impl RequestScope {
    /// Runs `request` in a new scope, which ends at the boot time `deadline`, or when this future ends or is dropped.
    pub async fn run_request<T>(deadline: Option<Duration>, request: impl Future<Output = T>) -> T {
        let ended = CancellationToken::new();
        let _guard = ended.clone().drop_guard();
        CURRENT_SCOPE.scope(Self { ended, deadline, ..Self::default() }, request).await
    }

    /// Runs `request` in the current scope, and lets it affect only what `precondition` names.
    pub async fn run_with_precondition<T>(precondition: Option<Precondition>, request: impl Future<Output = T>) -> T {
        CURRENT_SCOPE.scope(Self { precondition, ..Self::get_current() }, request).await
    }

    /// Runs `request` in the current scope, restricted to `tenant`.
    pub fn run_for_tenant<F: Future>(tenant: Option<Arc<TenantScope>>, request: F) -> impl Future<Output = F::Output> {
        CURRENT_SCOPE.scope(Self { tenant, ..Self::get_current() }, request)
    }

    pub(super) fn get_current_tenant() -> Option<Arc<TenantScope>> {
        CURRENT_SCOPE.try_with(|scope| scope.tenant.clone()).ok()?
    }

    /// Makes `task` keep the current scope when it is spawned.
    pub fn propagate_to<F: Future>(task: F) -> impl Future<Output = F::Output> {
        CURRENT_SCOPE.scope(Self::get_current(), task)
    }

    /// Fails if the scope has ended.
    pub(crate) fn check_deadline(&self, environment: &dyn Environment) -> Result<()> {
        let Self { ended, deadline, .. } = self;
        if ended.is_cancelled() || deadline.is_some_and(|deadline| environment.get_boot_time() >= deadline) {
            return Err(EngineError::Expired);
        }
        Ok(())
    }

    pub(crate) fn get_current() -> Self {
        CURRENT_SCOPE.try_with(Self::clone).unwrap_or_default()
    }
}

/// Fails if the current scope has ended.
pub(crate) fn check_request_scope(environment: &dyn Environment) -> Result<()> {
    RequestScope::get_current().check_deadline(environment)
}

/// Returns once the caller of the current scope has stopped waiting.
pub(crate) async fn wait_for_request_end() {
    RequestScope::get_current().ended.cancelled().await;
}

/// Awaits `operation`, which must be cancel-safe, but fails once the caller of the current scope has stopped waiting.
pub(crate) async fn run_until_request_end<T>(operation: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        biased;
        output = operation => Ok(output),
        () = wait_for_request_end() => Err(EngineError::Expired),
    }
}

/// Returns the time left until the current scope's deadline.
pub(crate) fn get_remaining_request_time(environment: &dyn Environment) -> Option<Duration> {
    Some(RequestScope::get_current().deadline?.saturating_sub(environment.get_boot_time()))
}
