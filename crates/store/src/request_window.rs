//! The limit on one class's requests in flight while the store throttles. See `journal/admission.md`.
//!
//! A store refuses all requests alike, and hosts share nothing but the fraction that it refuses. That fraction therefore
//! carries the priority: each [`Rank`] has windows that are stable at a fraction at which those of lower ranks shrink.

use az::SaturatingAs;

/// A window of this size grows twice as fast as a large one. A host with a smaller window thus tolerates more refusals,
/// and hosts converge on equal windows.
const FAIRNESS_SIZE: f64 = 8.0;

/// The order in which classes get a store that throttles, lowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    Background,
    Foreground,
    /// Guests' reads, which include the first of each recovered disk.
    Reads,
    Recovery,
    /// The uploads that running guests wait for. Their rate is that of the guests' writes, so they come before recovery.
    Writeback,
}

struct Parameters {
    /// The window starts, and drops to the requests in flight, when more than this fraction of recent responses are 503.
    overload_fraction: f64,
    /// A 503 subtracts 1, and any other response adds at least this.
    increase: f64,
    /// A store that refuses a fixed fraction of the requests, whatever their rate, holds the window at this size.
    min_size: f64,
}

impl Rank {
    /// Guests can have reads waiting for any time, which must not stop the wakes of their host.
    pub fn is_preempting(self, other: Self) -> bool {
        self > other && (self, other) != (Self::Reads, Self::Foreground)
    }

    fn get_parameters(self) -> Parameters {
        let (overload_fraction, increase, min_size) = match self {
            // Stable at 2 to 5% of 503s.
            Self::Background => (0.10, 0.02, 2.0),
            // 6 to 12%.
            Self::Foreground => (0.15, 0.06, 4.0),
            // 10 to 20%.
            Self::Reads => (0.20, 0.11, 4.0),
            // 15 to 26%.
            Self::Recovery => (0.25, 0.18, 8.0),
            // 29 to 40%.
            Self::Writeback => (0.40, 0.40, 16.0),
        };
        Parameters { overload_fraction, increase, min_size }
    }
}

/// `None` limits nothing.
#[derive(Default)]
pub(crate) struct RequestWindow(Option<f64>);

impl RequestWindow {
    /// Returns the most requests that may be in flight.
    pub fn get_limit(&self, rank: Rank) -> usize {
        self.0.map_or(usize::MAX, |size| size.max(rank.get_parameters().min_size).saturating_as())
    }

    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    /// Follows each request of the class once the store has stopped throttling.
    pub fn widen(&mut self) {
        self.0 = self.0.map(|size| size + 1.0);
    }

    pub fn record_success(&mut self, rank: Rank) {
        if let Some(size) = &mut self.0 {
            *size += rank.get_parameters().increase * (1.0 + 2.0 * FAIRNESS_SIZE / (FAIRNESS_SIZE + *size));
        }
    }

    /// `running_count` requests of the class are in flight, and `throttled_fraction` of the recent responses were 503.
    pub fn record_refusal(&mut self, rank: Rank, running_count: usize, throttled_fraction: f64) {
        let Parameters { overload_fraction, min_size, .. } = rank.get_parameters();
        let limits = [self.0, (throttled_fraction > overload_fraction).then_some(running_count as f64)];
        self.0 = limits.into_iter().flatten().reduce(f64::min).map(|size| (size - 1.0).max(min_size));
    }
}
