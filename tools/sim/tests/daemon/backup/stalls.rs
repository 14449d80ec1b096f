//! Hosts and objects that stall, on either side.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use wakedisk_api::WakeRequest;
use wakedisk_block::BLOCK_BYTES;
use wakedisk_test_support::Method;

use super::faults::hold_request;
use super::{MINUTE, Options, Pair, configure_engine, get_streaming_client};

#[tokio::test(start_paused = true)]
async fn the_disks_of_a_stalled_host_stop_no_other() {
    const STALLED_DISK_COUNT: u64 = 96;
    let pair = Pair::start(Options { interval: Duration::from_secs(5), ..Options::default() }).await;
    let stalled = pair.source_cluster.start_host(configure_engine).await;
    for name in (0..STALLED_DISK_COUNT).map(|index| format!("agent-{index}")) {
        stalled.client.create_disk(&name, BLOCK_BYTES).await.unwrap();
        stalled.client.wake_disk(&name, &WakeRequest::default()).await.unwrap();
    }
    pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    let _tokens = hold_request(&stalled, Method::Put, "heads/", 0);
    sleep(MINUTE).await;
    for point_count in 2..5 {
        pair.write_blocks("disk", [0]).await;
        sleep(MINUTE + MINUTE / 4).await;
        assert_eq!(pair.list_points("disk").await.len(), point_count);
    }
    let report = pair.target().client.get_backup_status().await.unwrap().last_pass.unwrap().report;
    assert_eq!((report.current_count, report.behind_count), (1, STALLED_DISK_COUNT));
}

#[tokio::test(start_paused = true)]
async fn skips_a_source_url_whose_host_cannot_read_its_store() {
    let pair = Pair::start(Options { host_count: 2, ..Options::default() }).await;
    for index in 0..20 {
        pair.source().client.create_disk(&format!("disk-{index}"), BLOCK_BYTES).await.unwrap();
    }
    let (_tokens, start) = (hold_request(&pair.sources[1], Method::Get, "", 0), Instant::now());
    pair.run_backup().await;
    assert!(start.elapsed() < Duration::from_secs(20), "elapsed={:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_pass_and_a_verification_end_if_a_job_fails_late() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.update_disk("disk", [0]).await;
    let _tokens = hold_request(pair.source(), Method::Get, "packs/", 0);
    let report = timeout(15 * MINUTE, pair.try_run_backup()).await.unwrap();
    assert!(report.behind[0].reason.starts_with("source: "), "{report:?}");
    assert_eq!(timeout(15 * MINUTE, pair.verify_backup()).await.unwrap().problem_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_never_ends_is_reported() {
    let pair = Pair::start(Options { interval: 10 * MINUTE, ..Options::default() }).await;
    pair.create_disk("disk", 10).await;
    let _tokens = hold_request(pair.target(), Method::Put, "packs/", 0);
    sleep(17 * MINUTE).await;
    let report = pair.target().client.get_backup_status().await.unwrap().last_pass.unwrap().report;
    assert!(report.behind[0].reason.contains("no result"), "{report:?}");
}

/// The time is simulated, so this counts round trips in series.
#[tokio::test(start_paused = true)]
async fn verification_of_small_disks_overlaps_their_round_trips() {
    const DISK_COUNT: u32 = 128;
    let pair = Pair::start(Options::default()).await;
    for index in 0..DISK_COUNT {
        pair.create_disk(&format!("disk-{index}"), 2).await;
    }
    pair.run_backup().await;
    [pair.source(), pair.target()].iter().for_each(|host| host.connection.set_latency(50..51));
    let (client, mut durations) = (get_streaming_client(pair.target()), Vec::new());
    for (name, expected_count) in [(Some("disk-0".to_owned()), 1), (None, DISK_COUNT)] {
        let start = Instant::now();
        let report = client.verify_backup(&wakedisk_api::BackupVerifyRequest { name }, drop).await.unwrap();
        assert_eq!((report.compared_count, report.problem_count), (expected_count.into(), 0));
        durations.push(start.elapsed());
    }
    assert!(durations[1] < durations[0] * DISK_COUNT / 25, "durations={durations:?}");
}
