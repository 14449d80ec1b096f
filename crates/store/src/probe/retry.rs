//! The probe's retries, which are bounded, unlike those of [`crate::Store`].

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::ProbeError;
use crate::StoreError;

pub(super) const TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_ATTEMPT_COUNT: u32 = 12;
/// No attempt starts later than this after the first.
const RETRY_PERIOD: Duration = Duration::from_secs(25);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) fn is_outage(error: &StoreError) -> bool {
    error.is_transient() && !matches!(error, StoreError::Rejected(_))
}

/// Sends a request at most `REQUEST_ATTEMPT_COUNT` times, and returns the store's definite answer.
pub(super) async fn send_with_retries<T, F: Future<Output = Result<T, StoreError>>>(
    check: &'static str,
    create_request: impl Fn() -> F,
) -> Result<Result<T, StoreError>, ProbeError> {
    let (mut attempt, started_at) = (1, Instant::now());
    loop {
        let result = timeout(TIMEOUT, create_request())
            .await
            .unwrap_or_else(|_| Err(StoreError::Unavailable(format!("no response within {TIMEOUT:?}"))));
        match result {
            Err(error)
                if is_outage(&error) && attempt < REQUEST_ATTEMPT_COUNT && started_at.elapsed() < RETRY_PERIOD => {}
            Err(error) if error.is_transient() => return Err(ProbeError::Request { check, error }),
            result => return Ok(result),
        }
        // MinIO closes each connection on which it has refused a PUT, so a first failure is usual after a race.
        if attempt > 1 {
            sleep(RETRY_DELAY).await;
        }
        attempt += 1;
    }
}
