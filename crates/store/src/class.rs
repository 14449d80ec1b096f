//! What a request is for, and the limits and priority that follow from that.

use crate::request_window::Rank;

/// With this many unreserved descriptors, every class has its full concurrency limit. Their sum is under half of it.
pub(crate) const FULL_DESCRIPTOR_LIMIT: usize = 16384;
const MIN_CONCURRENCY_LIMIT: usize = 16;

/// What a request is for. Each class has its own concurrency limit, so no class queues behind another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Heartbeat,
    Commit,
    /// Takeovers, forced wakes, resumptions and re-attachments.
    Recovery,
    /// Forks, wakes, sleeps, purges and the other operations that a user waits for.
    Control,
    DemandRead,
    /// Bulk writes on their way to packs.
    Stream,
    Checkpoint,
    Prefetch,
    Gc,
    /// Listings and checks of many disks' metadata.
    Scan,
}

impl Class {
    pub const ALL: [Self; 10] = [
        Self::Heartbeat,
        Self::Commit,
        Self::Recovery,
        Self::Control,
        Self::DemandRead,
        Self::Stream,
        Self::Checkpoint,
        Self::Prefetch,
        Self::Gc,
        Self::Scan,
    ];

    pub fn as_str(self) -> &'static str {
        ["heartbeat", "commit", "recovery", "control", "demand_read", "stream", "checkpoint", "prefetch", "gc", "scan"]
            [self as usize]
    }

    /// Whether the request is a step of an operation that a user waits for.
    pub fn is_operation(self) -> bool {
        matches!(self, Self::Recovery | Self::Control)
    }

    /// Each request needs a connection, so the limits shrink with `descriptor_limit`, and leave over half of it to the API and to files.
    pub(crate) fn get_concurrency_limit(self, descriptor_limit: usize) -> usize {
        let full_limit = match self {
            Self::Heartbeat | Self::Stream => 64,
            Self::Commit | Self::Checkpoint | Self::Gc => 256,
            Self::DemandRead | Self::Scan => 1024,
            // A takeover reads all slots of a full log in one round trip.
            Self::Recovery | Self::Control => 2048,
            Self::Prefetch => 192,
        };
        match self {
            // Their pacers keep them far below the limit, and a flush must not wait for it.
            Self::Heartbeat | Self::Commit => full_limit,
            _ => (full_limit * descriptor_limit.min(FULL_DESCRIPTOR_LIMIT) / FULL_DESCRIPTOR_LIMIT)
                .max(MIN_CONCURRENCY_LIMIT),
        }
    }

    /// Whether an overdue PUT is duplicated. Until it is answered it blocks the lease, a lane, or the log's
    /// truncation. Bulk uploads are left alone: they are slow whenever they fill the network link.
    pub(crate) fn is_resent_early(self) -> bool {
        matches!(self, Self::Heartbeat | Self::Commit | Self::Checkpoint | Self::Gc)
    }

    /// Returns `None` for the classes that have no request window: their own pacers slow them down.
    pub(crate) fn get_rank(self) -> Option<Rank> {
        Some(match self {
            Self::Heartbeat | Self::Commit => return None,
            Self::Stream => Rank::Writeback,
            Self::Recovery => Rank::Recovery,
            Self::DemandRead => Rank::Reads,
            Self::Control | Self::Checkpoint => Rank::Foreground,
            Self::Prefetch | Self::Gc | Self::Scan => Rank::Background,
        })
    }

    /// Returns the most requests in flight while those of a higher rank wait for their window. `None` is one, with a delay.
    pub(crate) fn get_preempted_limit(self) -> Option<usize> {
        // Running guests wait for their reads.
        matches!(self, Self::Recovery | Self::DemandRead).then_some(4)
    }
}

/// Who a request is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Requester {
    pub class: Class,
    /// Requests of one class are admitted round-robin between owners. A disk's owner value is its id.
    pub owner: u128,
}

impl Requester {
    /// For the few writes of operations that are on a deadline: a takeover's claim, or what a log's truncation
    /// needs. They do not queue behind a burst while the store throttles.
    pub const LOG_METADATA: Self = Self { class: Class::Control, owner: u128::MAX };

    /// The requests of operations that keep failing share one turn, so that those for other keys do not queue behind all.
    pub(crate) const FAILING_OPERATIONS: Self = Self { class: Class::Control, owner: u128::MAX - 1 };

    pub(crate) fn has_window(self) -> bool {
        self != Self::LOG_METADATA && self.class.get_rank().is_some()
    }
}

impl From<Class> for Requester {
    fn from(class: Class) -> Self {
        Self { class, owner: 0 }
    }
}

/// Stores limit reads and writes separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}
