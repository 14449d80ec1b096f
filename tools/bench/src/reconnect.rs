//! An NBD client that reconnects and repeats its unanswered requests, as QEMU does with `reconnect-delay`.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_block::{BlockDevice, BlockError, Extent};
use wakedisk_nbd::Client;

/// Precedes the NBD URI of a disk whose guest reconnects.
pub const URI_PREFIX: &str = "reconnect+";
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReconnectingClient {
    uri: String,
    size: u64,
    /// The number of reconnections so far, and the newest connection.
    connection: Mutex<(u64, Client)>,
}

impl ReconnectingClient {
    pub async fn connect(uri: &str) -> anyhow::Result<Self> {
        let client = Client::connect(uri).await?;
        Ok(Self { uri: uri.to_owned(), size: client.size(), connection: Mutex::new((0, client)) })
    }

    async fn send_request<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T, BlockError>
    where
        F: Future<Output = Result<T, BlockError>>,
    {
        let deadline = Instant::now() + RECONNECT_TIMEOUT;
        loop {
            let (number, client) = self.connection.lock().await.clone();
            match send(client).await {
                Err(BlockError::Closed(_)) if Instant::now() < deadline => {}
                result => return result,
            }
            let mut connection = self.connection.lock().await;
            while connection.0 == number && Instant::now() < deadline {
                match Client::connect(&self.uri).await {
                    Ok(client) => *connection = (number + 1, client),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
            }
        }
    }
}

#[async_trait]
impl BlockDevice for ReconnectingClient {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.send_request(|client| async move { client.read(offset, length).await }).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        let data = &data;
        self.send_request(|client| async move { client.write(offset, data.clone()).await }).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.send_request(|client| async move { client.write_zeroes(offset, length).await }).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.send_request(|client| async move { client.flush().await }).await
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.send_request(|client| async move { client.get_extents(offset, length).await }).await
    }
}
