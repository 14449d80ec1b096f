//! One awake disk and the socket or file that serves it. [`exports::Exports`] has all of a host.

mod access;
mod activity;
mod changed_blocks;
pub mod crash_attribution;
mod descriptor_shortage;
mod expiring_device;
pub mod exports;
mod file_export;
mod file_leases;
mod guest_memory;
pub mod handover;
mod journal_directory;
pub mod journal_restoration;
pub mod limiter;
mod metered_device;
pub mod mount_service;
mod rate_quotas;
pub mod restart;
pub mod resumption;
mod shared_memory;
pub mod socket_directory;
pub mod unix_sockets;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_api::{Attachment, ErrorKind, ExportStatus, IoTotals, Limits, Protocol};
use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig};

use crate::error::{HostError, HostResult};
use crate::export::limiter::merge_limits;
use crate::export::metered_device::MeteredDevice;
use crate::sockets::{DetachedSocket, ExportDescription, GuestSocket, OpenBarrier, SocketOptions, Sockets};

/// How long the client of a lost disk stays connected, so that its requests get errors instead of a disconnection.
const LOST_EXPORT_LINGER: Duration = Duration::from_secs(60);
/// A crash of the daemon loses the totals of at most this long.
const TOTALS_SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns what the process that follows a crash knows of the requests of `device`.
fn get_partial_totals(device: &MeteredDevice) -> Option<IoTotals> {
    Some(IoTotals { is_partial: true, ..device.get_totals() })
}

/// An export never returns to `Serving`: a disk that stays awake gets a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Serving,
    /// The disk has failed or belongs to another host. A connected guest gets errors.
    Lost,
    /// No further request is accepted, and the disk is about to be released.
    Closing,
    /// Like `Closing`, but the guest continues after a restart.
    Suspending,
    /// No further request is accepted, and the guest is about to continue with another process.
    Detached,
}

pub struct Export {
    pub device: Arc<MeteredDevice>,
    pub options: SocketOptions,
    /// The metadata of the disk's journal.
    description: Mutex<ExportDescription>,
    socket: Arc<dyn GuestSocket>,
    phase: Mutex<Phase>,
    /// Locked during an announcement, so that a resize can wait for its own.
    announced_size: Mutex<u64>,
    /// As of the latest check.
    is_journal_deleted: AtomicBool,
}

impl Export {
    pub async fn bind(
        sockets: &dyn Sockets,
        mut device: MeteredDevice,
        description: ExportDescription,
        predecessor: Option<DetachedSocket>,
    ) -> anyhow::Result<Self> {
        let options = description.options;
        (device.is_write_through, device.is_mappable) = (options.is_write_through, options.is_mappable);
        if options.is_mappable {
            device.disk.keep_blocks_out_of_log();
            device.disk.extend_history();
            device.disk.remove_read_deadline();
        }
        let (announced_size, device) = (device.size().into(), Arc::new(device));
        let socket = sockets.bind_socket(device.disk.clone(), device.clone(), options, predecessor).await?;
        Ok(Self {
            device,
            options,
            description: description.into(),
            socket,
            phase: Mutex::new(Phase::Serving),
            announced_size,
            is_journal_deleted: false.into(),
        })
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.device.disk
    }

    /// Returns whether the guest could continue after a crash at this moment.
    pub fn is_protected(&self) -> bool {
        self.disk().has_complete_journal() && !self.is_journal_deleted.load(Ordering::Relaxed)
    }

    pub fn get_phase(&self) -> Phase {
        *self.phase.lock()
    }

    fn begin_draining(&self, phase: Phase) {
        *self.phase.lock() = phase;
        self.device.limiter.bypass_permanently();
    }

    /// Fails with `busy` while a program has the file open, since that program may cache writes. Otherwise none can open
    /// it until the result is dropped.
    pub async fn refuse_opens(&self) -> HostResult<Option<OpenBarrier>> {
        match self.socket.refuse_opens().await {
            // No later write can reach such a disk.
            None if self.get_phase() != Phase::Serving || self.disk().is_fenced() => Ok(None),
            None => {
                let (name, path) = (self.disk().name(), self.socket.path().display());
                let message = format!(
                    "disk {name} is busy, because {path} is open: stop its VMM and detach its loop devices, or add \
                     --discard-unflushed to end their access"
                );
                Err(HostError::new(ErrorKind::Busy, message))
            }
            barrier => Ok(barrier),
        }
    }

    /// Removes the socket and completes the requests in flight. Afterwards the guest cannot change the disk.
    pub async fn close(&self) {
        self.device.limiter.end_attachment();
        self.begin_draining(Phase::Closing);
        self.socket.clone().close().await;
    }

    /// Like [`Self::close`], but the guest can continue once the next process has resumed the disk.
    pub async fn suspend(&self) {
        self.begin_draining(Phase::Suspending);
        self.socket.clone().suspend().await;
        self.update_description(|description| description.state = self.device.get_state());
    }

    /// Keeps the previous description if the result does not fit in the journal.
    fn update_description(&self, update: impl FnOnce(&mut ExportDescription)) {
        let mut description = self.description.lock();
        let mut updated = description.clone();
        update(&mut updated);
        let metadata = updated.encode();
        if metadata.len() <= wakedisk_journal::MAX_METADATA_SIZE && metadata != description.encode() {
            *description = updated;
            self.disk().set_journal_metadata(metadata);
        }
    }

