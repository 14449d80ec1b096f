//! The keys of the indexes' entries. A LIST response has no checksum, so each key ends with one of its own.

use crate::{DiskKey, DiskName, LogId, TenantName};

/// Holds the entries of the disks that each host holds, has suspended or has lost in a takeover.
pub const HOLDER_ENTRIES_PREFIX: &str = "held/";
/// Holds the batches that stand for such entries until they are written.
pub const HOLDER_BATCHES_PREFIX: &str = "held-batches/";
/// Holds an entry for each label of each live disk.
pub const LABEL_ENTRIES_PREFIX: &str = "labels/";

/// An index of heads, in the order of their keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexKind {
    /// Has every head that is `Live`.
    Live,
    /// Has every head that is soft-deleted, or is a tombstone that GC has not finished.
    Deleted,
}

impl IndexKind {
    pub fn get_prefix(self) -> &'static str {
        match self {
            Self::Live => "live/",
            Self::Deleted => "deleted/",
        }
    }

    pub fn format_entry_key(self, key: &DiskKey) -> String {
        format_entry_key(self.get_prefix(), key)
    }

    pub fn parse_entry_key(self, key: &str) -> Option<DiskKey> {
        parse_entry_key(self.get_prefix(), key)
    }
}

pub const TENANT_ENTRIES_PREFIX: &str = "owned/";
/// Some stores do not list directories whose names have certain suffixes, so the suffix is fixed.
const TENANT_SUFFIX: &str = ".disks/";

/// The index of a tenant's heads that are live or soft-deleted, or are being imported.
#[derive(Debug, Clone, Copy)]
pub struct TenantIndex<'a>(pub &'a TenantName);

impl TenantIndex<'_> {
    pub fn get_prefix(self) -> String {
        format!("{TENANT_ENTRIES_PREFIX}{}{TENANT_SUFFIX}", self.0)
    }

    /// Parses an entry of any tenant.
    pub fn parse_key(key: &str) -> Option<(TenantName, DiskKey)> {
        let tenant = key.strip_prefix(TENANT_ENTRIES_PREFIX)?.split_once(TENANT_SUFFIX)?.0.parse().ok()?;
        let disk_key = TenantIndex(&tenant).parse_entry_key(key)?;
        Some((tenant, disk_key))
    }

    pub fn format_entry_key(self, key: &DiskKey) -> String {
        format_entry_key(&self.get_prefix(), key)
    }

    pub fn parse_entry_key(self, key: &str) -> Option<DiskKey> {
        parse_entry_key(&self.get_prefix(), key)
    }
}

fn format_entry_key(prefix: &str, key: &DiskKey) -> String {
    append_checksum(format!("{prefix}{}/{:08x}", key.name, key.incarnation))
}

fn parse_entry_key(prefix: &str, key: &str) -> Option<DiskKey> {
    let (name, suffix) = key.strip_prefix(prefix)?.split_once('/')?;
    let incarnation = u32::from_str_radix(suffix.get(..8)?, 16).ok()?;
    Some(DiskKey { name: name.parse().ok()?, incarnation }).filter(|parsed| format_entry_key(prefix, parsed) == key)
}

/// Says that a head of `disk_name` may name the log `log_id` of the host `host_name`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct HolderEntry {
    pub host_name: String,
    pub disk_name: DiskName,
    pub log_id: LogId,
    /// Keeps a late DELETE from removing the entry of a later wake.
    pub nonce: u64,
}

impl HolderEntry {
    /// The fixed start of the last segment keeps a `host_name` such as `..` from being read as a path.
    pub fn format_host_prefix(host_name: &str) -> String {
        format!("{HOLDER_ENTRIES_PREFIX}host-{host_name}/")
    }

    pub fn format_key(&self) -> String {
        let Self { host_name, disk_name, log_id, nonce } = self;
        append_checksum(format!("{}{disk_name}/{log_id}-{nonce:016x}", Self::format_host_prefix(host_name)))
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        let mut segments = key.strip_prefix(HOLDER_ENTRIES_PREFIX)?.strip_prefix("host-")?.rsplitn(3, '/');
        let (log_id, suffix) = segments.next()?.split_once('-')?;
        let entry = Self {
            disk_name: segments.next()?.parse().ok()?,
            host_name: segments.next().filter(|host_name| !host_name.contains('/'))?.to_owned(),
            log_id: log_id.parse().ok()?,
            nonce: u64::from_str_radix(suffix.get(..16)?, 16).ok()?,
        };
        (entry.format_key() == key).then_some(entry)
    }
}

