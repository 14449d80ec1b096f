//! The guest driver, which drops the preflush of a journal commit.

use crate::machine::{Machine, Transport};
use crate::{check_host_loss, start_cluster, wake_disk};

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn ext4_keeps_its_commits_after_host_loss() {
    check_host_loss(Transport::VhostUserBlk, "ORDERED=1 FILESYSTEM=ext4").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn xfs_keeps_its_commits_after_host_loss() {
    check_host_loss(Transport::VhostUserBlk, "ORDERED=1 FILESYSTEM=xfs").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn refuses_a_device_that_does_not_declare_ordered_publication() {
    let (cluster, transport) = (start_cluster().await, Transport::QemuNbd);
    let attachment = wake_disk(&cluster.get_host(0), transport, false).await;
    let guest = Machine::boot(&attachment, transport, "SCENARIO=commit ORDERED=1");
    guest.wait_for_line("/dev/vda is not a whole virtio disk that declares ordered publication").await;
    guest.wait_for_line("scenario failed").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn saves_one_flush_of_each_journal_commit() {
    let (cluster, transport) = (start_cluster().await, Transport::VhostUserBlk);
    let attachment = wake_disk(&cluster.get_host(0), transport, false).await;
    let guest = Machine::boot(&attachment, transport, "SCENARIO=compare-flushes JOBS=sqlite");
    guest.wait_for_line("scenario passed").await;
    let console = guest.read_console();
    let get_flush_count = |device_path: &str| -> u64 {
        let (_, rest) = console.split_once(&format!("flushes sqlite {device_path} ")).unwrap();
        rest.split_whitespace().next().unwrap().parse().unwrap()
    };
    assert!(get_flush_count("/dev/ordered-vda") >= 100, "each of the 100 commits needs a flush:\n{console}");
    assert!(get_flush_count("/dev/ordered-vda") * 100 <= get_flush_count("/dev/vda") * 55, "{console}");
}
