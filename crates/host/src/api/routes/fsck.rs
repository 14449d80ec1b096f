//! `/v1/fsck`, which the host that receives it divides among all hosts.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use futures::future::join_all;
use parking_lot::Mutex;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, Client, FsckReport, FsckRequest, Progress};
use wakedisk_engine::{self as engine, FsckFindings, FsckOptions, FsckPart};

use super::Routes;
use super::extract::{JsonBody, parse_name};
use super::maintenance::stream_progress;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

/// More parts even out slow hosts and large disks, but each verifies the bases of its forks again.
const PARTS_PER_HOST: usize = 4;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(check_disks))
}

/// Converts between the reports of the engine and of the API.
macro_rules! convert_report {
    ($report:expr => $target:path { $($extra:tt)* }) => {{
        let report = $report;
        $target {
            disk_count: report.disk_count,
            snapshot_count: report.snapshot_count,
            pack_count: report.pack_count,
            stored_bytes: report.stored_bytes,
            live_bytes: report.live_bytes,
            snapshot_bytes: report.snapshot_bytes,
            garbage_bytes: report.garbage_bytes,
            unreferenced_pack_count: report.unreferenced_pack_count,
            shared_bytes: report.shared_bytes,
            keyless_disk_count: report.keyless_disk_count,
            problem_count: report.problem_count,
            problems: report.problems,
            $($extra)*
        }
    }};
}

type SharedReport = Arc<Mutex<engine::FsckReport>>;

/// One request.
struct Check {
    daemon: Arc<Daemon>,
    request: FsckRequest,
    options: FsckOptions,
    /// They add up to the response.
    reports: Mutex<Vec<SharedReport>>,
    /// Set once the check of `request.part` has finished.
    encoded_findings: Mutex<Option<String>>,
}

impl Check {
    fn add_report(&self) -> SharedReport {
        let report = SharedReport::default();
        self.reports.lock().push(report.clone());
        report
    }

    fn get_report(&self) -> FsckReport {
        let mut total = engine::FsckReport::default();
        self.reports.lock().iter().for_each(|report| total.add_report(report.lock().clone()));
        convert_report!(total => FsckReport { findings: self.encoded_findings.lock().take() })
    }

    async fn run(&self, part: Option<FsckPart>) -> HostResult<()> {
        let engine = &self.daemon.engine;
        if let Some(part) = part {
            let findings = engine.fsck().check_part(&self.options, &part, &self.add_report()).await?;
            *self.encoded_findings.lock() = Some(serde_json::to_string(&findings).expect("findings always serialize"));
            return Ok(());
        }
        engine.release_pins(&self.request.release_pins).await?;
        let findings = self.check_parts().await?;
        Ok(engine.fsck().finish_check(&self.options, findings, &self.add_report()).await?)
    }

    /// Returns a client of each other host. One that is gone fails its first part.
    async fn list_peers(&self) -> HostResult<Vec<Client>> {
        let mut hosts =
            if self.options.name.is_none() { self.daemon.engine.list_hosts(&[]).await? } else { Vec::new() };
        hosts.retain(|host| host.api_url != self.daemon.api_url);
        Ok(hosts.iter().filter_map(|host| self.daemon.get_peer_client(&host.api_url, host.log_id).ok()).collect())
    }

    /// Each host takes the next part when it has finished one. The part of a peer that fails goes back to the others.
    async fn check_parts(&self) -> HostResult<FsckFindings> {
        let (fsck, peers) = (self.daemon.engine.fsck(), self.list_peers().await?);
        let part_count = if peers.is_empty() { 1 } else { PARTS_PER_HOST * (peers.len() + 1) };
        let (parts, findings) = (Mutex::new(fsck.divide_names(part_count).await?), Mutex::new(FsckFindings::default()));
        let take_part = || parts.lock().pop();
        let check_locally = async || {
            while let Some(part) = take_part() {
                let found = fsck.check_part(&self.options, &part, &self.add_report()).await?;
                findings.lock().add_findings(found);
            }
            HostResult::Ok(())
        };
        let check_on_peer = async |peer: &Client| {
            while let Some(part) = take_part() {
                match self.request_part(peer, &part).await {
                    Some(found) => findings.lock().add_findings(found),
                    None => return parts.lock().push(part),
                }
            }
        };
        let check_on_peers = async { Ok(join_all(peers.iter().map(&check_on_peer)).await) };
        tokio::try_join!(biased; check_locally(), check_on_peers)?;
        check_locally().await?;
        Ok(findings.into_inner())
    }

    /// Returns `None` if `peer` has not finished `part`, and then counts none of it.
    async fn request_part(&self, peer: &Client, part: &FsckPart) -> Option<FsckFindings> {
        let part = Some(serde_json::to_string(part).expect("a part always serializes"));
        let (request, report) =
            (FsckRequest { part, release_pins: Vec::new(), ..self.request.clone() }, self.add_report());
        let set_report = |progress: FsckReport| {
            *report.lock() = convert_report!(progress => engine::FsckReport { data_problem_count: 0 })
        };
        let result = peer.check_disks(&request, set_report).await;
        let mut last = result
            .inspect_err(|error| tracing::warn!(%error, "a host has failed its part of fsck"))
            .unwrap_or_default();
        let findings = last.findings.take().and_then(|text| serde_json::from_str(&text).ok());
        set_report(if findings.is_some() { last } else { FsckReport::default() });
        findings
    }
}

/// Check that everything that the disks reference exists, and account for the stored bytes
///
/// The hosts share the check of all disks. Closing the connection stops it.
#[utoipa::path(post, path = "/v1/fsck", tag = "maintenance", request_body = FsckRequest, responses(
    (status = OK, body = Progress<FsckReport>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn check_disks(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(request): JsonBody<FsckRequest>,
) -> HostResult<Response> {
    let name = request.name.as_deref().map(parse_name).transpose()?;
    let options = FsckOptions {
        name,
        is_data_verified: request.verify_data,
        are_all_names_listed: request.all_names,
        is_index_repaired: request.repair_index,
    };
    let part = request.part.as_deref().map(serde_json::from_str).transpose();
    let part = part.map_err(|error| HostError::invalid_argument(format!("part is not a range of names: {error}")))?;
    let (reports, encoded_findings) = Default::default();
    let check = Arc::new(Check { daemon: daemon.clone(), request, options, reports, encoded_findings });
    let job_check = check.clone();
    stream_progress(daemon, async move { job_check.run(part).await }, move || check.get_report())
}
