//! Checks after every change to the bucket that the indexes hide no disk, and that each entry has a head.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use bytes::Bytes;
use wakedisk_format::keys::{self, HolderBatchKey, HolderEntry, IndexKind, LabelEntry};
use wakedisk_format::{
    DiskKey, DiskName, DiskState, Head, HolderBatch, LogDescriptor, LogId, LogState, ReleaseReason, decode_object,
};

/// A copy of the objects that the checks need, since an observer cannot read the store.
#[derive(Default)]
pub struct IndexObserver {
    heads: BTreeMap<DiskKey, Head>,
    entries: BTreeSet<(IndexKind, DiskKey)>,
    holder_entries: BTreeSet<HolderEntry>,
    holder_batches: BTreeMap<HolderBatchKey, Vec<HolderEntry>>,
    label_entries: BTreeSet<LabelEntry>,
    recovered_descriptor_keys: BTreeSet<String>,
    /// Swaps that landed after the recovery of their log. They have held nothing, and need no entry.
    late_holders: BTreeSet<(DiskKey, LogId)>,
}

fn update_set<T: Ord>(set: &mut BTreeSet<T>, value: T, is_member: bool) {
    _ = if is_member { set.insert(value) } else { set.remove(&value) };
}

impl IndexObserver {
    pub fn check_change(&mut self, object_key: &str, body: Option<&Bytes>) -> anyhow::Result<()> {
        if let Some(key) = HolderBatchKey::parse(object_key) {
            let batch: HolderBatch = body.and_then(|body| decode_object(object_key, body).ok()).unwrap_or_default();
            let entries = batch.disk_names.iter().map(|name| key.build_entry(name)).collect();
            let previous = self.holder_batches.insert(key, entries).unwrap_or_default();
            let is_affected = |key: &&DiskKey| previous.iter().any(|entry| entry.disk_name == key.name);
            return self.heads.keys().filter(is_affected).try_for_each(|key| self.check_head(key));
        }
        match self.record_change(object_key, body) {
            Some(name) => self.heads.keys().filter(|key| key.name == name).try_for_each(|key| self.check_head(key))?,
            None => return Ok(()),
        }
        let orphan = self.entries.iter().find(|(_, key)| !self.heads.contains_key(key));
        ensure!(orphan.is_none(), "the entry {orphan:?} has no head");
        Ok(())
    }

    /// Returns the name that the change concerns.
    fn record_change(&mut self, object_key: &str, body: Option<&Bytes>) -> Option<DiskName> {
        for kind in [IndexKind::Live, IndexKind::Deleted] {
            if let Some(key) = kind.parse_entry_key(object_key) {
                update_set(&mut self.entries, (kind, key.clone()), body.is_some());
                return Some(key.name);
            }
        }
        if let Some(entry) = HolderEntry::parse_key(object_key) {
            update_set(&mut self.holder_entries, entry.clone(), body.is_some());
            return Some(entry.disk_name);
        } else if let Some(entry) = LabelEntry::parse_key(object_key) {
            update_set(&mut self.label_entries, entry.clone(), body.is_some());
            return Some(entry.disk_key.name);
        } else if object_key.ends_with("/descriptor") {
            let descriptor: LogDescriptor = decode_object(object_key, body?).ok()?;
            self.recovered_descriptor_keys
                .extend(matches!(descriptor.state, LogState::Recovered(_)).then(|| object_key.to_owned()));
            return None;
        }
        let (key, head) = (keys::parse_head_key(object_key)?, Head::decode(object_key, body?).ok()?);
        let previous_holder = self.heads.get(&key).and_then(|previous| previous.holder.as_ref());
        if let Some(holder) = head.holder.as_ref().filter(|holder| previous_holder != Some(holder)) {
            let is_late = self.recovered_descriptor_keys.contains(&keys::format_descriptor_key(holder.log_id));
            update_set(&mut self.late_holders, (key.clone(), holder.log_id), is_late);
        }
        self.heads.insert(key.clone(), head);
        Some(key.name)
    }

    fn check_head(&self, key: &DiskKey) -> anyhow::Result<()> {
        let head = &self.heads[key];
        let required = match head.state {
            DiskState::Live => Some((IndexKind::Live, key)),
            // Its destination is the disk's head, even while it is a reservation.
            DiskState::Moved => head.destination.as_ref().map(|destination| (IndexKind::Live, destination)).filter(
                |(_, destination)| self.heads.get(destination).is_some_and(|next| next.state == DiskState::Creating),
            ),
            DiskState::SoftDeleted => Some((IndexKind::Deleted, key)),
            DiskState::Deleted if head.count_snapshots() > 0 => Some((IndexKind::Deleted, key)),
            DiskState::Deleted | DiskState::Creating => None,
        };
        if let Some((kind, key)) = required {
            ensure!(self.entries.contains(&(kind, key.clone())), "the index {kind:?} lacks {key:?}");
        }
        for (label_key, value) in head.labels.iter().filter(|_| head.state == DiskState::Live) {
            let label_hash = LabelEntry::hash_label(label_key, value);
            let entry = LabelEntry { label_hash, disk_key: key.clone(), label_version: head.label_version };
            ensure!(self.label_entries.contains(&entry), "the index of labels lacks {entry:?}");
        }
        let last = head.last_holder.as_ref().filter(|last| last.reason == ReleaseReason::Takeover);
        let holder = head.holder.as_ref().or(head.suspended_by.as_ref()).or(last.map(|last| &last.holder));
        if let Some(holder) = holder.filter(|_| head.state == DiskState::Live) {
            let is_match = |entry: &HolderEntry| {
                (&entry.host_name, &entry.disk_name, entry.log_id) == (&holder.host_name, &key.name, holder.log_id)
            };
            let is_late = self.late_holders.contains(&(key.clone(), holder.log_id));
            ensure!(
                is_late || self.holder_entries.iter().chain(self.holder_batches.values().flatten()).any(is_match),
                "the index of {} lacks {key:?}",
                holder.host_name
            );
        }
        Ok(())
    }
}
