//! The service and the client, over loopback sockets.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use wakedisk_log_protocol::{
    Batch, BatchRange, LogServerClient, LogServerError, LogServerResult, MAX_BATCH_SIZE, Request, Response,
};
use wakedisk_log_server::client::{ClientCredentials, create_connector};
use wakedisk_log_server::{
    DEFAULT_SEGMENT_SIZE, FileStorage, GroupCommit, Journal, JournalOptions, MemoryStorage, Service,
    ServiceCredentials, Storage, StorageOperation,
};

use crate::fixture::{Writer, create_data, create_index, create_stream_id};

const POOL_SIZE: u64 = 128 << 20;

#[derive(Clone)]
struct Credentials {
    token: &'static str,
    tls: Option<(Arc<ServerConfig>, Arc<RootCertStore>)>,
}

const CLEARTEXT: Credentials = Credentials { token: "secret", tls: None };

impl Credentials {
    fn generate_tls(name: &str) -> Self {
        let generated = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
        let key = PrivatePkcs8KeyDer::from(generated.signing_key.serialize_der());
        let builder = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = builder.with_single_cert(vec![generated.cert.der().clone()], key.into()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(generated.cert.der().clone()).unwrap();
        Self { tls: Some((config.into(), roots.into())), ..CLEARTEXT }
    }

    fn connect(&self, address: SocketAddr) -> Arc<dyn LogServerClient> {
        let url = format!("{}://{address}", if self.tls.is_some() { "tls" } else { "tcp" });
        create_connector(tokio::spawn, self.clone())(&url).unwrap()
    }
}

impl ServiceCredentials for Credentials {
    fn is_host_token(&self, token: &str) -> bool {
        token == self.token
    }

    fn get_tls_config(&self) -> Option<Arc<ServerConfig>> {
        self.tls.clone().map(|tls| tls.0)
    }
}

impl ClientCredentials for Credentials {
    fn get_token(&self) -> String {
        self.token.to_owned()
    }

    fn get_authorities(&self) -> Option<Arc<RootCertStore>> {
        self.tls.clone().map(|tls| tls.1)
    }

    fn allows_cleartext_tokens(&self) -> bool {
        false
    }
}

struct Server {
    address: SocketAddr,
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<LogServerResult<()>>,
}

impl Server {
    async fn start(storage: impl Storage, credentials: &Credentials) -> Self {
        Self::start_at(TcpListener::bind("127.0.0.1:0").await.unwrap(), storage, credentials)
    }

