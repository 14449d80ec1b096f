//! Import and export: their bodies and client calls.

use std::ops::Range;

use az::StrictAs;
use bytes::{Buf, BufMut, Bytes};
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::client::encode_name;
use crate::{ApiError, Client, Disk};

/// A byte offset in a disk, and the data there.
pub type DataExtent = (u64, Bytes);

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    pub name: String,
    pub size: u64,
    /// The tenant whose key encrypts the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ImageImport {
    /// Known only to the host that began the import.
    pub id: String,
    /// The `finish` of this import accepts `data_bytes`. False before release 0.6.0.
    #[serde(default)]
    pub accepts_data_bytes: bool,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FinishImportQuery {
    /// The total length of the uploaded extents, with each repeated request counted once. If the host has received
    /// another amount, it fails with `conflict` instead of publishing zeros in place of a request that did not arrive.
    pub data_bytes: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportRequest {
    pub name: String,
    /// Null for the disk's current content.
    pub snapshot: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ByteRange {
    pub offset: u64,
    pub length: u64,
}

impl From<ByteRange> for Range<u64> {
    fn from(ByteRange { offset, length }: ByteRange) -> Self {
        offset..offset.saturating_add(length)
    }
}

impl From<Range<u64>> for ByteRange {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self { offset: start, length: end - start }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ImageExport {
    /// Valid on every host.
    pub id: String,
    /// The `id` of the exported snapshot, whose name may have been reused.
    #[serde(default)]
    pub snapshot_id: String,
    pub size: u64,
    /// In ascending order. Everything outside them is zeros.
    pub ranges: Vec<ByteRange>,
}

/// Encodes each extent as its offset and its length, both 64-bit little-endian, and its data. Adjacent ones merge.
pub fn encode_extents(extents: &[DataExtent]) -> Bytes {
    let mut body = Vec::with_capacity(extents.iter().map(|(_, data)| 16 + data.len()).sum());
    for run in extents.chunk_by(|left, right| left.0 + left.1.len() as u64 == right.0) {
        body.put_u64_le(run[0].0);
        body.put_u64_le(run.iter().map(|(_, data)| data.len() as u64).sum());
        run.iter().for_each(|(_, data)| body.extend_from_slice(data));
    }
    body.into()
}

pub fn decode_extents(mut body: Bytes) -> Result<Vec<DataExtent>, ApiError> {
    let mut extents = Vec::new();
    while !body.is_empty() {
        match (body.try_get_u64_le(), body.try_get_u64_le()) {
            (Ok(offset), Ok(length)) if (1..=body.len() as u64).contains(&length) => {
                extents.push((offset, body.split_to(length.strict_as::<usize>())));
            }
            _ => return Err(ApiError::invalid_argument(format!("extent {} is empty or truncated", extents.len()))),
        }
    }
    Ok(extents)
}

impl Client {
    pub async fn begin_import(&self, name: &str, size: u64) -> Result<ImageImport, ApiError> {
        self.begin_import_with(&ImportRequest { name: name.to_owned(), size, tenant: None }).await
    }

    pub async fn begin_import_with(&self, request: &ImportRequest) -> Result<ImageImport, ApiError> {
        self.send_request(self.build_request(Method::POST, "/v1/imports").json(request)).await
    }

    /// Uploads the result of [`encode_extents`]. An empty one only keeps the import alive.
    pub async fn write_import(&self, id: &str, extents: Bytes) -> Result<(), ApiError> {
        let request = self.build_transfer_request(Method::POST, "imports", id, "/data")?;
        self.get_response(request.body(extents)).await.map(drop)
    }

    pub async fn finish_import(&self, id: &str) -> Result<Disk, ApiError> {
        self.finish_import_with(id, FinishImportQuery::default()).await
    }

    pub async fn finish_import_with(&self, id: &str, query: FinishImportQuery) -> Result<Disk, ApiError> {
        self.send_request(self.build_transfer_request(Method::POST, "imports", id, "/finish")?.query(&query)).await
    }

    pub async fn cancel_import(&self, id: &str) -> Result<(), ApiError> {
        self.get_response(self.build_transfer_request(Method::DELETE, "imports", id, "")?).await.map(drop)
    }

    pub async fn begin_export(&self, request: &ExportRequest) -> Result<ImageExport, ApiError> {
        self.send_request(self.build_request(Method::POST, "/v1/exports").json(request)).await
    }

    /// Returns the data within `range`. What lies between the extents is zeros.
    pub async fn read_export(&self, id: &str, range: ByteRange) -> Result<Vec<DataExtent>, ApiError> {
        let request = self.build_transfer_request(Method::GET, "exports", id, "/data")?.query(&range);
        let body = self.get_response(request).await?.bytes().await;
        decode_extents(body.map_err(|error| self.convert_transport_error(&error))?)
    }

    pub async fn renew_export(&self, id: &str) -> Result<(), ApiError> {
        self.get_response(self.build_transfer_request(Method::POST, "exports", id, "/renew")?).await.map(drop)
    }

    pub async fn end_export(&self, id: &str) -> Result<(), ApiError> {
        self.get_response(self.build_transfer_request(Method::DELETE, "exports", id, "")?).await.map(drop)
    }

    pub(crate) fn build_transfer_request(
        &self,
        method: Method,
        kind: &str,
        id: &str,
        suffix: &str,
    ) -> Result<RequestBuilder, ApiError> {
        Ok(self.build_request(method, &format!("/v1/{kind}/{}{suffix}", encode_name(id)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_adjacent_extents_and_rejects_truncated_ones() {
        let body = encode_extents(&[(4, "ab".into()), (6, "c".into()), (9, "d".into())]);
        assert_eq!(decode_extents(body.clone()), Ok(vec![(4, "abc".into()), (9, "d".into())]));
        for length in (1..body.len()).filter(|length| *length != 19) {
            assert!(decode_extents(body.slice(..length)).is_err(), "length={length}");
        }
    }
}
