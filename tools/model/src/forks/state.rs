//! Heads, pins and packs of a family of disks, and the memory of forks and collectors.

pub(super) const FORK_COUNT: usize = 2;
/// Attempts of each fork, and incarnations of each name.
pub(super) const ATTEMPT_COUNT: usize = 2;
/// The root disk and one disk id for each attempt. There are as many head keys.
pub(super) const DISK_COUNT: usize = 1 + FORK_COUNT * ATTEMPT_COUNT;
/// Snapshot ids of each disk. All have the same name, so at most one is unmarked.
pub(super) const SNAPSHOT_COUNT: usize = 2;
pub(super) const MAX_COLLECTOR_COUNT: usize = 2;

/// Bit mask of packs. Each disk writes pack 0 when it is created, and the next for each overwrite or compaction.
pub(super) type PackSet = u16;

const PACKS_PER_DISK: u32 = 3;

fn build_pack(disk: u8, index: u32) -> PackSet {
    1 << (u32::from(disk) * PACKS_PER_DISK + index)
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) enum Snapshot {
    #[default]
    Unused,
    Unmarked(PackSet),
    Marked(PackSet),
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) struct Head {
    pub disk: u8,
    /// The head holds the key for a fork that has not committed, and has neither content nor a parent.
    pub is_reservation: bool,
    pub is_tombstone: bool,
    pub packs: PackSet,
    pub snapshots: [Snapshot; SNAPSHOT_COUNT],
    /// The disk's own packs that are below its watermark.
    pub collectable_packs: PackSet,
    /// The packs that each snapshot had before its compaction.
    pub previous_packs: [PackSet; SNAPSHOT_COUNT],
    pub parent_key: Option<u8>,
    /// The disk id of the fork that owns this disk's packs.
    pub successor: Option<u8>,
}

impl Head {
    /// Returns `None` if the disk has written all its packs.
    pub(super) fn allocate_pack(&mut self) -> Option<PackSet> {
        let index = Some(self.collectable_packs.count_ones()).filter(|index| *index < PACKS_PER_DISK)?;
        let pack = build_pack(self.disk, index);
        self.collectable_packs |= pack;
        Some(pack)
    }

    pub(super) fn cancel_reservation(&mut self) {
        (self.is_reservation, self.is_tombstone) = (false, true);
    }

    pub(super) fn is_live(&self) -> bool {
        !self.is_tombstone && !self.is_reservation
    }

    pub(super) fn is_final_tombstone(&self) -> bool {
        self.is_tombstone && self.successor.is_none() && self.snapshots == [Snapshot::Dropped; SNAPSHOT_COUNT]
    }

    /// Resolves the snapshot name to its id and packs.
    pub(super) fn find_unmarked_snapshot(&self) -> Option<(u8, PackSet)> {
        self.snapshots.iter().zip(0..).find_map(|(snapshot, id)| match snapshot {
            Snapshot::Unmarked(packs) => Some((id, *packs)),
            _ => None,
        })
    }

    /// Returns the packs that the user of a live disk can read.
    pub(super) fn get_visible_packs(&self) -> PackSet {
        self.packs | self.find_unmarked_snapshot().map_or(0, |(_, packs)| packs)
    }
}

/// The key and body of a pin. Its index in [`State::pins`] is the owner's disk id.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Pin {
    pub parent_disk: u8,
    pub snapshot: u8,
    pub owner_key: u8,
    /// False after a release, when a duplicate PUT may still recreate the pin.
    pub is_present: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum ForkStatus {
    #[default]
    Idle,
    Reserved,
    Pinned,
    /// Only without rule `PinBeforeMarkedSnapshot`.
    ConfirmedWithoutPin,
    Confirmed,
    Failed,
    Done,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Fork {
    pub status: ForkStatus,
    pub attempt: u8,
    pub parent_key: u8,
    pub pin: Pin,
    pub packs: PackSet,
    pub is_of_current_content: bool,
}

/// A collector between two requests. The variants that hold a listing exist only when an ordering rule is removed.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) enum Collector {
    #[default]
    Idle,
    HasHead {
        key: u8,
        head: Head,
    },
    HasPinsBeforeHead {
        key: u8,
        pinned_snapshots: u8,
    },
    HasOwnerTombstone {
        owner: u8,
    },
    HasPinsBeforeOwner {
        owner: u8,
    },
    Releasing {
        owner: u8,
    },
    Transferring {
        key: u8,
        head: Head,
        owner: u8,
    },
}

/// A state of [`super::ForkModel`].
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub(super) heads: [Option<Head>; DISK_COUNT],
    pub(super) pins: [Option<Pin>; DISK_COUNT],
    pub(super) stored_packs: PackSet,
    pub(super) forks: [Fork; FORK_COUNT],
    pub(super) collectors: [Collector; MAX_COLLECTOR_COUNT],
    /// History: for each disk id, the packs of all the snapshots from which it descends.
    pub(super) ancestor_packs: [PackSet; DISK_COUNT],
    pub(super) snapshot_count: u8,
    pub(super) overwrite_count: u8,
    /// History: the packs that compactions wrote or replaced.
    pub(super) compacted_packs: PackSet,
    pub(super) compaction_count: u8,
    /// History: the head object that was lost, which an operator may restore at any later time.
    pub(super) lost_head: Option<Head>,
}

impl State {
    pub(super) fn get_live_heads(&self) -> impl Iterator<Item = (u8, &Head)> {
        (0..).zip(&self.heads).filter_map(|(key, head)| Some((key, head.as_ref().filter(|head| head.is_live())?)))
    }

    pub(super) fn get_present_pins(&self) -> impl Iterator<Item = (u8, &Pin)> {
        (0..).zip(&self.pins).filter_map(|(owner, pin)| Some((owner, pin.as_ref().filter(|pin| pin.is_present)?)))
    }

    /// Returns the bit mask of the snapshot ids of `disk` that have a pin.
    pub(super) fn list_pinned_snapshots(&self, disk: u8) -> u8 {
        self.get_present_pins()
            .filter(|(_, pin)| pin.parent_disk == disk)
            .fold(0, |ids, (_, pin)| ids | 1 << pin.snapshot)
    }

    pub(super) fn delete_pin(&mut self, owner: u8) {
        if let Some(pin) = &mut self.pins[usize::from(owner)] {
            pin.is_present = false;
        }
    }

    pub(super) fn create_disk(&mut self, key: u8, disk: u8, parent_key: Option<u8>, inherited_packs: PackSet) {
        let pack = build_pack(disk, 0);
        let head = Head { disk, packs: inherited_packs | pack, collectable_packs: pack, parent_key, ..Head::default() };
        self.heads[usize::from(key)] = Some(head);
        self.stored_packs |= pack;
    }
}
