//! Creates heads, and keeps new disks from the keys of lost heads, which an operator may put back.
//!
//! A creation reads the traces of an earlier head beside the PUT of its reservation, so the check takes no round trip.

use futures::FutureExt;
use futures::future::OptionFuture;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskKey, DiskState, Head, HeadEntry, Marker, decode_object, encode_object, keys};
use wakedisk_store::{Object, Requester, WriteOutcome};

use super::incarnations::join_if;
use super::{HeadStore, HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol;

/// These reads run beside a PUT, which is slower.
const COPY_COUNT: usize = 2;

/// What the bucket shows of the heads that a new head's key has had.
#[derive(PartialEq)]
enum KeyHistory {
    Unused,
    /// The key has had a head that GC has finished, or another request is cancelling the new one.
    Finished,
    /// An index has the key for another head.
    Indexed,
}

impl HeadStore {
    /// `head` is `Creating` or a final tombstone, unless the caller has its own means of finishing it after a crash.
    /// Rule `SkipUsedKey`: cancels a `Creating` head if a finished head has had `key`, and returns that as a conflict.
    pub async fn create_head(&self, requester: Requester, key: DiskKey, mut head: Head) -> Result<HeadWrite> {
        protocol::head::prepare_creation(&mut head);
        let object_key = keys::format_head_key(&key);
        let body = self.encode_head(&object_key, &head);
        let copy_count = self.hedges.choose_creation_copy_count(requester.class, &object_key, body.len() as u64);
        let create = self.store.create_hedged(requester, &object_key, body.clone(), copy_count);
        let is_written = |outcome: &WriteOutcome| matches!(outcome, WriteOutcome::Written(_));
        let (outcome, history) =
            join_if(create, self.read_key_history(requester, &key, &head).boxed(), is_written).await;
        match (self.interpret_outcome(requester, key, head, &body, outcome).await?, history) {
            (HeadWrite::Written(stored), Some(KeyHistory::Indexed)) => Err(describe_lost_head(&stored.key)),
            (HeadWrite::Written(stored), Some(KeyHistory::Finished)) => {
                self.end_creation(requester, &stored).boxed().await.map(HeadWrite::Conflict)
            }
            (HeadWrite::Written(mut stored), _) => {
                self.index_writer.record_creation(requester, &mut stored).await;
                Ok(HeadWrite::Written(stored))
            }
            (conflict, _) => Ok(conflict),
        }
    }

    async fn read_trace(&self, requester: Requester, object_key: &str) -> Option<Object> {
        let copy_count = self.hedges.choose_shared_copy_count(requester.class, object_key, COPY_COUNT);
        self.store.get_hedged(requester, object_key, None, copy_count).await
    }

    /// Reads the history of `key` for its first version `head`.
    async fn read_key_history(&self, requester: Requester, key: &DiskKey, head: &Head) -> KeyHistory {
        if head.state != DiskState::Creating {
            return KeyHistory::Unused;
        }
        let marker_key = keys::format_used_marker_key(key);
        let check_entries = head.is_key_unchecked.then(|| self.has_foreign_entry(requester, key, head));
        match futures::join!(OptionFuture::from(check_entries), self.read_trace(requester, &marker_key)) {
            (Some(true), _) => KeyHistory::Indexed,
            (_, Some(_)) => KeyHistory::Finished,
            _ => KeyHistory::Unused,
        }
    }

    /// Returns whether an index has `key` for another head than `head`. Its creator writes the entry in `live/` only after
    /// this check, so that entry decides: release 0.5.0 cancels a reservation with an entry in `deleted/` that has no id.
    async fn has_foreign_entry(&self, requester: Requester, key: &DiskKey, head: &Head) -> bool {
        let is_foreign = async |kind: IndexKind| {
            let object_key = kind.format_entry_key(key);
            let entry = decode_object(&object_key, &self.read_trace(requester, &object_key).await?.bytes);
            Some(entry.ok() != Some(HeadEntry { disk_id: Some(head.id) }))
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
        if !stored.head.is_key_unchecked || !Box::pin(self.has_foreign_entry(requester, key, &stored.head)).await {
            return Ok(stored);
        }
        // The entry may be that of a later version.
        match Box::pin(self.read_trace(requester, &Self::format_key(key))).await {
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
