//! The requests that a guest sends over one connection.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use az::{SaturatingAs, StrictAs};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rand::{random_bool, random_range, random_ratio};
use rustc_hash::FxBuildHasher;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockError};
use wakedisk_workload::{BlockContent, Compressibility, Payload};

use super::device::Device;
use super::record::{Content, DiskEntry, Entry, RecordStream, Request};

pub const DISK_SIZE: u64 = 64 << 30;
/// The blocks that small writes go to. They lie in different manifest pages, and one range ends the disk.
const SMALL_REGIONS: [Range<u64>; 3] =
    [0..128, 1_000_003..1_000_131, DISK_SIZE / BLOCK_BYTES - 64..DISK_SIZE / BLOCK_BYTES];
/// Larger than the `--inline-limit` of [`complete_host_args`].
const BULK_REGION: Range<u64> = 4_000_000..4_001_536;
/// The block counts of writes that become large inline records: too large to be resent, or to be copied, and above
/// 4 MiB logged only while the host has bandwidth to spare.
const LARGE_RECORD_BLOCK_COUNTS: Range<u64> = 301..1250;
/// One disk in this many receives bulk writes.
const BULK_DISK_INTERVAL: u32 = 8;
const IDLE_FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const BULK_FLUSH_INTERVAL: Duration = Duration::from_millis(200);
const ZOMBIE_FLUSH_COUNT: usize = 20;
const ZOMBIE_FLUSH_INTERVAL: Duration = Duration::from_millis(50);

/// Adds an `--inline-limit` that sends writes of all of `BULK_REGION` to packs, unless `host_args` has one.
pub fn complete_host_args(host_args: &[String]) -> Vec<String> {
    let has_limit = host_args.iter().any(|argument| argument.starts_with("--inline-limit"));
    host_args.iter().cloned().chain((!has_limit).then(|| "--inline-limit=5M".to_owned())).collect()
}

pub fn has_bulk_region(disk: u32) -> bool {
    disk.is_multiple_of(BULK_DISK_INTERVAL)
}

/// A recorded connection.
pub struct Connection {
    pub disk: u32,
    pub epoch: u64,
    pub client: Device,
    /// Each write is also a flush. The guest then has one request in flight, which the kernel does not split.
    pub is_write_through: bool,
    pub stream: Arc<RecordStream>,
    /// How long the first request that failed had waited.
    pub first_failure_duration: OnceLock<Duration>,
}

/// Returns a random subrange of `region` with up to `max_count` blocks. Low blocks are far more likely, so that high
/// ones keep old data across many checkpoints and compactions.
fn choose_blocks(region: &Range<u64>, max_count: u64) -> Range<u64> {
    let start =
        region.start + ((region.end - region.start) as f64 * rand::random::<f64>().powi(4)).saturating_as::<u64>();
    start..region.end.min(start + random_range(1..=max_count))
}

fn choose_small_blocks(max_count: u64) -> Range<u64> {
    choose_blocks(&SMALL_REGIONS[[0, 0, 0, 0, 0, 1, 1, 2][random_range(0..8)]], max_count)
}

fn choose_large_record_blocks() -> Range<u64> {
    BULK_REGION.start..BULK_REGION.start + random_range(LARGE_RECORD_BLOCK_COUNTS)
}

impl Connection {
    fn record_failure(&self, start_time: u64) {
        self.first_failure_duration.get_or_init(|| Duration::from_nanos(self.stream.get_time() - start_time));
    }

