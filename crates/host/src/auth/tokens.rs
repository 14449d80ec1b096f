//! API tokens, and the principals that they stand for.

mod conversion;
mod file;
mod quota;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use parking_lot::RwLock;
use subtle::ConstantTimeEq;
use wakedisk_api::ErrorKind;
use wakedisk_engine::{Account, DiskName, TenantName, TenantScope};

pub use self::conversion::convert_token_file;
pub use self::file::{TokenEntry, TokenTable};
use crate::error::{HostError, HostResult};

const SCOPE_SYNTAX: &str =
    "host, admin, read-only, metrics, backup, or prefix=TEXT, tenant=NAME or both, with any number of fork-from=TEXT";

/// The sender of a request, as far as its token's scope tells.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Principal {
    /// May do everything. Hosts forward other principals' requests with this scope.
    Host,
    /// May do everything but act as a host.
    Admin,
    /// May read everything but the content of disks.
    ReadOnly,
    Metrics,
    /// May list and export every disk, and change nothing but the snapshots that backups take.
    Backup,
    /// May do everything to the disks whose names start with `prefix`, and fork the snapshots of those whose names start
    /// with one of `source_prefixes`. With `tenant`, the former must belong to that tenant, as do those that it creates.
    Disks {
        prefix: String,
        source_prefixes: Vec<String>,
        tenant: Option<TenantName>,
    },
}

impl Principal {
    /// Returns the start of every name that this principal may see or change.
    pub fn get_name_prefix(&self) -> &str {
        match self {
            Self::Disks { prefix, .. } => prefix,
            _ => "",
        }
    }

    pub fn get_tenant_scope(&self) -> Option<TenantScope> {
        let Self::Disks { prefix, tenant, .. } = self else { return None };
        Some(TenantScope { tenant: tenant.clone()?, name_prefix: prefix.clone() })
    }

    /// Returns the disks that the quota of a token with this scope covers.
    pub fn get_account(&self) -> Option<Account> {
        let Self::Disks { prefix, tenant, .. } = self else { return None };
        Some(tenant.clone().map_or_else(|| Account::Prefix(prefix.clone()), Account::Tenant))
    }

    /// Returns the tenant for a request that names `requested`. Fails unless this principal may act for that one.
    pub fn resolve_tenant(&self, requested: Option<TenantName>) -> HostResult<Option<TenantName>> {
        match (self, requested) {
            (Self::Disks { tenant, .. }, Some(name)) if tenant.as_ref() != Some(&name) => {
                Err(self.refuse_request(&format!("tenant {name}")))
            }
            (Self::Disks { tenant, .. }, _) => Ok(tenant.clone()),
            (_, requested) => Ok(requested),
        }
    }

    pub fn check_disk_name(&self, name: &DiskName) -> HostResult<()> {
        if name.as_str().starts_with(self.get_name_prefix()) {
            return Ok(());
        }
        Err(self.refuse_request(&format!("disk {name}")))
    }

    /// Fails unless this principal may create and delete snapshots named `name`.
    pub fn check_snapshot_name(&self, name: &DiskName) -> HostResult<()> {
        if *self != Self::Backup || wakedisk_api::is_backup_snapshot(name.as_str()) {
            return Ok(());
        }
        Err(self.refuse_request(&format!("snapshot {name}")))
    }

    pub fn refuse_request(&self, description: &str) -> HostError {
        HostError::new(ErrorKind::Forbidden, format!("the token's scope `{self}` does not include {description}"))
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Host => "host",
            Self::Admin => "admin",
            Self::ReadOnly => "read-only",
            Self::Metrics => "metrics",
            Self::Backup => "backup",
            Self::Disks { prefix, source_prefixes, tenant } => {
                tenant.iter().try_for_each(|tenant| write!(formatter, "tenant={tenant} "))?;
                write!(formatter, "prefix={prefix}")?;
                return source_prefixes.iter().try_for_each(|prefix| write!(formatter, " fork-from={prefix}"));
            }
        })
    }
}

impl FromStr for Principal {
    type Err = anyhow::Error;

    /// The error does not quote `scope`, which may be a misplaced token.
    fn from_str(scope: &str) -> anyhow::Result<Self> {
        let words: Vec<_> = scope.split_whitespace().collect();
        let parse_prefixes = |key: &str| -> anyhow::Result<Vec<String>> {
            let prefixes: Vec<_> = words.iter().filter_map(|word| word.strip_prefix(key)).map(String::from).collect();
            let is_valid = prefixes.iter().all(|prefix| prefix.parse::<DiskName>().is_ok());
            ensure!(is_valid, "{key} must be followed by the start of a disk name, without quotes or wildcards");
            Ok(prefixes)
        };
        let (mut prefixes, source_prefixes) = (parse_prefixes("prefix=")?, parse_prefixes("fork-from=")?);
        let tenant = words.iter().find_map(|word| word.strip_prefix("tenant=")).map(str::parse::<TenantName>);
        let tenant = tenant.transpose().ok().context("tenant= must be followed by a tenant's name, without quotes")?;
        let word_count = prefixes.len() + source_prefixes.len() + usize::from(tenant.is_some());
        // Tenants that shared their names could tell which of them exist.
        if let Some(tenant) = tenant.as_ref().filter(|_| prefixes.is_empty()) {
            let prefix = format!("{tenant}.").parse::<DiskName>().ok();
            prefixes.push(prefix.context("the tenant's name is too long to start a disk name: add prefix=")?.into());
        }
        Ok(match (&words[..], &prefixes[..]) {
            (["host"], _) => Self::Host,
            (["admin"], _) => Self::Admin,
            (["read-only"], _) => Self::ReadOnly,
            (["metrics"], _) => Self::Metrics,
            (["backup"], _) => Self::Backup,
            (_, [prefix]) if words.len() == word_count => {
                Self::Disks { prefix: prefix.clone(), source_prefixes, tenant }
            }
            _ => bail!("expected one scope: {SCOPE_SYNTAX}"),
        })
    }
}

/// The tokens that this host accepts.
pub struct AcceptedTokens(RwLock<TokenTable>);

impl AcceptedTokens {
    pub fn new(table: TokenTable) -> Arc<Self> {
        Arc::new(Self(RwLock::new(table)))
    }

    pub(crate) fn get_table(&self) -> TokenTable {
        self.0.read().clone()
    }

    pub(crate) fn replace_table(&self, table: TokenTable) {
        *self.0.write() = table;
    }

    /// Returns the name and the principal of `token`.
    pub(crate) fn find_principal(&self, token: &str) -> Option<(String, Principal)> {
        let table = self.0.read();
        let entry = table.entries().iter().find(|entry| token.as_bytes().ct_eq(entry.token.as_bytes()).into());
        entry.map(|entry| (entry.name.clone(), entry.principal.clone()))
    }

    /// Returns the token that this host sends to other hosts.
    pub fn get_host_token(&self) -> String {
        self.0.read().get_host_token().to_owned()
    }
}
