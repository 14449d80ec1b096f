//! The production [`Sockets`]: NBD and vhost-user servers in `--socket-dir`, and files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, bail};
use async_trait::async_trait;
use tokio::sync::Semaphore;
use wakedisk_api::Protocol;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{AttachmentId, Disk};
use wakedisk_export::DescriptorReservation;
use wakedisk_journal::Storage;

use crate::export::access::{grant_access, resolve_user};
use crate::export::descriptor_shortage::retry_during_shortage;
use crate::export::file_export::{FileExport, remove_mount};
use crate::export::file_leases::FileLeases;
use crate::export::mount_service::MountServices;
use crate::export::socket_directory::{MOUNT_EXTENSION, SocketDirectory};
use crate::runtime::GUEST_EXECUTOR;
use crate::sockets::{DetachedSocket, ExportDescription, GuestSocket, SocketOptions, Sockets};

/// One disk is opened at a time for each this many descriptors of `RLIMIT_NOFILE`. Its store requests need several.
const DESCRIPTORS_PER_OPEN: u64 = 128;
/// The store's scheduler keeps all requests together below this many descriptors, however many disks are opened.
const MAX_STORE_DESCRIPTOR_COUNT: u64 = 8192;
/// Beyond those, a disk needs only its journal, its listener and its guest's descriptors.
const DESCRIPTORS_PER_EXPORT: u64 = 8;

/// After a crash, each further round of opens adds two round trips to the store to the pause of its guests.
fn compute_max_concurrent_opens(descriptor_limit: u64) -> usize {
    let export_count = descriptor_limit.saturating_sub(MAX_STORE_DESCRIPTOR_COUNT) / DESCRIPTORS_PER_EXPORT;
    let open_count = (descriptor_limit / DESCRIPTORS_PER_OPEN).max(export_count).max(1);
    open_count.try_into().unwrap_or(usize::MAX).min(Semaphore::MAX_PERMITS)
}

#[derive(Clone)]
pub struct UnixSockets {
    directory: Arc<SocketDirectory>,
    services: Arc<MountServices>,
    leases: Arc<FileLeases>,
}

impl UnixSockets {
    /// Without `mount_socket`, starts a mount service when a file needs one.
    pub fn new(directory: SocketDirectory, mount_socket: Option<PathBuf>) -> Self {
        LazyLock::force(&GUEST_EXECUTOR);
        let services = Arc::new(MountServices::new(directory.path(), mount_socket));
        Self { directory: Arc::new(directory), leases: Arc::default(), services }
    }

    /// Starts to remove the files of a killed daemon, in case its mount service was killed too, and holds those that
    /// can be resumed. Must precede any wake.
    pub fn remove_stale_mounts(&self) -> anyhow::Result<()> {
        let ids = self.directory.list_files(MOUNT_EXTENSION)?;
        for id in ids {
            let (directory, mounts) = (self.directory.clone(), self.services.find_client(&self.directory, id)?);
            if !directory.has_unresumable_mount(id) {
                self.leases.hold_file(id, mounts);
                continue;
            }
            tokio::spawn(async move {
                if let Err(error) = remove_mount(&directory, &mounts, id).await {
                    tracing::warn!(%id, error = format!("{error:#}"), "cannot remove the file of an earlier process");
                }
            });
        }
        Ok(())
    }

    /// Runs `job` outside the runtime's threads, which send commits.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&SocketDirectory) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.directory.run_job(job).await
    }
}

#[async_trait]
impl Sockets for UnixSockets {
    async fn check_usable(&self) -> anyhow::Result<()> {
        self.run_job(SocketDirectory::check_usable).await
    }

    async fn check_protocol(&self, protocol: Protocol) -> anyhow::Result<()> {
        match protocol {
            Protocol::Nbd | Protocol::VhostUserBlk => Ok(()),
            Protocol::File => self.services.get_default_client().check_support().await.context(
                "protocol file needs FUSE, and either a mount service at --mount-socket or a daemon that may mount",
            ),
            Protocol::BlockDevice => bail!(
                "protocol block-device has been removed: use `--protocol file`, with `--write-cache` if the VMM sends \
                 flushes, and `losetup` where a device is needed"
            ),
        }
    }

    fn reserve_descriptors(&self, protocol: Protocol) -> std::io::Result<DescriptorReservation> {
        DescriptorReservation::reserve_for_wake(match protocol {
            Protocol::Nbd => 1 + wakedisk_nbd::Server::CONNECTION_DESCRIPTOR_COUNT,
            Protocol::VhostUserBlk => 1 + wakedisk_vhost::Server::CONNECTION_DESCRIPTOR_COUNT,
            Protocol::File | Protocol::BlockDevice => FileExport::DESCRIPTOR_COUNT,
        })
    }

