//! Counts of requests and bytes.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The status that is counted for a request that a fault left without a response.
pub const STATUS_NO_RESPONSE: u16 = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Get,
    Head,
    /// PutObject and each step of a multipart upload.
    Put,
    List,
    /// DeleteObject and DeleteObjects.
    Delete,
    /// Bucket operations and malformed requests.
    Other,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub request_count: u64,
    /// Equal to `request_count`, except that a bulk delete counts each of its keys.
    pub key_count: u64,
    /// Bytes of request bodies.
    pub received_bytes: u64,
    /// Bytes of response bodies.
    pub sent_bytes: u64,
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.key_count += other.key_count;
        self.received_bytes += other.received_bytes;
        self.sent_bytes += other.sent_bytes;
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterRow {
    /// The access key id; empty if the request failed authentication.
    pub client: String,
    /// Empty if the request was rejected before its bucket was known.
    pub bucket: String,
    pub kind: RequestKind,
    /// The HTTP status, or [`STATUS_NO_RESPONSE`].
    pub status: u16,
    #[serde(flatten)]
    pub totals: Totals,
}

/// Counts since the store started or since the last reset.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub rows: Vec<CounterRow>,
    /// Bytes of PUT bodies, by the first two directories of their key, such as `dev/packs`.
    pub uploaded_bytes_by_prefix: BTreeMap<String, u64>,
    /// Responses that started more than 5 ms after their modelled time: the store or its network is overloaded.
    pub late_response_count: u64,
    /// The current number of objects, which a reset does not change.
    pub object_count: u64,
    /// The current size of all objects, which a reset does not change.
    pub stored_bytes: u64,
}

impl Counters {
    /// Sums the rows for which `predicate` is true.
    pub fn sum_rows(&self, predicate: impl Fn(&CounterRow) -> bool) -> Totals {
        let mut sum = Totals::default();
        self.rows.iter().filter(|row| predicate(row)).for_each(|row| sum += row.totals);
        sum
    }

    /// Sums the requests of `kind` over all clients and statuses.
    pub fn sum_kind(&self, kind: RequestKind) -> Totals {
        self.sum_rows(|row| row.kind == kind)
    }

    /// Adds the counters of another shard.
    pub(crate) fn merge(&mut self, other: Self) {
        self.late_response_count += other.late_response_count;
        self.object_count += other.object_count;
        self.stored_bytes += other.stored_bytes;
        for (prefix, byte_count) in other.uploaded_bytes_by_prefix {
            *self.uploaded_bytes_by_prefix.entry(prefix).or_default() += byte_count;
        }
        other.rows.into_iter().for_each(|row| self.add_row(row));
    }

    pub(crate) fn add_upload(&mut self, key: &str, byte_count: u64) {
        let prefix_length = key.match_indices('/').take(2).last().map_or(0, |(index, _)| index);
        *self.uploaded_bytes_by_prefix.entry(key[..prefix_length].to_owned()).or_default() += byte_count;
    }

    /// Keeps `rows` sorted, with one row for each client, bucket, kind and status.
    pub(crate) fn add_row(&mut self, new: CounterRow) {
        let key = (&new.client, &new.bucket, new.kind, new.status);
        match self.rows.binary_search_by(|row| (&row.client, &row.bucket, row.kind, row.status).cmp(&key)) {
            Ok(index) => self.rows[index].totals += new.totals,
            Err(index) => self.rows.insert(index, new),
        }
    }
}
