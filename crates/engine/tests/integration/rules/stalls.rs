//! Takeovers that cannot progress, and logs that are lost.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_engine::{EngineError, FlushLoss, TakeoverState, WakeMode};
use wakedisk_format::{CommitHeader, keys};
use wakedisk_test_support::{MemoryStore, Zones};

use super::script::*;
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

fn cut_off_zones(host: &Host, zones: &[usize]) {
    zones.iter().for_each(|zone| host.zone_connections.0[*zone].set_interceptor(lose_requests(ANY_REQUEST)));
}

/// Crashes a holder after a checkpoint and three more flushes of `disk`, which the zones have. Returns the
/// checkpoint's content.
async fn crash_zonal_holder() -> (Scenario, Image) {
    let mut scenario = Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await;
    scenario.write_and_flush([0]).await;
    assert!(scenario.start_checkpoint().await);
    let checkpoint = scenario.image.clone();
    for block in 0..3 {
        scenario.write_and_flush([block]).await;
    }
    scenario.holder.process.crash();
    (scenario, checkpoint)
}

async fn accept_checkpoint(host: &Host, name: &str, is_loss_accepted: bool) -> Result<Option<FlushLoss>, EngineError> {
    let name = parse_name(name);
    let result = timeout(Duration::from_secs(60), host.engine.accept_checkpoint(&name, is_loss_accepted)).await;
    result.expect("the request stalled").map(|(_, loss)| loss)
}

async fn get_takeover_state(host: &Host, name: &str) -> Option<TakeoverState> {
    host.engine.get_disk_and_takeover(&parse_name(name)).await.unwrap().1
}

#[tokio::test(start_paused = true)]
async fn stalled_takeover_shows_its_cause_and_blocks_no_other_host() {
    let (scenario, _) = crash_zonal_holder().await;
    cut_off_zones(&scenario.peer, &[0, 1]);
    let stalled_wake = start_forced_wake(&scenario.peer, "other");
    sleep_seconds(20).await;
    let host = scenario.start_host().await;
    let Some(TakeoverState::Running(Some(claim))) = get_takeover_state(&host, "disk").await else { panic!("no claim") };
    assert!(claim.is_stalled && claim.status.contains("s3://zone-1 does not answer"), "{claim:?}");
    assert_eq!(scenario.peer.engine.get_takeover_stall(), Some(claim.status));

    let disk = timeout(Duration::from_secs(4), start_forced_wake(&host, "disk")).await.unwrap();
    scenario.image.assert_equal(&disk).await;
    stalled_wake.await;
    assert_eq!(scenario.peer.engine.get_takeover_stall(), None);
}

#[tokio::test(start_paused = true)]
async fn accepts_what_the_last_zone_has_of_a_disk() {
    for is_reachable in [false, true] {
        let (scenario, _) = crash_zonal_holder().await;
        let host = &scenario.peer;
        assert!(matches!(accept_checkpoint(host, "disk", true).await, Err(EngineError::HeldElsewhere { .. })));
        [0, 1].into_iter().for_each(|zone| scenario.cluster.zones.erase_zone(zone));
        cut_off_zones(host, if is_reachable { &[] } else { &[0, 1] });
        let wake = timeout(Duration::from_secs(20), host.engine.wake_disk(&parse_name("other"), WakeMode::Force)).await;
        assert!(!wake.is_ok_and(|result| result.is_ok()));

        for is_loss_accepted in [false, false, true] {
            let loss = accept_checkpoint(host, "disk", is_loss_accepted).await.unwrap().unwrap();
            assert!(loss.known_flush_count == 0 && loss.cause.contains("s3://zone-1"), "{loss:?}");
        }
        assert_eq!(accept_checkpoint(host, "disk", true).await, Ok(None));
        scenario.image.assert_equal(&*host.wake_disk("disk").await).await;

        // It has no record in the remaining zone, but may have had one in the others.
        assert_eq!(get_takeover_state(host, "other").await, Some(TakeoverState::Damaged));
        assert_eq!(accept_checkpoint(host, "other", true).await.unwrap().unwrap().known_flush_count, 0);
        host.wake_disk("other").await;
    }
}

