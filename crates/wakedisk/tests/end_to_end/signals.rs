//! Signals other than SIGTERM and SIGINT.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use wakedisk_api::Protocol;
use wakedisk_dev_cluster::Process;

use crate::fixture::*;
use crate::local_cluster::build_command;
use crate::restart::{DATA, connect_client, wait_until_resumed, write_unflushed};

async fn start_process(command: Command, log_path: &std::path::Path, ready_text: &str) -> Process {
    let process = Process::spawn("wakedisk", command, log_path).unwrap();
    process.wait_until_ready(|| async { process.read_log_tail().contains(ready_text) }).await.unwrap();
    process
}

/// Wraps `command` so that it starts with the SIGHUP disposition `env_option`, whatever this process inherited.
fn set_hangup_disposition(command: Command, env_option: &str) -> Command {
    let mut wrapper = Command::new("env");
    wrapper.arg(format!("{env_option}=HUP")).arg(command.get_program()).args(command.get_args());
    wrapper.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapper.current_dir(command.get_current_dir().unwrap());
    wrapper
}

#[tokio::test]
async fn host_survives_other_signals_and_stops_gracefully_on_sigquit() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, process) = (fixture.get_host(0), fixture.get_host(0).get_process());
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    for signal in [Signal::USR1, Signal::USR2, Signal::ALARM, Signal::IO, Signal::XFSZ, Signal::PIPE, Signal::HUP] {
        process.send_signal(signal).unwrap();
    }
    process.wait_until_ready(|| async { process.read_log_tail().contains("reloaded") }).await.unwrap();
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);

    process.send_signal(Signal::QUIT).unwrap();
    assert!(process.wait_for_exit(TIMEOUT).await.unwrap().success());
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn servers_stop_and_clean_up_on_sighup() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let record = format!("trace record {} --socket proxy -o trace", fixture.create_guest("disk", 0).await.disk.uri);
    let cases = [
        ("dev --hosts 1 --latency 0", "is ready", &["log"][..]),
        ("dev-store --listen 127.0.0.1:0", "http://", &["log"]),
        (&record, "nbd+unix", &["log", "trace"]),
    ];
    for (command_line, ready_text, expected_files) in cases {
        let directory = tempfile::tempdir().unwrap();
        let command = set_hangup_disposition(build_command(directory.path(), command_line), "--default-signal");
        let process = start_process(command, &directory.path().join("log"), ready_text).await;
        process.send_signal(Signal::HUP).unwrap();
        assert!(process.wait_for_exit(TIMEOUT).await.unwrap().success(), "{command_line}");
        let mut files: Vec<_> = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        files.sort();
        assert_eq!(files, expected_files, "{command_line}");
    }
}

#[tokio::test]
async fn export_removes_its_partial_file_on_sighup_unless_that_is_ignored() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    for (env_option, expected) in [("--default-signal", "SIGHUP"), ("--ignore-signal", "SIGQUIT")] {
        let directory = tempfile::tempdir().unwrap();
        let silent_api = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = silent_api.local_addr().unwrap().to_string();
        let mut command = fixture.build_client_command(0, &["export", "disk", "image", "--api", &address]);
        command.current_dir(&directory);
        let command = set_hangup_disposition(command, env_option);
        let process = Process::spawn("export", command, &directory.path().join("log")).unwrap();
        let _connection = await_with_timeout("the request", silent_api.accept()).await.unwrap();
        process.send_signal(Signal::HUP).unwrap();
        if expected == "SIGQUIT" {
            process.wait_for_exit(std::time::Duration::from_millis(300)).await.unwrap_err();
            process.send_signal(Signal::QUIT).unwrap();
        }
        assert_eq!(process.wait_for_exit(TIMEOUT).await.unwrap().code(), Some(1));
        assert!(process.read_log_tail().contains(expected), "{}", process.read_log_tail());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}

#[tokio::test]
async fn signals_that_the_system_repeats_do_not_abort_a_graceful_stop() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    fixture.get_host(0).upgrade().await.unwrap();
    let (host, process) = (fixture.get_host(0), fixture.get_host(0).get_process());
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    fixture.get_store_process().pause().unwrap();
    for expected in ["shutting down", "still shutting down"] {
        for signal in [Signal::XCPU, Signal::POWER, Signal::TERM] {
            process.send_signal(signal).unwrap();
        }
        process.wait_until_ready(|| async { process.read_log_tail().contains(expected) }).await.unwrap();
    }
    fixture.get_store_process().resume().unwrap();
    assert!(process.wait_for_exit(TIMEOUT).await.unwrap().success());
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn sigterm_aborts_only_a_stop_that_the_system_did_not_begin() {
    let check_stop = async |(first_signal, is_graceful): (Signal, bool)| {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let (host, process) = (fixture.get_host(0), fixture.get_host(0).get_process());
        let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
        fixture.get_store_process().pause().unwrap();
        let last_message = if is_graceful { "still shutting down" } else { "stopped by a second signal" };
        for (signal, expected) in [(first_signal, "shutting down"), (Signal::TERM, last_message)] {
            process.send_signal(signal).unwrap();
            let has_reacted =
                async || process.read_log_tail().contains(expected) || process.get_exit_status().is_some();
            wait_until(expected, has_reacted).await;
        }
        fixture.get_store_process().resume().unwrap();
        let exit_status = process.wait_for_exit(TIMEOUT).await.unwrap();
        assert_eq!(exit_status.success(), is_graceful, "{first_signal:?}: {}", process.read_log_tail());
        if is_graceful {
            host.restart().await.unwrap();
            wait_until_resumed(&fixture, &attachment).await;
            assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
        }
    };
    futures::future::join_all([(Signal::POWER, true), (Signal::XCPU, true), (Signal::TERM, false)].map(check_stop))
        .await;
}
