//! The head and packs of one disk, and the memory of the processes that write them.

pub(super) const BLOCK_COUNT: usize = 2;
pub(super) const MAX_CHANGE_COUNT: usize = 3;
/// The sequence number of a holder's first pack. Sequence number 0 is free for a removed rule to use.
pub(super) const FIRST_SEQUENCE: u8 = 1;
/// This and higher sequence numbers stand for `2^63 | random`, which recovery and maintenance use.
pub(super) const FIRST_RANDOM_SEQUENCE: u8 = 8;
pub(super) const SEQUENCE_COUNT: u8 = 12;

/// Encodes `(epoch, sequence)` in lexicographic order, for epochs 0 to 4.
pub(super) type PackId = u8;
/// Bit mask of pack ids.
pub(super) type PackSet = u64;

pub(super) fn build_pack_id(epoch: u8, sequence: u8) -> PackId {
    epoch * SEQUENCE_COUNT + sequence
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Manifest {
    /// The location of each block, with the deltas applied.
    pub blocks: [PackId; BLOCK_COUNT],
    /// The usage page: the pack of the tree's pages, and every pack that the tree references.
    pub tree_packs: PackSet,
    /// The packs of the deltas, and every pack that they name.
    pub delta_packs: PackSet,
}

impl Manifest {
    /// Builds a tree without deltas whose pages are in `page_pack`.
    pub(super) fn new(blocks: [PackId; BLOCK_COUNT], page_pack: PackId) -> Self {
        Self { blocks, tree_packs: blocks.iter().fold(1 << page_pack, |packs, pack| packs | 1 << pack), delta_packs: 0 }
    }

    pub(super) fn get_packs(&self) -> PackSet {
        self.tree_packs | self.delta_packs
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum HeadStatus {
    #[default]
    Awake,
    /// Awake, but the holder's log accepts no more records.
    Sealed,
    Asleep,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Head {
    pub status: HeadStatus,
    pub epoch: u8,
    pub attachment_id: u8,
    /// Whether the wake nonce differs from the newest holder's.
    pub is_wake_nonce_replaced: bool,
    /// Count of the holder's changes that the manifest includes.
    pub generation: u8,
    pub manifest: Manifest,
    pub snapshot: Option<Manifest>,
    pub watermark: PackId,
}

impl Head {
    pub(super) fn get_root_packs(&self) -> PackSet {
        self.manifest.get_packs() | self.snapshot.map_or(0, |snapshot| snapshot.get_packs())
    }

    pub(super) fn is_held(&self) -> bool {
        self.status != HeadStatus::Asleep
    }
}

/// A bulk write of one block, streamed to a pack. Any prefix of the changes may be a generation.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Change {
    pub block: u8,
    pub pack: PackId,
}

/// A head swap that a holder, a recoverer or maintenance has prepared.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct Swap {
    pub epoch: u8,
    pub base_generation: u8,
    pub generation: u8,
    pub pack: PackId,
    pub watermark: PackId,
    /// For a recoverer, only `delta_packs` is set.
    pub manifest: Manifest,
}

/// What a checkpoint does to the holder in the head.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum CheckpointKind {
    #[default]
    Ordinary,
    Sleep,
    /// Names a new log, in the next epoch.
    LogSwitch,
    /// Clears the holder and replaces the attachment id.
    Eviction,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Holder {
    pub epoch: u8,
    pub attachment_id: u8,
    pub next_sequence: u8,
    /// The blocks and generation of the last checkpoint that the holder knows to have succeeded.
    pub base_blocks: [PackId; BLOCK_COUNT],
    pub base_generation: u8,
    pub changes: [Change; MAX_CHANGE_COUNT],
    pub change_count: u8,
    /// The highest generation in the log or the head.
    pub logged_generation: u8,
    pub needs_checkpoint: bool,
    pub checkpoint: Option<Swap>,
    /// The pack to which compaction copies the blocks, and where it read them.
    pub moved_blocks: Option<(PackId, [PackId; BLOCK_COUNT])>,
    /// The pack of a spilled run, which has the changes from `base_generation` up to this count.
    pub spill: Option<(PackId, u8)>,
    pub checkpoint_kind: CheckpointKind,
    pub is_checkpoint_applied: bool,
}

impl Holder {
    pub(super) fn is_sleeping(&self) -> bool {
        self.checkpoint_kind == CheckpointKind::Sleep
    }

    pub(super) fn begin_epoch(&mut self, epoch: u8) {
        (self.epoch, self.next_sequence, self.needs_checkpoint) = (epoch, FIRST_SEQUENCE, true);
    }

    pub(super) fn clear_checkpoint(&mut self) {
        (self.checkpoint, self.checkpoint_kind, self.is_checkpoint_applied) = (None, CheckpointKind::Ordinary, false);
    }

    pub(super) fn get_changes(&self, base_generation: u8, generation: u8) -> &[Change] {
        &self.changes[usize::from(base_generation.min(generation))..usize::from(generation)]
    }

    pub(super) fn get_packs(&self, base_generation: u8, generation: u8) -> PackSet {
        self.get_changes(base_generation, generation).iter().fold(0, |packs, change| packs | 1 << change.pack)
    }

    pub(super) fn apply_changes(&self, blocks: &mut [PackId; BLOCK_COUNT], base_generation: u8, generation: u8) {
        for change in self.get_changes(base_generation, generation) {
            blocks[usize::from(change.block)] = change.pack;
        }
    }
}

/// A state of [`super::PackModel`].
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub(super) head: Head,
    /// The newest holder. Older holders are fenced, and only their uploads remain.
    pub(super) holder: Holder,
    pub(super) recovery: Option<Swap>,
    pub(super) maintenance: Option<Swap>,
    pub(super) has_moved_blocks: bool,
    pub(super) has_spilled: bool,
    pub(super) has_collected_unflushed: bool,
    /// Uploads in flight. Each may finish at any later time, even after its process died.
    pub(super) uploading_packs: PackSet,
    /// Uploads that finished, whether or not the pack was deleted since.
    pub(super) uploaded_packs: PackSet,
    /// Pack ids that a collector may delete at any time, on the evidence of any past version of the head.
    pub(super) deletable_packs: PackSet,
    pub(super) has_reused_pack_id: bool,
    pub(super) write_count: u8,
    pub(super) checkpoint_count: u8,
    pub(super) maintenance_count: u8,
    pub(super) snapshot_count: u8,
}

impl State {
    pub(super) fn start_upload(&mut self, pack: PackId) {
        self.has_reused_pack_id |= (self.uploading_packs | self.uploaded_packs) & (1 << pack) != 0;
        self.uploading_packs |= 1 << pack;
    }

    pub(super) fn allocate_holder_pack(&mut self) -> PackId {
        let pack = build_pack_id(self.holder.epoch, self.holder.next_sequence);
        self.holder.next_sequence += 1;
        self.start_upload(pack);
        pack
    }

    /// Returns an unused pack id of `epoch` with a random sequence number.
    pub(super) fn choose_random_pack(&self, epoch: u8) -> PackId {
        let used_packs = self.uploading_packs | self.uploaded_packs;
        let mut packs = build_pack_id(epoch, FIRST_RANDOM_SEQUENCE)..build_pack_id(epoch + 1, 0);
        packs.find(|pack| used_packs & (1 << pack) == 0).expect("the scenario needs a larger SEQUENCE_COUNT")
    }

    /// Returns the packs that the head names, those of the records that a recovery would publish, and the spilled run
    /// that the next checkpoint reads.
    pub(super) fn get_reachable_packs(&self) -> PackSet {
        let logged_packs = self.holder.get_packs(self.head.generation, self.holder.logged_generation);
        let spill = self.holder.spill.filter(|_| self.holder.checkpoint.is_none());
        let spilled_packs = spill.map_or(0, |(pack, _)| 1 << pack);
        self.head.get_root_packs() | if self.head.is_held() { logged_packs | spilled_packs } else { 0 }
    }
}
