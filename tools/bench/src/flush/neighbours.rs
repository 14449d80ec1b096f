//! Guests that share the first host with the main load of `bench flush`.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use az::StrictAs;
use futures::future::try_join_all;
use tokio::time::sleep_until;
use wakedisk_api::{format_size, parse_bandwidth};
use wakedisk_block::BLOCK_BYTES;
use wakedisk_workload::{Compressibility, Session};

use crate::guest::Guest;
use crate::histogram::LatencyHistogram;
use crate::load::{LoadArgs, parse_aligned_size};
use crate::report::Report;

const WRITE_SIZE: u64 = 1 << 20;
const BULK_WRITES_PER_FLUSH: u64 = 256;

#[derive(Debug, Clone, clap::Args)]
pub struct NeighbourArgs {
    /// Write sequentially to more disks on the first host, at this many bytes per second each, flushing every 256 MiB
    #[arg(long, value_name = "RATE", value_parser = parse_bandwidth)]
    bulk_rate: Option<NonZeroU64>,
    /// Writes of 1 MiB that each bulk writer has in flight
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    bulk_queue_depth: u16,
    /// More disks on the first host each write this much and flush, serially. They take several sizes in turn
    #[arg(long, value_name = "SIZE", value_delimiter = ',', value_parser = parse_aligned_size)]
    large_flush_size: Vec<u64>,
    /// Pause after each large flush
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    large_flush_pause: Duration,
    /// Number of disks for --bulk-rate, and for --large-flush-size
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    neighbours: u16,
    /// Compression ratio of the neighbours' data [default: --compressibility]
    #[arg(long, value_name = "RATIO")]
    neighbour_compressibility: Option<Compressibility>,
    /// Length of the range that each neighbour overwrites in a cycle [default: --working-set]
    #[arg(long, value_name = "SIZE", value_parser = parse_aligned_size)]
    neighbour_working_set: Option<u64>,
}

/// What the neighbours did within the measurement.
#[derive(Default)]
pub struct NeighbourResult {
    bulk_bytes: u64,
    large_flush_bytes: u64,
    large_flush_latencies: BTreeMap<u64, LatencyHistogram>,
}

struct Neighbour {
    args: NeighbourArgs,
    session: Session,
    compressibility: Compressibility,
    working_set: u64,
    /// When the neighbour writes.
    period: Range<Instant>,
    measurement_start: Instant,
}

impl Neighbour {
    fn is_measuring(&self) -> bool {
        (self.measurement_start..self.period.end).contains(&Instant::now())
    }

    async fn run_bulk_writer(self, rate: NonZeroU64) -> Result<NeighbourResult> {
        let (block_count, offset_count) = (WRITE_SIZE / BLOCK_BYTES, (self.working_set / WRITE_SIZE).max(1));
        let next_write_index = AtomicU64::new(0);
        let write_serially = async || {
            let mut written_bytes = 0;
            loop {
                let index = next_write_index.fetch_add(1, Relaxed);
                let delay = Duration::from_secs_f64((index * WRITE_SIZE) as f64 / rate.get() as f64);
                sleep_until((self.period.start + delay).min(self.period.end).into()).await;
                if Instant::now() >= self.period.end {
                    return anyhow::Ok(written_bytes);
                }
                self.session.write(index % offset_count * block_count, block_count, self.compressibility).await?;
                if self.is_measuring() {
                    written_bytes += WRITE_SIZE;
                }
                if (index + 1).is_multiple_of(BULK_WRITES_PER_FLUSH) {
                    self.session.flush().await?;
                }
            }
        };
        let written_bytes = try_join_all((0..self.args.bulk_queue_depth).map(|_| write_serially())).await?;
        self.session.flush().await?;
        Ok(NeighbourResult { bulk_bytes: written_bytes.iter().sum(), ..Default::default() })
    }

