//! A guest's end of each protocol.

use std::fs::File;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use az::StrictAs;
use bytes::Bytes;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_api::{Attachment, Protocol};
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_export::{format_socket_uri, receive_with_descriptors};

/// The request, flags and payload size of a vhost-user message.
const VHOST_HEADER_SIZE: usize = 12;
const MAX_VHOST_DESCRIPTOR_COUNT: usize = 32;

pub enum Device {
    Nbd(wakedisk_nbd::Client),
    /// The token is cancelled when either side closes the socket.
    Vhost(DropGuard, wakedisk_vhost::Client),
    /// A host block device, opened with `O_DIRECT`.
    Kernel(Arc<DeviceFile>),
}

/// Opening or closing a device can block until its host starts again, so neither may use a thread of the runtime.
pub struct DeviceFile(Option<File>);

impl Drop for DeviceFile {
    fn drop(&mut self) {
        let file = self.0.take();
        std::thread::spawn(move || drop(file));
    }
}

/// Forwards one vhost-user message with its descriptors.
async fn forward_message(source: &mut UnixStream, target: &UnixStream) -> Result<()> {
    let receive_header = || receive_with_descriptors::<VHOST_HEADER_SIZE>(&*source, RecvFlags::empty());
    let (header, descriptors) = source.async_io(Interest::READABLE, receive_header).await?;
    let mut payload = vec![0; u32::from_ne_bytes(header[8..].try_into()?) as usize];
    source.read_exact(&mut payload).await?;
    let descriptors = Vec::from_iter(descriptors.iter().map(|descriptor| descriptor.0.as_fd()));
    let send_message = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_VHOST_DESCRIPTOR_COUNT))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(target, &[IoSlice::new(&header), IoSlice::new(&payload)], &mut control, SendFlags::NOSIGNAL)?)
    };
    Ok(target.async_io(Interest::WRITABLE, send_message).await.map(drop)?)
}

/// Connects through a relay, because libblkio does not report that the server has closed the socket.
async fn connect_vhost(socket_path: &Path) -> Result<Device> {
    let (server, directory) = (UnixStream::connect(socket_path).await?, tempfile::tempdir()?);
    let relay_path = directory.path().join("relay");
    let (listener, hang_up) = (UnixListener::bind(&relay_path)?, CancellationToken::new());
    let relay_messages = async move {
        let (client, _) = listener.accept().await?;
        let forward_messages = async |source: &UnixStream, target| -> Result<()> {
            let mut source = UnixStream::from_std(source.as_fd().try_clone_to_owned()?.into())?;
            loop {
                forward_message(&mut source, target).await?;
            }
        };
        tokio::try_join!(forward_messages(&client, &server), forward_messages(&server, &client))
    };
    let relay_guard = hang_up.clone().drop_guard();
    tokio::spawn(async move { relay_guard.token().run_until_cancelled(relay_messages).await });
    let uri = format_socket_uri(wakedisk_vhost::URI_SCHEME, "", &relay_path);
    Ok(Device::Vhost(hang_up.drop_guard(), wakedisk_vhost::Client::connect(&uri).await?))
}

async fn run_until_hang_up<T>(
    hang_up: &DropGuard,
    request: impl Future<Output = Result<T, BlockError>>,
) -> Result<T, BlockError> {
    let result = hang_up.token().run_until_cancelled(request).await;
    result.unwrap_or_else(|| Err(BlockError::Closed("the host closed the vhost-user socket".to_owned())))
}

async fn run_system_call<T: Send + 'static>(
    file: &Arc<DeviceFile>,
    call: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
) -> Result<T, BlockError> {
    let file = file.clone();
    let run_call = move || call(file.0.as_ref().expect("only a drop takes the file"));
    let result = tokio::task::spawn_blocking(run_call).await.expect("a system call does not panic");
    result.map_err(|error| BlockError::Io(error.to_string()))
}

/// Passes `action` a buffer of `length` bytes with the alignment that `O_DIRECT` requires.
fn with_aligned_buffer<T>(length: usize, action: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = vec![0; length + BLOCK_SIZE];
    let start = buffer.as_ptr().align_offset(BLOCK_SIZE);
    action(&mut buffer[start..start + length])
}

impl Device {
    pub async fn connect(attachment: &Attachment) -> Result<Self> {
        let path = &attachment.socket_path;
        match attachment.protocol {
            Protocol::Nbd => Ok(Self::Nbd(wakedisk_nbd::Client::connect(&attachment.uri).await?)),
            Protocol::VhostUserBlk => connect_vhost(path).await,
            Protocol::BlockDevice => anyhow::bail!("protocol block-device has been removed: use file"),
            Protocol::File => {
                let flags = OFlags::DIRECT.bits().strict_as();
                let file = tokio::fs::File::options().read(true).write(true).custom_flags(flags).open(path).await;
                let file = file.with_context(|| format!("cannot open {}", path.display()))?.into_std().await;
                Ok(Self::Kernel(Arc::new(DeviceFile(Some(file)))))
            }
        }
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        match self {
            Self::Nbd(client) => client.read(offset, length).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.read(offset, length)).await,
            Self::Kernel(file) => {
                let read = move |file: &File| {
                    with_aligned_buffer(length, |buffer| {
                        file.read_exact_at(buffer, offset).map(|()| Bytes::copy_from_slice(buffer))
                    })
                };
                run_system_call(file, read).await
            }
        }
    }

    pub async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.write(offset, data).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.write(offset, data)).await,
            Self::Kernel(file) => {
                let write = move |file: &File| {
                    with_aligned_buffer(data.len(), |buffer| {
                        buffer.copy_from_slice(&data);
                        file.write_all_at(buffer, offset)
                    })
                };
                run_system_call(file, write).await
            }
        }
    }

    /// With `may_deallocate`, NBD sends a trim, and a block device punches a hole.
    pub async fn write_zeroes(&self, offset: u64, length: u64, may_deallocate: bool) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) if may_deallocate => client.trim(offset, length).await,
            Self::Nbd(client) => client.write_zeroes(offset, length).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.write_zeroes(offset, length)).await,
            Self::Kernel(file) => {
                let mode = if may_deallocate { FallocateFlags::PUNCH_HOLE } else { FallocateFlags::ZERO_RANGE };
                let zero = move |file: &File| match fallocate(file, mode | FallocateFlags::KEEP_SIZE, offset, length) {
                    // Linux's NBD driver has no write zeroes before 6.12, and only `ZERO_RANGE` falls back to writes.
                    Err(rustix::io::Errno::OPNOTSUPP) => fallocate(file, FallocateFlags::ZERO_RANGE, offset, length),
                    result => result,
                };
                run_system_call(file, move |file| Ok(zero(file)?)).await
            }
        }
    }

    pub async fn flush(&self) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.flush().await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.flush()).await,
            Self::Kernel(file) => run_system_call(file, File::sync_data).await,
        }
    }

    pub async fn disconnect(&self) {
        match self {
            Self::Nbd(client) => client.disconnect().await,
            Self::Vhost(hang_up, _) => hang_up.token().cancel(),
            Self::Kernel(_) => {}
        }
    }
}
