//! Decides which upload may write how many bytes. It reads no clock and no socket.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::UplinkStatus;
use super::window::{Period, UplinkWindow};
use crate::Priority;
use crate::SaturatingDuration;

/// Smaller uploads count towards the window, but never wait for it.
const MAX_UNGATED_BYTES: u64 = 32 << 10;
/// Smaller grants would cost more system calls than they save delay.
const MIN_GRANT_BYTES: u64 = 64 << 10;
/// The window is spread over this many uploads. One connection's route or receiver can be slower than the link, and its
/// queue would pass for the link's.
const MIN_CONNECTION_COUNT: u64 = 4;
/// The shares of a full link, by priority, while all have uploads waiting.
const WEIGHTS: [u64; Priority::ALL.len()] = [64, 16, 4, 1];
/// Within a priority, an upload yields to smaller ones that start while it could have been sent at this rate.
const ORDERING_BYTES_PER_SECOND: f64 = 100e6;
/// Every upload gets a grant this often, so that the store does not close its connection as idle.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// Bytes that are still unsent this long after a write wait for their own connection, and no longer use the window.
const UNSENT_GRACE: Duration = Duration::from_millis(2);
/// A socket that gets no acknowledgement for this long, plus two round trips, has lost its peer or a packet.
const STALL_TIMEOUT: Duration = Duration::from_millis(25);
/// While uploads write without waiting, polls this far apart find a queue that the window is too large to prevent.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The link counts as full for this long after an upload has waited for it.
const FULL_RETENTION: Duration = Duration::from_millis(10);

pub(super) type UploadId = u64;

/// The state of a socket. Offsets count from the first byte of its current upload.
pub(super) struct SocketSample {
    pub acknowledged_offset: u64,
    pub unsent_bytes: u64,
    pub segment_size: u64,
    pub min_round_trip: Duration,
}

/// The gate's view of an upload's socket and task.
pub(super) trait Sender {
    /// Returns `None` if the socket tells nothing. Its bytes then count as delivered.
    fn read_sample(&self) -> Option<SocketSample>;

    /// The upload has a grant now.
    fn wake_task(&mut self);

    /// The upload still waits, after it has written `written_bytes`.
    fn report_wait(&self, written_bytes: u64);
}

enum Phase {
    Idle,
    Waiting {
        byte_count: u64,
        since: Instant,
    },
    Granted {
        byte_count: u64,
        since: Instant,
    },
    /// Nobody polls the task, perhaps until another upload ends. Its grant is the smallest, and uses no window.
    Suspended,
    /// Reading the socket's state would block until the write ends.
    Writing(u64),
}

struct Upload<S> {
    sender: S,
    priority: Priority,
    size: u64,
    deadline: Instant,
    phase: Phase,
    written_offset: u64,
    written_at: Instant,
    sent_offset: u64,
    /// The unacknowledged values of `sent_offset`, and when each was first seen.
    sends: VecDeque<(u64, Instant)>,
    /// An idle link would have acknowledged the bytes before this.
    due_offset: u64,
    acknowledged_offset: u64,
    /// When its bytes or earlier ones of other uploads were last acknowledged, or none were in flight.
    progress_at: Instant,
    /// The written bytes that count towards the window.
    used_bytes: u64,
}

impl<S: Sender> Upload<S> {
    fn is_waiting(&self) -> bool {
        matches!(self.phase, Phase::Waiting { .. })
    }

    fn get_used_bytes(&self) -> u64 {
        self.used_bytes
            + if let Phase::Granted { byte_count: bytes, .. } | Phase::Writing(bytes) = self.phase { bytes } else { 0 }
    }

    /// Returns when the oldest unacknowledged byte was sent.
    fn get_send_time(&self) -> Option<Instant> {
        self.sends.front().map(|(_, sent_at)| *sent_at)
    }

