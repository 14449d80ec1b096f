//! Requests between hosts, and the check that both serve the same store.
//!
//! A copy of a bucket names the hosts of the original, and shares every id stored before the copy was made. But each
//! process creates its own logs, under random ids. Of two processes on a store and its copy, the one on the copy
//! therefore has logs that the original lacks, and the check fails whichever of them sends the request.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_format::{AttachmentId, DiskName, LogDescriptor, LogId};
use wakedisk_store::Class;

use crate::bucket::{ContentVersion, DescriptorStore};
use crate::error::{EngineError, Result};
use crate::log::OwnLogs;

/// How long a takeover or a forced wake waits for another host to answer at all. One that does gets time for the request.
pub const TAKEOVER_PROBE_TIMEOUT: Duration = Duration::from_millis(300);

/// The transport to the other hosts. The receiver runs a request only if [`crate::Engine::verify_binding`] succeeds. By
/// default, every request fails.
#[async_trait]
pub trait Peers: Send + Sync + 'static {
    /// Asks `peer` to end `attachment_id` by putting the disk to sleep. The request may arrive at any later time, so it
    /// must not affect another attachment. With `expected_version`, `peer` may release the disk provisionally instead.
    ///
    /// Fails with [`EngineError::ContentChanged`] or [`EngineError::PeerRefused`].
    async fn request_release(
        &self,
        _peer: &Peer,
        _name: &DiskName,
        _attachment_id: AttachmentId,
        _expected_version: Option<ContentVersion>,
    ) -> Result<SleepOutcome> {
        Ok(SleepOutcome::Failed)
    }

    /// Returns true if `peer`, or its successor on its behalf, answers within a short timeout. That needs no store.
    async fn probe_host(&self, _peer: &Peer) -> bool {
        false
    }

    /// Runs [`crate::DiskManager::probe_attachment`] on `peer`, which must answer at all within `answer_timeout`.
    async fn probe_attachment(
        &self,
        _peer: &Peer,
        _attachment_id: AttachmentId,
        _answer_timeout: Duration,
    ) -> AttachmentState {
        AttachmentState::Absent
    }

    /// Returns true if `peer` reports that it holds the disk, and has completed writes that `generation` lacks.
    async fn has_writes_after(&self, _peer: &Peer, _name: &DiskName, _generation: u64) -> bool {
        false
    }

    /// Returns the result of [`crate::Engine::repack_share`] on `peer`, or `None` if that fails or is not available.
    async fn request_repack(&self, _peer: &Peer, _request: Bytes) -> Option<Bytes> {
        None
    }

    /// The same for [`crate::Engine::get_disk_updates`].
    async fn request_disk_updates(&self, _peer: &Peer, _request: Bytes) -> Option<Bytes> {
        None
    }
}

/// The result of [`Peers::request_release`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SleepOutcome {
    /// The holder has released the attachment, with every completed write and the expected version.
    Confirmed,
    /// The caller must read the head again.
    HeadChanged,
    /// The holder is moving its disks to its next process, and did not run the request.
    HandingOver,
    /// The holder has not answered within [`TAKEOVER_PROBE_TIMEOUT`], or its connection has failed.
    Unreachable,
    Failed,
}

/// The result of [`Peers::probe_attachment`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AttachmentState {
    /// The host does not have the attachment, or refuses this host's requests.
    Absent,
    /// The host has not answered, or has not reached its store.
    Unconfirmed,
    /// The host does not reach its store, but has ended the guest's writes and has all of them in its log.
    Evictable,
    /// The host has the attachment open, and can write to its store.
    Open {
        /// Whether uploads of the disk's packs are progressing. A host of release 0.5.0 never reports that.
        is_uploading: bool,
    },
}

/// The destination of a request to another host.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Peer {
    pub api_url: String,
    pub binding: PeerBinding,
}

/// The logs of the two hosts of a request, both from the sender's store. Written as `SENDER:RECEIVER`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PeerBinding {
    pub sender_log_id: LogId,
    pub receiver_log_id: LogId,
}

impl fmt::Display for PeerBinding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.sender_log_id, self.receiver_log_id)
    }
}

impl FromStr for PeerBinding {
    type Err = BindingError;

    fn from_str(text: &str) -> Result<Self, BindingError> {
        let parse = |(sender, receiver): (&str, &str)| {
            Some(Self { sender_log_id: sender.parse().ok()?, receiver_log_id: receiver.parse().ok()? })
        };
        text.split_once(':').and_then(parse).ok_or(BindingError::MissingLogIds)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BindingError {
    #[error("the request does not name the logs of both hosts")]
    MissingLogIds,
    #[error("log {0} does not belong to the receiving process")]
    WrongReceiver(LogId),
    #[error("the sender serves another store, such as a copy of the bucket: in the receiver's store, {0}")]
    UnknownSender(EngineError),
}

impl Peer {
    /// Addresses the host that registered `receiver_log_id` at `api_url`. Returns `None` if `logs` is empty.
    pub(crate) fn bind(logs: &OwnLogs, api_url: &str, receiver_log_id: LogId) -> Option<Self> {
        let binding = PeerBinding { sender_log_id: logs.get_newest()?.id, receiver_log_id };
        Some(Self { api_url: api_url.to_owned(), binding })
    }
}

impl PeerBinding {
    /// Checks that `logs` has the receiver's log, and `descriptors` the sender's, which it returns.
    pub(crate) async fn verify(
        self,
        logs: &OwnLogs,
        descriptors: &DescriptorStore,
    ) -> Result<LogDescriptor, BindingError> {
        if !logs.contains(self.receiver_log_id) {
            return Err(BindingError::WrongReceiver(self.receiver_log_id));
        }
        let descriptor = descriptors.read_descriptor(Class::Recovery, self.sender_log_id).await;
        descriptor.map(|stored| stored.descriptor).map_err(BindingError::UnknownSender)
    }
}
