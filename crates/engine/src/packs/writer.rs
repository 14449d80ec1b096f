//! Compresses blocks into packs and uploads them.

use az::StrictAs;
use bytes::Bytes;
use futures::{StreamExt, stream};
use wakedisk_cache::NewFrame;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, Fragment, Masks, PackBuilder, PackId, SectionCipher, keys};
use wakedisk_store::{Class, Pool, Requester};

use super::PackStore;
use super::fetcher::{Frames, describe_encoded_frame, get_frame_key, get_padded_length};
use super::layer::Layer;
use super::memory_blocks::MemoryBlocks;
use crate::tenants::DiskKeys;

pub(crate) const MAX_CONCURRENT_PACKS: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct PackWriter<'a> {
    pub packs: &'a PackStore,
    pub requester: Requester,
    /// Whether the frames also go to the local cache.
    pub is_cached: bool,
}

impl PackWriter<'_> {
    /// Runs CPU-bound work on the threads for the class of the requester.
    pub async fn run_job<T: Send + 'static>(self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let pool = if self.requester.class == Class::Recovery { Pool::Recovery } else { Pool::Compute };
        self.packs.environment.run_job(pool, job).await
    }

    /// Encodes `chunks`, which are in ascending order, as one frame each.
    pub async fn encode_blocks(
        self,
        keys: &DiskKeys,
        id: PackId,
        chunks: Vec<(u32, MemoryBlocks)>,
    ) -> (PackBuilder, Vec<(u32, Fragment)>) {
        self.encode_with_cipher(keys, keys.create_cipher(&*self.packs.environment), id, chunks).await
    }

    /// Like [`Self::encode_blocks`]. `cipher` comes from `keys`, and equal arguments give equal bytes.
    pub async fn encode_with_cipher(
        self,
        keys: &DiskKeys,
        cipher: Option<SectionCipher>,
        id: PackId,
        chunks: Vec<(u32, MemoryBlocks)>,
    ) -> (PackBuilder, Vec<(u32, Fragment)>) {
        let (codec, is_cached) = (self.packs.config.pack_codec, self.is_cached);
        let local_cipher = keys.get_local_cipher().cloned();
        // Most of a checkpoint is journals, which guests rarely read. See `journal/cache-writeback.md`.
        let is_cached_encoded = is_cached && self.requester.class == Class::Checkpoint;
        let encode = move || {
            let block_count = chunks.iter().map(|(_, blocks)| blocks.get_block_bytes()).sum::<usize>() / BLOCK_SIZE;
            let mut builder = PackBuilder::new(id, codec, block_count * (BLOCK_SIZE + 64)).with_cipher(cipher);
            let (mut fragments, mut frames) = (Vec::new(), Frames::new());
            let mut raw = Vec::with_capacity(CHUNK_SIZE.strict_as::<usize>());
            for (chunk, blocks) in &chunks {
                let (stored, payload) = (blocks.get_mask(), blocks.get_whole_payload());
                let location = if let Some(payload) = payload {
                    builder.append_compressed_frame(payload)
                } else {
                    blocks.concatenate_blocks(&mut raw);
                    builder.append_frame(&raw)
                };
                let fragment = Fragment { location, masks: Masks { stored, live: stored } };
                fragments.push((*chunk, fragment));
                if is_cached_encoded && get_padded_length(fragment.location) < blocks.get_block_bytes() {
                    frames.push(describe_encoded_frame(fragment.location, builder.get_entry(fragment.location)));
                } else if is_cached {
                    if payload.is_some() {
                        blocks.concatenate_blocks(&mut raw);
                    }
                    // A copy, so that a hung cache write cannot retain memory that guest writes wait for.
                    let (key, parts) = (get_frame_key(fragment.location), vec![Bytes::copy_from_slice(&raw)]);
                    frames.push(NewFrame { key, parts, cipher: local_cipher.clone() });
                }
            }
            (builder, fragments, frames)
        };
        let (builder, fragments, frames) = self.run_job(encode).await;
        self.packs.fetcher.spawn_insert(self.requester.owner, frames);
        (builder, fragments)
    }

    pub async fn upload_pack(self, builder: PackBuilder) {
        self.upload_bytes(builder.id(), builder.into_bytes()).await;
    }

    pub async fn upload_bytes(self, id: PackId, bytes: Bytes) {
        let size = bytes.len() as u64;
        if size == 0 {
            return;
        }
        let key = keys::format_pack_key(id);
        let copy_count = self.packs.reader.hedges.choose_write_copy_count(self.requester.class, &key, size);
        // An upload that a sleep cancels may still land, and a listing may replace the inventory during one.
        self.packs.inventories.record_upload(id, size);
        let upload = self.packs.store.put_immutable_hedged(self.requester, &key, bytes, copy_count);
        self.packs.pending_uploads.track_upload(id.disk_id, upload).await;
        self.packs.inventories.record_upload(id, size);
    }

    /// Uploads `blocks`, which are in ascending order, as one pack, and returns their fragments.
    pub async fn upload_blocks(self, keys: &DiskKeys, id: PackId, blocks: Vec<(u64, Bytes)>) -> Vec<(u32, Fragment)> {
        self.upload_chunks(keys, id, MemoryBlocks::group_by_chunk(blocks)).await
    }

    async fn upload_chunks(
        self,
        keys: &DiskKeys,
        id: PackId,
        chunks: Vec<(u32, MemoryBlocks)>,
    ) -> Vec<(u32, Fragment)> {
        let (builder, fragments) = self.encode_blocks(keys, id, chunks).await;
        self.upload_pack(builder).await;
        fragments
    }

    /// Returns the layer's blocks in ascending order, divided at the first chunk boundary after each `pack_size` bytes.
    pub fn split_into_packs(self, layer: &Layer) -> Vec<Vec<(u32, MemoryBlocks)>> {
        let blocks_per_pack = (self.packs.config.pack_size.strict_as::<usize>() / BLOCK_SIZE).max(1);
        let (mut groups, mut block_count): (Vec<Vec<_>>, _) = (Vec::new(), 0);
        for chunk in layer.list_memory_chunks() {
            let chunk_block_count = chunk.1.get_block_bytes() / BLOCK_SIZE;
            match groups.last_mut() {
                Some(group) if block_count < blocks_per_pack => group.push(chunk),
                _ => {
                    groups.push(vec![chunk]);
                    block_count = 0;
                }
            }
            block_count += chunk_block_count;
        }
        groups
    }

    /// Moves the layer's blocks from memory to packs. The last pack is returned unfinished, so that metadata can
    /// share its PUT: the returned layer must not be published before that pack is uploaded.
    pub async fn store_layer(
        self,
        keys: &DiskKeys,
        layer: &Layer,
        allocate_pack: impl Fn() -> PackId,
    ) -> (Layer, PackBuilder) {
        let mut groups = self.split_into_packs(layer);
        let last_group = groups.pop().unwrap_or_default();
        let uploads: Vec<_> =
            groups.into_iter().map(|group| self.upload_chunks(keys, allocate_pack(), group)).collect();
        let (fragments, (builder, last_fragments)) = futures::join!(
            stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_PACKS).concat(),
            self.encode_blocks(keys, allocate_pack(), last_group)
        );
        (layer.with_stored_blocks(fragments.into_iter().chain(last_fragments)), builder)
    }
}
