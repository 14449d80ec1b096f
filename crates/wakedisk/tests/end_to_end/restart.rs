//! What a reconnecting guest sees after SIGTERM, a power loss and a takeover.

use std::fs;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use wakedisk_api::{Attachment, DiskState, ErrorKind, Limits, Protocol, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::Process;
use wakedisk_dev_store::{Fault, FaultKind};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind, await_with_timeout, wait_until};

pub const DATA: Bytes = Bytes::from_static(&[7; 8192]);

pub async fn connect_client(attachment: &Attachment) -> Arc<dyn BlockDevice> {
    match attachment.protocol {
        Protocol::Nbd => Arc::new(wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap()),
        Protocol::VhostUserBlk => Arc::new(wakedisk_vhost::Client::connect(&attachment.uri).await.unwrap()),
        Protocol::File | Protocol::BlockDevice => unreachable!("{} has no socket", attachment.protocol),
    }
}

/// Wakes a new disk on the first host, and writes `DATA` without a flush.
pub async fn write_unflushed(fixture: &Fixture, protocol: Protocol) -> (Attachment, Arc<dyn BlockDevice>) {
    let (host, name) = (fixture.get_host(0), protocol.to_string());
    host.client().create_disk(&name, DISK_SIZE).await.unwrap();
    let request =
        WakeRequest { protocol, limits: Limits { iops: 5000.try_into().ok(), bandwidth: None }, ..Default::default() };
    let attachment = host.client().wake_disk(&name, &request).await.unwrap();
    let client = connect_client(&attachment).await;
    client.write(0, DATA).await.unwrap();
    (attachment, client)
}

pub async fn wait_until_resumed(fixture: &Fixture, attachment: &Attachment) {
    let host = fixture.get_host(0);
    let is_exported = async || host.client().get_disk_status(&attachment.disk).await.unwrap().export.is_some();
    wait_until("the resumption", is_exported).await;
}

pub fn assert_refused(attachment: &Attachment) {
    assert!(UnixStream::connect(&attachment.socket_path).is_err(), "{} accepts connections", attachment.uri);
}

/// The arguments and environment of a host's process.
pub struct HostCommand {
    pub arguments: Vec<String>,
    variables: Vec<String>,
    log_directory: tempfile::TempDir,
}

impl HostCommand {
    pub fn read(process: &Process) -> Self {
        let [arguments, variables] = ["cmdline", "environ"].map(|name| {
            let text = fs::read_to_string(format!("/proc/{}/{name}", process.pid())).unwrap();
            text.split_terminator('\0').map(str::to_owned).collect()
        });
        Self { arguments, variables, log_directory: tempfile::tempdir().unwrap() }
    }

    /// Starts the host as an argument of the command `wrapper`, and waits until it is ready.
    pub async fn start_with_wrapper(&self, wrapper: &[&str]) -> Process {
        let mut command = Command::new(wrapper[0]);
        command.args(&wrapper[1..]).args(&self.arguments);
        command.envs(self.variables.iter().filter_map(|variable| variable.split_once('=')));
        let (_, log_path) = tempfile::NamedTempFile::new_in(&self.log_directory).unwrap().keep().unwrap();
        let process = Process::spawn("host", command, &log_path).unwrap();
        let is_ready = || async { fs::read_to_string(&log_path).unwrap().contains("host is ready") };
        process.wait_until_ready(is_ready).await.unwrap();
        process
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_disks_that_need_most_of_the_descriptor_limit() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let wake_disk = async |index| {
        let name = format!("disk-{index}");
        host.client().create_disk(&name, DISK_SIZE).await.unwrap();
        host.client().wake_disk(&name, &WakeRequest::default()).await.unwrap()
    };
    let attachments = futures::future::join_all((0..300).map(wake_disk)).await;
    let command = HostCommand::read(&host.get_process());
    assert!(host.terminate().await.unwrap().success());
    let _process = command.start_with_wrapper(&["prlimit", "--nofile=512"]).await;
    for attachment in &attachments {
        wait_until_resumed(&fixture, attachment).await;
    }
    // The exports without a guest keep no descriptor from those that have one.
    let mut clients = Vec::new();
    for attachment in attachments.iter().step_by(10) {
        clients.push(await_with_timeout("the handshake", connect_client(attachment)).await);
    }
}

#[tokio::test]
async fn journal_outlasts_a_start_with_another_store() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let mut command = HostCommand::read(&host.get_process());
    assert!(host.terminate().await.unwrap().success());
    *command.arguments.iter_mut().find(|argument| argument.starts_with("s3://")).unwrap() += "-other";
    drop(command.start_with_wrapper(&["env"]).await);
    host.restart().await.unwrap();
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn graceful_restart_keeps_sockets_limits_and_unflushed_writes() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let exports =
        [write_unflushed(&fixture, Protocol::Nbd).await, write_unflushed(&fixture, Protocol::VhostUserBlk).await];
    for round in 1..=2 {
        assert!(host.terminate().await.unwrap().success());
        host.wipe_cache().unwrap();
        host.restart().await.unwrap();
        for (attachment, _) in &exports {
            wait_until_resumed(&fixture, attachment).await;
            let export = host.client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap();
            assert_eq!((&export.uri, export.limits.iops.unwrap().get()), (&attachment.uri, 5000));
            let client = connect_client(attachment).await;
            assert_eq!(client.read((round - 1) << 20, DATA.len()).await.unwrap(), DATA, "round {round}");
            client.write(round << 20, DATA).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reconnection_after_a_power_loss_is_refused() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let exports =
        [write_unflushed(&fixture, Protocol::Nbd).await, write_unflushed(&fixture, Protocol::VhostUserBlk).await];
    host.power_off();
    host.restart().await.unwrap();
    for (attachment, _) in &exports {
        assert!(!attachment.socket_path.exists());
        let request = WakeRequest { force: true, protocol: attachment.protocol, ..Default::default() };
        let new_attachment = host.client().wake_disk(&attachment.disk, &request).await.unwrap();
        assert_refused(attachment);
        assert_eq!(connect_client(&new_attachment).await.read(0, DATA.len()).await.unwrap(), vec![0; DATA.len()]);
    }
}

#[tokio::test]
async fn every_host_reports_a_killed_and_restarted_holder_as_unreachable() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    for _ in 0..2 {
        fixture.cluster.add_host(&["--failure-timeout=1h"]).await.unwrap();
    }
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fixture.get_host(0).power_off();
    fixture.get_host(0).restart().await.unwrap();
    for host_index in 0..2 {
        let error = fixture.get_host(host_index).client().sleep_disk(&attachment.disk).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::HostUnreachable, "{error}");
        assert_eq!(error.message.matches("`wake --force`").count(), 1, "{error}");
    }
}

