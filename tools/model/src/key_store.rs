//! One tenant's record in the key store and its marker in the main bucket, under concurrent commands.
//!
//! A command can fail at any step, and the swap that it has prepared can still land. The record can be lost or rolled back,
//! and then returns as it was. The key store can move to a copy. A reader uses a record that is at most one tick old.

use stateright::{Model, Property};

pub const DATA_IS_READABLE: &str = "a reader has the key of all data";
pub const KEYS_SURVIVE: &str = "every key that has encrypted data survives";
pub const ONE_KEY_STORE: &str = "all used keys are in one key store";
pub const STATE_HOLDS: &str = "the tenant has the state that the last command has acknowledged";

/// A protocol rule that [`KeyStoreModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A new data key becomes active only once every usable copy of the record has it.
    PublishKeyBeforeUse,
    /// A data key becomes active only once the marker records it.
    RecordKeyBeforeUse,
    /// Loads, rotations, rewraps and moves refuse a record that lacks the marker's key.
    RefuseOutdatedRecord,
    /// A creation refuses a tenant that has a finished marker, and no record.
    CreateOnlyWithoutMarker,
    /// A creation reads the master key's record again after its write, and rewraps the keys if that has changed.
    RewrapAfterWrite,
    /// A rewrap rewrites a pending marker, so that the creation reads the master key's record again.
    FencePendingCreation,
    /// The master key for a swap of the record is read after the version that the swap expects.
    ReadMasterKeyAfterRecord,
    /// A rewrap compares the record with the marker after its swap.
    CheckMarkerAfterRewrap,
    /// A command swaps each object even if that has the requested content.
    AlwaysWriteNonce,
    /// The tenant is disabled if its marker is, whatever the record says.
    MarkerDecidesState,
    /// A creation uses only the key store that the main bucket names. The first one to be used is named there.
    BindKeyStore,
    /// Commands write only the copy that the main bucket names, and none during a move.
    WriteOnlyBoundCopy,
    /// A move rewrites the marker when it compares the copy with it.
    FenceMarkersBeforeMove,
    /// Only the cluster that the key store names writes it.
    WriteOnlyAsOwner,
}

