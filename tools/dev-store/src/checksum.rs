//! Upload checksums and ETags.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::CrcAlgorithm;
use hyper::http::request::Parts;

use crate::error::S3Error;
use crate::request::get_header;

/// Header, algorithm and width in bytes.
pub(crate) const CRC_HEADERS: [(&str, CrcAlgorithm, usize); 3] = [
    ("x-amz-checksum-crc32", CrcAlgorithm::Crc32IsoHdlc, 4),
    ("x-amz-checksum-crc32c", CrcAlgorithm::Crc32Iscsi, 4),
    ("x-amz-checksum-crc64nvme", CrcAlgorithm::Crc64Nvme, 8),
];

/// Returns the ETag of an object that was uploaded without `Content-MD5`.
pub fn compute_etag(body: &[u8]) -> String {
    format!("\"{:032x}\"", xxhash_rust::xxh3::xxh3_128(body))
}

/// Verifies `body` against the request's checksum headers and returns its ETag.
///
/// The ETag is the MD5 only if the request has Content-MD5: such clients compare the two, and MD5 is slow.
pub(crate) fn verify_upload(parts: &Parts, body: &[u8]) -> Result<String, S3Error> {
    let compare_digest = |header: &str, expected: &str, digest: &[u8]| match BASE64_STANDARD.encode(digest) {
        actual if actual == expected => Ok(()),
        actual => Err(S3Error::bad_request("BadDigest", format!("{header} is {expected}, but the body has {actual}"))),
    };
    for (header, algorithm, width) in CRC_HEADERS {
        if let Some(expected) = get_header(parts, header) {
            compare_digest(header, expected, &crc_fast::checksum(algorithm, body).to_be_bytes()[8 - width..])?;
        }
    }
    let Some(expected) = get_header(parts, "content-md5") else { return Ok(compute_etag(body)) };
    let digest = md5::compute(body);
    compare_digest("content-md5", expected, &digest.0)?;
    Ok(format!("\"{digest:x}\""))
}

/// Clients send ETags with or without quotes.
pub(crate) fn matches_etag(pattern: &str, etag: &str) -> bool {
    pattern == "*" || pattern.trim_matches('"') == etag.trim_matches('"')
}
