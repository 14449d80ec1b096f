//! Defragmentation: sorting the blocks of scattered packs by chunk. See `journal/aged-reads.md`.
//!
//! A pack of small random writes has a few blocks in every window of the disk, so a sequential read takes a GET for each
//! such pack and window. Once many of them are sorted together, a window is in one or two of the new packs.

use std::collections::BTreeMap;

use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, Head, Spread, WINDOW_CHUNK_COUNT};

use super::{MAX_VICTIM_COUNT, Victim, get_max_fragment_count};
use crate::config::EngineConfig;
use crate::gc::roots::Roots;

/// Defragmentation starts when it can save this many times `defragmentation_factor` GETs in each window, so that the
/// runs are written again for many packs at once.
const TRIGGER_FACTOR: u64 = 4;

fn count_gets(packs: &[(Spread, Victim)]) -> u64 {
    packs.iter().map(|(spread, _)| u64::from(spread.window_count)).sum()
}

/// Returns the `candidates` to sort. The disk's pages have `page_bytes`.
///
/// Blocks of different manifests are never sorted together. Each manifest's victims take at least
/// `defragmentation_factor` times as many GETs as the disk has windows, and as they fill packs. The new packs take at
/// most the sum of those two numbers, so the GETs decrease and defragmentation ends.
pub(super) fn choose_scattered_victims(
    config: &EngineConfig,
    head: &Head,
    roots: &Roots,
    candidates: Vec<Victim>,
    page_bytes: u64,
) -> Vec<Victim> {
    let mut groups = BTreeMap::<usize, Vec<(Spread, Victim)>>::new();
    for mut victim in candidates {
        if let Some((manifest_index, spread)) = roots.find_scattered_pack(victim.pack) {
            victim.is_scattered = true;
            groups.entry(manifest_index).or_default().push((spread, victim));
        }
    }
    let window_count = head.size.div_ceil(u64::from(WINDOW_CHUNK_COUNT) * CHUNK_SIZE);
    let min_get_count = config.index.defragmentation_factor * window_count;
    groups.retain(|_, packs| count_gets(packs) >= min_get_count);
    if groups.values().map(|packs| count_gets(packs)).sum::<u64>() < TRIGGER_FACTOR * min_get_count {
        return Vec::new();
    }

    let (mut victims, mut block_count) = (Vec::new(), 0);
    for mut packs in groups.into_values() {
        packs.sort_by_key(|(spread, _)| spread.block_count / spread.window_count);
        packs.truncate(MAX_VICTIM_COUNT - victims.len());
        let mut total_count = block_count;
        packs.retain(|(spread, _)| {
            let is_within_limit = total_count + u64::from(spread.block_count) <= get_max_fragment_count(config);
            total_count += if is_within_limit { spread.block_count.into() } else { 0 };
            is_within_limit
        });
        if count_gets(&packs) >= min_get_count {
            block_count = total_count;
            victims.extend(packs.into_iter().map(|(_, victim)| victim));
        }
    }
    // Every run that names a victim is written again, which may be all of them.
    if block_count * (BLOCK_SIZE as u64) < page_bytes { Vec::new() } else { victims }
}
