//! Replacing damaged heads by final tombstones.
//!
//! The tombstone has a new disk id, so it ends every chain of redirects through its key. No scan can rule out that the
//! disk is live at another key. The purge therefore leaves GC nothing to delete: GC keeps a pin that names
//! the tombstone, which also decides no undelete.

use std::collections::BTreeSet;
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head, Pin, PinId};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST};

use super::DiskManager;
use crate::bucket::{HeadStore, PinCursor, ResolvedDisk};
use crate::error::{EngineError, Result};
use crate::util::request_scope::check_request_scope;
use crate::util::reread::read_until_confirmed;

const CONCURRENT_HEAD_READS: usize = 256;

/// A fork's pin whose body names a damaged or lost head, directly or through redirects.
struct DamagedOwner {
    pin: PinId,
    damaged_key: DiskKey,
}

/// Returns the name of another damaged head whose pin may be on a snapshot of one of `damaged_keys`. The id of a disk
/// with a damaged head is the `owner_id` of its own pin. Without a pin, it can be any id that no other head is known to have.
fn find_damaged_fork<'a>(
    owners: &'a [DamagedOwner],
    damaged_keys: &BTreeSet<DiskKey>,
    intact_ids: &BTreeSet<DiskId>,
) -> Option<&'a DiskName> {
    let has_unknown_id = damaged_keys.iter().any(|key| owners.iter().all(|owner| owner.damaged_key != *key));
    let may_be_purged = |disk_id: DiskId| match owners.iter().find(|owner| owner.pin.owner_id == disk_id) {
        Some(owner) => damaged_keys.contains(&owner.damaged_key),
        None => has_unknown_id && !intact_ids.contains(&disk_id),
    };
    let is_fork =
        |owner: &&DamagedOwner| !damaged_keys.contains(&owner.damaged_key) && may_be_purged(owner.pin.disk_id);
    owners.iter().find(is_fork).map(|fork| &fork.damaged_key.name)
}

impl DiskManager {
    /// Irreversibly deletes each incarnation of `name` whose head is damaged or lost, and no other. Its packs and its pin stay
    /// stored. Reads every head and every pin in the bucket.
    pub async fn purge_damaged_heads(&self, name: &DiskName) -> Result<()> {
        self.run_exclusively(name, async |manager, name| DamagedHeadPurge(&manager).replace_heads(&name).await).await
    }
}

struct DamagedHeadPurge<'a>(&'a DiskManager);

