//! A pack exists for as long as a record or a head can name it.

use wakedisk_test_support::Fault;

use super::script::*;
use crate::fixture::{Gate, sleep_seconds};

/// Starts a checkpoint of one block, and holds its upload, which precedes the choice of its watermark.
async fn start_held_checkpoint(scenario: &mut Scenario) -> Gate {
    let upload = Gate::default();
    scenario.write_and_flush([0]).await;
    set_script(&scenario.holder, [hold_first_key(PACK_PUT, &upload)]);
    drop(scenario.start_checkpoint());
    upload.wait_until_reached().await;
    upload
}

async fn finish_checkpoint_and_collect(scenario: &Scenario, upload: &Gate) {
    release_requests(upload).await;
    assert_eq!(scenario.disk.get_status().checkpoint_generation, 1);
    scenario.peer.collect_garbage().await;
}

/// Asserts that the holder's unflushed writes can still be made durable after a collection.
async fn assert_unflushed_packs_are_kept(scenario: &Scenario) {
    sleep_seconds(5).await;
    scenario.peer.collect_garbage().await;
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn flush_waits_for_the_upload_of_its_packs() {
    let mut scenario = Scenario::start().await;
    set_script(&scenario.holder, [lose_requests(PACK_PUT)]);
    scenario.write_blocks(FULL_PACK).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn checkpoint_waits_for_the_upload_of_its_packs() {
    let mut scenario = Scenario::start().await;
    start_held_checkpoint(&mut scenario).await;
    sleep_seconds(10).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_pack_that_was_uploading_during_a_checkpoint() {
    let mut scenario = Scenario::start().await;
    let (checkpoint_upload, bulk_upload) = (start_held_checkpoint(&mut scenario).await, Gate::default());
    set_script(&scenario.holder, [hold_first_key(PACK_PUT, &bulk_upload)]);
    scenario.write_blocks(FULL_PACK).await;
    bulk_upload.wait_until_reached().await;
    finish_checkpoint_and_collect(&scenario, &checkpoint_upload).await;
    bulk_upload.open();
    assert_unflushed_packs_are_kept(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_pack_that_only_a_record_names() {
    let mut scenario = Scenario::start().await;
    let upload = start_held_checkpoint(&mut scenario).await;
    scenario.write_and_flush(FULL_PACK).await;
    finish_checkpoint_and_collect(&scenario, &upload).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_logged_pack_whose_overwrite_is_not_durable() {
    let mut scenario = Scenario::start().await;
    let upload = start_held_checkpoint(&mut scenario).await;
    scenario.write_and_flush(FULL_PACK).await;
    set_script(&scenario.holder, [hold_after(PACK_PUT, 0, &upload), lose_requests(SLOT_PUT)]);
    scenario.image.clone().trim_blocks(&scenario.disk, FULL_PACK).await;
    assert!(!try_flush(&scenario.disk).await);
    finish_checkpoint_and_collect(&scenario, &upload).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_an_unflushed_pack_across_a_log_switch() {
    let mut scenario = Scenario::start().await;
    scenario.write_blocks(FULL_PACK).await;
    scenario.begin_sealing().await;
    assert_unflushed_packs_are_kept(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_an_unflushed_pack_across_a_recovery_and_a_reattachment() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.write_blocks(FULL_PACK).await;
    sleep_seconds(1).await;
    scenario.holder.process.pause();
    scenario.recover_log().await;
    scenario.peer.collect_garbage().await;
    scenario.holder.process.resume();
    assert_unflushed_packs_are_kept(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_packs_of_a_recovery_that_has_not_swapped_the_head() {
    let mut scenario = Scenario::start().await;
    scenario.write_blocks([0]).await;
    assert!(scenario.start_checkpoint().await);
    scenario.write_and_flush([1]).await;
    scenario.holder.process.crash();
    let recovery_swap = Gate::default();
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &recovery_swap)]);
    drop(start_forced_wake(&scenario.peer, "other"));
    recovery_swap.wait_until_reached().await;
    scenario.start_host().await.collect_garbage().await;
    release_requests(&recovery_swap).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_delta_below_the_watermark() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    scenario.recover_log().await;
    scenario.cluster.forget_last_holder("disk");
    scenario.peer.create_snapshot("disk", "recovered").await;
    scenario.peer.update_disk("disk", &scenario.image, [0]).await;
    scenario.peer.collect_garbage().await;
    scenario.peer.create_fork("fork", "disk", "recovered").await;
    scenario.cluster.assert_content("fork", &scenario.image).await;
}

/// The holder's undecided checkpoint has landed, so the manifest that it has in memory is garbage.
#[tokio::test(start_paused = true)]
async fn reattachment_does_not_build_on_a_collected_manifest() {
    let mut scenario = Scenario::start_configured(|config| config.page_cache_size = 1).await;
    scenario.write_blocks([0]).await;
    assert!(scenario.start_checkpoint().await);
    scenario.write_and_flush([0]).await;
    let head_swap = Gate::default();
    set_script(&scenario.holder, [inject_once(HEAD_PUT, Fault::LoseResponse, &head_swap)]);
    let checkpoint = scenario.start_checkpoint();
    head_swap.wait_until_reached().await;
    scenario.holder.process.pause();
    scenario.recover_log().await;
    assert!(scenario.peer.collect_garbage().await.deleted_object_count > 0);
    scenario.holder.process.resume();
    assert!(checkpoint.await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_an_unflushed_pack_of_the_first_wake_after_maintenance() {
    let mut scenario = Scenario::start().await;
    for blocks in [0..200, 0..150] {
        scenario.image = scenario.holder.update_disk("disk", &scenario.image, blocks).await;
    }
    assert!(scenario.peer.collect_garbage().await.moved_bytes > 0);
    scenario.disk = scenario.holder.wake_disk("disk").await;
    scenario.write_blocks(FULL_PACK).await;
    assert_unflushed_packs_are_kept(&scenario).await;
}

#[tokio::test(start_paused = true)]
async fn collects_the_unflushed_packs_of_a_crashed_holder() {
    let mut scenario =
        Scenario::start_configured(|config| config.gc.reattach_timeout = std::time::Duration::ZERO).await;
    scenario.write_blocks(FULL_PACK).await;
    sleep_seconds(1).await;
    scenario.holder.process.crash();
    scenario.recover_log().await;
    assert!(scenario.cluster.start_host().await.collect_garbage().await.deleted_object_count > 0);
    scenario.cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn holder_keeps_a_logged_pack_that_unflushed_writes_overwrite() {
    let mut scenario = Scenario::start_configured(|config| config.gc.is_enabled = true).await;
    scenario.write_and_flush(FULL_PACK).await;
    scenario.image.clone().write_blocks(&scenario.disk, FULL_PACK).await;
    sleep_seconds(10).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn holder_keeps_an_unflushed_pack_that_waits_for_an_earlier_upload() {
    let (mut scenario, upload) =
        (Scenario::start_configured(|config| config.gc.is_enabled = true).await, Gate::default());
    scenario.write_blocks(0..256).await;
    sleep_seconds(1).await;
    set_script(&scenario.holder, [hold_first_key(PACK_PUT, &upload)]);
    scenario.write_blocks(256..768).await;
    sleep_seconds(10).await;
    upload.open();
    assert_unflushed_packs_are_kept(&scenario).await;
}
