//! Deletes slots: those below the floors that this host's `Active` descriptor has published, and those of `Recovered`
//! logs. Thousands become garbage at once, and deleting them at once would get the commits of all hosts throttled.

use std::sync::Arc;
use std::time::Duration;

use az::{SaturatingAs, StrictAs};
use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::sleep;
use wakedisk_format::LogId;
use wakedisk_store::{Class, Environment};

use crate::bucket::{SlotId, SlotStore};
use crate::config::EngineConfig;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Floors rise in steps. Each round deletes only this share of the backlog, so that the store sees an even rate.
const BACKLOG_DIVISOR: u64 = 16;
const MIN_ROUND_SIZE: u64 = 8;
/// A log's slots are deleted at most at this multiple of the PUT budget, which is less than a busy log's PUTs and
/// deletions together.
const MAX_BUDGET_MULTIPLE: f64 = 1.5;
/// Rounds overlap, so that one slow request does not hold up the others.
const CONCURRENT_ROUND_COUNT: usize = 8;
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct LogCleaner {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub slots: Arc<SlotStore>,
}

impl LogCleaner {
    /// Deletes `slots` from the main bucket, at an even rate if `class` is `Gc`.
    pub async fn delete_in_rounds(&self, class: Class, log_id: LogId, mut slots: &[SlotId]) {
        let round_size = if class == Class::Gc { self.get_max_round_size().strict_as::<usize>() } else { usize::MAX };
        while let Some(round) = slots.split_off(..round_size) {
            tokio::join!(self.slots.delete_slots(class, log_id, round), self.wait_for_round());
        }
        self.slots.delete_slots(class, log_id, slots).await;
    }

    pub async fn delete_truncated_slots(&self, log_id: LogId, floors: watch::Receiver<Vec<u64>>) {
        tokio::join!(self.follow_floors(log_id, &floors), self.sweep_recreated_slots(log_id, &floors));
    }

    /// A duplicate of a commit's PUT can land after the slot was deleted. Nothing reads it there, but it takes space.
    async fn sweep_recreated_slots(&self, log_id: LogId, floors: &watch::Receiver<Vec<u64>>) {
        let mut previous_floors = floors.borrow().clone();
        let mut swept_floors = previous_floors.clone();
        loop {
            sleep(SWEEP_INTERVAL).await;
            let current_floors = floors.borrow().clone();
            if previous_floors != swept_floors {
                let mut slots = self.slots.list_slots(Class::Gc, log_id, previous_floors.len()).await;
                slots.retain(|id| id.slot < previous_floors[id.lane]);
                self.slots.delete_slots(Class::Gc, log_id, &slots).await;
            }
            swept_floors = std::mem::replace(&mut previous_floors, current_floors);
        }
    }

    async fn follow_floors(&self, log_id: LogId, floors: &watch::Receiver<Vec<u64>>) {
        let select_round = |mut next_slots: Vec<u64>| async move {
            self.wait_for_round().await;
            let slots = select_slots(&mut next_slots, &floors.borrow(), self.get_max_round_size());
            Some((slots, next_slots))
        };
        let first_slots = floors.borrow().clone();
        stream::unfold(first_slots, select_round)
            .for_each_concurrent(CONCURRENT_ROUND_COUNT, |slots| async move {
                self.slots.delete_slots(Class::Gc, log_id, &slots).await;
            })
            .await;
    }

    fn get_max_round_size(&self) -> u64 {
        let slots_per_second = MAX_BUDGET_MULTIPLE * self.config.put_budget as f64;
        (slots_per_second * ROUND_INTERVAL.as_secs_f64()).saturating_as::<u64>().max(MIN_ROUND_SIZE)
    }

    async fn wait_for_round(&self) {
        sleep(self.environment.add_jitter(ROUND_INTERVAL * 4 / 3)).await;
    }
}

/// Returns the slots that this round deletes, and advances `next_slots` over them.
fn select_slots(next_slots: &mut [u64], floors: &[u64], max_round_size: u64) -> Vec<SlotId> {
    let backlog = floors.iter().sum::<u64>() - next_slots.iter().sum::<u64>();
    let round_size = (backlog / BACKLOG_DIVISOR).clamp(MIN_ROUND_SIZE, max_round_size);
    let take_slot = |_| {
        let lane = (0..floors.len()).max_by_key(|lane| floors[*lane] - next_slots[*lane])?;
        next_slots[lane] += 1;
        Some(SlotId { lane, slot: next_slots[lane] - 1 })
    };
    (0..round_size.min(backlog)).filter_map(take_slot).collect()
}