#[tokio::test(start_paused = true)]
async fn accepting_a_checkpoint_discards_nothing_that_can_be_recovered() {
    let (scenario, _) = crash_zonal_holder().await;
    cut_off_zones(&scenario.peer, &[0, 1]);
    scenario.begin_sealing().await;
    accept_checkpoint(&scenario.peer, "other", true).await.unwrap().unwrap();
    sleep_seconds(120).await;
    scenario.peer.zone_connections.0[1].clear_interceptor();
    assert_eq!(accept_checkpoint(&scenario.peer, "disk", true).await, Ok(None));
    scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn unrecoverable_logs_do_not_stop_failure_detection() {
    let cluster = Cluster::default();
    for index in 0..24 {
        let log_stores = if index % 2 == 0 { Zones::list_addresses() } else { Vec::new() };
        let host = start_passive_host(&cluster, |config| config.log_stores = log_stores).await;
        host.create_awake_disk(&format!("disk-{index}")).await;
        host.process.crash();
    }
    [0, 1].into_iter().for_each(|zone| cluster.zones.erase_zone(zone));
    let watcher = cluster.start_host().await;
    sleep_seconds(300).await;
    assert_eq!(watcher.get_metric("recoveries"), 12.0);
}

#[tokio::test(start_paused = true)]
async fn recovered_log_gives_up_its_share_of_gc_while_a_zone_is_down() {
    let (scenario, _) = crash_zonal_holder().await;
    cut_off_zones(&scenario.peer, &[1]);
    start_forced_wake(&scenario.peer, "disk").await;
    sleep_seconds(10).await;
    assert_eq!(scenario.cluster.count_objects(keys::LOG_MARKERS_PREFIX), 1);
}

fn list_commits(store: &MemoryStore) -> Vec<String> {
    let is_commit =
        |key: &String| CommitHeader::decode(key, &store.get_object(key).unwrap()).unwrap().0 != CommitHeader::Seal;
    store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some()).filter(is_commit).collect()
}

