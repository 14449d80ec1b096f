//! Changes and faults that resemble a restored bucket, after which a host must continue to delete.

use wakedisk_block::BlockDevice;
use wakedisk_format::keys;
use wakedisk_store::StoreError;
use wakedisk_test_support::Fault;

use crate::fixture::{Cluster, Host, Image, sleep_seconds};

/// Returns a host and the key of its log's descriptor.
async fn start_first_host(cluster: &Cluster) -> (Host, String) {
    let host = cluster.start_host().await;
    let log_id = keys::parse_log_marker_key(&cluster.store.list_keys(keys::LOG_MARKERS_PREFIX)[0]).unwrap();
    (host, keys::format_descriptor_key(log_id))
}

/// Fails the requests of `host` for 3 s, as the outage of a restore would.
async fn interrupt_store(host: &Host) {
    host.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))));
    sleep_seconds(3).await;
    host.connection.clear_interceptor();
}

/// Asserts that `host` deletes the commit objects and the packs of a disk that it writes and purges.
async fn assert_deletes_continue(cluster: &Cluster, host: &Host) {
    let old_keys = cluster.store.list_keys("");
    let list_new_keys = |prefix| {
        let is_data = |key: &str| key.starts_with("packs/") || keys::parse_slot_key(key).is_some();
        Vec::from_iter(
            cluster.store.list_keys(prefix).into_iter().filter(|key| is_data(key) && !old_keys.contains(key)),
        )
    };
    let disk = host.create_awake_disk("garbage").await;
    Image::default().write_blocks(&disk, 0..16).await;
    disk.flush().await.unwrap();
    assert_ne!(list_new_keys("logs/"), [""; 0]);
    host.sleep_disk("garbage").await;
    assert_ne!(list_new_keys("packs/"), [""; 0]);
    host.delete_disk("garbage").await;
    host.collect_garbage().await;
    sleep_seconds(60).await;
    assert_eq!(list_new_keys(""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn deletes_continue_after_the_descriptor_of_a_recovered_log_is_deleted() {
    let cluster = Cluster::default();
    let ((host, descriptor_key), peer) = (start_first_host(&cluster).await, cluster.start_host().await);
    host.process.pause();
    sleep_seconds(60).await;
    assert_eq!(peer.get_metric("recoveries"), 1.0);
    cluster.store.set_object(&descriptor_key, None);
    host.process.resume();
    sleep_seconds(30).await;
    assert_deletes_continue(&cluster, &host).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_continue_while_the_descriptor_of_a_recovered_log_is_unreachable() {
    let cluster = Cluster::default();
    let ((host, descriptor_key), peer) = (start_first_host(&cluster).await, cluster.start_host().await);
    host.pause_for_takeover().await;
    sleep_seconds(5).await;
    assert_eq!((peer.get_metric("recoveries"), host.get_metric("sealed_logs")), (1.0, 1.0));
    interrupt_store(&host).await;
    host.connection.set_interceptor(move |request| (request.key == descriptor_key).then_some(Fault::LoseRequest));
    assert_deletes_continue(&cluster, &host).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_continue_after_the_marker_of_the_active_log_is_deleted() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    cluster.store.set_object(&cluster.store.list_keys(keys::LOG_MARKERS_PREFIX)[0], None);
    interrupt_store(&host).await;
    assert_deletes_continue(&cluster, &host).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_continue_after_one_head_is_replaced_by_an_earlier_version() {
    const HEAD_KEY: &str = "heads/disk/00000000";
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 16).await;
    let earlier_head = cluster.store.get_object(HEAD_KEY).unwrap();
    host.create_snapshot("disk", "base").await;
    cluster.store.set_object(HEAD_KEY, Some(earlier_head));
    interrupt_store(&host).await;
    assert_deletes_continue(&cluster, &host).await;
    cluster.assert_content("disk", &image).await;
}
