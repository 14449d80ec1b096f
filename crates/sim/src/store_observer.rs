//! Checks and counts the changes to the bucket.

use std::sync::Arc;

use bytes::Bytes;
use wakedisk_format::{CommitHeader, DiskState, Head, LogDescriptor, LogState, decode_object, keys};

use crate::recorder::Recorder;
use crate::{MemoryStore, Random};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum KeyKind {
    Head,
    Descriptor,
    Slot,
    Pack,
    Other,
}

impl KeyKind {
    pub fn from_key(key: &str) -> Self {
        match key.split('/').next() {
            Some("heads") => Self::Head,
            Some("logs") if key.ends_with("/descriptor") => Self::Descriptor,
            Some("logs") => Self::Slot,
            Some("packs") => Self::Pack,
            _ => Self::Other,
        }
    }

    pub fn choose(random: &Random) -> Self {
        random.choose(&[Self::Head, Self::Head, Self::Descriptor, Self::Slot, Self::Slot, Self::Pack, Self::Other])
    }
}

pub fn observe_store(store: &MemoryStore, recorder: Arc<Recorder>) {
    store.set_observer(move |key, old, new| {
        if let Err(message) = check_change(&recorder, key, old, new) {
            recorder.record_failure(format!("object {key}: {message:#}"));
        }
    });
}

fn check_change(recorder: &Recorder, key: &str, old: Option<&Bytes>, new: Option<&Bytes>) -> anyhow::Result<()> {
    let record = |name| recorder.record_event(name, (key, new.map(Bytes::len)));
    match (KeyKind::from_key(key), old, new) {
        (_, None, None) => {}
        (KeyKind::Head | KeyKind::Descriptor, _, None) => anyhow::bail!("a swapped key was deleted"),
        (KeyKind::Head, Some(old), Some(new)) => {
            check_head_swap(recorder, key, &Head::decode(key, old)?, &Head::decode(key, new)?)?;
        }
        (KeyKind::Descriptor, Some(old), Some(new)) => {
            check_descriptor_swap(recorder, key, &decode_object(key, old)?, &decode_object(key, new)?)?;
        }
        (KeyKind::Pack | KeyKind::Slot, Some(old), Some(new)) => anyhow::ensure!(old == new, "it was overwritten"),
        (KeyKind::Pack, None, _) => record("store.pack_created"),
        (KeyKind::Pack, _, None) => record("store.pack_deleted"),
        (KeyKind::Slot, None, Some(new)) => match CommitHeader::decode(key, new)?.0 {
            CommitHeader::Seal => record("store.seal_created"),
            CommitHeader::Records(entries) => {
                recorder
                    .record_event("store.commit_created", (key, Vec::from_iter(entries.iter().map(|entry| entry.id))));
            }
        },
        (KeyKind::Slot, _, None) => record("store.slot_deleted"),
        (_, _, Some(_)) => record("store.other_created"),
        (_, _, None) => record("store.other_deleted"),
    }
    Ok(())
}

fn check_head_swap(recorder: &Recorder, key: &str, old: &Head, new: &Head) -> anyhow::Result<()> {
    let name = match (&old.holder, &new.holder) {
        _ if new.state == DiskState::Deleted => "head.deleted",
        (_, Some(_)) if new.epoch > old.epoch && new.wake_nonce == old.wake_nonce => "head.reattached",
        _ if new.epoch > old.epoch => "head.epoch_raised",
        _ if new.manifest.deltas.len() > old.manifest.deltas.len() => "head.delta_appended",
        _ if new.manifest.deltas.len() < old.manifest.deltas.len() => "head.delta_folded",
        (Some(_), None) => "head.released",
        (Some(_), Some(_)) => "head.checkpointed",
        (None, _) => "head.changed_while_asleep",
    };
    let holder = new.holder.as_ref().map(|holder| (&holder.host_name, holder.log_id));
    let disk_key = keys::parse_head_key(key);
    recorder.record_event(name, (disk_key, "epoch", new.epoch, "generation", new.generation, holder, new.watermark));
    if new.is_final_tombstone() && old.state == DiskState::Deleted && new.id == old.id {
        return Ok(());
    }
    anyhow::ensure!(new.id == old.id && new.swap_count == old.swap_count + 1, "{old:?} was replaced by {new:?}");
    anyhow::ensure!(
        new.epoch >= old.epoch && new.generation >= old.generation && new.watermark >= old.watermark,
        "{old:?} went back to {new:?}"
    );
    anyhow::ensure!(old.state != DiskState::Deleted || new.state == DiskState::Deleted, "a tombstone was revived");
    Ok(())
}

fn check_descriptor_swap(
    recorder: &Recorder,
    key: &str,
    old: &LogDescriptor,
    new: &LogDescriptor,
) -> anyhow::Result<()> {
    let name = match (&old.state, &new.state) {
        (LogState::Active, LogState::Active) if old.floors == new.floors => "log.heartbeat",
        (LogState::Active, LogState::Active) => "log.truncated",
        (LogState::Active, LogState::Sealing) if new.evicted_attachment.is_some() => "log.sealed_by_wake",
        (LogState::Active, LogState::Sealing) => "log.sealed",
        (LogState::Sealing, LogState::Sealing) => "log.claim_renewed",
        (LogState::Sealing, LogState::Recovered { .. }) => "log.recovered",
        _ => anyhow::bail!("state {:?} was replaced by {:?}", old.state, new.state),
    };
    recorder.record_event(name, (key, &new.host_name, new.evicted_attachment));
    anyhow::ensure!(old.floors.iter().zip(&new.floors).all(|(old, new)| old <= new), "a floor was lowered");
    Ok(())
}
