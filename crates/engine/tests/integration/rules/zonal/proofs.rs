//! Log stores that lose single objects, return with old content, or answer at each other's addresses.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Engine, EngineConfig, LogStoreAddress};
use wakedisk_format::LogState;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError};
use wakedisk_test_support::{Connection, Process, Zones};

use super::*;

fn swap_zones(scenario: &Scenario, left: usize, right: usize) {
    scenario.cluster.zones.0[left].exchange_objects(&scenario.cluster.zones.0[right]);
}

/// Moves the slot `key`, as if the address of `zone` had reached the bucket of `other_zone`.
fn misroute_slot(scenario: &Scenario, key: &str, zone: usize, other_zone: usize) {
    let zones = &scenario.cluster.zones.0;
    zones[other_zone].set_object(key, zones[zone].get_object(key));
    zones[zone].set_object(key, None);
}

#[tokio::test(start_paused = true)]
async fn takeover_reads_a_slow_zone() {
    for is_mirrored in [false, true] {
        for latency in [300, 3000] {
            let mut scenario = start_without_heartbeats().await;
            flush_and_crash(&mut scenario, is_mirrored).await;
            delete_slots(&scenario, 0);
            scenario.peer.zone_connections.0[1].set_latency(latency..latency + 1);
            assert_recovered(&scenario).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_without_a_zone_that_answers_only_reads() {
    for is_mirrored in [false, true] {
        let mut scenario = start_scenario(LEASE).await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        lose_zone_requests(&scenario.peer, &[1], LOG_PUT);
        assert_recovered(&scenario).await;
    }
}

#[tokio::test(start_paused = true)]
async fn heartbeat_exposes_a_zone_that_lost_its_last_slots() {
    for is_mirrored in [false, true] {
        for is_restored in [false, true] {
            let mut scenario = start_scenario(LEASE).await;
            flush_to_all_zones(&mut scenario).await;
            scenario.write_and_flush([30]).await;
            sleep(Duration::from_millis(1100)).await;
            let [commits, _] = crash_holder(&scenario, is_mirrored).await;
            if is_restored {
                scenario.cluster.zones.0[0].set_object(&commits[30], None);
            } else {
                delete_slots(&scenario, 0);
            }
            let problems = scenario.peer.check_disks().await.problems;
            assert!(
                !problems.is_empty() && problems.iter().all(|problem| problem.contains("s3://zone-0")),
                "{problems:?}"
            );
            assert_takeover_needs(&scenario, &[1]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn later_commit_exposes_a_zone_that_lost_the_last_slot_of_a_lane() {
    for is_mirrored in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        // The first lane has the 1st, 13th and 25th of the 30 commits.
        scenario.cluster.zones.0[0].set_object(&list_commits(&scenario, 0)[2], None);
        assert_takeover_needs(&scenario, &[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_that_lacked_a_slot_does_not_count_for_a_later_recoverer() {
    for is_mirrored in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        scenario.cluster.zones.0[0].set_object(&list_commits(&scenario, 0)[0], None);
        let recoverer = scenario.start_host().await;
        lose_zone_requests(&recoverer, &[1], ANY_REQUEST);
        drop(start_forced_wake(&recoverer, "disk"));
        sleep_seconds(3).await;
        recoverer.process.crash();
        delete_slots(&scenario, 0);
        assert_takeover_needs(&scenario, &[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_that_lost_only_its_seals_does_not_acknowledge_a_fenced_flush() {
    for lease_duration in [LEASE, NO_LEASE] {
        let mut scenario = start_scenario(lease_duration).await;
        set_script(&scenario.holder, [lose_requests(LOG_PUT), lose_requests(HEAD_PUT)]);
        lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
        start_forced_wake(&scenario.peer, "disk").await;
        (0..2).for_each(|zone| delete_slots(&scenario, zone));
        scenario.write_blocks([0]).await;
        assert!(!try_flush(&scenario.disk).await, "lease_duration={lease_duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_a_flush_that_replaced_a_deleted_seal() {
    for is_deleted_again in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        lose_zone_requests(&scenario.peer, &[2], ANY_REQUEST);
        let wake = start_forced_wake(&scenario.peer, "disk");
        sleep_seconds(7).await;
        (0..2).for_each(|zone| delete_slots(&scenario, zone));
        scenario.write_and_flush([0]).await;
        if is_deleted_again {
            (0..2).for_each(|zone| delete_slots(&scenario, zone));
        }
        sleep_seconds(60).await;
        scenario.peer.zone_connections.0[2].clear_interceptor();
        scenario.image.assert_equal(&*wake.await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_from_zones_that_return_at_swapped_addresses() {
    for is_mirrored in [false, true] {
        for (left, right) in [(0, 1), (0, 2)] {
            let mut scenario = start_scenario(LEASE).await;
            flush_and_crash(&mut scenario, is_mirrored).await;
            swap_zones(&scenario, left, right);
            let problems = scenario.peer.check_disks().await.problems;
            assert!(problems.iter().any(|problem| problem.contains("expected that of log store 0")), "{problems:?}");
            assert_recovered(&scenario).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_flushes_that_went_to_swapped_zones() {
    for index in [10, 29] {
        let mut scenario = start_without_heartbeats().await;
        let commits = flush_and_crash(&mut scenario, false).await;
        (0..2).for_each(|zone| misroute_slot(&scenario, &commits[zone][index], zone, 1 - zone));
        assert_recovered(&scenario).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_addresses_of_one_zone_count_once() {
    for is_mirrored in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        scenario.cluster.zones.0[0].exchange_objects(&scenario.cluster.zones.0[2].copy());
        assert_takeover_needs(&scenario, &[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn host_stops_using_an_address_that_reaches_another_zone() {
    let scenario = start_scenario(LEASE).await;
    lose_zone_requests(&scenario.holder, &[0], MARKER_PUT);
    scenario.cluster.zones.0[0].exchange_objects(&scenario.cluster.zones.0[2].copy());
    sleep_seconds(5).await;
    assert_eq!(scenario.holder.get_metric("log_store_usable"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn slots_that_vanish_during_a_takeover_damage_no_disk() {
    for is_mirrored in [false, true] {
        for is_erased in [false, true] {
            let (mut scenario, head_read) = (start_scenario(NO_LEASE).await, Gate::default());
            flush_and_crash(&mut scenario, is_mirrored).await;
            // Each record then has one copy that the first attempt knows of.
            lose_zone_requests(&scenario.peer, &[1], ANY_REQUEST);
            let is_head_read: Matcher =
                |request| request.method == Method::Get && request.key.starts_with("heads/disk/");
            set_script(&scenario.peer, [hold_after(is_head_read, 0, &head_read)]);
            let wake = start_forced_wake(&scenario.peer, "other");
            head_read.wait_until_reached().await;
            // The quorum is verified by now, and the replay fails before its next check.
            sleep(Duration::from_millis(100)).await;
            if is_erased {
                scenario.cluster.zones.erase_zone(0);
            } else {
                list_commits(&scenario, 0).iter().for_each(|key| scenario.cluster.zones.0[0].set_object(key, None));
            }
            scenario.peer.zone_connections.0[1].clear_interceptor();
            head_read.open();
            wake.await;
            let descriptor: LogDescriptor =
                decode_object(&scenario.descriptor_key, &scenario.get_descriptor_bytes()).unwrap();
            assert!(
                matches!(&descriptor.state, LogState::Recovered(outcome) if outcome.damaged_disks.is_empty()),
                "{descriptor:?}"
            );
            scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_a_failed_zone_before_and_after_it_leaves_the_group() {
    for (is_erased, is_holder_running) in [(false, false), (false, true), (true, false)] {
        let mut scenario = start_scenario(LEASE).await;
        scenario.write_and_flush([0]).await;
        if is_erased {
            scenario.cluster.zones.erase_zone(1);
        } else {
            [&scenario.holder, &scenario.peer].into_iter().for_each(|host| lose_zone_requests(host, &[1], ANY_REQUEST));
        }
        if !is_holder_running {
            scenario.holder.process.crash();
        }
        for _ in 0..2 {
            let problems = scenario.peer.check_disks().await.problems;
            assert!(matches!(&problems[..], [problem] if problem.contains("s3://zone-1")), "{problems:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn counts_every_flush_that_goes_to_the_main_bucket() {
    let mut scenario = start_scenario(LEASE).await;
    lose_zone_requests(&scenario.holder, &[0, 1], ANY_REQUEST);
    for block in 0..10 {
        scenario.write_and_flush([block]).await;
        sleep_seconds(2).await;
    }
    assert_eq!(scenario.holder.get_metric("log_store_fallback_records"), 10.0);
}

#[tokio::test(start_paused = true)]
async fn takeover_that_was_cut_off_from_all_zones_waits_for_the_last() {
    for is_mirrored in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        flush_and_crash(&mut scenario, is_mirrored).await;
        delete_slots(&scenario, 0);
        let gates = ALL_ZONES.map(|_| Gate::default());
        for (connection, gate) in scenario.peer.zone_connections.0.iter().zip(&gates) {
            connection.set_interceptor(hold_after(ANY_REQUEST, 0, gate));
        }
        let wake = start_forced_wake(&scenario.peer, "disk");
        sleep_seconds(30).await;
        [0, 2].into_iter().for_each(|zone| gates[zone].open());
        sleep_seconds(2).await;
        gates[1].open();
        scenario.image.assert_equal(&*wake.await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_flushes_that_went_to_a_bucket_without_a_marker() {
    let mut scenario = start_without_heartbeats().await;
    let commits = flush_and_crash(&mut scenario, false).await;
    scenario.cluster.zones.erase_zone(2);
    (0..2).for_each(|zone| misroute_slot(&scenario, &commits[zone][zone], zone, 2));
    // Zones 0 and 1 each lack a slot. All three are members, so two must count.
    assert_recovered(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn swapped_zones_do_not_acknowledge_a_flush_after_an_early_release() {
    let mut scenario = start_without_heartbeats().await;
    flush_to_all_zones(&mut scenario).await;
    lose_zone_requests(&scenario.holder, &[0, 1], |request| request.method == Method::Get);
    timeout(Duration::from_secs(2), start_forced_wake(&scenario.peer, "disk"))
        .await
        .expect("the wake waited for the lease");
    let seal_keys = scenario.cluster.zones.0.each_ref().map(|zone| zone.list_keys("logs/"));
    assert!(seal_keys.iter().all(|other| *other == seal_keys[0]), "the zones have different seals");
    let commit_keys = list_commits(&scenario, 0);
    assert_eq!(commit_keys.len(), 30);
    for commit_key in &commit_keys {
        let (log_id, (lane, slot)) =
            (commit_key.split('/').nth(1).unwrap(), keys::parse_lane_and_slot(commit_key).unwrap());
        let key = keys::format_slot_key(log_id.parse().unwrap(), lane, slot + 1);
        let seal = encode_object(&key, &CommitHeader::Seal);
        let is_sealed = scenario.cluster.zones.0.iter().all(|zone| zone.get_object(&key) == Some(seal.clone()));
        assert!(is_sealed || commit_keys.contains(&key), "a zone has no seal at key={key}");
    }
    swap_zones(&scenario, 0, 1);
    scenario.write_blocks([30]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn host_refuses_two_addresses_of_a_zone_that_is_too_slow_for_the_probe() {
    let cluster = crate::fixture::Cluster::default();
    let (zone_connections, mut log_stores) = (cluster.zones.connect(0), Zones::list_addresses());
    zone_connections.0[0].set_latency(300..301);
    log_stores[1] = LogStoreAddress { endpoint: "http://alias".to_owned(), ..log_stores[0].clone() };
    let dependencies = Dependencies {
        key_store: None,
        log_store_connector: Some(zone_connections.create_connector()),
        log_server_connector: None,
        backend: cluster.store.connect(0),
        cache: Arc::new(Cache::with_storage(Arc::<MemoryStorage>::default(), 0)),
        environment: Arc::new(Process::new(0)),
        peers: cluster.registry.clone(),
    };
    let error =
        Engine::start(EngineConfig { log_stores, ..EngineConfig::default() }, dependencies).await.err().unwrap();
    assert!(error.to_string().contains("are one bucket"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn addresses_that_reach_other_buckets_between_two_reads_of_their_markers_damage_no_log() {
    let (mut scenario, listings, marker_reads) = (start_scenario(LEASE).await, Gate::default(), Gate::default());
    flush_to_all_zones(&mut scenario).await;
    // A heartbeat publishes the ends of the lanes.
    sleep_seconds(2).await;
    scenario.holder.process.crash();
    let other_buckets = Zones::default();
    let swap_first_zones =
        || (0..2).for_each(|zone| scenario.cluster.zones.0[zone].exchange_objects(&other_buckets.0[zone]));
    let hold_requests = |matcher: Matcher, gate: &Gate| {
        for connection in &scenario.peer.zone_connections.0[..2] {
            let gate = gate.clone();
            connection.set_interceptor(move |request| matcher(request).then(|| gate.hold_request()));
        }
    };
    hold_requests(|request| request.method == Method::List, &listings);
    let wake = start_forced_wake(&scenario.peer, "disk");
    listings.wait_until_reached().await;
    sleep(Duration::from_millis(100)).await;
    swap_first_zones();
    hold_requests(|request| request.key.contains("group-"), &marker_reads);
    listings.open();
    marker_reads.wait_until_reached().await;
    sleep(Duration::from_millis(100)).await;
    swap_first_zones();
    marker_reads.open();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn recovers_the_last_copy_of_a_record_from_a_zone_that_does_not_count() {
    for has_marker in [false, true] {
        let mut scenario = start_without_heartbeats().await;
        let commits = flush_and_crash(&mut scenario, false).await;
        let zones = &scenario.cluster.zones.0;
        zones[1].set_object(&commits[1][29], None);
        let marker_key = zones[0].list_keys("logs/").into_iter().find(|key| key.contains("group-")).unwrap();
        zones[0].set_object(&if has_marker { list_commits(&scenario, 0).remove(0) } else { marker_key }, None);
        assert_recovered(&scenario).await;
    }
}

/// Accepts a swap whatever its `If-Match`.
struct ConditionRemover(Arc<Connection>);

#[async_trait]
impl Backend for ConditionRemover {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        self.0.get(key, range).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        self.0.put(key, body, if condition == PutCondition::Absent { condition } else { PutCondition::None }).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.0.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn host_refuses_a_slow_zone_that_ignores_conditions() {
    let cluster = crate::fixture::Cluster::default();
    let connections = cluster.zones.connect(0).0;
    connections[0].set_latency(300..301);
    let connect = move |address: &LogStoreAddress| {
        let index = Zones::list_addresses().iter().position(|other| other == address).unwrap();
        let connection = connections[index].clone();
        Ok(if index == 0 { Arc::new(ConditionRemover(connection)) as Arc<dyn Backend> } else { connection })
    };
    let dependencies = Dependencies {
        key_store: None,
        log_store_connector: Some(Arc::new(connect)),
        log_server_connector: None,
        backend: cluster.store.connect(0),
        cache: Arc::new(Cache::with_storage(Arc::<MemoryStorage>::default(), 0)),
        environment: Arc::new(Process::new(0)),
        peers: cluster.registry.clone(),
    };
    let config = EngineConfig { log_stores: Zones::list_addresses(), ..EngineConfig::default() };
    let error = Engine::start(config, dependencies).await.err().expect("the host started");
    assert!(error.to_string().contains("ignores If-Match"), "{error}");
}
