//! Reads the records of a sealed log, whichever part of it has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_format::{LogId, LogStoreAddress, RecordId};
use wakedisk_store::{Class, Requester};

use super::Recoverer;
use super::stalled_reads::StalledReads;
use crate::bucket::{RecordLocation, SlotId, SlotStore, SourceId, StoredRecord};
use crate::error::{EngineError, Result};

/// The main bucket, one log store, or one group of log servers.
#[async_trait]
pub(super) trait LogSource: Send + Sync {
    /// Lists the records of a slot that this takeover has indexed before.
    async fn list_copies(&self, slot: SlotId) -> Result<Vec<StoredRecord>>;

    /// `locations` have one [`ReadUnit`](crate::bucket::ReadUnit). The records are not verified, and one that is missing
    /// may be empty.
    async fn read_records(&self, requester: Requester, locations: &[RecordLocation]) -> Result<Vec<Bytes>>;
}

struct BucketSource {
    log_id: LogId,
    id: SourceId,
    slots: Arc<SlotStore>,
    stalled_reads: Option<StalledReads>,
}

impl BucketSource {
    async fn monitor_read<T>(&self, read: impl Future<Output = T>) -> T {
        match (&self.stalled_reads, self.id) {
            (Some(stalled_reads), SourceId::LogStore(index)) => stalled_reads.monitor_read(index.into(), read).await,
            _ => read.await,
        }
    }
}

#[async_trait]
impl LogSource for BucketSource {
    async fn list_copies(&self, slot: SlotId) -> Result<Vec<StoredRecord>> {
        let commit = self.monitor_read(self.slots.index_slot(Class::Recovery, self.log_id, slot)).await?;
        let mut copies = commit.ok_or_else(|| EngineError::from_missing_object(&slot.format_key(self.log_id)))?.copies;
        copies.iter_mut().for_each(|copy| copy.location.source = self.id);
        Ok(copies)
    }

    async fn read_records(&self, requester: Requester, locations: &[RecordLocation]) -> Result<Vec<Bytes>> {
        self.monitor_read(self.slots.read_records(requester, self.log_id, locations)).await
    }
}

/// All parts of one log.
pub(super) struct LogSources {
    pub log_id: LogId,
    pub log_stores: Vec<LogStoreAddress>,
    /// Those whose replay has failed.
    pub unreadable_records: Mutex<BTreeSet<RecordId>>,
    sources: BTreeMap<SourceId, Result<Arc<dyn LogSource>>>,
}

impl LogSources {
    /// `server_groups` are by number. `stalled_reads` monitors the log stores.
    pub fn new(
        recoverer: &Recoverer,
        log_id: LogId,
        log_stores: &[LogStoreAddress],
        server_groups: impl IntoIterator<Item = (u32, Arc<dyn LogSource>)>,
        stalled_reads: Option<&StalledReads>,
    ) -> Arc<Self> {
        let connect = |address| Ok(recoverer.log_stores.connect(address)?.slots.clone());
        let zonal_buckets = (0..=u8::MAX).map(SourceId::LogStore).zip(log_stores.iter().map(connect));
        let create_source = |(id, slots): (SourceId, Result<Arc<SlotStore>>)| {
            let stalled_reads = stalled_reads.cloned();
            (id, slots.map(|slots| Arc::new(BucketSource { log_id, id, slots, stalled_reads }) as Arc<dyn LogSource>))
        };
        let buckets = zonal_buckets.chain([(SourceId::MainBucket, Ok(recoverer.slots.clone()))]).map(create_source);
        let groups = server_groups.into_iter().map(|(number, source)| (SourceId::ServerGroup(number), Ok(source)));
        let sources = buckets.chain(groups).collect();
        Arc::new(Self { log_id, log_stores: log_stores.to_vec(), unreadable_records: Mutex::default(), sources })
    }

    pub fn get_source(&self, id: SourceId) -> Result<Arc<dyn LogSource>> {
        let describe_absence = || {
            let message = format!("a record is in a log store or server group that log {} does not have", self.log_id);
            Err(EngineError::InvalidArgument(message))
        };
        self.sources.get(&id).map_or_else(describe_absence, Clone::clone)
    }
}
