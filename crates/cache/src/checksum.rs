//! Fingerprints of keys, and block checksums that a guest can neither predict nor match: see `journal/cache.md`.

use aegis::aegis128x2::Aegis128X2Mac;
use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64;

use crate::FrameKey;

const KEY_SIZE: usize = 40;

/// Names a frame of data or one part of a page.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct EntryKey(pub [u8; KEY_SIZE]);

impl EntryKey {
    /// `part_number` is 0 for data, and counts from 1 in a page.
    pub fn new(key: &FrameKey, part_number: u32) -> Self {
        let mut bytes = [0; KEY_SIZE];
        bytes[..16].copy_from_slice(&key.disk_id.to_le_bytes());
        bytes[16..24].copy_from_slice(&key.epoch.to_le_bytes());
        bytes[24..32].copy_from_slice(&key.sequence.to_le_bytes());
        bytes[32..36].copy_from_slice(&key.offset.to_le_bytes());
        bytes[36..].copy_from_slice(&part_number.to_le_bytes());
        Self(bytes)
    }

    /// The index holds this instead of the key. A collision is a miss, because checksums cover the whole key.
    pub fn compute_fingerprint(&self) -> u64 {
        xxh3_64(&self.0)
    }
}

/// The key of the checksums that one process computes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Secret {
    pub id: u32,
    bytes: [u8; 16],
}

impl Secret {
    pub fn generate() -> Self {
        Self { id: rand::random(), bytes: rand::random() }
    }
}

pub(crate) type ChecksumFunction = fn(&Secret, &EntryKey, usize, &[u8]) -> u64;

/// Returns the AEGIS-128X2 MAC, truncated to 64 bits, of `block`, which is at `block_index` in the entry `key`.
pub(crate) fn compute_checksum(secret: &Secret, key: &EntryKey, block_index: usize, block: &[u8]) -> u64 {
    // 64 bytes are one input block of the MAC, so that it does not buffer `block`.
    let mut header = [0; 64];
    header[..KEY_SIZE].copy_from_slice(&key.0);
    header[KEY_SIZE..][..8].copy_from_slice(&(block_index as u64).to_le_bytes());
    let mut mac = Aegis128X2Mac::<16>::new(&secret.bytes);
    mac.update(&header);
    mac.update(block);
    bytemuck::pod_read_unaligned(&mac.finalize()[..8])
}

#[test]
fn depends_on_the_secret_the_key_the_index_and_the_data() {
    let key = FrameKey { disk_id: 0, epoch: 0, sequence: 0, offset: 0 };
    let inputs = [
        (0, key, 0, 0, 0),
        (1, key, 0, 0, 0),
        (0, key, 1, 0, 0),
        (0, key, 0, 1, 0),
        (0, key, 0, 0, 1),
        (0, FrameKey { disk_id: 1, ..key }, 0, 0, 0),
        (0, FrameKey { epoch: 1, ..key }, 0, 0, 0),
        (0, FrameKey { sequence: 1, ..key }, 0, 0, 0),
        (0, FrameKey { offset: 1, ..key }, 0, 0, 0),
    ];
    let checksums = inputs.map(|(secret, key, part_number, index, byte)| {
        let secret = Secret { id: 0, bytes: [secret; 16] };
        compute_checksum(&secret, &EntryKey::new(&key, part_number), index, &[byte; 4096])
    });
    assert_eq!(std::collections::BTreeSet::from(checksums).len(), inputs.len());
}
