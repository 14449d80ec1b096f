//! Disks that the successor cannot serve at once, or never receives.

use std::fs;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use wakedisk_api::Attachment;
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::Process;

use super::*;

type Export = (Attachment, std::sync::Arc<dyn BlockDevice>);

/// The successor of `wakedisk upgrade`. Dropping it kills it.
struct Successor(Pid);

impl Drop for Successor {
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
    for path in ["awake", "sock"].map(|extension| attachment.socket_path.with_extension(extension)) {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_reports_a_disk_that_the_successor_could_not_receive() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (_, moved)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let (stalled, _client) = stall_one_disk(&fixture, FaultKind::Disconnect).await;
    let (mut command, predecessor) = (build_upgrade_command(&fixture), host.get_process());
    let upgrade = tokio::task::spawn_blocking(move || command.output().unwrap());
    wait_for_first_adoption(&predecessor).await;
    // The path of the successor's executable has no symbolic links, so it can differ.
    let read_arguments = |pid: &str| {
        let command = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.into_iter().skip_while(|&byte| byte != 0).collect::<Vec<_>>()
    };
    let expected = [&read_arguments(&predecessor.pid().to_string())[..], b"--replace\0"].concat();
    let mut pids = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let pid = pids.find(|pid| read_arguments(pid) == expected).unwrap();
    let successor = Successor(Pid::from_raw(pid.parse().unwrap()).unwrap());
    set_descriptor_limit(successor.0, Some(3));
    fixture.get_store_control().clear_faults().await.unwrap();

    wait_until("a receive without descriptors", async || predecessor.read_log_tail().contains("open-file limit")).await;
    assert_eq!(moved.read(0, DATA.len()).await.unwrap(), DATA);
    drop(successor);

    let output = upgrade.await.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains("2 disks (nbd, vhost-user-blk)"), "{message}");
    let attachment = fixture.wake_disk(&stalled.disk, 0, true).await;
    let client = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_whose_predecessor_died_after_its_swap_is_released() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, peer) = (fixture.get_host(0), fixture.get_host(1));
    let (_, moved) = write_unflushed(&fixture, Protocol::Nbd).await;
    let (stalled, _client) = stall_one_disk(&fixture, FaultKind::DropResponse).await;
    let successor = host.spawn_successor(&[]).unwrap();
    wait_for_first_adoption(&successor).await;
    let get_disk = async || peer.client().list_all_disks().await.unwrap().pop().unwrap();
    wait_until("the swap of the head", async || get_disk().await.epoch > stalled.epoch).await;
    host.kill();
    fixture.get_store_control().clear_faults().await.unwrap();
    host.switch_to(successor).await.unwrap();
    wait_until("the release of the disk", async || get_disk().await.state == DiskState::Asleep).await;
    moved.write(0, DATA).await.and(moved.flush().await).unwrap();
}
