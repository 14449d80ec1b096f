//! Deletes slots from log stores. It works from listings, so it catches up after an outage, and finds late duplicates.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wakedisk_format::{LaneGroup, LogDescriptor, LogId};
use wakedisk_store::Class;

use crate::bucket::{LogStore, LogStores, SlotId};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// The interval while no floor rises.
const IDLE_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// Until its clean-up ends, a log keeps a share of garbage collection that nobody does.
const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(3600);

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
    groups.iter().flat_map(|group| group.iter_members().flat_map(|member| group.iter_lanes(member))).collect()
}

/// Deletes the records of a `Recovered` log from its log stores. If `store_endpoint` is not the descriptor's, this host
/// may serve a copy of the main bucket. A log store with its own endpoint is then shared with the original, which may
/// still need the records.
pub(in crate::log) async fn clean_up_log_stores(
    log_stores: &LogStores,
    store_endpoint: &str,
    class: Class,
    log_id: LogId,
    descriptor: &LogDescriptor,
) {
    let floors = &collect_floors(&descriptor.lane_groups);
    let clean_ups = descriptor.log_stores.iter().map(|address| async move {
        let cause = match log_stores.connect(address) {
            Ok(_) if !address.endpoint.is_empty() && descriptor.store_endpoint != store_endpoint => {
                format!("its host used the main bucket at {:?}, not at {store_endpoint:?}", descriptor.store_endpoint)
            }
            Ok(log_store) => match timeout(CLEAN_UP_TIMEOUT, clean_up_store(&log_store, class, log_id, floors)).await {
                Ok(()) => return,
                Err(_) => log_store.describe_stall(),
            },
            Err(error) => error.to_string(),
        };
        tracing::warn!(log = %log_id, log_store = %address, cause, "leaving a recovered log's slots in a log store");
    });
    join_all(clean_ups).await;
}

/// Rule `KeepZonalSeals`. The recovery may have left this store out, so each lane is first made to end in a seal.
async fn clean_up_store(log_store: &LogStore, class: Class, log_id: LogId, floors: &BTreeMap<usize, u64>) {
    let slots = &log_store.slots;
    let mut garbage = slots.list_slots(class, log_id, usize::MAX).await;
    let find_tail = |id: &SlotId| Some((id.lane, id.slot.max(*floors.get(&id.lane)?)));
    let tails: BTreeMap<usize, u64> = garbage.iter().filter_map(find_tail).collect();
    let seal_lane = |(lane, mut slot)| async move {
        while !slots.create_seal(log_id, SlotId { lane, slot }).await {
            slot += 1;
        }
        SlotId { lane, slot }
    };
    let seals = join_all(tails.into_iter().map(seal_lane)).await;
    garbage.retain(|id| !seals.contains(id));
    slots.delete_slots(class, log_id, &garbage).await;
}
