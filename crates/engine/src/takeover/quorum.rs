//! Seals and reads the log stores of a log, until those that are complete meet every quorum that acknowledged a record.

mod store_view;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use wakedisk_format::{LaneGroup, LogDescriptor, LogId, LogState, LogStoreAddress, WRITE_QUORUM};
use wakedisk_store::Class;

use self::store_view::{Change, StoreView, raise_ends};
use super::Recoverer;
use super::index::LogIndex;
use super::progress::Takeover;
use crate::bucket::DescriptorWrite;
use crate::error::{EngineError, Result};
use crate::protocol::descriptor::publish_ends;

/// A store that has answered nothing for this long is left out, if the others suffice. It exceeds a request's timeout.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The lane groups of a log, with what all attempts at its recovery have seen of them.
pub(super) struct ZonalRecovery<'a> {
    recoverer: &'a Recoverer,
    takeover: &'a Takeover,
    log_id: LogId,
    addresses: &'a [LogStoreAddress],
    groups: Mutex<Vec<LaneGroup>>,
    /// The group number and index of each member that has lost a seal.
    lost_members: Mutex<BTreeSet<(u32, usize)>>,
    /// The indices of the addresses at which the previous attempt could not read records.
    pub stalled_stores: Mutex<BTreeSet<usize>>,
    /// Those at which any attempt of any pass could not.
    pub failed_stores: Mutex<BTreeSet<usize>>,
    /// By group index, the indices of the addresses that the previous pass did not wait for any longer.
    silent_stores: Mutex<BTreeMap<usize, BTreeSet<usize>>>,
}

impl<'a> ZonalRecovery<'a> {
    pub fn new(recoverer: &'a Recoverer, takeover: &'a Takeover, descriptor: &'a LogDescriptor) -> Self {
        let (addresses, groups) = (&descriptor.log_stores, Mutex::new(descriptor.list_lane_groups()));
        Self {
            recoverer,
            takeover,
            log_id: takeover.log_id,
            addresses,
            groups,
            lost_members: Mutex::default(),
            stalled_stores: Mutex::default(),
            failed_stores: Mutex::default(),
            silent_stores: Mutex::default(),
        }
    }

    /// Makes the next attempt wait for every address again.
    pub fn clear_silent_stores(&self) {
        self.silent_stores.lock().clear();
    }

