//! The cached listing of the cluster's hosts, and the wakes that this host has placed on them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;
use wakedisk_api::{ApiError, Host};
use wakedisk_engine::{Engine, EngineError, HostInfo, LogId};

/// For how long after its takeover a host is listed.
pub const DEAD_HOST_RETENTION: Duration = Duration::from_secs(3600);
/// About the duration of a cold start among many.
const PLACEMENT_TIME_CONSTANT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct HostDirectory {
    /// The latest listing of hosts, and when it was started.
    listing: Mutex<Option<(Instant, Vec<HostInfo>)>>,
    /// The release of each log in `listing`, which can be read while that is being renewed.
    versions: parking_lot::Mutex<BTreeMap<LogId, String>>,
    pub placements: parking_lot::Mutex<RecentPlacements>,
    probes: parking_lot::Mutex<BTreeMap<LogId, Weak<ProbeQueue>>>,
}

type ProbeResult = Result<Host, ApiError>;

/// The callers that wait for a probe of one log's host.
#[derive(Default)]
struct ProbeQueue {
    started_count: AtomicU64,
    /// The index and result of the latest finished probe. It is locked while one runs.
    latest: Mutex<Option<(u64, ProbeResult)>>,
}

impl HostDirectory {
    /// Returns the hosts in the order of their names, from a listing that began at most `max_age` before this call.
    pub async fn list_registered(&self, engine: &Engine, max_age: Duration) -> Result<Vec<HostInfo>, EngineError> {
        let request_time = Instant::now();
        let mut listing = self.listing.lock().await;
        if let Some((_, hosts)) = listing.as_ref().filter(|(start, _)| *start + max_age >= request_time) {
            return Ok(hosts.clone());
        }
        let start = Instant::now();
        // A log's name and URL never change, so placement need not read the descriptor of every host again.
        let known_hosts = listing.as_ref().filter(|_| !max_age.is_zero()).map_or(&[][..], |(_, hosts)| hosts);
        let mut hosts = engine.list_hosts(known_hosts).await?;
        hosts.sort_by(|left, right| (&left.name, &left.api_url).cmp(&(&right.name, &right.api_url)));
        *self.versions.lock() = hosts.iter().map(|host| (host.log_id, host.version.clone())).collect();
        *listing = Some((start, hosts.clone()));
        Ok(hosts)
    }

    /// Returns the release of the host of `log_id`, if the latest listing has that log.
    pub fn find_version(&self, log_id: LogId) -> Option<String> {
        self.versions.lock().get(&log_id).cloned()
    }

    /// Returns the result of a probe of `log_id` that began after this call, which may be `send_probe`. Only one runs at
    /// a time, since each holds a descriptor.
    pub async fn share_probe(&self, log_id: LogId, send_probe: impl Future<Output = ProbeResult>) -> ProbeResult {
        let queue = {
            let mut probes = self.probes.lock();
            probes.get(&log_id).and_then(Weak::upgrade).unwrap_or_else(|| {
                let queue = Arc::default();
                probes.retain(|_, queue| queue.strong_count() > 0);
                probes.insert(log_id, Arc::downgrade(&queue));
                queue
            })
        };
        let min_index = queue.started_count.load(SeqCst);
        let mut latest = queue.latest.lock().await;
        if let Some((_, result)) = latest.as_ref().filter(|(index, _)| *index >= min_index) {
            return result.clone();
        }
        let index = queue.started_count.fetch_add(1, SeqCst);
        latest.insert((index, send_probe.await)).1.clone()
    }
}

/// For each API URL, a count of wakes that decays exponentially, and when it last grew.
#[derive(Default)]
pub struct RecentPlacements(BTreeMap<String, (f64, Instant)>);

impl RecentPlacements {
    pub fn get_count(&self, api_url: &str) -> f64 {
        let decay_count = |&(count, updated_at): &(f64, Instant)| {
            count * (-updated_at.elapsed().div_duration_f64(PLACEMENT_TIME_CONSTANT)).exp()
        };
        self.0.get(api_url).map_or(0.0, decay_count)
    }

    pub fn record_placement(&mut self, api_url: &str) {
        self.0.retain(|_, (_, updated_at)| updated_at.elapsed() < 10 * PLACEMENT_TIME_CONSTANT);
        self.0.insert(api_url.to_owned(), (self.get_count(api_url) + 1.0, Instant::now()));
    }
}
