//! Faults of the log stores. Each seed stays within what `docs/log-stores.md` promises to survive.

use std::sync::Arc;

use tokio::time::sleep;
use wakedisk_engine::LOG_STORE_COUNT;
use wakedisk_format::{LogDescriptor, LogState, decode_object, encode_object, keys};

use super::sweeps::{delay_sweep, observe_zonal_seals};
use super::{Action, Filter, disrupt_network, draw_fault_duration};
use crate::store_observer::KeyKind;
use crate::world::World;
use crate::{Fault, MemoryStore, Method, ZoneConnections, Zones};

/// What happens to the scenario's `erasable_zone`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ZoneLoss {
    /// It loses everything at once.
    Erasure,
    /// It loses its objects one by one, and some of them return.
    Gradual,
    /// It exchanges addresses with other zones, or its address reaches one of them. It loses nothing.
    Swap,
    /// It is destroyed, and never answers again.
    Permanent,
}

impl ZoneLoss {
    pub const CYCLE: [Self; 5] = [Self::Erasure, Self::Gradual, Self::Erasure, Self::Swap, Self::Permanent];
}

/// Makes zones fail or slow down, several at once too, and applies the scenario's `zone_loss`.
pub async fn inject_zone_faults(world: &Arc<World>) {
    let Some(erasable_zone) = world.scenario.erasable_zone else { return };
    let (random, zone_loss) = (&world.random, world.scenario.zone_loss);
    observe_zonal_seals(world);
    if random.draw_bool(0.25) {
        world.tasks.spawn(delay_sweep(world.clone()));
    }
    loop {
        sleep(random.draw_duration(0..2 * world.scenario.fault_interval_milliseconds)).await;
        if !random.draw_bool(0.4) {
            start_outage(world);
            continue;
        }
        match zone_loss {
            ZoneLoss::Erasure => {
                world.recorder.record_event("fault.zone_erasure", erasable_zone);
                world.zones.erase_zone(erasable_zone);
            }
            ZoneLoss::Gradual => empty_gradually(world, &world.zones.0[erasable_zone]).await,
            ZoneLoss::Swap => {
                let other_zone = (erasable_zone + random.draw(1..LOG_STORE_COUNT)) % LOG_STORE_COUNT;
                if random.draw_bool(0.3) {
                    misroute_requests(world, erasable_zone, other_zone).await;
                    continue;
                }
                world.recorder.record_event("fault.zone_swap", (erasable_zone, other_zone));
                world.zones.0[erasable_zone].exchange_objects(&world.zones.0[other_zone]);
            }
            ZoneLoss::Permanent => {
                world.recorder.record_event("fault.zone_destruction", erasable_zone);
                world.zones.erase_zone(erasable_zone);
                let rule = (Filter::default(), Action::Inject(Fault::LoseRequest));
                world.zone_networks[erasable_zone].rules.lock().insert(world.allocate_id(), rule);
            }
        }
    }
}

fn start_outage(world: &Arc<World>) {
    let (zone, duration) = (world.random.draw(0..LOG_STORE_COUNT), draw_fault_duration(&world.random));
    world.recorder.record_event("fault.zone_outage", (zone, duration));
    let task_world = world.clone();
    world.tasks.spawn(async move {
        let (network, name) = (&task_world.zone_networks[zone], format!("zone-{zone}"));
        disrupt_network(&task_world, network, &name, Filter::default(), duration).await;
    });
}

pub(super) fn list_descriptors(store: &MemoryStore, prefix: &str) -> Vec<LogDescriptor> {
    let descriptor_keys = store.list_keys(prefix).into_iter().filter(|key| key.ends_with("descriptor"));
    descriptor_keys.filter_map(|key| decode_object(&key, &store.get_object(&key)?).ok()).collect()
}

/// Sends some requests from the address of `zone` to the bucket of `other_zone` for a while.
async fn misroute_requests(world: &World, zone: usize, other_zone: usize) {
    let slot_puts = Filter { key_kind: Some(KeyKind::Slot), method: Some(Method::Put), shard: None };
    let (filter, duration) = (world.random.choose(&[slot_puts, Filter::default()]), draw_fault_duration(&world.random));
    world.recorder.record_event("fault.zone_misrouting", (zone, other_zone, duration));
    let action = Action::Inject(Fault::Misroute(world.zones.0[other_zone].clone()));
    world.zone_networks[zone].apply_rule(world, filter, action, world.wait_during_faults(duration)).await;
}

