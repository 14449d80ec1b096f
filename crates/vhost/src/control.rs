//! The vhost-user control messages of one connection.
//!
//! A running queue owns a copy of its configuration. A message that changes it drains the queue and starts it again.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};

use az::StrictAs;
use futures::executor::block_on;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vhost::VhostUserMemoryRegionBase;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{Error, GpuBackend, Result, VhostUserBackendReqHandlerMut};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use virtio_queue::{Queue, QueueState};
use wakedisk_export::{DescriptorReservation, SharedFd, Spawner};

use crate::config::{FEATURES, MAX_QUEUE_COUNT, MAX_QUEUE_SIZE, encode_config};
use crate::descriptors::{Notifier, accept_event_file, check_memory_file};
use crate::inflight::InflightRegion;
use crate::memory::{MAX_REGION_COUNT, MemoryTable};
use crate::memory_fault::MemoryFault;
use crate::queue::{QueueSetup, SharedBudget, serve_queue};
use crate::request::Disk;
use crate::session::{DeviceConfig, InflightConfig, RingConfig};

const UNSUPPORTED: Error = Error::InvalidOperation("the message is not supported");
/// An inflight region, two memory regions and one queue. A VMM that sends more descriptors needs a further reservation.
pub const SMALL_DEVICE_DESCRIPTOR_COUNT: usize = 5;

pub struct Controller {
    disk: Arc<Disk>,
    /// 0 for a process outside this PID namespace.
    vmm_pid: u32,
    spawner: Spawner,
    stop: CancellationToken,
    cancellation: CancellationToken,
    queue_tasks: TaskTracker,
    budget: Arc<SharedBudget>,
    features: u64,
    protocol_features: u64,
    memory: MemoryTable,
    inflight: Option<InflightRegion>,
    rings: BTreeMap<u32, RingConfig>,
    /// For the most descriptors that the device has had, so that a guest can always repeat its setup after a reset.
    descriptors: DescriptorReservation,
    /// The running queues. Each returns the index of its next available request.
    tasks: BTreeMap<u32, (CancellationToken, oneshot::Receiver<u16>)>,
}

impl Controller {
    /// Queues run in `queue_tasks` on the current runtime, until `stop` is cancelled. `cancellation` fails their
    /// requests in flight.
    pub fn new(
        disk: Arc<Disk>,
        vmm_pid: u32,
        stop: CancellationToken,
        cancellation: CancellationToken,
        queue_tasks: TaskTracker,
    ) -> Self {
        Self {
            disk,
            vmm_pid,
            spawner: Spawner::get_current(),
            stop,
            cancellation,
            queue_tasks,
            budget: Arc::default(),
            features: 0,
            protocol_features: 0,
            memory: MemoryTable::default(),
            inflight: None,
            rings: BTreeMap::new(),
            descriptors: DescriptorReservation::default(),
            tasks: BTreeMap::new(),
        }
    }

    pub fn get_memory_fault(&self) -> Arc<MemoryFault> {
        self.memory.fault.clone()
    }

    /// Returns the configuration once the queues, which have been told to stop, have drained.
    pub async fn export_config(controller: &Mutex<Self>) -> io::Result<DeviceConfig> {
        let (mut config, tasks) = {
            let mut this = controller.lock().expect("a panic aborts the process");
            let Self { features, protocol_features, .. } = *this;
            let (regions, rings) = (this.memory.regions().to_vec(), this.rings.clone());
            let inflight = this.inflight.as_ref().map(|region| region.config.clone());
            (DeviceConfig { features, protocol_features, regions, rings, inflight }, std::mem::take(&mut this.tasks))
        };
        for (index, (_, task)) in tasks {
            config.rings.entry(index).or_default().next_available_index = task.await.map_err(io::Error::other)?;
        }
        Ok(config)
    }

