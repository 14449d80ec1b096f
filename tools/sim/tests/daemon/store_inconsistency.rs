//! A store whose listings have a key that its reads lack.

use wakedisk_api::{ErrorKind, WakeRequest};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use crate::DISK_SIZE;
use crate::fixture::Cluster;

#[tokio::test(start_paused = true)]
async fn error_has_its_own_kind_and_names_the_heal_command() {
    let [host, peer] = Cluster::default().start_hosts().await;
    peer.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.connection.set_interceptor(|request| {
        (request.method == Method::Get && request.key.starts_with("heads/"))
            .then_some(Fault::Refuse(StoreError::NotFound))
    });
    let error = host.client.wake_disk("disk", &WakeRequest::default()).await.unwrap_err();
    assert!(error.kind == ErrorKind::StoreInconsistent && error.message.contains("mc admin heal"), "error={error:?}");
}
