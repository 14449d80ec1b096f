//! The load generator: writes that are each followed by a flush, serially or as an open loop.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use wakedisk_api::{format_size, parse_size};
use wakedisk_block::{BLOCK_SIZE, BlockError, MAX_PAYLOAD_SIZE};
use wakedisk_workload::{Compressibility, Session};

use crate::guest::Guest;
use crate::operation::{Operation, OperationSource, create_sources};

/// A guest's queue depth. Later requests wait in the generator, and that time counts as latency.
const QUEUE_DEPTH: usize = 256;
/// The longest time that the open-loop scheduler takes to notice a stop.
const MAX_SLEEP: Duration = Duration::from_millis(50);

pub(crate) fn parse_number(text: &str, minimum: f64, maximum: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (minimum..=maximum).contains(number));
    number.ok_or_else(|| format!("expected a number from {minimum} to {maximum}"))
}

/// Parses a size that is a positive multiple of the block size.
pub fn parse_aligned_size(text: &str) -> Result<u64, String> {
    let size = Some(parse_size(text)?).filter(|size| *size > 0 && size.is_multiple_of(BLOCK_SIZE as u64));
    size.ok_or_else(|| format!("expected a positive multiple of {BLOCK_SIZE} bytes"))
}

#[derive(Debug, Clone, clap::Args)]
pub struct LoadArgs {
    /// Open loop: mean flushes per second and disk, as Poisson arrivals [default: serial, one in flight per disk]
    #[arg(long, value_parser = |text: &str| parse_number(text, 0.001, 1e6))]
    pub rate: Option<f64>,
    /// Bytes written before each flush
    #[arg(long, value_name = "SIZE", default_value = "16K", value_parser = parse_aligned_size)]
    pub write_size: u64,
    /// Compression ratio of the data; 1 is incompressible
    #[arg(long, value_name = "RATIO", default_value = "2")]
    pub compressibility: Compressibility,
    /// Fraction of flushes that follow no write
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    pub empty_fraction: f64,
    /// Zipf exponent of the disks' shares of the open loop; 0 is even
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 0.0, 10.0))]
    pub disk_skew: f64,
    /// Zipf exponent of the offsets' popularity; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.9, value_parser = |text: &str| parse_number(text, 0.0, 10.0))]
    pub block_skew: f64,
    /// Length of the range, at the start of each disk, that receives the writes
    #[arg(long, value_name = "SIZE", default_value = "1G", value_parser = parse_aligned_size)]
    pub working_set: u64,
    /// Spread the working set evenly over the whole disk
    #[arg(long, conflicts_with = "real_blocks")]
    pub scatter: bool,
    /// Before each flush, write what a recorded guest wrote before one. The disks take the traces in turn [default: the built-in real-* traces]
    #[arg(long, value_name = "TRACE", num_args = 0.., value_delimiter = ',')]
    #[arg(conflicts_with_all = ["write_size", "compressibility", "empty_fraction", "block_skew", "working_set"])]
    pub real_blocks: Option<Vec<String>>,
}

impl Default for LoadArgs {
    fn default() -> Self {
        crate::parse_args(&[])
    }
}

impl LoadArgs {
    pub fn validate(&self) -> Result<()> {
        ensure!(self.rate.is_some() || self.disk_skew == 0.0, "--disk-skew requires --rate");
        let maximum = self.working_set.min(MAX_PAYLOAD_SIZE as u64);
        ensure!(self.write_size <= maximum, "--write-size {} exceeds the maximum of {maximum} bytes", self.write_size);
        Ok(())
    }

    pub fn describe(&self) -> String {
        let mode = self.rate.map_or("serial".to_owned(), |rate| format!("open loop at {rate}/s per disk"));
        if let Some(names) = &self.real_blocks {
            let names = if names.is_empty() { "the built-in traces".to_owned() } else { names.join(", ") };
            return format!("{mode}, real blocks of {names}, disk skew {}", self.disk_skew);
        }
        let mut skew = format!("disk skew {}, block skew {}", self.disk_skew, self.block_skew);
        skew.extend(self.scatter.then_some(", scattered"));
        let (size, ratio) = (format_size(self.write_size), self.compressibility.get_ratio());
        format!("{mode}, {size} at {ratio:.1}:1, empty fraction {}, {skew}", self.empty_fraction)
    }
}

