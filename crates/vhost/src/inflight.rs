//! The inflight region: memory that the VMM keeps while it reconnects, and that lists the requests of a crashed server.
//!
//! The protocol leaves its layout to the server. Here, each descriptor of each queue has one word, so every transition is
//! a single store, and zeros are a valid region. A request that completes before the next one is taken needs no entry. The
//! layout crosses releases.
//!
//! At every instant, the requests taken from the available ring are those in the used ring and those that the region lists.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use az::StrictAs;
use rustix::fs::{MemfdFlags, SealFlags};
use virtio_queue::{Queue, QueueState, QueueT};
use vm_memory::{
    Address, Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryMmap, GuestRegionMmap, MmapRegion,
    VolatileMemory,
};
use wakedisk_export::SharedFd;

use crate::config::{MAX_QUEUE_COUNT, MAX_QUEUE_SIZE};
use crate::session::InflightConfig;

const ENTRY_SIZE: usize = size_of::<u64>();
/// The bits of an entry that order the requests. They are 0 if the descriptor heads no request in flight.
const SEQUENCE_MASK: u64 = (1 << USED_INDEX_SHIFT) - 1;
const USED_INDEX_SHIFT: u32 = 47;
/// Set while the request is added to the used ring. The 16 bits below it are the ring's index before that.
const COMPLETING_FLAG: u64 = 1 << 63;

#[derive(Clone)]
pub struct InflightRegion {
    pub config: InflightConfig,
    mapping: Arc<MmapRegion>,
}

impl InflightRegion {
    pub fn create(queue_count: u16, queue_size: u16) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(rustix::fs::memfd_create("wakedisk-inflight", flags)?);
        file.set_len(compute_region_size(queue_count, queue_size)? as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::open(InflightConfig { file: SharedFd::new(file), queue_count, queue_size })
    }

    /// Accepts only a file like those of [`Self::create`], which cannot raise SIGBUS.
    pub fn open(config: InflightConfig) -> io::Result<Self> {
        let (file, size) = (&config.file.0, compute_region_size(config.queue_count, config.queue_size)?);
        let is_sealed = rustix::fs::fcntl_get_seals(file).is_ok_and(|seals| seals.contains(SealFlags::SHRINK));
        if !is_sealed || file.metadata()?.len() != size as u64 {
            return Err(io::Error::other(format!("the inflight region is not a sealed file of {size} bytes")));
        }
        let mapping = MmapRegion::from_file(FileOffset::from_arc(file.clone(), 0), size).map_err(io::Error::other)?;
        Ok(Self { config, mapping: Arc::new(mapping) })
    }

    pub fn size(&self) -> usize {
        self.mapping.size()
    }

    /// Returns `None` if the region has no room for such a queue.
    pub fn get_table(&self, queue_index: u32, queue_size: u16) -> Option<InflightTable> {
        (queue_index < self.config.queue_count.into() && queue_size <= self.config.queue_size).then(|| InflightTable {
            mapping: self.mapping.clone(),
            first_entry_index: queue_index as usize * usize::from(self.config.queue_size),
            queue_size,
        })
    }
}

fn compute_region_size(queue_count: u16, queue_size: u16) -> io::Result<usize> {
    if queue_count > MAX_QUEUE_COUNT || queue_size > MAX_QUEUE_SIZE {
        return Err(io::Error::other(format!(
            "an inflight region for {queue_count} queues of size {queue_size} exceeds {MAX_QUEUE_COUNT} of {MAX_QUEUE_SIZE}"
        )));
    }
    Ok(usize::from(queue_count) * usize::from(queue_size) * ENTRY_SIZE)
}

/// The entries of one queue, by the index of a request's first descriptor.
pub struct InflightTable {
    mapping: Arc<MmapRegion>,
    first_entry_index: usize,
    queue_size: u16,
}

impl InflightTable {
    fn get_entry(&self, head_index: u16) -> &AtomicU64 {
        let offset = (self.first_entry_index + usize::from(head_index % self.queue_size)) * ENTRY_SIZE;
        self.mapping.get_atomic_ref(offset).expect("get_table has checked the bounds")
    }

    /// Must precede the completion of any later request. `sequence_number` is not 0.
    pub fn record_start(&self, head_index: u16, sequence_number: u64) {
        self.get_entry(head_index).store(sequence_number & SEQUENCE_MASK, Ordering::Release);
    }

