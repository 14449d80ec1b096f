//! Deletes slots: those below the floors that this host's `Active` descriptor has published, and those of `Recovered`
//! logs. Thousands become garbage at once, and deleting them at once would get the commits of all hosts throttled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::{SaturatingAs, StrictAs};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wakedisk_format::{LANES_PER_RANGE, LaneGroup, LogDescriptor, LogId, get_first_lane};
use wakedisk_store::{Class, Environment};

use super::Log;
use crate::bucket::{Precondition, SlotId, SlotStore};
use crate::config::EngineConfig;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Floors rise in steps. Each round deletes only this share of the backlog, so that the store sees an even rate.
const BACKLOG_DIVISOR: u64 = 8;
const MIN_ROUND_SIZE: u64 = 8;
/// A log's slots are deleted at most at this multiple of the PUT budget, which is less than a busy log's PUTs and
/// deletions together.
const MAX_BUDGET_MULTIPLE: f64 = 1.5;
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

/// By lane number.
type Floors = BTreeMap<usize, u64>;

pub(crate) struct LogCleaner {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub slots: Arc<SlotStore>,
}

impl Log {
    /// Returns the precondition for deleting what the published descriptor no longer needs.
    pub(super) fn create_precondition(&self) -> Precondition {
        Precondition::require_active_log(
            self.id,
            self.published.borrow().swap_count,
            self.ownership.heartbeat_history.subscribe(),
        )
    }

    /// A log store has no descriptor, and is not restored with the main bucket.
    fn list_slot_preconditions(&self, store_index: Option<usize>) -> Vec<Precondition> {
        Vec::from_iter(store_index.is_none().then(|| self.create_precondition()))
    }
}

impl LogCleaner {
    /// Deletes `slots` from the main bucket, at an even rate if `class` is `Gc`.
    pub async fn delete_in_rounds(
        &self,
        class: Class,
        log_id: LogId,
        mut slots: &[SlotId],
        preconditions: &[Precondition],
    ) {
        let round_size = if class == Class::Gc {
            get_max_round_size(self.config.put_budget).strict_as::<usize>()
        } else {
            usize::MAX
        };
        while let Some(round) = slots.split_off(..round_size) {
            tokio::join!(self.slots.delete_slots(class, log_id, round, preconditions), self.wait_for_round());
        }
        self.slots.delete_slots(class, log_id, slots, preconditions).await;
    }

    /// Deletes the released slots in `slots`: the log store `store_index`, or else the main bucket. Rules
    /// `TruncateOnlyActive` and `RaiseZonalFloorsOnlyWhileActive`.
    pub(super) async fn delete_truncated_slots(&self, log: &Log, slots: &SlotStore, store_index: Option<usize>) {
        let sweeps = sweep_leftover_slots(log, slots, store_index);
        tokio::join!(self.follow_floors(log, slots, store_index), sweeps);
    }

    async fn follow_floors(&self, log: &Log, slots: &SlotStore, store_index: Option<usize>) {
        let put_budget = if store_index.is_some() { self.config.log_store_put_budget } else { self.config.put_budget };
        let select_round = |mut next_slots: Floors| async move {
            self.wait_for_round().await;
            let floors = collect_floors(&log.published.borrow(), |is_zonal| is_zonal == store_index.is_some());
            let round = select_slots(&mut next_slots, &floors, get_max_round_size(put_budget));
            Some(((round, log.list_slot_preconditions(store_index)), next_slots))
        };
        slots.delete_slot_rounds(log.id, stream::unfold(Floors::new(), select_round).boxed()).await;
    }

    async fn wait_for_round(&self) {
        sleep(self.environment.add_jitter(ROUND_INTERVAL * 4 / 3)).await;
    }
}

fn get_max_round_size(put_budget: usize) -> u64 {
    let slots_per_second = MAX_BUDGET_MULTIPLE * put_budget as f64;
    (slots_per_second * ROUND_INTERVAL.as_secs_f64()).saturating_as::<u64>().max(MIN_ROUND_SIZE)
}

