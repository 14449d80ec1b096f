//! Linux guests under QEMU, which commit to SQLite and git on ext4 while their host is restarted or destroyed.
//!
//! Run `prepare.sh` in this directory, then `cargo nextest run -p wakedisk --test guest --run-ignored only`.

mod driver;
mod machine;
mod service;
mod vmms;

use std::time::Duration;

use wakedisk_api::{Attachment, Protocol, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, Host};

use crate::machine::{Kernel, Machine, Transport};

const DISK_NAME: &str = "guest-disk";
/// QEMU tries to reconnect at least twice in this time.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(4);

async fn start_cluster() -> Cluster {
    let config = ClusterConfig { host_count: 2, ..ClusterConfig::new(env!("CARGO_BIN_EXE_wakedisk")) };
    let cluster = Cluster::start(config).await.unwrap();
    cluster.get_host(0).client().create_disk(DISK_NAME, 8 << 30).await.unwrap();
    cluster
}

async fn wake_disk(host: &Host, transport: Transport, force: bool) -> Attachment {
    let protocol = if transport == Transport::VhostUserBlk { Protocol::VhostUserBlk } else { Protocol::Nbd };
    host.client().wake_disk(DISK_NAME, &WakeRequest { force, protocol, ..Default::default() }).await.unwrap()
}

async fn verify_commits(attachment: &Attachment, transport: Transport, variables: &str, commit_count: u64) {
    let verifier =
        Machine::boot(attachment, transport, &format!("SCENARIO=verify {variables} COMMIT_COUNT={commit_count}"));
    verifier.wait_for_line("scenario passed").await;
}

/// `variables` are further kernel arguments for `image/init.sh`.
async fn check_host_loss(transport: Transport, variables: &str) {
    let cluster = start_cluster().await;
    let attachment = wake_disk(&cluster.get_host(0), transport, false).await;
    let guest = Machine::boot(&attachment, transport, &format!("SCENARIO=commit {variables}"));
    guest.wait_for_commit(3).await;
    // The next commit is then partly flushed.
    tokio::time::sleep(Duration::from_millis(700)).await;
    cluster.get_host(0).destroy().unwrap();

    let attachment = wake_disk(&cluster.get_host(1), transport, true).await;
    guest.kill();
    verify_commits(&attachment, transport, variables, guest.get_commit_count()).await;
}

async fn check_restarts(transport: Transport) {
    let cluster = start_cluster().await;
    let host = cluster.get_host(0);
    let guest = Machine::boot(&wake_disk(&host, transport, false).await, transport, "SCENARIO=commit");
    guest.wait_for_commit(1).await;
    for _ in 0..2 {
        assert!(host.terminate().await.unwrap().success());
        host.wipe_cache().unwrap();
        host.restart().await.unwrap();
        guest.wait_for_commit(guest.get_commit_count() + 2).await;
    }
    // Each SIGKILL meets another step of a commit.
    for delay_ms in [0, 150, 400, 700] {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        host.restart().await.unwrap();
        guest.wait_for_commit(guest.get_commit_count() + 2).await;
    }
    assert!(!guest.read_console().contains("error"), "{}", guest.read_console());

    // Without its journal, the guest must stay disconnected even when its disk is awake here again.
    host.power_off();
    host.restart().await.unwrap();
    let attachment = wake_disk(&host, transport, true).await;
    // The guest may yet print one commit whose last flush succeeded before the kill.
    let max_commit_count = guest.get_commit_count() + 1;
    tokio::time::sleep(RECONNECTION_PERIOD).await;
    // An export serves one client, so this also fails if the first guest has reconnected.
    verify_commits(&attachment, transport, "", guest.get_commit_count()).await;
    assert!(guest.get_commit_count() <= max_commit_count, "{}", guest.read_console());
}

