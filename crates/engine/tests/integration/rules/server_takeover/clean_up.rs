//! When the streams of a log are deleted.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use wakedisk_engine::{EngineConfig, PeerBinding};
use wakedisk_format::LogState;
use wakedisk_log_protocol::{Request, StreamId};
use wakedisk_test_support::LogFault;

use super::{set_fault, start_configured_scenario, start_scenario};
use crate::fixture::{Cluster, Host, sleep_seconds};
use crate::rules::script::*;
use crate::rules::server_commits::list_streams;

const RETENTION: Duration = Duration::from_secs(600);

/// Starts a host that uses and sweeps the servers every 30 s.
async fn start_sweeping_host(cluster: &Cluster, bucket_id: u128) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.log_servers = cluster.log_servers.as_ref().unwrap().list_urls();
        (config.bucket_id, config.gc.is_enabled, config.gc.log_retention) = (bucket_id.into(), true, RETENTION);
    };
    start_passive_host(cluster, configure).await
}

/// The holder probes the other hosts, which makes them witnesses of its log.
async fn start_probing_scenario() -> Scenario {
    let configure = |config: &mut EngineConfig| {
        (config.failure_timeout, config.gc.log_retention) = (Duration::from_secs(10), RETENTION);
    };
    start_configured_scenario(configure).await
}

/// Returns a cluster without hosts, on a copy of the bucket, that reaches the same log servers.
fn copy_bucket(scenario: &Scenario) -> Cluster {
    let (store, log_servers) = (scenario.cluster.store.copy(), scenario.cluster.log_servers.clone());
    Cluster { store, log_servers, host_count: AtomicU64::new(100), ..Cluster::default() }
}

/// Returns the group numbers of the holder's first log on each server.
fn list_group_numbers(scenario: &Scenario) -> [Vec<u32>; 3] {
    let is_own = |stream: &StreamId| scenario.descriptor_key.contains(&format!("{:032x}", stream.log_id));
    [0, 1, 2].map(|index| {
        list_streams(scenario, index).into_iter().filter(is_own).map(|stream| stream.group_number).collect()
    })
}

