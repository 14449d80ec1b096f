//! The state of the quorum model.

pub const ZONE_COUNT: usize = 3;
/// The index of the main bucket. Lower indices are zonal buckets.
pub const MAIN_BUCKET: usize = ZONE_COUNT;
pub const ALL_ZONES: BucketMask = (1 << ZONE_COUNT) - 1;
/// The zone that loses single objects. The zones are symmetric.
pub const FAULTY_ZONE: usize = 0;
/// The intact zone that may not answer recoverers.
pub const SILENT_ZONE: usize = 1;
pub const MAX_LANE_COUNT: usize = 4;
/// The last slot of a lane only ever holds a seal.
pub const SLOT_COUNT: usize = 3;
pub const RECORD_COUNT: usize = 2;

/// One bit for each bucket.
pub type BucketMask = u8;
/// One bit for each lane.
pub type LaneMask = u8;
/// One bit for each record.
pub type RecordMask = u8;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Slot {
    #[default]
    Empty,
    Record(u8),
    Seal,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum LogState {
    #[default]
    Active,
    Sealing,
    Recovered,
}

/// Whether the descriptor names the zonal lanes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum GroupState {
    Proposed,
    #[default]
    Published,
    Dropped,
}

/// The host's request on one lane. The values are record indices.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Request {
    #[default]
    Idle,
    /// The PUT may be sent, and applied, any number of times.
    Undecided(u8),
    /// The PUT has succeeded, and does not count yet.
    Written(u8),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Lane {
    pub slots: [Slot; SLOT_COUNT],
    pub floor: u8,
    pub next_slot: u8,
    /// The `next_slot` of the latest heartbeat.
    pub published_end: u8,
    /// The content that an old copy of the bucket has.
    pub backup: [Slot; SLOT_COUNT],
    pub request: Request,
    /// For each other zone, one bit for each slot of this lane that has records there.
    pub misrouted_slots: [u8; ZONE_COUNT],
    /// The same for seals.
    pub foreign_seals: [u8; ZONE_COUNT],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sealing {
    /// Each lane's floor when this recoverer read the descriptor.
    pub floors: [u8; MAX_LANE_COUNT],
    pub seals: [Option<u8>; MAX_LANE_COUNT],
    pub read_lanes: LaneMask,
    pub found_records: RecordMask,
    pub marked_zones: BucketMask,
    pub has_waited: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recoverer {
    #[default]
    Idle,
    Sealing(Sealing),
    /// The records are in packs of the main bucket.
    Releasing(RecordMask),
}

/// What the property needs to know of the past. No step depends on it.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct History {
    /// The records of which [`FAULTY_ZONE`] has lost a copy.
    pub lost_records: RecordMask,
    /// The records that were acknowledged before a heartbeat.
    pub announced_records: RecordMask,
    /// For each record, those that were acknowledged before it was first sent.
    pub predecessors: [RecordMask; RECORD_COUNT],
    /// The records whose loss no recoverer could detect.
    pub undetectable_records: RecordMask,
}

/// The buckets, the host's memory and the recoverers.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub(super) lanes: [Lane; MAX_LANE_COUNT],
    pub(super) unmarked_zones: BucketMask,
    pub(super) has_erased: bool,
    pub(super) log_state: LogState,
    pub(super) group_state: GroupState,
    /// The host has not got the response to the heartbeat that published the group.
    pub(super) is_publication_unanswered: bool,
    /// The records that were sent to zonal lanes, if the group can be dropped.
    pub(super) group_records: RecordMask,
    /// The records whose data the heads include.
    pub(super) published_records: RecordMask,
    /// The records of the disks whose heads no longer name the log.
    pub(super) released_records: RecordMask,
    /// For each record, the buckets whose PUTs the host has counted.
    pub(super) confirmations: [BucketMask; RECORD_COUNT],
    pub(super) acknowledged_records: RecordMask,
    pub(super) has_valid_lease: bool,
    /// For each zone, the records that it got in lanes of other zones.
    pub(super) misrouted_records: [RecordMask; ZONE_COUNT],
    /// For each record, the `next_slot` of each lane when it was first sent. Its commit objects have at least these.
    pub(super) witnessed_ends: [Option<[u8; MAX_LANE_COUNT]>; RECORD_COUNT],
    pub(super) history: History,
    pub(super) recoverers: [Recoverer; 2],
}
