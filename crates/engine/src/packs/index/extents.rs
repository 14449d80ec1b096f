//! Searching, merging and paginating sorted extents. Nothing here does I/O.

use std::ops::Range;

use wakedisk_format::{BLOCKS_PER_CHUNK, BlockMask, ChangeSet, Fragment};

use crate::packs::layer::{ChunkView, get_block_mask, get_chunk_index, get_chunk_range};

/// Iterates over the parts of the sorted `zeroed` ranges of blocks that lie within `chunks`.
fn clip_zeroed(zeroed: &[Range<u64>], chunks: Range<u32>) -> impl Iterator<Item = Range<u64>> {
    let (start, end) = (u64::from(chunks.start) * BLOCKS_PER_CHUNK, u64::from(chunks.end) * BLOCKS_PER_CHUNK);
    let ranges = zeroed[zeroed.partition_point(|blocks| blocks.end <= start)..].iter();
    ranges.take_while(move |blocks| blocks.start < end).map(move |blocks| blocks.start.max(start)..blocks.end.min(end))
}

fn get_zeroed_mask(zeroed: &[Range<u64>], chunk: u32) -> BlockMask {
    clip_zeroed(zeroed, chunk..chunk + 1).fold(0, |mask, blocks| mask | get_block_mask(chunk, &blocks))
}

/// Resolves those of the view's unresolved blocks that `page` has.
pub(crate) fn resolve_in_page(page: &ChangeSet, view: &mut ChunkView) {
    page.fragments.iter_fragments(view.chunk..view.chunk + 1).for_each(|(_, fragment)| view.add_fragment(fragment));
    view.unresolved &= !get_zeroed_mask(&page.zeroed, view.chunk);
}

/// The extents of a range of chunks. `fragments` take precedence over `zeroed`.
#[derive(Default)]
pub(crate) struct Extents {
    /// Sorted by chunk index. No block is live in two of them.
    pub fragments: Vec<(u32, Fragment)>,
    /// Sorted, disjoint ranges of block indices.
    pub zeroed: Vec<Range<u64>>,
}

impl Extents {
    /// Adds what `pages` have within `chunks`, except for the blocks that these extents already have. `pages` belong to
    /// one run, and are in ascending order.
    pub fn add_older_pages<'a>(&mut self, pages: impl Iterator<Item = &'a ChangeSet> + Clone, chunks: Range<u32>) {
        let newer_fragments = std::mem::take(&mut self.fragments);
        let mut newer = newer_fragments.as_slice();
        for (chunk, mut fragment) in pages.clone().flat_map(|page| page.fragments.iter_fragments(chunks.clone())) {
            let (preceding, following) = newer.split_at(newer.iter().take_while(|(other, _)| *other < chunk).count());
            self.fragments.extend_from_slice(preceding);
            newer = following;
            let same_chunk = newer.iter().take_while(|(other, _)| *other == chunk);
            fragment.masks.live &=
                !same_chunk.fold(get_zeroed_mask(&self.zeroed, chunk), |mask, (_, other)| mask | other.masks.live);
            if fragment.masks.live != 0 {
                self.fragments.push((chunk, fragment));
            }
        }
        self.fragments.extend_from_slice(newer);

        self.zeroed.extend(pages.flat_map(|page| clip_zeroed(&page.zeroed, chunks.clone())));
        self.zeroed.retain(|blocks| !blocks.is_empty());
        self.zeroed.sort_by_key(|blocks| blocks.start);
        self.zeroed.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined {
                previous.end = previous.end.max(next.end);
            }
            is_joined
        });
    }

    /// Divides the extents into pages, each with the chunks that it covers. A page has one chunk, or at most
    /// `extent_count` fragments and as many zeroed ranges.
    pub fn iter_pages(&self, extent_count: usize) -> impl Iterator<Item = (Range<u32>, ChangeSet)> {
        let (mut fragments, mut zeroed, mut next_chunk) = (self.fragments.as_slice(), self.zeroed.as_slice(), 0);
        std::iter::from_fn(move || {
            let get_nth_chunk = |index: usize| {
                let zeroed_chunk = zeroed.get(index).map(|blocks| get_chunk_index(blocks.start));
                fragments.get(index).map(|(chunk, _)| *chunk).into_iter().chain(zeroed_chunk).min()
            };
            let start = get_nth_chunk(0)?.max(next_chunk);
            next_chunk = get_nth_chunk(extent_count).map_or(u32::MAX, |chunk| chunk.max(start + 1));
            let rows = fragments.split_off(..fragments.partition_point(|(chunk, _)| *chunk < next_chunk))?;
            let page = ChangeSet {
                zeroed: clip_zeroed(zeroed, start..next_chunk).collect(),
                fragments: rows.iter().map(|(chunk, fragment)| (*chunk, fragment.location, fragment.masks)).collect(),
            };
            zeroed = &zeroed[zeroed.partition_point(|blocks| get_chunk_range(blocks).end <= next_chunk)..];
            let zeroed_end = page.zeroed.last().map(|blocks| get_chunk_range(blocks).end);
            Some((start..rows.last().map(|(chunk, _)| chunk + 1).max(zeroed_end)?, page))
        })
    }
}

