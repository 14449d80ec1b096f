//! A guest continues from its write journal with every completed write, or is refused.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig, EngineError};
use wakedisk_journal::{Budget, MappedFile, SEGMENT_SIZE};
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{BLOCK_BYTES, Cluster, Gate, Host, Image, Journal, sleep_seconds};

/// Returns a scenario whose `disk` has a journal, one flushed block and one unflushed block.
async fn start_scenario() -> (Scenario, Journal) {
    let mut scenario = Scenario::start().await;
    let journal = Journal::start(&scenario.disk);
    scenario.write_and_flush([0]).await;
    scenario.write_blocks([1]).await;
    (scenario, journal)
}

/// Crashes the holder, and makes the next process the holder.
async fn crash_and_resume(scenario: &mut Scenario, journal: &Journal) {
    scenario.holder.process.crash();
    scenario.holder = scenario.start_host().await;
    scenario.disk = journal.resume_disk(&scenario.holder).await.unwrap();
    scenario.image.assert_equal(&scenario.disk).await;
}

async fn flush_and_assert_durable(scenario: &Scenario) {
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}

async fn assert_refused(scenario: &Scenario, journal: &Journal, expected_cause: &str) {
    scenario.holder.process.crash();
    let error = journal.resume_disk(&scenario.start_host().await).await.map(drop).unwrap_err();
    assert!(error.is_final_refusal() && error.to_string().contains(expected_cause), "{error}");
}

