//! The messages on the control socket. They cross releases: a new field needs `#[serde(default)]`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wakedisk_export::SharedFd;
use wakedisk_store::AccessKey;

use crate::export::handover::MovedDisk;

/// Increment this when an earlier release could not decode what this one sends, or must not use its bucket.
pub const PROTOCOL_VERSION: u32 = 2;

pub fn get_control_path(socket_directory: &Path) -> PathBuf {
    socket_directory.join("wakedisk.control")
}

/// The first message on a connection.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks the daemon to start `binary` as its successor. The reply is a `Reply<UpgradeReport>`.
    Upgrade { binary: PathBuf },
    /// The reply is a `Reply<Resources>`.
    Replace {
        max_protocol_version: u32,
        store_name: String,
        #[serde(default)]
        has_key_store: bool,
        /// Only the predecessor can always count its own descriptors. `None` from release 0.5.0.
        #[serde(default)]
        descriptor_limit: Option<u64>,
    },
}

/// An error is text for the operator.
pub type Reply<T> = Result<T, String>;

#[derive(Serialize, Deserialize)]
pub struct Resources {
    pub directory_lock: SharedFd,
    pub control_listener: SharedFd,
    pub api_listener: SharedFd,
    /// The `--listen` value of `api_listener`.
    pub api_address: String,
    /// The log id and nonce with which the cache was saved.
    pub cache_version: (u128, u64),
    /// The credentials file may no longer have them.
    pub accepted_keys: Vec<AccessKey>,
}

#[derive(Serialize, Deserialize)]
pub struct Ready {
    pub log_id: u128,
    pub version: String,
    /// Always true. Release 0.5.0 cannot decode the message without this field and the next.
    pub has_adoption_report: bool,
    pub can_accept_early: bool,
}

#[derive(Serialize, Deserialize)]
pub struct AdoptionReport {
    pub adopted_disks: BTreeSet<String>,
}

/// What the predecessor sends after `Ready`.
#[derive(Serialize, Deserialize)]
pub enum Transfer {
    /// The predecessor accepts no more API connections. It sends `Begin` once its requests have ended.
    AcceptConnections {
        is_draining: bool,
    },
    Begin {
        is_draining: bool,
    },
    Disk(Box<MovedDisk>),
    Done,
}
