//! Which answers of log servers let a takeover proceed.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{EngineError, RequestScope};
use wakedisk_log_protocol::Request;
use wakedisk_test_support::{Fault, LogFault, LogServers, Method, TestLogServer};

use super::{flush_to_two_servers, set_fault, start_scenario, start_stalled_wake};
use crate::fixture::{Cluster, Image, parse_name, sleep_seconds};
use crate::rules::script::*;
use crate::rules::server_commits::list_streams;

#[tokio::test(start_paused = true)]
async fn waits_only_for_the_commit_lease_when_any_one_server_is_lost() {
    let failures: [fn(&TestLogServer); 4] =
        [TestLogServer::kill, TestLogServer::pause, TestLogServer::wipe, TestLogServer::restart];
    for (fail_server, index) in failures.into_iter().flat_map(|failure| (0..3).map(move |index| (failure, index))) {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0, 1]).await;
        flush_to_two_servers(&mut scenario, [1, 2]).await;
        scenario.holder.process.crash();
        fail_server(scenario.get_server(index));
        let started_at = Instant::now();
        let disk = start_forced_wake(&scenario.peer, "disk").await;
        assert!(started_at.elapsed() < Duration::from_millis(600), "index={index}, elapsed={:?}", started_at.elapsed());
        scenario.image.assert_equal(&disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_every_flush_after_all_machines_lose_power() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    (0..3).for_each(|index| scenario.get_server(index).lose_power());
    let wake = start_stalled_wake(&scenario, "refused or reset").await;
    (0..3).for_each(|index| scenario.get_server(index).start());
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn either_member_of_a_group_of_two_suffices() {
    for index in 0..2 {
        let mut scenario = start_scenario().await;
        scenario.get_server(2).kill();
        sleep_seconds(20).await;
        assert_eq!(
            Vec::from_iter(scenario.get_descriptor().server_groups.iter().map(|group| group.members.len())),
            [2]
        );
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();
        scenario.get_server(index).wipe();
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn holder_without_the_bucket_completes_no_flush_after_the_takeover() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    // The holder keeps one server that no fence reaches.
    scenario.peer.server_connections.0[0].set_partitioned(true);
    scenario.holder.server_connections.0[2].clear_interceptor();
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    assert_no_answer(&scenario.other_disk).await;
    scenario.write_blocks([1]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn lease_that_servers_renew_until_a_late_fence_ends_before_the_wake() {
    let (scenario, fences) = (start_scenario().await, CancellationToken::new());
    let has_lease = || scenario.disk.try_read(0, &mut [0; BLOCK_SIZE]);
    scenario.holder.cut_off_store();
    set_fault(&scenario.peer, &[0, 1, 2], "fence", LogFault::Hold(fences.clone()));
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep(Duration::from_millis(1500)).await;
    assert!(has_lease());
    fences.cancel();
    // The answers to its later checks would tell the holder of the fence.
    scenario.holder.server_connections.set_partitioned(true);
    wake.await;
    assert!(!has_lease());
}

#[tokio::test(start_paused = true)]
async fn server_that_was_emptied_shows_no_absence() {
    for is_reopened in [false, true] {
        let mut scenario = start_scenario().await;
        flush_to_two_servers(&mut scenario, [0]).await;
        scenario.holder.process.crash();
        let stream = list_streams(&scenario, 0)[0];
        scenario.get_server(0).wipe();
        if is_reopened {
            scenario.get_server(0).run_request(Request::Open { stream }).unwrap();
        }
        scenario.get_server(1).pause();
        let wake = start_stalled_wake(&scenario, "has lost the log's stream").await;
        scenario.get_server(1).resume();
        scenario.image.assert_equal(&*wake.await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_server_shows_no_absence_beside_a_silent_one() {
    let mut scenario = start_scenario().await;
    let image = scenario.get_server(0).copy_image();
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    scenario.get_server(0).restore_image(&image);
    scenario.get_server(1).pause();
    let wake = start_stalled_wake(&scenario, "it has restarted").await;
    scenario.get_server(1).resume();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn replays_a_record_that_only_a_restarted_server_has() {
    let mut scenario = start_scenario().await;
    let image = scenario.get_server(0).copy_image();
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    scenario.get_server(0).restore_image(&image);
    scenario.get_server(1).restart();
    scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn server_that_found_damage_shows_no_absence() {
    let mut scenario = start_scenario().await;
    let image = scenario.get_server(0).copy_image();
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    scenario.get_server(0).restore_image(&image);
    scenario.get_server(1).stop();
    let intact_image = scenario.get_server(1).copy_image();
    assert!(scenario.get_server(1).corrupt_bytes(&scenario.image.get_block(0)[..16]) > 0);
    scenario.get_server(1).start();
    let wake = start_stalled_wake(&scenario, "it has found damage").await;
    scenario.get_server(1).restore_image(&intact_image);
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn published_end_reveals_the_rollback_of_every_server() {
    let mut scenario = start_scenario().await;
    let images = [0, 1, 2].map(|index| scenario.get_server(index).copy_image());
    scenario.write_and_flush([0]).await;
    sleep_seconds(2).await;
    scenario.holder.process.crash();
    let current_image = scenario.get_server(1).copy_image();
    (0..3).for_each(|index| scenario.get_server(index).restore_image(&images[index]));
    let wake = start_stalled_wake(&scenario, "which was acknowledged").await;
    scenario.get_server(1).restore_image(&current_image);
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn restored_bucket_waits_for_batches_that_were_truncated_since() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    let backup = scenario.cluster.store.copy();
    assert!(scenario.start_checkpoint().await);
    sleep_seconds(5).await;
    scenario.holder.process.crash();
    scenario.peer.process.crash();
    scenario.cluster.store.exchange_objects(&backup);
    scenario.peer = scenario.start_host().await;
    drop(start_stalled_wake(&scenario, "as in a restored bucket").await);
}

#[tokio::test(start_paused = true)]
async fn holder_that_was_taken_over_reattaches_with_its_unflushed_writes() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    scenario.write_blocks([1]).await;
    scenario.recover_log().await;
    scenario.write_and_flush([2]).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn abandonment_outwaits_a_holder_whose_servers_it_cannot_reach() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.peer.server_connections.set_partitioned(true);
    let started_at = Instant::now();
    let wake = start_stalled_wake(&scenario, "timed out").await;
    assert!(try_flush(&scenario.disk).await);
    let held_disks = scenario.peer.engine.abandon_logs("host-0").await.unwrap();
    // The stalled takeover's wait counts.
    assert!(started_at.elapsed() < Duration::from_secs(70), "elapsed={:?}", started_at.elapsed());
    assert_eq!(held_disks, [parse_name("disk"), parse_name("other")]);
    assert_no_answer(&scenario.disk).await;
    drop(wake);
    scenario.holder.process.crash();
    scenario.peer.server_connections.set_partitioned(false);
    sleep_seconds(30).await;
    scenario.cluster.assert_content("disk", &scenario.image).await;
}

#[tokio::test(start_paused = true)]
async fn restore_succeeds_as_soon_as_the_log_is_abandoned() {
    let mut scenario = start_scenario().await;
    scenario.holder.create_snapshot("disk", "v1").await;
    let expected = scenario.image.clone();
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    scenario.peer.server_connections.set_partitioned(true);
    // Its takeover reports the stall until it next reads the descriptor.
    drop(start_forced_wake(&scenario.peer, "other"));
    sleep_seconds(30).await;
    assert!(scenario.peer.engine.get_takeover_stall().is_some());
    // The abandonment then ends between two of those reads.
    scenario.peer.inject_fault(Method::List, "held/", 0, Fault::DelayRequest(Duration::from_millis(400)));
    scenario.peer.engine.abandon_logs("host-0").await.unwrap();
    scenario.peer.engine.restore_snapshot(&parse_name("disk"), &parse_name("v1")).await.unwrap();
    scenario.cluster.assert_content("disk", &expected).await;
}

#[tokio::test(start_paused = true)]
async fn discard_keeps_the_unbroken_chain_that_the_last_server_has() {
    let (mut scenario, name) = (start_scenario().await, parse_name("disk"));
    scenario.write_and_flush([0]).await;
    let expected = scenario.image.clone();
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.server_connections.0[2].clear_interceptor();
    scenario.write_and_flush([0, 1]).await;
    Image::default().write_blocks(&scenario.other_disk, [0]).await;
    assert!(try_flush(&scenario.other_disk).await);
    scenario.holder.process.crash();
    scenario.get_server(0).wipe();
    scenario.get_server(1).kill();
    drop(start_forced_wake(&scenario.peer, "other"));
    sleep_seconds(10).await;
    let heads = || ["disk", "other"].map(|name| scenario.cluster.store.get_object(&format!("heads/{name}/00000000")));
    let original_heads = heads();
    let (disk, loss) = scenario.peer.engine.accept_checkpoint(&name, false).await.unwrap();
    assert_eq!((disk.generation, loss.unwrap().known_flush_count, heads()), (1, 2, original_heads.clone()));
    let loss = scenario.peer.engine.accept_checkpoint(&name, true).await.unwrap().1.unwrap();
    assert_eq!((loss.known_flush_count, loss.other_disks), (2, vec![parse_name("other")]));
    assert_eq!(heads()[1], original_heads[1]);
    expected.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn host_without_log_servers_outwaits_a_holder_whose_descriptor_is_lost() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    scenario.peer.discard_flushes("disk").await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn discard_that_outlasts_its_deadline_leaves_the_loss_to_its_repetition() {
    let (mut scenario, name) = (start_scenario().await, parse_name("disk"));
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    (0..3).for_each(|index| scenario.get_server(index).wipe());
    drop(start_forced_wake(&scenario.peer, "other"));
    sleep_seconds(1).await;
    let engine = &scenario.peer.engine;
    let deadline = engine.get_boot_time() + Duration::from_secs(54);
    let result = RequestScope::run_request(Some(deadline), engine.accept_checkpoint(&name, true)).await;
    assert_eq!(result.err(), Some(EngineError::Expired));
    assert!(engine.accept_checkpoint(&name, true).await.unwrap().1.is_some(), "the repetition reports no loss");
}

#[tokio::test(start_paused = true)]
async fn finds_members_whose_addresses_were_exchanged() {
    for targets in [[1, 0, 2], [1, 2, 0]] {
        let mut scenario = start_scenario().await;
        flush_to_two_servers(&mut scenario, [0]).await;
        scenario.holder.process.crash();
        for (connection, target) in scenario.peer.server_connections.0.iter().zip(targets) {
            let fault = LogFault::Misroute(scenario.get_server(target).clone());
            connection.set_interceptor(move |_| Some(fault.clone()));
        }
        let wake = timeout(Duration::from_secs(5), start_forced_wake(&scenario.peer, "disk"));
        scenario.image.assert_equal(&wake.await.expect("the takeover waits")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_addresses_of_one_member_count_once() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    set_fault(&scenario.peer, &[0, 1], "fence", LogFault::Misroute(scenario.get_server(2).clone()));
    let wake = start_stalled_wake(&scenario, "its address reaches the member of zone zone-2").await;
    scenario.peer.server_connections.0[1].clear_interceptor();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn finds_members_at_the_addresses_in_the_settings_of_the_recoverer() {
    let log_servers = LogServers::new(6);
    let urls = log_servers.list_urls();
    let cluster = Cluster { log_servers: Some(log_servers), ..Cluster::default() };
    let mut scenario = Scenario::start_in_cluster(cluster, |config| config.log_servers = urls[..3].to_vec()).await;
    let recoverer = start_passive_host(&scenario.cluster, |config| config.log_servers = urls[3..].to_vec()).await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    for index in 0..3 {
        let fault = LogFault::Misroute(scenario.get_server(index).clone());
        recoverer.server_connections.0[index].set_partitioned(true);
        recoverer.server_connections.0[index + 3].set_interceptor(move |_| Some(fault.clone()));
    }
    let wake = timeout(Duration::from_secs(5), start_forced_wake(&recoverer, "disk"));
    scenario.image.assert_equal(&wake.await.expect("the takeover waits")).await;
}

#[tokio::test(start_paused = true)]
async fn servers_on_copies_of_their_files_show_no_absence_together() {
    for copied_count in [1, 2] {
        let mut scenario = start_scenario().await;
        let images = [0, 1].map(|index| scenario.get_server(index).copy_image().with_other_identity());
        flush_to_two_servers(&mut scenario, [0]).await;
        scenario.holder.process.crash();
        let current_image = scenario.get_server(1).copy_image();
        (0..3).for_each(|index| scenario.get_server(index).restart());
        (0..copied_count).for_each(|index| scenario.get_server(index).restore_image(&images[index]));
        if copied_count == 2 {
            drop(start_stalled_wake(&scenario, "it runs on a copy of its file").await);
            scenario.get_server(1).restore_image(&current_image);
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}