#[tokio::test]
async fn disk_put_to_sleep_during_the_restart_is_not_resumed() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(fixture.get_host(0).terminate().await.unwrap().success());
    fixture.get_host(1).client().sleep_disk(&attachment.disk).await.unwrap();
    fixture.get_host(0).restart().await.unwrap();
    assert_refused(&attachment);
    let guest = fixture.wake_disk(&attachment.disk, 1, false).await;
    assert_eq!(wakedisk_nbd::Client::connect(&guest.uri).await.unwrap().read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn disk_woken_elsewhere_during_the_restart_is_not_resumed() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let host = fixture.get_host(0);
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(host.terminate().await.unwrap().success());
    let client = wakedisk_nbd::Client::connect(&fixture.wake_disk(&attachment.disk, 1, true).await.uri).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    fixture.get_host(1).client().sleep_disk(&attachment.disk).await.unwrap();

    host.restart().await.unwrap();
    assert_refused(&attachment);
    assert_eq!(host.client().get_disk_status(&attachment.disk).await.unwrap().disk.state, DiskState::Asleep);
}

#[tokio::test]
async fn sigterm_waits_for_the_store() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    control.add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let end_outage = async {
        let is_waiting = async || host.get_process().read_log_tail().contains("still shutting down");
        wait_until("a report of the stalled shutdown", is_waiting).await;
        // No saved header may replace the journal before its writes are durable.
        assert_eq!(host.list_journals(), [crate::crash::find_journal(&host, &attachment)]);
        control.clear_faults().await.unwrap();
    };
    assert!(tokio::join!(host.terminate(), end_outage).0.unwrap().success());
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn second_signal_stops_at_once_like_a_crash() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fixture.get_store_control().add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let send_second_signal = async {
        wait_until("the removal of the socket", async || !attachment.socket_path.exists()).await;
        host.terminate().await
    };
    assert_eq!(tokio::join!(host.terminate(), send_second_signal).1.unwrap().code(), Some(1));
    fixture.get_store_control().clear_faults().await.unwrap();
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn lost_disk_fails_requests_and_loses_its_socket() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let host = fixture.get_host(0);
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    host.pause().unwrap();
    fixture.wake_disk(&attachment.disk, 1, true).await;
    host.resume().unwrap();

    await_with_timeout("the flush", client.flush()).await.unwrap_err();
    client.read(0, DATA.len()).await.unwrap_err();
    wait_until("the removal of the export", async || host.client().get_host().await.unwrap().awake_disk_count == 0)
        .await;
    wait_until("the removal of the socket", async || !attachment.socket_path.exists()).await;
    assert!(host.terminate().await.unwrap().success());
    assert!(host.list_journals().is_empty());
}
