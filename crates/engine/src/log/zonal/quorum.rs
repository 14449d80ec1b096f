//! Writes a batch to all log stores, and after a delay to the main bucket.

use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use wakedisk_format::{CommitEntry, CommitHeader, LOG_STORE_COUNT, encode_object};
use wakedisk_store::{Class, ProgressTracker, SaturatingDuration, UploadPermit, WriteOutcome, run_until_stalled};

use super::membership::{FAILURE_TIMEOUT, exclude_store};
use super::state::{SharedGroup, ZonalLog};
use crate::bucket::SlotId;
use crate::log::destination::FALLBACK_DELAY;
use crate::log::queue::Batch;
use crate::log::{Log, LogWriter};

/// Each delay is extended by the time that the batch takes at this rate.
const BYTES_PER_SECOND: f64 = 200e6;

pub(in crate::log) struct QuorumWrite {
    log: Arc<Log>,
    zonal: Arc<ZonalLog>,
    group: SharedGroup,
    range_index: usize,
    slot: SlotId,
    /// Shared by all writes.
    progress: ProgressTracker,
    permits: Vec<UploadPermit>,
    /// Whether each write has succeeded.
    outcomes: mpsc::UnboundedReceiver<bool>,
}

impl QuorumWrite {
    /// Takes a free lane of `group`, and starts to create its next slot in every log store.
    pub fn start(
        writer: &Arc<LogWriter>,
        log: &Arc<Log>,
        zonal: &Arc<ZonalLog>,
        group: SharedGroup,
        batch: &Batch,
    ) -> Self {
        let (range_index, slot) = group.lock().take_slot();
        let (key, mut ends, priority) = (slot.format_key(log.id), group.lock().list_ends(), batch.get_priority());
        // Rule `CheckMainEnds`.
        ends.extend(log.main.lanes.lock().iter_ends());
        let group_number = group.lock().number;
        let mut group_ends = zonal.state.lock().list_group_ends();
        group_ends.retain(|other| other.number != group_number);
        let (progress, (sender, outcomes)) = (ProgressTracker::start(), mpsc::unbounded_channel());
        let start_write = |store_index: usize| {
            let is_copy = store_index != range_index;
            let entries = batch.entries.iter().map(|entry| CommitEntry { is_copy, ..entry.clone() }).collect();
            // Rule `CreateOneKeyInEveryStore`: with equal bodies, the second PUT to one bucket would pass for a retry.
            let header = CommitHeader::Records {
                mode: Default::default(),
                entries,
                ends: ends.clone(),
                store_index: Some(store_index.strict_as()),
                group_ends: group_ends.clone(),
            };
            let body = [encode_object(&key, &header)].into_iter().chain(batch.records.iter().cloned()).collect();
            let write =
                write_copy(writer.clone(), log.clone(), zonal.clone(), group.clone(), store_index, key.clone(), body);
            let (write, sender) = (progress.scope(priority.scope(write)), sender.clone());
            writer.supervisor.spawn_task("zonal write", async move { _ = sender.send(write.await) });
            log.uploads.start_commit(priority, batch.byte_count as u64)
        };
        let permits = (0..LOG_STORE_COUNT).map(start_write).collect();
        Self { log: log.clone(), zonal: zonal.clone(), group, range_index, slot, progress, permits, outcomes }
    }