    async fn send_request(&self, request: Request) -> Result<(), BlockError> {
        let id = self.stream.get_time();
        let entry = DiskEntry::RequestStart { epoch: self.epoch, id, request };
        let is_write = matches!(request, Request::Write { .. } | Request::WriteZeroes { .. });
        let flush_id = (self.is_write_through && is_write).then(|| self.stream.get_time());
        if let Some(id) = flush_id {
            self.stream.append(Entry::Disk(
                self.disk,
                DiskEntry::RequestStart { epoch: self.epoch, id, request: Request::Flush },
            ));
        }
        self.stream.append_and_wait(Entry::Disk(self.disk, entry)).await;
        let [start_time, write_end_time, flush_start_time] = [(); 3].map(|()| self.stream.get_time());
        let result = match request {
            Request::Write { first_block, block_count } => {
                // Compression must leave a large record large.
                let first_index = if LARGE_RECORD_BLOCK_COUNTS.contains(&block_count) { 6 } else { 0 };
                let compressibility = Compressibility([3, 31, 31, 63, 63, 63, 127, 255][random_range(first_index..8)]);
                let payload = Payload { disk_id: self.disk.into(), write_number: id, compressibility };
                self.client
                    .write(first_block * BLOCK_BYTES, payload.generate(first_block, block_count.strict_as::<usize>()))
                    .await
            }
            Request::WriteZeroes { first_block, block_count } => {
                self.client.write_zeroes(first_block * BLOCK_BYTES, block_count * BLOCK_BYTES, random_bool(0.5)).await
            }
            Request::Flush | Request::EmptyFlush => self.client.flush().await,
        };
        let (end_time, is_success) = (self.stream.get_time(), result.is_ok());
        let end_request = |id, start_time, end_time| {
            self.stream.append(Entry::Disk(self.disk, DiskEntry::RequestEnd { id, start_time, end_time, is_success }));
        };
        // A write that is its own flush is recorded as one that completed at once, and a flush that took its time.
        end_request(id, start_time, if flush_id.is_some() && is_success { write_end_time } else { end_time });
        flush_id.inspect(|flush_id| end_request(*flush_id, flush_start_time, end_time));
        result.inspect_err(|_| self.record_failure(start_time))
    }

    async fn write_blocks(&self, blocks: Range<u64>) -> Result<(), BlockError> {
        self.send_request(Request::Write { first_block: blocks.start, block_count: blocks.end - blocks.start }).await
    }

    async fn zero_blocks(&self, blocks: Range<u64>) -> Result<(), BlockError> {
        let block_count = blocks.end - blocks.start;
        self.send_request(Request::WriteZeroes { first_block: blocks.start, block_count }).await
    }

    async fn read_data(&self, blocks: Range<u64>) -> Result<Bytes, BlockError> {
        let (start_time, length) =
            (self.stream.get_time(), (blocks.end - blocks.start).strict_as::<usize>() * BLOCK_SIZE);
        self.client.read(blocks.start * BLOCK_BYTES, length).await.inspect_err(|_| self.record_failure(start_time))
    }

    async fn read_blocks(&self, blocks: Range<u64>) -> Result<(), BlockError> {
        let start_time = self.stream.get_time();
        let data = self.read_data(blocks.clone()).await?;
        let end_time = self.stream.get_time();
        let mut runs: Vec<(u64, Content)> = Vec::new();
        for (block_index, block) in blocks.clone().zip(data.chunks(BLOCK_SIZE)) {
            let content = match BlockContent::identify(self.disk.into(), block_index, block) {
                BlockContent::Zeroes => Content::Zeroes,
                BlockContent::Written(write_number) => Content::Written(write_number),
                BlockContent::Invalid => Content::Invalid,
            };
            match runs.last_mut() {
                Some((count, last_content)) if *last_content == content => *count += 1,
                _ => runs.push((1, content)),
            }
        }
        let entry = DiskEntry::Read { epoch: self.epoch, start_time, end_time, first_block: blocks.start, runs };
        self.stream.append(Entry::Disk(self.disk, entry));
        Ok(())
    }

    fn has_bulk_region(&self) -> bool {
        has_bulk_region(self.disk)
    }

    fn list_regions(&self) -> impl Iterator<Item = Range<u64>> {
        SMALL_REGIONS.into_iter().chain(self.has_bulk_region().then_some(BULK_REGION))
    }

    /// Reads every block that any guest may have written.
    pub async fn read_all_blocks(&self) -> Result<(), BlockError> {
        try_join_all(self.list_regions().map(|region| self.read_blocks(region))).await.map(drop)
    }

    /// Hashes the blocks that `read_all_blocks` reads, without recording them.
    pub async fn compute_digest(&self) -> Result<u64, BlockError> {
        Ok(FxBuildHasher.hash_one(try_join_all(self.list_regions().map(|region| self.read_data(region))).await?))
    }