#[tokio::test(start_paused = true)]
async fn frees_a_recovered_log_at_once_and_on_a_returned_server_by_a_sweep() {
    // The recoverer has the holder's endpoint, or another.
    for bucket_id in [0, 1] {
        let mut scenario = start_probing_scenario().await;
        let recoverer = start_sweeping_host(&scenario.cluster, bucket_id).await;
        // The peer is a witness too.
        scenario.peer.server_connections.set_partitioned(true);
        sleep_seconds(10).await;
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        recoverer.server_connections.0[2].set_partitioned(true);
        start_forced_wake(&recoverer, "disk").await;
        sleep_seconds(1).await;
        assert_eq!(list_group_numbers(&scenario), [vec![], vec![], vec![0]]);
        sleep_seconds(10).await;
        recoverer.server_connections.0[2].set_partitioned(false);
        sleep_seconds(60).await;
        assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_of_an_active_log_deletes_only_its_dropped_groups() {
    let scenario = start_scenario().await;
    set_fault(&scenario.holder, &[0, 1, 2], "delete", LogFault::LoseRequest);
    scenario.get_server(0).restart();
    sleep_seconds(20).await;
    let descriptor = scenario.get_descriptor();
    let (listed, next) = (descriptor.server_groups[0].number, descriptor.next_server_group_number);
    // The holder has opened this stream, and is about to publish it.
    let stream = StreamId { group_number: next, ..list_streams(&scenario, 1)[0] };
    scenario.get_server(1).run_request(Request::Open { stream }).unwrap();
    assert!(list_group_numbers(&scenario)[1].contains(&0));
    let _sweeper = start_sweeping_host(&scenario.cluster, 0).await;
    sleep_seconds(40).await;
    assert_eq!(list_group_numbers(&scenario), [vec![listed], vec![listed, next], vec![listed]]);
}

#[tokio::test(start_paused = true)]
async fn sweep_deletes_the_stream_of_a_group_that_failed_to_open_although_no_later_group_is_published() {
    let scenario = start_scenario().await;
    let connection = &scenario.holder.server_connections.0[2];
    // Another server refuses the test batch of each new stream, and confirms the stream's deletion.
    let fault = LogFault::Misroute(scenario.get_server(0).clone());
    connection.set_interceptor(move |request| {
        matches!(request, Request::Append { .. } | Request::Delete { .. }).then(|| fault.clone())
    });
    scenario.get_server(2).restart();
    sleep_seconds(20).await;
    connection.set_interceptor(|_| Some(LogFault::LoseRequest));
    let listed = scenario.get_descriptor().server_groups[0].number;
    assert!(list_group_numbers(&scenario)[2].iter().any(|number| *number > listed));
    let _sweeper = start_sweeping_host(&scenario.cluster, 0).await;
    sleep_seconds(40).await;
    assert_eq!(list_group_numbers(&scenario), [vec![listed], vec![listed], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn copy_of_the_bucket_frees_no_stream_of_the_original_within_the_retention() {
    for (bucket_id, is_retention_over) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        let copy = copy_bucket(&scenario);
        let host = start_sweeping_host(&copy, bucket_id).await;
        scenario.image.assert_equal(&*start_forced_wake(&host, "disk").await).await;
        sleep_seconds(RETENTION.as_secs() / 2 * if is_retention_over { 3 } else { 1 }).await;
        if is_retention_over {
            assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]);
        } else {
            assert_eq!(list_group_numbers(&scenario), [[0]; 3]);
            scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copy_that_abandons_a_running_log_deletes_no_stream_that_its_host_uses() {
    for is_group_replaced in [false, true] {
        let mut scenario = start_scenario().await;
        let copy = copy_bucket(&scenario);
        if is_group_replaced {
            scenario.get_server(0).restart();
            sleep_seconds(20).await;
        }
        let (host, group_numbers) = (start_sweeping_host(&copy, 0).await, list_group_numbers(&scenario));
        host.server_connections.set_partitioned(true);
        drop(start_forced_wake(&host, "other"));
        sleep_seconds(10).await;
        for name in ["disk", "other"] {
            tokio::time::timeout(RETENTION / 2, host.discard_flushes(name)).await.unwrap();
        }
        sleep_seconds(RETENTION.as_secs() - 60).await;
        // Only the end of the retention, or only the sweeps, find the streams.
        set_fault(&host, &[0, 1, 2], "fence", LogFault::LoseRequest);
        host.server_connections.set_partitioned(false);
        sleep_seconds(RETENTION.as_secs() * 3).await;
        assert_eq!(list_group_numbers(&scenario), group_numbers);
        host.server_connections.0.iter().for_each(|connection| connection.clear_interceptor());
        sleep_seconds(RETENTION.as_secs() * 3).await;
        assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]);
        scenario.write_and_flush([0]).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn host_that_continues_on_an_outdated_copy_frees_no_stream_of_the_original() {
    for is_holder_moved in [true, false] {
        let mut scenario = start_probing_scenario().await;
        let witness = start_sweeping_host(&scenario.cluster, 0).await;
        sleep_seconds(10).await;
        scenario.write_and_flush([0]).await;
        let copy = copy_bucket(&scenario);
        sleep_seconds(2).await;
        scenario.peer.process.crash();
        let (moved, crashed) =
            if is_holder_moved { (&scenario.holder, &witness) } else { (&witness, &scenario.holder) };
        crashed.process.crash();
        // `copy` is the original from here on.
        scenario.cluster.store.exchange_objects(&copy.store);
        drop(start_forced_wake(moved, "other"));
        sleep_seconds(60).await;
        assert!(matches!(scenario.get_descriptor().state, LogState::Recovered(_)));
        assert_eq!(list_group_numbers(&scenario), [[0]; 3], "is_holder_moved={is_holder_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_no_heartbeat_follows_makes_no_witness() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let copy = copy_bucket(&scenario);
    let host = start_sweeping_host(&copy, 0).await;
    // A holder whose address leads to the copy finds the logs of its hosts.
    let parse_log_id = |key: &str| key.split('/').nth(1).unwrap().parse().unwrap();
    let sender_log_id = parse_log_id(&scenario.descriptor_key);
    let binding = PeerBinding {
        sender_log_id,
        receiver_log_id: host.engine.bind_peer("", sender_log_id).unwrap().binding.sender_log_id,
    };
    host.engine.verify_binding(binding).await.unwrap();
    start_forced_wake(&host, "disk").await;
    sleep_seconds(60).await;
    assert_eq!(list_group_numbers(&scenario), [[0]; 3]);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_streams_of_a_log_that_holds_a_disk_or_has_no_descriptor() {
    let mut scenario = start_probing_scenario().await;
    let sweeper = start_sweeping_host(&scenario.cluster, 0).await;
    sleep_seconds(10).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let (descriptor, store) = (scenario.get_descriptor_bytes(), &scenario.cluster.store);
    store.set_object(&scenario.descriptor_key, None);
    sleep_seconds(70).await;
    store.set_object(&scenario.descriptor_key, Some(descriptor));
    let head = store.get_object("heads/disk/00000000");
    store.set_object("heads/disk/00000000", Some("damaged".into()));
    start_forced_wake(&sweeper, "other").await;
    sleep_seconds(70).await;
    store.set_object("heads/disk/00000000", head);
    scenario.image.assert_equal(&*start_forced_wake(&sweeper, "disk").await).await;
    sleep_seconds(5).await;
    assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]);
}
