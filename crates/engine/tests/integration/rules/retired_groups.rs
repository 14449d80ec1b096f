//! What becomes of the records in a group of log servers that gets no new ones.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_log_protocol::Request;
use wakedisk_test_support::{LogFault, LogServers, TestLogServer};

use super::script::*;
use super::server_commits::start_scenario;
use super::server_groups::{list_groups, run_flushes};
use crate::fixture::sleep_seconds;

/// Destroys the holder together with the server `server_index`, and asserts that the peer finds every flush.
async fn assert_recovered_without_server(scenario: &Scenario, server_index: usize) {
    scenario.holder.process.crash();
    scenario.get_server(server_index).kill();
    let disk = timeout(Duration::from_secs(5), start_forced_wake(&scenario.peer, "disk")).await;
    scenario.image.assert_equal(&disk.expect("the takeover waits")).await;
}

#[tokio::test(start_paused = true)]
async fn group_that_loses_a_zone_needs_no_checkpoint_to_survive_the_loss_of_another() {
    for fail_server in [TestLogServer::kill, TestLogServer::pause, TestLogServer::wipe] {
        for second_index in [1, 2] {
            let mut scenario = start_scenario().await;
            scenario.write_and_flush([20]).await;
            fail_server(scenario.get_server(0));
            run_flushes(&mut scenario, 5).await;
            assert_eq!(scenario.holder.get_metric("checkpoints"), 0.0);
            assert_eq!(list_groups(&scenario)[0], [1, 2]);
            assert_recovered_without_server(&scenario, second_index).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn member_stays_listed_while_another_lacks_a_batch() {
    let mut scenario = start_scenario().await;
    // Only the servers 0 and 2 get the first record. Until that request's timeout, server 1 looks healthy.
    scenario.holder.server_connections.0[1].set_interceptor(|request| {
        matches!(request, Request::Append { batch, .. } if batch.number == 1).then_some(LogFault::LoseRequest)
    });
    scenario.write_and_flush([20]).await;
    scenario.get_server(0).kill();
    sleep_seconds(3).await;
    assert_eq!(list_groups(&scenario), [vec![0, 1, 2], vec![1, 2]]);
    sleep_seconds(6).await;
    assert_eq!(list_groups(&scenario), [[1, 2]]);
    assert_recovered_without_server(&scenario, 2).await;
}

#[tokio::test(start_paused = true)]
async fn group_that_still_gets_records_loses_no_member() {
    let mut scenario = start_scenario().await;
    // No further group opens in time.
    let delay = LogFault::DelayRequest(Duration::from_millis(4500));
    scenario.holder.server_connections.0[1]
        .set_interceptor(move |request| (request.get_kind() == "open").then(|| delay.clone()));
    scenario.write_and_flush([20]).await;
    scenario.holder.server_connections.0[0].set_partitioned(true);
    run_flushes(&mut scenario, 4).await;
    assert_eq!(list_groups(&scenario), [[0, 1, 2]]);
}

#[tokio::test(start_paused = true)]
async fn retired_group_is_checkpointed_only_once_two_of_its_members_are_lost() {
    for fail_server in [TestLogServer::kill, TestLogServer::pause, TestLogServer::restart] {
        let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
        sleep_seconds(2).await;
        scenario.write_and_flush([20]).await;
        let members = list_groups(&scenario).remove(0);
        scenario.get_server(members[0]).set_sync_time(Duration::from_millis(120));
        run_flushes(&mut scenario, 4).await;
        let groups = list_groups(&scenario);
        assert!(groups.len() == 2 && groups[0] == members, "groups={groups:?}");
        // No request to the active group shows this failure.
        fail_server(scenario.get_server(members[0]));
        run_flushes(&mut scenario, 4).await;
        assert_eq!(list_groups(&scenario)[0], members[1..]);
        assert_eq!(scenario.holder.get_metric("checkpoints"), 0.0);
        fail_server(scenario.get_server(members[1]));
        sleep_seconds(5).await;
        assert_eq!(list_groups(&scenario).len(), 1);
        assert_recovered_without_server(&scenario, members[2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn group_of_two_needs_no_checkpoint_while_its_failed_member_runs() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(6)).await;
    [0, 3].into_iter().for_each(|index| scenario.get_server(index).kill());
    run_flushes(&mut scenario, 3).await;
    let members = list_groups(&scenario).pop().unwrap();
    // Its status is answered, and its appends are not.
    let connection = scenario.holder.server_connections.0[members[0]].clone();
    connection.set_interceptor(|request| (*request != Request::Status).then_some(LogFault::LoseRequest));
    run_flushes(&mut scenario, 4).await;
    connection.clear_interceptor();
    assert_eq!((&list_groups(&scenario)[0], scenario.holder.get_metric("checkpoints")), (&members, 0.0));
    assert_recovered_without_server(&scenario, members[1]).await;
}

#[tokio::test(start_paused = true)]
async fn retired_groups_leave_room_for_new_ones() {
    let mut scenario = Scenario::start_with_servers(LogServers::new(60)).await;
    for _ in 0..18 {
        let members = list_groups(&scenario).pop().unwrap();
        let member = members.iter().find(|index| *index % 3 == 0).expect("the group has no server in zone 0");
        scenario.get_server(*member).kill();
        run_flushes(&mut scenario, 1).await;
        assert!(list_groups(&scenario).len() <= 13, "groups={:?}", list_groups(&scenario));
    }
}

#[tokio::test(start_paused = true)]
async fn stream_of_a_retired_group_does_not_count_as_load() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    scenario.get_server(0).kill();
    sleep_seconds(6).await;
    let status = scenario.get_server(1).get_status().unwrap();
    assert_eq!((status.stream_count, status.open_stream_count), (2, 1));
}
