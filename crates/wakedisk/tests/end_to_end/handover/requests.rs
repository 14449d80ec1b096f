//! API requests and store outages during an upgrade.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use wakedisk_api::ErrorKind;
use wakedisk_dev_cluster::Host;

use super::*;

/// Starts an upgrade of the first host, and returns its successor once that waits only for the disk `disk-1`.
async fn start_stalled_upgrade(fixture: &Fixture, arguments: &[&str]) -> Arc<wakedisk_dev_cluster::Process> {
    stall_second_disk(fixture).await;
    let successor = fixture.get_host(0).spawn_successor(arguments).unwrap();
    wait_until("the move of one disk", async || successor.read_log_tail().contains("epoch=2")).await;
    successor
}

async fn stall_second_disk(fixture: &Fixture) {
    let fault =
        Fault::new(FaultKind::Disconnect).with_request_kind(RequestKind::Put).with_key_containing("heads/disk-1/");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_ends_at_the_api_timeout() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let _successor = start_stalled_upgrade(&fixture, &["--api-timeout=1s"]).await;
    host.client().check_health().await.unwrap();
    let error = host.client().create_disk("other", DISK_SIZE).await.unwrap_err();
    assert!(error.kind == ErrorKind::Timeout && error.message.contains("did not run"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_ends_at_its_deadline() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let _successor = start_stalled_upgrade(&fixture, &["--api-timeout=1h"]).await;
    let client = host.client().clone().with_timeout(Duration::from_secs(20));
    let error = client.create_disk("other", DISK_SIZE).await.unwrap_err();
    assert!(error.message.contains("did not run"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forwarded_request_waits_for_its_disk() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (peer, _guests) = (fixture.get_host(1), create_guests(&fixture, 2).await);
    let successor = start_stalled_upgrade(&fixture, &[]).await;
    let end_fault = async {
        // This is 10 s after the start of the transfer.
        wait_until("the successor's readiness", async || successor.read_log_tail().contains("host is ready")).await;
        fixture.get_store_control().clear_faults().await.unwrap();
    };
    tokio::join!(peer.client().resize_disk("disk-1", 2 * DISK_SIZE), end_fault).0.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_waits_for_the_store() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, guests) = (fixture.get_host(0), create_guests(&fixture, 1).await);
    fixture.get_store_control().add_fault(&Fault::new(FaultKind::Disconnect)).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    successor.wait_until_ready(|| async { successor.read_log_tail().contains("waits for the store") }).await.unwrap();
    fixture.get_store_control().clear_faults().await.unwrap();
    assert!(host.switch_to(successor).await.unwrap().success());
    write_and_flush(&guests[0], 0, 4).await;
}

#[tokio::test]
async fn query_is_repeated_if_its_connection_closes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = wakedisk_api::Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
    tokio::spawn(async move {
        for response in ["", "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n"] {
            let mut stream = listener.accept().await.unwrap().0;
            assert_ne!(stream.read(&mut [0; 4096]).await.unwrap(), 0);
            stream.write_all(response.as_bytes()).await.unwrap();
        }
    });
    client.read_export("id", wakedisk_api::ByteRange { offset: 0, length: 4096 }).await.unwrap();
}

/// Sends requests on `stream` until a response announces its close. Only an idle connection may close without that.
async fn send_requests_until_close(mut stream: TcpStream) {
    const MIN_IDLE_TIME: std::time::Duration = std::time::Duration::from_millis(500);
    let mut previous_start = None::<std::time::Instant>;
    loop {
        let (start, mut headers) = (std::time::Instant::now(), String::new());
        drop(stream.write_all(b"HEAD /healthz HTTP/1.1\r\nhost: test\r\n\r\n").await);
        while !headers.ends_with("\r\n\r\n") {
            let Ok(byte) = stream.read_u8().await else {
                let idle_time = previous_start.map(|start| start.elapsed());
                return assert!(idle_time.is_none_or(|time| time >= MIN_IDLE_TIME), "closed after {idle_time:?}");
            };
            headers.push(byte.into());
        }
        if headers.contains("connection: close") {
            return;
        }
        previous_start = Some(start);
        tokio::time::sleep(MIN_IDLE_TIME / 10).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_and_stop_close_no_connection_between_two_requests() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    for is_upgrade in [true, false] {
        let address = host.client().api_url().trim_start_matches("http://").to_owned();
        let requests = tokio::spawn(send_requests_until_close(TcpStream::connect(address).await.unwrap()));
        let status = match is_upgrade {
            true => host.switch_to(host.spawn_successor(&[]).unwrap()).await,
            false => host.terminate().await,
        };
        assert!(status.unwrap().success());
        requests.await.unwrap();
    }
}

/// A TCP proxy at the advertised URL of `host`.
struct UpgradingProxy {
    host: Arc<Host>,
    /// Makes the next request other than a GET wait for an upgrade of `host`, so that only its probes reach the old process.
    is_armed: AtomicBool,
}

impl UpgradingProxy {
    async fn start(fixture: &Fixture) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let host = fixture.cluster.add_host(&["--advertise-url", &url]).await.unwrap();
        let proxy = Arc::new(Self { host, is_armed: false.into() });
        let relay = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay.clone().relay_connection(client));
            }
        });
        proxy
    }

    async fn relay_connection(self: Arc<Self>, mut client: TcpStream) -> std::io::Result<()> {
        let address = self.host.client().api_url().trim_start_matches("http://");
        let mut target = TcpStream::connect(address).await?;
        loop {
            let (mut request, mut response) = (Vec::with_capacity(64 << 10), Vec::with_capacity(64 << 10));
            let byte_count = tokio::select! {
                result = client.read_buf(&mut request) => result?,
                result = target.read_buf(&mut response) => result?,
            };
            if byte_count == 0 {
                return Ok(());
            }
            if !request.is_empty() && !request.starts_with(b"GET ") && self.is_armed.swap(false, SeqCst) {
                self.host.upgrade().await.unwrap();
                target = TcpStream::connect(address).await?;
            }
            target.write_all(&request).await?;
            client.write_all(&response).await?;
        }
    }

    async fn upgrade_during<T>(&self, call: impl Future<Output = T>) -> T {
        self.is_armed.store(true, SeqCst);
        let result = call.await;
        assert!(!self.is_armed.load(SeqCst), "the call sent no request through the proxy");
        result
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn placed_wake_continues_in_the_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (peer, proxy) = (fixture.get_host(0), UpgradingProxy::start(&fixture).await);
    let _guest = fixture.create_guest("held", 0).await;
    peer.client().cordon_host(peer.name()).await.unwrap();
    let build_request = |target: &str| WakeRequest { on: Some(target.to_owned()), ..Default::default() };
    for target in [proxy.host.name(), "auto"] {
        let name = format!("disk-{target}");
        peer.client().create_disk(&name, DISK_SIZE).await.unwrap();
        let attachment = proxy.upgrade_during(peer.client().wake_disk(&name, &build_request(target))).await;
        assert_eq!(attachment.unwrap().host, proxy.host.name());
    }
    let error = peer.client().wake_disk("held", &build_request(proxy.host.name())).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::HeldElsewhere, "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cordon_and_drain_of_a_named_host_continue_in_the_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let proxy = UpgradingProxy::start(&fixture).await;
    for (arguments, expected_state) in [
        (&["cordon"][..], HostState::Cordoned),
        (&["uncordon"], HostState::Healthy),
        (&["drain"], HostState::Draining),
        (&["drain", "--undo"], HostState::Healthy),
    ] {
        let mut command = fixture.build_client_command(0, &[arguments, &[proxy.host.name()]].concat());
        proxy
            .upgrade_during(async { tokio::task::spawn_blocking(move || read_stdout(&mut command)).await })
            .await
            .unwrap();
        assert_eq!(proxy.host.client().get_host().await.unwrap().state, expected_state, "{arguments:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn automatic_placement_returns_the_attachment_of_a_disk_that_is_being_moved() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (peer, guests) = (fixture.get_host(1), create_guests(&fixture, 2).await);
    peer.client().cordon_host(fixture.get_host(0).name()).await.unwrap();
    let _successor = start_stalled_upgrade(&fixture, &[]).await;
    let end_fault = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        fixture.get_store_control().clear_faults().await.unwrap();
    };
    let request = WakeRequest { on: Some("auto".to_owned()), protocol: PROTOCOLS[1], ..Default::default() };
    let attachment = tokio::join!(peer.client().wake_disk("disk-1", &request), end_fault).0.unwrap();
    assert_eq!(attachment.uri, guests[1].disk.uri);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_through_a_peer_succeed_while_the_upgrade_waits_for_a_slow_request() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, peer, _guests) = (fixture.get_host(0), fixture.get_host(1), create_guests(&fixture, 1).await);
    let client = peer.client();
    client.create_disk("other", DISK_SIZE).await.unwrap();
    let address = host.client().api_url().trim_start_matches("http://");
    // The body of this request never arrives.
    let (mut slow_stream, token) = (TcpStream::connect(address).await.unwrap(), fixture.cluster.token());
    let headers = format!(
        "PUT /v1/disks/slow HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {token}\r\ncontent-length: 9\r\n\r\n"
    );
    slow_stream.write_all(headers.as_bytes()).await.unwrap();
    let stream = TcpStream::connect(address).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    send_requests_until_close(stream).await;
    // The predecessor closes the peer's idle connections meanwhile.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let request = WakeRequest { on: Some(host.name().to_owned()), ..Default::default() };
    let (snapshot, attachment, status, hosts) = tokio::join!(
        client.create_snapshot("disk-0", "base"),
        client.wake_disk("other", &request),
        client.get_disk_status("disk-0"),
        client.list_hosts(),
    );
    snapshot.unwrap();
    attachment.unwrap();
    let (status, hosts) = (status.unwrap(), hosts.unwrap());
    assert!(status.export.is_some(), "{status:?}");
    assert!(hosts.iter().all(|host| host.state == HostState::Healthy), "{hosts:?}");
    assert!(host.switch_to(successor).await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_confirms_the_attachments_that_its_predecessor_still_serves() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let id = host.client().get_disk_status("disk-1").await.unwrap().export.unwrap().attachment;
    let _successor = start_stalled_upgrade(&fixture, &[]).await;
    host.client().probe_attachment(&id).await.unwrap();
    // The successor would resume the disk from it.
    std::fs::remove_file(host.get_socket_directory().join(format!("journals/{id}.journal"))).unwrap();
    host.kill();
    fixture.get_store_control().clear_faults().await.unwrap();
    wait_until("the refusal of the probe", async || host.client().probe_attachment(&id).await.is_err()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_with_another_address_serves_the_previous_one_until_the_transfer_ends() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let id = host.client().get_disk_status("disk-1").await.unwrap().export.unwrap().attachment;
    let mut command = crate::restart::HostCommand::read(&host.get_process());
    let index = command.arguments.iter().position(|argument| argument == "--listen").unwrap();
    command.arguments.splice(index..index + 2, ["--replace", "--listen=127.0.0.1:0"].map(String::from));
    stall_second_disk(&fixture).await;
    let _successor = command.start_with_wrapper(&["env"]).await;
    host.client().probe_attachment(&id).await.unwrap();
    fixture.get_store_control().clear_faults().await.unwrap();
    wait_until("the closing of the previous address", async || host.client().check_health().await.is_err()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_host_confirms_a_resumed_attachment_while_another_is_stalled() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let id = host.client().get_disk_status("disk-0").await.unwrap().export.unwrap().attachment;
    assert!(host.terminate().await.unwrap().success());
    stall_second_disk(&fixture).await;
    // Without a running host, this is a plain start.
    let process = host.spawn_successor(&[]).unwrap();
    wait_until("the resumption of one disk", async || process.read_log_tail().contains("epoch=2")).await;
    host.client().probe_attachment(&id).await.unwrap();
    // The log starts with that of the first process.
    let log = process.read_log_tail();
    assert!(log.rfind("host is ready") <= log.rfind("shutting down"), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn predecessor_confirms_its_attachments_after_the_death_of_its_successor() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, _guests) = (fixture.get_host(0), create_guests(&fixture, 2).await);
    let id = host.client().get_disk_status("disk-1").await.unwrap().export.unwrap().attachment;
    start_stalled_upgrade(&fixture, &[]).await.kill();
    host.client().probe_attachment(&id).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumption_that_a_failed_upgrade_has_skipped_is_retried() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    let mut attachments = Vec::new();
    // The limit on descriptors below allows fewer concurrent resumptions than this.
    for name in (0..4).map(|index| format!("disk-{index}")) {
        host.client().create_disk(&name, DISK_SIZE).await.unwrap();
        attachments.push(host.client().wake_disk(&name, &WakeRequest::default()).await.unwrap());
    }
    let command = crate::restart::HostCommand::read(&host.get_process());
    assert!(host.terminate().await.unwrap().success());
    control.add_fault(&Fault::new(FaultKind::Disconnect).with_key_containing("heads/disk-")).await.unwrap();
    let _process = command.start_with_wrapper(&["prlimit", "--nofile=256"]).await;
    let successor = host.spawn_successor(&[]).unwrap();
    // The second line follows `Transfer::Begin`.
    wait_until("the transfer", async || successor.read_log_tail().matches("is_draining=false").count() == 2).await;
    successor.kill();
    control.clear_faults().await.unwrap();
    for attachment in &attachments {
        crate::restart::wait_until_resumed(&fixture, attachment).await;
    }
}
