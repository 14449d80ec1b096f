//! The indexes of heads, whose listings do not grow with purged disks. `docs/internals/indexes.md` has the protocol.
//!
//! An entry only says where to look: a read of the head decides, and the absence of an entry justifies no deletion.

mod attributes;
mod audit;
mod head_writes;
mod holder_batches;
mod holders;
mod labels;
mod name_page;

use std::sync::Arc;

use wakedisk_format::TenantName;
use wakedisk_format::keys::{IndexKind, TenantIndex};
use wakedisk_store::{ListPage, MAX_KEYS_PER_REQUEST, Requester, Store};

pub(crate) use self::attributes::AttributeEntries;
pub(crate) use self::audit::AuditedKey;
use self::head_writes::{get_required_index, needs_tenant_entry};
pub(crate) use self::name_page::NamePage;
use super::{DeleteError, Deleter, FormatGate, HeadStore, IndexPage, KeyGroup, KeyRange, StoredHead};
use crate::pacing::gc_rate::GcPriority;
use crate::util::reread::read_until_confirmed;

/// Reads the indexes and removes their entries. Until the bucket is finalized, it lists the heads themselves.
pub(crate) struct HeadIndex {
    store: Arc<Store>,
    gate: Arc<FormatGate>,
    heads: Arc<HeadStore>,
    deleter: Arc<Deleter>,
    batch_cache: holder_batches::BatchCache,
}

/// The entries in one LIST response.
struct ParsedPage<T> {
    entries: Vec<T>,
    /// Keys that were corrupted in transit, or are not those of this cluster.
    unknown_keys: Vec<String>,
    /// Set if the response is truncated.
    last_key: Option<String>,
}

impl<T> PartialEq for ParsedPage<T> {
    fn eq(&self, other: &Self) -> bool {
        self.unknown_keys == other.unknown_keys
    }
}

/// Returns the first entries with `prefix` after the object key `after`, and whether more may follow them.
async fn list_entries<T>(
    store: &Store,
    requester: Requester,
    (prefix, mut after): (&str, Option<String>),
    limit: usize,
    parse_key: impl Fn(&str) -> Option<T> + Copy,
) -> (Vec<T>, bool) {
    loop {
        let start_after = after.as_deref();
        let list_page = || async move {
            let ListPage { objects, is_truncated } = store.list_page(requester, prefix, start_after, limit).await;
            let last_key = objects.last().map(|object| object.key.as_str()).or(start_after);
            let last_key = is_truncated.then(|| last_key.unwrap_or_default().to_owned());
            let mut page = ParsedPage { entries: Vec::new(), unknown_keys: Vec::new(), last_key };
            for object in objects {
                match parse_key(&object.key) {
                    Some(entry) => page.entries.push(entry),
                    None => page.unknown_keys.push(object.key),
                }
            }
            page
        };
        let page = read_until_confirmed(list_page, |page| page.unknown_keys.is_empty()).await;
        if !page.entries.is_empty() || page.last_key.is_none() {
            return (page.entries, page.last_key.is_some());
        }
        after = page.last_key;
    }
}

impl HeadIndex {
    pub fn new(store: Arc<Store>, gate: Arc<FormatGate>, heads: Arc<HeadStore>, deleter: Arc<Deleter>) -> Arc<Self> {
        Arc::new(Self { store, gate, heads, deleter, batch_cache: Default::default() })
    }

    /// Returns whether every head is known to have its entries.
    pub fn is_complete(&self) -> bool {
        self.gate.has_format_5()
    }

    /// Returns the first heads in `range` that may belong in the index `kind`: at most `limit`, once [`Self::is_complete`].
    pub async fn list_page(&self, requester: Requester, kind: IndexKind, range: &KeyRange, limit: usize) -> IndexPage {
        if self.is_complete() {
            return self.list_entry_page(requester, kind, range, limit).await;
        }
        let (heads, next_after) = self.heads.list_range(requester, range).await;
        let keys = heads.into_iter().filter(|listed| !listed.is_final_tombstone).map(|listed| listed.key).collect();
        IndexPage { keys, next_after }
    }

    /// Like [`Self::list_page`], but lists the entries even if some may be missing.
    async fn list_entry_page(
        &self,
        requester: Requester,
        kind: IndexKind,
        range: &KeyRange,
        limit: usize,
    ) -> IndexPage {
        let prefix = format!("{}{}", kind.get_prefix(), range.name_prefix);
        let start = (prefix.as_str(), range.after.as_ref().map(|key| kind.format_entry_key(key)));
        let (keys, is_truncated) =
            list_entries(&self.store, requester, start, limit, |key| kind.parse_entry_key(key)).await;
        range.limit_page(IndexPage { next_after: keys.last().filter(|_| is_truncated).cloned(), keys })
    }

    /// Returns the first heads in `range` that may be live, retained or importing disks of `tenant`.
    pub async fn list_tenant_page(&self, requester: Requester, tenant: &TenantName, range: &KeyRange) -> IndexPage {
        let index = TenantIndex(tenant);
        let prefix = index.get_prefix() + &range.name_prefix;
        let start = (prefix.as_str(), range.after.as_ref().map(|key| index.format_entry_key(key)));
        let (keys, is_truncated) =
            list_entries(&self.store, requester, start, MAX_KEYS_PER_REQUEST, |key| index.parse_entry_key(key)).await;
        range.limit_page(IndexPage { next_after: keys.last().filter(|_| is_truncated).cloned(), keys })
    }

    /// Removes the entries that neither `stored` nor any later version needs. `is_retired` says that it is a tombstone
    /// with a successor and no packs. `tenant` is the one that it has had. Rules `RemoveOnlyAfterDelete` and `RemoveOnlyAfterFinalTombstone`.
    pub async fn remove_entries(
        &self,
        requester: Requester,
        stored: &StoredHead,
        tenant: Option<&TenantName>,
        is_retired: bool,
    ) -> Result<(), DeleteError> {
        let kinds: &[IndexKind] = match get_required_index(&stored.head).filter(|_| !is_retired) {
            Some(IndexKind::Live) => return Ok(()),
            Some(IndexKind::Deleted) => &[IndexKind::Live],
            None => {
                self.heads.write_used_marker(requester, &stored.key).await;
                &[IndexKind::Live, IndexKind::Deleted]
            }
        };
        let mut keys = Vec::from_iter(kinds.iter().map(|kind| kind.format_entry_key(&stored.key)));
        let tenant = tenant.filter(|_| !needs_tenant_entry(&stored.head));
        keys.extend(tenant.map(|tenant| TenantIndex(tenant).format_entry_key(&stored.key)));
        let group = KeyGroup { keys: &keys, preconditions: &[stored.to_precondition()] };
        self.deleter.try_delete_keys(requester, GcPriority::Sleeping, group).await
    }
}
