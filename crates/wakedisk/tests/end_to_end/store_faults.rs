//! Promise 5 under each fault of `dev-store`: flushes stall and resume, and none is falsely acknowledged.

use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_dev_store::{Fault, FaultKind, STATUS_NO_RESPONSE};

use crate::fixture::*;

/// Runs creation, load, a host's loss and a takeover while `kind` affects a fifth of all requests.
async fn verify_under_fault(kind: FaultKind, expected_status: u16) {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let control = fixture.get_store_control();
    control.add_fault(&Fault::new(kind).with_probability(0.2)).await.unwrap();
    let guests = fixture.create_guests(4, 0).await;
    let load = Load::start(&LoadArgs { working_set: 1 << 20, ..LoadArgs::default() }, &guests).unwrap();
    write_and_flush(&guests[0], 1 << 20, 4096).await;
    wait_for_flushes(&load, 30).await;
    collect_samples(&guests, load.stop().await).unwrap();

    fixture.destroy_host(&guests);
    let guests = fixture.take_over(&guests, 1).await;
    for guest in &guests {
        write_and_flush(guest, 0, 3).await;
    }
    fixture.verify_disks(&guests).await;
    let counters = control.get_counters().await.unwrap();
    assert!(counters.sum_rows(|row| row.status == expected_status).request_count > 0, "{counters:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_internal_errors() {
    verify_under_fault(FaultKind::InternalError, 500).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_throttling() {
    verify_under_fault(FaultKind::SlowDown, 503).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_conflicts() {
    verify_under_fault(FaultKind::Conflict, 409).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_errors_for_applied_writes() {
    verify_under_fault(FaultKind::ErrorAfterApply, 500).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_lost_responses() {
    verify_under_fault(FaultKind::LostResponse, STATUS_NO_RESPONSE).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_writes_applied_late() {
    verify_under_fault(FaultKind::DelayedApply { delay_ms: 700 }, STATUS_NO_RESPONSE).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_web_pages() {
    verify_under_fault(FaultKind::WebPage, 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tolerates_corrupt_responses() {
    verify_under_fault(FaultKind::CorruptBody, 206).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_stalls_while_a_proxy_answers_and_status_names_it() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let control = fixture.get_store_control();
    let guests = fixture.create_guests(1, 0).await;
    for kind in [FaultKind::WebPage, FaultKind::EmptySuccess, FaultKind::Redirect] {
        control.add_fault(&Fault::new(kind)).await.unwrap();
        write_blocks(&guests[0], 0, 4).await;
        let mut flush = pin!(guests[0].session.flush());
        let is_proxy_named = async || {
            let status = read_stdout(&mut fixture.build_client_command(0, &["status", &guests[0].disk.name]));
            status.contains("a proxy or another server answered")
        };
        tokio::select! {
            result = &mut flush => panic!("the flush ended during {kind:?}: {result:?}"),
            () = wait_until("the stall's cause", is_proxy_named) => {}
        }
        control.clear_faults().await.unwrap();
        await_with_timeout("the stalled flush", flush).await.unwrap();
    }
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_stalls_during_an_outage_and_then_succeeds() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let control = fixture.get_store_control();
    let guests = fixture.create_guests(1, 0).await;
    for kind in [FaultKind::Disconnect, FaultKind::InternalError, FaultKind::DropRequest] {
        control.add_fault(&Fault::new(kind)).await.unwrap();
        write_blocks(&guests[0], 0, 4).await;
        let mut flush = pin!(guests[0].session.flush());
        assert!(timeout(Duration::from_secs(2), &mut flush).await.is_err(), "the flush ended during {kind:?}");
        control.clear_faults().await.unwrap();
        await_with_timeout("the stalled flush", flush).await.unwrap();
    }
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partitioned_host_loses_its_disk_without_a_false_acknowledgement() {
    for kind in [FaultKind::DropRequest, FaultKind::DropResponse] {
        let fixture = Fixture::start(StoreKind::DevStore, 3).await;
        let control = fixture.get_store_control();
        let stale_holders = fixture.create_guests(1, 0).await;
        let load = Load::start(&LoadArgs { working_set: 1 << 20, ..LoadArgs::default() }, &stale_holders).unwrap();
        wait_for_flushes(&load, 10).await;
        control.add_fault(&Fault::new(kind).with_client(fixture.get_host(0).access_key_id())).await.unwrap();
        let guests = fixture.take_over(&stale_holders, 1).await;
        write_and_flush(&guests[0], 0, 64).await;

        control.clear_faults().await.unwrap();
        await_with_timeout("the end of the load", load.stop()).await;
        assert!(await_with_timeout("the previous holder's flush", stale_holders[0].session.flush()).await.is_err());
        fixture.destroy_host(&guests);
        fixture.take_over(&guests, 2).await;
    }
}

#[tokio::test]
async fn aws_variables_are_trimmed_or_refused_by_name() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (access, directory) = (fixture.cluster.store_access(), fixture.cluster.directory());
    let build_command = || {
        let mut command = std::process::Command::new(BINARY);
        access.configure_command(&mut command);
        command
            .args(["host", "--listen", "127.0.0.1:0", "--store", &access.url])
            .env(wakedisk_api::TOKEN_VARIABLE, fixture.cluster.token());
        command.arg("--cache-dir").arg(directory.join("cache")).arg("--socket-dir").arg(directory.join("sockets"));
        command
    };
    let mut command = build_command();
    for (name, value) in [
        ("AWS_ENDPOINT_URL", &*access.endpoint),
        ("AWS_ACCESS_KEY_ID", &access.access_key_id),
        ("AWS_SECRET_ACCESS_KEY", &access.secret_access_key),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ALLOW_HTTP", "true"),
    ] {
        let output = build_command().env(name, format!("{value}\n{value}")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("{name} contains")), "{output:?}");
        command.env(name, format!("\u{feff}{value}\r\n"));
    }
    let log_path = directory.join("host.log");
    let process = wakedisk_dev_cluster::Process::spawn("host", command, &log_path).unwrap();
    process
        .wait_until_ready(|| async { std::fs::read_to_string(&log_path).unwrap().contains("listening on") })
        .await
        .unwrap();
}
