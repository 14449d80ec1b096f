//! What the NBD and vhost-user-blk servers share: listening, exclusive access, memory budgets and hand-over.

mod budget;
mod channel;
mod descriptor_budget;
mod hang_up;
mod in_flight;
mod listener;
mod shared_fd;
mod socket_file;
mod transmission_lock;
mod uri;

pub use budget::MemoryBudget;
pub use channel::{receive_message, receive_with_descriptors, send_message, wait_for_free_descriptors};
pub use descriptor_budget::{DescriptorReservation, get_unreserved_descriptor_count};
pub use hang_up::wait_for_hang_up;
pub use in_flight::InFlightRequests;
pub use listener::{Connection, DetachedServer, Listener, SessionState, Shutdown};
pub use shared_fd::SharedFd;
pub use socket_file::SocketFile;
pub use transmission_lock::{TransmissionGuard, TransmissionLock, is_peer_closed};
pub use uri::{format_socket_uri, parse_socket_path};
pub use wakedisk_executor::{Spawner, spawn_task};

/// Larger requests run as tasks of their own, so that one connection can use several cores.
pub const MAX_INLINE_SIZE: usize = 128 << 10;