    fn start_at(listener: TcpListener, storage: impl Storage, credentials: &Credentials) -> Self {
        let (zone, generate_random) = ("a".into(), Box::new(rand::random));
        let options =
            JournalOptions { zone, segment_size: DEFAULT_SEGMENT_SIZE, max_log_bytes: POOL_SIZE, generate_random };
        let service = Service::new(Journal::open(storage, options).unwrap(), credentials.clone());
        let (address, (stop_sender, stop_signal)) = (listener.local_addr().unwrap(), oneshot::channel());
        Self { address, stop_sender, task: tokio::spawn(async move { service.serve(listener, stop_signal).await }) }
    }
}

async fn open_stream(client: &Arc<dyn LogServerClient>, log_id: u128) -> Writer {
    let stream = create_stream_id(log_id);
    Writer { stream, incarnation: client.open_stream(stream).await.unwrap().incarnation }
}

#[tokio::test]
async fn pipelined_batches_of_every_size_are_read_back_from_a_file() {
    for credentials in [CLEARTEXT, Credentials::generate_tls("127.0.0.1")] {
        let directory = tempfile::tempdir().unwrap();
        let storage = FileStorage::open(directory.path(), Some(POOL_SIZE)).unwrap();
        let server = Server::start(storage, &credentials).await;
        let client = credentials.connect(server.address);
        let writer = open_stream(&client, 1).await;
        let sizes =
            Vec::from_iter([20 << 20, 600_000, 500_000].into_iter().chain((0..10_000).map(|index| index % 300)));
        let appends = (0..).zip(&sizes).map(|(number, size)| client.run_request(writer.create_append(number, *size)));
        for append in Vec::from_iter(appends) {
            assert_eq!(append.await, Ok(Response::Done));
        }
        let batches = client.fence_stream(writer.stream, 0).await.unwrap().batches;
        let ranges =
            batches.iter().map(|batch| BatchRange { batch_number: batch.number, offset: 0, length: batch.data_size });
        let contents = client.read_ranges(writer.stream, &Vec::from_iter(ranges)).await.unwrap();
        assert_eq!(contents.len(), sizes.len());
        for (number, ((batch, content), size)) in (0..).zip(batches.into_iter().zip(contents).zip(sizes)) {
            assert!((batch.index, content) == (create_index(number), Some(create_data(number, size))), "{number}");
        }
        assert_eq!(client.run_request(writer.create_check()).await, Err(LogServerError::Fenced));
    }
}

#[tokio::test]
async fn client_reconnects_to_a_restarted_server_and_finds_it_discontinuous() {
    let storage = MemoryStorage::new(POOL_SIZE);
    let server = Server::start(storage.clone(), &CLEARTEXT).await;
    let client = CLEARTEXT.connect(server.address);
    let writer = open_stream(&client, 1).await;
    drop(server.stop_sender);
    server.task.await.unwrap().unwrap();
    assert!(matches!(client.run_request(writer.create_check()).await, Err(LogServerError::Unavailable(_))));
    let _server = Server::start_at(TcpListener::bind(server.address).await.unwrap(), storage, &CLEARTEXT);
    assert_eq!(client.run_request(writer.create_check()).await, Err(LogServerError::Discontinuous));
}

#[tokio::test]
async fn mismatched_credentials_fail_with_their_cause() {
    let (tls, other_name) = (Credentials::generate_tls("127.0.0.1"), Credentials::generate_tls("other"));
    for (server_credentials, client_credentials, expected) in [
        (&CLEARTEXT, &Credentials { token: "wrong", tls: None }, "the token is unknown"),
        (&tls, &CLEARTEXT, "tcp:// needs a server without --tls-cert"),
        (&CLEARTEXT, &tls, "tls:// needs a server with --tls-cert"),
        (&tls, &other_name, "no authority in --tls-ca has signed the server's --tls-cert): invalid peer certificate"),
        (&other_name, &other_name, "not valid for name"),
    ] {
        let server = Server::start(MemoryStorage::new(POOL_SIZE), server_credentials).await;
        let message = client_credentials.connect(server.address).get_status().await.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn invalid_urls_are_refused_without_a_connection() {
    let connector = create_connector(tokio::spawn, CLEARTEXT);
    for url in ["localhost:1", "http://localhost:1", "tcp://localhost", "tcp://a:b@localhost:1", "tcp://localhost:1/a"]
    {
        assert!(connector(url).is_err_and(|error| error.contains("tls://HOST:PORT")), "{url}");
    }
    assert!(connector("tls://localhost:1").is_err_and(|error| error.contains("--tls-ca")));
    assert!(connector("tcp://192.0.2.1:1").is_err_and(|error| error.contains("--allow-cleartext-tokens")));
    assert!(connector("tcp://[::1]:1/").is_ok());
}

#[tokio::test]
async fn oversized_frame_ends_only_its_own_connection() {
    let server = Server::start(MemoryStorage::new(POOL_SIZE), &CLEARTEXT).await;
    let client = CLEARTEXT.connect(server.address);
    let Writer { stream, incarnation } = open_stream(&client, 1).await;
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(socket.read(&mut [0; 1]).await.unwrap_or(0), 0);
    let batch = Batch::new(1, "index".into(), [vec![0; MAX_BATCH_SIZE].into()]);
    let result = client.run_request(Request::Append { stream, incarnation, batch }).await;
    assert!(matches!(result, Err(LogServerError::InvalidRequest(_))));
    assert_eq!(client.run_request(Request::Check { stream, incarnation }).await, Ok(Response::Done));
}

#[tokio::test]
async fn failed_sync_stops_the_service() {
    let storage = MemoryStorage::new(POOL_SIZE);
    let server = Server::start(storage.clone(), &CLEARTEXT).await;
    let client = CLEARTEXT.connect(server.address);
    let writer = open_stream(&client, 1).await;
    storage.inject_failures(|operation| operation == StorageOperation::Sync);
    client.run_request(writer.create_append(1, 100)).await.unwrap_err();
    assert!(server.task.await.unwrap().unwrap_err().to_string().contains("a sync has failed"));
}

#[tokio::test(start_paused = true)]
async fn silent_server_fails_every_request_and_holds_bounded_memory() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = CLEARTEXT.connect(listener.local_addr().unwrap());
    let append = Writer { stream: create_stream_id(1), incarnation: 1 }.create_append(1, 1 << 20);
    let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
    let send_append = |_: &usize| {
        let sender = sender.clone();
        client.send_request(append.clone(), Box::new(move |result| drop(sender.send(result)))).is_ok()
    };
    let sent_count = (0..1000).take_while(send_append).count();
    assert!((90..100).contains(&sent_count), "{sent_count}");
    for _ in 0..sent_count {
        assert!(matches!(results.recv().await, Some(Err(LogServerError::Unavailable(_)))));
    }
}

#[tokio::test]
async fn backlog_of_a_silent_server_does_not_refer_to_the_buffers_of_guests() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = CLEARTEXT.connect(listener.local_addr().unwrap());
    let send_record = |number| {
        let record = create_data(number, 100 << 10);
        let batch = Batch::new(number, create_index(number), [record.clone()]);
        let request = Request::Append { stream: create_stream_id(1), incarnation: 1, batch };
        client.send_request(request, Box::new(drop)).unwrap();
        record
    };
    assert_eq!((0..100).map(send_record).filter(|record| !record.is_unique()).count(), 4);
}

/// Reports that the I/O has started, and releases it when the other end is dropped.
type Hold = (oneshot::Sender<()>, mpsc::Receiver<()>);

/// Blocks the first read, large write or write of the catalog after `hold` is set.
struct HoldingStorage {
    inner: MemoryStorage,
    hold: Arc<Mutex<Option<Hold>>>,
}

impl HoldingStorage {
    fn wait_for_release(&self) {
        let Some((has_started, release)) = self.hold.lock().take() else { return };
        has_started.send(()).unwrap();
        release.recv().unwrap_err();
    }
}

impl Storage for HoldingStorage {
    fn get_size(&self) -> u64 {
        self.inner.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.wait_for_release();
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > 100_000 || offset == 0 {
            self.wait_for_release();
        }
        self.inner.write_at(offset, bytes)
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.inner.sync_writes()
    }
}

#[tokio::test]
async fn blocked_read_or_large_batch_delays_no_small_append_and_no_fence() {
    let hold = Arc::default();
    let storage = HoldingStorage { inner: MemoryStorage::new(POOL_SIZE), hold: Arc::clone(&hold) };
    let server = Server::start(storage, &CLEARTEXT).await;
    let client = CLEARTEXT.connect(server.address);
    for log_id in [1, 2] {
        let writer = open_stream(&client, log_id).await;
        client.run_request(writer.create_append(1, 100)).await.unwrap();
        let ((has_started, start), (release, release_receiver)) = (oneshot::channel(), mpsc::channel());
        *hold.lock() = Some((has_started, release_receiver));
        let read =
            Request::Read { stream: writer.stream, ranges: vec![BatchRange { batch_number: 1, offset: 0, length: 9 }] };
        let blocked = client.run_request(if log_id == 1 { read } else { writer.create_append(2, 1 << 20) });
        start.await.unwrap();
        client.run_request(writer.create_append(3, 100)).await.unwrap();
        assert_eq!(client.fence_stream(writer.stream, 0).await.unwrap().batches.len(), 2);
        drop(release);
        assert_eq!(blocked.await.err(), (log_id == 2).then_some(LogServerError::Fenced));
    }
}

#[tokio::test]
async fn blocked_open_delays_no_append() {
    let hold = Arc::default();
    let storage = HoldingStorage { inner: MemoryStorage::new(POOL_SIZE), hold: Arc::clone(&hold) };
    let server = Server::start(storage, &CLEARTEXT).await;
    let client = CLEARTEXT.connect(server.address);
    let writer = open_stream(&client, 1).await;
    let ((has_started, start), (release, release_receiver)) = (oneshot::channel(), mpsc::channel());
    *hold.lock() = Some((has_started, release_receiver));
    let open = client.run_request(Request::Open { stream: create_stream_id(2) });
    start.await.unwrap();
    client.run_request(writer.create_append(1, 100)).await.unwrap();
    drop(release);
    open.await.unwrap();
}

#[test]
fn data_directory_is_locked_and_its_pool_only_grows() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new/data");
    let get_error = |size| FileStorage::open(&path, size).err().unwrap().to_string();
    let storage = FileStorage::open(&path, Some(64 << 20)).unwrap();
    assert!(get_error(None).contains("another log server"));
    drop(storage);
    assert_eq!(FileStorage::open(&path, Some(73 << 20)).unwrap().get_size(), 72 << 20);
    assert_eq!(FileStorage::open(&path, None).unwrap().get_size(), 72 << 20);
    assert!(get_error(Some(64 << 20)).contains("cannot shrink"));
    assert!(get_error(Some(1)).contains("from 64 MiB"));
}

