//! How a takeover and `fsck` read records while log servers fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_engine::WakeMode;
use wakedisk_log_protocol::{LogServerError, Request};
use wakedisk_test_support::{LogFault, Method};

use super::{assert_damaged, flush_to_two_servers, set_fault, start_scenario, start_stalled_wake};
use crate::fixture::{Gate, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

/// Crashes the holder with an unacknowledged write of block 1 that only server 0 has. The peer hears from server 2 last.
async fn crash_with_unacknowledged_record(scenario: &Scenario) -> Image {
    let mut image = scenario.image.clone();
    scenario.holder.cut_off_store();
    set_fault(&scenario.holder, &[1, 2], "append", LogFault::LoseRequest);
    image.write_blocks(&scenario.disk, [1]).await;
    assert!(timeout(Duration::from_millis(100), scenario.disk.flush()).await.is_err());
    scenario.holder.process.crash();
    scenario.peer.server_connections.0[2].set_latency(50..51);
    image
}

#[tokio::test(start_paused = true)]
async fn does_without_an_unacknowledged_record_whose_only_copy_is_unreadable() {
    let refusal = LogFault::Refuse(LogServerError::Unavailable("reset".into()));
    for fault in [Some(refusal), Some(LogFault::LoseRequest), None] {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0]).await;
        let unacknowledged = crash_with_unacknowledged_record(&scenario).await;
        match fault {
            Some(fault) => set_fault(&scenario.peer, &[0], "read", fault),
            None => assert!(scenario.get_server(0).corrupt_bytes(&unacknowledged.get_block(1)[..16]) > 0),
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_recoverer_with_a_longer_tail_changes_no_opened_disk() {
    let (mut scenario, swaps) = (start_scenario().await, Gate::default());
    scenario.write_and_flush([0]).await;
    crash_with_unacknowledged_record(&scenario).await;
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &swaps), hold_after(DESCRIPTOR_PUT, 2, &Gate::default())]);
    drop(start_forced_wake(&scenario.peer, "other"));
    swaps.wait_until_reached().await;
    let other_recoverer = scenario.start_host().await;
    other_recoverer.server_connections.0[0].set_partitioned(true);
    scenario.image.assert_equal(&*start_forced_wake(&other_recoverer, "disk").await).await;
    other_recoverer.sleep_disk("disk").await;
    scenario.peer.connection.clear_interceptor();
    release_requests(&swaps).await;
    scenario.cluster.assert_content("disk", &scenario.image).await;
}

