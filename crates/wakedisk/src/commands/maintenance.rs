//! `gc` and `fsck`.

use std::cell::RefCell;
use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use indicatif::ProgressBar;
use wakedisk_api::{
    ApiError, Client, ErrorKind, FsckReport, FsckRequest, GcReport, GcRequest, HostState, format_size,
    is_cleartext_network_url,
};

use super::Action;
use crate::output::format_fields;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn check_damage(count: u64, description: &str) -> anyhow::Result<()> {
    if count == 0 { Ok(()) } else { Err(ApiError::new(ErrorKind::Damaged, format!("{description}: {count}")).into()) }
}

/// Formats `lines`, which are the first of `count`.
pub(super) fn format_findings(lines: &[String], count: u64) -> String {
    let omitted_count = count - lines.len() as u64;
    let omission = (omitted_count > 0).then(|| format!("and {omitted_count} more"));
    lines.iter().chain(&omission).map(|line| format!("{line}\n")).collect()
}

#[derive(clap::Args)]
#[command(after_help = "Hosts collect garbage by themselves. This runs a full pass now, divided among the healthy \
                        hosts that this machine reaches, each within its --gc-rate.")]
pub struct GcArgs {
    /// Change nothing, and report what would be done
    #[arg(long)]
    dry_run: bool,
}

fn sum_reports(reports: &[GcReport]) -> GcReport {
    let sum_field = |get_field: fn(&GcReport) -> u64| reports.iter().map(get_field).sum();
    GcReport {
        disk_count: sum_field(|report| report.disk_count),
        deleted_object_count: sum_field(|report| report.deleted_object_count),
        deleted_bytes: sum_field(|report| report.deleted_bytes),
        moved_bytes: sum_field(|report| report.moved_bytes),
        error_count: sum_field(|report| report.error_count),
        retained_log_count: sum_field(|report| report.retained_log_count),
        errors: reports.iter().flat_map(|report| report.errors.clone()).collect(),
    }
}

/// Returns whether a token is as well protected on its way to `api_url` as to `selected_url`, which the caller chose.
fn is_token_protected(selected_url: &str, api_url: &str) -> bool {
    match selected_url.starts_with("https:") {
        true => api_url.starts_with("https:"),
        false => is_cleartext_network_url(selected_url) || !is_cleartext_network_url(api_url),
    }
}

/// Returns a client for each healthy host that may get the token and answers, or else just `client`.
async fn find_collectors(client: &Client) -> Result<Vec<Client>, ApiError> {
    let hosts = client.list_hosts().await?;
    let probes = hosts.iter().filter(|host| host.state == HostState::Healthy).map(async |host| {
        let client = client
            .with_api_url(&host.api_url)
            .ok()
            .filter(|other| is_token_protected(client.api_url(), other.api_url()))?;
        client.with_timeout(PROBE_TIMEOUT).get_host().await.is_ok_and(|found| found.name == host.name).then_some(client)
    });
    let clients: Vec<Client> = join_all(probes).await.into_iter().flatten().collect();
    Ok(if clients.is_empty() { vec![client.clone()] } else { clients })
}

impl GcArgs {
    fn format_totals(&self, report: &GcReport) -> String {
        let (delete, moving) = if self.dry_run { ("would delete", "would move") } else { ("deleted", "moved") };
        let (deleted_size, moved_size) = (format_size(report.deleted_bytes), format_size(report.moved_bytes));
        format!(
            "examined {} disks; {delete} {} objects ({deleted_size}); compaction {moving} {moved_size}",
            report.disk_count, report.deleted_object_count
        )
    }
}

