//! The block device interface between the engine and the guest protocols.

mod faulty;
mod guest_scope;
mod memory;

use async_trait::async_trait;
use bytes::Bytes;

pub use faulty::FaultyDevice;
pub use guest_scope::GuestScope;
pub use memory::MemoryDevice;

/// The unit in which data is tracked. Smaller or unaligned writes work, but read the rest of their block first.
pub const BLOCK_SIZE: usize = 4096;
/// [`BLOCK_SIZE`] for arithmetic on offsets.
pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// The size of a device is a multiple of this.
pub const SECTOR_SIZE: u64 = 512;

/// The largest payload of one read or write.
pub const MAX_PAYLOAD_SIZE: usize = 32 << 20;

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("range of {length} bytes at offset {offset} exceeds the device size of {size} bytes")]
    OutOfRange { offset: u64, length: u64, size: u64 },
    /// A stated limit was exceeded. The request had no effect.
    #[error("{0}")]
    LimitExceeded(String),
    /// The device was put to sleep or lost to another host. Every later request fails too.
    #[error("device is closed: {0}")]
    Closed(String),
    #[error("I/O error: {0}")]
    Io(String),
}

/// A run of bytes with the same allocation status.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// False for a hole, which reads as zeros.
    pub is_allocated: bool,
}

/// A disk with a volatile write cache. Any number of requests may run concurrently, at any byte alignment.
///
/// A trim is `write_zeroes`.
#[async_trait]
pub trait BlockDevice: Send + Sync + 'static {
    /// The size in bytes. It can grow while the device is open.
    fn size(&self) -> u64;

    /// Fills `buffer` if that needs no waiting. On false, `buffer` is unspecified and the caller uses `read`.
    fn try_read(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }

    /// Completes the write if that needs no waiting. On false, nothing was written and the caller uses `write`.
    fn try_write(&self, _offset: u64, _data: &[u8]) -> bool {
        false
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError>;

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError>;

    /// Completes once the write is durable.
    async fn write_durably(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.write(offset, data).await?;
        self.flush().await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError>;

    /// Makes durable every write that completed before this call.
    async fn flush(&self) -> Result<(), BlockError>;

    /// Returns consecutive extents from `offset`. They cover at least one byte and at most `length` bytes.
    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError>;

    /// Reports that later requests come from another client, which need not flush like the previous one.
    fn record_new_client(&self) {}

    /// Reports that a client has left, and that its requests have ended. Any request may still follow.
    fn record_disconnection(&self) {}

    /// Reports how many bytes of the memory that the process `vmm_pid` shares have no page yet. An error refuses that memory.
    fn admit_guest_memory(&self, _vmm_pid: u32, _unallocated_bytes: u64) -> Result<(), String> {
        Ok(())
    }

    /// While `is_resumable` is false, a crash would lose the guest's protocol state, so no later server may let it continue.
    fn set_crash_resumable(&self, _is_resumable: bool) {}

    /// Reports that the guest's protocol state is lost, so that no later server may let it continue.
    async fn abandon_guest(&self) {}

    /// Returns the scope in which a server handles the input of this device's guest.
    fn get_guest_scope(&self) -> GuestScope {
        GuestScope::default()
    }
}

/// Checks that `length` bytes at `offset` lie within a device of `size` bytes.
pub fn check_range(offset: u64, length: u64, size: u64) -> Result<(), BlockError> {
    match offset.checked_add(length) {
        Some(end) if end <= size => Ok(()),
        _ => Err(BlockError::OutOfRange { offset, length, size }),
    }
}
