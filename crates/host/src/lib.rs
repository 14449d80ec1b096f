//! The host daemon: one engine, the sockets that serve its disks, and the HTTP API.

mod api;
mod auth;
mod cluster;
mod config;
mod daemon;
mod error;
mod export;
mod metrics;
mod operation_queue;
mod process;
mod runtime;
mod settings;
mod signals;
mod sockets;
mod transfers;

pub use api::routes::{AUDIT_TARGET, IS_AUDIT_LOG_FULL, MAX_LEASE_WAIT, build_router};
pub use auth::tokens::{AcceptedTokens, TokenEntry, TokenTable, convert_token_file};
pub use config::{DaemonConfig, DaemonDependencies};
pub use daemon::Daemon;
pub use export::crash_attribution::remove_current_guest_journal;
pub use export::exports::ExportSource;
pub use export::handover::{MovedDisk, adopt_export, hand_over_export, prepare_move};
pub use export::mount_service::{MountServiceArgs, run_mount_service};
pub use export::restart::shut_down;
pub use export::resumption::{resume_export, resume_exports};
pub use process::config_check::check_config;
pub use process::handover::{UpgradeReport, request_upgrade};
pub use process::log_server::{LogServerArgs, run_log_server};
pub use process::run;
pub use runtime::build_engine_runtime;
pub use settings::config_file::HostArgs;
pub use settings::parse_master_keys;
pub use signals::TerminationSignals;
pub use sockets::{DetachedSocket, ExportDescription, GuestSocket, SocketOptions, Sockets};
