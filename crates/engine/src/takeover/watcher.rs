//! Detects dead hosts. Each host watches the logs whose ids follow its own, and probes their hosts.
//!
//! A host that answers is never taken over here, whatever its heartbeats do. See `journal/failure-detection.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use super::peers::{BindingError, Peer, PeerBinding};
use super::retention::run_retention;
use super::sweep::run_sweeps;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::StoredDescriptor;

/// Passive logs, and this process's former ones, are watched on top of these.
const WATCHED_LOG_COUNT: usize = 3;
const CHECKS_PER_SILENCE_TIMEOUT: u32 = 4;
/// The list of logs is read again after this many checks, or as soon as an unknown host sends a request.
const CHECKS_PER_LISTING: u32 = 8;
/// A recoverer has this many failure timeouts to clean up a log before the log's watchers do.
const CLEAN_UP_TIMEOUT_COUNT: u32 = 3;

/// What this host knows about others without a probe.
#[derive(Default)]
pub(super) struct KnownHosts {
    /// A host whose store requests fail must still answer the requests that have these.
    verified_bindings: Mutex<BTreeSet<(LogId, LogId)>>,
    has_new_sender: Notify,
    /// See [`Recoverer::register_predecessor`].
    predecessor_log_id: Mutex<Weak<LogId>>,
}

#[derive(Default)]
struct WatchedLog {
    /// The log is not `Active`, or its host cannot read this bucket's descriptors, so that host watches nobody.
    is_passive: AtomicBool,
    /// Since the last listing, its heartbeat was overdue and its host answered no probe.
    is_suspected: AtomicBool,
    last_answer: Mutex<Option<Answer>>,
}

#[derive(Clone, Copy)]
struct Answer {
    /// The log that this host had then. The first probe from another takes longer, because its receiver verifies it.
    own_log_id: LogId,
    later_probe_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Liveness {
    Answering,
    /// The host has stopped answering.
    Silent,
    /// The host has never answered this host's newest log. It may be behind a firewall.
    Unknown,
}

impl Recoverer {
    /// Checks a request from another host.
    pub async fn verify_binding(&self, binding: PeerBinding) -> Result<(), BindingError> {
        let (hosts, key) = (&self.recoveries.known_hosts, (binding.sender_log_id, binding.receiver_log_id));
        if !hosts.verified_bindings.lock().contains(&key) {
            binding.verify(&self.logs, &self.descriptors).await?;
            hosts.verified_bindings.lock().insert(key);
            hosts.has_new_sender.notify_one();
        }
        Ok(())
    }

    /// The host of `log_id`, which no probe reaches from its own successor, counts as alive until the result is dropped.
    pub fn register_predecessor(&self, log_id: LogId) -> Arc<LogId> {
        let registration = Arc::new(log_id);
        *self.recoveries.known_hosts.predecessor_log_id.lock() = Arc::downgrade(&registration);
        registration
    }