#[tokio::test(start_paused = true)]
async fn keeps_unflushed_writes_and_trims_without_publishing_them() {
    let (mut scenario, journal) = start_scenario().await;
    for round in 0..3 {
        scenario.write_blocks(10 * round + 2..10 * round + 30).await;
        scenario.image.trim_blocks(&scenario.disk, 20 + round..22 + round).await;
        crash_and_resume(&mut scenario, &journal).await;
        assert_eq!((scenario.disk.get_status().generation, scenario.disk.get_content_version()), (1, None));
    }
    flush_and_assert_durable(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn cuts_again_the_generations_whose_flushes_were_in_flight() {
    let (mut scenario, journal) = start_scenario().await;
    set_script(&scenario.holder, [lose_requests(SLOT_PUT), lose_requests(PACK_PUT)]);
    for blocks in [2..3, FULL_PACK, 3..4] {
        scenario.write_blocks(blocks).await;
        assert!(!try_flush(&scenario.disk).await);
    }
    let flushed = scenario.image.clone();
    scenario.write_blocks([2, 300]).await;
    crash_and_resume(&mut scenario, &journal).await;
    sleep_seconds(1).await;
    assert_eq!(scenario.disk.get_status().durable_generation, 4);
    crash_and_resume(&mut scenario, &journal).await;
    scenario.image = flushed;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn does_not_wait_for_the_lease_of_its_predecessor() {
    let (scenario, journal) = start_scenario().await;
    scenario.holder.process.crash();
    let (successor, start) = (scenario.start_host().await, Instant::now());
    journal.resume_disk(&successor).await.unwrap();
    assert!(start.elapsed() < EngineConfig::default().commit_lease_duration / 2, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn journal_stays_locked_while_its_disk_is_open() {
    let (scenario, directory) = (Scenario::start().await, tempfile::tempdir_in("/dev/shm").unwrap());
    let path = directory.path().join("journal");
    let file = MappedFile::create(&path, 0, 0).unwrap();
    scenario.disk.start_journal(Box::new(file), Budget::new(1 << 20), Vec::new());
    assert!(MappedFile::open(&path, 0, 0).is_err());
    scenario.holder.engine.suspend_disk(scenario.disk.name()).await.unwrap();
    MappedFile::open(&path, 0, 0).unwrap();
}

#[tokio::test(start_paused = true)]
async fn leaves_the_log_of_a_later_holder_alone() {
    let (scenario, journal) = start_scenario().await;
    scenario.holder.process.crash();
    let woken = start_forced_wake(&scenario.peer, "disk").await;
    let epoch = woken.get_status().epoch;
    assert_refused(&scenario, &journal, "was woken").await;
    assert!(try_flush(&woken).await && woken.get_status().epoch == epoch);
}

#[tokio::test(start_paused = true)]
async fn resumes_after_a_peer_has_taken_the_log_over_and_collected() {
    let (mut scenario, journal) = start_scenario().await;
    scenario.write_blocks(FULL_PACK).await;
    sleep_seconds(1).await;
    scenario.holder.process.crash();
    scenario.recover_log().await;
    scenario.peer.collect_garbage().await;
    crash_and_resume(&mut scenario, &journal).await;
    // A checkpoint that publishes no write must keep the watermark below the pack.
    scenario.begin_sealing().await;
    scenario.holder.pause_for_takeover().await;
    scenario.peer.collect_garbage().await;
    flush_and_assert_durable(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_a_journal_that_had_no_space_until_the_next_flush_is_durable() {
    for is_flushed in [false, true] {
        let (mut scenario, journal) = start_scenario().await;
        journal.storage.set_full(true);
        scenario.write_blocks(2..100).await;
        journal.storage.set_full(false);
        assert!(!scenario.disk.has_complete_journal());
        if is_flushed {
            scenario.write_and_flush([100]).await;
            scenario.write_blocks([101]).await;
            assert!(scenario.disk.has_complete_journal());
            crash_and_resume(&mut scenario, &journal).await;
        } else {
            assert_refused(&scenario, &journal, "lacks completed writes").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_the_suspension_of_another_attachment() {
    let scenario = Scenario::start().await;
    let journal = Journal::start(&scenario.disk);
    scenario.holder.process.crash();
    start_forced_wake(&scenario.peer, "disk").await;
    scenario.peer.engine.suspend_disk(scenario.disk.name()).await.unwrap();
    assert_refused(&scenario, &journal, "was woken").await;
}

#[tokio::test(start_paused = true)]
async fn refuses_the_journal_of_an_earlier_process() {
    let (mut scenario, journal) = start_scenario().await;
    let mut outdated = journal.clone();
    outdated.storage = journal.storage.take_snapshot();
    crash_and_resume(&mut scenario, &journal).await;
    scenario.write_blocks([2]).await;
    assert_refused(&scenario, &outdated, "was woken").await;
}

#[tokio::test(start_paused = true)]
async fn resumes_whichever_request_of_a_resumption_its_process_crashes_at() {
    for fault in [Fault::LoseRequest, Fault::LoseResponse] {
        for request_count in 0.. {
            let (mut scenario, journal) = start_scenario().await;
            scenario.holder.process.crash();
            let (successor, reached) = (scenario.start_host().await, Gate::default());
            let (mut remaining_count, gate, fault) = (request_count, reached.clone(), fault.clone());
            successor.connection.set_interceptor(move |request| {
                // The requests of the lanes are alike.
                remaining_count -= i32::from(!request.key.starts_with("logs/") || request.key.ends_with("descriptor"));
                (remaining_count < 0).then(|| fault.clone()).inspect(|_| gate.mark_reached())
            });
            let is_finished = tokio::select! {
                biased;
                () = reached.wait_until_reached() => false,
                result = journal.start_resumption(&successor) => result.unwrap().map(|_| true).unwrap(),
            };
            tokio::time::sleep(Duration::from_millis(10)).await;
            successor.process.crash();
            crash_and_resume(&mut scenario, &journal).await;
            flush_and_assert_durable(&scenario).await;
            if is_finished {
                assert!(request_count > 5, "request_count={request_count}");
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_disk_that_has_slept() {
    let (scenario, journal) = start_scenario().await;
    scenario.holder.sleep_disk("disk").await;
    assert_refused(&scenario, &journal, "slept").await;
}

#[tokio::test(start_paused = true)]
async fn refuses_an_evicted_attachment_without_records() {
    let scenario = Scenario::start().await;
    let (journal, head_swap) = (Journal::start(&scenario.disk), Gate::default());
    scenario.holder.process.crash();
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &head_swap)]);
    drop(start_forced_wake(&scenario.peer, "disk"));
    head_swap.wait_until_reached().await;
    assert_refused(&scenario, &journal, "was woken").await;
}

#[tokio::test(start_paused = true)]
async fn refuses_an_abandoned_guest_even_before_its_disk_is_released() {
    let (scenario, journal) = start_scenario().await;
    scenario.holder.cut_off_store();
    tokio::time::timeout(Duration::from_secs(1), scenario.disk.abandon_attachment()).await.unwrap_err();
    assert_refused(&scenario, &journal, "the state of its guest").await;
}

#[tokio::test(start_paused = true)]
async fn ends_a_crash_loop_but_not_crashes_that_are_far_apart() {
    let (mut scenario, journal) = start_scenario().await;
    for index in 0..2 * 32 {
        crash_and_resume(&mut scenario, &journal).await;
        sleep_seconds(if index == 31 { 11 } else { 1 }).await;
    }
    scenario.holder.process.crash();
    let result = journal.resume_disk(&scenario.start_host().await).await.map(drop);
    assert!(matches!(&result, Err(EngineError::Conflict(cause)) if cause.contains("32 times")), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn overwrites_without_a_flush_need_bounded_space() {
    let mut scenario = Scenario::start().await;
    let journal = Journal::start_with_budget(&scenario.disk, Budget::new(16 * SEGMENT_SIZE as u64));
    for _ in 0..200 {
        scenario.write_blocks(0..20).await;
    }
    crash_and_resume(&mut scenario, &journal).await;
}

#[tokio::test(start_paused = true)]
async fn bulk_writes_survive_in_a_small_journal_while_gc_moves_and_deletes_their_packs() {
    const PACK_BLOCK_COUNT: u64 = 32;
    for spill_extent_count in [1 << 16, 16] {
        let cluster = Cluster::default();
        let configure = |config: &mut EngineConfig| {
            (config.pack_size, config.index.spill_extent_count) = (PACK_BLOCK_COUNT * BLOCK_BYTES, spill_extent_count);
        };
        let mut host: Host = cluster.start_configured_host(configure).await;
        let (mut disk, mut image): (Arc<Disk>, _) = (host.create_awake_disk("disk").await, Image::default());
        let (journal, mut moved_bytes) = (Journal::start_with_budget(&disk, Budget::new(1 << 20)), 0.0);
        for round in 1..=200 {
            // The last block is never overwritten, so GC must move it to delete its pack.
            image.write_blocks(&disk, (1..PACK_BLOCK_COUNT).chain([16 * (round + 2)])).await;
            sleep_seconds(1).await;
            if round % 40 == 0 {
                sleep_seconds(round / 10).await;
                moved_bytes += host.get_metric("gc_moved_bytes");
                assert_eq!(host.get_metric("gc_errors"), 0.0);
                host.process.crash();
                host = cluster.start_configured_host(configure).await;
                disk = journal.resume_disk(&host).await.unwrap();
                image.assert_equal(&disk).await;
            }
        }
        assert!(moved_bytes > 0.0 && disk.get_status().generation == 0);
        disk.flush().await.unwrap();
        host.process.crash();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overwrites_wait_for_stalled_uploads_instead_of_filling_the_journal() {
    let (mut scenario, budget) = (Scenario::start().await, Budget::new(16 << 20));
    let journal = Journal::start_with_budget(&scenario.disk, budget.clone());
    let gate = scenario.holder.hold_requests(Method::Put, "packs/");
    let open_gate = async {
        sleep_seconds(1).await;
        gate.open();
    };
    // 12 MiB in memory, and twice that in the journal.
    tokio::join!(scenario.write_blocks((0..3072).flat_map(|block| [block; 2])), open_gate);
    assert_eq!(budget.get_overflow_count(), 0);
    crash_and_resume(&mut scenario, &journal).await;
    flush_and_assert_durable(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn journals_of_idle_disks_make_space_for_those_of_others() {
    let (cluster, budget) = (Cluster::default(), Budget::new(16 << 20));
    let host = cluster.start_configured_host(|config| config.pack_size = 16 << 20).await;
    let mut disks = Vec::new();
    for index in 0..8 {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        Journal::start_with_budget(&disk, budget.clone());
        // Less than a pack, and less than a rewrite needs.
        Image::default().write_blocks(&disk, (0..512).chain(0..512)).await;
        sleep_seconds(1).await;
        disks.push(disk);
    }
    assert!(disks.iter().all(|disk| disk.has_complete_journal()));
    assert!(budget.get_used_bytes() <= 12 << 20, "used_bytes={}", budget.get_used_bytes());
}
