//! Creating, deleting, resizing, snapshots, forks, import and export. `docs/lifecycle.md` describes them.

mod create;
mod delete;
mod edit;
mod export;
mod fork;
mod import;
mod snapshots;

pub(crate) use self::delete::mark_deleted;
pub(crate) use self::edit::HeadEdit;
pub use self::export::{Export, ExportId};
pub use self::import::Import;
pub use self::snapshots::SnapshotInfo;

/// The most bytes in one import write or export read.
pub const MAX_TRANSFER_SIZE: u64 = 32 << 20;
