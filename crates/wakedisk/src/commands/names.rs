//! `list-names`.

use wakedisk_api::{Client, NameBatch};

use super::Action;

#[derive(clap::Args)]
pub struct ListNamesArgs {
    /// Only the names that start with this text
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
}

impl Action for ListNamesArgs {
    type Output = NameBatch;

    async fn execute(&self, client: &Client) -> anyhow::Result<NameBatch> {
        Ok(NameBatch { names: client.list_disk_names(self.prefix.as_deref().unwrap_or_default()).await? })
    }

    fn format_output(&self, output: &NameBatch) -> String {
        output.names.join("\n")
    }
}
