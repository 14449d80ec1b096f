//! What the NBD and vhost-user-blk servers share: listening, exclusive access and memory budgets.

mod budget;
mod hang_up;
mod listener;
mod socket_file;
mod transmission_lock;
mod uri;

pub use budget::MemoryBudget;
pub use hang_up::wait_for_hang_up;
pub use listener::Listener;
pub use transmission_lock::{TransmissionGuard, TransmissionLock};
pub use uri::{format_socket_uri, parse_socket_path};

/// Larger requests run as tasks of their own, so that one connection can use several cores.
pub const MAX_INLINE_SIZE: usize = 128 << 10;
