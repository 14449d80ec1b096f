//! Which packs a disk has.

use std::collections::BTreeMap;

use wakedisk_format::{PackId, keys};
use wakedisk_store::ListedObject;

/// The size of each stored pack that one disk owns.
pub(crate) type Inventory = BTreeMap<PackId, u64>;

pub(crate) fn add_to_inventory(inventory: &mut Inventory, objects: &[ListedObject]) {
    let parse_object = |object: &ListedObject| Some((keys::parse_pack_key(&object.key)?, object.size));
    inventory.extend(objects.iter().filter_map(parse_object));
}
