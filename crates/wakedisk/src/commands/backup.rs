//! `backup run`, `status`, `verify`, `restore` and `accept`. All are sent to the backup's target.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use wakedisk_api::{
    ApiError, BackupAcceptRequest, BackupAcceptance, BackupListQuery, BackupProblem, BackupReport,
    BackupRestoreRequest, BackupStatus, BackupVerifyReport, BackupVerifyRequest, Client, DiskBackup, DiskBackupList,
    ErrorKind, Restoration, RestorePoint, format_size,
};

use super::maintenance::{check_damage, format_findings};
use super::{Action, ClientCommand};
use crate::output::{format_fields, format_table, format_timestamp};

const CONCURRENT_RESTORE_COUNT: usize = 64;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Back up every disk of the source now, and wait until all are current
    Run(ClientCommand<RunArgs>),
    /// Show which disks are behind and why, or the restore points of one disk
    Status(ClientCommand<StatusArgs>),
    /// Read all restore points, and compare those that the source still has with it
    Verify(ClientCommand<VerifyArgs>),
    /// Create disks from their restore points. Copies no data, needs no source, and overwrites no disk
    Restore(ClientCommand<RestoreArgs>),
    /// Accept a change that may end in the loss of restore points, and that the target therefore does not follow by itself
    Accept(ClientCommand<AcceptArgs>),
}

impl BackupCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Run(command) => command.run().await,
            Self::Status(command) => command.run().await,
            Self::Verify(command) => command.run().await,
            Self::Restore(command) => command.run().await,
            Self::Accept(command) => command.run().await,
        }
    }
}

fn format_totals(
    BackupReport { disk_count, current_count, changed_bytes, received_bytes, .. }: &BackupReport,
) -> String {
    let (changed_size, received_size) = (format_size(*changed_bytes), format_size(*received_bytes));
    format!("{current_count} of {disk_count} disks are current; copied {changed_size} ({received_size} compressed)")
}

fn format_behind(report: &BackupReport) -> String {
    let format_problem = |BackupProblem { name, current_at, reason }: &BackupProblem| {
        format!("{name} is behind since {}: {reason}", format_timestamp(*current_at))
    };
    let counts = [
        (report.disabled_count, "disks of tenants that are disabled or destroyed at the source may lack changes"),
        (
            report.unconfirmed_count,
            "missing disks are kept, because a source of release 0.5.0 cannot confirm a deletion",
        ),
    ];
    let counts = counts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{count} {text}"));
    let warnings = report.warnings.iter().cloned().chain(counts).map(|warning| format!("warning: {warning}\n"));
    format_findings(&Vec::from_iter(report.behind.iter().map(format_problem)), report.behind_count)
        + &String::from_iter(warnings)
}

#[derive(clap::Args)]
pub struct RunArgs {}

impl Action for RunArgs {
    type Output = BackupReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<BackupReport> {
        let spinner = ProgressBar::new_spinner();
        let result = client.run_backup(|report| spinner.set_message(format_totals(&report))).await;
        spinner.finish_and_clear();
        Ok(result?)
    }

    fn format_output(&self, report: &BackupReport) -> String {
        format_behind(report) + &format_totals(report)
    }

