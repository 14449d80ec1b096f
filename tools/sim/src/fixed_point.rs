//! GC must reach a state that a further pass does not change, and in which the data of purged disks is gone.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use wakedisk_engine::Engine;
use wakedisk_format::{
    BlockMask, ChangeSet, Directory, DiskId, DiskState, Head, Location, StoredPage, decode_pack_entry, decode_page,
    keys,
};

use crate::MemoryStore;
use crate::lifecycle::collect_garbage;

/// A pass can release one generation of a chain of forks.
const MAX_PASS_COUNT: usize = 10;

/// Repeats GC until it changes no object of any disk.
pub async fn collect_to_fixed_point(engine: &Engine, store: &MemoryStore) -> anyhow::Result<()> {
    let read_objects = || -> BTreeMap<String, Option<Bytes>> {
        let keys = ["heads/", "packs/", "pins/", "snapshots/"].into_iter().flat_map(|prefix| store.list_keys(prefix));
        keys.map(|key| (key.clone(), store.get_object(&key))).collect()
    };
    let mut objects = read_objects();
    for _ in 0..MAX_PASS_COUNT {
        collect_garbage(engine).await?;
        if std::mem::replace(&mut objects, read_objects()) == objects {
            return check_purged_disks(store);
        }
    }
    bail!("GC still changes the bucket after {MAX_PASS_COUNT} passes")
}

/// Checks that a purged disk has packs only if it has several forks, or its only fork uses every byte of them.
pub fn check_purged_disks(store: &MemoryStore) -> anyhow::Result<()> {
    let mut heads = BTreeMap::<DiskId, Head>::new();
    for key in store.list_keys(keys::HEADS_PREFIX).iter().filter(|key| keys::parse_head_key(key).is_some()) {
        let head = Head::decode(key, &store.get_object(key).context("a head was deleted")?)?;
        heads.extend((head.state != DiskState::Moved).then_some((head.id, head)));
    }
    for purged in heads.values().filter(|head| head.state == DiskState::Deleted) {
        let mut owner = purged;
        while let Some(successor) = &owner.successor {
            owner = heads.get(&successor.disk_id).context("a successor has no head")?;
        }
        let pin_count = store.list_keys(&keys::format_disk_pins_prefix(owner.id)).len();
        if owner.state == DiskState::Deleted {
            ensure!(pin_count != 1, "the tombstone {} has not transferred its packs to its only fork", owner.id);
        }
        // Which blocks a snapshot or a pin keeps is known only for whole packs, which fsck checks.
        if owner.count_snapshots() > 0 || owner.holder.is_some() || owner.destination.is_some() {
            continue;
        }
        let used_sections = list_used_sections(store, owner)?;
        for key in store.list_keys(&keys::format_packs_prefix(purged.id)) {
            let (pack, size) = (keys::parse_pack_key(&key), store.get_object(&key).map_or(0, |bytes| bytes.len()));
            let sections = used_sections.iter().filter(|location| Some(location.pack) == pack);
            let used_size: usize = sections.map(|location| location.length as usize).sum();
            ensure!(used_size == size, "disk {} uses {used_size} of the {size} bytes in {key}", owner.id);
        }
    }
    Ok(())
}

/// Returns the pages of the manifest of `head`, and the frames of which it lists every block.
fn list_used_sections(store: &MemoryStore, head: &Head) -> anyhow::Result<Vec<Location>> {
    let mut unused_blocks = BTreeMap::<Location, BlockMask>::from_iter(head.manifest.history.map(|page| (page, 0)));
    for run in &head.manifest.runs {
        unused_blocks.extend([(run.directory, 0), (run.usage, 0)]);
        for (_, location, _) in read_page::<Directory>(store, run.directory)?.iter() {
            unused_blocks.insert(location, 0);
            for (_, frame, masks) in read_page::<ChangeSet>(store, location)?.fragments.iter() {
                *unused_blocks.entry(frame).or_insert(masks.stored) &= !masks.live;
            }
        }
    }
    Ok(unused_blocks.into_iter().filter_map(|(location, blocks)| (blocks == 0).then_some(location)).collect())
}

fn read_page<T: StoredPage>(store: &MemoryStore, location: Location) -> anyhow::Result<T> {
    let pack = store.get_object(&keys::format_pack_key(location.pack)).context("the pack of a page is missing")?;
    Ok(decode_page(&decode_pack_entry(location, &pack[location.offset as usize..])?)?)
}