/// Data keys are bits. Commands write the original key store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    Create { key: u8 },
    Rotate { key: u8 },
    Rewrap { master_key: u8 },
    SetState { is_disabled: bool },
    Move,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct KeyStoreModel {
    pub removed_rule: Option<Rule>,
    /// Unless one creates the key 1, the tenant exists with that key, and for another creation with an empty marker. Each
    /// `SetState` begins after the previous one has ended.
    pub commands: &'static [Command],
    pub has_loss: bool,
    pub has_rollback: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Record {
    nonce: u8,
    keys: u8,
    active_key: u8,
    master_key: u8,
    is_disabled: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Marker {
    nonce: u8,
    /// Zero while the creation is pending, or if release 0.5.0 has written it.
    key: u8,
    is_pending: bool,
    is_disabled: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct MasterRecord {
    nonce: u8,
    key: u8,
}

/// A conditional write with the expected and the new value.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Swap {
    Record(Option<Record>, Record),
    Marker(Option<Marker>, Marker),
    Master(MasterRecord, MasterRecord),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    step: u8,
    has_ended: bool,
    /// What earlier steps have read.
    marker: Option<Marker>,
    record: Option<Record>,
    master_key: u8,
    /// The swap in flight, and the step at which the command continues if it is refused.
    swap: Option<(Swap, u8)>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    record: Option<Record>,
    marker: Option<Marker>,
    master: MasterRecord,
    processes: Vec<Process>,
    /// An earlier version of the record, for a rollback or as the destination of a move.
    copy: Option<Option<Record>>,
    /// The current record, while the key store has an outdated one or none.
    displaced_record: Option<Record>,
    has_had_fault: bool,
    is_move_announced: bool,
    /// The original key store is deleted, and `copy` is the key store.
    is_moved: bool,
    /// Whether the main bucket names the other key store, that of a host with a wrong setting.
    is_bound_to_other: Option<bool>,
    has_other_tenant: bool,
    used_keys: u8,
    /// Hosts have erased every other master key.
    only_master_key: Option<u8>,
    /// Whether the last command, which was acknowledged, has disabled the tenant.
    acknowledged_state: Option<bool>,
    /// The ticks since a data key was last added, up to 2.
    new_key_age: u8,
    /// The reader's copy of the keys, and its age in ticks, up to 2.
    read_keys: Option<(u8, u8)>,
    has_read_failed: bool,
}

/// A transition of [`KeyStoreModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Advance(usize),
    Fail(usize),
    CreateInOtherStore,
    DestroyFromOtherCluster,
    CopyStore,
    LoseRecord,
    RollBackRecord,
    RestoreRecord,
    Tick,
    WriteData,
    ReadData,
}

enum Outcome {
    Continue,
    Send(Swap, u8),
    Succeed,
    Refuse,
}

impl KeyStoreModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn bind_store(&self, state: &mut State, is_other: bool) -> bool {
        *state.is_bound_to_other.get_or_insert(is_other) == is_other || !self.has_rule(Rule::BindKeyStore)
    }

    fn is_authorized(&self, state: &State) -> bool {
        !state.is_move_announced || !self.has_rule(Rule::WriteOnlyBoundCopy)
    }

    fn check_record(&self, marker: Option<Marker>, record: Option<Record>) -> Option<Record> {
        let key = marker.filter(|_| self.has_rule(Rule::RefuseOutdatedRecord)).map_or(0, |marker| marker.key);
        record.filter(|record| record.keys & key == key)
    }

    fn is_disabled(&self, state: &State) -> bool {
        state.marker.is_some_and(|marker| marker.is_disabled && self.has_rule(Rule::MarkerDecidesState))
            || state.record.is_some_and(|record| record.is_disabled)
    }

    fn load_record(&self, state: &State) -> Option<Record> {
        let marker = state.marker.filter(|marker| marker.key != 0 && !self.is_disabled(state))?;
        self.check_record(Some(marker), state.record)
    }

    fn send_swap(&self, swap: Swap, retry_step: u8) -> Outcome {
        let is_unchanged = match swap {
            Swap::Record(old, new) => old == Some(new),
            Swap::Marker(old, new) => old == Some(new),
            Swap::Master(old, new) => old == new,
        };
        match is_unchanged && !self.has_rule(Rule::AlwaysWriteNonce) {
            true => Outcome::Continue,
            false => Outcome::Send(swap, retry_step),
        }
    }

    /// The step of a creation or a rewrap that follows its read of the record.
    fn wrap_record(&self, state: &State, process: &Process, retry_step: u8) -> Option<Outcome> {
        let old = self.check_record(process.marker, process.record)?;
        let master_key =
            if self.has_rule(Rule::ReadMasterKeyAfterRecord) { state.master.key } else { process.master_key };
        Some(self.send_swap(Swap::Record(Some(old), Record { master_key, ..old }), retry_step))
    }

    fn advance_creation(&self, state: &mut State, process: &mut Process, key: u8) -> Option<Outcome> {
        match process.step {
            0 if !self.bind_store(state, false) || !self.is_authorized(state) => return None,
            0 => {
                process.master_key = state.master.key;
                if state.marker.is_none() {
                    return Some(Outcome::Send(
                        Swap::Marker(None, Marker { is_pending: true, ..Marker::default() }),
                        0,
                    ));
                }
            }
            1 if state.record.is_none() => {
                (state.marker?.is_pending || !self.has_rule(Rule::CreateOnlyWithoutMarker)).then_some(())?;
                let record = Record { keys: key, active_key: key, master_key: process.master_key, ..Record::default() };
                return Some(Outcome::Send(Swap::Record(None, record), 1));
            }
            1 => {}
            2 => process.marker = state.marker,
            3 => process.record = state.record.filter(|_| self.is_authorized(state)),
            4 if self.has_rule(Rule::RewrapAfterWrite) && process.record?.master_key != state.master.key => {
                return self.wrap_record(state, process, 3);
            }
            4 => drop(self.check_record(process.marker, process.record)?),
            5 => {
                let old = process.marker?;
                let key = if old.key == 0 { process.record?.active_key } else { old.key };
                return Some(Outcome::Send(Swap::Marker(Some(old), Marker { key, is_pending: false, ..old }), 2));
            }
            _ => return Some(Outcome::Succeed),
        }
        Some(Outcome::Continue)
    }

    fn advance_rotation(&self, state: &State, process: &mut Process, key: u8) -> Option<Outcome> {
        let record = self.check_record(process.marker, state.record);
        let record_with_key = record.filter(|record| record.keys & key != 0);
        Some(match process.step {
            0 | 2 => {
                process.marker = Some(state.marker.filter(|marker| marker.key != 0)?);
                Outcome::Continue
            }
            1 | 3 if !self.is_authorized(state) => Outcome::Refuse,
            1 => Outcome::Send(Swap::Record(record, Record { keys: record?.keys | key, ..record? }), 1),
            3 if !self.has_rule(Rule::RecordKeyBeforeUse) => Outcome::Continue,
            3 => {
                // The marker has the bits of all recorded keys, for which the newest one stands.
                let (old, keys) = (process.marker?, record_with_key?.keys);
                Outcome::Send(Swap::Marker(Some(old), Marker { key: old.key | (keys & key), ..old }), 2)
            }
            4 => Outcome::Send(Swap::Record(record, Record { active_key: key, ..record_with_key? }), 4),
            _ => Outcome::Succeed,
        })
    }

    fn advance_rewrap(&self, state: &mut State, process: &mut Process, master_key: u8) -> Option<Outcome> {
        let is_pending = process.marker.is_none_or(|marker| marker.is_pending);
        match process.step {
            0 => {
                (state.only_master_key, process.master_key) = (None, master_key);
                let new = MasterRecord { key: master_key, ..state.master };
                return Some(self.send_swap(Swap::Master(state.master, new), 0));
            }
            1 => {
                process.marker = state.marker;
                if let Some(marker @ Marker { is_pending: true, .. }) = state.marker
                    && self.has_rule(Rule::FencePendingCreation)
                {
                    return Some(Outcome::Send(Swap::Marker(Some(marker), marker), 1));
                }
            }
            2 => process.record = state.record,
            3 if is_pending && process.record.is_none() => {}
            3 => return self.wrap_record(state, process, 2),
            4 if is_pending || !self.has_rule(Rule::CheckMarkerAfterRewrap) => {}
            4 => drop(self.check_record(state.marker, process.record)?),
            // The last swap takes effect at once: a late one changes no key.
            _ => {
                (state.master.key == master_key && !process.has_ended).then_some(())?;
                state.master.nonce += u8::from(self.has_rule(Rule::AlwaysWriteNonce));
                state.only_master_key = Some(master_key);
                return Some(Outcome::Succeed);
            }
        }
        Some(Outcome::Continue)
    }

    fn advance_state_change(&self, state: &mut State, process: &Process, is_disabled: bool) -> Option<Outcome> {
        Some(match process.step {
            0 => {
                state.acknowledged_state = None;
                self.send_swap(Swap::Marker(state.marker, Marker { is_disabled, ..state.marker? }), 0)
            }
            1 => self.send_swap(Swap::Record(state.record, Record { is_disabled, ..state.record? }), 1),
            _ => {
                state.acknowledged_state = Some(is_disabled);
                Outcome::Succeed
            }
        })
    }

    fn advance_move(&self, state: &mut State, process: &Process) -> Option<Outcome> {
        match (process.step, state.marker) {
            (0, _) => state.is_move_announced = state.copy.map(|_| true)?,
            (1, None) => {}
            (1, Some(marker)) => {
                (marker.is_pending || self.check_record(Some(marker), state.copy?).is_some()).then_some(())?;
                if self.has_rule(Rule::FenceMarkersBeforeMove) {
                    return Some(Outcome::Send(Swap::Marker(Some(marker), marker), 1));
                }
            }
            _ => {
                state.is_moved = true;
                return Some(Outcome::Succeed);
            }
        }
        Some(Outcome::Continue)
    }

    fn advance_process(&self, state: &mut State, index: usize) -> Option<()> {
        let mut process = state.processes[index];
        if let Some((swap, retry_step)) = process.swap.take() {
            process.step = if apply_swap(state, swap, index) { process.step + 1 } else { retry_step };
        } else {
            let outcome = match self.commands[index] {
                _ if process.has_ended => return None,
                Command::SetState { .. } if !state.processes[..index].iter().all(|earlier| earlier.has_ended) => {
                    return None;
                }
                Command::Rotate { .. }
                    if process.step == 2 && state.new_key_age < 2 && self.has_rule(Rule::PublishKeyBeforeUse) =>
                {
                    return None;
                }
                Command::Create { key } => self.advance_creation(state, &mut process, key),
                Command::Rotate { key } => self.advance_rotation(state, &mut process, key),
                Command::Rewrap { master_key } => self.advance_rewrap(state, &mut process, master_key),
                Command::SetState { is_disabled } => self.advance_state_change(state, &process, is_disabled),
                Command::Move => self.advance_move(state, &process),
            };
            match outcome.unwrap_or(Outcome::Refuse) {
                Outcome::Continue => process.step += 1,
                Outcome::Send(swap, retry_step) => process.swap = Some((swap, retry_step)),
                Outcome::Succeed | Outcome::Refuse => process.has_ended = true,
            }
        }
        let has_finished = process.has_ended && process.swap.is_none();
        state.processes[index] = if has_finished { Process { has_ended: true, ..Process::default() } } else { process };
        Some(())
    }
}

