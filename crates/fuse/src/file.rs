//! What each operation on the file does to the device. The file behaves like a block device: its size is fixed.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use az::{SaturatingAs, StrictAs};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use tokio::sync::watch;
use wakedisk_block::{BlockDevice, BlockError};
use wakedisk_export::MAX_INLINE_SIZE;

use crate::mount::Owner;
use crate::protocol::*;
use crate::state::{State, StateFile};

thread_local! {
    /// For reads that complete inline. A connection therefore holds no buffer while it is idle.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_INLINE_SIZE]);
}

/// What a page fault reads of a mappable file, around its page. More would fill the access history with chunks that the
/// guest does not use. See `journal/memory-snapshots.md`.
const MAPPABLE_READAHEAD_SIZE: u32 = 32 << 10;

#[derive(Debug, Clone, Copy)]
pub struct FileOptions {
    pub owner: Owner,
    /// Whether the file is mostly read through private mappings.
    pub is_mappable: bool,
}

#[derive(Clone, Copy)]
pub struct Status {
    pub state: State,
    pub are_opens_refused: bool,
}

pub struct DeviceFile {
    pub device: Arc<dyn BlockDevice>,
    options: FileOptions,
    pub status: watch::Sender<Status>,
    state_file: StateFile,
    /// Held from the count of an `OPEN` or `RELEASE` until its reply, so that a crash leaves at most one between them.
    count_lock: Mutex<()>,
}

/// A request that waits for the device.
pub struct PendingRequest {
    /// The memory of its payload or reply.
    pub byte_count: usize,
    pub reply: BoxFuture<'static, Result<Bytes, Errno>>,
}

impl DeviceFile {
    pub fn new(device: Arc<dyn BlockDevice>, options: FileOptions, state_file: StateFile) -> io::Result<Self> {
        let status = watch::Sender::new(Status { state: state_file.read_state()?, are_opens_refused: false });
        Ok(Self { device, options, status, state_file, count_lock: Mutex::new(()) })
    }

    /// Applies `update`, and stores the result for the next server.
    pub fn update_status<T>(&self, update: impl FnOnce(&mut Status) -> T) -> T {
        let mut result = None;
        self.status.send_modify(|status| {
            result = Some(update(status));
            self.state_file.write_state(&status.state);
        });
        result.expect("send_modify calls its argument")
    }

    /// Either calls `send_reply`, unless the request takes no reply, or returns it.
    pub fn start_operation(
        &self,
        Request { unique, operation }: Request,
        send_reply: impl FnOnce(Result<&[u8], Errno>),
    ) -> Option<PendingRequest> {
        let _guard = matches!(operation, Operation::Open { .. } | Operation::Release).then(|| self.count_lock.lock());
        let result = match operation {
            Operation::Read { offset, length } => return self.start_read(offset, length, send_reply),
            Operation::Write { offset, data, is_sync } => return self.start_write(offset, data, is_sync, send_reply),
            // After one reply of `ENOSYS`, the kernel would report every `fsync` as successful.
            Operation::Sync => return self.defer(0, async |device| device.flush().await.map(|()| Bytes::new())),
            Operation::Allocate { offset, length, mode, is_sync } => match self.get_zeroed_length(offset, length, mode)
            {
                Ok(0) => Ok(Vec::new()),
                Ok(length) => {
                    return self.defer(0, async move |device| {
                        device.write_zeroes(offset, length).await?;
                        if is_sync {
                            device.flush().await?;
                        }
                        Ok(Bytes::new())
                    });
                }
                Err(error) => Err(error),
            },
            Operation::Init { is_supported: true, max_readahead, flags, can_resend } => {
                self.update_status(|status| status.state.can_resend = can_resend);
                let max_readahead = if self.options.is_mappable { MAPPABLE_READAHEAD_SIZE } else { max_readahead };
                Ok(encode_init_reply(max_readahead, flags))
            }
            Operation::Init { .. } => Err(Errno::PROTO),
            Operation::GetAttributes => Ok(encode_attributes(self.device.size(), self.options.owner)),
            Operation::SetAttributes(changes) => self.check_attribute_changes(&changes),
            Operation::GetFilesystemStatus => Ok(encode_filesystem_status()),
            Operation::Open { is_sync } => self.change_open_count(unique, 1).map(|()| encode_open_reply(is_sync)),
            Operation::Release => self.change_open_count(unique, -1).map(|()| Vec::new()),
            Operation::Ignored => return None,
            Operation::Unsupported => Err(Errno::NOSYS),
            Operation::Malformed => Err(Errno::INVAL),
        };
        send_reply(result.as_deref().map_err(|error| *error));
        None
    }

