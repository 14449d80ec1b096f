//! The log server. [`Journal`] decides every request, and does its I/O through a [`Storage`].

mod journal;
mod memory_storage;
mod storage;

pub use journal::{DEFAULT_SEGMENT_SIZE, GroupCommit, Journal, JournalOptions};
pub use memory_storage::{MemoryStorage, StorageOperation};
pub use storage::{BLOCK_SIZE, Storage};
