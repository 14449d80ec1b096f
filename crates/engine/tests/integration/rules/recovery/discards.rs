//! A takeover publishes only records that fit its bucket, and only unrecoverable flushes are discarded.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::support::*;
use crate::fixture::{BLOCK_BYTES, Cluster, DISK_SIZE, Gate, parse_name, sleep_seconds};
use crate::rules::script::*;

const LEASE: Duration = Duration::from_millis(2500);

#[tokio::test(start_paused = true)]
async fn takeover_in_a_backup_refuses_records_that_need_later_objects() {
    for is_resized in [false, true] {
        let (mut scenario, name) = (start_zonal_scenario(LEASE).await, parse_name("disk"));
        scenario.write_and_flush(FULL_PACK).await;
        assert!(scenario.start_checkpoint().await);
        let (store, zones) = (scenario.cluster.store.copy(), scenario.cluster.zones.clone());
        let backup_image = scenario.image.clone();
        lose_zone_requests(&scenario.holder, &[0, 1, 2], DELETE);
        if is_resized {
            assert!(scenario.start_checkpoint().await);
            scenario.write_and_flush([2 * DISK_SIZE / BLOCK_BYTES]).await;
        } else {
            scenario.write_blocks(FULL_PACK).await;
            sleep_seconds(1).await;
        }
        scenario.write_and_flush([0]).await;
        scenario.holder.process.crash();

        let backup = Cluster { store, zones, host_count: 100.into(), ..Cluster::default() };
        let host = backup.start_configured_host(|config| config.gc = Default::default()).await;
        let error = host.engine.wake_disk(&name, WakeMode::Force).await.err();
        assert!(matches!(error, Some(EngineError::Damaged(_))), "is_resized={is_resized} error={error:?}");
        host.engine.accept_checkpoint(&name, true).await.unwrap();
        backup_image.assert_equal(&*host.wake_disk("disk").await).await;
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn discard_tries_the_log_stores_again_after_an_earlier_stall() {
    let mut scenario = start_zonal_scenario(LEASE).await;
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    lose_zone_requests(&scenario.peer, &[0, 1], ANY_REQUEST);
    drop(start_forced_wake(&scenario.peer, "other"));
    // The requests in flight have a timeout of 16 s by now.
    sleep_seconds(26).await;
    assert!(scenario.peer.engine.get_takeover_stall().is_some());
    scenario.peer.zone_connections.0.iter().for_each(|zone| zone.clear_interceptor());
    let result =
        timeout(Duration::from_secs(60), scenario.peer.engine.accept_checkpoint(&parse_name("disk"), true)).await;
    assert_eq!(result.unwrap().unwrap().1, None);
    scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn discard_refuses_a_healthy_holder_after_one_damaged_read_of_the_head() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    let (store, engine) = (scenario.cluster.store.clone(), scenario.peer.engine.clone());
    let (key, second_read, third_read) = (store.list_keys("heads/disk/").remove(0), Gate::default(), Gate::default());
    let head_bytes = store.get_object(&key).unwrap();
    set_script(&scenario.peer, [hold_after(HEAD_GET, 1, &second_read)]);
    let discard = tokio::spawn(async move { engine.accept_checkpoint(&parse_name("disk"), true).await });
    second_read.wait_until_reached().await;
    set_script(&scenario.peer, [hold_after(HEAD_GET, 0, &third_read)]);
    store.set_object(&key, Some(head_bytes.slice(1..)));
    second_read.open();
    third_read.wait_until_reached().await;
    store.set_object(&key, Some(head_bytes));
    third_read.open();
    let result = discard.await.unwrap();
    assert!(matches!(result, Err(EngineError::HeldElsewhere { .. })), "result={result:?}");
    assert_eq!(store.list_keys("takeovers/"), [""; 0]);
    scenario.assert_durable().await;
}

/// Ends each of several faults of the log stores during a stalled takeover, and calls `accept_checkpoint` at once.
async fn assert_no_loss_after_faults(is_loss_accepted: bool) {
    let record_get: Matcher = |request| request.method == Method::Get && request.offset > 0;
    let errors = [StoreError::Throttled, StoreError::Unavailable("outage".to_owned())];
    let mut failures = Vec::new();
    for (fault_index, fault) in errors.map(Fault::Refuse).into_iter().chain([Fault::LoseRequest]).enumerate() {
        for (matcher_index, matcher) in [ANY_REQUEST, record_get].into_iter().enumerate() {
            for fault_seconds in [27, 45, 100, 400] {
                let mut scenario = start_zonal_scenario(LEASE).await;
                for block in 0..40 {
                    scenario.write_and_flush([block]).await;
                }
                scenario.holder.process.crash();
                let (host, zones) = (&scenario.peer, &scenario.peer.zone_connections.0);
                for zone in zones {
                    let fault = fault.clone();
                    zone.set_interceptor(move |request| matcher(request).then(|| fault.clone()));
                }
                drop(start_forced_wake(host, "other"));
                sleep_seconds(fault_seconds).await;
                zones.iter().for_each(|zone| zone.clear_interceptor());
                match host.engine.accept_checkpoint(&parse_name("disk"), is_loss_accepted).await.unwrap().1 {
                    Some(loss) => failures.push(format!(
                        "fault_index={fault_index} matcher_index={matcher_index} fault_seconds={fault_seconds} {loss:?}"
                    )),
                    None => scenario.image.assert_equal(&*host.wake_disk("disk").await).await,
                }
                host.process.crash();
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn discard_keeps_a_log_whose_fault_has_ended() {
    assert_no_loss_after_faults(true).await;
}

#[tokio::test(start_paused = true)]
async fn reports_no_loss_for_a_log_whose_fault_has_ended() {
    assert_no_loss_after_faults(false).await;
}

#[tokio::test(start_paused = true)]
async fn reports_no_loss_while_the_new_takeover_is_slow() {
    let (mut scenario, upload) = (start_zonal_scenario(LEASE).await, Gate::default());
    scenario.write_and_flush([0]).await;
    scenario.holder.process.crash();
    let (host, zones, name) = (&scenario.peer, &scenario.peer.zone_connections.0, parse_name("disk"));
    zones.iter().for_each(|zone| zone.set_interceptor(|_| Some(Fault::LoseRequest)));
    drop(start_forced_wake(host, "other"));
    sleep_seconds(100).await;
    zones.iter().for_each(|zone| zone.clear_interceptor());
    set_script(host, [hold_after(PACK_PUT, 0, &upload)]);
    let release_upload = async {
        sleep_seconds(40).await;
        upload.open();
    };
    let (report, ()) = tokio::join!(host.engine.accept_checkpoint(&name, false), release_upload);
    assert_eq!(report.unwrap().1, None);
    scenario.image.assert_equal(&*host.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn reports_a_loss_within_half_the_default_api_timeout_if_the_fault_persists() {
    let record_get: Matcher = |request| request.method == Method::Get && request.offset > 0;
    for fault in [Fault::Refuse(StoreError::Throttled), Fault::LoseRequest] {
        for matcher in [ANY_REQUEST, record_get] {
            let mut scenario = start_zonal_scenario(LEASE).await;
            for block in 0..40 {
                scenario.write_and_flush([block]).await;
            }
            scenario.holder.process.crash();
            for zone in &scenario.peer.zone_connections.0 {
                let fault = fault.clone();
                zone.set_interceptor(move |request| matcher(request).then(|| fault.clone()));
            }
            drop(start_forced_wake(&scenario.peer, "other"));
            sleep_seconds(45).await;
            let start_time = tokio::time::Instant::now();
            assert!(scenario.peer.engine.accept_checkpoint(&parse_name("disk"), false).await.unwrap().1.is_some());
            let elapsed = start_time.elapsed();
            assert!(elapsed < Duration::from_secs(30), "elapsed={elapsed:?}");
        }
    }
}
