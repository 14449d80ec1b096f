//! The snapshots, sleeps, wakes and forks between a disk's jobs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use wakedisk_workload::{Recorder, Trace, check_history, replay_trace};

use crate::guest::{Guest, compute_disk_id};
use crate::histogram::LatencyHistogram;
use crate::report::Report;
use crate::setup::{AwakeDisk, Setup};

/// A disk keeps this many of the benchmark's snapshots.
const SNAPSHOT_LIMIT: usize = 2;

/// The duration of each kind of operation, over all disks.
#[derive(Default)]
pub struct LifecycleTimes(Mutex<BTreeMap<&'static str, LatencyHistogram>>);

impl LifecycleTimes {
    async fn measure<T, E>(&self, name: &'static str, operation: impl Future<Output = Result<T, E>>) -> Result<T>
    where
        anyhow::Error: From<E>,
    {
        let start_time = Instant::now();
        let output = operation.await.map_err(anyhow::Error::from).with_context(|| format!("{name} failed"))?;
        self.0.lock().entry(name).or_default().record(start_time.elapsed());
        Ok(output)
    }

    pub fn add_figures(&self, report: &mut Report) {
        for (name, histogram) in &*self.0.lock() {
            report.add_latency(&format!("{name}_ms"), histogram.clone());
        }
    }
}

pub struct DiskLifecycle<'a> {
    pub setup: &'a Setup,
    pub recorder: &'a Recorder,
    pub times: &'a LifecycleTimes,
    pub guest: Guest,
    /// Oldest first.
    pub snapshots: VecDeque<String>,
}

impl DiskLifecycle<'_> {
    /// Takes a snapshot, sleeps and wakes, or does all of these and runs `job` on a fork, with equal probability.
    pub async fn run_random_operation(&mut self, job: &Trace) -> Result<()> {
        match rand::random_range(0..3) {
            0 => {
                let session = self.guest.session.clone();
                session.record_as_flush(self.create_snapshot("awake_snapshot")).await.map(drop)
            }
            1 => {
                self.sleep_disk().await?;
                self.wake_disk().await
            }
            _ => {
                self.sleep_disk().await?;
                let snapshot = self.create_snapshot("asleep_snapshot").await?;
                let recorder = self.recorder.fork_disk(compute_disk_id(&self.guest.disk.name));
                self.wake_disk().await?;
                self.run_fork(&snapshot, &recorder, job).await
            }
        }
    }

    async fn create_snapshot(&mut self, figure_name: &'static str) -> Result<String> {
        let AwakeDisk { name, host_index, .. } = &self.guest.disk;
        let (client, snapshot) = (self.setup.get_client(*host_index)?, self.setup.generate_disk_names(1).remove(0));
        self.times.measure(figure_name, client.create_snapshot(name, &snapshot)).await?;
        self.snapshots.push_back(snapshot.clone());
        for oldest in self.snapshots.drain(..self.snapshots.len().saturating_sub(SNAPSHOT_LIMIT)) {
            self.times.measure("snapshot_deletion", client.delete_snapshot(name, &oldest)).await?;
        }
        Ok(snapshot)
    }

    async fn sleep_disk(&self) -> Result<()> {
        let Guest { disk, session, .. } = &self.guest;
        Guest::disconnect_all(std::slice::from_ref(&self.guest)).await;
        let client = self.setup.get_client(disk.host_index)?;
        self.times.measure("sleep", session.record_as_flush(client.sleep_disk(&disk.name))).await.map(drop)
    }

    async fn wake_disk(&mut self) -> Result<()> {
        let AwakeDisk { name, host_index, .. } = &self.guest.disk;
        let disk = self.times.measure("wake", self.setup.wake_disk(name, *host_index, false)).await?;
        self.guest = Guest::connect(self.recorder, &disk).await?;
        Ok(())
    }

    /// Runs `job` on a fork on another host, verifies all that the fork and its parent wrote, and purges the fork.
    async fn run_fork(&self, snapshot: &str, recorder: &Recorder, job: &Trace) -> Result<()> {
        let (parent, name) = (&self.guest.disk, self.setup.generate_disk_names(1).remove(0));
        let next_host_index = (parent.host_index + 1) % self.setup.get_host_count();
        let host_index = self.setup.choose_standby_host(rand::random_range(0..usize::MAX)).unwrap_or(next_host_index);
        let client = self.setup.get_client(host_index)?;
        self.times.measure("fork", client.create_fork(&name, &parent.name, snapshot)).await?;
        let disk = self.times.measure("fork_wake", self.setup.wake_disk(&name, host_index, false)).await?;
        let guest = Guest::connect_fork(recorder, &disk, &parent.name).await?;
        self.times.measure("fork_job", replay_trace(&guest.session, job, true)).await?;
        self.times.measure("fork_read_back", guest.session.read_written_blocks()).await?;
        Guest::disconnect_all(&[guest]).await;
        client.sleep_disk(&name).await?;
        self.times.measure("fork_purge", client.purge_disk(&name, None)).await?;
        let recorder = recorder.clone();
        let check = tokio::task::spawn_blocking(move || check_history(&recorder.get_history()).into_result());
        check.await?.map(drop).with_context(|| format!("fork {name} has wrong data"))
    }
}