impl DamagedHeadPurge<'_> {
    async fn replace_heads(&self, name: &DiskName) -> Result<()> {
        let (manager, requester, mut versions) = (self.0, Class::Control.into(), Vec::new());
        for key in manager.heads.list_incarnations(requester, name).await? {
            versions.extend(manager.heads.find_damaged_version(requester, &key).await.map(|etag| (key, Some(etag))));
        }
        versions.extend(manager.index.list_lost_heads(requester, name).await.into_iter().map(|key| (key, None)));
        check_request_scope(&*manager.environment)?;
        if versions.is_empty() {
            return Err(EngineError::NotFound(format!("no head of disk {name} is damaged")));
        }
        self.check_dependents(name, &versions.iter().map(|(key, _)| key.clone()).collect()).await?;
        for (key, etag) in versions {
            let object_key = HeadStore::format_key(&key);
            if !manager.heads.replace_damaged_head(requester, &key, etag.as_ref()).await {
                return Err(EngineError::Conflict(format!("object {object_key} has changed during the purge")));
            }
            tracing::warn!(key = object_key, "replaced a damaged head by a tombstone");
            manager.collector.request_collection(&key);
            if let Some(disk) = manager.get_open_disk(name).filter(|disk| *disk.key() == key) {
                disk.close_after_purge().await;
            }
        }
        Ok(())
    }

    /// Fails if a fork may need one of `damaged_keys`, which are incarnations of `name`.
    async fn check_dependents(&self, name: &DiskName, damaged_keys: &BTreeSet<DiskKey>) -> Result<()> {
        // Damaged forks are checked before intact ones, so that one of the scans finds a head that is restored meanwhile.
        let owners = self.list_damaged_owners().await?;
        // One listing may be corrupted in transit.
        let list_heads = || self.0.heads.stream_heads(Class::Control, || ready(())).map(|listed| listed.key);
        let keys: BTreeSet<_> = list_heads().chain(list_heads()).collect().await;
        let checks = stream::iter(keys).map(|key| self.check_independence(key, name));
        let intact_ids: Vec<_> = checks.buffer_unordered(CONCURRENT_HEAD_READS).try_collect().await?;
        match find_damaged_fork(&owners, damaged_keys, &intact_ids.into_iter().flatten().collect()) {
            None => Ok(()),
            Some(fork_name) => Err(EngineError::Conflict(format!(
                "cannot purge disk {name}: the head of its fork {fork_name} is damaged too; restore or purge that head first"
            ))),
        }
    }

    /// Fails if the head at `key` prevents the purge of `name`. Returns its disk id, unless it is damaged or leads to a
    /// damaged head.
    async fn check_independence(&self, key: DiskKey, name: &DiskName) -> Result<Option<DiskId>> {
        let read_head =
            || async { self.0.heads.resolve_head(Class::Control.into(), &key).await.map(|stored| stored.head) };
        match read_until_confirmed(read_head, Result::is_ok).await {
            Ok(head) if self.has_damaged_link(&head).await? => Err(EngineError::Conflict(format!(
                "cannot purge disk {name}: a damaged head keeps the data of a fork; \
                 export and purge the forks of damaged disks, and run `wakedisk gc` first"
            ))),
            Err(EngineError::Damaged(_)) => Ok(None),
            result => result.map(|head| (head.state != DiskState::Moved).then_some(head.id)),
        }
    }

    async fn list_damaged_owners(&self) -> Result<Vec<DamagedOwner>> {
        let mut pins = Vec::new();
        let mut next_cursor = Some(PinCursor::from_bucket());
        while let Some(cursor) = next_cursor {
            let page;
            (page, next_cursor) = self.0.get_pin_store().list_page(cursor, MAX_KEYS_PER_REQUEST).await?;
            pins.extend(page);
        }
        let owners = stream::iter(pins).map(|pin| self.find_damaged_owner(pin)).buffered(CONCURRENT_HEAD_READS);
        let owners: Vec<_> = owners.try_collect().await?;
        Ok(owners.into_iter().flatten().collect())
    }

    async fn find_damaged_owner(&self, pin: PinId) -> Result<Option<DamagedOwner>> {
        let body = read_until_confirmed(|| self.0.get_pin_store().read_pin(pin), Result::is_ok).await?;
        let Some((body, _)) = &body else { return Ok(None) };
        let Some(mut key) = body.get_fork_key().cloned() else { return Ok(None) };
        let mut visited_keys = BTreeSet::new();
        loop {
            let read_head = || async {
                self.0.heads.read_head(Class::Control.into(), &key).await.map(|stored| stored.map(|stored| stored.head))
            };
            let head = match read_until_confirmed(read_head, Result::is_ok).await {
                Ok(Some(head)) => head,
                // A pin of an earlier release can precede its head, or outlast a fork that has failed.
                Ok(None) if visited_keys.is_empty() && !body.is_completed() => return Ok(None),
                Ok(None) | Err(EngineError::Damaged(_)) => return Ok(Some(DamagedOwner { pin, damaged_key: key })),
                Err(error) => return Err(error),
            };
            match head.destination.filter(|_| head.state == DiskState::Moved && visited_keys.insert(key.clone())) {
                Some(destination) => key = destination,
                None => return Ok(None),
            }
        }
    }

    /// Returns whether `head` needs its ancestors, and a damaged or lost head is its parent or leads to either disk.
    async fn has_damaged_link(&self, head: &Head) -> Result<bool> {
        let Some(pin) = head.get_parent_pin().filter(|_| head.is_pin_needed()) else { return Ok(false) };
        let has_lost_link = async {
            let body = self.0.get_pin_store().read_pin(pin).await?.map(|(body, _)| body);
            let own_link = body.as_ref().and_then(Pin::get_fork_key).map(|key| (key, head.id));
            let links = head.parent.iter().chain(&head.shortcut).map(|link| (&link.key, link.disk_id));
            for (key, disk_id) in Vec::from_iter(links.chain(own_link)) {
                if let ResolvedDisk::Lost(_) = self.0.heads.resolve_disk(Class::Control.into(), key, disk_id).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match has_lost_link.await {
            Err(EngineError::Damaged(_)) => Ok(true),
            result => result,
        }
    }
}