/// One acknowledged flush.
#[derive(Debug, Clone, Copy)]
pub struct FlushSample {
    pub scheduled_time: Instant,
    /// When the flush was acknowledged.
    pub end_time: Instant,
    /// How long after `scheduled_time` the generator began the operation.
    pub generator_delay: Duration,
    /// Whether it then had to wait in the guest, which had its maximum of operations in flight.
    pub is_queued: bool,
    pub is_empty: bool,
}

impl FlushSample {
    /// Includes the write.
    pub fn get_latency(&self) -> Duration {
        self.end_time - self.scheduled_time
    }

    pub(crate) fn is_write_scheduled_in(&self, period: &Range<Instant>) -> bool {
        !self.is_empty && period.contains(&self.scheduled_time)
    }
}

/// What the load did to one disk.
#[derive(Debug, Default)]
pub struct DiskResult {
    pub samples: Vec<FlushSample>,
    /// The first error, after which the disk received no more requests.
    pub error: Option<BlockError>,
}

/// The state of one disk during the load.
#[derive(Debug, Clone, Copy)]
pub struct DiskProgress {
    /// Acknowledged flushes.
    pub flush_count: usize,
    pub in_flight_count: usize,
    pub has_failed: bool,
}

struct LoadedDisk {
    session: Session,
    source: Mutex<OperationSource>,
    queue: Semaphore,
    result: Mutex<DiskResult>,
}

struct Generator {
    disks: Vec<LoadedDisk>,
    /// Multiplies the rate of the open loop.
    rate_factor: Mutex<f64>,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Generator {
    fn take_results(&self) -> Vec<DiskResult> {
        self.disks.iter().map(|disk| std::mem::take(&mut *disk.result.lock())).collect()
    }

    async fn run_operation(&self, disk_index: usize, scheduled_time: Instant) {
        let disk = &self.disks[disk_index];
        let (generator_delay, is_queued) = (scheduled_time.elapsed(), disk.queue.available_permits() == 0);
        let Ok(_permit) = disk.queue.acquire().await else { return };
        let operation = disk.source.lock()();
        match operation.send_requests(&disk.session).await {
            Ok(()) => {
                let (end_time, is_empty) = (Instant::now(), matches!(operation, Operation::EmptyFlush));
                let sample = FlushSample { scheduled_time, end_time, generator_delay, is_queued, is_empty };
                disk.result.lock().samples.push(sample);
            }
            Err(error) => {
                disk.queue.close();
                disk.result.lock().error.get_or_insert(error);
            }
        }
    }

    async fn run_serially(self: Arc<Self>, disk_index: usize) {
        while !self.stop.is_cancelled() && !self.disks[disk_index].queue.is_closed() {
            self.run_operation(disk_index, Instant::now()).await;
        }
    }

    /// Blocks its own thread, because the runtime's timers would add up to 1 ms to every latency.
    fn schedule_arrivals(self: Arc<Self>, intervals: Exp<f64>, disk_shares: WeightedIndex<f64>, runtime: Handle) {
        // The default slack would add 50 µs to every latency. If this fails, `generator_delay` shows that.
        _ = rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN));
        let mut random = SmallRng::from_os_rng();
        let mut next_time = Instant::now() + Duration::from_secs_f64(random.sample(intervals));
        while !self.stop.is_cancelled() {
            let (now, rate_factor) = (Instant::now(), *self.rate_factor.lock());
            while next_time <= now {
                let disk_index = random.sample(&disk_shares);
                let generator = self.clone();
                let operation = async move { generator.run_operation(disk_index, next_time).await };
                self.tasks.spawn_on(operation, &runtime);
                next_time += Duration::from_secs_f64(random.sample(intervals) / rate_factor);
            }
            std::thread::sleep(next_time.saturating_duration_since(Instant::now()).min(MAX_SLEEP));
        }
    }
}

