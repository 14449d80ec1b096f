//! The one envelope around everything stored: version, codec, lengths, payload and checksum.
//!
//! Its layout is the same in every version, so the checksum tells a newer version from a damaged version byte.
//!
//! The checksum also covers a *context* that is not stored: the object's key, or the entry's location in a pack.
//! Intact bytes that are read from the wrong location therefore fail verification too.

use std::borrow::Cow;
use std::cell::RefCell;

use az::StrictAs;
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

use crate::cipher::{CIPHER_OVERHEAD, read_key_id};
use crate::{FINALIZED_VERSION, KeyId, SecretKey, SectionCipher};

const HEADER_SIZE: usize = 10;
const CHECKSUM_SIZE: usize = 8;
const MAX_RAW_SIZE: usize = 1 << 30;
const MIN_COMPRESSED_SIZE: usize = 256;
const ZSTD_LEVEL: i32 = 1;
/// For an input below `SMALL_INPUT_SIZE`, zstd would use a hash table of up to 128 KiB. A thread compresses such inputs
/// between other work, and then spends most of the time in cache misses. A table of 16 KiB costs 0.5% of the ratio.
const SMALL_HASH_LOG: u32 = 12;
const SMALL_INPUT_SIZE: usize = 32 << 10;
/// The payload is the name of a dictionary with its varint length, and a zstd frame that needs that dictionary.
const DICTIONARY_CODEC: u8 = 3;
/// In the codec byte. The data, which follows any dictionary name, is encrypted.
const ENCRYPTION_FLAG: u8 = 0x80;
/// The version of every encrypted section.
const ENCRYPTED_VERSION: u8 = FINALIZED_VERSION;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("truncated: expected {expected} bytes, found {found}")]
    Truncated { expected: usize, found: usize },
    /// The bytes are intact, so they must never be discarded as damage.
    #[error("it has format version {version}, and this release reads up to version {max_version}; upgrade this host")]
    UnsupportedVersion { version: u8, max_version: u8 },
    /// The checksum is correct, so the bytes must never be discarded as damage either.
    #[error("it is encrypted with the key {0}, which its tenant's record in the key store lacks")]
    MissingKey(KeyId),
    #[error("checksum mismatch")]
    ChecksumMismatch,
    #[error("malformed: {0}")]
    Malformed(String),
}

impl FormatError {
    pub(crate) fn from_cause(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

pub(crate) fn check_version(version: u8, max_version: u8) -> Result<(), FormatError> {
    match version {
        0 => Err(FormatError::from_cause("version 0 does not exist")),
        _ if version > max_version => Err(FormatError::UnsupportedVersion { version, max_version }),
        _ => Ok(()),
    }
}

/// A verified section.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Section {
    pub version: u8,
    /// Uncompressed.
    pub payload: Vec<u8>,
    pub encoded_length: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Codec {
    None = 0,
    Lz4 = 1,
    Zstd = 2,
}

fn compute_checksum(context: &[u8], bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(context);
    digest.update(bytes);
    digest.finalize().to_le_bytes()
}

pub(crate) fn compress_zstd_frame(raw: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(compress_bound(raw.len()));
    let compress = |compressor: &mut CCtx| {
        compressor.set_parameter(CParameter::CompressionLevel(ZSTD_LEVEL))?;
        // Zero selects the default of the level.
        compressor.set_parameter(CParameter::HashLog(if raw.len() < SMALL_INPUT_SIZE { SMALL_HASH_LOG } else { 0 }))?;
        compressor.compress2(&mut frame, raw)
    };
    COMPRESSOR
        .with_borrow_mut(compress)
        .expect("the parameters are valid, and frame has the capacity of compress_bound");
    frame
}

fn compress_payload(codec: Codec, raw: &[u8]) -> Option<Vec<u8>> {
    let compressed = match codec {
        _ if raw.len() < MIN_COMPRESSED_SIZE => return None,
        Codec::None => return None,
        Codec::Lz4 => lz4_flex::block::compress(raw),
        Codec::Zstd => compress_zstd_frame(raw),
    };
    (compressed.len() < raw.len()).then_some(compressed)
}

fn decompress_frame(frame: &[u8], dictionary: &[u8], raw_length: usize) -> Result<Vec<u8>, FormatError> {
    let mut raw = Vec::with_capacity(raw_length);
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress_using_dict(&mut raw, frame, dictionary))
        .map_err(|code| FormatError::from_cause(zstd::zstd_safe::get_error_name(code)))?;
    Ok(raw)
}

/// The payload of a section before it has an envelope. It is never stored, so it has no checksum.
#[derive(Clone)]
pub struct CompressedPayload {
    codec: Codec,
    raw_length: u32,
    bytes: Bytes,
}

impl CompressedPayload {
    /// `copy_payload` returns a copy of its argument, which is `raw` itself if `codec` does not shrink that.
    pub fn compress(codec: Codec, raw: &[u8], copy_payload: impl FnOnce(&[u8]) -> Bytes) -> Self {
        let compressed = compress_payload(codec, raw);
        let (codec, payload) = compressed.as_deref().map_or((Codec::None, raw), |payload| (codec, payload));
        Self { codec, raw_length: raw.len().strict_as(), bytes: copy_payload(payload) }
    }

