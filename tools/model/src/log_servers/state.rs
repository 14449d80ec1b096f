//! The state of the servers, the main bucket, the log's host and the recoverers.

/// Member `i` of every group is on server `i`.
pub const SERVER_COUNT: usize = 3;
pub const MAX_GROUP_COUNT: usize = 2;
pub const MAX_RECOVERER_COUNT: usize = 2;

/// One bit for each record, or for each member. Record `i` is batch `i` of any group.
pub type Mask = u8;

pub fn get_mask_below(count: u8) -> Mask {
    (1 << count) - 1
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Stream {
    /// 0 if the stream does not exist, 1 for that of the host's first `Open`, and 2 for that of a later one.
    pub incarnation: u8,
    pub is_continuous: bool,
    pub is_fenced: bool,
    pub is_damaged: bool,
    /// Its server has found that it runs on a copy of its file.
    pub is_copied: bool,
    pub floor: u8,
    pub records: Mask,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Group {
    /// 0 for a server that is not a member.
    pub incarnations: [u8; SERVER_COUNT],
    pub floor: u8,
    /// The records that the descriptor lists as durable in this group.
    pub durable_records: Mask,
}

impl Group {
    pub fn iter_members(&self) -> impl Iterator<Item = usize> {
        (0..SERVER_COUNT).filter(|server| self.incarnations[*server] != 0)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum LogState {
    #[default]
    Active,
    Sealing,
    Recovered,
    Abandoned,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Bucket {
    pub log_state: LogState,
    pub groups: [Option<Group>; MAX_GROUP_COUNT],
    pub next_group_number: usize,
    pub main_records: Mask,
    pub is_main_sealed: bool,
    pub head_generation: u8,
    pub is_head_released: bool,
}

impl Bucket {
    pub fn has_dropped_group(&self, group: usize) -> bool {
        group < self.next_group_number && self.groups[group].is_none()
    }
}

/// A `Check` for an empty flush, whose quorum also renews the commit lease.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Check {
    pub confirmations: [Mask; MAX_GROUP_COUNT],
    pub is_sent_after_open: bool,
    pub lease: Lease,
}

/// The commit lease, relative to the recoverer's wait for it.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd, Eq, Ord)]
pub enum Lease {
    #[default]
    Expired,
    EndsWithWait,
    OutlastsWait,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum LeaseWait {
    #[default]
    NotStarted,
    Running,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Host {
    pub is_stopped: bool,
    pub opened_group_count: usize,
    /// Also the record that the host is writing.
    pub acknowledged_count: u8,
    /// By group, the addresses that have confirmed that record.
    pub confirmations: [Mask; MAX_GROUP_COUNT],
    /// By group, the records that a quorum has confirmed.
    pub durable_records: [Mask; MAX_GROUP_COUNT],
    /// By group and server, the records that the member has confirmed. Only a model that removes members tracks them.
    pub confirmed_records: [[Mask; SERVER_COUNT]; MAX_GROUP_COUNT],
    pub check: Option<Check>,
    pub commit_lease: Lease,
    pub is_heartbeat_lease_expired: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Proof {
    None,
    Copied,
    Restarted,
    Continuous,
}

/// One member's answer to a `Fence`.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct View {
    pub proof: Proof,
    pub records: Mask,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Recoverer {
    #[default]
    Done,
    Fencing([[Option<View>; SERVER_COUNT]; MAX_GROUP_COUNT]),
    /// With the records that it has indexed.
    Releasing(Mask),
    Finishing,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub streams: [[Stream; SERVER_COUNT]; MAX_GROUP_COUNT],
    pub bucket: Bucket,
    pub host: Host,
    pub recoverers: [Recoverer; MAX_RECOVERER_COUNT],
    pub lease_wait: LeaseWait,
    /// A copy of the bucket, with the host's `acknowledged_count` at that time.
    pub backup: Option<(Bucket, u8)>,
    /// A host on that copy takes itself for a witness of the log.
    pub has_witness_in_copy: bool,
    /// The addresses of servers 0 and 1 lead to each other.
    pub has_exchanged_addresses: bool,
    /// The groups whose streams a sweep has decided to delete.
    pub swept_groups: Mask,
    pub fault_count: u8,
    /// The servers that have restarted or lost data.
    pub faulty_servers: Mask,
    /// Those of them that have lost data without a trace.
    pub rolled_back_servers: Mask,
    /// Those that were restored from an outdated copy of their file.
    pub copied_servers: Mask,
    /// The generation with which another host has opened the disk.
    pub opened_generation: Option<u8>,
    pub has_false_empty_flush: bool,
}
