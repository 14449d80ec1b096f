//! The takeover of a lost log that may hold no disk.

use std::time::Duration;

use wakedisk_format::{LogDescriptor, LogState, decode_object, keys};
use wakedisk_sim::{Method, Zones};

use super::script::*;
use crate::fixture::{Host, sleep_seconds};

/// Flushes `disk`, sleeps `sleeping_disks`, and destroys the holder with two zones. Returns a witness of its log.
async fn lose_log(sleeping_disks: &[&str]) -> (Scenario, Host) {
    let mut scenario = Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await;
    let watcher =
        start_passive_host(&scenario.cluster, |config| config.failure_timeout = Duration::from_secs(10)).await;
    sleep_seconds(10).await;
    scenario.write_and_flush([0]).await;
    for name in sleeping_disks {
        scenario.holder.sleep_disk(name).await;
    }
    scenario.holder.process.crash();
    (0..2).for_each(|zone| scenario.cluster.zones.erase_zone(zone));
    (scenario, watcher)
}

fn read_state(scenario: &Scenario) -> LogState {
    decode_object::<LogDescriptor>(&scenario.descriptor_key, &scenario.get_descriptor_bytes()).unwrap().state
}

fn count_commits(scenario: &Scenario) -> usize {
    let zone = &scenario.cluster.zones.0[2];
    let slots = zone.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    slots.filter(|key| zone.get_object(key).unwrap().len() > 256).count()
}

#[tokio::test(start_paused = true)]
async fn abandons_a_lost_log_without_disks() {
    let (scenario, _watcher) = lose_log(&["disk", "other"]).await;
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
        let (scenario, watcher) = lose_log(&[sleeping_disk]).await;
        sleep_seconds(60).await;
        let requests = watcher.record_requests();
        sleep_seconds(200).await;
        assert_eq!((read_state(&scenario), count_commits(&scenario)), (LogState::Sealing, 1));
        assert!(!requests.lock().contains(&(Method::List, "heads/".to_owned())));
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_a_lost_log_with_a_record_of_a_missing_head() {
    let (scenario, _watcher) = lose_log(&["other"]).await;
    let store = &scenario.cluster.store;
    store.list_keys("heads/disk/").iter().for_each(|key| store.set_object(key, None));
    sleep_seconds(200).await;
    assert_eq!((read_state(&scenario), count_commits(&scenario)), (LogState::Sealing, 1));
}
