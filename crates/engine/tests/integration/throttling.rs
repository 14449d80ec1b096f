//! Loaded hosts on a store that throttles, or leaves requests unanswered. All times are simulated.

use std::time::Duration;

use futures::future::join_all;
use tokio::runtime::RngSeed;
use wakedisk_block::BlockDevice;
use wakedisk_engine::GcOptions;
use wakedisk_format::{PackId, PackPosition, keys};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, FaultRates, Method};

use crate::fixture::{Cluster, Image, parse_name, sleep_seconds};
use crate::loaded_fleet::{Activity, Conditions, LoadedFleet};

/// A host's share of one partition's 3,500 writes/s in a fleet of 30.
const WRITE_RATE_PER_HOST: f64 = 117.0;

async fn start_loaded_host(conditions: Conditions) -> LoadedFleet {
    let mut fleet = LoadedFleet::new();
    fleet.add_loaded_host().await;
    fleet.set_conditions(conditions);
    fleet
}

#[tokio::test(start_paused = true)]
async fn throttled_hosts_share_the_limit_and_delete_as_fast_as_they_create() {
    let conditions = Conditions { write_rate: Some(2.0 * WRITE_RATE_PER_HOST), ..Conditions::default() };
    let mut fleet = start_loaded_host(conditions).await;
    // The first host has the whole limit before the second one starts.
    sleep_seconds(20).await;
    fleet.add_loaded_host().await;
    sleep_seconds(80).await;
    let (object_count, activities) = (fleet.cluster.count_objects(""), fleet.measure_activity(100).await);
    for activity in &activities {
        let (p99, deleted_key_count) = (activity.get_latency_milliseconds(0.99), activity.deleted_key_count);
        let write_count = activity.put_count + deleted_key_count - activity.throttled_count;
        let share = write_count as f64 / (100.0 * WRITE_RATE_PER_HOST);
        assert!(p99 <= 400 && (0.7..1.3).contains(&share), "p99={p99} share={share}");
    }
    // The hosts created about 11,000 objects meanwhile.
    let growth = fleet.cluster.count_objects("").saturating_sub(object_count);
    assert!(growth < 1000, "growth={growth}");
}

