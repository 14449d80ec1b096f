//! A zonal bucket that loses single objects, or returns with old content.

use super::QuorumModel;
use super::state::{FAULTY_ZONE, MAX_LANE_COUNT, RECORD_COUNT, RecordMask, SLOT_COUNT, Slot, State};

/// A fault of the one zonal bucket that loses objects.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LossStep {
    DeleteSlot {
        lane: usize,
        slot: usize,
    },
    DeleteMarker,
    BackUp,
    /// Returns to the content of the latest backup, at first that of an unused bucket with its marker.
    Restore,
}

impl QuorumModel {
    fn iter_faulty_lanes(&self) -> impl Iterator<Item = usize> {
        (0..self.lane_buckets.len()).filter(|lane| self.lane_buckets[*lane] == FAULTY_ZONE)
    }

    pub(super) fn list_loss_steps(&self) -> impl Iterator<Item = LossStep> {
        self.iter_faulty_lanes()
            .flat_map(|lane| (0..SLOT_COUNT).map(move |slot| LossStep::DeleteSlot { lane, slot }))
            .chain([LossStep::DeleteMarker])
            .chain([LossStep::BackUp, LossStep::Restore].into_iter().filter(|_| self.has_old_content))
    }

    /// Returns the `next_slot` of each lane that can lose slots. That of the others would only add states.
    pub(super) fn get_ends(&self, state: &State) -> [u8; MAX_LANE_COUNT] {
        let mut ends = [0; MAX_LANE_COUNT];
        self.iter_faulty_lanes().for_each(|lane| ends[lane] = state.lanes[lane].next_slot);
        ends
    }

    pub(super) fn apply_loss_step(&self, state: &mut State, step: LossStep) {
        match step {
            LossStep::DeleteSlot { lane, slot } => self.replace_slot(state, lane, slot, Slot::Empty),
            LossStep::DeleteMarker => state.unmarked_zones = 1 << FAULTY_ZONE,
            LossStep::BackUp => {
                self.iter_faulty_lanes().for_each(|lane| state.lanes[lane].backup = state.lanes[lane].slots);
            }
            LossStep::Restore => {
                state.unmarked_zones = 0;
                for lane in self.iter_faulty_lanes() {
                    (0..SLOT_COUNT)
                        .for_each(|slot| self.replace_slot(state, lane, slot, state.lanes[lane].backup[slot]));
                }
            }
        }
    }

    /// Notes the exceptions of [`Self::has_silent_zone`] for a recoverer that has `found_records`.
    pub(super) fn record_undetectable_losses(&self, state: &mut State, found_records: RecordMask) {
        let history = &mut state.history;
        let found = (0..RECORD_COUNT).filter(|record| found_records & 1 << record != 0);
        let followed_records =
            found.fold(history.announced_records, |mask, record| mask | history.predecessors[record]);
        let held_records = state.acknowledged_records & !state.released_records;
        history.undetectable_records |= history.lost_records & held_records & !followed_records;
    }

    fn replace_slot(&self, state: &mut State, lane: usize, slot: usize, content: Slot) {
        if let previous @ Slot::Record(record) = std::mem::replace(&mut state.lanes[lane].slots[slot], content)
            && previous != content
            && self.has_silent_zone
        {
            state.history.lost_records |= 1 << record;
        }
    }
}
