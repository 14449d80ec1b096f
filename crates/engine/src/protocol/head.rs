//! The transitions of a head. One swap may combine several, such as a checkpoint and a sleep.
//!
//! A head is *released* if it has no holder, or its holder's log is `Recovered`. Only the caller can know the latter.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{
    AttachmentId, DiskId, DiskState, DiskTenant, Head, Holder, InheritedContent, Labels, LastHolder, Location, LogId,
    ManifestRef, PackPosition, Parent, ReleaseReason, Reservation, RunRef, Snapshot, SnapshotId, SnapshotName,
    Successor,
};

pub(crate) use super::head_check::{check_transition, may_be_reattached};

/// The random values that tell one opening of a disk from every other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Attachment {
    pub id: AttachmentId,
    pub wake_nonce: u64,
}

impl From<&Head> for Attachment {
    fn from(head: &Head) -> Self {
        Self { id: head.attachment_id, wake_nonce: head.wake_nonce }
    }
}

/// Makes `new` the version that follows `old`. Rule `UseUniqueSwapBodies`.
pub(crate) fn prepare_swap(old: &Head, new: &mut Head, nonce: u64) {
    (new.swap_count, new.nonce) = (old.swap_count + 1, nonce);
    if new.generation != old.generation {
        new.content_nonce = new.wake_nonce;
    }
    // Rule `VersionLabelEntries`.
    new.label_version = match new.state {
        DiskState::Deleted | DiskState::Moved => 0,
        _ if new.labels == old.labels => old.label_version,
        _ => new.swap_count,
    };
    new.was_never_live = (old.was_never_live || old.state == DiskState::Creating) && new.state != DiskState::Live;
    new.is_key_unchecked = false;
    new.has_never_had_snapshot &= old.has_never_had_snapshot && new.count_snapshots() == 0;
    // A discard of flushes describes its own release.
    if let Some(reason) = find_release_reason(old, new).filter(|_| new.last_holder != describe_discard(old)) {
        new.last_holder = describe_release(old, reason);
    }
    let content_id = new.get_content_id();
    for snapshot in new.snapshots.iter_mut().filter(|snapshot| snapshot.sequence == old.swap_count + 1) {
        if old.find_snapshot(snapshot.id).is_none() {
            snapshot.content_id = Some(content_id);
        }
    }
}

/// Returns whether `current` precedes `own`, the last version that its holder has written, in a way that no takeover repairs.
pub(crate) fn is_rolled_back(own: &Head, current: &Head) -> bool {
    (current.id, current.state) == (own.id, DiskState::Live)
        && current.swap_count < own.swap_count
        && (current.epoch < own.epoch || current.size < own.size)
}

/// Returns `None` if `old` has no holder, or if that one continues in `new`, perhaps with another log or process.
fn find_release_reason(old: &Head, new: &Head) -> Option<ReleaseReason> {
    if old.holder.is_none() || new.holder.is_some() && new.attachment_id == old.attachment_id {
        return None;
    }
    Some(match (new.is_resumable, &new.suspended_by) {
        (true, None) => ReleaseReason::Sleep,
        (true, Some(_)) => ReleaseReason::Suspension,
        (false, _) => ReleaseReason::Takeover,
    })
}

/// Returns the `last_holder` that results if the holder of `head` releases it for `reason`.
pub(crate) fn describe_release(head: &Head, reason: ReleaseReason) -> Option<LastHolder> {
    Some(LastHolder {
        holder: head.holder.clone()?,
        attachment_id: head.attachment_id,
        reason,
        has_discarded_flushes: false,
    })
}

/// Returns the `last_holder` that results if an operator releases `head` from a log that cannot be recovered.
fn describe_discard(head: &Head) -> Option<LastHolder> {
    describe_release(head, ReleaseReason::Takeover).map(|last| LastHolder { has_discarded_flushes: true, ..last })
}

