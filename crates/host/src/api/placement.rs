//! The health of the other hosts, and the choice of a host for `wake --on`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use az::SaturatingAs;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use wakedisk_api::{ApiError, Attachment, ErrorKind, ErrorReason, Host, HostState, WakeRequest};
use wakedisk_engine::{DiskInfo, DiskName, EngineError, HolderInfo, HostInfo, LogId, TakeoverInfo};

use crate::cluster::host_directory::DEAD_HOST_RETENTION;
use crate::cluster::peers::PROBE_TIMEOUT;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::export::limiter::cap_limits;
use crate::operation_queue::OperationKind;

/// A burst of wakes shares one listing of this age at most.
const MAX_LISTING_AGE: Duration = Duration::from_secs(2);
/// `auto` compares this many random hosts, so its cost does not grow with the cluster.
const SAMPLE_SIZE: usize = 4;
/// Once one sampled host is healthy, the others have this long to answer.
const PROBE_GRACE: Duration = Duration::from_millis(250);
/// How often a host is listed and probed again while its probes reach the wrong process of an upgrade.
const UPGRADE_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Placement does not wait longer than this for the heads of a disk and its parent.
const PARENT_TIMEOUT: Duration = Duration::from_millis(500);
/// How many awake disks a recent wake counts as, besides itself. Probes do not show it at first, and then it starts cold.
const RECENT_WAKE_WEIGHT: f64 = 2.0;
/// A fork goes to the host that probably caches its data, unless that host has this many more disks than another.
const CACHE_PREFERENCE: f64 = 16.0;

/// Wakes a disk on the host with the given API URL and log, or fails with `HostUnavailable` to get the next host.
pub type StartDisk<'a, T> = dyn Fn(String, LogId) -> BoxFuture<'a, HostResult<T>> + Sync + 'a;

fn group_logs_by_host(hosts: &[HostInfo]) -> Vec<&[HostInfo]> {
    hosts.chunk_by(|left, right| left.name == right.name && left.api_url == right.api_url).collect()
}

/// Returns whether the probe that described `host` named a process that a hand-over has replaced.
fn is_upgraded(host: &Host) -> bool {
    host.reason.is_some_and(ErrorReason::is_upgrade)
}

/// Describes a host that has not answered, from its log.
fn describe_failed_host(info: HostInfo, state: HostState, error: String) -> Host {
    let HostInfo { name, api_url, zone, version, awake_disk_count, .. } = info;
    let (error, log_servers, reason) = (Some(error), Vec::new(), None);
    Host { name, api_url, zone, version, state, awake_disk_count, error, log_servers, reason }
}

fn describe_takeover(TakeoverInfo { host, began_at, is_complete }: TakeoverInfo) -> Host {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(began_at));
    if !is_complete {
        return describe_failed_host(host, HostState::Unreachable, format!("its takeover began at {time}"));
    }
    let error = format!("taken over at {time}; `wakedisk list --host {}` shows its disks", host.name);
    Host { awake_disk_count: 0, ..describe_failed_host(host, HostState::Dead, error) }
}

/// Returns the host that probably caches the data of a fork: the one on which its parent is awake, or else the one that
/// every host chooses for the forks of `parent_id`.
fn find_warm_host<'a>(hosts: &'a [HostInfo], parent_id: u128, holder_url: Option<&str>) -> Option<&'a HostInfo> {
    let compute_score = |host: &HostInfo| BuildHasherDefault::<DefaultHasher>::new().hash_one((parent_id, &host.name));
    hosts.iter().max_by_key(|host| (holder_url == Some(&host.api_url), compute_score(host)))
}

/// Returns whether a plain wake on a host of the other release `version` ends the guest of a silent holder.
fn is_discarding_release(version: &str) -> bool {
    version.starts_with("0.5.") && version != env!("CARGO_PKG_VERSION")
}

impl Daemon {
    /// Returns the registered hosts by name. A restarted host appears once for each log that is still registered.
    async fn list_registered_hosts(&self, max_age: Duration) -> HostResult<Vec<HostInfo>> {
        self.run_query(self.hosts.list_registered(&self.engine, max_age)).await
    }

    async fn probe_host(&self, info: &HostInfo) -> Host {
        let answer: Result<Host, ApiError> = if info.api_url == self.api_url {
            Ok(self.get_host())
        } else {
            let send_probe = async {
                self.get_peer_client(&info.api_url, info.log_id)?
                    .with_timeout(PROBE_TIMEOUT)
                    .get_host_unverified()
                    .await
            };
            self.hosts.share_probe(info.log_id, send_probe).await
        };
        let reason = answer.as_ref().err().and_then(|error| error.reason);
        let (state, error) = match answer {
            Ok(host) if host.name == info.name => return host,
            Ok(host) => (HostState::Unreachable, format!("host {} answers at its URL", host.name)),
            Err(ApiError { kind: ErrorKind::PeerRefused, message, .. }) => (HostState::Incompatible, message),
            Err(ApiError { kind: ErrorKind::Store, message, .. }) => (HostState::Stalled, message),
            Err(error) => (HostState::Unreachable, error.message),
        };
        Host { reason, ..describe_failed_host(info.clone(), state, error) }
    }

