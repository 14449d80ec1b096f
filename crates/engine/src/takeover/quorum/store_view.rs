//! What one log store has of one lane group, and which members the stores together show to be complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use az::StrictAs;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{GroupLane, LaneGroup, LogId};
use wakedisk_store::Class;

use crate::bucket::{LogStore, SlotId, SourceId};
use crate::error::{EngineError, Result};
use crate::takeover::Recoverer;
use crate::takeover::index::LogIndex;
use crate::takeover::seal::{HEADER_READS_PER_LANE, seal_and_read_lane};

#[derive(PartialEq)]
enum SlotContent {
    Records,
    Seal,
    Missing,
    /// The object exists, but its header does not decode. With the cause.
    Damaged(String),
}

/// Why a [`StoreView`] is out of date.
pub(super) enum Change {
    /// The store is being emptied or has returned to old content, which no missing record may show.
    LostSeal,
    Other,
}

pub(super) struct StoreView {
    pub log_store: Arc<LogStore>,
    /// The member that the store's marker names, whichever address reached it, or why the store does not count as one.
    /// It then only has evidence against others, and records that they lack.
    pub member: Result<usize, String>,
    /// With the ends that the store's slots prove.
    pub group: LaneGroup,
    slots: BTreeMap<SlotId, SlotContent>,
}

impl StoreView {
    /// Seals the lanes of the member that `log_store` turns out to be, and adds every record that it has of `group` to
    /// `index`. `store_index` is that of its address. Calls `record_progress` whenever the store has answered.
    pub async fn seal_and_read(
        recoverer: &Recoverer,
        log_store: Arc<LogStore>,
        store_index: usize,
        log_id: LogId,
        group: &LaneGroup,
        index: &Mutex<LogIndex>,
        record_progress: impl Fn(),
    ) -> Result<Self> {
        let marker = log_store.read_marker(Class::Recovery, log_id, group.number).await;
        let member = match marker.map(|member| member.unwrap_or(store_index)) {
            Ok(member) if group.iter_members().any(|other| other == member) => Ok(member),
            Ok(other) => Err(format!("it is log store {other}, which is not in the lane group")),
            Err(error @ EngineError::UnsupportedFormat(_)) => return Err(error),
            Err(error) => Err(error.to_string()),
        };
        record_progress();
        let slots = log_store.slots.clone();
        let view = Mutex::new(Self { log_store, member: member.clone(), group: group.clone(), slots: BTreeMap::new() });
        let read_slot = async |slot: SlotId| {
            let content = match recoverer.index_slot(&slots, log_id, slot, index).await {
                Ok(Some((mut commit, _permit))) => {
                    commit
                        .copies
                        .iter_mut()
                        .for_each(|copy| copy.location.source = SourceId::LogStore(store_index.strict_as()));
                    index.lock().raise_main_ends(commit.ends.get(group.floors.len()..).unwrap_or_default());
                    index.lock().raise_group_ends(commit.group_ends);
                    index.lock().insert_copies(commit.copies);
                    // Rule `CheckWitnessedEnds`.
                    raise_ends(&mut view.lock().group, &commit.ends);
                    SlotContent::Records
                }
                Ok(None) => SlotContent::Seal,
                Err(error @ EngineError::UnsupportedFormat(_)) => return Err(error),
                Err(error)
                    if error == EngineError::from_missing_object(&slot.format_key(log_id))
                        || error.is_store_inconsistent() =>
                {
                    SlotContent::Missing
                }
                Err(error) => SlotContent::Damaged(error.to_string()),
            };
            record_progress();
            let is_seal =
                matches!(content, SlotContent::Records | SlotContent::Seal).then_some(content == SlotContent::Seal);
            view.lock().slots.insert(slot, content);
            Ok(is_seal)
        };
        let read_lane = async |group_lane: GroupLane| {
            let is_own = member.as_ref().is_ok_and(|member| group_lane.is_stored_in(*member));
            let GroupLane { number: lane, slots: known_slots, .. } = group_lane;
            let list_lane = || {
                slots.list_lane_sizes(Class::Recovery, log_id, lane, known_slots.start).inspect(|_| record_progress())
            };
            let listing = slots.confirm_lane_listing(Class::Recovery, log_id, lane, known_slots.start, list_lane);
            let listed = listing.await;
            record_progress();
            if is_own {
                let slot = seal_and_read_lane(&slots, log_id, lane, known_slots, listed.last().copied(), 1, &read_slot)
                    .await?;
                record_progress();
                view.lock().slots.insert(SlotId { lane, slot }, SlotContent::Seal);
                return Ok(());
            }
            // Rule `ReadMisroutedSlots`: the host notices only later that an address reaches another store.
            let reads = stream::iter(listed).map(|(slot, _)| read_slot(SlotId { lane, slot }));
            reads.buffer_unordered(HEADER_READS_PER_LANE).map_ok(drop).try_collect().await
        };
        try_join_all(group.iter_lanes().map(read_lane)).await?;
        let mut view = view.into_inner();
        let ends = Vec::from_iter(group.iter_lanes().map(|lane| view.find_end(lane)));
        raise_ends(&mut view.group, &ends);
        Ok(view)
    }

