//! Request and response bodies. Sizes are in bytes.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU64;
use std::path::PathBuf;

pub use reqwest::Certificate;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Activity, IoTotals, Labels, LastHolder, Parent};

/// The most disks in one page of a list.
pub const MAX_PAGE_SIZE: usize = 1000;

/// The `version` of the disk or snapshot that a request may affect.
pub const VERSION_HEADER: &str = "wakedisk-if-version";
/// Marks a forwarded request that must not exceed the receiver's default rate limits. It lacks the prefix `wakedisk-`,
/// so that a host without such a ceiling ignores it.
pub const CAPPED_LIMITS_HEADER: &str = "x-wakedisk-capped-limits";

/// Restricts a forwarded request to one tenant's disks. It has the tenant, a space, and the prefix of the token's scope.
pub const TENANT_SCOPE_HEADER: &str = "wakedisk-tenant-scope";

/// The value of [`WakeRequest::on`] that selects a healthy, lightly loaded host.
pub const AUTO_HOST: &str = "auto";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    Awake,
    Asleep,
    /// Its host has stopped gracefully, and its guest continues when that host starts again.
    Suspended,
}

impl fmt::Display for DiskState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Awake => "awake",
            Self::Asleep => "asleep",
            Self::Suspended => "suspended",
        })
    }
}

/// A disk as the object store records it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    pub name: String,
    /// Never reused, unlike the name.
    pub id: String,
    /// Opaque text for the header `wakedisk-if-version`. Empty if the host runs release 0.4.0.
    #[serde(default)]
    pub version: String,
    pub size: u64,
    pub state: DiskState,
    /// The name of the host that holds the disk, or has suspended it.
    pub host: Option<String>,
    /// The API URL of that host.
    pub api_url: Option<String>,
    /// Increases with every wake.
    pub epoch: u64,
    /// The number of a published state of the disk. In a list, that of the last checkpoint.
    pub generation: u64,
    /// Opaque text that identifies the content, for a wake's `if_content_version`. Null unless the disk is asleep.
    pub content_version: Option<String>,
    /// Opaque text that changes whenever a snapshot is created or deleted. Null if the host runs release 0.4.0.
    pub snapshots_version: Option<String>,
    /// In seconds since the Unix epoch.
    pub created_at: u64,
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// The tenant whose key encrypts the disk. Null for a plaintext disk.
    pub tenant: Option<String>,
    /// Null unless the disk is a fork.
    pub parent: Option<Parent>,
    /// The last host to have released the disk. Null if there is none, or if it ran a release before 0.3.0.
    pub last_holder: Option<LastHolder>,
    /// The disk's holder was taken over, and may have had unflushed writes. Requests that need them fail with
    /// `unflushed_writes` until it re-attaches the disk, or a wake or a discarding sleep accepts the last flush.
    #[serde(default)]
    pub may_lack_writes: bool,
    /// Only in the response to a sleep: the requests of the attachment in `last_holder`, if that sleep has ended it, or a
    /// recent one on the same host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attachment_io: Option<IoTotals>,
}

