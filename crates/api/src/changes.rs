//! The changes between two exported snapshots, and the reads of an incremental backup.

use az::StrictAs;
use bytes::Bytes;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ByteRange, Client, ErrorKind};

const ZSTD_LEVEL: i32 = 1;
const BLOCK_BYTES: u64 = 4096;

/// Returns whether `name` is `backup-`, 8 hex digits, `-` and 16 hex digits. A token with the scope `backup` may create
/// and delete only such snapshots, and a backup omits them.
pub fn is_backup_snapshot(name: &str) -> bool {
    let is_hex = |text: &str, length| text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    let parts = name.strip_prefix("backup-").and_then(|rest| rest.split_once('-'));
    parts.is_some_and(|(owner, suffix)| is_hex(owner, 8) && is_hex(suffix, 16))
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChangeQuery {
    /// The `id` of another export, of any disk. Without it, the changes are those from an empty disk.
    pub base: Option<String>,
    /// A multiple of 4096, such as the `next_offset` of the previous page.
    #[serde(default)]
    pub offset: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub offset: u64,
    pub length: u64,
    /// The range is zeros now, so it need not be read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub zero: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangePage {
    /// In ascending order. A page can be empty without being the last.
    pub changes: Vec<Change>,
    /// The `offset` of the next page, or null on the last page.
    pub next_offset: Option<u64>,
}

impl ChangePage {
    /// Returns the offset at which this page ends, if it is a valid page from `offset` of a disk of `size` bytes.
    pub fn validate(&self, offset: u64, size: u64) -> Result<u64, ApiError> {
        let is_boundary = |position: u64| position == size || position.is_multiple_of(BLOCK_BYTES);
        let page_end = self.next_offset.unwrap_or(size);
        let last_end = self.changes.iter().try_fold(offset, |previous_end, change| {
            let end = change.offset.checked_add(change.length)?;
            (previous_end <= change.offset && change.offset < end && is_boundary(change.offset) && is_boundary(end))
                .then_some(end)
        });
        let is_valid = offset < page_end && page_end <= size && is_boundary(page_end);
        last_end.filter(|end| is_valid && *end <= page_end).map(|_| page_end).ok_or_else(|| {
            let message = format!("the changes from offset {offset} are unaligned, out of order or beyond size {size}");
            ApiError::new(ErrorKind::Internal, message)
        })
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RangesRequest {
    /// At most 1024 ascending ranges with 32 MiB in all. Each starts at a multiple of 4096.
    pub ranges: Vec<ByteRange>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangeDigest {
    /// The SHA-256 of the range's bytes, in hex.
    pub sha256: String,
}

impl RangeDigest {
    pub fn compute(data: &[u8]) -> Self {
        use sha2::Digest;
        Self { sha256: sha2::Sha256::digest(data).iter().map(|byte| format!("{byte:02x}")).collect() }
    }
}

/// Returns `data` as one zstd frame with a checksum.
pub fn compress_ranges(data: &[u8]) -> Bytes {
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(data)
    };
    compress().expect("the parameters are valid").into()
}

/// Reverses [`compress_ranges`] for the data of `ranges`, and allocates no more than their length.
pub fn decompress_ranges(body: &[u8], ranges: &[ByteRange]) -> Result<Vec<Bytes>, ApiError> {
    let length = ranges.iter().map(|range| range.length).sum::<u64>().strict_as::<usize>();
    let cause = match zstd::bulk::decompress(body, length).map(Bytes::from) {
        Ok(mut data) if data.len() == length => {
            return Ok(ranges.iter().map(|range| data.split_to(range.length.strict_as::<usize>())).collect());
        }
        Ok(data) => format!("it has {} bytes", data.len()),
        Err(error) => error.to_string(),
    };
    Err(ApiError::new(ErrorKind::Internal, format!("the response is not a zstd frame of {length} bytes: {cause}")))
}

impl Client {
    pub async fn list_changes(&self, id: &str, query: &ChangeQuery) -> Result<ChangePage, ApiError> {
        self.send_request(self.build_transfer_request(Method::GET, "exports", id, "/changes")?.query(query)).await
    }

    /// Returns the input of [`decompress_ranges`].
    pub async fn read_compressed_ranges(&self, id: &str, ranges: &[ByteRange]) -> Result<Bytes, ApiError> {
        let request = self.build_transfer_request(Method::POST, "exports", id, "/ranges")?;
        let response = self.get_response(request.json(&RangesRequest { ranges: ranges.to_vec() })).await?;
        response.bytes().await.map_err(|error| self.convert_transport_error(&error))
    }

    pub async fn get_range_digest(&self, id: &str, range: ByteRange) -> Result<RangeDigest, ApiError> {
        self.send_request(self.build_transfer_request(Method::GET, "exports", id, "/digest")?.query(&range)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recognizes_only_generated_snapshot_names() {
        assert!(is_backup_snapshot("backup-0123abcd-0123456789abcdef"));
        for name in ["backup-monday", "backup-20270109-1200", "backup-0123abcd-0123456789abcdef0"] {
            assert!(!is_backup_snapshot(name), "{name}");
        }
    }

    #[test]
    fn rejects_a_page_that_would_skip_or_repeat_a_range() {
        let build_page = |ranges: &[(u64, u64)], next_offset| ChangePage {
            changes: ranges.iter().map(|&(offset, length)| Change { offset, length, zero: false }).collect(),
            next_offset,
        };
        let (offset, size) = (4096, 16896);
        assert_eq!(build_page(&[(4096, 4096), (16384, 512)], None).validate(offset, size), Ok(size));
        assert_eq!(build_page(&[], Some(8192)).validate(offset, size), Ok(8192));
        for page in [
            build_page(&[], Some(offset)),
            build_page(&[], Some(20480)),
            build_page(&[(0, 4096)], None),
            build_page(&[(4096, 512)], None),
            build_page(&[(8192, 4096), (4096, 4096)], None),
            build_page(&[(8192, 4096)], Some(8192)),
            build_page(&[(8192, u64::MAX)], None),
        ] {
            assert!(page.validate(offset, size).is_err(), "{page:?}");
        }
    }

    #[test]
    fn rejects_data_of_another_length_and_every_truncation() {
        let ranges = [ByteRange { offset: 0, length: 2 }, ByteRange { offset: 4096, length: 3 }];
        let body = compress_ranges(b"abcde");
        assert_eq!(decompress_ranges(&body, &ranges), Ok(vec!["ab".into(), "cde".into()]));
        assert!(decompress_ranges(&body, &ranges[..1]).is_err());
        assert!(decompress_ranges(&compress_ranges(b"abcd"), &ranges).is_err());
        assert!((0..body.len()).all(|length| decompress_ranges(&body[..length], &ranges).is_err()));
        let mut corrupted = body.to_vec();
        corrupted[body.len() - 5] ^= 1;
        assert!(decompress_ranges(&corrupted, &ranges).is_err());
    }
}
