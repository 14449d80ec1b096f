//! Directed tests of the daemon on a paused clock, for behaviour that depends on timing or on a socket's calls.

mod backup;
mod cordons;
mod deadlines;
mod failure_detection;
mod fixture;
mod fleet_checks;
mod forced_wakes;
mod forks;
mod former_holders;
mod host_states;
mod isolation;
mod lost_responses;
mod names;
mod overload;
mod preconditions;
mod quotas;
mod regressions;
mod simulation;
mod sleeps;
mod stops;
mod store_inconsistency;
mod tenants;
mod transfer_limits;

use std::time::Duration;

use futures::future::try_join_all;
use wakedisk_api::{ErrorKind, ExportRequest, HostState, WakeRequest};
use wakedisk_host::resume_export;
use wakedisk_test_support::{Fault, Zones};

use self::fixture::{Cluster, Host};

const DISK_SIZE: u64 = 1 << 20;

async fn create_awake_disk(host: &Host, name: &str) {
    host.client.create_disk(name, DISK_SIZE).await.unwrap();
    host.client.wake_disk(name, &WakeRequest::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn keeps_a_disk_suspended_once_a_drain_or_shutdown_has_begun() {
    for is_shutdown in [false, true] {
        let ([host], name) = (Cluster::default().start_hosts().await, "disk".parse().unwrap());
        let (attachment_id, daemon) = (host.create_suspended_disk("disk", DISK_SIZE).await, &host.daemon);

        let _drain = (!is_shutdown).then(|| daemon.exports.begin_drain());
        if is_shutdown {
            daemon.exports.begin_shutdown()
        }
        let error = resume_export(&daemon.exports, attachment_id).await.unwrap_err().into_api_error();
        assert_eq!(error.kind, ErrorKind::Busy, "is_shutdown={is_shutdown} error={error}");
        assert!(host.socket.journals.lock().contains_key(&attachment_id));
        assert!(daemon.engine.get_disk_info(&name).await.unwrap().suspended_by.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn export_begins_only_within_the_scope_of_its_token() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    create_awake_disk(&host, "disk").await;
    let request = ExportRequest { name: "disk".to_owned(), snapshot: None };
    for (token, expected) in [("tenant", Some(ErrorKind::Forbidden)), ("owner", None)] {
        let error = cluster.create_client("host-0", token).begin_export(&request).await.err();
        assert_eq!(error.map(|error| error.kind), expected, "token={token}");
    }
}

#[tokio::test(start_paused = true)]
async fn auto_placement_spreads_a_burst() {
    let hosts: [Host; 3] = Cluster::default().start_hosts().await;
    for index in [1, 2] {
        create_awake_disk(&hosts[index], &format!("resident-{index}")).await;
    }
    let (client, names) = (&hosts[0].client, Vec::from_iter((0..60).map(|index| format!("disk-{index}"))));
    try_join_all(names.iter().map(|name| client.create_disk(name, DISK_SIZE))).await.unwrap();
    // No wake finishes before the last one is placed, so every probe shows host-0 as the emptiest.
    hosts.iter().for_each(|host| host.connection.set_latency(400..401));
    let request = WakeRequest { on: Some("auto".into()), ..WakeRequest::default() };
    try_join_all(names.iter().map(|name| client.wake_disk(name, &request))).await.unwrap();
    let counts = Vec::from_iter(client.list_hosts().await.unwrap().iter().map(|host| host.awake_disk_count));
    assert!(counts.len() == 3 && counts.iter().all(|count| (19..=22).contains(count)), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn auto_placement_keeps_forks_with_their_parent_or_each_other() {
    let hosts: [Host; 3] = Cluster::default().start_hosts().await;
    let (client, request) = (&hosts[0].client, WakeRequest { on: Some("auto".into()), ..WakeRequest::default() });
    let place_forks = async |parent: &str| {
        client.create_snapshot(parent, "base").await.unwrap();
        let mut host_names = Vec::new();
        for name in (0..3).map(|index| format!("{parent}-{index}")) {
            client.create_fork(&name, parent, "base").await.unwrap();
            host_names.push(client.wake_disk(&name, &request).await.unwrap().host);
            client.sleep_disk(&name).await.unwrap();
        }
        host_names.dedup();
        host_names
    };
    client.create_disk("asleep", DISK_SIZE).await.unwrap();
    assert_eq!(place_forks("asleep").await.len(), 1);
    create_awake_disk(&hosts[2], "awake").await;
    assert_eq!(place_forks("awake").await, ["host-2"]);
}

#[tokio::test(start_paused = true)]
async fn hosts_that_first_meet_on_a_slow_store_are_healthy() {
    let (cluster, mut hosts) = (Cluster::default(), Vec::new());
    for _ in 0..2 {
        hosts.push(cluster.start_host(|_, connection| connection.set_latency(1800..1801)).await);
    }
    for host in hosts.iter().rev() {
        let states = Vec::from_iter(host.client.list_hosts().await.unwrap().iter().map(|host| host.state));
        assert_eq!(states, [HostState::Healthy; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_wake_names_the_zones_that_its_takeover_waits_for() {
    let cluster = Cluster::default();
    let holder = cluster.start_host(|config, _| config.log_stores = Zones::list_addresses()).await;
    let [peer] = cluster.start_hosts().await;
    create_awake_disk(&holder, "disk").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    holder.process.crash();
    peer.zone_connections.0[..2].iter().for_each(|zone| zone.set_interceptor(|_| Some(Fault::LoseRequest)));
    let error =
        peer.client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap_err();
    assert!(error.kind == ErrorKind::Timeout && error.message.contains("s3://zone-1 does not answer"), "{error}");
}