    pub fn get_size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn decompress(&self) -> Cow<'_, [u8]> {
        let raw = match self.codec {
            Codec::None => return Cow::Borrowed(&self.bytes),
            Codec::Lz4 => lz4_flex::block::decompress(&self.bytes, self.raw_length as usize).ok(),
            Codec::Zstd => decompress_frame(&self.bytes, &[], self.raw_length as usize).ok(),
        };
        raw.expect("this process has compressed the payload").into()
    }
}

/// Appends a plaintext section to `output`.
pub(crate) fn append_section(output: &mut Vec<u8>, context: &[u8], version: u8, codec: Codec, raw: &[u8]) {
    Envelope { context, version, cipher: None }.append_section(output, codec, raw);
}

/// How a section is written: compressed, then encrypted, then checksummed, so that verification needs no key.
#[derive(Clone, Copy)]
pub(crate) struct Envelope<'a> {
    pub context: &'a [u8],
    /// An encrypted section has [`ENCRYPTED_VERSION`] instead.
    pub version: u8,
    pub cipher: Option<&'a SectionCipher>,
}

impl Envelope<'_> {
    /// The payload is stored uncompressed if `codec` does not shrink it.
    pub fn append_section(self, output: &mut Vec<u8>, codec: Codec, raw: &[u8]) {
        let compressed = compress_payload(codec, raw);
        let (codec, payload) = compressed.as_deref().map_or((Codec::None, raw), |payload| (codec, payload));
        self.append_parts(output, codec as u8, raw.len(), &[], &[payload]);
    }

    pub fn append_compressed_section(self, output: &mut Vec<u8>, payload: &CompressedPayload) {
        self.append_parts(output, payload.codec as u8, payload.raw_length as usize, &[], &[&payload.bytes]);
    }

    /// Appends a section whose payload is `frames`, which together decompress to `raw_length` bytes.
    pub fn append_zstd_section(self, output: &mut Vec<u8>, raw_length: usize, frames: &[&[u8]]) {
        self.append_parts(output, Codec::Zstd as u8, raw_length, &[], frames);
    }

    /// Appends a section that is compressed against `dictionary`, which a reader finds by `name`. `dictionary` must not
    /// start with zstd's magic number for trained dictionaries.
    pub fn append_section_with_dictionary(self, output: &mut Vec<u8>, name: &[u8], dictionary: &[u8], raw: &[u8]) {
        let (mut prefix, mut frame) = (Vec::new(), Vec::with_capacity(compress_bound(raw.len())));
        COMPRESSOR
            .with_borrow_mut(|compressor| compressor.compress_using_dict(&mut frame, raw, dictionary, ZSTD_LEVEL))
            .expect("frame has the capacity of compress_bound");
        prost::encoding::encode_varint(name.len() as u64, &mut prefix);
        prefix.extend_from_slice(name);
        self.append_parts(output, DICTIONARY_CODEC, raw.len(), &prefix, &[&frame]);
    }

    /// Appends the section at the start of `bytes`, which has `old_context` and `old_key`, without decompressing it.
    pub fn copy_section(
        self,
        output: &mut Vec<u8>,
        old_context: &[u8],
        old_key: Option<&SecretKey>,
        bytes: &[u8],
    ) -> Result<(), FormatError> {
        let covered = verify_section(old_context, bytes)?;
        if self.cipher.is_none() && old_key.is_none() && !is_encrypted(covered) {
            output.extend_from_slice(covered);
            output.extend(compute_checksum(self.context, covered));
            return Ok(());
        }
        assert!(self.cipher.is_some() || old_key.is_none(), "an encrypted section is copied without a cipher");
        check_section_version(covered, self.version)?;
        let (raw_length, data) = (get_raw_length(covered)?, open_data(old_context, covered, old_key)?);
        let prefix = &covered[HEADER_SIZE..find_data(covered)?.1];
        self.append_parts(output, get_codec(covered), raw_length, prefix, &[&data]);
        Ok(())
    }

    /// `prefix` is authenticated, but not encrypted.
    fn append_parts(self, output: &mut Vec<u8>, codec: u8, raw_length: usize, prefix: &[u8], parts: &[&[u8]]) {
        assert!(raw_length <= MAX_RAW_SIZE, "section of {raw_length} bytes exceeds MAX_RAW_SIZE");
        let (start, overhead) = (output.len(), prefix.len() + self.cipher.map_or(0, |_| CIPHER_OVERHEAD));
        let payload_length = overhead + parts.iter().map(|part| part.len()).sum::<usize>();
        output.reserve(HEADER_SIZE + payload_length + CHECKSUM_SIZE);
        output.extend(self.cipher.map_or([self.version, codec], |_| [ENCRYPTED_VERSION, codec | ENCRYPTION_FLAG]));
        output.extend(raw_length.strict_as::<u32>().to_le_bytes());
        output.extend(payload_length.strict_as::<u32>().to_le_bytes());
        output.extend_from_slice(prefix);
        match self.cipher {
            Some(cipher) => cipher.append_encrypted(output, start, self.context, parts),
            None => parts.iter().for_each(|part| output.extend_from_slice(part)),
        }
        output.extend(compute_checksum(self.context, &output[start..]));
    }
}

