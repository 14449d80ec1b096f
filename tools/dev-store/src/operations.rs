//! The S3 operations, without latency, throttling or faults.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use bytes::Bytes;
use hyper::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, LAST_MODIFIED};
use hyper::{Response, StatusCode};
use parking_lot::RwLock;

use crate::bucket::{Bucket, StagedObject};
use crate::checksum::{CRC_HEADERS, compute_etag, matches_etag, verify_upload};
use crate::control_client::Deletion;
use crate::error::S3Error;
use crate::listing::ListQuery;
use crate::multipart::Uploads;
use crate::request::{Operation, S3Request};
use crate::response::{XmlDocument, create_response};
use crate::shard::Shard;
use crate::signature;
use crate::zonal::{SESSION_DURATION, create_session, is_zonal_bucket};

const STORED_HEADERS: [&str; 5] =
    ["cache-control", "content-disposition", "content-encoding", "content-type", "x-amz-storage-class"];
/// Hashing a larger body would delay the other requests of a runtime thread.
const MAX_INLINE_BODY_SIZE: usize = 4 << 20;

/// The result of the slow part of an upload, which precedes the moment at which the upload takes effect.
#[derive(Default)]
pub(crate) struct Prepared {
    etag: String,
    object: Option<StagedObject>,
}

pub(crate) struct Store {
    /// Has a subdirectory for each bucket.
    directory: Option<PathBuf>,
    /// Held if changes go to `directory`. Otherwise they stay in memory.
    directory_lock: Option<File>,
    buckets: RwLock<BTreeMap<String, Arc<Bucket>>>,
    /// By bucket name and access key id: the bucket that this client sees instead.
    client_buckets: RwLock<BTreeMap<String, BTreeMap<String, Arc<Bucket>>>>,
    uploads: Uploads,
    pub session_duration: Duration,
}

impl Store {
    pub fn open(directory: Option<&Path>, is_persistent: bool, bucket_names: &[String]) -> anyhow::Result<Self> {
        let mut store = Self {
            directory: None,
            directory_lock: None,
            buckets: RwLock::default(),
            client_buckets: RwLock::default(),
            uploads: Uploads::default(),
            session_duration: SESSION_DURATION,
        };
        let mut bucket_names = bucket_names.to_vec();
        if let Some(directory) = directory {
            let buckets_directory = directory.join("buckets");
            if is_persistent {
                fs::create_dir_all(&buckets_directory)?;
                let lock = store.directory_lock.insert(File::open(&buckets_directory)?);
                lock.try_lock().context("another dev-store uses the directory")?;
            }
            for entry in fs::read_dir(&buckets_directory)? {
                bucket_names.push(entry?.file_name().to_string_lossy().into_owned());
            }
            store.directory = Some(buckets_directory);
        }
        for name in bucket_names {
            store.create_bucket(&parse_bucket_name(&name).map_err(anyhow::Error::msg)?)?;
        }
        Ok(store)
    }

    /// Returns the number of objects and their total size.
    pub fn get_usage(&self) -> (u64, u64) {
        let buckets = self.buckets.read();
        buckets.values().map(|bucket| bucket.get_usage()).fold((0, 0), |sum, usage| (sum.0 + usage.0, sum.1 + usage.1))
    }

    fn find_bucket(&self, name: &str) -> anyhow::Result<Arc<Bucket>> {
        self.buckets.read().get(name).cloned().with_context(|| format!("bucket {name:?} does not exist"))
    }

    pub fn delete_objects(&self, name: &str, deletion: &Deletion) -> anyhow::Result<()> {
        Ok(self.find_bucket(name)?.delete_objects(|key| deletion.selects_key(key))?)
    }

