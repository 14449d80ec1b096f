//! The production [`Sockets`]: NBD and vhost-user servers in `--socket-dir`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use async_trait::async_trait;
use tokio::sync::Semaphore;
use wakedisk_api::Protocol;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{AttachmentId, Disk};

use crate::resume_record::{RECORD_EXTENSION, RESERVATION_EXTENSION, RecordReservation};
use crate::socket_directory::SocketDirectory;
use crate::sockets::{GuestSocket, Sockets};

/// The most threads that a hung filesystem can block. The cache needs the same pool.
const MAX_JOB_COUNT: usize = 8;

#[derive(Clone)]
pub struct UnixSockets {
    directory: Arc<SocketDirectory>,
    job_permits: Arc<Semaphore>,
}

impl UnixSockets {
    pub fn new(directory: SocketDirectory) -> Self {
        Self { directory: Arc::new(directory), job_permits: Arc::new(Semaphore::new(MAX_JOB_COUNT)) }
    }

    /// Runs `job` outside the runtime's threads, which serve guests.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&SocketDirectory) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (permit, directory) = (self.job_permits.clone().acquire_owned().await?, self.directory.clone());
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job(&directory)
        })
        .await?
    }
}

#[async_trait]
impl Sockets for UnixSockets {
    async fn check_usable(&self) -> anyhow::Result<()> {
        self.run_job(SocketDirectory::check_usable).await
    }

    async fn bind_socket(
        &self,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        protocol: Protocol,
    ) -> anyhow::Result<Arc<dyn GuestSocket>> {
        let sockets = self.clone();
        let socket = self.run_job(move |directory| {
            let (path, name) = (directory.get_socket_path(disk.attachment_id()), disk.name().as_str());
            let reservation = RecordReservation::create(&path)?;
            let server = match protocol {
                Protocol::Nbd => Server::Nbd(wakedisk_nbd::Server::bind(&path, name, device)?),
                Protocol::VhostUserBlk => Server::Vhost(wakedisk_vhost::Server::bind(&path, name, device)?),
            };
            Ok(UnixSocket { sockets, path, reservation, server })
        });
        Ok(Arc::new(socket.await?))
    }

    async fn list_records(&self) -> anyhow::Result<Vec<AttachmentId>> {
        let files =
            self.run_job(|directory| directory.list_files(RECORD_EXTENSION).context("cannot list --socket-dir"));
        Ok(files.await?.into_iter().map(|(attachment_id, _)| attachment_id).collect())
    }

    async fn read_record(&self, attachment_id: AttachmentId) -> anyhow::Result<String> {
        let path = self.directory.get_file_path(attachment_id, RECORD_EXTENSION);
        self.run_job(move |_| fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display())))
            .await
    }

    async fn claim_record(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        let path = self.directory.get_file_path(attachment_id, RECORD_EXTENSION);
        self.run_job(move |_| Ok(fs::rename(&path, path.with_extension(RESERVATION_EXTENSION))?)).await
    }

    async fn release_record(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        let path = self.directory.get_file_path(attachment_id, RESERVATION_EXTENSION);
        self.run_job(move |_| Ok(fs::remove_file(path)?)).await
    }
}

enum Server {
    Nbd(wakedisk_nbd::Server),
    Vhost(wakedisk_vhost::Server),
}

struct UnixSocket {
    sockets: UnixSockets,
    path: PathBuf,
    reservation: RecordReservation,
    server: Server,
}

#[async_trait]
impl GuestSocket for UnixSocket {
    fn uri(&self) -> &str {
        match &self.server {
            Server::Nbd(server) => server.uri(),
            Server::Vhost(server) => server.uri(),
        }
    }

    fn path(&self) -> &Path {
        &self.path
    }

    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()> {
        let sockets = self.sockets.clone();
        let job = sockets.run_job(move |directory| {
            directory.restore()?;
            match &self.server {
                Server::Nbd(server) => Ok(server.restore_socket()?),
                Server::Vhost(server) => Ok(server.restore_socket()?),
            }
        });
        job.await
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        self.sockets.clone().run_job(move |_| Ok(fs::remove_file(&self.path)?)).await
    }

    async fn close(&self) {
        match &self.server {
            Server::Nbd(server) => server.close().await,
            Server::Vhost(server) => server.close().await,
        }
    }

    async fn save_record(self: Arc<Self>, text: String) -> anyhow::Result<()> {
        let sockets = self.sockets.clone();
        sockets
            .run_job(move |directory| directory.restore().and_then(|()| Ok(self.reservation.save_record(&text)?)))
            .await
    }
}