    /// Seals the lane groups, and adds their records to `index`. Waits while too many stores are unreachable.
    pub async fn seal_groups(&self, index: &Mutex<LogIndex>) -> Result<Quorum<'_>> {
        let group_count = self.groups.lock().len();
        // Only a marker shows which bucket answers, so an address that changed during an attempt makes an intact store
        // look incomplete. A failure counts once the next attempt repeats it.
        let seal_group = async |group_index| {
            let mut previous_cause = None;
            loop {
                match self.seal_group(group_index, index).await? {
                    Ok(views) => return Ok(views),
                    Err(Some(cause)) if previous_cause.as_ref() == Some(&cause) => {
                        return Err(EngineError::Damaged(cause));
                    }
                    Err(cause) => previous_cause = cause,
                }
            }
        };
        let views = try_join_all((0..group_count).map(seal_group)).await?;
        Ok(Quorum { log: self, views: views.into_iter().flatten().collect(), verified: CancellationToken::new() })
    }

    /// Stores the ends that were seen in the descriptor, so that a store that is losing slots does not look complete
    /// to a later recoverer.
    pub async fn publish_ends(&self) -> Result<()> {
        let descriptors = &self.recoverer.descriptors;
        let mut stored = descriptors.read_descriptor(Class::Recovery, self.log_id).await?;
        while stored.descriptor.state == LogState::Sealing {
            let mut groups = stored.descriptor.lane_groups.clone();
            groups.iter_mut().zip(&*self.groups.lock()).for_each(|(group, seen)| raise_ends(group, &seen.ends));
            if groups == stored.descriptor.lane_groups {
                break;
            }
            match descriptors
                .swap_descriptor(Class::Recovery, &stored, publish_ends(&stored.descriptor, groups))
                .await?
            {
                DescriptorWrite::Written(_) => break,
                DescriptorWrite::Conflict(current) => stored = current,
            }
        }
        Ok(())
    }

    /// Rule `ReadEveryAnsweringStore`: a store can lose the last slots of its lanes without a trace, so a quorum suffices
    /// only if the other members are silent. Every address is tried, since any of them may reach a member by now.
    /// The inner error says why too few are complete, or is `None` if an address may yet reach another member.
    async fn seal_group(
        &self,
        group_index: usize,
        index: &Mutex<LogIndex>,
    ) -> Result<Result<Vec<StoreView>, Option<String>>> {
        let (log_id, group) = (self.log_id, &self.groups.lock()[group_index].clone());
        // Rule `SealZonalQuorum`: the other members are too few to have acknowledged a record.
        let required_count = group.members.len() - (WRITE_QUORUM - 1);
        let is_member = |store_index: usize| group.iter_members().any(|member| member == store_index);
        // For each address that is still being read, when it last answered.
        let answered_at = &Mutex::new(vec![Some(Instant::now()); self.addresses.len()]);
        let list_pending_stores =
            || BTreeSet::from_iter((0..self.addresses.len()).filter(|index| answered_at.lock()[*index].is_some()));
        let previously_silent = self.silent_stores.lock().remove(&group_index).unwrap_or_default();
        // A salvage uses whichever stores answer.
        let is_salvage = self.takeover.salvaged_disk.is_some();
        let needs_all_stores = &CancellationToken::new();
        let read_store = |store_index: usize| async move {
            // Such a store counts as silent, unless the others turn out to be too few.
            if is_member(store_index) && self.stalled_stores.lock().contains(&store_index) {
                needs_all_stores.cancelled().await;
            }
            let record_progress = || answered_at.lock()[store_index] = Some(Instant::now());
            let store_records = Mutex::new(index.lock().create_partial(&self.recoverer.memory));
            let read = async {
                let log_store = self.recoverer.log_stores.connect(&self.addresses[store_index])?;
                StoreView::seal_and_read(
                    self.recoverer,
                    log_store,
                    store_index,
                    log_id,
                    group,
                    &store_records,
                    record_progress,
                )
                .await
            };
            let result = read.await;
            (store_index, result.map(|view| (view, store_records.into_inner())))
        };
        let mut reads: FuturesUnordered<_> = (0..self.addresses.len()).map(read_store).collect();
        let (mut views, mut indexes, mut read_failures) = (Vec::new(), Vec::new(), Vec::new());
        let (mut gaps, mut complete_count) = (Vec::new(), 0);
        loop {
            let has_quorum = complete_count >= required_count;
            let Some(last_answer) = answered_at.lock().iter().flatten().max().copied() else { break };
            if has_quorum && count_members(views.iter()) == group.members.len() {
                break;
            }
            // The other stores are still complete, so this pass gets the records that a single pass would have had.
            if has_quorum && list_pending_stores().is_subset(&previously_silent) {
                break;
            }
            let (mut deadline, mut _stall) = (last_answer + INACTIVITY_TIMEOUT, None);
            if Instant::now() >= deadline {
                let silent_members =
                    Vec::from_iter(group.iter_members().filter(|member| answered_at.lock()[*member].is_some()));
                if has_quorum || silent_members.is_empty() {
                    break;
                }
                if !needs_all_stores.is_cancelled() && !self.stalled_stores.lock().is_empty() {
                    needs_all_stores.cancel();
                    answered_at.lock().iter_mut().flatten().for_each(|time| *time = Instant::now());
                    continue;
                }
                if is_salvage {
                    break;
                }
                let silent_stores =
                    silent_members.into_iter().map(|member| format!("{} does not answer", self.addresses[member]));
                let causes =
                    Vec::from_iter(silent_stores.chain(read_failures.clone()).chain(gaps.iter().flatten().cloned()));
                let cause = format!("log {log_id} needs {required_count} complete log stores; {}", causes.join("; "));
                tracing::warn!(log = %log_id, cause, "the takeover waits for unreachable log stores");
                (deadline, _stall) = (
                    Instant::now() + STALL_REPORT_INTERVAL,
                    Some(self.takeover.report_stall(EngineError::LogUnavailable(cause))),
                );
            }
            let Ok(Some((store_index, result))) = timeout_at(deadline, reads.next()).await else { continue };
            // Inactivity counts only beside an answer: until now this host may have been cut off from every store.
            for (other_index, time) in answered_at.lock().iter_mut().enumerate() {
                *time = time.filter(|_| other_index != store_index).map(|_| Instant::now());
            }
            match result {
                Ok((view, store_records)) => {
                    raise_ends(&mut self.groups.lock()[group_index], &view.group.ends);
                    views.push(view);
                    indexes.push(store_records);
                    gaps = self.find_gaps(group_index, &views);
                    complete_count =
                        count_members(views.iter().zip(&gaps).filter(|(_, gap)| gap.is_none()).map(|(view, _)| view));
                    if views.iter().zip(&gaps).any(|(view, gap)| gap.is_some() && view.member.is_ok()) {
                        self.publish_ends().await?;
                    }
                }
                Err(error @ EngineError::UnsupportedFormat(_)) => return Err(error),
                Err(error) if is_member(store_index) => {
                    read_failures.push(format!("{}: {error}", self.addresses[store_index]))
                }
                Err(_) => {}
            }
        }
        let failures = BTreeSet::from_iter(read_failures.into_iter().chain(gaps.iter().flatten().cloned()));
        let failures = Vec::from_iter(failures).join("; ");
        if complete_count < required_count && !is_salvage {
            let cause = format!("log {log_id} needs {required_count} of its log stores; {failures}");
            if views.iter().filter(|view| view.member.is_ok()).count() == count_members(views.iter()) {
                return Ok(Err(Some(cause)));
            }
            let cause = format!("two addresses reach one log store, and {cause}");
            tracing::warn!(log = %log_id, cause, "the takeover waits for unreachable log stores");
            let _stall = self.takeover.report_stall(EngineError::LogUnavailable(cause));
            sleep(INACTIVITY_TIMEOUT).await;
            return Ok(Err(None));
        }
        if complete_count < group.members.len() {
            let cause =
                if failures.is_empty() { "it does not answer, or its address reaches another" } else { &failures };
            tracing::warn!(log = %log_id, cause, "the takeover does without one log store");
            self.silent_stores.lock().insert(group_index, list_pending_stores());
        }
        let mut stores = Vec::from_iter(views.into_iter().zip(indexes).zip(gaps));
        stores.sort_by_key(|(_, gap)| gap.is_some());
        // A store that does not count is used only for a last copy, since each object that it loses restarts the takeover.
        let merge_index = |((mut view, store_records), gap): ((StoreView, LogIndex), Option<String>)| {
            let mut index = index.lock();
            if let Some(cause) = gap {
                if index.contains_all(&store_records) {
                    return None;
                }
                view.member = Err(cause);
            }
            index.merge(store_records);
            Some(view)
        };
        Ok(Ok(stores.into_iter().filter_map(merge_index).collect()))
    }

    /// Returns for each of `views` why it does not count. A member that lost a seal may have lost a later record too,
    /// which cannot be missed if every member has been read and is complete.
    fn find_gaps(&self, group_index: usize, views: &[StoreView]) -> Vec<Option<String>> {
        let group = &self.groups.lock()[group_index];
        let gaps = self.find_gaps_without(group, views, &BTreeSet::new());
        let complete = views.iter().zip(&gaps).filter(|(_, gap)| gap.is_none()).map(|(view, _)| view);
        if count_members(complete) == group.members.len() {
            return gaps;
        }
        self.find_gaps_without(group, views, &self.lost_members.lock())
    }

    /// Does not count `lost_members`. A store that does not count may lose more, so it fills no gap of another.
    fn find_gaps_without(
        &self,
        group: &LaneGroup,
        views: &[StoreView],
        lost_members: &BTreeSet<(u32, usize)>,
    ) -> Vec<Option<String>> {
        let mut gaps = vec![None; views.len()];
        // Each round but the last finds another gap.
        for _ in views {
            let complete =
                Vec::from_iter(views.iter().zip(&gaps).filter(|(_, gap)| gap.is_none()).map(|(view, _)| view));
            let describe_gap = |view: &StoreView| {
                let is_lost = view.member.as_ref().is_ok_and(|member| lost_members.contains(&(group.number, *member)));
                let lost_seal = is_lost.then(|| "it has lost a seal".to_owned());
                let cause = lost_seal.or_else(|| view.find_gap(self.log_id, group, &complete))?;
                Some(format!("{}: {cause}", view.log_store.address))
            };
            gaps = views.iter().zip(gaps).map(|(view, gap)| gap.or_else(|| describe_gap(view))).collect();
        }
        gaps
    }
}

