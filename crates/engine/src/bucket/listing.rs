//! Listings from which the absence of an object is concluded. A LIST response has no checksum, so a key can be corrupted.
//! Erasure-coded MinIO also omits a key while it is being overwritten.

use std::collections::BTreeMap;

use futures::future::join_all;
use wakedisk_format::{DiskId, keys};
use wakedisk_store::{ListPage, ListedObject, Requester, Store};

use crate::error::{EngineError, Result};
use crate::util::reread::read_until_confirmed;

/// Like [`Store::list_page`], but merges two listings. The second starts after the first, so that one overwrite of a key
/// does not affect both. A truncated page can be short, but is not empty.
pub(super) async fn list_merged_page(
    store: &Store,
    requester: Requester,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
) -> ListPage {
    let list_page = || store.list_page(requester, prefix, after, limit);
    loop {
        let page = merge_pages(store, requester, [list_page().await, list_page().await], limit).await;
        if !page.objects.is_empty() || !page.is_truncated {
            return page;
        }
    }
}

/// Merges two responses to the same LIST, up to the first point at which one is truncated. A GET decides each key that
/// only one has. An object whose sizes differ gets size 0.
pub(super) async fn merge_pages(store: &Store, requester: Requester, pages: [ListPage; 2], limit: usize) -> ListPage {
    let truncated_pages = pages.iter().filter(|page| page.is_truncated);
    let end = truncated_pages.map(|page| page.objects.last().map(|object| object.key.clone())).min();
    let mut entries = BTreeMap::<String, (ListedObject, bool)>::new();
    for mut object in pages.into_iter().flat_map(|page| page.objects) {
        if end.as_ref().is_none_or(|end| Some(&object.key) <= end.as_ref()) {
            let previous = entries.get(&object.key).map(|(previous, _)| previous.size);
            if previous.is_some_and(|size| size != object.size) {
                object.size = 0;
            }
            entries.insert(object.key.clone(), (object, previous.is_some()));
        }
    }
    let select_object = |(object, is_in_both): (ListedObject, bool)| async move {
        // An empty object has no range, and is none of wakedisk's.
        let is_accepted = is_in_both || object.size == 0;
        (is_accepted || store.get(requester, &object.key, Some(0..1)).await.is_some()).then_some(object)
    };
    let mut objects = Vec::from_iter(join_all(entries.into_values().map(select_object)).await.into_iter().flatten());
    let is_truncated = end.is_some() || objects.len() > limit;
    objects.truncate(limit);
    ListPage { objects, is_truncated }
}

/// Like [`list_merged_page`], but also checks each key whose index satisfies `is_checked` with a GET, which exposes a
/// corruption that both listings have.
pub(crate) async fn list_confirmed_page(
    store: &Store,
    requester: Requester,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
    is_checked: impl Fn(&[ListedObject], usize) -> bool + Copy,
) -> Result<ListPage> {
    let list_and_check = || async move {
        let page = list_merged_page(store, requester, prefix, after, limit).await;
        let checked_keys = (0..page.objects.len())
            .filter(|index| page.objects[*index].size != 0 && is_checked(&page.objects, *index))
            .map(|index| page.objects[index].key.clone());
        let check_key =
            |key: String| async move { store.get(requester, &key, Some(0..1)).await.is_none().then_some(key) };
        let wrong_key = join_all(checked_keys.map(check_key)).await.into_iter().flatten().next();
        CheckedPage { page, wrong_key }
    };
    loop {
        let CheckedPage { page, wrong_key } =
            read_until_confirmed(&list_and_check, |page| page.wrong_key.is_none()).await;
        let Some(key) = wrong_key else { return Ok(page) };
        if !Box::pin(store.complete_hidden_version(requester, &key)).await {
            return Err(EngineError::Store(EngineError::describe_inconsistency(&key)));
        }
    }
}

/// `key` is known to have been written, and a GET has found nothing in it from `offset` on. Succeeds if the store had it only
/// in part, and the read is worth repeating.
pub(super) async fn repair_missing_object(store: &Store, requester: Requester, key: &str, offset: u64) -> Result<()> {
    let page = store.list_page(requester, key, None, 1).await;
    if !page.objects.iter().any(|object| object.key == key && object.size > offset) {
        Err(EngineError::from_missing_object(key))
    } else if Box::pin(store.complete_hidden_version(requester, key)).await {
        Ok(())
    } else {
        Err(EngineError::Damaged(EngineError::describe_inconsistency(key)))
    }
}

/// Returns false only if `disk_id` has no pack.
pub(crate) async fn has_confirmed_packs(store: &Store, requester: Requester, disk_id: DiskId) -> Result<bool> {
    let (prefix, mut after) = (keys::format_packs_prefix(disk_id), None);
    loop {
        let mut page = list_confirmed_page(store, requester, &prefix, after.as_deref(), 1, |_, _| true).await?;
        let has_pack = page.objects.iter().any(|object| keys::parse_pack_key(&object.key).is_some());
        if has_pack || !page.is_truncated {
            return Ok(has_pack);
        }
        after = page.objects.pop().map(|object| object.key).or(after);
    }
}

struct CheckedPage {
    page: ListPage,
    /// A key that `page` has, contrary to a later GET.
    wrong_key: Option<String>,
}

impl PartialEq for CheckedPage {
    fn eq(&self, other: &Self) -> bool {
        self.wrong_key == other.wrong_key
    }
}
