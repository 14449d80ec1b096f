//! The layer between a guest protocol and a disk that applies rate limits and write-through, and records metrics.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tokio::time::Instant;
use wakedisk_api::{Activity, IoTotals, Limits};
use wakedisk_block::{BlockDevice, BlockError, Extent, GuestScope};
use wakedisk_engine::Disk;

use crate::export::activity::{ActivityWindow, MAX_TIME_WITHOUT_FLUSH};
use crate::export::changed_blocks::write_changed_blocks;
use crate::export::guest_memory::GuestMemoryClaim;
use crate::export::limiter::Limiter;
use crate::metrics::{GuestCounter, GuestCounters, Metrics};
use crate::sockets::{ClientState, ExportState};

/// Bounds [`MeteredDevice::finish_delayed_requests`], during which new requests wait.
const DELAYED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub struct MeteredDevice {
    pub disk: Arc<Disk>,
    pub limiter: Limiter,
    /// Whether each write completes only once it is durable.
    pub is_write_through: bool,
    /// Whether the disk holds a memory snapshot, whose writer needs no flush before the sleep.
    pub is_mappable: bool,
    counters: Arc<GuestCounters>,
    flush_duration: Histogram,
    /// Each running flush shares it.
    flush_lock: tokio::sync::RwLock<()>,
    /// Each request that the limiter may delay shares it.
    request_lock: tokio::sync::RwLock<()>,
    opened_at: Instant,
    activity: Mutex<ActivityWindow>,
    /// Signals a change of [`Self::get_client_state`].
    pub client_changed: tokio::sync::Notify,
    pub guest_memory: GuestMemoryClaim,
}

impl MeteredDevice {
    pub fn new(disk: Arc<Disk>, limits: Limits, metrics: &Metrics) -> Self {
        let (counters, flush_duration) = (metrics.select_counters(), metrics.flush_duration.clone());
        Self {
            disk,
            limiter: Limiter::new(limits),
            is_write_through: false,
            is_mappable: false,
            counters,
            flush_duration,
            flush_lock: tokio::sync::RwLock::default(),
            request_lock: tokio::sync::RwLock::default(),
            opened_at: Instant::now(),
            activity: Mutex::default(),
            client_changed: tokio::sync::Notify::new(),
            guest_memory: GuestMemoryClaim::default(),
        }
    }

    pub fn get_state(&self) -> ExportState {
        ExportState {
            limits: self.limiter.get_limits(),
            io_totals: Some(self.get_totals()),
            client: self.get_client_state(),
        }
    }

    /// Continues from the `state` of an earlier process. The limits are set by [`Self::new`].
    pub fn restore_state(&self, ExportState { limits: _, io_totals, client }: ExportState) {
        self.restore_client_state(client);
        self.activity.lock().add_earlier_totals(io_totals);
    }

    pub fn get_activity(&self) -> Activity {
        self.activity.lock().summarize(self.opened_at.elapsed())
    }

    pub fn get_totals(&self) -> IoTotals {
        self.activity.lock().get_totals()
    }

