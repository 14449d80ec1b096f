//! Writes the pages of a new manifest, copy-on-write.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use wakedisk_format::{
    BLOCK_SIZE, BlockMask, CHUNKS_PER_LEAF, ChangeSet, Fragment, Leaf, Location, ManifestRef, Masks, PackBuilder,
    PackId, PackUsage, Root,
};

use super::layer::{ChunkView, Layer, get_chunk_blocks};
use super::manifest::{Manifest, estimate_leaf_memory, get_leaf_chunks};
use super::writer::PackWriter;
use crate::error::{EngineError, Result};

/// Keeps a delta page far below the size limit of a section.
const MAX_EXTENTS_PER_DELTA: usize = 1 << 20;

pub(crate) struct ManifestUpdate<'a> {
    pub base: &'a Manifest,
    /// Has no blocks in memory.
    pub changes: &'a Layer,
    /// Leaves to write again even if they are unchanged.
    pub rewritten_leaves: &'a BTreeSet<u32>,
    pub disk_size: u64,
}

/// Appends `changes` to `base` as deltas. This reads nothing, so it works even if `base` is damaged.
pub(crate) fn append_delta(base: &ManifestRef, changes: &Layer, builder: &mut PackBuilder) -> ManifestRef {
    let mut reference = base.clone();
    // Zeroed ranges come first, because fragments take precedence over them.
    let (mut ranges, mut fragments) = (changes.zeroed().iter(), changes.iter_fragments(0..u32::MAX));
    for _ in 0..changes.get_metadata_count().div_ceil(MAX_EXTENTS_PER_DELTA).max(1) {
        let zeroed: Vec<_> = ranges.by_ref().take(MAX_EXTENTS_PER_DELTA).collect();
        let fragments = fragments.by_ref().take(MAX_EXTENTS_PER_DELTA - zeroed.len());
        let fragments = fragments.map(|(chunk, fragment)| (chunk, fragment.location, fragment.masks)).collect();
        reference.deltas.push(builder.append_page(&ChangeSet { zeroed, fragments }));
    }
    reference
}

/// Folds the base's deltas and the changes into the tree, and appends the new pages to `builder`. A full pack is
/// uploaded and replaced with one from `allocate_pack`. The last pack is returned unfinished.
pub(crate) async fn fold_changes(
    writer: PackWriter<'_>,
    update: ManifestUpdate<'_>,
    builder: PackBuilder,
    allocate_pack: impl Fn() -> PackId,
) -> (Result<ManifestRef>, PackBuilder) {
    let mut builder = Some(builder);
    let result = write_tree(writer, update, &mut builder, allocate_pack).await;
    (result, builder.expect("the builder is returned after each batch"))
}

async fn write_tree(
    writer: PackWriter<'_>,
    ManifestUpdate { base, changes, rewritten_leaves, disk_size }: ManifestUpdate<'_>,
    builder: &mut Option<PackBuilder>,
    allocate_pack: impl Fn() -> PackId,
) -> Result<ManifestRef> {
    let PackWriter { packs, requester, .. } = writer;
    let pages = &packs.pages;
    let disk_blocks = 0..disk_size.div_ceil(BLOCK_SIZE as u64);
    // Trimming the whole disk discards the old tree without reading it.
    let empty_manifest = Manifest::new(ManifestRef::default());
    let is_discarded = changes.zeroed().iter_intersection(disk_blocks.clone()).next() == Some(disk_blocks);
    let old = if is_discarded { &empty_manifest } else { base };

    let (top, usage) = futures::try_join!(
        old.load_top(pages, requester),
        pages.load_page::<PackUsage>(requester, old.reference.usage)
    )?;
    let mut tree = TreeWriter {
        leaves: top.root.iter().map(|(leaf_index, location, ())| (leaf_index, location)).collect(),
        usage: PackUsage::clone(&usage),
    };
    let layers = [&top.delta, changes];
    let mut leaf_indices = tree.find_changed_leaves(layers, rewritten_leaves);
    // Bounds both the memory of a batch and the pack that it is appended to, which may start with `pack_size` of data.
    let max_size = 2 * packs.config.pack_size;
    while !leaf_indices.is_empty() {
        if let Some(full_builder) = builder.take_if(|builder| builder.get_size() >= max_size) {
            *builder = Some(PackBuilder::new(allocate_pack(), packs.config.pack_codec, 0));
            let _reservation = packs.memory.charge(full_builder.get_size());
            writer.upload_pack(full_builder).await;
        }
        let (mut batch, mut locations, mut batch_size) = (Vec::new(), Vec::new(), 0);
        while batch_size <= max_size
            && let Some(index) = leaf_indices.pop_first()
        {
            let mut merged = Layer::default();
            layers.iter().for_each(|layer| merged.apply_chunks(layer, get_leaf_chunks(index)));
            let location = tree.leaves.get(&index).copied();
            batch_size += merged.get_metadata_bytes() + location.map_or(0, estimate_leaf_memory);
            locations.extend(location);
            batch.push((index, merged));
        }
        let _reservation = packs.memory.charge(batch_size + builder.as_ref().map_or(0, PackBuilder::get_size));
        let mut old_leaves = pages.load_pages::<Leaf>(requester, &locations).await?.into_iter();
        let mut job_builder = builder.take().expect("the builder is returned after each batch");
        let write_leaves = move || {
            let write_leaf = |(index, merged): (u32, Layer)| {
                let old_leaf = tree.leaves.get(&index).and_then(|_| old_leaves.next()).unwrap_or_default();
                tree.write_leaf(index, &old_leaf, &merged, &mut job_builder)
            };
            let new_leaves: Result<Vec<_>> = batch.into_iter().map(write_leaf).collect();
            (new_leaves, tree, job_builder)
        };
        let (new_leaves, job_tree, job_builder) = packs.environment.run_blocking(write_leaves).await;
        (tree, *builder) = (job_tree, Some(job_builder));
        for (location, leaf) in new_leaves?.into_iter().flatten() {
            pages.insert_page(location, leaf);
        }
    }

    let mut reference = ManifestRef { history: base.reference.history, ..ManifestRef::default() };
    if let (false, Some(builder)) = (tree.leaves.is_empty(), builder) {
        let root: Root = tree.leaves.into_iter().map(|(leaf_index, location)| (leaf_index, location, ())).collect();
        let (root_location, usage_location) = (builder.append_page(&root), builder.append_page(&tree.usage));
        pages.insert_page(root_location, root);
        pages.insert_page(usage_location, tree.usage);
        (reference.root, reference.usage) = (Some(root_location), Some(usage_location));
    }
    Ok(reference)
}

