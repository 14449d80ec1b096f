//! Checks and counts the changes to the bucket.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use wakedisk_format::{CommitHeader, DiskState, Head, LogDescriptor, LogState, Reservation, decode_object, keys};

use crate::Random;
use crate::index_observer::IndexObserver;
use crate::oracle::Operation;
use crate::recorder::Recorder;
use crate::world::World;

/// The engine logs a larger record only while its log has unused bandwidth.
const LARGE_RECORD_BYTES: u32 = 4 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum KeyKind {
    Head,
    Descriptor,
    Slot,
    Pack,
    Pin,
    Other,
}

impl KeyKind {
    pub fn from_key(key: &str) -> Self {
        match key.split('/').next() {
            Some("heads")
                if !key.contains(keys::FINAL_MARKER_INFIX) && keys::parse_incarnation_marker_key(key).is_none() =>
            {
                Self::Head
            }
            Some("logs") if key.ends_with("/descriptor") => Self::Descriptor,
            Some("logs") if !key.contains("/checkpoints/") => Self::Slot,
            Some("packs") => Self::Pack,
            Some("pins") => Self::Pin,
            _ => Self::Other,
        }
    }

    pub fn choose(random: &Random) -> Self {
        random.choose(&[
            Self::Head,
            Self::Head,
            Self::Descriptor,
            Self::Slot,
            Self::Slot,
            Self::Pack,
            Self::Pack,
            Self::Pin,
            Self::Other,
        ])
    }
}

pub fn observe_store(world: &Arc<World>) {
    let (weak_world, mut indexes) = (Arc::downgrade(world), IndexObserver::default());
    world.store.set_observer(move |key, old, new| {
        if let Some(world) = weak_world.upgrade()
            && let Err(message) = check_change(&world, key, old, new).and(indexes.check_change(key, new))
        {
            world.recorder.record_failure(format!("object {key}: {message:#}"));
        }
    });
}

fn check_change(world: &World, key: &str, old: Option<&Bytes>, new: Option<&Bytes>) -> anyhow::Result<()> {
    let recorder = &world.recorder;
    let record = |name| recorder.record_event(name, (key, new.map(Bytes::len)));
    if let (Some(tenants), Some(disk_key), Some(new)) = (&world.tenants, keys::parse_head_key(key), new) {
        tenants.record_head(&disk_key.name, &Head::decode(key, new)?);
    }
    if let (Some(quota), Some(new)) = (&world.quota, new) {
        quota.check_object(key, new)?;
    }
    match (KeyKind::from_key(key), old, new) {
        (_, None, None) => {}
        (KeyKind::Head | KeyKind::Descriptor, _, None) => anyhow::bail!("a swapped key was deleted"),
        (KeyKind::Head, Some(old), Some(new)) => {
            check_head_swap(world, key, &Head::decode(key, old)?, &Head::decode(key, new)?)?;
        }
        (KeyKind::Descriptor, Some(old), Some(new)) => {
            let (old, new) = (decode_object(key, old)?, decode_object(key, new)?);
            check_descriptor_swap(recorder, key, &old, &new)?;
            world.log_servers.iter().try_for_each(|fleet| fleet.check_removed_members(&old, &new))?;
        }
        (KeyKind::Pack | KeyKind::Slot, Some(old), Some(new)) => anyhow::ensure!(old == new, "it was overwritten"),
        (KeyKind::Pack, None, _) => record("store.pack_created"),
        (KeyKind::Pack, _, None) => record("store.pack_deleted"),
        (KeyKind::Slot, None, Some(new)) => match CommitHeader::decode(key, new)?.0 {
            CommitHeader::Seal => record("store.seal_created"),
            CommitHeader::Records { entries, mode, .. } => {
                if mode.is_degraded {
                    recorder.add_count("log.degraded_commit", 1);
                }
                if mode.skipped_slot_count > 0 {
                    recorder.add_count("log.commit_after_skipped_slot", 1);
                }
                for entry in entries.iter().filter(|entry| entry.length > LARGE_RECORD_BYTES) {
                    recorder.add_count(if entry.is_copy { "log.large_record_copy" } else { "log.large_record" }, 1);
                }
                recorder
                    .record_event("store.commit_created", (key, Vec::from_iter(entries.iter().map(|entry| entry.id))));
            }
        },
        (KeyKind::Slot, _, None) => record("store.slot_deleted"),
        (KeyKind::Pin, _, None) => record("store.pin_deleted"),
        (_, _, Some(_)) => record("store.other_created"),
        (_, _, None) => record("store.other_deleted"),
    }
    Ok(())
}

fn count_previous_manifests(head: &Head) -> usize {
    head.snapshots.iter().filter(|snapshot| snapshot.previous_manifest.is_some()).count()
}