/// The result of a request that creates a disk unless it exists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Creation {
    #[serde(flatten)]
    pub disk: Disk,
    /// The request changed nothing, and the disk keeps its data.
    #[serde(default)]
    pub already_existed: bool,
    /// Present if the request has `wake`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attachment: Option<Attachment>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskPage {
    /// In a stable order. A page can be short or empty without being the last.
    pub disks: Vec<Disk>,
    /// The names with a damaged head, whose disks this page omits whatever its filters. The next page can repeat them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged_names: BTreeSet<String>,
    /// The `after` parameter of the next page, or null on the last page.
    pub next_after: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// The `next_after` of the previous page.
    pub after: Option<String>,
    /// From 1 to 1000, which is the default.
    pub limit: Option<usize>,
    /// Selects the disks that this host holds or has suspended, and the sleeping ones that were taken over from it.
    pub host: Option<String>,
    #[param(inline)]
    pub state: Option<DiskState>,
    /// Selects the names that start with this text.
    pub prefix: Option<String>,
    /// Selects the disks that have all of these. Each is sent as one `label=KEY=VALUE`.
    #[serde(skip)]
    pub labels: Vec<(String, String)>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SleepQuery {
    /// The `id` of the attachment to end. If the disk was woken again since, the request succeeds and leaves it awake.
    pub attachment: Option<String>,
    /// Accepts the last flush of a holder that was taken over, instead of failing with `unflushed_writes`, and ends the
    /// programs' access to an open file, instead of failing with `busy`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unflushed: bool,
    /// Sleeps the disk only if it is awake, and fails with `content_changed` unless it has this `content_version`.
    pub if_content_version: Option<String>,
    /// Sent by a forced wake with `if_content_version`: the guest only pauses, and continues unless a wake follows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub provisional: bool,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DrainQuery {
    /// Accepts the last flush of the disks that a crashed process held, instead of failing with `unflushed_writes`, and
    /// ends the programs' access to open files, instead of failing with `busy`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unflushed: bool,
}

/// A disk with the live state that its holder reports.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskStatus {
    #[serde(flatten)]
    pub disk: Disk,
    /// Null if the disk is not awake or its holder does not answer.
    pub export: Option<ExportStatus>,
    /// Why requests to the disk are waiting.
    pub stall_reason: Option<String>,
    /// Why requests to the disk fail.
    pub failure: Option<String>,
    /// Why the holder bypasses its local cache, which slows reads.
    pub cache_error: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportStatus {
    /// The `id` that the wake returned. Empty if the holder runs a release before 0.3.0.
    #[serde(default)]
    pub attachment: String,
    pub protocol: Protocol,
    pub uri: String,
    pub limits: Limits,
    /// The newest generation that survives the loss of the host.
    pub durable_generation: u64,
    pub checkpoint_generation: u64,
    /// Written data in the host's memory.
    pub dirty_bytes: u64,
    /// The guest has written since its last flush.
    #[serde(default)]
    pub has_unflushed_writes: bool,
    /// Each write completes only once it is durable: a `file` without `write_cache`.
    #[serde(default)]
    pub is_write_through: bool,
    /// The disk was woken with `mappable`.
    #[serde(default)]
    pub is_mappable: bool,
    /// The age of the oldest write that no flush has followed. Null if there is none.
    #[serde(default)]
    pub oldest_unflushed_write_seconds: Option<u64>,
    /// The guest sent no flush within 30 s of its first write, and none since, so its `fsync` may make nothing durable.
    #[serde(default)]
    pub is_missing_flushes: bool,
    /// Null if the holder runs a release before 0.3.0.
    pub activity: Option<Activity>,
    /// The attachment's requests so far. Null if the holder runs release 0.4.0.
    pub attachment_io: Option<IoTotals>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateRequest {
    pub size: u64,
    /// A disk that already exists keeps its own.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// The tenant whose key encrypts the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Protocol {
    #[default]
    Nbd,
    VhostUserBlk,
    /// A regular file on the host.
    File,
    /// Only a host of release 0.4.0 serves it. Later ones refuse it, and name its replacement.
    #[value(hide = true)]
    BlockDevice,
}

impl fmt::Display for Protocol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Nbd => "nbd",
            Self::VhostUserBlk => "vhost-user-blk",
            Self::File => "file",
            Self::BlockDevice => "block-device",
        })
    }
}

