//! The messages of `linux/fuse.h` that a single regular file needs. Integers have the machine's byte order.

use az::StrictAs;
use bytes::{Buf, BufMut, TryGetError};
use rustix::fs::{FallocateFlags, FileType, OFlags};
use wakedisk_block::{BLOCK_BYTES, SECTOR_SIZE};

use crate::mount::Owner;

/// The largest read or write. The kernel splits larger ones.
pub const MAX_TRANSFER_SIZE: usize = 1 << 20;
/// The kernel refuses a read of the connection into a buffer that cannot hold its largest request.
pub const MAX_REQUEST_SIZE: usize = MAX_TRANSFER_SIZE + 4096;
/// The limit of the requests that the kernel queues for asynchronous I/O, and of those that the server runs.
pub const MAX_IN_FLIGHT_COUNT: u16 = 4096;

const MAJOR_VERSION: u32 = 7;
/// Linux 4.20, which added `max_pages`. The messages used here have had the same size since.
const MIN_MINOR_VERSION: u32 = 28;
/// Linux 6.2, which added `FOPEN_PARALLEL_DIRECT_WRITES`.
const MINOR_VERSION: u32 = 38;
const ROOT_NODE_ID: u64 = 1;
/// A change of the size is announced, so the kernel may cache the attributes for as long as it likes.
const ATTRIBUTE_VALIDITY_SECONDS: u64 = u32::MAX as u64;

const FUSE_FORGET: u32 = 2;
const FUSE_GETATTR: u32 = 3;
const FUSE_SETATTR: u32 = 4;
const FUSE_OPEN: u32 = 14;
const FUSE_READ: u32 = 15;
const FUSE_WRITE: u32 = 16;
const FUSE_STATFS: u32 = 17;
const FUSE_RELEASE: u32 = 18;
const FUSE_FSYNC: u32 = 20;
const FUSE_INIT: u32 = 26;
const FUSE_INTERRUPT: u32 = 36;
const FUSE_BATCH_FORGET: u32 = 42;
const FUSE_FALLOCATE: u32 = 43;

pub const FUSE_NOTIFY_INVAL_INODE: i32 = 2;
pub const FUSE_NOTIFY_STORE: i32 = 4;
pub const FUSE_NOTIFY_RESEND: i32 = 7;
/// The kernel adds this to the `unique` of a request that it repeats.
pub const FUSE_UNIQUE_RESEND: u64 = 1 << 63;

const FUSE_ASYNC_READ: u32 = 1 << 0;
const FUSE_BIG_WRITES: u32 = 1 << 5;
const FUSE_ASYNC_DIO: u32 = 1 << 15;
const FUSE_MAX_PAGES: u32 = 1 << 22;
/// In `flags2`, from Linux 6.9 on.
const FUSE_HAS_RESEND: u32 = 1 << (39 - 32);

const FOPEN_DIRECT_IO: u32 = 1 << 0;
const FOPEN_NOFLUSH: u32 = 1 << 5;
const FOPEN_PARALLEL_DIRECT_WRITES: u32 = 1 << 6;

const FATTR_MODE: u32 = 1 << 0;
const FATTR_UID: u32 = 1 << 1;
const FATTR_GID: u32 = 1 << 2;
const FATTR_SIZE: u32 = 1 << 3;

/// The handle of an open file description without `O_DSYNC`. Release 0.5.0 gave every description the handle 0.
const ASYNC_HANDLE: u64 = 1;
const SYNC_HANDLE: u64 = 2;

const IN_HEADER_SIZE: usize = 40;
const OUT_HEADER_SIZE: usize = 16;

pub struct Request<'a> {
    pub unique: u64,
    pub operation: Operation<'a>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    Init {
        is_supported: bool,
        max_readahead: u32,
        flags: u32,
        can_resend: bool,
    },
    GetAttributes,
    SetAttributes(AttributeChanges),
    GetFilesystemStatus,
    Open {
        is_sync: bool,
    },
    Release,
    Read {
        offset: u64,
        length: u32,
    },
    /// For a file with direct I/O, the kernel leaves `O_SYNC`, `O_DSYNC` and `RWF_DSYNC` to the server: `is_sync`.
    Write {
        offset: u64,
        data: &'a [u8],
        is_sync: bool,
    },
    Sync,
    /// The request has no open flags, so `is_sync` comes from its handle, and is true if they are unknown.
    Allocate {
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        is_sync: bool,
    },
    /// Takes no reply. That includes an interrupt, since a VMM would pass `EINTR` to its guest as an I/O error.
    Ignored,
    Unsupported,
    Malformed,
}

