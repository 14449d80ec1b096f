//! Forks that are woken in the same request.

use wakedisk_api::{Creation, DiskState, ErrorKind, ForkRequest, WakeRequest};
use wakedisk_test_support::Method;

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};

/// Starts two hosts, the second of which holds `parent`. Returns the content version of its snapshot `base`.
async fn start_with_parent(cluster: &Cluster) -> ([Host; 2], Option<String>) {
    let hosts: [Host; 2] = cluster.start_hosts().await;
    hosts[1].client.create_disk("parent", DISK_SIZE).await.unwrap();
    hosts[1].client.wake_disk("parent", &WakeRequest::default()).await.unwrap();
    let version = hosts[1].client.create_snapshot("parent", "base").await.unwrap().content_version;
    (hosts, version)
}

fn build_request(wake: WakeRequest) -> ForkRequest {
    ForkRequest { wake: Some(wake), ..ForkRequest::new("fork") }
}

#[tokio::test(start_paused = true)]
async fn wakes_a_fork_on_the_selected_host_and_repeats_its_attachment() {
    for snapshot in [Some("base"), None] {
        for (receiver_index, on, expected_host) in
            [(0, None, "host-0"), (1, None, "host-1"), (0, Some("host-1"), "host-1")]
        {
            let cluster = Cluster::default();
            let (hosts, _) = start_with_parent(&cluster).await;
            let request = build_request(WakeRequest { on: on.map(str::to_owned), ..WakeRequest::default() });
            let send_request =
                async || hosts[receiver_index].client.fork_disk("parent", snapshot, &request).await.unwrap();
            let Creation { disk, already_existed, attachment } = send_request().await;
            let context = format!("snapshot={snapshot:?} receiver_index={receiver_index} on={on:?}");
            assert_eq!((disk.state, disk.host.as_deref()), (DiskState::Awake, Some(expected_host)), "{context}");
            assert!(!already_existed && attachment.as_ref().unwrap().host == expected_host, "{context}");
            let repetition = send_request().await;
            assert_eq!((repetition.already_existed, repetition.attachment), (true, attachment), "{context}");
            assert_eq!(cluster.store.list_keys("heads/fork/").len(), 1, "{context}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commit_of_a_fork_is_also_its_wake() {
    let cluster = Cluster::default();
    let ([host, _holder], _) = start_with_parent(&cluster).await;
    let (sender, methods) = std::sync::mpsc::channel();
    host.connection.set_interceptor(move |request| {
        if request.key == "heads/fork/00000000" {
            sender.send(request.method).unwrap();
        }
        None
    });
    host.client.fork_disk("parent", Some("base"), &build_request(WakeRequest::default())).await.unwrap();
    // The reads show that the key is unused.
    assert_eq!(Vec::from_iter(methods.try_iter().skip_while(|method| *method == Method::Get)), [Method::Put; 2]);
}

#[tokio::test(start_paused = true)]
async fn refused_wake_creates_no_fork() {
    let cluster = Cluster::default();
    let ([host, _holder], _) = start_with_parent(&cluster).await;
    for wake in [
        WakeRequest { force: true, ..WakeRequest::default() },
        WakeRequest { write_cache: true, ..WakeRequest::default() },
        WakeRequest { if_content_version: Some("malformed".to_owned()), ..WakeRequest::default() },
    ] {
        let error = host.client.fork_disk("parent", Some("base"), &build_request(wake)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument, "{error}");
    }
    assert_eq!(cluster.store.list_keys("heads/fork/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn wake_of_a_fork_checks_the_content_version() {
    let cluster = Cluster::default();
    let ([host, _holder], version) = start_with_parent(&cluster).await;
    host.client.resize_disk("parent", 2 * DISK_SIZE).await.unwrap();
    let other_version = host.client.create_snapshot("parent", "other").await.unwrap().content_version;
    for (if_content_version, expected_error) in [(other_version, Some(ErrorKind::ContentChanged)), (version, None)] {
        let request = build_request(WakeRequest { if_content_version, ..WakeRequest::default() });
        let result = host.client.fork_disk("parent", Some("base"), &request).await;
        assert_eq!(result.err().map(|error| error.kind), expected_error);
    }
}

#[tokio::test(start_paused = true)]
async fn host_that_placement_selects_creates_the_fork_and_keeps_it_in_a_repetition() {
    let cluster = Cluster::default();
    let ([host, holder], _) = start_with_parent(&cluster).await;
    let (sender, keys) = std::sync::mpsc::channel();
    host.connection.set_interceptor(move |request| {
        if request.key.starts_with("heads/fork/") {
            sender.send(request.key.to_owned()).unwrap();
        }
        None
    });
    let request = build_request(WakeRequest { on: Some("auto".to_owned()), ..WakeRequest::default() });
    let creation = host.client.fork_disk("parent", Some("base"), &request).await.unwrap();
    assert_eq!((creation.already_existed, creation.disk.host.as_deref()), (false, Some("host-1")));
    assert_eq!(Vec::from_iter(keys.try_iter()), [""; 0]);

    holder.client.sleep_disk("fork").await.unwrap();
    let attachment = host.client.wake_disk("fork", &WakeRequest::default()).await.unwrap();
    let repetition = host.client.fork_disk("parent", Some("base"), &request).await.unwrap();
    assert_eq!((repetition.already_existed, repetition.attachment), (true, Some(attachment)));
}
