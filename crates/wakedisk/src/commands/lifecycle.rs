//! `resize` and `snapshot`.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use wakedisk_api::{
    Client, DiscardQuery, Disk, DiskState, Snapshot, SnapshotList, SnapshotRequest, format_size, parse_size,
};

use super::deletion::Deletion;
use super::{Action, ClientCommand};
use crate::output::{format_table, format_timestamp};

#[derive(Clone)]
pub struct SnapshotPath {
    pub disk: String,
    pub snapshot: String,
}

impl FromStr for SnapshotPath {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (disk, snapshot) = text.split_once('@').ok_or("expected DISK@SNAPSHOT")?;
        Ok(Self { disk: disk.to_owned(), snapshot: snapshot.to_owned() })
    }
}

impl fmt::Display for SnapshotPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.disk, self.snapshot)
    }
}

#[derive(clap::Args)]
pub struct ResizeArgs {
    /// Name of the disk
    name: String,
    /// New size in binary units, such as 60G
    #[arg(value_parser = parse_size, allow_hyphen_values = true)]
    size: u64,
}

impl Action for ResizeArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> anyhow::Result<Disk> {
        Ok(client.resize_disk(&self.name, self.size).await?)
    }

    fn format_output(&self, disk: &Disk) -> String {
        let hint = if disk.state == DiskState::Awake { "; an NBD client sees it after reconnecting" } else { "" };
        format!("{} has a size of {}{hint}", disk.name, format_size(disk.size))
    }
}

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Snapshot an awake or sleeping disk
    Create(ClientCommand<CreateSnapshotArgs>),
    /// List a disk's snapshots, oldest first
    List(ClientCommand<ListSnapshotsArgs>),
    /// Delete a snapshot. Its forks are not affected
    Delete(ClientCommand<DeleteSnapshotArgs>),
    /// Replace the content of a sleeping disk by that of a snapshot
    Restore(ClientCommand<RestoreSnapshotArgs>),
}

impl SnapshotCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(command) => command.run().await,
            Self::List(command) => command.run().await,
            Self::Delete(command) => command.run().await,
            Self::Restore(command) => command.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct CreateSnapshotArgs {
    /// The snapshot's name follows the rules of disk names
    #[arg(value_name = "DISK@SNAPSHOT")]
    path: SnapshotPath,
    /// Let garbage collection delete the snapshot after this long, such as 12h or 7days. Its forks are not affected
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    expires_in: Option<NonZeroU32>,
}

/// Returns whole seconds.
fn parse_lifetime(text: &str) -> Result<NonZeroU32, String> {
    let seconds = humantime::parse_duration(text).map_err(|error| error.to_string())?.as_secs();
    u32::try_from(seconds).ok().and_then(NonZeroU32::new).ok_or("expected 1s to 136years".into())
}

impl Action for CreateSnapshotArgs {
    type Output = Snapshot;

    async fn execute(&self, client: &Client) -> anyhow::Result<Snapshot> {
        let request = SnapshotRequest {
            name: self.path.snapshot.clone(),
            expires_in_seconds: self.expires_in,
            ..Default::default()
        };
        Ok(client.create_expiring_snapshot(&self.path.disk, &request).await?)
    }

    fn format_output(&self, snapshot: &Snapshot) -> String {
        let expiry = snapshot.expires_at.map(|time| format!("; it expires at {}", format_timestamp(time)));
        format!("created {} at generation {}{}", self.path, snapshot.generation, expiry.unwrap_or_default())
    }
}

#[derive(clap::Args)]
pub struct ListSnapshotsArgs {
    /// Name of the disk
    disk: String,
}

impl Action for ListSnapshotsArgs {
    type Output = SnapshotList;

    async fn execute(&self, client: &Client) -> anyhow::Result<SnapshotList> {
        Ok(client.list_snapshots(&self.disk).await?)
    }

    fn format_output(&self, list: &SnapshotList) -> String {
        let rows =
            list.snapshots.iter().map(|Snapshot { disk, name, size, generation, created_at, expires_at, .. }| {
                let expiry = expires_at.map_or("-".into(), format_timestamp);
                [
                    format!("{disk}@{name}"),
                    format_size(*size),
                    generation.to_string(),
                    format_timestamp(*created_at),
                    expiry,
                ]
            });
        format_table(["SNAPSHOT", "SIZE", "GENERATION", "CREATED", "EXPIRES"], rows)
    }
}

#[derive(clap::Args)]
pub struct DeleteSnapshotArgs {
    /// The snapshot to delete
    #[arg(value_name = "DISK@SNAPSHOT")]
    path: SnapshotPath,
}

impl Action for DeleteSnapshotArgs {
    type Output = Deletion;

    async fn execute(&self, client: &Client) -> anyhow::Result<Deletion> {
        client.delete_snapshot(&self.path.disk, &self.path.snapshot).await?;
        Ok(Deletion { deleted: self.path.to_string() })
    }

    fn format_output(&self, deletion: &Deletion) -> String {
        format!("deleted {}", deletion.deleted)
    }
}

#[derive(clap::Args)]
#[command(after_help = "The disk's current content is lost unless it has a snapshot too. All snapshots are kept.")]
pub struct RestoreSnapshotArgs {
    /// The disk, and the snapshot to return it to
    #[arg(value_name = "DISK@SNAPSHOT")]
    path: SnapshotPath,
    /// If the holder was taken over and does not answer, end its guest instead of failing
    #[arg(long)]
    discard_unflushed: bool,
}

impl Action for RestoreSnapshotArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> anyhow::Result<Disk> {
        let query = DiscardQuery { discard_unflushed: self.discard_unflushed };
        Ok(client.restore_snapshot_with(&self.path.disk, &self.path.snapshot, query).await?)
    }

    fn format_output(&self, disk: &Disk) -> String {
        format!("restored {} ({})", self.path, format_size(disk.size))
    }
}
