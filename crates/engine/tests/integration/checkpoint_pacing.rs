//! The cost of background checkpoints.

use futures::future::join_all;
use wakedisk_block::BlockDevice;
use wakedisk_sim::Method;

use crate::fixture::{Cluster, generate_block, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn many_busy_disks_stay_within_the_put_budget() {
    const DISK_COUNT: u64 = 200;
    let cluster = Cluster::default();
    let host = cluster.start_configured_host(|config| config.put_budget = 20).await;
    let start_guest = async |index: u64| {
        let disk = host.create_awake_disk(&format!("disk-{index}")).await;
        let guest = tokio::spawn(async move {
            loop {
                disk.write(0, generate_block(index + 1)).await.unwrap();
                disk.flush().await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(2000 + 7 * index)).await;
            }
        });
        guest.abort_handle()
    };
    let guests = join_all((0..DISK_COUNT).map(start_guest)).await;
    sleep_seconds(60).await;
    let requests = host.record_requests();
    sleep_seconds(60).await;
    assert!(guests.iter().all(|guest| !guest.is_finished()));
    let count_puts = |prefix| {
        requests.lock().iter().filter(|(method, key)| *method == Method::Put && key.starts_with(prefix)).count()
    };
    let (put_count, pack_count) = (count_puts(""), count_puts("packs/"));
    assert!(put_count <= 22 * 60 && pack_count as u64 >= DISK_COUNT, "put_count={put_count} pack_count={pack_count}");
}
