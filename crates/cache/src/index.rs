//! The map from an entry's fingerprint to its address and checksums.
//!
//! It is a chained hash table in two fixed arrays, of 28 bytes for each block of the cache, whatever the entries' sizes.
//! A third has 24 bytes for each encrypted block.
//! The arrays are allocated zeroed, so their pages become resident only when they are used.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use bytemuck::{Pod, Zeroable, cast, zeroed_slice_box};

use crate::cipher::BlockTag;
use crate::encrypted::Encryption;
use crate::layout::scale_hash;
use crate::{MAX_FRAME_BLOCKS, Mutex};

const SHARD_COUNT: usize = 256;
pub(crate) const RECORD_SIZE: usize = size_of::<Record>();
pub(crate) const TAG_SIZE: usize = size_of::<BlockTag>();

/// Describes one block in the storage, in native byte order. Only `checksum` is used after an entry's first block.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Record {
    /// For an encrypted block, its counter.
    pub checksum: u64,
    pub fingerprint: u64,
    pub secret_id: u32,
    /// The length of the entry that starts at this block, or 0.
    pub block_count: u8,
    /// `!block_count`. No read would detect a shortened entry, and it would prevent the insert of the whole one.
    pub inverted_block_count: u8,
    pub is_page: u8,
    /// That of the entry's `LocalCipher`, or 0.
    pub key_tag: u8,
}

/// A [`Record`] in memory. While an entry is linked, its nodes change only under the lock of its shard.
#[derive(Zeroable)]
struct Node {
    checksum: AtomicU64,
    fingerprint: AtomicU64,
    next: Link,
    /// Nonzero exactly while this is the first block of a linked entry.
    block_count: AtomicU8,
    secret_index: AtomicU8,
    key_tag: AtomicU8,
}

/// A [`BlockTag`] in memory.
type TagWords = [AtomicU64; TAG_SIZE / 8];

/// A block's address plus 1, or 0 at the end of a chain.
type Link = AtomicU32;

/// Aligned so that shards share no cache line.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Shard {
    /// The blocks of linked entries. The lock also protects the chains of the shard's buckets.
    pub block_count: Mutex<u64>,
    pub hit_count: AtomicU64,
    pub miss_count: AtomicU64,
}

/// A linked entry, while its shard is locked.
pub(crate) struct Entry<'a> {
    pub address: u32,
    nodes: &'a [Node],
    tags: &'a OnceLock<Box<[TagWords]>>,
}

/// What verifies consecutive blocks of an entry.
pub(crate) enum Verifier {
    /// Each of the first `checksums` is that of a block.
    Plaintext {
        secret_index: u8,
        checksums: [u64; MAX_FRAME_BLOCKS as usize],
    },
    Encrypted(Encryption),
}

impl Entry<'_> {
    pub fn get_block_count(&self) -> u8 {
        self.nodes[0].block_count.load(Relaxed)
    }

    /// Returns `None` unless the entry has all `block_count` blocks from `first_block`.
    pub fn get_verifier(&self, first_block: usize, block_count: usize) -> Option<Verifier> {
        let words = self.nodes.get(first_block..)?.get(..block_count)?.iter().map(|node| node.checksum.load(Relaxed));
        let key_tag = self.nodes[0].key_tag.load(Relaxed);
        if key_tag != 0 {
            let tags = self.tags.get()?[self.address as usize + first_block..].iter();
            let tags = tags.map(|tag| cast(tag.each_ref().map(|word| word.load(Relaxed))));
            return Some(Verifier::Encrypted(Encryption { key_tag, blocks: words.zip(tags).collect() }));
        }
        let mut checksums = [0; MAX_FRAME_BLOCKS as usize];
        checksums.iter_mut().zip(words).for_each(|(checksum, word)| *checksum = word);
        Some(Verifier::Plaintext { secret_index: self.nodes[0].secret_index.load(Relaxed), checksums })
    }
}

pub(crate) struct Index {
    /// By block address.
    nodes: Box<[Node]>,
    /// By block address. The first encrypted entry allocates it.
    tags: OnceLock<Box<[TagWords]>>,
    buckets: Box<[Link]>,
    bucket_count: u32,
    shards: Box<[Shard]>,
}

impl Index {
    pub fn new(block_count: u32) -> Self {
        let bucket_count = block_count.max(1);
        Self {
            nodes: zeroed_slice_box(block_count as usize),
            tags: OnceLock::new(),
            buckets: zeroed_slice_box(bucket_count as usize),
            bucket_count,
            shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect(),
        }
    }

