//! Which packs a disk has, and which a manifest references.

use std::collections::BTreeMap;

use wakedisk_format::{ChangeSet, ManifestRef, PackPosition, PackUsage, keys};
use wakedisk_store::ListedObject;

/// The size of each stored pack of one disk.
pub(crate) type Inventory = BTreeMap<PackPosition, u64>;

pub(crate) fn add_to_inventory(inventory: &mut Inventory, objects: &[ListedObject]) {
    let parse_object = |object: &ListedObject| Some((keys::parse_pack_key(&object.key)?.position, object.size));
    inventory.extend(objects.iter().filter_map(parse_object));
}

/// Returns every pack that `manifest` references, with its live bytes. Data that a delta overwrites counts as live.
pub(crate) fn get_manifest_usage<'a>(
    manifest: &ManifestRef,
    mut usage: PackUsage,
    deltas: impl Iterator<Item = &'a ChangeSet>,
) -> PackUsage {
    let pages = [manifest.root, manifest.usage, manifest.history].into_iter().flatten();
    for location in pages.chain(manifest.deltas.iter().copied()) {
        *usage.entry(location.pack).or_default() += u64::from(location.length);
    }
    for (_, fragment) in deltas.flat_map(|changes| changes.fragments.iter_fragments(0..u32::MAX)) {
        *usage.entry(fragment.location.pack).or_default() += fragment.get_live_bytes();
    }
    usage
}
