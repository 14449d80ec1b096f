//! Keeps new entries in memory while the next process has the storage, and passes them on with their owner.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::allocator::EntryKind;
use crate::checksum::EntryKey;
use crate::encrypted::Encryption;
use crate::index::TAG_SIZE;
use crate::persistence::FORMAT_VERSION;
use crate::{BLOCK_SIZE, Cache, LocalCipher, NewEntry};

/// The limit for one owner's data, and for its pages. Its guest is paused while they are passed on.
const MAX_OWNER_BYTES: usize = 2 << 20;
const MAX_TOTAL_BYTES: usize = 128 << 20;
/// The bytes of an encoded entry's length. Its key tag follows.
const LENGTH_SIZE: usize = 7;

#[derive(Default)]
pub(crate) struct Retention {
    is_enabled: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: FxHashMap<EntryKey, (Bytes, Option<Encryption>)>,
    /// The keys of each owner and kind, and the size of their entries.
    groups: FxHashMap<(u128, EntryKind), (Vec<EntryKey>, usize)>,
    total_bytes: usize,
}

impl Retention {
    /// Returns false if `entries` belong in the storage. Drops those beyond the limits.
    pub fn try_insert(&self, owner: u128, kind: EntryKind, new_entries: &[NewEntry]) -> bool {
        if !self.is_enabled.load(Relaxed) {
            return false;
        }
        let State { entries, groups, total_bytes } = &mut *self.state.lock();
        let (keys, group_bytes) = groups.entry((owner, kind)).or_default();
        for NewEntry { key, parts, block_count, encryption, .. } in new_entries {
            let size = usize::from(*block_count) * BLOCK_SIZE;
            if *group_bytes + size <= MAX_OWNER_BYTES
                && *total_bytes + size <= MAX_TOTAL_BYTES
                && !entries.contains_key(key)
            {
                entries.insert(*key, (parts.concat().into(), encryption.clone()));
                keys.push(*key);
                (*group_bytes, *total_bytes) = (*group_bytes + size, *total_bytes + size);
            }
        }
        true
    }

    pub fn try_read(
        &self,
        ciphers: &[Arc<LocalCipher>],
        key: &EntryKey,
        first_block: usize,
        buffer: &mut [u8],
    ) -> bool {
        let entry = self.is_enabled.load(Relaxed).then(|| self.state.lock().entries.get(key).cloned()).flatten();
        let Some((data, encryption)) = entry else { return false };
        let Some(blocks) = data.get(first_block * BLOCK_SIZE..).and_then(|data| data.get(..buffer.len())) else {
            return false;
        };
        buffer.copy_from_slice(blocks);
        encryption.is_none_or(|Encryption { key_tag, blocks }| {
            let encryption = Encryption { key_tag, blocks: blocks[first_block..][..buffer.len() / BLOCK_SIZE].into() };
            buffer.len().is_multiple_of(BLOCK_SIZE) && encryption.decrypt_blocks(ciphers, key, first_block, buffer)
        })
    }
}

impl Cache {
    /// While `is_enabled`, new entries stay in memory. Any change discards those that are there.
    pub fn set_retention(&self, is_enabled: bool) {
        self.retention.is_enabled.store(is_enabled, Relaxed);
        *self.retention.state.lock() = State::default();
    }

    /// Removes the entries of `owner` from memory, and encodes them for [`Self::insert_retained`].
    pub fn take_retained(&self, owner: u128) -> Vec<u8> {
        let (mut encoded, state) = (FORMAT_VERSION.to_le_bytes().to_vec(), &mut *self.retention.state.lock());
        for kind in [EntryKind::Page, EntryKind::Data] {
            let (keys, group_bytes) = state.groups.remove(&(owner, kind)).unwrap_or_default();
            state.total_bytes -= group_bytes;
            encoded.put_u64_le(keys.len() as u64);
            for key in keys {
                let (entry, encryption) = state.entries.remove(&key).expect("each key is in one group");
                encoded.put_slice(&key.0);
                encoded.put_uint_le(entry.len() as u64, LENGTH_SIZE);
                encoded.put_u8(encryption.as_ref().map_or(0, |encryption| encryption.key_tag));
                encoded.put_slice(&entry);
                for (counter, tag) in encryption.into_iter().flat_map(|encryption| encryption.blocks) {
                    encoded.put_u64_le(counter);
                    encoded.put_slice(bytemuck::bytes_of(&tag));
                }
            }
        }
        encoded
    }

    /// Ignores entries of another format. May block.
    pub fn insert_retained(&self, owner: u128, mut encoded: Bytes) {
        let mut insert_groups = || {
            encoded.try_get_u32_le().ok().filter(|&version| version == FORMAT_VERSION)?;
            for kind in [EntryKind::Page, EntryKind::Data] {
                let mut entries = Vec::new();
                for _ in 0..encoded.try_get_u64_le().ok()? {
                    let key = EntryKey(*encoded.first_chunk()?);
                    encoded.advance(key.0.len());
                    let (length, key_tag) = (encoded.try_get_uint_le(LENGTH_SIZE).ok()?, encoded.try_get_u8().ok()?);
                    let length = usize::try_from(length).ok().filter(|&length| length <= encoded.len())?;
                    let (entry, mut encryption) = (self.prepare_entry(key, &[encoded.split_to(length)]), None);
                    if key_tag != 0 {
                        let blocks = (0..length / BLOCK_SIZE).map(|_| {
                            let (counter, mut tag) = (encoded.try_get_u64_le().ok()?, [0; TAG_SIZE]);
                            encoded.try_copy_to_slice(&mut tag).ok().map(|()| (counter, bytemuck::cast(tag)))
                        });
                        encryption = Some(Encryption { key_tag, blocks: blocks.collect::<Option<_>>()? });
                    }
                    entries.extend(entry.map(|entry| NewEntry { encryption, ..entry }));
                }
                self.insert_entries(owner, kind, false, &entries);
            }
            Some(())
        };
        insert_groups();
    }
}
