//! The files of `packaging/`, under systemd.

use std::ffi::OsStr;

use crate::machine::{Machine, REPOSITORY};

async fn run_service_scenario(case: &str) {
    let packaging = format!("{REPOSITORY}/packaging");
    let inputs = ["systemd", "systemctl", "--", &packaging].map(OsStr::new);
    Machine::run_host_scenario(&format!("SCENARIO=service CASE={case}"), &inputs, &[]).await;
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
async fn crash_fails_a_flush_and_removes_the_file() {
    run_service_scenario("crash").await;
}