    /// Counts the request `unique` once, even if a crashed server has counted it before.
    fn change_open_count(&self, unique: u64, difference: i64) -> Result<(), Errno> {
        let request = unique & !FUSE_UNIQUE_RESEND;
        let open_count = self.update_status(|Status { state, are_opens_refused }| {
            if *are_opens_refused && difference > 0 {
                return Err(Errno::BUSY);
            }
            state.count_request(request, difference);
            Ok(state.open_count)
        })?;
        match (open_count, difference) {
            (0, _) => self.device.record_disconnection(),
            (1, 1) => self.device.record_new_client(),
            _ => {}
        }
        Ok(())
    }

    /// A truncation fails instead of being ignored: `cp` and `qemu-img` would then skip the ranges that they take for zeros.
    fn check_attribute_changes(&self, changes: &AttributeChanges) -> Result<Vec<u8>, Errno> {
        let (size, owner) = (self.device.size(), self.options.owner);
        let is_unchanged = changes.size.is_none_or(|requested| requested == size)
            && changes.mode.is_none_or(|mode| mode == FILE_MODE)
            && changes.user_id.is_none_or(|id| id == owner.user_id)
            && changes.group_id.is_none_or(|id| id == owner.group_id);
        if is_unchanged { Ok(encode_attributes(size, owner)) } else { Err(Errno::PERM) }
    }

    /// Returns how many of the `length` bytes at `offset` lie within the device.
    fn clamp_length(&self, offset: u64, length: u64) -> u64 {
        length.min(self.device.size().saturating_sub(offset))
    }

    fn start_read(
        &self,
        offset: u64,
        length: u32,
        send_reply: impl FnOnce(Result<&[u8], Errno>),
    ) -> Option<PendingRequest> {
        let length: usize = self.clamp_length(offset, length.into()).strict_as();
        let is_complete = READ_BUFFER.with_borrow_mut(|buffer| {
            let Some(buffer) = buffer.get_mut(..length) else { return false };
            (length == 0 || self.device.try_read(offset, buffer)).then(|| send_reply(Ok(buffer))).is_some()
        });
        if is_complete { None } else { self.defer(length, async move |device| device.read(offset, length).await) }
    }

    fn start_write(
        &self,
        offset: u64,
        data: &[u8],
        is_sync: bool,
        send_reply: impl FnOnce(Result<&[u8], Errno>),
    ) -> Option<PendingRequest> {
        let data = &data[..self.clamp_length(offset, data.len() as u64).saturating_as()];
        let reply = encode_write_reply(data.len());
        if data.is_empty() {
            send_reply(Err(Errno::NOSPC));
            return None;
        } else if !is_sync && data.len() <= MAX_INLINE_SIZE && self.device.try_write(offset, data) {
            send_reply(Ok(&reply));
            return None;
        }
        let data = Bytes::copy_from_slice(data);
        self.defer(data.len(), async move |device| {
            if is_sync {
                device.write_durably(offset, data).await?
            } else {
                device.write(offset, data).await?
            }
            Ok(Bytes::copy_from_slice(&reply))
        })
    }

    /// Returns how many bytes at `offset` a `fallocate` sets to zero. A preallocation has no effect on a thin device.
    fn get_zeroed_length(&self, offset: u64, length: u64, mode: FallocateFlags) -> Result<u64, Errno> {
        let (clamped_length, operation) = (self.clamp_length(offset, length), mode - FallocateFlags::KEEP_SIZE);
        if clamped_length < length && !mode.contains(FallocateFlags::KEEP_SIZE) {
            Err(Errno::NOSPC)
        } else if operation == FallocateFlags::PUNCH_HOLE || operation == FallocateFlags::ZERO_RANGE {
            Ok(clamped_length)
        } else if operation.is_empty() {
            Ok(0)
        } else {
            Err(Errno::OPNOTSUPP)
        }
    }

