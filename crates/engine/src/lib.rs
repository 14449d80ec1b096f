//! Disks on object storage. `docs/internals/architecture.md` describes the protocol.
//!
//! The engine takes its store, clock, randomness and task execution from [`Dependencies`], and iterates only over
//! deterministically ordered collections, so that the simulator can run this code reproducibly.

mod bucket;
mod config;
mod disk;
mod engine;
mod error;
mod fsck;
mod gc;
mod lifecycle;
mod log;
mod metrics;
mod pacing;
mod packs;
mod prefetch;
mod protocol;
mod quota;
mod takeover;
mod tenants;
mod util;

pub use bucket::{ContentVersion, ExportId, LogStoreConnector};
pub use config::{EngineConfig, GcConfig, IndexConfig, NameCheck, SERVER_LEASE_DURATION, StartKind};
pub use disk::{Disk, DiskDetails, DiskInfo, DiskStatus, ParentInfo};
pub use engine::{Dependencies, Engine};
pub use error::{EngineError, HolderInfo};
pub use fsck::{Fsck, FsckFindings, FsckOptions, FsckPart, FsckReport};
pub use gc::{GcOptions, GcReport};
pub use lifecycle::{
    Catalog, ContentUsage, Creation, DeletedDiskInfo, DeletedDiskPage, DiskFilter, DiskManager, DiskPage,
    DiskSpecification, DiskUsage, FinalizeReport, FlushLoss, ForkSpecification, HandoverTarget, HostInfo, ImageExport,
    Import, InheritedSnapshot, MAX_NAMED_SNAPSHOT_COUNT, MAX_TRANSFER_SIZE, MovedHead, ReceivingLog, SnapshotInfo,
    TakeoverInfo, TakeoverState, UsageCursor, UsagePage, UsageScan, WakeMode, check_labels,
    describe_missing_deleted_disk,
};
pub use log::LogServerInfo;
pub use metrics::{Metric, MetricKind, RecordDurations};
pub use quota::{Quotas, find_accounts};
pub use takeover::{AttachmentState, BindingError, Peer, PeerBinding, Peers, SleepOutcome, TAKEOVER_PROBE_TIMEOUT};
pub use tenants::{
    AdoptionReport, DiskKeys, KeyProvider, KeyStoreAccess, RewrapReport, TenantAdmin, TenantInfo, TenantPage,
};
pub use util::precondition::{DiskVersion, Precondition};
pub use util::request_scope::{RequestScope, TenantScope};
pub use util::tenant_scope::check_tenant;
pub use wakedisk_format::{
    Account, AttachmentId, BucketId, Claim, ClusterId, Codec, DiskId, DiskKey, DiskName, KEY_SIZE, KeyBytes, KeyId,
    LOG_STORE_COUNT, Labels, LastHolder, LogId, LogStoreAddress, MAX_DISK_SIZE, QuotaAmount, ReleaseReason,
    SERVER_GROUP_SIZES, SecretKey, SnapshotName, StoreAddresses, TenantName, TenantState, is_replica_name,
};
