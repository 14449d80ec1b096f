//! Moves an awake disk to the next process on this machine, with one swap of its head. See `journal/handover.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use wakedisk_format::{AttachmentId, DiskKey, DiskName, Features, Head, Holder, LogDescriptor, LogId};
use wakedisk_journal::WriteJournal;
use wakedisk_store::{Class, ETag, Object};

use super::DiskManager;
use crate::bucket::{FormatStage, HeadStore, HeadWrite, HolderEntryGuard, StoredHead};
use crate::disk::Disk;
use crate::error::{EngineError, Result};
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::prefetch::{Admission, WakePrefetch};
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::takeover::{Goal, TakeoverRequest};
use crate::tenants::ExportedKeys;

/// The log that the heads of the disks name on their arrival, even if it has been sealed by then.
#[derive(Clone)]
pub struct ReceivingLog(Arc<Log>);

impl ReceivingLog {
    pub fn id(&self) -> LogId {
        self.0.id
    }
}

/// The [`ReceivingLog`] of another process, known to be in this engine's store.
#[derive(Clone)]
pub struct HandoverTarget {
    holder: Holder,
    next_number: Arc<AtomicU64>,
    _entries: Arc<[HolderEntryGuard]>,
}

/// The version of a head that a hand-over wrote, which saves the successor a read.
#[derive(Serialize, Deserialize)]
pub struct MovedHead {
    pub name: String,
    incarnation: u32,
    etag: String,
    object: Vec<u8>,
    /// So that the guest does not depend on the key store meanwhile.
    #[serde(default)]
    keys: Vec<ExportedKeys>,
    /// The attachment id and the wake nonce of the write journal that the predecessor has left.
    #[serde(default)]
    journal: Option<(u128, u64)>,
}

impl MovedHead {
    /// Returns the attachment id of the write journal that moves with the disk.
    pub fn get_journal_id(&self) -> Option<AttachmentId> {
        self.journal.map(|(id, _)| id.into())
    }

    /// Fails if another process has begun to resume the disk from `journal`. Rule `AdoptOnlyUnresumedJournal`.
    pub fn check_journal(&self, journal: &WriteJournal) -> Result<()> {
        match self.journal.is_some_and(|(_, wake_nonce)| journal.is_adoptable(wake_nonce)) {
            true => Ok(()),
            false => Err(EngineError::Conflict(format!("disk {} was resumed since its hand-over", self.name))),
        }
    }
}

/// Returns whether the process of `log_id` can continue from `head`, which has the attachment of a hand-over to that log.
/// A takeover of the log and an edit may have cleared its holder since.
fn is_adoptable(head: &Head, log_id: LogId) -> bool {
    protocol::head::is_held_by(head, log_id) || head.holder.is_none() && !head.is_resumable
}

impl DiskManager {
    pub async fn get_receiving_log(&self) -> ReceivingLog {
        ReceivingLog(self.logs.wait_for_active().await)
    }

    /// Releases, as after a crash, every disk that was handed to `log` and was not adopted, even if its swap is still in
    /// flight. The open disks move to a new log.
    pub async fn recover_receiving_log(&self, ReceivingLog(log): &ReceivingLog) -> Result<()> {
        self.recoverer.start_takeover(TakeoverRequest::new(log.id, Goal::Recover)).wait_for_result().await.map(drop)
    }

    pub async fn resolve_handover_target(&self, log_id: LogId) -> Result<HandoverTarget> {
        let LogDescriptor { host_name, api_url, features, host_version, .. } =
            self.descriptors.read_descriptor(Class::Control, log_id).await?.descriptor;
        // Release 0.5.0 reads the stage only before it opens its log. A finalization that this read misses lists that log.
        if !features.contains(Features::READS_FORMAT_6) && self.gate.read_stage().await? > FormatStage::Format5 {
            let message =
                format!("the new process is of release {host_version}, which cannot use a bucket of format 6");
            return Err(EngineError::Conflict(message));
        }
        // The log's own numbers count from 1, and another target may have the same log.
        let first_number = (1 << 62) + (self.environment.generate_random() >> 2);
        let holder = Holder { log_id, host_name, api_url, number: 0 };
        // The guests pause for the swaps, which would otherwise wait for these writes.
        let prepare_entry = |disk: Arc<Disk>| self.heads.index_writer.prepare_handover_entry(&holder, disk.name());
        let entries: Arc<[_]> = self.disks.get_all().into_iter().map(prepare_entry).collect();
        for entry in entries.iter() {
            entry.wait_until_written().await;
        }
        Ok(HandoverTarget { holder, next_number: Arc::new(first_number.into()), _entries: entries })
    }

