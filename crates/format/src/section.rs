//! The one envelope around everything stored: version, codec, lengths, payload and checksum.
//!
//! Its layout is the same in every version, so the checksum tells a newer version from a damaged version byte.
//!
//! The checksum also covers a *context* that is not stored: the object's key, or the entry's location in a pack.
//! Intact bytes that are read from the wrong location therefore fail verification too.

use std::cell::RefCell;

use az::StrictAs;
use crc_fast::{CrcAlgorithm, Digest};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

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

/// Appends a section to `output`. The payload is stored uncompressed if `codec` does not shrink it.
pub(crate) fn append_section(output: &mut Vec<u8>, context: &[u8], version: u8, codec: Codec, raw: &[u8]) {
    let compressed = compress_payload(codec, raw);
    let (codec, payload) = compressed.as_deref().map_or((Codec::None, raw), |payload| (codec, payload));
    append_envelope(output, context, [version, codec as u8], raw.len(), &[payload]);
}

/// Appends a section whose payload is `frames`, which together decompress to `raw_length` bytes.
pub(crate) fn append_zstd_section(
    output: &mut Vec<u8>,
    context: &[u8],
    version: u8,
    raw_length: usize,
    frames: &[&[u8]],
) {
    append_envelope(output, context, [version, Codec::Zstd as u8], raw_length, frames);
}

/// Appends a section that is compressed against `dictionary`, which a reader finds by `name`. `dictionary` must not
/// start with zstd's magic number for trained dictionaries.
pub(crate) fn append_section_with_dictionary(
    output: &mut Vec<u8>,
    context: &[u8],
    version: u8,
    name: &[u8],
    dictionary: &[u8],
    raw: &[u8],
) {
    let (mut payload, mut frame) = (Vec::new(), Vec::with_capacity(compress_bound(raw.len())));
    COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress_using_dict(&mut frame, raw, dictionary, ZSTD_LEVEL))
        .expect("frame has the capacity of compress_bound");
    prost::encoding::encode_varint(name.len() as u64, &mut payload);
    payload.extend_from_slice(name);
    append_envelope(output, context, [version, DICTIONARY_CODEC], raw.len(), &[&payload, &frame]);
}

fn append_envelope(
    output: &mut Vec<u8>,
    context: &[u8],
    version_and_codec: [u8; 2],
    raw_length: usize,
    payload: &[&[u8]],
) {
    assert!(raw_length <= MAX_RAW_SIZE, "section of {raw_length} bytes exceeds MAX_RAW_SIZE");
    let (start, payload_length) = (output.len(), payload.iter().map(|part| part.len()).sum::<usize>());
    output.reserve(HEADER_SIZE + payload_length + CHECKSUM_SIZE);
    output.extend(version_and_codec);
    output.extend(raw_length.strict_as::<u32>().to_le_bytes());
    output.extend(payload_length.strict_as::<u32>().to_le_bytes());
    payload.iter().for_each(|part| output.extend_from_slice(part));
    output.extend(compute_checksum(context, &output[start..]));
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

/// Appends the section at the start of `bytes` to `output` under `new_context`, without decompressing it.
pub(crate) fn copy_section(
    output: &mut Vec<u8>,
    new_context: &[u8],
    old_context: &[u8],
    bytes: &[u8],
) -> Result<(), FormatError> {
    let covered = verify_section(old_context, bytes)?;
    output.extend_from_slice(covered);
    output.extend(compute_checksum(new_context, covered));
    Ok(())
}

/// Like [`verify_section`], and also checks the version.
pub(crate) fn verify_section_version<'a>(
    context: &[u8],
    max_version: u8,
    bytes: &'a [u8],
) -> Result<&'a [u8], FormatError> {
    let covered = verify_section(context, bytes)?;
    check_version(covered[0], max_version).map(|()| covered)
}

/// Splits a payload of [`DICTIONARY_CODEC`] into the name and the rest.
fn split_dictionary_name(mut payload: &[u8]) -> Result<(&[u8], &[u8]), FormatError> {
    let length = prost::decode_length_delimiter(&mut payload).map_err(FormatError::from_cause)?;
    payload
        .split_at_checked(length)
        .ok_or_else(|| FormatError::from_cause(format!("dictionary name of {length} bytes")))
}

/// Returns the name of the dictionary that the section at the start of `bytes` needs, without verifying it.
pub(crate) fn get_dictionary_name(bytes: &[u8]) -> Option<&[u8]> {
    let payload = bytes.get(HEADER_SIZE..).filter(|_| bytes[1] == DICTIONARY_CODEC)?;
    split_dictionary_name(payload).ok().map(|(name, _)| name)
}

/// Verifies and decompresses the section at the start of `bytes`.
pub(crate) fn decode_section(context: &[u8], max_version: u8, bytes: &[u8]) -> Result<Section, FormatError> {
    decode_section_with_dictionary(context, max_version, bytes, |_| {
        Err(FormatError::from_cause("only records have a dictionary"))
    })
}

/// Like [`decode_section`]. `load_dictionary` is given the name of the dictionary, if the section has one.
pub(crate) fn decode_section_with_dictionary(
    context: &[u8],
    max_version: u8,
    bytes: &[u8],
    load_dictionary: impl FnOnce(&[u8]) -> Result<Vec<u8>, FormatError>,
) -> Result<Section, FormatError> {
    let covered = verify_section_version(context, max_version, bytes)?;
    let (raw_length, payload) = (get_header_length(covered, 2), &covered[HEADER_SIZE..]);
    let raw = match covered[1] {
        _ if raw_length > MAX_RAW_SIZE => return Err(FormatError::from_cause(format!("raw length {raw_length}"))),
        0 => payload.to_vec(),
        1 => lz4_flex::block::decompress(payload, raw_length).map_err(FormatError::from_cause)?,
        2 => decompress_frame(payload, &[], raw_length)?,
        DICTIONARY_CODEC => {
            let (name, frame) = split_dictionary_name(payload)?;
            decompress_frame(frame, &load_dictionary(name)?, raw_length)?
        }
        codec => return Err(FormatError::from_cause(format!("unknown codec {codec}"))),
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
