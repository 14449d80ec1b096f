//! Processing entries: the pin and the disk that each names, and then the disks that this has affected.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::keys::HolderEntry;
use wakedisk_format::{DiskKey, GcEntry, LogId};
use wakedisk_store::Class;

use super::{CONCURRENT_DISK_COUNT, DiskOutcome, GcContext, Scope, compute_hash};
use crate::protocol::head::is_held_by;

/// A job leaves the rest of a chain to another one, so that its batches do not accumulate.
const MAX_JOB_ROUND_COUNT: usize = 32;

impl<'a> GcContext<'a> {
    /// Returns the entries of the disks whose merges or compactions are due, if `is_maintenance_deferred`.
    pub(super) async fn process_entries(mut self, mut entries: BoxStream<'a, GcEntry>) -> Vec<GcEntry> {
        let (mut maintenance_entries, mut followed_keys) = (Vec::new(), BTreeSet::<DiskKey>::new());
        let mut owner_keys = BTreeSet::new();
        for round in 0.. {
            // A scan of all heads reaches the successors by itself.
            let is_successor_followed = round > 0 || self.scope == Scope::Entry;
            let process_entry = move |entry: GcEntry| {
                let is_followed_owner =
                    self.job.is_some() && entry.key.as_ref().is_some_and(|key| owner_keys.contains(key));
                GcContext { is_followed_owner, ..self }.process_entry(entry, is_successor_followed)
            };
            let mut outcomes = entries.map(process_entry).buffer_unordered(CONCURRENT_DISK_COUNT);
            let (mut affected_disks, mut owners, mut has_transferred) = (BTreeSet::new(), Vec::new(), false);
            while let Some(outcome) = outcomes.next().await {
                affected_disks.extend(outcome.affected_disks);
                owners.extend(outcome.owner);
                maintenance_entries.extend(outcome.maintenance_entry);
                has_transferred |= outcome.has_transferred;
            }
            // An owner that has been examined may have inherited further packs.
            if has_transferred {
                followed_keys.clear();
            }
            owners.retain(|key| followed_keys.insert(key.clone()) && affected_disks.insert(key.clone()));
            owner_keys = BTreeSet::from_iter(owners);
            if affected_disks.is_empty() || self.is_dry_run {
                break;
            } else if round == MAX_JOB_ROUND_COUNT && self.job.is_some() {
                join_all(affected_disks.iter().map(|key| self.collector.queue.request_stored_collection(key))).await;
                break;
            }
            entries = stream::iter(affected_disks).map(|key| GcEntry::from_key(&key)).boxed();
            self.is_affected_disk = true;
            // The holder of an affected disk may not know of the packs that it has just inherited.
            self.scope = if self.scope == Scope::Scan { Scope::Entry } else { self.scope };
        }
        maintenance_entries
    }

    async fn process_entry(self, mut entry: GcEntry, is_successor_followed: bool) -> DiskOutcome {
        let (collector, follow_up) = (self.collector, Mutex::default());
        let context = GcContext { follow_up: Some(&follow_up), ..self };
        let is_merged = |key: &&DiskKey| {
            self.is_maintenance_deferred && self.scope == Scope::Entry && entry == GcEntry::from_key(key)
        };
        // The examination of an affected disk does not follow its successors, so it serves no other entry.
        let state = &collector.state;
        let locks = if self.is_followed_owner { &state.owner_locks } else { &state.examination_locks };
        let begin_examination = |key| locks.begin_examination(key, self.is_affected_disk);
        let examination = entry.key.as_ref().filter(is_merged).map(begin_examination);
        let examination_guard = OptionFuture::from(examination).await;
        if matches!(examination_guard, Some(None)) {
            return DiskOutcome::default();
        }
        let permit = self.is_maintenance_deferred.then(|| collector.state.examinations.acquire());
        let _permit = OptionFuture::from(permit).await;
        if let Some(pin) = entry.pin
            && !context.collect_pin(pin).await
        {
            entry.pin = None;
        }
        if !entry.label_entries.is_empty() && !self.is_dry_run {
            self.charge_operations(1 + entry.label_entries.len()).await;
            let result = collector.index.remove_label_entries(self.get_requester(), &entry.label_entries).await;
            context.update_follow_up(|follow_up| follow_up.has_failed |= result.is_err());
        }
        if let Some((tenant, key)) = entry.tenant.as_ref().zip(entry.key.as_ref()).filter(|_| !self.is_dry_run) {
            self.charge_operations(2).await;
            let result = collector.index.remove_tenant_entry(self.get_requester(), tenant, key).await;
            context.update_follow_up(|follow_up| follow_up.has_failed |= result.is_err());
        }
        if let Some(log_id) = entry.recovered_log {
            self.defer_unswapped_disks(log_id).await;
        }
        let mut outcome = match entry.key.as_ref().filter(|_| entry.pin.is_none() && entry.tenant.is_none()) {
            Some(key) => context.collect_disk(key, &entry, is_successor_followed).await,
            None => DiskOutcome::default(),
        };
        let follow_up = follow_up.into_inner();
        if self.is_dry_run {
            return outcome;
        }
        if outcome.is_follow_up_credited && self.scope == Scope::Entry {
            collector.state.limiter.add_read_credit();
        }
        if let Some(etag) = outcome.version.as_ref().filter(|_| outcome.is_settled || !follow_up.is_empty()) {
            collector.record_examined_version(compute_hash((&entry.key, etag)));
        }
        match outcome.is_maintenance_due {
            true => outcome.maintenance_entry = Some(GcEntry { epoch: None, expires_at: None, ..entry }),
            false => collector.defer_follow_up(&entry, follow_up).await,
        }
        outcome
    }

    /// Enqueues the disks whose heads name the recovered log `log_id`. The audit finds those that cannot be read now.
    async fn defer_unswapped_disks(self, log_id: LogId) {
        let (collector, requester, mut after) = (self.collector, self.get_requester(), None);
        let Ok(log) = collector.descriptors.read_descriptor(Class::Gc, log_id).await else { return };
        let defer_disk = |entry: HolderEntry| async move {
            self.charge_operations(1).await;
            if let Ok(Some(stored)) = collector.heads.read_newest_head(requester, &entry.disk_name).await
                && is_held_by(&stored.head, log_id)
            {
                collector.queue.defer_entry(GcEntry::from_key(&stored.key), Duration::ZERO);
            }
        };
        let (host_name, is_recovered) = (Some(log.descriptor.host_name.as_str()), log.is_recovered());
        if !self.is_dry_run {
            collector.index.expand_recovered_batches(host_name, |id| async move { is_recovered && id == log_id }).await;
        }
        loop {
            self.charge_operations(1).await;
            let (mut entries, is_truncated) =
                collector.index.list_holder_page(requester, host_name, after.as_ref()).await;
            after = entries.last().cloned();
            entries.retain(|entry| entry.log_id == log_id);
            stream::iter(entries).for_each_concurrent(CONCURRENT_DISK_COUNT, defer_disk).await;
            if !is_truncated {
                return;
            }
        }
    }
}
