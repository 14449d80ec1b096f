//! An open file while the daemon or its mount service is replaced, stopped or killed.

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, Signal, kill_process};
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use super::*;
use crate::restart::HostCommand;

/// Kills the mount service that `host` has started.
async fn kill_mount_service(host: &Host) {
    let socket = tokio::net::UnixStream::connect(host.get_socket_directory().join("wakedisk.mount")).await.unwrap();
    // The peer is the process that created the socket.
    let daemon_pid = socket.peer_cred().unwrap().pid().unwrap();
    let tasks = fs::read_dir(format!("/proc/{daemon_pid}/task")).unwrap().flatten();
    let children: String = tasks.filter_map(|task| fs::read_to_string(task.path().join("children")).ok()).collect();
    let pid = children.trim().parse().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    wait_until("the exit of the service", async || fs::read_link(format!("/proc/{pid}/exe")).is_err()).await;
}

/// Returns the mount service that holds a file of `host`, whichever process has started it.
pub fn find_mount_service(host: &Host) -> Option<Pid> {
    let directory = host.get_socket_directory().join("files");
    fs::read_dir("/proc").unwrap().flatten().find_map(|entry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        command_line.ends_with(&format!("mount-service\0--directory\0{}\0", directory.display())).then_some(())?;
        let mut targets =
            fs::read_dir(entry.path().join("fd")).ok()?.flatten().flat_map(|entry| entry.path().read_link());
        targets.find(|target| target == Path::new("/dev/fuse"))?;
        Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)
    })
}

/// Kills the mount service, and waits until its replacement holds the host's file.
async fn replace_mount_service(host: &Host) {
    let find_holder = || find_mount_service(host);
    let pid = find_holder().unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    wait_until("the next service", async || find_holder().is_some_and(|next_pid| next_pid != pid)).await;
}

