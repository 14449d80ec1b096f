//! The host daemon: one engine, the sockets that serve its disks, and the HTTP API.

mod access;
mod api_server;
mod block_device;
mod config;
mod config_file;
mod credentials;
mod daemon;
mod error;
mod export;
mod exports;
mod host_directory;
mod limiter;
mod log_stores;
mod metered_device;
mod metrics;
mod peers;
mod placement;
mod process;
mod restart;
mod resume_record;
mod routes;
mod settings;
mod signals;
mod socket_directory;
mod sockets;
mod transfers;
mod unix_sockets;

pub use config::{DaemonConfig, DaemonDependencies};
pub use config_file::HostArgs;
pub use credentials::AcceptedTokens;
pub use daemon::Daemon;
pub use process::run;
pub use restart::{resume_export, shut_down};
pub use routes::build_router;
pub use signals::TerminationSignals;
pub use sockets::{DetachedSocket, GuestSocket, SocketOptions, Sockets};