struct TreeWriter {
    leaves: BTreeMap<u32, Location>,
    usage: PackUsage,
}

fn get_leaf_blocks(leaf_index: u32) -> Range<u64> {
    let chunks = get_leaf_chunks(leaf_index);
    get_chunk_blocks(chunks.start).start..get_chunk_blocks(chunks.end).start
}

/// Iterates over what a leaf contributes to the usage page: locations with their live bytes.
pub(crate) fn iter_leaf_usage(location: Option<Location>, leaf: &Leaf) -> impl Iterator<Item = (Location, u64)> {
    let frames = leaf.iter_fragments(0..u32::MAX).map(|(_, fragment)| (fragment.location, fragment.get_live_bytes()));
    frames.chain(location.map(|location| (location, u64::from(location.length))))
}

impl TreeWriter {
    fn find_changed_leaves(&self, layers: [&Layer; 2], rewritten_leaves: &BTreeSet<u32>) -> BTreeSet<u32> {
        let is_zeroed = |index: u32| {
            layers.iter().any(|layer| layer.zeroed().iter_intersection(get_leaf_blocks(index)).next().is_some())
        };
        let mut indices: BTreeSet<u32> =
            self.leaves.keys().copied().filter(|index| rewritten_leaves.contains(index) || is_zeroed(*index)).collect();
        for layer in layers {
            indices.extend(layer.iter_fragments(0..u32::MAX).map(|(chunk, _)| chunk / CHUNKS_PER_LEAF));
        }
        indices
    }

    /// Returns the new leaf with its location, unless it is empty.
    fn write_leaf(
        &mut self,
        leaf_index: u32,
        old_leaf: &Leaf,
        changes: &Layer,
        builder: &mut PackBuilder,
    ) -> Result<Option<(Location, Leaf)>> {
        let chunks = get_leaf_chunks(leaf_index);
        let surviving = old_leaf.iter_fragments(chunks.clone()).filter_map(|(chunk, fragment)| {
            let mut view = ChunkView::new(chunk, fragment.masks.live);
            changes.resolve_view(&mut view);
            let live: BlockMask = view.unresolved;
            (live != 0).then_some((chunk, Fragment { masks: Masks { live, ..fragment.masks }, ..fragment }))
        });
        let mut fragments: Vec<(u32, Fragment)> = surviving.chain(changes.iter_fragments(chunks)).collect();
        fragments.sort_by_key(|(chunk, _)| *chunk);
        let leaf: Leaf =
            fragments.into_iter().map(|(chunk, fragment)| (chunk, fragment.location, fragment.masks)).collect();

        let old_location = self.leaves.remove(&leaf_index);
        for (location, live_bytes) in iter_leaf_usage(old_location, old_leaf) {
            match self.usage.get(&location.pack).and_then(|total| total.checked_sub(live_bytes)) {
                Some(0) => self.usage.remove(&location.pack),
                Some(remaining) => self.usage.insert(location.pack, remaining),
                None => return Err(EngineError::Damaged(format!("the usage page disagrees with leaf {leaf_index}"))),
            };
        }
        if leaf.is_empty() {
            return Ok(None);
        }
        let new_location = builder.append_page(&leaf);
        for (location, live_bytes) in iter_leaf_usage(Some(new_location), &leaf) {
            *self.usage.entry(location.pack).or_default() += live_bytes;
        }
        self.leaves.insert(leaf_index, new_location);
        Ok(Some((new_location, leaf)))
    }
}
