//! Serves a block device as a FUSE mount whose root is one regular file. See `journal/file-protocol.md`.
//!
//! The file has direct I/O, so the kernel completes no write before the device has. The [`Server`] needs no privilege:
//! a separate process, the mount service, mounts the file and holds its connection for the next server.

mod buffers;
mod connection;
mod file;
mod mount;
mod protocol;
mod server;
mod state;

pub use file::{FileOptions, execute_request};
pub use mount::{MountClient, MountService, Owner, has_mount_point};
pub use server::{OpenBarrier, Server, Session};
