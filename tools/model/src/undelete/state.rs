//! The heads of two names, and the processes that change them.

use super::reservation::Decision;

pub const NAME_COUNT: usize = 2;
pub const INCARNATION_COUNT: usize = 3;
/// In ticks of real time.
pub const RETENTION: u8 = 2;

/// `name * INCARNATION_COUNT + incarnation`.
pub type Key = usize;

/// All variants but the first three have the id of the modelled disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum HeadState {
    #[default]
    Absent,
    OtherLive,
    OtherTombstone,
    /// A copy of the soft-deleted head at `source`. It is the disk's head only once that leads to it.
    Reserved,
    Live,
    SoftDeleted,
    Moved,
    Purged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head {
    pub state: HeadState,
    pub swap_count: u8,
    pub destination: Option<Key>,
    pub source: Option<Key>,
    pub remaining_retention: u8,
    pub has_snapshot: bool,
}

/// An undelete, a purge or a collector, with the version `head` that it read at `source`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    #[default]
    Idle,
    /// `observed_ticks` have passed since the read.
    HasSource {
        source: Key,
        head: Head,
        observed_ticks: u8,
    },
    HasOnlyDestination {
        destination: Key,
    },
    HasDestination {
        source: Key,
        head: Head,
        destination: Key,
    },
    HasReservation {
        key: Key,
        reservation: Head,
        decision: Decision,
    },
    /// It has seen the head at `head.destination`.
    HasOutcome {
        source: Key,
        head: Head,
        is_moved: bool,
    },
}

/// A fork of the disk's snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Fork {
    /// It has read the live head at key 0.
    #[default]
    Started,
    Pinned,
    Confirmed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub heads: [Head; NAME_COUNT * INCARNATION_COUNT],
    pub processes: [Process; 2],
    pub fork: Fork,
    /// GC has deleted the disk's packs, and its pin on its parent.
    pub is_collected: bool,
    pub is_snapshot_dropped: bool,
    pub ticks_since_delete: u8,
    pub has_expired_early: bool,
    pub delete_count: u8,
    pub attempt_count: u8,
    pub create_count: u8,
    /// The head object that was lost, which an operator may restore.
    pub lost_head: Option<(Key, Head)>,
}

impl State {
    pub fn count_heads(&self, state: HeadState) -> usize {
        self.heads.iter().filter(|head| head.state == state).count()
    }

    pub fn has_disk_id(&self, key: Key) -> bool {
        self.heads[key].state >= HeadState::Reserved
    }

    /// Returns the key of the next incarnation of `name`, if the name is free.
    pub fn find_free_key(&self, name: usize) -> Option<Key> {
        let keys = name * INCARNATION_COUNT..(name + 1) * INCARNATION_COUNT;
        let Some(newest) = keys.clone().rfind(|key| self.heads[*key].state != HeadState::Absent) else {
            return Some(keys.start);
        };
        let is_taken = matches!(self.heads[newest].state, HeadState::Live | HeadState::OtherLive | HeadState::Reserved);
        (!is_taken && keys.contains(&(newest + 1))).then_some(newest + 1)
    }

    /// Follows the destinations from key 0, which pins name. Returns `None` if they form a cycle.
    pub fn resolve_key(&self) -> Option<Key> {
        let follow = |key: &Key| {
            let Head { state, destination, .. } = self.heads[*key];
            let is_linked = |next: &Key| state == HeadState::Moved || self.heads[*next].state != HeadState::Reserved;
            destination.filter(|next| self.has_disk_id(*next) && is_linked(next))
        };
        std::iter::successors(Some(0), follow).take(self.heads.len()).find(|key| follow(key).is_none())
    }

    /// Returns whether a process may still reserve a key for a version of the source that has been replaced. Only the
    /// head at that key fences it, and no rule replaces a lost fence.
    pub fn has_outdated_undelete(&self) -> bool {
        self.processes.iter().any(|process| match *process {
            Process::HasSource { source, head, .. } | Process::HasDestination { source, head, .. } => {
                self.heads[source] != head
            }
            _ => false,
        })
    }

    /// Returns the state after the restoration of the lost head, or `None` if a later head of the disk has its key.
    pub fn restore_lost_head(mut self) -> Option<Self> {
        let Some((key, head)) = self.lost_head else { return Some(self) };
        (!self.has_disk_id(key)).then_some(())?;
        self.heads[key] = head;
        Some(self)
    }

    /// Replaces the version `head.swap_count` at `key` by `head`, and returns the new version.
    pub fn swap_head(&mut self, key: Key, head: Head) -> Option<Head> {
        (self.has_disk_id(key) && self.heads[key].swap_count == head.swap_count).then(|| {
            self.heads[key] = Head { swap_count: head.swap_count + 1, ..head };
            self.heads[key]
        })
    }
}