/// `section` has at least a header.
fn is_encrypted(section: &[u8]) -> bool {
    section[1] & ENCRYPTION_FLAG != 0
}

fn get_codec(section: &[u8]) -> u8 {
    section[1] & !ENCRYPTION_FLAG
}

fn get_raw_length(section: &[u8]) -> Result<usize, FormatError> {
    let length = get_header_length(section, 2);
    if length <= MAX_RAW_SIZE { Ok(length) } else { Err(FormatError::from_cause(format!("raw length {length}"))) }
}

fn get_header_length(section: &[u8], at: usize) -> usize {
    u32::from_le_bytes([section[at], section[at + 1], section[at + 2], section[at + 3]]) as usize
}

/// Returns an upper bound on the payload that [`decode_section`] allocates for `bytes`, without verifying them.
pub(crate) fn get_raw_size(bytes: &[u8]) -> usize {
    bytes.get(..HEADER_SIZE).map_or(0, |header| get_header_length(header, 2).min(MAX_RAW_SIZE))
}

/// Verifies the section at the start of `bytes`, and returns its header and payload.
pub(crate) fn verify_section<'a>(context: &[u8], bytes: &'a [u8]) -> Result<&'a [u8], FormatError> {
    let take = |expected| bytes.get(..expected).ok_or(FormatError::Truncated { expected, found: bytes.len() });
    let header = take(HEADER_SIZE)?;
    let payload_length = get_header_length(header, 6);
    let section = take(HEADER_SIZE + payload_length + CHECKSUM_SIZE)?;
    let (covered, checksum) = section.split_at(HEADER_SIZE + payload_length);
    if checksum != compute_checksum(context, covered) {
        return Err(FormatError::ChecksumMismatch);
    }
    Ok(covered)
}

/// `max_version` is that of plaintext.
fn check_section_version(covered: &[u8], max_version: u8) -> Result<(), FormatError> {
    check_version(covered[0], if is_encrypted(covered) { ENCRYPTED_VERSION } else { max_version })
}

/// Like [`verify_section`], and also checks the version.
pub(crate) fn verify_section_version<'a>(
    context: &[u8],
    max_version: u8,
    bytes: &'a [u8],
) -> Result<&'a [u8], FormatError> {
    let covered = verify_section(context, bytes)?;
    check_section_version(covered, max_version).map(|()| covered)
}

/// Returns the name of the dictionary of `section`, if it has one, and the offset of the data that follows.
fn find_data(section: &[u8]) -> Result<(Option<&[u8]>, usize), FormatError> {
    let truncation = FormatError::Truncated { expected: HEADER_SIZE, found: section.len() };
    let mut payload = section.get(HEADER_SIZE..).ok_or(truncation)?;
    if get_codec(section) != DICTIONARY_CODEC {
        return Ok((None, HEADER_SIZE));
    }
    let length = prost::decode_length_delimiter(&mut payload).map_err(FormatError::from_cause)?;
    let (name, data) = payload
        .split_at_checked(length)
        .ok_or_else(|| FormatError::from_cause(format!("dictionary name of {length} bytes")))?;
    Ok((Some(name), section.len() - data.len()))
}

