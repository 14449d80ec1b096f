//! Deletes slots from log stores. It works from listings, so it catches up after an outage, and finds late duplicates.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wakedisk_format::{LaneGroup, LogId};
use wakedisk_store::Class;

use crate::bucket::LogStore;

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// The interval while no floor rises.
const IDLE_SWEEP_INTERVAL: Duration = Duration::from_secs(600);

/// Deletes the slots that the host's `Active` descriptor has released. Rule `RaiseZonalFloorsOnlyWhileActive`.
pub(in crate::log) async fn delete_truncated_slots(
    log_store: &LogStore,
    log_id: LogId,
    mut published_groups: watch::Receiver<Vec<LaneGroup>>,
) {
    loop {
        _ = timeout(IDLE_SWEEP_INTERVAL, published_groups.changed()).await;
        sleep(SWEEP_INTERVAL).await;
        let mut slots = log_store.slots.list_slots(Class::Gc, log_id, usize::MAX).await;
        // A group is published before it has slots, so one that is absent after the listing has been dropped.
        let floors = collect_floors(&published_groups.borrow_and_update());
        slots.retain(|id| floors.get(&id.lane).is_none_or(|floor| id.slot < *floor));
        log_store.slots.delete_slots(Class::Gc, log_id, &slots).await;
    }
}

/// Covers all stores, so that two addresses of one bucket do not delete each other's lanes.
fn collect_floors(groups: &[LaneGroup]) -> BTreeMap<usize, u64> {
    groups.iter().flat_map(LaneGroup::iter_lanes).map(|lane| (lane.number, lane.slots.start)).collect()
}
