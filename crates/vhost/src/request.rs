//! Decoding of a descriptor chain into a validated request, and its execution on the device.
//!
//! The guest can change its memory at any time, so each descriptor and header is read once, and the device only ever
//! sees copies of the data.

use std::sync::Arc;

use az::StrictAs;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use smallvec::SmallVec;
use virtio_bindings::virtio_blk::*;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes as _, GuestAddress, GuestMemory, GuestMemoryMmap, Permissions};
use wakedisk_block::{BlockDevice, BlockError, MAX_PAYLOAD_SIZE, SECTOR_SIZE, check_range};

use crate::config::MAX_ZEROED_SECTOR_COUNT;

/// Generous for drivers that ignore `seg_max`. An indirect table could otherwise have 65,535 entries.
const MAX_DESCRIPTOR_COUNT: usize = 1024;
/// The used ring has 32 bits for the length of a read and its status.
const MAX_REQUEST_SIZE: usize = u32::MAX as usize - 1;
const HEADER_SIZE: usize = 16;
const RANGE_SIZE: usize = 16;

pub struct Disk {
    pub device: Arc<dyn BlockDevice>,
    serial: Bytes,
    /// The number of [`UntrackedGap`] values.
    gap_count: Mutex<usize>,
}

/// Exists while a used ring may lack a request although it has a later one, and no inflight region lists that request.
pub struct UntrackedGap(Arc<Disk>);

impl UntrackedGap {
    pub fn new(disk: Arc<Disk>) -> Self {
        disk.add_to_gap_count(1);
        Self(disk)
    }
}

impl Drop for UntrackedGap {
    fn drop(&mut self) {
        self.0.add_to_gap_count(-1);
    }
}

impl Disk {
    pub fn new(device: Arc<dyn BlockDevice>, serial: &str) -> Self {
        let serial = serial.bytes().chain(std::iter::repeat(0)).take(VIRTIO_BLK_ID_BYTES as usize).collect();
        Self { device, serial, gap_count: Mutex::new(0) }
    }

    fn add_to_gap_count(&self, difference: isize) {
        let mut gap_count = self.gap_count.lock();
        *gap_count = gap_count.strict_add_signed(difference);
        self.device.set_crash_resumable(*gap_count == 0);
    }
}

#[derive(Debug, Clone, Copy)]
#[repr(u32)]
pub enum Failure {
    Io = VIRTIO_BLK_S_IOERR,
    Unsupported = VIRTIO_BLK_S_UNSUPP,
}

#[derive(Clone, Copy)]
pub enum Operation {
    Read { offset: u64, length: usize },
    Write { offset: u64, length: usize },
    WriteZeroes { offset: u64, length: u64 },
    Flush,
    GetSerial { length: usize },
}

impl Operation {
    pub fn get_payload_length(&self) -> usize {
        match *self {
            Self::Read { length, .. } | Self::Write { length, .. } => length,
            _ => 0,
        }
    }
}

/// Ranges of guest memory that form one stream of bytes. A driver may split a request between descriptors anywhere.
#[derive(Default)]
pub struct Segments {
    ranges: SmallVec<[(u64, usize); 4]>,
    length: usize,
}

impl Segments {
    /// Removes the first `buffer.len()` bytes, copying them to `buffer`.
    pub fn read_exact(&mut self, memory: &GuestMemoryMmap, mut buffer: &mut [u8]) -> Result<(), Failure> {
        self.length = self.length.checked_sub(buffer.len()).ok_or(Failure::Io)?;
        for (address, length) in &mut self.ranges {
            let count = buffer.len().min(*length);
            if count > 0 {
                let part = buffer.split_off_mut(..count).ok_or(Failure::Io)?;
                memory.read_slice(part, GuestAddress(*address)).map_err(|_| Failure::Io)?;
                (*address, *length) = (*address + count as u64, *length - count);
            }
        }
        Ok(())
    }

    /// Removes the first `count` bytes.
    fn skip_bytes(&mut self, mut count: usize) {
        self.length -= count;
        for (address, length) in &mut self.ranges {
            let skipped = count.min(*length);
            (*address, *length, count) = (*address + skipped as u64, *length - skipped, count - skipped);
        }
    }

    fn write_all(&self, memory: &GuestMemoryMmap, mut data: &[u8]) -> Result<(), Failure> {
        for &(address, length) in &self.ranges {
            if let Some(part) = data.split_off(..length.min(data.len())).filter(|part| !part.is_empty()) {
                memory.write_slice(part, GuestAddress(address)).map_err(|_| Failure::Io)?;
            }
        }
        Ok(())
    }
}

/// The buffers of a request.
pub struct Request {
    /// The header, followed by the data of a write.
    pub input: Segments,
    output: Segments,
    status_address: GuestAddress,
    is_mapped: bool,
    /// The bytes of a read that its earlier parts have written.
    skipped_output_length: usize,
}

impl Request {
    /// Returns `None` if the chain is malformed, so that no status can be reported.
    pub fn from_descriptors(descriptors: impl Iterator<Item = Descriptor>, memory: &GuestMemoryMmap) -> Option<Self> {
        let (mut input, mut output) = (Segments::default(), Segments::default());
        let (mut is_terminated, mut is_mapped) = (false, true);
        for descriptor in descriptors.take(MAX_DESCRIPTOR_COUNT) {
            is_terminated = !descriptor.has_next();
            let length = descriptor.len() as usize;
            let segments = match descriptor.is_write_only() {
                _ if length == 0 => continue,
                true => &mut output,
                false if output.length == 0 => &mut input,
                false => return None,
            };
            is_mapped &= memory.check_range(descriptor.addr(), length, Permissions::ReadWrite);
            segments.ranges.push((descriptor.addr().0, length));
            segments.length += length;
        }
        let (address, length) = output.ranges.last_mut().filter(|_| is_terminated)?;
        *length -= 1;
        output.length -= 1;
        let status_address = GuestAddress(address.checked_add(*length as u64)?);
        Some(Self { input, output, status_address, is_mapped, skipped_output_length: 0 })
    }

