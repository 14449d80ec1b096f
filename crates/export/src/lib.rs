//! What the NBD and vhost-user-blk servers share: listening, exclusive access and memory budgets.

mod budget;
mod listener;
mod socket_file;
mod transmission_lock;

pub use budget::MemoryBudget;
pub use listener::Listener;
pub use transmission_lock::{TransmissionGuard, TransmissionLock};

/// Larger requests run as tasks of their own, so that one connection can use several cores.
pub const MAX_INLINE_SIZE: usize = 128 << 10;
