//! The log servers that this host may use: which of them work, and how fast they answer.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_log_protocol::{LogServerClient, LogServerError, LogServerResult, ServerStatus};

use super::selection::Candidate;
use super::space::{compute_capacity_share, subtract_segment_reserve};

const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A rolling restart continues soon after a server has returned, so its return must be noticed quickly.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// No new member is chosen whose status has been awaited for this long. It has probably failed with the previous member,
/// and the attempt would delay the next group by a timeout.
const MAX_CANDIDATE_SILENCE: Duration = Duration::from_millis(100);
const LATENCY_SAMPLE_COUNT: usize = 8;
const MIN_QUARANTINE: Duration = Duration::from_secs(1);
/// A server's failures are forgotten once it has worked for this long after its quarantine.
const MAX_QUARANTINE: Duration = Duration::from_secs(60);
/// A server that has used more of its capacity joins no new group.
const MAX_USED_FRACTION: f64 = 0.9;
/// A log takes up to this many times its size target.
const SPACE_PER_SIZE_TARGET: u64 = 3;
const WARNING_DURATION: Duration = Duration::from_secs(60);

/// What a host knows about one of its log servers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogServerInfo {
    pub url: String,
    /// `None` until the server has answered.
    pub zone: Option<String>,
    /// It gets this host's flushes.
    pub is_member: bool,
    /// Why the server cannot join a group.
    pub error: Option<String>,
    /// Says which of its limits has been too small for this host's load within the last minute.
    pub warning: Option<String>,
    pub failure_count: u64,
}

/// The space that a log may take on its servers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SpaceLimit {
    pub byte_count: u64,
    /// The setting of the servers from which it follows.
    flag: &'static str,
    server_index: usize,
}

impl SpaceLimit {
    /// Returns the space that the batches of one checkpoint interval should take.
    pub fn get_size_target(self) -> u64 {
        (self.byte_count / SPACE_PER_SIZE_TARGET).max(1)
    }
}

pub(crate) struct Server {
    pub url: String,
    pub client: Arc<dyn LogServerClient>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    /// The latest answer. `None` before the first one, and from a failure until the next one.
    status: Option<LogServerResult<ServerStatus>>,
    zone: Option<String>,
    max_log_bytes: Option<u64>,
    failure_count: u64,
    quarantine: Option<Quarantine>,
    /// With the time at which it ends.
    warning: Option<(Instant, String)>,
    /// Those of the latest successful requests for the status, oldest first.
    latencies: [Duration; LATENCY_SAMPLE_COUNT],
    /// When the request for the status that is in flight was sent.
    requested_at: Option<Instant>,
}

/// Keeps a server that fails repeatedly out of new groups, for a time that doubles with each failure.
struct Quarantine {
    end: Instant,
    duration: Duration,
    cause: String,
}

impl Health {
    /// Returns the status of a server that may join a group, or else why it may not.
    fn get_usable_status(&self, now: Instant) -> Result<&ServerStatus, String> {
        match (&self.status, &self.quarantine) {
            (Some(Err(error)), _) => Err(error.to_string()),
            (Some(Ok(_)), Some(quarantine)) if now < quarantine.end => Err(quarantine.cause.clone()),
            (None, Some(quarantine)) => Err(quarantine.cause.clone()),
            (None, None) => Err("the log server has not answered yet".to_owned()),
            (Some(Ok(ServerStatus { used_bytes, capacity_bytes, .. })), _)
                if *used_bytes as f64 > *capacity_bytes as f64 * MAX_USED_FRACTION =>
            {
                Err(format!("the log server is full: it uses {used_bytes} of {capacity_bytes} bytes"))
            }
            (Some(Ok(status)), _) => Ok(status),
        }
    }

    fn record_latency(&mut self, latency: Duration) {
        self.latencies.rotate_left(1);
        self.latencies[LATENCY_SAMPLE_COUNT - 1] = latency;
    }

    /// Returns the second longest of `latencies`. The longest is often due to this host, or to a new connection.
    fn get_latency(&self) -> Duration {
        *{ self.latencies }.select_nth_unstable(LATENCY_SAMPLE_COUNT - 2).1
    }

    fn get_recent_quarantine(&self, now: Instant) -> Option<&Quarantine> {
        self.quarantine.as_ref().filter(|quarantine| now < quarantine.end + MAX_QUARANTINE)
    }
}

impl Server {
    /// Returns the latest answer to a request for the status.
    pub fn get_status(&self) -> Option<LogServerResult<ServerStatus>> {
        self.health.lock().status.clone()
    }

    pub fn get_info(&self) -> LogServerInfo {
        let health = self.health.lock();
        let error = health.get_usable_status(Instant::now()).err();
        LogServerInfo {
            url: self.url.clone(),
            zone: health.zone.clone(),
            is_member: false,
            error,
            warning: health.warning.clone().filter(|(end, _)| Instant::now() < *end).map(|(_, text)| text),
            failure_count: health.failure_count,
        }
    }
}

pub(crate) struct ServerPool {
    pub servers: Vec<Server>,
    /// Signals that a server has failed or has begun to answer.
    pub has_changed: Notify,
    log_size_target: u64,
}

impl ServerPool {
    pub fn new(
        clients: impl IntoIterator<Item = (String, Arc<dyn LogServerClient>)>,
        log_size_target: u64,
    ) -> Arc<Self> {
        let servers = clients.into_iter().map(|(url, client)| Server { url, client, health: Mutex::default() });
        Arc::new(Self { servers: servers.collect(), has_changed: Notify::new(), log_size_target })
    }

