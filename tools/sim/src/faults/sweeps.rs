//! Races a host's sweep of a dropped lane group with its takeover, and checks that no host deletes a seal.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_api::WakeRequest;
use wakedisk_format::{CommitHeader, LaneGroup, LogDescriptor, LogState, keys};

use super::zones::list_descriptors;
use super::{Action, Filter, ZoneLoss};
use crate::host::Host;
use crate::operations::send_wake;
use crate::store_observer::KeyKind;
use crate::world::World;
use crate::{Fault, Method};

const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Suffices for a recoverer to seal the log stores, and for a sweep to delete the seals.
const STEP_DELAY: Duration = Duration::from_millis(300);
/// Shorter than a request's timeout.
const HEARTBEAT_RESPONSE_DELAY: Duration = Duration::from_millis(3500);

/// Rule `KeepZonalSeals`, in the zones from which no fault deletes objects.
pub fn observe_zonal_seals(world: &Arc<World>) {
    let commit_keys = Arc::<Mutex<BTreeSet<String>>>::default();
    for (zone, store) in world.zones.0.iter().enumerate() {
        if world.scenario.erasable_zone == Some(zone) && world.scenario.zone_loss != ZoneLoss::Swap {
            continue;
        }
        // The guests of the first wakes have flushed before the observer is set.
        let is_stored_commit = |key: &String| store.get_object(key).is_some_and(|bytes| is_commit(key, &bytes));
        commit_keys.lock().extend(store.list_keys("logs/").into_iter().filter(is_stored_commit));
        let (weak_world, commit_keys) = (Arc::downgrade(world), commit_keys.clone());
        store.set_observer(move |key, old, new| {
            if new.is_some_and(|new| is_commit(key, new)) {
                commit_keys.lock().insert(key.to_owned());
            }
            if let (Some(world), Some(old), None) = (weak_world.upgrade(), old, new)
                && matches!(CommitHeader::decode(key, old), Ok((CommitHeader::Seal, _)))
                && is_published_slot(&world, key)
                // The deletion of a commit can reach a bucket that has a seal instead. The first bucket keeps its own.
                && !(commit_keys.lock().contains(key)
                    && has_changed_addresses(&world)
                    && is_lane_sealed_in_other_zone(&world, zone, key))
            {
                world.recorder.record_failure(format!("the seal {key} was deleted from zone {zone}"));
            }
        });
    }
}

fn is_commit(key: &str, bytes: &[u8]) -> bool {
    matches!(CommitHeader::decode(key, bytes), Ok((CommitHeader::Records { .. }, _)))
}

/// Returns whether an exchange of addresses or a misrouting has occurred. Both need `ZoneLoss::Swap`.
fn has_changed_addresses(world: &World) -> bool {
    let coverage = world.recorder.get_outcome().coverage;
    ["fault.zone_swap", "fault.zone_misrouting"].into_iter().any(|event| coverage.contains_key(event))
}

/// Returns whether a zone other than `zone` has a seal in the lane of the slot `key`.
fn is_lane_sealed_in_other_zone(world: &World, zone: usize, key: &str) -> bool {
    let lane_prefix = &key[..=key.rfind('/').expect("a slot's key has a lane")];
    let is_seal = |key: &str, bytes: &[u8]| matches!(CommitHeader::decode(key, bytes), Ok((CommitHeader::Seal, _)));
    world.zones.0.iter().enumerate().filter(|(other_zone, _)| *other_zone != zone).any(|(_, store)| {
        store.list_keys(lane_prefix).iter().any(|key| store.get_object(key).is_some_and(|bytes| is_seal(key, &bytes)))
    })
}

fn is_published_slot(world: &World, key: &str) -> bool {
    let Some((lane, slot)) = keys::parse_lane_and_slot(key) else { return false };
    let descriptors = list_descriptors(&world.store, key.rsplitn(3, '/').last().expect("a slot's key has a lane"));
    let mut lanes = descriptors.iter().flat_map(|descriptor| &descriptor.lane_groups).flat_map(LaneGroup::iter_lanes);
    lanes.any(|other| other.number == lane && slot >= other.slots.start)
}

/// Makes a host drop its lane group, and holds its listings until a takeover has sealed its next group.
pub async fn delay_sweep(world: Arc<World>) {
    let Some(host) = world.choose_host() else { return };
    world.recorder.record_event("fault.delayed_sweep", &host.name);
    let (listings, release) =
        (Filter { key_kind: Some(KeyKind::Slot), method: Some(Method::List), shard: None }, CancellationToken::new());
    let _release_guard = release.clone().drop_guard();
    let action = Action::Inject(Fault::Hold(release.clone()));
    host.log_store_network.apply_rule(&world, listings, action, seal_next_group(&world, &host, release)).await;
}

/// Cancels `release` while `host` waits for the response to the heartbeat that published the sealed group.
async fn seal_next_group(world: &Arc<World>, host: &Host, release: CancellationToken) {
    let has_active_group = |log: &LogDescriptor| log.state == LogState::Active && !log.lane_groups.is_empty();
    let lose_requests = || Action::Inject(Fault::LoseRequest);
    let has_dropped_group = async {
        wait_for_logs(world, host, |logs| !logs.iter().any(has_active_group)).await;
        world.wait_during_faults(Duration::from_secs(2)).await;
    };
    host.log_store_network.apply_rule(world, Filter::default(), lose_requests(), has_dropped_group).await;

    let heartbeats = Filter { key_kind: Some(KeyKind::Descriptor), method: Some(Method::Put), shard: None };
    let action = Action::Inject(Fault::DelayResponse(HEARTBEAT_RESPONSE_DELAY));
    let has_new_group = wait_for_logs(world, host, |logs| logs.iter().any(has_active_group));
    host.network.apply_rule(world, heartbeats, action, has_new_group).await;

    let record = world.get_disks().into_iter().find(|record| host.get_open_disk(record).is_some());
    let recoverer = world.get_running_hosts().into_iter().find(|other| other.name != host.name);
    let Some((record, recoverer)) = record.zip(recoverer) else { return };
    let wake = send_wake(world, &recoverer, &record, WakeRequest { force: true, ..WakeRequest::default() });
    let release_listings = async {
        wait_for_logs(world, host, |logs| !logs.iter().any(has_active_group)).await;
        world.wait_during_faults(STEP_DELAY).await;
        world.recorder.record_event("fault.sweep_released", &host.name);
        release.cancel();
        world.wait_during_faults(STEP_DELAY).await;
    };
    // The partition keeps the holder from sleeping the disk on request, and from noticing the takeover.
    _ = futures::join!(host.network.apply_rule(world, Filter::default(), lose_requests(), release_listings), wake);
}

/// Waits until `is_reached` accepts the stored descriptors of `host`.
async fn wait_for_logs(world: &World, host: &Host, is_reached: impl Fn(&[LogDescriptor]) -> bool) {
    let list_logs = || {
        let descriptors = list_descriptors(&world.store, "logs/").into_iter();
        Vec::from_iter(descriptors.filter(|log| log.host_name == host.name))
    };
    let poll = async {
        while !is_reached(&list_logs()) && !world.faults_stopped.is_cancelled() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    _ = timeout(STEP_TIMEOUT, poll).await;
}
