//! What the daemon needs of its machine to serve guests, injected so that the simulator runs the production daemon.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use wakedisk_api::Protocol;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{AttachmentId, Disk};

/// The sockets of one process, and the resume records that outlive it. Both are named by attachment id.
#[async_trait]
pub trait Sockets: Send + Sync {
    /// Checks that [`Self::bind_socket`] would succeed.
    async fn check_usable(&self) -> anyhow::Result<()>;

    /// Serves `device`, which is `disk` behind its rate limits, and reserves the space for a resume record.
    async fn bind_socket(
        &self,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        protocol: Protocol,
    ) -> anyhow::Result<Arc<dyn GuestSocket>>;

    async fn list_records(&self) -> anyhow::Result<Vec<AttachmentId>>;

    async fn read_record(&self, attachment_id: AttachmentId) -> anyhow::Result<String>;

    /// Removes a record, and keeps its space reserved for the next socket of `attachment_id`.
    async fn claim_record(&self, attachment_id: AttachmentId) -> anyhow::Result<()>;

    /// Releases the space of a claimed record whose disk was not resumed.
    async fn release_record(&self, attachment_id: AttachmentId) -> anyhow::Result<()>;
}

/// The socket of one attachment, with its guest's connections.
#[async_trait]
pub trait GuestSocket: Send + Sync {
    fn uri(&self) -> &str;

    fn path(&self) -> &Path;

    /// Creates the socket's file again if it has been deleted. Existing connections are not affected.
    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()>;

    /// Prevents new connections. Existing connections are not affected.
    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()>;

    /// Removes the socket and completes the requests in flight. Idempotent and cancel-safe.
    async fn close(&self);

    async fn save_record(self: Arc<Self>, text: String) -> anyhow::Result<()>;
}
