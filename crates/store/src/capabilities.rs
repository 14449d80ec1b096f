//! The differences between usable stores, as the start-up check has measured them.

use std::time::Duration;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Capabilities {
    /// The store throttles a write of a key for this long after the previous one, as R2 does. Zero if it has no such limit.
    pub key_write_interval: Duration,
    /// A PUT with `If-Match` creates an absent key, where S3 answers 404.
    pub swaps_absent_keys: bool,
}
