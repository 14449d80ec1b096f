//! Which log servers a host uses while they fail and return, and what its guests notice.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wakedisk_block::BlockDevice;
use wakedisk_test_support::{LogFault, LogServerOptions, LogServers, TestLogServer};

use super::script::*;
use super::server_commits::{list_streams, start_scenario};
use crate::fixture::{Cluster, Host, sleep_seconds};

/// A flush takes 2 ms with log servers.
const MAX_SERVER_LATENCY: Duration = Duration::from_millis(5);

/// Flushes every 20 ms for `seconds`, and returns the longest latency.
pub async fn run_flushes(scenario: &mut Scenario, seconds: u64) -> Duration {
    let mut max_latency = Duration::ZERO;
    for block in 0..seconds * 50 {
        let started_at = Instant::now();
        scenario.write_and_flush([block % 16]).await;
        max_latency = max_latency.max(started_at.elapsed());
        sleep(Duration::from_millis(20)).await;
    }
    max_latency
}

async fn assert_no_flush_delayed(scenario: &mut Scenario, seconds: u64) {
    let commit_count = scenario.holder.get_metric("commit_objects");
    let max_latency = run_flushes(scenario, seconds).await;
    assert!(max_latency <= MAX_SERVER_LATENCY, "max_latency={max_latency:?}");
    assert_eq!(scenario.holder.get_metric("commit_objects"), commit_count);
}

/// Returns the indices of the servers of each group in the descriptor.
pub fn list_groups(scenario: &Scenario) -> Vec<Vec<usize>> {
    let urls = scenario.cluster.log_servers.as_ref().unwrap().list_urls();
    let get_index = |url: &String| urls.iter().position(|other| other == url).unwrap();
    let groups = scenario.get_descriptor().server_groups;
    groups.iter().map(|group| group.members.iter().map(|member| get_index(&member.url)).collect()).collect()
}

/// Like [`list_groups`], once a checkpoint has released the retired ones.
async fn list_groups_after_checkpoint(scenario: &Scenario) -> Vec<Vec<usize>> {
    assert!(scenario.start_checkpoint().await);
    sleep_seconds(2).await;
    list_groups(scenario)
}

#[tokio::test(start_paused = true)]
async fn replaces_a_failed_server_by_another_of_its_zone() {
    let failures: [fn(&TestLogServer); 3] =
        [TestLogServer::kill, TestLogServer::pause, |server| server.set_sync_time(Duration::from_millis(120))];
    for fail_server in failures {
        let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
        assert_no_flush_delayed(&mut scenario, 1).await;
        let mut members = list_groups(&scenario).remove(0);
        fail_server(scenario.get_server(members[0]));
        assert_no_flush_delayed(&mut scenario, 10).await;
        members[0] = (members[0] + 3) % 6;
        members.sort_unstable();
        assert_eq!(list_groups_after_checkpoint(&scenario).await, [members]);
    }
}

#[tokio::test(start_paused = true)]
async fn replaces_a_slow_member_of_a_group_of_two_without_the_main_bucket() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
    [0, 3].into_iter().for_each(|index| scenario.get_server(index).kill());
    assert_no_flush_delayed(&mut scenario, 10).await;
    let mut members = list_groups(&scenario).pop().unwrap();
    scenario.get_server(members[0]).set_sync_time(Duration::from_millis(90));
    let max_latency = run_flushes(&mut scenario, 10).await;
    assert!(max_latency < Duration::from_millis(100), "max_latency={max_latency:?}");
    assert_no_flush_delayed(&mut scenario, 1).await;
    members[0] = (members[0] + 3) % 6;
    members.sort_unstable();
    assert_eq!((list_groups(&scenario).pop(), scenario.holder.get_metric("commit_objects")), (Some(members), 0.0));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_slow_server_with_the_third_zone_and_does_not_return_to_it() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(9)).await;
    let members = list_groups(&scenario).remove(0);
    scenario.holder.server_connections.0[members[0]].set_latency(20..21);
    assert_no_flush_delayed(&mut scenario, 3).await;
    (0..9).filter(|index| index % 3 == members[1] % 3).for_each(|index| scenario.get_server(index).kill());
    run_flushes(&mut scenario, 2).await;
    // Other hosts are on every server but the slow one.
    for index in (0..9).filter(|index| *index != members[0] && index % 3 == members[0] % 3) {
        for log_id in 0..3 {
            let stream = wakedisk_log_protocol::StreamId { bucket_id: 0, log_id, group_number: 0 };
            scenario.get_server(index).run_request(wakedisk_log_protocol::Request::Open { stream }).unwrap();
        }
    }
    for _ in 0..70 {
        assert_no_flush_delayed(&mut scenario, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_a_slow_server_before_it_is_needed() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(9)).await;
    let slow_index = list_groups(&scenario)[0][0];
    scenario.holder.server_connections.0[slow_index].set_latency(20..21);
    assert_no_flush_delayed(&mut scenario, 12).await;
    assert!(!list_groups(&scenario).pop().unwrap().contains(&slow_index));
}