/// Notes in `head`, which releases `held`, that it may lack flushes.
pub(crate) fn record_discard(head: &mut Head, held: &Head) {
    head.last_holder = describe_discard(held);
}

/// Returns the attachment of the released `head` if a takeover interrupted it, and nothing has ended it since. Its guest
/// may still run, and may have completed writes that `head` lacks.
pub(crate) fn find_interrupted_attachment(head: &Head) -> Option<LastHolder> {
    let last = describe_release(head, ReleaseReason::Takeover).or_else(|| head.last_holder.clone())?;
    (last.reason == ReleaseReason::Takeover && last.attachment_id == head.attachment_id).then_some(last)
}

/// Returns who holds the live `head` or has suspended it, or else from whom it was taken over.
pub(crate) fn get_responsible_holder(head: &Head) -> Option<&Holder> {
    let last = head.last_holder.as_ref().filter(|last| last.reason == ReleaseReason::Takeover);
    let holder = head.holder.as_ref().or(head.suspended_by.as_ref()).or(last.map(|last| &last.holder));
    holder.filter(|_| head.state == DiskState::Live)
}

/// Rule `RecheckHolder`.
pub(crate) fn is_held_by(head: &Head, log_id: LogId) -> bool {
    head.holder.as_ref().is_some_and(|holder| holder.log_id == log_id)
}

pub(super) fn replace_attachment(head: &mut Head, attachment: Attachment) {
    (head.attachment_id, head.wake_nonce) = (attachment.id, attachment.wake_nonce);
    (head.is_resumable, head.suspended_by, head.is_quiesced) = (false, None, false);
}

/// No further pack of the head's epoch will be published.
fn close_epoch(head: &mut Head) {
    head.watermark = PackPosition { epoch: head.epoch + 1, sequence: 0 };
}

fn begin_epoch(head: &mut Head, holder: Holder) {
    (head.epoch, head.holder) = (head.epoch + 1, Some(holder));
}

// The first version of a head.

/// Completes `head` as the first version at its key.
pub(crate) fn prepare_creation(head: &mut Head) {
    head.was_never_live = head.state != DiskState::Live;
}

pub(crate) fn create_disk(nonce: u64, id: DiskId, attachment_id: AttachmentId, size: u64, created_at: u64) -> Head {
    Head { nonce, created_at, attachment_id, has_never_had_snapshot: true, ..Head::new(id, size) }
}

/// Rule `ReserveBeforePin`: returns the head that holds a fork's key until [`commit_fork`]. Rule `PinEachAttempt`: `empty`
/// has a new disk id.
pub(crate) fn reserve_fork(empty: Head) -> Head {
    Head { state: DiskState::Creating, reservation: Some(Reservation::Fork), ..empty }
}

/// Rule `KeepKeyOfIndexedHead`: returns `reservation` for a key whose index entries have not been read.
pub(crate) fn mark_key_unchecked(reservation: Head) -> Head {
    Head { is_key_unchecked: true, ..reservation }
}

/// Rule `CommitOnlyReservation`. The caller has pinned `snapshot`, and then confirmed it.
pub(crate) fn commit_fork(head: &mut Head, parent: Parent, snapshot: &Snapshot) {
    assert_eq!(head.reservation.take(), Some(Reservation::Fork), "disk {} is not reserved for a fork", head.id);
    assert_eq!(parent.snapshot_id, snapshot.id, "the fork is of another snapshot");
    (head.state, head.size, head.manifest) = (DiskState::Live, snapshot.size, snapshot.manifest.clone());
    (head.parent, head.parent_snapshot_name) = (Some(parent), snapshot.name.clone());
    head.fork_depth = snapshot.fork_depth.saturating_add(1);
    head.inherited_content = snapshot.content_id.map(|id| InheritedContent { generation: head.generation, id });
}

/// Commits the result of [`reserve_fork`] as a disk without a parent.
pub(crate) fn commit_empty_disk(head: &mut Head) {
    assert_eq!(head.reservation.take(), Some(Reservation::Fork), "disk {} is not reserved", head.id);
    head.state = DiskState::Live;
}