    /// Adds the newly acknowledged and the overdue bytes to `period`.
    fn poll_socket(&mut self, queue_delay: Duration, now: Instant, period: &mut Period) {
        if matches!(self.phase, Phase::Granted { since, .. } if now - since >= STALL_TIMEOUT) {
            self.phase = Phase::Suspended;
        }
        if self.acknowledged_offset == self.written_offset || matches!(self.phase, Phase::Writing(_)) {
            return;
        }
        let sample = self.sender.read_sample();
        let prompt_end = sample.as_ref().map_or(self.written_offset, |sample| sample.acknowledged_offset);
        period.prompt_bytes += prompt_end.saturating_sub(self.acknowledged_offset.max(self.due_offset));
        // The receiver can delay the acknowledgement of a last segment by 40 ms.
        let sample = sample.filter(|sample| sample.acknowledged_offset + sample.segment_size < self.written_offset);
        let acknowledged_offset = sample.as_ref().map_or(self.written_offset, |sample| sample.acknowledged_offset);
        if acknowledged_offset > self.acknowledged_offset || self.sent_offset <= self.acknowledged_offset {
            self.progress_at = now;
        }
        period.acknowledged_bytes += acknowledged_offset.saturating_sub(self.acknowledged_offset);
        (self.acknowledged_offset, self.used_bytes) = (acknowledged_offset.max(self.acknowledged_offset), 0);
        self.sends.retain(|(offset, _)| *offset > acknowledged_offset);
        let Some(sample) = sample else { return };

        let sent_offset = self.written_offset.saturating_sub(sample.unsent_bytes);
        if sent_offset > self.sent_offset {
            self.sent_offset = sent_offset;
            self.sends.push_back((sent_offset, now));
        }
        let round_trip = sample.min_round_trip + sample.min_round_trip / 8;
        if let Some((offset, _)) = self.sends.iter().rfind(|(_, sent_at)| *sent_at + round_trip < now) {
            self.due_offset = *offset;
        }
        if now - self.progress_at < STALL_TIMEOUT + 2 * (round_trip + queue_delay) {
            let used_offset = if now - self.written_at < UNSENT_GRACE { self.written_offset } else { self.sent_offset };
            self.used_bytes = used_offset.saturating_sub(self.acknowledged_offset);
            period.overdue_bytes += self.due_offset.saturating_sub(self.acknowledged_offset);
        }
    }
}

pub(super) struct Gate<S> {
    uploads: BTreeMap<UploadId, Upload<S>>,
    next_id: UploadId,
    window: UplinkWindow,
    polled_at: Instant,
    /// The uploads that ended since then had this many bytes that were not known to be acknowledged.
    finished_bytes: u64,
    /// The bytes that log servers have acknowledged since then. A flush adds them without the gate's lock.
    appended_bytes: Arc<AtomicU64>,
    is_limited: bool,
    full_until: Instant,
    full_time: Duration,
    /// Fair queueing: the bytes that each priority has written, divided by its weight.
    finish_times: [u64; Priority::ALL.len()],
    /// Where a priority that has had no waiter starts, so that it saves no share for later.
    virtual_time: u64,
}

impl<S: Sender> Gate<S> {
    pub fn new(appended_bytes: Arc<AtomicU64>, now: Instant) -> Self {
        Self {
            uploads: BTreeMap::new(),
            next_id: 0,
            window: UplinkWindow::new(),
            polled_at: now,
            finished_bytes: 0,
            appended_bytes,
            is_limited: false,
            full_until: now,
            full_time: Duration::ZERO,
            finish_times: Default::default(),
            virtual_time: 0,
        }
    }

    /// While this is true, the caller must keep calling [`Self::poll_sockets`].
    pub fn has_waiters(&self) -> bool {
        self.is_limited
    }

    pub fn get_status(&self, now: Instant) -> UplinkStatus {
        let mut queued_bytes = [0; Priority::ALL.len()];
        for upload in self.uploads.values() {
            queued_bytes[upload.priority as usize] += upload.size.saturating_sub(upload.written_offset);
        }
        UplinkStatus {
            is_full: now < self.full_until,
            full_time: self.full_time,
            delivery_rate: self.window.get_delivery_rate(),
            window_bytes: self.window.get_size(),
            queued_bytes,
        }
    }

    pub fn start_upload(&mut self, sender: S, priority: Priority, size: u64, now: Instant) -> UploadId {
        let upload = Upload {
            sender,
            priority,
            size,
            deadline: now + Duration::saturating_from_secs_f64(size as f64 / ORDERING_BYTES_PER_SECOND),
            phase: Phase::Idle,
            written_offset: 0,
            written_at: now,
            sent_offset: 0,
            sends: VecDeque::new(),
            due_offset: 0,
            acknowledged_offset: 0,
            progress_at: now,
            used_bytes: 0,
        };
        self.next_id += 1;
        self.uploads.insert(self.next_id, upload);
        self.next_id
    }

    pub fn finish_upload(&mut self, id: UploadId) {
        let upload = self.uploads.remove(&id).expect("the upload has started");
        self.finished_bytes += upload.written_offset - upload.acknowledged_offset;
    }

    fn get_upload(&mut self, id: UploadId) -> &mut Upload<S> {
        self.uploads.get_mut(&id).expect("the upload has started")
    }

