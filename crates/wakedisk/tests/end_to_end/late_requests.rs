//! A request whose caller has given up must not undo what the caller did afterwards, whether it was delayed in the
//! network or on a host that had lost the store.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use wakedisk_api::{ApiError, Client, DiskState, ErrorKind, HostState, Limits, WakeRequest};
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use crate::fixture::*;

const CALLER_TIMEOUT: Duration = Duration::from_secs(2);

fn assert_outcome_unknown<T: std::fmt::Debug>(result: Result<T, ApiError>) {
    let error = result.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::Timeout | ErrorKind::HostUnreachable), "{error}");
}

/// Two hosts and a sleeping disk `disk` with the snapshot `base`. Host 1 is cut off from the store.
struct StoreOutage {
    fixture: Fixture,
    healthy: Client,
    stalled: Client,
}

impl StoreOutage {
    /// With `is_host_timeout`, calls to host 1 end at its own `--api-timeout`, and otherwise at the caller's timeout.
    async fn start(is_host_timeout: bool) -> Self {
        Self::start_with_fault(is_host_timeout, Fault::new(FaultKind::InternalError)).await
    }

    async fn start_with_fault(is_host_timeout: bool, fault: Fault) -> Self {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let host_args: &[&str] = if is_host_timeout { &["--api-timeout", "2s"] } else { &[] };
        let host = fixture.cluster.add_host(host_args).await.unwrap();
        let healthy = fixture.get_host(0).client().clone();
        healthy.create_disk("disk", DISK_SIZE).await.unwrap();
        healthy.create_snapshot("disk", "base").await.unwrap();
        fixture.get_store_control().add_fault(&fault.with_client(host.access_key_id())).await.unwrap();
        let stalled = host.client().with_timeout(if is_host_timeout { TIMEOUT } else { CALLER_TIMEOUT });
        Self { fixture, healthy, stalled }
    }

    /// Returns once host 1 has finished its earlier operations on `disk`.
    async fn end(&self) {
        self.fixture.get_store_control().clear_faults().await.unwrap();
        // This request waits for the disk's lock, and is then refused.
        let client = self.stalled.with_timeout(TIMEOUT);
        let is_refused = |error: ApiError| !matches!(error.kind, ErrorKind::Timeout | ErrorKind::HostUnreachable);
        wait_until("an answer", async || client.resize_disk("disk", 512).await.is_err_and(is_refused)).await;
    }

