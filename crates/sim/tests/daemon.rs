//! The daemon with mock sockets.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use tower::ServiceExt;
use wakedisk_api::{ApiError, ErrorKind, Protocol, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{AttachmentId, Disk, EngineConfig, WakeMode};
use wakedisk_host::{
    AcceptedTokens, Daemon, DaemonConfig, DaemonDependencies, DetachedSocket, GuestSocket, SocketOptions, Sockets,
    build_router, parse_token_file, resume_export,
};
use wakedisk_sim::{MemoryStore, Process};

#[derive(Default)]
struct MockSocket {
    page_cache_flush_count: AtomicUsize,
}

#[async_trait]
impl GuestSocket for MockSocket {
    fn uri(&self) -> &str {
        "mock"
    }

    fn path(&self) -> &Path {
        Path::new("mock")
    }

    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn close(self: Arc<Self>) {}

    async fn suspend(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn detach(&self) -> DetachedSocket {
        DetachedSocket::Nbd(Default::default())
    }

    async fn flush_page_cache(self: Arc<Self>) -> anyhow::Result<()> {
        self.page_cache_flush_count.fetch_add(1, Relaxed);
        Ok(())
    }

    async fn announce_size(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn save_record(self: Arc<Self>, _: String) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Serves every disk with one socket. Has a resume record of `disk`, which must stay for the next process.
struct MockSockets(Arc<MockSocket>);

#[async_trait]
impl Sockets for MockSockets {
    async fn check_usable(&self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn resolve_options(&self, protocol: Protocol, _: Option<String>) -> anyhow::Result<SocketOptions> {
        Ok(SocketOptions { protocol, user_id: None })
    }

    async fn bind_socket(
        &self,
        _: Arc<Disk>,
        _: Arc<dyn BlockDevice>,
        _: SocketOptions,
        _: Option<DetachedSocket>,
    ) -> anyhow::Result<Arc<dyn GuestSocket>> {
        Ok(self.0.clone())
    }

    async fn list_records(&self) -> anyhow::Result<Vec<AttachmentId>> {
        Ok(Vec::new())
    }

    async fn read_record(&self, _: AttachmentId) -> anyhow::Result<String> {
        Ok(r#"{"disk": "disk", "protocol": "nbd", "limits": {}}"#.to_owned())
    }

    async fn claim_record(&self, _: AttachmentId) -> anyhow::Result<()> {
        anyhow::bail!("the record was claimed")
    }

    async fn release_record(&self, _: AttachmentId) -> anyhow::Result<()> {
        Ok(())
    }
}

async fn start_daemon(socket: Arc<MockSocket>) -> Arc<Daemon> {
    let config = DaemonConfig {
        engine: EngineConfig { api_url: "http://host".to_owned(), ..EngineConfig::default() },
        store_name: "memory".to_owned(),
        api_timeout: Duration::from_secs(60),
        tls_ca: None,
        is_cleartext_allowed: true,
        max_awake_disks: 1,
        default_limits: Default::default(),
    };
    let dependencies = DaemonDependencies {
        backend: MemoryStore::new().connect(0),
        cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
        environment: Arc::new(Process::new(0)),
        sockets: Arc::new(MockSockets(socket)),
        transport: None,
        log_store_connector: None,
    };
    Daemon::start(config, "token", dependencies).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn keeps_a_disk_suspended_once_a_drain_or_shutdown_has_begun() {
    for is_shutdown in [false, true] {
        let (daemon, name) = (start_daemon(Arc::default()).await, "disk".parse().unwrap());
        daemon.engine.create_disk(&name, 1 << 20).await.unwrap();
        let attachment_id = daemon.engine.wake_disk(&name, WakeMode::Normal).await.unwrap().attachment_id();
        daemon.engine.suspend_disk(&name).await.unwrap();

        if is_shutdown {
            daemon.exports.begin_shutdown()
        } else {
            daemon.exports.set_draining(true)
        }
        let error: ApiError = resume_export(&daemon.exports, attachment_id).await.unwrap_err().downcast().unwrap();
        assert_eq!(error.kind, ErrorKind::HostUnavailable, "is_shutdown={is_shutdown} error={error}");
        assert!(daemon.engine.get_disk_info(&name).await.unwrap().suspended_by.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn export_flushes_the_page_cache_only_within_the_scope_of_its_token() {
    let socket = Arc::new(MockSocket::default());
    let (daemon, name) = (start_daemon(socket.clone()).await, "disk".parse().unwrap());
    daemon.engine.create_disk(&name, 1 << 20).await.unwrap();
    assert!(daemon.exports.wake_disk(&name, &WakeRequest::default()).await.is_ok());
    let tokens = parse_token_file("token host\nowner prefix=disk\ntenant prefix=other").unwrap();
    let router = build_router(daemon, AcceptedTokens::from_table(tokens));
    for (token, expected) in [("tenant", (StatusCode::FORBIDDEN, 0)), ("owner", (StatusCode::OK, 1))] {
        let request = Request::post("/v1/exports").header("authorization", format!("Bearer {token}"));
        let request = request.header("content-type", "application/json").body(Body::from(r#"{"name": "disk"}"#));
        let response = router.clone().oneshot(request.unwrap()).await.unwrap();
        assert_eq!((response.status(), socket.page_cache_flush_count.load(Relaxed)), expected, "token={token}");
    }
}