#[tokio::test(start_paused = true)]
async fn waits_while_the_servers_with_a_record_do_not_return_it() {
    let mut scenario = start_scenario().await;
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    set_fault(&scenario.peer, &[0, 1], "read", LogFault::LoseRequest);
    let wake = start_stalled_wake(&scenario, "does not return").await;
    scenario.peer.server_connections.0[1].clear_interceptor();
    scenario.image.assert_equal(&*wake.await).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_copies_fail_only_their_disk_and_only_if_none_is_intact() {
    for (damaged_servers, is_recoverable) in [(&[0][..], true), (&[1], true), (&[0, 1], false)] {
        let (mut scenario, mut other_image) = (start_scenario().await, Image::default());
        other_image.write_blocks(&scenario.other_disk, [0]).await;
        assert!(try_flush(&scenario.other_disk).await);
        flush_to_two_servers(&mut scenario, [0]).await;
        scenario.holder.process.crash();
        for index in damaged_servers {
            assert!(scenario.get_server(*index).corrupt_bytes(&scenario.image.get_block(0)[..16]) > 0);
        }
        other_image.assert_equal(&*start_forced_wake(&scenario.peer, "other").await).await;
        match scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await {
            result if is_recoverable => scenario.image.assert_equal(&result.unwrap()).await,
            result => assert_damaged(result),
        }
    }
}

/// Crashes the holder with overlapping records of four disks, in two server groups and in the main bucket.
async fn crash_busy_holder(scenario: &Scenario, flush_count: u64) -> Vec<(String, Image)> {
    let create_disk = async |index| {
        let name = format!("busy-{index}");
        (scenario.holder.create_awake_disk(&name).await, name, Image::default())
    };
    let mut disks = join_all((0..4).map(create_disk)).await;
    // No checkpoint is stored, so the retired groups stay in the descriptor.
    set_script(&scenario.holder, [lose_requests(PACK_PUT)]);
    for phase in 0..3 {
        match phase {
            1 => set_fault(&scenario.holder, &[0, 1], "append", LogFault::Refuse(LogServerError::Full("full".into()))),
            2 => scenario.holder.server_connections.0.iter().for_each(|connection| connection.clear_interceptor()),
            _ => {}
        }
        sleep_seconds(10 * u64::from(phase == 2)).await;
        let flush_disk = async |(disk, _, image): &mut (Arc<wakedisk_engine::Disk>, String, Image)| {
            for index in 0..if phase == 0 { flush_count } else { 20 } {
                image.write_blocks(disk, [index % 50, index * 7 % 50]).await;
                disk.flush().await.unwrap();
            }
        };
        join_all(disks.iter_mut().map(flush_disk)).await;
    }
    scenario.holder.process.crash();
    assert!(scenario.get_descriptor().server_groups.len() > 1 && scenario.holder.get_metric("commit_objects") > 0.0);
    disks.into_iter().map(|(_, name, image)| (name, image)).collect()
}

#[tokio::test(start_paused = true)]
async fn peers_without_log_servers_repack_shares_beside_a_silent_server() {
    let scenario = start_scenario().await;
    let disks = crash_busy_holder(&scenario, 100).await;
    scenario.get_server(2).pause();
    let start_host = |_| start_passive_host(&scenario.cluster, |config| config.log_size_target = 1 << 20);
    let hosts = join_all((0..4).map(start_host)).await;
    for (name, image) in &disks {
        image.assert_equal(&*start_forced_wake(&hosts[0], name).await).await;
    }
    assert!(hosts.iter().map(|host| host.get_metric("repacked_shares")).sum::<f64>() >= 3.0);
}

#[tokio::test(start_paused = true)]
async fn reads_a_log_within_its_size_target_without_peers_and_from_every_member() {
    let scenario = start_scenario().await;
    let mut image = Image::default();
    for index in 0..48 {
        image.write_blocks(&scenario.disk, index * 64..(index + 1) * 64).await;
        assert!(try_flush(&scenario.disk).await);
    }
    scenario.holder.process.crash();
    let host = start_passive_host(&scenario.cluster, |config| config.log_size_target = 16 << 20).await;
    host.connection.set_latency(50..51);
    host.server_connections.0[2].set_latency(5..6);
    image.assert_equal(&*start_forced_wake(&host, "other").then(|_| start_forced_wake(&host, "disk")).await).await;
    assert_eq!(scenario.peer.get_metric("repacked_shares"), 0.0);
    let read_counts = Vec::from_iter(host.server_connections.0.iter().map(|server| server.count_requests("read")));
    assert!(read_counts.iter().all(|count| *count >= 2), "read_counts={read_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn hedges_no_read_of_a_member_that_keeps_answering() {
    let mut read_counts = Vec::new();
    for delay_step in [Duration::ZERO, Duration::from_millis(150)] {
        let mut scenario = start_scenario().await;
        for index in 0..48 {
            scenario.write_and_flush(index * 64..(index + 1) * 64).await;
        }
        scenario.holder.process.crash();
        for connection in &scenario.peer.server_connections.0 {
            let mut delay = Duration::ZERO;
            connection.set_interceptor(move |request| {
                let is_probe = matches!(request, Request::Read { ranges, .. } if ranges[0].length == 0);
                (request.get_kind() == "read" && !is_probe).then(|| {
                    delay += delay_step;
                    LogFault::DelayResponse(delay)
                })
            });
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
        read_counts.push(scenario.peer.server_connections.count_requests("read"));
    }
    assert!(read_counts[0] >= 6 && read_counts[0] == read_counts[1], "read_counts={read_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn follower_gets_the_released_head_and_its_runs_from_the_recoverer() {
    let (mut scenario, swaps) = (start_scenario().await, Gate::default());
    let urls = scenario.cluster.log_servers.as_ref().unwrap().list_urls();
    scenario.cluster.cache_capacity = 16 << 20;
    let follower = start_passive_host(&scenario.cluster, |config| config.log_servers = urls).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &swaps)]);
    drop(start_forced_wake(&scenario.peer, "other"));
    swaps.wait_until_reached().await;
    let wake = start_forced_wake(&follower, "disk");
    sleep_seconds(1).await;
    set_script(&follower, [lose_requests(|request| request.method == Method::Get)]);
    scenario.peer.connection.clear_interceptor();
    swaps.open();
    let disk = timeout(Duration::from_secs(1), wake).await.expect("the wake waits for a GET");
    assert!(try_read(&disk).await, "the first read waits for a GET");
    follower.connection.clear_interceptor();
    scenario.image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn host_that_loses_the_claim_lists_no_lane() {
    let (scenario, claim) = (start_scenario().await, Gate::default());
    let (follower, list_count) = (scenario.start_host().await, Arc::new(AtomicUsize::new(0)));
    scenario.holder.process.crash();
    let counter = list_count.clone();
    let count_lists = Box::new(move |request: &wakedisk_test_support::Request<'_>| {
        counter.fetch_add((request.method == Method::List && request.key.starts_with("logs/")).into(), Relaxed);
        None
    });
    let (descriptor_key, gate) = (scenario.descriptor_key.clone(), claim.clone());
    let hold_claim = Box::new(move |request: &wakedisk_test_support::Request<'_>| {
        (request.method == Method::Put && request.key == descriptor_key).then(|| gate.hold_request())
    });
    set_script(&follower, [count_lists, hold_claim]);
    let wake = start_forced_wake(&follower, "disk");
    claim.wait_until_reached().await;
    scenario.recover_log().await;
    sleep(Duration::from_millis(100)).await;
    claim.open();
    wake.await;
    assert_eq!(list_count.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn recovers_a_log_whose_index_exceeds_the_memory() {
    let scenario = start_scenario().await;
    let disks = crash_busy_holder(&scenario, 1500).await;
    let host = start_passive_host(&scenario.cluster, |config| config.memory_limit = 1 << 20).await;
    for (name, image) in &disks {
        image.assert_equal(&*start_forced_wake(&host, name).await).await;
    }
    assert!(host.server_connections.0[0].count_requests("fence") > 4, "expected a pass for each disk");
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_failed_members_and_damaged_batches_without_fencing() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    sleep_seconds(2).await;
    assert_eq!(scenario.peer.check_disks().await.problems, [""; 0]);
    assert_eq!(scenario.peer.server_connections.count_requests("fence"), 0);
    scenario.holder.process.crash();
    let assert_problem = async |expected: &str| {
        let problems = scenario.peer.check_disks().await.problems;
        assert!(problems.iter().any(|problem| problem.contains(expected)), "problems={problems:?}");
    };
    (0..2).for_each(|index| assert!(scenario.get_server(index).corrupt_bytes(&scenario.image.get_block(0)[..16]) > 0));
    assert_problem("is intact on fewer than two servers").await;
    scenario.get_server(2).restart();
    assert_problem("log-2:7500 in server group 0").await;
}

#[tokio::test(start_paused = true)]
async fn damaged_record_fails_only_its_disk_beside_an_emptied_server() {
    let (mut scenario, mut other_image) = (start_scenario().await, Image::default());
    other_image.write_blocks(&scenario.other_disk, [0]).await;
    assert!(try_flush(&scenario.other_disk).await);
    flush_to_two_servers(&mut scenario, [0]).await;
    scenario.holder.process.crash();
    scenario.get_server(2).wipe();
    (0..2).for_each(|index| assert!(scenario.get_server(index).corrupt_bytes(&scenario.image.get_block(0)[..16]) > 0));
    let name = parse_name("disk");
    let wake = timeout(Duration::from_secs(20), scenario.peer.engine.wake_disk(&name, WakeMode::Force));
    assert_damaged(wake.await.expect("the takeover waits"));
    other_image.assert_equal(&*start_forced_wake(&scenario.peer, "other").await).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_names_the_servers_that_a_stalled_takeover_waits_for() {
    for is_rolled_back in [false, true] {
        let mut scenario = start_scenario().await;
        let images = [0, 1, 2].map(|index| scenario.get_server(index).copy_image());
        scenario.write_and_flush([0]).await;
        sleep_seconds(2).await;
        scenario.holder.process.crash();
        (0..3).for_each(|index| scenario.get_server(index).stop());
        assert!(scenario.get_server(0).corrupt_bytes(&scenario.image.get_block(0)[..16]) > 0);
        for (index, image) in images.iter().enumerate() {
            let server = scenario.get_server(index);
            if is_rolled_back { server.restore_image(image) } else { server.start() }
        }
        let cause = if is_rolled_back { "which was acknowledged" } else { "it has found damage" };
        drop(start_stalled_wake(&scenario, cause).await);
        let problems = scenario.peer.check_disks().await.problems.join("\n");
        let is_named = |index| problems.contains(&format!("log-{index}:7500 in server group 0"));
        assert!((0..3).all(is_named) && problems.contains(cause), "problems={problems}");
    }
}
