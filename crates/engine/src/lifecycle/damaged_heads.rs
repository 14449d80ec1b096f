//! Replacing damaged heads by final tombstones.
//!
//! The tombstone has a new disk id, so it ends every chain of redirects through its key. No scan can rule out that the
//! disk is live at another key. The purge therefore leaves GC nothing to delete: it keeps the disk's pin, and its
//! tombstone cancels no undelete.

use std::collections::BTreeSet;
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head, Pin, PinId};
use wakedisk_store::{Class, ETag, MAX_KEYS_PER_REQUEST, WriteOutcome};

use super::DiskManager;
use crate::bucket::{HeadStore, PinCursor, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion;
use crate::util::request_scope::check_request_scope;
use crate::util::reread::read_until_confirmed;

const CONCURRENT_HEAD_READS: usize = 256;

/// A fork's pin whose body names a damaged head, directly or through redirects.
struct DamagedOwner {
    pin: PinId,
    body: Pin,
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

fn refuse_changed_head(key: &DiskKey) -> EngineError {
    EngineError::Conflict(format!("object {} has changed during the purge", HeadStore::format_key(key)))
}

impl DiskManager {
    /// Irreversibly deletes each incarnation of `name` whose head is damaged or is known to have moved to a damaged
    /// head, and no other. Its packs and its pin stay stored. Reads every head and every pin in the bucket.
    pub async fn purge_damaged_heads(&self, name: &DiskName) -> Result<()> {
        self.run_exclusively(name, async |manager, name| manager.replace_damaged_heads(&name).await).await
    }

    async fn replace_damaged_heads(&self, name: &DiskName) -> Result<()> {
        let (requester, mut versions, mut sources) = (Class::Control.into(), Vec::new(), Vec::new());
        let mut damaged_destination = None;
        for key in self.heads.list_incarnations(requester, name).await? {
            if let Some(etag) = self.find_damaged_version(&key).await {
                versions.push((key, etag));
            } else if let Some((source, destination)) = self.find_unfinished_undelete(&key).await?
                && self.find_damaged_version(&destination).await.is_some()
            {
                match self.confirm_move(&source.head).await? {
                    true => sources.push(source),
                    false => damaged_destination = Some(destination),
                }
            }
        }
        check_request_scope(&*self.environment)?;
        if versions.is_empty() && sources.is_empty() {
            return Err(match damaged_destination {
                Some(DiskKey { name: destination, .. }) => EngineError::Conflict(format!(
                    "disk {name} is intact, but has an unfinished undelete to a damaged head; restore that head, \
                     or give up both with `wakedisk delete {destination} --purge --damaged`"
                )),
                None => EngineError::NotFound(format!("no head of disk {name} is damaged")),
            });
        }
        // Damaged forks are checked before intact ones, so that one of the scans finds a head that is restored meanwhile.
        let owners = self.list_damaged_owners().await?;
        let damaged_keys = BTreeSet::from_iter(versions.iter().map(|(key, _)| key.clone()));
        // One listing may be corrupted in transit.
        let list_heads = || self.heads.stream_heads(Class::Control, || ready(())).map(|listed| listed.key);
        let mut keys: BTreeSet<_> = list_heads().chain(list_heads()).collect().await;
        keys.retain(|key| sources.iter().all(|source| source.key != *key));
        let checks = stream::iter(keys).map(|key| self.check_independence(key, name, &damaged_keys));
        let intact_ids: Vec<_> = checks.buffer_unordered(CONCURRENT_HEAD_READS).try_collect().await?;
        let intact_ids = intact_ids.into_iter().flatten().collect();
        if let Some(fork_name) = find_damaged_fork(&owners, &damaged_keys, &intact_ids) {
            return Err(EngineError::Conflict(format!(
                "cannot purge disk {name}: the head of its fork {fork_name} is damaged too; restore or purge that head first"
            )));
        }

        for source in sources {
            if self.heads.reduce_to_redirect(requester, &source).await?.head.state != DiskState::Moved {
                return Err(refuse_changed_head(&source.key));
            }
        }
        for owner in owners {
            if damaged_keys.contains(&owner.damaged_key) {
                self.retain_pin(owner, &damaged_keys).await?;
            }
        }
        for (key, etag) in versions {
            let (object_key, tombstone) = (
                HeadStore::format_key(&key),
                soft_deletion::create_replacement_tombstone(self.environment.generate_random()),
            );
            match self.store.swap(requester, &object_key, &etag, self.heads.encode_head(&object_key, &tombstone)).await
            {
                WriteOutcome::Written(etag) => self.heads.write_marker(requester, &key, &etag).await,
                _ => return Err(refuse_changed_head(&key)),
            }
            tracing::warn!(key = object_key, "replaced a damaged head by a tombstone");
            if let Some(disk) = self.get_open_disk(name).filter(|disk| *disk.key() == key) {
                disk.close_after_purge().await;
            }
        }
        Ok(())
    }

    /// Makes the pin of `owner` name its damaged head through a redirect that has the pin's `owner_id`. GC of every
    /// release that reads redirects keeps such a pin, whichever head replaces the damaged one.
    async fn retain_pin(&self, owner: DamagedOwner, damaged_keys: &BTreeSet<DiskKey>) -> Result<()> {
        let DamagedOwner { pin, mut body, damaged_key } = owner;
        let pinned_key = match &mut body {
            Pin::Fork(key) | Pin::PendingFork(key) | Pin::UnmarkedFork(key) | Pin::Format1Fork(key)
                if *key == damaged_key =>
            {
                key
            }
            _ => return Ok(()),
        };
        let name = format!("purged-{}", pin.owner_id).parse().expect("letters, digits and '-' are a valid name");
        let redirect = soft_deletion::create_redirect(pin.owner_id, damaged_key);
        let mut key = DiskKey { name, incarnation: 0 };
        // Skips the earlier redirects of `pin` that are damaged or have been replaced.
        let stored = loop {
            if !damaged_keys.contains(&key) {
                let write = self.heads.create_head(Class::Control.into(), key.clone(), redirect.clone()).await?;
                let stored = write.into_current();
                if !soft_deletion::is_replacement_tombstone(&stored.head) {
                    break stored;
                }
            }
            key.incarnation += 1;
        };
        if (stored.head.id, stored.head.state) != (pin.owner_id, DiskState::Moved) {
            return Err(EngineError::Conflict(format!(
                "cannot purge disk {}: the name {} has been used by another disk",
                pinned_key.name, stored.key.name
            )));
        }
        *pinned_key = stored.key;
        self.get_pin_store().write_pin(pin, &body).await;
        Ok(())
    }

    /// Fails if the head at `key` prevents the purge of `damaged_keys`, which are incarnations of `name`. Returns its
    /// disk id, unless it is damaged or leads to a damaged head.
    async fn check_independence(
        &self,
        key: DiskKey,
        name: &DiskName,
        damaged_keys: &BTreeSet<DiskKey>,
    ) -> Result<Option<DiskId>> {
        let read_head =
            || async { self.heads.resolve_head(Class::Control.into(), &key).await.map(|stored| stored.head) };
        match read_until_confirmed(read_head, Result::is_ok).await {
            Ok(head) if self.has_damaged_link(&head).await? => Err(EngineError::Conflict(format!(
                "cannot purge disk {name}: a damaged head keeps the data of a fork; \
                 export and purge the forks of damaged disks, and run `wakedisk gc` first"
            ))),
            Err(EngineError::Damaged(_)) => match self.find_unfinished_undelete(&key).await? {
                Some((source, destination))
                    if damaged_keys.contains(&destination) && self.confirm_move(&source.head).await? =>
                {
                    Err(EngineError::Conflict(format!(
                        "cannot purge disk {name}: its head is the destination of an unfinished undelete of {source}; \
                     restore that head, or run `wakedisk delete {source} --purge --damaged` first",
                        source = key.name
                    )))
                }
                _ => Ok(None),
            },
            result => result.map(|head| Some(head.id)),
        }
    }

    /// Returns the head at `key` and its destination, if it is intact, soft-deleted and has one.
    async fn find_unfinished_undelete(&self, key: &DiskKey) -> Result<Option<(StoredHead, DiskKey)>> {
        loop {
            match self.heads.read_head(Class::Control.into(), key).await {
                Err(EngineError::Damaged(_)) if self.find_damaged_version(key).await.is_some() => return Ok(None),
                // Only the response was corrupted.
                Err(EngineError::Damaged(_)) => {}
                result => {
                    let source = result?.filter(|stored| stored.head.state == DiskState::SoftDeleted);
                    let destination = source.as_ref().and_then(|source| source.head.destination.clone());
                    return Ok(source.zip(destination));
                }
            }
        }
    }

    async fn list_damaged_owners(&self) -> Result<Vec<DamagedOwner>> {
        let mut pins = Vec::new();
        let mut next_cursor = Some(PinCursor::from_bucket());
        while let Some(cursor) = next_cursor {
            let page;
            (page, next_cursor) = self.get_pin_store().list_page(cursor, MAX_KEYS_PER_REQUEST).await?;
            pins.extend(page);
        }
        let owners = stream::iter(pins).map(|pin| self.find_damaged_owner(pin)).buffered(CONCURRENT_HEAD_READS);
        let owners: Vec<_> = owners.try_collect().await?;
        Ok(owners.into_iter().flatten().collect())
    }

    async fn find_damaged_owner(&self, pin: PinId) -> Result<Option<DamagedOwner>> {
        let body = read_until_confirmed(|| self.get_pin_store().read_pin(pin), Result::is_ok).await?;
        let Some((body, _)) = &body else { return Ok(None) };
        let Some(mut key) = body.get_fork_key().cloned() else { return Ok(None) };
        loop {
            let read_head = || async {
                self.heads.read_head(Class::Control.into(), &key).await.map(|stored| stored.map(|stored| stored.head))
            };
            let head = match read_until_confirmed(read_head, Result::is_ok).await {
                Err(EngineError::Damaged(_)) => {
                    return Ok(Some(DamagedOwner { pin, body: body.clone(), damaged_key: key }));
                }
                result => result?,
            };
            match head.filter(|head| head.state == DiskState::Moved).and_then(|head| head.destination) {
                Some(destination) => key = destination,
                None => return Ok(None),
            }
        }
    }

    /// Returns the ETag of the head at `key` if it is damaged in the store, and not only in a response.
    async fn find_damaged_version(&self, key: &DiskKey) -> Option<ETag> {
        let object_key = HeadStore::format_key(key);
        let read_version = || async {
            let object = self.store.get(Class::Control.into(), &object_key, None).await?;
            let version = (object.etag.clone(), object.bytes.clone());
            matches!(StoredHead::decode(key, object), Err(EngineError::Damaged(_))).then_some(version)
        };
        read_until_confirmed(read_version, Option::is_none).await.map(|(etag, _)| etag)
    }

    /// Returns whether `head` needs its ancestors, and a damaged head is its parent or leads to either disk.
    async fn has_damaged_link(&self, head: &Head) -> Result<bool> {
        let requester = Class::Control.into();
        let Some(pin) = head.get_parent_pin().filter(|_| head.is_pin_needed()) else { return Ok(false) };
        let resolve_links = async {
            if let Some((body, _)) = self.get_pin_store().read_pin(pin).await?
                && let Some(key) = body.get_fork_key()
            {
                self.heads.resolve_head(requester, key).await?;
            }
            for link in head.parent.iter().chain(&head.shortcut) {
                self.heads.resolve_head(requester, &link.key).await?;
            }
            Ok(())
        };
        match resolve_links.await {
            Err(EngineError::Damaged(_)) => Ok(true),
            result => result.map(|()| false),
        }
    }
}
