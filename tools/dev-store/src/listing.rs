//! ListObjects and ListObjectsV2.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use hyper::Response;
use percent_encoding::{AsciiSet, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use crate::bucket::{Metadata, Object};
use crate::error::S3Error;
use crate::is_zonal_bucket;
use crate::request::S3Request;
use crate::response::XmlDocument;
use crate::signature::RESERVED_CHARACTERS;

const MAX_PAGE_SIZE: usize = 1000;
const HASH_DIGIT_COUNT: usize = 16;
const ENCODED_KEY_CHARACTERS: &AsciiSet = &RESERVED_CHARACTERS.remove(b'/');

pub(crate) struct ListQuery {
    prefix: String,
    delimiter: Option<String>,
    /// Only entries whose sort key is greater than this are listed.
    after: String,
    max_keys: usize,
    is_zonal: bool,
}

impl ListQuery {
    pub fn parse(request: &S3Request) -> Result<Self, S3Error> {
        let reject = |name, value| S3Error::bad_request("InvalidArgument", format!("{name} {value:?} is invalid"));
        let is_zonal = is_zonal_bucket(&request.bucket);
        if is_zonal {
            validate_zonal_query(request)?;
        }
        // A continuation token is the previous page's last sort key in hexadecimal, so it is valid on every shard.
        let after = match request.get_parameter("continuation-token") {
            Some(token) => hex::decode(token)
                .ok()
                .and_then(|bytes| String::from_utf8(bytes).ok())
                .ok_or_else(|| reject("continuation-token", token))?,
            None => request.get_parameter("start-after").or(request.get_parameter("marker")).unwrap_or("").to_owned(),
        };
        let max_keys = match request.get_parameter("max-keys") {
            Some(text) => text.parse::<usize>().map_err(|_| reject("max-keys", text))?.min(MAX_PAGE_SIZE),
            None => MAX_PAGE_SIZE,
        };
        let delimiter = request.get_parameter("delimiter").filter(|text| !text.is_empty()).map(str::to_owned);
        Ok(Self { prefix: request.get_key().to_owned(), delimiter, after, max_keys, is_zonal })
    }

    /// An entry's sort key is its name, in a zonal bucket preceded by the name's hash.
    fn get_entry_name<'a>(&self, sort_key: &'a str) -> &'a str {
        if self.is_zonal { &sort_key[HASH_DIGIT_COUNT..] } else { sort_key }
    }

    fn get_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let offset = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + offset + delimiter.len()])
    }
}

fn validate_zonal_query(request: &S3Request) -> Result<(), S3Error> {
    let prefix = request.get_key();
    let feature = if request.get_parameter("list-type") != Some("2") {
        "ListObjects V1"
    } else if request.get_parameter("start-after").is_some() {
        "start-after"
    } else if !prefix.is_empty() && !prefix.ends_with('/') {
        "a prefix that does not end in /"
    } else if request.get_parameter("delimiter").is_some_and(|delimiter| !matches!(delimiter, "" | "/")) {
        "a delimiter other than /"
    } else {
        return Ok(());
    };
    Err(S3Error::bad_request("InvalidRequest", format!("a zonal bucket does not support {feature}")))
}

/// By sort key, up to `max_keys + 1` entries from each shard; an entry beyond `max_keys` shows that the page is truncated.
/// An entry without metadata is a common prefix.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Listing(BTreeMap<String, Option<Arc<Metadata>>>);

impl Listing {
    pub fn scan(index: &BTreeMap<String, Object>, query: &ListQuery) -> Self {
        if query.is_zonal {
            return Self::scan_in_hash_order(index, query);
        }
        let seek = |bound: Bound<&str>| index.range::<str, _>((bound, Bound::Unbounded));
        let mut objects = seek(if query.after < query.prefix {
            Bound::Included(&query.prefix)
        } else {
            Bound::Excluded(&query.after)
        });
        let mut entries = BTreeMap::new();
        while entries.len() <= query.max_keys
            && let Some((key, object)) = objects.next()
            && key.starts_with(&query.prefix)
        {
            let Some(common_prefix) = query.get_common_prefix(key) else {
                entries.insert(key.clone(), Some(object.metadata.clone()));
                continue;
            };
            if common_prefix > query.after.as_str() {
                entries.insert(common_prefix.to_owned(), None);
            }
            objects = seek(Bound::Excluded(key.max(&format!("{common_prefix}{}", char::MAX))));
        }
        Self(entries)
    }

    fn scan_in_hash_order(index: &BTreeMap<String, Object>, query: &ListQuery) -> Self {
        let mut entries = BTreeMap::new();
        for (key, object) in index.range(query.prefix.clone()..).take_while(|(key, _)| key.starts_with(&query.prefix)) {
            let common_prefix = query.get_common_prefix(key);
            let name = common_prefix.unwrap_or(key);
            let sort_key = format!("{:0HASH_DIGIT_COUNT$x}{name}", xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
            if sort_key > query.after {
                entries.insert(sort_key, common_prefix.is_none().then(|| object.metadata.clone()));
            }
            if entries.len() > query.max_keys + 1 {
                entries.pop_last();
            }
        }
        Self(entries)
    }

    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn into_response(self, request: &S3Request, query: &ListQuery) -> Response<Bytes> {
        let encoding = request.get_parameter("encoding-type").filter(|encoding| *encoding == "url");
        let encode = |text: &str| match encoding {
            Some(_) => utf8_percent_encode(text, ENCODED_KEY_CHARACTERS).to_string(),
            None => text.to_owned(),
        };
        let page: Vec<_> = self.0.iter().take(query.max_keys).collect();
        let next_after = page.last().filter(|_| self.0.len() > page.len()).map(|(name, _)| name.as_str());
        let mut document = XmlDocument::new("ListBucketResult")
            .add("Name", &request.bucket)
            .add("Prefix", encode(&query.prefix))
            .add("MaxKeys", query.max_keys)
            .add_optional("Delimiter", query.delimiter.as_deref().map(encode))
            .add_optional("EncodingType", encoding)
            .add("IsTruncated", next_after.is_some());
        document = match request.get_parameter("list-type") {
            Some("2") => {
                document.add("KeyCount", page.len()).add_optional("NextContinuationToken", next_after.map(hex::encode))
            }
            _ => document.add("Marker", encode(&query.after)).add_optional("NextMarker", next_after.map(encode)),
        };
        for metadata in page.iter().filter_map(|(_, metadata)| metadata.as_ref()) {
            document = document
                .open("Contents")
                .add("Key", encode(&metadata.key))
                .add("LastModified", humantime::format_rfc3339_millis(metadata.modified_at))
                .add("ETag", &metadata.etag)
                .add("Size", metadata.size)
                .add("StorageClass", "STANDARD")
                .close();
        }
        for (sort_key, _) in page.iter().filter(|(_, metadata)| metadata.is_none()) {
            document = document.open("CommonPrefixes").add("Prefix", encode(query.get_entry_name(sort_key))).close();
        }
        document.into_response()
    }
}
