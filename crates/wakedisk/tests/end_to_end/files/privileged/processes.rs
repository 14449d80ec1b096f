//! An open file while the daemon or its mount service is replaced, stopped or killed.

use rustix::process::{Pid, Signal, kill_process};
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::{Fault, FaultKind};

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
        fs::remove_file(host.get_socket_directory().join("wakedisk.mount")).unwrap();
    }
}