    /// Waits for the checkpoints of `disk` that are running or queued, which would delay [`Self::hand_over_disk`].
    pub async fn wait_for_checkpoints(&self, disk: &Disk) {
        drop(disk.get_head().await);
    }

    /// Makes every completed write durable, and `target` the holder of the same attachment. The caller drains the
    /// disk's export first, and passes the result to [`Self::adopt_disk`] of that process.
    pub async fn hand_over_disk(&self, name: &DiskName, target: HandoverTarget) -> Result<MovedHead> {
        let holder = Holder { number: target.next_number.fetch_add(1, Relaxed), ..target.holder };
        let handover = self.run_exclusively(name, async move |manager, name| {
            let lost = EngineError::Fenced(format!("disk {name} is no longer held by this host"));
            let Some(disk) = manager.get_open_disk(&name) else { return Err(lost) };
            let _entry = manager.heads.index_writer.prepare_handover_entry(&holder, &name);
            let (log_id, attachment) =
                (holder.log_id, Attachment { id: disk.attachment_id(), ..manager.generate_attachment() });
            let has_journal = disk.record_handover(attachment.wake_nonce);
            let transition =
                move |head: &mut Head| protocol::head::hand_over_disk(head, holder.clone(), attachment.wake_nonce);
            let StoredHead { key, head, etag, .. } = match disk.sleep(transition).await {
                // The swap may have landed without a response. Only it can have written this wake nonce.
                Err(EngineError::Fenced(_)) => manager.heads.read_live_head(Class::Control.into(), &name).await?,
                result => result?,
            };
            if Attachment::from(&head) != attachment || !is_adoptable(&head, log_id) {
                return Err(lost);
            }
            let object = head.encode(&HeadStore::format_key(&key)).into();
            Ok(MovedHead {
                name: name.to_string(),
                incarnation: key.incarnation,
                etag: etag.0,
                object,
                keys: disk.keys().export_keys(),
                journal: has_journal.then_some((attachment.id.into(), attachment.wake_nonce)),
            })
        });
        handover.await
    }

    /// Opens a disk that another process has handed to `log`. That waits for no request to the store, unless the disk
    /// must be re-attached.
    pub async fn adopt_disk(
        &self,
        name: &DiskName,
        ReceivingLog(log): ReceivingLog,
        moved: MovedHead,
    ) -> Result<Arc<Disk>> {
        let adoption = self.run_exclusively(name, async move |manager, name| {
            let key = DiskKey { name: name.clone(), incarnation: moved.incarnation };
            let mut stored = StoredHead::decode(&key, Object { bytes: moved.object.into(), etag: ETag(moved.etag) })?;
            let keys = manager.packs.keys.import_disk_keys(&stored.head, moved.keys)?;
            let (attachment, mut log) = (Attachment::from(&stored.head), log);
            if stored.head.holder.is_none() {
                log.mark_sealed();
            } else {
                manager.heads.index_writer.adopt_holder_entry(&log.get_holder(), &key);
            }
            loop {
                let is_expected = Attachment::from(&stored.head) == attachment && is_adoptable(&stored.head, log.id);
                if !is_expected || manager.get_open_disk(&name).is_some() {
                    let message = format!("disk {name} was not handed to log {}, or was woken since", log.id);
                    return Err(EngineError::Conflict(message));
                } else if stored.head.holder.is_some() {
                    break;
                }
                log = manager.logs.wait_for_active().await;
                let (mut head, holder) = (stored.head.clone(), log.allocate_holder());
                protocol::head::reattach_disk(&mut head, holder.clone(), attachment);
                stored = match manager.heads.swap_head(Class::Control.into(), &stored, head).await? {
                    HeadWrite::Written(written) => written,
                    HeadWrite::Conflict(conflicting) => {
                        log.record_swap_conflict(&holder, &conflicting.head);
                        conflicting
                    }
                };
            }
            let manifest = Manifest::new(stored.head.manifest.clone());
            let prefetch =
                WakePrefetch::start(&manager.prefetcher, stored.head.id, keys, manifest, Admission::Immediate);
            Ok(manager.start_disk(stored, log, prefetch, None))
        });
        adoption.await
    }
}
