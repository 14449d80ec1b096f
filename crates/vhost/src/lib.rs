//! A vhost-user-blk server for any [`BlockDevice`](wakedisk_block::BlockDevice), and a client that is one.
//!
//! The guest is untrusted. The VMM is trusted as far as the protocol requires: it supplies the memory files and event
//! descriptors, and can crash the server by truncating a memory file.

mod client;
mod config;
mod control;
mod inflight;
mod memory;
mod memory_fault;
mod queue;
mod request;
mod server;
mod session;

pub use client::Client;
pub use server::Server;
pub use session::Session;

pub const URI_SCHEME: &str = "vhost-user-blk+unix";
