//! The guest memory that a VMM shares.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{GuestAddress, GuestMemoryMmap, GuestRegionMmap};
use wakedisk_export::SharedFd;

use crate::memory_fault::{MemoryFault, RegionGuard};
use crate::session::Region;

pub const MAX_REGION_COUNT: usize = 509;

#[derive(Default)]
pub struct MemoryTable {
    memory: GuestMemoryMmap,
    regions: Vec<Region>,
    /// By guest address.
    guards: BTreeMap<u64, Arc<RegionGuard>>,
    pub fault: Arc<MemoryFault>,
}

impl MemoryTable {
    pub fn memory(&self) -> &GuestMemoryMmap {
        &self.memory
    }

    /// Returns what a clone of [`Self::memory`] must be kept with.
    pub fn share_guards(&self) -> Vec<Arc<RegionGuard>> {
        self.guards.values().cloned().collect()
    }

    pub fn clear_regions(&mut self) {
        *self = Self { fault: self.fault.clone(), ..Self::default() };
    }

    pub fn regions(&self) -> &[Region] {
        &self.regions
    }

    /// Returns the size of the holes in the regions' files. Huge pages do not count towards a cgroup's memory.
    pub fn count_unallocated_bytes(&self) -> io::Result<u64> {
        let mut sizes = BTreeMap::new();
        for Region { file, size, .. } in &self.regions {
            let metadata = file.0.metadata()?;
            if rustix::fs::fstatfs(&file.0)?.f_type == libc::TMPFS_MAGIC {
                let hole_size = metadata.len().saturating_sub(metadata.blocks() * 512);
                let total: &mut u64 = sizes.entry((metadata.dev(), metadata.ino())).or_default();
                *total = (*total + size).min(hole_size);
            }
        }
        Ok(sizes.values().sum())
    }

    pub fn restore_region(&mut self, region: &Region) -> io::Result<()> {
        let message =
            VhostUserMemoryRegion::new(region.guest_address, region.size, region.vmm_address, region.file_offset);
        self.add_region(&message, region.file.duplicate()?)
    }

    pub fn add_region(&mut self, region: &VhostUserMemoryRegion, file: File) -> io::Result<()> {
        if self.regions.len() >= MAX_REGION_COUNT {
            return Err(io::Error::other(format!("guest memory has more than {MAX_REGION_COUNT} regions")));
        }
        // An access beyond the end of the file would raise SIGBUS.
        let (metadata, end) = (file.metadata()?, region.mmap_offset.saturating_add(region.memory_size));
        if metadata.is_file() && end > metadata.len() {
            return Err(io::Error::other(format!(
                "a memory region ends at {end} in a file of {} bytes",
                metadata.len()
            )));
        }
        let mapping = region.mmap_region(SharedFd::set_close_on_exec(file)).map_err(io::Error::other)?;
        // SAFETY: the range is `mapping`, and this advice only excludes it from core dumps.
        if unsafe { libc::madvise(mapping.as_ptr().cast(), mapping.size(), libc::MADV_DONTDUMP) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let file = SharedFd(mapping.file_offset().expect("the region maps a file").arc().clone());
        let mapping = GuestRegionMmap::new(mapping, GuestAddress(region.guest_phys_addr))
            .ok_or_else(|| io::Error::other("a memory region exceeds the guest address space"))?;
        let mapping = Arc::new(mapping);
        self.memory = self.memory.insert_region(mapping.clone()).map_err(io::Error::other)?;
        self.guards.insert(region.guest_phys_addr, Arc::new(RegionGuard::new(mapping, self.fault.clone())));
        self.regions.push(Region {
            guest_address: region.guest_phys_addr,
            size: region.memory_size,
            vmm_address: region.user_addr,
            file_offset: region.mmap_offset,
            file,
        });
        Ok(())
    }

    pub fn remove_region(&mut self, region: &VhostUserMemoryRegion) -> io::Result<()> {
        let address = region.guest_phys_addr;
        self.memory = self.memory.remove_region(GuestAddress(address), region.memory_size).map_err(io::Error::other)?.0;
        self.guards.remove(&address);
        self.regions.retain(|region| region.guest_address != address);
        Ok(())
    }

    /// Translates an address in the VMM's process, in which it states the location of rings.
    pub fn translate_address(&self, vmm_address: u64) -> Option<GuestAddress> {
        self.regions.iter().find_map(|region| {
            let offset = vmm_address.checked_sub(region.vmm_address).filter(|&offset| offset < region.size)?;
            Some(GuestAddress(region.guest_address + offset))
        })
    }
}
