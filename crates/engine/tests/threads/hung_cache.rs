//! A cache device that stops responding.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use az::StrictAs;
use wakedisk_block::BlockDevice;
use wakedisk_cache::{CacheStorage, MemoryStorage, Position};

use crate::fixture::{Cluster, Image};
use crate::{MEMORY_LIMIT, create_awake_disk, expect_completion, start_engine};

#[derive(Default)]
struct HangingStorage {
    storage: MemoryStorage,
    is_hung: AtomicBool,
}

/// Ends the hang, also after a panic: the runtime's shutdown waits for the blocked threads.
struct HangGuard<'a>(&'a HangingStorage);

impl Drop for HangGuard<'_> {
    fn drop(&mut self) {
        self.0.is_hung.store(false, SeqCst);
    }
}

impl HangingStorage {
    fn start_hang(&self) -> HangGuard<'_> {
        self.is_hung.store(true, SeqCst);
        HangGuard(self)
    }

    fn wait_for_device(&self) -> &MemoryStorage {
        let is_io_thread = std::thread::current().name().is_some_and(|name| name.starts_with("tokio"));
        assert!(is_io_thread, "cache I/O runs on the compute pool, which flushes need");
        while self.is_hung.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(20));
        }
        &self.storage
    }
}

impl CacheStorage for HangingStorage {
    fn read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        self.wait_for_device().read(position, buffer)
    }

    fn try_read(&self, _: Position, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn write(&self, position: Position, data: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.wait_for_device().write(position, data)
    }
}

async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    expect_completion(description, poll_condition).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn compacts_flushes_reads_and_reports_the_stall() {
    let storage = Arc::new(HangingStorage::default());
    let engine = start_engine(&Cluster::default(), 0, storage.clone(), 64 << 20).await;
    let get_metric = |name| engine.get_metrics().iter().find(|metric| metric.name == name).unwrap().value;
    let (disk, mut image) = (create_awake_disk(&engine, "disk").await, Image::default());
    image.write_blocks(&disk, 0..256).await;
    disk.flush().await.unwrap();
    wait_until("the cache fill", || get_metric("cache_bytes") >= f64::from(1 << 20)).await;

    let hang = storage.start_hang();
    expect_completion("the read of cached blocks", image.assert_equal(&disk)).await;
    for first_block in (0..256).step_by(16) {
        image.trim_blocks(&disk, first_block..first_block + 12).await;
    }
    expect_completion("the flush", disk.flush()).await.unwrap();
    wait_until("compaction", || get_metric("gc_moved_bytes") > 0.0).await;
    expect_completion("the read", image.assert_equal(&disk)).await;
    wait_until("the stall report", || get_metric("cache_stall_seconds") > 0.0).await;
    expect_completion("the shutdown", engine.shut_down()).await.unwrap();
    drop(hang);
    wait_until("the end of the stall", || get_metric("cache_stall_seconds") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn releases_the_memory_of_flushed_writes() {
    let storage = Arc::new(HangingStorage::default());
    let engine = start_engine(&Cluster::default(), 0, storage.clone(), 64 << 20).await;
    let disk = create_awake_disk(&engine, "disk").await;
    let _hang = storage.start_hang();
    // Unlike the writes below, this fits in the budget for cache inserts, and so reaches the device.
    Image::default().write_blocks(&disk, 0..128).await;
    expect_completion("the first flush", disk.flush()).await.unwrap();
    for byte in 1..=3 {
        let expected = vec![byte; MEMORY_LIMIT.strict_as::<usize>()];
        expect_completion("the write", disk.write(0, expected.clone().into())).await.unwrap();
        expect_completion("the flush", disk.flush()).await.unwrap();
        assert!(expect_completion("the read", disk.read(0, expected.len())).await.unwrap() == expected);
    }
    expect_completion("the sleep", engine.sleep_disk(disk.name())).await.unwrap();
    let is_released = || engine.get_metrics().iter().any(|metric| metric.name == "dirty_bytes" && metric.value == 0.0);
    wait_until("the release of the write memory", is_released).await;
}
