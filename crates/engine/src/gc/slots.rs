//! Deletes slots: those below the floors that this host's `Active` descriptor has published, and those of `Recovered`
//! logs. Thousands become garbage at once, and deleting them at once would get the commits of all hosts throttled.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::sleep;
use wakedisk_format::{LogDescriptor, LogId, LogState, keys};
use wakedisk_store::Class;

use crate::context::Context;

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

fn get_max_round_size(context: &Context) -> u64 {
    let slots_per_second = MAX_BUDGET_MULTIPLE * context.config.put_budget as f64;
    ((slots_per_second * ROUND_INTERVAL.as_secs_f64()) as u64).max(MIN_ROUND_SIZE)
}

async fn wait_for_round(context: &Context) {
    sleep(context.environment.add_jitter(ROUND_INTERVAL * 4 / 3)).await;
}

impl Context {
    /// Cleans up a `Recovered` log at an even rate, unless this host is doing so already.
    pub fn start_log_clean_up(self: &Arc<Self>, log_id: LogId, descriptor: LogDescriptor) {
        if self.collector.running_clean_ups.lock().insert(log_id) {
            let context = self.clone();
            self.spawn_background(async move {
                context.clean_up_log(Class::Gc, log_id, &descriptor).await;
                context.collector.running_clean_ups.lock().remove(&log_id);
            });
        }
    }

    /// Deletes what a `Recovered` log no longer needs, in rounds if `class` is `Gc`. Its descriptor and seals stay for
    /// ever: without them a paused host could create a slot and take that for success.
    pub async fn clean_up_log(&self, class: Class, log_id: LogId, descriptor: &LogDescriptor) {
        let LogState::Recovered(outcome) = &descriptor.state else { return };
        if outcome.damaged_disks.is_empty() {
            let seal_keys =
                outcome.seals.iter().enumerate().map(|(lane, slot)| keys::format_slot_key(log_id, lane, *slot));
            let seal_keys: Vec<String> = seal_keys.collect();
            let objects = self.store.list_all(class.into(), &keys::format_log_prefix(log_id), None).await;
            let garbage: Vec<String> = objects
                .into_iter()
                .map(|object| object.key)
                .filter(|key| keys::parse_slot_key(key).is_some() && !seal_keys.contains(key))
                .collect();
            let round_size = if class == Class::Gc { get_max_round_size(self) as usize } else { usize::MAX };
            let mut remaining = &garbage[..];
            while let Some(round) = remaining.split_off(..round_size) {
                tokio::join!(self.delete_keys(class.into(), round), wait_for_round(self));
            }
            self.delete_keys(class.into(), remaining).await;
        }
        self.store.delete(class.into(), &[keys::format_log_marker_key(log_id)]).await;
    }
}

pub(crate) async fn delete_truncated_slots(context: &Context, log_id: LogId, floors: watch::Receiver<Vec<u64>>) {
    tokio::join!(follow_floors(context, log_id, &floors), sweep_recreated_slots(context, log_id, &floors));
}

/// A duplicate of a commit's PUT can land after the slot was deleted. Nothing reads it there, but it takes space.
async fn sweep_recreated_slots(context: &Context, log_id: LogId, floors: &watch::Receiver<Vec<u64>>) {
    let mut previous_floors = floors.borrow().clone();
    let mut swept_floors = previous_floors.clone();
    loop {
        sleep(SWEEP_INTERVAL).await;
        let current_floors = floors.borrow().clone();
        if previous_floors != swept_floors {
            let get_truncated_range = |(lane, floor): (usize, &u64)| {
                keys::format_slot_key(log_id, lane, 0)..keys::format_slot_key(log_id, lane, *floor)
            };
            let ranges: Vec<_> = previous_floors.iter().enumerate().map(get_truncated_range).collect();
            let objects = context.store.list_all(Class::Gc.into(), &keys::format_log_prefix(log_id), None).await;
            let mut slot_keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
            slot_keys
                .retain(|key| keys::parse_slot_key(key).is_some() && ranges.iter().any(|range| range.contains(key)));
            context.delete_keys(Class::Gc.into(), &slot_keys).await;
        }
        swept_floors = std::mem::replace(&mut previous_floors, current_floors);
    }
}

async fn follow_floors(context: &Context, log_id: LogId, floors: &watch::Receiver<Vec<u64>>) {
    let select_round = |mut next_slots: Vec<u64>| async move {
        wait_for_round(context).await;
        let slots = select_slots(&mut next_slots, &floors.borrow(), get_max_round_size(context));
        let slot_keys: Vec<_> =
            slots.into_iter().map(|(lane, slot)| keys::format_slot_key(log_id, lane, slot)).collect();
        Some((slot_keys, next_slots))
    };
    let first_slots = floors.borrow().clone();
    stream::unfold(first_slots, select_round)
        .for_each_concurrent(CONCURRENT_ROUND_COUNT, |slot_keys| async move {
            context.delete_keys(Class::Gc.into(), &slot_keys).await;
        })
        .await;
}

/// Returns the lane and number of each slot that this round deletes, and advances `next_slots` over them.
fn select_slots(next_slots: &mut [u64], floors: &[u64], max_round_size: u64) -> Vec<(usize, u64)> {
    let backlog = floors.iter().sum::<u64>() - next_slots.iter().sum::<u64>();
    let round_size = (backlog / BACKLOG_DIVISOR).clamp(MIN_ROUND_SIZE, max_round_size);
    let take_slot = |_| {
        let lane = (0..floors.len()).max_by_key(|lane| floors[*lane] - next_slots[*lane])?;
        next_slots[lane] += 1;
        Some((lane, next_slots[lane] - 1))
    };
    (0..round_size.min(backlog)).filter_map(take_slot).collect()
}
