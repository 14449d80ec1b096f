//! The encryption of a tenant's blocks in the cache: AES-256-GCM with a counter as the nonce. See `journal/encryption.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use bytemuck::{Pod, Zeroable};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// Bounds the memory of the keys that are derived from damaged salts.
const MAX_EARLIER_KEY_COUNT: usize = 64;

/// What decrypts one block, besides its counter.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockTag {
    salt: u64,
    tag: [u8; 16],
}

/// Each instance encrypts under the key of its own random salt, and decrypts the blocks of any other with the same secret.
pub struct LocalCipher {
    secret: Prk,
    salt: u64,
    key: LessSafeKey,
    /// It starts at a random value, so that two instances with equal salts still use different nonces.
    next_counter: AtomicU64,
    /// By salt.
    earlier_keys: RwLock<FxHashMap<u64, Arc<LessSafeKey>>>,
    /// Selects the cipher of a cache entry. It is not unique, and 0 means plaintext.
    pub(crate) key_tag: u8,
}

fn derive_key(secret: &Prk, salt: u64) -> LessSafeKey {
    let info = [&salt.to_le_bytes()[..]];
    LessSafeKey::new(UnboundKey::from(secret.expand(&info, &AES_256_GCM).expect("HKDF can output one key")))
}

fn create_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl LocalCipher {
    /// `id` is public, and `secret` is uniformly random.
    pub fn new(id: u64, secret: &[u8; 32]) -> Self {
        let (secret, salt) = (Prk::new_less_safe(HKDF_SHA256, secret), rand::random());
        Self {
            key: derive_key(&secret, salt),
            secret,
            salt,
            next_counter: AtomicU64::new(rand::random()),
            earlier_keys: RwLock::default(),
            key_tag: id.to_le_bytes()[0].max(1),
        }
    }

    fn get_earlier_key(&self, salt: u64) -> Arc<LessSafeKey> {
        if let Some(key) = self.earlier_keys.read().get(&salt) {
            return key.clone();
        }
        let (key, mut keys) = (Arc::new(derive_key(&self.secret, salt)), self.earlier_keys.write());
        if keys.len() >= MAX_EARLIER_KEY_COUNT {
            keys.clear();
        }
        keys.insert(salt, key.clone());
        key
    }

    /// Writes the encrypted `block` to `ciphertext`, which has the same length. Returns its counter and its tag.
    pub(crate) fn encrypt_block(&self, context: &[u8], block: &[u8], ciphertext: &mut [u8]) -> (u64, BlockTag) {
        let (counter, mut tag) = (self.next_counter.fetch_add(1, Relaxed), [0; 16]);
        self.key
            .seal_out_of_place_scatter(create_nonce(counter), Aad::from(context), block, ciphertext, &[], &mut tag)
            .expect("ciphertext and tag have the required lengths");
        (counter, BlockTag { salt: self.salt, tag })
    }

    /// Decrypts `block` in place, and returns whether it is authentic. Otherwise its content is unspecified.
    pub(crate) fn decrypt_block(&self, context: &[u8], counter: u64, tag: &BlockTag, block: &mut [u8]) -> bool {
        let earlier_key = (tag.salt != self.salt).then(|| self.get_earlier_key(tag.salt));
        let key = earlier_key.as_deref().unwrap_or(&self.key);
        key.open_in_place_separate_tag(create_nonce(counter), Aad::from(context), &tag.tag, block).is_ok()
    }
}

#[test]
fn never_repeats_a_ciphertext_and_authenticates_the_context_and_the_counter() {
    let [first, second] = [(); 2].map(|()| LocalCipher::new(1, &[1; 32]));
    let ciphertexts = [&first, &first, &second].map(|cipher| {
        let mut ciphertext = [0; 64];
        let (counter, tag) = cipher.encrypt_block(b"context", &[7; 64], &mut ciphertext);
        assert!(!first.decrypt_block(b"other", counter, &tag, &mut ciphertext.clone()));
        assert!(!first.decrypt_block(b"context", counter ^ 1, &tag, &mut ciphertext.clone()));
        let mut block = ciphertext;
        assert!(first.decrypt_block(b"context", counter, &tag, &mut block) && block == [7; 64]);
        ciphertext
    });
    assert_eq!(std::collections::BTreeSet::from(ciphertexts).len(), ciphertexts.len());
}