async fn check_upgrades(transport: Transport) {
    let cluster = start_cluster().await;
    let host = cluster.get_host(0);
    let attachment = wake_disk(&host, transport, false).await;
    let guest = Machine::boot_with_reconnection(&attachment, transport, "SCENARIO=commit", 0);
    // The first upgrade precedes the guest's driver, which then configures the device in the successor.
    tokio::time::sleep(Duration::from_millis(300)).await;
    for _ in 0..3 {
        host.upgrade().await.unwrap();
        guest.wait_for_commit(guest.get_commit_count() + 1).await;
    }
    assert!(!guest.read_console().contains("error"), "{}", guest.read_console());
    host.destroy().unwrap();
    let attachment = wake_disk(&cluster.get_host(1), transport, true).await;
    guest.kill();
    verify_commits(&attachment, transport, "", guest.get_commit_count()).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn nbd_guest_continues_through_upgrades_without_reconnecting() {
    check_upgrades(Transport::QemuNbd).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn vhost_guest_continues_through_upgrades_without_reconnecting() {
    check_upgrades(Transport::VhostUserBlk).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn nbd_guest_keeps_its_commits_after_host_loss() {
    check_host_loss(Transport::QemuNbd, "").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn vhost_guest_keeps_its_commits_after_host_loss() {
    check_host_loss(Transport::VhostUserBlk, "").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn kernel_nbd_client_keeps_its_commits_after_host_loss() {
    check_host_loss(Transport::KernelNbd, "").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn nbd_guest_continues_after_sigterm_and_sigkill_unless_its_journal_is_lost() {
    check_restarts(Transport::QemuNbd).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn vhost_guest_continues_after_sigterm_and_sigkill_unless_its_journal_is_lost() {
    check_restarts(Transport::VhostUserBlk).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn vhost_guest_sees_a_resize_and_frees_what_it_discards() {
    let cluster = start_cluster().await;
    let host = cluster.get_host(0);
    let attachment = wake_disk(&host, Transport::VhostUserBlk, false).await;
    let guest = Machine::boot(&attachment, Transport::VhostUserBlk, "SCENARIO=resize");
    guest.wait_for_line("waiting for a resize").await;
    // The channel for notifications must reach the successor too.
    host.upgrade().await.unwrap();
    let size = cluster.get_host(1).client().resize_disk(DISK_NAME, 9 << 30).await.unwrap().size;
    guest.wait_for_line("scenario passed").await;

    host.client().sleep_disk(DISK_NAME).await.unwrap();
    let client = wakedisk_nbd::Client::connect(&wake_disk(&host, Transport::QemuNbd, false).await.uri).await.unwrap();
    for (offset, is_allocated) in [(0, false), (size - (1 << 20), true)] {
        let expected = wakedisk_block::Extent { length: 1 << 20, is_allocated };
        assert_eq!(client.get_extents(offset, 1 << 20).await.unwrap(), [expected]);
    }
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn file_follows_the_life_cycle_of_its_disk() {
    Machine::run_host_scenario("SCENARIO=file", &[], Kernel::Linux6_1).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn block_device_of_the_previous_release_is_refused_and_keeps_its_writes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wakedisk-previous");
    std::os::unix::fs::symlink(wakedisk_dev_cluster::build_release("0.4.0").unwrap(), &path).unwrap();
    Machine::run_host_scenario("SCENARIO=previous-block-device", &[path.as_ref()], Kernel::Linux6_1).await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn stalled_guest_reports_its_kernel_log_and_queues() {
    let cluster = start_cluster().await;
    let attachment = wake_disk(&cluster.get_host(0), Transport::VhostUserBlk, false).await;
    let guest = Machine::boot(&attachment, Transport::VhostUserBlk, "SCENARIO=resize DIAGNOSTICS_DELAY=0");
    guest.wait_for_line("waiting for a resize").await;
    guest.wait_for_line("Linux version").await;
    let state = guest.stop_and_describe();
    assert!(["SeaBIOS", "RIP=", "used_idx"].iter().all(|expected| state.contains(expected)), "{state}");
}
