//! A loaded host whose store suddenly allows far fewer writes than it sends. All times are simulated.

use wakedisk_engine::GcOptions;
use wakedisk_format::{PackId, PackPosition, keys};

use crate::fixture::{parse_name, sleep_seconds};
use crate::loaded_fleet::{Conditions, LoadedFleet};

#[tokio::test(start_paused = true)]
async fn retries_drain_after_the_write_limit_drops_during_gc() {
    let mut fleet = LoadedFleet::new();
    fleet.add_loaded_host().await;
    let (cluster, host) = (&fleet.cluster, &fleet.hosts[0]);
    host.create_filled_disk("sleeping", 1).await;
    let disk_id = host.engine.get_disk_info(&parse_name("sleeping")).await.unwrap().id.parse().unwrap();
    sleep_seconds(20).await;
    for sequence in 0..5000 {
        let key = keys::format_pack_key(PackId { disk_id, position: PackPosition { epoch: 0, sequence } });
        cluster.store.set_object(&key, Some("dead".into()));
    }
    let _collection = tokio::spawn(host.run_collection(GcOptions::default()));
    sleep_seconds(10).await;
    fleet.set_conditions(Conditions { write_rate: Some(56.0), ..Conditions::default() });
    sleep_seconds(10).await;
    let activity = fleet.measure_activity(40).await.remove(0);
    let (p99, throttled_rate) = (activity.get_latency_milliseconds(0.99), activity.throttled_count / 40);
    assert!(p99 <= 900 && throttled_rate < 120, "p99={p99} throttled_rate={throttled_rate}");
    // The postponed deletions catch up.
    sleep_seconds(100).await;
    let slot_count = cluster.count_objects("logs/");
    assert!(slot_count < 1500, "slot_count={slot_count}");
}