#[cfg(test)]
mod tests {
    use az::StrictAs;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use wakedisk_format::{Location, Masks, PackId, PackPosition, decode_page, encode_page};

    use super::*;
    use crate::packs::layer::{Layer, get_block_bit, get_chunk_blocks};

    const CHUNK_COUNT: u32 = 24;
    const BLOCK_COUNT: u64 = CHUNK_COUNT as u64 * BLOCKS_PER_CHUNK;

    type Pages = Vec<(Range<u32>, ChangeSet)>;

    #[derive(Debug, Clone)]
    enum Write {
        Frame(u32, Fragment),
        Zeroes(Range<u64>),
    }

    fn generate_write() -> impl Strategy<Value = Write> {
        let sequence = prop_oneof![0..10_000u64, any::<u64>()];
        let frame = (0..CHUNK_COUNT, 1..=BlockMask::MAX, sequence, any::<(u32, u32)>()).prop_map(
            |(chunk, stored, sequence, (offset, length))| {
                let pack = PackId { disk_id: 1.into(), position: PackPosition { epoch: sequence % 2, sequence } };
                let location = Location { pack, offset, length };
                Write::Frame(chunk, Fragment { location, masks: Masks { stored, live: stored } })
            },
        );
        let zeroes = (0..BLOCK_COUNT, prop_oneof![1..4u64, 1..100u64])
            .prop_map(|(start, length)| Write::Zeroes(start..BLOCK_COUNT.min(start + length)));
        prop_oneof![3 => frame, 1 => zeroes]
    }

    /// Merges `runs` in two batches, which meet at `split_chunk`, and passes each page through its encoding.
    fn merge_pages(runs: &[Pages], split_chunk: u32, extent_count: usize) -> Pages {
        let mut merged = Pages::new();
        for chunks in [0..split_chunk, split_chunk..u32::MAX] {
            let mut extents = Extents::default();
            runs.iter().rev().for_each(|run| extents.add_older_pages(run.iter().map(|(_, page)| page), chunks.clone()));
            let pages = extents.iter_pages(extent_count);
            merged.extend(pages.map(|(chunks, page)| (chunks, decode_page(&encode_page(&page)).unwrap())));
        }
        merged
    }

    fn locate_block(runs: &[Pages], block: u64) -> Option<Location> {
        let mut view = ChunkView::new(get_chunk_index(block), get_block_bit(block));
        let pages = runs.iter().rev().flatten().filter(|(chunks, _)| chunks.contains(&get_chunk_index(block)));
        pages.for_each(|(_, page)| resolve_in_page(page, &mut view));
        view.fragments.first().map(|fragment| fragment.location)
    }

    proptest! {
        #[test]
        fn every_sequence_of_merges_preserves_every_block(
            checkpoints in vec((vec(generate_write(), 0..30), 0..4usize, 1..CHUNK_COUNT), 1..8),
            extent_count in 1..12usize,
        ) {
            let (mut expected, mut runs) = (vec![None; BLOCK_COUNT.strict_as::<usize>()], Vec::new());
            for (writes, merged_count, split_chunk) in checkpoints {
                let mut layer = Layer::default();
                for write in writes {
                    match write {
                        Write::Frame(chunk, fragment) => {
                            let is_live = |block: &u64| fragment.masks.live & get_block_bit(*block) != 0;
                            for block in get_chunk_blocks(chunk).filter(is_live) {
                                expected[block.strict_as::<usize>()] = Some(fragment.location);
                            }
                            layer.write_fragment(chunk, fragment);
                        }
                        Write::Zeroes(blocks) => {
                            expected[blocks.start.strict_as::<usize>()..blocks.end.strict_as::<usize>()].fill(None);
                            layer.write_zeroes(blocks);
                        }
                    }
                }
                let mut inputs = runs.split_off(runs.len().saturating_sub(merged_count));
                inputs.push(vec![(0..CHUNK_COUNT, layer.to_change_set())]);
                let merged = merge_pages(&inputs, split_chunk, extent_count);
                prop_assert!(merged.is_sorted_by(|left, right| left.0.end <= right.0.start));
                for (chunks, page) in &merged {
                    prop_assert!(chunks.len() == 1 || page.fragments.len().max(page.zeroed.len()) <= extent_count);
                }
                runs.push(merged);
                let actual: Vec<_> = (0..BLOCK_COUNT).map(|block| locate_block(&runs, block)).collect();
                prop_assert_eq!(&actual, &expected);
            }
        }
    }
}
