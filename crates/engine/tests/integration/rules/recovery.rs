//! Recoverers that race with the holder and with each other.

mod backups;
mod damage;
mod discards;
mod liveness;
mod passes;
mod seals;
mod support;

use super::flushes::create_broken_chain;
use super::script::*;
use crate::fixture::{Gate, Host, sleep_seconds};

/// Starts a recovery that stalls at the requests that `matcher` selects, and does not renew its claim meanwhile.
async fn start_stalled_recovery(scenario: &Scenario, matcher: Matcher) -> (Host, Gate) {
    let (recoverer, gate) = (scenario.start_host().await, Gate::default());
    set_script(&recoverer, [hold_after(matcher, 0, &gate)]);
    drop(start_forced_wake(&recoverer, "other"));
    gate.wait_until_reached().await;
    set_script(&recoverer, [hold_after(matcher, 0, &gate), lose_requests(DESCRIPTOR_PUT), lose_requests(OTHER_HEAD)]);
    (recoverer, gate)
}

const OTHER_HEAD: Matcher = |request| request.key.starts_with("heads/other/");
const DISK_HEAD_GET: Matcher = |request| HEAD_GET(request) && !OTHER_HEAD(request);

/// If the checkpoint landed, the holder would acknowledge the record after the gap, which recovery has discarded.
#[tokio::test(start_paused = true)]
async fn recovery_fences_a_checkpoint_that_would_close_a_gap() {
    let head_swap = Gate::default();
    let (scenario, _) = create_broken_chain(&head_swap).await;
    scenario.recover_log().await;
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &head_swap), lose_requests(ANY_REQUEST)]);
    release_requests(&head_swap).await;
    let stored_generation = scenario.peer.engine.get_disk_info(scenario.disk.name()).await.unwrap().generation;
    assert_eq!(scenario.disk.get_status().durable_generation, stored_generation);

    set_script(&scenario.holder, []);
    sleep_seconds(30).await;
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn recovers_a_disk_that_was_woken_just_before_the_seals() {
    let mut scenario = Scenario::start().await;
    scenario.holder.sleep_disk("disk").await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    let seals = Gate::default();
    set_script(&scenario.peer, [hold_after(SLOT_PUT, 0, &seals)]);
    let wake = start_forced_wake(&scenario.peer, "other");
    seals.wait_until_reached().await;
    scenario.disk = scenario.holder.wake_disk("disk").await;
    scenario.write_and_flush([0]).await;
    seals.open();
    wake.await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn recovery_keeps_a_checkpoint_that_lands_before_its_swap() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    let (checkpoint_swap, recovery_swap) = (Gate::default(), Gate::default());
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &checkpoint_swap), lose_requests(LOG_PUT)]);
    set_script(&scenario.peer, [hold_after(HEAD_PUT, 0, &recovery_swap)]);
    scenario.write_blocks([0]).await;
    let (checkpoint, wake) = (scenario.start_checkpoint(), start_forced_wake(&scenario.peer, "other"));
    recovery_swap.wait_until_reached().await;
    checkpoint_swap.open();
    assert!(checkpoint.await);
    recovery_swap.open();
    wake.await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn slow_recoverer_does_not_release_the_disk_of_a_new_holder() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let (_recoverer, head_read) = start_stalled_recovery(&scenario, DISK_HEAD_GET).await;
    scenario.disk = start_forced_wake(&scenario.peer, "disk").await;
    release_requests(&head_read).await;
    scenario.write_and_flush([1]).await;
    scenario.peer.process.crash();
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn slow_recoverer_ignores_the_records_of_an_earlier_epoch() {
    let head_swap = Gate::default();
    let (mut scenario, first_image) = create_broken_chain(&head_swap).await;
    // Neither an empty commit nor a read of the descriptor shows the holder the takeover.
    let is_log_request: Matcher = |request| request.key.starts_with("logs/");
    set_script(&scenario.holder, [lose_requests(is_log_request), hold_after(HEAD_PUT, 0, &head_swap)]);
    let (_recoverer, head_read) = start_stalled_recovery(&scenario, DISK_HEAD_GET).await;
    // The peer writes another generation 2, which the discarded generation 3 does not follow.
    set_script(&scenario.peer, [lose_requests(DELETE)]);
    start_forced_wake(&scenario.peer, "disk").await;
    scenario.image = scenario.peer.update_disk("disk", &first_image, [2]).await;
    release_requests(&head_swap).await;
    // The holder has not noticed the seals, so the head names the same log again.
    scenario.holder.wake_disk("disk").await;
    assert_eq!(scenario.holder.get_metric("sealed_logs"), 0.0);
    release_requests(&head_read).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn slow_recoverer_does_not_rewrite_a_recovered_descriptor() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let (recoverer, head_read) = start_stalled_recovery(&scenario, DISK_HEAD_GET).await;
    scenario.recover_log().await;
    let recovered_descriptor = scenario.get_descriptor_bytes();
    release_requests(&head_read).await;
    set_script(&recoverer, [lose_requests(OTHER_HEAD)]);
    sleep_seconds(60).await;
    assert_eq!(scenario.get_descriptor_bytes(), recovered_descriptor);
}
