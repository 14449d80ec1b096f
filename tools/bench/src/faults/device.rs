//! A guest's end of each protocol.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use wakedisk_api::{Attachment, Protocol};
use wakedisk_block::{BlockDevice, BlockError};

use super::machine::SupervisedHost;
use super::record::RecordStream;
use super::vhost_relay::VhostDevice;
use crate::file_client::FileClient;

pub enum Device {
    Nbd(wakedisk_nbd::Client),
    Vhost(VhostDevice),
    File(FileClient),
}

impl Device {
    pub async fn connect(
        attachment: &Attachment,
        host: &Arc<SupervisedHost>,
        stream: &Arc<RecordStream>,
    ) -> Result<Self> {
        let path = &attachment.socket_path;
        match attachment.protocol {
            Protocol::Nbd => Ok(Self::Nbd(wakedisk_nbd::Client::connect(&attachment.uri).await?)),
            Protocol::VhostUserBlk => {
                Ok(Self::Vhost(VhostDevice::connect(attachment, host.clone(), stream.clone()).await?))
            }
            Protocol::BlockDevice => anyhow::bail!("protocol block-device has been removed: use file"),
            Protocol::File => Ok(Self::File(FileClient::open(path).await?)),
        }
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        match self {
            Self::Nbd(client) => client.read(offset, length).await,
            Self::Vhost(device) => device.run_request(device.client.read(offset, length)).await,
            Self::File(client) => client.read(offset, length).await,
        }
    }

    pub async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.write(offset, data).await,
            Self::Vhost(device) => device.run_request(device.client.write(offset, data)).await,
            Self::File(client) => client.write(offset, data).await,
        }
    }

    /// With `may_deallocate`, NBD sends a trim, and a file punches a hole.
    pub async fn write_zeroes(&self, offset: u64, length: u64, may_deallocate: bool) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) if may_deallocate => client.trim(offset, length).await,
            Self::Nbd(client) => client.write_zeroes(offset, length).await,
            Self::Vhost(device) => device.run_request(device.client.write_zeroes(offset, length)).await,
            Self::File(client) if may_deallocate => client.trim(offset, length).await,
            Self::File(client) => client.write_zeroes(offset, length).await,
        }
    }

    pub async fn flush(&self) -> Result<(), BlockError> {
        match self {
            Self::Nbd(client) => client.flush().await,
            Self::Vhost(device) => device.run_request(device.client.flush()).await,
            Self::File(client) => client.flush().await,
        }
    }

    pub async fn disconnect(&self) {
        match self {
            Self::Nbd(client) => client.disconnect().await,
            Self::Vhost(device) => device.disconnect(),
            Self::File(client) => client.close(),
        }
    }
}
