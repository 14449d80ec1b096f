//! Finds the heads that a listing omits, as erasure-coded MinIO does with a key that is being overwritten.
//!
//! No swap changes the directory of a name, which implies incarnation 0, or the marker that precedes the first swap of a
//! later incarnation. A GET decides each head that these imply and the listing lacks.

use std::collections::BTreeSet;

use futures::future::join_all;
use wakedisk_format::{DiskKey, keys};
use wakedisk_store::{ListPage, ListedObject, Requester, Store};

/// Adds the omitted heads to `page`, the listing of `prefix` after `after`. `expected_keys` has the keys of heads that
/// earlier pages imply, and keeps those that sort after `page`.
pub(super) async fn add_omitted_heads(
    store: &Store,
    requester: Requester,
    prefix: &str,
    after: Option<&str>,
    page: &mut ListPage,
    expected_keys: &mut BTreeSet<String>,
) {
    let end = page.objects.last().filter(|_| page.is_truncated).map(|object| object.key.clone());
    let directories = store.list_directories(requester, prefix, after, end.as_deref()).await;
    let is_within_page = |key: &String| end.as_ref().is_none_or(|end| key <= end);
    let first_keys = directories.iter().filter(|directory| is_within_page(directory)).filter_map(|directory| {
        let name = directory.strip_prefix(keys::HEADS_PREFIX)?.strip_suffix('/')?.parse().ok()?;
        Some(DiskKey { name, incarnation: 0 })
    });
    let marked_keys = page.objects.iter().filter_map(|object| keys::parse_incarnation_marker_key(&object.key));
    expected_keys.extend(first_keys.chain(marked_keys).map(|key| keys::format_head_key(&key)));
    page.objects.iter().for_each(|object| _ = expected_keys.remove(&object.key));
    expected_keys.retain(|key| key.starts_with(prefix) && Some(key.as_str()) > after);
    let omitted_keys: Vec<String> = expected_keys.iter().filter(|key| is_within_page(key)).cloned().collect();
    expected_keys.retain(|key| !is_within_page(key));
    let read_object = |key: String| async move {
        let object = store.get(requester, &key, None).await?;
        Some(ListedObject { key, size: object.bytes.len() as u64, etag: object.etag })
    };
    page.objects.extend(join_all(omitted_keys.into_iter().map(read_object)).await.into_iter().flatten());
    page.objects.sort_by(|left, right| left.key.cmp(&right.key));
}
