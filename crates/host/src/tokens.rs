//! API tokens, and the principals that they stand for.

mod conversion;
mod file;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{bail, ensure};
use parking_lot::RwLock;
use subtle::ConstantTimeEq;
use wakedisk_api::ErrorKind;
use wakedisk_engine::DiskName;

pub use self::conversion::convert_token_file;
pub use self::file::{TokenEntry, TokenTable};
use crate::error::{HostError, HostResult};

const SCOPE_SYNTAX: &str = "host, admin, read-only, metrics, backup, or prefix=TEXT with any number of fork-from=TEXT";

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
    /// with one of `source_prefixes`.
    Disks {
        prefix: String,
        source_prefixes: Vec<String>,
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
            Self::Disks { prefix, source_prefixes } => {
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
        let (prefixes, source_prefixes) = (parse_prefixes("prefix=")?, parse_prefixes("fork-from=")?);
        Ok(match (&words[..], &prefixes[..]) {
            (["host"], _) => Self::Host,
            (["admin"], _) => Self::Admin,
            (["read-only"], _) => Self::ReadOnly,
            (["metrics"], _) => Self::Metrics,
            (["backup"], _) => Self::Backup,
            (_, [prefix]) if words.len() == 1 + source_prefixes.len() => {
                Self::Disks { prefix: prefix.clone(), source_prefixes }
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
