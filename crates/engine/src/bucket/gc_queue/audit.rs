//! The position of GC's audit.

use std::time::Duration;

use futures::future::join_all;
use wakedisk_format::keys::{self, IndexKind, LabelEntry, TenantIndex};
use wakedisk_format::{GC_AUDIT_KEY, GcAudit, GcEntry, GcScan, encode_object};
use wakedisk_store::{Class, WriteOutcome};

use super::{GcQueue, add_duration, read_object};

/// The prefixes that the audit scans, each with the number of keys in one step. Only `heads/` grows with purged disks. It
/// shows the late uploads to their tombstones, and the heads that lack an entry in the indexes.
fn list_scanned_prefixes() -> [(&'static str, usize); 7] {
    [
        (IndexKind::Live.get_prefix(), 32),
        (IndexKind::Deleted.get_prefix(), 8),
        ("pins/", 32),
        (keys::REFERENCES_PREFIX, 8),
        (keys::LABEL_ENTRIES_PREFIX, 32),
        (keys::TENANT_ENTRIES_PREFIX, 32),
        (keys::HEADS_PREFIX, 4),
    ]
}

/// Returns the entry that examines the pin or the index entry at `object_key`.
pub(crate) fn parse_gc_entry(object_key: &str) -> Option<GcEntry> {
    let parse_index_key = |kind: IndexKind| kind.parse_entry_key(object_key);
    let (tenant, tenant_key) = TenantIndex::parse_key(object_key).unzip();
    let key = parse_index_key(IndexKind::Live).or(parse_index_key(IndexKind::Deleted)).or(tenant_key);
    let label_entries = Vec::from_iter(LabelEntry::parse_key(object_key));
    let pin = keys::parse_pin_key(object_key).or_else(|| keys::parse_pin_copy_key(object_key));
    let entry = GcEntry { key, pin, label_entries, tenant, ..GcEntry::default() };
    (entry != GcEntry::default()).then_some(entry)
}

fn parse_audited_key(object_key: &str) -> Option<GcEntry> {
    keys::parse_head_key(object_key).as_ref().map(GcEntry::from_key).or_else(|| parse_gc_entry(object_key))
}

impl GcQueue {
    /// Advances the audit, and returns the entries that no other host gets in this cycle. A scan begins at most once in
    /// each `cycle_interval`.
    pub async fn take_audit_entries(&self, cycle_interval: Duration) -> Vec<GcEntry> {
        let now = self.clock.get_reading().await.get_time();
        let (previous, etag): (Option<GcAudit>, _) =
            read_object(&self.store, GC_AUDIT_KEY).await.map_or((None, None), |(audit, etag)| (audit.ok(), Some(etag)));
        let previous_scans = previous.map(|audit| audit.scans).unwrap_or_default();
        let advance_scan = async |(prefix, limit): (&str, usize)| {
            let mut scan = match previous_scans.iter().find(|scan| scan.prefix == prefix) {
                Some(scan) if scan.last_key.is_some() => scan.clone(),
                Some(scan) if (scan.started_at..add_duration(scan.started_at, cycle_interval)).contains(&now) => {
                    return (scan.clone(), Vec::new());
                }
                None => return (GcScan { prefix: prefix.to_owned(), last_key: None, started_at: now }, Vec::new()),
                Some(_) => GcScan { prefix: prefix.to_owned(), last_key: None, started_at: now },
            };
            let page = self.store.list_page(Class::Gc.into(), prefix, scan.last_key.as_deref(), limit).await;
            let last_key = page.objects.last().map(|object| object.key.clone());
            scan.last_key = last_key.or(scan.last_key).filter(|_| page.is_truncated);
            (scan, page.objects.iter().filter_map(|object| parse_audited_key(&object.key)).collect())
        };
        let (scans, entries): (Vec<_>, Vec<_>) =
            join_all(list_scanned_prefixes().map(advance_scan)).await.into_iter().unzip();
        if scans == previous_scans {
            return Vec::new();
        }
        let body = encode_object(GC_AUDIT_KEY, &GcAudit { scans, nonce: self.environment.generate_random() });
        let outcome = match etag {
            Some(etag) => self.store.swap(Class::Gc.into(), GC_AUDIT_KEY, &etag, body).await,
            None => self.store.create(Class::Gc.into(), GC_AUDIT_KEY, vec![body]).await,
        };
        let mut entries = if matches!(outcome, WriteOutcome::Written(_)) { entries.concat() } else { Vec::new() };
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        entries.dedup();
        entries
    }
}