    /// Creates or replaces `objects`, which are pairs of a key and a body in hexadecimal.
    pub fn insert_objects(&self, name: &str, objects: Vec<(String, String)>) -> anyhow::Result<()> {
        let bucket = self.find_bucket(name)?;
        let stage_object = |(key, body): (String, String)| {
            let body = Bytes::from(hex::decode(body).with_context(|| format!("the body of {key} is not hexadecimal"))?);
            anyhow::Ok(bucket.stage_object(&key, compute_etag(&body), Vec::new(), body)?)
        };
        Ok(bucket.insert_objects(objects.into_iter().map(stage_object).collect::<Result<_, _>>()?)?)
    }

    pub fn exchange_buckets(&self, name: &str, other_name: &str) -> anyhow::Result<()> {
        let exchanged =
            [(name.to_owned(), self.find_bucket(other_name)?), (other_name.to_owned(), self.find_bucket(name)?)];
        self.buckets.write().extend(exchanged);
        Ok(())
    }

    fn create_copy(&self, name: &str) -> anyhow::Result<Arc<Bucket>> {
        Ok(Arc::new(self.find_bucket(name)?.copy_in_memory().context("a store with a directory cannot copy buckets")?))
    }

    pub fn copy_bucket(&self, name: &str, target_name: &str) -> anyhow::Result<()> {
        let (target_name, copy) =
            (parse_bucket_name(target_name).map_err(anyhow::Error::msg)?, self.create_copy(name)?);
        let _replaced = self.buckets.write().insert(target_name, copy);
        Ok(())
    }

    pub fn copy_bucket_for_client(&self, name: &str, client: &str) -> anyhow::Result<()> {
        let copy = self.create_copy(name)?;
        let _replaced = self.client_buckets.write().entry(name.to_owned()).or_default().insert(client.to_owned(), copy);
        Ok(())
    }

    /// Whether `prepare` and `apply` can block a thread for long.
    pub fn may_block(&self, request: &S3Request) -> bool {
        self.directory_lock.is_some()
            || (self.directory.is_some() && request.operation == Operation::GetObject)
            || request.body.len() > MAX_INLINE_BODY_SIZE
            || request.operation == Operation::CompleteUpload
    }

    /// Verifies, hashes and stages an upload, with no visible effect.
    pub fn prepare(&self, request: &S3Request) -> Result<Prepared, S3Error> {
        let verify_body = || verify_upload(&request.parts, &request.body);
        let (etag, headers, body) = match request.operation {
            Operation::PutObject => (verify_body()?, get_stored_headers(request), request.body.clone()),
            Operation::CompleteUpload => {
                let (headers, body) = self.uploads.concatenate_parts(request)?;
                (compute_etag(&body), headers, body)
            }
            Operation::UploadPart => return Ok(Prepared { etag: verify_body()?, object: None }),
            _ => return Ok(Prepared::default()),
        };
        let etag = if is_zonal_bucket(&request.bucket) { compute_etag(&rand::random::<[u8; 16]>()) } else { etag };
        let object = self.get_bucket(request)?.stage_object(request.get_key(), etag.clone(), headers, body)?;
        Ok(Prepared { etag, object: Some(object) })
    }

