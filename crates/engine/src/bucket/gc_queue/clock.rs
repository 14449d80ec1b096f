//! The clock on which GC's timers run. It is an object in the bucket, so they survive every restart.
//!
//! A host advances it by the monotonic time for which it has known the current version, so no wall clock decides a purge.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;
use wakedisk_format::{GC_CLOCK_KEY, GcClock, GcTimer, encode_object};
use wakedisk_store::{Class, ETag, Environment, Store, WriteOutcome};

use super::read_object;
use crate::protocol::expiry::add_duration;

/// The duration of a swap counts towards the next step, up to the `max_step` of the replaced version divided by this.
const CREDIT_DIVISOR: u64 = 4;

/// One version of the clock, as this host knows it.
#[derive(Clone)]
pub(crate) struct ClockReading {
    clock: GcClock,
    etag: ETag,
    /// From when the next step counts.
    known_since: Instant,
    /// When the latest request was sent that found this version current.
    confirmed_at: Instant,
    is_own: bool,
}

impl ClockReading {
    /// Rule `LimitClockStep`.
    pub fn get_time(&self) -> u64 {
        add_duration(self.clock.time, self.known_since.elapsed().min(Duration::from_millis(self.clock.max_step)))
    }

    /// Returns the clock with the time of [`Self::get_time`].
    pub fn get_current_clock(&self) -> GcClock {
        GcClock { time: self.get_time(), ..self.clock }
    }

    /// Returns a timer for a version that has been current for `elapsed`. Rule `StartTimerAtUpperBound`.
    pub fn start_timer(&self, version_hash: u64, elapsed: Duration) -> GcTimer {
        let GcClock { id, time, max_step } = self.clock;
        let margin = Duration::from_millis(max_step) + Duration::from_millis(max_step / CREDIT_DIVISOR);
        let upper_bound = add_duration(time, margin + self.confirmed_at.elapsed());
        GcTimer { version_hash, clock_id: id, started_at: upper_bound.saturating_sub(add_duration(0, elapsed)) }
    }

    /// Rule `CompareClockId`.
    pub fn is_comparable(&self, timer: &GcTimer) -> bool {
        timer.clock_id == self.clock.id
    }

    pub fn get_elapsed(&self, timer: &GcTimer) -> Option<Duration> {
        self.get_time().checked_sub(timer.started_at).filter(|_| self.is_comparable(timer)).map(Duration::from_millis)
    }
}

pub(crate) struct SharedClock {
    store: Arc<Store>,
    environment: Arc<dyn Environment>,
    tick_interval: Duration,
    latest: Mutex<Option<ClockReading>>,
    /// Lets concurrent callers of [`Self::get_reading`] share a GET.
    refresh_lock: AsyncMutex<()>,
}

impl SharedClock {
    pub fn new(store: Arc<Store>, environment: Arc<dyn Environment>, tick_interval: Duration) -> Self {
        Self { store, environment, tick_interval, latest: Mutex::default(), refresh_lock: AsyncMutex::default() }
    }

    fn get_max_step(&self) -> u64 {
        add_duration(0, self.tick_interval.saturating_mul(2))
    }

    /// Sends no request while [`Self::advance_clock`] is called in each tick interval.
    pub async fn get_reading(&self) -> ClockReading {
        let is_recent = |reading: &ClockReading| reading.confirmed_at.elapsed() / 2 < self.tick_interval;
        let _guard = self.refresh_lock.lock().await;
        let latest = self.latest.lock().clone().filter(is_recent);
        match latest {
            Some(reading) => reading,
            None => self.read_clock().await,
        }
    }

    /// Replaces a clock that is absent or unreadable. The new one starts at the wall clock's time, which the previous one
    /// has not exceeded, so that the stored batches become due.
    pub async fn read_clock(&self) -> ClockReading {
        loop {
            let sent_at = Instant::now();
            let replaced_etag = match read_object(&self.store, GC_CLOCK_KEY).await {
                Some((Ok(clock), etag)) => {
                    let mut latest = self.latest.lock();
                    let known = latest.take().filter(|reading| reading.etag == etag);
                    let (known_since, is_own) =
                        known.map_or((Instant::now(), false), |reading| (reading.known_since, reading.is_own));
                    return latest
                        .insert(ClockReading { clock, etag, known_since, confirmed_at: sent_at, is_own })
                        .clone();
                }
                object => object.map(|(_, etag)| etag),
            };
            let (id, time) = (self.environment.generate_random(), add_duration(0, self.environment.get_unix_time()));
            let clock = GcClock { id, time, max_step: self.get_max_step() };
            if let Some(reading) = self.write_clock(clock, replaced_etag.as_ref(), Duration::ZERO).await {
                return reading;
            }
        }
    }

    /// The last writer continues, because any other host would drop the time before it first read that version.
    pub async fn advance_clock(&self) {
        let reading = self.read_clock().await;
        let clock = GcClock { time: reading.get_time(), max_step: self.get_max_step(), ..reading.clock };
        let is_abandoned = reading.known_since.elapsed() > self.tick_interval.saturating_mul(3) / 2;
        if (reading.is_own || is_abandoned) && clock.time > reading.clock.time {
            let max_credit = Duration::from_millis(reading.clock.max_step / CREDIT_DIVISOR);
            self.write_clock(clock, Some(&reading.etag), max_credit).await;
        }
    }

    async fn write_clock(&self, clock: GcClock, etag: Option<&ETag>, max_credit: Duration) -> Option<ClockReading> {
        let (body, sent_at) = (encode_object(GC_CLOCK_KEY, &clock), Instant::now());
        let outcome = match etag {
            Some(etag) => self.store.swap(Class::Control.into(), GC_CLOCK_KEY, etag, body).await,
            None => self.store.create(Class::Control.into(), GC_CLOCK_KEY, vec![body]).await,
        };
        let WriteOutcome::Written(etag) = outcome else { return None };
        let known_since = sent_at + sent_at.elapsed().saturating_sub(max_credit);
        let reading = ClockReading { clock, etag, known_since, confirmed_at: sent_at, is_own: true };
        Some(self.latest.lock().insert(reading).clone())
    }
}