    /// Returns how many of `byte_count` bytes the upload may write, after which it must call [`Self::finish_write`].
    /// If it must wait, this returns its sender instead, which is woken when it should call again.
    pub fn start_write(&mut self, id: UploadId, byte_count: u64, now: Instant) -> Result<u64, &mut S> {
        let upload = self.get_upload(id);
        if upload.size <= MAX_UNGATED_BYTES {
            upload.phase = Phase::Granted { byte_count, since: now };
        } else if let Phase::Idle = upload.phase {
            let priority = upload.priority;
            if !self.uploads.values().any(|upload| upload.priority == priority && upload.is_waiting()) {
                self.finish_times[priority as usize] = self.finish_times[priority as usize].max(self.virtual_time);
            }
            self.get_upload(id).phase = Phase::Waiting { byte_count, since: now };
            if now - self.polled_at >= MAX_POLL_INTERVAL / 2 || self.get_used_bytes() >= self.window.get_size() {
                self.read_acknowledgements(now);
            }
            self.dispatch_grants(now);
        }
        let upload = self.get_upload(id);
        let granted_bytes = match upload.phase {
            Phase::Granted { byte_count, .. } => byte_count,
            Phase::Suspended => byte_count.min(MIN_GRANT_BYTES),
            _ => return Err(&mut upload.sender),
        };
        upload.phase = Phase::Writing(granted_bytes);
        Ok(granted_bytes)
    }

    pub fn finish_write(&mut self, id: UploadId, written_bytes: u64, now: Instant) {
        let upload = self.get_upload(id);
        (upload.phase, upload.written_at) = (Phase::Idle, now);
        upload.written_offset += written_bytes;
        upload.used_bytes += written_bytes;
        if upload.size > MAX_UNGATED_BYTES {
            let index = upload.priority as usize;
            self.finish_times[index] += written_bytes / WEIGHTS[index];
        }
    }

    pub fn poll_sockets(&mut self, now: Instant) {
        self.read_acknowledgements(now);
        self.dispatch_grants(now);
        for upload in self.uploads.values().filter(|upload| upload.is_waiting()) {
            upload.sender.report_wait(upload.written_offset);
        }
    }

    fn get_used_bytes(&self) -> u64 {
        self.uploads.values().map(Upload::get_used_bytes).sum()
    }

    fn read_acknowledgements(&mut self, now: Instant) {
        let mut period = Period {
            duration: now - std::mem::replace(&mut self.polled_at, now),
            acknowledged_bytes: std::mem::take(&mut self.finished_bytes),
            prompt_bytes: 0,
            appended_bytes: self.appended_bytes.swap(0, Relaxed),
            used_bytes: 0,
            overdue_bytes: 0,
            is_limited: self.is_limited,
        };
        let mut acknowledged_send_time = now;
        for upload in self.uploads.values_mut() {
            let (send_time, previous_offset) = (upload.get_send_time(), upload.acknowledged_offset);
            upload.poll_socket(self.window.get_delay(), now, &mut period);
            period.used_bytes += upload.used_bytes;
            if upload.acknowledged_offset > previous_offset {
                acknowledged_send_time = acknowledged_send_time.min(send_time.unwrap_or(now));
            }
        }
        // An upload that waits in the link's queue behind those bytes has not stalled.
        for upload in self.uploads.values_mut().filter(|upload| upload.get_send_time() >= Some(acknowledged_send_time))
        {
            upload.progress_at = now;
        }
        if self.is_limited || period.duration <= MAX_POLL_INTERVAL {
            self.window.record_period(&period);
        }
        if self.is_limited && self.window.has_queue() {
            self.full_until = now + FULL_RETENTION;
            self.full_time += period.duration;
        }
    }

    fn dispatch_grants(&mut self, now: Instant) {
        let (window, mut used_bytes) = (self.window.get_size(), self.get_used_bytes());
        let share = (window / MIN_CONNECTION_COUNT).max(MIN_GRANT_BYTES);
        let mut waiters = Vec::new();
        for upload in self.uploads.values_mut() {
            if let Phase::Waiting { byte_count, since } = upload.phase {
                let index = upload.priority as usize;
                let finish_time = self.finish_times[index] + MIN_GRANT_BYTES / WEIGHTS[index];
                let order = (now - since < MAX_WAIT, finish_time, upload.used_bytes / share, upload.deadline);
                waiters.push((order, byte_count.min(share), upload));
            }
        }
        waiters.sort_unstable_by_key(|(order, ..)| *order);
        // A small commit does not wait for the bytes of lower priorities to be acknowledged.
        let get_limit = |priority| if priority == Priority::SmallCommit { 2 * window } else { window };
        let mut first_priority = waiters.iter().map(|(.., upload)| upload.priority).min();
        self.is_limited = false;
        for (_, byte_count, upload) in waiters {
            if used_bytes >= get_limit(first_priority.take().unwrap_or(upload.priority)) {
                self.is_limited = true;
                continue;
            }
            let granted_bytes =
                get_limit(upload.priority).saturating_sub(used_bytes).max(MIN_GRANT_BYTES).min(byte_count);
            used_bytes += granted_bytes;
            self.virtual_time = self.virtual_time.max(self.finish_times[upload.priority as usize]);
            upload.phase = Phase::Granted { byte_count: granted_bytes, since: now };
            upload.sender.wake_task();
        }
    }
}
