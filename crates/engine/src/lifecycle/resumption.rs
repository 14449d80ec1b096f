//! Continues an attachment of this machine's previous process, which has suspended the disk or crashed, perhaps during a hand-over.
//!
//! That is a re-attachment by a process whose memory comes from the write journal. See `journal/guest-survival.md`.

use std::sync::Arc;

use wakedisk_format::DiskName;
use wakedisk_journal::WriteJournal;
use wakedisk_store::Class;

use super::DiskManager;
use super::wake::Opening;
use crate::bucket::{HeadWrite, StoredHead};
use crate::disk::{Disk, Replay};
use crate::error::{EngineError, Result};
use crate::protocol::head::{Attachment, can_resume_from_journal, resume_from_journal};

/// The caller has exclusive use of `journal`, which shows that every process that has served the disk with it has exited.
pub(crate) async fn resume_disk(manager: &DiskManager, name: &DiskName, journal: WriteJournal) -> Result<Arc<Disk>> {
    manager.run_exclusively(name, async move |manager, name| open_disk(&manager, &name, journal).await).await
}

async fn open_disk(manager: &DiskManager, name: &DiskName, journal: WriteJournal) -> Result<Arc<Disk>> {
    let describe_end =
        || EngineError::Conflict(format!("disk {name} was woken, slept or changed since its daemon ended"));
    let (id, memory) = (journal.attachment_id(), manager.disk_services.memory.clone());
    // The takeover hides the latency of this write, so it needs no hedge.
    let _entry = manager.prepare_wake(Class::Recovery, name, false);
    let read_journal = manager.environment.run_blocking(move || Replay::read(journal, memory));
    let (mut replay, mut current) =
        futures::try_join!(read_journal, manager.heads.read_live_head(Class::Recovery.into(), name))?;
    let mut recovered_log = None;
    loop {
        let attachment = Attachment { id, wake_nonce: replay.journal.resolve_wake_nonce(current.head.wake_nonce) };
        if !can_resume_from_journal(&current.head, attachment) || manager.get_open_disk(name).is_some() {
            return Err(describe_end());
        }
        // An unavailable key postpones the resumption before it has changed the head.
        let keys = match manager.packs.keys.load_disk_keys(&current.head).await {
            // A final refusal removes the journal, which is plaintext.
            Err(error) if manager.packs.keys.is_tenant_destroyed(&current.head).await => {
                return Err(EngineError::Conflict(error.to_string()));
            }
            result => result?,
        };
        if let Some(holder) = current.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log) {
            // Rules `SkipLeaseOnlyOfJournalOwner` and `AwaitLeaseOfSuccessor`: the holder with any other nonce had this journal.
            if !replay.journal.is_in_transit(attachment.wake_nonce) {
                manager.recoverer.record_exited_writer(holder.log_id);
            }
            current =
                manager.recoverer.release_attachment(current, &mut recovered_log).await?.ok_or_else(describe_end)?;
            continue;
        }
        replay.check_coverage(&current.head)?;
        let StoredHead { mut head, .. } = current.clone();
        let prefetch = Opening::start_prefetch(manager, head.id, &keys, &head.manifest);
        let log = manager.logs.wait_for_active().await;
        // Rule `RecordNonceBeforeSwap`.
        let wake_nonce = replay.journal.prepare_wake_nonce(manager.generate_attachment().wake_nonce);
        let holder = log.allocate_holder();
        resume_from_journal(&mut head, holder.clone(), attachment, wake_nonce);
        match manager.heads.swap_head(Class::Recovery.into(), &current, head).await? {
            HeadWrite::Written(stored) => {
                replay.journal.resolve_wake_nonce(wake_nonce);
                return Ok(manager.start_disk(stored, log, prefetch, Some(replay)));
            }
            HeadWrite::Conflict(conflicting) => {
                log.record_swap_conflict(&holder, &conflicting.head);
                current = conflicting;
            }
        }
    }
}
