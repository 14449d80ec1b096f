//! Steps that the tests of takeovers under faults share.

use std::time::Duration;

use wakedisk_format::{CommitHeader, LogDescriptor, decode_object, encode_object, keys};
use wakedisk_test_support::{MemoryStore, Zones};

use crate::fixture::Host;
use crate::rules::script::*;

pub async fn start_zonal_scenario(lease_duration: Duration) -> Scenario {
    Scenario::start_configured(|config| {
        (config.log_stores, config.lease_duration) = (Zones::list_addresses(), lease_duration)
    })
    .await
}

pub fn read_descriptor(scenario: &Scenario) -> LogDescriptor {
    decode_object(&scenario.descriptor_key, &scenario.get_descriptor_bytes()).unwrap()
}

pub fn edit_descriptor(scenario: &Scenario, edit: impl FnOnce(&mut LogDescriptor)) {
    let (key, mut descriptor) = (&scenario.descriptor_key, read_descriptor(scenario));
    edit(&mut descriptor);
    scenario.cluster.store.set_object(key, Some(encode_object(key, &descriptor)));
}

pub fn lose_zone_requests(host: &Host, zones: &[usize], matcher: Matcher) {
    zones.iter().for_each(|zone| host.zone_connections.0[*zone].set_interceptor(lose_requests(matcher)));
}

/// Returns the keys of the seals in `store`, and those of the commit objects.
pub fn list_seals_and_commits(store: &MemoryStore) -> (Vec<String>, Vec<String>) {
    let is_seal = |key: &String| {
        matches!(CommitHeader::decode(key, &store.get_object(key).unwrap()), Ok((CommitHeader::Seal, _)))
    };
    store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some()).partition(is_seal)
}
