//! The pack entries that are being fetched, so that concurrent requests for one entry share a GET.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, SetOnce};
use wakedisk_format::{Location, PackId};

use crate::error::Result;

#[derive(Clone)]
pub(crate) enum EntryData {
    Decoded(Bytes),
    /// As stored, and not yet verified.
    Encoded(Bytes),
}

/// An entry's data, set by the first request that has it. `None` tells the waiters to claim the entry again.
pub(crate) type EntryCell = Arc<SetOnce<Option<Result<EntryData>>>>;

/// The most urgent request that will fill a cell.
#[derive(Clone)]
pub(crate) enum Source {
    /// A request that a guest or an operator waits for.
    Demand,
    /// A request of a class that can be delayed for long.
    Background,
    /// A prefetch that may still be queued. Notifying it sends it at once.
    Prefetch(Arc<Notify>),
}

struct Claim {
    cell: EntryCell,
    source: Source,
    /// Whether a [`Source::Demand`] has asked for the entry.
    is_demanded: bool,
}

#[derive(Default)]
pub(crate) struct InFlight {
    claims: Mutex<FxHashMap<Location, Claim>>,
}

/// Entries of one pack, in order of offset, that one GET fetches. Dropping it releases them.
pub(crate) struct ClaimedRange {
    in_flight: Arc<InFlight>,
    pub entries: Vec<(Location, EntryCell)>,
}

impl ClaimedRange {
    pub fn get_pack(&self) -> PackId {
        self.entries[0].0.pack
    }

    /// Lists the entries that a read has asked for, and so gets without the cache.
    pub fn list_demanded_entries(&self) -> Vec<Location> {
        let (claims, locations) = (self.in_flight.claims.lock(), self.entries.iter().map(|(location, _)| *location));
        locations.filter(|location| claims.get(location).is_some_and(|claim| claim.is_demanded)).collect()
    }

    pub fn get_bytes(&self) -> Range<u64> {
        u64::from(self.entries[0].0.offset)..self.entries[self.entries.len() - 1].0.get_end()
    }
}

impl Drop for ClaimedRange {
    fn drop(&mut self) {
        let mut claims = self.in_flight.claims.lock();
        for (location, cell) in &self.entries {
            if let Entry::Occupied(claim) = claims.entry(*location)
                && Arc::ptr_eq(&claim.get().cell, cell)
            {
                claim.remove();
            }
            drop(cell.set(None));
        }
    }
}

impl InFlight {
    pub fn contains(&self, location: Location) -> bool {
        self.claims.lock().contains_key(&location)
    }

    /// Returns a cell for each of `locations`, and the entries that the caller has to fetch. Those include, for a
    /// [`Source::Demand`], entries that only a less urgent request is fetching: always if that is a background
    /// request, and if `may_overtake_prefetch` if it is a prefetch. A prefetch that is not overtaken is sent at once.
    pub fn claim_entries(
        &self,
        locations: &[Location],
        source: &Source,
        may_overtake_prefetch: bool,
    ) -> (Vec<EntryCell>, Vec<(Location, EntryCell)>) {
        let mut claimed = Vec::new();
        let mut claims = self.claims.lock();
        let claim_entry = |location: &Location| {
            let mut is_claimed = false;
            let claim = claims.entry(*location).or_insert_with(|| {
                is_claimed = true;
                Claim { cell: EntryCell::default(), source: source.clone(), is_demanded: false }
            });
            claim.is_demanded |= matches!(source, Source::Demand);
            match (source, &claim.source) {
                _ if claim.cell.initialized() => {}
                (Source::Demand, Source::Prefetch(demanded)) if !may_overtake_prefetch => demanded.notify_one(),
                (Source::Demand, Source::Prefetch(_) | Source::Background) => {
                    claim.source = Source::Demand;
                    is_claimed = true;
                }
                _ => {}
            }
            if is_claimed {
                claimed.push((*location, claim.cell.clone()));
            }
            claim.cell.clone()
        };
        (locations.iter().map(claim_entry).collect(), claimed)
    }

    /// `entries` come from [`Self::claim_entries`], and are not empty.
    pub fn guard_range(self: &Arc<Self>, entries: Vec<(Location, EntryCell)>) -> ClaimedRange {
        ClaimedRange { in_flight: self.clone(), entries }
    }
}
