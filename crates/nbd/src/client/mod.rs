//! A pipelined NBD client.

mod driver;
mod handshake;

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use az::StrictAs;
use bytes::{Buf, Bytes};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::{mpsc, oneshot};
use wakedisk_block::{BlockDevice, BlockError, Extent, MAX_PAYLOAD_SIZE, check_range};

use self::driver::Message;
use self::handshake::ExportInfo;
use crate::protocol::*;
use crate::socket::Socket;
use crate::uri::{Address, Uri, parse_uri};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest range of one request without a payload.
const MAX_RANGE_LENGTH: u64 = 2 << 30;

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("invalid NBD URI {uri:?}: {reason}; expected nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH")]
    InvalidUri { uri: String, reason: String },
    #[error("cannot connect to {uri}: {error}")]
    Failed { uri: String, error: io::Error },
}

/// One connection to an NBD server. Clones share it, and any number of requests may run concurrently.
///
/// A request is sent when its future is first polled, in that order. Once the connection is lost, every request fails
/// with [`BlockError::Closed`]. Dropping the last clone disconnects.
#[derive(Debug, Clone)]
pub struct Client {
    export: ExportInfo,
    messages: mpsc::UnboundedSender<Message>,
}

impl Client {
    /// Connects to an `nbd://` or `nbd+unix://` URI.
    pub async fn connect(uri: &str) -> Result<Self, ConnectError> {
        let parsed_uri = parse_uri(uri).map_err(|reason| ConnectError::InvalidUri { uri: uri.into(), reason })?;
        let result = tokio::time::timeout(CONNECT_TIMEOUT, Self::open_connection(parsed_uri)).await;
        result.map_err(io::Error::from).flatten().map_err(|error| ConnectError::Failed { uri: uri.into(), error })
    }

    async fn open_connection(uri: Uri) -> io::Result<Self> {
        match uri.address {
            Address::Unix(path) => {
                let socket = Socket::new(UnixStream::connect(path).await?.into_std()?)?;
                crate::socket::enlarge_send_buffer(&socket)?;
                Self::from_socket(socket, &uri.export_name).await
            }
            Address::Tcp(host, port) => {
                Self::from_tcp_stream(TcpStream::connect((host, port)).await?, &uri.export_name).await
            }
        }
    }

    /// Negotiates on an established connection, without a timeout.
    pub async fn from_tcp_stream(stream: TcpStream, export_name: &[u8]) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Self::from_socket(Socket::new(stream.into_std()?)?, export_name).await
    }

    async fn from_socket(socket: Socket, export_name: &[u8]) -> io::Result<Self> {
        let export = handshake::negotiate(&socket, export_name).await?;
        let (messages, receiver) = mpsc::unbounded_channel();
        tokio::spawn(driver::run_connection(socket, receiver));
        Ok(Self { export, messages })
    }

    /// Writes `data` and makes it durable.
    pub async fn write_fua(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.require_flag(FLAG_SEND_FUA, "FUA")?;
        self.transfer(CMD_WRITE, CMD_FLAG_FUA, offset, data.len(), data).await.map(drop)
    }

    /// Discards a range. Other servers than this crate's may leave its content unspecified.
    pub async fn trim(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.require_flag(FLAG_SEND_TRIM, "TRIM")?;
        self.clear_range(CMD_TRIM, offset, length).await
    }

    /// Completes the requests in flight, then disconnects this client and all its clones.
    pub async fn disconnect(&self) {
        // An error means that the connection has already ended.
        let _ = self.messages.send(Message::Disconnect);
        self.messages.closed().await;
    }

    fn require_flag(&self, flag: u16, feature_name: &str) -> Result<(), BlockError> {
        if self.export.flags & flag == 0 {
            return Err(BlockError::Io(format!("the NBD server does not support {feature_name}")));
        }
        Ok(())
    }

    async fn transfer(
        &self,
        command: u16,
        flags: u16,
        offset: u64,
        length: usize,
        data: Bytes,
    ) -> Result<Bytes, BlockError> {
        check_range(offset, length as u64, self.export.size)?;
        match length {
            0 => Ok(Bytes::new()),
            1..=MAX_PAYLOAD_SIZE => self.execute(command, flags, offset, length.strict_as::<u32>(), data).await,
            _ => Err(BlockError::LimitExceeded(format!(
                "length {length} exceeds the maximum payload of {MAX_PAYLOAD_SIZE} bytes"
            ))),
        }
    }

    async fn clear_range(&self, command: u16, offset: u64, length: u64) -> Result<(), BlockError> {
        check_range(offset, length, self.export.size)?;
        let end = offset + length;
        for start in (offset..end).step_by(MAX_RANGE_LENGTH.strict_as::<usize>()) {
            self.execute(command, 0, start, (end - start).min(MAX_RANGE_LENGTH) as u32, Bytes::new()).await?;
        }
        Ok(())
    }

    async fn execute(
        &self,
        command: u16,
        flags: u16,
        offset: u64,
        length: u32,
        payload: Bytes,
    ) -> Result<Bytes, BlockError> {
        let (completion, result) = oneshot::channel();
        let request = Request { flags, command, cookie: 0, offset, length };
        // A failed send drops `completion`.
        let _ = self.messages.send(Message::Request { request, payload, completion });
        result.await.unwrap_or_else(|_| Err(BlockError::Closed("the NBD connection has ended".into())))
    }
}

#[async_trait]
impl BlockDevice for Client {
    fn size(&self) -> u64 {
        self.export.size
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.transfer(CMD_READ, 0, offset, length, Bytes::new()).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.transfer(CMD_WRITE, 0, offset, data.len(), data).await.map(drop)
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.require_flag(FLAG_SEND_WRITE_ZEROES, "WRITE_ZEROES")?;
        self.clear_range(CMD_WRITE_ZEROES, offset, length).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.require_flag(FLAG_SEND_FLUSH, "FLUSH")?;
        self.execute(CMD_FLUSH, 0, 0, 0, Bytes::new()).await.map(drop)
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        check_range(offset, length, self.export.size)?;
        if !self.export.has_allocation_context {
            return Ok(vec![Extent { length, is_allocated: true }]);
        }
        let mut remaining_length = length.min(MAX_RANGE_LENGTH);
        let mut descriptors =
            self.execute(CMD_BLOCK_STATUS, 0, offset, remaining_length.strict_as::<u32>(), Bytes::new()).await?;
        let mut extents = Vec::new();
        while let (Ok(length), Ok(state)) = (descriptors.try_get_u32(), descriptors.try_get_u32()) {
            // The last extent may extend past the requested range.
            let length = remaining_length.min(length.into());
            remaining_length -= length;
            extents.extend((length > 0).then_some(Extent { length, is_allocated: state & STATE_ZERO == 0 }));
        }
        if extents.is_empty() {
            return Err(BlockError::Io(format!("the NBD server returned no extent at offset {offset}")));
        }
        Ok(extents)
    }
}
