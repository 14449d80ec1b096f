//! An NBD server for any [`BlockDevice`](wakedisk_block::BlockDevice), and a pipelined client that is one.
//!
//! The protocol is specified in <https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md>.

mod buffers;
mod client;
pub mod protocol;
mod server;
mod socket;
mod uri;

pub use client::{Client, ConnectError};
pub use server::{Server, Session};
