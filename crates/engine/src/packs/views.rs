//! Turns resolved chunk views into bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use smallvec::SmallVec;
use wakedisk_cache::{Cache, Lookup};
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, Location, keys};
use wakedisk_store::Requester;

use super::fetcher::{EntryKind, Fetcher, get_frame_key};
use super::layer::{ChunkView, get_chunk_blocks};
use crate::error::{EngineError, Result};
use crate::tenants::DiskKeys;
use crate::util::batches::split_batches;
use crate::util::memory::MemoryPool;

/// The frames of an unfragmented read exceed its output by less than this.
const MAX_EDGE_BYTES: u64 = 2 * CHUNK_SIZE;
/// Bounds the decompressed frames that one read holds at once. A chunk can have a whole frame for each of its blocks.
const FRAME_BATCH_SIZE: u64 = wakedisk_block::MAX_PAYLOAD_SIZE as u64 + MAX_EDGE_BYTES;

/// Consecutive blocks of one frame.
#[derive(Clone)]
struct FrameSpan {
    location: Location,
    /// The decompressed size of the whole frame.
    frame_size: u64,
    frame_position: usize,
    output: Range<usize>,
}

/// Copies the view's blocks that need no waiting to `output`, in which `first_block` is at
/// `output_start`. Returns the remaining runs, each with the cache's answer. Holes are left untouched.
fn copy_available_blocks(
    cache: &Cache,
    keys: &DiskKeys,
    view: &ChunkView,
    first_block: u64,
    output: &mut [u8],
    output_start: usize,
) -> SmallVec<[(FrameSpan, Lookup); 1]> {
    let get_output_range = |block: u64, block_count: u32| {
        let start = output_start + (block - first_block).strict_as::<usize>() * BLOCK_SIZE;
        start..start + block_count as usize * BLOCK_SIZE
    };
    view.memory.visit_blocks(|block_offset, data| {
        output[get_output_range(get_chunk_blocks(view.chunk).start + block_offset, 1)].copy_from_slice(data);
    });
    let mut remaining_runs = SmallVec::new();
    for fragment in &view.fragments {
        let mut blocks = u32::from(fragment.masks.live);
        while blocks != 0 {
            let block_offset = blocks.trailing_zeros();
            let block_count = (blocks >> block_offset).trailing_ones();
            blocks &= u32::MAX << (block_offset + block_count);
            let run = FrameSpan {
                location: fragment.location,
                frame_size: u64::from(fragment.masks.stored.count_ones()) * BLOCK_SIZE as u64,
                frame_position: fragment.get_frame_position(block_offset),
                output: get_output_range(get_chunk_blocks(view.chunk).start + u64::from(block_offset), block_count),
            };
            match cache.try_read_with(
                keys.get_local_ciphers(),
                &get_frame_key(run.location),
                run.frame_position,
                &mut output[run.output.clone()],
            ) {
                Lookup::Hit => {}
                lookup => remaining_runs.push((run, lookup)),
            }
        }
    }
    remaining_runs
}

/// Fills `output`, which holds exactly the view's blocks from `first_block`, if that needs no waiting.
pub(crate) fn try_read_view(
    cache: &Cache,
    keys: &DiskKeys,
    view: &ChunkView,
    first_block: u64,
    output: &mut [u8],
) -> bool {
    if view.get_allocated_mask().count_ones() as usize * BLOCK_SIZE != output.len() {
        output.fill(0);
    }
    copy_available_blocks(cache, keys, view, first_block, output, 0).is_empty()
}

/// Copies to `output` the runs whose frames are in `frames`, and returns the others.
fn copy_frames<'a>(
    runs_by_frame: &[&'a [FrameSpan]],
    frames: BTreeMap<Location, Bytes>,
    output: &mut [u8],
) -> Result<Vec<&'a [FrameSpan]>> {
    let (available, remaining): (Vec<&[FrameSpan]>, _) =
        runs_by_frame.iter().partition(|runs| frames.contains_key(&runs[0].location));
    for run in available.into_iter().flatten() {
        let start = run.frame_position * BLOCK_SIZE;
        let data = frames[&run.location].get(start..start + run.output.len()).ok_or_else(|| {
            EngineError::from_damaged_object(&keys::format_pack_key(run.location.pack), "a frame is too short")
        })?;
        output[run.output.clone()].copy_from_slice(data);
    }
    Ok(remaining)
}

