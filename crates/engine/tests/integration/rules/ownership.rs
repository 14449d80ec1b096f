//! A replaced holder answers nothing, and a takeover loses nothing silently, although objects of its log are deleted
//! or its clock stops.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::keys;
use wakedisk_test_support::{ProcessOptions, Zones};

use super::script::*;
use crate::fixture::{BLOCK_BYTES, Cluster, Image, parse_name, sleep_seconds};

/// Deletes the slots of the holder's first log whose keys `is_selected` accepts, and returns them with their bytes.
fn delete_slots(scenario: &Scenario, is_selected: impl Fn(&String) -> bool) -> Vec<(String, bytes::Bytes)> {
    let store = &scenario.cluster.store;
    let keys = list_slot_keys(scenario).into_iter().filter(is_selected);
    let objects = Vec::from_iter(keys.map(|key| (key.clone(), store.get_object(&key).unwrap())));
    assert!(!objects.is_empty());
    objects.iter().for_each(|(key, _)| store.set_object(key, None));
    objects
}

fn list_slot_keys(scenario: &Scenario) -> Vec<String> {
    let keys = scenario.cluster.store.list_keys(scenario.descriptor_key.strip_suffix("descriptor").unwrap());
    keys.into_iter().filter(|key| keys::parse_lane_and_slot(key).is_some()).collect()
}

async fn assert_wake_is_damaged(scenario: &Scenario) {
    let result = scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.map(drop);
    assert!(matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn holder_whose_clock_stopped_acknowledges_no_empty_flush() {
    for log_stores in [Vec::new(), Zones::list_addresses()] {
        let process_options = ProcessOptions { clock_rate: 0.0, ..ProcessOptions::default() };
        let mut cluster = Cluster { process_options, ..Cluster::default() };
        let holder = start_passive_host(&cluster, |config| config.log_stores = log_stores).await;
        cluster.process_options = ProcessOptions::default();
        let (peer, disk) = (start_passive_host(&cluster, |_| {}).await, holder.create_awake_disk("disk").await);
        set_script(&holder, [lose_requests(DESCRIPTOR_PUT)]);
        holder.process.pause();
        start_forced_wake(&peer, "disk").await;
        holder.process.resume();
        assert!(!try_flush(&disk).await);
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_holder_answers_no_read() {
    for lease_duration in [Duration::from_millis(2500), Duration::ZERO] {
        let mut scenario = Scenario::start_configured(|config| config.lease_duration = lease_duration).await;
        scenario.write_and_flush([0]).await;
        assert!(try_read(&scenario.disk).await);
        scenario.holder.cut_off_store();
        start_forced_wake(&scenario.peer, "disk").await;
        assert!(!scenario.disk.try_read(0, &mut [0; 4096]));
        assert!(!try_read(&scenario.disk).await);
        assert!(timeout(Duration::from_secs(10), scenario.disk.get_extents(0, BLOCK_BYTES)).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_continue_while_only_heartbeats_fail_and_after_an_outage() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    set_script(&scenario.holder, [lose_requests(LOG_PUT)]);
    sleep_seconds(10).await;
    assert!(try_read(&scenario.disk).await);
    scenario.holder.cut_off_store();
    let end_outage = async {
        sleep_seconds(20).await;
        assert!(scenario.disk.get_status().stall_reason.unwrap().starts_with("reads wait"));
        scenario.holder.connection.clear_interceptor();
    };
    tokio::join!(scenario.image.assert_equal(&scenario.disk), end_outage);
}

#[tokio::test(start_paused = true)]
async fn commit_that_replaces_a_deleted_seal_acknowledges_no_flush_after_the_lease() {
    let mut scenario = Scenario::start().await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    scenario.holder.process.pause();
    start_forced_wake(&scenario.peer, "disk").await;
    delete_slots(&scenario, |_| true);
    // Only commits reach the store, so nothing else tells the holder about the takeover.
    set_script(&scenario.holder, [lose_requests(|request| !SLOT_PUT(request))]);
    scenario.holder.process.resume();
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn recovers_a_flush_that_replaced_a_deleted_seal_during_the_lease() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    sleep(Duration::from_millis(50)).await;
    let commit_keys = list_slot_keys(&scenario);
    set_script(&scenario.holder, [lose_requests(|request| !SLOT_PUT(request))]);
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep(Duration::from_millis(200)).await;
    delete_slots(&scenario, |key| !commit_keys.contains(key));
    scenario.write_and_flush([1]).await;
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_a_log_without_the_commits_that_a_heartbeat_published() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    sleep_seconds(2).await;
    scenario.holder.process.crash();
    let objects = delete_slots(&scenario, |_| true);
    assert!(!scenario.peer.check_disks().await.problems.is_empty());
    assert_wake_is_damaged(&scenario).await;
    // This abandons the log, whose seals must not take the place of the missing commits.
    scenario.peer.discard_flushes("other").await;
    assert_wake_is_damaged(&scenario).await;
    objects.into_iter().for_each(|(key, bytes)| scenario.cluster.store.set_object(&key, Some(bytes)));
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_a_log_without_a_main_commit_that_a_zonal_one_published() {
    let mut scenario = Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    let zones = scenario.holder.zone_connections.0.clone();
    zones.iter().for_each(|zone| zone.set_interceptor(lose_requests(SLOT_PUT)));
    scenario.write_and_flush([0]).await;
    zones.iter().for_each(|zone| zone.clear_interceptor());
    set_script(&scenario.holder, [lose_requests(LOG_PUT)]);
    Image::default().write_blocks(&scenario.other_disk, [0]).await;
    assert!(try_flush(&scenario.other_disk).await);
    scenario.holder.process.crash();
    delete_slots(&scenario, |_| true);
    assert_wake_is_damaged(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_a_log_without_a_commit_that_a_later_one_published() {
    let mut scenario = Scenario::start_configured(|config| config.flush_hedge_count = 1).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    scenario.write_and_flush([0]).await;
    let first_keys = list_slot_keys(&scenario);
    Image::default().write_blocks(&scenario.other_disk, [0]).await;
    assert!(try_flush(&scenario.other_disk).await);
    scenario.holder.process.crash();
    delete_slots(&scenario, |key| first_keys.contains(key));
    assert_wake_is_damaged(&scenario).await;
}
