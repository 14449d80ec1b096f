//! What holds between any two consecutive versions of a head, whichever transitions led from one to the other.

use std::collections::BTreeMap;

use wakedisk_format::{DiskState, Head, Invariants, PackPosition, Reservation, Snapshot};

use super::{Violation, check_rule};

/// Returns whether a holder that did not sleep the disk could still re-attach it.
pub(crate) fn may_be_reattached(head: &Head) -> bool {
    head.epoch > 0 && head.watermark.epoch <= head.epoch && head.attachment_id != 0.into()
}

pub(crate) fn check_transition(old: &Head, new: &Head) -> Result<(), Violation> {
    check_rule(new.swap_count == old.swap_count + 1, "UseUniqueSwapBodies")?;
    check_changes(old, new)?;
    check_rule(new.check_invariants().is_ok(), "the new version satisfies the invariants of its format")
}

fn check_changes(old: &Head, new: &Head) -> Result<(), Violation> {
    if old.get_undelete_source().is_some() && new.state != DiskState::Live {
        return check_rule(new.is_final_tombstone() && new.id != old.id, "CancelWithNewId");
    }
    check_rule(new.id == old.id, "id is constant")?;
    check_rule(!old.is_final_tombstone(), "a final tombstone is never replaced")?;
    if new.is_final_tombstone() {
        return check_rule(!old.is_pin_needed(), "RetainTombstoneSnapshots");
    }
    if new.state == DiskState::Moved {
        let is_destination_kept = old.destination.is_none() || new.destination == old.destination;
        return check_rule(
            old.state == DiskState::SoftDeleted && is_destination_kept,
            "only a soft-deleted head moves",
        );
    }
    if old.destination.is_some() {
        check_rule(new.state == old.state && new.destination.is_none(), "PurgeOnlyWithoutDestination")?;
    }
    check_rule(
        new.state == old.state
            || matches!(
                (old.state, new.state),
                (DiskState::Creating, DiskState::Live)
                    | (DiskState::Live, DiskState::SoftDeleted)
                    | (_, DiskState::Deleted)
            ),
        "state only advances from Creating to Live, SoftDeleted and Deleted",
    )?;
    check_rule(new.created_at == old.created_at, "created_at is constant")?;
    check_rule(new.parent == old.parent || old.reservation == Some(Reservation::Fork), "only a commit sets parent")?;
    check_rule(new.tenant == old.tenant || old.reservation == Some(Reservation::Fork), "only a commit sets tenant")?;
    check_rule(new.successor.is_none() || old.state == DiskState::Deleted, "TransferOnlyFromTombstone")?;
    check_fencing(old, new)?;
    check_content(old, new)?;
    check_watermark(old, new)?;
    check_snapshots(old, new)
}

fn check_fencing(old: &Head, new: &Head) -> Result<(), Violation> {
    let is_next_epoch = new.epoch == old.epoch + 1;
    let (has_same_id, has_same_nonce) = (new.attachment_id == old.attachment_id, new.wake_nonce == old.wake_nonce);
    check_rule(is_next_epoch || new.epoch == old.epoch, "epoch rises by at most 1")?;
    match (&new.holder, is_next_epoch) {
        (Some(_), false) => check_rule(new.holder == old.holder && has_same_id && has_same_nonce, "SwapOnlyOwnHead")?,
        (Some(_), true) if has_same_nonce => {
            check_rule(has_same_id, "CompareAttachmentOnReattach")?;
            check_rule(!old.is_resumable, "SkipSleepingDiskOnReattach")?;
        }
        (Some(_), true) => {
            // A hand-over, or a resumption after a crash, continues an attachment that has not slept.
            check_rule(!has_same_id || old.is_resumable || may_be_reattached(old), "ResumeOnlyAfterSleep")?;
        }
        (None, true) => check_rule(!has_same_nonce, "ReplaceWakeNonceInMaintenance")?,
        (None, false) => {}
    }
    if new.is_resumable {
        let is_sleep = old.holder.is_some() && new.watermark.epoch > new.epoch;
        check_rule(has_same_id && (old.is_resumable || is_sleep), "only a sleep makes an attachment resumable")?;
    }
    check_rule([&None, &old.suspended_by, &old.holder].contains(&&new.suspended_by), "only the holder suspends a disk")
}

