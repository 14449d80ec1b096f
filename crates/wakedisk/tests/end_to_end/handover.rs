//! The replacement of a host's process while its guests stay connected. No client here can reconnect.

mod adoption;
mod processes;
mod requests;
mod supervision;

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use wakedisk_api::{DiskState, HostState, Protocol, WakeRequest};
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_bench::{AwakeDisk, Guest, parse_args};
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use crate::fixture::*;
use crate::restart::{DATA, assert_refused, connect_client, write_unflushed};

const PROTOCOLS: [Protocol; 2] = [Protocol::Nbd, Protocol::VhostUserBlk];

pub async fn create_guests(fixture: &Fixture, count: usize) -> Vec<Guest> {
    let (host, mut guests) = (fixture.get_host(0), Vec::new());
    for (index, protocol) in (0..count).zip(PROTOCOLS.into_iter().cycle()) {
        let name = format!("disk-{index}");
        host.client().create_disk(&name, DISK_SIZE).await.unwrap();
        let attachment = host.client().wake_disk(&name, &WakeRequest { protocol, ..Default::default() }).await.unwrap();
        let disk = AwakeDisk { name, host_index: 0, epoch: attachment.epoch, uri: attachment.uri };
        guests.push(Guest::connect(&fixture.recorder, &disk).await.unwrap());
    }
    guests
}

fn start_load(guests: &[Guest]) -> Load {
    Load::start(&parse_args::<LoadArgs>(&["--rate=50"]), guests).unwrap()
}

