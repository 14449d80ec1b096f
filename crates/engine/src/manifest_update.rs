//! Writes the pages of a new manifest, copy-on-write.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use wakedisk_format::{
    BLOCK_SIZE, BlockMask, CHUNKS_PER_LEAF, Fragment, Leaf, Location, ManifestRef, Masks, PackBuilder, PackUsage, Root,
};
use wakedisk_store::Requester;

use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::layer::{ChunkView, Layer, get_chunk_blocks};
use crate::manifest::{Manifest, get_leaf_chunks};

/// Bounds the old leaves that are in memory at once.
const LEAVES_PER_BATCH: usize = 512;

pub(crate) struct ManifestUpdate<'a> {
    pub base: &'a Manifest,
    /// Has no blocks in memory.
    pub changes: &'a Layer,
    /// Leaves to write again even if they are unchanged.
    pub rewritten_leaves: &'a BTreeSet<u32>,
    pub disk_size: u64,
}

/// Appends `changes` to `base` as a delta. This reads nothing, so it works even if `base` is damaged.
pub(crate) fn append_delta(base: &ManifestRef, changes: &Layer, builder: &mut PackBuilder) -> ManifestRef {
    let mut reference = base.clone();
    reference.deltas.push(builder.append_page(&changes.to_change_set()));
    reference
}

/// Folds the base's deltas and the changes into the tree, and appends the new pages to `builder`.
pub(crate) async fn fold_changes(
    context: &Arc<Context>,
    requester: Requester,
    update: ManifestUpdate<'_>,
    builder: PackBuilder,
) -> (Result<ManifestRef>, PackBuilder) {
    let mut builder = Some(builder);
    let result = write_tree(context, requester, update, &mut builder).await;
    (result, builder.expect("the builder is returned after each batch"))
}

async fn write_tree(
    context: &Arc<Context>,
    requester: Requester,
    ManifestUpdate { base, changes, rewritten_leaves, disk_size }: ManifestUpdate<'_>,
    builder: &mut Option<PackBuilder>,
) -> Result<ManifestRef> {
    let pages = &context.pages;
    let disk_blocks = 0..disk_size.div_ceil(BLOCK_SIZE as u64);
    // Trimming the whole disk discards the old tree without reading it.
    let empty_manifest = Manifest::new(ManifestRef::default());
    let is_discarded = changes.zeroed().iter_intersection(disk_blocks.clone()).next() == Some(disk_blocks);
    let old = if is_discarded { &empty_manifest } else { base };

    let (top, usage) = futures::try_join!(
        old.load_top(pages, requester),
        pages.load_page::<PackUsage>(requester, old.reference.usage)
    )?;
    let mut merged = top.delta.clone();
    merged.apply_layer(changes.clone());
    let mut tree = TreeWriter {
        context: context.clone(),
        leaves: top.root.iter().map(|(leaf_index, location, ())| (leaf_index, location)).collect(),
        usage: PackUsage::clone(&usage),
        changes: merged,
    };
    let leaf_indices = tree.find_changed_leaves(rewritten_leaves);
    for batch in leaf_indices.chunks(LEAVES_PER_BATCH) {
        let locations: Vec<Location> = batch.iter().filter_map(|index| tree.leaves.get(index).copied()).collect();
        let mut loaded = pages.load_pages::<Leaf>(requester, &locations).await?.into_iter();
        let take_leaf = |index: &u32| (*index, tree.leaves.get(index).and_then(|_| loaded.next()).unwrap_or_default());
        let old_leaves: Vec<(u32, Arc<Leaf>)> = batch.iter().map(take_leaf).collect();
        let mut job_builder = builder.take().expect("the builder is returned after each batch");
        let write_leaves = move || {
            let result =
                old_leaves.iter().try_for_each(|(index, leaf)| tree.write_leaf(*index, leaf, &mut job_builder));
            (result.map(|()| tree), job_builder)
        };
        let (result, job_builder) = context.environment.run_blocking(write_leaves).await;
        *builder = Some(job_builder);
        tree = result?;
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
    context: Arc<Context>,
    leaves: BTreeMap<u32, Location>,
    usage: PackUsage,
    changes: Layer,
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
    fn find_changed_leaves(&self, rewritten_leaves: &BTreeSet<u32>) -> Vec<u32> {
        let is_zeroed = |index: u32| self.changes.zeroed().iter_intersection(get_leaf_blocks(index)).next().is_some();
        let existing =
            self.leaves.keys().copied().filter(|index| rewritten_leaves.contains(index) || is_zeroed(*index));
        let written = self.changes.iter_fragments(0..u32::MAX).map(|(chunk, _)| chunk / CHUNKS_PER_LEAF);
        existing.chain(written).collect::<BTreeSet<u32>>().into_iter().collect()
    }

    fn write_leaf(&mut self, leaf_index: u32, old_leaf: &Leaf, builder: &mut PackBuilder) -> Result<()> {
        let chunks = get_leaf_chunks(leaf_index);
        let surviving = old_leaf.iter_fragments(chunks.clone()).filter_map(|(chunk, fragment)| {
            let mut view = ChunkView::new(chunk, fragment.masks.live);
            self.changes.resolve_view(&mut view);
            let live: BlockMask = view.unresolved;
            (live != 0).then_some((chunk, Fragment { masks: Masks { live, ..fragment.masks }, ..fragment }))
        });
        let mut fragments: Vec<(u32, Fragment)> = surviving.chain(self.changes.iter_fragments(chunks)).collect();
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
        if !leaf.is_empty() {
            let new_location = builder.append_page(&leaf);
            for (location, live_bytes) in iter_leaf_usage(Some(new_location), &leaf) {
                *self.usage.entry(location.pack).or_default() += live_bytes;
            }
            self.leaves.insert(leaf_index, new_location);
            self.context.pages.insert_page(new_location, leaf);
        }
        Ok(())
    }
}
