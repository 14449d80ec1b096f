//! The transport against scripted servers.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::StreamExt;
use object_store::client::HttpRequestBody;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;

use super::*;
use crate::{Priority, ProgressTracker};

const CHUNK_SIZE: usize = 256 << 10;
const EMPTY_RESPONSE: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";

type ServerStream = BufReader<TcpStream>;

/// Returns the server's address and its connection count.
fn start_server<F: Future<Output = ()> + Send + 'static>(
    serve: impl Fn(ServerStream) -> F + Send + 'static,
) -> (SocketAddr, Arc<AtomicUsize>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (listener, connection_count) = (socket.listen(16).unwrap(), Arc::<AtomicUsize>::default());
    let result = (listener.local_addr().unwrap(), connection_count.clone());
    tokio::spawn(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            connection_count.fetch_add(1, SeqCst);
            tokio::spawn(serve(BufReader::new(stream)));
        }
    });
    result
}

/// Returns `None` once the client has closed the connection.
async fn read_head(stream: &mut ServerStream) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).await.ok().filter(|length| *length > 0)?;
    }
    Some(head)
}

/// Sends requests for 127.0.0.1 directly, and all others to `proxy_url`, whatever the environment says.
fn create_client(proxy_url: &str) -> HttpClient {
    let options = ClientOptions::new().with_allow_http(true).with_proxy_url(proxy_url).with_proxy_excludes("127.0.0.1");
    TransportConnector.connect(&options).unwrap()
}

fn create_direct_client() -> HttpClient {
    create_client("http://unused.invalid")
}

async fn send_request(client: &HttpClient, url: &str, body_size: usize) -> Result<(u16, Bytes), HttpError> {
    let request = http::Request::put(url).body(HttpRequestBody::from(vec![0; body_size])).unwrap();
    let response = client.execute(request).await?;
    Ok((response.status().as_u16(), response.into_body().bytes().await?))
}

#[tokio::test]
async fn reuses_a_connection_and_follows_no_redirect() {
    let (address, connection_count) = start_server(async |mut stream| {
        let responses: [&[u8]; 4] = [
            EMPTY_RESPONSE,
            b"HTTP/1.1 307 Moved\r\nlocation: /other\r\ncontent-length: 1\r\n\r\na",
            b"HTTP/1.1 503 Slow\r\ntransfer-encoding: chunked\r\n\r\n1\r\nb\r\n0\r\n\r\n",
            b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 1\r\n\r\nc",
        ];
        for response in responses {
            assert!(read_head(&mut stream).await.unwrap().starts_with("PUT /key?query HTTP/1.1"));
            stream.write_all(response).await.unwrap();
        }
    });
    let client = create_direct_client();
    for (status, body, expected_count) in [(200, "", 1), (307, "a", 1), (503, "b", 1), (200, "c", 1), (200, "", 2)] {
        let response = send_request(&client, &format!("http://{address}/key?query"), 0).await.unwrap();
        assert_eq!((response, connection_count.load(SeqCst)), ((status, body.into()), expected_count));
    }
}

#[tokio::test]
async fn truncated_response_is_an_error() {
    for response in [&b""[..], b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\na", b"not HTTP\r\n\r\n"] {
        let (address, _) = start_server(move |mut stream| async move {
            read_head(&mut stream).await;
            stream.write_all(response).await.unwrap();
        });
        send_request(&create_direct_client(), &format!("http://{address}/"), 0).await.unwrap_err();
    }
}

#[tokio::test]
async fn early_response_or_cancellation_closes_the_connection() {
    for response in [EMPTY_RESPONSE, b""] {
        let (events, mut received_events) = mpsc::unbounded_channel();
        let may_read = Arc::new(tokio::sync::Notify::new());
        let server_may_read = may_read.clone();
        let (address, _) = start_server(move |mut stream| {
            let (events, may_read) = (events.clone(), server_may_read.clone());
            async move {
                read_head(&mut stream).await;
                stream.write_all(response).await.unwrap();
                events.send(0).unwrap();
                may_read.notified().await;
                events.send(stream.read_to_end(&mut Vec::new()).await.unwrap_or_default()).unwrap();
            }
        });
        let (client, url) = (create_direct_client(), format!("http://{address}/"));
        tokio::select! {
            result = send_request(&client, &url, 64 * CHUNK_SIZE) => assert_eq!(result.unwrap().0, 200),
            _ = received_events.recv(), if response.is_empty() => {}
        }
        while received_events.try_recv().is_ok() {}
        may_read.notify_one();
        assert!(received_events.recv().await.unwrap() < 4 * CHUNK_SIZE);
    }
}

/// The server takes or sends the next chunk only after the client has reported progress for the previous ones.
#[tokio::test]
async fn reports_progress_of_uploads_and_downloads_while_they_last() {
    const CHUNK_COUNT: usize = 16;
    let progress = ProgressTracker::start();
    let server_progress = progress.clone();
    let (address, _) = start_server(move |mut stream| {
        let progress = server_progress.clone();
        async move {
            read_head(&mut stream).await;
            let mut chunk = vec![0; 2 * CHUNK_SIZE];
            for index in 0..2 * CHUNK_COUNT {
                let progress_time = progress.get_progress_time();
                if index == CHUNK_COUNT {
                    let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", CHUNK_COUNT * chunk.len());
                    stream.write_all(head.as_bytes()).await.unwrap();
                }
                if index < CHUNK_COUNT {
                    stream.read_exact(&mut chunk).await.unwrap();
                } else {
                    stream.write_all(&chunk).await.unwrap();
                }
                while index != CHUNK_COUNT - 1 && progress.get_progress_time() == progress_time {
                    tokio::task::yield_now().await;
                }
            }
        }
    });
    let (client, url, size) = (create_direct_client(), format!("http://{address}/"), CHUNK_COUNT * 2 * CHUNK_SIZE);
    let request = tokio::time::timeout(Duration::from_secs(60), progress.scope(send_request(&client, &url, size)));
    assert_eq!(request.await.unwrap().unwrap().1.len(), size);
}

