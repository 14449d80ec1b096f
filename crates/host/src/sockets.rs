//! What the daemon needs of its machine to serve guests, injected so that the simulator runs the production daemon.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use wakedisk_api::{IoTotals, Limits, Protocol};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{AttachmentId, Disk};
use wakedisk_export::{DescriptorReservation, DetachedServer};
use wakedisk_journal::Storage;

/// How a disk is served. It does not change during an attachment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketOptions {
    pub protocol: Protocol,
    /// The user who may connect besides the daemon's own, or who owns the file.
    #[serde(default)]
    pub user_id: Option<u32>,
    /// Whether each write completes only once it is durable.
    #[serde(default)]
    pub is_write_through: bool,
    /// Whether the file holds a memory snapshot.
    #[serde(default)]
    pub is_mappable: bool,
}

impl SocketOptions {
    pub fn describe_mode(&self) -> &'static str {
        match self {
            Self { is_mappable: true, .. } => "a mappable file",
            Self { is_write_through: true, .. } => "write-through",
            _ => "a write cache",
        }
    }
}

/// What is known about an export's latest client. `None` means unknown, as from release 0.5.0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClientState {
    pub is_disconnected: Option<bool>,
    pub has_flushed: Option<bool>,
    /// Whether it has been reported for writing without a flush.
    pub is_missing_flushes: bool,
}

/// What changes during an attachment, and continues in the next process after both a restart and a hand-over. It crosses
/// releases, so a new field needs `#[serde(default)]`.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ExportState {
    pub limits: Limits,
    /// A journal has them only after a suspension, so the totals of an attachment that is resumed after a crash are partial.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub io_totals: Option<IoTotals>,
    #[serde(default)]
    pub client: ClientState,
}

/// The metadata of a write journal: what the next process needs to serve the disk again. It crosses releases, so a new
/// field needs `#[serde(default)]`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExportDescription {
    pub disk: String,
    #[serde(flatten)]
    pub options: SocketOptions,
    #[serde(flatten)]
    pub state: ExportState,
    /// The store that holds the disk.
    pub store: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
}

impl ExportDescription {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("descriptions always serialize")
    }
}

/// Keeps programs from opening a file until it is dropped.
pub type OpenBarrier = Box<dyn Send + Sync>;

/// A socket that has stopped serving, with its guest still connected.
#[derive(Serialize, Deserialize)]
pub enum DetachedSocket {
    Nbd(DetachedServer<wakedisk_nbd::Session>),
    Vhost(DetachedServer<wakedisk_vhost::Session>),
    /// `None` if the file was closed before.
    File(Option<wakedisk_fuse::Session>),
}

/// The sockets of one process, and the write journals that outlive it. Both are named by attachment id.
#[async_trait]
pub trait Sockets: Send + Sync {
    /// Checks that [`Self::bind_socket`] would succeed.
    async fn check_usable(&self) -> anyhow::Result<()>;

    /// Checks that this machine can serve `protocol`.
    async fn check_protocol(&self, _protocol: Protocol) -> anyhow::Result<()> {
        Ok(())
    }

    /// Reserves the descriptors of a wake's export and of its guest, until the export has reserved them itself.
    fn reserve_descriptors(&self, _protocol: Protocol) -> std::io::Result<DescriptorReservation> {
        Ok(DescriptorReservation::default())
    }

    /// `user` is a user id, or a name in this machine's user database.
    async fn resolve_user(&self, user: String) -> anyhow::Result<u32> {
        Ok(user.parse()?)
    }

    /// Serves `device`, which is `disk` behind its rate limits. Continues `predecessor` if it is given.
    async fn bind_socket(
        &self,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        options: SocketOptions,
        predecessor: Option<DetachedSocket>,
    ) -> anyhow::Result<Arc<dyn GuestSocket>>;

    /// Returns how many disks can be resumed or handed over at once within the limit on file descriptors.
    fn get_max_concurrent_opens(&self) -> usize {
        tokio::sync::Semaphore::MAX_PERMITS
    }

    async fn list_journals(&self) -> anyhow::Result<Vec<AttachmentId>>;

    /// Replaces the journal of `attachment_id` by an empty one, which can grow to `capacity` bytes.
    async fn create_journal(&self, attachment_id: AttachmentId, capacity: usize) -> anyhow::Result<Box<dyn Storage>>;

    /// Returns `None` if there is no such journal. Fails while any process, including this one, has it open.
    async fn open_journal(
        &self,
        attachment_id: AttachmentId,
        capacity: usize,
    ) -> anyhow::Result<Option<Box<dyn Storage>>>;

    /// Makes sure that the next process finds the journal of a disk that is suspended at `generation`.
    async fn preserve_journal(
        &self,
        _attachment_id: AttachmentId,
        _description: ExportDescription,
        _generation: u64,
    ) -> anyhow::Result<()> {
        Ok(())
    }

    /// Removes what [`Self::preserve_journal`] has left, since the disk is served again.
    async fn remove_saved_header(&self, _attachment_id: AttachmentId) -> anyhow::Result<()> {
        Ok(())
    }

    /// Succeeds too if there is no such journal.
    async fn remove_journal(&self, attachment_id: AttachmentId) -> anyhow::Result<()>;

    /// Removes the files of an attachment that nothing serves. Keeps what its resumption needs if it has a journal.
    async fn release_attachment(&self, _attachment_id: AttachmentId) -> anyhow::Result<()> {
        Ok(())
    }
}

/// The socket or file of one attachment, with its guest's connections.
#[async_trait]
pub trait GuestSocket: Send + Sync {
    fn uri(&self) -> &str;

    fn path(&self) -> &Path;

    /// Creates the socket's file again if it has been deleted. Existing connections are not affected.
    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()>;

    /// Prevents new connections. Existing connections are not affected.
    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()>;

    /// Returns `None` if a program has the file open. A socket's client does not count.
    async fn refuse_opens(&self) -> Option<OpenBarrier> {
        Some(Box::new(()))
    }

    /// Removes the socket and completes the requests in flight. Idempotent and cancel-safe.
    async fn close(self: Arc<Self>);

    /// Like [`Self::close`], but keeps what the guest needs to reach the next process.
    async fn suspend(self: Arc<Self>) {
        self.close().await;
    }

    /// Completes the requests in flight, and leaves the files and the guest's connection to another process.
    async fn detach(&self) -> DetachedSocket;

    /// Tells the guest the disk's size, if the protocol can.
    fn announce_size(&self) {}
}
