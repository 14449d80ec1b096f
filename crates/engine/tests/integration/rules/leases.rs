//! The lease that lets an empty flush succeed without a request.

use std::time::Duration;

use wakedisk_sim::Fault;

use super::script::*;
use crate::fixture::{Gate, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn forced_wake_returns_only_after_the_lease_has_expired() {
    let scenario = Scenario::start().await;
    scenario.holder.cut_off_store();
    start_forced_wake(&scenario.peer, "disk").await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn late_heartbeat_response_does_not_extend_the_lease() {
    let scenario = Scenario::start_configured(|config| config.lease_duration = Duration::from_secs(2)).await;
    let heartbeat = Gate::default();
    let delay_response = inject_once(DESCRIPTOR_PUT, Fault::DelayResponse(RESPONSE_DELAY), &heartbeat);
    set_script(&scenario.holder, [delay_response, lose_requests(ANY_REQUEST)]);
    heartbeat.wait_until_reached().await;
    tokio::join!(start_forced_wake(&scenario.peer, "disk"), sleep_seconds(RESPONSE_DELAY.as_secs() + 1));
    assert!(!try_flush(&scenario.disk).await);
}

/// The recoverer counts the lease from its read of the descriptor, so later heartbeats must make its swap fail.
#[tokio::test(start_paused = true)]
async fn heartbeats_invalidate_a_delayed_swap_to_sealing() {
    let scenario = Scenario::start().await;
    sleep_seconds(5).await;
    let sealing_swap = Gate::default();
    set_script(&scenario.peer, [hold_after(DESCRIPTOR_PUT, 0, &sealing_swap)]);
    let wake = start_forced_wake(&scenario.peer, "disk");
    sleep_seconds(10).await;
    scenario.holder.cut_off_store();
    sealing_swap.open();
    wake.await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn heartbeat_does_not_renew_the_lease_of_a_sealed_log() {
    let scenario = Scenario::start().await;
    start_forced_wake(&scenario.peer, "disk").await;
    assert_fenced(&scenario.disk).await;
}