    /// Waits until no flush is running. Until the result is dropped, none starts or is answered.
    pub async fn hold_flushes(&self) -> impl Sized + use<'_> {
        self.flush_lock.write().await
    }

    /// Starts the requests that the limiter delays, and waits until they have finished or stalled.
    pub async fn finish_delayed_requests(&self) {
        let _bypass = self.limiter.begin_bypass();
        drop(tokio::time::timeout(DELAYED_REQUEST_TIMEOUT, self.request_lock.write()).await);
    }

    /// Waits for the limiter, then runs the request that `start_request` returns.
    async fn run_request<T, F: Future<Output = Result<T, BlockError>>>(
        &self,
        byte_count: usize,
        start_request: impl FnOnce() -> F,
    ) -> Result<T, BlockError> {
        let _guard = if self.limiter.is_limited() { Some(self.request_lock.read().await) } else { None };
        if self.limiter.acquire(byte_count).await? {
            self.counters.add(GuestCounter::ThrottledRequests, 1);
        }
        start_request().await.inspect_err(|_| self.counters.add(GuestCounter::FailedRequests, 1))
    }

    pub fn count_failure(&self) {
        self.counters.add(GuestCounter::FailedRequests, 1);
    }

    fn count_read(&self, byte_count: usize) {
        self.counters.add(GuestCounter::Reads, 1);
        self.counters.add(GuestCounter::ReadBytes, byte_count as u64);
        let (now, mut activity) = (self.opened_at.elapsed(), self.activity.lock());
        let counts = activity.record_request(now);
        counts.read_count += 1;
        counts.read_bytes += byte_count as u64;
    }

    fn count_write(&self, byte_count: usize) {
        self.counters.add(GuestCounter::Writes, 1);
        self.counters.add(GuestCounter::WrittenBytes, byte_count as u64);
        let (now, mut activity) = (self.opened_at.elapsed(), self.activity.lock());
        let counts = activity.record_request(now);
        counts.write_count += 1;
        counts.written_bytes += byte_count as u64;
        if !self.is_write_through && !self.is_mappable {
            activity.record_cached_write(now);
        }
    }

    pub fn is_missing_flushes(&self) -> bool {
        self.activity.lock().is_missing_flushes()
    }

    pub fn get_client_state(&self) -> ClientState {
        self.activity.lock().get_client_state()
    }

    /// Continues from the `state` of an earlier process. The swap that has opened the disk has cleared its quiescence.
    pub fn restore_client_state(&self, state: ClientState) {
        self.activity.lock().restore_client_state(state);
        if state.is_disconnected == Some(true) {
            self.disk.record_disconnection();
        }
    }

    fn pass_flush_check(&self) {
        if self.activity.lock().pass_flush_check() {
            self.client_changed.notify_one();
        }
    }

    /// Reports each client that sends no flush within [`MAX_TIME_WITHOUT_FLUSH`] of its first write.
    pub async fn report_missing_flushes(&self) -> Infallible {
        loop {
            let delay = self.activity.lock().run_flush_check(self.opened_at.elapsed());
            if delay.is_none() {
                self.client_changed.notify_one();
                self.counters.add(GuestCounter::MissingFlushes, 1);
                tracing::warn!(
                    disk = %self.disk.name(),
                    "the guest's first write is {MAX_TIME_WITHOUT_FLUSH:?} old without any flush, so its fsync may make \
                     nothing durable: check the VMM's cache mode, which in Firecracker must be \"cache_type\": \"Writeback\""
                );
            }
            tokio::time::sleep(delay.unwrap_or(MAX_TIME_WITHOUT_FLUSH)).await;
        }
    }

    /// Flushes the disk for a request that arrived at `start`, and that the limiter has admitted.
    async fn flush_disk(&self, start: Instant) -> Result<(), BlockError> {
        let guard = self.flush_lock.read().await;
        let result = self.disk.flush().await;
        drop(guard);
        // The reply waits for `hold_flushes`, so that the guest cannot send its next flush before that has returned.
        drop(self.flush_lock.read().await);
        let latency = start.elapsed();
        self.flush_duration.observe(latency.as_secs_f64());
        self.activity.lock().record_flush(start + latency - self.opened_at, latency);
        result
    }

    /// Runs the write that `start_write` returns and a flush, which count as one request against the limits.
    async fn run_durable_write<F: Future<Output = Result<(), BlockError>>>(
        &self,
        byte_count: usize,
        start_write: impl FnOnce() -> F,
    ) -> Result<(), BlockError> {
        let start = Instant::now();
        self.count_write(byte_count);
        self.pass_flush_check();
        let write_and_flush = || async move {
            start_write().await?;
            self.flush_disk(start).await
        };
        self.run_request(byte_count, write_and_flush).await
    }
}

#[async_trait]
impl BlockDevice for MeteredDevice {
    fn size(&self) -> u64 {
        self.disk.size()
    }

    fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let is_complete = !self.limiter.is_throttling() && self.disk.try_read(offset, buffer);
        if is_complete {
            self.limiter.charge_request(buffer.len());
            self.count_read(buffer.len());
        }
        is_complete
    }

    fn try_write(&self, offset: u64, data: &[u8]) -> bool {
        let is_complete = !self.is_write_through
            && !self.is_mappable
            && !self.limiter.is_throttling()
            && self.disk.try_write(offset, data);
        if is_complete {
            self.limiter.charge_request(data.len());
            self.count_write(data.len());
        }
        is_complete
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.count_read(length);
        self.run_request(length, || self.disk.read(offset, length)).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        if self.is_write_through {
            return self.write_durably(offset, data).await;
        }
        self.count_write(data.len());
        if self.is_mappable {
            return self.run_request(data.len(), || write_changed_blocks(&self.disk, offset, data)).await;
        }
        self.run_request(data.len(), || self.disk.write(offset, data)).await
    }

    async fn write_durably(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.run_durable_write(data.len(), || self.disk.write(offset, data)).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        if self.is_write_through {
            return self.run_durable_write(0, || self.disk.write_zeroes(offset, length)).await;
        }
        self.count_write(0);
        self.run_request(0, || self.disk.write_zeroes(offset, length)).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        let start = Instant::now();
        self.pass_flush_check();
        self.run_request(0, || self.flush_disk(start)).await
    }

    fn record_new_client(&self) {
        self.activity.lock().record_new_client();
        self.client_changed.notify_one();
        self.disk.record_new_client();
    }

    fn record_disconnection(&self) {
        self.activity.lock().record_disconnection();
        self.client_changed.notify_one();
        self.disk.record_disconnection();
    }

    fn admit_guest_memory(&self, vmm_pid: u32, unallocated_bytes: u64) -> Result<(), String> {
        let totals = self.get_totals();
        let is_new_guest = !totals.is_partial && totals.read_count + totals.write_count + totals.flush_count == 0;
        self.guest_memory.admit_memory(vmm_pid, unallocated_bytes, is_new_guest)
    }

    fn set_crash_resumable(&self, is_resumable: bool) {
        self.disk.set_crash_resumable(is_resumable);
    }

    fn get_guest_scope(&self) -> GuestScope {
        self.disk.get_guest_scope()
    }

    async fn abandon_guest(&self) {
        self.disk.abandon_attachment().await;
    }

    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        self.run_request(0, || self.disk.get_extents(offset, length)).await
    }
}