#[tokio::test]
async fn append_to_a_deleted_or_truncated_pool_is_not_acknowledged() {
    for damage_file in [std::fs::remove_file, |path| std::fs::write(path, "")] {
        let directory = tempfile::tempdir().unwrap();
        let server = Server::start(FileStorage::open(directory.path(), Some(64 << 20)).unwrap(), &CLEARTEXT).await;
        let client = CLEARTEXT.connect(server.address);
        let writer = open_stream(&client, 1).await;
        damage_file(directory.path().join("segments")).unwrap();
        client.run_request(writer.create_append(1, 100)).await.unwrap_err();
        assert!(server.task.await.unwrap().unwrap_err().to_string().contains("deleted, replaced or truncated"));
    }
}

#[tokio::test]
async fn connections_follow_the_newest_one_to_another_server() {
    let start_server = || Server::start(MemoryStorage::new(POOL_SIZE), &CLEARTEXT);
    let (first, second) = (start_server().await, start_server().await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = CLEARTEXT.connect(listener.local_addr().unwrap());
    let targets = std::iter::once(first.address).chain(std::iter::repeat(second.address));
    tokio::spawn(async move {
        for target in targets {
            let (mut input, mut output) =
                (listener.accept().await.unwrap().0, TcpStream::connect(target).await.unwrap());
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut input, &mut output).await });
        }
    });
    // Truncations would reach the second server, and appends the first.
    let writer = open_stream(&CLEARTEXT.connect(first.address), 1).await;
    client.run_request(writer.create_check()).await.unwrap();
    assert_eq!(client.get_status().await.unwrap().stream_count, 0);
    let wait_for_change = async {
        while client.run_request(writer.create_check()).await != Err(LogServerError::UnknownStream) {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(30), wait_for_change).await.unwrap();
}

