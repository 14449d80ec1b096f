//! An attachment that a forced wake or a sleep has ended stays ended.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_block::BlockDevice;
use wakedisk_engine::EngineError;
use wakedisk_format::Head;
use wakedisk_test_support::Fault;

use super::script::*;
use crate::fixture::{Cluster, Gate, Image, Journal, sleep_seconds};

/// Stores a new version of the disk's head that differs only in its ETag.
pub fn rewrite_head(cluster: &Cluster, name: &str) {
    let key = cluster.store.list_keys(&format!("heads/{name}/")).remove(0);
    let mut head = Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    head.swap_count += 1;
    cluster.store.set_object(&key, Some(head.encode(&key)));
}

/// Starts a forced wake of `disk` that recovers the paused holder's log, and stalls before it opens the disk.
async fn evict_without_opening(scenario: &Scenario) {
    scenario.holder.process.pause();
    set_script(&scenario.peer, [lose_requests(|request| request.key.starts_with("held/"))]);
    drop(start_forced_wake(&scenario.peer, "disk"));
    while !matches!(scenario.get_descriptor().state, wakedisk_format::LogState::Recovered(_)) {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}

/// Lets the holder's next head swap land, but hides the outcome. The returned gate is reached when it is sent.
fn hide_next_swap(scenario: &Scenario) -> Gate {
    let (head_swap, mut is_sent) = (Gate::default(), false);
    let mut lose_response = inject_once(HEAD_PUT, Fault::LoseResponse, &head_swap);
    scenario.holder.connection.set_interceptor(move |request| {
        if !request.key.starts_with("heads/disk/") {
            return None;
        }
        lose_response(request).inspect(|_| is_sent = true).or(is_sent.then_some(Fault::LoseRequest))
    });
    head_swap
}

/// Changes the head after the hidden swap, so that the holder's read-back cannot recognize its own bytes.
async fn replace_hidden_swap(scenario: &Scenario, head_swap: &Gate) {
    head_swap.wait_until_reached().await;
    sleep_seconds(1).await;
    scenario.start_host().await.create_snapshot("disk", "snapshot").await;
    set_script(&scenario.holder, []);
}

#[tokio::test(start_paused = true)]
async fn holder_does_not_reattach_an_evicted_disk_that_recovery_released() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    evict_without_opening(&scenario).await;
    scenario.holder.process.resume();
    assert_fenced(&scenario.disk).await;
}

/// Recovery does not swap the head of a disk without records, so only the descriptor shows the eviction.
#[tokio::test(start_paused = true)]
async fn holder_does_not_reattach_an_evicted_disk_without_records() {
    for is_head_rewritten in [false, true] {
        let scenario = Scenario::start().await;
        evict_without_opening(&scenario).await;
        if is_head_rewritten {
            rewrite_head(&scenario.cluster, "disk");
        }
        scenario.holder.process.resume();
        assert_fenced(&scenario.disk).await;
    }
}

#[tokio::test(start_paused = true)]
async fn holder_does_not_reattach_an_evicted_disk_that_its_undecided_log_switch_released() {
    let scenario = Scenario::start().await;
    evict_without_opening(&scenario).await;
    let head_swap = hide_next_swap(&scenario);
    scenario.holder.process.resume();
    replace_hidden_swap(&scenario, &head_swap).await;
    assert_fenced(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn holder_does_not_reattach_a_disk_that_its_undecided_sleep_released() {
    let mut scenario = Scenario::start().await;
    scenario.write_blocks([0]).await;
    let (epoch, head_swap) = (scenario.disk.get_status().epoch, hide_next_swap(&scenario));
    tokio::join!(scenario.holder.sleep_disk("disk"), replace_hidden_swap(&scenario, &head_swap));
    let info = scenario.peer.engine.get_disk_info(scenario.disk.name()).await.unwrap();
    assert_eq!((info.epoch, info.holder), (epoch, None));
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn forced_wake_starts_again_when_the_holder_switches_logs() {
    let (scenario, log_switch) = (Scenario::start().await, Gate::default());
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &log_switch)]);
    scenario.begin_sealing().await;
    log_switch.wait_until_reached().await;
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(1).await;
    log_switch.open();
    wake.await;
    assert_fenced(&scenario.disk).await;
}

