//! A start after a crash checks the store like any other.

use std::time::Duration;

use wakedisk_api::Protocol;
use wakedisk_dev_store::{Fault, FaultKind};

use crate::fixture::*;
use crate::restart::{DATA, connect_client, wait_until_resumed, write_unflushed};

/// Longer than the retries of one check.
const OUTAGE_DURATION: Duration = Duration::from_secs(8);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guest_continues_after_a_crash_only_once_the_store_has_passed_its_check() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let control = fixture.get_store_control();
    control.add_fault(&Fault::new(FaultKind::Disconnect).with_key_containing("probes/")).await.unwrap();
    let mut restart = std::pin::pin!(host.restart());
    let early_result = tokio::time::timeout(OUTAGE_DURATION, &mut restart).await;
    assert!(early_result.is_err(), "the start ended without a check of the store: {early_result:?}");
    control.clear_faults().await.unwrap();
    restart.await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}
