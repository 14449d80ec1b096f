//! An S3 server for development, with modelled latency, throttling and faults.
#![allow(dead_code)]

mod control_client;
mod counters;
mod fault;
mod settings;

pub use control_client::ControlClient;
pub use counters::{CounterRow, Counters, RequestKind, STATUS_NO_RESPONSE, Totals};
pub use fault::{Fault, FaultId, FaultKind};
pub use settings::{Latency, Settings};

/// The bucket that exists from the start.
pub const DEFAULT_BUCKET: &str = "wakedisk";
/// The secret of every access key id. The id only identifies a client in faults and counters.
pub const SECRET_ACCESS_KEY: &str = "wakedisk-dev-secret";
/// The first line on stdout is this prefix followed by the endpoint URL.
pub const LISTENING_PREFIX: &str = "listening on ";
