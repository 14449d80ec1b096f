//! One lane of a mirrored lane group, whose slots are created in all three zonal buckets.
//!
//! Markers, ends, truncation and the changes of groups are in [`crate::quorum`]. No loss is exempt here, and the recoverer
//! has no evidence of one, except for a damaged header or the end in a main-bucket commit. It may use any two buckets, so
//! the third may be silent or destroyed.

use stateright::{Model, Property};

pub const RELEASED_HEADS_HAVE_EVERY_FLUSH: &str = "a released head includes every flush that is ever acknowledged";

const ZONE_COUNT: usize = 3;
const ALL_ZONES: ZoneMask = (1 << ZONE_COUNT) - 1;
/// The zone that loses objects. The zones are symmetric.
const FAULTY_ZONE: usize = 0;
/// Record `i` goes to slot `i`.
const RECORD_COUNT: usize = 2;
/// The last slot only ever holds a seal.
const SLOT_COUNT: usize = RECORD_COUNT + 1;

/// One bit for each zone.
type ZoneMask = u8;
type Lane = [Slot; SLOT_COUNT];

/// A protocol rule that [`MirrorModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A record is durable only once the PUTs to all three addresses have succeeded.
    WriteEveryStore,
    /// Those PUTs create one key with different bodies, so no bucket accepts two of them.
    CreateOneKeyInEveryStore,
    /// A bucket with a damaged slot counts only if a bucket that was read has that slot's record.
    RefuseDamagedLastSlot,
    /// A bucket counts only if it has every slot below the end that a commit in the main bucket lists.
    CheckGroupEnds,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Slot {
    #[default]
    Empty,
    /// With the index of the address to which it was sent.
    Record(usize),
    Damaged,
    Seal,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Recovery {
    sealed_zones: ZoneMask,
    /// What the recoverer has read from each bucket, with the seals that it has added since.
    views: [Option<Lane>; ZONE_COUNT],
    verified_zones: ZoneMask,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    buckets: [Lane; ZONE_COUNT],
    /// Also the slot that the host is writing.
    acknowledged_count: usize,
    /// The addresses that have confirmed that slot.
    confirmations: ZoneMask,
    /// The lane's end in the newest commit of the main bucket.
    listed_end: usize,
    /// The zones that [`Action::DamageSlot`] or [`Action::DeleteListedSlot`] has changed.
    changed_zones: ZoneMask,
    is_lease_expired: bool,
    /// `None` while the descriptor is `Active`.
    recovery: Option<Recovery>,
    /// The records in the released head.
    released_count: Option<usize>,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct MirrorModel {
    pub uses_lease: bool,
    /// One bucket loses any of its records and seals, one by one.
    pub has_gradual_loss: bool,
    /// The header of any record is damaged in any buckets.
    pub has_damage: bool,
    /// The host also commits to the main bucket, and any buckets lose records that such a commit followed.
    pub has_main_commits: bool,
    /// Each PUT of the host may reach any bucket.
    pub has_misrouting: bool,
    /// The recoverer runs release 0.3.0, which at first seals the lane only in the bucket with this index.
    pub old_recoverer_zone: Option<usize>,
    pub removed_rule: Option<Rule>,
}

/// A transition of [`MirrorModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Put {
        address: usize,
        zone: usize,
        is_answered: bool,
    },
    Acknowledge,
    DeleteSlot {
        slot: usize,
    },
    DamageSlot {
        zone: usize,
        slot: usize,
    },
    CommitToMainBucket,
    DeleteListedSlot {
        zone: usize,
        slot: usize,
    },
    /// Also starts again, as the same or another recoverer.
    BeginRecovery,
    Seal {
        zone: usize,
    },
    Read {
        zone: usize,
    },
    /// Seals the slot after the last record of any view.
    CopySeal {
        zone: usize,
    },
    WaitForLease,
    Verify {
        zone: usize,
    },
    Release,
}

fn find_end(lane: &Lane) -> usize {
    lane.iter().rposition(|slot| matches!(slot, Slot::Record(_) | Slot::Damaged)).map_or(0, |slot| slot + 1)
}

