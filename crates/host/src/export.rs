//! One awake disk and the socket that serves it.

use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use wakedisk_api::{ErrorKind, ExportStatus, Limits, Protocol};
use wakedisk_engine::Disk;

use crate::error::{HostError, HostResult};
use crate::metered_device::MeteredDevice;
use crate::resume_record::RecordReservation;

enum Server {
    Nbd(wakedisk_nbd::Server),
    Vhost(wakedisk_vhost::Server),
}

pub struct Export {
    pub device: Arc<MeteredDevice>,
    pub protocol: Protocol,
    pub socket_path: PathBuf,
    pub reservation: RecordReservation,
    server: Server,
    is_closed: AtomicBool,
}

impl Export {
    pub fn bind(device: MeteredDevice, protocol: Protocol, socket_path: PathBuf) -> io::Result<Self> {
        let reservation = RecordReservation::create(&socket_path)?;
        let device = Arc::new(device);
        let name = device.disk.name().as_str();
        let server = match protocol {
            Protocol::Nbd => Server::Nbd(wakedisk_nbd::Server::bind(&socket_path, name, device.clone())?),
            Protocol::VhostUserBlk => Server::Vhost(wakedisk_vhost::Server::bind(&socket_path, name, device.clone())?),
        };
        Ok(Self { device, protocol, socket_path, reservation, server, is_closed: AtomicBool::new(false) })
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.device.disk
    }

    pub fn uri(&self) -> &str {
        match &self.server {
            Server::Nbd(server) => server.uri(),
            Server::Vhost(server) => server.uri(),
        }
    }

    /// Fails if the socket's file is gone. Existing connections still work then.
    pub fn check_socket(&self) -> HostResult<()> {
        if self.socket_path.metadata().is_ok_and(|metadata| metadata.file_type().is_socket()) {
            return Ok(());
        }
        let (name, path) = (self.disk().name(), self.socket_path.display());
        let message = format!("disk {name} is awake, but its socket {path} was deleted: sleep it, then wake it again");
        Err(HostError::new(ErrorKind::Conflict, message))
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// Removes the socket and completes the requests in flight. Afterwards the guest cannot change the disk.
    pub async fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
        self.device.limiter.set_limits(Limits::default());
        match &self.server {
            Server::Nbd(server) => server.close().await,
            Server::Vhost(server) => server.close().await,
        }
    }

    pub fn get_status(&self) -> ExportStatus {
        let status = self.disk().get_status();
        ExportStatus {
            protocol: self.protocol,
            uri: self.uri().to_owned(),
            limits: self.device.limiter.get_limits(),
            durable_generation: status.durable_generation,
            checkpoint_generation: status.checkpoint_generation,
            dirty_bytes: status.dirty_bytes,
        }
    }

    /// Returns why requests wait, if the cause is this layer's and not the engine's.
    pub fn get_stall_reason(&self) -> Option<String> {
        if self.is_closed() {
            return Some("the disk is going to sleep".into());
        }
        self.device.limiter.is_throttling().then(|| "the disk has reached its IOPS or bandwidth limit".into())
    }
}