/// Is combined with [`commit_fork`]. The caller has pinned and confirmed the parent's snapshot with each manifest.
pub(crate) fn inherit_snapshots(head: &mut Head, snapshots: Vec<Snapshot>) {
    head.snapshots = snapshots;
}

/// Is combined with [`commit_fork`] or [`commit_empty_disk`].
pub(crate) fn set_tenant(head: &mut Head, tenant: Option<DiskTenant>) {
    head.tenant = tenant;
}

pub(crate) fn begin_import(empty: Head, tenant: Option<DiskTenant>) -> Head {
    Head { state: DiskState::Creating, tenant, ..empty }
}

/// Rule `UploadBeforeSwap`: the caller has uploaded the packs of `manifest`.
pub(crate) fn finish_import(head: &mut Head, manifest: ManifestRef) {
    assert_eq!(head.state, DiskState::Creating, "the import of disk {} has ended", head.id);
    (head.state, head.manifest) = (DiskState::Live, manifest);
    close_epoch(head);
}

// Opening a released head.

/// Rules `CompareAttachmentOnResume` and `ResumeOnlyAfterSleep`.
pub(crate) fn can_resume(head: &Head, attachment_id: AttachmentId) -> bool {
    head.is_resumable && head.attachment_id == attachment_id
}

/// Resumes the head's attachment if `attachment` has its id. Rule `OpenOnlyAfterRecovery`: the head is released.
pub(crate) fn wake_disk(head: &mut Head, holder: Holder, attachment: Attachment) {
    assert!(attachment.id != head.attachment_id || head.is_resumable, "ResumeOnlyAfterSleep: disk {}", head.id);
    replace_attachment(head, attachment);
    begin_epoch(head, holder);
}

/// Returns whether the next process may continue `attachment` from its write journal: the previous one has suspended
/// the disk, or could have re-attached it. Rules `CompareJournalAttachment`, `CompareJournalNonce` and
/// `ResumeOnlySuspendedSleep`.
pub(crate) fn can_resume_from_journal(head: &Head, attachment: Attachment) -> bool {
    let is_suspended = can_resume(head, attachment.id) && head.suspended_by.is_some();
    head.state == DiskState::Live && (is_suspended || check_reattachment(head, attachment) == Reattachment::Allowed)
}

/// The head is released, and keeps its watermark, and so the packs that the journal names. Rule
/// `ReplaceNonceOnResumption`: with `wake_nonce`, no earlier version of the journal matches it.
pub(crate) fn resume_from_journal(head: &mut Head, holder: Holder, attachment: Attachment, wake_nonce: u64) {
    assert!(can_resume_from_journal(head, attachment), "disk {} cannot resume {attachment:?}", head.id);
    replace_attachment(head, Attachment { wake_nonce, ..attachment });
    begin_epoch(head, holder);
}

/// Is combined with the wake that takes a head from a provisional release, which lost no completed write.
pub(crate) fn confirm_release(head: &mut Head) {
    head.last_holder.iter_mut().for_each(|last| last.reason = ReleaseReason::Sleep);
}

/// What a former holder may do with a head that another swap has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reattachment {
    Allowed,
    /// The holder's own sleep landed, although the response was lost.
    AlreadySlept,
    Fenced,
}

/// Rules `CompareAttachmentOnReattach`, `CompareWakeNonceOnReattach` and `SkipSleepingDiskOnReattach`.
pub(crate) fn check_reattachment(head: &Head, attachment: Attachment) -> Reattachment {
    if Attachment::from(head) != attachment {
        Reattachment::Fenced
    } else if head.is_resumable {
        Reattachment::AlreadySlept
    } else {
        Reattachment::Allowed
    }
}

