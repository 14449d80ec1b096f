//! Compares the snapshots that both sides have, by their SHA-256 in ranges.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use wakedisk_api::{ByteRange, ImageExport, RangeDigest, Snapshot};
use wakedisk_engine::EngineError;

use super::Job;
use crate::error::{BackupError, Result};
use crate::record::{Location, get_content_key};
use crate::worker::VerifyCursor;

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
        // A backup replaces the newest snapshot at each interval, so a longer comparison goes on in its successor.
        let find_index = |id: &String| pairs.iter().position(|(snapshot, _)| snapshot.version == *id);
        let first_index =
            cursor.snapshot_id.as_ref().map_or(0, |id| find_index(id).unwrap_or(pairs.len().saturating_sub(1)));
        let mut offset = cursor.offset;
        for (index, (snapshot, location)) in pairs.into_iter().enumerate().skip(first_index) {
            let is_due = index > first_index && Instant::now() >= self.deadline;
            let result = if is_due { Ok(false) } else { self.compare_snapshot(snapshot, location, &mut offset).await };
            if let Err(BackupError::Target(EngineError::Damaged(_))) = result {
                self.worker.catalog.mark_damaged(self.key, &location.replica).await?;
            }
            if !result? {
                return Ok(Some(VerifyCursor { snapshot_id: Some(snapshot.version.clone()), offset }));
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
                "the copy of snapshot {name} differs from the source {detail}"
            )))
        };
        if local.size != remote.size {
            return Err(describe_difference(format!("in its size: {} instead of {}", local.size, remote.size)));
        }
        let mapped = remote.ranges.iter().map(|range| (*range).into()).chain(local.ranges.iter().cloned());
        let indices: BTreeSet<u64> = mapped
            .flat_map(|range| {
                range.start.max(*offset).div_ceil(RANGE_SIZE)..range.end.min(local.size).div_ceil(RANGE_SIZE)
            })
            .collect();
        let compare_range = |index: u64| async move {
            let range = index * RANGE_SIZE..local.size.min((index + 1) * RANGE_SIZE);
            let _permit = self.worker.download_bytes.acquire_many(az::strict_cast(RANGE_SIZE)).await;
            let compute_local = async {
                let data = self.worker.engine.open_export(&local.id).await?.read_ranges(vec![range.clone()]).await?;
                Ok::<_, EngineError>(self.worker.environment.run_blocking(move || RangeDigest::compute(&data)).await)
            };
            let (actual, expected) =
                futures::join!(compute_local, self.source.get_range_digest(&remote.id, ByteRange::from(range.clone())));
            self.counts.add(range.end - range.start, 0);
            if actual? == expected? { Ok(range.end) } else { Err(describe_difference(format!("in bytes {range:?}"))) }
        };
        let mut results = stream::iter(indices).map(compare_range).buffered(CONCURRENT_RANGE_COUNT).boxed();
        while let Some(end) = results.next().await {
            *offset = end?;
            if Instant::now() >= self.deadline {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
