//! `usage`.

use wakedisk_api::{Client, ContentUsage, DiskUsage, format_size};

use super::Action;
use crate::output::format_table;

#[derive(clap::Args)]
pub struct UsageArgs {
    /// Name of the disk
    name: String,
    /// Report the last deleted disk of that name instead
    #[arg(long)]
    deleted: bool,
    /// Report this deleted disk of that name instead. `list-deleted` prints the ids
    #[arg(long, requires = "deleted")]
    id: Option<String>,
}

impl Action for UsageArgs {
    type Output = DiskUsage;

    async fn execute(&self, client: &Client) -> anyhow::Result<DiskUsage> {
        match self.deleted {
            true => Ok(client.get_deleted_disk_usage(&self.name, self.id.as_deref()).await?),
            false => Ok(client.get_disk_usage(&self.name).await?),
        }
    }

    fn format_output(&self, DiskUsage { name, total, current, snapshots, .. }: &DiskUsage) -> String {
        let format_row =
            |label, usage: &ContentUsage| [label, format_size(usage.exclusive_bytes), format_size(usage.shared_bytes)];
        let rows = snapshots.iter().map(|snapshot| format_row(format!("{name}@{}", snapshot.name), &snapshot.usage));
        let last_rows = [format_row(name.clone(), current), format_row("(total)".to_owned(), total)];
        format_table(["NAME", "EXCLUSIVE", "SHARED"], rows.chain(last_rows))
    }
}