    /// Sends one to three writes in series and a flush. A disk that shows only some of them shows part of a flush.
    pub async fn commit_transaction(&self) -> Result<(), BlockError> {
        for _ in 0..[1, 1, 1, 1, 1, 2, 2, 3][random_range(0..8)] {
            match random_range(0..1000) {
                0..2 if self.has_bulk_region() => self.write_blocks(BULK_REGION).await?,
                2..6 if self.has_bulk_region() => self.write_blocks(choose_blocks(&BULK_REGION, 300)).await?,
                6..10 if self.has_bulk_region() => self.zero_blocks(choose_blocks(&BULK_REGION, 600)).await?,
                10..40 => self.zero_blocks(choose_small_blocks(20)).await?,
                40..70 => self.write_blocks(choose_small_blocks(20)).await?,
                70..74 if self.has_bulk_region() => self.write_blocks(choose_large_record_blocks()).await?,
                _ => self.write_blocks(choose_small_blocks(1)).await?,
            }
        }
        // A flush would hide a write that a write-through file has not made durable.
        if self.is_write_through { Ok(()) } else { self.send_request(Request::Flush).await }
    }

    async fn run_busy_step(&self) -> Result<(), BlockError> {
        self.commit_transaction().await?;
        match random_range(0..100) {
            0..10 => self.send_request(Request::EmptyFlush).await,
            10..25 => self.read_blocks(choose_small_blocks(8)).await,
            25 if self.has_bulk_region() => self.read_blocks(choose_blocks(&BULK_REGION, 256)).await,
            _ => Ok(()),
        }
    }

    /// Only the host's lease keeps the empty flushes of a stale holder from succeeding.
    async fn run_idle_step(&self) -> Result<(), BlockError> {
        sleep(IDLE_FLUSH_INTERVAL).await;
        self.send_request(Request::EmptyFlush).await
    }

    /// Flushes 1.2 to 12 MiB.
    async fn run_bulk_step(&self) -> Result<(), BlockError> {
        sleep(BULK_FLUSH_INTERVAL).await;
        for _ in 0..random_range(1..=2) {
            self.write_blocks(if random_bool(0.3) { BULK_REGION } else { choose_large_record_blocks() }).await?;
        }
        self.commit_transaction().await
    }

    /// Behaves as an idle, serial, parallel or bulk guest until `end`, `stop` or the first error.
    pub async fn run_workload(
        &self,
        end: Instant,
        bulk_percent: u32,
        stop: &CancellationToken,
    ) -> Result<(), BlockError> {
        // The other guests write to blocks that the host has not loaded.
        if random_bool(0.8) {
            self.read_all_blocks().await?;
        }
        let is_idle = random_bool(0.2);
        let is_bulk = self.has_bulk_region() && random_ratio(bulk_percent, 100);
        let queue_count =
            if is_idle || is_bulk || self.is_write_through || random_bool(0.4) { 1 } else { random_range(2..=8) };
        let stop = stop.child_token();
        let run_queue = async |_| {
            let _stop_other_queues = stop.drop_guard_ref();
            while Instant::now() < end && !stop.is_cancelled() {
                match (is_bulk, is_idle) {
                    (true, _) => self.run_bulk_step().await?,
                    (false, true) => self.run_idle_step().await?,
                    (false, false) => self.run_busy_step().await?,
                }
            }
            Ok(())
        };
        join_all((0..queue_count).map(run_queue)).await.into_iter().collect::<Result<(), _>>()?;
        self.commit_transaction().await
    }

    pub async fn write_without_flush(&self) -> Result<(), BlockError> {
        self.write_blocks(choose_small_blocks(4)).await
    }

    /// Keeps flushing after an error, first with nothing new and then after writes. Returns whether any flush succeeded.
    pub async fn flush_as_zombie(&self) -> bool {
        let mut has_succeeded = false;
        for index in 0..ZOMBIE_FLUSH_COUNT {
            if index >= ZOMBIE_FLUSH_COUNT / 2 {
                let _ = self.write_blocks(choose_small_blocks(1)).await;
            }
            has_succeeded |= self.send_request(Request::Flush).await.is_ok();
            sleep(ZOMBIE_FLUSH_INTERVAL).await;
        }
        has_succeeded
    }
}