async fn assert_resume_is_refused(scenario: &Scenario, journal: &Journal) {
    let result = journal.resume_disk(&scenario.peer).await.map(drop);
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn refuses_to_resume_after_another_attachment() {
    let scenario = Scenario::start().await;
    let journal = Journal::start(&scenario.disk);
    scenario.holder.engine.suspend_disk(scenario.disk.name()).await.unwrap();
    start_forced_wake(&scenario.peer, "disk").await;
    scenario.peer.engine.suspend_disk(scenario.disk.name()).await.unwrap();
    assert_resume_is_refused(&scenario, &journal).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_to_resume_after_a_recovery() {
    let mut scenario = Scenario::start().await;
    // Without space, the journal has none of the writes.
    let journal = Journal::start_with_budget(&scenario.disk, wakedisk_journal::Budget::new(0));
    scenario.write_and_flush([0]).await;
    scenario.write_blocks([1]).await;
    scenario.holder.process.crash();
    scenario.recover_log().await;
    assert_resume_is_refused(&scenario, &journal).await;
}

#[tokio::test(start_paused = true)]
async fn flushes_that_wait_fail_when_the_disk_is_fenced() {
    for block_count in [0, 1] {
        let mut scenario = Scenario::start().await;
        scenario.holder.cut_off_store();
        // The lease expires, so an empty flush waits too.
        sleep_seconds(10).await;
        scenario.write_blocks(0..block_count).await;
        let take_over = async {
            start_forced_wake(&scenario.peer, "disk").await;
            set_script(&scenario.holder, []);
        };
        let (result, ()) = tokio::join!(timeout(Duration::from_secs(600), scenario.disk.flush()), take_over);
        assert!(matches!(result, Ok(Err(_))), "block_count={block_count} result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_forced_wakes_share_a_seal_and_evict_no_other_disk() {
    let (scenario, mut disks) = (Scenario::start().await, Vec::new());
    for index in 0..20 {
        let (disk, mut image) = (scenario.holder.create_awake_disk(&format!("disk-{index}")).await, Image::default());
        image.write_blocks(&disk, [0]).await;
        assert!(try_flush(&disk).await);
        disks.push((disk, image));
    }
    let wakes =
        Vec::from_iter((0..disks.len()).map(|index| start_forced_wake(&scenario.peer, &format!("disk-{index}"))));
    for (wake, (old_disk, image)) in wakes.into_iter().zip(&disks) {
        image.assert_equal(&*wake.await).await;
        assert_fenced(old_disk).await;
    }
    let seal_count = scenario.holder.get_metric("sealed_logs");
    assert!(seal_count <= 2.0, "seal_count={seal_count}");
    assert!(try_flush(&scenario.disk).await);
}

/// The holder cannot tell whether the takeover evicted the disk, so it ends the attachment. Nobody accepted that loss.
#[tokio::test(start_paused = true)]
async fn sleep_fails_after_a_holder_without_its_descriptor_dropped_completed_writes() {
    for is_swap_hidden in [false, true] {
        let mut scenario = Scenario::start().await;
        scenario.write_blocks([0]).await;
        scenario.holder.process.pause();
        scenario.recover_log().await;
        scenario.cluster.store.set_object(&scenario.descriptor_key, None);
        let head_swap = is_swap_hidden.then(|| hide_next_swap(&scenario));
        scenario.holder.process.resume();
        if let Some(head_swap) = head_swap {
            head_swap.wait_until_reached().await;
            sleep_seconds(1).await;
            rewrite_head(&scenario.cluster, "disk");
            set_script(&scenario.holder, []);
        }
        sleep_seconds(60).await;
        assert_fenced(&scenario.disk).await;
        let (engine, name) = (&scenario.peer.engine, scenario.disk.name());
        let result = engine.sleep_disk(name).await.map(drop);
        assert!(matches!(result, Err(EngineError::UnflushedWrites { .. })), "result={result:?}");
        engine.end_attachment(name, None, true).await.unwrap();
        engine.sleep_disk(name).await.unwrap();
    }
}
