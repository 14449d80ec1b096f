//! What the NBD and vhost-user-blk servers share: socket files and memory budgets.

mod budget;
mod socket_file;

pub use budget::MemoryBudget;
pub use socket_file::SocketFile;