    /// Keeps the client's state and recent totals in the journal, for the process that follows a crash.
    pub async fn save_description(&self) -> Infallible {
        loop {
            _ = tokio::time::timeout(TOTALS_SAVE_INTERVAL, self.device.client_changed.notified()).await;
            self.update_description(|description| {
                description.state.client = self.device.get_client_state();
                if self.get_phase() == Phase::Serving {
                    description.state.io_totals = get_partial_totals(&self.device);
                }
            });
        }
    }

    /// Completes the requests in flight. The guest waits until another process serves the result.
    pub async fn detach(&self) -> DetachedSocket {
        // Other requests would wait for a running flush on top of the move, so the drain starts between two flushes.
        let flush_guard = self.device.hold_flushes().await;
        self.begin_draining(Phase::Detached);
        let socket = futures::join!(self.socket.detach(), async { drop(flush_guard) }).0;
        self.update_description(|description| description.state = self.device.get_state());
        socket
    }

    /// Tells the guest the disk's size, unless it knows that.
    pub fn announce_size(&self) {
        let mut announced_size = self.announced_size.lock();
        let size = self.device.size();
        if std::mem::replace(&mut *announced_size, size) != size {
            self.socket.announce_size();
        }
    }

    /// Tells the guest each new size, whichever host has resized the disk.
    pub async fn announce_resizes(&self) -> Infallible {
        loop {
            self.disk().wait_until_resized().await;
            self.announce_size();
        }
    }

    /// Changes the phase from `Serving` to `Lost`. Returns false in any other phase.
    pub fn mark_lost(&self) -> bool {
        let mut phase = self.phase.lock();
        if *phase == Phase::Serving {
            *phase = Phase::Lost;
        }
        *phase == Phase::Lost
    }

    /// Refuses new connections at once, and closes the existing one after [`LOST_EXPORT_LINGER`].
    pub async fn close_after_loss(&self) {
        if let Err(error) = self.socket.clone().remove_file().await {
            tracing::warn!(path = %self.socket.path().display(), %error, "cannot remove the socket");
        }
        tokio::time::sleep(LOST_EXPORT_LINGER).await;
        self.close().await;
    }

    pub async fn restore_socket(&self) -> anyhow::Result<()> {
        self.socket.clone().restore_file().await
    }

    pub fn get_description(&self) -> ExportDescription {
        self.description.lock().clone()
    }

    pub fn set_limits(&self, limits: Limits) {
        self.update_description(|description| {
            description.state.limits = limits;
            self.device.limiter.set_limits(limits);
        });
    }

    pub fn apply_repeated_wake(&self, options: SocketOptions, limits: Limits) -> HostResult<()> {
        let refuse = |current: String, requested: String| {
            let name = self.disk().name();
            let message = format!("disk {name} is awake with {current}: sleep it before waking it with {requested}");
            Err(HostError::new(ErrorKind::Conflict, message))
        };
        if options.protocol != self.options.protocol {
            return refuse(format!("protocol {}", self.options.protocol), options.protocol.to_string());
        } else if options.describe_mode() != self.options.describe_mode() {
            return refuse(self.options.describe_mode().to_owned(), options.describe_mode().to_owned());
        } else if let Some(user_id) = options.user_id.filter(|&id| Some(id) != self.options.user_id) {
            let current = self.options.user_id.map_or("no user".to_owned(), |id| format!("user {id}"));
            return refuse(current, format!("user {user_id}"));
        }
        self.set_limits(merge_limits(limits, self.device.limiter.get_limits()));
        Ok(())
    }

    pub fn describe_attachment(&self, host: &EngineConfig) -> Attachment {
        let status = self.disk().get_status();
        Attachment {
            id: self.disk().attachment_id().to_string(),
            disk: self.disk().name().to_string(),
            host: host.host_name.clone(),
            api_url: host.api_url.clone(),
            size: self.device.size(),
            epoch: status.epoch,
            generation: status.generation,
            protocol: self.options.protocol,
            uri: self.socket.uri().to_owned(),
            socket_path: self.socket.path().to_owned(),
            file_path: (self.options.protocol == Protocol::File).then(|| self.socket.path().to_owned()),
        }
    }

    pub fn get_status(&self) -> ExportStatus {
        let status = self.disk().get_status();
        ExportStatus {
            attachment: self.disk().attachment_id().to_string(),
            protocol: self.options.protocol,
            uri: self.socket.uri().to_owned(),
            limits: self.device.limiter.get_effective_limits(),
            durable_generation: status.durable_generation,
            checkpoint_generation: status.checkpoint_generation,
            dirty_bytes: status.dirty_bytes,
            has_unflushed_writes: self.disk().get_content_version().is_none(),
            is_write_through: self.options.is_write_through,
            is_mappable: self.options.is_mappable,
            oldest_unflushed_write_seconds: status.unflushed_write_age.map(|age| age.as_secs()),
            is_missing_flushes: self.device.is_missing_flushes(),
            activity: Some(self.device.get_activity()),
            attachment_io: Some(self.device.get_totals()),
        }
    }

    /// Returns why requests wait, if the cause is this layer's and not the engine's.
    pub fn get_stall_reason(&self) -> Option<String> {
        match self.get_phase() {
            Phase::Closing | Phase::Suspending => return Some("the disk is going to sleep".into()),
            Phase::Detached => return Some("the disk is moving to the host's next process".into()),
            Phase::Serving | Phase::Lost => {}
        }
        self.device.limiter.is_throttling().then(|| "the disk has reached its IOPS or bandwidth limit".into())
    }
}
