//! Invariants, and witnesses that show which states a scenario reaches.

use stateright::Property;

use super::TakeoverModel;
use super::state::{Heartbeat, LogStatus, RecordSet, RecovererStatus, Slot, State, WriteSet};

pub const FLUSHED_WRITES_SURVIVE: &str = "promise 1: every later open contains every acknowledged write";
pub const HEAD_IS_ONE_GENERATION: &str = "promise 2: a head holds exactly one generation that a flush cut";
pub const OLD_HOLDER_IS_FENCED: &str = "promise 3: no flush issued after another open succeeds";
pub const NO_FALSE_SUCCESS: &str = "promise 5: every acknowledged write is recoverable from the store alone";
pub const RESUME_PRESERVES_CONTENT: &str = "a reconnected guest reads exactly the writes that it completed";
pub const FORCED_DISK_IS_RELEASED: &str = "a sealed host does not re-attach the epoch that a forced wake ended";

pub(super) fn list_invariants() -> Vec<Property<TakeoverModel>> {
    vec![
        Property::always(FLUSHED_WRITES_SURVIVE, |_, state: &State| {
            state
                .heads
                .iter()
                .enumerate()
                .all(|(disk, head)| !state.is_released(disk) || contains_acknowledged(state, disk, head.content))
                && state.get_open_exports().all(|(disk, export)| {
                    export.wake_nonce != state.heads[disk].wake_nonce
                        || contains_acknowledged(state, disk, export.content)
                })
        }),
        Property::always(HEAD_IS_ONE_GENERATION, |_, state: &State| {
            state.heads.iter().all(|head| {
                (head.content == 0 || state.cut_contents.contains(&head.content))
                    && head.content.count_ones() == u32::from(head.generation)
            })
        }),
        Property::always(OLD_HOLDER_IS_FENCED, |_, State { history, .. }| {
            history.acknowledged_writes & history.stale_writes == 0 && !history.has_stale_empty_flush_succeeded
        }),
        Property::always(NO_FALSE_SUCCESS, |_, state: &State| {
            (0..state.heads.len()).all(|disk| contains_acknowledged(state, disk, get_recoverable_content(state, disk)))
        }),
        Property::always(RESUME_PRESERVES_CONTENT, |_, state: &State| !state.history.has_resume_changed_content),
        Property::always(FORCED_DISK_IS_RELEASED, |_, state: &State| !state.history.has_forced_disk_reattached),
    ]
}

fn contains_acknowledged(state: &State, disk: usize, content: WriteSet) -> bool {
    state.history.acknowledged_writes & state.disk_writes[disk] & !content == 0
}

/// Returns what an instantaneous recovery would publish if every host were destroyed in `state`.
fn get_recoverable_content(state: &State, disk: usize) -> WriteSet {
    let head = &state.heads[disk];
    let Some(log) = head.holder_log.filter(|_| !state.is_released(disk)) else { return head.content };
    let mut records = RecordSet::default();
    for lane in &state.get_log(log).lanes {
        for index in usize::from(lane.floor)..lane.slots.len() {
            records.0 |= match lane.slots[index] {
                Slot::Commit(slot_records) => slot_records.0,
                // Recovery fails until the lost object is restored.
                Slot::Deleted(slot_records) if index < lane.published_end.into() => slot_records.0,
                _ => break,
            };
        }
    }
    head.content | state.find_chain(records.get_writes(head.epoch), disk)
}

/// A state that a scenario must reach, as evidence that its bounds exercise a part of the protocol.
#[derive(Clone, Copy, Debug)]
pub enum Witness {
    CopyLanded,
    AcknowledgedWhileSealing,
    SlowRecovererSealedDeletedSlot,
    RecoveredAfterTruncation,
    DisksShareCommit,
    SecondHolderRecovered,
    WokenOnRecoveredLog,
    LeaseValidWhileSealing,
    StaleEmptyFlushWaits,
    ReattachedWithLostWrite,
    ResumedAfterWrite,
    SwitchedBeforeSeal,
    ReattachedAfterUndecidedSwitch,
    WokenBeforeSeal,
    RecoveredDuringLease,
    AdoptedAfterAnotherWake,
}

