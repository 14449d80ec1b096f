//! Copies live frames to new packs.

use std::collections::BTreeSet;

use az::StrictAs;
use bytes::Bytes;
use wakedisk_cache::NewFrame;
use wakedisk_format::{Fragment, Location, Masks, PackBuilder, PackId, PackPosition, RunRef};
use wakedisk_store::Requester;

use super::PackStore;
use super::fetcher::{Frames, get_frame_key};
use super::layer::{ChunkView, Layer};
use super::manifest::Manifest;
use super::page_cache::PageCache;
use super::reader::{decode_live_blocks, describe_entry_error};
use super::writer::PackWriter;
use crate::bucket::StoredHead;
use crate::error::Result;
use crate::tenants::DiskKeys;
use crate::util::batches::split_batches;

/// The memory that tracks one moved fragment until it is published.
pub(crate) const FRAGMENT_OVERHEAD: u64 = 1 << 10;
/// Bounds the decompressed frames in memory, however well they compress.
const FRAMES_PER_INSERT: usize = 64;

/// What one step of compaction writes again.
#[derive(Default)]
pub(crate) struct Rewrite {
    /// In ascending order of chunk, which becomes their order in the new pack.
    pub fragments: Vec<(u32, Fragment)>,
    /// Packs whose live frames have all been moved, by this step or an earlier one.
    pub evacuated_packs: BTreeSet<PackId>,
    /// The history page, with its location.
    pub history: Option<(Location, Vec<u8>)>,
}

/// The stored part of a generation that no flush has ended.
pub(crate) struct UnflushedExtents {
    /// The head, which has every earlier generation.
    pub stored: StoredHead,
    /// A pack of this holder below `limit` that neither `stored` nor these extents name will never be referenced.
    pub limit: PackPosition,
    pub spilled_runs: Vec<RunRef>,
    /// These take precedence over `spilled_runs`.
    pub fragments: Vec<(u32, Fragment)>,
}

#[derive(Clone)]
pub(crate) struct MovedFragment {
    pub chunk: u32,
    pub source: Location,
    pub fragment: Fragment,
}

/// Copies the live blocks of `fragments` to the new pack `pack`, in the same order. Whole frames are copied without
/// decompressing them. With `writer.is_cached`, frames that are in the local cache stay there under their new keys.
pub(crate) async fn move_fragments(
    writer: PackWriter<'_>,
    keys: &DiskKeys,
    pack: PackId,
    fragments: Vec<(u32, Fragment)>,
) -> Result<Vec<MovedFragment>> {
    let PackStore { config, memory, environment, .. } = writer.packs;
    let live_bytes: u64 = fragments.iter().map(|(_, fragment)| fragment.get_live_bytes()).sum();
    let mut builder = PackBuilder::new(pack, config.pack_codec, live_bytes.strict_as::<usize>())
        .with_cipher(keys.create_cipher(&**environment));
    let mut moved = Vec::with_capacity(fragments.len());
    let get_frame_size = |(_, fragment): &(u32, Fragment)| u64::from(fragment.location.length);
    for batch in split_batches(&fragments, config.pack_size, get_frame_size) {
        // The frames of the batch are in memory twice: as they were read, and in `builder`.
        let batch_size: u64 = batch.iter().map(get_frame_size).sum();
        let _reservation =
            memory.charge(builder.get_size() + 2 * batch_size + fragments.len() as u64 * FRAGMENT_OVERHEAD);
        (builder, moved) = copy_fragments(writer, keys.clone(), batch.to_vec(), builder, moved).await?;
    }
    writer.upload_pack(builder).await;
    Ok(moved)
}

/// Appends the live blocks of `fragments` to `builder`, and their new locations to `moved`.
async fn copy_fragments(
    writer: PackWriter<'_>,
    keys: DiskKeys,
    fragments: Vec<(u32, Fragment)>,
    mut builder: PackBuilder,
    mut moved: Vec<MovedFragment>,
) -> Result<(PackBuilder, Vec<MovedFragment>)> {
    let PackWriter { packs, requester: Requester { owner, .. }, is_cached } = writer;
    let locations: Vec<Location> = fragments.iter().map(|(_, fragment)| fragment.location).collect();
    let entries = packs.reader.read_entries(writer.requester, &locations).await?;
    let fetcher = packs.fetcher.clone();
    let copy_frames = move || -> Result<_> {
        let mut frames = Frames::new();
        for ((chunk, old), entry) in fragments.into_iter().zip(entries) {
            let (source, live) = (old.location, old.masks.live);
            let is_cached = is_cached && fetcher.is_cached(source);
            let blocks: Vec<Bytes> = match is_cached || live != old.masks.stored {
                true => decode_live_blocks(&keys, old, &entry)?.map(|(_, data)| data).collect(),
                false => Vec::new(),
            };
            let location = match live == old.masks.stored {
                true => builder
                    .copy_frame(source, &entry, keys.select_frame_key(source, &entry).as_deref())
                    .map_err(|error| describe_entry_error(source, error))?,
                false => builder.append_frame(&blocks.concat()),
            };
            if is_cached {
                frames.push(NewFrame {
                    key: get_frame_key(location),
                    parts: blocks,
                    cipher: keys.get_local_cipher().cloned(),
                });
            }
            moved.push(MovedFragment {
                chunk,
                source,
                fragment: Fragment { location, masks: Masks { stored: live, live } },
            });
            if frames.len() >= FRAMES_PER_INSERT {
                fetcher.spawn_insert(owner, std::mem::take(&mut frames));
            }
        }
        fetcher.spawn_insert(owner, frames);
        Ok((builder, moved))
    };
    packs.environment.run_blocking(copy_frames).await
}

/// Returns a layer that redirects to `moved` those blocks that `manifest` still has at their source.
pub(crate) async fn select_unchanged(
    pages: &PageCache,
    requester: Requester,
    manifest: &Manifest,
    moved: Vec<MovedFragment>,
) -> Result<Layer> {
    let mut views: Vec<ChunkView> =
        moved.iter().map(|moved| ChunkView::new(moved.chunk, moved.fragment.masks.live)).collect();
    manifest.resolve_views(pages, requester, &mut views).await?;
    let mut layer = Layer::default();
    for (MovedFragment { chunk, source, mut fragment }, view) in moved.into_iter().zip(views) {
        if let Some(current) = view.fragments.iter().find(|current| current.location == source) {
            fragment.masks.live = current.masks.live;
            layer.write_fragment(chunk, fragment);
        }
    }
    Ok(layer)
}