fn check_content(old: &Head, new: &Head) -> Result<(), Violation> {
    let is_restore = new.restore_nonce != old.restore_nonce;
    let is_attachment_replaced = new.attachment_id != old.attachment_id && new.wake_nonce != old.wake_nonce;
    check_rule(new.generation >= old.generation, "generation never falls")?;
    check_rule(
        !(old.is_quiesced && new.is_quiesced) || new.generation == old.generation,
        "a quiesced disk has no writes",
    )?;
    check_rule(
        old.suspended_by.is_none() || !is_restore && (new.state, new.size) == (old.state, old.size),
        "a suspended disk is not deleted, restored or resized",
    )?;
    if is_restore {
        check_rule(new.generation > old.generation, "a restore raises generation")?;
        check_rule(new.holder.is_none() && is_attachment_replaced, "ReplaceAttachmentOnRestore")?;
        let is_source =
            |source: &Snapshot| source.name.is_some() && (source.size, &source.manifest) == (new.size, &new.manifest);
        return check_rule(old.snapshots.iter().any(is_source), "RestoreOnlyUnmarked");
    }
    check_rule(new.size >= old.size, "only a restore reduces size")?;
    let is_reattachment = new.holder.is_some() && new.wake_nonce == old.wake_nonce;
    if old.holder.is_none() && !is_reattachment && (old.state, new.state) == (DiskState::Live, DiskState::Live) {
        check_rule(new.generation == old.generation, "only a restore changes the generation of a sleeping disk")?;
        // Only a holder that re-attaches the disk announces the size.
        let is_announced = old.is_quiesced && new.is_quiesced && !new.is_resumable;
        let may_grow = is_attachment_replaced || is_announced;
        check_rule(new.size == old.size || may_grow, "resizing a sleeping disk ends its attachment")?;
        check_rule(new.manifest == old.manifest || new.epoch > old.epoch, "IncrementEpochForMaintenance")?;
    }
    Ok(())
}

fn check_watermark(old: &Head, new: &Head) -> Result<(), Violation> {
    check_rule(new.watermark >= old.watermark, "watermark never falls")?;
    let first_recovery_pack = PackPosition { epoch: new.epoch, sequence: PackPosition::FIRST_RECOVERY_SEQUENCE };
    check_rule(new.holder.is_none() || new.watermark <= first_recovery_pack, "NumberDeltaAboveWatermark")?;
    check_rule(
        new.state == DiskState::Deleted || new.watermark <= PackPosition { epoch: new.epoch + 1, sequence: 0 },
        "watermark does not pass the first pack of the next epoch",
    )
}

fn check_snapshots(old: &Head, new: &Head) -> Result<(), Violation> {
    let mut expected_pages = old.paged_snapshots.clone();
    if old.state != DiskState::Deleted && new.state == DiskState::Deleted {
        expected_pages.iter_mut().for_each(|paged| paged.named_count = 0);
    }
    check_rule(
        new.paged_snapshots == expected_pages || old.state == DiskState::Deleted && new.paged_snapshots.is_none(),
        "a purge only removes the names of paged snapshots, and only a tombstone drops them",
    )?;
    let mut remaining: BTreeMap<_, _> = old.snapshots.iter().map(|snapshot| (snapshot.id, snapshot)).collect();
    for snapshot in &new.snapshots {
        let content = (snapshot.size, snapshot.generation, &snapshot.manifest);
        let Some(previous) = remaining.remove(&snapshot.id) else {
            let is_inherited = old.reservation == Some(Reservation::Fork);
            let has_own_content = content == (new.size, new.generation, &new.manifest);
            check_rule(has_own_content || is_inherited, "a new snapshot has the head's content")?;
            continue;
        };
        check_rule((content.0, content.1) == (previous.size, previous.generation), "a snapshot is immutable")?;
        if snapshot.manifest != previous.manifest {
            check_rule(snapshot.previous_manifest.as_ref() == Some(&previous.manifest), "RetainPreviousManifests")?;
            check_rule(!previous.is_awaiting_release(), "CompactOnlyWithoutPreviousManifest")?;
        }
        check_rule(snapshot.name.is_none() || snapshot.name == previous.name, "a snapshot's name is only removed")?;
    }
    check_rule(remaining.values().all(|dropped| dropped.name.is_none()), "ReadHeadBeforePins")
}