    pub fn get_live_predecessor(&self) -> Option<LogId> {
        self.recoveries.known_hosts.predecessor_log_id.lock().upgrade().as_deref().copied()
    }
}

pub(crate) async fn run_watcher(recoverer: Arc<Recoverer>) {
    if recoverer.config.gc.is_enabled {
        recoverer.supervisor.spawn_service("log sweeps", run_sweeps(recoverer.clone()));
        recoverer.supervisor.spawn_service("log retention", run_retention(recoverer.clone()));
    }
    let listing_interval = recoverer.config.get_silence_timeout() / CHECKS_PER_SILENCE_TIMEOUT * CHECKS_PER_LISTING;
    let mut watched: BTreeMap<LogId, (Arc<WatchedLog>, DropGuard)> = BTreeMap::new();
    let mut watch_all_until = Instant::now();
    loop {
        let own_id = recoverer.logs.wait_for_active().await.id;
        let mut log_ids = recoverer.descriptors.list_logs(Class::Heartbeat).await;
        log_ids.retain(|log_id| *log_id != own_id);
        log_ids.sort_by_key(|log_id| u128::from(*log_id).wrapping_sub(own_id.into()));
        // This process answers the probes for a log that it has abandoned, so no other host takes that over.
        let former_ids = Vec::from_iter(log_ids.extract_if(.., |log_id| recoverer.logs.contains(*log_id)));
        // The watchers of any other log may have failed together with a suspected host.
        if watched.values().any(|(log, _)| log.is_suspected.swap(false, Relaxed)) {
            watch_all_until = Instant::now() + recoverer.config.failure_timeout;
        }
        if Instant::now() >= watch_all_until {
            let passive_count = watched.values().filter(|(log, _)| log.is_passive.load(Relaxed)).count();
            log_ids.truncate(WATCHED_LOG_COUNT + passive_count);
        }
        log_ids.extend(former_ids);
        for log_id in watched.keys().filter(|log_id| !log_ids.contains(log_id)) {
            // Its recoverer may have kept the slots for a head that it could not read.
            recoverer.start_clean_up(*log_id);
        }
        let continue_watch =
            |log_id| (log_id, watched.remove(&log_id).unwrap_or_else(|| start_watch(&recoverer, log_id)));
        watched = log_ids.into_iter().map(continue_watch).collect();
        _ = timeout(listing_interval, recoverer.recoveries.known_hosts.has_new_sender.notified()).await;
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
        let is_watching = |stored: &StoredDescriptor| {
            stored.descriptor.state == LogState::Active && !recoverer.gate.is_excluded(stored.descriptor.features)
        };
        log.is_passive.store(!result.as_ref().is_ok_and(is_watching), Relaxed);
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
    let timeout = match stored.descriptor.state {
        LogState::Active => {
            let timeout = match start_probe(recoverer, log, stored) {
                Liveness::Answering => return,
                Liveness::Silent => config.get_silence_timeout(),
                Liveness::Unknown => config.failure_timeout,
            };
            log.is_suspected.fetch_or(started_at >= stored.observed_at + config.get_silence_timeout(), Relaxed);
            timeout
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
            tracing::warn!(log = %log_id, host, ?timeout, "taking over a host without heartbeats that answers no probe");
        }
        let observed = Some(stored.clone());
        recoverer.register_takeover(TakeoverRequest { observed, ..TakeoverRequest::new(log_id, Goal::Recover) }, false);
    }
}

/// Probes the host of `stored` in the background, and returns what the earlier probes have shown.
fn start_probe(recoverer: &Arc<Recoverer>, log: &Arc<WatchedLog>, stored: &StoredDescriptor) -> Liveness {
    let peer = Peer::bind(&recoverer.logs, &stored.descriptor.api_url, stored.log_id);
    let Some(peer) = peer.filter(|_| !recoverer.logs.contains(stored.log_id)) else { return Liveness::Unknown };
    let answer = Answer { own_log_id: peer.binding.sender_log_id, later_probe_count: 0 };
    // The predecessor may have opened another log since the hand-over began.
    let is_predecessor = |id| id == stored.log_id || stored.descriptor.host_name == recoverer.config.host_name;
    if recoverer.get_live_predecessor().is_some_and(is_predecessor) {
        *log.last_answer.lock() = Some(answer);
        return Liveness::Answering;
    }
    let liveness = match log.last_answer.lock().as_mut().filter(|last| last.own_log_id == answer.own_log_id) {
        None => Liveness::Unknown,
        Some(last) if last.later_probe_count >= CHECKS_PER_SILENCE_TIMEOUT => Liveness::Silent,
        Some(last) => {
            last.later_probe_count += 1;
            Liveness::Answering
        }
    };
    let (peers, log) = (recoverer.peers.clone(), log.clone());
    recoverer.supervisor.spawn_task("peer probe", async move {
        if peers.probe_host(&peer).await {
            *log.last_answer.lock() = Some(answer);
        }
    });
    liveness
}
