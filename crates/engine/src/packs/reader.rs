//! Sends every GET of a pack, and decodes the entries.
//!
//! It has no cache. Compaction, export and fsck, which read data once, use it directly; other reads go through `Fetcher`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use wakedisk_format::{BLOCK_SIZE, BlockMask, FormatError, Fragment, Location, PackId, decode_pack_entry, keys};
use wakedisk_store::{Environment, Requester, Store};

use crate::error::{EngineError, Result};
use crate::pacing::hedging::HedgeBudget;
use crate::tenants::{DecodedFrame, DiskKeys};
use crate::util::memory::{MemoryBudget, MemoryPool, Reservation};
use crate::util::reread::read_until_confirmed;

/// Transferring a gap of this size takes far less time than another request.
pub(super) const MAX_GAP_BYTES: u64 = 256 << 10;
const MAX_RANGE_BYTES: u64 = 4 << 20;

/// Groups items into runs that one GET each can fetch.
pub(crate) fn coalesce_ranges<T>(mut items: Vec<(Location, T)>) -> Vec<Vec<(Location, T)>> {
    items.sort_by_key(|(location, _)| *location);
    let mut ranges: Vec<Vec<(Location, T)>> = Vec::new();
    for item in items {
        match ranges.last_mut() {
            Some(range)
                if range[0].0.pack == item.0.pack
                    && u64::from(item.0.offset) <= range[range.len() - 1].0.get_end() + MAX_GAP_BYTES
                    && item.0.get_end() <= u64::from(range[0].0.offset) + MAX_RANGE_BYTES =>
            {
                range.push(item);
            }
            _ => ranges.push(vec![item]),
        }
    }
    ranges
}

pub(crate) struct PackReader {
    pub store: Arc<Store>,
    pub hedges: Arc<HedgeBudget>,
    pub memory: Arc<MemoryBudget>,
    pub environment: Arc<dyn Environment>,
}

/// Returns the bytes of their pack that `entries`, which come from [`coalesce_ranges`], span.
fn get_span<T>(entries: &[(Location, T)]) -> Range<u64> {
    u64::from(entries[0].0.offset)..entries[entries.len() - 1].0.get_end()
}

/// Whether `bytes`, which start at the first of `entries`, have all of them intact.
pub(super) fn has_intact_entries<T>(entries: &[(Location, T)], bytes: &[u8]) -> bool {
    entries.iter().all(|(location, _)| {
        bytes
            .get((location.offset - entries[0].0.offset) as usize..)
            .is_some_and(|entry| location.is_entry_intact(entry))
    })
}

impl PackReader {
    /// Returns the span of `entries`, which may be cut short by the pack's end, or `None` if the pack has none of it.
    /// Sends `copy_count` identical requests. An entry in the result is damaged only if it is damaged in the store.
    pub(super) async fn read_span<T>(
        &self,
        requester: Requester,
        entries: &[(Location, T)],
        copy_count: usize,
    ) -> Option<Bytes> {
        let key = keys::format_pack_key(entries[0].0.pack);
        let read =
            || async { Some(self.store.get_hedged(requester, &key, Some(get_span(entries)), copy_count).await?.bytes) };
        read_until_confirmed(read, |bytes| bytes.as_ref().is_none_or(|bytes| has_intact_entries(entries, bytes))).await
    }

    /// Like [`Self::read_span`], but makes a single attempt, under a `permit` that the caller has waited for. The
    /// entries are not verified.
    pub async fn try_read_span<T>(&self, permit: wakedisk_store::Permit, entries: &[(Location, T)]) -> Option<Bytes> {
        let bytes =
            self.store.try_get_range(permit, &keys::format_pack_key(entries[0].0.pack), get_span(entries)).await;
        bytes.ok()
    }

    /// Fails unless `pack` exists and has at least `min_size` bytes. `min_size` must be positive.
    pub async fn check_pack_size(&self, requester: Requester, pack: PackId, min_size: u64) -> Result<()> {
        let (key, copy_count) = (keys::format_pack_key(pack), self.hedges.choose_copy_count(requester.class, 1));
        let last_byte = self.store.get_hedged(requester, &key, Some(min_size - 1..min_size), copy_count).await;
        last_byte
            .filter(|object| object.bytes.len() == 1)
            .map(drop)
            .ok_or_else(|| EngineError::from_missing_object(&key))
    }

