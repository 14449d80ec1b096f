//! Creates heads, and keeps new disks from the keys of lost heads, which an operator may put back.
//!
//! A creation reads the traces of an earlier head while it continues, so the check takes no round trip.

use std::sync::Arc;

use futures::FutureExt;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskState, Head, HeadEntry, Marker, decode_object, encode_object, keys};
use wakedisk_store::{Object, Requester};

use super::incarnations::join_if;
use super::{HeadStore, HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol;

/// The PUT of a reservation's entry waits for these reads.
const ENTRY_COPY_COUNT: usize = 4;
const MARKER_COPY_COUNT: usize = 2;

impl HeadStore {
    /// `head` is `Creating` or a final tombstone, unless the caller has its own means of finishing it after a crash. The caller
    /// has found no entry of `key`. Cancels a `Creating` head if a finished one has had `key`, and returns that as a conflict.
    pub async fn create_head(&self, requester: Requester, key: DiskKey, head: Head) -> Result<HeadWrite> {
        let is_creating = head.state == DiskState::Creating;
        let is_used = async { is_creating && self.has_used_marker(requester, &key).await };
        let is_written = |write: &Result<HeadWrite>| matches!(write, Ok(HeadWrite::Written(_)));
        let (write, is_used) =
            join_if(self.write_first_version(requester, &key, head), is_used, is_written).boxed().await;
        match write? {
            HeadWrite::Written(stored) if is_used == Some(true) => {
                self.end_creation(requester, &stored).boxed().await.map(HeadWrite::Conflict)
            }
            HeadWrite::Written(mut stored) => {
                self.index_writer.record_creation(requester, &mut stored).await;
                Ok(HeadWrite::Written(stored))
            }
            conflict => Ok(conflict),
        }
    }

    /// Creates the reservation `head` of a fork or an empty disk without reading anything first. Returns the head at `key`, and
    /// a future that must yield true before the commit. If an index has `key` for a lost head, every swap fails.
    pub async fn reserve_unchecked_key(
        self: &Arc<Self>,
        requester: Requester,
        key: DiskKey,
        head: Head,
    ) -> Result<(StoredHead, impl Future<Output = bool> + Send + use<>)> {
        let (heads, owned_key, disk_id) = (self.clone(), key.clone(), head.id);
        let read_entries = async move { heads.has_foreign_entry(requester, &owned_key, disk_id).await };
        let is_lost = self.environment.run_detached(read_entries).boxed().shared();
        let (heads, owned_key) = (self.clone(), key.clone());
        let is_used = self.environment.run_detached(async move { heads.has_used_marker(requester, &owned_key).await });
        let stored = match self.write_first_version(requester, &key, protocol::head::mark_key_unchecked(head)).await? {
            HeadWrite::Conflict(stored) => stored,
            HeadWrite::Written(mut stored) => {
                let (writer, entry_key) = (self.index_writer.clone(), IndexKind::Live.format_entry_key(&key));
                let (is_key_lost, object_key) = (is_lost.clone(), entry_key.clone());
                let write_entry = self.environment.run_detached(async move {
                    if !is_key_lost.await {
                        writer.write_head_entry(requester, &object_key, Some(disk_id), true).await;
                    }
                });
                stored.entry_writes.insert(entry_key, write_entry.boxed().shared());
                stored.is_key_lost = Some(is_lost.clone());
                stored
            }
        };
        Ok((stored, async move { !is_lost.await && !is_used.await }))
    }

    /// Precedes each swap of `current`. Fails if this process has created it at the key of a lost head.
    pub(super) async fn check_reserved_key(current: &StoredHead) -> Result<()> {
        match current.is_key_lost.clone() {
            Some(is_lost) if is_lost.clone().await => Err(describe_lost_head(&current.key)),
            _ => Ok(()),
        }
    }

    async fn write_first_version(&self, requester: Requester, key: &DiskKey, mut head: Head) -> Result<HeadWrite> {
        protocol::head::prepare_creation(&mut head);
        let object_key = keys::format_head_key(key);
        let body = self.encode_head(&object_key, &head);
        let copy_count = self.hedges.choose_creation_copy_count(requester.class, &object_key, body.len() as u64);
        let outcome = self.store.create_hedged(requester, &object_key, body.clone(), copy_count).await;
        self.interpret_outcome(requester, key.clone(), head, &body, outcome).await
    }

    async fn read_trace(&self, requester: Requester, object_key: &str, max_copy_count: usize) -> Option<Object> {
        let copy_count = self.hedges.choose_shared_copy_count(requester.class, object_key, max_copy_count);
        self.store.get_hedged(requester, object_key, None, copy_count).await
    }

    /// Rule `SkipUsedKey`. Returns whether `key` has had a head that GC has finished, or a request is cancelling its reservation.
    async fn has_used_marker(&self, requester: Requester, key: &DiskKey) -> bool {
        self.read_trace(requester, &keys::format_used_marker_key(key), MARKER_COPY_COUNT).await.is_some()
    }

    /// Returns whether an index has `key` for another head than that of `disk_id`. Its creator writes the entry in `live/` only after
    /// this check, so that entry decides: release 0.5.0 cancels a reservation with an entry in `deleted/` that has no id.
    async fn has_foreign_entry(&self, requester: Requester, key: &DiskKey, disk_id: DiskId) -> bool {
        let is_foreign = async |kind: IndexKind| {
            let object_key = kind.format_entry_key(key);
            let entry =
                decode_object(&object_key, &self.read_trace(requester, &object_key, ENTRY_COPY_COUNT).await?.bytes);
            Some(entry.ok() != Some(HeadEntry { disk_id: Some(disk_id) }))
        };
        let (live, deleted) = futures::join!(is_foreign(IndexKind::Live), is_foreign(IndexKind::Deleted));
        live.or(deleted).unwrap_or(false)
    }

    /// Returns the version `object` of the head at `key`, or a later one. Rule `KeepKeyOfIndexedHead`: a reservation that
    /// has the key of a lost head counts as a damaged head, so it is neither committed nor cancelled.
    pub(super) async fn decode_checked_head(
        &self,
        requester: Requester,
        key: &DiskKey,
        object: Object,
    ) -> Result<StoredHead> {
        let stored = StoredHead::decode(key, object)?;
        if !stored.head.is_key_unchecked || !Box::pin(self.has_foreign_entry(requester, key, stored.head.id)).await {
            return Ok(stored);
        }
        // The entry may be that of a later version.
        match Box::pin(self.read_trace(requester, &Self::format_key(key), 1)).await {
            Some(current) if current.etag != stored.etag => {
                Box::pin(self.decode_checked_head(requester, key, current)).await
            }
            _ => Err(describe_lost_head(key)),
        }
    }

    /// Rule `SkipUsedKey`: precedes the removal of the last index entry of the head at `key`. A later incarnation
    /// has had its marker since its first swap.
    pub(super) async fn write_used_marker(&self, requester: Requester, key: &DiskKey) {
        if key.incarnation == 0 {
            let marker_key = keys::format_used_marker_key(key);
            self.store.create(requester, &marker_key, vec![encode_object(&marker_key, &Marker)]).await;
        }
    }
}

pub(crate) fn describe_lost_head(key: &DiskKey) -> EngineError {
    EngineError::Damaged(format!(
        "object {} was lost, and has been replaced by the empty reservation of a refused request; overwrite that with the \
         newest version before the loss",
        HeadStore::format_key(key)
    ))
}
