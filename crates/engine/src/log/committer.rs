//! Sends commit objects, paced by the host's PUT budget.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_store::{Class, Direction, Method, Store};

use super::queue::{Batch, CopyPolicy, RESEND_DELAY};
use super::{Log, LogWriter};
use crate::bucket::SlotId;
use crate::pacing::commit::{CongestionControl, MAX_RESERVE, get_required_requests};
use crate::util::rate_meter::RateMeter;
use crate::util::token_bucket::TokenBucket;

/// Commits keep this share of the PUT budget however many checkpoints there are.
const MIN_BUDGET_SHARE: f64 = 0.6;
const BUDGET_WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// A record's first send waits this long at most for requests to be saved.
const MAX_RESERVE_WAIT: Duration = Duration::from_millis(50);

/// A selection examines every pending record, so with this many it is repeated on a timer instead of on each arrival.
const POLLING_MIN_RECORDS: usize = 160;
const POLLING_INTERVAL: Duration = Duration::from_millis(2);

fn count_background_puts(store: &Store) -> u64 {
    let classes = [Class::Heartbeat, Class::Checkpoint, Class::Gc];
    classes.iter().map(|class| store.get_counters(*class, Method::Put).request_count.load(Relaxed)).sum()
}

pub(super) async fn run_committer(writer: &Arc<LogWriter>, log: &Arc<Log>) {
    let config = &writer.config;
    let put_budget = config.put_budget as f64;
    let congestion = Arc::new(Mutex::new(CongestionControl::new(config.lane_count)));
    let mut background_puts = RateMeter::new(Duration::from_secs(3), count_background_puts(&writer.store));
    let mut requests = TokenBucket::new(put_budget, MAX_RESERVE + config.flush_hedge_count as f64);
    let mut next_warning_at = Instant::now();
    loop {
        let spare_rate = put_budget - background_puts.update_rate(count_background_puts(&writer.store));
        if spare_rate < 0.0 && Instant::now() >= next_warning_at {
            next_warning_at = Instant::now() + BUDGET_WARNING_INTERVAL;
            tracing::warn!(
                put_budget,
                "checkpoints alone exceed --put-budget; a larger --log-size-target and --memory-limit make them rarer"
            );
        }
        let throttle_factor = writer.store.get_throttle_factor(Direction::Write);
        let request_rate = spare_rate.max(put_budget * MIN_BUDGET_SHARE) / throttle_factor;
        requests.set_rate(request_rate);
        if let Some(wait) = requests.get_wait(1.0) {
            tokio::time::sleep(wait).await;
            continue;
        }
        // Fewer, larger objects carry the same copies per second.
        let target_bytes = config.commit_size_target as f64 * congestion.lock().copy_scale * throttle_factor.min(2.0);
        let is_polling;
        let wake_at = {
            let (mut queue, mut spare_bytes, now) = (log.queue.lock(), log.spare_bytes.lock(), Instant::now());
            is_polling = queue.get_pending_count() >= POLLING_MIN_RECORDS && queue.has_free_lane();
            spare_bytes.set_rate(request_rate * target_bytes);
            let policy = CopyPolicy {
                target_bytes: target_bytes.saturating_as::<usize>(),
                spare_bytes: spare_bytes.get_token_count().saturating_as::<usize>(),
                hedge_count: config.flush_hedge_count,
                max_send_count: config.max_record_copies,
            };
            if let Some(linger_end) = queue.get_linger_end(now) {
                Some(linger_end)
            } else if let Some(selection) = queue.select_records(policy, now) {
                let reserve_wait = requests.get_wait(get_required_requests(selection.gain)).unwrap_or_default();
                let send_at = (now + reserve_wait).min(queue.get_unsent_since().unwrap_or(now) + MAX_RESERVE_WAIT);
                if send_at <= now {
                    requests.take(1.0);
                    spare_bytes.take(selection.total_bytes.min(policy.spare_bytes) as f64);
                    let batch = queue.take_batch(selection, now);
                    writer
                        .supervisor
                        .spawn_task("commit", write_slot(writer.clone(), log.clone(), batch, congestion.clone()));
                    continue;
                }
                Some(send_at)
            } else {
                (queue.get_pending_count() > 0).then_some(now + RESEND_DELAY / 4)
            }
        };
        match wake_at {
            Some(wake_at) if is_polling => {
                tokio::time::sleep_until(wake_at.min(Instant::now() + POLLING_INTERVAL)).await
            }
            Some(wake_at) => drop(tokio::time::timeout_at(wake_at, log.has_work.notified()).await),
            None => log.has_work.notified().await,
        }
    }
}

/// Writes one slot. The lane stays busy until the slot is decided, so it never skips one.
async fn write_slot(
    writer: Arc<LogWriter>,
    log: Arc<Log>,
    mut batch: Batch,
    congestion: Arc<Mutex<CongestionControl>>,
) {
    let counters = &writer.counters;
    counters.commit_count.fetch_add(1, Relaxed);
    counters.commit_record_count.fetch_add(batch.entries.len() as u64, Relaxed);
    let slot = SlotId { lane: batch.lane, slot: batch.slot };
    let (entries, records) = (std::mem::take(&mut batch.entries), std::mem::take(&mut batch.records));
    let started_at = Instant::now();
    let mut write =
        std::pin::pin!(log.sealed.run_until_cancelled(writer.slots.create_commit(log.id, slot, entries, records)));
    let outcome = match tokio::time::timeout(CongestionControl::OVERDUE_LATENCY, &mut write).await {
        Ok(outcome) => outcome,
        Err(_) => {
            congestion.lock().overdue_lane_count += 1;
            let outcome = write.await;
            congestion.lock().overdue_lane_count -= 1;
            outcome
        }
    };
    match outcome {
        Some(true) => {
            let landed = log.queue.lock().complete_batch(batch, Instant::now());
            landed.into_iter().for_each(|(progress, id)| progress.record_landed(id.epoch, id.generation));
            congestion.lock().record_latency(started_at.elapsed());
            writer.window.record_commit(started_at.elapsed());
            log.has_work.notify_one();
        }
        _ => log.mark_sealed(),
    }
}
