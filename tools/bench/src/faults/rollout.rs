//! A rolling upgrade: a machine starts with the binary of a previous release, and changes to the current one.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use az::SaturatingAs;

/// The part of the rollout in which all hosts still run the previous release.
const INITIAL_FRACTION: f64 = 0.2;

pub struct Rollout {
    /// The symbolic link through which the host is started.
    link_path: PathBuf,
    current_binary: PathBuf,
    start: Instant,
    duration: Duration,
    /// The fraction of `duration` after which this machine is upgraded.
    due_fraction: f64,
}

fn replace_link(binary: &Path, link_path: &Path) -> Result<()> {
    let binary = fs::canonicalize(binary).with_context(|| format!("cannot find {}", binary.display()))?;
    let temporary_path = link_path.with_extension(rand::random::<u32>().to_string());
    symlink(binary, &temporary_path)?;
    Ok(fs::rename(temporary_path, link_path)?)
}

impl Rollout {
    pub fn start(
        link_path: PathBuf,
        previous_binary: &Path,
        current_binary: PathBuf,
        duration: Duration,
    ) -> Result<Self> {
        replace_link(previous_binary, &link_path)?;
        let due_fraction = rand::random_range(INITIAL_FRACTION..1.0);
        Ok(Self { link_path, current_binary, start: Instant::now(), duration, due_fraction })
    }

    fn get_elapsed_fraction(&self) -> f64 {
        self.start.elapsed().div_duration_f64(self.duration).min(1.0)
    }

    pub fn is_due(&self) -> bool {
        self.get_elapsed_fraction() >= self.due_fraction
    }

    pub fn install_current_release(&self) -> Result<()> {
        replace_link(&self.current_binary, &self.link_path)
    }

    /// Returns how many of the disks an upgraded host may wake. The previous release refuses a disk from then on, so
    /// without this limit its guests would soon be idle.
    pub fn limit_disk_count(&self, disk_count: u32) -> u32 {
        (f64::from(disk_count) * self.get_elapsed_fraction()).saturating_as::<u32>().max(1)
    }
}
