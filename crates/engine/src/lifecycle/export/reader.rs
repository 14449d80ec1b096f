//! Reads the data of an exported snapshot, and its changes from another one.

use std::ops::Range;

use az::StrictAs;
use bytes::Bytes;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, DiskTenant, Fragment, Snapshot};
use wakedisk_store::{Class, Requester};

use crate::bucket::ExportId;
use crate::error::{EngineError, Result};
use crate::lifecycle::{DiskManager, MAX_TRANSFER_SIZE};
use crate::packs::index::{BlockChange, find_changes};
use crate::packs::layer::{ChunkView, get_block_mask, get_chunk_blocks, get_chunk_range};
use crate::packs::manifest::Manifest;
use crate::packs::reader::decode_live_blocks;
use crate::tenants::DiskKeys;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// Bounds the frames that one read holds, since a range of one block can need a whole frame.
const MAX_RANGE_COUNT: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Change {
    pub bytes: Range<u64>,
    /// The range is zeros now, so it need not be read.
    pub is_zero: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChangePage {
    /// In ascending order.
    pub changes: Vec<Change>,
    /// Where the next page starts; `None` on the last page.
    pub next_offset: Option<u64>,
}

/// The snapshot of an export, as one version of its disk's head describes it.
pub struct ExportReader<'a> {
    pub(super) manager: &'a DiskManager,
    pub(super) id: &'a ExportId,
    pub(super) snapshot: Snapshot,
    pub(super) tenant: Option<DiskTenant>,
}

