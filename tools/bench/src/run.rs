//! The disks, start time and read-back of a load that several generators can apply together.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use tokio::time::sleep;
use wakedisk_dev_store::Settings;
use wakedisk_workload::Recorder;

use crate::guest::{Guest, release_guests, verify_after_move};
use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::setup::Setup;

#[derive(Debug, Clone, clap::Args)]
pub struct RunArgs {
    /// Number of disks [default: 100, or one for each --uri]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub disks: Option<u32>,
    /// Size of each new disk
    #[arg(long, value_name = "SIZE", default_value = "30G", value_parser = parse_aligned_size)]
    pub disk_size: u64,
    /// Begin the load at this time, in Unix seconds or RFC 3339 in UTC, so that several generators run together
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub start_at: Option<SystemTime>,
    /// Skip reading the data back. A new cluster reads it on new hosts, after destroying the old ones
    #[arg(long)]
    no_verify: bool,
    /// Remove dev-store's latency and limits while the data is read back
    #[arg(long, conflicts_with = "no_verify")]
    fast_verify: bool,
}

impl RunArgs {
    /// Verifies the disks of `guests`, unless `--no-verify` is given, and releases them.
    pub async fn finish_run(
        &self,
        setup: &Setup,
        recorder: &Recorder,
        guests: &[Guest],
        report: &mut Report,
    ) -> Result<()> {
        if self.no_verify {
            return release_guests(setup, guests).await;
        }
        if !self.fast_verify {
            return verify_after_move(setup, recorder, guests, report).await;
        }
        let control = setup.get_store_control()?;
        let settings = control.get_settings().await?;
        // The hosts die first, so that they cannot use the faster store to publish more than they acknowledged.
        setup.kill_hosts();
        control.set_settings(&Settings::UNLIMITED).await?;
        let result = verify_after_move(setup, recorder, guests, report).await;
        result.and(control.set_settings(&settings).await)
    }
}

pub fn parse_time(text: &str) -> Result<SystemTime, String> {
    let unix_time =
        text.parse().ok().and_then(|seconds| UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?));
    unix_time
        .or_else(|| humantime::parse_rfc3339_weak(text).ok())
        .ok_or_else(|| "expected Unix seconds, or a UTC time such as 2030-01-31T12:00:00Z".to_owned())
}

pub async fn wait_for_start(start_at: Option<SystemTime>) -> Result<()> {
    if let Some(start_at) = start_at {
        let delay = start_at.duration_since(SystemTime::now());
        sleep(delay.context("--start-at passed before the disks were ready")?).await;
    }
    Ok(())
}
