//! The head's `is_quiesced` is set only while the head has every completed write.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_block::BlockDevice;
use wakedisk_format::Head;
use wakedisk_test_support::Method;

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