    fn defer<F: Future<Output = Result<Bytes, BlockError>> + Send + 'static>(
        &self,
        byte_count: usize,
        execute: impl FnOnce(Arc<dyn BlockDevice>) -> F,
    ) -> Option<PendingRequest> {
        let reply = execute(self.device.clone()).map(|result| result.map_err(get_error_number)).boxed();
        Some(PendingRequest { byte_count, reply })
    }
}

/// Executes one encoded request on `device` without a mount, and discards its reply. For fuzzing.
pub async fn execute_request(device: Arc<dyn BlockDevice>, bytes: &[u8]) {
    let options = FileOptions { owner: Owner { user_id: 0, group_id: 0 }, is_mappable: false };
    let file =
        StateFile::create().and_then(|state| DeviceFile::new(device, options, state)).expect("memfd_create works");
    if let Some(request) = decode_request(bytes).and_then(|request| file.start_operation(request, |_| {})) {
        drop(request.reply.await);
    }
}

fn get_error_number(error: BlockError) -> Errno {
    tracing::debug!(%error, "a request to a file failed");
    match error {
        BlockError::OutOfRange { .. } | BlockError::LimitExceeded(_) => Errno::NOSPC,
        BlockError::Closed(_) | BlockError::Io(_) => Errno::IO,
    }
}

#[test]
fn counts_a_resent_open_or_release_once_in_any_order() {
    const OPEN: fn() -> Operation<'static> = || Operation::Open { is_sync: false };
    let (state_file, device) = (StateFile::create().unwrap(), Arc::new(wakedisk_block::MemoryDevice::new(4096)));
    let options = FileOptions { owner: Owner { user_id: 0, group_id: 0 }, is_mappable: false };
    // Each server crashes between the count of its request and the reply.
    for (unique, operation, expected_count) in [
        (2, OPEN(), 1),
        (2 | FUSE_UNIQUE_RESEND, OPEN(), 1),
        (4 | FUSE_UNIQUE_RESEND, OPEN(), 2),
        (6, Operation::Release, 1),
        (6 | FUSE_UNIQUE_RESEND, Operation::Release, 1),
        (8 | FUSE_UNIQUE_RESEND, OPEN(), 2),
        (6 | FUSE_UNIQUE_RESEND, Operation::Release, 2),
        (2 | FUSE_UNIQUE_RESEND, OPEN(), 2),
        (8 | FUSE_UNIQUE_RESEND, OPEN(), 2),
    ] {
        let file = DeviceFile::new(device.clone(), options, state_file.clone()).unwrap();
        file.update_status(|status| status.state.record_new_server());
        file.start_operation(Request { unique, operation }, |result| assert!(result.is_ok()));
        assert_eq!(state_file.read_state().unwrap().open_count, expected_count, "unique={unique:#x}");
    }
}

#[test]
fn counts_no_other_open_before_the_reply_to_the_last() {
    let (state_file, device) = (StateFile::create().unwrap(), Arc::new(wakedisk_block::MemoryDevice::new(4096)));
    let options = FileOptions { owner: Owner { user_id: 0, group_id: 0 }, is_mappable: false };
    let file = DeviceFile::new(device, options, state_file.clone()).unwrap();
    let send_opens = |thread_index: u64| {
        for unique in (1..=2000).map(|index| index * 4 + thread_index) {
            let send_reply = |_: Result<&[u8], Errno>| {
                std::thread::yield_now();
                assert_eq!(state_file.read_state().unwrap().last_counted_request, unique);
            };
            file.start_operation(Request { unique, operation: Operation::Open { is_sync: false } }, send_reply);
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|index| _ = scope.spawn(move || send_opens(index))));
    assert_eq!(state_file.read_state().unwrap().open_count, 8000);
}
