//! A damaged descriptor blocks no more than it must.

use wakedisk_engine::{EngineConfig, EngineError, WakeMode};
use wakedisk_test_support::Zones;

use crate::fixture::{parse_name, sleep_seconds};
use crate::rules::script::*;

#[tokio::test(start_paused = true)]
async fn lost_descriptor_fails_no_listing_of_hosts() {
    for replacement in [Some("damaged".into()), None] {
        let mut scenario = Scenario::start().await;
        scenario.write_and_flush([0]).await;
        scenario.cluster.store.set_object(&scenario.descriptor_key, replacement);
        sleep_seconds(20).await;
        assert_eq!(scenario.peer.engine.list_hosts(&[]).await.unwrap().len(), 2);
        scenario.write_and_flush([1]).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disks_behind_a_lost_descriptor_are_freed_only_on_request() {
    for replacement in [Some("damaged".into()), None] {
        let (mut scenario, name) = (Scenario::start().await, parse_name("disk"));
        scenario.write_and_flush([0]).await;
        assert!(scenario.start_checkpoint().await);
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        sleep_seconds(1).await;
        let (store, host) = (&scenario.cluster.store, &scenario.peer);
        store.set_object(&scenario.descriptor_key, replacement.clone());
        host.engine.sweep_logs().await;
        assert_eq!(host.engine.accept_checkpoint(&name, false).await.unwrap().1.unwrap().known_flush_count, 1);
        assert_eq!(store.get_object(&scenario.descriptor_key), replacement);
        assert!(matches!(host.engine.wake_disk(&name, WakeMode::Force).await, Err(EngineError::Damaged(_))));
        assert_eq!(host.engine.accept_checkpoint(&name, true).await.unwrap().1.unwrap().known_flush_count, 0);
        scenario.image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn discard_behind_a_lost_descriptor_waits_for_all_silent_sets_of_log_stores_at_once() {
    let (mut scenario, name) = (Scenario::start().await, parse_name("disk"));
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let log_stores = order.map(|index| Zones::list_addresses().remove(index)).into();
        let locations = wakedisk_format::LogLocations { bucket_id: 0.into(), log_servers: Vec::new(), log_stores };
        let key = format!("cluster/log-locations/{order:?}");
        scenario.cluster.store.set_object(&key, Some(wakedisk_format::encode_object(&key, &locations)));
    }
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    let host = scenario.cluster.start_host().await;
    host.zone_connections.0.iter().for_each(|zone| zone.set_interceptor(lose_requests(ANY_REQUEST)));
    // The clock is simulated, and this is the default timeout of the API for a discard.
    let discard = host.engine.accept_checkpoint(&name, true);
    tokio::time::timeout(std::time::Duration::from_secs(130), discard).await.unwrap().unwrap();
    scenario.image.assert_equal(&*host.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn descriptor_from_before_a_lane_was_added_fails_the_takeover() {
    let mut scenario =
        Scenario::start_configured(|config| (config.lane_count, config.flush_hedge_count) = (4, 1)).await;
    for index in 0..20 {
        scenario.write_and_flush([index]).await;
    }
    scenario.holder.process.crash();
    let (key, mut descriptor) = (&scenario.descriptor_key, scenario.get_descriptor());
    let current = scenario.get_descriptor_bytes();
    (descriptor.floors, descriptor.ends) = (vec![0; 3], vec![0; 3]);
    scenario.cluster.store.set_object(key, Some(wakedisk_format::encode_object(key, &descriptor)));
    let result = scenario.peer.engine.wake_disk(&parse_name("disk"), wakedisk_engine::WakeMode::Force).await.map(drop);
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains("lacks lane 3")), "{result:?}");
    scenario.peer.process.crash();
    scenario.cluster.store.set_object(key, Some(current));
    scenario.image.assert_equal(&*start_forced_wake(&scenario.start_host().await, "disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn discard_behind_a_lost_descriptor_keeps_the_flushes_in_the_log_stores() {
    let configure = |config: &mut EngineConfig| config.log_stores = Zones::list_addresses();
    for (has_log_stores, is_zone_silent) in [(true, false), (true, true), (false, false)] {
        let (mut scenario, name) = (Scenario::start_configured(configure).await, parse_name("disk"));
        let configured_host = scenario.cluster.start_configured_host(configure).await;
        let host = if has_log_stores { configured_host } else { scenario.cluster.start_host().await };
        sleep_seconds(5).await;
        scenario.write_and_flush([0]).await;
        assert!(scenario.start_checkpoint().await);
        sleep_seconds(5).await;
        for index in 0..20 {
            scenario.write_and_flush([index]).await;
        }
        scenario.holder.process.crash();
        scenario.cluster.store.set_object(&scenario.descriptor_key, None);
        if is_zone_silent {
            host.zone_connections.0[0].set_interceptor(lose_requests(ANY_REQUEST));
        }
        assert_eq!(host.engine.accept_checkpoint(&name, false).await.unwrap().1.unwrap().known_flush_count, 20);
        assert_eq!(host.engine.accept_checkpoint(&name, true).await.unwrap().1.unwrap().known_flush_count, 0);
        scenario.image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}
