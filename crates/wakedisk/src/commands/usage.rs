//! `usage`.

use serde::Serialize;
use wakedisk_api::{Client, ContentUsage, DiskUsage, TotalUsage, TotalUsageQuery, format_size};

use super::Action;
use crate::output::{format_fields, format_table};

#[derive(clap::Args)]
pub struct UsageArgs {
    /// Name of the disk
    #[arg(required_unless_present_any = ["prefix", "tenant"], conflicts_with_all = ["prefix", "tenant"])]
    name: Option<String>,
    /// Report the last deleted disk of that name instead
    #[arg(long, conflicts_with_all = ["prefix", "tenant"])]
    deleted: bool,
    /// Report this deleted disk of that name instead. `list-deleted` prints the ids
    #[arg(long, requires = "deleted", conflicts_with_all = ["prefix", "tenant"])]
    id: Option<String>,
    /// Add up the live and deleted disks whose names start with this text, which may be empty
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Add up the live and deleted disks of this tenant
    #[arg(long)]
    tenant: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Usage {
    Disk(DiskUsage),
    Total(TotalUsage),
}

fn format_disk_usage(DiskUsage { name, total, current, snapshots, .. }: &DiskUsage) -> String {
    let format_row =
        |label, usage: &ContentUsage| [label, format_size(usage.exclusive_bytes), format_size(usage.shared_bytes)];
    let rows = snapshots.iter().map(|snapshot| format_row(format!("{name}@{}", snapshot.name), &snapshot.usage));
    let last_rows = [format_row(name.clone(), current), format_row("(total)".to_owned(), total)];
    format_table(["NAME", "EXCLUSIVE", "SHARED"], rows.chain(last_rows))
}

fn format_total_usage(usage: &TotalUsage) -> String {
    let damaged_names = Vec::from_iter(usage.damaged_names.iter().cloned()).join(", ");
    let fields = [
        ("disks", Some(usage.disk_count.to_string())),
        ("size", Some(format_size(usage.size))),
        ("stored", Some(format_size(usage.stored_bytes))),
        ("shared", Some(format_size(usage.shared_bytes))),
        ("deleted disks", Some(usage.deleted_disk_count.to_string())),
        ("retained", Some(format_size(usage.retained_bytes))),
        ("quota", usage.quota.map(|quota| quota.to_string())),
        ("damaged, not counted", Some(damaged_names).filter(|names| !names.is_empty())),
    ];
    format_fields(fields.into_iter().filter_map(|(label, value)| Some((label, value?))))
}

impl Action for UsageArgs {
    type Output = Usage;

    async fn execute(&self, client: &Client) -> anyhow::Result<Usage> {
        Ok(match &self.name {
            Some(name) if self.deleted => Usage::Disk(client.get_deleted_disk_usage(name, self.id.as_deref()).await?),
            Some(name) => Usage::Disk(client.get_disk_usage(name).await?),
            None => {
                let query = TotalUsageQuery { prefix: self.prefix.clone(), tenant: self.tenant.clone(), after: None };
                Usage::Total(client.get_total_usage(query).await?)
            }
        })
    }

    fn format_output(&self, usage: &Usage) -> String {
        match usage {
            Usage::Disk(usage) => format_disk_usage(usage),
            Usage::Total(usage) => format_total_usage(usage),
        }
    }
}
