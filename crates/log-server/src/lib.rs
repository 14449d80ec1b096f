//! The log server. [`Journal`] decides every request, and does its I/O through a [`Storage`].

mod channel;
pub mod client;
mod file_storage;
mod journal;
mod memory_storage;
mod metrics;
mod semaphore;
mod service;
mod storage;

pub use file_storage::FileStorage;
pub use journal::{DEFAULT_SEGMENT_SIZE, GroupCommit, Journal, JournalOptions};
pub use memory_storage::{MemoryStorage, StorageOperation};
pub use service::{Service, ServiceCredentials};
pub use storage::{BLOCK_SIZE, Storage};
