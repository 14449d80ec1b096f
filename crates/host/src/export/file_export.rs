//! The production [`GuestSocket`] of the protocol `file`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::AttachmentId;
use wakedisk_export::DescriptorReservation;
use wakedisk_fuse::{FileOptions, MountClient, Owner, Server, Session};

use crate::export::access::allow_search;
use crate::export::descriptor_shortage::retry_during_shortage;
use crate::export::mount_service::MountServices;
use crate::export::socket_directory::{MOUNT_EXTENSION, SocketDirectory};
use crate::runtime::GUEST_EXECUTOR;
use crate::sockets::{DetachedSocket, GuestSocket, OpenBarrier, SocketOptions};

/// How long a sleep waits for the file to be closed. The kernel releases an `io_uring` or a loop device asynchronously.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct FileExport {
    directory: Arc<SocketDirectory>,
    mounts: Arc<MountClient>,
    attachment_id: AttachmentId,
    user_id: Option<u32>,
    device: Arc<dyn BlockDevice>,
    options: FileOptions,
    path: PathBuf,
    /// Is replaced if another program has unmounted the file.
    server: Mutex<Arc<Server>>,
    /// Whether the mount is no longer this value's to remove: a later export of the attachment may have the same one.
    is_mount_released: AtomicBool,
    _descriptors: DescriptorReservation,
}

fn start_server(
    session: Session,
    mounts: &Arc<MountClient>,
    device: &Arc<dyn BlockDevice>,
    options: FileOptions,
) -> anyhow::Result<Arc<Server>> {
    let _context = GUEST_EXECUTOR.enter();
    Ok(Arc::new(Server::start(session, mounts.clone(), device.clone(), options)?))
}

async fn open_session(mounts: &MountClient, attachment_id: AttachmentId) -> anyhow::Result<Session> {
    let name = attachment_id.to_string();
    retry_during_shortage("mount a file", || mounts.open_session(&name)).await
}

/// Removes the file of `attachment_id` and its marker.
pub async fn remove_mount(
    directory: &Arc<SocketDirectory>,
    mounts: &MountClient,
    attachment_id: AttachmentId,
) -> anyhow::Result<()> {
    mounts.remove_file(&attachment_id.to_string()).await?;
    directory.run_job(move |directory| directory.remove_file(attachment_id, MOUNT_EXTENSION)).await
}

impl FileExport {
    /// The connections to the kernel and to the mount service.
    pub const DESCRIPTOR_COUNT: usize = 2;

    /// Continues `predecessor`, or the file that an earlier process has left, or else mounts a new one.
    pub async fn bind(
        directory: Arc<SocketDirectory>,
        services: &Arc<MountServices>,
        attachment_id: AttachmentId,
        device: Arc<dyn BlockDevice>,
        SocketOptions { user_id, is_mappable, .. }: SocketOptions,
        predecessor: Option<Session>,
    ) -> anyhow::Result<Self> {
        let is_adoption = predecessor.is_some();
        let prepare_files = || {
            let services = services.clone();
            directory.run_job(move |directory| {
                let mounts = services.find_client(directory, attachment_id)?;
                match create_files(directory, attachment_id, user_id, &mounts) {
                    Err(error) if !is_adoption => Err(error),
                    _ => Ok(mounts),
                }
            })
        };
        let mounts = match retry_during_shortage("create a marker", prepare_files).await {
            // A connected guest needs no marker.
            Err(_) if is_adoption => services.get_default_client(),
            result => result?,
        };
        let session = match predecessor {
            Some(session) => session,
            None => open_session(&mounts, attachment_id).await?,
        };
        let owner_id = user_id.unwrap_or_else(|| rustix::process::geteuid().as_raw());
        let owner = Owner { user_id: owner_id, group_id: rustix::process::getegid().as_raw() };
        let options = FileOptions { owner, is_mappable };
        let server = start_server(session, &mounts, &device, options)?;
        let (path, is_mount_released) = (server.path().to_owned(), false.into());
        Ok(Self {
            directory,
            mounts,
            attachment_id,
            user_id,
            device,
            options,
            path,
            server: server.into(),
            is_mount_released,
            _descriptors: DescriptorReservation::reserve_for_export(Self::DESCRIPTOR_COUNT, Self::DESCRIPTOR_COUNT),
        })
    }

