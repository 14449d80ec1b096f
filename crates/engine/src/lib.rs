//! Disks on object storage. `docs/architecture.md` describes the protocol.
//!
//! The engine takes its store, clock, randomness and task execution from [`Dependencies`], and iterates only over
//! deterministically ordered collections, so that the simulator can run this code reproducibly.

mod catalog;
mod config;
mod context;
mod disk;
mod engine;
mod error;
mod fetcher;
mod fsck;
mod gc;
mod heads;
mod hosts;
mod in_flight;
mod layer;
mod lifecycle;
mod log;
mod manifest;
mod manifest_update;
mod memory;
mod metrics;
mod name_locks;
mod pack_writer;
mod peers;
mod prefetch;
mod range_set;
mod rate_meter;
mod reader;
mod request_scope;
mod scan;
mod takeover;
mod token_bucket;
mod wake;
mod writeback;

pub use catalog::{DiskInfo, DiskPage, HolderInfo};
pub use config::{Dependencies, EngineConfig};
pub use disk::{Disk, DiskStatus};
pub use engine::Engine;
pub use error::EngineError;
pub use fsck::{FsckOptions, FsckReport};
pub use gc::{GcConfig, GcOptions, GcReport};
pub use hosts::HostInfo;
pub use lifecycle::{ContentVersion, Creation, Export, ExportId, Import, MAX_TRANSFER_SIZE, SnapshotInfo};
pub use metrics::{Metric, MetricKind};
pub use peers::{BindingError, Peer, PeerBinding, Peers};
pub use request_scope::RequestScope;
pub use wake::WakeMode;
pub use wakedisk_format::{AttachmentId, Codec, DiskName, LogId, MAX_DISK_SIZE, SnapshotName};