/// Returns whether the holder of `own` may publish its checkpoint of `generation` over `current` as it re-attaches the
/// disk. A recoverer has only extended a manifest from which the checkpoint descends, so GC has kept all its packs. Rule
/// `RepeatOnlyNewerCheckpoint`.
pub(crate) fn can_repeat_checkpoint(own: &Head, current: &Head, generation: u64) -> bool {
    check_reattachment(current, own.into()) == Reattachment::Allowed
        && (current.state, &current.holder, current.epoch) == (DiskState::Live, &None, own.epoch)
        && current.generation <= generation
        && !is_rolled_back(own, current)
}

/// Rules `OpenOnlyAfterRecovery` (the head is released) and `RebaseOnReattach` (its manifest is kept, unless
/// [`can_repeat_checkpoint`] holds).
pub(crate) fn reattach_disk(head: &mut Head, holder: Holder, attachment: Attachment) {
    assert_eq!(check_reattachment(head, attachment), Reattachment::Allowed, "disk {}", head.id);
    begin_epoch(head, holder);
}

// The holder's transitions. Each is combined with a checkpoint.

/// Rules `SwapOnlyOwnHead` and `UploadBeforeSwap`. `lowest_unpublished` is the lowest pack that a later checkpoint
/// may publish: rules `ProtectUploadingPacks`, `ProtectUnflushedPacks`, `ProtectLoggedPacks` and `ProtectMovedPacks`.
pub(crate) fn publish_checkpoint(
    head: &mut Head,
    generation: u64,
    manifest: ManifestRef,
    lowest_unpublished: PackPosition,
) {
    (head.generation, head.manifest) = (generation, manifest);
    head.watermark = head.watermark.max(lowest_unpublished);
}

/// To set the flag, the checkpoint has every completed write, and the holder delays further ones until it has cleared it.
pub(crate) fn set_quiesced(head: &mut Head, is_quiesced: bool) {
    head.is_quiesced = is_quiesced;
}

/// The checkpoint has every completed write. Rule `ResumeOnlyAfterSleep`: nothing else sets `is_resumable`.
pub(crate) fn sleep_disk(head: &mut Head) {
    (head.holder, head.is_resumable) = (None, true);
    close_epoch(head);
}

/// What a later version of a head shows about a swap with [`sleep_disk`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SleepOutcome {
    Applied,
    /// Also the outcome of a swap that is no sleep.
    NotApplied,
    /// The `last_holder` that would show the outcome has been replaced.
    Unknown,
}

/// `proposed` has passed [`prepare_swap`], and its swap has conflicted with `current`.
pub(crate) fn find_sleep_outcome(proposed: &Head, current: &Head) -> SleepOutcome {
    let is_sleep = proposed.is_resumable && proposed.suspended_by.is_none();
    let is_still_held = current.holder.is_some() && current.attachment_id == proposed.attachment_id;
    if !is_sleep || is_still_held {
        return SleepOutcome::NotApplied;
    }
    match current.last_holder.as_ref().filter(|last| last.attachment_id == proposed.attachment_id) {
        None => SleepOutcome::Unknown,
        last if last == proposed.last_holder.as_ref() && current.generation >= proposed.generation => {
            SleepOutcome::Applied
        }
        Some(_) => SleepOutcome::NotApplied,
    }
}

/// A sleep after which the guest still runs. The model allows every step after it that it allows after a sleep.
pub(crate) fn suspend_disk(head: &mut Head) {
    head.suspended_by = head.holder.clone();
    sleep_disk(head);
}

/// A sleep, and a resume by `holder`, in one swap. With `wake_nonce`, the previous holder cannot re-attach the disk.
pub(crate) fn hand_over_disk(head: &mut Head, holder: Holder, wake_nonce: u64) {
    sleep_disk(head);
    wake_disk(head, holder, Attachment { id: head.attachment_id, wake_nonce });
}

/// Moves the disk from its holder's sealed log to a new one. Rules `PublishAllOnLogSwitch` and
/// `ProtectPacksOnLogSwitch`: the watermark stays that of the checkpoint.
pub(crate) fn switch_log(head: &mut Head, holder: Holder) {
    assert!(!is_held_by(head, holder.log_id), "disk {} already uses log {}", head.id, holder.log_id);
    begin_epoch(head, holder);
}