#[cfg(test)]
mod tests {
    use wakedisk_format::{Holder, Location, ManifestRef, PackId, PagedSnapshots, SnapshotObjectId};

    use super::*;
    use crate::protocol::head::*;

    type Edit = fn(&mut Head);

    fn get_holder(log_id: u128) -> Holder {
        Holder { log_id: log_id.into(), host_name: String::new(), api_url: String::new(), number: 0 }
    }

    fn get_attachment(value: u8) -> Attachment {
        Attachment { id: u128::from(value).into(), wake_nonce: value.into() }
    }

    fn get_manifest(offset: u32) -> ManifestRef {
        let pack = PackId { disk_id: 1.into(), position: PackPosition::default() };
        ManifestRef { history: Some(Location { pack, offset, length: 1 }), ..ManifestRef::default() }
    }

    /// Returns a head in epoch 1 and generation 5 with the named snapshot 1 and the marked snapshot 2.
    fn create_awake_head() -> Head {
        let mut head = create_disk(0, 1.into(), 0.into(), 1024, 0);
        wake_disk(&mut head, get_holder(1), get_attachment(1));
        add_snapshot(&mut head, 1.into(), Some("named".parse().unwrap()), 0);
        publish_checkpoint(&mut head, 5, get_manifest(5), PackPosition { epoch: 1, sequence: 5 });
        add_snapshot(&mut head, 2.into(), None, 0);
        head
    }

    /// Checks the swap that makes `edit` after `prepare` was applied to an awake head.
    fn check_edit(prepare: Edit, edit: Edit) -> Result<(), Violation> {
        let mut old = create_awake_head();
        prepare(&mut old);
        let mut new = Head { swap_count: old.swap_count + 1, ..old.clone() };
        edit(&mut new);
        check_transition(&old, &new)
    }

    const AWAKE: Edit = |_| {};
    const RECOVERED: Edit = |head| recover_disk(head, 1.into(), 6, get_manifest(6), None);
    const SUSPENDED: Edit = |head| {
        head.suspended_by = head.holder.clone();
        sleep_disk(head);
    };
    const QUIESCED: Edit = |head| {
        set_quiesced(head, true);
        clear_recovered_holder(head);
    };
    const QUIESCED_AND_SLEPT: Edit = |head| {
        set_quiesced(head, true);
        sleep_disk(head);
    };
    const RESTORE: Edit = |head| restore_snapshot(head, 1.into(), get_attachment(2));
    const RESUME: Edit = |head| resume_from_journal(head, get_holder(2), get_attachment(1), 2);
    const MAINTAINED: Edit = |head| {
        RECOVERED(head);
        publish_maintenance(head, get_manifest(7), 1);
    };

    #[test]
    fn release_keeps_a_snapshot_that_only_a_later_version_has_marked() {
        let mut head = create_awake_head();
        release_snapshots(&mut head, &[1, 2].map(|id: u128| (id.into(), Release::MarkedSnapshot)).into());
        assert_eq!(head.snapshots, create_awake_head().snapshots[..1]);
    }

