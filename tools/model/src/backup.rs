//! A copy of the bucket that is made key by key, while one disk is woken, flushed, slept and taken over.
//!
//! The log has one lane, whose slot `n` has generation `n + 1`. A holder's number is its epoch.

use stateright::{Model, Property};

pub const LOSS_IS_REPORTED: &str = "a disk that wakes in the copy has every flush from before the copy began";
pub const INTACT_BUCKET_IS_ACCEPTED: &str = "no wake in the original or in an atomic copy reports damage";

const SLOT_COUNT: usize = 2;
const EPOCH_COUNT: usize = 2;
/// The minimum generation of a holder that has released its disk.
const RELEASED: usize = usize::MAX;

/// A protocol rule that [`BackupModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The heartbeat whose floors rely on a checkpoint of the head also has its generation.
    PublishHeadGenerations,
    /// The descriptor keeps the numbers of the holders that have released their disks.
    PublishReleasedHolders,
    /// A `Recovered` descriptor lists the epochs whose records the takeover has published.
    ListReleasedEpochs,
    /// A head counts as outdated only if it was read after the descriptor.
    RereadOutdatedHead,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct BackupModel {
    /// The head is copied first, and the descriptor last. Otherwise the order is arbitrary.
    pub is_in_key_order: bool,
    /// Flushes count only if a heartbeat followed them before the copy began.
    pub is_heartbeat_required: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Head {
    is_held: bool,
    epoch: usize,
    generation: usize,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Descriptor {
    is_sealed: bool,
    is_recovered: bool,
    floor: usize,
    end: usize,
    /// By epoch.
    min_generations: [usize; EPOCH_COUNT + 1],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Bucket {
    head: Head,
    /// The epoch of each record.
    slots: [Option<usize>; SLOT_COUNT],
    descriptor: Descriptor,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    original: Bucket,
    acknowledged: usize,
    /// What the holder's next heartbeat publishes.
    next_descriptor: Descriptor,
    /// The head that a wake in the original has read.
    observed_head: Head,
    copy: Bucket,
    /// For the head, each slot, and the descriptor.
    is_copied: [bool; SLOT_COUNT + 2],
    /// Set when the copy begins.
    required_generation: Option<usize>,
}

/// A transition of [`BackupModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Wake,
    Flush,
    Checkpoint,
    Sleep,
    /// Another disk's records may delay this.
    RaiseFloor,
    Heartbeat,
    DeleteSlot(usize),
    Seal,
    ReleaseHead,
    FinishRecovery,
    ReadHead,
    CopyKey(usize),
}

impl Descriptor {
    fn is_outdated(&self, head: Head) -> bool {
        head.is_held && head.generation < self.min_generations[head.epoch]
    }
}

impl Bucket {
    /// Returns the generation with which the disk wakes, or `None` if it is reported as damaged.
    fn recover_disk(&self) -> Option<usize> {
        let Self { mut head, slots, descriptor } = *self;
        if head.is_held && !descriptor.is_recovered {
            let end = slots.iter().rposition(Option::is_some).map_or(0, |slot| slot + 1).max(descriptor.end);
            (descriptor.floor..end).try_for_each(|slot| slots[slot].map(drop))?;
            while head.generation >= descriptor.floor && slots.get(head.generation) == Some(&Some(head.epoch)) {
                head.generation += 1;
            }
        }
        (!descriptor.is_outdated(head)).then_some(head.generation)
    }
}

impl BackupModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn copy_key(&self, state: &mut State, index: usize) {
        let generation = if self.is_heartbeat_required { state.original.descriptor.end } else { state.acknowledged };
        state.required_generation.get_or_insert(generation);
        state.is_copied[index] = true;
        match index {
            0 => state.copy.head = state.original.head,
            1..=SLOT_COUNT => state.copy.slots[index - 1] = state.original.slots[index - 1],
            _ => state.copy.descriptor = state.original.descriptor,
        }
    }
}

impl Model for BackupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Wake, Flush, Checkpoint, Sleep, RaiseFloor, Heartbeat]);
        actions.extend([Seal, ReleaseHead, FinishRecovery, ReadHead]);
        actions.extend((0..SLOT_COUNT).map(DeleteSlot));
        let remaining_keys = (0..state.is_copied.len()).filter(|index| !state.is_copied[*index]);
        actions.extend(remaining_keys.take(if self.is_in_key_order { 1 } else { usize::MAX }).map(CopyKey));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let (Bucket { head, slots, descriptor }, next) = (&mut state.original, &mut state.next_descriptor);
        let has_records = head.is_held && slots.iter().skip(descriptor.floor).any(Option::is_some);
        match action {
            Action::Wake if !head.is_held && head.epoch < EPOCH_COUNT => {
                (head.is_held, head.epoch) = (true, head.epoch + 1);
            }
            Action::Flush if head.is_held && !descriptor.is_sealed && state.acknowledged < SLOT_COUNT => {
                slots[state.acknowledged] = Some(head.epoch);
                state.acknowledged += 1;
            }
            Action::Checkpoint if head.is_held => {
                head.generation = state.acknowledged;
                if self.has_rule(Rule::PublishHeadGenerations) {
                    next.min_generations[head.epoch] = head.generation;
                }
            }
            Action::Sleep if head.is_held => {
                (head.is_held, head.generation) = (false, state.acknowledged);
                next.min_generations[head.epoch] =
                    if self.has_rule(Rule::PublishReleasedHolders) { RELEASED } else { 0 };
            }
            Action::RaiseFloor if !descriptor.is_sealed => next.floor = head.generation,
            Action::Heartbeat if !descriptor.is_sealed => *descriptor = Descriptor { end: state.acknowledged, ..*next },
            Action::DeleteSlot(slot) if slot < descriptor.floor || descriptor.is_recovered => slots[slot] = None,
            Action::Seal => descriptor.is_sealed = true,
            Action::ReleaseHead if descriptor.is_sealed && !descriptor.is_recovered && has_records => {
                (head.is_held, head.generation) = (false, previous_state.original.recover_disk()?);
            }
            Action::FinishRecovery if descriptor.is_sealed && !descriptor.is_recovered && !has_records => {
                descriptor.is_recovered = true;
                if self.has_rule(Rule::ListReleasedEpochs) {
                    for epoch in slots.iter().skip(descriptor.floor).flatten() {
                        descriptor.min_generations[*epoch] = RELEASED;
                    }
                }
            }
            Action::ReadHead => state.observed_head = *head,
            Action::CopyKey(index) => self.copy_key(&mut state, index),
            _ => return None,
        }
        // The wake in the original and the copy are independent, so no behavior needs both.
        let has_both = state.observed_head != Head::default() && state.required_generation.is_some();
        (state != *previous_state && !has_both).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LOSS_IS_REPORTED, |_, state| {
                state.is_copied.contains(&false)
                    || state.copy.recover_disk().is_none_or(|generation| Some(generation) >= state.required_generation)
            }),
            Property::<Self>::always(
                INTACT_BUCKET_IS_ACCEPTED,
                |model, State { original, observed_head, acknowledged, .. }| {
                    let head = if model.has_rule(Rule::RereadOutdatedHead) { original.head } else { *observed_head };
                    !original.descriptor.is_outdated(head) && original.recover_disk() == Some(*acknowledged)
                },
            ),
            Property::<Self>::sometimes("the records in the copy make up for an outdated head", |_, state| {
                !state.is_copied.contains(&false)
                    && state.copy.descriptor.is_outdated(state.copy.head)
                    && state.copy.recover_disk().is_some()
            }),
        ]
    }
}
