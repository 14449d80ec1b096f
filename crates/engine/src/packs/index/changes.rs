//! Finds the blocks whose locations differ between two manifests, without reading data.
//!
//! Packs are immutable, so equal locations imply equal data, whichever disks the manifests belong to.

use std::ops::Range;

use wakedisk_format::{BLOCKS_PER_CHUNK, BlockMask, Location, RunRef};
use wakedisk_store::Requester;

use super::extents::Extents;
use super::scan::RunScan;
use crate::error::Result;
use crate::packs::PackStore;

/// The index pages that one call loads of each manifest. It bounds the number of changes that the call returns.
const BATCH_SIZE: u64 = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct BlockChange {
    pub blocks: Range<u64>,
    pub is_zero: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockState {
    Stored(Location),
    Zero,
    /// Defined by the runs that both manifests start with.
    Shared,
}

/// Returns the changes from `base_runs` to `runs` in the first of `chunks`, and the chunk at which they end.
pub(crate) async fn find_changes(
    packs: &PackStore,
    requester: Requester,
    runs: &[RunRef],
    base_runs: &[RunRef],
    chunks: Range<u32>,
) -> Result<(Vec<BlockChange>, u32)> {
    let read_batch = async |runs: &[RunRef]| {
        let mut scan = RunScan::open(packs, requester, runs, chunks.clone()).await?;
        Result::Ok((scan.read_batch_up_to(BATCH_SIZE).await?.unwrap_or_default(), scan.get_next_chunk()))
    };
    let mut shared_count = runs.iter().zip(base_runs).take_while(|(run, base_run)| run == base_run).count();
    loop {
        let ((extents, end), (base_extents, base_end)) =
            futures::try_join!(read_batch(&runs[shared_count..]), read_batch(&base_runs[shared_count..]))?;
        let end = end.min(base_end);
        let blocks = u64::from(chunks.start) * BLOCKS_PER_CHUNK..u64::from(end) * BLOCKS_PER_CHUNK;
        let default_state = if shared_count == 0 { BlockState::Zero } else { BlockState::Shared };
        let compare = move || compare_extents(&extents, &base_extents, default_state, blocks);
        match packs.environment.run_blocking(compare).await {
            Some(changes) => return Ok((changes, end)),
            None => shared_count = 0,
        }
    }
}

/// Returns `None` if only `base` has a block, as after a restore, since the shared runs then define its change.
fn compare_extents(
    extents: &Extents,
    base: &Extents,
    default_state: BlockState,
    blocks: Range<u64>,
) -> Option<Vec<BlockChange>> {
    let (mut changes, mut block) = (Vec::<BlockChange>::new(), blocks.start);
    while block < blocks.end {
        let ((state, end), (base_state, base_end)) = (find_state(extents, block), find_state(base, block));
        let (state, end) = (state.unwrap_or(default_state), end.min(base_end).min(blocks.end));
        if state != base_state.unwrap_or(default_state) {
            let is_zero = Some(state).filter(|state| *state != BlockState::Shared)? == BlockState::Zero;
            match changes.last_mut() {
                Some(last) if last.blocks.end == block && last.is_zero == is_zero => last.blocks.end = end,
                _ => changes.push(BlockChange { blocks: block..end, is_zero }),
            }
        }
        block = end;
    }
    Some(changes)
}

/// Returns the state of `block` if `extents` have it, and a later block before which that state does not change.
fn find_state(extents: &Extents, block: u64) -> (Option<BlockState>, u64) {
    let (chunk, block_offset) = (block / BLOCKS_PER_CHUNK, block % BLOCKS_PER_CHUNK);
    let fragments = &extents.fragments[extents.fragments.partition_point(|(other, _)| u64::from(*other) < chunk)..];
    let mut next_stored_block = u64::MAX;
    for (fragment_chunk, fragment) in fragments {
        if u64::from(*fragment_chunk) > chunk {
            next_stored_block = next_stored_block.min(u64::from(*fragment_chunk) * BLOCKS_PER_CHUNK);
            break;
        }
        let live: BlockMask = fragment.masks.live >> block_offset;
        if live & 1 == 1 {
            return (Some(BlockState::Stored(fragment.location)), block + u64::from(live.trailing_ones()));
        } else if live != 0 {
            next_stored_block = next_stored_block.min(block + u64::from(live.trailing_zeros()));
        }
    }
    match extents.zeroed.get(extents.zeroed.partition_point(|blocks| blocks.end <= block)) {
        Some(blocks) if blocks.start <= block => (Some(BlockState::Zero), blocks.end.min(next_stored_block)),
        next => (None, next.map_or(u64::MAX, |blocks| blocks.start).min(next_stored_block)),
    }
}
