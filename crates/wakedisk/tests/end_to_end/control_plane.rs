//! The commands that a control plane needs, and the example of one.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::{Value, json};
use wakedisk_api::{DiskState, ErrorKind, HostState, ReleaseReason, TOKEN_VARIABLE, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::Process;

use crate::access_control::start_with_scoped_tokens;
use crate::fixture::*;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/control_plane.py");

/// Runs `command_line` against the host with `host_index`, and returns its JSON.
fn run_json(fixture: &Fixture, host_index: usize, command_line: &str) -> Value {
    let args: Vec<_> = command_line.split(' ').chain(["--json"]).collect();
    serde_json::from_str(&read_stdout(&mut fixture.build_client_command(host_index, &args))).unwrap()
}

fn list_names(fixture: &Fixture, filters: &str) -> Vec<String> {
    let page = run_json(fixture, 1, &format!("list {filters}"));
    page["disks"].as_array().unwrap().iter().map(|disk| disk["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_and_list_describe_labels_parents_activity_and_holders() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    run_json(&fixture, 1, "create base --size 200G --label kind=base --label note=a&b=c,é");
    let guest = fixture.connect_guest("base", 0, false).await;
    write_and_flush(&guest, 0, 16).await;
    let snapshot = run_json(&fixture, 1, "snapshot create base@v1 --expires-in 1h");
    assert_eq!(snapshot["expires_at"].as_u64().unwrap() - snapshot["created_at"].as_u64().unwrap(), 3601);
    run_json(&fixture, 1, "label base team=red --remove kind");
    let status = run_json(&fixture, 1, "status base");
    assert_eq!(status["labels"], json!({"note": "a&b=c,é", "team": "red"}));
    let activity = &status["export"]["activity"];
    assert_eq!([&activity["write_count"], &activity["written_bytes"], &activity["flush_count"]], [1, 16 * 4096, 1]);
    assert!(activity["flush_latency"]["p99_microseconds"].as_u64().unwrap() >= 2000, "{activity}");

    write_blocks(&guest, 16, 16).await;
    run_json(&fixture, 1, "create agent-now --from base --label team=red");
    run_json(&fixture, 1, "create agent-v1 --from base@v1 --label team=blue");
    let version = snapshot["content_version"].as_str().unwrap();
    run_json(&fixture, 1, &format!("wake agent-v1 --if-content-version {version}"));
    let mut stale_wake = fixture.build_client_command(1, &["wake", "agent-now", "--if-content-version", version]);
    assert_fails_with(&mut stale_wake, "does not have content version");
    let attachment = run_json(&fixture, 0, "wake agent-now");
    let fork = wakedisk_nbd::Client::connect(attachment["uri"].as_str().unwrap()).await.unwrap();
    assert_eq!(fork.read(0, 32 * 4096).await.unwrap(), guest.session.device().read(0, 32 * 4096).await.unwrap());
    let last_holder =
        json!({"host": "host-0", "attachment": attachment["id"], "reason": "sleep", "has_discarded_flushes": false});
    assert_eq!(run_json(&fixture, 1, "sleep agent-now")["last_holder"], last_holder);

    let mut fork_status = Value::Null;
    wait_until("the usage", async || {
        fork_status = run_json(&fixture, 1, "status agent-v1");
        !fork_status["usage"].is_null()
    })
    .await;
    assert_eq!(fork_status["parent"], json!({"disk": "base", "id": status["id"], "snapshot": "v1"}));
    assert!(fork_status["usage"]["shared_bytes"].as_u64().unwrap() > 16 * 1024, "{fork_status}");
    for (filters, expected) in [
        ("--host host-0", &["base"][..]),
        ("--state awake", &["agent-v1", "base"]),
        ("--prefix agent-", &["agent-now", "agent-v1"]),
        ("--label team=red", &["agent-now", "base"]),
        ("--label team=red --label note=a&b=c,é", &["base"]),
        ("--label team=red --label team=blue", &[]),
        ("--prefix a --state awake --host host-1 --label team=blue", &["agent-v1"]),
    ] {
        assert_eq!(list_names(&fixture, filters), expected, "{filters}");
    }
    assert_fails_with(&mut fixture.build_client_command(1, &["list", "--prefix", "agent-*"]), "wildcards");

    fixture.destroy_host(&[guest]);
    let client = fixture.get_host(1).client().clone();
    wait_until("the takeover", async || client.list_hosts().await.unwrap()[0].state == HostState::Dead).await;
    assert_eq!(list_names(&fixture, "--host host-0 --state asleep"), ["base"]);
    assert!(
        read_stdout(&mut fixture.build_client_command(1, &["status", "base"])).contains("host-0, released by takeover")
    );
    fixture.get_host(0).restart().await.unwrap();
    assert!(client.list_hosts().await.unwrap().iter().map(|host| host.state).eq([HostState::Healthy; 2]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cordon_stops_only_new_wakes_and_survives_a_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, guest) = (fixture.get_host(0), fixture.create_guest("disk", 0).await);
    let _other_guests = fixture.create_guests(2, 1).await;
    host.client().create_disk("new", DISK_SIZE).await.unwrap();
    assert_eq!(run_json(&fixture, 1, "cordon host-0")["state"], "cordoned");
    write_and_flush(&guest, 0, 1).await;
    assert!(host.terminate().await.unwrap().success());
    host.restart().await.unwrap();

    let error = host.client().wake_disk("new", &WakeRequest::default()).await.unwrap_err();
    assert!(error.kind == ErrorKind::HostUnavailable && error.message.contains("cordoned"), "{error}");
    assert_eq!(run_json(&fixture, 0, "wake new --on auto")["host"], "host-1");
    assert_eq!(run_json(&fixture, 1, "wake disk --on auto")["uri"], guest.disk.uri);
    assert_eq!(run_json(&fixture, 1, "drain host-0")["slept_disks"], json!(["disk"]));
    assert_eq!(run_json(&fixture, 1, "uncordon host-0")["state"], "healthy");
    host.restart().await.unwrap();
    host.client().wake_disk("disk", &WakeRequest::default()).await.unwrap();
    assert_fails_with(&mut fixture.build_client_command(1, &["drain", "absent"]), "absent");
    assert_eq!(list_names(&fixture, "--host host-1").len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn example_starts_agents_recovers_those_of_a_killed_host_and_sleeps_idle_ones() {
    let fixture = start_with_scoped_tokens().await;
    let (directory, client) = (fixture.cluster.directory(), fixture.get_host(1).client().clone());
    let base = fixture.create_guest("base", 0).await;
    write_and_flush(&base, 0, 1).await;
    let base_block = base.session.device().read(0, 4096).await.unwrap();
    client.create_snapshot("base", "v1").await.unwrap();
    let vmm = directory.join("vmm");
    // `start` has no effect on a running guest. `stop` fails while `vmm.fail` exists, as it does on a dead machine.
    let script = r#"#!/bin/sh
        if [ "$1" = start ] && [ -e "$0.start.$2" ]; then exit; fi
        cat >"$0.$1.$2"
        if [ "$1" = stop ]; then rm -f "$0.start.$2"; [ ! -e "$0.fail" ]; fi"#;
    fs::write(&vmm, script).unwrap();
    fs::write(directory.join("vmm.fail"), "").unwrap();
    fs::set_permissions(&vmm, fs::Permissions::from_mode(0o755)).unwrap();
    let urls = [0, 1].map(|index| fixture.get_host(index).client().api_url().to_owned()).join(",");
    let build_command = |args: &[&str]| {
        let mut command = Command::new("python3");
        command.args([EXAMPLE, "--api", &urls, "--vmm"]).arg(&vmm).args(args).env(TOKEN_VARIABLE, "tenant");
        command
    };
    let connect_to_agent = async |name: &str| {
        let text = fs::read_to_string(directory.join(format!("vmm.start.{name}"))).unwrap();
        let attachment: Value = serde_json::from_str(&text).unwrap();
        wakedisk_nbd::Client::connect(attachment["uri"].as_str().unwrap()).await.unwrap()
    };
    let start_supervisor = |idle_seconds: &str| {
        let command = build_command(&["supervise", "--interval-seconds=0.2", "--idle-seconds", idle_seconds]);
        let log_path = directory.join(format!("supervisor-{idle_seconds}.log"));
        let process = Process::spawn("supervisor", command, &log_path).unwrap();
        (process, move |event: &str| fs::read_to_string(&log_path).unwrap().matches(event).count())
    };

    let names = ["agent-1", "agent-2", "agent-3", "agent-4"];
    read_stdout(build_command(&["start", "--base=base@v1"]).args(names));
    for name in names {
        let device = connect_to_agent(name).await;
        device.write(4096, name.repeat(4096).into_bytes()[..4096].to_vec().into()).await.unwrap();
        device.flush().await.unwrap();
    }
    let lost_count = list_names(&fixture, "--host host-0 --prefix agent-").len();
    assert!(lost_count > 0);
    let (supervisor, count_events) = start_supervisor("3600");
    fixture.destroy_host(&[base]);
    wait_until("the recovery of the agents", async || count_events("\"recovered\"") == lost_count).await;
    assert_eq!(count_events("\"slept\""), 0);
    supervisor.kill();
    let stop_count =
        names.iter().filter(|name| fs::remove_file(directory.join(format!("vmm.stop.{name}"))).is_ok()).count();
    assert_eq!(stop_count, lost_count);
    fs::remove_file(directory.join("vmm.fail")).unwrap();
    for name in names {
        let data = connect_to_agent(name).await.read(0, 8192).await.unwrap();
        assert!(data.starts_with(&base_block) && data[4096..].starts_with(name.as_bytes()), "{name}");
    }

    let (_supervisor, count_events) = start_supervisor("1");
    wait_until("the sleep of the agents", async || count_events("\"slept\"") == names.len()).await;
    for disk in client.list_all_disks().await.unwrap() {
        let is_agent = directory.join(format!("vmm.stop.{}", disk.name)).exists();
        let expected_reason = if is_agent { ReleaseReason::Sleep } else { ReleaseReason::Takeover };
        assert_eq!(is_agent, disk.name != "base");
        assert_eq!((disk.state, disk.last_holder.unwrap().reason), (DiskState::Asleep, expected_reason));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn example_starts_the_guests_of_an_interrupted_wake_and_of_a_rebooted_host() {
    let fixture = start_with_scoped_tokens().await;
    let (directory, host) = (fixture.cluster.directory(), fixture.get_host(0));
    let wake_agent = async |name: &str| {
        run_json(&fixture, 0, &format!("create {name} --size 1G --label fleet=agents"));
        host.client().wake_disk(name, &WakeRequest::default()).await.unwrap()
    };
    wake_agent("agent-suspended").await;
    assert!(host.terminate().await.unwrap().success());
    host.power_off();
    host.restart().await.unwrap();
    wake_agent("agent-awake").await;

    let vmm = directory.join("vmm");
    fs::write(&vmm, "#!/bin/sh\ncat >\"$0.$1.$2\"\n").unwrap();
    fs::set_permissions(&vmm, fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = Command::new("python3");
    command.args([EXAMPLE, "--api", host.client().api_url(), "--vmm"]).arg(&vmm).env(TOKEN_VARIABLE, "tenant");
    command.args(["supervise", "--interval-seconds=0.2"]);
    let _supervisor = Process::spawn("supervisor", command, &directory.join("supervisor.log")).unwrap();
    for name in ["agent-awake", "agent-suspended"] {
        wait_until(&format!("the start of {name}"), async || directory.join(format!("vmm.start.{name}")).exists())
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn example_starts_and_removes_an_agent_behind_a_round_robin_load_balancer() {
    let fixture = start_with_scoped_tokens().await;
    run_json(&fixture, 0, "create base --size 1G");
    run_json(&fixture, 0, "snapshot create base@v1");
    let addresses = [0, 1].map(|index| fixture.get_host(index).client().api_url().replace("http://", ""));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for address in addresses.iter().cycle() {
            let mut client = listener.accept().await.unwrap().0;
            let mut host = tokio::net::TcpStream::connect(address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut host).await });
        }
    });
    let mut command = Command::new("python3");
    command.args([EXAMPLE, "--api", &url, "start", "agent-1", "--base=base@v1"]).env(TOKEN_VARIABLE, "tenant");
    read_stdout(&mut command);
    assert_eq!(list_names(&fixture, "--state awake"), ["agent-1"]);
    for _ in 0..2 {
        read_stdout(
            Command::new("python3").args([EXAMPLE, "--api", &url, "remove", "agent-1"]).env(TOKEN_VARIABLE, "tenant"),
        );
        assert_eq!(list_names(&fixture, "--state asleep"), ["base"]);
    }
    assert_eq!(run_json(&fixture, 0, "list-deleted").to_string().matches("agent-1").count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn example_never_leaves_a_started_guest_on_an_attachment_that_ends() {
    let fixture = start_with_scoped_tokens().await;
    run_json(&fixture, 0, "create base --size 1G");
    run_json(&fixture, 0, "snapshot create base@v1");
    let (directory, client) = (fixture.cluster.directory(), fixture.get_host(0).client().clone());
    let (vmm, guest_path, hold_path) = (directory.join("vmm"), directory.join("vmm.guest"), directory.join("vmm.hold"));
    // With `HOLD`, `stop` returns only once `vmm.hold` is gone, which delays the sleep that follows it.
    let script = r#"#!/bin/sh
        if [ "$1" = start ]; then [ -e "$0.guest" ] || cat >"$0.guest"; exit; fi
        rm -f "$0.guest"
        if [ -n "$HOLD" ]; then touch "$0.hold"; while [ -e "$0.hold" ]; do sleep 0.05; done; fi"#;
    fs::write(&vmm, script).unwrap();
    fs::set_permissions(&vmm, fs::Permissions::from_mode(0o755)).unwrap();
    let build_command = |args: &[&str]| {
        let mut command = Command::new("python3");
        command.args([EXAMPLE, "--api", client.api_url(), "--vmm"]).arg(&vmm).args(args).env(TOKEN_VARIABLE, "tenant");
        command
    };
    let start_agent = || read_stdout(&mut build_command(&["start", "agent-1", "--base=base@v1"]));
    let assert_guest_is_attached = async || {
        let guest: Value = serde_json::from_slice(&fs::read(&guest_path).unwrap()).unwrap();
        let export = client.get_disk_status("agent-1").await.unwrap().export;
        assert_eq!(export.map(|export| export.attachment).as_deref(), guest["id"].as_str());
    };
    start_agent();
    let mut command = build_command(&["supervise", "--interval-seconds=0.2", "--idle-seconds=1"]);
    command.env("HOLD", "1");
    let log_path = directory.join("supervisor.log");
    let supervisor = Process::spawn("supervisor", command, &log_path).unwrap();
    wait_until("the stop of the idle guest", async || hold_path.exists()).await;
    start_agent();
    // The new guest is not idle.
    let guest: Value = serde_json::from_slice(&fs::read(&guest_path).unwrap()).unwrap();
    let device = wakedisk_nbd::Client::connect(guest["uri"].as_str().unwrap()).await.unwrap();
    fs::remove_file(&hold_path).unwrap();
    wait_until("the delayed sleep", async || {
        drop(device.read(0, 4096).await);
        fs::read_to_string(&log_path).unwrap().contains("\"slept\"")
    })
    .await;
    supervisor.kill();
    assert_guest_is_attached().await;

    client.sleep_disk("agent-1").await.unwrap();
    start_agent();
    assert_guest_is_attached().await;
}
