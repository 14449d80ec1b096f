//! Requests between hosts that differ in their store, token or release.

use std::process::Command;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use wakedisk_api::{Client, ErrorKind, HostState, WakeRequest};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, StoreAccess, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::fixture::{BINARY, DISK_SIZE, Fixture, StoreKind, read_metric, read_stdout, wait_until};

async fn start_host_with_disk(config: ClusterConfig) -> (Cluster, Client) {
    let cluster = Cluster::start(ClusterConfig { host_count: 1, ..config }).await.unwrap();
    let client = cluster.get_host(0).client().clone();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    (cluster, client)
}

async fn start_other_host(access: StoreAccess, token: &str) -> (Cluster, Client) {
    let (store, token, host_name_prefix) = (StoreConfig::External(access), token.to_owned(), "other".to_owned());
    start_host_with_disk(ClusterConfig { store, token, host_name_prefix, ..ClusterConfig::new(BINARY) }).await
}

async fn list_host_states(client: &Client) -> Vec<HostState> {
    client.list_hosts().await.unwrap().iter().map(|host| host.state).collect()
}

#[tokio::test]
async fn host_on_a_copy_of_the_bucket_cannot_affect_the_original() {
    let settings = Settings { latency: "2ms".parse().unwrap(), ..Settings::default() };
    let build_config = || ClusterConfig { store: StoreConfig::OnDisk(settings), ..ClusterConfig::new(BINARY) };
    let (original, client) = start_host_with_disk(build_config()).await;
    client.create_disk("asleep", DISK_SIZE).await.unwrap();
    let attachment = client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    client.create_snapshot("disk", "backup").await.unwrap();
    let expected_disks = client.list_all_disks().await.unwrap();

    let directory = tempfile::tempdir().unwrap();
    original.store_process().unwrap().pause().unwrap();
    read_stdout(Command::new("cp").arg("-a").arg(original.directory().join("store")).arg(directory.path()));
    original.store_process().unwrap().resume().unwrap();
    let (token, host_name_prefix) = (original.token().to_owned(), "other".to_owned());
    let config = ClusterConfig { token, host_name_prefix, directory: Some(directory.path().into()), ..build_config() };
    // In the copy, the original's log has no heartbeats, and would be taken over.
    let config = ClusterConfig { host_args: vec!["--failure-timeout=1h".to_owned()], ..config };
    let (_copy, copy_client) = start_host_with_disk(config).await;

    let expected_states = [HostState::Incompatible, HostState::Healthy];
    wait_until("the refusal of a probe", async || list_host_states(&copy_client).await == expected_states).await;
    let on_original = WakeRequest { on: Some(attachment.host), ..Default::default() };
    for error in [
        copy_client.delete_snapshot("disk", "backup").await.unwrap_err(),
        copy_client.create_snapshot("disk", "new").await.unwrap_err(),
        copy_client.resize_disk("disk", 2 * DISK_SIZE).await.unwrap_err(),
        copy_client.set_limits("disk", Default::default()).await.unwrap_err(),
        copy_client.sleep_disk("disk").await.unwrap_err(),
        copy_client.wake_disk("asleep", &on_original).await.unwrap_err(),
    ] {
        assert!(error.kind == ErrorKind::PeerRefused && error.message.contains("another store"), "{error:?}");
    }
    copy_client.wake_disk("disk", &WakeRequest { force: true, ..Default::default() }).await.unwrap();

    assert_eq!(client.list_all_disks().await.unwrap(), expected_disks);
    assert!(attachment.socket_path.exists());
    client.delete_snapshot("disk", "backup").await.unwrap();
}

#[tokio::test]
async fn host_of_another_store_at_the_holders_url_runs_no_command() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let access = fixture.cluster.store_access().clone();
    let other_access = StoreAccess { url: format!("{}-other", access.url), ..access };
    let (_other, other_client) = start_other_host(other_access, fixture.cluster.token()).await;
    other_client.create_snapshot("disk", "backup").await.unwrap();
    fixture.cluster.add_host(&["--advertise-url", other_client.api_url()]).await.unwrap();
    let _guest = fixture.create_guest("disk", 1).await;

    let error = fixture.get_host(0).client().delete_snapshot("disk", "backup").await.unwrap_err();
    assert!(error.kind == ErrorKind::HostUnreachable && error.message.contains("replaced"), "{error:?}");
    other_client.delete_snapshot("disk", "backup").await.unwrap();
}

