//! The object store, the memory of each process, and the history variables.

use az::StrictAs;

pub(super) const MAX_DISK_COUNT: usize = 2;
pub(super) const MAX_HOST_COUNT: usize = 2;
pub(super) const MAX_LOG_COUNT: usize = 3;
pub(super) const MAX_LANE_COUNT: usize = 2;
pub(super) const MAX_RECOVERER_COUNT: usize = 2;
pub(super) const MAX_WRITE_COUNT: usize = 4;
/// Slots in each lane. The writer never uses the last one, so a seal always fits.
pub(super) const SLOT_COUNT: usize = 4;
/// The attachment id that replaces an evicted one. No export has it.
pub(super) const UNUSED_ATTACHMENT_ID: u8 = u8::MAX;

/// Bit mask of write ids. Each write is one generation, so the content of a disk is a `WriteSet`.
pub(super) type WriteSet = u8;

/// Bit mask of log records, each identified by its epoch (0 to 3) and write id.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct RecordSet(pub(super) u16);

impl RecordSet {
    pub(super) fn new(epoch: u8, writes: WriteSet) -> Self {
        Self(u16::from(writes) << (usize::from(epoch) * MAX_WRITE_COUNT))
    }

    pub(super) fn get_writes(self, epoch: u8) -> WriteSet {
        (self.0 >> (usize::from(epoch) * MAX_WRITE_COUNT) & 0xf).strict_as()
    }

    pub(super) fn get_all_writes(self) -> WriteSet {
        (0..4).fold(0, |writes, epoch| writes | self.get_writes(epoch))
    }
}