    /// Continues from the `config` of another controller. No queue may be running.
    pub fn import_config(&mut self, config: DeviceConfig) -> Result<()> {
        self.update_device(|controller| {
            (controller.features, controller.protocol_features) = (config.features, config.protocol_features);
            controller.rings = config.rings;
            controller.inflight = config.inflight.map(InflightRegion::open).transpose()?;
            config.regions.iter().try_for_each(|region| controller.memory.restore_region(region))?;
            // A connected guest is only counted.
            drop(controller.admit_memory());
            controller.reserve_descriptors(|count| Ok(DescriptorReservation::reserve_unconditionally(count)))
        })
    }

    fn reserve_descriptors(&mut self, reserve: fn(usize) -> io::Result<DescriptorReservation>) -> io::Result<()> {
        let event_count = self.rings.values().flat_map(|ring| [&ring.kick, &ring.call]).flatten().count();
        let count = event_count + self.memory.regions().len() + usize::from(self.inflight.is_some());
        self.descriptors.grow_to(count.saturating_sub(SMALL_DEVICE_DESCRIPTOR_COUNT), reserve)
    }

    fn admit_memory(&self) -> io::Result<()> {
        self.disk
            .device
            .admit_guest_memory(self.vmm_pid, self.memory.count_unallocated_bytes()?)
            .map_err(io::Error::other)
    }

    fn update_ring<T>(&mut self, index: u32, update: impl FnOnce(&mut RingConfig) -> T) -> Result<T> {
        if index >= MAX_QUEUE_COUNT.into() {
            return Err(Error::InvalidParam);
        }
        let result = update(self.stop_ring(index)?);
        self.reserve_descriptors(DescriptorReservation::reserve_for_guest).map_err(Error::ReqHandlerError)?;
        self.start_ring(index)?;
        Ok(result)
    }

    fn update_device(&mut self, update: impl FnOnce(&mut Self) -> io::Result<()>) -> Result<()> {
        for index in self.rings.keys().copied().collect::<Vec<_>>() {
            self.stop_ring(index)?;
        }
        update(self).map_err(Error::ReqHandlerError)?;
        self.reserve_descriptors(DescriptorReservation::reserve_for_guest).map_err(Error::ReqHandlerError)?;
        self.rings.keys().copied().collect::<Vec<_>>().into_iter().try_for_each(|index| self.start_ring(index))
    }

    fn stop_ring(&mut self, index: u32) -> Result<&mut RingConfig> {
        let ring = self.rings.entry(index).or_default();
        if let Some((stop, task)) = self.tasks.remove(&index) {
            stop.cancel();
            ring.next_available_index =
                block_on(task).map_err(|error| Error::ReqHandlerError(io::Error::other(error)))?;
        }
        Ok(ring)
    }

    /// Starts the ring if its configuration is complete.
    fn start_ring(&mut self, index: u32) -> Result<()> {
        let ring = self.rings.entry(index).or_default();
        let needs_enabling = self.features & VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits() != 0;
        let addresses = ring.addresses.map(|addresses| addresses.map(|address| self.memory.translate_address(address)));
        let (Some(kick), Some([Some(descriptors), Some(available), Some(used)]), true) =
            (ring.kick.clone().map(|kick| kick.0), addresses, ring.is_enabled || !needs_enabling)
        else {
            return Ok(());
        };
        let queue = Queue::try_from(QueueState {
            max_size: MAX_QUEUE_SIZE,
            next_avail: ring.next_available_index,
            next_used: ring.next_available_index,
            event_idx_enabled: self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0,
            size: ring.size,
            ready: true,
            desc_table: descriptors.0,
            avail_ring: available.0,
            used_ring: used.0,
        });
        let setup = QueueSetup {
            queue: queue.map_err(|error| Error::ReqHandlerError(io::Error::other(error)))?,
            memory: self.memory.memory().clone(),
            _memory_guards: self.memory.share_guards(),
            memory_fault: self.memory.fault.clone(),
            inflight_table: self.inflight.as_ref().and_then(|region| region.get_table(index, ring.size)),
            disk: self.disk.clone(),
            budget: self.budget.clone(),
            cancellation: self.cancellation.clone(),
            is_write_through: self.features & 1 << VIRTIO_BLK_F_FLUSH == 0,
            notifier: Notifier::get_shared().map_err(Error::ReqHandlerError)?,
            kick,
            call: ring.call.clone().map(|call| call.0),
        };
        let stop = self.stop.child_token();
        let task = self.disk.device.get_guest_scope().instrument(serve_queue(setup, stop.clone()));
        let task = self.queue_tasks.track_future(task);
        self.tasks.insert(index, (stop, self.spawner.spawn_task(task)));
        Ok(())
    }
}

