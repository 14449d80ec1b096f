//! Encrypted entries. Their checksums depend only on the tenant's key, so they are valid in any process that has it.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::smallvec;

use crate::checksum::EntryKey;
use crate::cipher::CONTEXT_SIZE;
use crate::{BLOCK_SIZE, LocalCipher, NewEntry};

/// What decrypts the blocks of one entry.
#[derive(Clone)]
pub(crate) struct Encryption {
    pub key_tag: u8,
    pub checksums: Vec<u64>,
}

fn encode_context(key: &EntryKey, block_index: usize) -> [u8; CONTEXT_SIZE] {
    let mut context = [0; CONTEXT_SIZE];
    let (key_bytes, index_bytes) = context.split_at_mut(key.0.len());
    key_bytes.copy_from_slice(&key.0);
    index_bytes.copy_from_slice(&(block_index as u64).to_le_bytes());
    context
}

impl NewEntry {
    pub fn encrypt_blocks(&mut self, cipher: &LocalCipher) {
        let mut data = self.parts.concat();
        let blocks = data.chunks_exact_mut(BLOCK_SIZE).enumerate();
        let checksums = blocks.map(|(index, block)| cipher.encrypt(&encode_context(&self.key, index), block)).collect();
        self.encryption = Some(Encryption { key_tag: cipher.key_tag, checksums });
        self.parts = smallvec![Bytes::from(data)];
    }
}

/// Decrypts `buffer`, which has the blocks of the entry `key` from `first_block`. `checksums` start at the same block.
/// Returns false unless one of `ciphers` authenticates them.
pub(crate) fn decrypt_blocks(
    ciphers: &[Arc<LocalCipher>],
    (key_tag, checksums): (u8, &[u64]),
    (key, first_block): (&EntryKey, usize),
    buffer: &mut [u8],
) -> bool {
    ciphers.iter().filter(|cipher| cipher.key_tag == key_tag).any(|cipher| {
        let mut blocks = buffer.chunks_exact_mut(BLOCK_SIZE).zip(checksums).zip(first_block..);
        blocks.all(|((block, checksum), index)| cipher.decrypt(&encode_context(key, index), *checksum, block))
    })
}
