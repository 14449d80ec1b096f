//! Creating, deleting, resizing, snapshots, forks, import and export. `docs/lifecycle.md` describes them.

mod content_version;
mod create;
mod damaged_log;
mod delete;
mod edit;
mod export;
mod fork;
mod import;
mod snapshots;

pub use self::content_version::ContentVersion;
pub(crate) use self::content_version::check_content_version;
pub use self::create::Creation;
pub(crate) use self::delete::mark_deleted;
pub(crate) use self::edit::HeadEdit;
pub use self::export::{Export, ExportId};
pub use self::import::Import;
pub use self::snapshots::SnapshotInfo;

/// The most bytes in one import write or export read.
pub const MAX_TRANSFER_SIZE: u64 = 32 << 20;
