//! What `accept-checkpoint` keeps of a log that cannot be recovered.

use wakedisk_engine::EngineError;
use wakedisk_log_protocol::LogServerError;
use wakedisk_test_support::LogFault;

use super::{set_fault, start_scenario};
use crate::fixture::{Host, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

const FLUSH_COUNT: u64 = 300;

/// Leaves only server 2. Returns the content of the disk at each generation.
async fn crash_with_two_zones(scenario: &mut Scenario) -> Vec<Image> {
    let mut images = vec![scenario.image.clone()];
    for index in 0..FLUSH_COUNT {
        scenario.write_and_flush([index % 7]).await;
        images.push(scenario.image.clone());
    }
    sleep_seconds(2).await;
    scenario.holder.process.crash();
    scenario.get_server(0).wipe();
    scenario.get_server(1).kill();
    images
}

async fn start_takeover(host: &Host) {
    drop(start_forced_wake(host, "other"));
    sleep_seconds(10).await;
}

async fn assert_salvaged(host: &Host, images: &[Image], generation: u64) {
    for is_loss_accepted in [false, true] {
        let (disk, loss) = host.engine.accept_checkpoint(&parse_name("disk"), is_loss_accepted).await.unwrap();
        assert_eq!((disk.generation, loss.unwrap().known_flush_count), (generation, FLUSH_COUNT - generation));
    }
    images[az::strict_cast::<_, usize>(generation)].assert_equal(&*host.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn discard_behind_a_lost_descriptor_finds_servers_that_only_other_hosts_have() {
    for is_recorded in [false, true] {
        let mut scenario = start_scenario().await;
        sleep_seconds(5).await;
        let mut configured_hosts = Vec::new();
        if !is_recorded {
            // Hosts of release 0.5.0 name their servers only in their descriptors.
            let (urls, store) = (scenario.cluster.log_servers.as_ref().unwrap().list_urls(), &scenario.cluster.store);
            configured_hosts.push(scenario.cluster.start_configured_host(|config| config.log_servers = urls).await);
            sleep_seconds(5).await;
            store.list_keys("cluster/log-locations/").iter().for_each(|key| store.set_object(key, None));
        }
        for index in 0..20 {
            scenario.write_and_flush([index]).await;
        }
        sleep_seconds(2).await;
        scenario.holder.process.crash();
        scenario.cluster.store.set_object(&scenario.descriptor_key, None);
        (0..2).filter(|_| is_recorded).for_each(|index| scenario.get_server(index).kill());
        let (engine, name) = (&scenario.peer.engine, parse_name("disk"));
        assert_eq!(engine.accept_checkpoint(&name, false).await.unwrap().1.unwrap().known_flush_count, 20);
        assert_eq!(engine.accept_checkpoint(&name, true).await.unwrap().1.unwrap().known_flush_count, 0);
        scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_every_flush_before_the_first_unreadable_record() {
    // With the smaller limit, the index does not fit in memory.
    for (memory_limit, damaged_indices) in [(256 << 20, [290, 295]), (256 << 20, [0, 9]), (256 << 10, [290, 299])] {
        let mut scenario = start_scenario().await;
        let images = crash_with_two_zones(&mut scenario).await;
        for index in damaged_indices {
            let block = images[az::strict_cast::<_, usize>(index) + 1].get_block(index % 7);
            assert!(scenario.get_server(2).corrupt_bytes(&block[..16]) > 0);
        }
        let host = start_passive_host(&scenario.cluster, |config| config.memory_limit = memory_limit).await;
        start_takeover(&host).await;
        assert_salvaged(&host, &images, damaged_indices[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_flushes_on_a_server_beside_a_damaged_commit_object() {
    let mut scenario = start_scenario().await;
    let images = crash_with_two_zones(&mut scenario).await;
    let log_id = scenario.descriptor_key.split('/').nth(1).unwrap().parse().unwrap();
    let key = wakedisk_format::keys::format_slot_key(log_id, 0, scenario.get_descriptor().floors[0]);
    scenario.cluster.store.set_object(&key, Some(vec![7; 4096].into()));
    start_takeover(&scenario.peer).await;
    assert_salvaged(&scenario.peer, &images, FLUSH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn discards_nothing_while_a_server_does_not_return_the_records_that_it_lists() {
    let mut scenario = start_scenario().await;
    let images = crash_with_two_zones(&mut scenario).await;
    set_fault(&scenario.peer, &[2], "read", LogFault::Refuse(LogServerError::Unavailable("reset".into())));
    start_takeover(&scenario.peer).await;
    let error = scenario.peer.engine.accept_checkpoint(&parse_name("disk"), true).await.err();
    assert!(matches!(error, Some(EngineError::LogUnavailable(_))), "error={error:?}");
    scenario.peer.server_connections.0[2].clear_interceptor();
    assert_salvaged(&scenario.peer, &images, FLUSH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn finds_the_streams_of_a_log_without_a_descriptor_and_frees_them_later() {
    let mut scenario = start_scenario().await;
    let (urls, name) = (scenario.cluster.log_servers.as_ref().unwrap().list_urls(), parse_name("disk"));
    let configure = |config: &mut wakedisk_engine::EngineConfig| {
        (config.log_servers, config.gc.is_enabled) = (urls, true);
        config.gc.log_retention = std::time::Duration::from_secs(60);
    };
    let host = start_passive_host(&scenario.cluster, configure).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    let (disk, _) = host.engine.accept_checkpoint(&name, true).await.unwrap();
    assert!(disk.details.last_holder.unwrap().has_discarded_flushes);
    scenario.image.assert_equal(&*host.wake_disk("disk").await).await;
    assert!(!host.engine.sleep_disk(&name).await.unwrap().details.last_holder.unwrap().has_discarded_flushes);
    host.discard_flushes("other").await;
    sleep_seconds(200).await;
    assert_eq!(scenario.get_server(0).list_streams(0).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_flushes_before_a_damaged_commit_object_without_log_servers() {
    let mut scenario = Scenario::start().await;
    let list_keys = |scenario: &Scenario| scenario.cluster.store.list_keys("logs/");
    for block in 0..3 {
        scenario.write_and_flush([block]).await;
    }
    sleep_seconds(1).await;
    let (expected, intact_keys) = (scenario.image.clone(), list_keys(&scenario));
    scenario.write_and_flush([0]).await;
    sleep_seconds(1).await;
    scenario.holder.process.crash();
    for key in list_keys(&scenario).iter().filter(|key| !intact_keys.contains(key)) {
        scenario.cluster.store.set_object(key, Some(vec![7; 4096].into()));
    }
    assert!(scenario.peer.engine.wake_disk(&parse_name("other"), wakedisk_engine::WakeMode::Force).await.is_err());
    scenario.peer.discard_flushes("disk").await;
    expected.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}
