//! A guest's end of each protocol.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_api::{Attachment, Protocol};
use wakedisk_block::{BlockDevice, BlockError};
use wakedisk_export::{format_socket_uri, receive_with_descriptors};

use crate::file_client::FileClient;

/// The request, flags and payload size of a vhost-user message.
const VHOST_HEADER_SIZE: usize = 12;
const MAX_VHOST_DESCRIPTOR_COUNT: usize = 32;

pub enum Device {
    Nbd(wakedisk_nbd::Client),
    /// The token is cancelled when either side closes the socket.
    Vhost(DropGuard, wakedisk_vhost::Client),
    File(FileClient),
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

impl Device {
    pub async fn connect(attachment: &Attachment) -> Result<Self> {
        let path = &attachment.socket_path;
        match attachment.protocol {
            Protocol::Nbd => Ok(Self::Nbd(wakedisk_nbd::Client::connect(&attachment.uri).await?)),
            Protocol::VhostUserBlk => connect_vhost(path).await,
            Protocol::BlockDevice => anyhow::bail!("protocol block-device has been removed: use file"),
            Protocol::File => Ok(Self::File(FileClient::open(path).await?)),
        }
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        match self {
            Self::Nbd(client) => client.read(offset, length).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.read(offset, length)).await,
            Self::File(client) => client.read(offset, length).await,
        }
    }

    pub async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.write(offset, data).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.write(offset, data)).await,
            Self::File(client) => client.write(offset, data).await,
        }
    }

    /// With `may_deallocate`, NBD sends a trim, and a file punches a hole.
    pub async fn write_zeroes(&self, offset: u64, length: u64, may_deallocate: bool) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) if may_deallocate => client.trim(offset, length).await,
            Self::Nbd(client) => client.write_zeroes(offset, length).await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.write_zeroes(offset, length)).await,
            Self::File(client) if may_deallocate => client.trim(offset, length).await,
            Self::File(client) => client.write_zeroes(offset, length).await,
        }
    }

    pub async fn flush(&self) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.flush().await,
            Self::Vhost(hang_up, client) => run_until_hang_up(hang_up, client.flush()).await,
            Self::File(client) => client.flush().await,
        }
    }

    pub async fn disconnect(&self) {
        match self {
            Self::Nbd(client) => client.disconnect().await,
            Self::Vhost(hang_up, _) => hang_up.token().cancel(),
            Self::File(client) => client.close(),
        }
    }
}
