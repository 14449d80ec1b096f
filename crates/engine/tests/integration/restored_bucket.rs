//! Hosts that keep running while their bucket is restored to an earlier state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use wakedisk_engine::GcOptions;
use wakedisk_sim::Fault;
use wakedisk_store::{Method, StoreError};

use crate::fixture::{Cluster, sleep_seconds};

async fn restore_during_deletes(cluster: Cluster, is_log_in_backup: bool) {
    let image = cluster.start_host().await.create_filled_disk("disk", 16).await;
    let mut backup = cluster.store.copy();
    let host = cluster.start_collecting_host().await;
    if is_log_in_backup {
        backup = cluster.store.copy();
    }
    let is_deleting = Arc::new(AtomicBool::new(false));
    host.connection.set_interceptor({
        let is_deleting = is_deleting.clone();
        move |request| {
            is_deleting.fetch_or(request.method == Method::Delete && request.key.starts_with("packs/"), Relaxed);
            (request.method == Method::Delete).then(|| Fault::Refuse(StoreError::Unavailable("stopped".to_owned())))
        }
    });
    host.delete_disk("disk").await;
    while !is_deleting.load(Relaxed) {
        sleep_seconds(1).await;
    }
    sleep_seconds(3).await;
    host.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))));
    sleep_seconds(1).await;
    cluster.store.exchange_objects(&backup);
    host.connection.clear_interceptor();
    sleep_seconds(120).await;
    cluster.assert_content("disk", &image).await;

    // Only a new process deletes again.
    host.create_filled_disk("new", 1).await;
    let pack_count = cluster.count_objects("packs/");
    host.delete_disk("new").await;
    let errors = host.run_collection(GcOptions::default()).await.errors;
    assert!(errors.iter().any(|error| error.contains("restored to an earlier state")), "errors={errors:?}");
    assert_eq!(cluster.count_objects("packs/"), pack_count);
    cluster.start_host().await.collect_garbage().await;
    assert!(cluster.count_objects("packs/") < pack_count);
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_to_a_backup_without_the_log() {
    restore_during_deletes(Cluster::default(), false).await;
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_to_a_backup_with_an_older_descriptor() {
    restore_during_deletes(Cluster::default(), true).await;
}

#[tokio::test(start_paused = true)]
async fn pending_delete_is_not_sent_after_a_heartbeat_recreates_the_descriptor() {
    let cluster = Cluster::default();
    cluster.store.accept_swaps_of_absent_keys();
    restore_during_deletes(cluster, false).await;
}
