//! Detects dead hosts. Each host probes the hosts of its neighboring logs, and reads the descriptors of those that do not answer.
//!
//! A host that answers is never taken over here, whatever its heartbeats do. See `journal/failure-detection.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use super::neighbors::choose_neighbors;
use super::peers::{BindingError, Peer, PeerBinding};
use super::retention::run_retention;
use super::sweep::run_sweeps;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::StoredDescriptor;
use crate::log::Log;

const CHECKS_PER_INACTIVITY_TIMEOUT: u32 = 4;
/// The list of logs is read again after this many checks, or as soon as an unknown host sends a request.
const CHECKS_PER_LISTING: u32 = 8;
/// While the hosts answer, their descriptors and the list of logs are read only after this many checks.
const CHECKS_PER_IDLE_READ: u32 = 120;
/// A check waits for the probe's answer for its interval divided by this, and then reads the descriptor.
const PROMPT_ANSWER_DIVISOR: u32 = 4;
/// A recoverer has this many failure timeouts to clean up a log before the log's watchers do.
const CLEAN_UP_TIMEOUT_COUNT: u32 = 3;

/// What this host knows about others without a probe.
#[derive(Default)]
pub(super) struct KnownHosts {
    /// A host whose store requests fail must still answer the requests that have these.
    verified_bindings: Mutex<BTreeSet<(LogId, LogId)>>,
    /// The senders of the bindings that were verified since the watcher last took them.
    new_sender_ids: Mutex<BTreeSet<LogId>>,
    has_new_sender: Notify,
    /// See [`Recoverer::register_predecessor`].
    predecessor_log_id: Mutex<Weak<LogId>>,
}

type Watches = BTreeMap<LogId, (Arc<WatchedLog>, DropGuard)>;

