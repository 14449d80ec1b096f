//! Ranges of heads in the order of listings, and their division for concurrent LISTs.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use wakedisk_format::{DiskKey, DiskName};

use crate::error::Result;

/// A scan of fewer pages is not divided, since each division costs some LISTs of empty ranges.
const MIN_DIVIDED_PAGE_COUNT: usize = 3;
/// Where the keys' density is known, a division aims at ranges of this many pages.
const PAGES_PER_RANGE: usize = 4;

/// Orders names as listings do, in which `a-1` precedes `a`.
pub(crate) fn compare_names(left: &DiskName, right: &DiskName) -> Ordering {
    left.as_str().bytes().chain([b'/']).cmp(right.as_str().bytes().chain([b'/']))
}

pub(crate) fn compare_keys(left: &DiskKey, right: &DiskKey) -> Ordering {
    compare_names(&left.name, &right.name).then(left.incarnation.cmp(&right.incarnation))
}

/// Returns the position after all incarnations of `name`.
pub(crate) fn get_last_key(name: &DiskName) -> DiskKey {
    DiskKey { name: name.clone(), incarnation: u32::MAX }
}

/// The heads whose names start with `name_prefix`, from `after`, exclusive, to `until`, inclusive. The default has all.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct KeyRange {
    pub name_prefix: String,
    pub after: Option<DiskKey>,
    pub until: Option<DiskKey>,
}

/// The first heads of a [`KeyRange`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct IndexPage {
    pub keys: Vec<DiskKey>,
    /// The page is complete up to this position, and the range may have more heads. `keys` can be empty even so.
    pub next_after: Option<DiskKey>,
}

impl KeyRange {
    pub fn from_prefix(name_prefix: &str) -> Self {
        Self { name_prefix: name_prefix.to_owned(), ..Self::default() }
    }

    pub fn with_after(&self, after: DiskKey) -> Self {
        Self { after: Some(after), ..self.clone() }
    }

    pub fn ends_before(&self, key: &DiskKey) -> bool {
        self.until.as_ref().is_some_and(|until| compare_keys(until, key).is_lt())
    }

    pub fn continues_after(&self, key: &DiskKey) -> bool {
        self.until.as_ref().is_none_or(|until| compare_keys(key, until).is_lt())
    }

    /// Removes from `page` what is beyond `until`.
    pub fn limit_page(&self, IndexPage { mut keys, next_after }: IndexPage) -> IndexPage {
        keys.retain(|key| !self.ends_before(key));
        IndexPage { keys, next_after: next_after.filter(|key| self.continues_after(key)) }
    }

    /// Divides this range at those of `boundaries` that lie inside it.
    pub fn divide(&self, mut boundaries: Vec<DiskKey>) -> Vec<Self> {
        boundaries.retain(|key| {
            self.after.as_ref().is_none_or(|after| compare_keys(after, key).is_lt())
                && self.continues_after(key)
                && key.name.as_str().starts_with(&self.name_prefix)
        });
        boundaries.sort_by(compare_keys);
        boundaries.dedup();
        let starts = [self.after.clone()].into_iter().chain(boundaries.iter().cloned().map(Some));
        let ends = boundaries.iter().cloned().map(Some).chain([self.until.clone()]);
        starts.zip(ends).map(|(after, until)| Self { name_prefix: self.name_prefix.clone(), after, until }).collect()
    }
}

/// Guesses positions that divide the heads after the page `keys`: at each depth of the prefix that its names share, the
/// later siblings of that prefix. A wrong guess only costs a LIST.
fn guess_boundaries(keys: &[DiskKey]) -> Vec<DiskKey> {
    let [first, .., last] = keys else { return Vec::new() };
    let (first, last) = (first.name.as_str().as_bytes(), last.name.as_str().as_bytes());
    let shared_length = first.iter().zip(last).take_while(|(left, right)| left == right).count();
    let alphabet = BTreeSet::from_iter(keys.iter().flat_map(|key| key.name.as_str().bytes().skip(shared_length)));
    let mut boundaries = Vec::new();
    for (depth, &byte) in last.iter().enumerate().take(shared_length + 1) {
        let later_bytes = alphabet.range(byte + 1..).copied();
        let siblings: Vec<u8> = if depth == shared_length {
            let page_width = alphabet.range(first.get(depth).map_or(byte, |start| byte.min(*start))..byte).count();
            later_bytes.step_by(PAGES_PER_RANGE * page_width.max(1)).skip(1).collect()
        } else if alphabet.contains(&byte) && later_bytes.clone().next().is_some() {
            later_bytes.collect()
        } else {
            Vec::from_iter((byte + 1..=b'z').find(u8::is_ascii_alphanumeric))
        };
        let parse_name = |sibling| str::from_utf8(&[&last[..depth], &[sibling]].concat()).ok()?.parse().ok();
        boundaries.extend(siblings.into_iter().filter_map(parse_name).map(|name| get_last_key(&name)));
    }
    boundaries
}

