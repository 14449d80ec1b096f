//! The space of a disk and its snapshots, and that of many disks together.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU64;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Client, format_size};

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Reports the last deleted disk with this name instead of the live one.
    #[serde(default)]
    pub deleted: bool,
    /// With `deleted`, the `id` of the deleted disk to report instead.
    pub id: Option<String>,
}

/// Compressed data and index pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContentUsage {
    /// What nothing else keeps stored.
    pub exclusive_bytes: u64,
    /// What the disk, another snapshot, a fork or an ancestor also keeps stored.
    pub shared_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotUsage {
    pub name: String,
    #[serde(flatten)]
    pub usage: ContentUsage,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUsage {
    pub name: String,
    /// The size of the packs that count for the disk, including garbage. A pack counts for one live or deleted disk.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` in purged ancestors that have several forks, of which it counts for one.
    #[serde(default)]
    pub purged_ancestor_bytes: u64,
    /// The disk with all its snapshots. `exclusive_bytes` is the size of the packs that purging it would delete.
    pub total: ContentUsage,
    /// The content as of the last checkpoint.
    pub current: ContentUsage,
    /// Oldest first.
    pub snapshots: Vec<SnapshotUsage>,
}

/// The limits of a token or tenant. Null means unlimited.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// The number of live disks and running imports.
    pub disks: Option<u64>,
    /// The sum of their sizes.
    pub size: Option<u64>,
    /// Requests per second of all its disks on one host.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub iops: Option<NonZeroU64>,
    /// Bytes per second of all its disks on one host.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub bandwidth: Option<NonZeroU64>,
}

impl fmt::Display for Quota {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            self.disks.map(|count| format!("{count} disks")),
            self.size.map(format_size),
            self.iops.map(|rate| format!("{rate} IOPS")),
            self.bandwidth.map(|rate| format!("{}/s", format_size(rate.get()))),
        ];
        formatter.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(", "))
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TotalUsageQuery {
    /// Selects the names that start with this text.
    pub prefix: Option<String>,
    /// Selects the disks of this tenant.
    pub tenant: Option<String>,
    /// The `next_after` of the previous page.
    pub after: Option<String>,
}

/// Sums over up to 1,000 disks. The pages add up to the total.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TotalUsage {
    /// The live disks.
    pub disk_count: u64,
    /// The sum of their sizes.
    pub size: u64,
    /// The sum of their `stored_bytes`, in which each pack counts once.
    pub stored_bytes: u64,
    /// The sum of their `total.shared_bytes`: what each shares with an ancestor or a fork. A pack counts for each of them.
    pub shared_bytes: u64,
    /// The disks that can be undeleted.
    pub deleted_disk_count: u64,
    /// The sum of their `stored_bytes`.
    pub retained_bytes: u64,
    /// The quota of the tenant, or else of the prefix.
    pub quota: Option<Quota>,
    /// The sums lack these disks.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged_names: BTreeSet<String>,
    /// The `after` parameter of the next page, or null on the last page.
    pub next_after: Option<String>,
}

impl Client {
    /// Adds up every page.
    pub async fn get_total_usage(&self, mut query: TotalUsageQuery) -> Result<TotalUsage, ApiError> {
        let mut total = TotalUsage::default();
        loop {
            let page: TotalUsage =
                self.send_request(self.build_request(Method::GET, "/v1/usage").query(&query)).await?;
            total.disk_count += page.disk_count;
            total.size = total.size.saturating_add(page.size);
            total.stored_bytes += page.stored_bytes;
            total.shared_bytes += page.shared_bytes;
            total.deleted_disk_count += page.deleted_disk_count;
            total.retained_bytes += page.retained_bytes;
            total.damaged_names.extend(page.damaged_names);
            if page.next_after.is_none() {
                return Ok(TotalUsage { quota: page.quota, ..total });
            }
            query.after = page.next_after;
        }
    }

    pub async fn get_disk_usage(&self, name: &str) -> Result<DiskUsage, ApiError> {
        self.send_request(self.build_disk_request(Method::GET, name, "/usage")?).await
    }

    /// Reports the deleted disk with `name` and `id`, or else the last one to have had `name`.
    pub async fn get_deleted_disk_usage(&self, name: &str, id: Option<&str>) -> Result<DiskUsage, ApiError> {
        let query = UsageQuery { deleted: true, id: id.map(str::to_owned) };
        self.send_request(self.build_disk_request(Method::GET, name, "/usage")?.query(&query)).await
    }
}
