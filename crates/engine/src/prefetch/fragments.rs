//! Selects the fragments that small overwrites have left in many packs. See `journal/aged-reads.md`.
//!
//! Such a pack has a few frames for every part of the disk, in ascending order of chunk. Fetched by window, they take
//! a GET per pack and window. Fetched by pack, they take few.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use wakedisk_format::{BLOCK_SIZE, ChangeSet, Fragment, PackId};

use super::{CHUNKS_PER_GROUP, REGION_CHUNKS};

/// Readahead extends its GETs to the small fragments of this many following chunks.
pub(crate) const EXTENSION_CHUNK_COUNT: u32 = CHUNKS_PER_GROUP;
const MAX_SMALL_FRAGMENT_BLOCKS: u32 = 8;

pub(crate) fn is_small_fragment(fragment: &Fragment) -> bool {
    fragment.masks.stored.count_ones() <= MAX_SMALL_FRAGMENT_BLOCKS
}

/// Returns the uncompressed size of the whole frame.
pub(super) fn get_frame_size(fragment: &Fragment) -> u64 {
    u64::from(fragment.masks.stored.count_ones()) * BLOCK_SIZE as u64
}

fn iter_small_fragments(pages: &[Arc<ChangeSet>], chunks: Range<u32>) -> impl Iterator<Item = (u32, Fragment)> {
    let fragments = pages.iter().flat_map(move |page| page.fragments.iter_fragments(chunks.clone()));
    fragments.filter(|(_, fragment)| is_small_fragment(fragment))
}

/// Returns the small fragments in `pages`, newest pack first, up to `max_bytes`.
pub(crate) fn select_small_fragments(pages: &[Arc<ChangeSet>], max_bytes: u64) -> Vec<Fragment> {
    let mut fragments: Vec<Fragment> = iter_small_fragments(pages, 0..u32::MAX).map(|(_, fragment)| fragment).collect();
    fragments.sort_unstable_by_key(|fragment| Reverse(fragment.location));
    let mut byte_count = 0;
    fragments.retain(|fragment| {
        byte_count += get_frame_size(fragment);
        byte_count <= max_bytes
    });
    fragments
}

/// Returns the small fragments that `packs` have for the first regions of `chunks`. It takes as many regions as have
/// `max_bytes` of small fragments in all packs together, since later calls select those of the other packs.
pub(crate) fn select_extensions(
    pages: &[Arc<ChangeSet>],
    chunks: Range<u32>,
    packs: &FxHashSet<PackId>,
    max_bytes: u64,
) -> Vec<Fragment> {
    let mut region_sizes = vec![0; chunks.len().div_ceil(REGION_CHUNKS as usize)];
    for (chunk, fragment) in iter_small_fragments(pages, chunks.clone()) {
        region_sizes[((chunk - chunks.start) / REGION_CHUNKS) as usize] += get_frame_size(&fragment);
    }
    let mut byte_count = 0;
    let excess = chunks.clone().step_by(REGION_CHUNKS as usize).zip(region_sizes).find(|(_, size)| {
        byte_count += size;
        byte_count > max_bytes
    });
    let end = excess.map_or(chunks.end, |(first_chunk, _)| first_chunk);
    let fragments = iter_small_fragments(pages, chunks.start..end).map(|(_, fragment)| fragment);
    fragments.filter(|fragment| packs.contains(&fragment.location.pack)).collect()
}
