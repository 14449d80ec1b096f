//! `status`.

use std::time::Duration;

use serde::Serialize;
use wakedisk_api::{Activity, Client, ContentUsage, DiskStatus, ExportStatus, Latency, format_size};

use super::Action;
use super::disks::{format_labels, format_limits};
use crate::output::{format_fields, format_timestamp};

/// Usage takes store requests, and the status must not wait for a store that fails.
const USAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct StatusOutput {
    #[serde(flatten)]
    status: DiskStatus,
    /// `None` if the host did not report it within [`USAGE_TIMEOUT`].
    usage: Option<UsageSummary>,
}

#[derive(Serialize)]
struct UsageSummary {
    stored_bytes: u64,
    #[serde(flatten)]
    total: ContentUsage,
}

fn format_usage(usage: Option<&UsageSummary>) -> String {
    let Some(UsageSummary { total, .. }) = usage else { return "unknown; see `wakedisk usage`".into() };
    format!("{} exclusive, {} shared", format_size(total.exclusive_bytes), format_size(total.shared_bytes))
}

fn format_activity(activity: &Activity) -> Vec<(&'static str, String)> {
    let Activity { idle_seconds, window_seconds, read_count, write_count, flush_count, .. } = activity;
    let (read_size, written_size) = (format_size(activity.read_bytes), format_size(activity.written_bytes));
    let requests = format!(
        "{read_count} reads ({read_size}), {write_count} writes ({written_size}) and {flush_count} flushes \
         in {window_seconds} s"
    );
    let mut fields = vec![("idle", format!("{idle_seconds} s")), ("activity", requests)];
    if let Some(Latency { p50_microseconds, p99_microseconds, max_microseconds }) = activity.flush_latency {
        let [p50, p99, max] = [p50_microseconds, p99_microseconds, max_microseconds].map(|value| value as f64 / 1000.0);
        fields.push(("flush latency", format!("p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")));
    }
    fields
}

fn format_write_state(export: &ExportStatus) -> Vec<(&'static str, String)> {
    let mode = match export {
        ExportStatus { is_mappable: true, .. } => "mappable",
        ExportStatus { is_write_through: true, .. } => "write-through",
        _ => "write cache",
    };
    let mut fields = vec![("mode", mode.to_owned())];
    fields.extend(export.oldest_unflushed_write_seconds.map(|age| ("oldest unflushed write", format!("{age} s"))));
    let warning = "the guest has never flushed, so its fsync may make nothing durable: check the VMM's cache mode";
    fields.extend(export.is_missing_flushes.then(|| ("warning", warning.to_owned())));
    fields
}

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Name of the disk
    name: String,
}

impl Action for StatusArgs {
    type Output = StatusOutput;

    async fn execute(&self, client: &Client) -> anyhow::Result<StatusOutput> {
        let usage_client = client.with_timeout(client.timeout().min(USAGE_TIMEOUT));
        let get_usage = async { Ok(usage_client.get_disk_usage(&self.name).await.ok()) };
        let (status, usage) = tokio::try_join!(client.get_disk_status(&self.name), get_usage)?;
        let usage = usage.map(|usage| UsageSummary { stored_bytes: usage.stored_bytes, total: usage.total });
        Ok(StatusOutput { status, usage })
    }

    fn format_output(&self, StatusOutput { status, usage }: &StatusOutput) -> String {
        let disk = &status.disk;
        let mut fields = vec![
            ("name", disk.name.clone()),
            ("id", disk.id.clone()),
            ("size", format_size(disk.size)),
            ("created", format_timestamp(disk.created_at)),
            ("usage", format_usage(usage.as_ref())),
        ];
        fields.extend(disk.tenant.clone().map(|tenant| ("tenant", tenant)));
        if let Some(parent) = &disk.parent {
            let snapshot = parent.snapshot.as_ref().map(|name| format!("@{name}"));
            fields.push(("parent", format!("{}{}", parent.disk, snapshot.unwrap_or_default())));
        }
        fields.extend((!disk.labels.is_empty()).then(|| ("labels", format_labels(&disk.labels))));
        fields.push(("state", disk.state.to_string()));
        fields.extend(disk.host.clone().map(|host| ("host", host)));
        let last_holder = disk.last_holder.as_ref();
        fields.extend(last_holder.map(|last| {
            let note = if last.has_discarded_flushes { ", which discarded flushes" } else { "" };
            ("last holder", format!("{}, released by {}{note}", last.host, last.reason))
        }));
        fields.extend([("epoch", disk.epoch.to_string()), ("generation", disk.generation.to_string())]);
        if let Some(export) = &status.export {
            fields.extend([
                ("durable generation", export.durable_generation.to_string()),
                ("checkpoint generation", export.checkpoint_generation.to_string()),
                ("dirty", format_size(export.dirty_bytes)),
                ("limits", format_limits(&export.limits)),
                ("uri", export.uri.clone()),
            ]);
            fields.extend(format_write_state(export));
            fields.extend(export.activity.iter().flat_map(format_activity));
        }
        fields.extend(status.stall_reason.clone().map(|reason| ("stalled", reason)));
        fields.extend(status.failure.clone().map(|failure| ("failed", failure)));
        fields.extend(status.cache_error.clone().map(|error| ("cache", error)));
        format_fields(fields)
    }
}
