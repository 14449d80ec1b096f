//! The cost of waking, sleeping and idling.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_block::{BLOCK_SIZE, BlockError};
use wakedisk_workload::{Compressibility, RangeSet, Session};

use super::WakeArgs;
use super::fleet::Fleet;
use crate::histogram::LatencyHistogram;
use crate::report::Report;
use crate::setup::SetupArgs;
use crate::usage::{BYTES_PER_MIB, UsageSample};

const SPARSE_STRIDE_BLOCK_COUNT: usize = (64 << 20) / BLOCK_SIZE;
const FILL_BLOCK_COUNT: u64 = 256;
const FILL_QUEUE_DEPTH: usize = 32;
/// A burst is this many flushes of 16 KiB each, spread over the first 8 GiB of the disk.
const BURST_FLUSH_COUNT: usize = 50;
const BURST_RANGE_BLOCK_COUNT: u64 = (8 << 30) / BLOCK_SIZE as u64;
const COMMIT_BLOCK_COUNT: u64 = 4;
/// Covers background work that follows a wake, and the allocator's release of free memory.
const IDLE_TIME: Duration = Duration::from_secs(10);

fn get_dense_block_count(args: &WakeArgs) -> Result<u64> {
    let aged_size = args.setup.load_aged_image()?.map(|image| image.disk_size);
    Ok(aged_size.unwrap_or(args.dense_size.min(args.disk_size)) / BLOCK_SIZE as u64)
}

/// Writes 16 KiB at a random offset and flushes.
pub async fn commit_at_random_offset(session: &Session) -> Result<(), BlockError> {
    let disk_block_count = session.device().size() / BLOCK_SIZE as u64;
    let block_count = COMMIT_BLOCK_COUNT.min(disk_block_count);
    let first_block = rand::random_range(0..=disk_block_count.min(BURST_RANGE_BLOCK_COUNT) - block_count);
    session.write(first_block, block_count, Compressibility::TWO_TO_ONE).await?;
    session.flush().await
}

async fn start_with_full_disks(args: &WakeArgs, disk_count: usize) -> Result<Fleet> {
    let fleet = Fleet::start(&args.setup, disk_count, args.disk_size).await?;
    if args.setup.aged.is_some() {
        return Ok(fleet);
    }
    let sparse_blocks = (0..args.disk_size / BLOCK_SIZE as u64).step_by(SPARSE_STRIDE_BLOCK_COUNT);
    let dense_blocks = std::iter::once(0..get_dense_block_count(args)?);
    let blocks: RangeSet = sparse_blocks.map(|block| block..block + 1).chain(dense_blocks).collect();
    let fill = fleet.run_on_disks(|disk| {
        let ranges: Vec<_> = blocks.split_ranges(FILL_BLOCK_COUNT).collect();
        async move {
            let guest = disk.wake(false).await?;
            let session = &guest.session;
            stream::iter(ranges)
                .map(Ok)
                .try_for_each_concurrent(FILL_QUEUE_DEPTH, |range| async move {
                    session.write(range.start, range.end - range.start, Compressibility::TWO_TO_ONE).await.map(drop)
                })
                .await?;
            disk.sleep(guest).await
        }
    });
    fill.await?;
    Ok(fleet)
}

pub async fn measure_first_read(args: &WakeArgs, report: &mut Report) -> Result<()> {
    let (disk_count, dense_block_count) = (args.get_disk_count(10), get_dense_block_count(args)?);
    for (label, is_full) in [("empty", false), ("full", true)] {
        let mut fleet = match is_full {
            true => start_with_full_disks(args, disk_count).await?,
            false => Fleet::start(&SetupArgs { aged: None, ..args.setup.clone() }, disk_count, args.disk_size).await?,
        };
        let mut latencies = Vec::new();
        for _ in 0..args.repeats.unwrap_or(10) {
            fleet.move_to_empty_caches(false, &[]).await?;
            let round = fleet.run_on_disks(|disk| async move {
                let start_time = Instant::now();
                let guest = disk.wake(false).await?;
                let wake_time = start_time.elapsed();
                guest.session.read(rand::random_range(0..dense_block_count), 1).await?;
                let first_read_time = start_time.elapsed();
                disk.sleep(guest).await?;
                Ok((wake_time, first_read_time))
            });
            latencies.extend(round.await?);
        }
        fleet.verify_reads()?;
        report.add_latency(&format!("{label}_wake_ms"), latencies.iter().map(|times| times.0).collect());
        report.add_latency(&format!("{label}_first_read_ms"), latencies.iter().map(|times| times.1).collect());
    }
    Ok(())
}

pub async fn measure_sleep(args: &WakeArgs, report: &mut Report) -> Result<()> {
    let mut fleet = start_with_full_disks(args, args.get_disk_count(10)).await?;
    let mut latencies = LatencyHistogram::default();
    for _ in 0..args.repeats.unwrap_or(5) {
        fleet.move_to_empty_caches(false, &[]).await?;
        let round = fleet.run_on_disks(|disk| async move {
            let guest = disk.wake(false).await?;
            for _ in 0..BURST_FLUSH_COUNT {
                commit_at_random_offset(&guest.session).await?;
            }
            disk.sleep(guest).await
        });
        round.await?.into_iter().for_each(|latency| latencies.record(latency));
    }
    fleet.move_to_empty_caches(false, &[]).await?;
    let read_back = fleet.run_on_disks(|disk| async move {
        let guest = disk.wake(false).await?;
        guest.session.read_written_blocks().await?;
        disk.sleep(guest).await
    });
    read_back.await?;
    fleet.verify_reads()?;
    report.add_latency("sleep_ms", latencies);
    Ok(())
}

/// Reports the growth of the hosts' resident memory from no disks to disks that each served one read. Fixed costs of
/// the first wake, such as connections to the store, are included.
pub async fn measure_idle_memory(args: &WakeArgs, report: &mut Report) -> Result<()> {
    let disk_count = args.get_disk_count(50);
    let mut fleet = start_with_full_disks(args, disk_count).await?;
    fleet.move_to_empty_caches(false, &[]).await?;
    let start_sample = fleet.setup.take_sample().await?;
    ensure!(!start_sample.hosts.is_empty(), "--case idle-memory with --api requires --host-pid");
    let wake = fleet.run_on_disks(|disk| async move {
        let guest = disk.wake(false).await?;
        guest.session.read(0, 1).await?;
        Ok((disk, guest))
    });
    let guests = wake.await?;
    tokio::time::sleep(IDLE_TIME).await;
    let end_sample = fleet.setup.take_sample().await?;
    futures::future::try_join_all(guests.iter().map(|(disk, guest)| disk.sleep(guest.clone()))).await?;
    fleet.verify_reads()?;

    let sum_mebibytes = |sample: &UsageSample| {
        sample.hosts.values().map(|usage| usage.resident_bytes as f64).sum::<f64>() / BYTES_PER_MIB
    };
    let growth = sum_mebibytes(&end_sample) - sum_mebibytes(&start_sample);
    report.add_maximum("idle_rss_mib_per_disk", growth / disk_count as f64);
    Ok(())
}