    #[test]
    fn accepts_each_transition() {
        let cases: &[(Edit, Edit)] = &[
            (AWAKE, |head| publish_checkpoint(head, 6, get_manifest(6), PackPosition::default())),
            (AWAKE, sleep_disk),
            (AWAKE, SUSPENDED),
            (AWAKE, RECOVERED),
            (AWAKE, |head| switch_log(head, get_holder(2))),
            (AWAKE, |head| release_evicted(head, 2.into())),
            (AWAKE, |head| grow_disk(head, 2048)),
            (AWAKE, |head| mark_snapshot(head, 1.into())),
            (AWAKE, |head| release_snapshots(head, &[(2.into(), Release::MarkedSnapshot)].into())),
            (RECOVERED, |head| reattach_disk(head, get_holder(2), get_attachment(1))),
            (RECOVERED, |head| wake_disk(head, get_holder(2), get_attachment(2))),
            (SUSPENDED, RESUME),
            (RECOVERED, RESUME),
            (SUSPENDED, end_attachment),
            (SUSPENDED, |head| publish_maintenance(head, get_manifest(6), 2)),
            (sleep_disk, RESTORE),
            (sleep_disk, |head| grow_sleeping_disk(head, 2048, get_attachment(2))),
            (sleep_disk, delete_disk),
            (RECOVERED, |head| grow_sleeping_disk(head, 2048, get_attachment(2))),
            (QUIESCED, |head| grow_sleeping_disk(head, 2048, get_attachment(2))),
            (QUIESCED, |head| grow_disk(head, 2048)),
            (QUIESCED_AND_SLEPT, |head| grow_sleeping_disk(head, 2048, get_attachment(2))),
        ];
        for (index, (prepare, edit)) in cases.iter().enumerate() {
            assert_eq!(check_edit(*prepare, *edit), Ok(()), "index={index}");
        }
    }

    #[test]
    fn pages_of_snapshots_only_lose_their_names_in_a_purge_and_are_dropped_after_it() {
        const PAGED: Edit = |head| {
            sleep_disk(head);
            let directory = SnapshotObjectId { swap_count: 0, nonce: 1 };
            head.paged_snapshots =
                Some(PagedSnapshots { directory, inlined_pages: Vec::new(), snapshot_count: 2, named_count: 2 });
        };
        const TOMBSTONE: Edit = |head| [PAGED, delete_disk].iter().for_each(|edit| edit(head));
        const DROP_PAGES: Edit = |head| head.paged_snapshots = None;
        let cases: &[(Edit, Edit, bool)] = &[
            (PAGED, delete_disk, true),
            (TOMBSTONE, DROP_PAGES, true),
            (PAGED, DROP_PAGES, false),
            (PAGED, |head| [delete_disk, DROP_PAGES].iter().for_each(|edit| edit(head)), false),
            (TOMBSTONE, |head| head.paged_snapshots.as_mut().unwrap().snapshot_count = 1, false),
            (TOMBSTONE, |head| head.paged_snapshots.as_mut().unwrap().directory.nonce = 2, false),
        ];
        for (index, (prepare, edit, is_allowed)) in cases.iter().enumerate() {
            assert_eq!(check_edit(*prepare, *edit).is_ok(), *is_allowed, "index={index}");
        }
    }

    #[test]
    fn delayed_release_keeps_the_previous_manifest_of_a_later_compaction() {
        let mut head = create_awake_head();
        add_snapshot(&mut head, 3.into(), "compacted".parse().ok(), 0);
        let releases = [(3.into(), Release::PreviousManifest(get_manifest(5)))].into();
        for (offset, expected) in [(5, None), (6, Some(get_manifest(6)))] {
            let histories = [(get_manifest(offset).history.unwrap(), get_manifest(offset + 1).history.unwrap())].into();
            substitute_runs(&mut head, &Substitution { histories, ..Substitution::default() });
            release_snapshots(&mut head, &releases);
            assert_eq!(head.snapshots[2].previous_manifest, expected, "offset={offset}");
        }
    }

