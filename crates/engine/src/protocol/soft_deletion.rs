//! The transitions of a disk that is deleted but retained.
//!
//! An undelete reserves its destination with a copy of the soft-deleted head, links that head to the copy by making it a
//! redirect, and commits the copy. The link decides the undelete, so exactly one head is the disk's at any time.
//!
//! Release 0.4.0 would cancel such a reservation and delete the disk's packs. Until the bucket is finalized, an undelete
//! therefore makes a *claim*: it sets `destination`, and whichever head first exists there decides it.

use std::time::Duration;

use az::SaturatingAs;
use wakedisk_format::{DiskId, DiskKey, DiskState, Head, ReleaseReason, Reservation};

use super::head::{Attachment, replace_attachment};

/// The upper half of the id of a tombstone that has replaced a damaged head.
const REPLACEMENT_ID_PREFIX: u64 = u64::MAX - 1;

/// Returns the final tombstone that replaces a damaged head, whose id is unknown.
pub(crate) fn create_replacement_tombstone(random: u64) -> Head {
    Head::new_final_tombstone((u128::from(REPLACEMENT_ID_PREFIX) << 64 | u128::from(random)).into())
}

/// Returns whether `head` has replaced a damaged head. That may have been a redirect to a live disk with any id, so
/// `head` never justifies the deletion of a pin or a pack.
pub(crate) fn is_replacement_tombstone(head: &Head) -> bool {
    u128::from(head.id) >> 64 == u128::from(REPLACEMENT_ID_PREFIX)
}

/// Rule `RetainSoftDeletedDisk`: the roots and the watermark stay.
pub(crate) fn soft_delete_disk(head: &mut Head, deleted_at: u64, retention: Duration) {
    assert_eq!(head.state, DiskState::Live, "disk {} is not live", head.id);
    (head.state, head.deleted_at) = (DiskState::SoftDeleted, deleted_at);
    head.retention_millis = retention.as_millis().saturating_as();
    replace_attachment(head, Attachment { id: 0.into(), wake_nonce: 0 });
}

/// Returns `source` as a live head.
pub(crate) fn create_undeleted_head(source: Head) -> Head {
    // The delete has ended that attachment, and the index of its host has no entry for the new head.
    let last_holder = source.last_holder.clone().filter(|last| last.reason != ReleaseReason::Takeover);
    Head {
        state: DiskState::Live,
        deleted_at: 0,
        retention_millis: 0,
        destination: None,
        holder: None,
        last_holder,
        ..source
    }
}

/// Rule `ReserveBeforeLink`: returns the first version at the destination of `source`, the head at `source_key`.
pub(crate) fn reserve_undelete(source_key: DiskKey, source: Head) -> Head {
    assert_eq!((source.state, &source.destination), (DiskState::SoftDeleted, &None), "disk {}", source.id);
    let reservation = Some(Reservation::Undelete { source: source_key });
    Head { state: DiskState::Creating, reservation, ..create_undeleted_head(source) }
}

/// What the source of a reservation shows about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkState {
    /// The source is still the version that the reservation has copied. Rule `LinkOnlyCopiedVersion`.
    Open,
    Linked,
    Unlinkable,
}

/// `source` has the disk id of `reservation`, the head at `key`.
pub(crate) fn get_link_state(key: &DiskKey, reservation: &Head, source: &Head) -> LinkState {
    match source.state {
        DiskState::Moved if source.destination.as_ref() == Some(key) => LinkState::Linked,
        DiskState::SoftDeleted if source.swap_count == reservation.swap_count => LinkState::Open,
        _ => LinkState::Unlinkable,
    }
}

/// Rule `LinkBeforeCommit`: the source of the reservation `head` is a redirect to it.
pub(crate) fn commit_undelete(head: &mut Head) {
    assert!(head.get_undelete_source().is_some(), "disk {} is not reserved for an undelete", head.id);
    (head.state, head.reservation) = (DiskState::Live, None);
}

/// Returns whether the disk of `source` has moved to `occupant`, the head at its destination. Rules
/// `CompareDestinationId` and `IgnoreUnlinkedReservation`.
pub(crate) fn has_moved_to(source: &Head, occupant: &Head) -> bool {
    occupant.id == source.id && (occupant.state != DiskState::Creating || source.state == DiskState::Moved)
}

/// Rule `ReadSourceBeforeDestination`: the caller read `head`, and then found `destination` absent.
pub(crate) fn claim_destination(head: &mut Head, destination: DiskKey) {
    assert_eq!((head.state, &head.destination), (DiskState::SoftDeleted, &None), "disk {}", head.id);
    head.destination = Some(destination);
}

/// Returns a head that only leads to `destination`, and only while the head there has the id `disk_id`.
pub(crate) fn create_redirect(disk_id: DiskId, destination: DiskKey) -> Head {
    Head { state: DiskState::Moved, destination: Some(destination), ..Head::new(disk_id, 0) }
}

/// Rule `FenceAbsentDestination`: `occupant` is stored at `head.destination`. A replacement
/// tombstone decides nothing, because the head that it replaced may have had any id.
pub(crate) fn end_claim(head: &mut Head, occupant: &Head) {
    assert!(!is_replacement_tombstone(occupant), "disk {}", head.id);
    if has_moved_to(head, occupant) { reduce_to_redirect(head) } else { head.destination = None }
}

/// Ends the claim of `head` without making any pack garbage.
pub(crate) fn reduce_to_redirect(head: &mut Head) {
    *head = create_redirect(head.id, head.destination.take().expect("a claim has a destination"));
}
