//! Disks that the successor cannot serve at once, or never receives.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::net::UnixStream;
use wakedisk_api::Attachment;
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::Process;
use wakedisk_export::{receive_message, send_message};

use super::*;
use crate::restart::wait_until_resumed;

type Export = (Attachment, std::sync::Arc<dyn BlockDevice>);

/// The successor of `wakedisk upgrade`. Dropping it kills it.
struct SuccessorProcess(Pid);

impl Drop for SuccessorProcess {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::KILL);
    }
}

fn set_descriptor_limit(pid: Pid, limit: Option<u64>) {
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: limit, ..getrlimit(Resource::Nofile) }).unwrap();
}

fn get_pid(process: &Process) -> Pid {
    Pid::from_raw(process.pid().try_into().unwrap()).unwrap()
}

/// Makes the PUTs of the head of the disk `vhost-user-blk` fail, and returns that disk.
async fn stall_one_disk(fixture: &Fixture, kind: FaultKind) -> Export {
    let export = write_unflushed(fixture, Protocol::VhostUserBlk).await;
    let fault = Fault::new(kind).with_request_kind(RequestKind::Put).with_key_containing("heads/vhost-user-blk/");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    export
}

async fn wait_for_first_adoption(process: &Process) {
    wait_until("the move of one disk", async || process.read_log_tail().contains("epoch=2")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guest_continues_although_its_files_cannot_be_created() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    for path in [crate::crash::find_journal(&fixture.get_host(0), &attachment), attachment.socket_path.clone()] {
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    }
    fixture.get_host(0).upgrade().await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_near_its_descriptor_limit_refuses_an_upgrade() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, guests) = (fixture.get_host(0), create_guests(&fixture, 20).await);
    let used_count = fs::read_dir(format!("/proc/{}/fd", host.get_process().pid())).unwrap().count() as u64;
    set_descriptor_limit(get_pid(&host.get_process()), Some(used_count + 15));
    assert_fails_with(&mut build_upgrade_command(&fixture), "file descriptors");
    set_descriptor_limit(get_pid(&host.get_process()), getrlimit(Resource::Nofile).maximum);
    // The socket's creator has exited, so only the running process can count its descriptors.
    host.upgrade().await.unwrap();
    let mut command = std::process::Command::new("prlimit");
    command.args([&format!("--nofile={}", used_count + 15), BINARY, "host", "--replace"]);
    let host_command = crate::configuration::build_host_command(&fixture, host.name());
    fixture.cluster.store_access().configure_command(&mut command);
    command.envs(host_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let successor = Process::spawn("successor", command, &fixture.cluster.directory().join("successor.log")).unwrap();
    assert!(!successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(successor.read_log_tail().contains("over 70%"), "{}", successor.read_log_tail());
    write_and_flush(&guests[0], 0, 4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_waits_for_free_descriptors_in_the_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, moved) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let stalled = stall_one_disk(&fixture, FaultKind::Disconnect).await;
    let successor = host.spawn_successor(&[]).unwrap();
    wait_for_first_adoption(&successor).await;
    set_descriptor_limit(get_pid(&successor), Some(3));
    fixture.get_store_control().clear_faults().await.unwrap();
    wait_until("a receive without descriptors", async || successor.read_log_tail().contains("open-file limit")).await;
    // An earlier version dropped the disk after 30 s.
    tokio::time::sleep(Duration::from_secs(35)).await;
    set_descriptor_limit(get_pid(&successor), getrlimit(Resource::Nofile).maximum);
    host.switch_to(successor).await.unwrap();
    for (_, client) in [moved, stalled] {
        assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    }
}

/// Returns the process that `wakedisk upgrade` has started for `predecessor`.
fn find_successor(predecessor: &Process) -> SuccessorProcess {
    // The path of the successor's executable has no symbolic links, so it can differ.
    let read_arguments = |pid: &str| {
        let command = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.into_iter().skip_while(|&byte| byte != 0).collect::<Vec<_>>()
    };
    let expected = [&read_arguments(&predecessor.pid().to_string())[..], b"--replace\0"].concat();
    let mut pids = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let pid = pids.find(|pid| read_arguments(pid) == expected).unwrap();
    SuccessorProcess(Pid::from_raw(pid.parse().unwrap()).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_reports_a_disk_that_the_successor_could_not_receive() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, (_, moved)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let (stalled, _client) = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    // Unlike a flush, this leaves no checkpoint for the hand-over's preparation, which the fault would stall.
    host.client().create_snapshot(&stalled.disk, "base").await.unwrap();
    let fault = Fault::new(FaultKind::Disconnect).with_client(host.access_key_id());
    let fault = fault.with_request_kind(RequestKind::Put).with_key_containing("heads/vhost-user-blk/");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    let (mut command, predecessor) = (build_upgrade_command(&fixture), host.get_process());
    let upgrade = tokio::task::spawn_blocking(move || command.output().unwrap());
    wait_for_first_adoption(&predecessor).await;
    let _successor = find_successor(&predecessor);
    let attachment = fixture.wake_disk(&stalled.disk, 1, true).await;
    fixture.get_store_control().clear_faults().await.unwrap();

    let output = upgrade.await.unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["lost_disks"]), (Some(1), &serde_json::json!([stalled.disk])));
    assert_eq!(report["moved_disk_count"], 1);
    assert_eq!(moved.read(0, DATA.len()).await.unwrap(), DATA);
    let client = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);

    host.client().sleep_disk(&stalled.disk).await.unwrap();
    let attachment = fixture.wake_disk(&stalled.disk, 0, false).await;
    let client = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_names_the_disks_of_a_successor_that_dies_without_descriptors() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (_, moved)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let (stalled, _client) = stall_one_disk(&fixture, FaultKind::Disconnect).await;
    let (mut command, predecessor) = (build_upgrade_command(&fixture), host.get_process());
    let upgrade = tokio::task::spawn_blocking(move || command.output().unwrap());
    wait_for_first_adoption(&predecessor).await;
    let successor = find_successor(&predecessor);
    set_descriptor_limit(successor.0, Some(3));
    fixture.get_store_control().clear_faults().await.unwrap();

    wait_until("a receive without descriptors", async || predecessor.read_log_tail().contains("open-file limit")).await;
    assert_eq!(moved.read(0, DATA.len()).await.unwrap(), DATA);
    drop(successor);

    let output = upgrade.await.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains("2 disks (nbd, vhost-user-blk)"), "{message}");
    wait_until_resumed(&fixture, &stalled).await;
    assert_eq!(connect_client(&stalled).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_without_a_journal_whose_predecessor_died_after_its_swap_is_released() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, peer) = (fixture.get_host(0), fixture.get_host(1));
    let (_, moved) = write_unflushed(&fixture, Protocol::Nbd).await;
    let (stalled, _client) = stall_one_disk(&fixture, FaultKind::DropResponse).await;
    let successor = host.spawn_successor(&[]).unwrap();
    wait_for_first_adoption(&successor).await;
    let get_disk = async || peer.client().list_all_disks().await.unwrap().pop().unwrap();
    wait_until("the swap of the head", async || get_disk().await.epoch > stalled.epoch).await;
    fs::remove_file(crate::crash::find_journal(&host, &stalled)).unwrap();
    host.kill();
    fixture.get_store_control().clear_faults().await.unwrap();
    host.switch_to(successor).await.unwrap();
    wait_until("the release of the disk", async || get_disk().await.state == DiskState::Asleep).await;
    moved.write(0, DATA).await.and(moved.flush().await).unwrap();
    let attachment = fixture.wake_disk(&stalled.disk, 0, false).await;
    let client = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_that_a_conditional_wake_has_taken_is_not_reported_as_lost() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (holder, waker) = (fixture.get_host(0), fixture.get_host(1));
    // For each disk, the hand-over races the task that closes its export.
    let mut requests = Vec::new();
    for name in (0..12).map(|index| format!("disk-{index}")) {
        let if_content_version = holder.client().create_disk(&name, DISK_SIZE).await.unwrap().disk.content_version;
        fixture.wake_disk(&name, 0, false).await;
        requests.push((name, WakeRequest { force: true, if_content_version, ..WakeRequest::default() }));
    }
    // The holder sees the wakes only once its hand-over has begun.
    let fault = Fault::new(FaultKind::Disconnect).with_client(holder.access_key_id());
    let fault = fault.with_request_kind(RequestKind::Get).with_key_containing("heads/disk-");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    for (name, request) in requests {
        waker.client().wake_disk(&name, &request).await.unwrap();
    }
    let (mut command, predecessor) = (build_upgrade_command(&fixture), holder.get_process());
    let upgrade = tokio::task::spawn_blocking(move || command.output().unwrap());
    wait_until("the hand-over", async || predecessor.read_log_tail().contains("is_draining=true")).await;
    let _successor = find_successor(&predecessor);
    fixture.get_store_control().clear_faults().await.unwrap();
    let output = upgrade.await.unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["lost_disks"]), (Some(0), &serde_json::json!([])));
}

