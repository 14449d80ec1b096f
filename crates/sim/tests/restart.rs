//! A drain or shutdown that begins before the daemon has resumed its disks.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use wakedisk_api::{ApiError, ErrorKind, Protocol};
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{AttachmentId, Disk, EngineConfig, WakeMode};
use wakedisk_host::{
    Daemon, DaemonConfig, DaemonDependencies, DetachedSocket, GuestSocket, SocketOptions, Sockets, resume_export,
};
use wakedisk_sim::{MemoryStore, Process};

/// Has a resume record of `disk`, which must stay for the next process.
struct RecordOnlySockets;

#[async_trait]
impl Sockets for RecordOnlySockets {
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
        anyhow::bail!("the disk was resumed")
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

#[tokio::test(start_paused = true)]
async fn keeps_a_disk_suspended_once_a_drain_or_shutdown_has_begun() {
    for is_shutdown in [false, true] {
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
            sockets: Arc::new(RecordOnlySockets),
            transport: None,
            log_store_connector: None,
        };
        let (daemon, name) = (Daemon::start(config, "token", dependencies).await.unwrap(), "disk".parse().unwrap());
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
