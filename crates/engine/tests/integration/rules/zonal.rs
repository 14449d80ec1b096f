//! A log whose records go to three log stores.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{
    CommitHeader, LogDescriptor, LogStoreAddress, decode_object, encode_object, encode_peer_message, get_first_lane,
    keys,
};
use wakedisk_test_support::{Fault, Method, Zones};

mod last_slots;
mod mirrors;
mod proofs;

use super::script::*;
use crate::fixture::{Cluster, Gate, Host, generate_block, parse_name, sleep_seconds};

const LEASE: Duration = Duration::from_millis(2500);
const NO_LEASE: Duration = Duration::ZERO;
const LOG_RETENTION_SECONDS: u64 = 300;
const ALL_ZONES: [usize; 3] = [0, 1, 2];
const MARKER_PUT: Matcher = |request| LOG_PUT(request) && request.key.contains("group-");
const RECORD_PUT: Matcher = |request| LOG_PUT(request) && !MARKER_PUT(request);

/// Only the holder has `--log-store`.
async fn start_scenario(lease_duration: Duration) -> Scenario {
    Scenario::start_configured(|config| {
        (config.log_stores, config.lease_duration) = (Zones::list_addresses(), lease_duration);
    })
    .await
}

/// Starts a host that collects by itself, and retains records for `LOG_RETENTION_SECONDS`.
async fn start_retaining_host(cluster: &Cluster) -> Host {
    start_passive_host(cluster, |config| {
        (config.gc.is_enabled, config.gc.log_retention) = (true, Duration::from_secs(LOG_RETENTION_SECONDS));
    })
    .await
}

fn lose_zone_requests(host: &Host, zones: &[usize], matcher: Matcher) {
    zones.iter().for_each(|zone| host.zone_connections.0[*zone].set_interceptor(lose_requests(matcher)));
}

/// Lists the slots of `zone` other than seals.
fn list_commits(scenario: &Scenario, zone: usize) -> Vec<String> {
    let store = &scenario.cluster.zones.0[zone];
    let slots = store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    slots
        .filter(|key| CommitHeader::decode(key, &store.get_object(key).unwrap()).unwrap().0 != CommitHeader::Seal)
        .collect()
}

/// Deletes the slots of `zone`, seals included, and keeps its markers.
fn delete_slots(scenario: &Scenario, zone: usize) {
    let store = &scenario.cluster.zones.0[zone];
    let slots = store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    slots.for_each(|key| store.set_object(&key, None));
}

fn edit_descriptor(scenario: &Scenario, edit: impl FnOnce(&mut LogDescriptor)) {
    let key = &scenario.descriptor_key;
    let mut descriptor = decode_object(key, &scenario.get_descriptor_bytes()).unwrap();
    edit(&mut descriptor);
    scenario.cluster.store.set_object(key, Some(encode_object(key, &descriptor)));
}

/// Starts a scenario whose descriptor never learns of a slot.
async fn start_without_heartbeats() -> Scenario {
    let scenario = start_scenario(Duration::from_secs(10)).await;
    scenario.holder.cut_off_store();
    scenario
}

async fn flush_to_all_zones(scenario: &mut Scenario) {
    for block in 0..30 {
        scenario.write_and_flush([block]).await;
    }
    assert_eq!(ALL_ZONES.map(|zone| list_commits(scenario, zone).len()), [30; 3]);
}