/// Replaces [`switch_log`] for the attachment that the log was sealed to end. Rules `ReleaseEvictedOnLogSwitch` and
/// `ReplaceEvictedOnLogSwitch`.
pub(crate) fn release_evicted(head: &mut Head, replacement_id: AttachmentId) {
    (head.holder, head.attachment_id) = (None, replacement_id);
}

// A recoverer's transition.

/// Publishes the records of the sealed log `log_id` up to `generation`. `replacement_id` is given if the log was sealed
/// to end this attachment. Rules `RecheckHolder`, `KeepWatermarkInRecovery` and `ReplaceForcedAttachment`.
pub(crate) fn recover_disk(
    head: &mut Head,
    log_id: LogId,
    generation: u64,
    manifest: ManifestRef,
    replacement_id: Option<AttachmentId>,
) {
    assert!(is_held_by(head, log_id), "disk {} is not held by log {log_id}", head.id);
    // Only an earlier version of the head, which an operator has restored, has the flag and later records.
    head.is_quiesced &= generation == head.generation;
    (head.holder, head.generation, head.manifest) = (None, generation, manifest);
    head.attachment_id = replacement_id.unwrap_or(head.attachment_id);
}

// Transitions of a released head. Each is combined with `clear_recovered_holder`.

/// Rule `KeepRecoveredDescriptor`: a `Recovered` log never holds a disk again.
pub(crate) fn clear_recovered_holder(head: &mut Head) {
    head.holder = None;
}

/// Rules `CompareAttachmentOnReattach` and `CompareAttachmentOnResume` then refuse the attachment.
pub(crate) fn end_attachment(head: &mut Head) {
    replace_attachment(head, Attachment { id: 0.into(), wake_nonce: head.wake_nonce });
}

/// The holder of an interrupted attachment may still re-attach the disk, and learns the size then. Any other guest that
/// knows the previous size must not continue, as in rule `ReplaceAttachmentOnRestore`.
pub(crate) fn grow_sleeping_disk(head: &mut Head, size: u64, replacement: Attachment) {
    let may_continue = head.is_quiesced && find_interrupted_attachment(head).is_some();
    if size != head.size && !may_continue {
        replace_attachment(head, replacement);
    }
    grow_disk(head, size);
}

/// Leaves `replacement.wake_nonce` in `restore_nonce`. Rules `RestoreOnlyUnmarked` and `ReplaceAttachmentOnRestore`.
pub(crate) fn restore_snapshot(head: &mut Head, id: SnapshotId, replacement: Attachment) {
    let snapshot = head.find_snapshot(id).filter(|snapshot| snapshot.name.is_some());
    let Snapshot { size, manifest, content_id, .. } = snapshot.expect("only a named snapshot is restored").clone();
    (head.size, head.manifest, head.restore_nonce) = (size, manifest, replacement.wake_nonce);
    head.generation += 1;
    head.inherited_content = content_id.map(|id| InheritedContent { generation: head.generation, id });
    replace_attachment(head, replacement);
}

/// Returns the position of a pack that [`publish_maintenance`] may publish over `head`. It is above the watermark, and
/// no holder uses it. Rules `NumberMaintenanceInNextEpoch` and `RandomizeMaintenanceSequence`.
pub(crate) fn get_maintenance_position(head: &Head, random: u64) -> PackPosition {
    PackPosition { epoch: head.epoch + 1, sequence: PackPosition::FIRST_RECOVERY_SEQUENCE | random }
}

/// A wake, a checkpoint of the same content and a sleep in one swap. Rules `IncrementEpochForMaintenance` and
/// `ReplaceWakeNonceInMaintenance`.
pub(crate) fn publish_maintenance(head: &mut Head, manifest: ManifestRef, wake_nonce: u64) {
    (head.epoch, head.manifest, head.wake_nonce) = (head.epoch + 1, manifest, wake_nonce);
    close_epoch(head);
}