    fn check_output(&self, report: &BackupReport) -> anyhow::Result<()> {
        anyhow::ensure!(report.behind_count == 0, "disks whose backup is behind: {}", report.behind_count);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Name of a disk at the source, whose restore points to list
    name: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum StatusOutput {
    Cluster(Box<BackupStatus>),
    Disk(DiskBackupList),
}

fn format_status(status: &BackupStatus) -> String {
    let lag = humantime::format_duration(Duration::from_secs(status.lag_seconds));
    let mut fields = vec![("lag", lag.to_string()), ("coordinator", status.coordinator.clone())];
    fields.extend(status.source.clone().map(|source| ("source", source)));
    fields.extend(status.retention.clone().map(|retention| ("retention", retention)));
    let last_pass = status.last_pass.as_ref().map(|pass| {
        let (start, seconds) = (format_timestamp(pass.started_at), pass.finished_at.saturating_sub(pass.started_at));
        format!("{start}, {seconds} s; {}", format_totals(&pass.report))
    });
    fields.push(("last pass", last_pass.unwrap_or_else(|| "none has finished".to_owned())));
    fields.extend(status.running.as_ref().map(|report| ("running pass", format_totals(report))));
    fields.extend(status.error.clone().map(|error| ("error", error)));
    format_fields(fields) + &status.last_pass.as_ref().map(|pass| format_behind(&pass.report)).unwrap_or_default()
}

fn format_backup(DiskBackup { name, id, deleted_at, missing_since, restore_points }: &DiskBackup) -> String {
    let deletion = deleted_at.map(|time| format!(", deleted at the source by {}", format_timestamp(time)));
    let deletion =
        deletion.or(missing_since.map(|time| format!(", missing at the source since {}", format_timestamp(time))));
    let format_row = |point: &RestorePoint| {
        let expiry = point.expires_at.map_or("-".to_owned(), format_timestamp);
        let state = match (point.damaged, point.may_lack_writes) {
            (true, _) => "damaged",
            (false, true) => "last-flush",
            (false, false) => "ok",
        }
        .to_owned();
        [format_timestamp(point.time), format_size(point.size), point.snapshots.len().to_string(), expiry, state]
    };
    let table = format_table(["TIME", "SIZE", "SNAPSHOTS", "EXPIRES", "STATE"], restore_points.iter().map(format_row));
    format!("{name} (id {id}{})\n{table}\n", deletion.unwrap_or_default())
}

impl Action for StatusArgs {
    type Output = StatusOutput;

    async fn execute(&self, client: &Client) -> anyhow::Result<StatusOutput> {
        Ok(match &self.name {
            Some(name) => StatusOutput::Disk(client.get_disk_backups(name).await?),
            None => StatusOutput::Cluster(client.get_backup_status().await?.into()),
        })
    }

    fn format_output(&self, output: &StatusOutput) -> String {
        match output {
            StatusOutput::Cluster(status) => format_status(status),
            StatusOutput::Disk(list) => list.backups.iter().map(format_backup).collect(),
        }
    }
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// Name of a disk at the source [default: all disks]
    name: Option<String>,
}

fn format_verification(report: &BackupVerifyReport) -> String {
    let BackupVerifyReport { disk_count, compared_count, compared_bytes, problem_count, .. } = report;
    format!(
        "read the backups of {disk_count} disks; {compared_count} snapshots equal the source ({} compared); problems: {problem_count}",
        format_size(*compared_bytes)
    )
}

impl Action for VerifyArgs {
    type Output = BackupVerifyReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<BackupVerifyReport> {
        let (spinner, request) = (ProgressBar::new_spinner(), BackupVerifyRequest { name: self.name.clone() });
        let result = client.verify_backup(&request, |report| spinner.set_message(format_verification(&report))).await;
        spinner.finish_and_clear();
        Ok(result?)
    }

    fn format_output(&self, report: &BackupVerifyReport) -> String {
        format_findings(&report.problems, report.problem_count) + &format_verification(report)
    }

    fn check_output(&self, report: &BackupVerifyReport) -> anyhow::Result<()> {
        check_damage(report.problem_count, "problems found")
    }
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Name of the disk at the source
    #[arg(required_unless_present = "all", conflicts_with_all = ["all", "include_deleted"])]
    name: Option<String>,
    /// Restore every disk that the source had
    #[arg(long)]
    all: bool,
    /// Use the newest restore point up to this time, such as 2027-01-31T12:00:00Z, or 2h for two hours ago
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    /// Name of the new disk [default: NAME]
    #[arg(long = "as", value_name = "NEW_NAME", conflicts_with_all = ["all", "add_prefix"])]
    new_name: Option<String>,
    /// Start the name of each new disk with this text, as for a drill
    #[arg(long, value_name = "TEXT")]
    add_prefix: Option<String>,
    /// Select one of several disks that have had NAME, by its id at the source
    #[arg(long, conflicts_with = "all")]
    id: Option<String>,
    /// With --all, also restore the disks that had been deleted at the source
    #[arg(long)]
    include_deleted: bool,
}

/// Returns the Unix second of an RFC 3339 time in UTC, or of a duration before now.
fn parse_time(text: &str) -> Result<u64, &'static str> {
    let time = humantime::parse_rfc3339_weak(text.trim()).ok();
    let time = time.or_else(|| SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?));
    let seconds = time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).map(|duration| duration.as_secs());
    seconds.ok_or("expected a time in UTC, such as 2027-01-31T12:00:00Z, or an age, such as 2h")
}

#[derive(Serialize)]
pub struct RestoreFailure {
    name: String,
    error: ApiError,
}

#[derive(Default, Serialize)]
pub struct RestoreOutput {
    restored: Vec<Restoration>,
    /// The names that were deleted at the source, or have no restore point up to `--at`.
    skipped: Vec<String>,
    failed: Vec<RestoreFailure>,
}

impl RestoreArgs {
    async fn restore_disk(&self, client: &Client, name: &str) -> Result<Restoration, ApiError> {
        let new_name = self.new_name.clone().or_else(|| Some(format!("{}{name}", self.add_prefix.as_ref()?)));
        let skip_deleted = self.all && !self.include_deleted;
        client
            .restore_backup(name, &BackupRestoreRequest { at: self.at, id: self.id.clone(), new_name, skip_deleted })
            .await
    }