impl ExportReader<'_> {
    /// Returns the first ranges from `offset` outside of which the snapshot equals `base`, or else zeros. A range that
    /// was rewritten with the same data counts as changed. What lies beyond the size of `base` counts as zeros in it.
    pub async fn list_changes(&self, base: Option<&Self>, offset: u64) -> Result<ChangePage> {
        let size = self.snapshot.size;
        self.check_ranges(std::slice::from_ref(&(offset..offset)))?;
        let chunks = (offset / CHUNK_SIZE).strict_as::<u32>()..size.div_ceil(CHUNK_SIZE).strict_as::<u32>();
        let (runs, base_runs) = (&self.snapshot.manifest.runs, base.map(|base| &base.snapshot.manifest.runs[..]));
        let packs = &self.manager.packs;
        let mut result = find_changes(packs, self.get_requester(), runs, base_runs.unwrap_or_default(), chunks).await;
        for reader in base.into_iter().chain([self]) {
            result = reader.explain_error(result).await;
        }
        let (changes, end_chunk) = result?;
        let convert_change = |BlockChange { blocks, is_zero }| {
            let bytes = offset.max(blocks.start * BLOCK_BYTES)..size.min(blocks.end * BLOCK_BYTES);
            (!bytes.is_empty()).then_some(Change { bytes, is_zero })
        };
        let next_offset = Some(u64::from(end_chunk) * CHUNK_SIZE).filter(|end| *end < size);
        Ok(ChangePage { changes: changes.into_iter().filter_map(convert_change).collect(), next_offset })
    }

    /// Returns the concatenated bytes of `ranges`, which ascend and start on block boundaries.
    pub async fn read_ranges(&self, ranges: Vec<Range<u64>>) -> Result<Bytes> {
        let (keys, frames) = futures::try_join!(self.load_keys(), self.read_frames(&ranges))?;
        let decode = move || {
            let (mut starts, mut length) = (Vec::new(), 0);
            for range in &ranges {
                starts.push(length);
                length += range.end - range.start;
            }
            let mut output = vec![0; length.strict_as::<usize>()];
            visit_blocks(&keys, frames, &ranges, |index, offset, data| {
                let start = (starts[index] + offset - ranges[index].start).strict_as::<usize>();
                output[start..start + data.len()].copy_from_slice(&data);
            })?;
            Ok(output.into())
        };
        self.explain_error(self.manager.environment.run_blocking(decode).await).await
    }

    /// Returns the data within `bytes` as ascending pairs of a byte offset and data. What lies between them is zeros.
    pub(super) async fn read_extents(&self, bytes: Range<u64>) -> Result<Vec<(u64, Bytes)>> {
        let ranges = [bytes];
        let (keys, frames) = futures::try_join!(self.load_keys(), self.read_frames(&ranges))?;
        let decode = move || {
            let mut extents = Vec::new();
            visit_blocks(&keys, frames, &ranges, |_, offset, data| extents.push((offset, data)))?;
            extents.sort_by_key(|(offset, _)| *offset);
            Ok(extents)
        };
        self.explain_error(self.manager.environment.run_blocking(decode).await).await
    }

    pub(super) async fn explain_error<T>(&self, result: Result<T>) -> Result<T> {
        // An expired export explains a missing pack better than damage does.
        if result.is_err() && self.manager.read_exported_snapshot(self.id).await?.0.manifest != self.snapshot.manifest {
            return Err(super::refuse_ended_export(self.id));
        }
        result
    }

    async fn load_keys(&self) -> Result<DiskKeys> {
        self.manager.packs.keys.load_tenant_keys(self.id.pin.disk_id, self.tenant.as_ref()).await
    }

    fn get_requester(&self) -> Requester {
        Requester { class: Class::Prefetch, owner: self.id.pin.owner_id.into() }
    }

    fn check_ranges(&self, ranges: &[Range<u64>]) -> Result<()> {
        let (size, mut previous_end, mut byte_count) = (self.snapshot.size, 0, 0);
        for range in ranges {
            if !range.start.is_multiple_of(BLOCK_BYTES) || ![previous_end, range.start, range.end, size].is_sorted() {
                return Err(EngineError::InvalidArgument(format!(
                    "range {range:?} is not aligned to {BLOCK_SIZE}, out of order or beyond the size of {size}"
                )));
            }
            (previous_end, byte_count) = (range.end, byte_count + range.end - range.start);
        }
        if ranges.len() > MAX_RANGE_COUNT || byte_count > MAX_TRANSFER_SIZE {
            return Err(EngineError::InvalidArgument(format!(
                "{byte_count} bytes in {} ranges exceed the limit of {MAX_TRANSFER_SIZE} bytes in {MAX_RANGE_COUNT}",
                ranges.len()
            )));
        }
        Ok(())
    }

    /// Returns the fragments that overlap `ranges`, each with its chunk index and its stored entry.
    async fn read_frames(&self, ranges: &[Range<u64>]) -> Result<Vec<(u32, Fragment, Bytes)>> {
        self.check_ranges(ranges)?;
        let mut views = Vec::<ChunkView>::new();
        for range in ranges {
            let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
            for chunk in get_chunk_range(&blocks) {
                match views.last_mut().filter(|view| view.chunk == chunk) {
                    Some(view) => view.unresolved |= get_block_mask(chunk, &blocks),
                    None => views.push(ChunkView::new(chunk, get_block_mask(chunk, &blocks))),
                }
            }
        }
        let (packs, manifest) = (&self.manager.packs, Manifest::new(self.snapshot.manifest.clone()));
        let read = async {
            manifest.resolve_views(&packs.pages, self.get_requester(), &mut views).await?;
            let fragments: Vec<_> =
                views.iter().flat_map(|view| view.fragments.iter().map(|fragment| (view.chunk, *fragment))).collect();
            let locations: Vec<_> = fragments.iter().map(|(_, fragment)| fragment.location).collect();
            let entries = packs.reader.read_entries(self.get_requester(), &locations).await?;
            Ok(fragments.into_iter().zip(entries).map(|((chunk, fragment), entry)| (chunk, fragment, entry)).collect())
        };
        self.explain_error(read.await).await
    }
}

/// Passes each live block of `frames` to `visit`, with the index of its range and its byte offset in the disk.
fn visit_blocks(
    keys: &DiskKeys,
    frames: Vec<(u32, Fragment, Bytes)>,
    ranges: &[Range<u64>],
    mut visit: impl FnMut(usize, u64, Bytes),
) -> Result<()> {
    for (chunk, fragment, entry) in frames {
        for (block_offset, mut data) in decode_live_blocks(keys, fragment, &entry)? {
            let offset = (get_chunk_blocks(chunk).start + u64::from(block_offset)) * BLOCK_BYTES;
            let index = ranges.partition_point(|range| range.end <= offset);
            data.truncate((ranges[index].end - offset).strict_as::<usize>());
            visit(index, offset, data);
        }
    }
    Ok(())
}
