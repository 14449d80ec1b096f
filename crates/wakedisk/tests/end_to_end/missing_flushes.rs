//! A VMM that sends no flushes, as Firecracker does by default.

use wakedisk_api::Protocol;

use crate::fixture::{Fixture, StoreKind, wait_until};
use crate::restart::{DATA, connect_client, wait_until_resumed, write_unflushed};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_only_the_guest_that_has_never_flushed() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (_, flushing_client) = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    flushing_client.flush().await.unwrap();
    let (_, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    let write_and_find_warnings = async || {
        flushing_client.write(0, DATA).await.and(client.write(0, DATA).await).unwrap();
        let log = fixture.get_host(0).get_process().read_log_tail();
        log.lines().filter(|line| line.contains("without any flush")).map(str::to_owned).collect::<Vec<_>>()
    };
    wait_until("the warning", async || !write_and_find_warnings().await.is_empty()).await;
    let warnings = write_and_find_warnings().await;
    assert!(matches!(&warnings[..], [warning] if warning.contains("disk=nbd")), "{warnings:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checks_each_client_once_across_an_upgrade_a_stop_and_a_crash() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (flushed, flushed_client) = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    let (reused, earlier_client) = write_unflushed(&fixture, Protocol::Nbd).await;
    flushed_client.flush().await.and(earlier_client.flush().await).unwrap();
    drop(earlier_client);
    let client = connect_client(&reused).await;
    host.upgrade().await.unwrap();
    flushed_client.write(0, DATA).await.and(client.write(0, DATA).await).unwrap();
    let is_reported =
        async |name| host.client().get_disk_status(name).await.unwrap().export.unwrap().is_missing_flushes;
    wait_until("the report", async || is_reported(&reused.disk).await).await;
    for is_killed in [false, true] {
        assert_eq!([is_reported(&reused.disk).await, is_reported(&flushed.disk).await], [true, false]);
        assert!(is_killed || host.terminate().await.unwrap().success());
        host.restart().await.unwrap();
        wait_until_resumed(&fixture, &reused).await;
        wait_until_resumed(&fixture, &flushed).await;
    }
    let _reconnected_client = connect_client(&reused).await;
    assert!(is_reported(&reused.disk).await);
}
