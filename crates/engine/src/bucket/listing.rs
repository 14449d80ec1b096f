//! Listings from which the absence of an object is concluded. A LIST response has no checksum, so a key can be corrupted.

use std::collections::BTreeSet;

use futures::future::join_all;
use wakedisk_format::{DiskId, PackId, PackPosition, keys};
use wakedisk_store::{ListPage, ListedObject, Requester, Store};

use crate::error::{EngineError, Result};
use crate::util::reread::read_until_confirmed;

/// Like [`Store::list_page`], but a second listing confirms the page. A GET decides each key in which the two differ.
/// It also checks each key whose index satisfies `is_checked`, which exposes a corruption that both listings have.
pub(crate) async fn list_confirmed_page(
    store: &Store,
    requester: Requester,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
    is_checked: fn(&[ListedObject], usize) -> bool,
) -> Result<ListPage> {
    let list_and_check = || async move {
        let list_page = || store.list_page(requester, prefix, after, limit);
        let (page, other_page) = futures::join!(list_page(), list_page());
        let [keys, other_keys] =
            [&page, &other_page].map(|page| BTreeSet::from_iter(page.objects.iter().map(|object| object.key.clone())));
        let mut checked_keys = &keys ^ &other_keys;
        checked_keys.retain(|key| !page.is_truncated || keys.last().is_some_and(|last_key| key <= last_key));
        let checked_indices = (0..page.objects.len()).filter(|index| is_checked(&page.objects, *index));
        checked_keys.extend(checked_indices.map(|index| page.objects[index].key.clone()));
        let check_key = |key: String| {
            let is_listed = keys.contains(&key);
            async move { (store.get(requester, &key, Some(0..1)).await.is_some() != is_listed).then_some(key) }
        };
        // An empty object has no range, and is none of wakedisk's.
        page.objects.iter().filter(|object| object.size == 0).for_each(|object| _ = checked_keys.remove(&object.key));
        let wrong_key = join_all(checked_keys.into_iter().map(check_key)).await.into_iter().flatten().next();
        CheckedPage { page, wrong_key }
    };
    let CheckedPage { page, wrong_key } = read_until_confirmed(list_and_check, |page| page.wrong_key.is_none()).await;
    wrong_key
        .map_or(Ok(page), |key| Err(EngineError::Store(format!("listings and GETs disagree on whether {key} exists"))))
}

/// Returns false only if `disk_id` has no pack.
pub(crate) async fn has_confirmed_packs(store: &Store, requester: Requester, disk_id: DiskId) -> Result<bool> {
    Ok(find_confirmed_pack(store, requester, disk_id, None).await?.is_some())
}

/// Returns the position of the first pack of `disk_id` above `after`.
pub(crate) async fn find_confirmed_pack(
    store: &Store,
    requester: Requester,
    disk_id: DiskId,
    after: Option<PackPosition>,
) -> Result<Option<PackPosition>> {
    let prefix = keys::format_packs_prefix(disk_id);
    let mut after = after.map(|position| keys::format_pack_key(PackId { disk_id, position }));
    loop {
        let mut page = list_confirmed_page(store, requester, &prefix, after.as_deref(), 1, |_, _| true).await?;
        let pack = page.objects.iter().find_map(|object| keys::parse_pack_key(&object.key));
        if pack.is_some() || !page.is_truncated {
            return Ok(pack.map(|pack| pack.position));
        }
        after = page.objects.pop().map(|object| object.key).or(after);
    }
}

struct CheckedPage {
    page: ListPage,
    /// A key that `page` has or lacks, contrary to a later GET.
    wrong_key: Option<String>,
}

impl PartialEq for CheckedPage {
    fn eq(&self, other: &Self) -> bool {
        self.wrong_key == other.wrong_key
    }
}