impl VhostUserBackendReqHandlerMut for Controller {
    fn set_owner(&mut self) -> Result<()> {
        Ok(())
    }

    fn reset_owner(&mut self) -> Result<()> {
        self.reset_device()
    }

    fn reset_device(&mut self) -> Result<()> {
        self.update_device(|controller| {
            controller.rings.clear();
            controller.inflight = None;
            controller.features = 0;
            Ok(())
        })
    }

    fn get_features(&mut self) -> Result<u64> {
        Ok(FEATURES)
    }

    fn set_features(&mut self, features: u64) -> Result<()> {
        self.update_device(|controller| {
            if features & !FEATURES != 0 {
                return Err(io::Error::other(format!("the features {:#x} were not offered", features & !FEATURES)));
            }
            controller.features = features;
            Ok(())
        })
    }

    fn get_protocol_features(&mut self) -> Result<VhostUserProtocolFeatures> {
        Ok(VhostUserProtocolFeatures::MQ
            | VhostUserProtocolFeatures::CONFIG
            | VhostUserProtocolFeatures::BACKEND_REQ
            | VhostUserProtocolFeatures::INFLIGHT_SHMFD
            | VhostUserProtocolFeatures::CONFIGURE_MEM_SLOTS)
    }

    fn set_protocol_features(&mut self, features: u64) -> Result<()> {
        self.protocol_features = features;
        Ok(())
    }

    fn get_queue_num(&mut self) -> Result<u64> {
        Ok(MAX_QUEUE_COUNT.into())
    }

    fn get_config(&mut self, offset: u32, size: u32, _flags: VhostUserConfigFlags) -> Result<Vec<u8>> {
        // Cloud Hypervisor counts from this offset, and QEMU and Firecracker count from zero.
        let offset = offset.checked_sub(VHOST_USER_CONFIG_OFFSET).unwrap_or(offset);
        let config = encode_config(self.disk.device.size());
        Ok(config.into_iter().skip(offset as usize).chain(std::iter::repeat(0)).take(size as usize).collect())
    }

    fn set_config(&mut self, _offset: u32, _data: &[u8], _flags: VhostUserConfigFlags) -> Result<()> {
        // No field is writable. An error would let a guest end the connection.
        Ok(())
    }

    fn set_mem_table(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _postcopy_listening: Option<bool>,
    ) -> Result<Option<Vec<VhostUserMemoryRegionBase>>> {
        files.iter().try_for_each(check_memory_file).map_err(Error::ReqHandlerError)?;
        self.update_device(|controller| {
            controller.memory.clear_regions();
            regions.iter().zip(files).try_for_each(|(region, file)| controller.memory.add_region(region, file))?;
            controller.admit_memory()
        })?;
        Ok(None)
    }

    fn get_max_mem_slots(&mut self) -> Result<u64> {
        Ok(MAX_REGION_COUNT as u64)
    }

    fn add_mem_region(
        &mut self,
        region: &VhostUserSingleMemoryRegion,
        file: File,
        _postcopy_listening: Option<bool>,
    ) -> Result<Option<VhostUserMemoryRegionBase>> {
        check_memory_file(&file).map_err(Error::ReqHandlerError)?;
        self.update_device(|controller| {
            controller.memory.add_region(region, file).and_then(|()| controller.admit_memory())
        })
        .map(|()| None)
    }

    fn remove_mem_region(&mut self, region: &VhostUserSingleMemoryRegion) -> Result<()> {
        self.update_device(|controller| controller.memory.remove_region(region))
    }

