//! Signals, descriptors and PID namespaces during `wakedisk upgrade`.

use std::fs;

use super::*;
use crate::restart::{HostCommand, wait_until_resumed};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_during_an_upgrade_stops_both_processes_gracefully() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let exports = [write_unflushed(&fixture, PROTOCOLS[0]).await, write_unflushed(&fixture, PROTOCOLS[1]).await];
    control.add_fault(&Fault::new(FaultKind::Disconnect).with_key_containing("heads/nbd/")).await.unwrap();
    let (mut command, predecessor) = (build_upgrade_command(&fixture), host.get_process());
    let upgrade = tokio::task::spawn_blocking(move || read_stdout(&mut command));
    wait_until("the move of one disk", async || predecessor.read_log_tail().contains("epoch=2")).await;
    predecessor.send_signal(Signal::TERM).unwrap();
    control.clear_faults().await.unwrap();
    let report: serde_json::Value = serde_json::from_str(&upgrade.await.unwrap()).unwrap();
    let exit_status = predecessor.wait_for_exit(TIMEOUT).await;
    // A supervisor kills what remains after the main process has exited.
    let _ = kill_process(get_successor_pid(&report), Signal::KILL);
    assert!(exit_status.unwrap().success(), "{}", predecessor.read_log_tail());
    host.restart().await.unwrap();
    for (attachment, _) in exports {
        wait_until_resumed(&fixture, &attachment).await;
        assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
    }
}

fn get_successor_pid(report: &serde_json::Value) -> Pid {
    Pid::from_raw(report["pid"].as_i64().unwrap().try_into().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_keeps_no_memory_of_a_guest_whose_disk_sleeps() {
    check_release_of_guest_memory(&Fixture::start(StoreKind::DevStore, 1).await).await;
}

/// Upgrades the first host under a vhost-user guest, and sleeps its disk.
async fn check_release_of_guest_memory(fixture: &Fixture) {
    let (attachment, client) = write_unflushed(fixture, Protocol::VhostUserBlk).await;
    let report: serde_json::Value = serde_json::from_str(&read_stdout(&mut build_upgrade_command(fixture))).unwrap();
    let data = client.read(0, DATA.len()).await;
    let result = fixture.get_host(0).client().sleep_disk(&attachment.disk).await;
    let entries = fs::read_dir(format!("/proc/{}/fd", report["pid"])).unwrap();
    let targets = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    let memory_files: Vec<_> = targets.filter(|target| target.to_string_lossy().contains("memfd:")).collect();
    kill_process(get_successor_pid(&report), Signal::KILL).unwrap();
    result.unwrap();
    assert_eq!(data.unwrap(), DATA);
    assert!(memory_files.is_empty(), "{memory_files:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn core_dumps_exclude_guest_memory() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let _export = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    let text = fs::read_to_string(format!("/proc/{}/smaps", fixture.get_host(0).get_process().pid())).unwrap();
    let get_flags = |mapping: &str| mapping.lines().find(|line| line.starts_with("VmFlags:")).unwrap().to_owned();
    let flags: Vec<_> = text.split("/memfd:").skip(1).map(get_flags).collect();
    assert!(!flags.is_empty() && flags.iter().all(|flags| flags.contains(" dd")), "{flags:?}");
}

/// Restarts the first host in a container with each of `init_scripts`, and tries to upgrade it. Needs root.
async fn check_refusal_in_container(fixture: &Fixture, init_scripts: &[&str]) {
    let host = fixture.get_host(0);
    let host_command = HostCommand::read(&host.get_process());
    host.terminate().await.unwrap();
    for init_script in init_scripts {
        let wrapper = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", init_script, "sh"];
        let process = host_command.start_with_wrapper(&wrapper).await;
        assert_fails_with(&mut build_upgrade_command(fixture), "PID namespace");
        host.client().get_host().await.unwrap();
        kill_container(&process).await;
    }
}

/// Kills the init that `unshare_process` has started.
async fn kill_container(unshare_process: &wakedisk_dev_cluster::Process) {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", unshare_process.pid())).unwrap();
    kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    unshare_process.wait_for_exit(TIMEOUT).await.unwrap();
}

mod privileged {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn main_process_of_a_container_refuses_an_upgrade() {
        check_refusal_in_container(&Fixture::start(StoreKind::DevStore, 1).await, &[r#"exec "$@""#]).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn daemon_in_a_container_outlives_its_successors_and_passes_signals_to_them() {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let host = fixture.get_host(0);
        let host_command = HostCommand::read(&host.get_process());
        host.terminate().await.unwrap();
        let read_child_pid = |pid: u32| -> u32 {
            fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap().trim().parse().unwrap()
        };
        let init_script = r#"sh -c 'setsid "$@"; exit' sh "$@"; exit"#;
        let wrapper = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", init_script, "sh"];
        let process = host_command.start_with_wrapper(&wrapper).await;
        let first_pid =
            Pid::from_raw((0..3).fold(process.pid(), |pid, _| read_child_pid(pid)).try_into().unwrap()).unwrap();
        let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
        for _ in 0..2 {
            read_stdout(&mut build_upgrade_command(&fixture));
        }
        wait_until("the first process's retirement", async || process.read_log_tail().contains("waiting for the new"))
            .await;
        client.write(DATA.len() as u64, DATA).await.unwrap();
        kill_process(first_pid, Signal::TERM).unwrap();
        assert!(process.wait_for_exit(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
        host.restart().await.unwrap();
        wait_until_resumed(&fixture, &attachment).await;
        assert_eq!(connect_client(&attachment).await.read(DATA.len() as u64, DATA.len()).await.unwrap(), DATA);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn daemon_that_the_init_of_a_container_has_adopted_is_upgraded() {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let host = fixture.get_host(0);
        let host_command = HostCommand::read(&host.get_process());
        host.terminate().await.unwrap();
        let marker_path = fixture.cluster.directory().join("is-ready");
        // The first parent exits after the daemon's start-up, and the second before it.
        let wait_for_marker = format!("until [ -e {} ]; do sleep 0.1; done", marker_path.display());
        let parents = [format!(r#"sh -c '"$@" & {wait_for_marker}'"#), r#"setsid sh -c '"$@" &'"#.to_owned()];
        for (parent, protocol) in parents.iter().zip(PROTOCOLS) {
            let init_script = format!(r#"{parent} sh "$@"; exec sleep infinity"#);
            let wrapper = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", &init_script, "sh"];
            let process = host_command.start_with_wrapper(&wrapper).await;
            fs::write(&marker_path, "").unwrap();
            let init_pid = fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.pid())).unwrap();
            let name_path = format!("/proc/{}/comm", init_pid.trim());
            wait_until("the parent's exit", async || fs::read_to_string(&name_path).unwrap() == "sleep\n").await;
            let (_, client) = write_unflushed(&fixture, protocol).await;
            read_stdout(&mut build_upgrade_command(&fixture));
            client.flush().await.unwrap();
            assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA, "{parent}");
            kill_container(&process).await;
        }
    }
}
