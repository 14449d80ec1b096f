//! Reads that bypass the caches, for compaction, export and fsck, which read data once.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use wakedisk_format::{BLOCK_SIZE, BlockMask, Fragment, Location, decode_pack_entry, deserialize_value, keys};
use wakedisk_store::Requester;

use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::fetcher::coalesce_ranges;
use crate::manifest::Page;
use crate::memory::MemoryPool;

/// Splits `items` into consecutive batches. Each has one item, or a total `get_size` of at most `max_size`.
pub(crate) fn split_batches<T>(mut items: &[T], max_size: u64, get_size: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let mut size = 0;
        let is_within_limit = |item: &&T| {
            size += get_size(item);
            size <= max_size
        };
        let item_count = items.iter().take_while(is_within_limit).count();
        batches.extend(items.split_off(..item_count.max(1)));
    }
    batches
}

pub(crate) fn describe_damage(location: Location, cause: impl std::fmt::Display) -> EngineError {
    EngineError::from_damaged_object(
        &keys::format_pack_key(location.pack),
        format!("offset {}: {cause}", location.offset),
    )
}

/// Returns the entries at `locations` as they are stored, unverified, in the same order.
pub(crate) async fn read_entries(
    context: &Context,
    requester: Requester,
    locations: &[Location],
) -> Result<Vec<Bytes>> {
    let read_range = async |range: Vec<(Location, usize)>| {
        let (key, start) = (keys::format_pack_key(range[0].0.pack), range[0].0.offset);
        let bytes = u64::from(start)..range[range.len() - 1].0.get_end();
        let range_size = bytes.end - bytes.start;
        let _reservation = context.memory.reserve(MemoryPool::Scans, range_size).await;
        // A slice would keep the gaps between the entries in memory.
        let has_gaps = range.iter().map(|(location, _)| u64::from(location.length)).sum::<u64>() < range_size;
        let object = context.store.get(requester, &key, Some(bytes.clone())).await;
        let object = object.filter(|object| object.bytes.len() as u64 == bytes.end - bytes.start);
        let bytes = object.ok_or_else(|| EngineError::from_missing_object(&key))?.bytes;
        let slice_entry = |(location, index): (Location, usize)| {
            let offset = (location.offset - start) as usize;
            let entry = bytes.slice(offset..offset + location.length as usize);
            (index, if has_gaps { Bytes::copy_from_slice(&entry) } else { entry })
        };
        Ok::<Vec<_>, EngineError>(range.into_iter().map(slice_entry).collect())
    };
    let ranges = coalesce_ranges(locations.iter().copied().zip(0..).collect());
    let mut entries = vec![Bytes::new(); locations.len()];
    for (index, entry) in try_join_all(ranges.into_iter().map(read_range)).await?.into_iter().flatten() {
        entries[index] = entry;
    }
    Ok(entries)
}

pub(crate) fn decode_entry(location: Location, entry: &[u8]) -> Result<Bytes> {
    decode_pack_entry(location, entry).map_err(|error| describe_damage(location, error))
}

/// Returns the live blocks of `fragment`, each with its index within the chunk.
pub(crate) fn decode_live_blocks(
    fragment: Fragment,
    entry: &[u8],
) -> Result<impl Iterator<Item = (u32, Bytes)> + use<>> {
    let (frame, masks) = (decode_entry(fragment.location, entry)?, fragment.masks);
    if frame.len() != masks.stored.count_ones() as usize * BLOCK_SIZE || masks.live & !masks.stored != 0 {
        return Err(describe_damage(fragment.location, format!("a frame of {} bytes has {masks:?}", frame.len())));
    }
    let block_offsets = (0..BlockMask::BITS).filter(move |block_offset| masks.live >> block_offset & 1 == 1);
    Ok(block_offsets.map(move |block_offset| {
        let start = fragment.get_frame_position(block_offset) * BLOCK_SIZE;
        (block_offset, frame.slice(start..start + BLOCK_SIZE))
    }))
}

/// Returns the pages at `locations` from the store, in the same order.
pub(crate) async fn read_pages<T: DeserializeOwned + Send + 'static>(
    context: &Context,
    requester: Requester,
    locations: &[Location],
) -> Result<Vec<T>> {
    if locations.is_empty() {
        return Ok(Vec::new());
    }
    let (entries, locations) = (read_entries(context, requester, locations).await?, locations.to_vec());
    let decode_page = |(location, entry): (Location, Bytes)| {
        deserialize_value(&decode_entry(location, &entry)?).map_err(|error| describe_damage(location, error))
    };
    context.environment.run_blocking(move || locations.into_iter().zip(entries).map(decode_page).collect()).await
}

/// Like [`read_pages`], but takes the pages that are in the page cache from there.
pub(crate) async fn peek_pages<T: Page>(
    context: &Context,
    requester: Requester,
    locations: &[Location],
) -> Result<Vec<Arc<T>>> {
    let cached: Vec<Option<Arc<T>>> =
        locations.iter().map(|location| context.pages.get_cached_page(*location)).collect();
    let missing: Vec<Location> =
        locations.iter().zip(&cached).filter(|(_, page)| page.is_none()).map(|(location, _)| *location).collect();
    let mut loaded = read_pages::<T>(context, requester, &missing).await?.into_iter().map(Arc::new);
    Ok(cached.into_iter().filter_map(|page| page.or_else(|| loaded.next())).collect())
}