/// Together the uploads exceed the initial window, and their receivers acknowledge nothing until all have started.
#[tokio::test]
async fn gated_uploads_arrive_intact_and_leave_the_gate() {
    const UPLOAD_COUNT: usize = 16;
    let get_queued_bytes = || uplink::get_status().queued_bytes[Priority::Background as usize];
    let body = Bytes::from_iter((0..=250).cycle().take(8 * CHUNK_SIZE));
    let (expected_body, barrier) = (body.clone(), Arc::new(tokio::sync::Barrier::new(UPLOAD_COUNT)));
    let (address, _) = start_server(move |mut stream| {
        let (expected_body, barrier) = (expected_body.clone(), barrier.clone());
        async move {
            read_head(&mut stream).await;
            assert!(get_queued_bytes() > 0);
            barrier.wait().await;
            let mut received_body = vec![0; expected_body.len()];
            stream.read_exact(&mut received_body).await.unwrap();
            assert!(received_body == expected_body);
            stream.write_all(EMPTY_RESPONSE).await.unwrap();
        }
    });
    let client = create_direct_client();
    let upload = |_| {
        let parts = object_store::PutPayload::from_iter(body.chunks(100_000).map(|part| body.slice_ref(part)));
        let request = http::Request::put(format!("http://{address}/")).body(parts.into()).unwrap();
        Priority::Background.scope(client.execute(request))
    };
    futures::future::try_join_all((0..UPLOAD_COUNT).map(upload)).await.unwrap();
    assert_eq!(get_queued_bytes(), 0);
}

#[tokio::test]
async fn sends_unencrypted_requests_through_a_proxy_and_names_it_in_errors() {
    let (address, _) = start_server(async |mut stream| {
        let head = read_head(&mut stream).await.unwrap();
        assert!(head.contains("proxy-authorization: Basic dXNlcjpzZWNyZXQ=\r\n"), "{head}");
        let is_forwarded =
            head.starts_with("PUT http://store.invalid/key ") && head.contains("host: store.invalid\r\n");
        let denial = b"HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n";
        stream.write_all(if is_forwarded { EMPTY_RESPONSE } else { denial }).await.unwrap();
    });
    let client = create_client(&format!("http://user:secret@{address}"));
    assert_eq!(send_request(&client, "http://store.invalid/key", 0).await.unwrap().0, 200);
    assert_eq!(
        send_request(&client, "https://store.invalid/key", 0).await.unwrap_err().to_string(),
        format!("HTTP error: proxy {address}: it answers CONNECT store.invalid:443 with HTTP 403 Forbidden")
    );
}

#[tokio::test]
async fn refuses_an_unencrypted_url_by_default() {
    let (address, connection_count) = start_server(async |_| {});
    let client = TransportConnector.connect(&ClientOptions::new()).unwrap();
    let error = send_request(&client, &format!("http://{address}/"), 0).await.unwrap_err();
    assert_eq!((error.kind(), connection_count.load(SeqCst)), (HttpErrorKind::InvalidRequest, 0));
}

#[tokio::test]
async fn large_response_does_not_grow_the_read_buffer_that_an_idle_connection_keeps() {
    const BODY_SIZE: usize = 16 << 20;
    let (address, _) = start_server(async |mut stream| {
        read_head(&mut stream).await.unwrap();
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {BODY_SIZE}\r\n\r\n");
        stream.write_all(&[head.into_bytes(), vec![0; BODY_SIZE]].concat()).await.unwrap();
    });
    let request = http::Request::get(format!("http://{address}/key")).body(HttpRequestBody::empty()).unwrap();
    let frames = create_direct_client().execute(request).await.unwrap().into_body().bytes_stream();
    let frame_sizes: Vec<usize> = frames.map(|frame| frame.unwrap().len()).collect().await;
    let max_size = frame_sizes.iter().max().unwrap();
    assert!(frame_sizes.iter().sum::<usize>() == BODY_SIZE && *max_size <= 128 << 10, "max_size={max_size}");
}

#[tokio::test]
async fn pool_closes_the_connections_of_a_burst_before_the_others() {
    let (address, _) = start_server(async |mut stream| drop(read_head(&mut stream).await));
    let dialer =
        Dialer::new(&ClientOptions::new().with_proxy_url("http://unused.invalid").with_proxy_excludes("127.0.0.1"));
    let (dialer, origin, pool) = (dialer.unwrap(), format!("http://{address}/").parse().unwrap(), Pool::default());
    let mut connections = Vec::new();
    for _ in 0..MAX_LONG_IDLE_COUNT + 10 {
        connections.push(dialer.connect(&origin).await.unwrap());
    }
    pool.0.lock().extend(connections.into_iter().map(|connection| (connection, Instant::now() - EXCESS_IDLE_TIMEOUT)));
    assert!(pool.take_connection().is_some());
    assert_eq!(pool.0.lock().len(), MAX_LONG_IDLE_COUNT - 1);
}
