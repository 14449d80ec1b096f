//! A holder that moves a disk to its new log loses no acknowledged flush, wherever it crashes.

use super::script::*;
use crate::fixture::{Gate, parse_name, sleep_seconds};

const DISK_HEAD_PUT: Matcher = |request| HEAD_PUT(request) && request.key.starts_with("heads/disk/");

#[tokio::test(start_paused = true)]
async fn log_switch_publishes_the_records_of_the_old_log() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    let epoch = scenario.disk.get_status().epoch;
    set_script(&scenario.holder, [hold_after(DISK_HEAD_PUT, 1, &Gate::default())]);
    scenario.begin_sealing().await;
    sleep_seconds(5).await;
    assert_eq!(scenario.disk.get_status().epoch, epoch + 1);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn flush_that_missed_the_old_log_waits_for_a_checkpoint() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.pause();
    scenario.recover_log().await;
    let checkpoint_swap = Gate::default();
    set_script(&scenario.holder, [hold_after(DISK_HEAD_PUT, 1, &checkpoint_swap)]);
    scenario.write_blocks([1]).await;
    assert!(!try_flush(&scenario.disk).await);
    scenario.holder.process.resume();
    checkpoint_swap.wait_until_reached().await;
    scenario.write_blocks([2]).await;
    assert!(!try_flush(&scenario.disk).await);
    checkpoint_swap.open();
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn reattachment_discards_a_checkpoint_older_than_the_recovered_generation() {
    // The swaps are the conflicting checkpoint, the re-attachment and the next checkpoint.
    for swap_count in 1..=3 {
        let (mut scenario, upload) = (Scenario::start().await, Gate::default());
        let hold_swaps = hold_after(DISK_HEAD_PUT, swap_count, &Gate::default());
        set_script(&scenario.holder, [hold_first_key(PACK_PUT, &upload), hold_swaps]);
        scenario.write_blocks([0]).await;
        drop(scenario.start_checkpoint());
        upload.wait_until_reached().await;
        scenario.write_and_flush([1]).await;
        scenario.recover_log().await;
        sleep_seconds(10).await;
        release_requests(&upload).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn holder_does_not_reattach_a_restored_disk() {
    let mut scenario = Scenario::start().await;
    scenario.holder.create_snapshot("disk", "empty").await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.pause();
    scenario.recover_log().await;
    scenario.peer.engine.restore_snapshot(scenario.disk.name(), &parse_name("empty")).await.unwrap();
    scenario.holder.process.resume();
    assert_fenced(&scenario.disk).await;
}
