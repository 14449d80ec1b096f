//! Detects dead hosts. Each host watches the logs whose ids follow its own, and probes their hosts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{LogId, LogState};
use wakedisk_store::{Class, ETag};

use super::sweep::run_sweeps;
use super::unused_log::UnusedLogCheck;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::StoredDescriptor;

/// Passive logs are watched on top of these.
const WATCHED_LOG_COUNT: usize = 3;
const CHECKS_PER_SILENCE_TIMEOUT: u32 = 4;
/// The list of logs is read again after this many checks, or as soon as an unknown host sends a request.
const CHECKS_PER_LISTING: u32 = 8;
/// A host that still reaches the store is probably throttled, and is taken over only after this many failure timeouts.
const THROTTLED_TIMEOUT_COUNT: u32 = 6;
/// A recoverer has this many failure timeouts to clean up a log before the log's watchers do.
const CLEAN_UP_TIMEOUT_COUNT: u32 = 3;

#[derive(Default)]
struct WatchedLog {
    /// The log is not `Active`, or its host cannot read this release's format, so that host watches nobody for us.
    is_passive: AtomicBool,
    /// Since the last listing, its heartbeat was overdue and its host answered no probe.
    is_suspected: AtomicBool,
    /// The probes sent since the last answer. `None` until the first: a host that never answered may be behind a firewall.
    unanswered_probe_count: Mutex<Option<u32>>,
    /// The boot time at which the host last showed that it reaches the store, although its heartbeat was overdue.
    store_reached_at: Mutex<Duration>,
    write_probe: Mutex<Option<WriteProbe>>,
    unused_log_check: UnusedLogCheck,
}

/// Waits until the store accepts writes of a descriptor whose version `etag` is overdue. Dropping it ends the wait.
struct WriteProbe {
    etag: ETag,
    /// The boot time at which the wait ended.
    writable_at: Arc<OnceLock<Duration>>,
    _guard: DropGuard,
}

impl WriteProbe {
    fn start(recoverer: &Arc<Recoverer>, stored: &StoredDescriptor) -> Self {
        let (writable_at, cancellation) = (Arc::new(OnceLock::new()), CancellationToken::new());
        let (prober, current, result) = (recoverer.clone(), stored.clone(), writable_at.clone());
        let probe = cancellation.clone().run_until_cancelled_owned(async move {
            prober.descriptors.wait_until_writable(current).await;
            _ = result.set(prober.environment.get_boot_time());
        });
        recoverer.supervisor.spawn_task("write probe", async { _ = probe.await });
        Self { etag: stored.etag.clone(), writable_at, _guard: cancellation.drop_guard() }
    }
}

pub(crate) async fn run_watcher(recoverer: Arc<Recoverer>) {
    if recoverer.config.gc.is_enabled {
        recoverer.supervisor.spawn_service("log sweeps", run_sweeps(recoverer.clone()));
    }
    let listing_interval = recoverer.config.get_silence_timeout() / CHECKS_PER_SILENCE_TIMEOUT * CHECKS_PER_LISTING;
    let mut watched: BTreeMap<LogId, (Arc<WatchedLog>, DropGuard)> = BTreeMap::new();
    let mut watch_all_until = Instant::now();
    loop {
        let own_id = recoverer.logs.wait_for_active().await.id;
        let mut log_ids = recoverer.descriptors.list_logs(Class::Heartbeat).await;
        log_ids.retain(|log_id| *log_id != own_id);
        log_ids.sort_by_key(|log_id| u128::from(*log_id).wrapping_sub(own_id.into()));
        // The watchers of any other log may have failed together with a suspected host.
        if watched.values().any(|(log, _)| log.is_suspected.swap(false, Relaxed)) {
            watch_all_until = Instant::now() + recoverer.config.failure_timeout;
        }
        if Instant::now() >= watch_all_until {
            let passive_count = watched.values().filter(|(log, _)| log.is_passive.load(Relaxed)).count();
            log_ids.truncate(WATCHED_LOG_COUNT + passive_count);
        }
        for log_id in watched.keys().filter(|log_id| !log_ids.contains(log_id)) {
            // Its recoverer may be no witness of the log, or run an older release that keeps the slots if it cannot read
            // the head of a disk that has moved on.
            recoverer.start_clean_up(*log_id);
        }
        let continue_watch =
            |log_id| (log_id, watched.remove(&log_id).unwrap_or_else(|| start_watch(&recoverer, log_id)));
        watched = log_ids.into_iter().map(continue_watch).collect();
        _ = timeout(listing_interval, recoverer.recoveries.witnessed_logs.has_new_sender.notified()).await;
    }
}

/// Checks the log periodically until the guard is dropped.
fn start_watch(recoverer: &Arc<Recoverer>, log_id: LogId) -> (Arc<WatchedLog>, DropGuard) {
    let (log, cancellation) = (Arc::new(WatchedLog::default()), CancellationToken::new());
    let watch = cancellation.clone().run_until_cancelled_owned(watch_log(recoverer.clone(), log_id, log.clone()));
    recoverer.supervisor.spawn_task("log watch", async { _ = watch.await });
    (log, cancellation.drop_guard())
}

