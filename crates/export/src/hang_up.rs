//! Detects that a client is gone, even while its requests are not being read.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::transmission_lock::is_peer_closed;

/// A client that has closed only its sending direction can still read replies. No event reports its final close.
const HALF_CLOSED_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the peer has closed both directions. Does not change the readiness that readers and writers see.
pub async fn wait_for_hang_up<T: AsFd + AsRawFd>(socket: &AsyncFd<T>) {
    // A stream without out-of-band data meets this interest only when its receiving direction is closed.
    drop(socket.ready(Interest::PRIORITY).await);
    while !is_peer_closed(socket) {
        tokio::time::sleep(HALF_CLOSED_POLL_INTERVAL).await;
    }
}
