//! Seals and reads enough of a log's log stores to meet every quorum that acknowledged a record.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_format::{LaneGroup, LogDescriptor, LogId, WRITE_QUORUM};
use wakedisk_store::Class;

use super::Recoverer;
use super::index::LogIndex;
use super::seal::seal_lane;
use crate::bucket::LogStore;
use crate::error::{EngineError, Result};

/// A store beyond the required ones has this much longer. Its copies replace damaged ones.
const SPARE_STORE_TIMEOUT: Duration = Duration::from_millis(200);
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The lanes of one group in one log store, sealed and read.
struct SealedMember {
    log_store: Arc<LogStore>,
    group_number: u32,
    /// Each lane with the slot of its seal.
    seals: Vec<(usize, u64)>,
}

/// The log stores that one attempt at a recovery relies on. A log without lane groups has none.
pub(super) struct Quorum {
    log_id: LogId,
    members: Vec<SealedMember>,
    verified: CancellationToken,
}

impl Quorum {
    /// Seals the lane groups, and adds their records to `index`. Waits while too many stores are unreachable.
    pub async fn seal_groups(
        recoverer: &Recoverer,
        log_id: LogId,
        descriptor: &LogDescriptor,
        index: &Mutex<LogIndex>,
    ) -> Result<Self> {
        let groups = descriptor.lane_groups.iter().map(|group| seal_group(recoverer, log_id, descriptor, group, index));
        let members = try_join_all(groups).await?.into_iter().flatten().collect();
        Ok(Self { log_id, members, verified: CancellationToken::new() })
    }

    pub fn iter_seals(&self) -> impl Iterator<Item = (usize, u64)> {
        self.members.iter().flat_map(|member| member.seals.iter().copied())
    }

    /// Rule `CheckMarkers`. Returns false if a store has been emptied, or does not answer within `check_timeout`.
    pub async fn are_markers_present(&self, check_timeout: Duration) -> bool {
        let checks = self
            .members
            .iter()
            .map(|member| member.log_store.check_marker(Class::Heartbeat, self.log_id, member.group_number));
        matches!(timeout(check_timeout, try_join_all(checks)).await, Ok(Ok(_)))
    }

    /// Returns when a store fails, so that reads from it would stall or find nothing. Rules `WaitForHeartbeatLease` and
    /// `CheckMarkersAfterLease`: until the boot time `lease_end`, the old host counts writes to a store that has lost
    /// its seals, so only a later check verifies the quorum.
    pub async fn watch_markers(&self, recoverer: &Recoverer, lease_end: Duration, check_timeout: Duration) {
        let get_remaining_lease = || lease_end.saturating_sub(recoverer.environment.get_boot_time());
        if self.members.is_empty() {
            self.verified.cancel();
            return std::future::pending().await;
        }
        loop {
            let is_lease_expired = get_remaining_lease().is_zero();
            if !self.are_markers_present(check_timeout).await {
                return;
            }
            if is_lease_expired {
                self.verified.cancel();
                sleep(MARKER_CHECK_INTERVAL).await;
            } else {
                sleep(get_remaining_lease().min(MARKER_CHECK_INTERVAL)).await;
            }
        }
    }

    /// No head may be swapped before this returns.
    pub async fn wait_until_verified(&self) {
        self.verified.cancelled().await;
    }
}

async fn seal_group(
    recoverer: &Recoverer,
    log_id: LogId,
    descriptor: &LogDescriptor,
    group: &LaneGroup,
    index: &Mutex<LogIndex>,
) -> Result<Vec<SealedMember>> {
    // Rule `SealZonalQuorum`: the other members are too few to have acknowledged a record.
    let required_count = group.members.len() - (WRITE_QUORUM - 1);
    let try_member = |store_index| async move {
        let address = &descriptor.log_stores[store_index];
        let seal =
            async { seal_member(recoverer, log_id, recoverer.log_stores.connect(address)?, group, store_index).await };
        seal.await.map_err(|error| (address, error))
    };
    let mut attempts: FuturesUnordered<_> = group.iter_members().map(try_member).collect();
    let (mut members, mut failures) = (Vec::new(), Vec::new());
    while members.len() + attempts.len() >= required_count {
        let has_quorum = members.len() >= required_count;
        match timeout(if has_quorum { SPARE_STORE_TIMEOUT } else { STALL_REPORT_INTERVAL }, attempts.next()).await {
            Ok(Some(Ok((member, member_index)))) => {
                index.lock().merge(member_index);
                members.push(member);
            }
            Ok(Some(Err((_, error @ EngineError::UnsupportedFormat(_))))) => return Err(error),
            Ok(Some(Err((address, error)))) => failures.push(format!("{address}: {error}")),
            _ if has_quorum => return Ok(members),
            _ => tracing::warn!(
                log = %log_id, log_stores = ?descriptor.log_stores, sealed_count = members.len(), required_count, ?failures,
                "the takeover waits for unreachable log stores"
            ),
        }
    }
    Err(EngineError::Damaged(format!("log {log_id} needs {required_count} of its log stores; {}", failures.join("; "))))
}

/// Rule `RefuseMissingZonalSlot`: a store with any unreadable slot contributes nothing.
async fn seal_member(
    recoverer: &Recoverer,
    log_id: LogId,
    log_store: Arc<LogStore>,
    group: &LaneGroup,
    store_index: usize,
) -> Result<(SealedMember, LogIndex)> {
    log_store.check_marker(Class::Control, log_id, group.number).await?;
    let index = Mutex::new(LogIndex::new(&recoverer.memory));
    let lanes =
        group.iter_lanes(store_index).map(|(lane, floor)| seal_lane(&log_store.slots, log_id, lane, floor, &index));
    let seals = try_join_all(lanes).await?;
    let seals = group.iter_lanes(store_index).map(|(lane, _)| lane).zip(seals).collect();
    Ok((SealedMember { log_store, group_number: group.number, seals }, index.into_inner()))
}
