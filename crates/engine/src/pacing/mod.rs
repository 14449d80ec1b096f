//! The control loops, which decide when and how many requests are sent. They send none themselves.

pub mod backlog;
pub mod checkpoints;
pub mod commit;
pub mod compaction;
pub mod deletion;
pub mod gc_rate;
pub mod hedging;
pub(crate) mod postponement;
pub(crate) mod wakes;
pub(crate) mod window;
pub(crate) mod zonal;

/// Sporadic 503s leave the throttle factor below this.
const MIN_THROTTLE_FACTOR: f64 = 1.15;
