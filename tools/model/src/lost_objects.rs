//! GC while one object is lost or rolled back, and after a copy of the bucket is restored over later objects.
//!
//! Each disk is the fork of the previous one. Only the first has a pack, and may be undeleted. Every operation is atomic:
//! [`crate::forks`], [`crate::inheritance`] and [`crate::undelete`] check their races.

use stateright::{Model, Property};

pub const REFERENCED_PACK_EXISTS: &str = "once the object is put back, the pack exists if a live disk references it";
pub const KEY_STAYS_FREE: &str = "putting a lost head back replaces no other disk";

const DISK_COUNT: usize = 4;
/// The index of the head that the first disk gets in its undelete. Each disk's first head has the disk's index.
const DESTINATION: usize = DISK_COUNT;
const PACK: usize = DESTINATION + 1;
const HEAD_REFERENCES: usize = PACK + 1;
/// The pin that the next disk has on each disk, and then its copy.
const FIRST_PIN: usize = HEAD_REFERENCES + 1;
const FIRST_PIN_COPY: usize = FIRST_PIN + DISK_COUNT - 1;
const OBJECT_COUNT: usize = FIRST_PIN_COPY + DISK_COUNT - 1;
/// The tombstone that can have a shortcut to the first disk.
const SHORTCUT_DISK: usize = 2;

/// A protocol rule that [`LostObjectsModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A reservation at a key that `live/` or `deleted/` has for another head counts as that lost head.
    KeepKeyOfIndexedHead,
    /// A key gets a marker before it leaves the indexes, and no reservation at a marked key is committed.
    SkipUsedKey,
    /// The pin of a fork has a copy, and either keeps its snapshot.
    CopyEachPin,
    /// A tombstone without packs releases its successor only if the last successor references none.
    ReleaseOnlyUnreferenced,
    /// Nothing of a disk is deleted while its head lacks the snapshot of a fork that needs it.
    CheckForksOfHead,
    /// Nothing of a disk is deleted while another head with its id needs it.
    CheckOtherHeads,
    /// GC follows a shortcut only if the successors of the ancestor lead to the tombstone that has it.
    ConfirmShortcutAtAncestor,
    /// GC deletes no pack that only a later version of the head can have uploaded.
    KeepPacksOfLaterVersion,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct LostObjectsModel {
    /// The fault is a restore of all objects of a copy, instead of the loss or rollback of one.
    pub is_bucket_restored: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum HeadState {
    #[default]
    Creating,
    Live,
    Moved,
    Tombstone,
    Cancelled,
    Final,
}

/// The content of a head. Every other object has the default.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Head {
    state: HeadState,
    references_pack: bool,
    /// Whether the deleted snapshot of its fork references the pack.
    snapshot: Option<bool>,
    has_successor: bool,
    /// In the first disk, whether it confirms that shortcut.
    has_shortcut: bool,
}

impl Head {
    fn is_pin_needed(self) -> bool {
        matches!(self.state, HeadState::Creating | HeadState::Live) || self.snapshot.is_some() || self.has_successor
    }

    fn has_root(self) -> bool {
        self.references_pack || self.snapshot == Some(true)
    }
}

type Bucket = [Option<Head>; OBJECT_COUNT];

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Fault {
    None {
        copy: Option<Bucket>,
    },
    /// `original` is the object to put back.
    Object {
        index: usize,
        original: Option<Head>,
    },
    /// The heads that the copy lacked are left over.
    Restore {
        is_left_over: [bool; DESTINATION + 1],
    },
    Repaired,
}

/// A state of [`LostObjectsModel`].
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    bucket: Bucket,
    fault: Fault,
    is_key_taken: bool,
}

/// A transition of [`LostObjectsModel`]. Each `index` is that of an object.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Commits the first disk, and writes its pack.
    Commit,
    Fork {
        index: usize,
    },
    Overwrite {
        index: usize,
    },
    Purge {
        index: usize,
    },
    Undelete,
    Create {
        index: usize,
    },
    Collect {
        index: usize,
    },
    CopyBucket,
    Lose {
        index: usize,
    },
    RollBack {
        index: usize,
    },
    PutBack,
    RestoreBucket,
}

fn get_disk(head_index: usize) -> usize {
    head_index % DESTINATION
}

/// Returns the index of the head to which the first key of `disk` leads.
fn resolve_disk(bucket: &Bucket, disk: usize) -> usize {
    if bucket[disk].is_some_and(|head| head.state == HeadState::Moved) { DESTINATION } else { disk }
}

fn read_head(bucket: &Bucket, disk: usize) -> Option<Head> {
    bucket[resolve_disk(bucket, disk)]
}

fn has_ancestors(bucket: &Bucket, disk: usize) -> bool {
    disk > 0 && read_head(bucket, disk - 1).is_none_or(|head| head.state != HeadState::Final)
}