async fn watch_log(recoverer: Arc<Recoverer>, log_id: LogId, log: Arc<WatchedLog>) {
    let mut checks = interval(recoverer.config.get_silence_timeout() / CHECKS_PER_SILENCE_TIMEOUT);
    // Probes are counted instead of timed, so a pause of this host does not count against the other.
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut observed = None;
    loop {
        checks.tick().await;
        let started_at = recoverer.environment.get_boot_time();
        let result = match observed.take() {
            Some(previous) => recoverer.descriptors.refresh_descriptor(Class::Heartbeat, previous).await,
            None => recoverer.descriptors.read_descriptor(Class::Heartbeat, log_id).await,
        };
        log.is_passive.store(!result.as_ref().is_ok_and(|stored| stored.descriptor.state == LogState::Active), Relaxed);
        match result {
            Ok(stored) => check_log(&recoverer, &log, observed.insert(stored), started_at),
            Err(error) => {
                tracing::error!(log = %log_id, %error, "cannot watch log");
                tokio::time::sleep(recoverer.config.failure_timeout).await;
            }
        }
    }
}

/// Recovers or cleans up the log if its descriptor was unchanged while this host could reach the store. The read of
/// `stored` began at `started_at`.
fn check_log(recoverer: &Arc<Recoverer>, log: &Arc<WatchedLog>, stored: &StoredDescriptor, started_at: Duration) {
    let (config, log_id) = (&recoverer.config, stored.log_id);
    let is_silent =
        *log.unanswered_probe_count.lock() >= Some(CHECKS_PER_SILENCE_TIMEOUT) && recoverer.is_bound_to(log_id);
    log.write_probe.lock().take_if(|probe| probe.etag != stored.etag);
    let timeout = match stored.descriptor.state {
        LogState::Active => {
            let is_overdue = started_at >= stored.observed_at + config.get_silence_timeout();
            if is_overdue && log.unanswered_probe_count.lock().is_none_or(|count| count >= CHECKS_PER_SILENCE_TIMEOUT) {
                log.is_suspected.store(true, Relaxed);
            }
            start_probe(recoverer, log, stored, is_overdue);
            let reachable_time = log.store_reached_at.lock().saturating_sub(stored.observed_at);
            let max_timeout = config.failure_timeout * THROTTLED_TIMEOUT_COUNT;
            if is_silent {
                config.get_silence_timeout()
            } else if reachable_time + config.failure_timeout < max_timeout {
                reachable_time + config.failure_timeout
            } else {
                // If the store refuses every host's writes of the descriptor, a claim would race with the first heartbeat
                // after the outage. So the last failure timeout starts only once this host could write it.
                let mut probe = log.write_probe.lock();
                let probe = probe.get_or_insert_with(|| WriteProbe::start(recoverer, stored));
                let Some(writable_at) = probe.writable_at.get() else { return };
                max_timeout.max(writable_at.saturating_sub(stored.observed_at) + config.failure_timeout)
            }
        }
        LogState::Sealing => config.failure_timeout,
        LogState::Recovered(_) => config.failure_timeout * CLEAN_UP_TIMEOUT_COUNT,
    };
    let Some(healthy_since) = recoverer.logs.get_newest().and_then(|log| log.get_healthy_since()) else { return };
    if started_at < stored.observed_at.max(healthy_since) + timeout {
    } else if stored.is_recovered() {
        recoverer.start_clean_up(log_id);
    } else {
        let (host, state) = (&stored.descriptor.host_name, &stored.descriptor.state);
        if *state == LogState::Active {
            tracing::warn!(log = %log_id, host, ?timeout, is_silent, "a host's heartbeat is unchanged, so it is taken over");
        }
        let observed = Some(stored.clone());
        let request = TakeoverRequest { observed, ..TakeoverRequest::new(log_id, Goal::Recover) };
        log.unused_log_check.record_takeover(recoverer, recoverer.register_takeover(request, false));
    }
}

fn start_probe(recoverer: &Arc<Recoverer>, log: &Arc<WatchedLog>, stored: &StoredDescriptor, is_overdue: bool) {
    log.unanswered_probe_count.lock().iter_mut().for_each(|count| *count = count.saturating_add(1));
    let (prober, log, log_id, api_url) =
        (recoverer.clone(), log.clone(), stored.log_id, stored.descriptor.api_url.clone());
    recoverer.supervisor.spawn_task("peer probe", async move {
        let Some(peer) = prober.probe_host(log_id, &api_url).await else { return };
        *log.unanswered_probe_count.lock() = Some(0);
        if is_overdue && prober.peers.probe_store(&peer).await {
            *log.store_reached_at.lock() = prober.environment.get_boot_time();
        }
    });
}