/// Crashes the holder. Unless `is_mirrored`, rewrites its lane group as release 0.3.0 stores it: each commit is only in
/// zones 0 and 1, in lanes of their own. Returns the keys of the commits in each of the two, oldest first.
async fn crash_holder(scenario: &Scenario, is_mirrored: bool) -> [Vec<String>; 2] {
    const LANE_COUNT: usize = 12;
    scenario.holder.process.crash();
    sleep(Duration::from_millis(50)).await;
    let zones = &scenario.cluster.zones.0;
    let log_id = scenario.descriptor_key.split('/').nth(1).unwrap().parse().unwrap();
    let read_commit = |key: String| {
        let bytes = zones[0].get_object(&key).unwrap();
        let (CommitHeader::Records { entries, ends, .. }, offset) = CommitHeader::decode(&key, &bytes).unwrap() else {
            panic!("{key} is a seal")
        };
        (ends.iter().sum::<u64>(), entries, bytes.slice(offset..), key)
    };
    let mut commits = Vec::from_iter(list_commits(scenario, 0).into_iter().map(read_commit));
    commits.sort_by_key(|(predecessor_count, ..)| *predecessor_count);
    if is_mirrored {
        return [(); 2].map(|()| commits.iter().map(|(.., key)| key.clone()).collect());
    }
    let compute_ends = |commit_count: u64| {
        let get_end = |lane| (0..commit_count).skip(lane).step_by(LANE_COUNT).count() as u64;
        Vec::from_iter((0..LANE_COUNT).map(get_end).cycle().take(2 * LANE_COUNT).chain([0; LANE_COUNT]))
    };
    edit_descriptor(scenario, |descriptor| {
        descriptor.host_version = "0.3.0".to_owned();
        let [group] = &mut descriptor.lane_groups[..] else { panic!("expected one lane group") };
        (group.is_mirrored, group.ends) = (false, compute_ends(group.ends.iter().sum()));
    });
    ALL_ZONES.into_iter().for_each(|zone| delete_slots(scenario, zone));
    [0, 1].map(|zone| {
        let mut commit_keys = Vec::new();
        for (index, (_, entries, records, _)) in commits.iter().enumerate() {
            let (lane, slot) = (get_first_lane(0, zone) + index % LANE_COUNT, (index / LANE_COUNT) as u64);
            let (key, ends) = (keys::format_slot_key(log_id, lane, slot), compute_ends(index as u64));
            let header = encode_object(
                &key,
                &CommitHeader::Records {
                    entries: entries.clone(),
                    ends,
                    store_index: None,
                    group_ends: Vec::new(),
                    mode: Default::default(),
                },
            );
            zones[zone].set_object(&key, Some([header, records.clone()].concat().into()));
            commit_keys.push(key);
        }
        commit_keys
    })
}

/// Without `is_mirrored`, each lane has at least two commits. See [`crash_holder`].
async fn flush_and_crash(scenario: &mut Scenario, is_mirrored: bool) -> [Vec<String>; 2] {
    flush_to_all_zones(scenario).await;
    crash_holder(scenario, is_mirrored).await
}

async fn assert_recovered(scenario: &Scenario) {
    scenario.holder.process.crash();
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
}

