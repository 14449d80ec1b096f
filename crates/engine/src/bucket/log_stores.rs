//! Connections to log stores, which hold the slots of lane groups and the markers of those groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use wakedisk_format::{FormatError, GroupMarker, LogId, LogStoreAddress, decode_object, encode_object, keys};
use wakedisk_store::{Backend, Capabilities, Class, Environment, ProbeError, Store, WriteOutcome, probe_store};

use super::deleter::Deleter;
use super::slots::SlotStore;
use crate::error::{EngineError, Result};
use crate::util::memory::MemoryBudget;

/// The body of a marker that does not count yet.
const PENDING_MARKER: Bytes = Bytes::from_static(b"pending");

/// Creates the client of a log store, without a request.
pub type LogStoreConnector = Arc<dyn Fn(&LogStoreAddress) -> Result<Arc<dyn Backend>, String> + Send + Sync>;

/// Has its own request scheduler, so that its failures and throttling delay no other bucket.
pub(crate) struct LogStore {
    pub address: LogStoreAddress,
    pub store: Arc<Store>,
    pub slots: Arc<SlotStore>,
    backend: Arc<dyn Backend>,
    pub environment: Arc<dyn Environment>,
    probed: OnceCell<Capabilities>,
}

impl LogStore {
    /// Checks that the store honours conditional writes, unless that has succeeded before.
    pub async fn probe_once(&self) -> Result<(), ProbeError> {
        self.probed.get_or_try_init(|| probe_store(&*self.backend, &*self.environment)).await.map(drop)
    }

    /// Returns whether the marker was written. Rule `WriteMarkerOnce`: it counts only after a swap, so a duplicate of
    /// either request that arrives after the bucket was emptied cannot restore it. Of several addresses of one bucket,
    /// at most one succeeds.
    pub async fn write_marker(&self, log_id: LogId, group_number: u32, store_index: usize) -> bool {
        let (key, requester) = (keys::format_group_marker_key(log_id, group_number), Class::Control.into());
        let marker = encode_object(&key, &GroupMarker { store_index: Some(store_index.strict_as()) });
        match self.store.create(requester, &key, vec![PENDING_MARKER]).await {
            WriteOutcome::Written(etag) => {
                matches!(self.store.swap(requester, &key, &etag, marker).await, WriteOutcome::Written(_))
            }
            WriteOutcome::Conflict(object) => object.bytes == marker,
            WriteOutcome::Missing => false,
        }
    }

    /// Returns the index under which this bucket joined the group. A marker of format 2 has none. Fails if the bucket
    /// has been emptied since, or never joined.
    pub async fn read_marker(&self, class: Class, log_id: LogId, group_number: u32) -> Result<Option<usize>> {
        let key = keys::format_group_marker_key(log_id, group_number);
        let object = self.store.get(class.into(), &key, None).await;
        match object.map(|object| decode_object(&key, &object.bytes)) {
            Some(Ok(GroupMarker { store_index })) => Ok(store_index.map(usize::from)),
            Some(Err(error @ FormatError::UnsupportedVersion { .. })) => {
                Err(EngineError::from_format_error(&key, error))
            }
            _ => Err(EngineError::Damaged(format!("it has no marker {key}, so it was emptied or is another bucket"))),
        }
    }

    /// Rule `CheckStoreIdentity`. Fails unless this is the bucket that joined the group as `store_index`.
    pub async fn check_marker(&self, class: Class, log_id: LogId, group_number: u32, store_index: usize) -> Result<()> {
        match self.read_marker(class, log_id, group_number).await? {
            Some(actual) if actual != store_index => Err(EngineError::Damaged(format!(
                "its address reaches the bucket of log store {actual}, expected that of log store {store_index}"
            ))),
            _ => Ok(()),
        }
    }

    /// Describes why a request has had no answer.
    pub fn describe_stall(&self) -> String {
        self.store.health().get_stall_cause().unwrap_or_else(|| "it does not respond".to_owned())
    }
}

/// The log stores that this host has used: its own, and those of the logs that it has recovered or checked.
pub(crate) struct LogStores {
    pub connector: Option<LogStoreConnector>,
    pub environment: Arc<dyn Environment>,
    pub memory: Arc<MemoryBudget>,
    pub main_slots: Arc<SlotStore>,
    pub connected: Mutex<BTreeMap<LogStoreAddress, Arc<LogStore>>>,
}

impl LogStores {
    pub fn connect(&self, address: &LogStoreAddress) -> Result<Arc<LogStore>> {
        let mut connected = self.connected.lock();
        if let Some(log_store) = connected.get(address) {
            return Ok(log_store.clone());
        }
        let connector = self.connector.as_ref().ok_or_else(|| "this host has no connector".to_owned());
        let backend = connector
            .and_then(|connect| connect(address))
            .map_err(|cause| EngineError::Store(format!("cannot use log store {address}: {cause}")))?;
        let (environment, address) = (self.environment.clone(), address.clone());
        let store = Arc::new(self.main_slots.get_store().connect_sibling(backend.clone()));
        let slots =
            SlotStore::new(store.clone(), Deleter::new(store.clone(), self.environment.clone()), self.memory.clone());
        let log_store = Arc::new(LogStore { address, store, slots, backend, environment, probed: OnceCell::new() });
        connected.insert(log_store.address.clone(), log_store.clone());
        Ok(log_store)
    }

    pub fn connect_all(&self, addresses: &[LogStoreAddress]) -> Result<Vec<Arc<LogStore>>> {
        addresses.iter().map(|address| self.connect(address)).collect()
    }
}
