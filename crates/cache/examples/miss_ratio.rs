//! Measures the eviction policy on skewed traffic: `cargo run --release -p wakedisk-cache --example miss_ratio`.

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use wakedisk_cache::{Cache, CacheStorage, FrameKey, NewFrame, Position};

const CAPACITY: u64 = 1 << 30;
const DISK_COUNT: usize = 50;
/// 1 GiB.
const DISK_FRAME_COUNT: usize = 16_384;
const READ_COUNT: usize = 600_000;
const WAKE_INTERVAL: usize = 20_000;
/// 128 MiB.
const PREFETCH_FRAME_COUNT: usize = 2048;
static FRAME: [u8; 65_536] = [0; 65_536];

/// Every frame is zeros, so nothing has to be stored.
struct ZeroStorage;

impl CacheStorage for ZeroStorage {
    fn read(&self, _: Position, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        Ok(())
    }

    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        self.read(position, buffer)
    }

    fn write(&self, _: Position, _: &mut [IoSlice<'_>]) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Workload {
    /// Disks and their frames have Zipf distributions.
    Steady,
    /// Another disk also reads one new frame for each of those reads.
    Scan,
    /// Other disks become the busiest six times.
    Shifting,
    /// After the warm-up, one disk reads 60% of the capacity uniformly, and the others are idle.
    OneBusy,
    /// Beside `Steady`, new disks prefetch and then read. Only their reads count.
    Wakes,
}

fn make_key(disk_index: usize, frame_index: usize) -> FrameKey {
    FrameKey { disk_id: disk_index as u128, epoch: 1, sequence: frame_index as u64, offset: 0 }
}

fn insert_frame(cache: &Cache, key: FrameKey) {
    cache.insert(key.disk_id, &[(key, vec![Bytes::from_static(&FRAME)])]);
}

fn prefetch_frame(cache: &Cache, key: FrameKey) {
    cache.insert_frames(key.disk_id, true, &[NewFrame { key, parts: vec![Bytes::from_static(&FRAME)], cipher: None }]);
}

/// Returns whether the read was a miss.
fn read_through(cache: &Cache, key: FrameKey, block_index: usize) -> bool {
    let is_miss = !cache.read(&key, block_index, &mut [0; 4096]);
    if is_miss {
        insert_frame(cache, key);
    }
    is_miss
}

fn create_zipf_distribution(count: usize, exponent: f64) -> WeightedAliasIndex<f64> {
    WeightedAliasIndex::new((1..).take(count).map(|rank| f64::from(rank).powf(-exponent)).collect()).unwrap()
}

fn measure_miss_percentage(workload: Workload) -> f64 {
    let (cache, mut random) = (Cache::with_storage(Arc::new(ZeroStorage), CAPACITY), SmallRng::seed_from_u64(1));
    let (disks, frames) = (create_zipf_distribution(DISK_COUNT, 1.5), create_zipf_distribution(DISK_FRAME_COUNT, 1.0));
    let (mut miss_count, mut read_count) = (0, 0);
    for step in 0..READ_COUNT {
        let is_warm = step >= READ_COUNT / 4;
        let mut record_read = |is_miss| {
            miss_count += u32::from(is_warm && is_miss);
            read_count += u32::from(is_warm);
        };
        let (disk_rank, frame_index) = (random.sample(&disks), random.sample(&frames));
        let key = match workload {
            Workload::Shifting => make_key((disk_rank + step / (READ_COUNT / 6) * 7) % DISK_COUNT, frame_index),
            Workload::OneBusy if is_warm => make_key(DISK_COUNT, random.random_range(0..DISK_FRAME_COUNT * 6 / 10)),
            _ => make_key(disk_rank, frame_index),
        };
        let is_miss = read_through(&cache, key, random.random_range(0..16));
        if workload != Workload::Wakes {
            record_read(is_miss);
        } else if step.is_multiple_of(WAKE_INTERVAL) {
            let keys = (0..PREFETCH_FRAME_COUNT).map(|index| make_key(DISK_COUNT + step, index));
            keys.clone().for_each(|key| prefetch_frame(&cache, key));
            keys.for_each(|key| record_read(read_through(&cache, key, 0)));
            cache.release_owner((DISK_COUNT + step) as u128);
        }
        if workload == Workload::Scan {
            prefetch_frame(&cache, make_key(DISK_COUNT, step + 64));
            read_through(&cache, make_key(DISK_COUNT, step), 0);
        }
    }
    100.0 * f64::from(miss_count) / f64::from(read_count)
}

fn main() {
    for workload in [Workload::Steady, Workload::Scan, Workload::Shifting, Workload::OneBusy, Workload::Wakes] {
        println!("{workload:?}: {:.1}% misses", measure_miss_percentage(workload));
    }
}
