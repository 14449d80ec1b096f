//! The files of `packaging/`, under systemd.

use std::ffi::OsStr;

use crate::machine::{Kernel, Machine, REPOSITORY};

/// `files` appear in the guest's `/files`.
async fn run_under_systemd(kernel_arguments: &str, files: &[&OsStr], kernel: Kernel) {
    let packaging = format!("{REPOSITORY}/packaging");
    let inputs = [&["systemd", "systemctl", "--", &packaging].map(OsStr::new), files].concat();
    Machine::run_host_scenario(kernel_arguments, &inputs, kernel).await;
}

async fn run_service_scenario(case: &str) {
    run_under_systemd(&format!("SCENARIO=service CASE={case}"), &[], Kernel::Linux6_1).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn unprivileged_daemon_keeps_an_open_file_through_restarts() {
    run_service_scenario("restart").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn restart_during_an_upgrade_is_graceful() {
    run_service_scenario("upgrade").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn crash_fails_a_flush_and_removes_the_file_on_an_old_kernel() {
    run_service_scenario("crash").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh and prepare-kvm.sh build"]
async fn open_file_continues_through_crashes_until_its_journal_is_lost() {
    run_under_systemd("SCENARIO=service CASE=resumption", &[], Kernel::Linux6_12).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn log_server_serves_flushes_in_its_sandbox_and_restarts_after_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["cert.pem", "key.pem"].map(|name| directory.path().join(name));
    let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&paths[0], pair.cert.pem()).unwrap();
    std::fs::write(&paths[1], pair.signing_key.serialize_pem()).unwrap();
    run_under_systemd("SCENARIO=log-server-service", &[paths[0].as_ref(), paths[1].as_ref()], Kernel::Linux6_1).await;
}
