//! The writes of a failed command land after a later command has succeeded.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_engine::{EngineError, TenantState};
use wakedisk_test_support::{Connection, Fault, Method};

use super::binding::create_filled_cluster;
use super::commands::{change_master_keys, hold_record_writes};
use crate::fixture::{Image, create_master_keys, parse_name, sleep_seconds};

const DELAY_SECONDS: u64 = 100;

/// Runs `command`, whose PUTs of keys under `prefix` fail and take effect after [`DELAY_SECONDS`].
async fn fail_command<T>(
    connection: &Connection,
    prefix: &'static str,
    command: impl Future<Output = Result<T, EngineError>>,
) {
    let fault = Fault::FailThenApply(Duration::from_secs(DELAY_SECONDS));
    connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with(prefix)).then(|| fault.clone())
    });
    assert!(!matches!(timeout(Duration::from_secs(30), command).await, Ok(Ok(_))));
    connection.clear_interceptor();
}

#[tokio::test(start_paused = true)]
async fn failed_change_of_state_does_not_land_after_its_reversal() {
    for (is_enabled, is_marker_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, name) = (create_filled_cluster(0).await.0, parse_name("acme"));
        let host = cluster.start_host().await;
        let set_state = async |is_enabled| match is_enabled {
            true => host.engine.tenants.enable_tenant(&name).await,
            false => host.engine.tenants.disable_tenant(&name).await,
        };
        set_state(is_enabled).await.unwrap();
        let connection = if is_marker_late { &host.connection } else { &host.key_connection };
        fail_command(connection, "tenants/", set_state(!is_enabled)).await;
        set_state(is_enabled).await.unwrap();
        let record = cluster.key_store.get_object("tenants/acme");
        sleep_seconds(2 * DELAY_SECONDS).await;
        let state = host.engine.tenants.get_tenant(&name).await.unwrap().state;
        assert_eq!(state == TenantState::Enabled, is_enabled, "is_marker_late={is_marker_late}");
        assert_eq!(cluster.key_store.get_object("tenants/acme"), record);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_rewrap_does_not_land_after_its_reversal() {
    for prefix in ["master-key", "tenants/"] {
        let (cluster, image) = create_filled_cluster(0).await;
        let host = cluster.start_host().await;
        let tenants = &host.engine.tenants;
        tenants.rewrap_tenants().await.unwrap();
        tenants.replace_master_keys(create_master_keys(&[2, 1])).await.unwrap();
        fail_command(&host.key_connection, prefix, tenants.rewrap_tenants()).await;
        tenants.replace_master_keys(create_master_keys(&[1, 2])).await.unwrap();
        tenants.rewrap_tenants().await.unwrap();
        sleep_seconds(2 * DELAY_SECONDS).await;
        cluster.assert_content("acme", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn tenant_whose_record_lands_after_a_rewrap_takes_no_disk_until_its_creation_is_repeated() {
    let (cluster, name) = (create_filled_cluster(0).await.0, parse_name("late"));
    let host = change_master_keys(&cluster, &[2, 1]).start_host().await;
    let tenants = &host.engine.tenants;
    fail_command(&host.key_connection, "tenants/", tenants.create_tenant(&name, false, None)).await;
    tenants.rewrap_tenants().await.unwrap();
    sleep_seconds(2 * DELAY_SECONDS).await;
    assert!(matches!(host.create_tenant_disk("late", Some("late")).await, Err(EngineError::NotFound(_))));
    assert!(matches!(tenants.get_tenant(&name).await, Err(EngineError::NotFound(_))));
    host.wake_tenant_disk("late").await;
    let image = host.update_disk("late", &Image::default(), 0..8).await;
    change_master_keys(&cluster, &[2]).assert_content("late", &image).await;
}

#[tokio::test(start_paused = true)]
async fn creation_whose_marker_lands_after_a_rewrap_has_the_new_master_key() {
    let (cluster, name) = (create_filled_cluster(0).await.0, parse_name("late"));
    let cluster = change_master_keys(&cluster, &[2, 1]);
    let (creator, other) = (cluster.start_host().await, cluster.start_host().await);
    let record_gate = hold_record_writes(&creator, 0);
    let run_rewrap = async {
        record_gate.wait_until_reached().await;
        let marker_gate = creator.hold_requests(Method::Put, "tenants/");
        record_gate.open();
        marker_gate.wait_until_reached().await;
        // The rewrap does not see the record, which returns afterwards.
        let record = cluster.key_store.get_object("tenants/late");
        cluster.key_store.set_object("tenants/late", None);
        let report = other.engine.tenants.rewrap_tenants().await.unwrap();
        cluster.key_store.set_object("tenants/late", record);
        marker_gate.open();
        report.master_key_id
    };
    let (creation, master_key_id) = tokio::join!(creator.engine.tenants.create_tenant(&name, false, None), run_rewrap);
    assert_eq!(creation.unwrap().0.master_key_id, Some(master_key_id));
}

#[tokio::test(start_paused = true)]
async fn slow_rewrap_does_not_bring_back_a_master_key_that_a_later_one_has_retired() {
    let (cluster, image) = create_filled_cluster(0).await;
    let slow = change_master_keys(&cluster, &[2, 1]).start_host().await;
    let other = change_master_keys(&cluster, &[1, 2]).start_host().await;
    let gate = crate::fixture::Gate::default();
    let shared = gate.clone();
    slow.key_connection.set_interceptor(move |request| (request.key == "tenants/acme").then(|| shared.hold_request()));
    let reverse_rewrap = async {
        gate.wait_until_reached().await;
        other.engine.tenants.rewrap_tenants().await.unwrap();
        gate.open();
    };
    super::assert_conflict(tokio::join!(slow.engine.tenants.rewrap_tenants(), reverse_rewrap).0, "another rewrap");
    change_master_keys(&cluster, &[1]).assert_content("acme", &image).await;
}
