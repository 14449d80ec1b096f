//! The steps of a collector: a pass over one disk's packs, and the release of one pin.

use az::StrictAs;

use super::state::{Collector, DISK_COUNT, Head, Snapshot, State};
use super::{ForkModel, Rule};

/// A step of one collector.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CollectorStep {
    StartPass {
        key: u8,
    },
    StartRelease {
        owner: u8,
    },
    /// Sends the next request of the pass or release in progress.
    Continue,
}

impl ForkModel {
    pub(super) fn list_collector_steps(&self, state: &State, index: usize, mut add: impl FnMut(CollectorStep)) {
        if state.collectors[index] != Collector::Idle {
            return add(CollectorStep::Continue);
        }
        (0..DISK_COUNT.strict_as::<u8>()).for_each(|key| add(CollectorStep::StartPass { key }));
        state.get_present_pins().for_each(|(owner, _)| add(CollectorStep::StartRelease { owner }));
    }

    /// Returns the next state of `collector`, or `None` if `step` is not enabled.
    pub(super) fn apply_collector_step(
        &self,
        state: &mut State,
        collector: Collector,
        step: CollectorStep,
    ) -> Option<Collector> {
        Some(match (step, collector) {
            (CollectorStep::StartPass { key }, _) => {
                let head = state.heads[usize::from(key)]?;
                let disk = head.disk?;
                if self.has_rule(Rule::ReadHeadBeforePins) {
                    // A pass that could change nothing, even without pins, is omitted.
                    let mut unpinned_state = *state;
                    self.delete_garbage(&mut unpinned_state, key, head, 0);
                    (unpinned_state != *state).then_some(Collector::HasHead { key, head })?
                } else {
                    Collector::HasPinsBeforeHead { key, pinned_snapshots: state.list_pinned_snapshots(disk) }
                }
            }
            (CollectorStep::StartRelease { owner }, _) if self.has_rule(Rule::ReadOwnerBeforePins) => {
                self.read_owner(state, owner)?
            }
            (CollectorStep::StartRelease { owner }, _) => {
                (state.list_pinned_snapshots(owner) == 0).then_some(Collector::HasPinsBeforeOwner { owner })?
            }
            (_, Collector::HasHead { key, head }) => {
                self.delete_garbage(state, key, head, state.list_pinned_snapshots(head.disk?))?
            }
            (_, Collector::HasPinsBeforeHead { key, pinned_snapshots }) => {
                self.delete_garbage(state, key, state.heads[usize::from(key)]?, pinned_snapshots)?
            }
            (_, Collector::HasOwnerTombstone { owner }) => {
                let is_pinned =
                    state.list_pinned_snapshots(owner) != 0 && self.has_rule(Rule::ReleaseOnlyUnpinnedOwner);
                if is_pinned { Collector::Idle } else { Collector::Releasing { owner } }
            }
            (_, Collector::HasPinsBeforeOwner { owner }) => match self.read_owner(state, owner) {
                Some(Collector::HasOwnerTombstone { .. }) => Collector::Releasing { owner },
                next_collector => next_collector.unwrap_or_default(),
            },
            (_, Collector::Releasing { owner }) => {
                state.delete_pin(owner);
                Collector::Idle
            }
            (_, Collector::Idle) => return None,
        })
    }

    /// Reads the head key that the pin of `owner` names. Returns `None` if the pin must stay.
    fn read_owner(&self, state: &mut State, owner: u8) -> Option<Collector> {
        let key = usize::from(state.pins[usize::from(owner)]?.owner_key);
        match state.heads[key] {
            None => {
                if self.has_rule(Rule::FenceAbsentOwner) {
                    state.heads[key] = Some(Head { is_tombstone: true, ..Head::default() });
                }
                self.has_rule(Rule::ReleaseAbandonedPins).then_some(Collector::Releasing { owner })
            }
            Some(head) if head.disk != Some(owner) && self.has_rule(Rule::CompareOwnerId) => {
                self.has_rule(Rule::ReleaseAbandonedPins).then_some(Collector::Releasing { owner })
            }
            Some(head) => (head.is_tombstone || !self.has_rule(Rule::ReleaseOnlyDeletedOwner))
                .then_some(Collector::HasOwnerTombstone { owner }),
        }
    }

    /// Deletes the packs that `head` does not retain, and drops its marked snapshots that have no pin. An immediate
    /// deletion is the worst case: a pack that is reachable when a late deletion arrives is also reported here.
    fn delete_garbage(&self, state: &mut State, key: u8, head: Head, pinned_snapshots: u8) -> Option<Collector> {
        let pin_rule = if head.is_tombstone { Rule::RetainTombstoneSnapshots } else { Rule::RetainPinnedSnapshots };
        let mut root_packs = head.packs;
        for (id, snapshot) in head.snapshots.into_iter().enumerate() {
            let is_pinned = pinned_snapshots & (1 << id) != 0 && self.has_rule(pin_rule);
            match snapshot {
                Snapshot::Unmarked(packs) if is_pinned || !head.is_tombstone => root_packs |= packs,
                Snapshot::Marked(packs) if is_pinned => root_packs |= packs,
                Snapshot::Marked(_) if self.has_rule(Rule::RestoreOnlyUnmarked) => {
                    state.heads[usize::from(key)].as_mut()?.snapshots[id] = Snapshot::Dropped;
                }
                _ => {}
            }
        }
        state.stored_packs &= !head.collectable_packs | root_packs;
        Some(Collector::Idle)
    }

    /// Continues from `state` with every fork crashed and one collector, until a round of passes changes nothing.
    pub(super) fn collect_until_stable(&self, mut state: State) -> State {
        loop {
            let previous_state = state;
            let releases = previous_state.get_present_pins().map(|(owner, _)| CollectorStep::StartRelease { owner });
            for step in releases.chain((0..DISK_COUNT.strict_as::<u8>()).map(|key| CollectorStep::StartPass { key })) {
                let mut collector = self.apply_collector_step(&mut state, Collector::Idle, step);
                while let Some(current) = collector {
                    collector = self.apply_collector_step(&mut state, current, CollectorStep::Continue);
                }
            }
            if state == previous_state {
                return state;
            }
        }
    }
}