    /// Runs `add_used`, which must advance the used ring from `used_index`. The request stays listed if that fails.
    pub fn record_completion(
        &self,
        head_index: u16,
        used_index: u16,
        add_used: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let entry = self.get_entry(head_index);
        let sequence_number = entry.load(Ordering::Relaxed) & SEQUENCE_MASK;
        if sequence_number == 0 {
            return add_used();
        }
        entry.store(COMPLETING_FLAG | u64::from(used_index) << USED_INDEX_SHIFT | sequence_number, Ordering::Release);
        add_used().map(|()| entry.store(0, Ordering::Release))
    }

    /// Returns the requests that are not in a used ring with `used_index`, in the order in which they were taken.
    pub fn recover_requests(&self, used_index: u16) -> Vec<u16> {
        let mut requests = Vec::new();
        for head_index in 0..self.queue_size {
            let entry = self.get_entry(head_index);
            let mut value = entry.load(Ordering::Acquire);
            if value & COMPLETING_FLAG != 0 {
                let is_used = (value & !COMPLETING_FLAG) >> USED_INDEX_SHIFT != u64::from(used_index);
                value = if is_used { 0 } else { value & SEQUENCE_MASK };
                entry.store(value, Ordering::Release);
            }
            requests.extend((value != 0).then_some((value, head_index)));
        }
        requests.sort_unstable();
        requests.into_iter().map(|(_, head_index)| head_index).collect()
    }
}

/// A private available ring on the guest's descriptor table. The guest may have overwritten the original slots of its
/// requests, and `virtio_queue` follows a chain only from such a ring.
pub struct RecoveredRing {
    pub queue: Queue,
    /// The guest's memory, followed by the ring.
    pub memory: GuestMemoryMmap,
    request_count: u16,
}

impl RecoveredRing {
    pub fn new(guest_queue: &Queue, guest_memory: &GuestMemoryMmap, head_indexes: &[u16]) -> io::Result<Self> {
        let request_count = head_indexes.len().strict_as::<u16>();
        // The flags and the index precede the slots.
        let ring: Vec<u8> = [0, request_count].iter().chain(head_indexes).flat_map(|word| word.to_le_bytes()).collect();
        let address = (guest_memory.last_addr().raw_value() | 1).checked_add(1).map(GuestAddress);
        let address = address.ok_or_else(|| io::Error::other("guest memory ends with the address space"))?;
        let region = GuestRegionMmap::from_range(address, ring.len(), None).map_err(io::Error::other)?;
        let memory = guest_memory.insert_region(Arc::new(region)).map_err(io::Error::other)?;
        memory.write_slice(&ring, address).map_err(io::Error::other)?;
        let state = QueueState { avail_ring: address.raw_value(), next_avail: 0, ..guest_queue.state() };
        Ok(Self { queue: Queue::try_from(state).map_err(io::Error::other)?, memory, request_count })
    }

    pub fn has_requests(&self) -> bool {
        self.queue.next_avail() < self.request_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_completion_counts_only_if_the_used_ring_has_advanced() {
        for (used_index, expected) in [(u16::MAX, &[5, 2, 7][..]), (0, &[5, 7])] {
            let table = InflightRegion::create(2, 8).unwrap().get_table(1, 8).unwrap();
            [5, 2, 3, 7].into_iter().zip(1..).for_each(|(head_index, number)| table.record_start(head_index, number));
            table.record_completion(3, u16::MAX - 1, || Ok(())).unwrap();
            table.record_completion(2, u16::MAX, || Err(io::Error::other("crash"))).unwrap_err();
            assert_eq!(table.recover_requests(used_index), expected);
            // Other requests have completed before a second crash.
            assert_eq!(table.recover_requests(used_index.wrapping_add(3)), expected);
        }
    }

    #[test]
    fn refuses_a_file_that_can_be_truncated_or_has_another_size() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(64).unwrap();
        let config = InflightRegion::create(1, 8).unwrap().config;
        assert!(InflightRegion::open(config.clone()).is_ok());
        assert!(InflightRegion::open(InflightConfig { file: SharedFd::new(file), ..config.clone() }).is_err());
        assert!(InflightRegion::open(InflightConfig { queue_count: 2, ..config }).is_err());
    }
}
