//! The wakedisk HTTP API: its JSON types, its errors and an asynchronous client.

mod backup;
mod changes;
mod client;
mod client_args;
mod deadline;
mod deletion;
mod details;
mod dev_file;
mod error;
mod hosts;
mod lifecycle;
mod lost_log;
mod maintenance;
mod names;
mod probe;
mod size;
mod tenants;
mod transfer;
mod transport;
mod types;
mod usage;

pub use backup::*;
pub use changes::*;
pub use client::{
    CHECKS_PEERS_HEADER, Client, ClientOptions, FORWARDED_HEADER, IDLE_TIMEOUT, UNVERIFIED_HEADER,
    is_cleartext_network_url, parse_api_url, validate_token,
};
pub use client_args::{ClientArgs, TOKEN_VARIABLE, read_token_variable, trim_setting};
pub use deadline::{CLOCK_HEADER, DEADLINE_HEADER, HostTime};
pub use deletion::*;
pub use details::*;
pub use dev_file::DevFile;
pub use error::{ApiError, ErrorKind, ErrorReason};
pub use hosts::UPLOADING_HEADER;
pub use lifecycle::*;
pub use lost_log::*;
pub use maintenance::*;
pub use names::*;
pub use size::{format_size, parse_bandwidth, parse_iops, parse_size};
pub use tenants::*;
pub use transfer::*;
pub use transport::{Transport, TransportError};
pub use types::*;
pub use usage::*;