#[tokio::test]
async fn open_file_continues_through_upgrades_and_restarts() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    for write_cache in [false, true] {
        let name = format!("disk-{write_cache}");
        let awake_file = AwakeFile::wake(&fixture, 0, &name, &build_request(write_cache)).await;
        let file = awake_file.write_unflushed();
        host.upgrade().await.unwrap();
        file.write_all_at(&DATA, 1 << 20).unwrap();
        assert!(host.terminate().await.unwrap().success());
        let writer = std::thread::spawn(move || file.write_all_at(&DATA, 2 << 20).map(|()| file));
        host.wipe_cache().unwrap();
        host.restart().await.unwrap();
        let file = writer.join().unwrap().unwrap();
        host.upgrade().await.unwrap();
        assert_eq!([0, 1 << 20, 2 << 20].map(|offset| read_data(&file, offset)), [DATA; 3]);
        assert_eq!(host.client().get_disk_status(&name).await.unwrap().export.unwrap().is_write_through, !write_cache);
        assert_eq!(host.client().sleep_disk(&name).await.unwrap_err().kind, ErrorKind::Busy);
        drop(file);
        host.client().sleep_disk(&name).await.unwrap();
        assert!(awake_file.is_removed());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_and_page_faults_continue_through_kills() {
    // A page fault that waits for the daemon can block a fork of its process, and so the daemon's restart.
    const MAPPING_PROGRAM: &str = "
import itertools, mmap, os, select, sys
for value in itertools.cycle(range(1, 256)):
    descriptor, data = os.open(sys.argv[1], os.O_RDWR), bytes([value]) * 8192
    assert os.pwrite(descriptor, data, 1 << 20) == 8192 and os.pread(descriptor, 8192, 1 << 20) == data
    with mmap.mmap(descriptor, 1, access=mmap.ACCESS_COPY, offset=1 << 20) as memory:
        assert memory[0] == value
    os.close(descriptor)
    if select.select([0], [], [], 0)[0]:
        break
";
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, request) = (fixture.get_host(0), WakeRequest { mappable: true, ..build_request(true) });
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &request).await;
    let (file, is_stopped) = (awake_file.write_unflushed(), AtomicBool::new(false));
    let runtime = tokio::runtime::Handle::current();
    let mut command = Command::new("python3");
    command.args(["-c", MAPPING_PROGRAM]).arg(&awake_file.path).stdin(std::process::Stdio::piped());
    let mut mapping_process = command.spawn().unwrap();
    wait_until("the first write of the mapping process", async || read_data(&file, 1 << 20)[0] != 0).await;
    let run_program = |index: u64| {
        let offset = (index + 1) << 20;
        for value in (1..=u8::MAX).cycle().take_while(|_| !is_stopped.load(Relaxed)) {
            let file = awake_file.open();
            file.write_all_at(&[value; DATA.len()], offset).unwrap();
            assert_eq!(read_data(&file, offset), [value; DATA.len()]);
            if index == 1 && value == 1 {
                file.sync_data().unwrap();
            }
        }
    };
    std::thread::scope(|scope| {
        (1..4).for_each(|index| drop(scope.spawn(move || run_program(index))));
        let kill_repeatedly = scope.spawn(|| {
            runtime.block_on(async {
                for round in 0..10 {
                    if round == 5 {
                        replace_mount_service(&host).await;
                    }
                    host.restart().await.unwrap();
                    assert_eq!(read_data(&file, 0), DATA);
                }
            })
        });
        let result = kill_repeatedly.join();
        is_stopped.store(true, Relaxed);
        result.unwrap();
    });
    // This closes its standard input.
    assert!(mapping_process.wait().unwrap().success());
    assert_eq!(host.client().sleep_disk("disk").await.unwrap_err().kind, ErrorKind::Busy);
    drop(file);
    host.client().sleep_disk("disk").await.unwrap();
    assert!(awake_file.is_removed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_reads_of_holes_continue_through_kills() {
    const READ_SIZE: usize = 1 << 20;
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, awake_file) = (fixture.get_host(0), AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await);
    let (file, is_stopped, read_count) = (awake_file.open(), AtomicBool::new(false), AtomicU64::new(0));
    let runtime = tokio::runtime::Handle::current();
    // Each burst makes the daemon allocate pages that it has never touched.
    let read_holes = || {
        let (mut buffer, mut errors) = (vec![0; READ_SIZE], Vec::new());
        while !is_stopped.load(Relaxed) {
            errors.extend(file.read_exact_at(&mut buffer, 0).err());
            read_count.fetch_add(1, Relaxed);
        }
        errors
    };
    let kill_repeatedly = || {
        for _ in 0..25 {
            host.kill();
            let (initial_count, start_time) = (read_count.load(Relaxed), std::time::Instant::now());
            runtime.block_on(host.restart()).unwrap();
            while read_count.load(Relaxed) < initial_count + 16 {
                assert!(start_time.elapsed().as_secs() < 120, "the reads do not continue");
                std::thread::yield_now();
            }
        }
    };
    std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..8).map(|_| scope.spawn(read_holes)));
        let result = scope.spawn(kill_repeatedly).join();
        is_stopped.store(true, Relaxed);
        result.unwrap();
        let errors = Vec::from_iter(readers.into_iter().flat_map(|reader| reader.join().unwrap()));
        assert!(errors.is_empty(), "errors={errors:?}");
    });
}

#[tokio::test]
async fn waiting_requests_fail_if_the_journal_is_lost() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, awake_file) = (fixture.get_host(0), AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await);
    let file = awake_file.write_unflushed();
    host.kill();
    let writer = std::thread::spawn(move || assert_requests_fail(&file));
    host.list_journals().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    host.restart().await.unwrap();
    writer.join().unwrap();
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn waiting_requests_fail_if_the_disk_was_woken_elsewhere_during_the_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    assert!(fixture.get_host(0).terminate().await.unwrap().success());
    let writer = std::thread::spawn(move || assert_requests_fail(&file));
    assert_eq!(read_after_forced_wake(&fixture, 1, "disk", 0).await, DATA);
    fixture.get_host(0).restart().await.unwrap();
    writer.join().unwrap();
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn requests_fail_if_the_disk_was_woken_elsewhere_after_a_crash_during_a_stop() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    fixture.get_store_control().add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let kill_host = async {
        wait_until("the stalled stop", async || host.get_process().read_log_tail().contains("still shutting down"))
            .await;
        host.kill();
    };
    assert!(!tokio::join!(host.terminate(), kill_host).0.unwrap().success());
    let writer = std::thread::spawn(move || assert_requests_fail(&file));
    fixture.get_store_control().clear_faults().await.unwrap();
    fixture.cluster.add_host(&[]).await.unwrap();
    read_after_forced_wake(&fixture, 1, "disk", 0).await;
    host.restart().await.unwrap();
    writer.join().unwrap();
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn file_continues_if_the_disk_was_in_transit_to_a_successor_that_died() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    let stall = Fault::new(FaultKind::Disconnect).with_request_kind(RequestKind::Put).with_key_containing("heads/");
    fixture.get_store_control().add_fault(&stall).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    wait_until("the stalled swap", async || host.get_process().read_log_tail().contains("key=\"heads/disk/")).await;
    successor.kill();
    fixture.get_store_control().clear_faults().await.unwrap();
    let reader = tokio::task::spawn_blocking(move || {
        let mut data = [0; DATA.len()];
        file.read_exact_at(&mut data, 0).and_then(|()| file.sync_data()).map(|()| data)
    });
    assert_eq!(await_with_timeout("the read", reader).await.unwrap().unwrap(), DATA);
}