    /// Makes `request` take effect. `shard` is set if a router forwarded the request.
    pub fn apply(
        &self,
        request: &S3Request,
        prepared: Prepared,
        shard: Option<Shard>,
    ) -> Result<Response<Bytes>, S3Error> {
        let key = request.get_key();
        let bucket = self.get_bucket(request);
        let Prepared { etag, object } = prepared;
        if let Some(object) = object {
            let if_absent = request.get_header("if-none-match").is_some();
            self.get_bucket(request)?.commit_object(object, request.get_header("if-match"), if_absent)?;
        }
        let create_upload_document = |root| XmlDocument::new(root).add("Bucket", &request.bucket).add("Key", key);
        Ok(match request.operation {
            Operation::ListBuckets => self.list_buckets(),
            Operation::CreateBucket => {
                let name = parse_bucket_name(&request.bucket);
                self.create_bucket(&name.map_err(|message| S3Error::bad_request("InvalidBucketName", message))?)?;
                Response::default()
            }
            Operation::CreateSession => bucket.and_then(|_| create_session(request, self.session_duration))?,
            Operation::HeadBucket => bucket.map(|_| Response::default())?,
            Operation::GetBucketLocation => bucket.map(|_| XmlDocument::new("LocationConstraint").into_response())?,
            Operation::ListObjects => {
                let query = ListQuery::parse(request)?;
                let listing = bucket?.list_objects(&query);
                match shard {
                    Some(_) => Response::new(serde_json::to_vec(&listing).map_err(std::io::Error::from)?.into()),
                    None => listing.into_response(request, &query),
                }
            }
            Operation::GetObject | Operation::HeadObject => get_object(&*bucket?, request)?,
            Operation::PutObject => {
                let checksums = request.parts.headers.iter().filter(|(name, _)| is_checksum_header(name.as_str()));
                let response =
                    checksums.fold(Response::builder(), |response, (name, value)| response.header(name, value));
                response.header(ETAG, etag).body(Bytes::new())?
            }
            Operation::DeleteObject => {
                bucket?.delete_object(key)?;
                create_response(StatusCode::NO_CONTENT, "")
            }
            Operation::DeleteObjects => delete_objects(&*bucket?, request)?,
            Operation::CreateUpload => {
                bucket?;
                let id = self.uploads.create_upload(request, get_stored_headers(request));
                create_upload_document("InitiateMultipartUploadResult").add("UploadId", id).into_response()
            }
            Operation::UploadPart => {
                self.uploads.add_part(request, etag.clone())?;
                Response::builder().header(ETAG, etag).body(Bytes::new())?
            }
            Operation::CompleteUpload => {
                self.uploads.remove_upload(request);
                create_upload_document("CompleteMultipartUploadResult").add("ETag", etag).into_response()
            }
            Operation::AbortUpload => {
                self.uploads.remove_upload(request);
                create_response(StatusCode::NO_CONTENT, "")
            }
        })
    }

    fn get_bucket(&self, request: &S3Request) -> Result<Arc<Bucket>, S3Error> {
        if let Some(copies) = self.client_buckets.read().get(&request.bucket)
            && let Some(copy) = copies.get(signature::authenticate(&request.parts)?)
        {
            return Ok(copy.clone());
        }
        self.buckets.read().get(&request.bucket).cloned().ok_or_else(|| {
            S3Error::new(StatusCode::NOT_FOUND, "NoSuchBucket", format!("bucket {:?} does not exist", request.bucket))
        })
    }

    fn create_bucket(&self, name: &str) -> std::io::Result<()> {
        let mut buckets = self.buckets.write();
        if !buckets.contains_key(name) {
            let bucket = Bucket::open(
                self.directory.as_ref().map(|directory| directory.join(name)),
                self.directory_lock.is_some(),
            )?;
            buckets.insert(name.to_owned(), Arc::new(bucket));
        }
        Ok(())
    }

    fn list_buckets(&self) -> Response<Bytes> {
        let mut document = XmlDocument::new("ListAllMyBucketsResult").open("Buckets");
        for name in self.buckets.read().keys() {
            let creation_date = humantime::format_rfc3339_millis(UNIX_EPOCH);
            document = document.open("Bucket").add("Name", name).add("CreationDate", creation_date).close();
        }
        document.into_response()
    }
}

pub(crate) fn parse_bucket_name(name: &str) -> Result<String, String> {
    let is_alphanumeric = |character: char| character.is_ascii_lowercase() || character.is_ascii_digit();
    let is_valid = (3..=63).contains(&name.len())
        && name.starts_with(is_alphanumeric)
        && name.chars().all(|character| is_alphanumeric(character) || matches!(character, '.' | '-'));
    is_valid.then(|| name.to_owned()).ok_or_else(|| {
        format!("bucket name {name:?} must be 3 to 63 characters of [a-z0-9.-], starting with a letter or digit")
    })
}