    /// Only a seal in the lane's own store shows that the lane got commits below it.
    fn find_end(&self, group_lane: GroupLane) -> u64 {
        let lane = group_lane.number;
        let slots = self.slots.range(SlotId { lane, slot: 0 }..=SlotId { lane, slot: u64::MAX });
        let last_commit = slots.clone().rfind(|(_, content)| **content == SlotContent::Records).map(|(id, _)| id.slot);
        let first_seal = slots.clone().find(|(_, content)| **content == SlotContent::Seal).map(|(id, _)| id.slot);
        self.group.compute_proven_end(last_commit, first_seal.filter(|_| self.has_lane(&group_lane)))
    }

    /// Iterates over the damaged slots below the first seal of each of this member's lanes.
    fn iter_damaged_slots(&self, group: &LaneGroup) -> impl Iterator<Item = SlotId> {
        group.iter_lanes().filter(|lane| self.has_lane(lane)).flat_map(|GroupLane { number: lane, .. }| {
            let slots = self.slots.range(SlotId { lane, slot: 0 }..=SlotId { lane, slot: u64::MAX });
            let slots = slots.take_while(|(_, content)| **content != SlotContent::Seal);
            slots.filter(|(_, content)| matches!(content, SlotContent::Damaged(_))).map(|(id, _)| *id)
        })
    }

    fn has_lane(&self, lane: &GroupLane) -> bool {
        self.member.as_ref().is_ok_and(|member| lane.is_stored_in(*member))
    }

    pub async fn check_marker(&self, log_id: LogId) -> Result<(), Change> {
        let (log_store, group_number) = (&self.log_store, self.group.number);
        let Ok(member) = self.member else {
            // This only shows that the store answers.
            drop(log_store.read_marker(Class::Heartbeat, log_id, group_number).await);
            return Ok(());
        };
        log_store.check_marker(Class::Heartbeat, log_id, group_number, member).await.map_err(|_| Change::Other)
    }

    /// Rules `CheckMarkers` and `CheckSealsAfterLease`. Fails unless the store has exactly the slots that were read.
    pub async fn check_slots(&self, log_id: LogId) -> Result<(), Change> {
        let slots = &self.log_store.slots;
        let list_lane = async |GroupLane { number: lane, slots: known_slots, .. }| {
            let listed = slots.list_lane(Class::Recovery, log_id, lane, known_slots.start).await;
            Vec::from_iter(listed.into_iter().map(|slot| SlotId { lane, slot }))
        };
        let seals =
            Vec::from_iter(self.slots.iter().filter(|(_, content)| **content == SlotContent::Seal).map(|(id, _)| *id));
        let has_seal = async |id| matches!(slots.index_slot(Class::Recovery, log_id, id).await, Ok(None));
        let (listed, seals) =
            futures::join!(join_all(self.group.iter_lanes().map(list_lane)), join_all(seals.into_iter().map(has_seal)));
        self.check_marker(log_id).await?;
        if seals.contains(&false) {
            return Err(Change::LostSeal);
        }
        let listed = BTreeSet::from_iter(listed.concat());
        // A slot below a seal can be written late, if that seal was copied from a store that had the slot earlier.
        let unreadable = listed
            .iter()
            .filter(|id| matches!(self.slots.get(id), Some(SlotContent::Missing | SlotContent::Damaged(_))));
        let rereads = join_all(unreadable.map(|id| slots.index_slot(Class::Recovery, log_id, *id))).await;
        let is_unchanged = rereads.iter().all(Result::is_err)
            && listed.iter().all(|id| self.slots.contains_key(id))
            && self.slots.iter().all(|(id, content)| *content != SlotContent::Records || listed.contains(id));
        if is_unchanged { Ok(()) } else { Err(Change::Other) }
    }

    /// Rules `RefuseMissingZonalSlot` and `CheckPublishedEnds`. Describes a slot of this member, below the ends of
    /// `group`, that none of `views` has, or that it lacks itself if `group` is mirrored. A store without a marker is of
    /// use only if it has a misrouted slot of one of `views`.
    pub fn find_gap(&self, log_id: LogId, group: &LaneGroup, views: &[&Self]) -> Option<String> {
        if let Err(cause) = &self.member {
            let mut lanes = group.iter_lanes().filter(|lane| views.iter().any(|view| view.member == Ok(lane.member)));
            let has_slot = lanes.any(|lane| self.slots.keys().any(|id| id.lane == lane.number));
            return (group.is_mirrored || !has_slot).then(|| cause.clone());
        }
        let has_records =
            |views: &[&Self], id| views.iter().any(|view| view.slots.get(&id) == Some(&SlotContent::Records));
        let sources = if group.is_mirrored { &[self] } else { views };
        let lanes = group.iter_lanes().filter(|lane| self.has_lane(lane));
        let mut expected = lanes.flat_map(|lane| lane.slots.map(move |slot| SlotId { lane: lane.number, slot }));
        let gap = expected.find(|id| !has_records(sources, *id));
        // Rule `RefuseDamagedLastSlot`: no end covers a lane's last slot, which may have been acknowledged.
        let gap = gap.or_else(|| self.iter_damaged_slots(group).find(|id| !has_records(views, *id)))?;
        Some(match self.slots.get(&gap) {
            Some(SlotContent::Damaged(cause)) => cause.clone(),
            _ => format!("it has lost {}", gap.format_key(log_id)),
        })
    }
}

/// Raises the ends of `group` to `ends`, which are in the same order.
pub(super) fn raise_ends(group: &mut LaneGroup, ends: &[u64]) {
    group.ends.resize(group.floors.len(), 0);
    group.ends.iter_mut().zip(ends).for_each(|(end, other)| *end = (*end).max(*other));
}
