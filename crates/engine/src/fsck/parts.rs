//! A check examines ranges of heads, which any hosts can share, and ends with what needs the findings of all.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskState, LogId, Successor};
use wakedisk_store::MAX_KEYS_PER_REQUEST;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CONCURRENT_DISK_COUNT, Checker, Fsck, FsckOptions, FsckReport, REQUESTER, logs};
use crate::bucket::{AuditedKey, HeadStore, KeyRange, StoredHead, compare_keys, get_last_key, scan_pages};
use crate::error::Result;

const CONCURRENT_LOG_COUNT: usize = 4;
/// Pages whose disks are being checked, or wait for it.
const CONCURRENT_CHECKED_PAGE_COUNT: usize = 16;
pub(super) const CONCURRENT_PAGE_COUNT: usize = 64;
/// The entries of labels and tenants that are checked together. The more they are, the more of them one LIST covers.
const MAX_PENDING_ENTRY_COUNT: usize = 1 << 16;
/// A part has a multiple of about this many live disks. Fewer take less time than their division.
const PART_GRANULARITY: usize = 250;

/// A range of names. The default has all.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FsckPart {
    after: Option<DiskKey>,
    until: Option<DiskKey>,
}

/// What the checked heads say about other objects.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FsckFindings {
    disk_ids: Vec<DiskId>,
    key_hashes: Vec<u64>,
    /// The successors that tombstones name.
    successors: Vec<(DiskKey, DiskId)>,
    held_disks: Vec<(LogId, DiskKey)>,
    /// Live disks that have only their entry.
    lost_keys: Vec<DiskKey>,
}

pub(super) fn hash_key(key: &DiskKey) -> u64 {
    xxh3_64_with_seed(key.name.as_str().as_bytes(), key.incarnation.into())
}

impl FsckFindings {
    /// The head at `key` exists, but may be unreadable.
    pub(super) fn add_key(&mut self, key: &DiskKey) {
        self.key_hashes.push(hash_key(key));
    }

    pub(super) fn add_head(&mut self, StoredHead { key, head, .. }: &StoredHead) {
        self.disk_ids.extend((head.state != DiskState::Moved).then_some(head.id));
        self.successors.extend(head.successor.iter().map(|successor| (successor.key.clone(), successor.disk_id)));
        self.held_disks.extend(head.holder.iter().map(|holder| (holder.log_id, key.clone())));
    }

    /// The loss of a deleted head is a problem only if it leaves packs or pins behind.
    pub(super) fn add_absent_head(&mut self, row: &AuditedKey) {
        self.lost_keys.extend((row.listed_indexes == [IndexKind::Live]).then(|| row.key.clone()));
    }

    pub fn add_findings(&mut self, other: Self) {
        self.disk_ids.extend(other.disk_ids);
        self.key_hashes.extend(other.key_hashes);
        self.successors.extend(other.successors);
        self.held_disks.extend(other.held_disks);
        self.lost_keys.extend(other.lost_keys);
    }
}

impl Fsck {
    /// Checks the disks and their holders' logs, and keeps `report` up to date. Damage is reported there.
    pub async fn check_disks(&self, options: &FsckOptions, report: &Mutex<FsckReport>) -> Result<()> {
        let findings = self.check_part(options, &FsckPart::default(), report).await?;
        self.finish_check(options, findings, report).await
    }

    /// Divides all names into at most `max_count` parts with equally many live disks. Hosts of release 0.4.0 check no part.
    pub async fn divide_names(&self, max_count: usize) -> Result<Vec<FsckPart>> {
        let samples = Mutex::new(Vec::new());
        let sample_page = async |range: KeyRange| {
            let page = self.index.list_page(REQUESTER, IndexKind::Live, &range, MAX_KEYS_PER_REQUEST).await;
            let chunks = page.keys.chunks(PART_GRANULARITY);
            samples.lock().extend(chunks.map(|keys| (get_last_key(&keys[keys.len() - 1].name), keys.len())));
            Ok(page)
        };
        if max_count > 1 && self.index.is_complete() {
            scan_pages(KeyRange::default(), CONCURRENT_PAGE_COUNT, &sample_page).await?;
        }
        let mut samples = samples.into_inner();
        samples.sort_by(|(left, _), (right, _)| compare_keys(left, right));
        let part_size = samples.iter().map(|(_, count)| count).sum::<usize>().div_ceil(max_count).max(PART_GRANULARITY);
        samples.pop();
        let (mut boundaries, mut disk_count) = (Vec::new(), 0);
        for (key, count) in samples {
            disk_count += count;
            if disk_count >= part_size * (boundaries.len() + 1) {
                boundaries.push(key);
            }
        }
        let ranges = KeyRange::default().divide(boundaries).into_iter();
        Ok(ranges.map(|KeyRange { after, until, .. }| FsckPart { after, until }).collect())
    }

