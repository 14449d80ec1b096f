//! Wall clocks that step, on the target or on both sides.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::sleep;

use super::{HOUR, MINUTE, Options, Pair};

const STEP_SECONDS: i64 = 40 * 24 * 3600;

/// Sets the offsets of the source's and the target's clock.
fn set_clock_offsets(pair: &Pair, [source_offset, target_offset]: [i64; 2]) {
    pair.source_cluster.clock_offset.store(source_offset, Relaxed);
    pair.target_cluster.clock_offset.store(target_offset, Relaxed);
}

#[tokio::test(start_paused = true)]
async fn no_step_of_the_clocks_removes_a_point() {
    for offsets in [[0, STEP_SECONDS], [0, -STEP_SECONDS], [STEP_SECONDS; 2], [-STEP_SECONDS; 2]] {
        let pair = Pair::start(Options { keep: "1h", ..Options::default() }).await;
        for name in ["disk", "purged"] {
            pair.create_disk(name, 2).await;
        }
        pair.run_backup().await;
        for offsets in [[0; 2], offsets, [0; 2]] {
            pair.update_disk("disk", [0]).await;
            if offsets != [0; 2] {
                pair.source().client.purge_disk("purged", None).await.unwrap();
            }
            set_clock_offsets(&pair, offsets);
            pair.run_backup().await;
            pair.run_backup().await;
        }
        assert_eq!(pair.list_points("disk").await.len(), 4, "offsets={offsets:?}");
        assert_eq!(pair.list_points("purged").await.len(), 1, "offsets={offsets:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_changes_no_time_of_a_point() {
    for offsets in [[0, STEP_SECONDS], [0, -STEP_SECONDS], [STEP_SECONDS, 0], [-STEP_SECONDS, 0]] {
        let pair = Pair::start(Options::default()).await;
        pair.create_disk("disk", 2).await;
        pair.run_backup().await;
        sleep(HOUR).await;
        set_clock_offsets(&pair, offsets);
        pair.update_disk("disk", [0]).await;
        pair.run_backup().await;
        let time = pair.list_points("disk").await[1].time;
        assert!(time.abs_diff(pair.get_unix_seconds()) <= 5, "offsets={offsets:?} time={time}");
    }
}

#[tokio::test(start_paused = true)]
async fn shows_the_lag_and_the_error_after_a_correction_of_the_clocks() {
    let pair = Pair::start(Options { interval: MINUTE, ..Options::default() }).await;
    set_clock_offsets(&pair, [600; 2]);
    pair.run_backup().await;
    set_clock_offsets(&pair, [0; 2]);
    pair.source().process.crash();
    sleep(5 * MINUTE).await;
    let status = pair.target().client.get_backup_status().await.unwrap();
    assert!(status.lag_seconds >= 300 && status.error.is_some(), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn timers_continue_after_restarts_between_two_passes() {
    let mut pair = Pair::start(Options { keep: "1h", ..Options::default() }).await;
    pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    let second = pair.update_disk("disk", [0]).await;
    pair.run_backup().await;
    for _ in 0..3 {
        sleep(25 * MINUTE).await;
        pair.restart_target(|_| {}).await;
    }
    pair.run_backup().await;
    pair.assert_points("disk", &[&second]).await;
}
