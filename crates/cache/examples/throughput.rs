//! Measures inserts and hits: `cargo run --release -p wakedisk-cache --example throughput -- DIRECTORY`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use wakedisk_cache::{Cache, FileStorage, FrameKey, Lookup};

const CAPACITY: u64 = 1 << 30;
const FRAME_SIZE: u64 = 64 << 10;
const FRAMES_PER_INSERT: usize = 16;
const READS_PER_THREAD: u64 = 500_000;

fn make_key(thread_index: u64, sequence: u64) -> FrameKey {
    FrameKey { disk_id: thread_index.into(), epoch: 1, sequence, offset: 0 }
}

fn measure_seconds(thread_count: u64, work: impl Fn(u64) + Sync) -> f64 {
    let start = Instant::now();
    std::thread::scope(|scope| {
        for thread_index in 0..thread_count {
            let work = &work;
            scope.spawn(move || work(thread_index));
        }
    });
    start.elapsed().as_secs_f64()
}

fn main() -> std::io::Result<()> {
    let directory = PathBuf::from(std::env::args_os().nth(1).expect("the first argument is the cache directory"));
    let data: Bytes = (0..FRAME_SIZE).map(|index| (index % 251) as u8).collect();
    for thread_count in [1, 4, 8] {
        let storage = FileStorage::new(&directory, CAPACITY);
        storage.open_directory()?;
        let cache = Cache::with_storage(Arc::new(storage), CAPACITY);
        let frame_count = CAPACITY / FRAME_SIZE / thread_count;
        let measure_inserts = |first_sequence: u64| {
            let seconds = measure_seconds(thread_count, |thread_index| {
                for start in (first_sequence..first_sequence + frame_count).step_by(FRAMES_PER_INSERT) {
                    let keys = (start..).take(FRAMES_PER_INSERT).map(|sequence| make_key(thread_index, sequence));
                    cache.insert(thread_index.into(), &keys.map(|key| (key, vec![data.clone()])).collect::<Vec<_>>());
                }
            });
            CAPACITY as f64 / seconds / 1e9
        };
        let measure_reads = |frame_count: u64| {
            let seconds = measure_seconds(thread_count, |thread_index| {
                let mut buffer = [0; 4096];
                for read_index in 0..READS_PER_THREAD {
                    let random = read_index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
                    let key = make_key(thread_index, random / 16 % frame_count);
                    assert_eq!(cache.try_read(&key, (random % 16) as usize, &mut buffer), Lookup::Hit);
                }
            });
            seconds * 1e6 / READS_PER_THREAD as f64
        };
        let fill_rate = measure_inserts(0);
        let (uniform_latency, hot_latency) = (measure_reads(frame_count), measure_reads(8));
        let eviction_rate = measure_inserts(frame_count);
        println!(
            "{thread_count} threads: insert {fill_rate:.2} GB/s, with eviction {eviction_rate:.2} GB/s; \
             4 KiB hit {uniform_latency:.2} us uniform, {hot_latency:.2} us hot"
        );
    }
    Ok(())
}
