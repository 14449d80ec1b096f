//! The head's `is_quiesced` is set only while the head has every completed write.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use wakedisk_block::BlockDevice;
use wakedisk_format::Head;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::sleep_seconds;

const HEAD_KEY: &str = "heads/disk/00000000";

fn is_quiesced(scenario: &Scenario) -> bool {
    Head::decode(HEAD_KEY, &scenario.cluster.store.get_object(HEAD_KEY).unwrap()).unwrap().is_quiesced
}

async fn disconnect_client(scenario: &Scenario) {
    scenario.disk.record_disconnection();
    sleep_seconds(3).await;
}

#[tokio::test(start_paused = true)]
async fn sets_the_flag_only_without_unflushed_writes() {
    let mut scenario = Scenario::start().await;
    scenario.write_blocks([0]).await;
    disconnect_client(&scenario).await;
    assert!(!is_quiesced(&scenario));
    scenario.write_and_flush([1]).await;
    disconnect_client(&scenario).await;
    assert!(is_quiesced(&scenario));
}

#[tokio::test(start_paused = true)]
async fn completes_no_write_during_either_swap() {
    for is_flag_set in [false, true] {
        let mut scenario = Scenario::start().await;
        scenario.write_and_flush([0]).await;
        if is_flag_set {
            disconnect_client(&scenario).await;
        }
        let swap = scenario.holder.hold_requests(Method::Put, HEAD_KEY);
        match is_flag_set {
            true => scenario.disk.record_new_client(),
            false => scenario.disk.record_disconnection(),
        }
        swap.wait_until_reached().await;
        assert!(
            timeout(Duration::from_secs(5), scenario.write_blocks([1])).await.is_err(),
            "is_flag_set={is_flag_set}"
        );
        swap.open();
        scenario.write_blocks([1]).await;
        assert!(!is_quiesced(&scenario), "is_flag_set={is_flag_set}");
    }
}

#[tokio::test(start_paused = true)]
async fn wake_after_a_takeover_clears_the_flag() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    disconnect_client(&scenario).await;
    scenario.holder.process.crash();
    sleep_seconds(60).await;
    assert!(is_quiesced(&scenario));
    start_forced_wake(&scenario.peer, "disk").await;
    assert!(!is_quiesced(&scenario));
}

/// Neither swap is throttled for long enough to count as a persistent failure, and other requests succeed.
#[tokio::test(start_paused = true)]
async fn reports_a_write_that_waits_for_two_throttled_swaps() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    let throttled_since = Mutex::new(None);
    scenario.holder.connection.set_interceptor(move |request| {
        let mut throttled_since = throttled_since.lock();
        (request.method == Method::Put && request.key == HEAD_KEY).then_some(())?;
        throttled_since.get_or_insert_with(Instant::now);
        let is_accepted = throttled_since.take_if(|since| since.elapsed() > Duration::from_secs(5)).is_some();
        (!is_accepted).then_some(Fault::Refuse(StoreError::Throttled))
    });
    disconnect_client(&scenario).await;
    let disk = scenario.disk.clone();
    disk.record_new_client();
    let mut write = pin!(scenario.write_blocks([1]));
    assert!(timeout(Duration::from_secs(1), &mut write).await.is_err());
    let mut check_count = 0;
    while timeout(Duration::from_millis(100), &mut write).await.is_err() {
        let reason = disk.get_status().stall_reason;
        let has_cause = |reason: &String| reason.contains("throttl") || reason.contains("reconnection");
        assert!(reason.as_ref().is_some_and(has_cause), "check {check_count}: {reason:?}");
        check_count += 1;
    }
    assert!(check_count > 50, "check_count={check_count}");
    assert_eq!(disk.get_status().stall_reason, None);
}
