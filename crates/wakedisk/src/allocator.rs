//! Bounds the free memory that mimalloc keeps resident, which no reservation counts. See `journal/sequential-write.md`.
//!
//! mimalloc returns a free page to the kernel after 1 s, and a takeover frees memory fast enough to exceed the host's
//! bound within that time. A shorter delay makes every write fault its buffers in again, so it applies only near the bound.

use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use mimalloc::MiMalloc;
use procfs::process::Process;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The next check is due when resident memory that grows at this rate would reach the threshold.
const MAX_BYTES_PER_SECOND: f64 = 8e9;
/// Purging starts this far below the bound. A busy host keeps 1.7 times its limit resident, and must stay below that point.
const MAX_MARGIN_BYTES: u64 = 256 << 20;

/// mimalloc takes these from pages of 4 MiB, of which each thread keeps one for each size class, even when it is idle.
const LARGE_BLOCK_SIZES: RangeInclusive<usize> = (80 << 10) + 1..=512 << 10;

static IS_ABOVE_THRESHOLD: AtomicBool = AtomicBool::new(false);

/// mimalloc. Above the threshold, each large block gets a page of its own, which any thread can release.
/// See `journal/bugs/k627-idle-connections-hold-memory.md`.
pub struct Allocator;

fn adjust_layout(layout: Layout) -> Layout {
    match LARGE_BLOCK_SIZES.contains(&layout.size()) && IS_ABOVE_THRESHOLD.load(Relaxed) {
        true => Layout::from_size_align(LARGE_BLOCK_SIZES.end() + 1, layout.align()).unwrap_or(layout),
        false => layout,
    }
}

// SAFETY: each block is at least as large as its layout, and mimalloc finds a block's size from its address.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        unsafe { MiMalloc.alloc(adjust_layout(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero, and a block that is not null has at least `layout.size()` bytes.
        unsafe {
            let adjusted_layout = adjust_layout(layout);
            if adjusted_layout == layout {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = MiMalloc.alloc(adjusted_layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let size = Layout::from_size_align(size, layout.align()).map_or(size, |layout| adjust_layout(layout).size());
        // SAFETY: `block` is from `MiMalloc`.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` is from `MiMalloc`.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

unsafe extern "C" {
    /// With `force`, returns the free pages of all arenas to the kernel. Any thread may call it.
    safe fn mi_collect(force: bool);
}

/// Does not count the guest memory that vhost-user maps.
fn read_private_bytes(process: &Process) -> Result<u64> {
    let pages = process.statm()?;
    Ok(pages.resident.saturating_sub(pages.shared) * procfs::page_size())
}

/// Purges free pages if more than `threshold_bytes` are resident. Returns the time until the next check.
fn purge_above_threshold(process: &Process, threshold_bytes: u64) -> Duration {
    // Purging is always safe, so a failed read, such as at the limit of open files, counts as an excess.
    let free_bytes = read_private_bytes(process).map_or(0, |byte_count| threshold_bytes.saturating_sub(byte_count));
    IS_ABOVE_THRESHOLD.store(free_bytes == 0, Relaxed);
    if free_bytes == 0 {
        mi_collect(true);
    }
    Duration::from_secs_f64(free_bytes as f64 / MAX_BYTES_PER_SECOND).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
}

/// Starts the thread that purges. A host's bound is twice its `memory_limit` plus its caches.
pub fn start_purging(memory_limit: u64) -> Result<()> {
    let process = Process::myself().context("cannot open /proc/self")?;
    let threshold_bytes = memory_limit.saturating_mul(2) - (memory_limit / 2).min(MAX_MARGIN_BYTES);
    let run_checks = move || {
        loop {
            std::thread::sleep(purge_above_threshold(&process, threshold_bytes));
        }
    };
    std::thread::Builder::new().name("purge".to_owned()).spawn(run_checks).context("cannot start the purge thread")?;
    Ok(())
}

#[test]
fn purges_free_pages_only_above_the_threshold() {
    const FREED_BYTES: usize = 256 << 20;
    let process = Process::myself().unwrap();
    let measure_freed_bytes = |threshold_bytes| {
        let buffer = std::hint::black_box(vec![1u8; FREED_BYTES]);
        let byte_count = read_private_bytes(&process).unwrap();
        drop(buffer);
        purge_above_threshold(&process, threshold_bytes);
        byte_count.saturating_sub(read_private_bytes(&process).unwrap())
    };
    assert_eq!([u64::MAX, 0].map(|threshold| measure_freed_bytes(threshold) > FREED_BYTES as u64 / 2), [false, true]);
}

#[test]
fn large_blocks_of_an_idle_thread_are_released_only_if_allocated_above_the_threshold() {
    const BLOCK_SIZES: [usize; 3] = [256 << 10, 320 << 10, 384 << 10];
    let process = Process::myself().unwrap();
    let is_released = |threshold_bytes| {
        purge_above_threshold(&process, threshold_bytes);
        let (sender, receiver) = std::sync::mpsc::sync_channel(0);
        let thread = std::thread::spawn(move || {
            sender.send(Vec::from_iter(BLOCK_SIZES.repeat(8).into_iter().map(|size| vec![1u8; size]))).unwrap();
            sender.send(Vec::new()).unwrap();
        });
        let blocks = receiver.recv().unwrap();
        mi_collect(true);
        let byte_count = read_private_bytes(&process).unwrap();
        drop(blocks);
        mi_collect(true);
        let freed_bytes = byte_count.saturating_sub(read_private_bytes(&process).unwrap());
        receiver.recv().unwrap();
        thread.join().unwrap();
        freed_bytes > 4 << 20
    };
    assert_eq!([u64::MAX, 0].map(is_released), [false, true]);
}
