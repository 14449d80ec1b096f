//! A served device, and a client that sends arbitrary frames.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use bytes::{BufMut, Bytes};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use wakedisk_block::BlockDevice;
use wakedisk_nbd::protocol::*;
use wakedisk_nbd::{Client, Server};

pub const EXPORT_NAME: &str = "disk";
pub const MIB: usize = 1 << 20;
/// How long a test watches for something that must not happen.
pub const OBSERVATION_PERIOD: Duration = Duration::from_millis(300);

pub struct Fixture<D> {
    pub device: Arc<D>,
    pub server: Server,
    pub socket_path: PathBuf,
    pub directory: TempDir,
}

impl<D: BlockDevice> Fixture<D> {
    pub fn new(device: D) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("nbd.sock");
        let device = Arc::new(device);
        let server = Server::bind(&socket_path, EXPORT_NAME, device.clone()).unwrap();
        Self { device, server, socket_path, directory }
    }

    pub async fn connect(&self) -> Client {
        Client::connect(self.server.uri()).await.unwrap()
    }

    /// Returns a connection on which the next frame is an option.
    pub async fn connect_negotiating(&self) -> UnixStream {
        let mut stream = UnixStream::connect(&self.socket_path).await.unwrap();
        stream.read_exact(&mut [0; 18]).await.unwrap();
        stream.write_u32(FLAG_FIXED_NEWSTYLE.into()).await.unwrap();
        stream
    }

    /// Returns a transmitting connection with simple replies.
    pub async fn connect_raw(&self) -> UnixStream {
        let mut stream = self.connect_negotiating().await;
        stream.write_all(&encode_option(OPT_EXPORT_NAME, EXPORT_NAME.as_bytes())).await.unwrap();
        assert_eq!(stream.read_u64().await.unwrap(), self.device.size());
        stream.read_exact(&mut [0; 126]).await.unwrap();
        stream
    }
}

pub fn encode_option(option: u32, data: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    frame.put_u64(OPTION_MAGIC);
    frame.put_u32(option);
    put_string(&mut frame, data);
    frame
}

pub fn encode_request(command: u16, flags: u16, offset: u64, length: usize) -> Vec<u8> {
    Request { flags, command, cookie: 7, offset, length: length.strict_as::<u32>() }.encode().to_vec()
}

/// Reads the header of a simple reply, and returns its error code.
pub async fn read_error_code(stream: &mut UnixStream) -> u32 {
    assert_eq!(stream.read_u32().await.unwrap(), SIMPLE_REPLY_MAGIC);
    let error_code = stream.read_u32().await.unwrap();
    assert_eq!(stream.read_u64().await.unwrap(), 7);
    error_code
}

pub fn generate_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}
