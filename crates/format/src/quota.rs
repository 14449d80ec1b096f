//! The ledger through which hosts share a quota. `docs/internals/quotas.md` has the protocol.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use crate::{DiskName, TenantName};

pub const QUOTAS_PREFIX: &str = "quotas/";

/// The disks that a quota or a bill covers.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    /// The disks whose names start with this text.
    Prefix(String),
    Tenant(TenantName),
}

impl Account {
    /// A backup's replica is in no account, so that a quota of the target blocks neither a backup nor a restore.
    pub fn contains(&self, name: &DiskName, tenant: Option<&TenantName>) -> bool {
        match self {
            _ if crate::is_replica_name(name.as_str()) => false,
            Self::Prefix(prefix) => name.as_str().starts_with(prefix),
            Self::Tenant(expected) => tenant == Some(expected),
        }
    }

    pub fn format_ledger_key(&self) -> String {
        match self {
            Self::Prefix(prefix) => format!("{QUOTAS_PREFIX}{prefix}.prefix"),
            Self::Tenant(name) => format!("{QUOTAS_PREFIX}{name}.tenant"),
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Prefix(prefix) => write!(formatter, "prefix={prefix}"),
            Self::Tenant(name) => write!(formatter, "tenant={name}"),
        }
    }
}

/// Its operators saturate.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct QuotaAmount {
    pub disk_count: u64,
    /// The sum of the disks' sizes in bytes.
    pub size: u64,
}

impl QuotaAmount {
    pub const ZERO: Self = Self { disk_count: 0, size: 0 };
    pub const UNLIMITED: Self = Self { disk_count: u64::MAX, size: u64::MAX };

    pub fn from_disk(size: u64) -> Self {
        Self { disk_count: 1, size }
    }

    pub fn is_within(self, limit: Self) -> bool {
        self - limit == Self::ZERO
    }

    pub fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self { disk_count: operation(self.disk_count, other.disk_count), size: operation(self.size, other.size) }
    }
}

impl Add for QuotaAmount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }
}

impl AddAssign for QuotaAmount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for QuotaAmount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }
}

impl Sum for QuotaAmount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, Add::add)
    }
}

/// What one process may have added to the account since it last settled.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct QuotaGrant {
    pub owner_id: u64,
    pub amount: QuotaAmount,
    /// Changes with each renewal.
    pub nonce: u64,
}

/// Unless `count_id` is 0, `settled` and all `grants` together are at least the account's usage.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct QuotaLedger {
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
    /// Tells this ledger from a lost or reset one that it has replaced.
    pub id: u64,
    pub settled: QuotaAmount,
    /// The wrapping sum of all additions to `settled`.
    pub settled_total: QuotaAmount,
    pub grants: Vec<QuotaGrant>,
    /// Changes whenever a count replaces `settled`.
    pub count_id: u64,
    /// Changes whenever a count begins.
    pub count_start_id: u64,
    /// A change asks every process to return what it does not use of its grant.
    pub recall_id: u64,
}