fn check_head_swap(world: &World, key: &str, old: &Head, new: &Head) -> anyhow::Result<()> {
    let name = match (&old.holder, &new.holder) {
        _ if old.reservation == Some(Reservation::Fork) && new.state != DiskState::Live => "head.fork_fenced",
        _ if old.get_undelete_source().is_some() && new.state != DiskState::Live => "head.undelete_cancelled",
        _ if new.is_final_tombstone() => "head.finalized",
        _ if new.successor.is_some() => "head.packs_transferred",
        _ if new.state == DiskState::Moved => "head.moved",
        _ if old.destination.is_some() => "head.undelete_cancelled",
        _ if new.state == DiskState::Deleted => "head.deleted",
        (Some(_), None) if new.suspended_by.is_some() => "head.suspended",
        (_, Some(_)) if new.epoch > old.epoch && new.wake_nonce == old.wake_nonce => "head.reattached",
        (_, Some(_)) if new.epoch > old.epoch => "head.woken",
        _ if new.epoch > old.epoch => "head.maintained",
        _ if new.snapshots.len() < old.snapshots.len() => "head.snapshot_released",
        _ if new.manifest.runs.len() > old.manifest.runs.len() => "head.run_appended",
        _ if new.manifest.runs.len() < old.manifest.runs.len() => "head.runs_merged",
        (Some(_), None) => "head.released",
        (Some(_), Some(_)) => "head.checkpointed",
        (None, _) => "head.changed_while_asleep",
    };
    let holder = new.holder.as_ref().map(|holder| (&holder.host_name, holder.log_id));
    let disk_name = keys::parse_head_key(key).map(|key| key.name);
    world.recorder.record_event(name, (key, "epoch", new.epoch, "generation", new.generation, holder, new.watermark));
    if count_previous_manifests(new) > count_previous_manifests(old) {
        let name = if holder.is_some() { "head.snapshot_compacted_awake" } else { "head.snapshot_compacted_asleep" };
        world.recorder.record_event(name, key);
    }
    // Maintenance of a recovered disk ends its old holder's chance to re-attach it. So does a sleep on another host,
    // which needs `discard_unflushed` unless the head has every write.
    // Only that sleep clears the id of a live disk: an eviction, restore or resize draws another.
    let is_attachment_ended =
        new.state == DiskState::Live && new.attachment_id == 0.into() && new.attachment_id != old.attachment_id;
    let record = disk_name.and_then(|name| world.find_disk(&name));
    let is_sleep = old.holder.is_some() && new.is_resumable && new.suspended_by.is_none();
    if let Some(record) = record.as_ref().filter(|_| is_sleep || is_attachment_ended) {
        record.slept_attachment_ids.lock().insert(old.attachment_id);
    }
    if let Some(record) = record
        && (name == "head.maintained"
            || (is_attachment_ended && (old.is_resumable || record.pending_sleep_count.load(Relaxed) > 0)))
    {
        let mut oracle = record.oracle.lock();
        let attempt = oracle.begin_attempt(Operation::Seize);
        oracle.end_attempt(attempt, true);
    }
    anyhow::ensure!(
        old.suspended_by.is_none() || (new.state, new.size, new.generation) == (old.state, old.size, old.generation),
        "the suspended disk {old:?} was deleted, resized or restored: {new:?}"
    );
    anyhow::ensure!(new.state != DiskState::Live || !old.state.is_name_free(), "{old:?} became live");
    if old.get_undelete_source().is_some() && new.state != DiskState::Live {
        anyhow::ensure!(new.is_final_tombstone() && new.id != old.id, "{old:?} was cancelled by {new:?}");
        return Ok(());
    }
    if new.state == DiskState::Moved {
        let is_destination_kept = old.destination.is_none() || old.destination == new.destination;
        anyhow::ensure!(
            old.state == DiskState::SoftDeleted && is_destination_kept && old.id == new.id,
            "{old:?} was moved"
        );
        return Ok(());
    }
    if new.is_final_tombstone() {
        anyhow::ensure!(old.state == DiskState::Deleted && old.id == new.id, "{old:?} was finalized");
        return Ok(());
    }
    // A wake that publishes a recovery writes the version after the recoverer's.
    let is_joint_swap = new.swap_count == old.swap_count + 2
        && (name, new.epoch) == ("head.woken", old.epoch + 1)
        && new.attachment_id != old.attachment_id
        && new.last_holder.as_ref().is_some_and(|last| {
            (Some(&last.holder), last.attachment_id, last.reason)
                == (old.holder.as_ref(), old.attachment_id, wakedisk_format::ReleaseReason::Takeover)
        });
    if is_joint_swap {
        world.recorder.record_event("head.recovered_by_wake", key);
    }
    anyhow::ensure!(
        new.id == old.id && (new.swap_count == old.swap_count + 1 || is_joint_swap),
        "{old:?} was replaced by {new:?}"
    );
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