    /// The memory that the lists of segments occupy.
    pub fn get_overhead_bytes(&self) -> usize {
        (self.input.ranges.capacity() + self.output.ranges.capacity()) * size_of::<(u64, usize)>()
    }

    /// Consumes the header, and validates the request against `device_size`.
    pub fn decode_operation(&mut self, memory: &GuestMemoryMmap, device_size: u64) -> Result<Operation, Failure> {
        if !self.is_mapped {
            return Err(Failure::Io);
        }
        let mut header = [0; HEADER_SIZE];
        self.input.read_exact(memory, &mut header)?;
        let mut header = &header[..];
        let (request_type, _priority, sector) = (header.get_u32_le(), header.get_u32_le(), header.get_u64_le());
        let get_offset = |sector: u64, length: u64| {
            let is_valid =
                |&offset: &u64| length.is_multiple_of(SECTOR_SIZE) && check_range(offset, length, device_size).is_ok();
            sector.checked_mul(SECTOR_SIZE).filter(is_valid).ok_or(Failure::Io)
        };
        match (request_type, self.input.length, self.output.length) {
            (VIRTIO_BLK_T_IN, 0, length @ 1..=MAX_REQUEST_SIZE) => {
                Ok(Operation::Read { offset: get_offset(sector, length as u64)?, length })
            }
            (VIRTIO_BLK_T_OUT, length @ 1..=MAX_REQUEST_SIZE, 0) => {
                Ok(Operation::Write { offset: get_offset(sector, length as u64)?, length })
            }
            (VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT, ..) => Err(Failure::Io),
            (VIRTIO_BLK_T_FLUSH, ..) => Ok(Operation::Flush),
            (VIRTIO_BLK_T_GET_ID, _, length) => Ok(Operation::GetSerial { length }),
            (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES, RANGE_SIZE, 0) => {
                let mut range = [0; RANGE_SIZE];
                self.input.read_exact(memory, &mut range)?;
                let mut range = &range[..];
                let (sector, sector_count, flags) = (range.get_u64_le(), range.get_u32_le(), range.get_u32_le());
                let allowed_flags =
                    if request_type == VIRTIO_BLK_T_DISCARD { 0 } else { VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP };
                if flags & !allowed_flags != 0 {
                    return Err(Failure::Unsupported);
                }
                if !(1..=MAX_ZEROED_SECTOR_COUNT).contains(&sector_count) {
                    return Err(Failure::Io);
                }
                let length = u64::from(sector_count) * SECTOR_SIZE;
                Ok(Operation::WriteZeroes { offset: get_offset(sector, length)?, length })
            }
            _ => Err(Failure::Unsupported),
        }
    }

    /// Returns the part of `operation` that begins after `completed_length` bytes, and whether it is the last one.
    pub fn select_part(&mut self, operation: Operation, completed_length: usize) -> Result<(Operation, bool), Failure> {
        let (Operation::Read { offset, length } | Operation::Write { offset, length }) = operation else {
            return Ok((operation, true));
        };
        // The guest may have changed the request since the previous part.
        let remaining_length = length.checked_sub(completed_length).filter(|length| *length > 0).ok_or(Failure::Io)?;
        let (offset, length) = (offset + completed_length as u64, remaining_length.min(MAX_PAYLOAD_SIZE));
        let (part, segments) = match operation {
            Operation::Read { .. } => {
                self.skipped_output_length = completed_length;
                (Operation::Read { offset, length }, &mut self.output)
            }
            _ => (Operation::Write { offset, length }, &mut self.input),
        };
        if completed_length > 0 {
            segments.skip_bytes(completed_length);
        }
        Ok((part, length == remaining_length))
    }

    /// Writes the data of a part to the guest.
    pub fn write_output(&self, memory: &GuestMemoryMmap, data: &[u8]) -> Result<(), Failure> {
        self.output.write_all(memory, data)
    }

    /// Writes the data and status to the guest. Returns the number of bytes written.
    pub fn complete(&self, memory: &GuestMemoryMmap, result: Result<&[u8], Failure>) -> u32 {
        let (status, length) = match result.and_then(|data| self.write_output(memory, data).map(|()| data.len())) {
            Ok(length) => (VIRTIO_BLK_S_OK, (self.skipped_output_length + length).strict_as::<u32>()),
            Err(failure) => (failure as u32, 0),
        };
        length + u32::from(memory.write_obj(status.strict_as::<u8>(), self.status_address).is_ok())
    }
}

/// Returns the data for the guest. A driver that did not negotiate flushes is owed a write-through device.
pub async fn execute_operation(
    disk: Arc<Disk>,
    operation: Operation,
    payload: Bytes,
    is_write_through: bool,
) -> Result<Bytes, BlockError> {
    match operation {
        Operation::Read { offset, length } => return disk.device.read(offset, length).await,
        Operation::GetSerial { length } => return Ok(disk.serial.slice(..length.min(disk.serial.len()))),
        Operation::Write { offset, .. } => disk.device.write(offset, payload).await?,
        Operation::WriteZeroes { offset, length } => disk.device.write_zeroes(offset, length).await?,
        Operation::Flush => {}
    }
    if is_write_through || matches!(operation, Operation::Flush) {
        disk.device.flush().await?;
    }
    Ok(Bytes::new())
}