    /// Sends one GET for `range`, which comes from [`coalesce_ranges`]. Returns its entries as they are stored,
    /// unverified, and the reservation of the response.
    pub async fn read_coalesced_range<T>(
        &self,
        requester: Requester,
        range: &[(Location, T)],
    ) -> (Vec<Result<Bytes>>, Reservation) {
        let (pack, start) = (range[0].0.pack, range[0].0.offset);
        let bytes = get_span(range);
        let range_size = bytes.end - bytes.start;
        // Waiting for the link must not hold memory that a checkpoint's reads wait for.
        let _permit = self.store.uploads().acquire_download_permit(requester, range_size).await;
        let reservation = self.memory.reserve(MemoryPool::Scans, range_size).await;
        // A slice would keep the gaps between the entries in memory.
        let has_gaps = range.iter().map(|(location, _)| u64::from(location.length)).sum::<u64>() < range_size;
        let copy_count = self.hedges.choose_copy_count(requester.class, range_size);
        let bytes = self.read_span(requester, range, copy_count).await.unwrap_or_default();
        let slice_entry = |(location, _): &(Location, T)| {
            let offset = (location.offset - start) as usize;
            match bytes.get(offset..offset + location.length as usize) {
                Some(entry) if has_gaps => Ok(Bytes::copy_from_slice(entry)),
                Some(entry) => Ok(bytes.slice_ref(entry)),
                None => Err(EngineError::from_missing_object(&keys::format_pack_key(pack))),
            }
        };
        (range.iter().map(slice_entry).collect(), reservation)
    }

    /// Returns the entries at `locations` as they are stored, unverified, in the same order.
    pub async fn read_entries(&self, requester: Requester, locations: &[Location]) -> Result<Vec<Bytes>> {
        let read_range = async |range: Vec<(Location, usize)>| -> Result<Vec<_>> {
            let (entries, _) = self.read_coalesced_range(requester, &range).await;
            range.into_iter().zip(entries).map(|((_, index), entry)| Ok((index, entry?))).collect()
        };
        let ranges = coalesce_ranges(locations.iter().copied().zip(0..).collect());
        let mut entries = vec![Bytes::new(); locations.len()];
        for (index, entry) in try_join_all(ranges.into_iter().map(read_range)).await?.into_iter().flatten() {
            entries[index] = entry;
        }
        Ok(entries)
    }
}

pub(crate) fn describe_entry_error(location: Location, error: FormatError) -> EngineError {
    let entry = format!("{} (entry at offset {})", keys::format_pack_key(location.pack), location.offset);
    EngineError::from_format_error(&entry, error)
}

/// For a page.
pub(crate) fn decode_entry(location: Location, entry: &[u8]) -> Result<Bytes> {
    decode_pack_entry(location, entry).map_err(|error| describe_entry_error(location, error))
}

pub(crate) fn decode_frame(keys: &DiskKeys, location: Location, entry: &[u8]) -> Result<DecodedFrame> {
    keys.decode_frame(location, entry).map_err(|error| describe_entry_error(location, error))
}

/// Returns the live blocks of `fragment`, each with its index within the chunk.
pub(crate) fn decode_live_blocks(
    keys: &DiskKeys,
    fragment: Fragment,
    entry: &[u8],
) -> Result<impl Iterator<Item = (u32, Bytes)> + use<>> {
    let (frame, masks) = (decode_frame(keys, fragment.location, entry)?.data, fragment.masks);
    if frame.len() != masks.stored.count_ones() as usize * BLOCK_SIZE || masks.live & !masks.stored != 0 {
        return Err(describe_entry_error(
            fragment.location,
            FormatError::Malformed(format!("a frame of {} bytes has {masks:?}", frame.len())),
        ));
    }
    let block_offsets = (0..BlockMask::BITS).filter(move |block_offset| masks.live >> block_offset & 1 == 1);
    Ok(block_offsets.map(move |block_offset| {
        let start = fragment.get_frame_position(block_offset) * BLOCK_SIZE;
        (block_offset, frame.slice(start..start + BLOCK_SIZE))
    }))
}