#[tokio::test(start_paused = true)]
async fn group_of_two_does_not_move_to_an_unused_server_with_a_slow_drive() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
    [0, 3].into_iter().for_each(|index| scenario.get_server(index).kill());
    assert_no_flush_delayed(&mut scenario, 2).await;
    let member = list_groups(&scenario).pop().unwrap()[0];
    scenario.get_server((member + 3) % 6).set_sync_time(Duration::from_millis(20));
    for log_id in 0..3 {
        let stream = wakedisk_log_protocol::StreamId { bucket_id: 0, log_id, group_number: 0 };
        scenario.get_server(member).run_request(wakedisk_log_protocol::Request::Open { stream }).unwrap();
    }
    assert_no_flush_delayed(&mut scenario, 65).await;
}

#[tokio::test(start_paused = true)]
async fn tries_no_other_server_of_a_silent_zone() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(9)).await;
    sleep(Duration::from_millis(2300)).await;
    [0, 3, 6].into_iter().for_each(|index| scenario.get_server(index).pause());
    assert_no_flush_delayed(&mut scenario, 3).await;
    assert_eq!(scenario.holder.get_metric("log_server_failures"), 1.0);
}

#[tokio::test(start_paused = true)]
async fn flushes_wait_for_a_paused_member_of_a_group_of_two_only_until_it_is_replaced() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
    [0, 3].into_iter().for_each(|index| scenario.get_server(index).kill());
    assert_no_flush_delayed(&mut scenario, 5).await;
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    scenario.get_server(list_groups(&scenario).pop().unwrap()[0]).pause();
    let max_latency = run_flushes(&mut scenario, 2).await;
    assert!(max_latency < Duration::from_millis(700), "max_latency={max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn flush_that_fell_back_returns_to_the_servers_as_soon_as_they_answer() {
    let mut scenario = start_scenario().await;
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    (0..2).for_each(|index| scenario.get_server(index).pause());
    sleep(Duration::from_millis(400)).await;
    scenario.write_blocks([0]).await;
    let mut flush = std::pin::pin!(scenario.disk.flush());
    assert!(tokio::time::timeout(Duration::from_millis(10), &mut flush).await.is_err());
    (0..2).for_each(|index| scenario.get_server(index).resume());
    tokio::time::timeout(Duration::from_millis(60), flush).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn uses_a_group_of_two_while_a_zone_is_down() {
    let mut scenario = start_scenario().await;
    scenario.holder.server_connections.0[1].set_partitioned(true);
    assert_no_flush_delayed(&mut scenario, 10).await;
    assert_eq!(list_groups(&scenario), [[0, 2]; 2]);
    let servers = scenario.holder.engine.list_log_servers();
    assert_eq!(
        Vec::from_iter(servers.iter().map(|server| (server.is_member, server.error.is_some()))),
        [(true, false), (false, true), (true, false)]
    );
    scenario.holder.server_connections.0[1].set_partitioned(false);
    assert_no_flush_delayed(&mut scenario, 15).await;
    assert_eq!(list_groups_after_checkpoint(&scenario).await, [[0, 1, 2]]);
    assert_eq!([0, 1, 2].map(|index| list_streams(&scenario, index).len()), [1; 3]);
}

#[tokio::test(start_paused = true)]
async fn restarted_server_joins_only_a_new_group_during_a_rolling_restart() {
    let mut scenario = start_scenario().await;
    for index in [0, 1, 2, 0, 1, 2] {
        let previous = scenario.get_descriptor().server_groups.pop().unwrap();
        scenario.get_server(index).stop();
        assert_no_flush_delayed(&mut scenario, 1).await;
        scenario.get_server(index).start();
        assert_no_flush_delayed(&mut scenario, 1).await;
        let current = scenario.get_descriptor().server_groups.pop().unwrap();
        assert!(current.number > previous.number && current.members.len() == 3, "{current:?}");
        assert_ne!(current.members[index].incarnation, previous.members[index].incarnation);
    }
}

#[tokio::test(start_paused = true)]
async fn uses_the_main_bucket_while_two_zones_are_down() {
    for fail_server in [TestLogServer::kill, TestLogServer::pause] {
        let mut scenario = start_scenario().await;
        assert_no_flush_delayed(&mut scenario, 1).await;
        (0..2).for_each(|index| fail_server(scenario.get_server(index)));
        let max_latency = run_flushes(&mut scenario, 10).await;
        assert!(max_latency < Duration::from_millis(200), "max_latency={max_latency:?}");
        assert_eq!(list_groups(&scenario), [[0; 0]; 0]);
        for _ in 0..30 {
            sleep(Duration::from_millis(100)).await;
            assert!(scenario.other_disk.try_read(0, &mut [0; 4096]), "the lease has ended");
        }
        assert!(try_flush(&scenario.disk).await);
        (0..2).for_each(|index| scenario.get_server(index).restart());
        sleep_seconds(3).await;
        assert_no_flush_delayed(&mut scenario, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_flush_waits_no_longer_for_two_silent_zones_than_a_small_one() {
    for delay_milliseconds in [0, 20, 40, 60, 80] {
        let log_servers = LogServers::new(3);
        let urls = log_servers.list_urls();
        let cluster = crate::fixture::Cluster { log_servers: Some(log_servers), ..Default::default() };
        let configure = |config: &mut wakedisk_engine::EngineConfig| {
            (config.log_servers, config.pack_size, config.inline_limit) = (urls, 16 << 20, 4 << 20);
        };
        let mut scenario = Scenario::start_in_cluster(cluster, configure).await;
        sleep(Duration::from_millis(1000 + delay_milliseconds)).await;
        (0..2).for_each(|index| scenario.get_server(index).pause());
        let started_at = Instant::now();
        scenario.write_and_flush(0..400).await;
        assert!(started_at.elapsed() < Duration::from_millis(200), "latency={:?}", started_at.elapsed());
        assert!(scenario.holder.get_metric("flush_record_bytes") > f64::from(512 << 10));
    }
}

#[tokio::test(start_paused = true)]
async fn uses_the_main_bucket_while_the_servers_are_full() {
    let options = LogServerOptions { max_log_bytes: 1 << 20, ..LogServerOptions::default() };
    let mut scenario = Scenario::start_with_servers(LogServers::with_options(3, 0, options)).await;
    let packs = crate::fixture::Gate::default();
    set_script(&scenario.holder, [hold_after(PACK_PUT, 0, &packs)]);
    for _ in 0..40 {
        scenario.write_and_flush(0..20).await;
    }
    assert!(scenario.holder.get_metric("commit_objects") > 0.0);
    release_requests(&packs).await;
    sleep_seconds(10).await;
    assert_no_flush_delayed(&mut scenario, 1).await;
}

#[tokio::test(start_paused = true)]
async fn server_that_fails_repeatedly_causes_few_groups() {
    let mut scenario = start_scenario().await;
    // It passes the test of each new group.
    scenario.holder.server_connections.0[0].set_interceptor(|request| {
        let has_records = matches!(request, wakedisk_log_protocol::Request::Append { batch, .. } if batch.number > 0);
        has_records.then_some(LogFault::LoseRequest)
    });
    assert_no_flush_delayed(&mut scenario, 60).await;
    let group_count = scenario.get_descriptor().next_server_group_number;
    assert!((4..=16).contains(&group_count), "group_count={group_count}");
}

#[tokio::test(start_paused = true)]
async fn slow_link_replaces_no_server_and_sends_nothing_to_the_main_bucket() {
    for latencies in [[200..400, 200..400, 200..400], [1..2, 60..200, 60..200], [1..2, 1..2, 200..400]] {
        let mut scenario = start_scenario().await;
        let mut flushes = Vec::new();
        for step in 0..1000 {
            // The latency rises gradually, as that of a link whose queue grows.
            for (connection, latency) in scenario.holder.server_connections.0.iter().zip(&latencies) {
                connection.set_latency(latency.start.min(step + 1)..latency.end.min(step + 2));
            }
            scenario.write_blocks([step % 16]).await;
            let disk = scenario.disk.clone();
            flushes.push(tokio::spawn(async move { try_flush(&disk).await }));
            sleep(Duration::from_millis(10)).await;
        }
        let counts = ["log_server_failures", "commit_objects"].map(|name| scenario.holder.get_metric(name));
        assert_eq!(counts, [0.0; 2], "latencies={latencies:?}");
        assert!(futures::future::try_join_all(flushes).await.unwrap().iter().all(|is_flushed| *is_flushed));
    }
}

#[tokio::test(start_paused = true)]
async fn idle_host_replaces_a_silent_member_whatever_its_lease() {
    for lease_duration in [Duration::ZERO, Duration::from_secs(2)] {
        let servers = LogServers::new(3);
        servers.0[2].kill();
        let cluster = Cluster { log_servers: Some(servers.clone()), ..Cluster::default() };
        let scenario = Scenario::start_in_cluster(cluster, |config| {
            (config.log_servers, config.lease_duration) = (servers.list_urls(), lease_duration);
        })
        .await;
        servers.0[1].pause();
        servers.0[2].start();
        sleep_seconds(20).await;
        assert_eq!(list_groups(&scenario), [[0, 2]], "lease_duration={lease_duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_host_replaces_no_server() {
    let mut scenario = start_scenario().await;
    scenario.write_blocks([0]).await;
    let pause_host = async {
        scenario.holder.process.pause();
        sleep_seconds(2).await;
        scenario.holder.process.resume();
    };
    assert!(tokio::join!(try_flush(&scenario.disk), pause_host).0);
    sleep_seconds(1).await;
    assert_eq!(scenario.holder.get_metric("log_server_failures"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn hosts_spread_evenly_and_return_to_a_restarted_server() {
    let servers = LogServers::new(9);
    let cluster = Cluster { log_servers: Some(servers.clone()), ..Cluster::default() };
    let start_host = |_| start_passive_host(&cluster, |config| config.log_servers = servers.list_urls());
    let hosts: Vec<Host> = futures::future::join_all((0..6).map(start_host)).await;
    servers.0[0].kill();
    sleep_seconds(5).await;
    servers.0[0].start();
    sleep_seconds(150).await;
    let count_streams = || Vec::from_iter(servers.0.iter().map(|server| server.get_status().unwrap().stream_count));
    assert_eq!(count_streams(), [2; 9]);
    for host in hosts {
        host.engine.shut_down().await.unwrap();
    }
    assert_eq!(count_streams(), [0; 9]);
}

#[tokio::test(start_paused = true)]
async fn start_refuses_wrong_settings_but_not_servers_that_are_down() {
    let servers = LogServers::new(4);
    let start_host = async |cluster: Cluster, indices: [usize; 3]| {
        let cluster = Cluster { log_servers: Some(servers.clone()), ..cluster };
        let urls = indices.map(|index| servers.0[index].get_url().to_owned()).to_vec();
        let result = cluster.try_start_host(|connection| connection, |config| config.log_servers = urls).await;
        result.err().map(|error| error.to_string()).unwrap_or_default()
    };
    let error = start_host(Cluster::default(), [0, 1, 3]).await;
    assert!(error.contains("servers in 3 zones") && error.contains("log-3:7500 is in zone zone-0"), "{error}");
    let error = start_host(create_unfinalized_cluster(), [0, 1, 2]).await;
    assert!(error.contains("run `wakedisk finalize`"), "{error}");
    servers.0[0].kill();
    servers.0[1].pause();
    assert_eq!(start_host(Cluster::default(), [0, 1, 2]).await, "");
}

#[tokio::test(start_paused = true)]
async fn member_that_opens_no_stream_has_failed() {
    let mut scenario = start_scenario().await;
    let refusal = LogFault::Refuse(wakedisk_log_protocol::LogServerError::Full("no segment is free".into()));
    scenario.holder.server_connections.0[0]
        .set_interceptor(move |request| (request.get_kind() == "open").then(|| refusal.clone()));
    scenario.get_server(1).restart();
    run_flushes(&mut scenario, 15).await;
    assert_eq!(list_groups(&scenario), [[1, 2]]);
    let open_count = scenario.holder.server_connections.0[2].count_requests("open");
    assert!(open_count < 20, "open_count={open_count}");
}

#[tokio::test(start_paused = true)]
async fn member_that_opens_streams_slowly_stays() {
    let mut scenario = start_scenario().await;
    let delay = LogFault::DelayRequest(Duration::from_millis(1500));
    scenario.holder.server_connections.0[0]
        .set_interceptor(move |request| (request.get_kind() == "open").then(|| delay.clone()));
    scenario.get_server(1).kill();
    assert_no_flush_delayed(&mut scenario, 15).await;
    assert_eq!(list_groups(&scenario), [[0, 2]; 2]);
}

#[tokio::test(start_paused = true)]
async fn restart_with_waiting_guests_accepts_too_few_zones() {
    let servers = LogServers::new(4);
    let cluster = Cluster { log_servers: Some(servers.clone()), ..Cluster::default() };
    let urls = [0, 1, 3].map(|index| servers.0[index].get_url().to_owned()).to_vec();
    let start_kind = wakedisk_engine::StartKind::Restart;
    let host =
        start_passive_host(&cluster, |config| (config.log_servers, config.start_kind) = (urls, start_kind)).await;
    sleep_seconds(5).await;
    assert_eq!(host.get_metric("log_server_members"), 2.0);
}