/// Also cancels an import or a fork. Rule `RetainTombstoneSnapshots`: the snapshots are only marked. Those in pages,
/// which may be damaged, are marked when they are loaded.
pub(crate) fn delete_disk(head: &mut Head) {
    (head.state, head.manifest, head.watermark) = (DiskState::Deleted, ManifestRef::default(), PackPosition::MAX);
    replace_attachment(head, Attachment { id: 0.into(), wake_nonce: 0 });
    head.snapshots.iter_mut().for_each(|snapshot| snapshot.name = None);
    head.labels.clear();
    head.reservation = None;
    head.paged_snapshots.iter_mut().for_each(|paged| paged.named_count = 0);
}

/// Drops all snapshots of a tombstone but `pinned_ids`, which must be loaded. Rule `ReadHeadBeforePins`.
pub(crate) fn retain_pinned_snapshots(head: &mut Head, pinned_ids: &BTreeSet<SnapshotId>) {
    assert_eq!(head.state, DiskState::Deleted, "disk {} needs its own snapshots", head.id);
    head.snapshots.retain(|snapshot| pinned_ids.contains(&snapshot.id));
    // If all pages are loaded, the unchanged ones are not written again.
    head.paged_snapshots.take_if(|paged| paged.snapshot_count > 0 || head.snapshots.is_empty());
}

/// Rules `TransferOnlyFromTombstone` and `TransferOnlyToSoleFork`: the caller read the tombstone `head`, and then found
/// no pin but that of `successor`.
pub(crate) fn transfer_packs(head: &mut Head, successor: Successor) {
    retain_pinned_snapshots(head, &BTreeSet::new());
    head.successor = Some(successor);
}

/// The successor needs no pin, or rules `FinalizeOnlyWithoutPacks`, `ReleaseOnlyUnreferenced` and `FinalizeOnlyAfterParent` hold.
pub(crate) fn release_successor(head: &mut Head) {
    (head.successor, head.shortcut, head.shortcut_successor) = (None, None, None);
}

/// The caller found that `ancestor` has transferred its packs to `head`, through ancestors that have no packs. Both
/// stay true, and the pins in between stay, so a shortcut only saves reads.
pub(crate) fn set_shortcut(head: &mut Head, ancestor: Parent) {
    assert!(head.successor.is_some(), "disk {} has no successor", head.id);
    head.shortcut = Some(ancestor);
}

/// Rule `ConfirmShortcutAtAncestor`: follows the [`set_shortcut`] of `descendant` to `head`.
pub(crate) fn confirm_shortcut(head: &mut Head, descendant: Successor) {
    assert!(head.successor.is_some(), "disk {} has no successor", head.id);
    head.shortcut_successor = Some(descendant);
}

/// Returns whether only a later version of `head` can have uploaded its own pack at `position`. A pack of maintenance
/// precedes the swap that begins its epoch, and an import has epoch 0.
pub(crate) fn is_pack_of_later_version(head: &Head, position: PackPosition) -> bool {
    let is_maintenance = position.sequence >= PackPosition::FIRST_RECOVERY_SEQUENCE;
    let has_epoch = head.state != DiskState::Deleted || head.was_never_live;
    has_epoch && position.epoch > head.epoch + u64::from(is_maintenance)
}

// Transitions of both held and released heads.

pub(crate) fn grow_disk(head: &mut Head, size: u64) {
    assert!(size >= head.size, "disk {} cannot shrink from {} to {size} bytes", head.id, head.size);
    head.size = size;
}

