//! Connections to log servers, and the names of their streams.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_format::{BucketId, LogId};
use wakedisk_log_protocol::{LogServerClient, LogServerConnector, StreamId};

use crate::error::{EngineError, Result};

pub(crate) fn create_stream_id(bucket_id: BucketId, log_id: LogId, group_number: u32) -> StreamId {
    StreamId { bucket_id: bucket_id.into(), log_id: log_id.into(), group_number }
}

/// The log servers that this host has used: its own, and those of the logs that it has recovered or checked.
pub(crate) struct LogServers {
    /// Those in this host's settings.
    pub own_urls: Vec<String>,
    connector: Option<LogServerConnector>,
    clients: Mutex<BTreeMap<String, Arc<dyn LogServerClient>>>,
}

impl LogServers {
    pub fn new(connector: Option<LogServerConnector>, own_urls: Vec<String>) -> Arc<Self> {
        Arc::new(Self { own_urls, connector, clients: Mutex::default() })
    }

    /// Returns the one client of `url`, without a request. It sends this host's token, so `url` must come from the
    /// host's settings or from a descriptor in its main bucket, and never from a request.
    pub fn connect(&self, url: &str) -> Result<Arc<dyn LogServerClient>> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(url) {
            return Ok(client.clone());
        }
        let connector = self.connector.as_ref().ok_or_else(|| "this host has no connector".to_owned());
        let client = connector
            .and_then(|connect| connect(url))
            .map_err(|cause| EngineError::Store(format!("cannot use log server {url}: {cause}")))?;
        clients.insert(url.to_owned(), client.clone());
        Ok(client)
    }
}