#[derive(Default)]
struct WatchedLog {
    /// The log is not `Active`, or its host cannot read this bucket's descriptors, so that host watches nobody.
    is_passive: AtomicBool,
    /// After an answer or a change of the descriptor, this many checks read nothing. So the nearest live watcher
    /// normally claims a takeover alone.
    distance: AtomicUsize,
    /// The descriptor has not been read for lack of an answer since the last prompt one.
    is_idle: AtomicBool,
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
    pub async fn verify_binding(self: &Arc<Self>, binding: PeerBinding) -> Result<(), BindingError> {
        let (hosts, key) = (&self.recoveries.known_hosts, (binding.sender_log_id, binding.receiver_log_id));
        if !hosts.verified_bindings.lock().contains(&key) {
            let descriptor = binding.verify(&self.logs, &self.descriptors).await?;
            if hosts.verified_bindings.lock().insert(key) {
                self.start_witness(binding, &descriptor);
            }
            hosts.new_sender_ids.lock().insert(binding.sender_log_id);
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
    let mut watched = Watches::new();
    loop {
        let own_log = recoverer.logs.wait_for_active().await;
        let mut log_ids = recoverer.descriptors.list_logs(Class::Heartbeat).await;
        log_ids.retain(|log_id| *log_id != own_log.id);
        // This process answers the probes for a log that it has abandoned, so no other host takes that over.
        let former_ids = Vec::from_iter(log_ids.extract_if(.., |log_id| recoverer.logs.contains(*log_id)));
        let is_passive = |log_id| watched.get(&log_id).is_some_and(|(log, _)| log.is_passive.load(Relaxed));
        let mut distances = choose_neighbors(own_log.id, &log_ids, is_passive);
        distances.extend(former_ids.into_iter().map(|log_id| (log_id, 0)));
        for log_id in watched.keys().filter(|log_id| !distances.contains_key(log_id)) {
            // Its recoverer may have kept the slots for a head that it could not read.
            recoverer.start_clean_up(*log_id);
        }
        let continue_watch = |(log_id, distance)| {
            let (log, guard) = watched.remove(&log_id).unwrap_or_else(|| start_watch(&recoverer, log_id));
            log.distance.store(distance, Relaxed);
            (log_id, (log, guard))
        };
        watched = distances.into_iter().map(continue_watch).collect();
        let wait = wait_for_change(&recoverer, &own_log, &watched, &log_ids);
        _ = timeout(get_check_interval(&recoverer) * CHECKS_PER_IDLE_READ, wait).await;
    }
}

fn get_check_interval(recoverer: &Recoverer) -> Duration {
    recoverer.config.get_inactivity_timeout() / CHECKS_PER_INACTIVITY_TIMEOUT
}

/// Returns once the list of logs may differ from `listed_ids`, which is sorted.
async fn wait_for_change(recoverer: &Recoverer, own_log: &Log, watched: &Watches, listed_ids: &[LogId]) {
    let hosts = &recoverer.recoveries.known_hosts;
    let wait_for_unlisted_sender = async {
        while std::mem::take(&mut *hosts.new_sender_ids.lock()).iter().all(|id| listed_ids.binary_search(id).is_ok()) {
            hosts.has_new_sender.notified().await;
        }
    };
    let wait_for_inactivity = async {
        loop {
            sleep(get_check_interval(recoverer) * CHECKS_PER_LISTING).await;
            // Without an answering neighbor, nothing shows that a new host's probe would arrive.
            let is_idle = !watched.is_empty() && watched.values().all(|(log, _)| log.is_idle.load(Relaxed));
            if !is_idle || own_log.is_sealed() {
                break;
            }
        }
    };
    select(pin!(wait_for_unlisted_sender), pin!(wait_for_inactivity)).await;
}

/// Checks the log periodically until the guard is dropped.
fn start_watch(recoverer: &Arc<Recoverer>, log_id: LogId) -> (Arc<WatchedLog>, DropGuard) {
    let (log, cancellation) = (Arc::new(WatchedLog::default()), CancellationToken::new());
    let watch = cancellation.clone().run_until_cancelled_owned(watch_log(recoverer.clone(), log_id, log.clone()));
    recoverer.supervisor.spawn_task("log watch", async { _ = watch.await });
    (log, cancellation.drop_guard())
}

async fn watch_log(recoverer: Arc<Recoverer>, log_id: LogId, log: Arc<WatchedLog>) {
    let check_interval = get_check_interval(&recoverer);
    let mut checks = interval(check_interval);
    // Probes are counted instead of timed, so a pause of this host does not count against the other.
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut observed: Option<StoredDescriptor> = None;
    let mut remaining_skip_count = 0;
    for check_number in (0..CHECKS_PER_IDLE_READ).cycle() {
        checks.tick().await;
        let (sender, answer) = oneshot::channel();
        let active = observed.as_ref().filter(|stored| stored.descriptor.state == LogState::Active);
        let liveness = active.map(|stored| start_probe(&recoverer, &log, stored, sender));
        let is_answered =
            liveness.is_some() && timeout(check_interval / PROMPT_ANSWER_DIVISOR, answer).await == Ok(Ok(()));
        let is_idle = is_answered && !log.is_passive.load(Relaxed);
        remaining_skip_count = if is_idle { log.distance.load(Relaxed) + 1 } else { remaining_skip_count };
        log.is_idle.fetch_or(is_idle, Relaxed);
        if remaining_skip_count > 0 && check_number > 0 {
            remaining_skip_count -= 1;
            continue;
        }
        log.is_idle.store(is_idle, Relaxed);
        remaining_skip_count = remaining_skip_count.saturating_sub(1);
        let started_at = recoverer.environment.get_boot_time();
        let previous_etag = observed.as_ref().map(|stored| stored.etag.clone());
        let result = match observed.take() {
            Some(previous) => recoverer.descriptors.refresh_descriptor(Class::Heartbeat, previous).await,
            None => {
                // The first probe needs the descriptor's URL, and announces this host.
                checks.reset_immediately();
                recoverer.descriptors.read_descriptor(Class::Heartbeat, log_id).await
            }
        };
        let is_watching = |stored: &StoredDescriptor| {
            stored.descriptor.state == LogState::Active && !recoverer.gate.is_excluded(stored.descriptor.features)
        };
        log.is_passive.store(!result.as_ref().is_ok_and(is_watching), Relaxed);
        match result {
            Ok(stored) => {
                let liveness = if is_answered { Liveness::Answering } else { liveness.unwrap_or(Liveness::Unknown) };
                if previous_etag.is_some_and(|etag| etag != stored.etag) {
                    remaining_skip_count = log.distance.load(Relaxed);
                }
                check_log(&recoverer, observed.insert(stored), liveness, started_at);
            }
            Err(error) => {
                tracing::error!(log = %log_id, %error, "cannot watch log");
                sleep(recoverer.config.failure_timeout).await;
            }
        }
    }
}

/// Recovers or cleans up the log if its descriptor was unchanged while this host could reach the store. The read of
/// `stored` began at `started_at`.
fn check_log(recoverer: &Arc<Recoverer>, stored: &StoredDescriptor, liveness: Liveness, started_at: Duration) {
    let (config, log_id) = (&recoverer.config, stored.log_id);
    let timeout = match stored.descriptor.state {
        LogState::Active => match liveness {
            Liveness::Answering => return,
            Liveness::Silent => config.get_inactivity_timeout(),
            Liveness::Unknown => config.failure_timeout,
        },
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

/// Probes the host of `stored` in the background, and returns what the earlier probes have shown. `answered` is
/// notified of the answer.
fn start_probe(
    recoverer: &Arc<Recoverer>,
    log: &Arc<WatchedLog>,
    stored: &StoredDescriptor,
    answered: oneshot::Sender<()>,
) -> Liveness {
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
        Some(last) if last.later_probe_count >= CHECKS_PER_INACTIVITY_TIMEOUT => Liveness::Silent,
        Some(last) => {
            last.later_probe_count += 1;
            Liveness::Answering
        }
    };
    let (peers, log) = (recoverer.peers.clone(), log.clone());
    recoverer.supervisor.spawn_task("peer probe", async move {
        if peers.probe_host(&peer).await {
            *log.last_answer.lock() = Some(answer);
            _ = answered.send(());
        }
    });
    liveness
}
