//! What a control plane keeps on a disk or learns about it: labels, its origin, its last holder and its activity.

use std::collections::BTreeMap;
use std::fmt;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Client, Disk};

pub type Labels = BTreeMap<String, String>;

/// Splits `KEY=VALUE` at the first `=`. The host validates both parts.
pub fn parse_label(text: &str) -> Result<(String, String), ApiError> {
    let label = text.split_once('=').map(|(key, value)| (key.to_owned(), value.to_owned()));
    label.ok_or_else(|| ApiError::invalid_argument(format!("invalid label {text:?}: expected KEY=VALUE")))
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LabelUpdate {
    /// Null removes a label. Those that are not named stay.
    pub labels: BTreeMap<String, Option<String>>,
}

/// The source of a fork, under the names that it had then.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Parent {
    pub disk: String,
    pub id: String,
    /// Null for a fork of the disk's current content, or one that a release before 0.3.0 created.
    pub snapshot: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseReason {
    /// A sleep, a drain or a forced wake that the holder answered. Every completed write was kept.
    Sleep,
    /// The holder stopped gracefully. Every completed write was kept.
    Suspension,
    /// The holder failed or was fenced. Writes since the last flush may be lost, and the guest must boot again.
    Takeover,
}

impl fmt::Display for ReleaseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Sleep => "sleep",
            Self::Suspension => "suspension",
            Self::Takeover => "takeover",
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastHolder {
    pub host: String,
    /// The `id` that its wake returned.
    pub attachment: String,
    pub reason: ReleaseReason,
    /// `accept-checkpoint --discard-flushes` has released the disk, which may therefore lack flushed writes.
    #[serde(default)]
    pub has_discarded_flushes: bool,
}

/// A guest's recent requests.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Since the last read, write or flush, or else since the wake or the host's restart.
    pub idle_seconds: u64,
    /// The time that the other fields cover: the last 60 to 70 s, or less after a wake.
    pub window_seconds: u64,
    pub read_count: u64,
    pub read_bytes: u64,
    /// Includes trims.
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
    /// Of the last 1,000 flushes in the window. Null if there is none.
    pub flush_latency: Option<Latency>,
}

/// All requests of a guest since its wake.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IoTotals {
    pub read_count: u64,
    pub read_bytes: u64,
    /// Includes trims.
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
    /// The counts begin later than the wake, because the daemon has crashed.
    pub is_partial: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    pub p50_microseconds: u64,
    pub p99_microseconds: u64,
    pub max_microseconds: u64,
}

impl Client {
    pub async fn update_labels(&self, name: &str, update: &LabelUpdate) -> Result<Disk, ApiError> {
        self.send_request(self.build_disk_request(Method::PATCH, name, "/labels")?.json(update)).await
    }
}
