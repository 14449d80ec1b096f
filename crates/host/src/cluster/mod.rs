//! What this host knows of the other hosts, and tells them.

pub mod cordon;
pub mod host_directory;
pub mod peers;