#[tokio::test]
async fn host_with_another_token_is_not_reported_as_unreachable() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let _guest = fixture.create_guest("disk", 0).await;
    let (_other, client) = start_other_host(fixture.cluster.store_access().clone(), &"other".repeat(8)).await;
    assert_eq!(list_host_states(&client).await, [HostState::Incompatible, HostState::Healthy]);
    let error = client.sleep_disk("disk").await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::PeerRefused);
    assert!(error.message.contains("same token") && !error.message.contains("--force"), "{error}");
}

#[tokio::test]
async fn hosts_exchange_requests_after_a_seal_and_after_a_crash() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (sealed, peer) = (fixture.get_host(0), fixture.get_host(1));
    sealed.client().create_disk("moved", DISK_SIZE).await.unwrap();
    let forward_in_both_directions = async || {
        for (sender, receiver) in [(&sealed, &peer), (&peer, &sealed)] {
            let request = WakeRequest { on: Some(receiver.name().to_owned()), ..Default::default() };
            assert_eq!(sender.client().wake_disk("moved", &request).await.unwrap().host, receiver.name());
            sender.client().sleep_disk("moved").await.unwrap();
        }
    };
    forward_in_both_directions().await;

    // A host with another token seals the holder's log only while that sends no heartbeats.
    let _guest = fixture.create_guest("disk", 0).await;
    let (_other, client) = start_other_host(fixture.cluster.store_access().clone(), &"other".repeat(8)).await;
    let request = WakeRequest { force: true, ..Default::default() };
    assert_eq!(client.wake_disk("disk", &request).await.unwrap_err().kind, ErrorKind::PeerRefused);
    sealed.pause().unwrap();
    client.wake_disk("disk", &request).await.unwrap();
    sealed.resume().unwrap();
    wait_until("the seal", async || read_metric(sealed.client(), "sealed_logs_total").await > 0.0).await;
    // A wake waits for the new log.
    let _guest = fixture.create_guest("on-new-log", 0).await;
    forward_in_both_directions().await;

    sealed.kill();
    sealed.restart().await.unwrap();
    forward_in_both_directions().await;
    assert_eq!(
        list_host_states(peer.client()).await,
        [HostState::Healthy, HostState::Healthy, HostState::Incompatible]
    );
}

#[tokio::test]
async fn request_without_log_ids_is_refused() {
    let (_cluster, client) = start_host_with_disk(ClusterConfig::new(BINARY)).await;
    let error = client.with_peer_binding("1".to_owned()).delete_disk("disk").await.unwrap_err();
    assert!(error.kind == ErrorKind::PeerRefused && error.message.contains("logs of both hosts"), "{error:?}");
    client.delete_disk("disk").await.unwrap();
}

#[tokio::test]
async fn host_of_an_older_release_receives_only_the_probe() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), "token").unwrap();
    let client = client.with_peer_binding("binding".to_owned());
    let answer_one_request = async move {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "GET /v1/host HTTP/1.1");
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        lines.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
    };
    let error = tokio::join!(client.sleep_disk("disk"), answer_one_request).0.unwrap_err();
    assert!(error.kind == ErrorKind::PeerRefused && error.message.contains("older release"), "{error:?}");
}

#[tokio::test]
async fn hosts_on_a_slow_store_are_healthy_and_answer_each_other() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let _guest = fixture.create_guest("disk", 0).await;
    // A host that has just started has no verified binding at any other.
    let client = fixture.cluster.add_host(&[]).await.unwrap().client().clone();
    let settings = Settings { latency: "1800ms".parse().unwrap(), ..Settings::default() };
    fixture.get_store_control().set_settings(&settings).await.unwrap();
    let (states, status) = tokio::join!(list_host_states(&client), client.get_disk_status("disk"));
    assert_eq!(states, [HostState::Healthy; 3]);
    let status = status.unwrap();
    assert!(status.export.is_some(), "{status:?}");
}
