//! What changes for a period of `bench flush`: the load's rate, the link, the store's responses, or the log servers.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep_until;
use wakedisk_dev_cluster::ZONES;
use wakedisk_dev_store::{DEFAULT_BUCKET, Fault, FaultKind, LinkRate, Settings};

use crate::load::{Load, parse_number};
use crate::log_servers::LogServerFault;
use crate::setup::Setup;

#[derive(Debug, Clone, clap::Args)]
pub struct DisturbanceArgs {
    /// Begin the disturbance this long into the measurement. The neighbours then write only during it
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    disturbance_at: Option<Duration>,
    /// Length of the disturbance
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    disturbance_duration: Duration,
    /// During the disturbance, multiply --rate by this
    #[arg(long, value_name = "FACTOR", requires_all = ["disturbance_at", "rate"])]
    #[arg(value_parser = |text: &str| parse_number(text, 0.01, 1000.0))]
    burst_factor: Option<f64>,
    /// During the disturbance, the main bucket answers this fraction of the requests with 503 SlowDown
    #[arg(long, value_name = "FRACTION", requires = "disturbance_at")]
    #[arg(value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    slow_down_fraction: Option<f64>,
    /// During the disturbance, this partition of the main bucket leaves all requests unanswered
    #[arg(long, value_name = "INDEX", requires = "disturbance_at", conflicts_with = "slow_down_fraction")]
    silent_partition: Option<u64>,
    /// During the disturbance, the --log-servers of the first host's zone have this fault
    #[arg(long, value_enum, value_name = "FAULT", requires_all = ["disturbance_at", "log_servers"])]
    log_server_fault: Option<LogServerFault>,
    /// Capacity of the link during the disturbance
    #[arg(long, value_name = "RATE", requires_all = ["disturbance_at", "load_link_rate"])]
    disturbed_link_rate: Option<LinkRate>,
    /// Capacity of the link while the load runs. It is unlimited afterwards
    #[arg(long, value_name = "RATE", conflicts_with = "link_rate")]
    load_link_rate: Option<LinkRate>,
    /// Program that sets the link's capacity, given `1000Mbit` or `unlimited` [default: set dev-store's link]
    #[arg(long, value_name = "FILE", requires = "load_link_rate")]
    link_command: Option<PathBuf>,
}

impl DisturbanceArgs {
    /// Returns the disturbance's offsets into a measurement of `duration`, or fails if it does not fit.
    pub fn get_period(&self, duration: Duration) -> Result<Option<Range<Duration>>> {
        let Some(start) = self.disturbance_at else { return Ok(None) };
        let end = start.saturating_add(self.disturbance_duration);
        ensure!(start < end, "--disturbance-duration must be above zero");
        ensure!(end <= duration, "the disturbance ends at {end:?}, after the --duration of {duration:?}");
        Ok(Some(start..end))
    }

    /// Returns a part of a report's title, which begins with a comma unless it is empty.
    pub fn describe(&self) -> String {
        let mut text = String::new();
        text.extend(self.load_link_rate.map(|rate| format!(", link {rate}")));
        text.extend(self.disturbance_at.map(|start| format!(", for {:?} at {start:?}", self.disturbance_duration)));
        text.extend(self.burst_factor.map(|factor| format!(" {factor} times the rate")));
        text.extend(self.slow_down_fraction.map(|fraction| format!(" {fraction} throttled")));
        text.extend(self.silent_partition.map(|index| format!(" partition {index} silent")));
        text.extend(self.log_server_fault.map(|fault| format!(" log server fault {fault:?}").to_lowercase()));
        text.extend(self.disturbed_link_rate.map(|rate| format!(" link {rate}")));
        text
    }

    async fn set_link_rate(&self, setup: &Setup, link_rate: Option<LinkRate>) -> Result<()> {
        let Some(program) = &self.link_command else {
            let control = setup.get_store_control()?;
            return control.set_settings(&Settings { link_rate, ..control.get_settings().await? }).await;
        };
        let argument = link_rate.map_or("unlimited".to_owned(), |rate| rate.to_string().replace("/s", ""));
        let status = tokio::process::Command::new(program).arg(&argument).status().await;
        let status = status.with_context(|| format!("cannot run --link-command {}", program.display()))?;
        ensure!(status.success(), "--link-command {} {argument} failed ({status})", program.display());
        Ok(())
    }

    /// Applies or removes `--load-link-rate`, if it is given.
    pub async fn set_link_limited(&self, setup: &Setup, is_limited: bool) -> Result<()> {
        let Some(rate) = self.load_link_rate else { return Ok(()) };
        self.set_link_rate(setup, is_limited.then_some(rate)).await
    }

    /// Disturbs `load` and the system for `period`.
    pub async fn run_disturbance(&self, setup: &Setup, load: &Load, period: &Range<Instant>) -> Result<()> {
        sleep_until(period.start.into()).await;
        load.set_rate_factor(self.burst_factor.unwrap_or(1.0));
        if self.disturbed_link_rate.is_some() {
            self.set_link_rate(setup, self.disturbed_link_rate).await?;
        }
        if let Some(fault) = self.log_server_fault {
            fault.inject(setup.get_cluster()?, ZONES[0])?;
        }
        let mut fault_id = None;
        let throttling = self.slow_down_fraction.map(|share| Fault::new(FaultKind::SlowDown).with_probability(share));
        let inactivity =
            self.silent_partition.map(|index| Fault { partition: Some(index), ..Fault::new(FaultKind::DropRequest) });
        if let Some(fault) = throttling.or(inactivity) {
            let fault = fault.with_bucket(DEFAULT_BUCKET);
            fault_id = Some(setup.get_store_control()?.add_fault(&fault).await?);
        }
        sleep_until(period.end.into()).await;
        load.set_rate_factor(1.0);
        if let Some(fault) = self.log_server_fault {
            fault.remove(setup.get_cluster()?, ZONES[0]).await?;
        }
        if self.disturbed_link_rate.is_some() {
            self.set_link_limited(setup, true).await?;
        }
        match fault_id {
            Some(id) => setup.get_store_control()?.remove_fault(id).await,
            None => Ok(()),
        }
    }
}
