//! A request that has returned an error has no effect later, and holds no lock.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;
use wakedisk_api::{
    AcceptCheckpointRequest, Client, ClientOptions, DEADLINE_HEADER, ErrorKind, HostState, HostTime, Limits, Transport,
    TransportError, WakeRequest,
};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{SERVER_LEASE_DURATION, WakeMode};
use wakedisk_host::{AcceptedTokens, TokenTable, build_router};
use wakedisk_test_support::Fault;

use crate::fixture::{Cluster, Host};

const DISK_SIZE: u64 = 1 << 20;

type TransportResult = Result<reqwest::Response, TransportError>;

fn create_router(host: &Host) -> Router {
    build_router(host.daemon.clone(), AcceptedTokens::new(TokenTable::from_scopes(&[("token", "host")]).unwrap()))
}

/// Sends each request to the next of `routers`.
#[derive(Debug)]
struct LoadBalancer {
    routers: Vec<Router>,
    request_count: AtomicUsize,
    /// If set, a `POST` gets this result, and is kept in `held_request`.
    create_failure: Option<fn() -> TransportResult>,
    held_request: Mutex<Option<(Router, Request<Body>)>>,
}

impl LoadBalancer {
    fn connect(hosts: &[Host], create_failure: Option<fn() -> TransportResult>) -> (Arc<Self>, Client) {
        let routers = hosts.iter().map(create_router).collect();
        let balancer = Arc::new(Self { routers, request_count: 0.into(), create_failure, held_request: None.into() });
        let options = ClientOptions { transport: Some(balancer.clone()), ..ClientOptions::default() };
        (balancer, Client::with_options("http://balancer", "token", &options).unwrap())
    }

    async fn deliver_request(&self) -> StatusCode {
        let (router, request) = self.held_request.lock().take().unwrap();
        router.oneshot(request).await.unwrap().status()
    }
}

#[async_trait]
impl Transport for LoadBalancer {
    async fn send_request(&self, request: reqwest::Request) -> TransportResult {
        let router = self.routers[self.request_count.fetch_add(1, Relaxed) % self.routers.len()].clone();
        let request = Request::<reqwest::Body>::try_from(request).unwrap().map(Body::new);
        if let Some(create_failure) = self.create_failure.filter(|_| request.method() == Method::POST) {
            *self.held_request.lock() = Some((router, request));
            return create_failure();
        }
        let (parts, body) = router.oneshot(request).await.unwrap().into_parts();
        Ok(Response::from_parts(parts, to_bytes(body, usize::MAX).await.unwrap()).into())
    }
}

