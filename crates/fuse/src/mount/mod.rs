//! The mount service, which is the only process that needs a privilege, and its client.
//!
//! The service mounts files only in a directory of its own. It holds a file's connection only between `Keep` and the
//! next `Open`, so the kernel fails all requests as soon as a server crashes.

mod client;
mod kernel;
mod service;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wakedisk_export::Descriptor;

pub use self::client::MountClient;
pub use self::service::MountService;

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
    /// The reply is a `Reply<OpenedFile>`: the kept file of that name, or else a new one. Unless another request names
    /// it meanwhile, the service removes the file when this connection ends.
    Open { name: String },
    /// Holds the connection until the next `Open`, or removes the file after `timeout_seconds`.
    Keep { name: String, file: KeptFile, timeout_seconds: u64 },
    /// Fails unless the file is mounted.
    CheckMount { name: String },
    /// Succeeds too if the file does not exist.
    Remove { name: String },
}

/// An error is text for the operator.
type Reply<T> = Result<T, String>;

#[derive(Serialize, Deserialize)]
struct KeptFile {
    connection: Descriptor,
    /// The server's state, which the service does not interpret. `None` for a new file.
    state: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct OpenedFile {
    path: PathBuf,
    file: KeptFile,
}