impl Action for GcArgs {
    type Output = GcReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<GcReport> {
        let clients = find_collectors(client).await?;
        let shard_count = NonZeroU64::try_from(clients.len() as u64)?;
        let (spinner, reports) = (&ProgressBar::new_spinner(), &RefCell::new(vec![GcReport::default(); clients.len()]));
        let passes = clients.iter().enumerate().map(|(index, client)| {
            let request = GcRequest { dry_run: self.dry_run, shard_index: index as u64, shard_count };
            client.collect_garbage(request, move |report| {
                reports.borrow_mut()[index] = report;
                spinner.set_message(self.format_totals(&sum_reports(&reports.borrow())));
            })
        });
        let result = try_join_all(passes).await;
        spinner.finish_and_clear();
        Ok(sum_reports(&result?))
    }

    fn format_output(&self, report: &GcReport) -> String {
        let retained = match report.retained_log_count {
            0 => String::new(),
            count => format!(
                "; {count} recovered logs keep their records in log stores or on log servers for --log-retention"
            ),
        };
        format_findings(&report.errors, report.error_count) + &self.format_totals(report) + &retained
    }

    fn check_output(&self, report: &GcReport) -> anyhow::Result<()> {
        check_damage(report.error_count, "disks that were skipped because of errors")
    }
}

#[derive(clap::Args)]
pub struct FsckArgs {
    /// Name of a disk [default: all disks]
    name: Option<String>,
    /// Also read all data and verify its checksums
    #[arg(long)]
    verify_data: bool,
    /// First delete this pin, which fsck has reported as belonging to no head, so that GC deletes the data of its fork.
    /// May be repeated
    #[arg(long = "release-pin", value_name = "KEY", conflicts_with = "name")]
    release_pins: Vec<String>,
    /// Also list every name that was ever used, to find the empty disks that the indexes lack
    #[arg(long, conflicts_with = "name")]
    all_names: bool,
    /// Write the missing entries of the indexes that listings use, instead of reporting them. Implies --all-names
    #[arg(long)]
    repair_index: bool,
}

impl Action for FsckArgs {
    type Output = FsckReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<FsckReport> {
        let (spinner, request) = (
            ProgressBar::new_spinner(),
            FsckRequest {
                name: self.name.clone(),
                verify_data: self.verify_data,
                release_pins: self.release_pins.clone(),
                all_names: self.all_names,
                repair_index: self.repair_index,
                part: None,
            },
        );
        let show_progress = |FsckReport { disk_count, stored_bytes, problem_count, .. }| {
            spinner.set_message(format!(
                "checked {disk_count} disks ({}); problems: {problem_count}",
                format_size(stored_bytes)
            ));
        };
        let result = client.check_disks(&request, show_progress).await;
        spinner.finish_and_clear();
        Ok(result?)
    }

    fn format_output(&self, report: &FsckReport) -> String {
        let fields = format_fields([
            ("disks", report.disk_count.to_string()),
            ("snapshots", report.snapshot_count.to_string()),
            ("packs", format!("{} ({} unreferenced)", report.pack_count, report.unreferenced_pack_count)),
            ("stored", format_size(report.stored_bytes)),
            ("  live", format_size(report.live_bytes)),
            ("  in snapshots only", format_size(report.snapshot_bytes)),
            ("  garbage", format_size(report.garbage_bytes)),
            ("shared by forks", format_size(report.shared_bytes)),
            ("problems", report.problem_count.to_string()),
        ]);
        let note = match report.keyless_disk_count {
            0 => String::new(),
            count => format!("the keys of {count} disks are unavailable, so their data was not decrypted\n"),
        };
        format_findings(&report.problems, report.problem_count) + &note + &fields
    }

    fn check_output(&self, report: &FsckReport) -> anyhow::Result<()> {
        check_damage(report.problem_count, "problems found")
    }
}

#[test]
fn sends_the_token_in_clear_text_only_as_far_as_the_caller_did() {
    let urls = ["https://host:7070", "http://127.0.0.1:7070", "http://host:7070"];
    let expected = [[true, false, false], [true, true, false], [true; 3]];
    assert_eq!(urls.map(|selected_url| urls.map(|api_url| is_token_protected(selected_url, api_url))), expected);
}
