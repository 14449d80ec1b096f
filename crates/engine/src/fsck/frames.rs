//! Verifies a set of frames pack by pack.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use wakedisk_format::{ChangeSet, Fragment, Location, Masks, PackId, get_section_key_id};
use wakedisk_store::{Class, Requester};

use super::{Checker, MAX_CONCURRENT_READS};
use crate::error::{EngineError, Result};
use crate::packs::reader::{coalesce_ranges, decode_live_blocks};
use crate::tenants::DiskKeys;

const DATA_REQUESTER: Requester = Requester { class: Class::Prefetch, owner: 0 };

/// The memory of one frame in a [`FrameSet`], with the spare capacity of its hash table.
pub(super) const FRAME_MEMORY_SIZE: u64 = 32;

/// Distinct frames by pack, offset and length.
#[derive(Default)]
pub(super) struct FrameSet(FxHashMap<PackId, FxHashMap<(u32, u32), Masks>>);

impl FrameSet {
    pub fn insert_frame(&mut self, Fragment { location, masks }: Fragment) {
        self.0.entry(location.pack).or_default().insert((location.offset, location.length), masks);
    }

    pub fn get_memory_size(&self) -> u64 {
        self.0.values().map(|frames| frames.len() as u64 * FRAME_MEMORY_SIZE).sum()
    }
}

/// The failed frames of one GET, in ascending order, with the error of the first.
struct FailedRange {
    offsets: Vec<u32>,
    error: EngineError,
}

/// By the location of the first frame of each range.
#[derive(Default)]
pub(super) struct FailedFrames(BTreeMap<Location, FailedRange>);

/// The frames that could not be decoded, by cause.
#[derive(Default)]
pub(super) struct FrameFindings {
    pub damaged: FailedFrames,
    /// Their checksums are correct, and their keys are unavailable.
    pub keyless: FailedFrames,
}

impl FailedFrames {
    /// `failures` are those of one GET, in ascending order.
    fn from_failures(failures: &[(Location, EngineError)]) -> Self {
        let offsets = failures.iter().map(|(location, _)| location.offset).collect();
        Self(
            failures
                .first()
                .cloned()
                .map(|(first, error)| (first, FailedRange { offsets, error }))
                .into_iter()
                .collect(),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns an error if `page` references one of the frames.
    pub fn find_error(&self, page: &ChangeSet) -> Option<EngineError> {
        page.fragments.iter().find_map(|(_, location, _)| {
            let (first, range) = self.0.range(..=location).next_back()?;
            let has_failed = first.pack == location.pack && range.offsets.binary_search(&location.offset).is_ok();
            has_failed.then(|| range.error.clone())
        })
    }
}

/// Fails with [`EngineError::KeyUnavailable`] if the frame's checksum is correct, and `keys` lacks its key.
fn verify_frame(keys: Option<&DiskKeys>, fragment: Fragment, entry: &[u8]) -> Result<()> {
    match keys {
        None if get_section_key_id(entry).is_some() && fragment.location.is_entry_intact(entry) => {
            Err(EngineError::KeyUnavailable("the keys of the disk's tenant are not loaded".to_owned()))
        }
        keys => decode_live_blocks(keys.unwrap_or(&DiskKeys::PLAINTEXT), fragment, entry).map(drop),
    }
}

/// Decompresses one frame at a time. Skips the `entries` that are missing.
fn verify_entries(keys: Option<&DiskKeys>, frames: &[(Location, Masks)], entries: &[Result<Bytes>]) -> FrameFindings {
    let failures = frames.iter().zip(entries).filter_map(|(&(location, masks), entry)| {
        let result = verify_frame(keys, Fragment { location, masks }, entry.as_ref().ok()?);
        Some((location, result.err()?))
    });
    let (keyless, damaged): (Vec<_>, Vec<_>) =
        failures.partition(|(_, error)| matches!(error, EngineError::KeyUnavailable(_)));
    FrameFindings { damaged: FailedFrames::from_failures(&damaged), keyless: FailedFrames::from_failures(&keyless) }
}

impl Checker<'_> {
    /// Adds the packs that are missing or truncated to `incomplete_packs`.
    pub(super) async fn find_failed_frames(
        &self,
        keys: Option<&DiskKeys>,
        frames: FrameSet,
        incomplete_packs: &mut BTreeSet<PackId>,
    ) -> FrameFindings {
        let ranges = frames.0.into_iter().flat_map(|(pack, frames)| {
            let frames = frames.into_iter().map(|((offset, length), masks)| (Location { pack, offset, length }, masks));
            coalesce_ranges(frames.collect())
        });
        let checks = stream::iter(ranges).map(|range| self.verify_range(keys.cloned(), range));
        let (mut checks, mut findings) =
            (checks.buffer_unordered(MAX_CONCURRENT_READS).boxed(), FrameFindings::default());
        while let Some((FrameFindings { damaged, keyless }, incomplete_pack)) = checks.next().await {
            incomplete_packs.extend(incomplete_pack);
            findings.damaged.0.extend(damaged.0);
            findings.keyless.0.extend(keyless.0);
        }
        findings
    }

    async fn verify_range(
        &self,
        keys: Option<DiskKeys>,
        frames: Vec<(Location, Masks)>,
    ) -> (FrameFindings, Option<PackId>) {
        let _read_permit = self.fsck.permits.reads.acquire().await;
        let (entries, _reservation) = self.fsck.packs.reader.read_coalesced_range(DATA_REQUESTER, &frames).await;
        let _decode_permit = self.fsck.permits.decodes.acquire().await;
        let incomplete_pack = entries.iter().any(Result::is_err).then_some(frames[0].0.pack);
        (
            self.fsck.environment.run_blocking(move || verify_entries(keys.as_ref(), &frames, &entries)).await,
            incomplete_pack,
        )
    }
}
