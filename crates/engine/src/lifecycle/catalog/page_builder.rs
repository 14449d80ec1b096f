//! Fills one page of disks from an index.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use tokio::time::Instant;
use wakedisk_format::keys::{IndexKind, LabelEntry};
use wakedisk_format::{DiskKey, DiskName, DiskState};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::{Catalog, DescriptorReads, DiskFilter, DiskPage, REQUESTER, skip_damaged};
use crate::bucket::{KeyRange, NamePage, StoredHead, get_last_key};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::util::tenant_scope::check_head_tenant;

/// A page starts no LIST beyond these, so that its latency does not grow with the heads that it skips.
const MAX_LISTS_PER_PAGE: usize = 2;
const MAX_PAGE_DURATION: Duration = Duration::from_millis(300);
/// Only a read tells whether an entry's head is live, so even a short page reads this many at once.
const MIN_HEADS_PER_BATCH: usize = 100;

pub(super) struct PageBuilder<'a> {
    catalog: &'a Catalog,
    filter: DiskFilter<'a>,
    limit: usize,
    reads: DescriptorReads,
    disks: Vec<DiskInfo>,
    damaged_names: BTreeSet<DiskName>,
    /// The last disk that was read, whether or not it matched `filter`.
    last_live_name: Option<DiskName>,
}

/// What an index says about where a disk may be.
enum Candidate {
    Key(DiskKey),
    Cached(Box<StoredHead>),
    /// The newest incarnation.
    Name(DiskName),
}

impl Candidate {
    fn get_name(&self) -> &DiskName {
        match self {
            Self::Key(DiskKey { name, .. }) | Self::Name(name) => name,
            Self::Cached(stored) => &stored.key.name,
        }
    }
}

impl<'a> PageBuilder<'a> {
    pub fn new(catalog: &'a Catalog, filter: DiskFilter<'a>, limit: usize) -> Self {
        let (reads, disks, damaged_names) = Default::default();
        Self { catalog, filter, limit, reads, disks, damaged_names, last_live_name: None }
    }

    /// `next_after` is the name up to which the candidates have been read, unless they were the last.
    pub fn finish(mut self, mut next_after: Option<DiskName>) -> DiskPage {
        if self.disks.len() > self.limit {
            self.disks.truncate(self.limit);
            next_after = self.disks.last().map(|info| info.name.clone());
        }
        DiskPage { disks: self.disks, damaged_names: self.damaged_names, next_after }
    }

    fn get_batch_size(&self) -> usize {
        if self.filter.predicate.is_some() { MAX_KEYS_PER_REQUEST } else { self.limit.max(MIN_HEADS_PER_BATCH) }
    }

    async fn read_disk(&self, candidate: &Candidate) -> Result<Option<DiskInfo>> {
        let heads = &self.catalog.heads;
        let stored = match candidate {
            Candidate::Key(key) => {
                let stored = heads.read_existing_head(REQUESTER, key).await?;
                self.catalog.head_cache.insert_head(&stored);
                Some(heads.commit_if_linked(REQUESTER, stored).await?)
            }
            Candidate::Cached(stored) => Some((**stored).clone()),
            Candidate::Name(name) => match heads.read_newest_head(REQUESTER, name).await {
                Err(EngineError::Forbidden(_)) => None,
                result => result?.inspect(|stored| self.catalog.head_cache.insert_head(stored)),
            },
        };
        let is_listed = |StoredHead { key, head, .. }: &StoredHead| {
            head.state == DiskState::Live && check_head_tenant(key, head).is_ok()
        };
        match stored.filter(is_listed) {
            Some(stored) => self.catalog.describe_head(stored, &self.reads).await,
            None => Ok(None),
        }
    }

    async fn add_disks(&mut self, candidates: Vec<Candidate>) -> Result<()> {
        let results = join_all(candidates.iter().map(|candidate| Box::pin(self.read_disk(candidate)))).await;
        for (candidate, result) in candidates.iter().zip(results) {
            if let Some(info) = skip_damaged(result, candidate.get_name(), &mut self.damaged_names)?.flatten() {
                self.last_live_name = Some(info.name.clone());
                self.disks
                    .extend(Some(info).filter(|info| self.filter.predicate.is_none_or(|is_match| is_match(info))));
            }
        }
        Ok(())
    }

    /// Like [`Self::add_disks`], but saves the reads of the heads that have not changed since an earlier listing.
    async fn add_mostly_cached_disks(&mut self, mut candidates: Vec<Candidate>) -> Result<()> {
        let mut names = Vec::from_iter(candidates.iter().map(Candidate::get_name));
        names.dedup();
        let mut cached = self.catalog.head_cache.find_current_heads(&self.catalog.heads, &names).await;
        for candidate in &mut candidates {
            let is_same_head = |stored: &StoredHead| !matches!(&*candidate, Candidate::Key(key) if *key != stored.key);
            if cached.get(candidate.get_name()).is_some_and(is_same_head)
                && let Some(stored) = cached.remove(candidate.get_name())
            {
                *candidate = Candidate::Cached(stored.into());
            }
        }
        self.add_disks(candidates).await
    }

