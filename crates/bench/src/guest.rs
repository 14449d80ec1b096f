//! NBD clients whose requests are recorded, and the verification of everything that they wrote.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxBuildHasher, FxHashMap};
use wakedisk_workload::{CheckReport, EventKind, Recorder, Session, check_history};

use crate::setup::{AwakeDisk, Setup, collect_concurrently};

const MAX_READ_BLOCK_COUNT: u64 = 256;
/// Limits of a read-back's requests in flight.
const MAX_READ_COUNT_PER_DISK: usize = 64;
const MAX_TOTAL_READ_COUNT: usize = 2048;

/// One connection to a disk.
#[derive(Clone)]
pub struct Guest {
    pub disk: AwakeDisk,
    pub session: Session,
    /// Bypasses the recorder.
    pub client: wakedisk_nbd::Client,
}

fn derive_disk_id(disk: &AwakeDisk) -> u64 {
    FxBuildHasher.hash_one(&disk.name)
}

impl Guest {
    pub async fn connect(recorder: &Recorder, disk: &AwakeDisk) -> Result<Self> {
        let client = wakedisk_nbd::Client::connect(&disk.uri).await?;
        let session = recorder.open_session(derive_disk_id(disk), disk.epoch, Arc::new(client.clone()));
        Ok(Self { disk: disk.clone(), session, client })
    }

    pub async fn connect_all(recorder: &Recorder, disks: &[AwakeDisk]) -> Result<Vec<Self>> {
        collect_concurrently(disks.iter().map(|disk| Self::connect(recorder, disk))).await
    }

    pub async fn disconnect_all(guests: &[Self]) {
        join_all(guests.iter().map(|guest| guest.client.disconnect())).await;
    }
}

/// Sorts and joins block `ranges`, and splits them into reads.
fn plan_reads(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_contiguous = next.start <= previous.end;
        if is_contiguous {
            previous.end = previous.end.max(next.end);
        }
        is_contiguous
    });
    let split_range = |range: Range<u64>| {
        let starts = range.clone().step_by(MAX_READ_BLOCK_COUNT as usize);
        starts.map(move |start| start..range.end.min(start + MAX_READ_BLOCK_COUNT))
    };
    ranges.into_iter().flat_map(split_range).collect()
}

/// Reads every block that any session wrote to the disks of `guests`, and checks the history against the promises.
pub async fn verify_disks(recorder: &Recorder, guests: &[Guest]) -> Result<CheckReport> {
    let mut written_ranges = FxHashMap::<u64, Vec<Range<u64>>>::default();
    for session in recorder.get_history().sessions {
        let writes =
            session.events.iter().filter(|event| matches!(event.kind(), EventKind::Write | EventKind::WriteZeroes));
        let ranges = writes.map(|event| event.first_block..event.first_block + event.block_count);
        written_ranges.entry(session.disk_id).or_default().extend(ranges);
    }
    let concurrency = (MAX_TOTAL_READ_COUNT / guests.len().max(1)).clamp(1, MAX_READ_COUNT_PER_DISK);
    let tasks = guests.iter().cloned().map(|Guest { disk, session, .. }| {
        let reads = plan_reads(written_ranges.remove(&derive_disk_id(&disk)).unwrap_or_default());
        tokio::spawn(async move {
            let reads = stream::iter(reads).map(|range| session.read(range.start, range.end - range.start));
            let result = reads.buffer_unordered(concurrency).map_ok(drop).try_collect::<()>().await;
            result.with_context(|| format!("cannot read back {}", disk.name))
        })
    });
    try_join_all(tasks).await?.into_iter().collect::<Result<()>>()?;
    check_history(&recorder.get_history()).into_result()
}

/// Disconnects `guests`, moves their disks as [`Setup::move_disks`] does, verifies them and releases them.
pub async fn verify_after_move(setup: &Setup, recorder: &Recorder, guests: &[Guest]) -> Result<CheckReport> {
    Guest::disconnect_all(guests).await;
    let disks = setup.move_disks(&guests.iter().map(|guest| guest.disk.clone()).collect::<Vec<_>>()).await?;
    let guests = Guest::connect_all(recorder, &disks).await?;
    let report = verify_disks(recorder, &guests).await?;
    Guest::disconnect_all(&guests).await;
    setup.release_disks(&disks).await?;
    Ok(report)
}

#[test]
fn reads_cover_exactly_the_written_blocks() {
    assert_eq!(plan_reads(vec![700..701, 4..8, 0..4, 2..3, 100..600]), [0..8, 100..356, 356..600, 700..701]);
}
