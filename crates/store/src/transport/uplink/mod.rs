//! Orders the socket writes of all uploads by priority, and bounds their unacknowledged bytes, so that a full link has
//! almost no queue in front of a commit. See `journal/uplink.md`.
//!
//! There is one gate per process, because the main bucket and the log stores share the host's link.

mod gate;
mod target;
#[cfg(test)]
mod tests;
mod window;

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Once};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use az::StrictAs;
use parking_lot::{Condvar, Mutex};

use self::gate::{Gate, Sender, SocketSample, UploadId};
use crate::{Priority, ProgressTracker};

/// epoll does not report acknowledgements, so a thread polls for them while any upload waits.
const POLL_INTERVAL: Duration = Duration::from_micros(500);

static APPENDED_BYTES: LazyLock<Arc<AtomicU64>> = LazyLock::new(Arc::default);
static GATE: LazyLock<Mutex<Gate<SocketSender>>> =
    LazyLock::new(|| Mutex::new(Gate::new(APPENDED_BYTES.clone(), Instant::now())));
static HAS_WAITERS: Condvar = Condvar::new();

/// What TCP's acknowledgements tell of the host's link. A link behind a proxy that buffers uploads never looks full.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct UplinkStatus {
    /// Uploads wait because the link has a queue.
    pub is_full: bool,
    /// How long `is_full` has been true in all.
    pub full_time: Duration,
    /// In bytes per second, when the link was last full. `None` if it never was.
    pub delivery_rate: Option<f64>,
    /// The limit on unacknowledged bytes.
    pub window_bytes: u64,
    /// The bytes that started uploads have yet to write, by [`Priority`].
    pub queued_bytes: [u64; Priority::ALL.len()],
}

pub(crate) fn get_status() -> UplinkStatus {
    GATE.lock().get_status(Instant::now())
}

/// Notes that a log server has acknowledged `byte_count` bytes, so that uploads leave them their part of a full link.
pub fn record_appended_bytes(byte_count: u64) {
    APPENDED_BYTES.fetch_add(byte_count, Relaxed);
}

fn run_poller() {
    loop {
        HAS_WAITERS.wait_while(&mut GATE.lock(), |gate| !gate.has_waiters());
        std::thread::sleep(POLL_INTERVAL);
        GATE.lock().poll_sockets(Instant::now());
    }
}

struct SocketSender {
    socket: RawFd,
    /// The bytes that the socket was given before this upload.
    start_offset: u64,
    waker: Option<Waker>,
    progress: Option<ProgressTracker>,
}

impl Sender for SocketSender {
    fn read_sample(&self) -> Option<SocketSample> {
        // SAFETY: `tcp_info` holds only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info).strict_as::<libc::socklen_t>();
        // SAFETY: the call writes at most `length` bytes to `info`.
        let result = unsafe {
            libc::getsockopt(self.socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length)
        };
        // The count includes the SYN, so it is zero only where the kernel does not fill it in.
        (result == 0 && info.tcpi_bytes_acked > 0).then(|| SocketSample {
            acknowledged_offset: (info.tcpi_bytes_acked - 1).saturating_sub(self.start_offset),
            unsent_bytes: info.tcpi_notsent_bytes.into(),
            segment_size: info.tcpi_snd_mss.into(),
            min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }

    fn wake_task(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    fn report_wait(&self, written_bytes: u64) {
        if let Some(progress) = &self.progress {
            progress.record_wait(written_bytes);
        }
    }
}

/// One request's body on its way through the gate. It must be dropped before its socket is closed.
pub(crate) struct GatedUpload(UploadId);

impl GatedUpload {
    /// `socket` has been given `start_offset` bytes so far.
    pub fn start(socket: RawFd, start_offset: u64, priority: Priority, size: u64) -> Self {
        let sender = SocketSender { socket, start_offset, waker: None, progress: ProgressTracker::get_current() };
        Self(GATE.lock().start_upload(sender, priority, size, Instant::now()))
    }

    /// Waits for a grant, and then calls `write` with its size, which is at most `byte_count`.
    pub fn poll_write(
        &self,
        context: &mut Context<'_>,
        byte_count: usize,
        write: impl FnOnce(&mut Context<'_>, usize) -> Poll<std::io::Result<usize>>,
    ) -> Poll<std::io::Result<usize>> {
        let mut gate = GATE.lock();
        let granted_bytes = gate.start_write(self.0, byte_count as u64, Instant::now());
        let granted_bytes = granted_bytes.map_err(|sender| sender.waker = Some(context.waker().clone()));
        if gate.has_waiters() {
            static POLLER: Once = Once::new();
            POLLER.call_once(|| {
                let builder = std::thread::Builder::new().name("uplink".to_owned());
                builder.spawn(run_poller).expect("cannot start the uplink thread");
            });
            HAS_WAITERS.notify_one();
        }
        drop(gate);
        let Ok(granted_bytes) = granted_bytes else { return Poll::Pending };
        let result = write(context, byte_count.min(granted_bytes.strict_as()));
        let written_bytes = if let Poll::Ready(Ok(byte_count)) = result { byte_count as u64 } else { 0 };
        GATE.lock().finish_write(self.0, written_bytes, Instant::now());
        result
    }
}

impl Drop for GatedUpload {
    fn drop(&mut self) {
        GATE.lock().finish_upload(self.0);
    }
}