#[tokio::test]
async fn no_file_waits_after_the_death_of_either_process_of_an_upgrade() {
    for is_successor_killed in [true, false] {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let (host, control) = (fixture.get_host(0), fixture.get_store_control());
        let moved = AwakeFile::wake(&fixture, 0, "moved", &build_request(true)).await;
        let stalled = AwakeFile::wake(&fixture, 0, "stalled", &build_request(true)).await;
        let files = [moved.write_unflushed(), stalled.write_unflushed()];
        control.add_fault(&Fault::new(FaultKind::Disconnect).with_key_containing("heads/stalled/")).await.unwrap();
        let (predecessor, successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
        wait_until("the move of a disk", async || successor.read_log_tail().contains("epoch=2")).await;
        if is_successor_killed { &successor } else { &predecessor }.kill();
        control.clear_faults().await.unwrap();
        let reader = tokio::task::spawn_blocking(move || {
            files.map(|file| {
                let mut data = [0; DATA.len()];
                file.read_exact_at(&mut data, 0).ok().map(|()| data == DATA)
            })
        });
        let results = await_with_timeout("the reads", reader).await.unwrap();
        assert!(matches!(results, [Some(true), Some(true) | None]), "{results:?}");
    }
}

#[tokio::test]
async fn guest_outlives_its_mount_service_and_no_mount_outlives_both() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    kill_mount_service(&host).await;
    file.sync_data().unwrap();
    assert!(host.terminate().await.unwrap().success());
    host.restart().await.unwrap();
    assert_eq!(read_data(&file, 0), DATA);
    drop(file);
    host.client().sleep_disk("disk").await.unwrap();

    let host = fixture.cluster.add_host(&[]).await.unwrap();
    let awake_file = AwakeFile::wake(&fixture, 1, "disk", &build_request(true)).await;
    let file = awake_file.open();
    // The daemon would start another service.
    host.pause().unwrap();
    kill_mount_service(&host).await;
    host.kill();
    assert_requests_fail(&file);
    read_after_forced_wake(&fixture, 0, "disk", 0).await;
    host.restart().await.unwrap();
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn file_continues_if_a_supervisor_restarts_its_mount_service_while_the_daemon_is_down() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let socket_path = directory.join("mount.sock");
    let listener = std::os::unix::net::UnixListener::bind(&socket_path).unwrap();
    let start_service = || {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["mount-service", "--directory"]).arg(directory.join("files")).kill_on_drop(true);
        command.stdin(std::os::fd::OwnedFd::from(listener.try_clone().unwrap())).spawn().unwrap()
    };
    let host = fixture.cluster.add_host(&[&format!("--mount-socket={}", socket_path.display())]).await.unwrap();
    let mut service = start_service();
    // A client keeps the service from ending before the wake.
    let _client = std::os::unix::net::UnixStream::connect(&socket_path).unwrap();
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    for is_killed in [false, true] {
        match is_killed {
            true => host.kill(),
            false => assert!(host.terminate().await.unwrap().success()),
        }
        kill_process(Pid::from_raw(service.id().unwrap().cast_signed()).unwrap(), Signal::TERM).unwrap();
        assert!(service.wait().await.unwrap().success());
        service = start_service();
        host.restart().await.unwrap();
        assert_eq!(read_data(&file, 0), DATA, "is_killed={is_killed}");
    }
    drop(file);
    host.client().sleep_disk("disk").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_stays_with_its_mount_service_after_a_change_of_the_setting() {
    for is_setting_added in [true, false] {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let (host, directory) = (fixture.get_host(0), fixture.cluster.directory());
        let listener = std::os::unix::net::UnixListener::bind(directory.join("mount.sock")).unwrap();
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["mount-service", "--directory"]).arg(directory.join("files")).kill_on_drop(true);
        let _service = command.stdin(std::os::fd::OwnedFd::from(listener)).spawn().unwrap();
        let _client = std::os::unix::net::UnixStream::connect(directory.join("mount.sock")).unwrap();
        let flag = format!("--mount-socket={}", directory.join("mount.sock").display());
        let add_setting = async || host.switch_to(host.spawn_successor(&[&flag]).unwrap()).await.unwrap();
        if !is_setting_added {
            add_setting().await;
        }
        let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
        let file = awake_file.write_unflushed();
        for is_crash in [false, true] {
            if is_crash {
                host.kill();
            }
            match is_setting_added {
                true => drop(add_setting().await),
                false if is_crash => host.restart().await.unwrap(),
                false => host.upgrade().await.unwrap(),
            }
            let repeated = host.client().wake_disk("disk", &build_request(true)).await.unwrap();
            assert_eq!(repeated.uri, awake_file.attachment.uri, "is_setting_added={is_setting_added}");
            assert_eq!(read_data(&file, 0), DATA);
        }
        host.client()
            .drain_with_query(host.name(), wakedisk_api::DrainQuery { discard_unflushed: true })
            .await
            .unwrap();
        assert_requests_fail(&file);
        assert!(awake_file.is_removed());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_survives_a_crash_and_ends_with_its_disk_after_the_deletion_of_the_socket_directory() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, awake_file) = (fixture.get_host(0), AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await);
    let file = awake_file.write_unflushed();
    for is_crashed in [false, true] {
        // The daemon starts a second service unless it is paused until the first has listened again.
        let socket_path = host.get_socket_directory().join("wakedisk.mount");
        host.pause().unwrap();
        for entry in fs::read_dir(host.get_socket_directory()).unwrap().flatten() {
            drop(fs::remove_file(entry.path()));
        }
        if is_crashed {
            wait_until("the new socket", async || socket_path.exists()).await;
        }
        host.resume().unwrap();
        host.client().wake_disk("disk", &build_request(true)).await.unwrap();
        let has_journal =
            async || !host.list_journals().is_empty() && read_metric(host.client(), "unprotected_disks").await == 0.0;
        wait_until("the new journal", has_journal).await;
    }
    host.restart().await.unwrap();
    assert_eq!(read_data(&file, 0), DATA);
    assert_eq!(read_after_forced_wake(&fixture, 1, "disk", 0).await, DATA);
    await_with_timeout("the requests", tokio::task::spawn_blocking(move || assert_requests_fail(&file))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_of_an_upgrade_resumes_a_file_on_a_drained_host() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await.write_unflushed();
    assert_eq!(host.client().drain_host().await.unwrap_err().kind, ErrorKind::Busy);
    let successor = host.spawn_successor(&[]).unwrap();
    assert!(host.switch_to(successor).await.unwrap().success());
    let stall = Fault::new(FaultKind::Disconnect).with_request_kind(RequestKind::Put).with_key_containing("heads/");
    fixture.get_store_control().add_fault(&stall).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    wait_until("the stalled swap", async || host.get_process().read_log_tail().contains("key=\"heads/disk/")).await;
    host.kill();
    fixture.get_store_control().clear_faults().await.unwrap();
    host.switch_to(successor).await.unwrap();
    let reader = tokio::task::spawn_blocking(move || read_data(&file, 0));
    assert_eq!(await_with_timeout("the read", reader).await.unwrap(), DATA);
    assert_eq!(host.client().get_host().await.unwrap().state, wakedisk_api::HostState::Draining);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_of_a_service_in_the_socket_directory_continues_also_after_its_socket_has_moved() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let paths = ["first-socket", "second"].map(|name| fixture.cluster.directory().join(name));
    let listener = std::os::unix::net::UnixListener::bind(&paths[0]).unwrap();
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["mount-service", "--directory"]).arg(host.get_socket_directory().join("files")).kill_on_drop(true);
    let _service = command.stdin(OwnedFd::from(listener)).spawn().unwrap();
    let _client = std::os::unix::net::UnixStream::connect(&paths[0]).unwrap();
    let restart_host = async |path: &Path| {
        assert!(host.terminate().await.unwrap().success());
        fs::rename(paths.iter().find(|path| path.exists()).unwrap(), path).unwrap();
        host.switch_to(host.spawn_successor(&[&format!("--mount-socket={}", path.display())]).unwrap()).await.unwrap();
    };
    restart_host(&paths[0]).await;
    let file = std::sync::Arc::new(AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await.write_unflushed());
    for path in [&paths[0], &paths[1], &paths[1]] {
        restart_host(path).await;
        let file = file.clone();
        let reader = tokio::task::spawn_blocking(move || read_data(&file, 0));
        assert_eq!(await_with_timeout("the read", reader).await.unwrap(), DATA, "path={path:?}");
    }
}