    /// Probes the `logs` of one host, and returns its state under the log of its running process.
    async fn probe_logs(&self, logs: &[HostInfo]) -> (Host, LogId) {
        let mut answer = self.probe_logs_once(logs).await.expect("a host has a log");
        // `logs` may lack the successor's log, or its probe may have used a connection to the predecessor.
        let probe_successor = async {
            while is_upgraded(&answer.0) {
                tokio::time::sleep(UPGRADE_PROBE_INTERVAL).await;
                let mut hosts = self.list_registered_hosts(UPGRADE_PROBE_INTERVAL).await.ok()?;
                hosts.retain(|info| info.name == logs[0].name && info.api_url == logs[0].api_url);
                answer = self.probe_logs_once(&hosts).await?;
            }
            Some(())
        };
        _ = tokio::time::timeout(PROBE_TIMEOUT, probe_successor).await;
        answer
    }

    /// Returns `None` if `logs` is empty.
    async fn probe_logs_once(&self, logs: &[HostInfo]) -> Option<(Host, LogId)> {
        let answers = join_all(logs.iter().map(|info| self.probe_host(info))).await;
        let answers = answers.into_iter().zip(logs.iter().map(|info| info.log_id));
        answers.min_by_key(|(host, _)| (host.state == HostState::Unreachable, !is_upgraded(host)))
    }

    pub async fn list_hosts(&self) -> HostResult<Vec<Host>> {
        let infos = self.list_registered_hosts(Duration::ZERO).await?;
        let probes = join_all(group_logs_by_host(&infos).into_iter().map(|logs| self.probe_logs(logs)));
        let (answers, takeovers) =
            tokio::join!(biased; probes, self.run_query(self.engine.list_takeovers(DEAD_HOST_RETENTION)));
        let mut hosts: Vec<_> = answers.into_iter().map(|(host, _)| host).collect();
        for takeover in takeovers?.into_iter().rev() {
            if hosts.iter().all(|host| host.name != takeover.host.name) {
                hosts.push(describe_takeover(takeover));
            }
        }
        hosts.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(hosts)
    }

    /// Probes `sample`, and returns the hosts that accept wakes, in a random order.
    async fn find_candidates(&self, sample: &[&[HostInfo]]) -> Vec<(Host, LogId)> {
        let probes: FuturesUnordered<_> = sample.iter().map(|logs| self.probe_logs(logs)).collect();
        let mut candidates = probes
            .filter(|(host, _)| std::future::ready(matches!(host.state, HostState::Healthy | HostState::Stalled)));
        let mut hosts = Vec::<(Host, LogId)>::new();
        while hosts.last().is_none_or(|(host, _)| host.state != HostState::Healthy)
            && let Some(candidate) = candidates.next().await
        {
            hosts.push(candidate);
        }
        hosts.extend(candidates.take_until(tokio::time::sleep(PROBE_GRACE)).collect::<Vec<_>>().await);
        // Concurrent wakes see the same counts, and must not all choose the same one of several equal hosts.
        hosts.shuffle(&mut SmallRng::seed_from_u64(self.environment.generate_random()));
        hosts
    }

    /// Removes the least loaded of `candidates`, and counts a wake on it.
    fn take_best_candidate(
        &self,
        candidates: &mut Vec<(Host, LogId)>,
        warm_url: Option<&str>,
    ) -> Option<(Host, LogId)> {
        let mut placements = self.hosts.placements.lock();
        let compute_rank = |host: &Host| {
            let preference = if warm_url == Some(&host.api_url) { CACHE_PREFERENCE } else { 0.0 };
            let load = host.awake_disk_count as f64 + RECENT_WAKE_WEIGHT * placements.get_count(&host.api_url);
            (load - preference).round().saturating_as::<i64>()
        };
        let index = (0..candidates.len()).min_by_key(|&index| compute_rank(&candidates[index].0))?;
        placements.record_placement(&candidates[index].0.api_url);
        Some(candidates.remove(index))
    }

    /// Wakes the disk on the host that `request.on` selects.
    pub async fn wake_on_selected_host(
        self: &Arc<Self>,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        match request.on.as_deref() {
            Some(wakedisk_api::AUTO_HOST) => Box::pin(self.wake_on_any_host(name, request)).await,
            Some(host_name) if host_name != self.name => {
                Box::pin(self.wake_on_named_host(host_name, name, request)).await
            }
            _ => self.wake_on_this_host(name, request).await,
        }
    }