/// Rule `RetainSnapshots`: from this swap on, the manifest is a root.
pub(crate) fn add_snapshot(head: &mut Head, id: SnapshotId, name: Option<SnapshotName>, created_at: u64) {
    let (size, generation, manifest) = (head.size, head.generation, head.manifest.clone());
    head.snapshots.push(Snapshot {
        id,
        sequence: head.swap_count + 1,
        name,
        created_at,
        size,
        generation,
        manifest,
        previous_manifest: None,
        content_id: None,
        expires_at: None,
        expiry_clock_id: None,
        expiry_clock_time: 0,
        fork_depth: head.fork_depth,
    });
}

pub(crate) fn set_labels(head: &mut Head, labels: Labels) {
    head.labels = labels;
}

/// Rule `RetainPinnedSnapshots`: a deleted snapshot stays in the head.
pub(crate) fn mark_snapshot(head: &mut Head, id: SnapshotId) {
    head.snapshots.iter_mut().filter(|snapshot| snapshot.id == id).for_each(|snapshot| snapshot.name = None);
}

/// Returns the Unix second at which the first of the named snapshots in `head` expires.
pub(crate) fn find_next_expiry(head: &Head) -> Option<u64> {
    head.snapshots.iter().filter(|snapshot| snapshot.name.is_some()).filter_map(|snapshot| snapshot.expires_at).min()
}

/// Replacements of runs and history pages by others with the same content.
#[derive(Default)]
pub(crate) struct Substitution {
    /// Replacements of the oldest runs of a manifest.
    pub prefixes: BTreeMap<Vec<RunRef>, Vec<RunRef>>,
    pub runs: BTreeMap<RunRef, RunRef>,
    pub histories: BTreeMap<Location, Location>,
    pub excluded_snapshots: BTreeSet<SnapshotId>,
}

impl Substitution {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty() && self.runs.is_empty() && self.histories.is_empty()
    }

    fn apply_to(&self, manifest: &ManifestRef) -> ManifestRef {
        let replace_prefix = |length| {
            let (prefix, suffix) = manifest.runs.split_at(length);
            Some([self.prefixes.get(prefix)?, suffix].concat())
        };
        let merged_runs = (1..=manifest.runs.len()).find_map(replace_prefix);
        ManifestRef {
            runs: merged_runs
                .as_ref()
                .unwrap_or(&manifest.runs)
                .iter()
                .map(|run| *self.runs.get(run).unwrap_or(run))
                .collect(),
            history: manifest.history.map(|location| *self.histories.get(&location).unwrap_or(&location)),
        }
    }
}

/// Is combined with a checkpoint or with maintenance. Rules `RetainPreviousManifests` and
/// `CompactOnlyWithoutPreviousManifest`.
pub(crate) fn substitute_runs(head: &mut Head, substitution: &Substitution) {
    head.manifest = substitution.apply_to(&head.manifest);
    for snapshot in head.snapshots.iter_mut().filter(|snapshot| !snapshot.is_awaiting_release()) {
        let manifest = substitution.apply_to(&snapshot.manifest);
        if manifest != snapshot.manifest && !substitution.excluded_snapshots.contains(&snapshot.id) {
            snapshot.previous_manifest = Some(std::mem::replace(&mut snapshot.manifest, manifest));
        }
    }
}

/// What a collector saw of a snapshot before it found no pin of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Release {
    MarkedSnapshot,
    PreviousManifest(ManifestRef),
}

/// Rule `ReadHeadBeforePins`. A snapshot that was marked only after its pins were listed stays, and so does
/// the previous manifest of a later compaction. A named one stays too: a replaced holder's `head` can be older than
/// the version in which the collector saw the mark.
pub(crate) fn release_snapshots(head: &mut Head, releases: &BTreeMap<SnapshotId, Release>) {
    head.snapshots
        .retain(|snapshot| snapshot.name.is_some() || releases.get(&snapshot.id) != Some(&Release::MarkedSnapshot));
    for snapshot in &mut head.snapshots {
        if let Some(Release::PreviousManifest(released)) = releases.get(&snapshot.id) {
            snapshot.previous_manifest.take_if(|manifest| manifest == released);
        }
    }
}
