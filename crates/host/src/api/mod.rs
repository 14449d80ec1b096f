//! The HTTP API: its connections, its routes, and the placement of wakes on other hosts.

pub mod connections;
mod placement;
pub mod routes;
pub mod server;