    /// Checks the disks in `part`, or the disk `options.name`.
    pub async fn check_part(
        &self,
        options: &FsckOptions,
        part: &FsckPart,
        report: &Mutex<FsckReport>,
    ) -> Result<FsckFindings> {
        let (checker, permits) = (Checker::new(self, options), Semaphore::new(CONCURRENT_DISK_COUNT));
        let check_row = async |row: &AuditedKey| {
            let _permit = permits.acquire().await;
            let disk_report = checker.check_disk(row).boxed().await;
            report.lock().add_report(disk_report);
        };
        let are_all_names_listed =
            options.are_all_names_listed || options.is_index_repaired || !self.index.is_complete();
        let check_attributes = async || {
            let expected = std::mem::take(&mut *checker.attribute_entries.lock());
            let keys = self.index.find_absent_entries(REQUESTER, expected).await;
            let problems = self.find_unindexed_heads(keys, options).await;
            report.lock().add_report(FsckReport { problems, ..FsckReport::default() });
        };
        let check_page = async |range: KeyRange| {
            let (rows, page) = self.list_checked_page(&range, are_all_names_listed).await;
            join_all(rows.iter().map(&check_row)).await;
            if checker.attribute_entries.lock().get_entry_count() >= MAX_PENDING_ENTRY_COUNT {
                check_attributes().await;
            }
            Ok(page)
        };
        match &options.name {
            Some(name) => _ = join_all(self.list_live_incarnations(name).await?.iter().map(&check_row)).await,
            None => {
                let range = KeyRange { after: part.after.clone(), until: part.until.clone(), ..KeyRange::default() };
                scan_pages(range, CONCURRENT_CHECKED_PAGE_COUNT, &check_page).await?;
            }
        }
        check_attributes().await;
        Ok(checker.findings.into_inner())
    }

    /// Checks the logs that the heads name, and looks for lost heads. `findings` are those of all parts.
    pub async fn finish_check(
        &self,
        options: &FsckOptions,
        findings: FsckFindings,
        report: &Mutex<FsckReport>,
    ) -> Result<()> {
        let add_problems = |problems| report.lock().add_report(FsckReport { problems, ..FsckReport::default() });
        let mut held_disks = BTreeMap::<LogId, BTreeSet<DiskKey>>::new();
        findings.held_disks.into_iter().for_each(|(log_id, key)| _ = held_disks.entry(log_id).or_default().insert(key));
        let check_log = |(log_id, disks)| async move {
            add_problems(logs::check_log(self, log_id, &disks, options.is_data_verified).await);
        };
        stream::iter(held_disks).for_each_concurrent(CONCURRENT_LOG_COUNT, check_log).await;
        if options.name.is_none() {
            add_problems(self.find_duplicate_heads(findings.disk_ids.clone()).await);
            let (checked_ids, key_hashes) =
                (BTreeSet::from_iter(findings.disk_ids), BTreeSet::from_iter(findings.key_hashes));
            let successors = findings.successors.into_iter().map(|(key, disk_id)| Successor { key, disk_id }).collect();
            let (lost_successor_ids, mut problems): (_, Vec<_>) =
                self.find_lost_successors(successors, &checked_ids).await.into_iter().unzip();
            let unchecked_keys = Mutex::default();
            problems
                .extend(self.find_lost_heads(&checked_ids, &key_hashes, &lost_successor_ids, &unchecked_keys).await);
            problems.extend(self.find_unindexed_heads(unchecked_keys.into_inner(), options).await);
            let named_keys = BTreeSet::from_iter(problems.iter().flat_map(|problem| problem.split([' ', ','])));
            let describe_loss = |key: &DiskKey| {
                let (name, head_key) = (&key.name, HeadStore::format_key(key));
                (!named_keys.contains(head_key.as_str())).then(|| {
                    format!("disk {name}: {head_key} is lost. Restore it, or give it up with `wakedisk delete {name} --purge --damaged`")
                })
            };
            let losses = Vec::from_iter(findings.lost_keys.iter().filter_map(describe_loss));
            add_problems([problems, losses].concat());
        }
        Ok(())
    }

    /// Returns a problem for each of `keys` that an index lacks.
    async fn find_unindexed_heads(&self, keys: Vec<DiskKey>, options: &FsckOptions) -> Vec<String> {
        let checker = Checker::new(self, options);
        let check_key = async |key: DiskKey| {
            let stored = self.heads.read_head(REQUESTER, &key).await.ok()??;
            let row = AuditedKey { key, is_unfinished: true, listed_indexes: Vec::new(), next_key: None };
            Some(format!("disk {}: {}", row.key.name, checker.check_entries(&row, &stored, true).await?))
        };
        let checks = stream::iter(BTreeSet::from_iter(keys)).map(&check_key).buffered(CONCURRENT_DISK_COUNT);
        checks.filter_map(std::future::ready).collect().boxed().await
    }
}
