//! The options that change what a guest sees while its host has no store: `--request-deadline` and `--no-lease`.

use std::pin::pin;
use std::time::Duration;

use wakedisk_api::Protocol;
use wakedisk_bench::Guest;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use crate::fixture::*;
use crate::restart::{DATA, connect_client, wait_until_resumed, write_unflushed};

/// Returns a guest on host 1, which is started with `host_args`.
async fn start_guest(host_args: &[&str]) -> (Fixture, Guest) {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    fixture.cluster.add_host(host_args).await.unwrap();
    let guest = fixture.create_guest("disk", 1).await;
    (fixture, guest)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_deadline_applies_to_the_guests_that_an_upgrade_has_paused() {
    use wakedisk_api::Protocol;
    use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

    use crate::restart::{DATA, write_unflushed};

    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let host = fixture.cluster.add_host(&["--request-deadline=5s"]).await.unwrap();
    let exports =
        [write_unflushed(&fixture, Protocol::Nbd).await, write_unflushed(&fixture, Protocol::VhostUserBlk).await];
    for (attachment, client) in &exports {
        client.flush().await.unwrap();
        // This leaves no checkpoint for the upgrade to wait for.
        host.client().create_snapshot(&attachment.disk, "base").await.unwrap();
    }
    let fault = Fault::new(FaultKind::Disconnect).with_request_kind(RequestKind::Put).with_key_containing("heads/");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    for (_, client) in &exports {
        let is_failing = async || await_with_timeout("a read", client.read(0, DATA.len())).await.is_err();
        wait_until("the failure of a read", is_failing).await;
    }
    fixture.get_store_control().clear_faults().await.unwrap();
    assert!(host.switch_to(successor).await.unwrap().success());
    for (_, client) in &exports {
        assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_deadline_fails_a_stalled_flush_and_a_later_flush_saves_its_writes() {
    let (fixture, guest) = start_guest(&["--request-deadline", "1s"]).await;
    let control = fixture.get_store_control();
    let fault = Fault::new(FaultKind::InternalError).with_client(fixture.get_host(1).access_key_id());
    control.add_fault(&fault).await.unwrap();
    write_blocks(&guest, 0, 4).await;
    // The second flush has nothing new to publish, and must not vouch for the first.
    for _ in 0..2 {
        await_with_timeout("the flush's error", guest.session.flush()).await.unwrap_err();
    }

    control.clear_faults().await.unwrap();
    wait_until("a successful flush", async || guest.session.flush().await.is_ok()).await;
    let guests = [guest];
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_flush_needs_a_read_of_the_descriptor() {
    for host_args in [&["--no-lease"][..], &[]] {
        let (fixture, guest) = start_guest(host_args).await;
        // Heartbeats continue, so the lease stays valid.
        let fault =
            Fault::new(FaultKind::InternalError).with_request_kind(RequestKind::Get).with_key_containing("/descriptor");
        fixture.get_store_control().add_fault(&fault).await.unwrap();
        let mut flush = pin!(guest.session.flush());
        tokio::time::timeout(Duration::from_secs(2), &mut flush)
            .await
            .expect_err("the flush did not wait for the store");
        fixture.get_store_control().clear_faults().await.unwrap();
        await_with_timeout("the stalled flush", flush).await.unwrap();
    }
}

#[test]
fn help_lists_operator_settings_and_help_tuning_lists_the_rest() {
    let get_help = |flag| {
        let output = std::process::Command::new(BINARY).args(["host", flag]).output().unwrap();
        assert!(output.status.success(), "{flag}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let (help, tuning_help) = (get_help("--help"), get_help("--help-tuning"));
    for flag in ["--store <", "--memory-limit <", "--put-budget <", "--no-lease", "--help-tuning"] {
        assert!(help.contains(flag) && !tuning_help.contains(flag), "{flag}");
    }
    for flag in ["--pack-size <", "--lane-count <", "--gc-grace-period <"] {
        assert!(!help.contains(flag) && tuning_help.contains(flag), "{flag}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_deadline_does_not_apply_to_a_graceful_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    fixture.cluster.add_host(&["--request-deadline", "1s"]).await.unwrap();
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    control.add_fault(&Fault::new(FaultKind::InternalError).with_client(host.access_key_id())).await.unwrap();
    let end_outage = async {
        wait_until("the removal of the socket", async || !attachment.socket_path.exists()).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        control.clear_faults().await.unwrap();
    };
    assert!(tokio::join!(host.terminate(), end_outage).0.unwrap().success());
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}
