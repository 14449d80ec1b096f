//! Models of an object store's latency and a client's link. The caller supplies the clock and the randomness, so
//! `dev-store` and the simulated-time store share them.

mod latency;
mod link;

pub use latency::{Latency, MAX_DELAY, RequestContext};
pub use link::{Link, LinkRate};
