//! Three in-memory log stores.

use std::sync::Arc;

use wakedisk_engine::{LOG_STORE_COUNT, LogStoreAddress, LogStoreConnector};

use crate::{Connection, MemoryStore};

#[derive(Clone)]
pub struct Zones(pub [MemoryStore; LOG_STORE_COUNT]);

/// One host's network paths to the log stores.
#[derive(Clone)]
pub struct ZoneConnections(pub [Arc<Connection>; LOG_STORE_COUNT]);

impl Default for Zones {
    fn default() -> Self {
        Self(std::array::from_fn(|_| MemoryStore::with_unique_etags()))
    }
}

impl Zones {
    pub fn list_addresses() -> Vec<LogStoreAddress> {
        let get_address = |index| LogStoreAddress { url: format!("s3://zone-{index}"), endpoint: String::new() };
        (0..LOG_STORE_COUNT).map(get_address).collect()
    }

    /// Returns independent stores with the objects that exist now.
    pub fn copy(&self) -> Self {
        Self(self.0.each_ref().map(MemoryStore::copy))
    }

    pub fn erase_zone(&self, index: usize) {
        self.0[index].list_keys("").iter().for_each(|key| self.0[index].set_object(key, None));
    }

    /// Returns clients with a latency of 4 to 8 ms and no faults.
    pub fn connect(&self, seed: u64) -> ZoneConnections {
        ZoneConnections(std::array::from_fn(|index| {
            let connection = self.0[index].connect(seed << 2 | index as u64);
            connection.set_latency(4..9);
            connection
        }))
    }
}

impl ZoneConnections {
    pub fn create_connector(&self) -> LogStoreConnector {
        let connections = self.0.clone();
        Arc::new(move |address| {
            let index =
                Zones::list_addresses().iter().position(|other| other.url == address.url).ok_or("unknown bucket")?;
            Ok(connections[index].clone())
        })
    }
}