    /// Returns whether the batch is durable in the log stores. If that takes long, it is queued for the main bucket too.
    /// Rule `WriteEveryStore`: a takeover may do without any one store, and one of the others may have lost the slot.
    pub async fn wait_for_quorum(mut self, batch: &Batch) -> bool {
        let (mut confirmed_count, mut is_redirected) = (0, false);
        while confirmed_count < LOG_STORE_COUNT {
            let outcome = if is_redirected {
                self.outcomes.recv().await
            } else {
                self.wait_for_outcome(batch, confirmed_count > 0).await
            };
            match outcome {
                Some(true) => confirmed_count += 1,
                _ if is_redirected => return false,
                _ => {
                    self.record_outcome(batch, true);
                    self.redirect_batch(batch);
                    is_redirected = true;
                }
            }
        }
        if !is_redirected {
            self.record_outcome(batch, false);
        }
        self.permits.clear();
        self.group.lock().complete_slot(self.range_index, self.slot, batch.sequence_end);
        // Rule `ValidateZonalWrite`: a bucket may have lost its seals, so the PUTs alone prove no ownership.
        if self.log.config.lease_duration.is_zero() {
            self.zonal.has_work.notify_one();
            return self.log.confirm_active_descriptor(1).await;
        }
        let is_valid = self.log.has_valid_lease();
        if !is_valid {
            // Only a durable batch wakes the committer, which may be waiting for this lane.
            self.zonal.has_work.notify_one();
            if !is_redirected {
                self.redirect_batch(batch);
            }
        }
        is_valid
    }

    /// Returns `None` once the batch is overdue. While it is being transferred or others are acknowledged, the link is
    /// slow, not the stores, and a further upload would only slow it more. If `has_confirmation`, one store may be slow.
    async fn wait_for_outcome(&mut self, batch: &Batch, has_confirmation: bool) -> Option<bool> {
        let transfer_time = Duration::saturating_from_secs_f64(batch.byte_count as f64 / BYTES_PER_SECOND);
        let mut deadline = self.progress.get_progress_time() + transfer_time + FALLBACK_DELAY;
        loop {
            if let Ok(outcome) = timeout_at(deadline, self.outcomes.recv()).await {
                return outcome;
            }
            let (now, stalled_at) =
                (Instant::now(), self.progress.get_progress_time() + transfer_time + FALLBACK_DELAY);
            let acknowledged_at = self.zonal.pacer.lock().get_acknowledgement_time();
            if now >= stalled_at
                && (acknowledged_at.is_none_or(|time| now >= time + FALLBACK_DELAY)
                    || has_confirmation && self.log.uploads.try_admit_hedge(batch.byte_count as u64))
            {
                return None;
            }
            deadline = if now < stalled_at { stalled_at } else { now + FALLBACK_DELAY / 8 };
        }
    }

    fn record_outcome(&self, batch: &Batch, is_overdue: bool) {
        if !batch.route.is_large {
            self.zonal.state.lock().record_batch_outcome(is_overdue, Instant::now());
        }
    }

    fn redirect_batch(&mut self, batch: &Batch) {
        // Writes that hang must not keep the main bucket's commits out of the window.
        self.permits.clear();
        let record_count = self.log.queue.lock().redirect_batch(batch, Instant::now());
        self.log.record_fallback(record_count);
    }
}

/// Returns whether the bucket that the address `store_index` reaches has created `key` with `body`.
async fn write_copy(
    writer: Arc<LogWriter>,
    log: Arc<Log>,
    zonal: Arc<ZonalLog>,
    group: SharedGroup,
    store_index: usize,
    key: String,
    body: Vec<Bytes>,
) -> bool {
    let (log_store, exclusion) = (&writer.log_stores[store_index], group.lock().exclusions[store_index].clone());
    let put = run_until_stalled(FAILURE_TIMEOUT, log_store.store.create(Class::Commit.into(), &key, body));
    let cause = match exclusion.run_until_cancelled(put).await {
        None => return false,
        Some(Some(WriteOutcome::Written(_))) => return true,
        Some(Some(WriteOutcome::Conflict(object))) => {
            if matches!(CommitHeader::decode(&key, &object.bytes), Ok((CommitHeader::Seal, _))) {
                log.mark_sealed();
                return false;
            }
            format!("it already has another {key}, so two addresses reach one bucket")
        }
        Some(_) => log_store.describe_stall(),
    };
    exclude_store(&writer, &log, &zonal, &group, store_index, &cause);
    false
}
