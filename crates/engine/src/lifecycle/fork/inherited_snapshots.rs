//! Gives a new fork further snapshots of its parent, without copying data.
//!
//! The fork pins and confirms each of them like the one that it starts from. A purged parent transfers its packs only if
//! one pin is left, so it keeps all these snapshots for as long as the fork exists.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use wakedisk_format::{DiskState, Parent, Pin, PinId, Snapshot, SnapshotName};
use wakedisk_store::Class;

use crate::bucket::StoredHead;
use crate::error::Result;
use crate::lifecycle::DiskManager;
use crate::lifecycle::snapshots::refuse_missing_snapshot;

pub(super) const CONCURRENT_PIN_COUNT: usize = 64;

/// A snapshot that a fork has from its creation.
#[derive(Debug, Clone)]
pub struct InheritedSnapshot {
    /// Differs from that of the fork's other snapshots.
    pub name: SnapshotName,
    /// The parent's snapshot with its content.
    pub source_name: SnapshotName,
    /// Unix seconds.
    pub created_at: u64,
    pub expires_at: Option<u64>,
}

/// Returns the snapshot of `parent` for each of `inherited`.
async fn read_sources(
    manager: &DiskManager,
    parent: &Parent,
    inherited: &[InheritedSnapshot],
) -> Result<Vec<Snapshot>> {
    let stored = manager.heads.read_existing_head(Class::Control.into(), &parent.key).await?;
    let head = manager.heads.load_live_snapshots(Class::Control.into(), stored).await?.head;
    // Rule `ConfirmOnlyLiveHead`.
    let snapshots = head.snapshots.iter().filter(|_| (head.id, head.state) == (parent.disk_id, DiskState::Live));
    let snapshots: BTreeMap<_, _> =
        snapshots.filter_map(|snapshot| Some((snapshot.name.as_ref()?, snapshot))).collect();
    let find_source = |InheritedSnapshot { source_name, .. }: &InheritedSnapshot| {
        let source = snapshots.get(source_name).copied().cloned();
        source.ok_or_else(|| refuse_missing_snapshot(&parent.key.name, source_name))
    };
    inherited.iter().map(find_source).collect()
}

/// Returns the snapshots for the fork that `reservation` becomes, and its further pins. GC releases those if it is cancelled.
pub(super) async fn pin_inherited_snapshots(
    manager: &DiskManager,
    reservation: &StoredHead,
    parent: &Parent,
    inherited: &[InheritedSnapshot],
) -> Result<(Vec<Snapshot>, Vec<PinId>)> {
    if inherited.is_empty() {
        return Ok(Default::default());
    }
    let pinned_ids: BTreeSet<_> =
        read_sources(manager, parent, inherited).await?.iter().map(|source| source.id).collect();
    let body = &Pin::Fork(reservation.key.clone());
    let build_pin = |snapshot_id| PinId { disk_id: parent.disk_id, snapshot_id, owner_id: reservation.head.id };
    let other_pins: Vec<_> = pinned_ids.iter().copied().filter(|id| *id != parent.snapshot_id).map(build_pin).collect();
    let create_pin = |pin| manager.get_pin_store().create_pin(pin, body, None);
    stream::iter(other_pins.clone()).for_each_concurrent(CONCURRENT_PIN_COUNT, create_pin).await;

    // Rules `ConfirmAfterPin` and `ForkConfirmedManifest`.
    let sources = read_sources(manager, parent, inherited).await?;
    let build_snapshot = |(source, inherited): (Snapshot, &InheritedSnapshot)| match pinned_ids.contains(&source.id) {
        true => Ok(Snapshot {
            id: manager.environment.generate_id(),
            sequence: 0,
            name: Some(inherited.name.clone()),
            created_at: inherited.created_at,
            generation: 0,
            previous_manifest: None,
            expires_at: inherited.expires_at,
            ..source
        }),
        false => Err(refuse_missing_snapshot(&parent.key.name, &inherited.source_name)),
    };
    Ok((sources.into_iter().zip(inherited).map(build_snapshot).collect::<Result<_>>()?, other_pins))
}
