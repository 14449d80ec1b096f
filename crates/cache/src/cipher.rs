//! The encryption of a tenant's data in local files. See `journal/encryption.md`.

use aegis::aegis128x2::Aegis128X2Mac;
use aegis::aegis256x2::Aegis256X2;
use xxhash_rust::xxh3::xxh3_128;
use zeroize::Zeroizing;

pub const CONTEXT_SIZE: usize = 48;

/// Encrypts in place, with a synthetic IV: the nonce includes a MAC of the plaintext, which is also its checksum. Equal
/// plaintext under an equal context therefore gives equal ciphertext, and a repeated context reveals nothing else.
pub struct LocalCipher {
    mac_key: Zeroizing<[u8; 16]>,
    stream_key: Zeroizing<[u8; 32]>,
    /// Selects the cipher of a cache entry. It is not unique, and 0 means plaintext.
    pub(crate) key_tag: u8,
}

impl LocalCipher {
    /// The two secrets are independent. `id` is public.
    pub fn new(id: u64, mac_secret: &[u8; 32], stream_secret: &[u8; 32]) -> Self {
        let mac_key = *mac_secret.first_chunk().expect("the secret is longer than the key");
        Self { mac_key: mac_key.into(), stream_key: (*stream_secret).into(), key_tag: id.to_le_bytes()[0].max(1) }
    }

    fn compute_checksum(&self, context: &[u8; CONTEXT_SIZE], plaintext: &[u8]) -> u64 {
        // 64 bytes are one input block of the MAC, so that it does not buffer `plaintext`.
        let mut header = [0; 64];
        header[..CONTEXT_SIZE].copy_from_slice(context);
        let mut mac = Aegis128X2Mac::<16>::new(&self.mac_key);
        mac.update(&header);
        mac.update(plaintext);
        bytemuck::pod_read_unaligned(&mac.finalize()[..8])
    }

    fn apply_keystream(&self, context: &[u8; CONTEXT_SIZE], checksum: u64, data: &mut [u8]) {
        let mut nonce = [0; 32];
        nonce[..16].copy_from_slice(&xxh3_128(context).to_le_bytes());
        nonce[16..24].copy_from_slice(&checksum.to_le_bytes());
        Aegis256X2::<16>::new(&self.stream_key, &nonce).stream_xor_in_place(data);
    }

    /// Encrypts `data`, and returns its checksum.
    pub fn encrypt(&self, context: &[u8; CONTEXT_SIZE], data: &mut [u8]) -> u64 {
        let checksum = self.compute_checksum(context, data);
        self.apply_keystream(context, checksum, data);
        checksum
    }

    /// Decrypts `data`. Returns false, and leaves it unchanged, unless [`Self::encrypt`] returned `checksum` for it.
    pub fn decrypt(&self, context: &[u8; CONTEXT_SIZE], checksum: u64, data: &mut [u8]) -> bool {
        self.apply_keystream(context, checksum, data);
        let is_authentic = self.compute_checksum(context, data) == checksum;
        if !is_authentic {
            self.apply_keystream(context, checksum, data);
        }
        is_authentic
    }
}