    fn set_vring_num(&mut self, index: u32, size: u32) -> Result<()> {
        if !size.is_power_of_two() || size > MAX_QUEUE_SIZE.into() {
            let message = format!("the queue size {size} is not a power of two up to {MAX_QUEUE_SIZE}");
            return Err(Error::ReqHandlerError(io::Error::other(message)));
        }
        self.update_ring(index, |ring| ring.size = size.strict_as::<u16>())
    }

    fn set_vring_addr(
        &mut self,
        index: u32,
        _flags: VhostUserVringAddrFlags,
        descriptors: u64,
        used: u64,
        available: u64,
        _log: u64,
    ) -> Result<()> {
        self.update_ring(index, |ring| ring.addresses = Some([descriptors, available, used]))
    }

    fn set_vring_base(&mut self, index: u32, base: u32) -> Result<()> {
        let base = base.try_into().map_err(|_| Error::InvalidParam)?;
        self.update_ring(index, |ring| ring.next_available_index = base)
    }

    fn get_vring_base(&mut self, index: u32) -> Result<VhostUserVringState> {
        self.update_ring(index, |ring| {
            ring.kick = None;
            VhostUserVringState::new(index, ring.next_available_index.into())
        })
    }

    fn set_vring_kick(&mut self, index: u8, file: Option<File>) -> Result<()> {
        let file = file.ok_or(Error::InvalidOperation("a queue needs a kick descriptor"))?;
        let kick = accept_event_file(file).map_err(Error::ReqHandlerError)?;
        self.update_ring(index.into(), |ring| ring.kick = Some(kick))
    }

    fn set_vring_call(&mut self, index: u8, file: Option<File>) -> Result<()> {
        let call = file.map(accept_event_file).transpose().map_err(Error::ReqHandlerError)?;
        self.update_ring(index.into(), |ring| ring.call = call)
    }

    fn set_vring_err(&mut self, _index: u8, _file: Option<File>) -> Result<()> {
        Ok(())
    }

    fn set_vring_enable(&mut self, index: u32, is_enabled: bool) -> Result<()> {
        self.update_ring(index, |ring| ring.is_enabled = is_enabled)
    }

    fn set_gpu_socket(&mut self, _backend: GpuBackend) -> Result<()> {
        Err(UNSUPPORTED)
    }

    fn get_shared_object(&mut self, _uuid: VhostUserSharedMsg) -> Result<File> {
        Err(UNSUPPORTED)
    }

    fn get_inflight_fd(&mut self, request: &VhostUserInflight) -> Result<(VhostUserInflight, File)> {
        let region = InflightRegion::create(request.num_queues, request.queue_size).map_err(Error::ReqHandlerError)?;
        let reply = VhostUserInflight::new(region.size() as u64, 0, request.num_queues, request.queue_size);
        Ok((reply, region.config.file.duplicate().map_err(Error::ReqHandlerError)?))
    }

    fn set_inflight_fd(&mut self, request: &VhostUserInflight, file: File) -> Result<()> {
        let file = SharedFd::new(SharedFd::set_close_on_exec(file));
        let config = InflightConfig { file, queue_count: request.num_queues, queue_size: request.queue_size };
        self.update_device(|controller| InflightRegion::open(config).map(|region| controller.inflight = Some(region)))
    }

    fn set_device_state_fd(
        &mut self,
        _direction: VhostTransferStateDirection,
        _phase: VhostTransferStatePhase,
        _file: File,
    ) -> Result<Option<File>> {
        Err(UNSUPPORTED)
    }

    fn check_device_state(&mut self) -> Result<()> {
        Err(UNSUPPORTED)
    }

    fn get_shmem_config(&mut self) -> Result<VhostUserShMemConfig> {
        Err(UNSUPPORTED)
    }

    fn set_log_base(&mut self, _log: &VhostUserLog, _file: File) -> Result<()> {
        Err(UNSUPPORTED)
    }
}
