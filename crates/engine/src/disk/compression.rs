//! Compresses flushed blocks in memory, so that a host can wait several times as long for its checkpoints. See
//! `journal/memory-compression.md`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::StrictAs;
use futures::future::join_all;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, CompressedPayload};
use wakedisk_store::Pool;

use super::{Disk, OpenDisks};
use crate::packs::memory_blocks::MemoryBlocks;
use crate::util::memory::MemoryBudget;

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// Flushed blocks of up to the limit of written data divided by this stay uncompressed. Many of the newest will be overwritten,
/// or are kept by a record window anyway.
const UNCOMPRESSED_DIVISOR: u64 = 16;
/// A round takes at most the limit of written data divided by this. It keeps those blocks in memory, even if a checkpoint ends.
const ROUND_SIZE_DIVISOR: u64 = 16;
/// The most that is taken from one disk in a round, under its lock.
const MAX_DISK_ROUND_BYTES: u64 = 16 << 20;
const CHUNKS_PER_JOB: usize = 16;
/// A frame takes at least its blocks' size divided by this, which bounds the work of checkpoints and of a takeover.
const MAX_COMPRESSION_RATIO: usize = 16;

pub(super) async fn run_compression(memory: &MemoryBudget, open_disks: &OpenDisks) {
    loop {
        let selected = select_disks(memory, open_disks);
        let byte_count: u64 = selected.iter().map(|(byte_count, _)| byte_count).sum();
        join_all(selected.iter().map(|(byte_count, disk)| disk.compress_committed_blocks(*byte_count))).await;
        drop(selected);
        let is_round_full = byte_count >= get_round_size(memory).min(MAX_DISK_ROUND_BYTES);
        tokio::time::sleep(if is_round_full { Duration::from_millis(1) } else { ROUND_INTERVAL }).await;
    }
}

fn get_round_size(memory: &MemoryBudget) -> u64 {
    (memory.get_target_limit() / ROUND_SIZE_DIVISOR).max(1)
}

/// Returns the disks with the most uncompressed flushed blocks, each after the bytes to take from it.
fn select_disks(memory: &MemoryBudget, open_disks: &OpenDisks) -> Vec<(u64, Arc<Disk>)> {
    let excess_bytes = memory.get_bytes_to_compress();
    if excess_bytes == 0 {
        return Vec::new();
    }
    let get_size = |disk: Arc<Disk>| {
        let byte_count = disk.state.lock().layers.get_committed().get_memory_bytes();
        (byte_count, disk)
    };
    let mut disks = Vec::from_iter(open_disks.get_all().into_iter().map(get_size));
    disks.sort_by_key(|(byte_count, _)| Reverse(*byte_count));
    let total_bytes: u64 = disks.iter().map(|(byte_count, _)| byte_count).sum();
    let mut remaining_bytes = total_bytes
        .saturating_sub(memory.get_target_limit() / UNCOMPRESSED_DIVISOR)
        .min(excess_bytes)
        .min(get_round_size(memory));
    let take_disk = |(byte_count, disk): (u64, _)| {
        let (byte_count, is_selected) = (byte_count.min(MAX_DISK_ROUND_BYTES), remaining_bytes > 0);
        remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        is_selected.then_some((byte_count, disk))
    };
    disks.into_iter().map_while(take_disk).collect()
}

impl Disk {
    /// Replaces the first `byte_count` of the uncompressed committed blocks with one frame for each chunk.
    async fn compress_committed_blocks(&self, byte_count: u64) {
        let block_count = byte_count.strict_as::<usize>() / BLOCK_SIZE;
        let blocks = Vec::from_iter(self.state.lock().layers.get_committed().iter_blocks().take(block_count));
        let (mut chunks, mut jobs) = (MemoryBlocks::group_by_chunk(blocks), Vec::new());
        while !chunks.is_empty() {
            let (disk, part) = (self.to_arc(), chunks.split_off(chunks.len().saturating_sub(CHUNKS_PER_JOB)));
            jobs.push(self.services.environment.run_job(Pool::Background, move || disk.compress_chunks(&part)));
        }
        join_all(jobs).await;
    }

    fn compress_chunks(&self, chunks: &[(u32, MemoryBlocks)]) {
        let mut raw = Vec::with_capacity(CHUNK_SIZE.strict_as());
        let compress_chunk = |(_, blocks): &(u32, MemoryBlocks)| {
            blocks.concatenate_blocks(&mut raw);
            self.services.counters.compressed_block_bytes.fetch_add(raw.len() as u64, Relaxed);
            CompressedPayload::compress(self.services.config.pack_codec, &raw, |payload| {
                let mut buffer = Vec::with_capacity(payload.len().max(raw.len() / MAX_COMPRESSION_RATIO));
                buffer.extend_from_slice(payload);
                self.memory.charge_buffer(buffer)
            })
        };
        let payloads = Vec::from_iter(chunks.iter().map(compress_chunk));
        self.state.lock().layers.replace_committed_blocks(chunks.iter().zip(payloads));
    }
}