    async fn run_large_flusher(self) -> Result<NeighbourResult> {
        let (mut result, mut offset, mut due_time) = (NeighbourResult::default(), 0, self.period.start);
        for &size in self.args.large_flush_size.iter().cycle() {
            sleep_until(due_time.min(self.period.end).into()).await;
            let (start_time, is_measured) = (Instant::now(), self.is_measuring());
            if start_time >= self.period.end {
                break;
            }
            let start = if offset + size <= self.working_set { offset } else { 0 };
            offset = start + size;
            // A guest has its data ready. On one task, no write would be sent until all are generated.
            let writes = (start..offset).step_by(WRITE_SIZE.strict_as()).map(|first_byte| {
                let (session, compressibility) = (self.session.clone(), self.compressibility);
                let block_count = WRITE_SIZE.min(offset - first_byte) / BLOCK_BYTES;
                tokio::spawn(async move { session.write(first_byte / BLOCK_BYTES, block_count, compressibility).await })
            });
            try_join_all(writes).await?.into_iter().try_for_each(|result| result.map(drop))?;
            self.session.flush().await?;
            if is_measured {
                result.large_flush_latencies.entry(size).or_default().record(start_time.elapsed());
            }
            if self.is_measuring() {
                result.large_flush_bytes += size;
            }
            due_time = Instant::now() + self.args.large_flush_pause;
        }
        Ok(result)
    }
}

impl NeighbourArgs {
    fn count_bulk_writers(&self) -> usize {
        if self.bulk_rate.is_some() { self.neighbours.into() } else { 0 }
    }

    pub fn count_disks(&self) -> usize {
        self.count_bulk_writers() + if self.large_flush_size.is_empty() { 0 } else { self.neighbours.into() }
    }

    /// Returns a part of a report's title, which begins with a comma unless it is empty.
    pub fn describe(&self) -> String {
        let count_nouns = |noun| match self.neighbours {
            1 => format!(", {noun}"),
            count => format!(", {count} {noun}s"),
        };
        let mut text = String::new();
        if let Some(rate) = self.bulk_rate {
            text += &format!("{} at {}/s", count_nouns("bulk writer"), format_size(rate.get()));
        }
        if !self.large_flush_size.is_empty() {
            let sizes: Vec<_> = self.large_flush_size.iter().map(|size| format_size(*size)).collect();
            text += &format!("{} of {}", count_nouns("large flusher"), sizes.join(", "));
        }
        text
    }

    /// Runs a neighbour on each of `guests` for `period`, and measures them from `measurement_start`.
    pub async fn run_neighbours(
        &self,
        load: &LoadArgs,
        guests: &[Guest],
        period: Range<Instant>,
        measurement_start: Instant,
    ) -> Result<Vec<NeighbourResult>> {
        try_join_all(guests.iter().enumerate().map(async |(index, guest)| {
            let neighbour = Neighbour {
                args: self.clone(),
                session: guest.session.clone(),
                compressibility: self.neighbour_compressibility.unwrap_or(load.compressibility),
                working_set: self.neighbour_working_set.unwrap_or(load.working_set).min(guest.session.device().size()),
                period: period.clone(),
                measurement_start,
            };
            let task = match self.bulk_rate.filter(|_| index < self.count_bulk_writers()) {
                Some(rate) => tokio::spawn(neighbour.run_bulk_writer(rate)),
                None => tokio::spawn(neighbour.run_large_flusher()),
            };
            task.await?.with_context(|| format!("a request to the neighbour {} failed", guest.disk.name))
        }))
        .await
    }

    /// Adds the figures of `results`, which were measured for `duration`.
    pub fn add_figures(&self, report: &mut Report, results: &[NeighbourResult], duration: Duration) {
        let compute_rate = |get_bytes: fn(&NeighbourResult) -> u64| {
            results.iter().map(get_bytes).sum::<u64>() as f64 / 1e6 / duration.as_secs_f64()
        };
        if self.bulk_rate.is_some() {
            report.add_value("bulk_mb_per_second", compute_rate(|result| result.bulk_bytes));
        }
        if !self.large_flush_size.is_empty() {
            report.add_value("large_flush_mb_per_second", compute_rate(|result| result.large_flush_bytes));
        }
        let mut latencies = BTreeMap::<u64, LatencyHistogram>::new();
        for (size, histogram) in results.iter().flat_map(|result| &result.large_flush_latencies) {
            latencies.entry(*size).or_default().merge(histogram);
        }
        for (size, histogram) in latencies {
            report.add_latency(&format!("large_flush_{}k_latency_ms", size >> 10), histogram);
        }
    }
}
