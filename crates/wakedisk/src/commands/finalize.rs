//! `finalize`.

use indicatif::ProgressBar;
use wakedisk_api::{Client, FinalizeReport};

use super::Action;

#[derive(clap::Args)]
#[command(
    after_help = "Run it once every host has been upgraded. It stops no guest, and cannot be undone: hosts of the \
                        previous release cannot use the bucket afterwards. If it is interrupted, run it again."
)]
pub struct FinalizeArgs {}

impl Action for FinalizeArgs {
    type Output = FinalizeReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<FinalizeReport> {
        let spinner = ProgressBar::new_spinner();
        let show_progress = |report: FinalizeReport| {
            spinner.set_message(format!("examined {} of {} disks", report.examined_disk_count, report.disk_count));
        };
        let result = client.finalize_bucket(show_progress).await;
        spinner.finish_and_clear();
        Ok(result?)
    }

    fn format_output(&self, report: &FinalizeReport) -> String {
        match *report {
            FinalizeReport { was_finalized: true, .. } => "the bucket is already finalized".to_owned(),
            FinalizeReport { disk_count, damaged_disk_count: 0, .. } => {
                format!("finalized the bucket; examined {disk_count} disks")
            }
            FinalizeReport { disk_count, damaged_disk_count, .. } => format!(
                "finalized the bucket; examined {disk_count} disks, of which {damaged_disk_count} are damaged: see `wakedisk fsck`"
            ),
        }
    }
}