/// Returns the next message to systemd that starts with `prefix`, and its descriptors.
fn receive_notification(socket: &UnixDatagram, prefix: &str) -> (String, Vec<OwnedFd>) {
    loop {
        let (mut text, mut space) = ([0; 256], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let message =
            recvmsg(socket, &mut [IoSliceMut::new(&mut text)], &mut control, RecvFlags::CMSG_CLOEXEC).unwrap();
        if let Some(rest) = str::from_utf8(&text[..message.bytes]).unwrap().strip_prefix(prefix) {
            let descriptors = match control.drain().next() {
                Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
                _ => Vec::new(),
            };
            return (rest.trim().to_owned(), descriptors);
        }
    }
}

#[tokio::test]
async fn file_continues_from_the_descriptor_store_if_its_mount_service_and_the_daemon_are_killed() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let (socket_path, notification_path) = (directory.join("mount.sock"), directory.join("notify.sock"));
    let listener = std::os::unix::net::UnixListener::bind(&socket_path).unwrap();
    let notifications = UnixDatagram::bind(&notification_path).unwrap();
    notifications.set_read_timeout(Some(TIMEOUT)).unwrap();
    // The shell passes its standard output and error as the stored descriptors.
    let build_command = || {
        let mut command = tokio::process::Command::new("sh");
        command.args(["-c", r#"LISTEN_PID=$$ exec "$@" 3>&1 4>&2 >/dev/null 2>&1"#, "sh", BINARY, "mount-service"]);
        command.arg("--directory").arg(directory.join("files")).env("NOTIFY_SOCKET", &notification_path);
        command.stdin(OwnedFd::from(listener.try_clone().unwrap())).kill_on_drop(true);
        command
    };
    let host = fixture.cluster.add_host(&[&format!("--mount-socket={}", socket_path.display())]).await.unwrap();
    let mut service = build_command().spawn().unwrap();
    let _client = std::os::unix::net::UnixStream::connect(&socket_path).unwrap();
    let file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await.write_unflushed();
    let (key, mut descriptors) = receive_notification(&notifications, "FDSTORE=1\nFDNAME=");
    host.kill();
    service.kill().await.unwrap();
    let mut command = build_command();
    command.env("LISTEN_FDS", "2").env("LISTEN_FDNAMES", format!("{key}:{key}"));
    let _service = command.stdout(descriptors.pop().unwrap()).stderr(descriptors.pop().unwrap()).spawn().unwrap();
    drop(command);
    host.restart().await.unwrap();
    assert_eq!(read_data(&file, 0), DATA);
    drop(file);
    host.client().sleep_disk("disk").await.unwrap();
    assert_eq!(receive_notification(&notifications, "FDSTOREREMOVE=1\nFDNAME=").0, key);
}

#[tokio::test]
async fn wake_names_a_missing_privilege_or_device() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let epoch = host.client().create_disk("disk", DISK_SIZE).await.unwrap().disk.epoch;
    let command = HostCommand::read(&host.get_process());
    assert!(host.terminate().await.unwrap().success());
    let hide_device = "mount -t tmpfs none /dev && mkdir /dev/shm && mknod /dev/null c 1 3 && exec \"$@\"";
    let cases: [(&[&str], _); 2] = [
        (&["setpriv", "--bounding-set=-sys_admin"], "requires CAP_SYS_ADMIN"),
        (&["unshare", "--mount", "sh", "-c", hide_device, "sh"], "cannot open /dev/fuse"),
    ];
    for (wrapper, expected) in cases {
        let process = command.start_with_wrapper(wrapper).await;
        assert_fails_with(&mut fixture.build_client_command(0, &["wake", "disk", "--protocol=file"]), expected);
        let disk = host.client().get_disk_status("disk").await.unwrap().disk;
        assert_eq!((disk.state, disk.epoch), (DiskState::Asleep, epoch));
        assert!(process.terminate(TIMEOUT).await.unwrap().success());
        // The service would otherwise answer the next daemon until it is idle.
        let path = host.get_socket_directory().join("wakedisk.mount").display().to_string();
        wait_until("the exit of the service", async || !fs::read_to_string("/proc/net/unix").unwrap().contains(&path))
            .await;
    }
}
