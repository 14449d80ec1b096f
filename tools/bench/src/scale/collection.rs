//! The cases that measure GC in a large bucket.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use az::SaturatingAs;
use futures::future::try_join_all;
use tokio::time::{sleep, sleep_until};
use wakedisk_store::{Backend, S3Backend};

use super::Experiment;
use super::population::format_fork_name;
use crate::flush::timeline::parse_metrics;
use crate::setup::collect_concurrently;
use crate::start::source::{Ancestry, SNAPSHOT_NAME, Source, connect_guest, sleep_guest};
use crate::usage::{DOLLARS_PER_GET, DOLLARS_PER_PUT, SECONDS_PER_MONTH};

pub const RETENTION: Duration = Duration::from_secs(30);
const RETAINED_DISK_COUNT: usize = 200;
const PURGES_PER_SECOND_AND_HOST: f64 = 25.0;
const PURGE_DURATION: Duration = Duration::from_secs(60);
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(900);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the work that follows a wake.
const SETTLING_DURATION: Duration = Duration::from_secs(30);
/// Covers the queue entries of the bases' imports, and the first examination of each awake disk.
const IDLE_SETTLING_DURATION: Duration = Duration::from_secs(11 * 60);

/// A sleeping fork that has a pack of its own.
struct WrittenFork {
    name: String,
    id: String,
    host_index: usize,
}

async fn has_objects(store: &S3Backend, prefix: &str) -> Result<bool> {
    Ok(!store.list(prefix, None, 1).await?.objects.is_empty())
}

impl Experiment {
    async fn create_written_forks(&self, count: usize) -> Result<(Source, Vec<WrittenFork>)> {
        let setup = &self.setup;
        let source = Source::create(setup, 0, Ancestry::Unrelated, true).await?;
        let create_fork = async |(index, name): (usize, String)| {
            let (host_index, mut content) = (index % setup.get_host_count(), source.content);
            let client = setup.get_client(host_index)?;
            client.create_fork(&name, &source.name, SNAPSHOT_NAME).await?;
            let guest = connect_guest(&setup.wake_disk(&name, host_index, false).await?).await?;
            content.overwrite_next_block(guest.session.device()).await?;
            sleep_guest(setup, guest).await?;
            Ok(WrittenFork { id: client.get_disk_status(&name).await?.disk.id, name, host_index })
        };
        let forks =
            collect_concurrently(setup.generate_disk_names(count).into_iter().enumerate().map(create_fork)).await?;
        sleep(SETTLING_DURATION).await;
        Ok((source, forks))
    }

    /// Returns the time at which GC has finished `forks`, which are the only deleted disks. Then purges `source`.
    async fn wait_for_collection(&self, source: &Source, forks: &[WrittenFork]) -> Result<Instant> {
        let (store, start_time) = (self.setup.get_cluster()?.store_access().connect()?, Instant::now());
        while has_objects(&store, "deleted/").await? {
            ensure!(start_time.elapsed() < COLLECTION_TIMEOUT, "GC has not finished after {COLLECTION_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
        let end_time = Instant::now();
        collect_concurrently(forks.iter().map(async |WrittenFork { name, id, .. }| {
            ensure!(!has_objects(&store, &format!("packs/{id}/")).await?, "GC has left packs of {name}");
            Ok(())
        }))
        .await?;
        self.client.purge_disk(&source.name, None).await?;
        Ok(end_time)
    }

    pub(super) async fn measure_retention(&mut self) -> Result<()> {
        let (source, forks) = self.create_written_forks(RETAINED_DISK_COUNT).await?;
        let (client, retention_end) = (&self.client, Instant::now() + RETENTION);
        collect_concurrently(forks.iter().map(async |fork| Ok(client.delete_disk(&fork.name).await?))).await?;
        let end_time = self.wait_for_collection(&source, &forks).await?;
        ensure!(end_time >= retention_end, "the disks were purged before the end of their retention");
        self.report.add_maximum("retention_end_to_free_space_seconds", (end_time - retention_end).as_secs_f64());
        Ok(())
    }

    pub(super) async fn measure_purges(&mut self) -> Result<()> {
        let count_per_host = PURGES_PER_SECOND_AND_HOST * PURGE_DURATION.as_secs_f64();
        let count = count_per_host.saturating_as::<usize>() * self.setup.get_host_count();
        let (source, forks) = self.create_written_forks(count).await?;
        let (setup, start_time) = (&self.setup, Instant::now());
        try_join_all(forks.iter().enumerate().map(async |(index, fork)| {
            sleep_until((start_time + PURGE_DURATION.mul_f64(index as f64 / count as f64)).into()).await;
            anyhow::Ok(setup.get_client(fork.host_index)?.purge_disk(&fork.name, None).await?)
        }))
        .await?;
        let duration = self.wait_for_collection(&source, &forks).await? - start_time;
        self.report.add_maximum("collected_per_second_and_host", count_per_host / duration.as_secs_f64());
        Ok(())
    }

    /// Returns the price of the first host's requests so far, except those for its log.
    async fn sum_request_dollars(&self) -> Result<f64> {
        let metrics = parse_metrics(&self.client.get_metrics().await?, &["wakedisk_store_requests_total".to_owned()]);
        let get_price = |series: &str| match series {
            _ if ["\"heartbeat\"", "\"commit\"", "\"delete\""].iter().any(|value| series.contains(value)) => 0.0,
            _ if series.contains("\"get\"") => DOLLARS_PER_GET,
            _ => DOLLARS_PER_PUT,
        };
        Ok(metrics.iter().map(|(series, count)| get_price(series) * count).sum())
    }

    pub(super) async fn measure_idle_cost(&mut self) -> Result<()> {
        let names =
            Vec::from_iter((0..self.args.awake_disks.min(self.args.population.fork_count)).map(format_fork_name));
        let disks = collect_concurrently(names.iter().map(|name| self.setup.wake_disk(name, 0, false))).await?;
        sleep(IDLE_SETTLING_DURATION).await;
        let start_dollars = self.sum_request_dollars().await?;
        sleep(self.args.idle_duration).await;
        let dollars_per_second =
            (self.sum_request_dollars().await? - start_dollars) / self.args.idle_duration.as_secs_f64();
        self.report.add_maximum("idle_dollars_per_month", dollars_per_second * SECONDS_PER_MONTH);
        self.setup.sleep_disks(&disks).await
    }
}
