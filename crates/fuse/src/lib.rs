//! Serves a block device as a FUSE mount whose root is one regular file. See `journal/file-protocol.md`.
//!
//! The file has direct I/O, so the kernel completes no write before the device has. The [`Server`] needs no privilege:
//! a separate process, the mount service, mounts the file and holds its connection while no server runs.

mod connection;
mod file;
mod mount;
mod protocol;
mod server;

pub use mount::{MountClient, MountService, Owner};
pub use server::{OpenBarrier, Server, Session};

/// Returns whether `bytes` are a well-formed request of the kernel. For fuzzing.
pub fn is_valid_request(bytes: &[u8]) -> bool {
    protocol::decode_request(bytes).is_some_and(|request| request.operation != protocol::Operation::Malformed)
}
