//! The names that a new disk may have.

use wakedisk_api::{ErrorKind, ForkRequest, UndeleteRequest};

use crate::DISK_SIZE;
use crate::fixture::Cluster;

#[tokio::test(start_paused = true)]
async fn new_disk_cannot_have_a_suffix_that_a_store_reserves() {
    check_refusal("disk__XLDIR__").await;
    check_refusal("disk.versions").await;
}

/// A backup would omit such a disk, and no quota would count it.
#[tokio::test(start_paused = true)]
async fn new_disk_cannot_have_the_name_of_a_backup_replica() {
    check_refusal(&format!("backup-replica-{:032x}", 1)).await;
}

async fn check_refusal(name: &str) {
    let [host] = Cluster::default().start_hosts().await;
    let (client, fork) = (&host.client, ForkRequest::new(name));
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    client.create_snapshot("disk", "base").await.unwrap();
    for error in [
        client.create_disk(name, DISK_SIZE).await.err(),
        client.begin_import(name, DISK_SIZE).await.err(),
        client.create_fork(name, "disk", "base").await.err(),
        client.fork_disk("disk", None, &fork).await.err(),
        client.undelete_disk("disk", &UndeleteRequest { name: Some(name.to_owned()), id: None }).await.err(),
    ] {
        assert_eq!(error.map(|error| error.kind), Some(ErrorKind::InvalidArgument));
    }
}
