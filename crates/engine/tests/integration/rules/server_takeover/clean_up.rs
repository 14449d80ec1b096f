//! When the streams of a log are deleted.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use wakedisk_engine::EngineConfig;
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

/// Returns the group numbers of the holder's first log on each server.
fn list_group_numbers(scenario: &Scenario) -> [Vec<u32>; 3] {
    let is_own = |stream: &StreamId| scenario.descriptor_key.contains(&format!("{:032x}", stream.log_id));
    [0, 1, 2].map(|index| {
        list_streams(scenario, index).into_iter().filter(is_own).map(|stream| stream.group_number).collect()
    })
}

#[tokio::test(start_paused = true)]
async fn frees_a_recovered_log_at_once_and_on_a_returned_server_by_a_sweep() {
    let mut scenario = start_scenario().await;
    let recoverer = start_sweeping_host(&scenario.cluster, 0).await;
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
    for is_retention_over in [false, true] {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        let (store, log_servers) = (scenario.cluster.store.copy(), scenario.cluster.log_servers.clone());
        let copy = Cluster { store, log_servers, host_count: AtomicU64::new(100), ..Cluster::default() };
        let host = start_sweeping_host(&copy, 1).await;
        scenario.image.assert_equal(&*start_forced_wake(&host, "disk").await).await;
        sleep_seconds(RETENTION.as_secs() / 2 * if is_retention_over { 3 } else { 1 }).await;
        match is_retention_over {
            true => assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]),
            false => scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_streams_of_a_log_that_holds_a_disk_or_has_no_descriptor() {
    let mut scenario = start_scenario().await;
    let sweeper = start_sweeping_host(&scenario.cluster, 0).await;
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

#[tokio::test(start_paused = true)]
async fn host_with_another_endpoint_frees_a_log_whose_host_has_probed_it() {
    let mut scenario = start_configured_scenario(|config| config.failure_timeout = Duration::from_secs(10)).await;
    let recoverer = start_sweeping_host(&scenario.cluster, 1).await;
    sleep_seconds(10).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    start_forced_wake(&recoverer, "disk").await;
    sleep_seconds(1).await;
    assert_eq!(list_group_numbers(&scenario), [[0; 0]; 3]);
}
