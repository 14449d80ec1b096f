//! The host daemon: one engine, the sockets that serve its disks, and the HTTP API.

mod api_server;
mod config_file;
mod credentials;
mod daemon;
mod error;
mod export;
mod limiter;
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
mod timeouts;
mod transfers;

pub use config_file::HostArgs;
pub use process::run;
pub use signals::TerminationSignals;
