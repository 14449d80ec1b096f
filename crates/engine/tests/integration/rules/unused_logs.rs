//! The abandonment of a lost log that may hold no disk, or one whose head is missing.

use std::time::Duration;

use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{LogDescriptor, LogState, decode_object, keys};
use wakedisk_test_support::{MemoryStore, Method, Zones};

use super::script::*;
use crate::fixture::{Host, parse_name, sleep_seconds};

const HEAD_KEY: &str = "heads/disk/00000000";

/// Flushes `disk`. Returns a witness of the holder's log.
async fn start_scenario() -> (Scenario, Host) {
    let mut scenario = Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await;
    let watcher =
        start_passive_host(&scenario.cluster, |config| config.failure_timeout = Duration::from_secs(10)).await;
    sleep_seconds(10).await;
    scenario.write_and_flush([0]).await;
    (scenario, watcher)
}

/// Sleeps `sleeping_disks`, and destroys the holder with two zones. Returns the zones as they were before.
async fn lose_log(scenario: &Scenario, sleeping_disks: &[&str]) -> Zones {
    for name in sleeping_disks {
        scenario.holder.sleep_disk(name).await;
    }
    scenario.holder.process.crash();
    let backup = scenario.cluster.zones.copy();
    (0..2).for_each(|zone| scenario.cluster.zones.erase_zone(zone));
    backup
}

fn restore_zones(scenario: &Scenario, backup: &Zones, zones: std::ops::Range<usize>) {
    for zone in zones {
        let (source, destination) = (&backup.0[zone], &scenario.cluster.zones.0[zone]);
        source.list_keys("").iter().for_each(|key| destination.set_object(key, source.get_object(key)));
    }
}

fn remove_head(scenario: &Scenario) -> Option<bytes::Bytes> {
    let head = scenario.cluster.store.get_object(HEAD_KEY);
    scenario.cluster.store.set_object(HEAD_KEY, None);
    head
}

fn read_state(scenario: &Scenario) -> LogState {
    decode_object::<LogDescriptor>(&scenario.descriptor_key, &scenario.get_descriptor_bytes()).unwrap().state
}

fn list_commits(zone: &MemoryStore) -> Vec<String> {
    let slots = zone.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    slots.filter(|key| zone.get_object(key).unwrap().len() > 256).collect()
}

fn count_commits(scenario: &Scenario) -> usize {
    list_commits(&scenario.cluster.zones.0[2]).len()
}

#[tokio::test(start_paused = true)]
async fn abandons_a_lost_log_without_disks() {
    let (scenario, _watcher) = start_scenario().await;
    lose_log(&scenario, &["disk", "other"]).await;
    assert_eq!(count_commits(&scenario), 1);
    sleep_seconds(60).await;
    let state = read_state(&scenario);
    assert!(matches!(&state, LogState::Recovered(outcome) if outcome.damaged_disks.is_empty()), "{state:?}");
    assert_eq!(count_commits(&scenario), 0);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_lost_log_that_holds_a_disk_and_repeats_no_listing_of_heads() {
    for sleeping_disk in ["disk", "other"] {
        let (scenario, watcher) = start_scenario().await;
        lose_log(&scenario, &[sleeping_disk]).await;
        sleep_seconds(60).await;
        let requests = watcher.record_requests();
        sleep_seconds(200).await;
        assert_eq!((read_state(&scenario), count_commits(&scenario)), (LogState::Sealing, 1));
        assert!(!requests.lock().contains(&(Method::List, "heads/".to_owned())));
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_a_lost_log_with_a_record_of_a_missing_or_outdated_head() {
    for is_outdated in [false, true] {
        let (mut scenario, _watcher) = start_scenario().await;
        scenario.holder.sleep_disk("disk").await;
        let outdated_head = scenario.cluster.store.get_object(HEAD_KEY);
        scenario.disk = scenario.holder.wake_disk("disk").await;
        scenario.write_and_flush([1]).await;
        let backup = lose_log(&scenario, &["other"]).await;
        let head = remove_head(&scenario);
        scenario.cluster.store.set_object(HEAD_KEY, outdated_head.filter(|_| is_outdated));
        sleep_seconds(200).await;
        assert_eq!(read_state(&scenario), LogState::Sealing, "is_outdated={is_outdated}");
        scenario.cluster.store.set_object(HEAD_KEY, head);
        restore_zones(&scenario, &backup, 0..1);
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_a_lost_log_without_a_complete_copy() {
    for is_marker_lost in [false, true] {
        let (scenario, _watcher) = start_scenario().await;
        // Only a heartbeat shows that a store with its marker has lost the commit.
        sleep_seconds(if is_marker_lost { 0 } else { 2 }).await;
        let backup = lose_log(&scenario, &["other"]).await;
        let (head, zone) = (remove_head(&scenario), &scenario.cluster.zones.0[2]);
        let lost_keys = if is_marker_lost { zone.list_keys("") } else { list_commits(zone) };
        lost_keys.iter().for_each(|key| zone.set_object(key, None));
        sleep_seconds(200).await;
        assert_eq!(read_state(&scenario), LogState::Sealing, "is_marker_lost={is_marker_lost}");
        scenario.cluster.store.set_object(HEAD_KEY, head);
        restore_zones(&scenario, &backup, 0..3);
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn head_that_was_missing_during_a_discard_is_damaged() {
    for is_log_restored in [false, true] {
        let (scenario, watcher) = start_scenario().await;
        let backup = lose_log(&scenario, &[]).await;
        let (head, name) = (remove_head(&scenario), parse_name("disk"));
        sleep_seconds(30).await;
        watcher.engine.accept_checkpoint(&parse_name("other"), true).await.unwrap().1.unwrap();
        sleep_seconds(60).await;
        assert_eq!(count_commits(&scenario), 0);
        scenario.cluster.store.set_object(HEAD_KEY, head);
        if is_log_restored {
            restore_zones(&scenario, &backup, 0..2);
        }

        let result = watcher.engine.wake_disk(&name, WakeMode::Force).await.map(drop);
        assert!(matches!(result, Err(EngineError::Damaged(_))), "{result:?}");
        assert_eq!(watcher.check_disks().await.problem_count, 1);
        watcher.engine.accept_checkpoint(&name, true).await.unwrap().1.unwrap();
        watcher.wake_disk("disk").await;
    }
}