    async fn restore_all_disks(&self, client: &Client) -> anyhow::Result<RestoreOutput> {
        let (mut names, mut query) = (Vec::new(), BackupListQuery::default());
        loop {
            let page = client.list_backup_names(&query).await?;
            names.extend(page.names);
            query.after = page.next_after;
            if query.after.is_none() {
                break;
            }
        }
        if names.is_empty() {
            let message = format!("the cluster at {} has no backups: is it the backup's target?", client.api_url());
            return Err(ApiError::new(ErrorKind::NotFound, message).into());
        }
        let (bar, mut output) = (ProgressBar::new(names.len() as u64), RestoreOutput::default());
        let restores = stream::iter(names).map(async |name| (self.restore_disk(client, &name).await, name));
        let mut results = std::pin::pin!(restores.buffered(CONCURRENT_RESTORE_COUNT));
        while let Some((result, name)) = results.next().await {
            match result {
                Ok(restoration) => output.restored.push(restoration),
                Err(error) if error.kind == ErrorKind::NotFound => output.skipped.push(name),
                Err(error) => output.failed.push(RestoreFailure { name, error }),
            }
            bar.inc(1);
        }
        bar.finish_and_clear();
        Ok(output)
    }
}

fn format_restoration(Restoration { creation, restore_point }: &Restoration) -> String {
    let (name, time) = (&creation.disk.name, format_timestamp(restore_point.time));
    let warning = match (restore_point.damaged, restore_point.may_lack_writes) {
        (true, _) => "; WARNING: its replica is damaged, so its data may be wrong",
        (false, true) => "; its host had been taken over, so it may lack the writes since the last flush",
        (false, false) => "",
    };
    match creation.already_existed {
        true => format!("{name} was restored from {time} before, and keeps what was written since{warning}\n"),
        false => format!("restored {name} from {time}{warning}\n"),
    }
}

impl Action for RestoreArgs {
    type Output = RestoreOutput;

    async fn execute(&self, client: &Client) -> anyhow::Result<RestoreOutput> {
        match &self.name {
            Some(name) => {
                Ok(RestoreOutput { restored: vec![self.restore_disk(client, name).await?], ..Default::default() })
            }
            None => self.restore_all_disks(client).await,
        }
    }

    fn format_output(&self, RestoreOutput { restored, skipped, failed }: &RestoreOutput) -> String {
        let mut text: String = restored.iter().map(format_restoration).collect();
        text.extend(failed.iter().map(|RestoreFailure { name, error }| format!("cannot restore {name}: {error}\n")));
        if !skipped.is_empty() {
            let hint =
                if self.include_deleted { "" } else { ", or were deleted at the source (see --include-deleted)" };
            text += &format!("skipped {} disks that had no restore point at that time{hint}\n", skipped.len());
        }
        text
    }

    fn check_output(&self, output: &RestoreOutput) -> anyhow::Result<()> {
        anyhow::ensure!(output.failed.is_empty(), "disks that were not restored: {}", output.failed.len());
        anyhow::ensure!(!output.restored.is_empty(), "no disk was restored");
        Ok(())
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum AcceptedChange {
    /// Back up the cluster to which --backup-source leads now, after a move or a rebuild
    Source,
    /// Apply this host's --backup-keep and --backup-keep-deleted, although they are shorter than the stored ones
    Retention,
    /// Make the tenant NAME follow the one that has this name at the source now
    Tenant,
    /// Count the disk NAME, which the source has lost, as deleted, so that its backup expires
    Deletion,
}

#[derive(clap::Args)]
pub struct AcceptArgs {
    change: AcceptedChange,
    /// Name of the tenant, or of the disk at the source
    name: Option<String>,
    /// With `deletion`, select every missing disk
    #[arg(long, conflicts_with = "name")]
    all: bool,
}

impl Action for AcceptArgs {
    type Output = BackupAcceptance;

    async fn execute(&self, client: &Client) -> anyhow::Result<BackupAcceptance> {
        let mut request = BackupAcceptRequest::default();
        match (self.change, self.name.clone(), self.all) {
            (AcceptedChange::Source, None, false) => request.source = true,
            (AcceptedChange::Retention, None, false) => request.retention = true,
            (AcceptedChange::Tenant, Some(name), _) => request.tenant = Some(name),
            (AcceptedChange::Deletion, Some(name), _) => request.deletion = Some(name),
            (AcceptedChange::Deletion, None, true) => request.all_deletions = true,
            _ => {
                let message = "expected `source`, `retention`, `tenant NAME`, `deletion NAME` or `deletion --all`";
                return Err(ApiError::invalid_argument(message).into());
            }
        }
        Ok(client.accept_backup_changes(&request).await?)
    }

    fn format_output(&self, acceptance: &BackupAcceptance) -> String {
        acceptance.changes.join("\n")
    }
}

#[test]
fn parses_times_in_utc_and_ages() {
    assert_eq!(["1970-01-02T00:00:01Z", "1970-01-02 00:00:01"].map(parse_time), [Ok(86_401); 2]);
    let age = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs().abs_diff(parse_time("2h").unwrap());
    assert!(age.abs_diff(7200) < 60, "age={age}");
    for text in ["", "yesterday", "1970-01-02T00:00:01+02:00", "100years"] {
        assert!(parse_time(text).is_err(), "{text:?}");
    }
}