async fn empty_gradually(world: &World, store: &MemoryStore) {
    let (random, mut deleted) = (&world.random, Vec::new());
    let (spares_markers, max_pause_milliseconds) = (random.draw_bool(0.7), random.choose(&[1, 20, 300]));
    for _ in 0..random.choose(&[1, 10, 100]) {
        let mut object_keys = store.list_keys("logs/");
        object_keys.retain(|key| !spares_markers || keys::parse_slot_key(key).is_some());
        if object_keys.is_empty() {
            break;
        }
        let key = random.choose(&object_keys);
        if let Some(bytes) = store.get_object(&key) {
            world.recorder.record_event("fault.zone_object_deleted", &key);
            store.set_object(&key, None);
            deleted.push((key, bytes));
        }
        sleep(random.draw_duration(0..max_pause_milliseconds)).await;
    }
    let return_probability = random.choose(&[0.0, 0.5]);
    for (key, bytes) in deleted {
        if random.draw_bool(return_probability) && store.get_object(&key).is_none() {
            store.set_object(&key, Some(bytes));
        }
    }
}

/// Has the effect of a claim by release 0.3.0, which does not know the flag.
fn clear_mirror_flags(store: &MemoryStore) {
    for key in store.list_keys("logs/").into_iter().filter(|key| key.ends_with("descriptor")) {
        let Some(mut descriptor) = list_descriptors(store, &key).pop() else { continue };
        descriptor.lane_groups.iter_mut().for_each(|group| group.is_mirrored = false);
        store.set_object(&key, Some(encode_object(&key, &descriptor)));
    }
}

/// Returns a copy of the zones, after the worst that may happen to them while all hosts of `store` are destroyed.
pub fn connect_damaged_copy(world: &World, store: &MemoryStore) -> ZoneConnections {
    let (random, zones): (_, Zones) = (&world.random, world.zones.copy());
    let connections = zones.connect(0);
    let Some(zone) = world.scenario.erasable_zone else { return connections };
    let other_zone = (zone + random.draw(1..LOG_STORE_COUNT)) % LOG_STORE_COUNT;
    let destroy_zone = |zone: usize| match random.draw_bool(0.5) {
        true => zones.erase_zone(zone),
        false => connections.0[zone].set_interceptor(|_| Some(Fault::LoseRequest)),
    };
    match world.scenario.zone_loss {
        ZoneLoss::Erasure => destroy_zone(zone),
        ZoneLoss::Gradual => {
            let probability = random.choose(&[0.1, 0.5, 1.0]);
            let slot_keys =
                zones.0[zone].list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
            slot_keys.filter(|_| random.draw_bool(probability)).for_each(|key| zones.0[zone].set_object(&key, None));
            connections.0[other_zone].set_latency(200..600);
        }
        ZoneLoss::Swap => {
            zones.0[zone].exchange_objects(&zones.0[other_zone]);
            if random.draw_bool(0.5) {
                destroy_zone(random.draw(0..LOG_STORE_COUNT));
            }
        }
        ZoneLoss::Permanent => {
            destroy_zone(zone);
            let mut needed =
                list_descriptors(store, "logs/").into_iter().filter(|log| !matches!(log.state, LogState::Recovered(_)));
            if needed.all(|log| log.lane_groups.is_empty()) {
                world.recorder.record_event("oracle.second_zone_destroyed", other_zone);
                destroy_zone(other_zone);
            }
        }
    }
    if random.draw_bool(0.2) {
        clear_mirror_flags(store);
    }
    connections
}

/// Returns whether a problem that fsck reports is one that the scenario's zone faults cause.
pub fn match_zone_problems(world: &World) -> impl Fn(&str) -> bool + Send + use<> {
    let (erasable_zone, zone_loss) = (world.scenario.erasable_zone, world.scenario.zone_loss);
    move |problem| {
        let (Some(zone), Some(problem)) = (erasable_zone, problem.strip_prefix("commit log: log store ")) else {
            return false;
        };
        let is_erasable = problem.starts_with(&Zones::list_addresses()[zone].url);
        let is_unreachable = ["object store is", "does not respond"].iter().any(|cause| problem.contains(cause));
        let is_marker_missing = problem.contains("it has no marker");
        is_unreachable
            || match zone_loss {
                ZoneLoss::Erasure | ZoneLoss::Permanent => is_erasable && is_marker_missing,
                ZoneLoss::Gradual => is_erasable && (is_marker_missing || problem.ends_with("is missing or truncated")),
                ZoneLoss::Swap => problem.contains("its address reaches the bucket of log store"),
            }
    }
}