/// Omits the timestamps, which the file does not keep.
#[derive(Debug, PartialEq, Eq)]
pub struct AttributeChanges {
    pub size: Option<u64>,
    pub mode: Option<u32>,
    pub user_id: Option<u32>,
    pub group_id: Option<u32>,
}

/// Returns `None` if `bytes` lack the header that a reply needs.
pub fn decode_request(bytes: &[u8]) -> Option<Request<'_>> {
    let (mut header, body) = bytes.split_at_checked(IN_HEADER_SIZE)?;
    let (_length, opcode, unique) = (header.get_u32_ne(), header.get_u32_ne(), header.get_u64_ne());
    Some(Request { unique, operation: decode_operation(opcode, body).unwrap_or(Operation::Malformed) })
}

fn decode_operation(opcode: u32, mut body: &[u8]) -> Result<Operation<'_>, TryGetError> {
    Ok(match opcode {
        FUSE_INIT => {
            let is_supported =
                (body.try_get_u32_ne()? == MAJOR_VERSION) & (body.try_get_u32_ne()? >= MIN_MINOR_VERSION);
            let (max_readahead, flags) = (body.try_get_u32_ne()?, body.try_get_u32_ne()?);
            let can_resend = body.try_get_u32_ne().is_ok_and(|flags2| flags2 & FUSE_HAS_RESEND != 0);
            Operation::Init { is_supported, max_readahead, flags, can_resend }
        }
        FUSE_GETATTR => Operation::GetAttributes,
        FUSE_SETATTR => Operation::SetAttributes(decode_attribute_changes(body)?),
        FUSE_STATFS => Operation::GetFilesystemStatus,
        FUSE_OPEN => Operation::Open { is_sync: has_sync_flag(body.try_get_u32_ne()?) },
        FUSE_RELEASE => Operation::Release,
        FUSE_READ => {
            let _handle = body.try_get_u64_ne()?;
            Operation::Read { offset: body.try_get_u64_ne()?, length: body.try_get_u32_ne()? }
        }
        FUSE_WRITE => {
            let (_handle, offset, length) = (body.try_get_u64_ne()?, body.try_get_u64_ne()?, body.try_get_u32_ne()?);
            let (_write_flags, _lock_owner) = (body.try_get_u32_ne()?, body.try_get_u64_ne()?);
            let (open_flags, _padding) = (body.try_get_u32_ne()?, body.try_get_u32_ne()?);
            match body.get(..length as usize) {
                Some(data) => Operation::Write { offset, data, is_sync: has_sync_flag(open_flags) },
                None => Operation::Malformed,
            }
        }
        FUSE_FSYNC => Operation::Sync,
        FUSE_FALLOCATE => {
            let (handle, offset, length) = (body.try_get_u64_ne()?, body.try_get_u64_ne()?, body.try_get_u64_ne()?);
            let mode = FallocateFlags::from_bits_retain(body.try_get_u32_ne()?);
            Operation::Allocate { offset, length, mode, is_sync: handle != ASYNC_HANDLE }
        }
        FUSE_FORGET | FUSE_BATCH_FORGET | FUSE_INTERRUPT => Operation::Ignored,
        _ => Operation::Unsupported,
    })
}

/// `O_SYNC` includes the bit of `O_DSYNC`. `fcntl` changes neither.
fn has_sync_flag(open_flags: u32) -> bool {
    open_flags & OFlags::SYNC.bits() != 0
}

/// Decodes `fuse_setattr_in`.
fn decode_attribute_changes(body: &[u8]) -> Result<AttributeChanges, TryGetError> {
    let get_field = |offset: usize| body.get(offset..).unwrap_or_default();
    let valid = get_field(0).try_get_u32_ne()?;
    let is_set = |flag: u32| valid & flag != 0;
    Ok(AttributeChanges {
        size: is_set(FATTR_SIZE).then_some(get_field(16).try_get_u64_ne()?),
        mode: is_set(FATTR_MODE).then_some(get_field(68).try_get_u32_ne()?),
        user_id: is_set(FATTR_UID).then_some(get_field(76).try_get_u32_ne()?),
        group_id: is_set(FATTR_GID).then_some(get_field(80).try_get_u32_ne()?),
    })
}