/// Rate limits of one export. Null means unlimited.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Requests per second.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub iops: Option<NonZeroU64>,
    /// Bytes read and written per second.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub bandwidth: Option<NonZeroU64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WakeRequest {
    /// Takes the disk from the host that holds it.
    #[serde(default)]
    pub force: bool,
    /// Ends the guest of a holder that was taken over and does not answer, instead of failing with `unflushed_writes`.
    /// Unlike `force`, takes no disk from a host that answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unflushed: bool,
    /// A host name, or `auto`. By default, the host that receives the request.
    #[serde(default)]
    pub on: Option<String>,
    #[serde(default)]
    pub protocol: Protocol,
    /// For the protocol `file`: states that the VMM sends flushes, so that a write is durable only after the next `fsync`.
    /// Otherwise each write completes once it is durable. The other protocols always have a write cache.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub write_cache: bool,
    /// For the protocol `file`: the disk holds a memory snapshot, which the VMM maps privately and overwrites in place.
    /// Implies `write_cache`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub mappable: bool,
    /// The name or id of a user of the host who may open the socket besides the daemon's own user, or who owns the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// Replaces the host's default limits. If the disk is already awake, a limit given here replaces the current one.
    #[serde(default)]
    pub limits: Limits,
    /// Fails with `content_changed` unless the disk has exactly the content for which a sleep or a snapshot returned this version.
    // A `default` on the struct would give this field the default null in its schema, which it does not accept.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_non_null")]
    #[schema(nullable = false)]
    pub if_content_version: Option<String>,
}

/// For a condition: a null that a caller passes on must not make the request unconditional.
pub(crate) fn deserialize_non_null<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<String>, D::Error> {
    String::deserialize(deserializer).map(Some)
}

/// An awake disk and the socket or file that serves it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    /// Lasts from a wake to the next sleep or forced wake, also across a graceful restart of the host.
    #[serde(default)]
    pub id: String,
    /// The name of the disk.
    pub disk: String,
    /// The name of the host.
    pub host: String,
    pub api_url: String,
    pub size: u64,
    pub epoch: u64,
    pub generation: u64,
    pub protocol: Protocol,
    /// `nbd+unix:///NAME?socket=PATH`, `vhost-user-blk+unix:///NAME?socket=PATH`, or the `file_path`.
    pub uri: String,
    /// The Unix socket on `host`, or the `file_path`.
    #[schema(value_type = String)]
    pub socket_path: PathBuf,
    /// The file on `host`. Null unless `protocol` is `file`.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub file_path: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Healthy,
    /// The host refuses wakes, and its guests continue.
    Cordoned,
    /// The host refuses wakes, and puts its disks to sleep.
    Draining,
    /// The host answers, but its requests to the object store fail, or it cannot create sockets.
    Stalled,
    /// The host is running, but has another token or release than the host that lists it, or another store.
    Incompatible,
    /// The host is registered in the object store but does not answer.
    Unreachable,
    /// The host was taken over within the last hour, which released its disks, and has not registered again.
    Dead,
}

impl fmt::Display for HostState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Healthy => "healthy",
            Self::Cordoned => "cordoned",
            Self::Dead => "dead",
            Self::Draining => "draining",
            Self::Stalled => "stalled",
            Self::Incompatible => "incompatible",
            Self::Unreachable => "unreachable",
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub name: String,
    pub api_url: String,
    /// The host's `--zone`.
    #[serde(default)]
    pub zone: Option<String>,
    /// The release that the host runs. A host of release 0.1.0 reports none, which reads as empty.
    #[serde(default)]
    pub version: String,
    pub state: HostState,
    pub awake_disk_count: u64,
    /// Why the host is stalled, incompatible or unreachable, bypasses its cache, cannot delete garbage, or cannot reload a file.
    pub error: Option<String>,
    /// The servers of its `--log-server` options.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_servers: Vec<LogServer>,
    /// The reason of the probe's error. It is known only to the host that sent the probe.
    #[serde(skip)]
    pub reason: Option<crate::ErrorReason>,
}

/// A log server, as one host sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogServer {
    pub url: String,
    /// Null until the server has answered.
    pub zone: Option<String>,
    /// Whether it gets the host's flushes. With fewer than two such servers, they go to the bucket.
    pub is_member: bool,
    /// Why the host cannot use it.
    pub error: Option<String>,
    /// Says which of its limits has been too small for the host's load within the last minute.
    #[serde(default)]
    pub warning: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostList {
    pub hosts: Vec<Host>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrainReport {
    pub host: String,
    /// The names of the disks that this request put to sleep.
    pub slept_disks: Vec<String>,
}
