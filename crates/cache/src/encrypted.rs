//! Encrypted entries. They are valid in any process that has the tenant's key.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use crate::checksum::EntryKey;
use crate::cipher::BlockTag;
use crate::{BLOCK_SIZE, LocalCipher, NewEntry};

const CONTEXT_SIZE: usize = size_of::<EntryKey>() + 8;

/// What decrypts consecutive blocks of one entry.
#[derive(Clone)]
pub(crate) struct Encryption {
    pub key_tag: u8,
    /// The counter and the tag of each.
    pub blocks: SmallVec<[(u64, BlockTag); 1]>,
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
        let mut data = vec![0; usize::from(self.block_count) * BLOCK_SIZE];
        let inputs = self.parts.iter().flat_map(|part| part.chunks_exact(BLOCK_SIZE));
        let blocks = inputs.zip(data.chunks_exact_mut(BLOCK_SIZE)).enumerate();
        let blocks = blocks
            .map(|(index, (block, output))| cipher.encrypt_block(&encode_context(&self.key, index), block, output));
        self.encryption = Some(Encryption { key_tag: cipher.key_tag, blocks: blocks.collect() });
        self.parts = smallvec![Bytes::from(data)];
    }
}

impl Encryption {
    /// Decrypts `buffer`, which has the blocks of `self`: those of the entry `key` from `first_block`. Returns false
    /// unless one of `ciphers` authenticates them.
    pub fn decrypt_blocks(
        &self,
        ciphers: &[Arc<LocalCipher>],
        key: &EntryKey,
        first_block: usize,
        buffer: &mut [u8],
    ) -> bool {
        assert_eq!(buffer.len(), self.blocks.len() * BLOCK_SIZE, "buffer needs one tag for each block");
        let mut candidates = ciphers.iter().filter(|cipher| cipher.key_tag == self.key_tag).peekable();
        while let Some(cipher) = candidates.next() {
            // A failed attempt overwrites `buffer`.
            let ciphertext = candidates.peek().map(|_| buffer.to_vec());
            let mut blocks = buffer.chunks_exact_mut(BLOCK_SIZE).zip(&self.blocks).zip(first_block..);
            if blocks.all(|((block, (counter, tag)), index)| {
                cipher.decrypt_block(&encode_context(key, index), *counter, tag, block)
            }) {
                return true;
            } else if let Some(ciphertext) = ciphertext {
                buffer.copy_from_slice(&ciphertext);
            }
        }
        false
    }
}