    async fn resolve_user(&self, user: String) -> anyhow::Result<u32> {
        self.run_job(move |_| resolve_user(&user)).await
    }

    async fn bind_socket(
        &self,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        options: SocketOptions,
        predecessor: Option<DetachedSocket>,
    ) -> anyhow::Result<Arc<dyn GuestSocket>> {
        let id = disk.attachment_id();
        if options.protocol == Protocol::File {
            self.leases.release_file(id);
            let session = if let Some(DetachedSocket::File(session)) = predecessor { session } else { None };
            let export = FileExport::bind(self.directory.clone(), &self.services, id, device, options, session);
            return Ok(Arc::new(export.await?));
        }
        let run_bind_job = |predecessor| {
            let (sockets, disk, device) = (self.clone(), disk.clone(), device.clone());
            self.run_job(move |_| UnixSocket::bind(sockets, disk, device, options, predecessor))
        };
        // A failed attempt closes the connection of `predecessor`, so it cannot be repeated.
        let result = if predecessor.is_some() {
            run_bind_job(predecessor).await
        } else {
            retry_during_shortage("create a socket", || run_bind_job(None)).await
        };
        Ok(Arc::new(result?))
    }

    async fn remove_saved_header(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        self.run_job(move |directory| Ok(directory.journals.remove_saved_header(attachment_id)?)).await
    }

    fn get_max_concurrent_opens(&self) -> usize {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
        compute_max_concurrent_opens(limit)
    }

    async fn list_journals(&self) -> anyhow::Result<Vec<AttachmentId>> {
        let list_files = || self.run_job(|directory| directory.list_journals().context("cannot list --socket-dir"));
        Ok(Vec::from_iter(retry_during_shortage("list the write journals", list_files).await?))
    }

    async fn create_journal(&self, attachment_id: AttachmentId, capacity: usize) -> anyhow::Result<Box<dyn Storage>> {
        let create_file = || self.run_job(move |directory| directory.journals.create_journal(attachment_id, capacity));
        Ok(Box::new(retry_during_shortage("create a write journal", create_file).await?))
    }

    async fn open_journal(
        &self,
        attachment_id: AttachmentId,
        capacity: usize,
    ) -> anyhow::Result<Option<Box<dyn Storage>>> {
        let open_file = || {
            let services = self.services.clone();
            self.run_job(move |directory| {
                let has_mount = directory.get_file_path(attachment_id, MOUNT_EXTENSION).exists();
                let mounts = has_mount.then(|| services.find_client(directory, attachment_id)).transpose()?;
                Ok((directory.journals.open_journal(attachment_id, capacity)?, mounts))
            })
        };
        let (file, mounts) = retry_during_shortage("open a write journal", open_file).await?;
        // The journal's lock shows that no process serves the file.
        if let Some(mounts) = mounts.filter(|_| file.is_some()) {
            self.leases.hold_file(attachment_id, mounts);
        }
        Ok(file.map(|file| Box::new(file) as _))
    }

    async fn preserve_journal(
        &self,
        attachment_id: AttachmentId,
        description: ExportDescription,
        generation: u64,
    ) -> anyhow::Result<()> {
        let save_header = || {
            let description = description.clone();
            self.run_job(move |directory| {
                directory
                    .restore()
                    .and_then(|()| directory.journals.preserve_journal(attachment_id, description, generation))
            })
        };
        retry_during_shortage("save the header of a write journal", save_header).await
    }

    async fn remove_journal(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        self.run_job(move |directory| directory.journals.remove_journal(attachment_id)).await
    }

    async fn release_attachment(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        let services = self.services.clone();
        let remove_files = self.run_job(move |directory| {
            directory.remove_attachment_files(attachment_id)?;
            let has_mount = directory.has_unresumable_mount(attachment_id);
            has_mount.then(|| services.find_client(directory, attachment_id)).transpose()
        });
        let Some(mounts) = remove_files.await? else { return Ok(()) };
        self.leases.release_file(attachment_id);
        remove_mount(&self.directory, &mounts, attachment_id).await
    }
}

enum Server {
    Nbd(wakedisk_nbd::Server),
    Vhost(wakedisk_vhost::Server),
}

