//! Passes the cache on to the next process.
//!
//! Every insert writes its index records, so saving writes only a header, and restoring can run beside reads.
//!
//! Neither records nor data are trusted: a block is a hit only if its checksum, which covers its key, verifies under a
//! known secret. Each process has its own secret. A header holds the secrets of processes that ended no later than its
//! [`StoreVersion`], so even a stale header never validates a block that was cached after that version. The exception is
//! the header that a process saves while it runs, in case it crashes: the engine accepts that only where keys are unique.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, cast_slice_mut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::checksum::Secret;
use crate::cipher::BlockTag;
use crate::index::Record;
use crate::{Area, Cache, Position};

/// An entry survives this many restarts.
const MAX_SECRET_COUNT: usize = 63;
/// 256 MiB of data, which have 1.5 MiB of records.
const RESTORE_BATCH_SEGMENTS: usize = 1024;
const HEADER_POSITION: Position = Position { area: Area::Header, segment_index: 0, offset: 0 };
/// Increment this when the files' layout, or the content that a key names, changes.
pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const HEADER_SIZE: usize = size_of::<Header>();

/// Identifies a process's last write to the store: the final descriptor of its log. In a store that has this write,
/// every key that the process cached still names the same content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreVersion {
    pub log_id: u128,
    pub nonce: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Header {
    /// Covers the other fields and the store's name.
    checksum: u64,
    format_version: u32,
    log_id: u128,
    nonce: u64,
    segment_blocks: u32,
    segment_count: u32,
    secret_count: u8,
    secrets: [Secret; MAX_SECRET_COUNT],
}

impl Header {
    fn compute_checksum(self, store_name: &str) -> u64 {
        xxh3_64_with_seed(bytes_of(&Self { checksum: 0, ..self }), xxh3_64(store_name.as_bytes()))
    }
}

/// Saved segments. Inserts cannot use their space until they are restored. Dropping this frees the remaining ones.
pub struct SavedCache {
    pub store_version: StoreVersion,
    cache: Arc<Cache>,
    secrets: Vec<Secret>,
    segment_indexes: Range<u32>,
}

impl Cache {
    /// Lets the next cache in this storage restore the entries. May block, for one small write.
    pub fn save(&self, version @ StoreVersion { log_id, nonce }: StoreVersion) {
        let (segment_blocks, segment_count) =
            (self.tables.layout.segment_blocks, self.allocator.lock().get_used_count());
        let mut header =
            Header { format_version: FORMAT_VERSION, log_id, nonce, segment_blocks, segment_count, ..Header::zeroed() };
        for secret in [&self.secret].into_iter().chain(self.get_restored_secrets()).take(MAX_SECRET_COUNT) {
            header.secrets[usize::from(header.secret_count)] = *secret;
            header.secret_count += 1;
        }
        header.checksum = header.compute_checksum(&self.store_name);
        match self.storage.write(HEADER_POSITION, &mut [IoSlice::new(bytes_of(&header))]) {
            // A storage that was released was saved then.
            Err(error) if error.kind() == std::io::ErrorKind::ResourceBusy => return,
            Err(error) => {
                self.write_error_count.fetch_add(1, Relaxed);
                tracing::warn!(%error, "cannot save the cache");
            }
            Ok(()) => {}
        }
        *self.saved_version.lock() = Some(version);
    }

    /// Returns the version in the header, if this cache has saved one.
    pub fn get_saved_version(&self) -> Option<StoreVersion> {
        *self.saved_version.lock()
    }

    /// Returns what an earlier cache saved, if its header is intact. Call it once, before any insert. May block.
    pub fn find_saved(self: &Arc<Self>) -> Option<SavedCache> {
        let (mut header, layout) = (Header::zeroed(), self.tables.layout);
        self.storage.read(HEADER_POSITION, bytes_of_mut(&mut header)).ok()?;
        let is_valid = header.checksum == header.compute_checksum(&self.store_name)
            && header.format_version == FORMAT_VERSION
            && header.segment_blocks == layout.segment_blocks;
        is_valid.then(|| SavedCache {
            store_version: StoreVersion { log_id: header.log_id, nonce: header.nonce },
            cache: self.clone(),
            secrets: header.secrets.into_iter().take(header.secret_count.into()).collect(),
            segment_indexes: self.allocator.lock().pin_saved_segments(layout.segment_count.min(header.segment_count)),
        })
    }
}

impl SavedCache {
    /// Whether a process that is still running has saved the cache, and vouches for it.
    pub fn is_inherited(&self) -> bool {
        self.cache.storage.get_inherited_version() == Some(self.store_version)
    }

    /// Restores the next segments, and returns whether any remain. May block. The caller has verified that
    /// its store has `store_version`.
    pub fn restore_batch(&mut self) -> bool {
        let cache = &self.cache;
        let secrets = cache.restored_secrets.get_or_init(|| self.secrets.clone());
        let find_secret_index =
            |id| secrets.iter().zip(1..).find(|(secret, _)| secret.id == id).map(|(_, index)| index);
        let layout = cache.tables.layout;
        let mut records = vec![Record::zeroed(); layout.segment_blocks as usize];
        for segment_index in self.segment_indexes.by_ref().take(RESTORE_BATCH_SEGMENTS) {
            let address = layout.get_addresses(segment_index).start;
            records.fill(Record::zeroed());
            // The records of a partly filled segment can end early. Those that were read are usable.
            let _ = cache.storage.read(layout.locate_record(address), cast_slice_mut(&mut records));
            if records.iter().any(|record| record.key_tag != 0) {
                let mut tags = vec![BlockTag::zeroed(); records.len()];
                let _ = cache.storage.read(layout.locate_tag(address), cast_slice_mut(&mut tags));
                cache.tables.index.store_tags(address, &tags);
            }
            let kind = cache.link_records(address, &records, find_secret_index);
            cache.allocator.lock().adopt_segment(&cache.tables, segment_index, kind);
        }
        !self.segment_indexes.is_empty()
    }
}

impl Drop for SavedCache {
    fn drop(&mut self) {
        let mut allocator = self.cache.allocator.lock();
        self.segment_indexes.clone().rev().for_each(|index| allocator.adopt_segment(&self.cache.tables, index, None));
    }
}
