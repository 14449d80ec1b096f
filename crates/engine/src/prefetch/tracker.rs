//! Observes the reads of one disk and decides what to prefetch. It does no I/O.

use std::ops::Range;
use std::sync::Arc;

use az::{SaturatingAs, StrictAs};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{AccessHistory, CHUNK_SIZE};

use super::history::HistoryRecorder;
use super::streams::Streams;
use super::{PrefetchLimits, REGION_BYTES, REGION_CHUNKS, get_page_group};
use crate::packs::layer::get_chunk_range;

/// Bounds the tracker's memory. Beyond it, all regions count as unread again.
const MAX_REGION_COUNT: usize = 14_000;
/// The credit that the first read of a chunk earns, unless it misses. Recorded cold starts read about one in twelve
/// of the chunks around their reads.
const CREDIT_PER_CHUNK: i64 = 16 * CHUNK_SIZE.cast_signed();
/// The credit that a miss earns, so that a disk that has none left can still find out that it has locality.
const CREDIT_PER_MISS: i64 = CHUNK_SIZE.cast_signed();
/// The credit that each region of the read-around radius requires.
const CREDIT_PER_RADIUS: i64 = 8 * REGION_BYTES.cast_signed();
/// After this many first reads without a miss, the disk counts as warm, and hits prefetch nothing.
const COLD_CHUNK_COUNT: u32 = 4096;
/// Each miss after the second multiplies the radius by this.
const RADIUS_GROWTH_FACTOR: u32 = 4;
/// The regions within this radius are planned apart from the others, so that they wait for no distant index page.
const NEAR_RADIUS: u32 = 4;
/// With a backlog that exceeds its limit by this many bytes, a miss fetches only what it needs.
const MAX_BACKLOG_EXCESS: i64 = 512 << 20;
/// Hydration starts at this read-around radius, which takes several misses, a large cache and spare capacity.
const HYDRATION_RADIUS: u32 = 3;
const MIN_HYDRATION_MISS_COUNT: u64 = 4;
/// Hydration uses parts of the credit up to this size.
const MAX_HYDRATION_CREDIT: u64 = 1 << 30;
/// Streams longer than this, which is 32 MiB, stay out of the history, since readahead serves them.
const MAX_RECORDED_STREAM_BLOCKS: u64 = 8192;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Distance {
    Near,
    /// Beyond [`NEAR_RADIUS`]. Small fragments are omitted, since on an aged disk each would take a GET.
    Far,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Hint {
    Readahead(Range<u32>),
    /// Regions, most useful first. Their whole size has been charged; see [`ReadTracker::refund_credit`].
    ReadAround(Vec<u32>, Distance),
    PageGroup(u32),
    /// The small fragments of a page group, up to the size of `region_count` regions, which has been charged.
    SmallFragments {
        group: u32,
        region_count: usize,
    },
    /// Not repeated until [`ReadTracker::finish_saving`].
    SaveHistory,
}

pub(crate) type Hints = SmallVec<[Hint; 1]>;

/// Has one bit for each chunk.
#[derive(Default)]
struct Region {
    read_chunks: u64,
    predicted_chunks: u64,
    has_read_around: bool,
    is_requested: bool,
}

pub(crate) struct ReadTracker {
    limits: PrefetchLimits,
    pub history: HistoryRecorder,
    /// Held while readahead is planned, so that the GETs of an earlier window extend to the later ones.
    pub readahead_lock: Arc<tokio::sync::Mutex<()>>,
    /// See [`super::WakePrefetch::admitted`].
    pub history_admitted: Option<CancellationToken>,
    is_saving: bool,
    regions: FxHashMap<u32, Region>,
    streams: Streams,
    page_groups: FxHashSet<u32>,
    hydrated_groups: FxHashSet<u32>,
    /// The bytes that read-around may still fetch. It bounds the amplification of reads that have no locality.
    credit: i64,
    /// Consecutive misses in one region count as one: they are concurrent reads, which one window serves.
    miss_count: u64,
    last_missed_region: Option<u32>,
    cold_chunk_count: u32,
}

fn get_chunk_bit(chunk: u32) -> u64 {
    1 << (chunk % REGION_CHUNKS)
}

impl ReadTracker {
    pub fn new(limits: PrefetchLimits) -> Self {
        Self {
            limits,
            history: HistoryRecorder::new(limits.recorded_chunk_count),
            readahead_lock: Arc::default(),
            history_admitted: None,
            is_saving: false,
            regions: FxHashMap::default(),
            streams: Streams::default(),
            page_groups: FxHashSet::default(),
            hydrated_groups: FxHashSet::default(),
            credit: limits.read_around_credit.strict_as::<i64>(),
            miss_count: 0,
            last_missed_region: None,
            cold_chunk_count: 0,
        }
    }

    /// Takes the history that the wake has prefetched. Until then, misses cause no read-around.
    pub fn set_history(&mut self, history: Arc<AccessHistory>) {
        for entry in &history.entries {
            self.regions.entry(entry.chunk / REGION_CHUNKS).or_default().predicted_chunks |= get_chunk_bit(entry.chunk);
        }
        self.history.set_previous(history);
        self.history_admitted = None;
    }

    /// Records a read of `blocks`. `get_spare_size` returns the bytes that the host can add to its prefetch.
    pub fn record_read(
        &mut self,
        blocks: &Range<u64>,
        get_spare_size: impl Fn() -> i64,
        readahead_chunk_count: u32,
    ) -> Hints {
        let mut hints = Hints::new();
        let (stream_length, readahead) = self.streams.record_read(blocks, readahead_chunk_count);
        if !readahead.is_empty() {
            self.visit_page_group(readahead.end + readahead_chunk_count, &mut hints);
            hints.push(Hint::Readahead(readahead));
        }
        if self.regions.len() > MAX_REGION_COUNT {
            self.regions.clear();
        }
        for chunk in get_chunk_range(blocks) {
            let region = self.regions.entry(chunk / REGION_CHUNKS).or_default();
            if region.read_chunks & get_chunk_bit(chunk) != 0 {
                continue;
            }
            region.read_chunks |= get_chunk_bit(chunk);
            let is_predicted = region.predicted_chunks & get_chunk_bit(chunk) != 0;
            // A hit shows that the guest is moving into prefetched data, so the window moves with it.
            let is_window_moved = !is_predicted && !region.has_read_around && self.cold_chunk_count > 0;
            self.cold_chunk_count = self.cold_chunk_count.saturating_sub(1);
            if is_window_moved && stream_length == 0 {
                self.read_around(chunk, false, get_spare_size(), &mut hints);
            }
            self.credit += CREDIT_PER_CHUNK;
            if stream_length <= MAX_RECORDED_STREAM_BLOCKS {
                self.history.record_chunk(chunk, is_predicted);
            }
            if !self.is_saving && self.history.is_stale() {
                self.is_saving = true;
                hints.push(Hint::SaveHistory);
            }
        }
        hints
    }

    pub fn is_read_ahead(&self, chunk: u32) -> bool {
        self.streams.is_read_ahead(chunk)
    }

    /// Records that a recorded read needs `chunk_count` chunks, from `chunk` on, that nothing had prefetched.
    pub fn record_miss(&mut self, chunk: u32, chunk_count: usize, spare_size: i64) -> Hints {
        let mut hints = Hints::new();
        let Some(history) = self.history.previous().cloned() else { return hints };
        self.credit = (self.credit - CREDIT_PER_CHUNK * chunk_count.strict_as::<i64>()).max(0) + CREDIT_PER_MISS;
        let region = chunk / REGION_CHUNKS;
        self.miss_count += u64::from(self.last_missed_region.replace(region) != Some(region));
        self.cold_chunk_count = COLD_CHUNK_COUNT;
        self.read_around(chunk, true, spare_size, &mut hints);
        if self.miss_count >= MIN_HYDRATION_MISS_COUNT
            && self.choose_radius(spare_size) >= Some(HYDRATION_RADIUS)
            && self.hydrated_groups.insert(get_page_group(chunk))
        {
            let region_count = (self.get_hydration_credit() / 3 / REGION_BYTES) as usize;
            self.credit -= (region_count as u64 * REGION_BYTES).strict_as::<i64>();
            hints.push(Hint::SmallFragments { group: get_page_group(chunk), region_count });
            if self.hydrated_groups.len() == 1 {
                self.hydrate_hot_regions(&history, &mut hints);
            }
        }
        hints
    }

    fn get_hydration_credit(&self) -> u64 {
        self.credit.saturating_as::<u64>().min(MAX_HYDRATION_CREDIT)
    }

    /// Whether a read that waits for the store should fetch its neighbors too.
    pub fn should_fetch_neighbors(&self, spare_size: i64) -> bool {
        self.choose_radius(spare_size + MAX_BACKLOG_EXCESS) > Some(0)
    }

    /// Returns the regions to prefetch on each side of a read, or `None` if the read should fetch only what it needs.
    fn choose_radius(&self, spare_size: i64) -> Option<u32> {
        let credit_radius = (self.credit >= REGION_BYTES.cast_signed()).then_some(self.credit / CREDIT_PER_RADIUS)?;
        let spare_radius =
            (spare_size >= -MAX_BACKLOG_EXCESS).then_some(spare_size / 2 / REGION_BYTES.cast_signed())?;
        // A single miss is no sign that others will follow.
        let exponent = self.miss_count.checked_sub(2);
        let miss_radius = exponent.map_or(0, |exponent| RADIUS_GROWTH_FACTOR.saturating_pow(exponent.saturating_as()));
        Some(self.limits.read_around_radius?.min(miss_radius).min(credit_radius.min(spare_radius).saturating_as()))
    }

    /// Only a miss requests regions again, since they may have been evicted.
    fn read_around(&mut self, chunk: u32, is_miss: bool, spare_size: i64, hints: &mut Hints) {
        self.credit = self.credit.min(self.limits.read_around_credit.strict_as::<i64>());
        let Some(radius) = self.choose_radius(spare_size) else { return };
        let center = chunk / REGION_CHUNKS;
        self.regions.entry(center).or_default().has_read_around = true;
        for (distance, offsets) in
            [(Distance::Near, 0..=radius.min(NEAR_RADIUS)), (Distance::Far, NEAR_RADIUS + 1..=radius)]
        {
            let sides = offsets.flat_map(|offset| [Some(center + offset), center.checked_sub(offset)]);
            let mut regions: Vec<u32> = sides.flatten().collect();
            regions.dedup();
            regions.retain(|region| {
                let was_requested = std::mem::replace(&mut self.regions.entry(*region).or_default().is_requested, true);
                is_miss || !was_requested
            });
            if !regions.is_empty() {
                self.request_regions(regions, distance, hints);
            }
        }
        if radius > 0 {
            self.visit_page_group(chunk, hints);
        }
    }

    /// Completes the regions that earlier wakes read from, hottest first, with up to half of the credit.
    fn hydrate_hot_regions(&mut self, history: &AccessHistory, hints: &mut Hints) {
        let mut heats: FxHashMap<u32, u32> = FxHashMap::default();
        for entry in &history.entries {
            *heats.entry(entry.chunk / REGION_CHUNKS).or_default() += u32::from(entry.heat);
        }
        let mut regions: Vec<u32> = heats.keys().copied().collect();
        regions.sort_by_key(|region| (u32::MAX - heats[region], *region));
        regions.truncate((self.get_hydration_credit() / 2 / REGION_BYTES) as usize);
        self.request_regions(regions, Distance::Near, hints);
    }

    fn request_regions(&mut self, regions: Vec<u32>, distance: Distance, hints: &mut Hints) {
        self.credit -= (regions.len() as u64 * REGION_BYTES).strict_as::<i64>();
        hints.push(Hint::ReadAround(regions, distance));
    }

    fn visit_page_group(&mut self, chunk: u32, hints: &mut Hints) {
        if self.page_groups.insert(get_page_group(chunk)) {
            hints.push(Hint::PageGroup(get_page_group(chunk)));
        }
    }

    /// Returns whether reads have paid for their read-around, which random reads do not.
    pub fn has_locality(&self) -> bool {
        self.credit >= REGION_BYTES.cast_signed() || self.limits.read_around_radius.is_none()
    }

    /// Replaces the charge for `region_count` regions by their actual `cost`.
    pub fn refund_credit(&mut self, region_count: usize, cost: u64) {
        self.credit += (region_count as u64 * REGION_BYTES).strict_as::<i64>() - cost.strict_as::<i64>();
    }

    /// Ends the saving that [`Hint::SaveHistory`] started, unless the history is stale again.
    pub fn finish_saving(&mut self) -> bool {
        self.is_saving = self.history.is_stale();
        !self.is_saving
    }
}
