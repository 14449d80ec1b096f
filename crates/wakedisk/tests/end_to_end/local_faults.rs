//! Faults of a host's own machine and configuration: its log, socket directory, descriptors and write journals.

use std::fs;
use std::process::Command;

use az::StrictAs;
use futures::future::join_all;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use wakedisk_api::{Attachment, Client, DiskState, ErrorKind, HostState, Protocol, WakeRequest};
use wakedisk_dev_store::{Fault, FaultKind};

use crate::configuration::{build_host_command, start_host};
use crate::fixture::*;
use crate::restart::{DATA, assert_refused, connect_client, wait_until_resumed, write_unflushed};

async fn assert_restart_resumes(fixture: &Fixture, attachment: &Attachment) {
    fixture.get_host(0).restart().await.unwrap();
    wait_until_resumed(fixture, attachment).await;
    assert_eq!(connect_client(attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

/// Checks that the first host reports `cause` and refuses wakes until `repair` has run.
async fn assert_unavailable_until_repair(fixture: &Fixture, cause: &str, repair: impl FnOnce()) {
    let (client, request) = (fixture.get_host(0).client().clone(), WakeRequest::default());
    let is_reported = async || client.get_host().await.unwrap().error.is_some_and(|error| error.contains(cause));
    wait_until("the report of the cause", is_reported).await;
    assert_ne!(client.get_host().await.unwrap().state, HostState::Healthy);
    client.create_disk("refused", DISK_SIZE).await.unwrap();
    let error = client.wake_disk("refused", &request).await.unwrap_err();
    assert!(error.kind == ErrorKind::HostUnavailable && error.message.contains(cause), "{error}");
    repair();
    wait_until("the recovery", async || client.get_host().await.unwrap().state == HostState::Healthy).await;
    connect_client(&client.wake_disk("refused", &request).await.unwrap()).await.flush().await.unwrap();
}

#[tokio::test]
async fn blocked_or_failing_log_stops_neither_io_nor_shutdown() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    rustix::fs::mkfifoat(CWD, directory.join("fifo"), Mode::RWXU).unwrap();
    let fifo = rustix::fs::open(directory.join("fifo"), OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap();
    while rustix::io::write(&fifo, &[0; 4096]).is_ok() {}
    for (name, stderr_path) in [("blocked", "fifo"), ("failing", "/dev/full")] {
        let mut command = Command::new("sh");
        fixture.cluster.store_access().configure_command(&mut command);
        command.args(["-c", r#"exec "$0" host 2>"$1""#, BINARY, stderr_path]).current_dir(directory);
        command.envs(build_host_command(&fixture, name).get_envs().filter_map(|(name, value)| Some((name, value?))));
        let (process, url) = start_host(command, &directory.join(name).with_extension("log")).await;
        let client = Client::new(&url, fixture.cluster.token()).unwrap();
        client.create_disk(name, DISK_SIZE).await.unwrap();
        let guest = connect_client(&client.wake_disk(name, &WakeRequest::default()).await.unwrap()).await;
        guest.write(0, DATA).await.unwrap();
        await_with_timeout("the flush", guest.flush()).await.unwrap();
        assert!(process.terminate(TIMEOUT).await.unwrap().success(), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_with_a_blocked_log_refuses_changes_instead_of_dropping_their_audit_lines() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let (fifo_path, log_path) = (directory.join("fifo"), directory.join("read.log"));
    rustix::fs::mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let mut fifo = fs::File::from(rustix::fs::open(&fifo_path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).unwrap());
    let mut command = Command::new("sh");
    fixture.cluster.store_access().configure_command(&mut command);
    command.args(["-c", r#"exec "$0" host 2>fifo"#, BINARY]).current_dir(directory);
    command.envs(build_host_command(&fixture, "host").get_envs().filter_map(|(name, value)| Some((name, value?))));
    let (_process, url) = start_host(command, &directory.join("host.log")).await;
    let client = Client::new(&url, fixture.cluster.token()).unwrap();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    let guest = connect_client(&client.wake_disk("disk", &WakeRequest::default()).await.unwrap()).await;

    // The line of an invalid name has about 2 KiB, and 20,000 of them far exceed the queue.
    let name = "\u{1f4be}".repeat(400);
    let count_handled_requests = async || {
        let mut handled_count = 0;
        while handled_count < 100
            && client.create_disk(&name, DISK_SIZE).await.unwrap_err().kind == ErrorKind::InvalidArgument
        {
            handled_count += 1;
        }
        handled_count
    };
    let handled_count: usize = join_all((0..200).map(|_| count_handled_requests())).await.into_iter().sum();
    assert_eq!(client.create_disk("refused", DISK_SIZE).await.unwrap_err().kind, ErrorKind::HostUnavailable);
    guest.write(0, DATA).await.unwrap();
    await_with_timeout("the flush", guest.flush()).await.unwrap();
    assert_eq!(client.list_all_disks().await.unwrap().len(), 1);

    let mut log_file = fs::File::create(&log_path).unwrap();
    std::thread::spawn(move || std::io::copy(&mut fifo, &mut log_file));
    wait_until("an accepted change", async || client.create_disk("marker", DISK_SIZE).await.is_ok()).await;
    let read_log = || String::from_utf8_lossy(&fs::read(&log_path).unwrap()).into_owned();
    let is_marker = |line: &str| line.contains(r#"disk="marker""#) && line.contains(r#"outcome="ok""#);
    wait_until("the marker's line", async || read_log().lines().any(is_marker)).await;
    assert_eq!(read_log().matches(r#"outcome="invalid_argument""#).count(), handled_count);
}

#[tokio::test]
async fn core_dump_of_a_host_has_none_of_its_memory() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let path = format!("/proc/{}/coredump_filter", fixture.get_host(0).get_process().pid());
    assert_eq!(fs::read_to_string(path).unwrap(), "00000000\n");
}

#[tokio::test]
async fn deleted_socket_directory_is_recreated_and_a_repeated_wake_rebinds_the_socket() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fs::rename(attachment.socket_path.parent().unwrap(), fixture.cluster.directory().join("deleted")).unwrap();
    let repeated = host.client().wake_disk(&attachment.disk, &WakeRequest::default()).await.unwrap();
    assert_eq!((&repeated.id, &repeated.uri), (&attachment.id, &attachment.uri));
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA, "the existing connection");
    drop(client);
    assert_eq!(connect_client(&repeated).await.read(0, DATA.len()).await.unwrap(), DATA, "a new connection");
    write_and_flush(&fixture.create_guest("other", 0).await, 0, 1).await;
    assert!(host.terminate().await.unwrap().success());
    assert_restart_resumes(&fixture, &attachment).await;
}

#[tokio::test]
async fn host_near_its_descriptor_limit_refuses_wakes() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let pid = fixture.get_host(0).get_process().pid();
    let set_limit = |limit| prlimit(Pid::from_raw(pid.strict_as::<i32>()), Resource::Nofile, limit).unwrap();
    let original_limit = set_limit(Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) });
    assert_unavailable_until_repair(&fixture, "file descriptors", || _ = set_limit(original_limit)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guests_of_all_admitted_wakes_connect_and_leave_descriptors_to_the_store_and_the_api() {
    const LIMIT: u64 = 400;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (client, pid) = (fixture.get_host(0).client().clone(), fixture.get_host(0).get_process().pid());
    let limit = Rlimit { current: Some(LIMIT), ..getrlimit(Resource::Nofile) };
    prlimit(Pid::from_raw(pid.strict_as::<i32>()), Resource::Nofile, limit).unwrap();
    let mut attachments = Vec::new();
    let error = loop {
        let name = format!("disk-{}", attachments.len());
        client.create_disk(&name, DISK_SIZE).await.unwrap();
        match client.wake_disk(&name, &WakeRequest::default()).await {
            Ok(attachment) => attachments.push(attachment),
            Err(error) => break error,
        }
    };
    assert!(error.kind == ErrorKind::HostUnavailable && error.message.contains("guests have reserved"), "{error}");
    assert_eq!(attachments.len() as u64, LIMIT / 4);
    // Further connections of some guests take no descriptor that another guest, the store or the API needs.
    let (early, late) = attachments.split_at(attachments.len() / 2);
    let paths = early.iter().flat_map(|attachment| [&attachment.socket_path; 10]);
    let _idle_streams = Vec::from_iter(paths.map(|path| std::os::unix::net::UnixStream::connect(path).unwrap()));
    let guests = futures::future::join_all(late.iter().map(connect_client)).await;
    // An outage closes the store's connections, while those of guests wait for a descriptor.
    let control = fixture.get_store_control();
    control.add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let end_outage = async {
        wait_until("the stall", async || client.get_host().await.unwrap().state == HostState::Stalled).await;
        control.clear_faults().await.unwrap();
    };
    let flushes = futures::future::join_all(guests.iter().map(async |guest| {
        guest.write(0, DATA).await.unwrap();
        await_with_timeout("the flush", guest.flush()).await.unwrap();
    }));
    tokio::join!(flushes, end_outage);
    let new_client = Client::new(client.api_url(), fixture.cluster.token()).unwrap();
    new_client.sleep_disk(&early[0].disk).await.unwrap();
    let count_descriptors = || fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
    assert!(count_descriptors() < LIMIT - 16, "{} descriptors are open", count_descriptors());
}

#[tokio::test]
async fn stop_waits_for_a_descriptor_for_the_header_of_a_deleted_journal() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    let process = fixture.get_host(0).get_process();
    let set_limit = |limit| prlimit(Pid::from_raw(process.pid().strict_as::<i32>()), Resource::Nofile, limit).unwrap();
    // The standard streams use all of this limit. The suspension uses the store connections that are already open.
    let original_limit = set_limit(Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) });
    fs::remove_file(&fixture.get_host(0).list_journals()[0]).unwrap();
    process.send_signal(Signal::TERM).unwrap();
    let log_path = fixture.get_host(0).get_socket_directory().with_file_name("host.log");
    let is_waiting = async || {
        assert_eq!(process.get_exit_status(), None, "{}", process.read_log_tail());
        fs::read_to_string(&log_path).unwrap().contains("waiting for a free file descriptor to save the header")
    };
    wait_until("the first attempt to save the header", is_waiting).await;
    set_limit(original_limit);
    assert!(process.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert_restart_resumes(&fixture, &attachment).await;
}

#[tokio::test]
async fn guest_survives_a_crash_after_writes_without_a_free_descriptor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    let pid = Pid::from_raw(fixture.get_host(0).get_process().pid().strict_as::<i32>());
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) }).unwrap();
    for index in 1..256 {
        client.write(index * DATA.len() as u64, DATA).await.unwrap();
    }
    assert_restart_resumes(&fixture, &attachment).await;
}

#[tokio::test]
async fn deleted_journal_counts_as_unprotected_until_it_is_recreated_with_its_writes() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    // A directory at the socket's path postpones the restoration.
    host.pause().unwrap();
    fs::remove_dir_all(host.get_socket_directory()).unwrap();
    fs::create_dir_all(&attachment.socket_path).unwrap();
    host.resume().unwrap();
    for (expected_count, is_blocked) in [(1.0, true), (0.0, false)] {
        let is_counted = async || read_metric(host.client(), "unprotected_disks").await == expected_count;
        wait_until("the change of the metric", is_counted).await;
        if is_blocked {
            fs::remove_dir(&attachment.socket_path).unwrap();
        }
    }
    client.write(1 << 20, DATA).await.unwrap();
    assert_restart_resumes(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(1 << 20, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn resumption_waits_for_a_descriptor_for_the_socket() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(host.terminate().await.unwrap().success());
    // This fault blocks the resumption, and keeps the store connections open.
    let fault = Fault::new(FaultKind::SlowDown).with_key_containing(format!("heads/{}", attachment.disk));
    control.add_fault(&fault).await.unwrap();
    host.restart().await.unwrap();
    let maps_path = format!("/proc/{}/maps", host.get_process().pid());
    wait_until("the opening of the journal", async || fs::read_to_string(&maps_path).unwrap().contains(&attachment.id))
        .await;
    assert_refused(&attachment);
    let pid = Pid::from_raw(host.get_process().pid().strict_as::<i32>());
    let set_limit = |limit| prlimit(pid, Resource::Nofile, limit).unwrap();
    let original_limit = set_limit(Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) });
    control.clear_faults().await.unwrap();
    let log_path = host.get_socket_directory().with_file_name("host.log");
    let is_waiting = async || {
        let log = fs::read_to_string(&log_path).unwrap();
        assert!(!log.contains("disk was not resumed"), "{log}");
        log.contains("waiting for a free file descriptor to create a socket")
    };
    wait_until("the first attempt to create the socket", is_waiting).await;
    set_limit(original_limit);
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn start_with_another_store_keeps_the_journals() {
    let (fixture, other) = tokio::join!(Fixture::start(StoreKind::DevStore, 1), Fixture::start(StoreKind::DevStore, 0));
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(fixture.get_host(0).terminate().await.unwrap().success());
    let store_url = &fixture.cluster.store_access().url;
    let bucket = store_url.split('/').nth(2).unwrap();
    for (endpoint_fixture, store_url) in [(&fixture, &format!("s3://{bucket}/mistyped")), (&other, store_url)] {
        let mut command = build_host_command(endpoint_fixture, "misconfigured");
        command.args(["--store", store_url, "--socket-dir"]).arg(attachment.socket_path.parent().unwrap());
        let (process, _) = start_host(command, &endpoint_fixture.cluster.directory().join("host.log")).await;
        assert!(process.terminate(TIMEOUT).await.unwrap().success());
        let paths = fixture.get_host(0).list_journals();
        assert!(paths.contains(&crate::crash::find_journal(&fixture.get_host(0), &attachment)), "{paths:?}");
        assert!(paths.iter().all(|path| path.file_stem().unwrap() == &*attachment.id), "{paths:?}");
    }
    assert_restart_resumes(&fixture, &attachment).await;
}

#[tokio::test]
async fn outdated_journal_neither_resumes_a_disk_nor_ends_its_current_attachment() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (outdated, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(host.terminate().await.unwrap().success());
    let record_path = host.list_journals().remove(0);
    let record = fs::read(&record_path).unwrap();
    let stop_and_restore_record = async || {
        assert!(host.terminate().await.unwrap().success());
        fs::write(&record_path, &record).unwrap();
    };
    assert_restart_resumes(&fixture, &outdated).await;
    connect_client(&outdated).await.write(1 << 20, DATA).await.unwrap();
    host.client().sleep_disk(&outdated.disk).await.unwrap();
    stop_and_restore_record().await;
    host.restart().await.unwrap();
    assert_eq!(host.client().get_disk_status(&outdated.disk).await.unwrap().disk.state, DiskState::Asleep);

    let current = host.client().wake_disk(&outdated.disk, &WakeRequest::default()).await.unwrap();
    stop_and_restore_record().await;
    assert_restart_resumes(&fixture, &current).await;
    assert_refused(&outdated);
}

mod privileged {
    use super::*;

    #[tokio::test]
    async fn full_socket_filesystem_refuses_wakes_but_allows_restarts() {
        let fixture = Fixture::start(StoreKind::DevStore, 0).await;
        let directory = fixture.cluster.directory().join("host-0/sockets");
        let _mount = Mount::create(&[&"--types=tmpfs", &"--options=size=1m", &"tmpfs"], &directory);
        let host = fixture.cluster.add_host(&[]).await.unwrap();
        let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
        // The host's periodic check holds a block briefly, so one pass may leave that block free.
        let mut filler = fs::File::create(directory.join("filler")).unwrap();
        let mut fill_filesystem = async || {
            let is_full = async || {
                std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
                host.client().get_host().await.unwrap().error.is_some()
            };
            wait_until("a full filesystem", is_full).await;
        };
        // A suspension frees the segments of the write journal.
        for _ in 0..2 {
            fill_filesystem().await;
            assert!(host.terminate().await.unwrap().success());
            assert_restart_resumes(&fixture, &attachment).await;
        }
        fill_filesystem().await;
        assert_unavailable_until_repair(&fixture, "No space left", || filler.set_len(0).unwrap()).await;
    }
}
