//! `accept-checkpoint` and `abandon-log`.

use std::time::Duration;

use wakedisk_api::{AbandonmentReport, AcceptCheckpointRequest, CheckpointReport, Client, FlushLoss};
use wakedisk_host::MAX_LEASE_WAIT;

use super::Action;

#[derive(clap::Args)]
pub struct AcceptCheckpointArgs {
    /// Name of the disk
    name: String,
    /// Irreversibly discard the flushes since the checkpoint. Otherwise they are only reported
    #[arg(long)]
    discard_flushes: bool,
}

impl Action for AcceptCheckpointArgs {
    type Output = CheckpointReport;

    const EXTRA_TIMEOUT: Duration = MAX_LEASE_WAIT;

    async fn execute(&self, client: &Client) -> anyhow::Result<CheckpointReport> {
        let request = AcceptCheckpointRequest { discard_flushes: self.discard_flushes };
        Ok(client.accept_checkpoint(&self.name, request).await?)
    }

    fn format_output(&self, CheckpointReport { disk, loss }: &CheckpointReport) -> String {
        let (name, generation) = (&disk.name, disk.generation);
        let Some(FlushLoss { cause, known_flush_count, is_discarded, other_disks }) = loss else {
            return format!("{name} needs nothing from a lost log");
        };
        let result = match is_discarded {
            true => format!("discarded them: {name} can be woken\n{}", describe_held_disks(other_disks)),
            false => "nothing was changed: repair the log, or repeat with --discard-flushes".to_owned(),
        };
        format!(
            "the log of {name} cannot be recovered: {cause}\n\
             what remains of it, generation {generation}, lacks {known_flush_count} known flushes, and any later ones that \
             left no trace\n{result}"
        )
    }
}

#[derive(clap::Args)]
pub struct AbandonLogArgs {
    /// Name of the host whose takeover does not end
    host: String,
}

impl Action for AbandonLogArgs {
    type Output = AbandonmentReport;

    const EXTRA_TIMEOUT: Duration = MAX_LEASE_WAIT;

    async fn execute(&self, client: &Client) -> anyhow::Result<AbandonmentReport> {
        Ok(client.abandon_log(&self.host).await?)
    }

    fn format_output(&self, report: &AbandonmentReport) -> String {
        format!("the takeover of {} has ended\n{}", self.host, describe_held_disks(&report.held_disks))
    }
}

fn describe_held_disks(names: &[String]) -> String {
    match names {
        [] => "no disk waits for the log".to_owned(),
        _ => format!("these disks wait for the log to return, or for `accept-checkpoint`: {}", names.join(", ")),
    }
}
