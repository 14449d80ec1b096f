//! The interface between a log and the places in which its records become durable.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use wakedisk_format::{GroupEnds, LogDescriptor};

use super::queue::Sequence;
use super::{Log, LogWriter};

/// A batch goes to the main bucket too once the fast tier has made no progress for about the time of a PUT there.
pub(super) const FALLBACK_DELAY: Duration = Duration::from_millis(100);

/// Takes batches from the log's queue, makes them durable, and passes them to [`Log::acknowledge_batch`].
pub(super) trait LogDestination: Send + Sync {
    /// Spawns the tasks that serve `log` until it is sealed.
    fn start_tasks(self: Arc<Self>, writer: &Arc<LogWriter>, log: &Arc<Log>);

    /// Sends the waiting records, or has a task do so. The queue must not be locked.
    fn dispatch_records(&self);

    /// Adds the destination's part to a heartbeat. The queue is locked, and checkpoints cover every record before
    /// `oldest_needed`.
    fn prepare_heartbeat(&self, descriptor: LogDescriptor, oldest_needed: Sequence) -> LogDescriptor;

    /// Notes that the stored descriptor has changed from `previous` to `descriptor`. Only what that names may get records.
    fn record_heartbeat(&self, log: &Log, previous: &LogDescriptor, descriptor: &LogDescriptor);
}

pub(super) enum Admission {
    Admitted,
    /// The record goes to the main bucket, where it yields to others.
    Spilled,
    Unavailable,
}

/// A destination that is faster than the main bucket. What it refuses or fails to write goes to the main bucket.
pub(super) trait FastTier: LogDestination {
    /// `disk_bytes` are the recent bytes of the record's disk. The queue is locked.
    fn admit_record(&self, log: &Log, byte_count: usize, is_large: bool, disk_bytes: f64) -> Admission;

    /// Returns whether new records go to it.
    fn is_writable(&self) -> bool;

    /// If checkpoints should release a retired group now, returns the time after which that got no records.
    fn get_retirement_time(&self) -> Option<Instant>;

    /// Stops taking records permanently. Heartbeats drop its groups once checkpoints cover them.
    fn close(&self);

    /// Returns the space of the batches that the log needs on its servers.
    fn get_server_space(&self) -> u64 {
        0
    }

    /// Returns the ends that a commit in the main bucket witnesses.
    fn list_group_ends(&self) -> Vec<GroupEnds> {
        Vec::new()
    }

    /// Returns the indices of the log stores that work, or of the log servers that get new records.
    fn list_working_members(&self) -> Vec<usize>;
}
