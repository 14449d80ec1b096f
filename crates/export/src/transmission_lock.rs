//! The rule that an export has one transmitting connection.

use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::sync::{Mutex, MutexGuard};

/// How long a new client waits for the transmitting client to disconnect before it is refused.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);

pub type TransmissionGuard<'a> = MutexGuard<'a, ()>;

/// Held by the transmitting connection until its last request has ended. Otherwise a write of a broken connection
/// could overwrite a later write of its replacement.
pub struct TransmissionLock<S> {
    lock: Mutex<()>,
    holder: parking_lot::Mutex<Weak<S>>,
}

impl<S> Default for TransmissionLock<S> {
    fn default() -> Self {
        Self { lock: Mutex::default(), holder: parking_lot::Mutex::default() }
    }
}

impl<S: AsFd> TransmissionLock<S> {
    /// Makes `socket` the transmitting connection, once its predecessor has drained. Returns `None` if another client
    /// stays connected: a tool that is pointed at a running guest's disk must not disconnect that guest.
    pub async fn acquire(&self, socket: &Arc<S>) -> Option<TransmissionGuard<'_>> {
        loop {
            if let Ok(guard) = tokio::time::timeout(REPLACEMENT_TIMEOUT, self.lock.lock()).await {
                *self.holder.lock() = Arc::downgrade(socket);
                return Some(guard);
            }
            let holder = self.holder.lock().upgrade();
            if is_peer_closed(socket) || holder.is_some_and(|holder| !is_peer_closed(&holder)) {
                return None;
            }
        }
    }
}

/// Returns whether the peer has closed both directions, even if some of its data is unread.
pub fn is_peer_closed(socket: &impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(socket, PollFlags::empty())];
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
}
