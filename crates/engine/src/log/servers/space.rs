//! The space that a log takes on its servers, and how much they have for it. See `journal/bugs/k568-small-log-servers.md`.

use wakedisk_format::CommitEntry;
use wakedisk_log_protocol::ServerStatus;

/// A server pads each write to a multiple of this. Batches that arrive together share a write.
const WRITE_ALIGNMENT: u64 = 4 << 10;
/// A server's limit on the memory of a log's indexes is that on its space divided by this.
const SPACE_PER_INDEX_BYTE: u64 = 8;
/// Upper estimates of the bytes for a batch, and for each record besides the name of its disk.
const BATCH_OVERHEAD: u64 = 256;
const ENTRY_SIZE: u64 = 48;
/// A log leaves a quarter of its limit, and at most this, to segments that are partly written or partly truncated.
const MAX_SEGMENT_RESERVE: u64 = 64 << 20;
/// Logs keep a server below this percentage of its capacity, so that it can still join groups.
const MAX_USED_PERCENT: u64 = 85;
/// They share this percentage even if the streams of dead hosts leave them less.
const MIN_SHARED_PERCENT: u64 = 10;

/// Returns how much of a server's limits a batch of `entries` uses up.
pub(super) fn estimate_batch_space(entries: &[CommitEntry]) -> u64 {
    let get_entry_size = |entry: &CommitEntry| ENTRY_SIZE + entry.disk_key.name.as_str().len() as u64;
    let index_size = BATCH_OVERHEAD + entries.iter().map(get_entry_size).sum::<u64>();
    let record_bytes: u64 = entries.iter().map(|entry| u64::from(entry.length)).sum();
    (index_size + record_bytes).next_multiple_of(WRITE_ALIGNMENT).max(index_size * SPACE_PER_INDEX_BYTE)
}

/// Returns the space for the batches of a log whose segments may have `max_bytes`.
pub(super) fn subtract_segment_reserve(max_bytes: u64) -> u64 {
    max_bytes - (max_bytes / 4).min(MAX_SEGMENT_RESERVE)
}

/// Returns the space to which a log that has `own_bytes` on a server can grow before that is full. Each log counts all free
/// space, and uses a third of what it may, so busy logs settle at equal shares and idle ones take none.
pub(super) fn compute_capacity_share(status: &ServerStatus, own_bytes: u64) -> u64 {
    let one_percent = status.capacity_bytes / 100;
    let min_share = one_percent * MIN_SHARED_PERCENT / status.open_stream_count.max(1);
    (one_percent * MAX_USED_PERCENT + own_bytes).saturating_sub(status.used_bytes).max(min_share)
}
