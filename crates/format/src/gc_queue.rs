//! GC's queue of work, its clock and the progress of its audit. Times are milliseconds on that clock.

use crate::keys::LabelEntry;
use crate::{DiskId, DiskKey, LogId, PinId, TenantName};

pub const GC_CLOCK_KEY: &str = "gc/clock";
pub const GC_AUDIT_KEY: &str = "gc/audit";
pub const GC_QUEUE_PREFIX: &str = "gc/queue/";

/// A time that all hosts share, and that runs no faster than their monotonic clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GcClock {
    /// Random. The times of a clock that has replaced a lost one are unrelated to that one's.
    pub id: u64,
    pub time: u64,
    /// The most by which the `time` of the next version exceeds this one.
    pub max_step: u64,
}

/// Shows that one version of an object was current before the clock `clock_id` reached `started_at`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GcTimer {
    /// The XXH3 of the object's key and ETag.
    pub version_hash: u64,
    pub clock_id: u64,
    pub started_at: u64,
}

/// A request to examine `pin`, and once that is gone, the head at `key`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GcEntry {
    pub key: Option<DiskKey>,
    pub pin: Option<PinId>,
    /// If set, the entry applies only to a live head in this epoch that nobody holds. Any other has its own entry.
    pub epoch: Option<u64>,
    /// If set, the entry applies only to a head that nobody holds, and whose next snapshot expires at this Unix second.
    pub expires_at: Option<u64>,
    /// If set, the entry stands for the heads that still name this log, which its recovery had no reason to swap.
    pub recovered_log: Option<LogId>,
    /// Entries of one head, to be removed if no version of it can need them.
    pub label_entries: Vec<LabelEntry>,
    /// If set, the entry stands only for the entry of `key` in this tenant's index, which a final tombstone does not name.
    pub tenant: Option<TenantName>,
    pub timers: Vec<GcTimer>,
    /// The examinations in a row that have failed or were preempted.
    pub failure_count: u32,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GcBatch {
    pub entries: Vec<GcEntry>,
    /// Other hosts leave the batch alone until then.
    pub claimed_until: u64,
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GcBatchKey {
    pub due_at: u64,
    pub nonce: u64,
    /// The log that holds the batch's disks, if the batch is a notice for its host.
    pub recipient: Option<LogId>,
}

/// The position of the audit in the keys with one prefix.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GcScan {
    pub prefix: String,
    /// `None` between two cycles.
    pub last_key: Option<String>,
    /// When the current or last cycle began.
    pub started_at: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GcAudit {
    pub scans: Vec<GcScan>,
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
}

/// Names purged disks whose packs GC has deleted, wholly or in part.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PurgeNotice {
    /// Their forks still need some packs.
    pub disk_ids: Vec<DiskId>,
    /// Nothing needs any of their packs.
    pub collected_ids: Vec<DiskId>,
}

impl PurgeNotice {
    pub const KEY_PREFIX: &str = "gc/purged/";

    pub fn format_key(nonce: u64) -> String {
        format!("{}{nonce:016x}", Self::KEY_PREFIX)
    }

    pub fn parse_key(key: &str) -> Option<u64> {
        u64::from_str_radix(key.strip_prefix(Self::KEY_PREFIX)?, 16)
            .ok()
            .filter(|nonce| Self::format_key(*nonce) == key)
    }
}

/// The key of a marker: the host of `log_id` has begun or completed a comparison of the ids of all disks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IdScanKey {
    pub is_complete: bool,
    pub log_id: LogId,
}

impl IdScanKey {
    pub const PREFIX: &str = "gc/id-scans/";

    /// Complete scans sort first.
    pub fn format_key(self) -> String {
        format!("{}{}-{}", Self::PREFIX, if self.is_complete { "complete" } else { "started" }, self.log_id)
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        let (state, log_id) = key.strip_prefix(Self::PREFIX)?.split_once('-')?;
        Some(Self { is_complete: state == "complete", log_id: log_id.parse().ok()? })
            .filter(|parsed| parsed.format_key() == key)
    }
}

impl GcEntry {
    pub fn from_key(key: &DiskKey) -> Self {
        Self { key: Some(key.clone()), ..Self::default() }
    }
}

impl GcBatchKey {
    pub fn format(&self) -> String {
        let recipient = self.recipient.map(|log_id| format!("-{log_id}")).unwrap_or_default();
        format!("{GC_QUEUE_PREFIX}{:016x}-{:016x}{recipient}", self.due_at, self.nonce)
    }

    pub fn parse(key: &str) -> Option<Self> {
        let mut fields = key.strip_prefix(GC_QUEUE_PREFIX)?.split('-');
        let mut parse_number = || u64::from_str_radix(fields.next()?, 16).ok();
        let (due_at, nonce) = (parse_number()?, parse_number()?);
        let parsed = Self { due_at, nonce, recipient: fields.next().and_then(|field| field.parse().ok()) };
        (parsed.format() == key).then_some(parsed)
    }
}