/// Returns the name of the dictionary that the section at the start of `bytes` needs, without verifying it.
pub(crate) fn get_dictionary_name(bytes: &[u8]) -> Option<&[u8]> {
    find_data(bytes).ok()?.0
}

/// Returns the id of the key that the section at the start of `bytes` needs, without verifying it.
pub fn get_section_key_id(bytes: &[u8]) -> Option<KeyId> {
    let (_, start) = find_data(bytes).ok()?;
    read_key_id(&bytes[start..]).filter(|_| is_encrypted(bytes))
}

/// Returns the compressed data of the verified section `covered`, which must be encrypted exactly if `key` is given.
fn open_data<'a>(context: &[u8], covered: &'a [u8], key: Option<&SecretKey>) -> Result<Cow<'a, [u8]>, FormatError> {
    let (_, start) = find_data(covered)?;
    match (is_encrypted(covered), key) {
        (false, None) => Ok(covered[start..].into()),
        (true, Some(key)) => key.decrypt(context, covered, start).map(Cow::from),
        (false, Some(_)) => Err(FormatError::from_cause("the section is plaintext, expected ciphertext")),
        (true, None) => Err(FormatError::from_cause("the section is encrypted, expected plaintext")),
    }
}

/// Verifies and decompresses the plaintext section at the start of `bytes`.
pub(crate) fn decode_section(context: &[u8], max_version: u8, bytes: &[u8]) -> Result<Section, FormatError> {
    decode_section_with_key(context, max_version, bytes, None)
}

/// Like [`decode_section`]. The section must be encrypted if `key` is given.
pub(crate) fn decode_section_with_key(
    context: &[u8],
    max_version: u8,
    bytes: &[u8],
    key: Option<&SecretKey>,
) -> Result<Section, FormatError> {
    decode_section_with_dictionary(context, max_version, bytes, key, |_| {
        Err(FormatError::from_cause("only records have a dictionary"))
    })
}

/// Like [`decode_section_with_key`]. `load_dictionary` is given the name of the dictionary, if the section has one.
pub(crate) fn decode_section_with_dictionary(
    context: &[u8],
    max_version: u8,
    bytes: &[u8],
    key: Option<&SecretKey>,
    load_dictionary: impl FnOnce(&[u8]) -> Result<Vec<u8>, FormatError>,
) -> Result<Section, FormatError> {
    let covered = verify_section_version(context, max_version, bytes)?;
    let (raw_length, data) = (get_raw_length(covered)?, open_data(context, covered, key)?);
    let raw = match (get_codec(covered), get_dictionary_name(covered)) {
        (0, _) => data.into_owned(),
        (1, _) => lz4_flex::block::decompress(&data, raw_length).map_err(FormatError::from_cause)?,
        (2, _) => decompress_frame(&data, &[], raw_length)?,
        (_, Some(name)) => decompress_frame(&data, &load_dictionary(name)?, raw_length)?,
        (codec, None) => return Err(FormatError::from_cause(format!("unknown codec {codec}"))),
    };
    if raw.len() != raw_length {
        return Err(FormatError::from_cause(format!("payload has {} bytes, expected {raw_length}", raw.len())));
    }
    Ok(Section { version: covered[0], payload: raw, encoded_length: covered.len() + CHECKSUM_SIZE })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_every_flipped_byte_truncation_and_wrong_context() {
        let raw: Vec<u8> = (0..1000).map(|index| (index % 7).strict_as::<u8>()).collect();
        for codec in [Codec::None, Codec::Lz4, Codec::Zstd] {
            let mut encoded = Vec::new();
            append_section(&mut encoded, b"key", 2, codec, &raw);
            assert_eq!(
                decode_section(b"key", 2, &encoded),
                Ok(Section { version: 2, payload: raw.clone(), encoded_length: encoded.len() })
            );
            assert_eq!(decode_section(b"other", 2, &encoded), Err(FormatError::ChecksumMismatch));
            for index in 0..encoded.len() {
                assert!(decode_section(b"key", 2, &encoded[..index]).is_err());
                let mut damaged = encoded.clone();
                damaged[index] ^= 1;
                let error = decode_section(b"key", 2, &damaged).unwrap_err();
                assert!(!matches!(error, FormatError::UnsupportedVersion { .. }), "codec={codec:?} index={index}");
            }
        }
    }
}