    /// Like [`Self::add_disks_in_order`]. Lists each index that the filter allows, and reads the heads that all of them have,
    /// up to the position at which the sparsest one's page ends.
    pub async fn add_disks_of_sparsest_index(&mut self, after: Option<&DiskName>) -> Result<Option<DiskName>> {
        if self.filter.labels.is_empty() && !self.filter.is_held {
            return self.add_disks_in_order(after).await;
        }
        let (index, name_prefix) = (&self.catalog.index, self.filter.name_prefix);
        let list_label = async |(key, value): &(String, String)| {
            index.list_label_page(REQUESTER, LabelEntry::hash_label(key, value), name_prefix, after).await
        };
        let list_held_disks = self.filter.is_held.then(|| self.list_held_names(after));
        let (label_pages, held_page) =
            futures::join!(join_all(self.filter.labels.iter().map(&list_label)), OptionFuture::from(list_held_disks));
        // Only a scan finds the disks of an unreadable batch.
        let Ok(held_page) = held_page.transpose() else { return self.add_disks_in_order(after).await };
        let page = NamePage::intersect(label_pages.into_iter().chain(held_page).collect());
        let (mut next_after, mut names) = (page.next_after, page.names);
        let batch_size = self.limit.max(MIN_HEADS_PER_BATCH);
        if names.len() > batch_size {
            names.truncate(batch_size);
            next_after = names.last().cloned();
        }
        self.add_mostly_cached_disks(names.into_iter().map(Candidate::Name).collect()).await.map(|()| next_after)
    }

    /// Lists the first disks after `after` that any host has an entry for.
    async fn list_held_names(&self, after: Option<&DiskName>) -> Result<NamePage> {
        let list_running_hosts = async {
            let log_ids = self.catalog.descriptors.list_logs(REQUESTER.class).await;
            let logs =
                join_all(log_ids.into_iter().map(|log_id| self.catalog.read_descriptor(log_id, &self.reads))).await;
            logs.into_iter().flatten().map(|log| log.descriptor.host_name).collect()
        };
        self.catalog.index.list_held_names(REQUESTER, self.filter.name_prefix, after, list_running_hosts).await
    }

    /// Adds the first disks after the name `after`. Returns the argument of [`Self::finish`].
    pub async fn add_disks_in_order(&mut self, after: Option<&DiskName>) -> Result<Option<DiskName>> {
        let mut range = KeyRange { after: after.map(get_last_key), ..KeyRange::from_prefix(self.filter.name_prefix) };
        let (batch_size, start, mut list_count) = (self.get_batch_size(), Instant::now(), 0);
        loop {
            let page = self.catalog.index.list_page(REQUESTER, IndexKind::Live, &range, batch_size).await;
            list_count += 1;
            for batch in page.keys.chunks(batch_size) {
                if self.disks.len() >= self.limit {
                    return Ok(Some(self.disks[self.limit - 1].name.clone()));
                }
                self.add_mostly_cached_disks(batch.iter().cloned().map(Candidate::Key).collect()).await?;
            }
            let Some(DiskKey { name, .. }) = page.next_after else { return Ok(None) };
            // A live head is the last incarnation of its name. After any other, the listing may have ended within the name.
            if self.last_live_name.as_ref() != Some(&name) {
                self.add_disks(vec![Candidate::Name(name.clone())]).await?;
            }
            if self.disks.len() >= self.limit
                || list_count == MAX_LISTS_PER_PAGE
                || start.elapsed() >= MAX_PAGE_DURATION
            {
                return Ok(Some(name));
            }
            range.after = Some(get_last_key(&name));
        }
    }

    /// Like [`Self::add_disks_in_order`] for the disks that `host_name` has an entry for.
    pub async fn add_disks_of_host(&mut self, host_name: &str, after: Option<&DiskName>) -> Result<Option<DiskName>> {
        let listing = self.catalog.index.list_host_names(REQUESTER, host_name, self.filter.name_prefix, after);
        // Only a scan finds the disks of an unreadable batch.
        let Ok((page, log_ids)) = listing.await else { return self.add_disks_in_order(after).await };
        // A head that is read after its log's recovery need not be read again.
        let logs = join_all(log_ids.into_iter().map(|log_id| self.catalog.read_descriptor(log_id, &self.reads))).await;
        self.reads
            .recovered_log_ids
            .extend(logs.iter().flatten().filter(|log| log.is_recovered()).map(|log| log.log_id));
        self.add_disks(page.names.into_iter().map(Candidate::Name).collect()).await?;
        Ok(page.next_after)
    }
}
