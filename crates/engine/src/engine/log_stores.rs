//! The host's own log stores at start-up, at shutdown and in the metrics.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_format::LOG_STORE_COUNT;
use wakedisk_store::{Class, Method, RequestCounters, WriteOutcome};

use super::Engine;
use crate::bucket::LogStore;
use crate::error::{EngineError, Result};
use crate::metrics::Metric;

/// No step of start-up or shutdown waits longer than this for a silent log store, since the host works without them.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// For the whole probe of a log store that has answered within `STEP_TIMEOUT`.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// By position among the `--log-store` options.
const STORE_LABELS: [&str; LOG_STORE_COUNT] = ["0", "1", "2"];

/// Fails for a store that is misconfigured or incompatible. One that is unavailable is probed before its first use.
pub(super) async fn probe_log_stores(log_stores: &[Arc<LogStore>]) -> Result<()> {
    let check_store = async |log_store: &Arc<LogStore>| {
        let wait_for_inactivity = async {
            // Any response will do, and no log has this id.
            let read = log_store.read_marker(Class::Control, 0.into(), 0);
            if timeout(STEP_TIMEOUT, read).await.is_ok() {
                sleep(PROBE_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = log_store.probe_once() => Some(result),
            () = wait_for_inactivity => None,
        }
    };
    let (results, alias_result) =
        futures::join!(join_all(log_stores.iter().map(check_store)), refuse_aliases(log_stores));
    for (log_store, result) in log_stores.iter().zip(results) {
        let address = &log_store.address;
        match result {
            Some(Ok(())) => {}
            Some(Err(error)) if !error.is_outage() => {
                return Err(EngineError::Store(format!("log store {address}: {error}")));
            }
            _ => tracing::warn!(log_store = %address, "a log store is unavailable, and is not used until it works"),
        }
    }
    alias_result
}

/// Fails if two addresses reach one bucket: only one of them can create a key. That takes fewer round trips than a
/// probe. An alias that this misses never joins a lane group, for the same reason.
async fn refuse_aliases(log_stores: &[Arc<LogStore>]) -> Result<()> {
    let [first, _, ..] = log_stores else { return Ok(()) };
    let probe_id: u128 = first.environment.generate_id();
    let keys = &[format!("probes/{probe_id:032x}/0")];
    let create_key = async |log_store: &Arc<LogStore>| {
        let body = vec![Bytes::from(log_store.address.to_string())];
        let outcome = timeout(STEP_TIMEOUT, log_store.store.create(Class::Control.into(), &keys[0], body)).await;
        outcome.ok().map(|outcome| (log_store.clone(), outcome))
    };
    let answers = Vec::from_iter(join_all(log_stores.iter().map(create_key)).await.into_iter().flatten());
    let deletions = answers.iter().map(|(log_store, _)| log_store.store.delete(Class::Control.into(), keys));
    _ = timeout(STEP_TIMEOUT, join_all(deletions)).await;
    answers.iter().try_for_each(|(log_store, outcome)| match outcome {
        WriteOutcome::Conflict(other) => Err(EngineError::Store(format!(
            "log stores {} and {} are one bucket, so one failure could destroy both copies of a flush",
            String::from_utf8_lossy(&other.bytes),
            log_store.address
        ))),
        _ => Ok(()),
    })
}

impl Engine {
    /// Also waits briefly for the log's first group, so that the first flushes are fast.
    pub(super) async fn wait_for_log(&self) {
        let log = self.logs.wait_for_active().await;
        // After a crash, the group opens while this process takes over the previous one's log.
        if self.config.has_waiting_guests() {
            return;
        }
        _ = timeout(
            STEP_TIMEOUT,
            log.wait_for_groups(!self.own_log_stores.is_empty() || !self.config.log_servers.is_empty()),
        )
        .await;
    }

    /// Lets the host retire its log even if the log stores or log servers are down.
    pub(super) async fn close_fast_tier(&self) {
        let log = self.logs.wait_for_active().await;
        // Without records, this waits only for the main bucket, which the log's retirement needs anyway.
        while timeout(STEP_TIMEOUT, log.close_fast_tier()).await.is_err() && !log.has_uncheckpointed_records() {}
    }

    pub(super) fn get_log_store_metrics(&self) -> Vec<Metric> {
        type Selector = fn(&RequestCounters) -> &AtomicU64;
        let families: [(_, _, Selector); 3] = [
            ("log_store_requests", "Requests sent to a log store", |counters| &counters.request_count),
            ("log_store_request_bytes", "Bytes sent to a log store or asked of it", |counters| &counters.byte_count),
            ("log_store_failed_requests", "Failed requests to a log store", |counters| &counters.error_count),
        ];
        let usable_stores = self.logs.get_newest().map(|log| log.list_working_members()).unwrap_or_default();
        let mut metrics = Vec::new();
        for (index, label) in (0..self.own_log_stores.len()).zip(STORE_LABELS) {
            let is_usable = usable_stores.contains(&index);
            let metric = Metric::from_gauge("log_store_usable", "Whether a log store works", is_usable.into());
            metrics.push(Metric { labels: vec![("log_store", label)], ..metric });
        }
        for (name, help, select_counter) in families {
            for (log_store, label) in self.own_log_stores.iter().zip(STORE_LABELS) {
                for method in Method::ALL {
                    let read_counter =
                        |class| select_counter(log_store.store.get_counters(class, method)).load(Relaxed);
                    let metric = Metric::from_count(name, help, Class::ALL.into_iter().map(read_counter).sum());
                    metrics.push(Metric { labels: vec![("log_store", label), ("method", method.as_str())], ..metric });
                }
            }
        }
        metrics
    }
}