#[tokio::test(start_paused = true)]
async fn gc_on_any_host_deletes_commits_that_arrive_after_the_clean_up() {
    for (has_log_stores, is_periodic) in [(false, false), (false, true), (true, false), (true, true)] {
        let log_stores = if has_log_stores { Zones::list_addresses() } else { Vec::new() };
        let mut scenario = Scenario::start_configured(|config| config.log_stores = log_stores.clone()).await;
        scenario.write_and_flush([0]).await;
        sleep_seconds(1).await;
        scenario.holder.process.crash();
        let stores = Vec::from_iter(scenario.cluster.zones.0.iter().chain([&scenario.cluster.store]));
        let list_all_commits =
            || {
                Vec::from_iter(stores.iter().flat_map(|store| {
                    list_commits(store).into_iter().map(move |key| (store, store.get_object(&key), key))
                }))
            };
        let commits = list_all_commits();
        start_forced_wake(&scenario.peer, "disk").await;
        sleep_seconds(30).await;
        assert!(!commits.is_empty() && list_all_commits().is_empty());

        // The peer would repeat the clean-up when its watcher finds the log's marker gone.
        scenario.peer.engine.shut_down().await.unwrap();
        scenario.peer.process.crash();
        commits.into_iter().for_each(|(store, bytes, key)| store.set_object(&key, bytes));
        let host = start_passive_host(&scenario.cluster, |config| {
            (config.log_stores, config.gc.is_enabled) = (log_stores, is_periodic);
            config.gc.audit_interval = Duration::from_secs(100);
        });
        let host = host.await;
        assert!(!list_all_commits().is_empty());
        if is_periodic {
            sleep_seconds(130).await;
        } else {
            assert_eq!(host.engine.sweep_logs().await, 0);
        }
        assert!(list_all_commits().is_empty(), "has_log_stores={has_log_stores} is_periodic={is_periodic}");
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_in_a_copy_retains_the_records() {
    let (scenario, _) = crash_zonal_holder().await;
    scenario.peer.process.crash();
    let (store, zones) = (scenario.cluster.store.copy(), scenario.cluster.zones.clone());
    let copy_host = Cluster { store, zones, host_count: 100.into(), ..Cluster::default() };
    let copy_host = copy_host.start_configured_host(|config| config.gc = Default::default()).await;
    start_forced_wake(&copy_host, "disk").await;
    // The wake can return before the log is `Recovered`.
    sleep_seconds(1).await;
    assert_eq!(copy_host.engine.sweep_logs().await, 1);
    scenario.image.assert_equal(&*start_forced_wake(&scenario.start_host().await, "disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_does_not_clean_up_a_log_that_is_active_or_holds_a_damaged_disk() {
    let (scenario, _) = crash_zonal_holder().await;
    let (host, zone) = (&scenario.peer, &scenario.cluster.zones.0[2]);
    let commits = list_commits(zone);
    assert!(!commits.is_empty());
    for is_damaged in [false, true] {
        if is_damaged {
            [0, 1].into_iter().for_each(|zone| scenario.cluster.zones.erase_zone(zone));
            scenario.begin_sealing().await;
            accept_checkpoint(host, "other", true).await.unwrap().unwrap();
            assert_eq!(get_takeover_state(host, "disk").await, Some(TakeoverState::Damaged));
        }
        assert_eq!(host.engine.sweep_logs().await, 0);
        sleep_seconds(1).await;
        assert_eq!(list_commits(zone), commits, "is_damaged={is_damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_and_purge_behind_a_lost_descriptor_need_a_discard_and_keep_the_flushes_of_other_disks() {
    for (is_purge, replacement) in [(false, Some("damaged".into())), (true, None)] {
        let (mut scenario, name) = (Scenario::start().await, parse_name("discarded"));
        let snapshot_image = scenario.holder.create_filled_disk("discarded", 1).await;
        scenario.holder.create_snapshot("discarded", "v1").await;
        let disk = scenario.holder.wake_disk("discarded").await;
        Image::default().write_blocks(&disk, [0]).await;
        wakedisk_block::BlockDevice::flush(&*disk).await.unwrap();
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        sleep_seconds(1).await;
        let (store, host) = (&scenario.cluster.store, &scenario.peer);
        let descriptor = store.get_object(&scenario.descriptor_key);
        store.set_object(&scenario.descriptor_key, replacement);
        let result = host.engine.purge_disk(&name, None).await.map(drop);
        assert!(matches!(&result, Err(EngineError::Damaged(text)) if text.contains("accept-checkpoint")), "{result:?}");
        host.discard_flushes("discarded").await;
        if is_purge {
            host.engine.purge_disk(&name, None).await.unwrap();
        } else {
            host.engine.restore_snapshot(&name, &parse_name("v1")).await.unwrap();
            snapshot_image.assert_equal(&*host.wake_disk("discarded").await).await;
        }
        sleep_seconds(60).await;
        host.engine.sweep_logs().await;
        let result = host.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await;
        assert!(matches!(result, Err(EngineError::Damaged(_))));
        store.set_object(&scenario.descriptor_key, descriptor);
        scenario.image.assert_equal(&*start_forced_wake(host, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn records_behind_a_lost_descriptor_are_deleted_with_the_last_disk() {
    let configure = |config: &mut wakedisk_engine::EngineConfig| config.log_stores = Zones::list_addresses();
    let mut scenario = Scenario::start_configured(configure).await;
    let host = scenario.cluster.start_configured_host(configure).await;
    sleep_seconds(5).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let zones = &scenario.cluster.zones.0;
    let list_all_commits = || Vec::from_iter(zones.iter().flat_map(list_commits));
    let commits = list_all_commits();
    assert!(!commits.is_empty());
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    host.discard_flushes("other").await;
    for (name, expected) in [("other", commits), ("disk", Vec::new())] {
        host.engine.purge_disk(&parse_name(name), None).await.unwrap();
        sleep_seconds(30).await;
        assert_eq!(list_all_commits(), expected, "name={name}");
    }
}
