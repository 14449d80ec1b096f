//! A served device, and a VMM and guest driver that give a test control over every descriptor.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use az::StrictAs;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use vhost::vhost_user::message::{VhostUserHeaderFlag, VhostUserInflight};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryMmap};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};
use wakedisk_block::BlockDevice;
use wakedisk_vhost::Server;

pub const MEMORY_SIZE: u64 = 64 << 20;
pub const QUEUE_SIZE: u16 = 256;
/// The first address after the rings, headers and status bytes of all queues.
pub const DATA_ADDRESS: u64 = 1 << 20;
pub const UNSET_STATUS: u8 = 0xff;
/// How long a test watches for something that must not happen.
pub const OBSERVATION_PERIOD: Duration = Duration::from_millis(300);
const VMM_BASE_ADDRESS: u64 = 0x7000_0000_0000;

pub struct Fixture<D> {
    pub device: Arc<D>,
    pub server: Server,
    pub socket_path: PathBuf,
    pub runtime: Runtime,
    _directory: TempDir,
}

impl<D: BlockDevice> Fixture<D> {
    pub fn new(device: D) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("vhost.sock");
        let device = Arc::new(device);
        let server = runtime.block_on(async { Server::bind(&socket_path, "serial", device.clone()) }).unwrap();
        Self { device, server, socket_path, runtime, _directory: directory }
    }

    pub fn restart_server(&mut self) {
        self.runtime.block_on(async {
            self.server.close().await;
            self.server = Server::bind(&self.socket_path, "serial", self.device.clone()).unwrap();
        });
    }
}

pub struct Guest {
    pub memory_file: Arc<std::fs::File>,
    pub memory: GuestMemoryMmap,
    pub queues: Vec<GuestQueue>,
    /// If this is set, the first connection fills it, and every connection passes it to the server.
    pub inflight_region: Option<OnceLock<(VhostUserInflight, std::fs::File)>>,
}

pub struct GuestQueue {
    pub memory: GuestMemoryMmap,
    pub base_address: u64,
    kick: EventFd,
    pub call: EventFd,
    available_index: u16,
    pub next_descriptor_index: u16,
}

/// The address, length and device-writability of a buffer.
pub type Buffer = (u64, u32, bool);

impl Guest {
    pub fn new(queue_count: u64) -> Self {
        let memory_file = Arc::new(tempfile::tempfile_in("/dev/shm").unwrap());
        memory_file.set_len(MEMORY_SIZE).unwrap();
        let range =
            (GuestAddress(0), MEMORY_SIZE.strict_as::<usize>(), Some(FileOffset::from_arc(memory_file.clone(), 0)));
        let memory = GuestMemoryMmap::from_ranges_with_files([range]).unwrap();
        let create_queue = |index| GuestQueue {
            memory: memory.clone(),
            base_address: index << 16,
            kick: EventFd::new(EFD_NONBLOCK).unwrap(),
            call: EventFd::new(EFD_NONBLOCK).unwrap(),
            available_index: 0,
            next_descriptor_index: 0,
        };
        Self { queues: (0..queue_count).map(create_queue).collect(), memory_file, memory, inflight_region: None }
    }

    pub fn get_region(&self) -> VhostUserMemoryRegionInfo {
        VhostUserMemoryRegionInfo {
            guest_phys_addr: 0,
            memory_size: MEMORY_SIZE,
            userspace_addr: VMM_BASE_ADDRESS,
            mmap_offset: 0,
            mmap_handle: self.memory_file.as_raw_fd(),
        }
    }