    pub async fn wake_on_this_host(&self, name: &DiskName, request: &WakeRequest) -> HostResult<Attachment> {
        let request = WakeRequest { limits: cap_limits(request.limits, self.get_limit_ceiling()), ..request.clone() };
        let wake = self.exports.wake_disk(name, &request);
        // A forced wake is recovery, whose store requests rank above those of the queue.
        if request.force {
            self.run_with_timeout(wake).await
        } else {
            self.run_admitted(OperationKind::Wake, wake).await
        }
    }

    async fn wake_at_url(
        self: &Arc<Self>,
        api_url: &str,
        log_id: LogId,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        if api_url == self.api_url {
            return self.wake_on_this_host(name, request).await;
        }
        let mut request = WakeRequest { on: None, ..request.clone() };
        // A placed wake must not wait for a listing: the probes of the next ones would not show it.
        if self.hosts.find_version(log_id).is_none() {
            self.list_registered_hosts(Duration::ZERO).await?;
        }
        if self.hosts.find_version(log_id).is_some_and(|version| is_discarding_release(&version)) {
            // That release refuses the field, and treats every wake as if it were set.
            if !std::mem::take(&mut request.discard_unflushed) && !request.force {
                self.check_no_guest_elsewhere(name, api_url).await?;
            }
        }
        let client = self.get_forwarding_client(api_url, log_id)?;
        client.wake_disk(name.as_str(), &request).await.map_err(HostError::from_listed_host)
    }

    /// Fails if a host other than that at `api_url` may have writes of `name` that the store lacks.
    async fn check_no_guest_elsewhere(&self, name: &DiskName, api_url: &str) -> HostResult<()> {
        let DiskInfo { name, holder, details, .. } = self.run_query(self.engine.get_disk_info(name)).await?;
        match (holder, details.interrupted_holder.map(|last| last.holder)) {
            (Some(holder), _) if holder.api_url != api_url => Err(HostError::HeldElsewhere { name, holder }),
            (None, Some(holder)) if holder.api_url != api_url && !details.is_quiesced => {
                Err(EngineError::UnflushedWrites { name, host_name: holder.host_name }.into())
            }
            _ => Ok(()),
        }
    }

    pub async fn wake_on_named_host(
        self: &Arc<Self>,
        host_name: &str,
        name: &DiskName,
        request: &WakeRequest,
    ) -> HostResult<Attachment> {
        let (host, log_id) = self.find_named_host(host_name).await?;
        self.wake_at_url(&host.api_url, log_id, name, request).await
    }

    /// Returns the only reachable host with `host_name`, and the log of its running process.
    pub async fn find_named_host(&self, host_name: &str) -> HostResult<(Host, LogId)> {
        let mut error = None;
        // The second pass finds a host that has started or moved since the last listing.
        for max_age in [MAX_LISTING_AGE, Duration::ZERO] {
            let mut hosts = self.list_registered_hosts(max_age).await?;
            hosts.retain(|info| info.name == host_name);
            let matches = join_all(group_logs_by_host(&hosts).into_iter().map(|logs| self.probe_logs(logs)));
            let (unreachable, reachable): (Vec<_>, Vec<_>) =
                matches.await.into_iter().partition(|(host, _)| host.state == HostState::Unreachable);
            error = Some(match (&reachable[..], unreachable.first()) {
                ([found], _) => return Ok(found.clone()),
                ([], Some((host, _))) => HostError::new(
                    ErrorKind::HostUnreachable,
                    format!("host {host_name} is unreachable: {}", host.error.as_deref().unwrap_or_default()),
                ),
                ([], None) => HostError::new(
                    ErrorKind::NotFound,
                    format!("no running host is named {host_name:?}; `wakedisk hosts` lists the hosts"),
                ),
                _ => HostError::new(ErrorKind::Conflict, format!("several hosts are named {host_name}: use --api")),
            });
        }
        Err(error.expect("the loop ran"))
    }

    /// Returns the other host that has the name of `former` and another log, and that log.
    pub async fn find_restarted_host(&self, former: &HolderInfo) -> Option<(Host, LogId)> {
        let mut hosts = self.list_registered_hosts(MAX_LISTING_AGE).await.ok()?;
        hosts.retain(|info| info.name == former.host_name && info.log_id != former.log_id && info.name != self.name);
        self.probe_logs_once(&hosts).await.filter(|(host, _)| host.state != HostState::Unreachable)
    }

