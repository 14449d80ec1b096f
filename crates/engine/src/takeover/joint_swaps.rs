//! Lets a forced wake publish a disk's recovery in its own swap. See `journal/recovery-requests.md`.
//!
//! The recoverer passes the wake a *proposal*: the version that it would write, with the ETag of the one that this would
//! replace. The wake's swap then has the effect of both swaps, with nothing between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use wakedisk_format::{DiskKey, Head};
use wakedisk_store::Requester;

use super::Recoverer;
use crate::bucket::StoredHead;
use crate::protocol::head::{check_transition, prepare_swap};

/// The recoverer swaps a proposed head itself once no wake of its log has finished for this long.
const WAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while its own requests wait for a store that throttles.
const THROTTLED_WAKE_TIMEOUT: Duration = Duration::from_secs(8);
const TIMEOUT_POLL_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WakeState {
    #[default]
    Absent,
    /// A wake waits for a proposal, or is swapping the head.
    Running,
    /// It may have failed.
    Finished,
}

#[derive(Default)]
struct JointSwap {
    state: watch::Sender<WakeState>,
    proposal: watch::Sender<Option<StoredHead>>,
    /// The latest version that a wake on this host has got from the store.
    observed: Mutex<Option<StoredHead>>,
    /// The same on any host. Only a swap confirms it.
    reported: watch::Sender<Option<StoredHead>>,
}

/// The wakes that wait for one takeover, on this host or on its followers.
#[derive(Default)]
pub(super) struct JointSwaps {
    swaps: Mutex<BTreeMap<DiskKey, Arc<JointSwap>>>,
    /// When a wake last finished.
    pub last_finish: watch::Sender<Option<Instant>>,
}

/// A wake on this host that accepts a proposal. The recoverer continues when this is dropped.
pub(crate) struct WakeGuard {
    swaps: Arc<JointSwaps>,
    key: DiskKey,
}

impl WakeGuard {
    /// Returns a proposal that is later than `stored`.
    pub(super) async fn wait_for_proposal(&self, stored: &StoredHead) -> StoredHead {
        let mut proposals = self.swaps.get_swap(&self.key).proposal.subscribe();
        let is_later = |proposal: &StoredHead| proposal.head.swap_count > stored.head.swap_count;
        let proposal = proposals.wait_for(|proposal| proposal.as_ref().is_some_and(is_later)).await;
        proposal.expect("self holds the sender").clone().expect("is_later has accepted it")
    }

    /// Saves the recoverer a read. The store has had `stored`, so it is no proposal.
    pub fn record_head(&self, stored: &StoredHead) {
        *self.swaps.get_swap(&self.key).observed.lock() = Some(stored.clone());
        self.swaps.report_head(stored.clone());
    }
}

impl Drop for WakeGuard {
    fn drop(&mut self) {
        self.swaps.set_state(&self.key, WakeState::Finished);
    }
}

impl JointSwaps {
    fn get_swap(&self, key: &DiskKey) -> Arc<JointSwap> {
        self.swaps.lock().entry(key.clone()).or_default().clone()
    }

    fn find_swap(&self, key: &DiskKey) -> Option<Arc<JointSwap>> {
        self.swaps.lock().get(key).cloned()
    }

    /// `stored` is the version that the wake has read.
    pub fn register_wake(self: &Arc<Self>, stored: &StoredHead) -> WakeGuard {
        let guard = WakeGuard { swaps: self.clone(), key: stored.key.clone() };
        guard.record_head(stored);
        self.set_state(&stored.key, WakeState::Running);
        guard
    }

    pub fn get_state(&self, key: &DiskKey) -> WakeState {
        self.find_swap(key).map_or(WakeState::Absent, |swap| *swap.state.borrow())
    }

    pub fn set_state(&self, key: &DiskKey, state: WakeState) {
        let replace_state = |current: &mut WakeState| std::mem::replace(current, state) != state;
        let is_changed = state != WakeState::Absent && self.get_swap(key).state.send_if_modified(replace_state);
        if is_changed && state == WakeState::Finished {
            self.last_finish.send_replace(Some(Instant::now()));
        }
    }

    /// Lists the disks whose wakes are [`WakeState::Running`].
    pub fn list_disks(&self) -> Vec<DiskKey> {
        let swaps = self.swaps.lock();
        swaps
            .iter()
            .filter(|(_, swap)| *swap.state.borrow() == WakeState::Running)
            .map(|(key, _)| key.clone())
            .collect()
    }

    pub fn get_observed_head(&self, key: &DiskKey) -> Option<StoredHead> {
        self.find_swap(key)?.observed.lock().clone()
    }

    pub fn report_head(&self, stored: StoredHead) {
        self.get_swap(&stored.key).reported.send_replace(Some(stored));
    }

    /// Returns once a wake on any host has read the head at `key`.
    pub async fn wait_for_reported_head(&self, key: &DiskKey) -> StoredHead {
        let mut heads = self.get_swap(key).reported.subscribe();
        heads.wait_for(Option::is_some).await.expect("self holds the sender").clone().expect("it is some")
    }

    pub fn get_proposal(&self, key: &DiskKey) -> Option<StoredHead> {
        self.find_swap(key)?.proposal.borrow().clone()
    }

    pub fn set_proposal(&self, proposal: StoredHead) {
        self.get_swap(&proposal.key).proposal.send_replace(Some(proposal));
    }

    /// Proposes that `head` replaces `stored`, and returns whether a wake waits for that. Rule `ProposeOnlyWhenSwappable`: the
    /// caller could send the swap itself now.
    pub fn try_propose(&self, recoverer: &Recoverer, stored: &StoredHead, head: &Head) -> bool {
        if self.get_state(&stored.key) != WakeState::Running {
            return false;
        }
        let mut proposal = stored.clone();
        proposal.head = head.clone();
        prepare_swap(&stored.head, &mut proposal.head, recoverer.environment.generate_random());
        check_transition(&stored.head, &proposal.head).map(|()| self.set_proposal(proposal)).is_ok()
    }

    /// Waits for the wake that [`Self::try_propose`] has found, and returns the version that has replaced `stored`, if any.
    /// Rule `ConfirmJointSwap`: only this host's own store shows that.
    pub async fn wait_for_swap(
        &self,
        recoverer: &Recoverer,
        requester: Requester,
        stored: &StoredHead,
    ) -> Option<StoredHead> {
        let (mut states, started_at) = (self.get_swap(&stored.key).state.subscribe(), Instant::now());
        let has_timed_out = || {
            let is_throttled = recoverer.slots.get_store().is_recovery_waiting();
            self.last_finish.borrow().map_or(started_at, |time| time.max(started_at)).elapsed()
                >= if is_throttled { THROTTLED_WAKE_TIMEOUT } else { WAKE_TIMEOUT }
        };
        while *states.borrow_and_update() == WakeState::Running && !has_timed_out() {
            _ = timeout(TIMEOUT_POLL_DELAY, states.changed()).await;
        }
        let is_later = |current: &StoredHead| current.head.swap_count > stored.head.swap_count;
        match self.get_observed_head(&stored.key).filter(is_later) {
            None => recoverer.heads.read_existing_head(requester, &stored.key).await.ok().filter(is_later),
            current => current,
        }
    }
}
