//! Packs, the manifests in them, and the caches in front of them.

pub mod cache_erasure;
pub mod fetcher;
pub mod in_flight;
pub mod index;
pub mod inventory;
pub mod layer;
pub mod manifest;
pub mod memory_blocks;
pub mod page_cache;
mod pending_uploads;
pub mod reader;
pub mod rewrite;
mod small_runs;
pub mod views;
pub mod writer;

use std::sync::Arc;

use tokio::sync::Semaphore;
use wakedisk_cache::Cache;
use wakedisk_format::{DiskId, keys};
use wakedisk_store::{Environment, Requester, Store};

use self::fetcher::Fetcher;
use self::inventory::{Inventory, InventoryRegistry, add_to_inventory};
use self::page_cache::PageCache;
use self::pending_uploads::PendingUploads;
use self::reader::PackReader;
use crate::config::EngineConfig;
use crate::tenants::KeyProvider;
use crate::util::memory::MemoryBudget;

/// Bounds the memory of background merges: each holds one batch of a scan and one pack.
const MAX_BACKGROUND_MERGE_COUNT: usize = 4;

/// A host's access to packs. [`writer::PackWriter`] writes through it.
pub(crate) struct PackStore {
    pub reader: Arc<PackReader>,
    pub fetcher: Arc<Fetcher>,
    pub pages: PageCache,
    pub keys: Arc<KeyProvider>,
    /// The packs of each awake disk that GC has registered.
    pub inventories: InventoryRegistry,
    pub pending_uploads: PendingUploads,
    pub background_merges: Semaphore,
    config: Arc<EngineConfig>,
    environment: Arc<dyn Environment>,
    store: Arc<Store>,
    pub memory: Arc<MemoryBudget>,
}

impl PackStore {
    pub fn new(config: Arc<EngineConfig>, reader: PackReader, cache: Arc<Cache>, keys: Arc<KeyProvider>) -> Arc<Self> {
        let (environment, store, memory) = (reader.environment.clone(), reader.store.clone(), reader.memory.clone());
        let reader = Arc::new(reader);
        let fetcher = Arc::new(Fetcher::new(&config, reader.clone(), cache, environment.clone()));
        let pages = PageCache::new(fetcher.clone(), config.page_cache_size);
        Arc::new(Self {
            reader,
            fetcher,
            pages,
            keys,
            inventories: InventoryRegistry::default(),
            pending_uploads: PendingUploads::default(),
            background_merges: Semaphore::new(MAX_BACKGROUND_MERGE_COUNT),
            config,
            environment,
            store,
            memory,
        })
    }

    pub async fn list_packs(&self, requester: Requester, disk_ids: Vec<DiskId>) -> Inventory {
        let prefixes: Vec<String> = disk_ids.into_iter().map(keys::format_packs_prefix).collect();
        let listings: Vec<_> = prefixes.iter().map(|prefix| self.store.list_all(requester, prefix, None)).collect();
        let mut inventory = Inventory::new();
        futures::future::join_all(listings).await.iter().for_each(|objects| add_to_inventory(&mut inventory, objects));
        inventory
    }
}
