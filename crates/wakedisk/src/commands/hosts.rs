//! `hosts`, `drain` and `metrics`.

use wakedisk_api::{Client, DrainReport, HostList};

use super::Action;
use crate::output::format_table;

#[derive(clap::Args)]
pub struct HostsArgs {}

impl Action for HostsArgs {
    type Output = HostList;

    async fn execute(&self, client: &Client) -> anyhow::Result<HostList> {
        Ok(HostList { hosts: client.list_hosts().await? })
    }

    fn format_output(&self, list: &HostList) -> String {
        let rows = list.hosts.iter().map(|host| {
            let state = host.error.as_ref().map_or(host.state.to_string(), |error| format!("{}: {error}", host.state));
            [host.name.clone(), host.api_url.clone(), host.version.clone(), host.awake_disk_count.to_string(), state]
        });
        format_table(["NAME", "API", "VERSION", "AWAKE", "STATE"], rows)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Acts on the host at --api.")]
pub struct DrainArgs {
    /// Accept wakes again. No disk is woken
    #[arg(long)]
    undo: bool,
}

impl Action for DrainArgs {
    type Output = DrainReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<DrainReport> {
        if self.undo {
            return Ok(DrainReport { host: client.cancel_drain().await?.name, slept_disks: Vec::new() });
        }
        Ok(client.drain_host().await?)
    }

    fn format_output(&self, report: &DrainReport) -> String {
        if self.undo {
            return format!("{} accepts wakes", report.host);
        }
        let slept_lines: String = report.slept_disks.iter().map(|name| format!("{name} is asleep\n")).collect();
        format!("{slept_lines}{} is drained and refuses wakes until `wakedisk drain --undo`", report.host)
    }
}

#[derive(clap::Args)]
pub struct MetricsArgs {}

impl Action for MetricsArgs {
    type Output = String;

    async fn execute(&self, client: &Client) -> anyhow::Result<String> {
        Ok(client.get_metrics().await?)
    }

    fn format_output(&self, metrics: &String) -> String {
        metrics.clone()
    }
}
