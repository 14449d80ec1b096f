//! The transitions of a disk that is deleted but retained.
//!
//! An undelete sets `destination`, and then creates a live head there. Whichever head first exists at the destination
//! decides the undelete permanently.

use std::time::Duration;

use az::SaturatingAs;
use wakedisk_format::{DiskId, DiskKey, DiskState, Head};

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

/// Rules `IgnoreWallClock` and `MeasureRetentionPerVersion`: `elapsed` is the monotonic time since the caller first
/// read this version of `head`.
pub(crate) fn deduct_retention(head: &mut Head, elapsed: Duration) {
    head.retention_millis = head.retention_millis.saturating_sub(elapsed.as_millis().saturating_as());
}

/// Rule `ReadSourceBeforeDestination`: the caller read `head`, and then found `destination` absent.
pub(crate) fn begin_undelete(head: &mut Head, destination: DiskKey) {
    assert_eq!((head.state, &head.destination), (DiskState::SoftDeleted, &None), "disk {}", head.id);
    head.destination = Some(destination);
}

/// Returns the first version of the head at `source.destination`. Rule `ClaimSourceFirst`: `source` is stored.
pub(crate) fn create_undeleted_head(source: &Head) -> Head {
    assert!(source.state == DiskState::SoftDeleted && source.destination.is_some(), "disk {}", source.id);
    Head { state: DiskState::Live, deleted_at: 0, retention_millis: 0, destination: None, ..source.clone() }
}

/// Returns a live head that describes the result of an undelete of `source`. It is for responses, and is never stored.
pub(crate) fn describe_undeleted_head(source: Head) -> Head {
    Head { state: DiskState::Live, deleted_at: 0, retention_millis: 0, destination: None, holder: None, ..source }
}

/// Returns a head that only leads to `destination`, and only while the head there has the id `disk_id`.
pub(crate) fn create_redirect(disk_id: DiskId, destination: DiskKey) -> Head {
    Head { state: DiskState::Moved, destination: Some(destination), ..Head::new(disk_id, 0) }
}

/// Rules `CompareDestinationId` and `FenceAbsentDestination`: `occupant` is stored at `head.destination`. A replacement
/// tombstone decides nothing, because the head that it replaced may have had any id.
pub(crate) fn end_undelete(head: &mut Head, occupant: &Head) {
    assert!(!is_replacement_tombstone(occupant), "disk {}", head.id);
    if occupant.id == head.id { reduce_to_redirect(head) } else { head.destination = None }
}

/// Ends the undelete of `head` without making any pack garbage.
pub(crate) fn reduce_to_redirect(head: &mut Head) {
    *head = create_redirect(head.id, head.destination.take().expect("an unfinished undelete has a destination"));
}
