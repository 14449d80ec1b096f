//! The mount service, which is the only process that needs a privilege, and its client.
//!
//! The service mounts files only in a directory of its own. It holds each file's connection, so that requests wait for the
//! next server after a stop or a crash. The kernel fails them once the service and the server have both closed it.

mod client;
mod descriptor_store;
mod kernel;
mod service;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wakedisk_export::SharedFd;

pub use self::client::MountClient;
pub use self::kernel::has_mount_point;
pub use self::service::MountService;
use crate::state::StateFile;

/// The owner of a file, whose mode is 0600.
#[derive(Debug, Clone, Copy)]
pub struct Owner {
    pub user_id: u32,
    pub group_id: u32,
}

/// The only message of a client on its connection. These messages cross releases: a new field needs `#[serde(default)]`.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Fails unless the service can mount files.
    CheckSupport,
    /// The reply is a `Reply<OpenedFile>`: the held file of that name, or else a new one. This connection is its lease:
    /// `timeout_seconds` after its end, the service removes the file, unless another request has named it.
    Open { name: String, timeout_seconds: u64 },
    /// Like `Open`, for a file that an earlier service has mounted. The reply is false if that has been removed.
    Hold { name: String, file: HeldFile, timeout_seconds: u64 },
    /// Fails unless the file is mounted.
    CheckMount { name: String },
    /// Succeeds too if the file does not exist.
    Remove { name: String },
}

/// An error is text for the operator.
type Reply<T> = Result<T, String>;

#[derive(Clone, Serialize, Deserialize)]
pub struct HeldFile {
    pub connection: SharedFd,
    pub state: StateFile,
}

#[derive(Serialize, Deserialize)]
struct OpenedFile {
    path: PathBuf,
    file: HeldFile,
}
