//! The time of a backup. No job reads a wall clock.
//!
//! Retention runs on `steady_time`, which is stored in the bucket. A host advances it only by the monotonic time for
//! which it has known the stored version, so it can lag behind real time, and never leads it.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;
use wakedisk_format::BACKUP_CLOCK_KEY;
use wakedisk_store::ETag;

use crate::catalog::{Catalog, Stored};
use crate::error::Result;

/// Bounds the time that the clock loses when its last writer stops.
const TICK_INTERVAL: Duration = Duration::from_secs(60);
/// Two clocks agree if they differ by at most this.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockTime {
    /// Drawn when the stored clock is created or replaced. Zero if `steady_time` is unknown.
    pub clock_id: u64,
    pub steady_time: Duration,
    pub unix_time: Duration,
}

/// The `steady_time` at which a period began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timer {
    clock_id: u64,
    started_at: Duration,
}

impl Timer {
    pub fn is_after(&self, time: &ClockTime) -> bool {
        self.clock_id == time.clock_id && self.started_at > time.steady_time
    }

    /// Returns the `steady_time` at which `duration` has elapsed, if the timer runs on the clock `clock_id`.
    pub fn compute_end(&self, clock_id: u64, duration: Duration) -> Option<Duration> {
        (self.clock_id == clock_id).then(|| self.started_at.saturating_add(duration))
    }
}

impl ClockTime {
    fn add_duration(self, duration: Duration) -> Self {
        Self { steady_time: self.steady_time + duration, unix_time: self.unix_time + duration, ..self }
    }

    /// Rounds up, so that an event that has happened precedes the result.
    pub fn get_unix_seconds_ceiling(&self) -> u64 {
        self.unix_time.as_secs() + u64::from(self.unix_time.subsec_nanos() > 0)
    }

    pub fn start_timer(&self) -> Timer {
        Timer { clock_id: self.clock_id, started_at: self.steady_time }
    }

    /// Returns `None` unless `timer` runs on this clock.
    pub fn get_elapsed(&self, timer: &Timer) -> Option<Duration> {
        let is_comparable = self.clock_id != 0 && self.clock_id == timer.clock_id;
        is_comparable.then(|| self.steady_time.saturating_sub(timer.started_at))
    }

    /// Starts `timer` again unless it runs on this clock.
    pub fn ensure_timer(&self, timer: &mut Option<Timer>) {
        if timer.is_none_or(|timer| self.clock_id != 0 && timer.clock_id != self.clock_id) {
            *timer = Some(self.start_timer());
        }
    }
}

/// A [`ClockTime`] that continues on this host's monotonic clock.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RunningClock {
    time: ClockTime,
    since: Instant,
}

impl RunningClock {
    pub fn new(time: ClockTime) -> Self {
        Self { time, since: Instant::now() }
    }

    /// Returns a clock on which no timer runs.
    pub fn from_unix_time(unix_time: Duration) -> Self {
        Self::new(ClockTime { unix_time, ..ClockTime::default() })
    }

    pub fn get_time(&self) -> ClockTime {
        self.time.add_duration(self.since.elapsed())
    }
}

/// Returns `wall_time`, unless both other clocks contradict it. Any one of the three may be wrong.
fn select_unix_time(wall_time: Duration, source_time: Duration, extrapolated_time: Duration) -> Duration {
    let is_confirmed =
        [source_time, extrapolated_time].iter().any(|time| time.abs_diff(wall_time) <= MAX_CLOCK_DIFFERENCE);
    let median = wall_time.clamp(source_time.min(extrapolated_time), source_time.max(extrapolated_time));
    if is_confirmed { wall_time } else { median }
}

#[derive(Clone)]
struct KnownVersion {
    etag: Option<ETag>,
    clock: RunningClock,
    is_own: bool,
}

pub(crate) struct StoredClock {
    catalog: Catalog,
    known: Mutex<Option<KnownVersion>>,
    update_lock: AsyncMutex<()>,
}

impl StoredClock {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, known: Mutex::default(), update_lock: AsyncMutex::default() }
    }

    /// Sends no request. The result may be too early to start a timer.
    pub fn get_known_time(&self) -> Option<ClockTime> {
        self.known.lock().as_ref().map(|known| known.clock.get_time())
    }

    async fn read_version(&self) -> Result<KnownVersion> {
        let Stored { value, etag } = self.catalog.read_object_or_default::<ClockTime>(BACKUP_CLOCK_KEY).await?;
        let mut known = self.known.lock();
        let version = known.take().filter(|known| known.etag == etag);
        Ok(known
            .insert(version.unwrap_or(KnownVersion { etag, clock: RunningClock::new(value), is_own: false }))
            .clone())
    }

    /// Returns false if another host has written the clock since `replaced`.
    async fn write_version(&self, replaced: KnownVersion, clock: RunningClock) -> bool {
        let mut stored = Stored { value: clock.time, etag: replaced.etag };
        let is_written = self.catalog.write_object(BACKUP_CLOCK_KEY, &mut stored).await.is_ok();
        if is_written {
            *self.known.lock() = Some(KnownVersion { etag: stored.etag, clock, is_own: true });
        }
        is_written
    }

    /// The last writer goes first, because any other host drops the time before it first read that version.
    pub async fn tick_if_due(&self) -> Result<()> {
        let _guard = self.update_lock.lock().await;
        let version = self.read_version().await?;
        let interval = if version.is_own { TICK_INTERVAL } else { TICK_INTERVAL * 3 / 2 };
        if version.clock.time.clock_id != 0 && version.clock.since.elapsed() >= interval {
            let clock = RunningClock::new(version.clock.get_time());
            self.write_version(version, clock).await;
        }
        Ok(())
    }

    /// Returns a clock that no later version of the stored one leads, and that can therefore start timers.
    /// `source_clock` is the wall clock of the source, if that reports it.
    pub async fn start_clock(&self, source_clock: Option<RunningClock>) -> Result<RunningClock> {
        let _guard = self.update_lock.lock().await;
        loop {
            let (version, environment) = (self.read_version().await?, &self.catalog.environment);
            let (mut time, wall_time) = (version.clock.get_time(), environment.get_unix_time());
            if time.clock_id == 0 {
                (time.clock_id, time.unix_time) = (environment.generate_random().max(1), wall_time);
            }
            let source_time = source_clock.map_or(wall_time, |clock| clock.get_time().unix_time);
            time.unix_time = select_unix_time(wall_time, source_time, time.unix_time);
            let clock = RunningClock::new(time);
            if self.write_version(version, clock).await {
                return Ok(clock);
            }
        }
    }
}

#[test]
fn selects_the_right_time_if_any_one_clock_is_wrong() {
    let [early, right, late] = [1000, 2000, 3000].map(Duration::from_secs);
    for wrong in [early, late] {
        assert_eq!(select_unix_time(wrong, right, right), right);
        assert_eq!(select_unix_time(right, wrong, right), right);
        assert_eq!(select_unix_time(right, right, wrong), right);
    }
}
