//! The scheduler of the host's link. The uploads to all its stores pass through it.
//!
//! Commits ask for an [`Allowance`] before they choose their records. All other uploads wait for a window of their
//! priority, in a queue that is fair between disks.

mod idle_latency;
mod windows;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

pub use self::idle_latency::{CONNECTION_BYTES_PER_SECOND, IdleLatency, SMALL_PUT_BYTES};
pub use self::windows::{Allowance, UploadId, Windows};
use crate::{Class, FairQueue, Priority, Requester};

/// One PUT request. Earlier attempts and waits for admission are not part of `latency`.
#[derive(Debug, Clone, Copy)]
pub struct PutSample {
    pub class: Class,
    pub priority: Priority,
    pub byte_count: u64,
    pub sent_at: Instant,
    pub latency: Duration,
    /// Whether the gate held uploads back when it completed. Behind a proxy it never does.
    pub is_gate_full: bool,
}

/// The state of one priority, for metrics.
pub struct QueueStatus {
    pub unanswered_bytes: u64,
    pub window_bytes: f64,
    pub waiting_bytes: u64,
    pub queueing_seconds: f64,
}

struct Waiter {
    byte_count: u64,
    sender: oneshot::Sender<UploadPermit>,
}

struct State {
    windows: Windows,
    waiters: [FairQueue<Waiter>; Priority::ALL.len()],
}

pub struct UploadScheduler {
    state: Mutex<State>,
    changed: Notify,
}

/// Counts an upload as unanswered until it is dropped.
pub struct UploadPermit {
    /// `None` if the permit never reached its waiter.
    scheduler: Option<Arc<UploadScheduler>>,
    id: UploadId,
}

impl Drop for UploadPermit {
    fn drop(&mut self) {
        if let Some(scheduler) = &self.scheduler {
            scheduler.update_state(|state| state.windows.finish_upload(self.id));
        }
    }
}

impl UploadScheduler {
    pub(crate) fn new() -> Arc<Self> {
        let state = State { windows: Windows::new(Instant::now()), waiters: Default::default() };
        Arc::new(Self { state: Mutex::new(state), changed: Notify::new() })
    }

    /// Runs `update`, and then admits the waiters that the windows have room for.
    fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        for priority in Priority::ALL {
            while state.windows.may_start(priority)
                && let Some(Waiter { byte_count, sender }) = state.waiters[priority as usize].pop()
            {
                let id = state.windows.start_upload(priority, byte_count, Instant::now());
                if let Err(mut permit) = sender.send(UploadPermit { scheduler: Some(self.clone()), id }) {
                    permit.scheduler = None;
                    state.windows.finish_upload(id);
                }
            }
        }
        drop(state);
        self.changed.notify_waiters();
    }

    /// Completes once the [`Allowance`] may have grown since this call.
    pub fn wait_for_change(&self) -> Notified<'_> {
        self.changed.notified()
    }

    /// Waits until `owner` may upload `byte_count` bytes. A small upload needs no permit.
    pub(crate) async fn acquire_permit(
        self: &Arc<Self>,
        priority: Priority,
        owner: u128,
        byte_count: u64,
    ) -> Option<UploadPermit> {
        if byte_count <= SMALL_PUT_BYTES {
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { byte_count, sender };
        self.update_state(|state| state.waiters[priority as usize].push(owner, byte_count, waiter));
        receiver.await.ok()
    }

    /// Waits until `requester` may download `byte_count` bytes. Only GC waits, in the window of its uploads: a burst of
    /// its downloads would overflow the queue that the acknowledgements and responses of commits pass through.
    pub async fn acquire_download_permit(
        self: &Arc<Self>,
        requester: Requester,
        byte_count: u64,
    ) -> Option<UploadPermit> {
        if requester.class != Class::Gc {
            return None;
        }
        self.acquire_permit(Priority::Background, requester.owner, byte_count).await
    }

    pub fn get_allowance(&self) -> Allowance {
        let state = self.state.lock();
        let allowance = state.windows.get_allowance();
        // Waiting sleeps and takeovers refill their window at once, and must not keep large records out of it.
        let min_large_bytes = usize::from(!state.waiters[Priority::LargeCommit as usize].is_empty());
        Allowance { large_bytes: allowance.large_bytes.max(min_large_bytes), ..allowance }
    }

    /// Starts a commit object that was planned within an [`Allowance`].
    pub fn start_commit(self: &Arc<Self>, priority: Priority, byte_count: u64) -> UploadPermit {
        let id = self.state.lock().windows.start_upload(priority, byte_count, Instant::now());
        UploadPermit { scheduler: Some(self.clone()), id }
    }

    /// See [`Windows::try_admit_hedge`].
    pub fn try_admit_hedge(&self, byte_count: u64) -> bool {
        self.state.lock().windows.try_admit_hedge(byte_count)
    }

    pub(crate) fn record_put(self: &Arc<Self>, store: &mut IdleLatency, sample: &PutSample) {
        self.update_state(|state| state.windows.record_put(store, sample));
    }

    pub(crate) fn record_refusal(self: &Arc<Self>, store: &IdleLatency, sample: &PutSample) {
        self.update_state(|state| state.windows.record_refusal(store, sample));
    }

    /// See [`Windows::set_compaction_lag`].
    pub fn set_compaction_lag(self: &Arc<Self>, lag: f64) {
        self.update_state(|state| state.windows.set_compaction_lag(lag));
    }

    pub fn is_compaction_lagging(&self) -> bool {
        self.state.lock().windows.is_compaction_lagging()
    }

    /// Returns whether work that no guest waits for should be postponed.
    pub fn is_link_overloaded(&self) -> bool {
        self.state.lock().windows.is_link_overloaded()
    }

    /// Returns whether flushes should take the paths with the fewest bytes.
    pub fn is_link_full(&self) -> bool {
        self.state.lock().windows.is_link_full()
    }

    pub fn get_copy_window(&self) -> f64 {
        self.state.lock().windows.get_copy_window()
    }

    pub fn get_queue_status(&self, priority: Priority) -> QueueStatus {
        let State { windows, waiters } = &*self.state.lock();
        QueueStatus {
            unanswered_bytes: windows.get_unanswered_bytes(priority),
            window_bytes: windows.get_window(priority),
            waiting_bytes: waiters[priority as usize].iter().map(|waiter| waiter.byte_count).sum(),
            queueing_seconds: windows.get_queueing_delay(priority),
        }
    }
}