/// Rule `CheckStoreIdentity`: two addresses of one store count once.
fn count_members<'a>(views: impl Iterator<Item = &'a StoreView>) -> usize {
    BTreeSet::from_iter(views.filter_map(|view| view.member.as_ref().ok())).len()
}

/// What [`Quorum::check_stores`] verifies.
#[derive(Clone, Copy)]
pub(super) enum Depth {
    Marker,
    /// Also that the store has the same records and seals as when it was read.
    Slots,
}

/// The log stores that one attempt at a recovery relies on. A log without lane groups has none.
pub(super) struct Quorum<'a> {
    log: &'a ZonalRecovery<'a>,
    views: Vec<StoreView>,
    verified: CancellationToken,
}

impl Quorum<'_> {
    /// Rule `CheckGroupEnds`. Raises the ends of the groups, for later attempts too, to `group_ends`, which are by group
    /// number. Returns false if a store that counts lacks a slot below the raised ends.
    pub fn apply_group_ends(&self, group_ends: &BTreeMap<u32, Vec<u64>>) -> bool {
        let mut is_complete = true;
        for group in self.log.groups.lock().iter_mut() {
            let Some(ends) = group_ends.get(&group.number) else { continue };
            let previous_ends = group.ends.clone();
            raise_ends(group, ends);
            let views = self.views.iter().filter(|view| view.group.number == group.number && view.member.is_ok());
            let views = Vec::from_iter(views);
            is_complete &= group.ends == previous_ends
                || views.iter().all(|view| view.find_gap(self.log.log_id, group, &views).is_none());
        }
        is_complete
    }

    /// Lists each lane with its end.
    pub fn list_ends(&self) -> Vec<(usize, u64)> {
        self.log
            .groups
            .lock()
            .iter()
            .flat_map(LaneGroup::iter_lanes)
            .map(|lane| (lane.number, lane.slots.end))
            .collect()
    }

    /// Rule `SealLanesInEveryStore`. Returns true if no write to a log store can count any more, whichever store its
    /// address reaches. Otherwise only the end of the heartbeat lease ensures that. The hosts whose groups are not
    /// mirrored also predate rule `SweepOnlyDroppedGroups`, so seals do not fence them.
    pub fn is_writer_fenced(&self) -> bool {
        self.log.groups.lock().iter().all(|group| {
            let views = self.views.iter().filter(|view| view.group.number == group.number);
            group.is_mirrored && count_members(views) == self.log.addresses.len()
        })
    }

    /// Returns false if a store has changed, or does not answer within `check_timeout`.
    pub async fn check_stores(&self, depth: Depth, check_timeout: Duration) -> bool {
        let check_view = async |view: &StoreView| {
            let result = match depth {
                Depth::Marker => view.check_marker(self.log.log_id).await,
                Depth::Slots => view.check_slots(self.log.log_id).await,
            };
            if let (Err(Change::LostSeal), Ok(member)) = (&result, &view.member) {
                self.log.lost_members.lock().insert((view.group.number, *member));
            }
            result.is_ok()
        };
        timeout(check_timeout, join_all(self.views.iter().map(check_view)))
            .await
            .is_ok_and(|checks| !checks.contains(&false))
    }

    /// Returns when a store fails, so that reads from it would stall or find nothing. Rules `WaitForHeartbeatLease` and
    /// `CheckMarkersAfterLease`: until the boot time `lease_end`, the old host counts writes to a store that has lost
    /// its seals, so only a later check verifies the quorum.
    pub async fn watch_stores(&self, lease_end: Duration, check_timeout: Duration) {
        let get_remaining_lease = || lease_end.saturating_sub(self.log.recoverer.environment.get_boot_time());
        if self.views.is_empty() {
            self.verified.cancel();
            return std::future::pending().await;
        }
        loop {
            let is_lease_expired = get_remaining_lease().is_zero();
            let is_final = is_lease_expired && !self.verified.is_cancelled();
            if !self.check_stores(if is_final { Depth::Slots } else { Depth::Marker }, check_timeout).await {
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