impl LostObjectsModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether the fork of `disk` may be needed, and one of the objects at `first_indexes` pins it.
    fn is_pinned(&self, bucket: &Bucket, disk: usize, first_indexes: &[usize]) -> bool {
        disk + 1 < DISK_COUNT
            && first_indexes.iter().any(|first_index| bucket[first_index + disk].is_some())
            && bucket[disk + 1].is_none_or(|fork| fork.is_pin_needed() || self.has_unknown_fork(bucket, disk + 1, fork))
    }

    /// Returns whether the fork of the tombstone of `disk` needs it for more than the packs that a listing shows.
    fn is_needed_by_fork(&self, bucket: &Bucket, disk: usize) -> bool {
        let owner = bucket[disk + 1..DISK_COUNT].iter().find(|head| head.is_none_or(|head| !head.has_successor));
        let is_referenced = disk == 0 && owner.is_some_and(|head| head.is_none_or(Head::has_root));
        !self.is_chain_finished(bucket, disk)
            && (has_ancestors(bucket, disk) || is_referenced && self.has_rule(Rule::ReleaseOnlyUnreferenced))
    }

    /// Returns whether the last successor of the fork of `disk` needs nothing, as in [`crate::forks`].
    fn is_chain_finished(&self, bucket: &Bucket, disk: usize) -> bool {
        let owner_index = (disk + 1..DISK_COUNT).find(|index| bucket[*index].is_none_or(|head| !head.has_successor));
        owner_index.is_some_and(|index| {
            bucket[index].is_some_and(|head| !head.is_pin_needed() && !self.has_unknown_fork(bucket, index, head))
        })
    }

    fn is_pack_owned(&self, bucket: &Bucket, disk: usize) -> bool {
        let first = read_head(bucket, 0).filter(|head| head.has_successor);
        let is_confirmed = |first: Head| first.has_shortcut || !self.has_rule(Rule::ConfirmShortcutAtAncestor);
        disk == 0
            || disk == SHORTCUT_DISK
                && bucket[disk].is_some_and(|head| head.has_shortcut)
                && first.is_some_and(is_confirmed)
            || read_head(bucket, disk - 1).is_some_and(|head| head.has_successor)
                && self.is_pack_owned(bucket, disk - 1)
    }

    fn has_unknown_fork(&self, bucket: &Bucket, disk: usize, head: Head) -> bool {
        self.has_rule(Rule::CheckForksOfHead)
            && head.snapshot.is_none()
            && self.is_pinned(bucket, disk, &[FIRST_PIN_COPY])
            && (head.state == HeadState::Live || self.is_needed_by_fork(bucket, disk))
    }

    /// Returns whether a head of the first disk, other than the one at `index`, needs the pack.
    fn has_other_head(&self, bucket: &Bucket, index: usize) -> bool {
        let other = bucket[DESTINATION - index];
        self.has_rule(Rule::CheckOtherHeads)
            && bucket[HEAD_REFERENCES].is_some()
            && other.is_some_and(Head::is_pin_needed)
    }

    fn collect_disk(&self, bucket: &mut Bucket, index: usize) -> Option<()> {
        let (disk, mut head) = (get_disk(index), bucket[index].filter(|head| head.state != HeadState::Moved)?);
        let is_pinned = self.is_pinned(bucket, disk, &[FIRST_PIN, FIRST_PIN_COPY]);
        let has_pack = disk == 0 && bucket[PACK].is_some();
        if head.state == HeadState::Creating {
            head.state = HeadState::Cancelled;
        } else if head.has_successor {
            head.has_successor = is_pinned
                && (has_pack && !self.is_chain_finished(bucket, disk) || self.is_needed_by_fork(bucket, disk));
        } else if head.snapshot.is_some() && (!is_pinned || head.state == HeadState::Tombstone) {
            (head.snapshot, head.has_successor) = (None, is_pinned);
        } else if self.has_unknown_fork(bucket, disk, head)
            || head.state == HeadState::Cancelled && has_pack && self.has_rule(Rule::KeepPacksOfLaterVersion)
        {
            return None;
        } else {
            let first_index = if disk == 0 { index } else { resolve_disk(bucket, 0) };
            if self.is_pack_owned(bucket, disk) {
                if self.has_other_head(bucket, first_index) {
                    return None;
                }
                bucket[PACK].take_if(|_| !head.has_root());
                if disk > SHORTCUT_DISK {
                    for index in [SHORTCUT_DISK, first_index] {
                        bucket[index].iter_mut().for_each(|head| head.has_shortcut = true);
                    }
                }
            }
            if !head.is_pin_needed() {
                for pinned_disk in disk.saturating_sub(1)..(disk + 1).min(DISK_COUNT - 1) {
                    (bucket[FIRST_PIN + pinned_disk], bucket[FIRST_PIN_COPY + pinned_disk]) = (None, None);
                }
                head = Head { state: HeadState::Final, ..Head::default() };
            }
        }
        bucket[index] = Some(head);
        Some(())
    }

    fn run_request(&self, state: &mut State, action: Action) -> Option<()> {
        let (bucket, object) = (&mut state.bucket, Some(Head::default()));
        let get_live_head = |bucket: &Bucket, index: usize| bucket[index].filter(|head| head.state == HeadState::Live);
        match action {
            Action::Commit if bucket[0] == object && matches!(state.fault, Fault::None { .. }) => {
                bucket[0] = Some(Head { state: HeadState::Live, references_pack: true, ..Head::default() });
                bucket[PACK] = object;
            }
            Action::Fork { index } if matches!(state.fault, Fault::None { .. }) => {
                let (head, disk) = (get_live_head(bucket, index)?, get_disk(index));
                bucket[..DISK_COUNT].get_mut(disk + 1).filter(|fork| fork.is_none())?.replace(head);
                bucket[index] = Some(Head { snapshot: Some(head.references_pack), ..head });
                bucket[FIRST_PIN + disk] = object;
                bucket[FIRST_PIN_COPY + disk] = object.filter(|_| self.has_rule(Rule::CopyEachPin));
            }
            Action::Overwrite { index } => {
                bucket[index] = Some(Head { references_pack: false, ..get_live_head(bucket, index)? });
            }
            Action::Purge { index } => {
                let head = get_live_head(bucket, index)?;
                bucket[index] = Some(Head { state: HeadState::Tombstone, references_pack: false, ..head });
            }
            Action::Undelete if matches!(state.fault, Fault::None { .. }) => {
                (bucket[DESTINATION], bucket[HEAD_REFERENCES]) = (Some(get_live_head(bucket, 0)?), object);
                bucket[0] = Some(Head { state: HeadState::Moved, ..Head::default() });
            }
            _ => return None,
        }
        // A request that changes a restored version gives up the data of that disk, but not that of its forks.
        if let (
            Fault::Object { index, original },
            Action::Overwrite { index: changed } | Action::Purge { index: changed },
        ) = (&mut state.fault, action)
            && *index == changed
        {
            original.iter_mut().for_each(|head| head.references_pack = false);
        }
        Some(())
    }
}

