//! `hosts`, `cordon`, `uncordon`, `drain` and `metrics`.

use std::collections::BTreeMap;

use wakedisk_api::{Client, DrainQuery, DrainReport, Host, HostList, LogServer};

use super::Action;
use crate::output::format_table;

fn format_state(host: &Host) -> String {
    host.error.as_ref().map_or(host.state.to_string(), |error| format!("{}: {error}", host.state))
}

#[derive(clap::Args)]
pub struct HostsArgs {}

impl Action for HostsArgs {
    type Output = HostList;

    async fn execute(&self, client: &Client) -> anyhow::Result<HostList> {
        Ok(HostList { hosts: client.list_hosts().await? })
    }

    fn format_output(&self, list: &HostList) -> String {
        let rows = list.hosts.iter().map(|host| {
            let (state, zone) = (format_state(host), host.zone.clone().unwrap_or_else(|| "-".to_owned()));
            [
                host.name.clone(),
                host.api_url.clone(),
                zone,
                host.version.clone(),
                host.awake_disk_count.to_string(),
                state,
            ]
        });
        let table = format_table(["NAME", "API", "ZONE", "VERSION", "AWAKE", "STATE"], rows);
        Vec::from_iter([table].into_iter().chain(format_log_servers(&list.hosts))).join("\n\n")
    }
}

/// Returns a table with a row for each log server of any of `hosts`, if there is one.
fn format_log_servers(hosts: &[Host]) -> Option<String> {
    let mut views_by_url = BTreeMap::<&str, Vec<(&str, &LogServer)>>::new();
    for host in hosts {
        host.log_servers
            .iter()
            .for_each(|server| views_by_url.entry(&server.url).or_default().push((&host.name, server)));
    }
    let rows = views_by_url.iter().map(|(url, views)| {
        let zone = views.iter().find_map(|(_, server)| server.zone.clone()).unwrap_or("-".to_owned());
        let member_count = views.iter().filter(|(_, server)| server.is_member).count();
        let errors = Vec::from_iter(views.iter().filter_map(|(name, server)| Some((name, server.error.as_ref()?))));
        let state = match errors[..] {
            [] => match views.iter().find_map(|(name, server)| Some((name, server.warning.as_ref()?))) {
                Some((name, warning)) => format!("healthy, but too small for {name}: {warning}"),
                None => "healthy".to_owned(),
            },
            [(name, error)] => format!("unusable for {name}: {error}"),
            [(name, error), ..] => format!("unusable for {} hosts, such as {name}: {error}", errors.len()),
        };
        [url.to_string(), zone, member_count.to_string(), state]
    });
    (!views_by_url.is_empty()).then(|| format_table(["LOG SERVER", "ZONE", "HOSTS", "STATE"], rows))
}

/// The arguments of `cordon` if `IS_CORDONED`, and else those of `uncordon`.
#[derive(clap::Args)]
pub struct CordonArgs<const IS_CORDONED: bool> {
    /// Name of the host
    host: String,
}

impl<const IS_CORDONED: bool> Action for CordonArgs<IS_CORDONED> {
    type Output = Host;

    async fn execute(&self, client: &Client) -> anyhow::Result<Host> {
        Ok(if IS_CORDONED { client.cordon_host(&self.host).await? } else { client.uncordon_host(&self.host).await? })
    }

    fn format_output(&self, host: &Host) -> String {
        format!("{} is {}", host.name, format_state(host))
    }
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// Name of the host [default: the host at --api]
    host: Option<String>,
    /// Accept wakes again, unless the host is cordoned. No disk is woken
    #[arg(long)]
    undo: bool,
    /// Accept the last flush of the disks that the host held when it crashed, instead of failing
    #[arg(long, conflicts_with = "undo")]
    discard_unflushed: bool,
}

#[derive(serde::Serialize)]
pub struct DrainOutput {
    #[serde(flatten)]
    report: DrainReport,
    /// The state after `--undo`.
    #[serde(skip)]
    state: Option<String>,
}

impl Action for DrainArgs {
    type Output = DrainOutput;

    async fn execute(&self, client: &Client) -> anyhow::Result<DrainOutput> {
        let host = match (&self.host, self.undo) {
            (None, false) if !self.discard_unflushed => {
                return Ok(DrainOutput { report: client.drain_host().await?, state: None });
            }
            (name, false) => {
                let name = match name {
                    Some(name) => name.clone(),
                    None => client.get_host().await?.name,
                };
                let query = DrainQuery { discard_unflushed: self.discard_unflushed };
                return Ok(DrainOutput { report: client.drain_with_query(&name, query).await?, state: None });
            }
            (Some(name), true) => client.cancel_named_drain(name).await?,
            (None, true) => client.cancel_drain().await?,
        };
        let state = Some(format_state(&host));
        Ok(DrainOutput { report: DrainReport { host: host.name, slept_disks: Vec::new() }, state })
    }

    fn format_output(&self, DrainOutput { report: DrainReport { host, slept_disks }, state }: &DrainOutput) -> String {
        if let Some(state) = state {
            return format!("{host} is {state}");
        }
        let slept_lines: String = slept_disks.iter().map(|name| format!("{name} is asleep\n")).collect();
        format!("{slept_lines}{host} is drained, and refuses wakes until `wakedisk uncordon {host}` or a restart")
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
