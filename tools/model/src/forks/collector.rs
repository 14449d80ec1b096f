//! The steps of a collector: a pass over one disk's packs, their transfer to a successor, and the release of one pin.

use az::StrictAs;

use super::state::{Collector, DISK_COUNT, Head, PackSet, SNAPSHOT_COUNT, Snapshot, State};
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
                let head = state.heads[usize::from(key)].filter(|head| !head.is_reservation)?;
                if self.has_rule(Rule::ReadHeadBeforePins) {
                    // A pass that could change nothing, even without pins, is omitted.
                    let mut unpinned_state = *state;
                    self.delete_garbage(&mut unpinned_state, key, head, 0);
                    (unpinned_state != *state || self.can_transfer(head)).then_some(Collector::HasHead { key, head })?
                } else {
                    Collector::HasPinsBeforeHead { key, pinned_snapshots: state.list_pinned_snapshots(head.disk) }
                }
            }
            (CollectorStep::StartRelease { owner }, _) if self.has_rule(Rule::ReadOwnerBeforePins) => {
                self.read_owner(state, owner)?
            }
            (CollectorStep::StartRelease { owner }, _) => {
                (state.list_pinned_snapshots(owner) == 0).then_some(Collector::HasPinsBeforeOwner { owner })?
            }
            (_, Collector::HasHead { key, head }) => {
                self.delete_garbage(state, key, head, state.list_pinned_snapshots(head.disk))?;
                let mut pins = state.get_present_pins().filter(|(_, pin)| pin.parent_disk == head.disk);
                match (pins.next(), pins.next().filter(|_| self.has_rule(Rule::TransferOnlyToSoleFork))) {
                    (Some((owner, _)), None) if self.can_transfer(head) => Collector::Transferring { key, head, owner },
                    _ => Collector::Idle,
                }
            }
            (_, Collector::Transferring { key, head, owner }) => {
                if let Some(current) = state.heads[usize::from(key)].as_mut().filter(|current| **current == head) {
                    current.successor = Some(owner);
                    if head.is_tombstone {
                        current.snapshots = [Snapshot::Dropped; SNAPSHOT_COUNT];
                        current.previous_packs = [0; SNAPSHOT_COUNT];
                    }
                }
                Collector::Idle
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
        let Some(head) = state.heads[key].as_mut().filter(|head| head.disk == owner) else {
            return (!self.has_rule(Rule::KeepPinOfLostHead)).then_some(Collector::Releasing { owner });
        };
        if head.is_reservation {
            self.has_rule(Rule::CancelAbandonedReservations).then_some(())?;
            if self.has_rule(Rule::CancelBeforeRelease) {
                head.cancel_reservation();
            }
            return Some(Collector::HasOwnerTombstone { owner });
        }
        (head.is_tombstone || !self.has_rule(Rule::ReleaseOnlyDeletedOwner))
            .then_some(Collector::HasOwnerTombstone { owner })
    }

    /// Deletes the packs that `head` does not retain, and drops its marked snapshots that have no pin. An immediate
    /// deletion is the worst case: a pack that is reachable when a late deletion arrives is also reported here.
    fn delete_garbage(&self, state: &mut State, key: u8, head: Head, pinned_snapshots: u8) -> Option<Collector> {
        if let Some(successor) = head.successor.filter(|_| self.has_rule(Rule::SkipTransferredTombstone)) {
            if pinned_snapshots == 0 || self.is_empty_ancestor(state, head) || self.is_chain_finished(state, successor)
            {
                state.heads[usize::from(key)].as_mut()?.successor = None;
                state.delete_pin(successor);
            }
            return Some(Collector::Idle);
        }
        let pin_rule = if head.is_tombstone { Rule::RetainTombstoneSnapshots } else { Rule::RetainPinnedSnapshots };
        let mut root_packs = head.packs;
        for (id, snapshot) in head.snapshots.into_iter().enumerate() {
            let is_pinned = pinned_snapshots & (1 << id) != 0 && self.has_rule(pin_rule);
            if is_pinned && self.has_rule(Rule::RetainPreviousManifests) {
                root_packs |= head.previous_packs[id];
            } else if state.heads[usize::from(key)]?.previous_packs[id] == head.previous_packs[id] {
                state.heads[usize::from(key)].as_mut()?.previous_packs[id] = 0;
            }
            match snapshot {
                Snapshot::Unmarked(packs) if is_pinned || !head.is_tombstone => root_packs |= packs,
                Snapshot::Marked(packs) if is_pinned => root_packs |= packs,
                Snapshot::Marked(_) if self.has_rule(Rule::RestoreOnlyUnmarked) => {
                    state.heads[usize::from(key)].as_mut()?.snapshots[id] = Snapshot::Dropped;
                }
                _ => {}
            }
        }
        state.stored_packs &= !self.find_owned_packs(state, head) | root_packs;
        Some(Collector::Idle)
    }

    fn can_transfer(&self, head: Head) -> bool {
        self.has_transfers
            && head.successor.is_none()
            && (head.is_tombstone || !self.has_rule(Rule::TransferOnlyFromTombstone))
            && head.snapshots.iter().any(|snapshot| matches!(snapshot, Snapshot::Unmarked(_) | Snapshot::Marked(_)))
    }

    /// Returns whether the last successor of the disk `successor` needs nothing. No step undoes that, so it is read at once.
    fn is_chain_finished(&self, state: &State, successor: u8) -> bool {
        let Some(head) = state.heads.iter().flatten().find(|head| head.disk == successor) else { return false };
        match head.successor {
            Some(next) => self.is_chain_finished(state, next),
            None if self.has_rule(Rule::FinalizeAfterLastSuccessor) => head.is_final_tombstone(),
            None => head.is_tombstone,
        }
    }

    /// Returns whether the successor of `head` can name no pack of `head` or of its ancestors.
    fn is_empty_ancestor(&self, state: &State, head: Head) -> bool {
        let parent = head.parent_key.and_then(|key| state.heads[usize::from(key)]);
        (state.stored_packs & head.collectable_packs == 0 || !self.has_rule(Rule::FinalizeOnlyWithoutPacks))
            && parent.is_none_or(|parent| parent.is_final_tombstone() || !self.has_rule(Rule::FinalizeOnlyAfterParent))
    }

    /// Returns the collectable packs of `head`, and of the ancestors that have transferred theirs to it.
    fn find_owned_packs(&self, state: &State, head: Head) -> PackSet {
        let parent = head.parent_key.and_then(|key| state.heads[usize::from(key)]).filter(|parent| {
            parent.successor.is_some()
                && (parent.successor == Some(head.disk) || !self.has_rule(Rule::CompareSuccessorId))
        });
        head.collectable_packs | parent.map_or(0, |parent| self.find_owned_packs(state, parent))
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
