//! An S3 server for development, with modelled latency, throttling and faults.

mod bucket;
mod checksum;
mod control_client;
mod counters;
mod error;
mod fault;
mod listing;
mod multipart;
mod operations;
mod proxy;
mod request;
mod response;
mod router;
mod server;
mod service;
mod settings;
mod shard;
mod signature;
mod throttle;
mod timer;
mod zonal;

pub use crate::checksum::compute_etag;
pub use control_client::{ControlClient, Deletion};
pub use counters::{CounterRow, Counters, RequestKind, STATUS_NO_RESPONSE, Totals};
pub use fault::{Fault, FaultId, FaultKind};
pub use server::{DevStore, DevStoreArgs, reserve_descriptor_table, run};
pub use settings::Settings;
pub use wakedisk_store_model::{Latency, LinkRate};
pub use zonal::is_zonal_bucket;

/// The bucket that exists from the start.
pub const DEFAULT_BUCKET: &str = "wakedisk";
/// The secret of every access key id. The id only identifies a client in faults and counters.
pub const SECRET_ACCESS_KEY: &str = "wakedisk-secret";
/// The first line on stdout is this prefix followed by the endpoint URL.
pub const LISTENING_PREFIX: &str = "listening on ";
