//! The write journal: the changes of one attachment that are not durable yet, in memory that outlives the daemon.
//!
//! It never acknowledges a flush. `docs/internals/write-journal.md` has the layout and the rules of resumption.

mod allocator;
mod commit_counter;
mod entry;
mod header;
mod journal;
mod mapped_file;
mod memory;
mod reservation;
mod segments;
mod storage;

pub use allocator::{Budget, SEGMENT_SIZE};
pub use commit_counter::COUNTER_EXTENSION;
pub use entry::{Change, Spill};
pub use header::{HEADER_SIZE, MAX_METADATA_SIZE};
pub use journal::{Origin, WriteJournal};
pub use mapped_file::{MappedFile, read_boot_id};
pub use memory::MemoryStorage;
pub use reservation::{Preallocation, Reservation};
pub use storage::{Storage, StorageId};

/// Why no guest may continue from a journal.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum JournalError {
    #[error("its write journal is damaged: {0}")]
    Damaged(String),
    #[error("its write journal is from another boot of the machine")]
    OtherBoot,
    #[error("its write journal is a copy, or belongs to another attachment")]
    Copied,
    #[error("its write journal was overwritten with an earlier content")]
    RolledBack,
    #[error("the previous process had lost the disk or the state of its guest")]
    Abandoned,
}

impl JournalError {
    fn from_cause(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }
}
