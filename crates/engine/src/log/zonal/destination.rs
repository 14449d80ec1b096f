//! The log stores as a destination of the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_format::{GroupEnds, LOG_STORE_COUNT, LogDescriptor};

use super::membership::maintain_groups;
use super::quorum::QuorumWrite;
use super::state::ZonalLog;
use crate::log::committer::{Pause, run_committer};
use crate::log::destination::{Admission, FALLBACK_DELAY, FastTier, LogDestination};
use crate::log::queue::{Batch, Destination, Route, Sequence};
use crate::log::{Log, LogWriter};
use crate::pacing::zonal::Wait;
use crate::protocol;

impl LogDestination for ZonalLog {
    fn start_tasks(self: Arc<Self>, writer: &Arc<LogWriter>, log: &Arc<Log>) {
        writer.spawn_log_task("committer", log, self.clone().commit_batches(writer.clone(), log.clone()));
        writer.spawn_log_task("lane groups", log, self.maintain_stores(writer.clone(), log.clone()));
    }

    fn dispatch_records(&self) {
        self.has_work.notify_one();
    }

    fn prepare_heartbeat(&self, descriptor: LogDescriptor, oldest_needed: Sequence) -> LogDescriptor {
        protocol::descriptor::publish_lane_groups(descriptor, self.state.lock().prepare_heartbeat(oldest_needed))
    }

    fn record_heartbeat(&self, _: &Log, _: &LogDescriptor, descriptor: &LogDescriptor) {
        self.state.lock().activate_proposal(&descriptor.lane_groups);
    }
}

impl FastTier for ZonalLog {
    fn admit_record(&self, log: &Log, byte_count: usize, is_large: bool, disk_bytes: f64) -> Admission {
        // A record crosses the link three times on its way to the log stores.
        if !self.is_writable() {
            Admission::Unavailable
        } else if !(is_large && log.uploads.is_link_full())
            && self.pacer.lock().try_admit_record(byte_count, is_large, disk_bytes, Instant::now())
        {
            Admission::Admitted
        } else {
            log.counters.spilled_record_count.fetch_add(1, Relaxed);
            Admission::Spilled
        }
    }

    fn is_writable(&self) -> bool {
        self.state.lock().get_writable_group().is_some()
    }

    fn get_retirement_time(&self) -> Option<Instant> {
        self.state.lock().get_retirement_time()
    }

    fn close(&self) {
        self.state.lock().close();
    }

    fn list_group_ends(&self) -> Vec<GroupEnds> {
        self.state.lock().list_group_ends()
    }

    fn list_working_members(&self) -> Vec<usize> {
        self.state.lock().list_usable_stores()
    }
}

impl ZonalLog {
    async fn maintain_stores(self: Arc<Self>, writer: Arc<LogWriter>, log: Arc<Log>) {
        let stores = writer.log_stores.iter().enumerate();
        let truncations =
            stores.map(|(index, store)| writer.cleaner.delete_truncated_slots(&log, &store.slots, Some(index)));
        tokio::join!(biased; maintain_groups(&writer, &log, &self), join_all(truncations));
    }

    async fn commit_batches(self: Arc<Self>, writer: Arc<LogWriter>, log: Arc<Log>) {
        let plan_commit = |first_sent_at| {
            let planned = self.plan_batch(&writer, &log)?;
            Ok(self.clone().commit_batch(writer.clone(), log.clone(), planned, first_sent_at))
        };
        run_committer(&writer, &self.has_work, plan_commit).await;
    }

    fn plan_batch(self: &Arc<Self>, writer: &Arc<LogWriter>, log: &Arc<Log>) -> Result<(Batch, QuorumWrite), Pause> {
        let (destination, allowance) = (Destination::FastTier, writer.store.uploads().get_allowance());
        self.pacer.lock().link_capacity = allowance.link_capacity;
        // A heartbeat must not drop the group between its choice and the note of the batch's sequences.
        let mut queue = log.queue.lock();
        let (group, now) = (self.state.lock().get_writable_group(), Instant::now());
        if !queue.has_waiters(destination) {
            return Err(Pause::WaitForWork(None));
        }
        let Some(group) = group else {
            log.record_fallback(queue.redirect_waiters(now));
            return Err(Pause::WaitForWork(None));
        };
        for (is_large, max_bytes) in [(true, allowance.large_bytes), (false, allowance.small_bytes)] {
            let route = Route { destination, is_large };
            if !group.lock().has_free_lane(is_large) {
                continue;
            }
            let waiting_count = queue.count_waiting_records(destination, is_large);
            let is_requested = !is_large && queue.is_empty_batch_requested();
            if !is_requested && (waiting_count == 0 || max_bytes == 0 || queue.is_full()) {
                continue;
            }
            if !is_large {
                self.pacer.lock().try_start_batch(waiting_count, now).map_err(|wait| match wait {
                    Wait::Budget(time) => Pause::Sleep(time),
                    Wait::Linger(time) => Pause::WaitForWork(Some(time)),
                })?;
            }
            let records = queue.list_new_records(route, max_bytes.div_ceil(LOG_STORE_COUNT));
            if records.is_empty() && !is_requested {
                continue;
            }
            let sequences = records.iter().map(|record| record.sequence).collect();
            let batch = queue.take_batch(route, sequences, log.ownership.confirmations.begin_request(), now);
            group.lock().record_batch(batch.sequence_end);
            drop(queue);
            let write = QuorumWrite::start(writer, log, self, group, &batch);
            return Ok((batch, write));
        }
        if group.lock().has_free_lane(false) {
            return Err(Pause::WaitForWindow(None));
        }
        // Hanging writes hold the lanes until their stores are excluded.
        let acknowledged_at = self.pacer.lock().get_acknowledgement_time();
        let fallback_at = acknowledged_at.map(|time| time + FALLBACK_DELAY).filter(|time| now < *time);
        if fallback_at.is_none() {
            log.record_fallback(queue.redirect_waiters(now));
        }
        Err(Pause::WaitForWork(fallback_at))
    }

    async fn commit_batch(
        self: Arc<Self>,
        writer: Arc<LogWriter>,
        log: Arc<Log>,
        (batch, write): (Batch, QuorumWrite),
        first_sent_at: Duration,
    ) {
        let (started_at, Route { destination, is_large }) = (Instant::now(), batch.route);
        if !write.wait_for_quorum(&batch).await {
            return;
        }
        log.acknowledge_batch(batch, first_sent_at, |queue, durable_count| {
            if !is_large {
                let waiting_count = queue.count_waiting_records(destination, false);
                self.pacer.lock().record_acknowledgement(durable_count + waiting_count, Instant::now());
            }
        });
        if !is_large {
            writer.window.record_commit(started_at.elapsed());
        }
        self.dispatch_records();
    }
}
