//! The time limits of API requests.

use std::time::Duration;

use az::SaturatingAs;
use wakedisk_api::{ApiError, Client, ErrorKind, HostTime};
use wakedisk_engine::LogId;

use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

/// A query that has taken this long fails if the most recent store request failed.
const QUERY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

impl Daemon {
    pub fn read_clock(&self) -> HostTime {
        HostTime { clock_id: self.clock_id, time: self.engine.get_boot_time() }
    }

    /// Shortens `timeout` to end by the deadline of the current request, in whole milliseconds.
    fn limit_timeout(&self, timeout: Duration) -> Duration {
        let round_down = |remaining: Duration| Duration::from_millis(remaining.as_millis().saturating_as::<u64>());
        self.engine.get_remaining_request_time().map_or(timeout, |remaining| timeout.min(round_down(remaining)))
    }

    /// Returns a client of another host whose next call expires before the current request does.
    pub fn get_forwarding_client(&self, api_url: &str, log_id: LogId) -> Result<Client, ApiError> {
        let client = self.get_peer_client(api_url, log_id)?;
        Ok(client.with_timeout(self.limit_timeout(client.timeout())))
    }

    /// Fails after the API timeout or at the request's deadline, with an error that names the store's current failure.
    pub async fn run_with_timeout<T, E: Into<HostError>>(
        &self,
        operation: impl Future<Output = Result<T, E>>,
    ) -> HostResult<T> {
        let timeout = self.limit_timeout(self.config.api_timeout);
        let result = tokio::time::timeout(timeout, operation).await.map_err(|_| {
            let cause = self.engine.get_store_error().map_or(String::new(), |error| format!(": {error}"));
            let (name, timeout) = (&self.name, humantime::format_duration(timeout));
            let message =
                format!("host {name} did not finish the request within {timeout}, and it may still take effect");
            HostError::new(ErrorKind::Timeout, message + &cause)
        });
        result?.map_err(Into::into)
    }

    /// Like [`Self::run_with_timeout`] for an operation without effects, but returns early while the store fails.
    pub async fn run_query<T, E: Into<HostError>>(&self, query: impl Future<Output = Result<T, E>>) -> HostResult<T> {
        let wait_for_store_error = async {
            loop {
                tokio::time::sleep(QUERY_CHECK_INTERVAL).await;
                if let Some(error) = self.engine.get_store_error() {
                    return HostError::new(ErrorKind::Timeout, format!("host {} cannot answer: {error}", self.name));
                }
            }
        };
        tokio::select! {
            result = self.run_with_timeout(query) => result,
            error = wait_for_store_error => Err(error),
        }
    }
}