impl Model for LostObjectsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut bucket = Bucket::default();
        bucket[0] = Some(Head::default());
        vec![State { bucket, fault: Fault::None { copy: None }, is_key_taken: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Undelete, CopyBucket]);
        for index in 0..=DESTINATION {
            actions.extend([Fork { index }, Overwrite { index }, Purge { index }, Create { index }, Collect { index }]);
        }
        match self.is_bucket_restored {
            true => actions.push(RestoreBucket),
            false => actions
                .extend((0..OBJECT_COUNT).flat_map(|index| [Lose { index }, RollBack { index }]).chain([PutBack])),
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let bucket = &mut state.bucket;
        match (action, state.fault) {
            (Action::Collect { index }, _) => self.collect_disk(bucket, index)?,
            (Action::Create { index }, Fault::Object { index: lost_index, original: Some(head) }) => {
                let is_indexed = !matches!(head.state, HeadState::Moved | HeadState::Final);
                let is_lost = index == lost_index && bucket[index].is_none();
                let rule = if is_indexed { Rule::KeepKeyOfIndexedHead } else { Rule::SkipUsedKey };
                state.is_key_taken |= is_lost && !self.has_rule(rule);
            }
            (Action::CopyBucket, Fault::None { copy: None }) => state.fault = Fault::None { copy: Some(*bucket) },
            (Action::Lose { index }, Fault::None { copy: None }) => {
                state.fault = Fault::Object { index, original: Some(bucket[index].take()?) };
            }
            (Action::RollBack { index }, Fault::None { copy: Some(copy) }) if copy[index] != bucket[index] => {
                state.fault = Fault::Object { index, original: bucket[index].replace(copy[index]?) };
            }
            (Action::PutBack, Fault::Object { index, original }) => {
                (bucket[index], state.fault) = (original, Fault::Repaired)
            }
            (Action::RestoreBucket, Fault::None { copy: Some(copy) }) => {
                bucket.iter_mut().zip(copy).for_each(|(object, copied)| *object = copied.or(*object));
                state.fault = Fault::Restore { is_left_over: std::array::from_fn(|index| copy[index].is_none()) };
            }
            _ => self.run_request(&mut state, action)?,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REFERENCED_PACK_EXISTS, |_, state| {
                let mut bucket = state.bucket;
                match state.fault {
                    Fault::Object { index, original } => bucket[index] = original,
                    Fault::Restore { is_left_over } => {
                        (0..=DESTINATION).filter(|index| is_left_over[*index]).for_each(|index| bucket[index] = None);
                    }
                    Fault::None { .. } | Fault::Repaired => {}
                }
                bucket[PACK].is_some() || bucket.iter().flatten().all(|head| !head.references_pack)
            }),
            Property::<Self>::always(KEY_STAYS_FREE, |_, state| !state.is_key_taken),
            Property::<Self>::sometimes("a pack is deleted through a shortcut", |_, state| {
                state.bucket[SHORTCUT_DISK].is_some_and(|head| head.has_shortcut) && state.bucket[PACK].is_none()
            }),
            Property::<Self>::sometimes("all disks are finalized after the fault", |_, state| {
                let is_final = |disk| read_head(&state.bucket, disk).is_some_and(|head| head.state == HeadState::Final);
                matches!(state.fault, Fault::Repaired | Fault::Restore { .. }) && (0..DISK_COUNT).all(is_final)
            }),
        ]
    }
}