impl Witness {
    pub(super) fn build_property(self) -> Property<TakeoverModel> {
        match self {
            Self::CopyLanded => Property::sometimes("two lanes hold the same record", |_, state: &State| {
                let slots = state.logs[0].lanes.map(|lane| lane.slots[0]);
                matches!(slots, [Slot::Commit(left), Slot::Commit(right)] if left.0 & right.0 != 0)
            }),
            Self::AcknowledgedWhileSealing => {
                Property::sometimes("a flush succeeds beside a seal", |_, state: &State| {
                    state.logs[0].status == LogStatus::Sealing
                        && state.logs[0].lanes[0].slots[0] == Slot::Seal
                        && state.history.acknowledged_writes & !state.heads[0].content != 0
                })
            }
            Self::SlowRecovererSealedDeletedSlot => Property::sometimes("a lane has two seals", |_, state: &State| {
                state.logs[0].lanes[0].slots.iter().filter(|&&slot| slot == Slot::Seal).count() > 1
            }),
            Self::RecoveredAfterTruncation => Property::sometimes("recovery follows truncation", |_, state: &State| {
                state.logs[0].lanes[0].floor > 0 && state.heads[0].holder_log.is_none()
            }),
            Self::DisksShareCommit => Property::sometimes("one commit recovers two disks", |_, state: &State| {
                state.heads.iter().all(|head| head.holder_log.is_none() && head.content != 0)
                    && state.logs[0].lanes[0].slots[0] == Slot::Commit(RecordSet::new(0, 0b11))
            }),
            Self::SecondHolderRecovered => {
                Property::sometimes("two holders' writes are recovered", |_, state: &State| {
                    state.logs[..2].iter().all(|log| log.status == LogStatus::Recovered && log.lanes[0].seal_index > 0)
                        && state.heads[0].generation >= 2
                })
            }
            Self::WokenOnRecoveredLog => {
                Property::sometimes("a later epoch names a recovered log", |_, state: &State| {
                    state.heads[0].epoch == 2
                        && state.heads[0].holder_log == Some(0)
                        && state.is_released(0)
                        && state.recoverers[0].status == RecovererStatus::Recovering
                })
            }
            Self::LeaseValidWhileSealing => {
                Property::sometimes("a sealed log has a valid lease", |_, state: &State| {
                    state.logs[0].lanes[0].slots[0] == Slot::Seal && state.logs[0].lease_timer != 0
                })
            }
            Self::StaleEmptyFlushWaits => Property::sometimes("a stale empty flush waits", |_, state: &State| {
                state.exports[0][0].empty_flush.is_some_and(|flush| flush.is_stale && flush.eligible_lanes != 0)
            }),
            Self::ReattachedWithLostWrite => {
                Property::sometimes("re-attachment keeps a lost write", |_, state: &State| {
                    state.exports[0][0].needs_checkpoint && state.heads[0].content != 0
                })
            }
            Self::ResumedAfterWrite => Property::sometimes("a guest resumes twice", |_, state: &State| {
                let export = &state.exports[0][0];
                export.is_open() && export.epoch == 2 && export.attachment_id == 0 && export.content != 0
            }),
            Self::SwitchedBeforeSeal => {
                Property::sometimes("a new log acknowledges before a seal", |_, state: &State| {
                    state.exports[0][0].epoch == 1
                        && state.history.acknowledged_writes & !state.heads[0].content != 0
                        && !state.logs[0].lanes[0].slots.contains(&Slot::Seal)
                })
            }
            Self::ReattachedAfterUndecidedSwitch => {
                Property::sometimes("the log of an undecided switch is recovered", |_, state: &State| {
                    let (export, head) = (&state.exports[0][0], &state.heads[0]);
                    export.checkpoint.is_some_and(|checkpoint| checkpoint.is_applied)
                        && (export.epoch, head.epoch, head.wake_nonce) == (0, 1, 0)
                        && state.is_released(0)
                })
            }
            Self::AdoptedAfterAnotherWake => {
                Property::sometimes("a successor serves a disk that was woken since", |_, state: &State| {
                    let export = &state.exports[1][0];
                    export.is_open() && export.attachment_id == 0 && state.heads[0].attachment_id == 2
                })
            }
            Self::WokenBeforeSeal => {
                Property::sometimes("an evicted disk wakes during the lease", |_, state: &State| {
                    state.exports[1][0].is_open()
                        && !state.logs[0].lanes[0].slots.contains(&Slot::Seal)
                        && state.recoverers[0].timer != 0
                })
            }
            Self::RecoveredDuringLease => {
                Property::sometimes("a log is recovered during its lease", |_, state: &State| {
                    let log = &state.logs[0];
                    log.status == LogStatus::Recovered
                        && log.heartbeat == Heartbeat::Applied
                        && log.heartbeat_timer != 0
                })
            }
        }
    }
}