    /// Flushes data to `disk` on host 0, sleeps it, ends the outage and verifies the data.
    async fn assert_later_writes_survive(&self) {
        let guest = self.fixture.connect_guest("disk", 0, false).await;
        write_and_flush(&guest, 0, 8).await;
        self.healthy.sleep_disk("disk").await.unwrap();
        self.end().await;
        self.fixture.take_over(&[guest], 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_delete_does_not_affect_a_later_disk_of_the_same_name() {
    for is_host_timeout in [true, false] {
        let outage = StoreOutage::start(is_host_timeout).await;
        assert_outcome_unknown(outage.stalled.delete_disk("disk").await);
        outage.healthy.delete_disk("disk").await.unwrap();
        outage.healthy.create_disk("disk", DISK_SIZE).await.unwrap();
        outage.assert_later_writes_survive().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_restore_does_not_affect_later_writes() {
    let outage = StoreOutage::start(true).await;
    assert_outcome_unknown(outage.stalled.restore_snapshot("disk", "base").await);
    outage.healthy.restore_snapshot("disk", "base").await.unwrap();
    outage.assert_later_writes_survive().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_whose_swap_stalls_does_not_affect_later_writes() {
    let fault = Fault::new(FaultKind::InternalError).with_request_kind(RequestKind::Put);
    let outage = StoreOutage::start_with_fault(true, fault).await;
    assert_outcome_unknown(outage.stalled.restore_snapshot("disk", "base").await);
    outage.assert_later_writes_survive().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_snapshot_deletion_does_not_affect_a_later_snapshot_of_the_same_name() {
    let outage = StoreOutage::start(true).await;
    assert_outcome_unknown(outage.stalled.delete_snapshot("disk", "base").await);
    outage.healthy.delete_snapshot("disk", "base").await.unwrap();
    outage.healthy.create_snapshot("disk", "base").await.unwrap();
    outage.end().await;
    assert_eq!(outage.healthy.list_snapshots("disk").await.unwrap().snapshots.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_forced_wake_does_not_affect_a_later_guest() {
    let outage = StoreOutage::start(true).await;
    assert_outcome_unknown(outage.stalled.wake_disk("disk", &WakeRequest { force: true, ..Default::default() }).await);
    let guest = outage.fixture.connect_guest("disk", 0, true).await;
    outage.end().await;
    write_and_flush(&guest, 0, 8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn caller_that_disconnects_ends_its_stalled_request() {
    let outage = StoreOutage::start(false).await;
    let client = outage.stalled.with_timeout(TIMEOUT);
    tokio::time::timeout(CALLER_TIMEOUT, client.restore_snapshot("disk", "base")).await.unwrap_err();
    outage.assert_later_writes_survive().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_drain_does_not_affect_a_guest_once_it_is_undone() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    // Without a lease, a repeated wake waits for the store, and the drain waits behind it.
    let host = fixture.cluster.add_host(&["--no-lease"]).await.unwrap();
    let (guest, control) = (fixture.create_guest("disk", 1).await, fixture.get_store_control());
    control.add_fault(&Fault::new(FaultKind::InternalError)).await.unwrap();
    let client = host.client().with_timeout(CALLER_TIMEOUT);
    assert_outcome_unknown(client.wake_disk("disk", &WakeRequest::default()).await);
    assert_outcome_unknown(client.drain_host().await);
    host.client().cancel_drain().await.unwrap();
    control.clear_faults().await.unwrap();
    assert_eq!(fixture.wake_disk("disk", 1, false).await.uri, guest.disk.uri);
    write_and_flush(&guest, 0, 8).await;
}

/// The holder loses `disk-0`, and re-attaches `disk-1`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_that_stalled_on_the_holder_do_not_affect_later_changes_to_snapshots() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let healthy = fixture.cluster.add_host(&["--failure-timeout=2s"]).await.unwrap().client().clone();
    let holder = fixture.cluster.add_host(&["--checkpoint-interval=1s"]).await.unwrap();
    let (guests, control) = (fixture.create_guests(2, 1).await, fixture.get_store_control());
    healthy.create_snapshot("disk-0", "daily").await.unwrap();
    control.add_fault(&Fault::new(FaultKind::InternalError).with_client(holder.access_key_id())).await.unwrap();
    // The deletion will wait behind the checkpoint that follows this flush.
    write_blocks(&guests[0], 0, 8).await;
    tokio::time::timeout(CALLER_TIMEOUT, guests[0].session.flush()).await.unwrap_err();
    let stalled = holder.client().with_timeout(CALLER_TIMEOUT);
    let results = tokio::join!(stalled.delete_snapshot("disk-0", "daily"), stalled.create_snapshot("disk-1", "daily"));
    assert_outcome_unknown(results.0);
    assert_outcome_unknown(results.1);

    let is_recovered = async || healthy.list_all_disks().await.unwrap().iter().all(|disk| disk.host.is_none());
    holder.pause().unwrap();
    wait_until("the recovery", is_recovered).await;
    holder.resume().unwrap();
    healthy.delete_snapshot("disk-0", "daily").await.unwrap();
    healthy.sleep_or_discard_unflushed("disk-0").await.unwrap();
    healthy.create_snapshot("disk-0", "daily").await.unwrap();
    assert_eq!(healthy.create_snapshot("disk-1", "daily").await.unwrap_err().kind, ErrorKind::UnflushedWrites);
    control.clear_faults().await.unwrap();
    assert!(guests[0].session.flush().await.is_err());
    write_and_flush(&guests[1], 8, 8).await;
    let mut snapshot_counts = Vec::new();
    for guest in &guests {
        holder.client().sleep_disk(&guest.disk.name).await.unwrap();
        snapshot_counts.push(healthy.list_snapshots(&guest.disk.name).await.unwrap().snapshots.len());
    }
    assert_eq!(snapshot_counts, [1, 0]);
}

/// A TCP proxy that can keep back one request other than a GET, as a partition does, and deliver it later.
#[derive(Default)]
struct Proxy {
    target_address: Mutex<String>,
    is_armed: AtomicBool,
    held_request: Mutex<Option<Vec<u8>>>,
}

impl Proxy {
    async fn connect_to_target(&self) -> std::io::Result<TcpStream> {
        let address = self.target_address.lock().clone();
        TcpStream::connect(address).await
    }

    async fn relay_connection(self: Arc<Self>, client: TcpStream) -> std::io::Result<()> {
        let (mut client_reader, mut client_writer) = client.into_split();
        let (mut target_reader, mut target_writer) = self.connect_to_target().await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut target_reader, &mut client_writer).await });
        loop {
            let mut bytes = Vec::with_capacity(64 << 10);
            if client_reader.read_buf(&mut bytes).await? == 0 {
                return Ok(());
            }
            if !bytes.starts_with(b"GET ") && self.is_armed.swap(false, SeqCst) {
                client_reader.read_to_end(&mut bytes).await?;
                *self.held_request.lock() = Some(bytes);
                return Ok(());
            }
            target_writer.write_all(&bytes).await?;
        }
    }
}

/// Two hosts and a disk `disk`. Host 0 reaches host 1 through a proxy.
struct Partition {
    fixture: Fixture,
    proxy: Arc<Proxy>,
    /// Calls host 0.
    forwarder: Client,
    /// Calls host 1 through the proxy.
    proxied: Client,
    target: Arc<Host>,
}

impl Partition {
    async fn start() -> Self {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Proxy::default()));
        let proxy_url = format!("http://{}", listener.local_addr().unwrap());
        let target = fixture.cluster.add_host(&["--advertise-url", &proxy_url]).await.unwrap();
        *proxy.target_address.lock() = target.client().api_url().trim_start_matches("http://").to_owned();
        let relay = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay.clone().relay_connection(client));
            }
        });
        let forwarder = fixture.get_host(0).client().clone();
        forwarder.create_disk("disk", DISK_SIZE).await.unwrap();
        Self { proxied: forwarder.with_api_url(&proxy_url).unwrap(), fixture, proxy, forwarder, target }
    }

    /// Lets `call` time out while the proxy holds its request, and then repeats it successfully.
    async fn delay_and_repeat<T: std::fmt::Debug>(
        &self,
        client: &Client,
        call: impl AsyncFn(&Client) -> Result<T, ApiError>,
    ) {
        self.proxy.is_armed.store(true, SeqCst);
        // On a loaded machine, the call can time out before it reaches the proxy.
        while self.proxy.is_armed.load(SeqCst) {
            assert_outcome_unknown(call(&client.with_timeout(CALLER_TIMEOUT)).await);
        }
        call(client).await.unwrap();
    }

    /// Delivers the held request to host 1, and waits for the response.
    async fn deliver_request(&self) {
        wait_until("the end of the connection", async || self.proxy.held_request.lock().is_some()).await;
        let request = self.proxy.held_request.lock().take().unwrap();
        let mut stream = self.proxy.connect_to_target().await.unwrap();
        stream.write_all(&request).await.unwrap();
        await_with_timeout("the response", stream.read_u8()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_forwarded_sleep_does_not_affect_a_later_guest() {
    let partition = Partition::start().await;
    partition.fixture.wake_disk("disk", 1, false).await;
    partition.delay_and_repeat(&partition.forwarder, async |client| client.sleep_disk("disk").await).await;
    let guest = partition.fixture.connect_guest("disk", 1, false).await;
    partition.deliver_request().await;
    write_and_flush(&guest, 0, 8).await;
}

/// This request arrives before its deadline, since a forced wake stops waiting long before that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_sleep_request_of_a_forced_wake_does_not_affect_a_later_attachment() {
    let partition = Partition::start().await;
    let (fixture, proxy) = (&partition.fixture, &partition.proxy);
    proxy.is_armed.store(true, SeqCst);
    // On a loaded machine, the forced wake can give up on the holder before it has sent the request.
    while proxy.is_armed.load(SeqCst) {
        fixture.wake_disk("disk", 1, false).await;
        fixture.wake_disk("disk", 0, true).await;
        partition.forwarder.sleep_disk("disk").await.unwrap();
    }
    let guest = fixture.connect_guest("disk", 1, false).await;
    partition.deliver_request().await;
    write_and_flush(&guest, 0, 8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_forwarded_wake_does_not_affect_a_later_guest() {
    let partition = Partition::start().await;
    let request = WakeRequest { force: true, on: Some(partition.target.name().to_owned()), ..Default::default() };
    partition.delay_and_repeat(&partition.forwarder, async |client| client.wake_disk("disk", &request).await).await;
    partition.forwarder.sleep_disk("disk").await.unwrap();
    let guest = partition.fixture.connect_guest("disk", 0, false).await;
    partition.deliver_request().await;
    write_and_flush(&guest, 0, 8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_forwarded_snapshot_deletion_does_not_affect_a_later_snapshot_of_the_same_name() {
    let partition = Partition::start().await;
    let client = &partition.forwarder;
    partition.fixture.wake_disk("disk", 1, false).await;
    client.create_snapshot("disk", "daily").await.unwrap();
    partition.delay_and_repeat(client, async |client| client.delete_snapshot("disk", "daily").await).await;
    client.create_snapshot("disk", "daily").await.unwrap();
    partition.deliver_request().await;
    assert_eq!(client.list_snapshots("disk").await.unwrap().snapshots.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_forwarded_resize_does_not_affect_a_later_disk_of_the_same_name() {
    let partition = Partition::start().await;
    let client = &partition.forwarder;
    partition.fixture.wake_disk("disk", 1, false).await;
    partition.delay_and_repeat(client, async |client| client.resize_disk("disk", 2 * DISK_SIZE).await).await;
    client.sleep_disk("disk").await.unwrap();
    client.delete_disk("disk").await.unwrap();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    partition.deliver_request().await;
    assert_eq!(client.get_disk_status("disk").await.unwrap().disk.size, DISK_SIZE);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_forwarded_limits_do_not_affect_later_limits() {
    let partition = Partition::start().await;
    let client = &partition.forwarder;
    partition.fixture.wake_disk("disk", 1, false).await;
    let limits = Limits { iops: NonZeroU64::new(1), bandwidth: None };
    partition.delay_and_repeat(client, async |client| client.set_limits("disk", limits).await).await;
    client.set_limits("disk", Limits::default()).await.unwrap();
    partition.deliver_request().await;
    assert_eq!(client.get_disk_status("disk").await.unwrap().export.unwrap().limits, Limits::default());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_delete_does_not_affect_a_later_disk_of_the_same_name() {
    let partition = Partition::start().await;
    partition.delay_and_repeat(&partition.proxied, async |client| client.delete_disk("disk").await).await;
    let created = partition.forwarder.create_disk("disk", DISK_SIZE).await.unwrap();
    partition.deliver_request().await;
    assert_eq!(partition.forwarder.list_all_disks().await.unwrap(), [created.disk]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_drain_does_not_affect_a_host_that_accepts_wakes_again() {
    let partition = Partition::start().await;
    let client = &partition.proxied;
    partition.delay_and_repeat(client, async |client| client.drain_host().await).await;
    client.cancel_drain().await.unwrap();
    partition.fixture.wake_disk("disk", 1, false).await;
    partition.deliver_request().await;
    assert_ne!(client.get_host().await.unwrap().state, HostState::Draining);
    assert_eq!(client.get_disk_status("disk").await.unwrap().disk.state, DiskState::Awake);
}