#[tokio::test(start_paused = true)]
async fn request_has_expired_when_the_client_reports_a_lost_connection_or_a_proxy_error() {
    let failures: [fn() -> TransportResult; 2] = [
        || Err(TransportError::Connection("connection reset".to_owned())),
        || Ok(Response::builder().status(502).body("Bad Gateway").unwrap().into()),
    ];
    for create_failure in failures {
        let hosts = Cluster::default().start_hosts::<1>().await;
        hosts[0].client.create_disk("disk", DISK_SIZE).await.unwrap();
        let (balancer, client) = LoadBalancer::connect(&hosts, Some(create_failure));
        client.purge_disk("disk", None).await.unwrap_err();
        assert_eq!(balancer.deliver_request().await, StatusCode::GATEWAY_TIMEOUT);
        hosts[0].client.get_disk_status("disk").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn request_with_the_deadline_of_another_process_has_no_effect() {
    let hosts = Cluster::default().start_hosts::<2>().await;
    let (balancer, client) = LoadBalancer::connect(&hosts, Some(|| Err(TransportError::Timeout)));
    client.purge_disk("disk", None).await.unwrap_err();
    hosts[0].client.create_disk("disk", DISK_SIZE).await.unwrap();
    assert_eq!(balancer.deliver_request().await, StatusCode::SERVICE_UNAVAILABLE);
    hosts[0].client.get_disk_status("disk").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn request_succeeds_through_a_round_robin_load_balancer() {
    let hosts = Cluster::default().start_hosts::<3>().await;
    let creation = LoadBalancer::connect(&hosts, None).1.create_disk("disk", DISK_SIZE).await.unwrap();
    assert!(!creation.already_existed);
}

#[tokio::test(start_paused = true)]
async fn request_whose_body_arrives_after_the_deadline_has_no_effect() {
    let [host] = Cluster::default().start_hosts().await;
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    for (request, text) in
        [(Request::put("/v1/disks/disk/limits"), r#"{"iops": 1}"#), (Request::post("/v1/host/drain"), "{}")]
    {
        let now = host.daemon.read_clock();
        let deadline = HostTime { time: now.time + Duration::from_secs(1), ..now };
        let body = Body::from_stream(futures::stream::once(async move {
            sleep(Duration::from_secs(2)).await;
            Ok::<_, Infallible>(Bytes::from(text))
        }));
        let request = request.header("authorization", "Bearer token").header(DEADLINE_HEADER, deadline.to_string());
        let response = create_router(&host).oneshot(request.body(body).unwrap()).await.unwrap();
        assert_eq!(response.status(), StatusCode::GATEWAY_TIMEOUT, "body={text}");
    }
    assert_eq!(host.client.get_host().await.unwrap().state, HostState::Healthy);
    assert_eq!(host.client.get_disk_status("disk").await.unwrap().export.unwrap().limits, Limits::default());
}

#[tokio::test(start_paused = true)]
async fn wake_that_timed_out_behind_a_stalled_takeover_releases_its_locks() {
    let [holder, host] = Cluster::default().start_hosts().await;
    holder.client.create_disk("disk", DISK_SIZE).await.unwrap();
    holder.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    holder.process.crash();
    host.connection.set_interceptor(|request| {
        (request.key.starts_with("logs/") && !request.key.ends_with("descriptor")).then_some(Fault::LoseRequest)
    });
    let result = host.client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Timeout);
    // A shutdown, an upgrade and a drain start with this call.
    let visit_exports = host.daemon.exports.run_on_exports(|_, _| async { Ok(()) });
    timeout(Duration::from_secs(10), visit_exports).await.expect("the wake still holds the disk's lock");
}

#[tokio::test(start_paused = true)]
async fn forwarded_request_follows_a_disk_that_has_moved() {
    let [forwarder, first, second] = Cluster::default().start_hosts().await;
    first.client.create_disk("disk", DISK_SIZE).await.unwrap();
    first.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    // The forwarded request waits for the disk's lock on `first`, under which the disk moves.
    let (name, client) = ("disk".parse().unwrap(), second.client.clone());
    let move_disk = first.daemon.exports.run_exclusively(&name, async move |exports, name| {
        sleep(Duration::from_secs(10)).await;
        exports.engine.sleep_disk(&name).await?;
        Ok(client.wake_disk("disk", &WakeRequest::default()).await?)
    });
    let (moved, resized) = futures::join!(move_disk, forwarder.client.resize_disk("disk", 2 * DISK_SIZE));
    assert_eq!(resized.unwrap().host, Some(moved.unwrap().host));
}

#[tokio::test(start_paused = true)]
async fn discard_waits_out_a_lease_that_exceeds_the_api_timeout() {
    let cluster = Cluster::default();
    let holder = cluster.start_host(|config, _| config.lease_duration = SERVER_LEASE_DURATION).await;
    let peer = cluster.start_host(|_, _| {}).await;
    let engine = &holder.daemon.engine;
    engine.create_disk(&"disk".parse().unwrap(), DISK_SIZE).await.unwrap();
    let disk = engine.wake_disk(&"disk".parse().unwrap(), WakeMode::Normal).await.unwrap();
    disk.write(0, vec![1; 4096].into()).await.unwrap();
    disk.flush().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    holder.process.crash();
    let slot_keys = cluster.store.list_keys("logs/").into_iter().filter(|key| !key.ends_with("descriptor"));
    slot_keys.for_each(|key| cluster.store.set_object(&key, Some("damaged".into())));
    sleep(Duration::from_secs(5)).await;
    let (request, start_time) = (AcceptCheckpointRequest { discard_flushes: true }, tokio::time::Instant::now());
    let report = peer.client.accept_checkpoint("disk", request).await.unwrap();
    assert!(report.loss.is_some_and(|loss| loss.is_discarded));
    assert!(start_time.elapsed() > Duration::from_secs(60), "the discard has not waited for the lease");
}
