//! A set of disks that moves between hosts with empty caches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use wakedisk_workload::{Recorder, check_history};

use crate::guest::Guest;
use crate::setup::{Setup, SetupArgs};

const REMOTE_CONCURRENCY: usize = 12;

/// One disk and the host that it wakes on.
#[derive(Clone)]
pub struct PlacedDisk {
    setup: Arc<Setup>,
    recorder: Recorder,
    pub name: String,
    host_index: usize,
}

impl PlacedDisk {
    pub async fn wake(&self, force: bool) -> Result<Guest> {
        Guest::connect(&self.recorder, &self.setup.wake_disk(&self.name, self.host_index, force).await?).await
    }

    /// Returns the duration of the sleep request.
    pub async fn sleep(&self, guest: Guest) -> Result<Duration> {
        Guest::disconnect_all(std::slice::from_ref(&guest)).await;
        let start_time = Instant::now();
        guest.session.record_as_flush(self.setup.get_client(self.host_index)?.sleep_disk(&self.name)).await?;
        Ok(start_time.elapsed())
    }
}

pub struct Fleet {
    pub setup: Arc<Setup>,
    pub recorder: Recorder,
    pub disks: Vec<PlacedDisk>,
    move_count: usize,
}

impl Fleet {
    /// Starts or joins the system and creates `disk_count` sleeping disks.
    pub async fn start(args: &SetupArgs, disk_count: usize, disk_size: u64) -> Result<Self> {
        let setup = Arc::new(Setup::start(args).await?);
        let recorder = setup.create_recorder()?;
        let names = setup.create_disks(disk_count, disk_size).await?;
        let disks = names.into_iter().enumerate().map(|(index, name)| PlacedDisk {
            setup: setup.clone(),
            recorder: recorder.clone(),
            name,
            host_index: index % setup.get_host_count(),
        });
        Ok(Self { disks: disks.collect(), setup, recorder, move_count: 0 })
    }

    /// Runs `operation` on every disk at once, and returns the outputs in any order.
    pub async fn run_on_disks<T, F>(&self, operation: impl Fn(PlacedDisk) -> F) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut tasks = JoinSet::new();
        for disk in &self.disks {
            let (name, future) = (disk.name.clone(), operation(disk.clone()));
            tasks.spawn(async move { future.await.with_context(|| format!("disk {name} failed")) });
        }
        let mut outputs = Vec::new();
        while let Some(output) = tasks.join_next().await {
            outputs.push(output??);
        }
        Ok(outputs)
    }

    /// Like `run_on_disks`. With standby hosts it runs few at a time, because some of many connections that saturate a
    /// lossy network back off for minutes.
    pub async fn prepare_disks<T, F>(&self, operation: impl Fn(PlacedDisk) -> F) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let concurrency = if self.setup.has_standby_hosts() { REMOTE_CONCURRENCY } else { self.disks.len() };
        let permits = Arc::new(Semaphore::new(concurrency));
        self.run_on_disks(|disk| {
            let (permit, future) = (permits.clone().acquire_owned(), operation(disk));
            async move {
                let _permit = permit.await?;
                future.await
            }
        })
        .await
    }

    /// Assigns every disk to a host that has never seen it. A new cluster starts hosts with `extra_args`, and then
    /// kills the old ones if `is_crash`, or shuts them down. With `--api`, each disk moves to a standby host
    /// if there are any, and otherwise to the next host.
    pub async fn move_to_empty_caches(&mut self, is_crash: bool, extra_args: &[&str]) -> Result<()> {
        let host_count = self.setup.get_host_count();
        self.move_count += 1;
        if extra_args.is_empty() && self.move_count == 1 && self.setup.has_standby_hosts() {
            for (index, disk) in self.disks.iter_mut().enumerate() {
                disk.host_index = self.setup.choose_standby_host(index).expect("there are standby hosts");
            }
            return Ok(());
        }
        if self.setup.get_cluster().is_err() && !is_crash && extra_args.is_empty() {
            let required_count = self.move_count + 1;
            ensure!(
                required_count <= host_count,
                "these empty caches need {required_count} --api hosts, not {host_count}"
            );
            self.disks.iter_mut().for_each(|disk| disk.host_index = (disk.host_index + 1) % host_count);
            return Ok(());
        }
        let cluster = self.setup.get_cluster()?;
        let old_hosts = cluster.get_hosts().split_off((self.move_count - 1) * host_count);
        try_join_all((0..host_count).map(|_| cluster.add_host(extra_args))).await?;
        if !is_crash {
            try_join_all(old_hosts.iter().map(|host| host.terminate())).await?;
        }
        old_hosts.iter().for_each(|host| host.kill());
        old_hosts.iter().try_for_each(|host| host.wipe_cache())?;
        self.disks.iter_mut().for_each(|disk| disk.host_index += host_count);
        Ok(())
    }

    /// Checks every read so far, and returns the number of blocks read.
    pub fn verify_reads(&self) -> Result<u64> {
        Ok(check_history(&self.recorder.get_history()).into_result()?.read_block_count)
    }
}
