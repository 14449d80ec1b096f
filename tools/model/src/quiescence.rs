//! The head's `is_quiesced`, which lets a request end an interrupted attachment without `--discard-unflushed`.
//!
//! Writes are counted. A swap can take effect at any later time, for as long as its condition holds, and the holder learns of
//! that separately. A takeover can come at any time, and the holder may be alive and re-attach.

use stateright::{Model, Property};

pub const FLAG_IMPLIES_ALL_WRITES: &str = "a quiesced head has every write that its attachment has completed";
const MAX_WRITE_COUNT: u8 = 2;
const MAX_SWAP_COUNT: u8 = 5;

/// A protocol rule that [`QuiescenceModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The swap that sets the flag has every completed write.
    QuiesceOnlyWithAllWrites,
    /// Writes wait from before that swap is sent.
    DelayWritesBeforeFlag,
    /// They continue only once a swap that clears the flag is known to have taken effect.
    ClearFlagBeforeWrites,
    /// A swap that begins another attachment clears the flag.
    ClearFlagWithAttachment,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct QuiescenceModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Head {
    swap_count: u8,
    write_count: u8,
    is_quiesced: bool,
    is_released: bool,
}

/// The memory of the holder of the head's attachment. A replaced one can no longer swap the head.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Holder {
    known_head: Head,
    completed_count: u8,
    flushed_count: u8,
    are_writes_delayed: bool,
    pending_swap: Option<Head>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    head: Head,
    holder: Holder,
}

/// A transition of [`QuiescenceModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write,
    Flush,
    SendSwap {
        is_quiesced: bool,
    },
    ApplySwap,
    /// The holder learns the outcome. After a conflict, it re-attaches the disk and sends its swap again.
    ReadHead,
    TakeOver,
    Wake,
}

impl QuiescenceModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

fn build_swap(holder: &Holder, is_quiesced: bool) -> Head {
    let swap_count = holder.known_head.swap_count + 1;
    Head { swap_count, write_count: holder.flushed_count, is_quiesced, is_released: false }
}

impl Model for QuiescenceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, Flush, ReadHead]);
        if state.head.swap_count < MAX_SWAP_COUNT {
            actions.extend([
                SendSwap { is_quiesced: true },
                SendSwap { is_quiesced: false },
                ApplySwap,
                TakeOver,
                Wake,
            ]);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let State { head, holder } = &mut state;
        match action {
            Action::Write if !holder.are_writes_delayed && holder.completed_count < MAX_WRITE_COUNT => {
                holder.completed_count += 1;
            }
            Action::Flush if !head.is_released => holder.flushed_count = holder.completed_count,
            Action::SendSwap { is_quiesced } if holder.pending_swap.is_none() => {
                let has_all_writes = holder.flushed_count == holder.completed_count;
                (!is_quiesced || has_all_writes || !self.has_rule(Rule::QuiesceOnlyWithAllWrites)).then_some(())?;
                holder.are_writes_delayed = match is_quiesced {
                    true => holder.are_writes_delayed || self.has_rule(Rule::DelayWritesBeforeFlag),
                    false => holder.are_writes_delayed && self.has_rule(Rule::ClearFlagBeforeWrites),
                };
                holder.pending_swap = Some(build_swap(holder, is_quiesced));
            }
            Action::ApplySwap if *head == holder.known_head => *head = holder.pending_swap?,
            Action::ReadHead => {
                let swap = holder.pending_swap.filter(|_| *head != holder.known_head)?;
                holder.known_head = *head;
                match *head == swap {
                    true => (holder.pending_swap, holder.are_writes_delayed) = (None, swap.is_quiesced),
                    false => holder.pending_swap = Some(build_swap(holder, swap.is_quiesced)),
                }
            }
            Action::TakeOver if !head.is_released => {
                *head = Head {
                    swap_count: head.swap_count + 1,
                    write_count: holder.flushed_count,
                    is_released: true,
                    ..*head
                };
            }
            Action::Wake if head.is_released => {
                let is_quiesced = head.is_quiesced && !self.has_rule(Rule::ClearFlagWithAttachment);
                *head = Head { swap_count: head.swap_count + 1, is_quiesced, is_released: false, ..*head };
                let (completed_count, flushed_count) = (head.write_count, head.write_count);
                *holder = Holder { known_head: *head, completed_count, flushed_count, ..Holder::default() };
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FLAG_IMPLIES_ALL_WRITES, |_, State { head, holder }| {
                !head.is_quiesced || head.write_count == holder.completed_count
            }),
            Property::<Self>::sometimes("a quiesced disk with writes is taken over", |_, State { head, .. }| {
                head.is_quiesced && head.is_released && head.write_count > 0
            }),
        ]
    }
}
