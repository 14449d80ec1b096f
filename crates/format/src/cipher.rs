//! The encryption of sections: AES-256-GCM under a subkey for each salt and context. See `journal/encryption.md`.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::FormatError;

pub const KEY_SIZE: usize = 32;
const KEY_ID_SIZE: usize = 8;
const SALT_SIZE: usize = 16;
const TAG_SIZE: usize = 16;
/// The bytes that encryption adds to a section.
pub(crate) const CIPHER_OVERHEAD: usize = KEY_ID_SIZE + SALT_SIZE + TAG_SIZE;

/// The first byte of each HMAC input, so that no subkey equals a derived secret.
const SUBKEY_DOMAIN: u8 = 0;
const LABEL_DOMAIN: u8 = 1;

pub type KeyBytes = Zeroizing<[u8; KEY_SIZE]>;

/// A public fingerprint of a key. It tells a missing key from changed ciphertext.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for KeyId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string().eq_ignore_ascii_case(text));
        id.ok_or_else(|| format!("invalid id {text:?}: expected 16 hexadecimal digits"))
    }
}

/// A data key or a master key. It is erased when dropped, and `Debug` shows only its id.
pub struct SecretKey {
    id: KeyId,
    bytes: KeyBytes,
    hmac_key: hmac::Key,
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey({})", self.id)
    }
}

impl SecretKey {
    pub fn new(bytes: &[u8; KEY_SIZE]) -> Arc<Self> {
        let mut key = Self { id: KeyId(0), bytes: (*bytes).into(), hmac_key: hmac::Key::new(hmac::HMAC_SHA256, bytes) };
        key.id = KeyId(u64::from_be_bytes(*key.derive_secret("key id").first_chunk().expect("KEY_SIZE exceeds 8")));
        Arc::new(key)
    }

    pub fn id(&self) -> KeyId {
        self.id
    }

    /// Returns a secret that is independent of this key's subkeys, and of the result for any other `label`.
    pub fn derive_secret(&self, label: &str) -> KeyBytes {
        self.compute_hmac(&[&[LABEL_DOMAIN], label.as_bytes()])
    }

    /// Returns the unprotected concatenation of `keys`.
    pub fn export_keys(keys: &[Arc<Self>]) -> Zeroizing<Vec<u8>> {
        Vec::from_iter(keys.iter().map(|key| &key.bytes[..])).concat().into()
    }

    /// The inverse of [`Self::export_keys`].
    pub fn import_keys(bytes: &[u8]) -> Result<Vec<Arc<Self>>, FormatError> {
        match bytes.as_chunks() {
            (keys @ [_, ..], []) => Ok(keys.iter().map(Self::new).collect()),
            _ => Err(FormatError::from_cause(format!("{} bytes are not keys of {KEY_SIZE} bytes", bytes.len()))),
        }
    }

    fn compute_hmac(&self, parts: &[&[u8]]) -> KeyBytes {
        let mut context = hmac::Context::with_key(&self.hmac_key);
        parts.iter().for_each(|part| context.update(part));
        KeyBytes::new(context.sign().as_ref().try_into().expect("HMAC-SHA256 has KEY_SIZE bytes"))
    }

    /// A subkey encrypts one message, so its nonce is constant.
    fn derive_subkey(&self, salt: &[u8], context: &[u8]) -> (LessSafeKey, Nonce) {
        let subkey = UnboundKey::new(&AES_256_GCM, &*self.compute_hmac(&[&[SUBKEY_DOMAIN], salt, context]));
        (LessSafeKey::new(subkey.expect("AES-256 takes KEY_SIZE bytes")), Nonce::assume_unique_for_key([0; 12]))
    }

    /// Returns the plaintext of `section`, whose key id is at `start` and which ends with its tag.
    pub(crate) fn decrypt(&self, context: &[u8], section: &[u8], start: usize) -> Result<Vec<u8>, FormatError> {
        let key_id = read_key_id(&section[start..]).filter(|_| section.len() >= start + CIPHER_OVERHEAD);
        match key_id.ok_or_else(|| FormatError::from_cause("the encrypted payload is shorter than its tag"))? {
            key_id if key_id != self.id => return Err(FormatError::MissingKey(key_id)),
            _ => {}
        }
        let (associated_data, rest) = section.split_at(start + KEY_ID_SIZE + SALT_SIZE);
        let (ciphertext, tag) = rest.split_at(rest.len() - TAG_SIZE);
        let (subkey, nonce) = self.derive_subkey(&associated_data[start + KEY_ID_SIZE..], context);
        let mut plaintext = vec![0; ciphertext.len()];
        let result = subkey.open_separate_gather(nonce, Aad::from(associated_data), ciphertext, tag, &mut plaintext);
        result.map(|()| plaintext).map_err(|_| FormatError::from_cause("the ciphertext fails authentication"))
    }
}

pub(crate) fn read_key_id(encrypted_payload: &[u8]) -> Option<KeyId> {
    Some(KeyId(u64::from_be_bytes(*encrypted_payload.first_chunk()?)))
}

/// Encrypts one record, or the frames of packs. It must never encrypt two different payloads under one context.
#[derive(Debug, Clone)]
pub struct SectionCipher {
    key: Arc<SecretKey>,
    salt: u128,
}

impl SectionCipher {
    /// `salt` is random.
    pub fn new(key: Arc<SecretKey>, salt: u128) -> Self {
        Self { key, salt }
    }

    /// Appends the key id, the salt, the encrypted `parts` and the tag. `output[start..]` is associated data.
    pub(crate) fn append_encrypted(&self, output: &mut Vec<u8>, start: usize, context: &[u8], parts: &[&[u8]]) {
        let salt = self.salt.to_be_bytes();
        output.extend(self.key.id.0.to_be_bytes());
        output.extend(salt);
        let associated_length = output.len() - start;
        parts.iter().for_each(|part| output.extend_from_slice(part));
        let (associated_data, payload) = output[start..].split_at_mut(associated_length);
        let (subkey, nonce) = self.key.derive_subkey(&salt, context);
        let tag = subkey.seal_in_place_separate_tag(nonce, Aad::from(&*associated_data), payload);
        output.extend_from_slice(tag.expect("a section is within the size limit of AES-GCM").as_ref());
    }
}