/// Asserts that a takeover waits while `zones` are unreachable, and loses nothing once the first of them is back.
async fn assert_takeover_needs(scenario: &Scenario, zones: &[usize]) {
    scenario.holder.process.crash();
    lose_zone_requests(&scenario.peer, zones, ANY_REQUEST);
    let mut wake = Box::pin(start_forced_wake(&scenario.peer, "disk"));
    assert!(timeout(Duration::from_secs(60), &mut wake).await.is_err(), "the takeover did without zones {zones:?}");
    scenario.peer.zone_connections.0[zones[0]].clear_interceptor();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn survives_the_loss_of_the_host_and_any_zone() {
    for (zone, is_erased) in ALL_ZONES.into_iter().flat_map(|zone| [(zone, false), (zone, true)]) {
        let mut scenario = start_scenario(LEASE).await;
        set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
        for block in 0..30 {
            scenario.write_and_flush([block]).await;
        }
        scenario.holder.process.crash();
        if is_erased {
            scenario.cluster.zones.erase_zone(zone);
        } else {
            lose_zone_requests(&scenario.peer, &[zone], ANY_REQUEST);
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_zone_acknowledges_nothing() {
    for lost_zones in [[0, 1], [0, 2], [1, 2]] {
        let mut scenario = start_scenario(LEASE).await;
        set_script(&scenario.holder, [lose_requests(SLOT_PUT), lose_requests(HEAD_PUT)]);
        lose_zone_requests(&scenario.holder, &lost_zones, RECORD_PUT);
        scenario.write_blocks([0]).await;
        assert!(!try_flush(&scenario.disk).await, "lost_zones={lost_zones:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn flush_waits_for_the_quorum_of_its_ancestor() {
    let (mut scenario, gate) = (start_scenario(LEASE).await, Gate::default());
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    scenario.holder.zone_connections.0[1..]
        .iter()
        .for_each(|zone| zone.set_interceptor(hold_first_key(RECORD_PUT, &gate)));
    for block in 0..2 {
        scenario.write_blocks([block]).await;
        assert!(timeout(Duration::from_millis(300), try_flush(&scenario.disk)).await.is_err(), "block={block}");
    }
    gate.open();
    assert!(try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn zone_that_lost_its_seals_does_not_acknowledge_a_fenced_flush() {
    for (lease_duration, keeps_markers) in [(LEASE, false), (LEASE, true), (NO_LEASE, false), (NO_LEASE, true)] {
        let mut scenario = start_scenario(lease_duration).await;
        scenario.holder.cut_off_store();
        lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
        start_forced_wake(&scenario.peer, "disk").await;
        for zone in 0..2 {
            if keeps_markers {
                delete_slots(&scenario, zone);
            } else {
                scenario.cluster.zones.erase_zone(zone);
            }
        }
        scenario.write_blocks([0]).await;
        assert!(!try_flush(&scenario.disk).await, "lease_duration={lease_duration:?}, keeps_markers={keeps_markers}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_do_not_renew_the_lease() {
    let mut scenario = start_scenario(LEASE).await;
    scenario.holder.cut_off_store();
    let cut_off_at = Instant::now();
    scenario.write_and_flush([0]).await;
    while try_flush(&scenario.disk).await {
        assert!(cut_off_at.elapsed() < LEASE, "a flush was acknowledged after the lease");
        scenario.write_blocks([0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_a_chain_that_alternates_between_zones_and_the_main_bucket() {
    let mut scenario = start_scenario(LEASE).await;
    scenario.write_and_flush([0]).await;
    lose_zone_requests(&scenario.holder, &ALL_ZONES, RECORD_PUT);
    scenario.write_and_flush([0, 1]).await;
    scenario.holder.zone_connections.0.iter().for_each(|zone| zone.clear_interceptor());
    scenario.write_and_flush([1, 2]).await;
    assert_eq!(scenario.holder.get_metric("log_store_fallback_records"), 1.0);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn takeover_waits_for_two_zones() {
    for is_mirrored in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        assert_takeover_needs(&scenario, &[0, 1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_count_a_zone_with_a_missing_slot() {
    for is_mirrored in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        flush_to_all_zones(&mut scenario).await;
        // In a mirrored group, each lane has one commit, so only a heartbeat shows it to fsck.
        sleep_seconds(u64::from(is_mirrored)).await;
        crash_holder(&scenario, is_mirrored).await;
        let key = &list_commits(&scenario, 0)[0];
        scenario.cluster.zones.0[0].set_object(key, None);
        let problems = scenario.peer.check_disks().await.problems;
        assert!(
            problems.iter().any(|problem| problem.contains("s3://zone-0") && problem.contains(key)),
            "{problems:?}"
        );
        assert_takeover_needs(&scenario, &[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_count_an_emptied_zone() {
    for is_mirrored in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        scenario.cluster.zones.erase_zone(0);
        assert_takeover_needs(&scenario, &[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_and_fsck_report_two_emptied_zones() {
    for is_mirrored in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        (0..2).for_each(|zone| scenario.cluster.zones.erase_zone(zone));
        let error = scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.err();
        assert!(
            matches!(&error, Some(EngineError::Damaged(text)) if text.contains("s3://zone-1: it has no marker")),
            "{error:?}"
        );
        assert_eq!(scenario.peer.check_disks().await.problems.len(), 2);
        assert_eq!(scenario.cluster.zones.0[0].list_keys(""), [""; 0]);
        scenario.peer.discard_flushes("disk").await;
        scenario.peer.delete_disk("disk").await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_a_flush_that_followed_an_erasure_during_the_lease() {
    let mut scenario = start_scenario(Duration::from_secs(10)).await;
    scenario.holder.cut_off_store();
    lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(5).await;
    scenario.cluster.zones.erase_zone(0);
    delete_slots(&scenario, 1);
    scenario.write_and_flush([0]).await;
    sleep_seconds(30).await;
    scenario.peer.zone_connections.0[2].clear_interceptor();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn neither_the_host_nor_a_late_request_restores_a_marker() {
    let mut scenario = start_scenario(LEASE).await;
    let mut delay = Duration::from_secs(10);
    scenario.holder.zone_connections.0[0].set_interceptor(move |request| {
        delay += Duration::from_secs(MARKER_PUT(request).into());
        MARKER_PUT(request).then_some(Fault::Duplicate(delay))
    });
    // This makes the holder open another group.
    scenario.cluster.zones.erase_zone(2);
    sleep_seconds(5).await;
    set_script(&scenario.holder, [lose_requests(HEAD_PUT)]);
    flush_to_all_zones(&mut scenario).await;
    scenario.cluster.zones.erase_zone(0);
    sleep_seconds(30).await;
    assert_takeover_needs(&scenario, &[1]).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_slots_only_below_the_floors_of_an_active_descriptor() {
    for is_sealing in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        scenario.write_and_flush([0]).await;
        if is_sealing {
            // The lost heartbeat must start after the checkpoint, so that it carries the raised floors.
            let previous_descriptor = scenario.get_descriptor_bytes();
            while scenario.get_descriptor_bytes() == previous_descriptor {
                sleep(Duration::from_millis(10)).await;
            }
            set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
        }
        assert!(scenario.start_checkpoint().await);
        if is_sealing {
            scenario.begin_sealing().await;
        }
        sleep_seconds(20).await;
        assert_eq!(ALL_ZONES.iter().any(|zone| !list_commits(&scenario, *zone).is_empty()), is_sealing);
    }
}

#[tokio::test(start_paused = true)]
async fn seal_stops_a_flush_after_the_zones_were_cleaned_up() {
    let mut scenario = start_scenario(NO_LEASE).await;
    flush_to_all_zones(&mut scenario).await;
    scenario.holder.cut_off_store();
    start_forced_wake(&scenario.peer, "disk").await;
    sleep_seconds(30).await;
    assert_eq!(ALL_ZONES.map(|zone| list_commits(&scenario, zone).len()), [0; 3]);
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn uses_a_group_only_once_the_descriptor_has_it() {
    let mut scenario = start_scenario(NO_LEASE).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT), lose_requests(HEAD_PUT)]);
    scenario.cluster.zones.erase_zone(2);
    sleep_seconds(5).await;
    scenario.write_and_flush([0]).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_retired_group_until_its_records_are_checkpointed() {
    let mut scenario = start_scenario(LEASE).await;
    set_script(&scenario.holder, [lose_requests(HEAD_PUT)]);
    scenario.write_and_flush([0]).await;
    scenario.cluster.zones.erase_zone(2);
    sleep_seconds(20).await;
    scenario.write_and_flush([1]).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn survives_the_loss_of_each_zone_in_turn_and_uses_the_zones_again() {
    let mut scenario = start_scenario(LEASE).await;
    for zone in ALL_ZONES {
        lose_zone_requests(&scenario.holder, &[zone], ANY_REQUEST);
        for block in 0..200 {
            if block == 100 {
                scenario.cluster.zones.erase_zone(zone);
                scenario.holder.zone_connections.0[zone].clear_interceptor();
            }
            scenario.write_and_flush([block]).await;
            sleep(Duration::from_millis(50)).await;
        }
    }
    let commit_count = scenario.holder.get_metric("commit_objects");
    scenario.write_and_flush([0]).await;
    assert_eq!(scenario.holder.get_metric("commit_objects"), commit_count);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn stops_depending_on_the_zones_once_two_are_lost() {
    for is_graceful in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        scenario.write_and_flush([0]).await;
        [&scenario.holder, &scenario.peer].into_iter().for_each(|host| lose_zone_requests(host, &[0, 1], ANY_REQUEST));
        timeout(Duration::from_millis(200), scenario.write_and_flush([1])).await.unwrap();
        if is_graceful {
            timeout(Duration::from_secs(5), scenario.holder.engine.shut_down()).await.unwrap().unwrap();
        } else {
            sleep_seconds(10).await;
        }
        scenario.holder.process.crash();
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_starts_again_when_a_zone_fails_after_it_was_indexed() {
    for is_mirrored in [false, true] {
        for (zone, is_erased) in [(0, false), (0, true), (1, false), (1, true)] {
            let (mut scenario, head_read) = (start_scenario(NO_LEASE).await, Gate::default());
            flush_and_crash(&mut scenario, is_mirrored).await;
            let is_head_read: Matcher =
                |request| request.method == Method::Get && request.key.starts_with("heads/disk/");
            set_script(&scenario.peer, [hold_after(is_head_read, 0, &head_read)]);
            let wake = start_forced_wake(&scenario.peer, "other");
            head_read.wait_until_reached().await;
            sleep(Duration::from_millis(100)).await;
            if is_erased {
                scenario.cluster.zones.erase_zone(zone);
            } else {
                lose_zone_requests(&scenario.peer, &[zone], ANY_REQUEST);
            }
            head_read.open();
            wake.await;
            scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
        }
    }
}

fn list_addresses_with_endpoints() -> Vec<LogStoreAddress> {
    let set_endpoint = |address| LogStoreAddress { endpoint: "https://zones.invalid".to_owned(), ..address };
    Zones::list_addresses().into_iter().map(set_endpoint).collect()
}

#[tokio::test(start_paused = true)]
async fn takeover_in_a_copy_of_the_main_bucket_keeps_the_records_of_the_original() {
    for is_outdated in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        let (store, zones) = (scenario.cluster.store.copy(), scenario.cluster.zones.clone());
        // The holder opens a lane group that the outdated copy does not name.
        scenario.cluster.zones.erase_zone(2);
        sleep_seconds(10).await;
        flush_to_all_zones(&mut scenario).await;
        let store = if is_outdated { store } else { scenario.cluster.store.copy() };
        // The copy's host has the same settings as the original's, and reaches them.
        let registry = scenario.cluster.registry.clone();
        let copy = Cluster { store, zones, registry, host_count: 100.into(), ..Cluster::default() };
        let copy_host = start_retaining_host(&copy).await;
        sleep_seconds(1).await;
        scenario.holder.process.crash();
        start_forced_wake(&copy_host, "disk").await;
        sleep_seconds(120).await;
        assert_eq!(ALL_ZONES.map(|zone| list_commits(&scenario, zone).len()), [30; 3], "is_outdated={is_outdated}");

        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
        sleep_seconds(30).await;
        assert_eq!(ALL_ZONES.map(|zone| list_commits(&scenario, zone).len()), [0; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn running_host_keeps_the_records_after_its_bucket_was_replaced_by_a_backup() {
    let mut scenario = start_scenario(NO_LEASE).await;
    scenario.peer.process.crash();
    let host = start_retaining_host(&scenario.cluster).await;
    let backup = scenario.cluster.store.copy();
    sleep_seconds(5).await;
    flush_to_all_zones(&mut scenario).await;
    scenario.holder.process.crash();
    // The peer's heartbeat in flight keeps it from noticing the replacement before the takeover has finished.
    let (heartbeat, store) = (Gate::default(), &scenario.cluster.store);
    set_script(&host, [hold_first_key(DESCRIPTOR_PUT, &heartbeat)]);
    heartbeat.wait_until_reached().await;
    store.list_keys("").iter().for_each(|key| store.set_object(key, backup.get_object(key)));
    start_forced_wake(&host, "disk").await;
    sleep_seconds(5).await;
    heartbeat.open();
    sleep_seconds(120).await;
    assert_eq!(ALL_ZONES.map(|zone| list_commits(&scenario, zone).len()), [30; 3]);
}

#[tokio::test(start_paused = true)]
async fn truncation_and_a_stop_do_not_wait_for_the_marker_of_the_log() {
    let mut scenario = start_scenario(LEASE).await;
    set_script(&scenario.holder, [lose_requests(|request| request.key.starts_with(keys::LOG_MARKERS_PREFIX))]);
    assert_truncation_after_sleep(&mut scenario).await;
    let stop = timeout(Duration::from_secs(60), scenario.holder.engine.shut_down());
    stop.await.expect("the stop waits for the marker").unwrap();
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn truncation_continues_in_the_same_log_after_its_marker_is_rewritten() {
    let mut scenario = start_scenario(LEASE).await;
    sleep_seconds(5).await;
    let marker_keys = scenario.cluster.store.list_keys(keys::LOG_MARKERS_PREFIX);
    for key in &marker_keys {
        scenario.cluster.store.set_object(key, scenario.cluster.store.get_object(key));
    }
    assert_truncation_after_sleep(&mut scenario).await;
    assert_eq!(scenario.cluster.store.list_keys(keys::LOG_MARKERS_PREFIX), marker_keys);
}

async fn assert_truncation_after_sleep(scenario: &mut Scenario) {
    flush_to_all_zones(scenario).await;
    scenario.holder.sleep_disk("disk").await;
    sleep_seconds(45).await;
    assert_eq!(ALL_ZONES.map(|zone| list_commits(scenario, zone).len()), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn repack_request_may_name_only_the_log_stores_of_its_log() {
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.log_stores = Zones::list_addresses()).await;
    let log_id = keys::parse_log_marker_key(&cluster.store.list_keys(keys::LOG_MARKERS_PREFIX)[0]).unwrap();
    let request_repack = async |log_stores: Vec<LogStoreAddress>| {
        let request = encode_peer_message("repack request 3", &(log_id, log_stores, Vec::<()>::new()));
        host.engine.repack_share(&request).await
    };
    request_repack(Zones::list_addresses()).await.unwrap();
    let result = request_repack(list_addresses_with_endpoints()).await;
    assert!(matches!(&result, Err(EngineError::InvalidArgument(text)) if text.contains("log_stores")), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn recovers_dependent_records_from_all_buckets_despite_a_corrupt_zone() {
    for corrupt_zone in ALL_ZONES {
        let scenario = start_scenario(LEASE).await;
        set_script(&scenario.holder, [lose_requests(HEAD_PUT)]);
        let (mut data, mut expected) = (generate_block(1).to_vec(), Vec::new());
        let lost_zones: [&[usize]; 4] = [&[], &[1], &ALL_ZONES, &[]];
        for (index, lost_zones) in lost_zones.repeat(2).into_iter().enumerate() {
            scenario.holder.zone_connections.0.iter().for_each(|zone| zone.clear_interceptor());
            lose_zone_requests(&scenario.holder, lost_zones, RECORD_PUT);
            data[index] ^= 1;
            scenario.disk.write(expected.len() as u64, data.clone().into()).await.unwrap();
            expected.extend(&data);
            assert!(try_flush(&scenario.disk).await);
        }
        assert_eq!(scenario.holder.get_metric("dependent_flush_records"), 7.0);
        scenario.holder.process.crash();
        let store = &scenario.cluster.zones.0[corrupt_zone];
        for key in list_commits(&scenario, corrupt_zone) {
            let mut bytes = store.get_object(&key).unwrap().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            store.set_object(&key, Some(bytes.into()));
        }
        let disk = start_forced_wake(&scenario.peer, "disk").await;
        assert!(disk.read(0, expected.len()).await.unwrap() == expected, "corrupt_zone={corrupt_zone}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_are_deleted_after_their_retention_although_every_host_restarts() {
    let mut scenario = start_scenario(LEASE).await;
    flush_to_all_zones(&mut scenario).await;
    [&scenario.holder, &scenario.peer].into_iter().for_each(|host| host.process.crash());
    for round in 0..4 {
        // Two hosts measure the same time, which must count once.
        let hosts = [start_retaining_host(&scenario.cluster).await, start_retaining_host(&scenario.cluster).await];
        if round == 0 {
            start_forced_wake(&hosts[0], "disk").await;
        }
        sleep_seconds(LOG_RETENTION_SECONDS * 32 / 100).await;
        let expected_count = if round < 3 { 30 } else { 0 };
        assert_eq!(ALL_ZONES.map(|zone| list_commits(&scenario, zone).len()), [expected_count; 3], "round={round}");
        hosts.iter().for_each(|host| host.process.crash());
    }
    assert_eq!(scenario.cluster.count_objects(keys::RETENTION_MARKERS_PREFIX), 0);
}

#[tokio::test(start_paused = true)]
async fn copy_deletes_no_lane_that_the_original_has_opened_since() {
    let mut scenario = Scenario::start_configured(|config| {
        (config.log_stores, config.checkpoint_interval) = (Zones::list_addresses(), Duration::from_secs(86_400));
    })
    .await;
    let (store, zones) = (scenario.cluster.store.copy(), scenario.cluster.zones.clone());
    lose_zone_requests(&scenario.holder, &[0], ANY_REQUEST);
    sleep_seconds(20).await;
    scenario.holder.zone_connections.0[0].clear_interceptor();
    sleep_seconds(20).await;
    scenario.write_and_flush([0]).await;
    let commits = list_commits(&scenario, 1);
    let copy = Cluster { store, zones, host_count: 100.into(), ..Cluster::default() };
    let host = start_retaining_host(&copy).await;
    drop(host.engine.wake_disk(&parse_name("other"), WakeMode::Force).await);
    for name in ["disk", "other"] {
        drop(host.engine.accept_checkpoint(&parse_name(name), true).await);
    }
    scenario.holder.process.crash();
    sleep_seconds(LOG_RETENTION_SECONDS * 3 / 2).await;
    assert!(!commits.is_empty() && list_commits(&scenario, 1) == commits);
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    scenario.peer.process.crash();
    sleep_seconds(LOG_RETENTION_SECONDS).await;
    assert_eq!(list_commits(&scenario, 1), [""; 0]);
}