/// The key of a [`HolderBatch`](crate::HolderBatch). It has the fields that the batch's entries share.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct HolderBatchKey {
    pub host_name: String,
    pub log_id: LogId,
    pub nonce: u64,
}

impl HolderBatchKey {
    pub fn format_host_prefix(host_name: &str) -> String {
        format!("{HOLDER_BATCHES_PREFIX}host-{host_name}/")
    }

    pub fn format(&self) -> String {
        let Self { host_name, log_id, nonce } = self;
        append_checksum(format!("{}{log_id}-{nonce:016x}", Self::format_host_prefix(host_name)))
    }

    pub fn parse(key: &str) -> Option<Self> {
        let (host_name, suffix) = key.strip_prefix(HOLDER_BATCHES_PREFIX)?.strip_prefix("host-")?.split_once('/')?;
        let (log_id, suffix) = suffix.split_once('-')?;
        let nonce = u64::from_str_radix(suffix.get(..16)?, 16).ok()?;
        Some(Self { host_name: host_name.to_owned(), log_id: log_id.parse().ok()?, nonce })
            .filter(|parsed| parsed.format() == key)
    }

    pub fn build_entry(&self, disk_name: &DiskName) -> HolderEntry {
        let Self { host_name, log_id, nonce } = self.clone();
        HolderEntry { host_name, disk_name: disk_name.clone(), log_id, nonce }
    }
}

/// Says that the head at `disk_key` may have a label with `label_hash`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct LabelEntry {
    pub label_hash: u64,
    pub disk_key: DiskKey,
    /// That of the head. Keeps a late DELETE from removing the entry of a label that has been set again.
    pub label_version: u64,
}

impl LabelEntry {
    /// A collision only costs a listing the reads of further heads.
    pub fn hash_label(key: &str, value: &str) -> u64 {
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, format!("{key}={value}").as_bytes())
    }

    pub fn format_label_prefix(label_hash: u64) -> String {
        format!("{LABEL_ENTRIES_PREFIX}{label_hash:016x}/")
    }

    pub fn format_key(&self) -> String {
        let Self { label_hash, disk_key: DiskKey { name, incarnation }, label_version } = self;
        append_checksum(format!(
            "{}{name}/{incarnation:08x}-{label_version:016x}",
            Self::format_label_prefix(*label_hash)
        ))
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        let mut segments = key.strip_prefix(LABEL_ENTRIES_PREFIX)?.split('/');
        let (label_hash, name) = (u64::from_str_radix(segments.next()?, 16).ok()?, segments.next()?.parse().ok()?);
        let mut fields = segments.next()?.split('-');
        let disk_key = DiskKey { name, incarnation: u32::from_str_radix(fields.next()?, 16).ok()? };
        let entry = Self { label_hash, disk_key, label_version: u64::from_str_radix(fields.next()?, 16).ok()? };
        (entry.format_key() == key).then_some(entry)
    }
}

fn append_checksum(key: String) -> String {
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, key.as_bytes());
    format!("{key}-{checksum:08x}")
}

#[test]
fn refuses_a_key_with_any_flipped_bit() {
    let disk_key = DiskKey { name: "disk".parse().unwrap(), incarnation: 10 };
    let entry =
        HolderEntry { host_name: "..".to_owned(), disk_name: disk_key.name.clone(), log_id: 7.into(), nonce: 1 };
    let (live_key, holder_key) = (IndexKind::Live.format_entry_key(&disk_key), entry.format_key());
    let label_entry =
        LabelEntry { label_hash: LabelEntry::hash_label("a", "b"), disk_key: disk_key.clone(), label_version: 3 };
    let label_key = label_entry.format_key();
    assert_eq!(LabelEntry::parse_key(&label_key), Some(label_entry));
    assert_eq!(IndexKind::Live.parse_entry_key(&live_key), Some(disk_key));
    assert_eq!(HolderEntry::parse_key(&holder_key), Some(entry));
    let batch_key = HolderBatchKey { host_name: "..".to_owned(), log_id: 7.into(), nonce: 1 };
    assert_eq!(HolderBatchKey::parse(&batch_key.format()).as_ref(), Some(&batch_key));
    for key in [live_key, holder_key, label_key, batch_key.format()] {
        for bit in 0..8 * key.len() {
            let mut bytes = key.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let corrupted = String::from_utf8_lossy(&bytes);
            assert_eq!((IndexKind::Live.parse_entry_key(&corrupted), HolderEntry::parse_key(&corrupted)), (None, None));
            assert_eq!((LabelEntry::parse_key(&corrupted), HolderBatchKey::parse(&corrupted)), (None, None));
        }
    }
}
