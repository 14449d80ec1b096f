//! Finds the shortest delay at which the link stays busy.
//!
//! Jitter, slow hops and other senders delay bytes as a queue of this host does, but a smaller window does not remove
//! their delay. So the window alternates between two sizes, and the target rises only while the larger one delivers more.

/// The queueing delay that keeps a link without jitter busy between two polls.
const MIN_SECONDS: f64 = 0.002;
/// The larger size adds this fraction of the overdue bytes.
const PROBE_FRACTION: f64 = 0.5;
/// The ratio of the two delivery rates at which the target stays.
const MIN_RATE_RATIO: f64 = 1.04;
/// Each size lasts this many rounds. The first delivers what the other size sent.
const PHASE_ROUND_COUNT: u32 = 4;
/// A pause of the path distorts one comparison, so none changes the target by more than this factor.
const MAX_STEP: f64 = 1.3;

#[derive(Default)]
struct Phase {
    round_count: u32,
    acknowledged_bytes: f64,
    overdue_byte_seconds: f64,
    seconds: f64,
}

/// The larger size, while it is measured.
struct Probe {
    added_bytes: f64,
    /// The delivery rate at the smaller size.
    previous_rate: f64,
}

pub(super) struct TargetDelay {
    seconds: f64,
    phase: Phase,
    probe: Option<Probe>,
}

impl TargetDelay {
    pub fn new() -> Self {
        Self { seconds: MIN_SECONDS, phase: Phase::default(), probe: None }
    }

    pub fn get_seconds(&self) -> f64 {
        self.seconds
    }

    pub fn get_probe_bytes(&self) -> f64 {
        self.probe.as_ref().map_or(0.0, |probe| probe.added_bytes)
    }

    /// Takes a round in which uploads waited for the window throughout.
    pub fn record_round(&mut self, acknowledged_bytes: f64, overdue_byte_seconds: f64, seconds: f64) {
        let phase = &mut self.phase;
        phase.round_count += 1;
        if phase.round_count > 1 {
            phase.acknowledged_bytes += acknowledged_bytes;
            phase.overdue_byte_seconds += overdue_byte_seconds;
            phase.seconds += seconds;
        }
        if phase.round_count < PHASE_ROUND_COUNT {
            return;
        }
        let rate = phase.acknowledged_bytes / phase.seconds;
        let added_bytes = PROBE_FRACTION * phase.overdue_byte_seconds / phase.seconds;
        self.phase = Phase::default();
        match self.probe.take() {
            None => self.probe = Some(Probe { added_bytes, previous_rate: rate }),
            Some(Probe { previous_rate, .. }) => {
                let step = (rate / previous_rate / MIN_RATE_RATIO).clamp(1.0 / MAX_STEP, MAX_STEP);
                self.seconds = (self.seconds * step).max(MIN_SECONDS);
            }
        }
    }
}