fn is_checksum_header(name: &str) -> bool {
    CRC_HEADERS.iter().any(|(header, ..)| *header == name)
}

fn get_stored_headers(request: &S3Request) -> Vec<(String, String)> {
    let names = request.parts.headers.keys().map(|name| name.as_str());
    names
        .filter(|name| STORED_HEADERS.contains(name) || is_checksum_header(name) || name.starts_with("x-amz-meta-"))
        .filter_map(|name| Some((name.to_owned(), request.get_header(name)?.to_owned())))
        .collect()
}

fn get_object(bucket: &Bucket, request: &S3Request) -> Result<Response<Bytes>, S3Error> {
    let (metadata, content) = bucket.get_object(request.get_key())?;
    if request.get_header("if-match").is_some_and(|etag| !matches_etag(etag, &metadata.etag)) {
        return Err(S3Error::precondition_failed());
    }
    let mut response = Response::builder()
        .header(ETAG, &metadata.etag)
        .header(LAST_MODIFIED, httpdate::fmt_http_date(metadata.modified_at))
        .header(ACCEPT_RANGES, "bytes");
    if request.get_header("if-none-match").is_some_and(|etag| matches_etag(etag, &metadata.etag)) {
        return Ok(response.status(StatusCode::NOT_MODIFIED).body(Bytes::new())?);
    }
    let has_checksum = request.get_header("x-amz-checksum-mode").is_some() && request.get_header("range").is_none();
    for (name, value) in metadata.headers.iter().filter(|(name, _)| has_checksum || !is_checksum_header(name)) {
        response = response.header(name, value);
    }
    if let (Some(content_type), Some(headers)) =
        (request.get_parameter("response-content-type"), response.headers_mut())
    {
        let invalid = |_| S3Error::bad_request("InvalidArgument", "response-content-type is not a header value");
        headers.insert(CONTENT_TYPE, content_type.parse().map_err(invalid)?);
    }
    let size = metadata.size;
    let range = match request.get_header("range").and_then(|header| parse_range(header, size)) {
        None => 0..size,
        Some(range) if range.is_empty() => {
            let message = format!("the range is outside the object's {size} bytes");
            return Err(S3Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", message));
        }
        Some(range) => {
            let content_range = format!("bytes {}-{}/{size}", range.start, range.end - 1);
            response = response.status(StatusCode::PARTIAL_CONTENT).header(CONTENT_RANGE, content_range);
            range
        }
    };
    response = response.header(CONTENT_LENGTH, range.len());
    let body = if request.operation == Operation::HeadObject { Bytes::new() } else { content.read_range(range)? };
    Ok(response.body(body)?)
}

/// Returns an empty range if `header` is unsatisfiable, and `None` if it is malformed, which S3 ignores.
fn parse_range(header: &str, size: usize) -> Option<Range<usize>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", length) => Some(size.saturating_sub(length.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..size.min(last.saturating_add(1)))
        }
    }
}

fn delete_objects(bucket: &Bucket, request: &S3Request) -> Result<Response<Bytes>, S3Error> {
    let mut document = XmlDocument::new("DeleteResult");
    for key in request.get_keys() {
        bucket.delete_object(key)?;
        if !request.is_quiet {
            document = document.open("Deleted").add("Key", key).close();
        }
    }
    Ok(document.into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_ranges() {
        for (header, expected) in [
            ("bytes=0-0", Some(0..1)),
            ("bytes=4-", Some(4..10)),
            ("bytes=-3", Some(7..10)),
            ("bytes=-30", Some(0..10)),
            ("bytes=8-18446744073709551615", Some(8..10)),
            ("bytes=10-12", Some(10..10)),
            ("bytes=5-4", None),
            ("bytes=0-1,3-4", None),
            ("lines=0-1", None),
        ] {
            assert_eq!(parse_range(header, 10), expected, "header={header}");
        }
    }
}