/// Returns whether the condition has held. The command at `index` writes nonces that no other does.
fn apply_swap(state: &mut State, swap: Swap, index: usize) -> bool {
    let draw_nonce = |old_nonce: u8| {
        old_nonce.wrapping_mul(5).wrapping_add(u8::try_from(index + 1).expect("scenarios have few commands"))
    };
    match swap {
        Swap::Record(old, new) if old == state.record => {
            // Nobody restores the record of an unfinished creation over another.
            if old.is_none() && state.marker.is_some_and(|marker| marker.is_pending) {
                state.displaced_record = None;
            }
            state.new_key_age *= u8::from(old.is_some_and(|old| old.keys == new.keys));
            state.record = Some(Record { nonce: draw_nonce(new.nonce), ..new });
        }
        Swap::Marker(old, new) if old == state.marker => {
            state.marker = Some(Marker { nonce: draw_nonce(new.nonce), ..new })
        }
        Swap::Master(old, new) if old == state.master => {
            state.master = MasterRecord { nonce: draw_nonce(new.nonce), ..new }
        }
        _ => return false,
    }
    true
}

impl Model for KeyStoreModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let exists = !self.commands.contains(&Command::Create { key: 1 });
        let has_empty_marker = self.commands.contains(&Command::Create { key: 2 });
        vec![State {
            record: exists.then(|| Record { keys: 1, active_key: 1, ..Record::default() }),
            marker: exists.then(|| Marker { key: u8::from(!has_empty_marker), ..Marker::default() }),
            is_bound_to_other: exists.then_some(false),
            used_keys: exists.into(),
            processes: vec![Process::default(); self.commands.len()],
            ..State::default()
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..self.commands.len()).flat_map(|index| [Advance(index), Fail(index)]));
        actions.extend([CreateInOtherStore, DestroyFromOtherCluster, RestoreRecord, WriteData]);
        actions.extend((self.has_rollback || self.commands.contains(&Command::Move)).then_some(CopyStore));
        actions
            .extend(self.has_loss.then_some(LoseRecord).into_iter().chain(self.has_rollback.then_some(RollBackRecord)));
        if self.commands.iter().any(|command| matches!(command, Command::Rotate { .. })) {
            actions.push(Tick);
            // A rollback is no rotation, so its reader waits for the current record instead.
            actions.extend((!self.has_rollback).then_some(ReadData));
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = previous_state.clone();
        match action {
            Action::Advance(index) => self.advance_process(&mut state, index)?,
            Action::Fail(index) => state.processes[index].has_ended |= state.processes[index].swap.is_some(),
            Action::CreateInOtherStore => state.has_other_tenant |= self.bind_store(&mut state, true),
            Action::DestroyFromOtherCluster if self.has_rule(Rule::WriteOnlyAsOwner) => {}
            Action::DestroyFromOtherCluster => state.record.as_mut()?.keys = 0,
            Action::CopyStore => drop(state.copy.get_or_insert(state.record)),
            Action::LoseRecord | Action::RollBackRecord if std::mem::replace(&mut state.has_had_fault, true) => {
                return None;
            }
            Action::LoseRecord => state.displaced_record = Some(state.record.take()?),
            Action::RollBackRecord => {
                // Nothing shows a rollback that removes no used key, so nobody undoes it. Nor can one undo a rewrap.
                let copy = state.copy??;
                let is_outdated = state.used_keys & !copy.keys != 0;
                (is_outdated || state.record?.master_key == copy.master_key).then_some(())?;
                state.displaced_record = state.record.replace(copy).filter(|_| is_outdated);
            }
            Action::RestoreRecord => state.record = Some(state.displaced_record.take()?),
            Action::Tick => {
                state.new_key_age = 2.min(state.new_key_age + 1);
                state.read_keys = state.read_keys.filter(|(_, age)| *age == 0).map(|(keys, _)| (keys, 1));
            }
            Action::WriteData => state.used_keys |= self.load_record(&state)?.active_key,
            Action::ReadData => {
                let (keys, age) = state.read_keys.or(self.load_record(&state).map(|record| (record.keys, 0)))?;
                (state.read_keys, state.has_read_failed) = (Some((keys, age)), state.used_keys & !keys != 0);
            }
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DATA_IS_READABLE, |_, state| !state.has_read_failed),
            Property::<Self>::always(KEYS_SURVIVE, |_, state| {
                let record =
                    if state.is_moved { state.copy.flatten() } else { state.displaced_record.or(state.record) };
                let is_usable = |record: &Record| {
                    state.only_master_key.is_none_or(|key| [record.master_key, state.master.key] == [key; 2])
                };
                state.used_keys & !record.filter(is_usable).map_or(0, |record| record.keys) == 0
            }),
            Property::<Self>::always(ONE_KEY_STORE, |_, state| !state.has_other_tenant || state.used_keys == 0),
            Property::<Self>::always(STATE_HOLDS, |model, state| {
                // Revisions, which the model omits, keep a rollback from disabling a tenant.
                let may_be_disabled = |is_disabled: bool| is_disabled || state.has_had_fault;
                let has_state =
                    |is_disabled| if model.is_disabled(state) { may_be_disabled(is_disabled) } else { !is_disabled };
                state.acknowledged_state.is_none_or(has_state)
            }),
            Property::<Self>::sometimes("every command has had its effect", |model, state| {
                model.commands.iter().rev().take(2).all(|command| match *command {
                    Command::Create { .. } => state.used_keys != 0,
                    Command::Rotate { key } => state.used_keys & key != 0,
                    Command::Rewrap { .. } => state.only_master_key.is_some(),
                    Command::SetState { .. } => state.acknowledged_state.is_some(),
                    Command::Move => state.is_moved,
                })
            }),
        ]
    }
}
