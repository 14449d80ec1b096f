//! What an engine is given at start.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use wakedisk_cache::Cache;
use wakedisk_format::{Codec, DiskName};
use wakedisk_store::{Backend, Environment};

#[derive(Debug, Clone)]
pub struct EngineConfig {
    pub host_name: String,
    /// Where other hosts reach this host's API.
    pub api_url: String,
    /// Bounds written data that is not yet in a pack. Writes wait beyond it.
    pub memory_limit: u64,
    /// Bounds the decoded manifest pages kept in memory.
    pub page_cache_size: u64,
    /// Fails guest requests that take longer. `None` stalls them instead, because one flush error makes ext4
    /// read-only.
    pub request_deadline: Option<Duration>,
    /// The uncompressed bytes of a full pack. Unflushed writes are uploaded in units of this size.
    pub pack_size: u64,
    /// A flush with more uncompressed bytes than this uploads them as a pack of their own.
    pub inline_limit: u64,
    pub pack_codec: Codec,
    /// The identical requests sent for one small read that a guest waits for.
    pub read_hedge_count: usize,
    pub heartbeat_interval: Duration,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            host_name: String::new(),
            api_url: String::new(),
            memory_limit: 1 << 30,
            page_cache_size: 256 << 20,
            request_deadline: None,
            pack_size: 16 << 20,
            inline_limit: 4 << 20,
            pack_codec: Codec::Zstd,
            read_hedge_count: 1,
            heartbeat_interval: Duration::from_secs(1),
        }
    }
}

/// The other hosts.
#[async_trait]
pub trait Peers: Send + Sync + 'static {
    /// Asks the host at `api_url` to put the disk to sleep, and returns whether it did.
    async fn request_sleep(&self, api_url: &str, name: &DiskName) -> bool;
}

pub struct Dependencies {
    pub backend: Arc<dyn Backend>,
    pub cache: Arc<Cache>,
    pub environment: Arc<dyn Environment>,
    pub peers: Arc<dyn Peers>,
}
