//! Injected faults and the control endpoint.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind, STATUS_NO_RESPONSE, Settings};
use wakedisk_store::{Backend, PutCondition, StoreError};

use crate::{Fixture, create_backend, create_object, read_object, wait_until};

#[tokio::test]
async fn each_fault_has_its_status_and_effect_and_is_not_retried() {
    for shard_count in [0, 2] {
        let Fixture { control, backend, store: _store, shards: _shards } = Fixture::start(shard_count).await;
        for (kind, status, expected_error, is_applied) in [
            (FaultKind::InternalError, 500, "Unavailable", false),
            (FaultKind::SlowDown, 503, "Throttled", false),
            (FaultKind::Conflict, 409, "PreconditionFailed", false),
            (FaultKind::ErrorAfterApply, 500, "Unavailable", true),
            (FaultKind::LostResponse, STATUS_NO_RESPONSE, "Unavailable", true),
            (FaultKind::Disconnect, STATUS_NO_RESPONSE, "Unavailable", false),
        ] {
            let key = format!("{kind:?}");
            control.reset_counters().await.unwrap();
            control.add_fault(&Fault::new(kind).with_limit(1).with_request_kind(RequestKind::Put)).await.unwrap();
            let error = create_object(&backend, &key, "body").await.unwrap_err();
            assert!(format!("{error:?}").starts_with(expected_error), "kind={kind:?} error={error:?}");
            let rows = control.get_counters().await.unwrap().rows;
            let rows: Vec<_> = rows.iter().map(|row| (&*row.client, row.status, row.totals.request_count)).collect();
            assert_eq!(rows, [("first", status, 1)], "kind={kind:?}");
            assert_eq!(read_object(&backend, &key).await.is_some(), is_applied, "kind={kind:?}");
            // The fault has reached its limit.
            assert_eq!(create_object(&backend, &key, "body").await.is_err(), is_applied, "kind={kind:?}");
            control.clear_faults().await.unwrap();
        }
    }
}

#[tokio::test]
async fn faults_affect_only_matching_requests() {
    let fixture = Fixture::start(0).await;
    let Fixture { control, backend, .. } = &fixture;
    control.add_fault(&Fault::new(FaultKind::InternalError).with_probability(0.0)).await.unwrap();
    control.add_fault(&Fault::new(FaultKind::Conflict).with_key_containing("heads/")).await.unwrap();
    create_object(backend, "packs/a", "body").await.unwrap();
    assert_eq!(create_object(backend, "heads/a", "body").await, Err(StoreError::PreconditionFailed));
    backend.put("heads/a", vec![Bytes::from("unconditional")], PutCondition::None).await.unwrap();
    assert_eq!(read_object(backend, "heads/a").await.unwrap(), "unconditional");
}

#[tokio::test]
async fn delayed_write_is_applied_after_its_failure_if_its_precondition_holds() {
    let fixture = Fixture::start(0).await;
    let Fixture { control, backend, .. } = &fixture;
    create_object(backend, "present", "original").await.unwrap();
    control.add_fault(&Fault::new(FaultKind::DelayedApply { delay_ms: 300 })).await.unwrap();
    let start = std::time::Instant::now();
    for key in ["present", "absent"] {
        assert!(matches!(create_object(backend, key, "late").await, Err(StoreError::Unavailable(_))));
    }
    wait_until("the write is applied", async || read_object(backend, "absent").await.is_some()).await;
    assert!(start.elapsed() >= Duration::from_millis(300));
    assert_eq!(read_object(backend, "present").await.unwrap(), "original");
}

#[tokio::test]
async fn partitioned_client_gets_no_response_while_others_are_served() {
    for (kind, is_applied) in [(FaultKind::DropRequest, false), (FaultKind::DropResponse, true)] {
        let fixture = Fixture::start(2).await;
        let Fixture { control, backend, store, .. } = &fixture;
        let id = control.add_fault(&Fault::new(kind).with_client("second")).await.unwrap();
        let partitioned = create_backend(store, "second");
        let mut write = tokio::spawn(async move { create_object(&partitioned, "key", "body").await });
        wait_until("the write arrives", async || !control.get_counters().await.unwrap().rows.is_empty()).await;
        assert_eq!(read_object(backend, "key").await.is_some(), is_applied, "kind={kind:?}");
        assert!((&mut write).now_or_never().is_none());

        control.remove_fault(id).await.unwrap();
        assert!(matches!(write.await.unwrap(), Err(StoreError::Unavailable(_))));
        assert_eq!(read_object(&create_backend(store, "second"), "key").await.is_some(), is_applied, "kind={kind:?}");
    }
}

#[tokio::test]
async fn error_rate_fails_requests_in_all_three_ways() {
    let fixture = Fixture::start(0).await;
    fixture.control.set_settings(&Settings { error_rate: 1.0, ..Settings::UNLIMITED }).await.unwrap();
    for index in 0..100 {
        create_object(&fixture.backend, &index.to_string(), "body").await.unwrap_err();
    }
    let counters = fixture.control.get_counters().await.unwrap();
    assert_eq!(counters.rows.iter().map(|row| row.status).collect::<Vec<_>>(), [500, 503]);
    assert!((1..counters.sum_rows(|row| row.status == 500).request_count).contains(&counters.object_count));
}

#[tokio::test]
async fn invalid_control_requests_change_nothing() {
    let fixture = Fixture::start(0).await;
    let control = &fixture.control;
    let error = control.set_settings(&Settings { partition_count: 0, ..Settings::default() }).await.unwrap_err();
    assert!(format!("{error:#}").contains("partition count 0"), "{error:#}");
    let error = control.add_fault(&Fault::new(FaultKind::SlowDown).with_probability(2.0)).await.unwrap_err();
    assert!(format!("{error:#}").contains("probability"), "{error:#}");
    assert_eq!(control.get_settings().await.unwrap(), Settings::UNLIMITED);
    create_object(&fixture.backend, "key", "body").await.unwrap();
}