#[tokio::test]
async fn streams_in_a_copy_of_the_file_have_other_incarnations() {
    let directory = tempfile::tempdir().unwrap();
    let (path, copy_path) = (directory.path().join("segments"), directory.path().join("copy"));
    let open_storage = || FileStorage::open(directory.path(), Some(64 << 20)).unwrap();
    let run_request = |request| {
        let (zone, generate_random) = ("a".into(), Box::new(rand::random));
        let options =
            JournalOptions { zone, segment_size: DEFAULT_SEGMENT_SIZE, max_log_bytes: POOL_SIZE, generate_random };
        GroupCommit::new(&Journal::open(open_storage(), options).unwrap()).start_request(0, request).unwrap().unwrap()
    };
    let stream = create_stream_id(1);
    let Response::Opened(opened) = run_request(Request::Open { stream }) else { panic!() };
    let get_incarnation = || match run_request(Request::Fence { stream, first_batch_number: 0 }) {
        Response::Fenced(fenced) => fenced.incarnation,
        response => panic!("response={response:?}"),
    };
    assert_eq!(get_incarnation(), opened.incarnation);
    std::fs::copy(&path, &copy_path).unwrap();
    let has_birth_time = std::fs::metadata(&path).unwrap().created().is_ok();
    std::fs::rename(&copy_path, &path).unwrap();
    let expected = opened.incarnation.wrapping_add(has_birth_time.into());
    assert_eq!([get_incarnation(), get_incarnation()], [expected; 2]);
}