    fn get_bucket_index(&self, fingerprint: u64) -> usize {
        scale_hash(fingerprint, self.bucket_count) as usize
    }

    pub fn get_shard(&self, fingerprint: u64) -> &Shard {
        &self.shards[self.get_bucket_index(fingerprint) % SHARD_COUNT]
    }

    pub fn get_shards(&self) -> &[Shard] {
        &self.shards
    }

    /// Returns the fingerprint of the last entry that started at `address`.
    pub fn get_fingerprint(&self, address: u32) -> u64 {
        self.nodes[address as usize].fingerprint.load(Relaxed)
    }

    /// Returns the entry and the link that points to it. The caller holds the shard's lock.
    fn search_chain(&self, fingerprint: u64) -> Option<(Entry<'_>, &Link)> {
        let mut link = &self.buckets[self.get_bucket_index(fingerprint)];
        loop {
            let address = link.load(Relaxed).checked_sub(1)?;
            let nodes = &self.nodes[address as usize..];
            if nodes[0].fingerprint.load(Relaxed) == fingerprint {
                let nodes = &nodes[..nodes[0].block_count.load(Relaxed).into()];
                return Some((Entry { address, nodes, tags: &self.tags }, link));
            }
            link = &nodes[0].next;
        }
    }

    /// Calls `inspect` while the entry cannot be removed.
    pub fn find_entry<T>(&self, fingerprint: u64, inspect: impl FnOnce(Entry<'_>) -> Option<T>) -> Option<T> {
        let _guard = self.get_shard(fingerprint).block_count.lock();
        inspect(self.search_chain(fingerprint)?.0)
    }

    /// Precedes the insertion of encrypted entries, for which the caller has reserved the blocks from `address`.
    pub fn store_tags(&self, address: u32, tags: &[BlockTag]) {
        let words =
            self.tags.get_or_init(|| zeroed_slice_box(self.nodes.len()))[address as usize..].as_flattened().iter();
        words.zip(bytemuck::cast_slice(tags)).for_each(|(word, value)| word.store(*value, Relaxed));
    }

    /// Links the entry that starts at `records[0]`, unless its fingerprint is present or its length is invalid.
    /// The caller has reserved the blocks from `address`. Returns the entry's block count, or 0.
    pub fn insert_entry(&self, address: u32, records: &[Record], secret_index: u8) -> u8 {
        let Record { fingerprint, block_count, inverted_block_count, .. } = records[0];
        if !(1..=MAX_FRAME_BLOCKS).contains(&block_count)
            || inverted_block_count != !block_count
            || records.len() < block_count.into()
        {
            return 0;
        }
        let nodes = &self.nodes[address as usize..][..block_count.into()];
        nodes.iter().zip(records).for_each(|(node, record)| node.checksum.store(record.checksum, Relaxed));
        nodes[0].fingerprint.store(fingerprint, Relaxed);
        nodes[0].secret_index.store(secret_index, Relaxed);
        nodes[0].key_tag.store(records[0].key_tag, Relaxed);

        let mut shard_blocks = self.get_shard(fingerprint).block_count.lock();
        if self.search_chain(fingerprint).is_some() {
            return 0;
        }
        let bucket = &self.buckets[self.get_bucket_index(fingerprint)];
        nodes[0].block_count.store(block_count, Relaxed);
        nodes[0].next.store(bucket.load(Relaxed), Relaxed);
        bucket.store(address + 1, Relaxed);
        *shard_blocks += u64::from(block_count);
        block_count
    }

    /// Unlinks the entry that starts at `address` if `predicate` holds under its lock, and returns whether it did.
    pub fn remove_entry_if(&self, address: u32, predicate: impl FnOnce() -> bool) -> bool {
        let node = &self.nodes[address as usize];
        if node.block_count.load(Acquire) == 0 {
            return false;
        }
        let fingerprint = node.fingerprint.load(Relaxed);
        let mut shard_blocks = self.get_shard(fingerprint).block_count.lock();
        let found = self.search_chain(fingerprint).filter(|(entry, _)| entry.address == address && predicate());
        let Some((entry, link)) = found else { return false };
        link.store(node.next.load(Relaxed), Relaxed);
        *shard_blocks -= entry.nodes.len() as u64;
        // Last, because an eviction that sees 0 reuses the node without taking this lock.
        node.block_count.store(0, Release);
        true
    }
}
