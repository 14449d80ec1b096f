//! Tells the hosts of the source from those of another cluster, of an emptied bucket and of a copy.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use wakedisk_api::{ApiError, Client, ClusterInfo, ClusterQuery, ErrorKind};

use super::{PROBE_HEDGE_DELAY, PROBE_TIMEOUT};
use crate::clock::RunningClock;

/// The name of a disk and a tenant, which need not exist.
const PROBE_NAME: &str = "backup-probe";

/// A copy of a bucket has the same `cluster_id`, and an emptied bucket the same `store_url`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceIdentity {
    cluster_id: String,
    store_url: String,
    /// A heartbeat of a host of the source, from the end of the last pass. An earlier copy lacks it, whatever its URL.
    log_id: String,
    #[serde(default)]
    heartbeat_number: u64,
}

impl std::fmt::Display for SourceIdentity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "cluster {} in {}", self.cluster_id, self.store_url)
    }
}

impl SourceIdentity {
    fn from_info(info: &ClusterInfo) -> Self {
        let ClusterInfo { id, store_url, log_id, heartbeat_number, .. } = info.clone();
        Self { cluster_id: id, store_url, log_id, heartbeat_number }
    }

    fn build_query(&self) -> ClusterQuery {
        ClusterQuery { log_id: Some(self.log_id.clone()), heartbeat_number: self.heartbeat_number }
    }

    /// Describes the bucket of `info` if it is another one. `info` answers a request with this `log_id`.
    fn describe_difference(&self, info: &ClusterInfo) -> Option<String> {
        match (&info.id, &info.store_url) == (&self.cluster_id, &self.store_url) {
            true => (!info.has_log).then(|| "a copy or an earlier state of that bucket".to_owned()),
            false => Some(Self::from_info(info).to_string()),
        }
    }
}

/// A host that reaches its store.
pub(super) struct ProbedHost {
    pub client: Client,
    /// Its answer and its wall clock. `None` if it runs release 0.5.0.
    report: Option<(ClusterInfo, RunningClock)>,
    /// Set if it belongs to another cluster than the expected one.
    pub mismatch: Option<ApiError>,
}

pub(super) async fn probe_host(client: Client, expected: Option<&SourceIdentity>) -> Result<ProbedHost, ApiError> {
    let result = match client.get_cluster(&expected.map(SourceIdentity::build_query).unwrap_or_default()).await {
        Err(error) if error.kind == ErrorKind::UnknownRoute => {
            // The first request needs the store. No token that sees only some disks may send the second.
            let tenant_client = client.with_timeout(PROBE_HEDGE_DELAY);
            match futures::join!(client.get_disk_status(PROBE_NAME), tenant_client.get_tenant(PROBE_NAME)) {
                (_, Err(error)) if error.kind == ErrorKind::Forbidden => Err(error),
                (Err(error), _) if error.kind != ErrorKind::NotFound => Err(error),
                _ => Ok(None),
            }
        }
        result => result.map(Some),
    };
    let info = result.map_err(|error| match error.kind {
        ErrorKind::Forbidden => {
            ApiError::new(error.kind, format!("--backup-token-file needs the scope `backup`: {error}"))
        }
        _ => error,
    })?;
    let mismatch = expected.zip(info.as_ref()).and_then(|(expected, info)| {
        Some(ApiError::invalid_argument(format!(
            "this target backs up {expected}, but the host at {} uses {}: correct --backup-source, or run \
             `wakedisk backup accept source` if the source was moved, restored or rebuilt",
            client.api_url(),
            expected.describe_difference(info)?
        )))
    });
    let report = info.map(|info| {
        let clock = RunningClock::from_unix_time(Duration::from_millis(info.unix_milliseconds));
        (info, clock)
    });
    Ok(ProbedHost { client, report, mismatch })
}

/// Returns whether the host of `client` answers that its bucket is not that of `info`.
async fn has_other_bucket(client: &Client, info: &ClusterInfo) -> bool {
    let identity = SourceIdentity::from_info(info);
    let answer = client.with_timeout(PROBE_TIMEOUT).get_cluster(&identity.build_query()).await;
    answer.is_ok_and(|answer| identity.describe_difference(&answer).is_some())
}

/// The hosts in `backup-source` that answer; at least one.
pub(crate) struct Survey(pub(super) Vec<ProbedHost>);

impl Survey {
    fn iter_reports(&self) -> impl Iterator<Item = (&Client, &ClusterInfo, RunningClock)> {
        let hosts = self.0.iter().filter(|host| host.mismatch.is_none());
        hosts.filter_map(|host| host.report.as_ref().map(|(info, clock)| (&host.client, info, *clock)))
    }

    /// Returns whether a host of the source reports its cluster, and therefore its tombstones.
    pub fn has_identity(&self) -> bool {
        self.iter_reports().next().is_some()
    }

    pub fn get_wall_clock(&self) -> Option<RunningClock> {
        self.iter_reports().next().map(|(_, _, clock)| clock)
    }

    pub fn find_mismatch(&self) -> Option<&ApiError> {
        self.0.iter().find_map(|host| host.mismatch.as_ref())
    }

    /// Fails if every host belongs to another cluster than the expected one.
    pub fn require_source_host(&self) -> Result<(), ApiError> {
        let mismatch = self.find_mismatch().filter(|_| self.0.iter().all(|host| host.mismatch.is_some()));
        mismatch.cloned().map_or(Ok(()), Err)
    }

    /// Returns the identity of the hosts without a mismatch, which is `previous` while that names one's log. Fails if they
    /// use different buckets.
    pub async fn identify_source(&self, previous: Option<&SourceIdentity>) -> Result<Option<SourceIdentity>, ApiError> {
        let is_previous = |info: &ClusterInfo| previous.is_some_and(|previous| previous.log_id == info.log_id);
        let Some((client, info, _)) = self.iter_reports().max_by_key(|(_, info, _)| is_previous(info)) else {
            return Ok(previous.cloned());
        };
        let others = self.iter_reports().filter(|(_, other, _)| other.log_id != info.log_id);
        let checks = Vec::from_iter(others.map(|(other_client, other, _)| async move {
            let answers = futures::join!(has_other_bucket(client, other), has_other_bucket(other_client, info));
            (answers != (false, false)).then(|| other_client.api_url())
        }));
        match join_all(checks).await.into_iter().flatten().next() {
            Some(url) => Err(ApiError::invalid_argument(format!(
                "the hosts at {} and {url} use different buckets: correct --backup-source",
                client.api_url()
            ))),
            None if is_previous(info) => Ok(previous.cloned()),
            None => Ok(Some(SourceIdentity::from_info(info))),
        }
    }

    /// Returns `identity` with the current heartbeat of its host, if that answers from the same bucket.
    pub async fn advance_identity(&self, identity: &SourceIdentity) -> Option<SourceIdentity> {
        let (client, ..) = self.iter_reports().find(|(_, info, _)| info.log_id == identity.log_id)?;
        let info = client.with_timeout(PROBE_TIMEOUT).get_cluster(&identity.build_query()).await.ok()?;
        identity.describe_difference(&info).is_none().then(|| SourceIdentity::from_info(&info))
    }
}
