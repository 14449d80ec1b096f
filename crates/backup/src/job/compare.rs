//! Compares the snapshots that both sides have, by their SHA-256 in ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};
use wakedisk_api::{ByteRange, ChangeQuery, ImageExport, RangeDigest, Snapshot, is_backup_snapshot};
use wakedisk_engine::EngineError;

use super::Job;
use crate::error::{BackupError, Result};
use crate::record::{BackupRecord, Location, get_content_key};
use crate::worker::VerifyCursor;

/// Starts the error for content that is readable and wrong.
const DIFFERENCE_PREFIX: &str = "the copy of snapshot";
const RANGE_SIZE: u64 = 8 << 20;
const CONCURRENT_RANGE_COUNT: usize = 4;

impl Job<'_> {
    /// Returns where to continue if the deadline comes first. Adds the finished snapshots to `compared_count`.
    pub async fn compare(&mut self, cursor: VerifyCursor, compared_count: &mut u64) -> Result<Option<VerifyCursor>> {
        let Some(state) = self.read_source().await? else { return Ok(None) };
        let mut keys = BTreeSet::new();
        let pairs = state.snapshots.iter().filter(|snapshot| keys.insert(get_content_key(snapshot)));
        let pairs: Vec<_> =
            pairs.filter_map(|snapshot| Some((snapshot, self.find_content(get_content_key(snapshot))?))).collect();
        let last_index = pairs.len().saturating_sub(1);
        let (first_index, mut offset) =
            match pairs.iter().position(|(snapshot, _)| Some(&snapshot.version) == cursor.snapshot_id.as_ref()) {
                Some(index) => (index, cursor.offset),
                // A backup replaces its base at each interval, so a longer comparison goes on in the successor.
                None if cursor.is_base => (last_index, cursor.offset),
                None => (0, 0),
            };
        for (index, (snapshot, location)) in pairs.into_iter().enumerate().skip(first_index) {
            let is_due = index > first_index && Instant::now() >= self.deadline;
            let result = if is_due { Ok(false) } else { self.compare_snapshot(snapshot, location, &mut offset).await };
            if let Err(BackupError::Target(EngineError::Damaged(cause))) = &result {
                let mark = match cause.starts_with(DIFFERENCE_PREFIX) {
                    true => BackupRecord::mark_damaged,
                    false => BackupRecord::mark_unreadable,
                };
                self.worker.catalog.update_record(self.key, |record| mark(record, &location.replica)).await?;
            }
            if !result? {
                let is_base = index == last_index && is_backup_snapshot(&snapshot.name);
                return Ok(Some(VerifyCursor { snapshot_id: Some(snapshot.version.clone()), offset, is_base }));
            }
            (offset, *compared_count) = (0, *compared_count + 1);
        }
        Ok(None)
    }

    /// Returns false at the deadline.
    async fn compare_snapshot(&self, snapshot: &Snapshot, location: &Location, offset: &mut u64) -> Result<bool> {
        let engine = &self.worker.engine;
        let remote = self.begin_export(&snapshot.disk, &snapshot.name, &snapshot.version).await?;
        let remote = remote.ok_or_else(|| super::describe_change(&format!("snapshot {}", snapshot.name)))?;
        let compare = async {
            let local = engine.begin_export(&location.replica, Some(&location.snapshot)).await?;
            let result = self.compare_exports(&snapshot.name, &remote, &local, offset).await;
            drop(engine.end_export(&local.id).await);
            result
        };
        let result = compare.await;
        drop(self.source.end_export(&remote.id).await);
        result
    }

    async fn compare_exports(
        &self,
        name: &str,
        remote: &ImageExport,
        local: &wakedisk_engine::ImageExport,
        offset: &mut u64,
    ) -> Result<bool> {
        let describe_difference = |detail: String| {
            BackupError::from(EngineError::Damaged(format!(
                "{DIFFERENCE_PREFIX} {name} differs from the source {detail}"
            )))
        };
        if local.size != remote.size {
            return Err(describe_difference(format!("in its size: {} instead of {}", local.size, remote.size)));
        }
        let compare_range = |range: Range<u64>| async move {
            let (worker, size) = (self.worker, az::strict_cast(range.end - range.start));
            let Ok(_share) = timeout_at(self.deadline, worker.comparison_bytes.acquire_many(size)).await else {
                return Ok(None);
            };
            let _permit = worker.download_bytes.acquire_many(size).await;
            let compute_local = async {
                let data = self.worker.engine.open_export(&local.id).await?.read_ranges(vec![range.clone()]).await?;
                Ok::<_, EngineError>(self.worker.environment.run_blocking(move || RangeDigest::compute(&data)).await)
            };
            let (actual, expected) =
                futures::join!(compute_local, self.source.get_range_digest(&remote.id, ByteRange::from(range.clone())));
            self.counts.add(range.end - range.start, 0);
            if actual? == expected? {
                Ok(Some(range.end))
            } else {
                Err(describe_difference(format!("in bytes {range:?}")))
            }
        };
        while *offset < local.size {
            let (ranges, page_end) = self.list_data_ranges(remote, local, *offset).await?;
            let mut results = stream::iter(ranges).map(compare_range).buffered(CONCURRENT_RANGE_COUNT).boxed();
            while let Some(end) = results.next().await {
                let Some(end) = end? else { return Ok(false) };
                *offset = end;
                if Instant::now() >= self.deadline {
                    return Ok(false);
                }
            }
            *offset = page_end;
        }
        Ok(true)
    }

    /// Returns ranges from `offset` and an end offset, between which both exports are zeros outside of the ranges.
    async fn list_data_ranges(
        &self,
        remote: &ImageExport,
        local: &wakedisk_engine::ImageExport,
        offset: u64,
    ) -> Result<(Vec<Range<u64>>, u64)> {
        let remote_page = self.source.list_changes(&remote.id, &ChangeQuery { base: None, offset }).await?;
        let local_page = self.worker.engine.open_export(&local.id).await?.list_changes(None, offset).await?;
        let page_end = remote_page.validate(offset, remote.size)?.min(local_page.next_offset.unwrap_or(local.size));
        let remote_ranges = remote_page.changes.iter().map(|change| change.offset..change.offset + change.length);
        let ranges = remote_ranges.chain(local_page.changes.into_iter().map(|change| change.bytes));
        Ok((merge_ranges(ranges.map(|range| range.start..range.end.min(page_end))), page_end))
    }
}

/// Returns, for each aligned [`RANGE_SIZE`] that `ranges` intersect, the smallest range that covers the intersections.
fn merge_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut merged: BTreeMap<u64, Range<u64>> = BTreeMap::new();
    for range in ranges.filter(|range| !range.is_empty()) {
        for index in range.start / RANGE_SIZE..range.end.div_ceil(RANGE_SIZE) {
            let (start, end) = (range.start.max(index * RANGE_SIZE), range.end.min((index + 1) * RANGE_SIZE));
            let entry = merged.entry(index).or_insert(start..end);
            *entry = entry.start.min(start)..entry.end.max(end);
        }
    }
    merged.into_values().collect()
}

#[test]
fn merges_the_data_of_both_sides_and_skips_holes() {
    const MIB: u64 = 1 << 20;
    let scale = |(start, end): (u64, u64)| start * MIB..end * MIB;
    let ranges = [(1, 2), (7, 17), (900, 901), (3, 4), (902, 903), (2000, 1000)].map(scale);
    assert_eq!(merge_ranges(ranges.into_iter()), [(1, 8), (8, 16), (16, 17), (900, 903)].map(scale));
}
