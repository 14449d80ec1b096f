//! Requests that concern every disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use wakedisk_api::{ErrorKind, FsckRequest};
use wakedisk_test_support::{Fault, Method};

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};

const DISK_COUNT: usize = 1100;

async fn create_disks(host: &Host) -> Vec<String> {
    let names = Vec::from_iter((0..DISK_COUNT).map(|index| format!("disk-{index:04}")));
    join_all(
        names.iter().map(async |name| host.daemon.engine.create_disk(&name.parse().unwrap(), DISK_SIZE).await.unwrap()),
    )
    .await;
    names
}

/// Counts the heads that `host` reads. It crashes at the read with the index `crash_index`.
fn count_head_reads(host: &Host, crash_index: Option<usize>) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let (shared_count, process) = (count.clone(), host.process.clone());
    host.connection.set_interceptor(move |request| {
        let is_head_read = request.method == Method::Get && request.key.starts_with("heads/");
        (is_head_read && Some(shared_count.fetch_add(1, Relaxed)) == crash_index).then(|| {
            process.crash();
            Fault::LoseRequest
        })
    });
    count
}

#[tokio::test(start_paused = true)]
async fn hosts_share_fsck_and_count_each_disk_once_although_one_crashes() {
    for crash_index in [None, Some(100)] {
        let cluster = Cluster::default();
        let [host, peer, other_peer] = cluster.start_hosts().await;
        create_disks(&host).await;
        for name in ["disk-0000", "disk-1099"] {
            cluster.store.set_object(&cluster.store.list_keys(&format!("live/{name}/"))[0], None);
        }
        let counts =
            [count_head_reads(&host, None), count_head_reads(&peer, None), count_head_reads(&other_peer, crash_index)];
        let report =
            host.client.check_disks(&FsckRequest { all_names: true, ..FsckRequest::default() }, drop).await.unwrap();
        assert_eq!((report.disk_count, report.problem_count, report.findings), (DISK_COUNT as u64, 2, None));
        let counts = counts.map(|count| count.load(Relaxed));
        assert!(counts.iter().all(|count| (100..DISK_COUNT).contains(count)), "counts={counts:?}");

        let request = FsckRequest { repair_index: true, ..FsckRequest::default() };
        assert_eq!(host.client.check_disks(&request, drop).await.unwrap().problem_count, 0);
        assert_eq!(host.client.list_all_disks().await.unwrap().len(), DISK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn lists_the_names_of_live_disks_without_reading_their_heads() {
    let cluster = Cluster::default();
    let host = cluster.start_host(|config, _| config.gc.is_enabled = false).await;
    let mut names = create_disks(&host).await;
    host.client.delete_disk(&names.remove(7)).await.unwrap();
    host.client.purge_disk(&names.remove(1050), None).await.unwrap();
    let count = count_head_reads(&host, None);
    assert_eq!(host.client.list_disk_names("").await.unwrap(), names);
    // Only the two deleted ones, each perhaps with hedges.
    assert!(count.load(Relaxed) <= 10);
    assert_eq!(host.client.list_disk_names("disk-109").await.unwrap(), names[names.len() - 10..]);
    assert_eq!(host.client.list_disk_names("disk*").await.unwrap_err().kind, ErrorKind::InvalidArgument);
    assert_eq!(
        cluster.create_client("host-0", "tenant").list_disk_names("").await.unwrap_err().kind,
        ErrorKind::Forbidden
    );
}