    /// Connects with every offered feature but `declined_features` and the event index, and starts the queues.
    pub fn connect(&self, socket_path: &Path, declined_features: u64) -> vhost::Result<Frontend> {
        let mut frontend = Frontend::connect(socket_path, self.queues.len() as u64)?;
        frontend.set_owner()?;
        frontend.set_features(frontend.get_features()? & !(declined_features | 1 << VIRTIO_RING_F_EVENT_IDX))?;
        let protocol_features = frontend.get_protocol_features()?;
        frontend.set_protocol_features(protocol_features)?;
        frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
        if let Some(region) = &self.inflight_region {
            let request = VhostUserInflight::new(0, 0, self.queues.len().strict_as(), QUEUE_SIZE);
            let (description, file) = region.get_or_init(|| frontend.get_inflight_fd(&request).unwrap());
            frontend.set_inflight_fd(description, file.as_raw_fd())?;
        }
        frontend.set_mem_table(&[self.get_region()])?;
        for (index, queue) in self.queues.iter().enumerate() {
            let addresses = VringConfigData {
                queue_max_size: QUEUE_SIZE,
                queue_size: QUEUE_SIZE,
                desc_table_addr: VMM_BASE_ADDRESS + queue.base_address,
                avail_ring_addr: VMM_BASE_ADDRESS + queue.base_address + GuestQueue::AVAILABLE_OFFSET,
                used_ring_addr: VMM_BASE_ADDRESS + queue.base_address + GuestQueue::USED_OFFSET,
                ..VringConfigData::default()
            };
            frontend.set_vring_num(index, QUEUE_SIZE)?;
            frontend.set_vring_addr(index, &addresses)?;
            // A server that trusted this index would skip the requests submitted while it was disconnected.
            frontend.set_vring_base(index, queue.available_index)?;
            frontend.set_vring_call(index, &queue.call)?;
            frontend.set_vring_kick(index, &queue.kick)?;
            frontend.set_vring_enable(index, true)?;
        }
        Ok(frontend)
    }
}

impl GuestQueue {
    pub const AVAILABLE_OFFSET: u64 = 0x1000;
    const USED_OFFSET: u64 = 0x2000;
    const HEADER_OFFSET: u64 = 0x3000;
    const STATUS_OFFSET: u64 = 0x4000;

    /// Makes a chain available without a kick.
    pub fn add_chain(&mut self, buffers: &[Buffer]) {
        let slot_offset = Self::AVAILABLE_OFFSET + 4 + u64::from(self.available_index % QUEUE_SIZE) * 2;
        self.memory.write_obj(self.next_descriptor_index, GuestAddress(self.base_address + slot_offset)).unwrap();
        for (position, &(address, length, is_writable)) in buffers.iter().enumerate() {
            let descriptor_address = GuestAddress(self.base_address + u64::from(self.next_descriptor_index) * 16);
            self.next_descriptor_index = (self.next_descriptor_index + 1) % QUEUE_SIZE;
            let flags = (u32::from(is_writable) * VRING_DESC_F_WRITE)
                | (u32::from(position + 1 < buffers.len()) * VRING_DESC_F_NEXT);
            let descriptor = Descriptor::new(address, length, flags.strict_as::<u16>(), self.next_descriptor_index);
            self.memory.write_obj(descriptor, descriptor_address).unwrap();
        }
        self.available_index = self.available_index.wrapping_add(1);
        let index_address = GuestAddress(self.base_address + Self::AVAILABLE_OFFSET + 2);
        self.memory.store(self.available_index, index_address, Ordering::SeqCst).unwrap();
    }

    /// Adds a request with the usual header and status descriptors. Returns the address of its status.
    pub fn add_request(&mut self, request_type: u32, sector: u64, data: &[Buffer]) -> GuestAddress {
        let slot_index = u64::from(self.available_index % QUEUE_SIZE);
        let header_address = self.base_address + Self::HEADER_OFFSET + slot_index * 16;
        let status_address = self.base_address + Self::STATUS_OFFSET + slot_index;
        self.memory.write_obj([request_type.into(), sector], GuestAddress(header_address)).unwrap();
        self.memory.write_obj(UNSET_STATUS, GuestAddress(status_address)).unwrap();
        self.add_chain(&[&[(header_address, 16, false)], data, &[(status_address, 1, true)]].concat());
        GuestAddress(status_address)
    }

    pub fn kick(&self) {
        self.kick.write(1).unwrap();
    }

    /// Executes one request, and returns its status.
    pub fn execute_request(&mut self, request_type: u32, sector: u64, data: &[Buffer]) -> u32 {
        let status_address = self.add_request(request_type, sector, data);
        self.kick();
        self.wait_until_idle();
        self.memory.read_obj::<u8>(status_address).unwrap().into()
    }

    pub fn get_used_index(&self) -> u16 {
        self.memory.load(GuestAddress(self.base_address + Self::USED_OFFSET + 2), Ordering::SeqCst).unwrap()
    }

    /// Returns the first descriptor of the request at `used_index`.
    pub fn get_used_head(&self, used_index: u16) -> u32 {
        let offset = Self::USED_OFFSET + 4 + u64::from(used_index % QUEUE_SIZE) * 8;
        self.memory.read_obj(GuestAddress(self.base_address + offset)).unwrap()
    }

    pub fn wait_until_idle(&self) {
        wait_until(|| self.get_used_index() == self.available_index);
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "timeout");
        std::thread::sleep(Duration::from_micros(50));
    }
}