/// Calls `process_page` until its pages have covered `range` exactly once, in no particular order. It gets a part of
/// `range`, and returns the first page of that part.
pub(crate) async fn scan_pages<F: Future<Output = Result<IndexPage>>>(
    range: KeyRange,
    concurrent_page_count: usize,
    process_page: impl Fn(KeyRange) -> F,
) -> Result<()> {
    let start_page = |range: KeyRange| {
        let page = process_page(range.clone());
        async move { (page.await, range) }
    };
    let (mut queued, mut running, mut page_count) = (vec![range], FuturesUnordered::new(), 0);
    loop {
        let start = queued.len().saturating_sub(concurrent_page_count - running.len());
        running.extend(queued.drain(start..).map(start_page));
        let Some((page, range)) = running.next().await else { return Ok(()) };
        let IndexPage { keys, next_after } = page?;
        page_count += 1;
        let is_divided =
            page_count >= MIN_DIVIDED_PAGE_COUNT && queued.len() + running.len() + 1 < concurrent_page_count;
        if let Some(after) = next_after {
            queued.extend(range.with_after(after).divide(if is_divided {
                guess_boundaries(&keys)
            } else {
                Vec::new()
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::time::Duration;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const KEY_COUNT: u64 = 50_000;
    const PAGE_SIZE: usize = 50;

    #[tokio::test(start_paused = true)]
    async fn covers_each_key_once_in_few_round_trips_however_disks_are_named() {
        let naming_schemes: [fn(u64, u64) -> String; 6] = [
            |index, _| format!("disk-{index:07}"),
            |index, _| format!("vm{index}"),
            |_, hash| format!("{hash:016x}"),
            |_, hash| format!("production.europe-west.sandbox-{hash:016x}"),
            |index, hash| format!("tenant-{}.{hash:x}", (index + 1).ilog2()),
            |index, _| format!("{}{}", index / 3, ["", "-1", ".z"][usize::try_from(index % 3).unwrap()]),
        ];
        for (scheme_index, format_name) in naming_schemes.into_iter().enumerate() {
            let create_key = |index: u64| DiskKey {
                name: format_name(index, xxh3_64(&index.to_le_bytes())).parse().unwrap(),
                incarnation: 0,
            };
            let mut expected = Vec::from_iter((0..KEY_COUNT).map(create_key));
            expected.sort_by(compare_keys);
            let (listed, list_count, start) = (RefCell::new(Vec::new()), Cell::new(0), tokio::time::Instant::now());
            let list_page = async |range: KeyRange| {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let is_passed =
                    |key: &DiskKey| range.after.as_ref().is_some_and(|after| compare_keys(key, after).is_le());
                let rest = &expected[expected.partition_point(is_passed)..];
                let next_after = (rest.len() > PAGE_SIZE).then(|| rest[PAGE_SIZE - 1].clone());
                let page = range.limit_page(IndexPage { keys: rest[..rest.len().min(PAGE_SIZE)].to_vec(), next_after });
                listed.borrow_mut().extend(page.keys.clone());
                list_count.set(list_count.get() + 1);
                Ok(page)
            };
            scan_pages(KeyRange::default(), 64, &list_page).await.unwrap();
            listed.borrow_mut().sort_by(compare_keys);
            assert!(*listed.borrow() == expected, "scheme_index={scheme_index}");
            let (round_trip_count, list_count) = (start.elapsed().as_secs(), list_count.get());
            println!("scheme_index={scheme_index} round_trip_count={round_trip_count} list_count={list_count}");
            assert!(round_trip_count <= 60 && list_count <= 3 * expected.len() / PAGE_SIZE);
        }
    }
}