/// A running load. Dropping it starts no more operations.
pub struct Load {
    generator: Arc<Generator>,
    stop_guard: DropGuard,
}

impl Load {
    pub fn start(args: &LoadArgs, guests: &[Guest]) -> Result<Self> {
        args.validate()?;
        Self::start_with_sources(args.rate, args.disk_skew, guests, create_sources(args, guests)?)
    }

    /// `rate` and `disk_skew` are as in [`LoadArgs`]. `sources` has one element for each guest.
    pub(crate) fn start_with_sources(
        rate: Option<f64>,
        disk_skew: f64,
        guests: &[Guest],
        sources: Vec<OperationSource>,
    ) -> Result<Self> {
        let disks = guests
            .iter()
            .zip(sources)
            .map(|(guest, source)| LoadedDisk {
                session: guest.session.clone(),
                source: Mutex::new(source),
                queue: Semaphore::new(QUEUE_DEPTH),
                result: Mutex::default(),
            })
            .collect();
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let generator = Arc::new(Generator { disks, rate_factor: Mutex::new(1.0), stop, tasks });
        if let Some(rate) = rate {
            let intervals = Exp::new(rate * guests.len() as f64)?;
            let disk_shares = WeightedIndex::new((1..=guests.len()).map(|rank| (rank as f64).powf(-disk_skew)))?;
            let (scheduler, runtime) = (generator.clone(), Handle::current());
            generator.tasks.spawn_blocking(move || scheduler.schedule_arrivals(intervals, disk_shares, runtime));
        } else {
            for disk_index in 0..guests.len() {
                generator.tasks.spawn(generator.clone().run_serially(disk_index));
            }
        }
        Ok(Self { stop_guard: generator.stop.clone().drop_guard(), generator })
    }

    /// From now on, the open loop runs at `factor` times its initial rate.
    pub(crate) fn set_rate_factor(&self, factor: f64) {
        *self.generator.rate_factor.lock() = factor;
    }

    pub fn get_progress(&self) -> Vec<DiskProgress> {
        let get_disk_progress = |disk: &LoadedDisk| {
            let in_flight_count = QUEUE_DEPTH - disk.queue.available_permits();
            let result = disk.result.lock();
            DiskProgress { flush_count: result.samples.len(), in_flight_count, has_failed: result.error.is_some() }
        };
        self.generator.disks.iter().map(get_disk_progress).collect()
    }

    /// Like `stop`, but discards the operations that still wait in the generator.
    pub async fn cancel(self) -> Vec<DiskResult> {
        self.generator.disks.iter().for_each(|disk| disk.queue.close());
        self.stop().await
    }

    /// Waits for every operation that was scheduled, and returns the results in the order of the guests.
    pub async fn stop(self) -> Vec<DiskResult> {
        drop(self.stop_guard);
        self.generator.tasks.close();
        self.generator.tasks.wait().await;
        self.generator.take_results()
    }

    /// Like `stop`, but discards the operations that take over `timeout` more. Also returns their number.
    pub(crate) async fn stop_within(self, timeout: Duration) -> (Vec<DiskResult>, usize) {
        let generator = self.generator.clone();
        if let Ok(results) = tokio::time::timeout(timeout, self.stop()).await {
            return (results, 0);
        }
        let unanswered_count = generator.tasks.len();
        generator.disks.iter().for_each(|disk| disk.queue.close());
        (generator.take_results(), unanswered_count)
    }
}

/// Returns the samples of all disks, or the first disk's error.
pub fn collect_samples(guests: &[Guest], results: Vec<DiskResult>) -> Result<Vec<FlushSample>> {
    let mut samples = Vec::new();
    for (guest, result) in guests.iter().zip(results) {
        if let Some(error) = result.error {
            return Err(anyhow::Error::new(error).context(format!("a request to {} failed", guest.disk.name)));
        }
        samples.extend(result.samples);
    }
    Ok(samples)
}
