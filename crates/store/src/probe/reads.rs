//! The probe's reads and listings.
//!
//! Ranges and listings have no checksum. A mismatch that no stale state explains may be corruption in transit, so it
//! counts as [`StoreError::Unproven`], and the request is repeated.

use std::ops::Range;

use az::StrictAs;
use tokio::time::timeout;

use super::retry::{TIMEOUT, send_with_retries};
use super::writes::Version;
use super::{ABSENT_KEY, LISTED_KEYS, Probe, ProbeError, READ_KEY, SWAPPED_KEY, compare_response};
use crate::{ETag, PutCondition, StoreError};

const LIST_CHECK: &str = "LIST, which must return all keys in byte order";
const PAGE_SIZE: usize = 2;

impl Probe<'_> {
    /// `versions` are those of `LISTED_KEYS`. `SWAPPED_KEY` had `old_etag` before.
    pub(super) async fn check_reads(&self, versions: [&Version; 3], old_etag: &ETag) -> Result<(), ProbeError> {
        let [read, swapped, _] = versions;
        futures::try_join!(
            self.check_read(SWAPPED_KEY, None, Ok(swapped)),
            self.check_read(READ_KEY, Some(2..5), Ok(read)),
            self.check_read(READ_KEY, Some(7..100), Ok(read)),
            self.check_read(READ_KEY, Some(0..100), Ok(read)),
            self.check_read(READ_KEY, Some(50..100), Err(StoreError::InvalidRange)),
            self.check_read(ABSENT_KEY, None, Err(StoreError::NotFound)),
            self.check_listing("a", None, versions, old_etag),
            self.check_listing("a", Some(READ_KEY), versions, old_etag),
            self.check_listing("a/", Some(SWAPPED_KEY), versions, old_etag),
            self.check_directory_listing(),
        )
        .map(drop)
    }

    /// Reads `SWAPPED_KEY` before it exists, so that a store which caches that result fails [`Self::check_reads`].
    pub(super) async fn prime_cache(&self) {
        drop(timeout(TIMEOUT, self.backend.get(&self.get_full_key(SWAPPED_KEY), None)).await);
    }

    /// Replaces `SWAPPED_KEY`, which has been read and may be cached, and reads it again.
    pub(super) async fn check_overwrite(&self) -> Result<(), ProbeError> {
        let version = self.write_object(SWAPPED_KEY, PutCondition::None).await?;
        self.check_read(SWAPPED_KEY, None, Ok(&version)).await
    }

    async fn check_read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        expected: Result<&Version, StoreError>,
    ) -> Result<(), ProbeError> {
        let check = match (key, &range) {
            (ABSENT_KEY, _) => "GET of an absent key; keys must be case-sensitive",
            (_, Some(_)) => "GET with Range",
            (_, None) => "GET",
        };
        let key = self.get_full_key(key);
        let request = range.as_ref().map_or(format!("GET {key}"), |range| format!("GET {key} with Range {range:?}"));
        let expected = expected.map(|Version { body, etag, .. }| {
            let Range { start, end } = range.clone().unwrap_or(0..u64::MAX);
            (body.slice(start.strict_as::<usize>()..end.min(body.len() as u64).strict_as()), etag.clone())
        });
        let read_object = || async {
            let object = self.backend.get(&key, range.clone()).await?;
            if let Some((bytes, _)) = expected.as_ref().ok().filter(|(_, etag)| *etag == object.etag) {
                compare_response(&request, &object.bytes, bytes).map_err(StoreError::Unproven)?;
            }
            Ok((object.bytes, object.etag))
        };
        let actual = send_with_retries(check, read_object).await?;
        compare_response(&request, actual, expected).map_err(|mismatch| ProbeError::Incompatible { check, mismatch })
    }

    /// Checks the keys, sizes and ETags of the first page of `prefix` after `after`.
    async fn check_listing(
        &self,
        prefix: &str,
        after: Option<&str>,
        versions: [&Version; 3],
        old_etag: &ETag,
    ) -> Result<(), ProbeError> {
        let entries = LISTED_KEYS.into_iter().zip(versions);
        let entries = entries.filter(|(key, _)| key.starts_with(prefix) && Some(*key) > after);
        let expected = Vec::from_iter(entries.map(|(key, version)| (key, version.body.len() as u64, &*version.etag.0)));
        let request = if after.is_some() { "LIST with start-after" } else { "LIST" };
        let (prefix, after) = (self.get_full_key(prefix), after.map(|key| self.get_full_key(key)));
        let check_page = || async {
            let page = self.backend.list(&prefix, after.as_deref(), PAGE_SIZE).await?;
            let actual = Vec::from_iter(page.objects.iter().map(|object| {
                (object.key.strip_prefix(&self.prefix).unwrap_or(&object.key), object.size, &*object.etag.0)
            }));
            // A truncated page may have fewer keys than its limit.
            let count = if page.is_truncated { actual.len().clamp(1, PAGE_SIZE) } else { expected.len() };
            let expected = &expected[..count.min(expected.len())];
            let is_stale = actual.len() != expected.len()
                || actual.iter().any(|(key, _, etag)| (*key, *etag) == (SWAPPED_KEY, &*old_etag.0));
            let result = compare_response(request, &actual[..], expected);
            if is_stale { Ok(result) } else { result.map(Ok).map_err(StoreError::Unproven) }
        };
        let result = send_with_retries(LIST_CHECK, check_page).await?;
        result
            .map_err(|error| ProbeError::Request { check: "LIST", error })?
            .map_err(|mismatch| ProbeError::Incompatible { check: LIST_CHECK, mismatch })
    }

    /// Any result is valid, since a store that omits no key need not return directories.
    async fn check_directory_listing(&self) -> Result<(), ProbeError> {
        let (check, prefix) = ("LIST with a delimiter", self.get_full_key("a"));
        let result = send_with_retries(check, || self.backend.list_directories(&prefix, None, None)).await?;
        result.map(drop).map_err(|error| ProbeError::Request { check, error })
    }
}
