//! Which log stores are members of a log's lane groups.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_sim::Zones;

use super::script::*;
use crate::fixture::sleep_seconds;

async fn start_scenario() -> Scenario {
    Scenario::start_configured(|config| config.log_stores = Zones::list_addresses()).await
}

#[tokio::test(start_paused = true)]
async fn zone_that_stays_down_leaves_the_quorum() {
    for (first_zone, second_zone, is_erased) in [(0, 1, true), (1, 0, false), (2, 0, true), (0, 2, false)] {
        let mut scenario = start_scenario().await;
        scenario.write_and_flush([0]).await;
        for host in [&scenario.holder, &scenario.peer] {
            host.zone_connections.0[first_zone].set_interceptor(lose_requests(ANY_REQUEST));
        }
        sleep_seconds(10).await;
        // No checkpoint covers this flush, and the main bucket has no copy of it.
        set_script(&scenario.holder, [lose_requests(HEAD_PUT), lose_requests(SLOT_PUT)]);
        scenario.write_and_flush([1]).await;
        scenario.holder.process.crash();
        if is_erased {
            scenario.cluster.zones.erase_zone(second_zone);
        } else {
            scenario.peer.zone_connections.0[second_zone].set_interceptor(lose_requests(ANY_REQUEST));
        }
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn zone_that_fails_repeatedly_causes_few_checkpoints_and_returns_when_it_works() {
    const RECORD_PUT: Matcher = |request| LOG_PUT(request) && !request.key.contains("group-");
    for (matcher, is_intermittent, max_checkpoint_count) in [(RECORD_PUT, false, 0.0), (ANY_REQUEST, true, 25.0)] {
        let mut scenario = start_scenario().await;
        for step in 0..3000 {
            let zone = &scenario.holder.zone_connections.0[0];
            if is_intermittent && step % 100 >= 50 {
                zone.clear_interceptor();
            } else {
                zone.set_interceptor(lose_requests(matcher));
            }
            scenario.write_and_flush([step % 100]).await;
            sleep(Duration::from_millis(100)).await;
        }
        let checkpoint_count = scenario.holder.get_metric("checkpoints");
        assert!(checkpoint_count <= max_checkpoint_count, "checkpoint_count={checkpoint_count}");
        assert_eq!(scenario.holder.get_metric("commit_objects"), 0.0);

        scenario.holder.zone_connections.0[0].clear_interceptor();
        assert!(scenario.start_checkpoint().await);
        sleep_seconds(310).await;
        assert_eq!(scenario.holder.get_metric("log_store_usable"), 1.0);
        scenario.assert_durable().await;
    }
}