/// The test is the successor, since a real one adopts every disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_that_the_adoption_report_omits_is_reported_as_lost() {
    #[derive(serde::Deserialize)]
    struct Resources {
        cache_version: (u128, u64),
    }
    #[derive(serde::Serialize)]
    struct Ready {
        log_id: u128,
        version: &'static str,
        has_adoption_report: bool,
        can_accept_early: bool,
    }
    #[derive(serde::Deserialize)]
    enum Transfer {
        AcceptConnections(IgnoredAny),
        Begin(IgnoredAny),
        Disk(IgnoredAny),
        Done,
    }
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let (directory, marker_path) = (host.get_socket_directory(), fixture.cluster.directory().join("is-started"));
    let script_path = fixture.cluster.directory().join("successor");
    let script = format!("#!/bin/sh\ntouch {0}\nwhile [ -e {0} ]; do sleep 0.1; done\n", marker_path.display());
    fs::write(&script_path, script).unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o700)).unwrap();
    let act_as_successor = async {
        wait_until("the start of the successor", async || marker_path.exists()).await;
        let stream = &mut UnixStream::connect(directory.join("wakedisk.control")).await.unwrap();
        let store = fixture.cluster.store_access();
        let store_name = format!("{} at {}", store.url, store.endpoint);
        send_message(stream, &json!({"Replace": {"max_protocol_version": 2, "store_name": store_name}})).await.unwrap();
        let resources = receive_message::<Result<Resources, String>>(stream).await.unwrap().unwrap();
        // Any log of the store will do.
        let ready = Ready {
            log_id: resources.cache_version.0,
            version: "test",
            has_adoption_report: true,
            can_accept_early: true,
        };
        send_message(stream, &ready).await.unwrap();
        while !matches!(receive_message(stream).await.unwrap(), Transfer::Done) {}
        send_message(stream, &json!({"adopted_disks": ["disk-0"]})).await.unwrap();
    };
    let (report, ()) = tokio::join!(wakedisk_host::request_upgrade(&directory, script_path), act_as_successor);
    let report = report.unwrap();
    assert_eq!((report.moved_disk_count, report.lost_disks), (1, vec!["disk-1".to_owned()]));
}