impl Server {
    /// Continues `predecessor`, or else listens at `path`. The connections run on `GUEST_EXECUTOR`.
    fn start(
        path: &Path,
        name: &str,
        protocol: Protocol,
        device: Arc<dyn BlockDevice>,
        predecessor: Option<DetachedSocket>,
    ) -> std::io::Result<Self> {
        let _context = GUEST_EXECUTOR.enter();
        match predecessor {
            Some(DetachedSocket::Nbd(server)) => {
                wakedisk_nbd::Server::start(path, name, device, Some(server)).map(Self::Nbd)
            }
            Some(DetachedSocket::Vhost(server)) => {
                wakedisk_vhost::Server::start(path, name, device, Some(server)).map(Self::Vhost)
            }
            Some(DetachedSocket::File(_)) => {
                Err(std::io::Error::other(format!("a file cannot continue as {protocol}")))
            }
            None if protocol == Protocol::Nbd => wakedisk_nbd::Server::bind(path, name, device).map(Self::Nbd),
            None => wakedisk_vhost::Server::bind(path, name, device).map(Self::Vhost),
        }
    }
}

struct UnixSocket {
    sockets: UnixSockets,
    disk: Arc<Disk>,
    user_id: Option<u32>,
    path: PathBuf,
    server: Server,
    /// Whether the files are no longer this value's to remove: a later socket of the attachment may have the same ones.
    are_files_released: AtomicBool,
}

impl UnixSocket {
    fn bind(
        sockets: UnixSockets,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        SocketOptions { protocol, user_id, .. }: SocketOptions,
        predecessor: Option<DetachedSocket>,
    ) -> anyhow::Result<Self> {
        let (directory, id, name) = (&sockets.directory, disk.attachment_id(), disk.name().as_str());
        // A connected guest needs no file, and a later wake or stop creates those that are missing.
        let is_adoption = predecessor.is_some();
        let check_file_creation = |result: anyhow::Result<()>| match result {
            Err(error) if is_adoption => {
                tracing::warn!(%id, error = format!("{error:#}"), "cannot create a file of an adopted export");
                Ok(())
            }
            result => result,
        };
        let path = directory.get_socket_path(id, user_id.is_some());
        if user_id.is_some() {
            check_file_creation(directory.create_user_directory(id))?;
        }
        let server = Server::start(&path, name, protocol, device, predecessor)?;
        let socket = Self { sockets, disk, user_id, path, server, are_files_released: false.into() };
        check_file_creation(socket.create_file()).map(|()| socket)
    }

    /// Creates `path` unless it exists, and grants `user_id` access to it.
    fn create_file(&self) -> anyhow::Result<()> {
        if self.user_id.is_some() {
            self.sockets.directory.create_user_directory(self.disk.attachment_id())?;
        }
        match &self.server {
            Server::Nbd(server) => server.restore_socket()?,
            Server::Vhost(server) => server.restore_socket()?,
        }
        self.user_id.map_or(Ok(()), |user_id| grant_access(&self.path, user_id))
    }

    async fn close_server(&self) {
        match &self.server {
            Server::Nbd(server) => server.close().await,
            Server::Vhost(server) => server.close().await,
        }
    }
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
        self.sockets.clone().run_job(move |directory| directory.restore().and_then(|()| self.create_file())).await
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        self.sockets.clone().run_job(move |_| Ok(fs::remove_file(&self.path)?)).await
    }

    async fn close(self: Arc<Self>) {
        self.close_server().await;
        let id = self.disk.attachment_id();
        if self.user_id.is_some()
            && !self.are_files_released.swap(true, Ordering::Relaxed)
            && let Err(error) = self.sockets.run_job(move |directory| directory.remove_attachment_files(id)).await
        {
            tracing::error!(path = %self.path.display(), error = format!("{error:#}"), "cannot remove the export");
        }
    }

    async fn suspend(self: Arc<Self>) {
        self.close_server().await;
    }

    async fn detach(&self) -> DetachedSocket {
        self.are_files_released.store(true, Ordering::Relaxed);
        match &self.server {
            Server::Nbd(server) => DetachedSocket::Nbd(server.detach().await),
            Server::Vhost(server) => DetachedSocket::Vhost(server.detach().await),
        }
    }

    fn announce_size(&self) {
        if let Server::Vhost(server) = &self.server {
            server.announce_size();
        }
    }
}

#[tokio::test]
async fn guests_do_not_use_the_threads_of_the_calling_runtime() {
    use std::io::Read;
    let directory = tempfile::tempdir().unwrap();
    let (path, device) = (directory.path().join("socket"), Arc::new(wakedisk_block::MemoryDevice::new(1 << 20)));
    let _server = Server::start(&path, "disk", Protocol::Nbd, device, None).unwrap();
    // This read blocks the only thread of the test's runtime.
    let (mut stream, mut magic) = (std::os::unix::net::UnixStream::connect(&path).unwrap(), [0; 8]);
    stream.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    stream.read_exact(&mut magic).unwrap();
    assert_eq!(&magic, b"NBDMAGIC");
}

#[test]
fn opens_a_full_host_at_once_unless_descriptors_are_short() {
    assert_eq!([64, 1024, 8192, 16_384].map(compute_max_concurrent_opens), [1, 8, 64, 1024]);
}