    /// Returns the URLs at which another host with this host's name answers.
    pub async fn list_other_urls_with_own_name(&self) -> HostResult<Vec<String>> {
        let mut hosts = self.list_registered_hosts(Duration::ZERO).await?;
        hosts.retain(|info| info.name == self.name && info.api_url != self.api_url);
        let states = join_all(hosts.iter().map(async |info| self.probe_host(info).await.state)).await;
        let answers = hosts.into_iter().zip(states).filter(|(_, state)| *state != HostState::Unreachable);
        Ok(answers.map(|(info, _)| info.api_url).collect())
    }

    /// Without `request.force`, a disk that is already awake stays on its host, so that a retry is harmless.
    pub async fn wake_on_any_host(self: &Arc<Self>, name: &DiskName, request: &WakeRequest) -> HostResult<Attachment> {
        let parent = async { self.run_query(self.engine.catalog.locate_parent(name)).await.ok()? };
        let wake =
            |api_url: String, log_id| async move { self.wake_at_url(&api_url, log_id, name, request).await }.boxed();
        let error = match self.start_on_least_loaded_host(parent, &wake).await {
            result @ (Ok(_) | Err(HostError::HolderChanged(_))) => return result,
            Err(error) => error.into_api_error(),
        };
        // A cordoned host still answers for the disks that it holds.
        if error.kind == ErrorKind::HeldElsewhere || error.kind == ErrorKind::HostUnavailable && !request.force {
            let info = self.run_query(self.engine.get_disk_info(name)).await?;
            if let Some(holder) = info.holder.or(info.details.interrupted_holder.map(|last| last.holder.into()))
                && self.is_host_reachable(&holder.api_url, holder.log_id).await
            {
                return self.wake_at_url(&holder.api_url, holder.log_id, name, request).await;
            }
            // Only the host that suspended the disk knows whether its guest still runs.
            if let Some(suspender) = info.suspended_by
                && let Ok((host, log_id)) = self.find_named_host(&suspender.host_name).await
            {
                return self.wake_at_url(&host.api_url, log_id, name, request).await;
            }
        }
        Err(error.into())
    }

    async fn is_host_reachable(&self, api_url: &str, log_id: LogId) -> bool {
        let probe =
            async { self.get_peer_client(api_url, log_id)?.with_timeout(PROBE_TIMEOUT).get_host_unverified().await };
        api_url == self.api_url || probe.await.err().is_none_or(|error| error.is_upgrade_refusal())
    }

    /// `parent` yields the id of the disk's parent, and the API URL of the host on which that is awake.
    pub async fn start_on_least_loaded_host<T>(
        &self,
        parent: impl Future<Output = Option<(u128, Option<String>)>>,
        start_disk: &StartDisk<'_, T>,
    ) -> HostResult<T> {
        let parent = tokio::time::timeout(PARENT_TIMEOUT, parent);
        // `start_disk` itself reports any error.
        let (parent, _) = tokio::join!(parent, self.list_registered_hosts(MAX_LISTING_AGE));
        let parent = parent.ok().flatten();
        // The second pass finds a host that has started or restarted since the last listing.
        for max_age in [MAX_LISTING_AGE, Duration::ZERO] {
            let hosts = self.list_registered_hosts(max_age).await?;
            let warm_host =
                parent.as_ref().and_then(|(id, holder_url)| find_warm_host(&hosts, *id, holder_url.as_deref()));
            let warm_url = warm_host.map(|host| host.api_url.as_str());
            let mut hosts = group_logs_by_host(&hosts);
            hosts.shuffle(&mut SmallRng::seed_from_u64(self.environment.generate_random()));
            hosts.sort_by_key(|logs| warm_url != Some(&logs[0].api_url));
            let mut stalled_hosts = Vec::new();
            for sample in hosts.chunks(SAMPLE_SIZE) {
                let mut candidates = self.find_candidates(sample).await;
                stalled_hosts.extend(candidates.extract_if(.., |(host, _)| host.state == HostState::Stalled));
                if let Some(output) = self.start_on_best_candidate(candidates, warm_url, start_disk).await? {
                    return Ok(output);
                }
            }
            if max_age.is_zero()
                && let Some(output) = self.start_on_best_candidate(stalled_hosts, warm_url, start_disk).await?
            {
                return Ok(output);
            }
        }
        let message = "none of the hosts is healthy and has room; `wakedisk hosts` shows why";
        Err(HostError::new(ErrorKind::HostUnavailable, message))
    }

    /// Returns `None` if each of `candidates` refuses the wake.
    async fn start_on_best_candidate<T>(
        &self,
        mut candidates: Vec<(Host, LogId)>,
        warm_url: Option<&str>,
        start_disk: &StartDisk<'_, T>,
    ) -> HostResult<Option<T>> {
        while let Some((host, log_id)) = self.take_best_candidate(&mut candidates, warm_url) {
            match start_disk(host.api_url, log_id).await {
                Err(HostError::Other(error)) if error.kind == ErrorKind::HostUnavailable => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }
}
