//! `delete`, `undelete` and `list-deleted`.

use serde::Serialize;
use wakedisk_api::{
    Client, Creation, DeletedDisk, DeletedDiskPage, DiscardQuery, PurgeRequest, UndeleteRequest, format_size,
};

use super::Action;
use super::disks::format_damaged_names;
use crate::output::{format_table, format_timestamp};

#[derive(Serialize)]
pub struct Deletion {
    pub deleted: String,
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// Name of the disk
    name: String,
    /// Delete the data too, irreversibly. Also purges the last disk of that name if it is already deleted
    #[arg(long)]
    purge: bool,
    /// Purge this deleted disk of that name instead. `list-deleted` prints the ids
    #[arg(long, requires = "purge")]
    id: Option<String>,
    /// Purge the disks of that name whose heads are damaged instead. Their data stays in the store
    #[arg(long, requires = "purge", conflicts_with = "id")]
    damaged: bool,
    /// If the holder was taken over and does not answer, end its guest instead of failing
    #[arg(long, conflicts_with_all = ["id", "damaged"])]
    discard_unflushed: bool,
}

impl Action for DeleteArgs {
    type Output = Deletion;

    async fn execute(&self, client: &Client) -> anyhow::Result<Deletion> {
        let (id, damaged, discard_unflushed) = (self.id.clone(), self.damaged, self.discard_unflushed);
        match self.purge {
            true => client.purge_disk_with(&self.name, &PurgeRequest { id, damaged, discard_unflushed }).await?,
            false => client.delete_disk_with(&self.name, DiscardQuery { discard_unflushed }).await?,
        }
        Ok(Deletion { deleted: self.name.clone() })
    }

    fn format_output(&self, deletion: &Deletion) -> String {
        format!("{} {}", if self.purge { "purged" } else { "deleted" }, deletion.deleted)
    }
}

#[derive(clap::Args)]
pub struct UndeleteArgs {
    /// Name that the disk had when it was deleted
    name: String,
    /// Give the disk another name
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<String>,
    /// Undelete this disk of that name instead of the last one. `list-deleted` prints the ids
    #[arg(long)]
    id: Option<String>,
}

impl Action for UndeleteArgs {
    type Output = Creation;

    async fn execute(&self, client: &Client) -> anyhow::Result<Creation> {
        let request = UndeleteRequest { name: self.new_name.clone(), id: self.id.clone() };
        Ok(client.undelete_disk(&self.name, &request).await?)
    }

    fn format_output(&self, Creation { disk, already_existed, .. }: &Creation) -> String {
        match already_existed {
            true => format!("{} is already undeleted", disk.name),
            false => format!("undeleted {} ({})", disk.name, format_size(disk.size)),
        }
    }
}

#[derive(clap::Args)]
pub struct ListDeletedArgs {}

impl Action for ListDeletedArgs {
    type Output = DeletedDiskPage;

    async fn execute(&self, client: &Client) -> anyhow::Result<DeletedDiskPage> {
        Ok(client.merge_deleted_disk_pages().await?)
    }

    fn format_output(&self, page: &DeletedDiskPage) -> String {
        let rows = page.disks.iter().map(|DeletedDisk { name, id, size, snapshot_count, deleted_at, .. }| {
            [name.clone(), id.clone(), format_size(*size), snapshot_count.to_string(), format_timestamp(*deleted_at)]
        });
        format_table(["NAME", "ID", "SIZE", "SNAPSHOTS", "DELETED"], rows) + &format_damaged_names(&page.damaged_names)
    }
}