impl MirrorModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether `recovery` has read `zone`, and has no evidence that it lacks an acknowledged record.
    fn is_complete(&self, recovery: &Recovery, listed_end: usize, zone: usize) -> bool {
        let Some(view) = recovery.views[zone] else { return false };
        let has_record = |view: &Lane, slot: usize| matches!(view[slot], Slot::Record(_));
        let is_replaced = |slot| recovery.views.iter().flatten().any(|other| has_record(other, slot));
        let has_damage = (0..RECORD_COUNT).any(|slot| view[slot] == Slot::Damaged && !is_replaced(slot));
        let has_gap = (0..listed_end).any(|slot| !has_record(&view, slot));
        !(has_damage && self.has_rule(Rule::RefuseDamagedLastSlot) || has_gap && self.has_rule(Rule::CheckGroupEnds))
    }

    fn apply_host_action(&self, state: &mut State, action: Action) -> Option<()> {
        (state.acknowledged_count < RECORD_COUNT).then_some(())?;
        if let Action::Put { address, zone, is_answered } = action {
            let slot = &mut state.buckets[zone][state.acknowledged_count];
            match *slot {
                Slot::Empty => *slot = Slot::Record(address),
                Slot::Record(other) if other == address || !self.has_rule(Rule::CreateOneKeyInEveryStore) => {}
                _ => return None,
            }
            state.confirmations |= ZoneMask::from(is_answered) << address;
            return Some(());
        }
        let is_valid = if self.uses_lease { !state.is_lease_expired } else { state.recovery.is_none() };
        let required_count = if self.has_rule(Rule::WriteEveryStore) { 3 } else { 2 };
        (is_valid && state.confirmations.count_ones() >= required_count).then_some(())?;
        (state.acknowledged_count, state.confirmations) = (state.acknowledged_count + 1, 0);
        Some(())
    }

    fn apply_recovery_action(&self, state: &mut State, action: Action) -> Option<()> {
        let recovery = state.recovery.as_mut().filter(|_| state.released_count.is_none())?;
        let is_sealed_first = |zone| self.old_recoverer_zone.is_none_or(|other| other == zone);
        let has_all_views = recovery.views.iter().all(Option::is_some);
        match action {
            Action::Seal { zone } if is_sealed_first(zone) && recovery.sealed_zones & 1 << zone == 0 => {
                let end = find_end(&state.buckets[zone]);
                state.buckets[zone][end] = Slot::Seal;
                recovery.sealed_zones |= 1 << zone;
            }
            Action::Read { zone } if recovery.sealed_zones & 1 << zone != 0 || !is_sealed_first(zone) => {
                _ = recovery.views[zone].get_or_insert(state.buckets[zone]);
            }
            Action::CopySeal { zone } if has_all_views && !is_sealed_first(zone) => {
                let end = recovery.views.iter().flatten().map(find_end).max()?;
                (!matches!(state.buckets[zone][end], Slot::Record(_))).then_some(())?;
                (state.buckets[zone][end], recovery.views[zone].as_mut()?[end]) = (Slot::Seal, Slot::Seal);
                recovery.sealed_zones |= 1 << zone;
            }
            Action::WaitForLease => state.is_lease_expired = true,
            Action::Verify { zone } if recovery.views[zone] == Some(state.buckets[zone]) => {
                self.is_complete(recovery, state.listed_end, zone).then_some(())?;
                let is_fenced = has_all_views && recovery.sealed_zones == ALL_ZONES;
                (is_fenced || state.is_lease_expired || !self.uses_lease).then_some(())?;
                recovery.verified_zones |= 1 << zone;
            }
            Action::Release if recovery.verified_zones.count_ones() >= 2 => {
                let is_found =
                    |slot: &usize| recovery.views.iter().flatten().any(|view| matches!(view[*slot], Slot::Record(_)));
                state.released_count = Some((0..RECORD_COUNT).take_while(is_found).count());
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for MirrorModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for zone in 0..ZONE_COUNT {
            for address in (0..ZONE_COUNT).filter(|address| self.has_misrouting || *address == zone) {
                actions.extend([false, true].map(|is_answered| Put { address, zone, is_answered }));
            }
            actions.extend([Seal { zone }, Read { zone }, CopySeal { zone }, Verify { zone }]);
            for slot in 0..RECORD_COUNT {
                actions.extend(self.has_damage.then_some(DamageSlot { zone, slot }));
                actions.extend(self.has_main_commits.then_some(DeleteListedSlot { zone, slot }));
            }
        }
        actions.extend((0..SLOT_COUNT).filter(|_| self.has_gradual_loss).map(|slot| DeleteSlot { slot }));
        actions.extend(self.has_main_commits.then_some(CommitToMainBucket));
        actions.extend([Acknowledge, BeginRecovery, WaitForLease, Release]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Put { .. } | Action::Acknowledge => self.apply_host_action(&mut state, action)?,
            Action::DeleteSlot { slot } => state.buckets[FAULTY_ZONE][slot] = Slot::Empty,
            Action::DamageSlot { zone, slot } if matches!(state.buckets[zone][slot], Slot::Record(_)) => {
                (state.buckets[zone][slot], state.changed_zones) = (Slot::Damaged, state.changed_zones | 1 << zone);
            }
            Action::CommitToMainBucket if state.recovery.is_none() => state.listed_end = state.acknowledged_count,
            Action::DeleteListedSlot { zone, slot } if slot < state.listed_end => {
                (state.buckets[zone][slot], state.changed_zones) = (Slot::Empty, state.changed_zones | 1 << zone);
            }
            Action::BeginRecovery if state.released_count.is_none() => state.recovery = Some(Recovery::default()),
            _ => self.apply_recovery_action(&mut state, action)?,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RELEASED_HEADS_HAVE_EVERY_FLUSH, |_, state| {
                state.released_count.is_none_or(|released_count| released_count >= state.acknowledged_count)
            }),
            Property::<Self>::always("an intact bucket is complete", |model, state| {
                let Some(recovery) = &state.recovery else { return true };
                let mut zones = (0..ZONE_COUNT).filter(|zone| state.changed_zones & 1 << zone == 0);
                zones.all(|zone| recovery.views[zone].is_none() || model.is_complete(recovery, state.listed_end, zone))
            }),
            Property::<Self>::sometimes("every flush is recovered without one bucket", |_, state| {
                (state.acknowledged_count, state.released_count) == (RECORD_COUNT, Some(RECORD_COUNT))
                    && state.recovery.is_some_and(|recovery| recovery.views.contains(&None))
            }),
        ]
    }
}
