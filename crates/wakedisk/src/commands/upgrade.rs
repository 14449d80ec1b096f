//! `wakedisk upgrade`, which talks to the daemon of this machine on its control socket instead of the HTTP API.

use std::path::PathBuf;

use anyhow::ensure;

use crate::output::print_text;

#[derive(clap::Args)]
pub struct UpgradeArgs {
    /// The daemon's --socket-dir
    #[arg(long, env = "WAKEDISK_SOCKET_DIR", value_name = "DIR", default_value = "/run/wakedisk")]
    socket_dir: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: UpgradeArgs) -> anyhow::Result<()> {
    let report = wakedisk_host::request_upgrade(&args.socket_dir, std::env::current_exe()?).await?;
    let wakedisk_host::UpgradeReport { pid, version, moved_disk_count, lost_disks } = &report;
    let summary = format!("Version {version} runs as process {pid}, and has taken over {moved_disk_count} disks.");
    print_text(&if args.json { serde_json::to_string_pretty(&report)? } else { summary })?;
    ensure!(lost_disks.is_empty(), "the guests of these disks were disconnected: {}", lost_disks.join(", "));
    Ok(())
}