fn build_upgrade_command(fixture: &Fixture) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["upgrade", "--json", "--socket-dir"]).arg(fixture.get_host(0).get_socket_directory());
    command
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn busy_guests_continue_and_their_flushes_survive_the_loss_of_the_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let guests = create_guests(&fixture, 8).await;
    let load = start_load(&guests);
    for _ in 0..3 {
        wait_for_flushes(&load, 3).await;
        fixture.get_host(0).upgrade().await.unwrap();
    }
    wait_for_flushes(&load, 3).await;
    collect_samples(&guests, load.stop().await).unwrap();
    fixture.verify_disks(&guests).await;
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_unflushed_writes_limits_sockets_and_the_cache() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let exports = [write_unflushed(&fixture, PROTOCOLS[0]).await, write_unflushed(&fixture, PROTOCOLS[1]).await];
    exports[0].1.flush().await.unwrap();
    host.upgrade().await.unwrap();
    let is_restored = async || host.get_process().read_log_tail().contains("restored the cache");
    wait_until("the restoration of the cache", is_restored).await;
    for (attachment, client) in exports {
        assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
        let export = host.client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap();
        assert_eq!((&export.uri, export.limits.iops.unwrap().get()), (&attachment.uri, 5000));
        drop(client);
        assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
        host.client().sleep_disk(&attachment.disk).await.unwrap();
        assert!(!attachment.socket_path.exists());
    }
    assert_eq!(
        host.client().list_hosts().await.unwrap().iter().map(|host| host.state).collect::<Vec<_>>(),
        [HostState::Healthy]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_partly_received_requests_and_partly_sent_replies() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (_, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fixture.get_host(0).client().set_limits("nbd", Default::default()).await.unwrap();
    let transfer = async |index: u8| {
        for round in (0..100).cycle() {
            let (offset, data) = (u64::from(index) << 22, Bytes::from(vec![round + index + 1; 3 << 20]));
            client.write(offset, data.clone()).await.unwrap();
            assert!(client.read(offset, data.len()).await.unwrap() == data, "round {round} of region {index}");
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..4).map(transfer)) => unreachable!(),
        () = async {
            for _ in 0..2 {
                fixture.get_host(0).upgrade().await.unwrap();
            }
        } => client.flush().await.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guest_is_refused_after_a_power_loss_under_the_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fixture.get_host(0).upgrade().await.unwrap();
    client.write(1 << 20, DATA).await.unwrap();
    fixture.get_host(0).power_off();
    fixture.get_host(0).restart().await.unwrap();
    client.flush().await.unwrap_err();
    assert_refused(&attachment);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_successor_leaves_the_guests_with_the_running_process() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let load = start_load(&guests);
    let other_store = host.spawn_successor(&["--store=s3://wakedisk/other"]).unwrap();
    assert!(!other_store.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(other_store.read_log_tail().contains("the running host uses"), "{}", other_store.read_log_tail());
    // This one fails after the running process has released the cache directory.
    let bad_cache = host.spawn_successor(&["--cache-dir=/dev/null/cache"]).unwrap();
    assert!(!bad_cache.wait_for_exit(TIMEOUT).await.unwrap().success());

    wait_for_flushes(&load, 3).await;
    assert_eq!(host.client().get_host().await.unwrap().state, HostState::Healthy);
    host.upgrade().await.unwrap();
    wait_for_flushes(&load, 3).await;
    collect_samples(&guests, load.stop().await).unwrap();
    fixture.verify_disks(&guests).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flushes_survive_the_death_of_either_process_while_disks_move() {
    for is_successor_killed in [false, true] {
        let fixture = Fixture::start(StoreKind::DevStore, 2).await;
        let (host, guests) = (fixture.get_host(0), create_guests(&fixture, 4).await);
        // The first disk moves, while the head of the last one cannot be written.
        let stall = Fault::new(FaultKind::Disconnect).with_key_containing("heads/disk-3/");
        for guest in &guests[..3] {
            write_and_flush(guest, 0, 4).await;
        }
        fixture.get_store_control().add_fault(&stall).await.unwrap();
        let (predecessor, successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
        let has_moved = async || successor.read_log_tail().matches("epoch=2").count() == 3;
        wait_until("the move of three disks", has_moved).await;
        if is_successor_killed { &successor } else { &predecessor }.kill();
        fixture.get_store_control().clear_faults().await.unwrap();

        if !is_successor_killed {
            host.switch_to(successor).await.unwrap();
            write_and_flush(&guests[0], 4, 4).await;
        }
        wait_until("an answer of the survivor", async || {
            host.client().get_host().await.is_ok_and(|host| host.state == HostState::Healthy)
        })
        .await;
        fixture.destroy_host(&guests);
        fixture.take_over(&guests, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sleep_that_reaches_the_successor_before_its_disk_does_not_fence_the_predecessor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let (control, predecessor) = (fixture.get_store_control(), host.get_process());
    let build_fault = |kind| Fault::new(kind).with_request_kind(RequestKind::Put).with_key_containing("heads/");
    let stall_id = control.add_fault(&build_fault(FaultKind::Disconnect)).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    let is_serving = async || successor.read_log_tail().contains("host is ready");
    wait_until("the start of the successor's API", is_serving).await;

    // The heads now name the successor, and the predecessor learns of that only when its requests time out.
    control.add_fault(&build_fault(FaultKind::DropResponse)).await.unwrap();
    control.remove_fault(stall_id).await.unwrap();
    let is_moved = async || host.client().list_all_disks().await.unwrap()[0].epoch > guests[0].disk.epoch;
    wait_until("the swap of the head", is_moved).await;
    let end_fault = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        control.clear_faults().await.unwrap();
    };
    assert_eq!(tokio::join!(host.client().sleep_disk("disk-0"), end_fault).0.unwrap().state, DiskState::Asleep);
    assert!(host.switch_to(successor).await.unwrap().success());
    let log = predecessor.read_log_tail();
    assert!(log.contains("moved_disk_count=2"), "{log}");
    write_and_flush(&guests[1], 0, 4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_starts_its_own_executable_and_reports_the_result() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (_, client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    for (binary, expected) in [("/nonexistent", "cannot run"), ("/bin/false", "/bin/false")] {
        let error = wakedisk_host::request_upgrade(&host.get_socket_directory(), binary.into()).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let report: serde_json::Value = serde_json::from_str(&read_stdout(&mut build_upgrade_command(&fixture))).unwrap();
    let pid = Pid::from_raw(report["pid"].as_i64().unwrap().try_into().unwrap()).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", report["pid"])).unwrap();
    let exit_status = host.get_process().wait_for_exit(TIMEOUT).await;
    let result = client.read(0, DATA.len()).await;
    kill_process(pid, Signal::KILL).unwrap();
    assert!(exit_status.unwrap().success());
    assert!(!status.contains(&format!("PPid:\t{}\n", host.get_process().pid())), "systemd would not wait for it");
    assert_eq!((&report["moved_disk_count"], result.unwrap()), (&1.into(), DATA));
    assert_fails_with(Command::new(BINARY).args(["upgrade", "--socket-dir=/nonexistent"]), "cannot reach a host");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_that_fails_after_connecting_has_time_to_log_its_error() {
    use std::os::unix::fs::PermissionsExt;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, path) = (fixture.get_host(0), fixture.cluster.directory().join("successor.sh"));
    // The script prints the error 200 ms after the control connection has closed.
    let command = format!("AWS_SECRET_ACCESS_KEY=mistyped '{BINARY}' \"$@\" 2>&1");
    let script = format!("#!/bin/sh\nerror=$({command})\nsleep 0.2\necho \"$error\" >&2\n");
    std::fs::write(&path, script).unwrap();
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o755)).unwrap();
    let error = wakedisk_host::request_upgrade(&host.get_socket_directory(), path).await.unwrap_err();
    assert!(format!("{error:#}").contains("SignatureDoesNotMatch"), "{error:#}");
    let log = host.get_process().read_log_tail();
    assert!(log.contains("SignatureDoesNotMatch"), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_a_handshake_at_each_stage() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (attachment, _) = write_unflushed(&fixture, Protocol::Nbd).await;
    let mut stream = tokio::net::UnixStream::connect(&attachment.socket_path).await.unwrap();
    stream.read_exact(&mut [0; 18]).await.unwrap();
    // The flags, and NBD_OPT_EXPORT_NAME, split within the flags, the option's header and its data.
    for part in [&b"\0\0"[..], b"\0\x03IHAVEOPT", b"\0\0\0\x01\0\0\0\x03n"] {
        stream.write_all(part).await.unwrap();
        fixture.get_host(0).upgrade().await.unwrap();
    }
    stream.write_all(b"bd").await.unwrap();
    assert_eq!(stream.read_u64().await.unwrap(), DISK_SIZE);
}