/// A timer of one lease duration: its 1-based position in start order among running timers, or 0 if not running.
/// All timers have the same duration, so they expire in start order and the model needs no clock.
pub(super) type Timer = u8;
/// Starts a timer. [`State::normalize`] reduces the value to the next free position.
pub(super) const NEW_TIMER: Timer = 15;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Head {
    pub epoch: u8,
    pub holder_log: Option<u8>,
    pub attachment_id: u8,
    /// Changes with each wake and resume, but not with a re-attachment or a log switch.
    pub wake_nonce: u8,
    pub generation: u8,
    pub content: WriteSet,
    pub is_resumable: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum LogStatus {
    #[default]
    Absent,
    Active,
    Sealing,
    Recovered,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum Slot {
    #[default]
    Empty,
    Commit(RecordSet),
    /// Absent from the store. The records are those of the duplicate PUT that may still recreate the slot.
    Deleted(RecordSet),
    Seal,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Lane {
    pub slots: [Slot; SLOT_COUNT],
    pub floor: u8,
    pub published_end: u8,
    pub seal_index: u8,
    /// Writer memory: the first undecided slot, and the body of the PUT in flight for it.
    pub next_index: u8,
    pub pending_records: Option<RecordSet>,
    /// Started when that PUT was first sent.
    pub commit_timer: Timer,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum Heartbeat {
    #[default]
    Idle,
    Sent,
    Applied,
}

/// The attachment that a forced wake sealed a log to end.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct Eviction {
    pub disk: u8,
    pub attachment_id: u8,
    /// History: the epoch of `disk` when the descriptor became `Sealing`.
    pub epoch: u8,
}

/// A log's descriptor and slots, together with its writer's memory, which outlives the sealing of the log.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Log {
    pub status: LogStatus,
    pub eviction: Option<Eviction>,
    /// Writer memory: the writer has stopped using the log and its lease, and has opened another log.
    pub is_abandoned: bool,
    pub lanes: [Lane; MAX_LANE_COUNT],
    pub heartbeat: Heartbeat,
    pub heartbeat_timer: Timer,
    pub lease_timer: Timer,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum ExportStatus {
    #[default]
    Closed,
    Open,
    /// The daemon slept the disk or crashed. The guest is alive and may reconnect through a resume.
    Disconnected,
}

/// What a checkpoint does to the holder in the head.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum CheckpointKind {
    Ordinary,
    Sleep,
    /// Names the log with this index, in the next epoch.
    LogSwitch(u8),
    /// Clears the holder and replaces the attachment id.
    Eviction,
    /// A sleep and a resume in one swap, which names the log with this index of the successor, host 1.
    Handover(u8),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct Checkpoint {
    pub content: WriteSet,
    pub kind: CheckpointKind,
    pub is_applied: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct EmptyFlush {
    pub content: WriteSet,
    /// The log of which the flush still needs a slot or a read of the descriptor.
    pub barrier_log: Option<u8>,
    /// Bit mask of the lanes whose PUT in flight was first issued after the flush arrived.
    pub eligible_lanes: u8,
    pub is_stale: bool,
}

/// One host's memory of one disk.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Export {
    pub status: ExportStatus,
    pub epoch: u8,
    pub log: u8,
    pub attachment_id: u8,
    pub wake_nonce: u8,
    pub content: WriteSet,
    pub landed_writes: WriteSet,
    pub durable_writes: WriteSet,
    pub needs_checkpoint: bool,
    pub checkpoint: Option<Checkpoint>,
    pub empty_flush: Option<EmptyFlush>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) enum RecovererStatus {
    #[default]
    Idle,
    /// Has read the current version of an `Active` descriptor.
    Observing,
    Recovering,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) struct Delta {
    pub base_epoch: u8,
    pub base_generation: u8,
    pub writes: WriteSet,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) struct Recoverer {
    pub status: RecovererStatus,
    pub log: u8,
    pub slot_indexes: [u8; MAX_LANE_COUNT],
    pub has_checked_seals: bool,
    pub is_lane_sealed: [bool; MAX_LANE_COUNT],
    pub records: RecordSet,
    pub disk: u8,
    pub delta: Option<Delta>,
    pub timer: Timer,
}

/// History variables. Only properties read them.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct History {
    pub acknowledged_writes: WriteSet,
    /// Writes whose flush was issued after another open of the disk had returned.
    pub stale_writes: WriteSet,
    pub has_stale_empty_flush_succeeded: bool,
    pub has_resume_changed_content: bool,
    pub has_forced_disk_reattached: bool,
}

/// A state of [`super::TakeoverModel`].
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub(super) heads: [Head; MAX_DISK_COUNT],
    pub(super) logs: [Log; MAX_LOG_COUNT],
    pub(super) host_logs: [u8; MAX_HOST_COUNT],
    pub(super) exports: [[Export; MAX_DISK_COUNT]; MAX_HOST_COUNT],
    pub(super) recoverers: [Recoverer; MAX_RECOVERER_COUNT],
    /// The writes issued to each disk.
    pub(super) disk_writes: [WriteSet; MAX_DISK_COUNT],
    /// For each write id, the content of the generation that its flush cut.
    pub(super) cut_contents: [WriteSet; MAX_WRITE_COUNT],
    pub(super) history: History,
}

impl State {
    pub(super) fn get_log(&self, log: u8) -> &Log {
        &self.logs[usize::from(log)]
    }

    pub(super) fn get_write_count(&self) -> usize {
        self.cut_contents.iter().filter(|&&content| content != 0).count()
    }

    pub(super) fn get_open_exports(&self) -> impl Iterator<Item = (usize, &Export)> {
        self.exports.iter().flat_map(|exports| exports.iter().enumerate()).filter(|(_, export)| export.is_open())
    }

    /// Returns the subset of `writes` whose generation number is `generation`.
    pub(super) fn filter_by_generation(&self, writes: WriteSet, generation: u8) -> WriteSet {
        (0..MAX_WRITE_COUNT)
            .filter(|&write| self.cut_contents[write].count_ones() == u32::from(generation))
            .fold(0, |selected, write| selected | writes & (1 << write))
    }

    /// Returns the subset of `writes` whose generation number exceeds that of the head of `disk`.
    pub(super) fn filter_uncheckpointed(&self, writes: WriteSet, disk: usize) -> WriteSet {
        (self.heads[disk].generation + 1..=MAX_WRITE_COUNT.strict_as::<u8>()).fold(0, |selected, generation| {
            selected | self.filter_by_generation(writes & self.disk_writes[disk], generation)
        })
    }

    /// Returns the longest run of consecutive generations in `writes` that follows the head of `disk`.
    pub(super) fn find_chain(&self, writes: WriteSet, disk: usize) -> WriteSet {
        (self.heads[disk].generation + 1..=MAX_WRITE_COUNT.strict_as::<u8>())
            .map(|generation| self.filter_by_generation(writes & self.disk_writes[disk], generation))
            .take_while(|&selected| selected != 0)
            .fold(0, |chain, selected| chain | selected)
    }

    /// Returns whether any host may open `disk` without further recovery.
    pub(super) fn is_released(&self, disk: usize) -> bool {
        self.heads[disk].holder_log.is_none_or(|log| self.get_log(log).status == LogStatus::Recovered)
    }

    /// Returns whether a forced wake has ended the current epoch of `disk`.
    pub(super) fn is_epoch_forced(&self, disk: usize) -> bool {
        let mut evictions = self.logs.iter().filter_map(|log| log.eviction);
        evictions.any(|eviction| usize::from(eviction.disk) == disk && eviction.epoch == self.heads[disk].epoch)
    }

    pub(super) fn get_timers(&mut self) -> impl Iterator<Item = &mut Timer> {
        let log_timers = self.logs.iter_mut().flat_map(|log| {
            let commit_timers = log.lanes.iter_mut().map(|lane| &mut lane.commit_timer);
            commit_timers.chain([&mut log.heartbeat_timer, &mut log.lease_timer])
        });
        log_timers.chain(self.recoverers.iter_mut().map(|recoverer| &mut recoverer.timer))
    }

    /// Maps equivalent states to one representative: timer positions are dense, and recoverers are interchangeable.
    pub(super) fn normalize(&mut self) {
        let positions = self.get_timers().fold(0_u32, |positions, timer| positions | 1 << *timer) & !1;
        for timer in self.get_timers() {
            *timer = (positions & ((2 << *timer) - 1)).count_ones().strict_as::<u8>();
        }
        self.recoverers.sort_unstable_by(|left, right| right.cmp(left));
    }
}

impl Log {
    pub(super) fn has_evicted(&self, disk: usize, attachment_id: u8) -> bool {
        self.eviction
            .is_some_and(|eviction| (usize::from(eviction.disk), eviction.attachment_id) == (disk, attachment_id))
    }
}

impl Export {
    pub(super) fn is_open(&self) -> bool {
        self.status == ExportStatus::Open
    }

    pub(super) fn accepts_requests(&self) -> bool {
        self.is_open()
            && !self.checkpoint.is_some_and(|checkpoint| {
                matches!(checkpoint.kind, CheckpointKind::Sleep | CheckpointKind::Handover(_))
            })
    }

    pub(super) fn disconnect(&mut self) {
        let Self { attachment_id, content, .. } = *self;
        *self = Self { status: ExportStatus::Disconnected, attachment_id, content, ..Self::default() };
    }
}
