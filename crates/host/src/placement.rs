//! The health of the other hosts, and the choice of a host for `wake --on`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use wakedisk_api::{ApiError, Attachment, ErrorKind, Host, HostState, WakeRequest};
use wakedisk_engine::{DiskName, HostInfo};

use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A burst of wakes shares one listing of this age at most.
const MAX_LISTING_AGE: Duration = Duration::from_secs(2);
/// `auto` compares this many random hosts, so its cost does not grow with the cluster.
const SAMPLE_SIZE: usize = 4;
/// Once one sampled host accepts wakes, the others have this long to answer.
const PROBE_GRACE: Duration = Duration::from_millis(250);

/// The latest listing of hosts, and when it was started.
#[derive(Default)]
pub struct HostDirectory(tokio::sync::Mutex<Option<(Instant, Vec<HostInfo>)>>);

impl Daemon {
    /// Returns the registered hosts by name. A restarted host appears once, although its old log is still registered.
    async fn list_registered_hosts(&self, max_age: Duration) -> HostResult<Vec<HostInfo>> {
        let request_time = Instant::now();
        self.run_query(async {
            let mut listing = self.hosts.0.lock().await;
            if let Some((_, hosts)) = listing.as_ref().filter(|(start, _)| *start + max_age >= request_time) {
                return HostResult::Ok(hosts.clone());
            }
            let start = Instant::now();
            // A log's name and URL never change, so placement need not read the descriptor of every host again.
            let known_hosts = listing.as_ref().filter(|_| !max_age.is_zero()).map_or(&[][..], |(_, hosts)| hosts);
            let mut hosts = self.engine.list_hosts(known_hosts).await?;
            hosts.sort_by(|left, right| (&left.name, &left.api_url).cmp(&(&right.name, &right.api_url)));
            hosts.dedup_by(|left, right| left.name == right.name && left.api_url == right.api_url);
            *listing = Some((start, hosts.clone()));
            Ok(hosts)
        })
        .await
    }

    async fn probe_host(&self, info: &HostInfo) -> Host {
        let answer: Result<Host, ApiError> = if info.api_url == self.api_url {
            Ok(self.get_host())
        } else {
            async { self.peers.get_client(&info.api_url)?.with_timeout(PROBE_TIMEOUT).get_host().await }.await
        };
        let error = match answer {
            Ok(host) if host.name == info.name => return host,
            Ok(host) => format!("host {} answers at its URL", host.name),
            Err(error) => error.message,
        };
        let HostInfo { name, api_url, awake_disk_count, .. } = info.clone();
        Host { name, api_url, state: HostState::Unreachable, awake_disk_count, error: Some(error) }
    }

    pub async fn list_hosts(&self) -> HostResult<Vec<Host>> {
        Ok(join_all(self.list_registered_hosts(Duration::ZERO).await?.iter().map(|info| self.probe_host(info))).await)
    }

    /// Probes `sample`, and returns the hosts that accept wakes: healthy before stalled, then by disk count.
    async fn rank_hosts(&self, sample: &[HostInfo]) -> Vec<Host> {
        let probes: FuturesUnordered<_> = sample.iter().map(|info| self.probe_host(info)).collect();
        let mut candidates =
            probes.filter(|host| std::future::ready(matches!(host.state, HostState::Healthy | HostState::Stalled)));
        let Some(first) = candidates.next().await else { return Vec::new() };
        let mut hosts: Vec<Host> = candidates.take_until(tokio::time::sleep(PROBE_GRACE)).collect().await;
        hosts.push(first);
        // Concurrent wakes see the same counts, and must not all choose the same one of several equal hosts.
        hosts.shuffle(&mut rand::rng());
        hosts.sort_by_key(|host| (host.state != HostState::Healthy, host.awake_disk_count));
        hosts
    }

    async fn wake_at_url(
        self: &Arc<Self>,
        api_url: &str,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        if api_url == self.api_url {
            return self.wake_disk(name, request).await;
        }
        Ok(self
            .get_forwarding_client(api_url)?
            .wake_disk(name.as_str(), &WakeRequest { on: None, ..request.clone() })
            .await?)
    }

    pub async fn wake_on_named_host(
        self: &Arc<Self>,
        host_name: &str,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        let mut error = None;
        // The second pass finds a host that has started or moved since the last listing.
        for max_age in [MAX_LISTING_AGE, Duration::ZERO] {
            let hosts = self.list_registered_hosts(max_age).await?;
            let matches =
                join_all(hosts.iter().filter(|info| info.name == host_name).map(|info| self.probe_host(info)));
            let (unreachable, reachable): (Vec<_>, Vec<_>) =
                matches.await.into_iter().partition(|host| host.state == HostState::Unreachable);
            error = Some(match (&reachable[..], unreachable.first()) {
                ([host], _) => return self.wake_at_url(&host.api_url, name, request).await,
                ([], Some(host)) => HostError::new(
                    ErrorKind::HostUnreachable,
                    format!("host {host_name} is unreachable: {}", host.error.as_deref().unwrap_or_default()),
                ),
                ([], None) => HostError::new(
                    ErrorKind::NotFound,
                    format!("no host is named {host_name:?}; `wakedisk hosts` lists the hosts"),
                ),
                _ => HostError::new(ErrorKind::Conflict, format!("several hosts are named {host_name}: use --api")),
            });
        }
        Err(error.expect("the loop ran"))
    }

    /// Without `request.force`, a disk that is already awake stays on its host, so that a retry is harmless.
    pub async fn wake_on_any_host(self: &Arc<Self>, name: &DiskName, request: &WakeRequest) -> HostResult<Attachment> {
        let error = match self.wake_on_least_loaded_host(name, request).await {
            Ok(attachment) => return Ok(attachment),
            Err(error) => error.into_api_error(),
        };
        if error.kind == ErrorKind::HeldElsewhere
            && let Some(holder) = self.run_query(self.engine.get_disk_info(name)).await?.holder
            && self.is_host_reachable(&holder.api_url).await
        {
            return self.wake_at_url(&holder.api_url, name, request).await;
        }
        Err(error.into())
    }

    async fn is_host_reachable(&self, api_url: &str) -> bool {
        let probe = async { self.peers.get_client(api_url)?.with_timeout(PROBE_TIMEOUT).check_health().await };
        api_url == self.api_url || probe.await.is_ok()
    }

    async fn wake_on_least_loaded_host(
        self: &Arc<Self>,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        let mut hosts = self.list_registered_hosts(MAX_LISTING_AGE).await?;
        hosts.shuffle(&mut rand::rng());
        for sample in hosts.chunks(SAMPLE_SIZE) {
            for host in self.rank_hosts(sample).await {
                match self.wake_at_url(&host.api_url, name, request).await {
                    Err(HostError::Other(error)) if error.kind == ErrorKind::HostUnavailable => {}
                    result => return result,
                }
            }
        }
        let message = format!("none of the {} hosts is healthy and has room; `wakedisk hosts` shows why", hosts.len());
        Err(HostError::new(ErrorKind::HostUnavailable, message))
    }
}
