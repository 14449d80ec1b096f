//! Connections to log stores, which hold the slots of lane groups and the markers of those groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use wakedisk_format::{LogId, LogStoreAddress, Marker, encode_object, get_log_store_index, keys};
use wakedisk_store::{Backend, Class, Environment, ProbeError, Store, WriteOutcome, probe_store};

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
    environment: Arc<dyn Environment>,
    probed: OnceCell<()>,
}

impl LogStore {
    /// Checks that the store honours conditional writes, unless that has succeeded before.
    pub async fn probe_once(&self) -> Result<(), ProbeError> {
        self.probed.get_or_try_init(|| probe_store(&*self.backend, &*self.environment)).await.copied()
    }

    /// Returns whether the marker was written. Rule `WriteMarkerOnce`: it counts only after a swap, so a duplicate of
    /// either request that arrives after the bucket was emptied cannot restore it.
    pub async fn write_marker(&self, log_id: LogId, group_number: u32) -> bool {
        let (key, requester) = (keys::format_group_marker_key(log_id, group_number), Class::Control.into());
        let marker = encode_object(&key, &Marker);
        match self.store.create(requester, &key, vec![PENDING_MARKER]).await {
            WriteOutcome::Written(etag) => {
                matches!(self.store.swap(requester, &key, &etag, marker).await, WriteOutcome::Written(_))
            }
            WriteOutcome::Conflict(object) => object.bytes == marker,
            WriteOutcome::Missing => false,
        }
    }

    /// Fails if the bucket has been emptied since it got the marker, or is another bucket.
    pub async fn check_marker(&self, class: Class, log_id: LogId, group_number: u32) -> Result<()> {
        let key = keys::format_group_marker_key(log_id, group_number);
        match self.store.get(class.into(), &key, None).await {
            Some(object) if object.bytes == encode_object(&key, &Marker) => Ok(()),
            _ => Err(EngineError::Damaged(format!("it has no marker {key}, so it was emptied or is another bucket"))),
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
        let store = Arc::new(Store::new(backend.clone(), environment.clone()));
        let slots = SlotStore::new(store.clone(), Deleter::new(store.clone()), self.memory.clone());
        let log_store = Arc::new(LogStore { address, store, slots, backend, environment, probed: OnceCell::new() });
        connected.insert(log_store.address.clone(), log_store.clone());
        Ok(log_store)
    }

    pub fn connect_all(&self, addresses: &[LogStoreAddress]) -> Result<Vec<Arc<LogStore>>> {
        addresses.iter().map(|address| self.connect(address)).collect()
    }

    /// Returns the bucket of `lane`, in a log whose descriptor names `addresses`.
    pub fn get_lane_slots(&self, addresses: &[LogStoreAddress], lane: usize) -> Result<Arc<SlotStore>> {
        let Some(index) = get_log_store_index(lane) else { return Ok(self.main_slots.clone()) };
        let describe_lane = || EngineError::InvalidArgument(format!("lane {lane} is in no log store of its log"));
        Ok(self.connect(addresses.get(index).ok_or_else(describe_lane)?)?.slots.clone())
    }
}
