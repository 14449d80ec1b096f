//! Nothing deletes a seal that a recoverer relies on, and no recoverer relies on one that an older release deletes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use wakedisk_format::{Marker, encode_object, keys};
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Fault, Method, Zones};

use super::support::*;
use crate::fixture::{Gate, sleep_seconds};
use crate::rules::script::*;

const LEASE: Duration = Duration::from_secs(10);
const LOG_LISTING: Matcher = |request| request.method == Method::List && request.key.matches('/').count() == 2;

fn list_zonal_seals(scenario: &Scenario) -> [Vec<String>; 3] {
    scenario.cluster.zones.0.each_ref().map(|store| list_seals_and_commits(store).0)
}

fn delete_zonal_seals(scenario: &Scenario) {
    for (store, seals) in scenario.cluster.zones.0.iter().zip(list_zonal_seals(scenario)) {
        seals.iter().for_each(|key| store.set_object(key, None));
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_keeps_the_seals_of_a_group_whose_heartbeat_is_unanswered() {
    let (mut scenario, listings) = (start_zonal_scenario(LEASE).await, Gate::default());
    // The holder drops its group, and starts to list that group's slots.
    lose_zone_requests(&scenario.holder, &[0, 1, 2], ANY_REQUEST);
    sleep_seconds(10).await;
    assert!(read_descriptor(&scenario).lane_groups.is_empty());
    let connections = &scenario.holder.zone_connections.0;
    for zone in connections {
        let mut hold_listing = hold_after(LOG_LISTING, 0, &listings);
        // The markers of the next group wait for the retry of this zone's listing.
        let mut is_listing_held = false;
        zone.set_interceptor(move |request| {
            is_listing_held |= LOG_LISTING(request);
            hold_listing(request).or((!is_listing_held).then_some(Fault::LoseRequest))
        });
    }
    scenario
        .holder
        .connection
        .set_interceptor(|request| DESCRIPTOR_PUT(request).then_some(Fault::DelayResponse(RESPONSE_DELAY)));
    while read_descriptor(&scenario).lane_groups.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    set_script(&scenario.holder, [lose_requests(ANY_REQUEST)]);
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(1).await;
    let seals = list_zonal_seals(&scenario);
    assert!(!seals.concat().is_empty());
    listings.open();
    // The recoverer replaces deleted seals when the commit lease ends.
    for delay in [Duration::from_millis(100), RESPONSE_DELAY] {
        sleep(delay).await;
        assert!(list_zonal_seals(&scenario) == seals, "the holder deleted seals");
    }
    wake.await;
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_rely_on_the_seals_of_a_host_of_release_0_3_0() {
    let mut scenario = start_zonal_scenario(LEASE).await;
    scenario.write_and_flush([0]).await;
    set_script(&scenario.holder, [lose_requests(ANY_REQUEST)]);
    sleep_seconds(1).await;
    edit_descriptor(&scenario, |descriptor| descriptor.host_version = "0.3.0".to_owned());
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(2).await;
    delete_zonal_seals(&scenario);
    scenario.write_and_flush([1]).await;
    scenario.image.assert_equal(&*wake.await).await;
}

/// Without a lease, such a host counts a write if the marker then has the bytes that it wrote.
#[tokio::test(start_paused = true)]
async fn takeover_accepts_the_markers_of_release_0_2_0() {
    let mut scenario = start_zonal_scenario(Duration::ZERO).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let zones = &scenario.cluster.zones.0;
    let key = zones[0].list_keys("logs/").into_iter().find(|key| key.contains("group-")).unwrap();
    let marker = encode_object(&key, &Marker);
    zones.iter().for_each(|store| store.set_object(&key, Some(marker.clone())));
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn clean_up_keeps_the_first_of_two_seals_in_a_log_store() {
    let mut scenario = start_zonal_scenario(LEASE).await;
    scenario.write_and_flush([0]).await;
    sleep_seconds(1).await;
    scenario.holder.process.crash();
    start_forced_wake(&scenario.peer, "disk").await;
    sleep_seconds(30).await;
    let store = &scenario.cluster.zones.0[0];
    let first_seals = list_seals_and_commits(store).0;
    for key in &first_seals {
        let (lane_prefix, slot) = (key.rsplit_once('/').unwrap().0, keys::parse_slot_key(key).unwrap());
        let [second_seal, garbage] = [1, 2].map(|offset| format!("{lane_prefix}/{:016x}", slot + offset));
        store.set_object(&second_seal, Some(encode_object(&second_seal, &wakedisk_format::CommitHeader::Seal)));
        store.set_object(&garbage, Some(vec![0; 4096].into()));
    }
    scenario.peer.engine.sweep_logs().await;
    let (seals, commits) = list_seals_and_commits(store);
    assert_eq!(commits, [""; 0]);
    assert!(!first_seals.is_empty() && first_seals.iter().all(|key| seals.contains(key)));
}

/// Adds 16 to the last slot in the first `max_corruption_count` listings of a lane that have one.
struct LaneListingCorrupter {
    connection: Arc<Connection>,
    corruption_count: Arc<AtomicUsize>,
    max_corruption_count: usize,
}

#[async_trait]
impl Backend for LaneListingCorrupter {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.connection.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.connection.put(key, body, condition).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        let mut page = self.connection.list(prefix, start_after, limit).await?;
        if let Some(object) = page.objects.last_mut().filter(|_| prefix.matches('/').count() == 3)
            && let Some(slot) = keys::parse_slot_key(&object.key)
            && self.corruption_count.fetch_add(1, Relaxed) < self.max_corruption_count
        {
            object.key = format!("{prefix}{:016x}", slot + 16);
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn corrupted_listing_puts_no_seal_beyond_the_end_of_a_lane() {
    for max_corruption_count in [1, usize::MAX] {
        let (mut scenario, count) = (Scenario::start().await, Arc::<AtomicUsize>::default());
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        let wrap_connection = |connection| {
            Arc::new(LaneListingCorrupter { connection, corruption_count: count.clone(), max_corruption_count }) as _
        };
        let recoverer = scenario.cluster.start_host_with_backend(wrap_connection, |_| {}).await;
        scenario.image.assert_equal(&*start_forced_wake(&recoverer, "disk").await).await;
        assert!(count.load(Relaxed) > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn addresses_that_reach_other_buckets_while_the_seals_are_checked_damage_no_log() {
    let (mut scenario, marker_reads) = (start_zonal_scenario(LEASE).await, Gate::default());
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let wake = start_forced_wake(&scenario.peer, "disk");
    // The lanes are sealed, and the check follows when the commit lease ends.
    sleep(Duration::from_millis(300)).await;
    assert!(!list_zonal_seals(&scenario)[0].is_empty());
    let other_buckets = Zones::default();
    for zone in 0..2 {
        let (store, other_store) = (scenario.cluster.zones.0[zone].clone(), other_buckets.0[zone].clone());
        let (marker_reads, mut exchange_count) = (marker_reads.clone(), 0);
        scenario.peer.zone_connections.0[zone].set_interceptor(move |request| {
            if (exchange_count, request.key.contains("group-")) == (1, true) {
                marker_reads.mark_reached();
            } else if (exchange_count, request.method) != (0, Method::List) {
                return None;
            }
            exchange_count += 1;
            store.exchange_objects(&other_store);
            None
        });
    }
    marker_reads.wait_until_reached().await;
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_starts_again_when_its_descriptor_is_restored_to_active() {
    let (mut scenario, last_swap) = (Scenario::start().await, crate::fixture::Gate::default());
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let active = scenario.get_descriptor_bytes();
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &last_swap)]);
    let wake = start_forced_wake(&scenario.peer, "other");
    last_swap.wait_until_reached().await;
    scenario.cluster.store.set_object(&scenario.descriptor_key, Some(active));
    last_swap.open();
    wake.await;
    assert!(matches!(scenario.get_descriptor().state, wakedisk_format::LogState::Recovered(_)));
    scenario.cluster.assert_content("disk", &scenario.image).await;
}
