//! Attributes what a daemon does to its sockets to the request that caused it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wakedisk_engine::AttachmentId;
use wakedisk_test_support::task_context;

use crate::MAX_DELAY_MILLISECONDS;
use crate::oracle::AttemptIndex;
use crate::sockets::{MemorySocket, OpenEdit};
use crate::world::DiskRecord;

/// The time within which every store request that has been sent takes effect or is lost.
pub const SETTLING_TIME: Duration = Duration::from_millis(MAX_DELAY_MILLISECONDS + 1000);

/// Every task that a request spawns inherits its trace, so the request has ended when the trace is dropped.
#[derive(Default)]
pub struct RequestTrace {
    /// The event to record if the request binds a socket. Only a wake has one.
    pub wake_event: Option<&'static str>,
    /// The disk that the request is about.
    pub record: Option<Arc<DiskRecord>>,
    /// The only attachment that the request may end.
    pub attachment_id: Option<AttachmentId>,
    /// The request's attempt in the oracle, until its result is known.
    pub attempt: Arc<Mutex<Option<AttemptIndex>>>,
    pub edit: Mutex<Option<Arc<OpenEdit>>>,
    pub closed_sockets: Mutex<Vec<Arc<MemorySocket>>>,
    /// Whether an earlier request closed the first of `closed_sockets`.
    pub is_repeated_sleep: bool,
    /// Whether the request was for an earlier process, and so reached no handler.
    pub is_binding_refused: AtomicBool,
    ended: CancellationToken,
}

impl RequestTrace {
    pub fn get_current() -> Option<Arc<Self>> {
        task_context::get_current()?.downcast().ok()
    }

    pub fn attach_to<F: Future>(trace: Arc<Self>, task: F) -> impl Future<Output = F::Output> {
        task_context::attach_to(Some(trace), task)
    }

    pub fn take_attempt(&self) -> Option<AttemptIndex> {
        self.attempt.lock().take()
    }

    /// Ends the attempt, whose result is unknown, once the request's tasks have ended and their effects have arrived.
    pub fn abandon_attempt(&self, record: &Arc<DiskRecord>) {
        let (ended, attempt, record) = (self.ended.clone(), self.attempt.clone(), record.clone());
        tokio::spawn(async move {
            ended.cancelled().await;
            tokio::time::sleep(SETTLING_TIME).await;
            attempt.lock().take().inspect(|attempt| record.oracle.lock().end_attempt(*attempt, false));
        });
    }
}

impl Drop for RequestTrace {
    fn drop(&mut self) {
        self.ended.cancel();
    }
}