#[tokio::test(start_paused = true)]
async fn log_reaches_a_plateau_while_each_deletion_takes_seconds() {
    let fleet = start_loaded_host(Conditions { throttled_fraction: 0.5, ..Conditions::default() }).await;
    let mut object_counts = Vec::new();
    for _ in 0..8 {
        sleep_seconds(60).await;
        object_counts.push(fleet.cluster.count_objects("logs/"));
    }
    let [early_sum, late_sum] = [&object_counts[2..5], &object_counts[5..]].map(|part| part.iter().sum::<usize>());
    assert!(late_sum < early_sum * 5 / 4, "object_counts={object_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn garbage_of_sleeping_disks_shrinks_while_the_store_throttles() {
    let fleet = start_loaded_host(Conditions::default()).await;
    let (cluster, host) = (&fleet.cluster, &fleet.hosts[0]);
    // A pass examines these disks first, which have no garbage.
    let names: Vec<String> = (0..500).map(|index| format!("clean-{index}")).collect();
    join_all(names.iter().map(|name| host.create_filled_disk(name, 1))).await;
    host.create_filled_disk("sleeping", 1).await;
    sleep_seconds(30).await;
    fleet.set_conditions(Conditions { write_rate: Some(WRITE_RATE_PER_HOST), ..Conditions::default() });
    let disk_id = host.engine.get_disk_info(&parse_name("sleeping")).await.unwrap().id.parse().unwrap();
    let format_key =
        |sequence| keys::format_pack_key(PackId { disk_id, position: PackPosition { epoch: 0, sequence } });
    let count_dead = || (0..5000).filter(|sequence| cluster.store.get_object(&format_key(*sequence)).is_some()).count();
    sleep_seconds(60).await;
    (0..5000).for_each(|sequence| cluster.store.set_object(&format_key(sequence), Some("dead".into())));
    let _collection = tokio::spawn(host.run_collection(GcOptions::default()));
    sleep_seconds(60).await;
    let (dead_count, slot_count) = (count_dead(), cluster.count_objects("logs/"));
    let p99 = fleet.measure_activity(100).await[0].get_latency_milliseconds(0.99);
    let (deleted_count, slot_growth) =
        (dead_count - count_dead(), cluster.count_objects("logs/").saturating_sub(slot_count));
    assert!(
        deleted_count >= 600 && slot_growth < 400 && p99 <= 400,
        "deleted_count={deleted_count} slot_growth={slot_growth} p99={p99}"
    );
}

/// Also seeds tokio's generator, which orders the receivers of a `watch` and so changes a p99 by several percent.
fn run_with_seed<T>(seed: u64, test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().unwrap().block_on(test)
}

#[test]
fn half_of_the_put_budget_at_most_doubles_the_p99() {
    for seed in 0..3 {
        run_with_seed(seed, async {
            let fleet = start_loaded_host(Conditions { write_rate: Some(57.0), ..Conditions::default() }).await;
            sleep_seconds(100).await;
            let p99 = fleet.measure_activity(200).await[0].get_latency_milliseconds(0.99);
            // The host created about 7,000 objects.
            let slot_count = fleet.cluster.count_objects("logs/");
            assert!(p99 <= 2 * 190 && slot_count < 600, "seed={seed} p99={p99} slot_count={slot_count}");
        });
    }
}

/// Returns the p99 of flushes in milliseconds while a backlog of deletions drains.
async fn drain_backlog_of_brief_throttling(seed_offset: u64) -> u128 {
    let conditions = Conditions { write_rate: Some(300.0), ..Conditions::default() };
    let mut fleet = LoadedFleet::new();
    fleet.seed += seed_offset;
    fleet.add_loaded_host().await;
    fleet.set_conditions(conditions);
    sleep_seconds(20).await;
    fleet.set_conditions(Conditions { are_deletes_throttled: true, ..conditions });
    sleep_seconds(20).await;
    fleet.set_conditions(conditions);
    sleep_seconds(10).await;
    let p99 = fleet.measure_activity(40).await[0].get_latency_milliseconds(0.99);
    // Without throttling, the log has up to 2,100 slots.
    let slot_count = fleet.cluster.count_objects("logs/");
    assert!(slot_count < 2300, "seed_offset={seed_offset} slot_count={slot_count}");
    p99
}

/// The p99 of a single seed varies by a quarter, so the bound is on the mean of five.
#[test]
fn backlog_of_brief_throttling_drains_without_delaying_flushes() {
    let run_seed = |seed_offset| run_with_seed(seed_offset, drain_backlog_of_brief_throttling(seed_offset));
    let p99s = [0, 1, 2, 3, 4].map(run_seed);
    assert!(p99s.iter().sum::<u128>() / 5 <= 230, "p99s={p99s:?}");
}

#[tokio::test(start_paused = true)]
async fn burst_of_wakes_leaves_most_requests_accepted() {
    let mut fleet = start_loaded_host(Conditions::default()).await;
    fleet.add_loaded_host().await;
    let disks = Vec::from_iter((0..600).map(|index| (&fleet.hosts[index % 2], format!("sleeping-{index}"))));
    join_all(disks.iter().map(|(host, name)| host.create_filled_disk(name, 1))).await;
    fleet.set_conditions(Conditions { write_rate: Some(2.0 * WRITE_RATE_PER_HOST), ..Conditions::default() });
    sleep_seconds(10).await;
    let wake_disks = join_all(disks.iter().map(|(host, name)| host.wake_disk(name)));
    for activity in tokio::join!(fleet.measure_activity(10), wake_disks).0 {
        let refused_percent = 100 * activity.throttled_count / activity.put_count;
        let p99 = activity.get_latency_milliseconds(0.99);
        assert!(refused_percent <= 35 && p99 <= 450, "refused_percent={refused_percent} p99={p99}");
    }
}

#[tokio::test(start_paused = true)]
async fn sporadic_throttling_does_not_slow_a_host() {
    let fleet = start_loaded_host(Conditions { throttled_fraction: 0.02, ..Conditions::default() }).await;
    let activity = fleet.measure_activity(40).await.remove(0);
    let (p99, put_count) = (activity.get_latency_milliseconds(0.99), activity.put_count);
    assert!(p99 <= 220 && put_count > 40 * 100, "p99={p99} put_count={put_count}");
}

#[tokio::test(start_paused = true)]
async fn throttled_heartbeats_do_not_get_a_host_sealed() {
    let cluster = Cluster::default();
    let (host, _peer) = (cluster.start_host().await, cluster.start_host().await);
    let markers = cluster.store.list_keys("hosts/");
    host.connection.set_fault_rates(FaultRates { throttled: 0.7, ..FaultRates::default() });
    sleep_seconds(3600).await;
    assert_eq!(cluster.store.list_keys("hosts/"), markers);
}

#[tokio::test(start_paused = true)]
async fn hanging_requests_do_not_block_the_lanes() {
    let fleet = start_loaded_host(Conditions { hanging_fraction: 0.1, ..Conditions::default() }).await;
    let p99 = fleet.measure_activity(60).await[0].get_latency_milliseconds(0.99);
    assert!(p99 <= 250, "p99={p99}");
}

#[tokio::test(start_paused = true)]
async fn healthy_store_gets_no_duplicates_and_a_slow_one_few() {
    let fleet = start_loaded_host(Conditions::default()).await;
    assert_eq!(fleet.measure_activity(20).await[0].duplicate_count, 0);
    fleet.set_conditions(Conditions { added_latency: Duration::from_secs(1), ..Conditions::default() });
    let duplicate_count = fleet.measure_activity(20).await[0].duplicate_count;
    assert!((1..=100).contains(&duplicate_count), "duplicate_count={duplicate_count}");
    assert_eq!(fleet.measure_activity(20).await[0].duplicate_count, 0);
}

#[tokio::test(start_paused = true)]
async fn overloaded_shard_gets_few_duplicates_and_smaller_objects() {
    let fleet = start_loaded_host(Conditions::default()).await;
    let usual_bytes = fleet.measure_activity(30).await[0].commit_bytes;
    fleet.set_conditions(Conditions { slow_shard_latency: Duration::from_secs(3), ..Conditions::default() });
    sleep_seconds(10).await;
    // About 90 commit objects go to the slow shard.
    let Activity { duplicate_count, commit_bytes, .. } = fleet.measure_activity(30).await.remove(0);
    assert!(duplicate_count <= 15, "duplicate_count={duplicate_count}");
    assert!(commit_bytes < usual_bytes / 2, "commit_bytes={commit_bytes} usual_bytes={usual_bytes}");
}

#[tokio::test(start_paused = true)]
async fn conflict_between_a_commit_and_its_duplicate_does_not_seal_the_log() {
    // The original takes effect before or after its duplicate is refused, or never.
    for original_fault in
        [Fault::DelayResponse(Duration::from_secs(3)), Fault::DelayRequest(Duration::from_secs(1)), Fault::LoseRequest]
    {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.lane_count = 1).await;
        let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
        let mut faults = [original_fault, Fault::Refuse(StoreError::PreconditionFailed)].into_iter();
        host.connection.set_interceptor(move |request| {
            (request.method == Method::Put && request.key.contains("/00/")).then(|| faults.next())?
        });
        image.write_blocks(&disk, [0]).await;
        tokio::time::timeout(Duration::from_secs(2), disk.flush()).await.unwrap().unwrap();
        sleep_seconds(5).await;
        assert_eq!(cluster.count_objects("hosts/"), 1);
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slot_that_a_late_request_recreates_is_ignored_and_deleted() {
    for is_crashed in [true, false] {
        let cluster = Cluster::default();
        let host = cluster.start_configured_host(|config| config.lane_count = 1).await;
        let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
        let mut delay = Some(Fault::DelayRequest(Duration::from_secs(100)));
        host.connection.set_interceptor(move |request| delay.take_if(|_| request.key.contains("/00/")));
        for expected_slot_count in [0, 1] {
            image.write_blocks(&disk, [0]).await;
            disk.flush().await.unwrap();
            sleep_seconds(60).await;
            assert_eq!(cluster.count_objects("logs/"), 1 + expected_slot_count);
        }
        if !is_crashed {
            sleep_seconds(1200).await;
            assert_eq!(cluster.count_objects("logs/"), 1);
        }
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_host_recovers_from_an_outage() {
    let conditions = Conditions { write_rate: Some(WRITE_RATE_PER_HOST), ..Conditions::default() };
    let fleet = start_loaded_host(conditions).await;
    sleep_seconds(30).await;
    fleet.set_conditions(Conditions { hanging_fraction: 1.0, ..conditions });
    sleep_seconds(40).await;
    fleet.set_conditions(conditions);
    sleep_seconds(60).await;
    let p99 = fleet.measure_activity(60).await[0].get_latency_milliseconds(0.99);
    assert!(p99 <= 400, "p99={p99}");
}

#[tokio::test(start_paused = true)]
async fn host_recovers_within_seconds_from_another_clients_bulk_delete() {
    let fleet = start_loaded_host(Conditions { write_rate: Some(400.0), ..Conditions::default() }).await;
    for _ in 0..3 {
        sleep_seconds(10).await;
        fleet.consume_writes(800);
        sleep_seconds(5).await;
        let p99 = fleet.measure_activity(10).await[0].get_latency_milliseconds(0.99);
        assert!(p99 <= 230, "p99={p99}");
    }
}

#[tokio::test(start_paused = true)]
async fn slots_of_a_lost_or_emptied_host_are_deleted_without_throttling_the_others() {
    for is_lost in [true, false] {
        let mut fleet = start_loaded_host(Conditions { write_rate: Some(550.0), ..Conditions::default() }).await;
        fleet.add_loaded_host().await;
        sleep_seconds(30).await;
        let host = fleet.remove_last_load().await;
        if is_lost {
            host.process.crash();
        } else {
            join_all(host.engine.get_open_disks().iter().map(|disk| host.sleep_disk(disk.name().as_str()))).await;
        }
        let slot_count = fleet.cluster.count_objects("logs/");
        assert_eq!(fleet.measure_activity(40).await[0].throttled_count, 0, "is_lost={is_lost}");
        let remaining_count = fleet.cluster.count_objects("logs/");
        assert!(remaining_count < slot_count * 2 / 3, "slot_count={slot_count} remaining_count={remaining_count}");
        assert_eq!(fleet.cluster.count_objects("hosts/"), if is_lost { 1 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn logs_that_await_their_clean_up_do_not_hide_other_lost_hosts() {
    let cluster = Cluster::default();
    let survivor = cluster.start_host().await;
    for _ in 0..10 {
        cluster.start_host().await.process.crash();
    }
    let gate = survivor.hold_requests(Method::Delete, "");
    sleep_seconds(120).await;
    assert_eq!((survivor.get_metric("recoveries"), cluster.count_objects("hosts/")), (10.0, 11));
    gate.open();
    sleep_seconds(10).await;
    assert_eq!(cluster.count_objects("hosts/"), 1);
}