/// `is_selected` gets whether a lane is in the log stores, each of which has all such lanes.
fn collect_floors(descriptor: &LogDescriptor, is_selected: impl Fn(bool) -> bool) -> Floors {
    let main_lanes = descriptor.floors.iter().copied().enumerate().filter(|_| is_selected(false));
    let group_lanes = descriptor.lane_groups.iter().flat_map(LaneGroup::iter_lanes).filter(|_| is_selected(true));
    main_lanes.chain(group_lanes.map(|lane| (lane.number, lane.slots.start))).collect()
}

/// Lists and deletes the slots of dropped lane groups, and the duplicates of PUTs that arrived after their slot was
/// deleted. It keeps the lanes of all buckets, because two addresses can reach the same one.
async fn sweep_leftover_slots(log: &Log, slots: &SlotStore, store_index: Option<usize>) {
    let (log_id, mut published) = (log.id, log.published.subscribe());
    let (mut previous_floors, mut swept_floors) = (Floors::new(), Floors::new());
    let (mut group_numbers, mut published_lane_end) = (Vec::new(), 0);
    loop {
        let is_group_dropped = |descriptor: &LogDescriptor| {
            if let Some(newest) = descriptor.lane_groups.last() {
                published_lane_end = get_first_lane(newest.number + 1, 0).max(published_lane_end);
            }
            let current = descriptor.lane_groups.iter().map(|group| group.number).collect();
            std::mem::replace(&mut group_numbers, current).iter().any(|number| !group_numbers.contains(number))
        };
        let is_dropped = matches!(timeout(SWEEP_INTERVAL, published.wait_for(is_group_dropped)).await, Ok(Ok(_)));
        let floors = collect_floors(&published.borrow(), |_| true);
        if is_dropped || previous_floors != swept_floors {
            let mut garbage = slots.list_slots(Class::Gc, log_id, usize::MAX).await;
            let current_floors = collect_floors(&published.borrow(), |_| true);
            garbage.retain(|id| is_leftover_slot(*id, &previous_floors, &current_floors, published_lane_end));
            slots.delete_slots(Class::Gc, log_id, &garbage, &log.list_slot_preconditions(store_index)).await;
        }
        swept_floors = std::mem::replace(&mut previous_floors, floors);
    }
}

/// Rule `SweepOnlyDroppedGroups`. Groups are published in the order of their lanes, so one below `published_lane_end` that
/// the later `current_floors` lack has been dropped. A higher one may have the seals of a recoverer that saw a heartbeat
/// whose response has not arrived yet. Lanes of the main bucket are never dropped.
fn is_leftover_slot(id: SlotId, previous_floors: &Floors, current_floors: &Floors, published_lane_end: usize) -> bool {
    (LANES_PER_RANGE..published_lane_end).contains(&id.lane) && !current_floors.contains_key(&id.lane)
        || previous_floors.get(&id.lane).is_some_and(|floor| id.slot < *floor)
}

/// Returns the slots that this round deletes, and advances `next_slots` over them.
fn select_slots(next_slots: &mut Floors, floors: &Floors, max_round_size: u64) -> Vec<SlotId> {
    *next_slots = floors.keys().map(|lane| (*lane, next_slots.get(lane).copied().unwrap_or(0))).collect();
    let backlog = floors.values().sum::<u64>() - next_slots.values().sum::<u64>();
    let round_size = (backlog / BACKLOG_DIVISOR).clamp(MIN_ROUND_SIZE, max_round_size);
    let take_slot = |_| {
        let (lane, next_slot) = next_slots.iter_mut().max_by_key(|(lane, next_slot)| floors[lane] - **next_slot)?;
        *next_slot += 1;
        Some(SlotId { lane: *lane, slot: *next_slot - 1 })
    };
    (0..round_size.min(backlog)).filter_map(take_slot).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_seal_of_a_main_lane_that_is_not_known_to_be_published() {
        let floors = Floors::from([(0, 2), (2 * LANES_PER_RANGE, 0)]);
        let is_leftover = |(lane, slot)| is_leftover_slot(SlotId { lane, slot }, &floors, &floors, 3 * LANES_PER_RANGE);
        assert_eq!([(0, 1), (LANES_PER_RANGE, 0)].map(is_leftover), [true; 2]);
        assert_eq!([(0, 2), (1, 0), (2 * LANES_PER_RANGE, 0)].map(is_leftover), [false; 3]);
    }
}
