//! Only a request abandons a log, and a log that does not answer is not damaged.

use std::time::Duration;

use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::{CommitHeader, LogDescriptor, LogState, decode_object, encode_object, keys};
use wakedisk_test_support::{MemoryStore, Method, Zones};

use super::script::*;
use crate::fixture::{Host, parse_name, sleep_seconds};

const HEAD_KEY: &str = "heads/disk/00000000";

/// Flushes `disk`. Returns a watcher of the holder's log.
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
async fn head_that_was_missing_during_a_discard_is_damaged() {
    for is_log_restored in [false, true] {
        let (scenario, watcher) = start_scenario().await;
        let backup = lose_log(&scenario, &[]).await;
        let (head, name) = (remove_head(&scenario), parse_name("disk"));
        // With its entry, the head is known to be lost, and keeps its records.
        let [entry_key] = scenario.cluster.store.list_keys("live/disk/").try_into().unwrap();
        let entry = scenario.cluster.store.get_object(&entry_key);
        scenario.cluster.remove_index_entries("disk");
        sleep_seconds(30).await;
        watcher.engine.accept_checkpoint(&parse_name("other"), true).await.unwrap().1.unwrap();
        sleep_seconds(60).await;
        assert_eq!(count_commits(&scenario), 0);
        scenario.cluster.store.set_object(&entry_key, entry);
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

#[tokio::test(start_paused = true)]
async fn abandonment_reads_only_the_hosts_disks_and_deletes_nothing_for_a_missing_entry() {
    let (scenario, watcher) = start_scenario().await;
    watcher.create_filled_disk("unrelated", 1).await;
    lose_log(&scenario, &[]).await;
    scenario.cluster.store.set_object(&scenario.cluster.store.list_keys("held/host-host-0/disk/")[0], None);
    sleep_seconds(30).await;
    let unrelated_read = watcher.hold_requests(Method::Get, "heads/unrelated/");
    watcher.engine.accept_checkpoint(&parse_name("other"), true).await.unwrap().1.unwrap();
    unrelated_read.open();
    sleep_seconds(120).await;
    watcher.engine.sweep_logs().await;
    assert!(count_commits(&scenario) > 0);
}

#[tokio::test(start_paused = true)]
async fn lost_log_is_abandoned_only_on_request() {
    for (sleeping_disks, expected_disks) in [(&["disk", "other"][..], &[][..]), (&["other"], &["disk"])] {
        let (scenario, watcher) = start_scenario().await;
        let result = watcher.engine.abandon_logs("host-0").await;
        assert!(matches!(result, Err(EngineError::NotFound(_))), "{result:?}");
        let backup = lose_log(&scenario, sleeping_disks).await;
        scenario.cluster.zones.erase_zone(2);
        sleep_seconds(200).await;
        assert_eq!(read_state(&scenario), LogState::Sealing);
        let held_disks = watcher.engine.abandon_logs("host-0").await.unwrap();
        assert_eq!(Vec::from_iter(held_disks.iter().map(|name| name.as_str())), expected_disks);
        assert!(matches!(read_state(&scenario), LogState::Recovered(_)));
        restore_zones(&scenario, &backup, 0..3);
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_whose_head_was_missing_wakes_once_it_and_its_log_return() {
    for (name, sleeping_disk) in [("disk", "other"), ("other", "disk")] {
        let (scenario, watcher) = start_scenario().await;
        let (backup, store) = (lose_log(&scenario, &[sleeping_disk]).await, &scenario.cluster.store);
        let key = format!("heads/{name}/00000000");
        let head = store.get_object(&key);
        store.set_object(&key, None);
        sleep_seconds(200).await;
        store.set_object(&key, head);
        restore_zones(&scenario, &backup, 0..2);
        start_forced_wake(&watcher, name).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn silent_log_stores_are_no_damage_even_after_another_disk_has_abandoned_their_log() {
    let (scenario, watcher) = start_scenario().await;
    let (engine, silent_zones) = (&watcher.engine, &watcher.zone_connections.0[..2]);
    silent_zones.iter().for_each(|zone| zone.set_interceptor(lose_requests(ANY_REQUEST)));
    scenario.holder.process.crash();
    sleep_seconds(30).await;
    let result = engine.purge_disk(&parse_name("other"), None).await.map(drop);
    assert!(
        matches!(&result, Err(EngineError::LogUnavailable(text)) if text.contains("accept-checkpoint")),
        "{result:?}"
    );
    assert_eq!(read_state(&scenario), LogState::Sealing);
    let loss = engine.accept_checkpoint(&parse_name("other"), true).await.unwrap().1.unwrap();
    assert_eq!(loss.other_disks, [parse_name("disk")]);
    let result = engine.wake_disk(&parse_name("disk"), WakeMode::Normal).await.map(drop);
    assert!(matches!(result, Err(EngineError::LogUnavailable(_))), "{result:?}");
    silent_zones.iter().for_each(|zone| zone.clear_interceptor());
    scenario.image.assert_equal(&*watcher.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_expects_below_a_seal_only_the_commits_that_a_takeover_expects() {
    for (seal_slot, expected_count) in [(1, 0), (2, 1)] {
        let scenario = Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await;
        sleep_seconds(5).await;
        scenario.holder.process.crash();
        sleep_seconds(1).await;
        let descriptor: LogDescriptor =
            decode_object(&scenario.descriptor_key, &scenario.get_descriptor_bytes()).unwrap();
        let lane = descriptor.list_lane_groups()[0].iter_lanes().last().unwrap();
        let log_id = scenario.descriptor_key.split('/').nth(1).unwrap().parse().unwrap();
        // A misrouted seal follows a slot that this store has refused.
        let key = keys::format_slot_key(log_id, lane.number, lane.slots.end + seal_slot);
        scenario.cluster.zones.0[2].set_object(&key, Some(encode_object(&key, &CommitHeader::Seal)));
        let report = scenario.peer.check_disks().await;
        assert_eq!(report.problem_count, expected_count, "seal_slot={seal_slot}: {:?}", report.problems);
    }
}
