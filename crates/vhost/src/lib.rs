//! A vhost-user-blk server for any [`BlockDevice`](wakedisk_block::BlockDevice), and a client that is one.
//!
//! Neither the guest nor the VMM is trusted: either can fail only its own connection.

mod client;
mod config;
mod control;
mod descriptors;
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
