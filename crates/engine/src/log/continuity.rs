//! Ties a request to earlier reads: while heartbeats succeed without a gap, the bucket has not been restored.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::time::timeout;

use super::{Log, OwnLogs};
use crate::error::{EngineError, Result};

/// A heartbeat is recent until this long after the next one was due.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_millis(1500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(120);

impl Log {
    fn has_recent_heartbeat(&self) -> bool {
        let due_at = self.ownership.heartbeat_history.borrow().sent_at + self.config.heartbeat_interval;
        !self.is_sealed() && self.environment.get_boot_time() < due_at + MAX_HEARTBEAT_DELAY
    }
}

impl OwnLogs {
    /// Returns whether the newest log has had heartbeats without a gap since the boot time `start_time`.
    pub fn is_continuous_since(&self, start_time: Duration) -> bool {
        let healthy_since = self.get_newest().filter(|log| !log.is_sealed()).and_then(|log| log.get_healthy_since());
        healthy_since.is_some_and(|time| time <= start_time)
    }

    /// Runs `request`, which relies on what the caller has read and written since the boot time `start_time`. It is
    /// suspended while no heartbeat is recent. Returns `None` once they have resumed after a gap, and it may then have
    /// taken effect. Rule `AbandonSwapAfterGap`.
    pub async fn run_while_continuous<T>(
        &self,
        start_time: Duration,
        request: impl Future<Output = T>,
    ) -> Result<Option<T>> {
        let mut request = pin!(request);
        loop {
            let log = timeout(HEARTBEAT_TIMEOUT, self.wait_for_recent_heartbeat()).await.map_err(|_| {
                EngineError::Store(format!("the host's heartbeats have been late for {HEARTBEAT_TIMEOUT:?}"))
            })?;
            if !self.is_continuous_since(start_time) {
                return Ok(None);
            }
            let poll_request =
                poll_fn(|context| match log.has_recent_heartbeat() && self.is_continuous_since(start_time) {
                    true => request.as_mut().poll(context).map(Some),
                    false => Poll::Ready(None),
                });
            if let Some(output) = poll_request.await {
                return Ok(Some(output));
            }
        }
    }

    async fn wait_for_recent_heartbeat(&self) -> Arc<Log> {
        loop {
            let log = self.wait_for_active().await;
            let mut heartbeats = log.ownership.heartbeat_history.subscribe();
            if log.has_recent_heartbeat() && log.get_healthy_since().is_some() {
                return log;
            }
            log.sealed.run_until_cancelled(heartbeats.changed()).await;
        }
    }
}
