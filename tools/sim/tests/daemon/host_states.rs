//! The states in the list of hosts, and the placement that depends on them.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_api::{HostState, WakeRequest};
use wakedisk_host::shut_down;
use wakedisk_store::StoreError;
use wakedisk_test_support::Fault;

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};

const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);

async fn start_successor(cluster: &Cluster) -> Host {
    let (host_name, api_url) = ("host-0".to_owned(), "http://host-0".to_owned());
    cluster.start_host(|config, _| (config.host_name, config.api_url) = (host_name, api_url)).await
}

async fn get_first_host_state(peer: &Host) -> Option<HostState> {
    peer.client.list_hosts().await.unwrap().iter().find(|host| host.name == "host-0").map(|host| host.state)
}

/// Makes `host` retry a request for as long as it runs.
fn start_failing_request(host: &Host, error: StoreError) {
    let fault = Fault::Refuse(error);
    host.connection.set_interceptor(move |request| request.key.starts_with("heads/failing").then(|| fault.clone()));
    let engine = host.daemon.engine.clone();
    tokio::spawn(async move { engine.create_disk(&"failing".parse().unwrap(), DISK_SIZE).await });
}

#[tokio::test(start_paused = true)]
async fn stopped_host_is_not_listed_as_dead_for_an_earlier_crash() {
    for restart_delay in [TAKEOVER_TIMEOUT, Duration::ZERO] {
        let cluster = Cluster::default();
        let [host, peer] = cluster.start_hosts().await;
        host.process.crash();
        sleep(restart_delay).await;
        shut_down(&start_successor(&cluster).await.daemon.exports).await.unwrap();
        sleep(TAKEOVER_TIMEOUT).await;
        assert_eq!(get_first_host_state(&peer).await, None, "restart_delay={restart_delay:?}");

        start_successor(&cluster).await.process.crash();
        sleep(TAKEOVER_TIMEOUT).await;
        assert_eq!(get_first_host_state(&peer).await, Some(HostState::Dead));
    }
}

#[tokio::test(start_paused = true)]
async fn stop_after_a_handover_does_not_hide_a_crash_of_the_successor() {
    let cluster = Cluster::default();
    let [host, peer] = cluster.start_hosts().await;
    let successor = start_successor(&cluster).await;
    host.daemon.exports.set_handing_over(true);
    shut_down(&host.daemon.exports).await.unwrap();
    [host, successor].iter().for_each(|host| host.process.crash());
    sleep(TAKEOVER_TIMEOUT).await;
    assert_eq!(get_first_host_state(&peer).await, Some(HostState::Dead));
}

#[tokio::test(start_paused = true)]
async fn host_is_stalled_while_one_request_stays_throttled() {
    let [host] = Cluster::default().start_hosts().await;
    start_failing_request(&host, StoreError::Throttled);
    sleep(Duration::from_secs(15)).await;
    for _ in 0..100 {
        assert_eq!(host.client.get_host().await.unwrap().state, HostState::Stalled);
        sleep(Duration::from_millis(230)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn auto_placement_takes_a_stalled_host_only_if_none_is_healthy() {
    let hosts: [Host; 8] = Cluster::default().start_hosts().await;
    let client = &hosts[0].client;
    for index in 2..8 {
        client.cordon_host(&format!("host-{index}")).await.unwrap();
    }
    start_failing_request(&hosts[1], StoreError::Unavailable("InternalError".to_owned()));
    sleep(Duration::from_secs(15)).await;
    let place_disk = async |index| {
        let name = format!("disk-{index}");
        client.create_disk(&name, DISK_SIZE).await.unwrap();
        client.wake_disk(&name, &WakeRequest { on: Some("auto".into()), ..WakeRequest::default() }).await.unwrap().host
    };
    for index in 0..20 {
        assert_eq!(place_disk(index).await, "host-0");
    }
    client.cordon_host("host-0").await.unwrap();
    assert_eq!(place_disk(20).await, "host-1");
}

#[tokio::test(start_paused = true)]
async fn concurrent_listings_share_the_probes_of_a_silent_host() {
    let cluster = Cluster::default();
    // A watcher's probes would be counted too.
    let start_host = || cluster.start_host(|config, _| config.failure_timeout = Duration::from_secs(3600));
    let (host, peer) = (start_host().await, start_host().await);
    host.process.pause();
    let states = futures::future::join_all((0..100).map(|_| get_first_host_state(&peer))).await;
    assert_eq!(states, [Some(HostState::Unreachable); 100]);
    assert!(cluster.get_probe_count() < 10, "probe_count={}", cluster.get_probe_count());
}

#[tokio::test(start_paused = true)]
async fn listing_does_not_use_a_probe_that_began_before_it() {
    let [host, peer] = Cluster::default().start_hosts().await;
    host.process.pause();
    let resume_after_first_listing = async {
        assert_eq!(get_first_host_state(&peer).await, Some(HostState::Unreachable));
        host.process.resume();
    };
    let list_later = async {
        sleep(Duration::from_secs(2)).await;
        get_first_host_state(&peer).await
    };
    assert_eq!(tokio::join!(resume_after_first_listing, list_later).1, Some(HostState::Healthy));
}
