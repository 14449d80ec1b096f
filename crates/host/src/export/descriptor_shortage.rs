//! Repeats the steps of a graceful stop that find no free file descriptor.
//!
//! Guests and store connections together can use all of `RLIMIT_NOFILE`. The latter are closed after an idle timeout.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Several times the idle timeout of store connections. The guests of the other disks wait for the stop meanwhile.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `operation` for up to [`SHORTAGE_TIMEOUT`] while it fails with `EMFILE` or `ENFILE`.
pub async fn retry_during_shortage<T, F: Future<Output = anyhow::Result<T>>>(
    description: &str,
    operation: impl Fn() -> F,
) -> anyhow::Result<T> {
    let mut deadline = None;
    loop {
        let error = match operation().await {
            Err(error) if is_descriptor_shortage(&error) => error,
            result => return result,
        };
        let deadline = *deadline.get_or_insert_with(|| {
            tracing::warn!(error = format!("{error:#}"), "waiting for a free file descriptor to {description}");
            Instant::now() + SHORTAGE_TIMEOUT
        });
        if Instant::now() >= deadline {
            return Err(error);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn is_descriptor_shortage(error: &anyhow::Error) -> bool {
    let error_number = error.downcast_ref().and_then(io::Error::raw_os_error);
    matches!(error_number, Some(libc::EMFILE | libc::ENFILE))
}

#[tokio::test(start_paused = true)]
async fn repeats_only_a_descriptor_shortage_until_the_timeout() {
    use anyhow::Context;
    for (error_number, expected_duration) in
        [(libc::EMFILE, SHORTAGE_TIMEOUT), (libc::ENFILE, SHORTAGE_TIMEOUT), (libc::ENOSPC, Duration::ZERO)]
    {
        let return_error =
            || async move { Err::<(), _>(io::Error::from_raw_os_error(error_number)).context("cannot open a file") };
        let start = Instant::now();
        retry_during_shortage("open a file", return_error).await.unwrap_err();
        assert_eq!(start.elapsed(), expected_duration, "error_number={error_number}");
    }
}
