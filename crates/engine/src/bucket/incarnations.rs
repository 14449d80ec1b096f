//! Finds the head that a name refers to: its newest incarnation, even if earlier ones are lost.
//!
//! Incarnations are consecutive and only the newest is live, so GETs correct a listing that is corrupted or incomplete.

use std::collections::BTreeSet;
use std::pin::pin;

use az::StrictAs;
use futures::FutureExt;
use futures::future::{Either, OptionFuture, maybe_done, select};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskKey, DiskName, DiskState, Marker, encode_object, keys};
use wakedisk_store::{MAX_KEYS_PER_REQUEST, Requester};

use super::listing::merge_pages;
use super::{HeadStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::pacing::hedging::MAX_METADATA_COPY_COUNT;
use crate::util::request_scope::{check_request_scope, run_until_request_end};
use crate::util::tenant_scope::check_head_tenant;

/// For a read that has three round trips of time.
const UNHURRIED_COPY_COUNT: usize = 2;

pub(super) fn get_next_key(key: &DiskKey) -> Option<DiskKey> {
    Some(DiskKey { name: key.name.clone(), incarnation: key.incarnation.checked_add(1)? })
}

fn build_key(name: &DiskName, incarnation: u32) -> DiskKey {
    DiskKey { name: name.clone(), incarnation }
}

/// Returns the output of `required`, and that of `optional` if the former satisfies `is_needed`. Both run at once.
pub(super) async fn join_if<T, U>(
    required: impl Future<Output = T>,
    optional: impl Future<Output = U>,
    is_needed: impl FnOnce(&T) -> bool,
) -> (T, Option<U>) {
    let mut optional = pin!(maybe_done(optional));
    let output = match select(pin!(required), &mut optional).await {
        Either::Left((output, _)) => output,
        Either::Right(((), required)) => required.await,
    };
    if !is_needed(&output) {
        return (output, None);
    }
    optional.as_mut().await;
    (output, optional.take_output())
}

/// Fails if `newest` holds its name for another tenant than that of the request.
fn check_owner(newest: Option<StoredHead>) -> Result<Option<StoredHead>> {
    match &newest {
        Some(StoredHead { key, head, .. }) if !head.state.is_name_free() => {
            check_head_tenant(key, head).map(|()| newest)
        }
        _ => Ok(newest),
    }
}

impl HeadStore {
    /// Fails if `stored` is live and current although its name has a later head, which only a rollback leaves.
    pub async fn check_not_hidden(&self, requester: Requester, stored: &StoredHead) -> Result<()> {
        let Some(next_key) = get_next_key(&stored.key).filter(|_| stored.head.state == DiskState::Live) else {
            return Ok(());
        };
        let (key, next_key) = (Self::format_key(&stored.key), Self::format_key(&next_key));
        if self.store.get(requester, &next_key, None).await.is_none()
            || self.read_existing_head(requester, &stored.key).await?.etag != stored.etag
        {
            return Ok(());
        }
        Err(EngineError::Damaged(format!(
            "{key} is live although {next_key} exists: an earlier version of it was restored"
        )))
    }

    pub async fn read_live_head(&self, requester: Requester, name: &DiskName) -> Result<StoredHead> {
        let stored = self.read_newest_head(requester, name).await?;
        stored.filter(|stored| stored.head.state == DiskState::Live).ok_or_else(|| EngineError::from_missing_disk(name))
    }

    /// Reads the newest incarnation of `name`, which may be deleted. All older ones are.
    /// Fails once the request's scope has ended, because the head may be newer than the request.
    pub async fn read_newest_head(&self, requester: Requester, name: &DiskName) -> Result<Option<StoredHead>> {
        check_owner(run_until_request_end(self.read_newest_incarnation(requester, name)).await??)
    }

    async fn read_newest_incarnation(&self, requester: Requester, name: &DiskName) -> Result<Option<StoredHead>> {
        let probable_key = self.get_recent_key(name).unwrap_or_else(|| build_key(name, 0));
        let has_head = match self.read_head(requester, &probable_key).await {
            Ok(Some(stored)) if stored.head.state == DiskState::Live => {
                return check_request_scope(&*self.environment).map(|()| Some(stored));
            }
            // That head may be a lost tombstone, or a reservation in its place, so only a listing shows the newest one.
            Ok(None) if probable_key.incarnation > 0 => return self.list_newest_head(requester, name).await,
            Ok(None) => false,
            Ok(_) | Err(EngineError::Damaged(_)) => true,
            Err(error) => return Err(error),
        };
        let find_known_key =
            async { (has_head || self.is_indexed(requester, &probable_key).await).then(|| probable_key.clone()) };
        self.find_newest_head(requester, name, find_known_key).boxed().await
    }

    /// Like [`Self::read_newest_head`], but saves a round trip unless the first incarnation is live.
    pub async fn list_newest_head(&self, requester: Requester, name: &DiskName) -> Result<Option<StoredHead>> {
        let first_key = build_key(name, 0);
        let find_first_key = async { self.is_key_used(requester, &first_key).await.then(|| first_key.clone()) };
        check_owner(self.find_newest_head(requester, name, find_first_key).boxed().await?)
    }

    /// `find_known_key` yields a key of `name` that has or had a head, and is awaited only if the listing shows none.
    async fn find_newest_head(
        &self,
        requester: Requester,
        name: &DiskName,
        find_known_key: impl Future<Output = Option<DiskKey>>,
    ) -> Result<Option<StoredHead>> {
        let (listed_key, known_key) =
            join_if(self.list_last_key(requester, name), find_known_key, Option::is_none).await;
        let Some(mut key) = listed_key.or(known_key.flatten()) else {
            return check_request_scope(&*self.environment).map(|()| None);
        };
        let read_next = async |key: &DiskKey| {
            let next_key = get_next_key(key)?;
            Some((self.read_indexed_head(requester, &next_key).await.transpose()?, next_key))
        };
        let may_have_next =
            |result: &Result<StoredHead>| !result.as_ref().is_ok_and(|stored| !stored.head.state.is_name_free());
        // In either order of the two reads, the name was free at some moment between them.
        let read_last = async { self.read_head(requester, &key).await.transpose() };
        let (last, next) = join_if(read_last, read_next(&key), |last| last.as_ref().is_some_and(may_have_next)).await;
        let (mut newest, mut next) = match last {
            Some(last) => (last, next.flatten()),
            // The listed key was corrupted, or the head is lost.
            None => {
                key = self.list_head_keys(requester, name).await.pop_last().unwrap_or(key);
                let last = self.read_existing_head(requester, &key).await;
                let next = OptionFuture::from(may_have_next(&last).then(|| read_next(&key))).await;
                (last, next.flatten())
            }
        };
        while let Some((result, next_key)) = next.take() {
            newest = result;
            if may_have_next(&newest) {
                next = read_next(&next_key).await;
            }
        }
        let newest = self.commit_if_linked(requester, newest?).await?;
        check_request_scope(&*self.environment).map(|()| Some(newest))
    }

    /// Returns the last head of `name` in one listing. The requests grow with the logarithm of the incarnations.
    async fn list_last_key(&self, requester: Requester, name: &DiskName) -> Option<DiskKey> {
        let prefix = keys::format_incarnations_prefix(name);
        // Markers start with `-`, and sort before this. MinIO refuses a path component `.` here.
        let (mut after, mut last_key) = (format!("{prefix}0"), None);
        loop {
            let mut page = self.store.list_page(requester, &prefix, Some(&after), MAX_KEYS_PER_REQUEST).await;
            let listed_keys = page.objects.iter().filter_map(|object| keys::parse_head_key(&object.key));
            last_key = listed_keys.filter(|key| key.name == *name).max().or(last_key);
            if !page.is_truncated {
                return last_key;
            }
            after = page.objects.pop().map_or(after, |object| object.key);
            if let Some(key) = &mut last_key {
                *key = self.skip_incarnations(requester, key.clone()).await;
                after = after.max(keys::format_head_key(key));
            }
        }
    }

    /// Returns `key` or a later head, after which less than a page follows unless heads are lost.
    async fn skip_incarnations(&self, requester: Requester, mut key: DiskKey) -> DiskKey {
        let min_step = MAX_KEYS_PER_REQUEST.strict_as::<u32>();
        let (mut step, mut is_growing) = (min_step, true);
        while step >= min_step {
            let candidate = build_key(&key.name, key.incarnation.saturating_add(step));
            match candidate != key && self.has_head(requester, &candidate).await {
                true => key = candidate,
                false => is_growing = false,
            }
            step = if is_growing { step.saturating_mul(2) } else { step / 2 };
        }
        key
    }

    /// Returns whether `name` shows no trace of an incarnation after the first.
    pub async fn is_first_incarnation_newest(&self, requester: Requester, name: &DiskName) -> bool {
        if !self.gate.has_format_5() {
            // A later head has a marker while it is being swapped, so the listing cannot omit both.
            let first_key = keys::format_head_key(&build_key(name, 0));
            let page = self.store.list_page(requester, &keys::format_incarnations_prefix(name), None, 2).await;
            return !page.is_truncated && page.objects.iter().all(|object| object.key == first_key);
        }
        let second_key = build_key(name, 1);
        let (head_key, marker_key) =
            (keys::format_head_key(&second_key), keys::format_incarnation_marker_key(&second_key));
        let has_object = |key| self.has_object(requester, key, UNHURRIED_COPY_COUNT);
        match select(pin!(has_object(&head_key)), pin!(has_object(&marker_key))).await {
            Either::Left((is_present, other)) | Either::Right((is_present, other)) => !is_present && !other.await,
        }
    }

    async fn has_object(&self, requester: Requester, key: &str, max_copy_count: usize) -> bool {
        let copy_count = self.hedges.choose_shared_copy_count(requester.class, key, max_copy_count);
        self.store.get_hedged(requester, key, None, copy_count).await.is_some()
    }

    async fn has_head(&self, requester: Requester, key: &DiskKey) -> bool {
        self.has_object(requester, &keys::format_head_key(key), MAX_METADATA_COPY_COUNT).await
    }

    /// Returns whether `live/` or `deleted/` has `key`. By rule `IndexOnlyExistingHead`, a head has then been created there.
    async fn is_indexed(&self, requester: Requester, key: &DiskKey) -> bool {
        let entry_keys = [IndexKind::Live, IndexKind::Deleted].map(|kind| kind.format_entry_key(key));
        let has_entry = |index: usize| self.has_object(requester, &entry_keys[index], MAX_METADATA_COPY_COUNT);
        futures::join!(has_entry(0), has_entry(1)) != (false, false)
    }

    /// Returns whether `key` has a head, or an index shows that it has had one.
    async fn is_key_used(&self, requester: Requester, key: &DiskKey) -> bool {
        let (has_head, is_indexed) =
            join_if(self.has_head(requester, key), self.is_indexed(requester, key), |has_head| !has_head).await;
        has_head || is_indexed == Some(true)
    }

    /// Like [`Self::read_head`], but fails if the head is lost. Rule `KeepKeyOfIndexedHead`.
    async fn read_indexed_head(&self, requester: Requester, key: &DiskKey) -> Result<Option<StoredHead>> {
        match join_if(self.read_head(requester, key), self.is_indexed(requester, key), |head| *head == Ok(None)).await {
            // The head may have been created between the two reads.
            (_, Some(true)) => self.read_existing_head(requester, key).await.map(Some),
            (result, _) => result,
        }
    }

    /// Precedes each swap of `current`. Its own marker lets a listing find it while it is being swapped, and that of
    /// incarnation 1 lets [`Self::is_first_incarnation_newest`] do without a listing.
    pub async fn write_incarnation_markers(&self, requester: Requester, current: &StoredHead) {
        let StoredHead { key, head, is_format_5, .. } = current;
        // Such a version is the result of a swap.
        let is_marked = *is_format_5 && !head.was_never_live && self.gate.has_format_5();
        if key.incarnation == 0 || is_marked || self.marked_keys.lock().get(key).is_some() {
            return;
        }
        let create_marker = async |marker_key: String| {
            let copy_count = self.hedges.choose_write_copy_count(requester.class, &marker_key, 0);
            // The condition keeps the marker itself from being overwritten.
            self.store.create_hedged(requester, &marker_key, encode_object(&marker_key, &Marker), copy_count).await;
        };
        let mark_second_incarnation = async {
            let marker_key = keys::format_incarnation_marker_key(&build_key(&key.name, 1));
            if key.incarnation > 1 && !self.has_object(requester, &marker_key, MAX_METADATA_COPY_COUNT).await {
                create_marker(marker_key).await;
            }
        };
        futures::join!(create_marker(keys::format_incarnation_marker_key(key)), mark_second_incarnation);
        self.marked_keys.lock().insert(key.clone(), ());
    }

    /// Returns the keys of all heads of `name`, oldest first. That includes the lost ones which an index has.
    pub async fn list_incarnations(&self, requester: Requester, name: &DiskName) -> Result<Vec<DiskKey>> {
        let mut disk_keys = self.list_head_keys(requester, name).await;
        let mut candidates = Vec::from_iter(disk_keys.iter().filter_map(get_next_key));
        candidates.push(build_key(name, 0));
        while let Some(key) = candidates.pop() {
            if !disk_keys.contains(&key) && self.is_key_used(requester, &key).await {
                candidates.extend(get_next_key(&key));
                disk_keys.insert(key);
            }
        }
        Ok(disk_keys.into_iter().collect())
    }

    /// Lists the heads of `name`. The result may lack one that is being swapped, because both listings run at once.
    async fn list_head_keys(&self, requester: Requester, name: &DiskName) -> BTreeSet<DiskKey> {
        let (prefix, mut after, mut disk_keys) = (keys::format_incarnations_prefix(name), None, BTreeSet::new());
        loop {
            let list_page = || self.store.list_page(requester, &prefix, after.as_deref(), MAX_KEYS_PER_REQUEST);
            let pages = futures::join!(list_page(), list_page()).into();
            let mut page = merge_pages(&self.store, requester, pages, MAX_KEYS_PER_REQUEST).await;
            disk_keys.extend(page.objects.iter().filter_map(|object| keys::parse_head_key(&object.key)));
            if !page.is_truncated {
                return disk_keys;
            }
            after = page.objects.pop().map(|object| object.key).or(after);
        }
    }
}