    #[test]
    fn keeps_the_first_previous_manifest_of_a_snapshot() {
        let mut head = create_awake_head();
        add_snapshot(&mut head, 3.into(), "compacted".parse().ok(), 0);
        for offset in [5, 6] {
            let histories = [(get_manifest(offset).history.unwrap(), get_manifest(offset + 1).history.unwrap())].into();
            substitute_runs(&mut head, &Substitution { histories, ..Substitution::default() });
        }
        assert_eq!(head.manifest, get_manifest(7));
        assert!(head.snapshots[2].iter_manifests().eq(&[get_manifest(5), get_manifest(6)]));
    }

    #[test]
    fn names_the_rule_that_a_change_breaks() {
        let cases: &[(Edit, Edit, &str)] = &[
            (AWAKE, |head| head.swap_count -= 1, "UseUniqueSwapBodies"),
            (AWAKE, |head| head.holder = Some(get_holder(2)), "SwapOnlyOwnHead"),
            (AWAKE, |head| head.attachment_id = 2.into(), "SwapOnlyOwnHead"),
            (AWAKE, |head| head.epoch -= 1, "epoch rises by at most 1"),
            (AWAKE, |head| head.generation -= 1, "generation never falls"),
            (AWAKE, |head| head.size = 512, "only a restore reduces size"),
            (AWAKE, |head| head.watermark.sequence -= 1, "watermark never falls"),
            (AWAKE, |head| head.watermark.epoch += 1, "NumberDeltaAboveWatermark"),
            (AWAKE, |head| head.snapshots.retain(|snapshot| snapshot.id != 1.into()), "ReadHeadBeforePins"),
            (AWAKE, |head| head.snapshots[0].manifest = get_manifest(6), "RetainPreviousManifests"),
            (AWAKE, |head| head.snapshots[0].generation += 1, "a snapshot is immutable"),
            (AWAKE, |head| head.snapshots[1].name = "other".parse().ok(), "a snapshot's name is only removed"),
            (MAINTAINED, RESUME, "ResumeOnlyAfterSleep"),
            (RECOVERED, |head| head.is_resumable = true, "only a sleep makes an attachment resumable"),
            (sleep_disk, |head| wake_disk(head, get_holder(2), get_attachment(1)), "SkipSleepingDiskOnReattach"),
            (sleep_disk, |head| publish_maintenance(head, get_manifest(6), 1), "ReplaceWakeNonceInMaintenance"),
            (sleep_disk, |head| head.manifest = get_manifest(6), "IncrementEpochForMaintenance"),
            (sleep_disk, |head| grow_disk(head, 2048), "resizing a sleeping disk ends its attachment"),
            (RECOVERED, |head| grow_disk(head, 2048), "resizing a sleeping disk ends its attachment"),
            (QUIESCED_AND_SLEPT, |head| grow_disk(head, 2048), "resizing a sleeping disk ends its attachment"),
            (sleep_disk, |head| restore_snapshot(head, 1.into(), get_attachment(1)), "ReplaceAttachmentOnRestore"),
            (sleep_disk, |head| head.suspended_by = Some(get_holder(1)), "only the holder suspends a disk"),
            (SUSPENDED, delete_disk, "a suspended disk is not deleted, restored or resized"),
            (SUSPENDED, RESTORE, "a suspended disk is not deleted, restored or resized"),
            (
                delete_disk,
                |head| head.state = DiskState::Live,
                "state only advances from Creating to Live, SoftDeleted and Deleted",
            ),
            (delete_disk, |head| head.size = 0, "RetainTombstoneSnapshots"),
        ];
        for (index, (prepare, edit, rule)) in cases.iter().enumerate() {
            assert_eq!(check_edit(*prepare, *edit), Err(Violation(rule)), "index={index}");
        }
    }
}