impl Fetcher {
    /// Reads resolved views into one buffer. Each view comes with the range of its chunk's blocks that it is given in
    /// the buffer, and the ranges are laid out one after another. GETs may extend to the frames at `neighbors`.
    pub async fn read_views(
        self: &Arc<Self>,
        requester: Requester,
        keys: &DiskKeys,
        views: &[(&ChunkView, Range<u64>)],
        neighbors: &[Location],
    ) -> Result<Vec<u8>> {
        let get_byte_count = |blocks: &Range<u64>| (blocks.end - blocks.start).strict_as::<usize>() * BLOCK_SIZE;
        let mut output = vec![0; views.iter().map(|(_, blocks)| get_byte_count(blocks)).sum()];
        let (mut missing_runs, mut slow_runs, mut output_start) = (Vec::new(), Vec::new(), 0);
        for (view, blocks) in views {
            for (run, lookup) in
                copy_available_blocks(self.cache(), keys, view, blocks.start, &mut output, output_start)
            {
                if matches!(lookup, Lookup::WouldBlock) { &mut slow_runs } else { &mut missing_runs }.push(run);
            }
            output_start += get_byte_count(blocks);
        }
        if !slow_runs.is_empty() {
            missing_runs.extend(self.read_slow_runs(keys.clone(), slow_runs, &mut output).await);
        }
        missing_runs.sort_by_key(|run| run.location);
        let runs_by_frame: Vec<&[FrameSpan]> =
            missing_runs.chunk_by(|left, right| left.location == right.location).collect();
        for batch in split_batches(&runs_by_frame, FRAME_BATCH_SIZE, |runs| runs[0].frame_size) {
            let locations: Vec<Location> = batch.iter().map(|runs| runs[0].location).collect();
            let cached = self.decode_cached_frames(requester.owner, keys, &locations).await;
            let uncached = copy_frames(batch, cached, &mut output)?;

            // The protocol server has admitted the read by its length, so only the amplification is reserved here.
            let frame_bytes: u64 = uncached.iter().map(|runs| runs[0].frame_size).sum();
            let _reservation = match frame_bytes.saturating_sub(output.len() as u64 + MAX_EDGE_BYTES) {
                0 => None,
                excess_bytes => Some(self.reader.memory.reserve(MemoryPool::FragmentedReads, excess_bytes).await),
            };
            let locations: Vec<Location> = uncached.iter().map(|runs| runs[0].location).collect();
            let fetched = self.fetch_with_neighbors(requester, keys, EntryKind::Frame, &locations, neighbors).await?;
            copy_frames(&uncached, locations.into_iter().zip(fetched).collect(), &mut output)?;
        }
        Ok(output)
    }

    /// Reads runs from the cache device, and returns those that it did not have.
    async fn read_slow_runs(&self, keys: DiskKeys, runs: Vec<FrameSpan>, output: &mut [u8]) -> Vec<FrameSpan> {
        let job_runs = runs.clone();
        let read_runs = move |cache: &Cache| -> Vec<Option<Vec<u8>>> {
            let read_run = |run: FrameSpan| {
                let mut data = vec![0; run.output.len()];
                cache
                    .read_with(keys.get_local_ciphers(), &get_frame_key(run.location), run.frame_position, &mut data)
                    .then_some(data)
            };
            job_runs.into_iter().map(read_run).collect()
        };
        let Some(results) = self.read_cache(read_runs).await else { return runs };
        let mut missing_runs = Vec::new();
        for (run, result) in runs.into_iter().zip(results) {
            match result {
                Some(data) => output[run.output].copy_from_slice(&data),
                None => missing_runs.push(run),
            }
        }
        missing_runs
    }
}
