//! Stores the access history, so that it survives a crash as well as a sleep.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::Disk;
use crate::error::Result;
use crate::packs::reader::coalesce_ranges;

/// Some stores allow only one write per second to a key.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between two saves is this fraction of the time since the wake, so that they become rare.
const SAVE_INTERVAL_DIVISOR: u32 = 16;
/// A rewrite waits this long after a wake or a save, so that the cold start has ended.
const REWRITE_DELAY: Duration = Duration::from_secs(5);
/// Each later rewrite of the same attachment waits for this many times as long as the one before.
const REWRITE_BACKOFF_FACTOR: u32 = 4;
/// A range of the history's prefetch is small if it has fewer stored bytes than this.
const MIN_RANGE_BYTES: u64 = 1 << 20;
/// A rewrite has to save more GETs than this on each wake.
const MAX_SMALL_RANGE_COUNT: usize = 32;

impl Disk {
    /// Records the larger history of a memory snapshot. It must precede the first read.
    pub fn extend_history(&self) {
        self.state.lock().tracker.history.capacity = self.services.prefetcher.limits.recorded_memory_chunk_count;
    }

    /// Checkpoints the history until it is no longer stale.
    pub(super) async fn save_stale_history(&self) {
        loop {
            self.wait_until_save_is_due().await;
            // It fails only if the disk is no longer open.
            if self.save_history().await.is_err() || self.state.lock().tracker.finish_saving() {
                return self.history_saved.notify_one();
            }
        }
    }

    async fn wait_until_save_is_due(&self) {
        tokio::time::sleep((self.opened_at.elapsed() / SAVE_INTERVAL_DIVISOR).max(MIN_SAVE_INTERVAL)).await;
        self.services.prefetcher.wait_for_history_save().await;
    }

    /// Rewrites the history's chunks whenever their prefetch would take many small GETs.
    pub(super) async fn keep_history_contiguous(&self) {
        let (prefetcher, mut delay) = (&self.services.prefetcher, REWRITE_DELAY);
        loop {
            tokio::time::sleep(delay).await;
            let permit = prefetcher.rewrites.acquire().await;
            if !prefetcher.is_idle() || self.state.lock().tracker.history.is_stale() {
                continue;
            }
            match self.rewrite_scattered_chunks().await {
                Ok(0) => {}
                Ok(_) => delay = delay.saturating_mul(REWRITE_BACKOFF_FACTOR),
                Err(error) => tracing::debug!(disk = %self.name(), %error, "rewrite abandoned"),
            }
            drop(permit);
            self.history_saved.notified().await;
        }
    }

    /// Returns the number of rewritten chunks. An ancestor's frames stay where its other forks find them cached.
    async fn rewrite_scattered_chunks(&self) -> Result<usize> {
        let (history, has_locality) = {
            let tracker = &self.state.lock().tracker;
            (tracker.history.merge_histories(), tracker.has_locality())
        };
        // Random reads are worth a copy only once another wake has repeated them.
        let limits = &self.services.prefetcher.limits;
        let entries = history.entries.iter().take(limits.recorded_chunk_count.min(limits.replayed_chunk_count));
        let entries = entries.filter(|entry| has_locality || entry.heat.count_ones() > 1);
        let mut views = self.resolve_chunks(entries.map(|entry| entry.chunk).collect()).await?;
        views.retain(|view| view.fragments.iter().all(|fragment| fragment.location.pack.disk_id == self.id));
        let frames =
            views.iter().flat_map(|view| view.fragments.iter().map(|fragment| (fragment.location, view.chunk)));
        let mut ranges = coalesce_ranges(frames.collect());
        ranges.retain(|range| {
            range.iter().map(|(location, _)| u64::from(location.length)).sum::<u64>() < MIN_RANGE_BYTES
        });
        if ranges.len() <= MAX_SMALL_RANGE_COUNT {
            return Ok(0);
        }
        let chunks: BTreeSet<u32> = ranges.into_iter().flatten().map(|(_, chunk)| chunk).collect();
        self.rewrite_chunks(&chunks).await?;
        self.services.counters.rewritten_chunk_count.fetch_add(chunks.len() as u64, Relaxed);
        Ok(chunks.len())
    }

    pub(super) fn take_history_page(&self) -> Vec<u8> {
        let history = self.state.lock().tracker.history.take_history();
        let page = history.encode();
        self.services.counters.history_count.fetch_add(1, Relaxed);
        self.services.counters.history_bytes.fetch_add(page.len() as u64, Relaxed);
        page
    }

    /// Returns the page that the checkpoint of a sleep should store, if any.
    pub(super) fn take_final_history(&self) -> Option<Vec<u8>> {
        let is_useful = {
            let state = self.state.lock();
            let (history, has_pack) = (&state.tracker.history, state.layers.has_committed_changes());
            history.is_stale() || (has_pack && history.is_representative())
        };
        is_useful.then(|| self.take_history_page())
    }
}
