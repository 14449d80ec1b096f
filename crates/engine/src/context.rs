//! The services that all disks of a host share.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use wakedisk_store::{Environment, Store};

use crate::config::{Dependencies, EngineConfig};
use crate::fetcher::Fetcher;
use crate::gc::Collector;
use crate::log::OwnLogs;
use crate::manifest::PageCache;
use crate::memory::MemoryBudget;
use crate::metrics::Counters;
use crate::peers::Peers;
use crate::prefetch::Prefetcher;
use crate::takeover::Recoveries;

pub(crate) struct Context {
    pub config: EngineConfig,
    pub environment: Arc<dyn Environment>,
    pub store: Arc<Store>,
    pub fetcher: Arc<Fetcher>,
    pub pages: PageCache,
    pub prefetcher: Prefetcher,
    pub memory: Arc<MemoryBudget>,
    pub peers: Arc<dyn Peers>,
    pub logs: OwnLogs,
    pub recoveries: Recoveries,
    pub collector: Collector,
    pub counters: Counters,
    pub shutdown: CancellationToken,
}

impl Context {
    pub fn new(config: EngineConfig, Dependencies { backend, cache, environment, peers }: Dependencies) -> Arc<Self> {
        let store = Arc::new(Store::new(backend, environment.clone()));
        let fetcher = Arc::new(Fetcher::new(&config, store.clone(), cache, environment.clone()));
        Arc::new(Self {
            pages: PageCache::new(fetcher.clone(), config.page_cache_size),
            prefetcher: Prefetcher::new(&config, fetcher.cache().capacity()),
            memory: Arc::new(MemoryBudget::new(config.memory_limit)),
            logs: OwnLogs::default(),
            recoveries: Recoveries::default(),
            collector: Collector::new(&config.gc),
            counters: Counters::default(),
            shutdown: CancellationToken::new(),
            config,
            environment,
            store,
            fetcher,
            peers,
        })
    }

    /// Runs `task` until it ends or the engine shuts down.
    pub fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.shutdown.clone();
        self.environment.spawn(async move {
            shutdown.run_until_cancelled(task).await;
        });
    }
}