/// Encodes `fuse_out_header`. `status` is 0 or a negated error number, or the code of a notification if `unique` is 0.
pub fn encode_header(unique: u64, status: i32, body_length: usize) -> [u8; OUT_HEADER_SIZE] {
    let mut header = [0; OUT_HEADER_SIZE];
    let mut output = &mut header[..];
    output.put_u32_ne((OUT_HEADER_SIZE + body_length).strict_as());
    output.put_i32_ne(status);
    output.put_u64_ne(unique);
    header
}

/// Encodes `fuse_init_out`. It sets no request timeout, with which the kernel would end a guest during a store outage.
pub fn encode_init_reply(max_readahead: u32, offered_flags: u32) -> Vec<u8> {
    let flags = offered_flags & (FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_ASYNC_DIO | FUSE_MAX_PAGES);
    let mut output = Vec::new();
    [MAJOR_VERSION, MINOR_VERSION, max_readahead, flags].into_iter().for_each(|field| output.put_u32_ne(field));
    // `max_background` and `congestion_threshold`.
    output.put_u16_ne(MAX_IN_FLIGHT_COUNT);
    output.put_u16_ne(MAX_IN_FLIGHT_COUNT);
    // `max_write`, `time_gran` and `max_pages`.
    output.put_u32_ne(MAX_TRANSFER_SIZE.strict_as());
    output.put_u32_ne(1);
    output.put_u16_ne((MAX_TRANSFER_SIZE / 4096).strict_as());
    output.resize(64, 0);
    output
}

/// The mode of the file.
pub const FILE_MODE: u32 = FileType::RegularFile.as_raw_mode() | 0o600;

/// Encodes `fuse_attr_out`. Every block counts as allocated, so that no program takes the file for a hole.
pub fn encode_attributes(size: u64, owner: Owner) -> Vec<u8> {
    let mut output = Vec::new();
    output.put_u64_ne(ATTRIBUTE_VALIDITY_SECONDS);
    output.put_u64_ne(0);
    [ROOT_NODE_ID, size, size / SECTOR_SIZE].into_iter().for_each(|field| output.put_u64_ne(field));
    // Three timestamps.
    output.put_bytes(0, 36);
    // `mode`, `nlink`, `uid`, `gid`, `rdev`, `blksize` and `flags`.
    for field in [FILE_MODE, 1, owner.user_id, owner.group_id, 0, BLOCK_BYTES.strict_as(), 0] {
        output.put_u32_ne(field);
    }
    output
}

/// Encodes `fuse_statfs_out`. A loop device takes its discard granularity from the block size. With any total of
/// blocks, `df` and monitoring agents would report a full filesystem.
pub fn encode_filesystem_status() -> Vec<u8> {
    // `blocks`, `bfree`, `bavail`, `files` and `ffree`.
    let mut output = vec![0; 40];
    // `bsize`, `namelen` and `frsize`.
    [BLOCK_BYTES.strict_as(), 255, BLOCK_BYTES.strict_as()].into_iter().for_each(|field| output.put_u32_ne(field));
    output.resize(80, 0);
    output
}

/// Encodes `fuse_open_out`. With these flags no write completes in the page cache, and `close` waits for no reply.
pub fn encode_open_reply(is_sync: bool) -> Vec<u8> {
    let mut output = Vec::new();
    output.put_u64_ne(if is_sync { SYNC_HANDLE } else { ASYNC_HANDLE });
    output.put_u32_ne(FOPEN_DIRECT_IO | FOPEN_NOFLUSH | FOPEN_PARALLEL_DIRECT_WRITES);
    output.put_u32_ne(0);
    output
}

/// Encodes `fuse_write_out`.
pub fn encode_write_reply(length: usize) -> [u8; 8] {
    let mut output = [0; 8];
    (&mut output[..]).put_u32_ne(length.strict_as());
    output
}

/// Encodes a `fuse_notify_store_out` for the last of `size` bytes, without that byte.
pub fn encode_size_extension(size: u64) -> Vec<u8> {
    let mut output = Vec::new();
    output.put_u64_ne(ROOT_NODE_ID);
    output.put_u64_ne(size.saturating_sub(1));
    output.put_u32_ne(1);
    // The padding.
    output.put_u32_ne(0);
    output
}

/// Encodes a `fuse_notify_inval_inode_out` whose negative offset invalidates only the attributes.
pub fn encode_attribute_invalidation() -> Vec<u8> {
    [ROOT_NODE_ID, u64::MAX, 0].map(u64::to_ne_bytes).concat()
}