    fn get_server(&self) -> Arc<Server> {
        self.server.lock().clone()
    }
}

fn create_files(
    directory: &SocketDirectory,
    attachment_id: AttachmentId,
    user_id: Option<u32>,
    mounts: &MountClient,
) -> anyhow::Result<()> {
    let path = directory.get_file_path(attachment_id, MOUNT_EXTENSION);
    let context = || format!("cannot write {}", path.display());
    let file = File::options().write(true).create(true).truncate(false).open(&path).with_context(context)?;
    // On a full filesystem the marker stays empty, which stands for the configured service.
    let content = mounts.get_socket_path().as_os_str().as_encoded_bytes();
    drop(file.write_all_at(content, 0).and_then(|()| file.set_len(content.len() as u64)));
    // The file of a mount service that the daemon has started is below this directory.
    user_id.map_or(Ok(()), |_| allow_search(directory.path()))
}

#[async_trait]
impl GuestSocket for FileExport {
    fn uri(&self) -> &str {
        self.path.to_str().expect("the path has been decoded from UTF-8")
    }

    fn path(&self) -> &Path {
        &self.path
    }

    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()> {
        let this = self.clone();
        let restore_marker = move |directory: &SocketDirectory| {
            directory.restore().and_then(|()| create_files(directory, this.attachment_id, this.user_id, &this.mounts))
        };
        self.directory.run_job(restore_marker).await?;
        let Err(error) = self.mounts.check_mount(&self.attachment_id.to_string()).await else {
            ensure!(!self.get_server().has_ended(), "the connection of {} was aborted", self.path.display());
            // The check starts another service if the socket of one of release 0.5.0 was deleted.
            return self.get_server().renew_lease(&self.mounts).await;
        };
        let server = self.get_server();
        if tokio::time::timeout(CLOSE_TIMEOUT, server.wait_until_ended()).await.is_err() {
            return Err(error);
        }
        let session = open_session(&self.mounts, self.attachment_id).await?;
        *self.server.lock() = start_server(session, &self.mounts, &self.device, self.options)?;
        Ok(())
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        if self.is_mount_released.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        remove_mount(&self.directory, &self.mounts, self.attachment_id).await
    }

    async fn refuse_opens(&self) -> Option<OpenBarrier> {
        Some(Box::new(self.get_server().refuse_opens(CLOSE_TIMEOUT).await?))
    }

    async fn close(self: Arc<Self>) {
        drop(self.get_server().detach().await);
        if let Err(error) = self.clone().remove_file().await {
            tracing::error!(path = %self.path.display(), error = format!("{error:#}"), "cannot remove the file");
        }
    }

    async fn suspend(self: Arc<Self>) {
        let Some(session) = self.get_server().detach().await else { return };
        // The service may have restarted just now. After a failure, the next process mounts a new file.
        match retry_during_shortage("hold a file", || self.mounts.hold_session(&session)).await {
            // The stop may wait for the store, so the wait for the next process begins only when this one exits.
            Ok(session) => std::mem::forget(session.map(Session::into_lease)),
            Err(error) => {
                tracing::error!(path = %self.path.display(), error = format!("{error:#}"), "the file's requests will fail");
            }
        }
    }

    async fn detach(&self) -> DetachedSocket {
        self.is_mount_released.store(true, Ordering::Relaxed);
        DetachedSocket::File(self.get_server().detach().await)
    }

    fn announce_size(&self) {
        self.get_server().announce_size();
    }
}
