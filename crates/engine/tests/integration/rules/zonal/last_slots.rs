//! The loss or damage of a lane's last commit, which no heartbeat or later commit of its group lists.

use bytes::Bytes;

use super::*;

async fn start_without_descriptor_writes() -> Scenario {
    let scenario = start_scenario(Duration::from_secs(10)).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    scenario
}

/// Flips a bit in the header of `key`, and returns the intact object.
fn damage_header(scenario: &Scenario, zone: usize, key: &str) -> Bytes {
    let intact = scenario.cluster.zones.0[zone].get_object(key).unwrap();
    let mut damaged = intact.to_vec();
    damaged[20] ^= 1;
    scenario.cluster.zones.0[zone].set_object(key, Some(damaged.into()));
    intact
}

async fn assert_wake_reports(scenario: &Scenario, key: &str) {
    let error = scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.err();
    assert!(matches!(&error, Some(EngineError::Damaged(text)) if text.contains(key)), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn takeover_fails_until_a_damaged_last_header_is_restored() {
    for restored_zone in ALL_ZONES {
        let mut scenario = start_without_descriptor_writes().await;
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        let key = list_commits(&scenario, 0).remove(0);
        let objects = ALL_ZONES.map(|zone| damage_header(&scenario, zone, &key));
        assert_wake_reports(&scenario, &key).await;
        scenario.cluster.zones.0[restored_zone].set_object(&key, Some(objects[restored_zone].clone()));
        assert_recovered(&scenario).await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_waits_for_the_only_intact_copy_of_a_last_header() {
    let mut scenario = start_without_descriptor_writes().await;
    scenario.write_and_flush([0]).await;
    let key = list_commits(&scenario, 0).remove(0);
    (0..2).for_each(|zone| drop(damage_header(&scenario, zone, &key)));
    assert_takeover_needs(&scenario, &[2]).await;
}

#[tokio::test(start_paused = true)]
async fn one_damaged_last_header_needs_no_silent_zone() {
    let mut scenario = start_without_descriptor_writes().await;
    scenario.write_and_flush([0]).await;
    damage_header(&scenario, 0, &list_commits(&scenario, 0)[0]);
    lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
    assert_recovered(&scenario).await;
}

/// Flushes block 0 to the log stores, and block 1 to the main bucket and `late_zones`. Returns the first commit's key.
async fn flush_to_zones_and_main_bucket(scenario: &mut Scenario, late_zones: &[usize]) -> String {
    scenario.write_and_flush([0]).await;
    let key = list_commits(scenario, 0).remove(0);
    assert_eq!(scenario.holder.get_metric("commit_objects"), 0.0);
    let failing_zones = Vec::from_iter(ALL_ZONES.into_iter().filter(|zone| !late_zones.contains(zone)));
    lose_zone_requests(&scenario.holder, &failing_zones, RECORD_PUT);
    scenario.write_and_flush([1]).await;
    scenario.holder.process.crash();
    assert!(scenario.holder.get_metric("commit_objects") > 0.0);
    key
}

#[tokio::test(start_paused = true)]
async fn main_commit_exposes_a_commit_that_all_zones_lost() {
    let mut scenario = start_without_descriptor_writes().await;
    let key = flush_to_zones_and_main_bucket(&mut scenario, &[]).await;
    let zones = &scenario.cluster.zones.0;
    let objects = ALL_ZONES.map(|zone| zones[zone].get_object(&key));
    zones.iter().for_each(|zone| zone.set_object(&key, None));
    assert_wake_reports(&scenario, &key).await;
    zones.iter().zip(objects).for_each(|(zone, object)| zone.set_object(&key, object));
    assert_recovered(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn main_commit_makes_a_takeover_wait_for_the_only_copy() {
    let mut scenario = start_without_descriptor_writes().await;
    let key = flush_to_zones_and_main_bucket(&mut scenario, &[]).await;
    (0..2).for_each(|zone| scenario.cluster.zones.0[zone].set_object(&key, None));
    lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
    let wake = start_forced_wake(&scenario.peer, "disk");
    assert!(timeout(Duration::from_secs(60), wake).await.is_err(), "the takeover did without zone 2");
    assert!(scenario.peer.engine.get_takeover_stall().is_some_and(|cause| cause.contains(&key)));
}

#[tokio::test(start_paused = true)]
async fn main_commit_lists_no_slot_that_a_zone_has_not_confirmed() {
    for late_zones in [&[][..], &[0], &[0, 1]] {
        for silent_zone in ALL_ZONES {
            let mut scenario = start_without_descriptor_writes().await;
            flush_to_zones_and_main_bucket(&mut scenario, late_zones).await;
            lose_zone_requests(&scenario.peer, &[silent_zone], ANY_REQUEST);
            assert_recovered(&scenario).await;
        }
    }
}