    /// Keeps the status of one server up to date.
    pub async fn monitor_server(self: Arc<Self>, server_index: usize) {
        let server = &self.servers[server_index];
        loop {
            let (mut request, started_at) = (pin!(server.client.get_status()), Instant::now());
            server.health.lock().requested_at = Some(started_at);
            let status = match timeout(STATUS_TIMEOUT, &mut request).await {
                Ok(status) => status,
                Err(_) => {
                    let error = LogServerError::Unavailable(format!("it has not answered for {STATUS_TIMEOUT:?}"));
                    self.record_status(server, Err(error));
                    request.await
                }
            };
            let is_available = status.is_ok();
            server.health.lock().requested_at = None;
            if is_available {
                server.health.lock().record_latency(started_at.elapsed());
            }
            self.record_status(server, status);
            sleep(RETRY_INTERVAL).await;
            if is_available && server.health.lock().status.is_some() {
                sleep(STATUS_INTERVAL - RETRY_INTERVAL).await;
            }
        }
    }

    /// Waits until the first request to each server has an outcome.
    pub async fn wait_for_statuses(&self) {
        loop {
            let has_changed = self.has_changed.notified();
            if self.servers.iter().all(|server| server.get_status().is_some()) {
                return;
            }
            has_changed.await;
        }
    }

    fn record_status(&self, server: &Server, status: LogServerResult<ServerStatus>) {
        let mut health = server.health.lock();
        if let Ok(status) = &status {
            (health.zone, health.max_log_bytes) = (Some(status.identity.zone.clone()), Some(status.max_log_bytes));
        }
        let is_available = status.is_ok();
        if health.status.replace(status).map(|previous| previous.is_ok()) != Some(is_available) {
            self.has_changed.notify_waiters();
        }
    }

    /// Notes that the server has failed as a member of a group, or to become one.
    pub fn record_failure(&self, server_index: usize, cause: String) {
        let (server, now) = (&self.servers[server_index], Instant::now());
        tracing::warn!(log_server = server.url, cause, "this host stops using a log server");
        let mut health = server.health.lock();
        let duration = health
            .get_recent_quarantine(now)
            .map_or(Duration::ZERO, |previous| (previous.duration * 2).clamp(MIN_QUARANTINE, MAX_QUARANTINE));
        // An error stays, since it shows that the server's members of earlier groups are lost too.
        health.status.take_if(|status| status.is_ok());
        health.quarantine = Some(Quarantine { end: now + duration, duration, cause });
        health.failure_count += 1;
        self.has_changed.notify_waiters();
    }

    /// Lists the `--max-log-size` of each server, and the share of the `--capacity` of each of `member_indices`, on
    /// which the log has `own_bytes`.
    pub fn list_space_limits(&self, member_indices: &[usize], own_bytes: u64) -> Vec<SpaceLimit> {
        let list_limits = |(server_index, server): (usize, &Server)| {
            let health = server.health.lock();
            let status = health.status.iter().flatten().find(|_| member_indices.contains(&server_index));
            let share = status.map(|status| compute_capacity_share(status, own_bytes));
            [("--max-log-size", health.max_log_bytes.map(subtract_segment_reserve)), ("--capacity", share)]
                .map(|(flag, byte_count)| Some(SpaceLimit { byte_count: byte_count?, flag, server_index }))
        };
        self.servers.iter().enumerate().flat_map(list_limits).flatten().collect()
    }

    /// Notes that the host's load needs `needed_bytes`, which is more than `limit`.
    pub fn record_shortage(&self, SpaceLimit { byte_count, flag, server_index }: SpaceLimit, needed_bytes: u64) {
        let (server, now) = (&self.servers[server_index], Instant::now());
        let [available_mib, needed_mib] = [byte_count >> 20, needed_bytes.div_ceil(1 << 20)];
        let text = format!("its {flag} leaves the host {available_mib} MiB, and the load needs {needed_mib}");
        let previous = server.health.lock().warning.replace((now + WARNING_DURATION, text.clone()));
        if previous.is_none_or(|(end, _)| end <= now) {
            tracing::warn!(log_server = server.url, cause = text, "a log server is too small for this host's load");
        }
    }

    /// Returns `log_size_target`, or less if a log with that target would exceed the `max_log_bytes` of a server.
    pub fn get_limited_size_target(&self) -> u64 {
        self.list_space_limits(&[], 0).into_iter().map(SpaceLimit::get_size_target).fold(self.log_size_target, u64::min)
    }

    /// Returns whether another server in the zone of `server_index` is usable, and has not failed recently.
    pub fn has_replacement(&self, server_index: usize) -> bool {
        let (Some(Ok(own)), now) = (self.servers[server_index].get_status(), Instant::now()) else { return false };
        self.servers.iter().map(|server| server.health.lock()).any(|health| {
            let is_other = |ServerStatus { identity, .. }: &ServerStatus| {
                identity.zone == own.identity.zone && *identity != own.identity
            };
            health.get_usable_status(now).is_ok_and(is_other) && health.get_recent_quarantine(now).is_none()
        })
    }

    /// Returns the servers that may join a group, by zone.
    pub(super) fn list_candidates(&self) -> BTreeMap<String, Vec<Candidate>> {
        let (mut candidates, now) = (BTreeMap::<String, Vec<Candidate>>::new(), Instant::now());
        for (server_index, server) in self.servers.iter().enumerate() {
            let health = server.health.lock();
            let Ok(status) = health.get_usable_status(now) else { continue };
            candidates.entry(status.identity.zone.clone()).or_default().push(Candidate {
                server_index,
                has_failed_recently: health.get_recent_quarantine(now).is_some(),
                stream_count: status.open_stream_count,
                latency: health.get_latency(),
                is_silent: health.requested_at.is_some_and(|time| now - time > MAX_CANDIDATE_SILENCE),
            });
        }
        candidates
    }
}
