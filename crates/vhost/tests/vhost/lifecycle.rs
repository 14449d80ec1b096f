//! Draining, reconnection, exclusive access and limits.

use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, IntoRawFd};
use std::os::unix::net::UnixStream;
use std::thread::sleep;
use std::time::Duration;

use tokio::time::timeout;
use vhost::vhost_user::VhostUserFrontend;
use vhost::vhost_user::message::{BackendReq, VhostUserConfigFlags};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo};
use virtio_bindings::virtio_blk::*;
use vm_memory::{Bytes, GuestAddress};
use vmm_sys_util::eventfd::EventFd;
use wakedisk_block::{BlockDevice, FaultyDevice, MemoryDevice};
use wakedisk_vhost::Server;

use crate::driver::*;

const SIZE: u64 = 1 << 30;

#[test]
fn executes_each_request_once_across_a_graceful_restart() {
    let mut fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest::new(1);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    fixture.device.set_stalled(true);
    let mut status_addresses = Vec::new();
    let mut submit_writes = |queue: &mut GuestQueue| {
        status_addresses
            .extend((0..5).map(|sector| queue.add_request(VIRTIO_BLK_T_OUT, sector, &[(DATA_ADDRESS, 512, false)])));
        queue.kick();
    };
    submit_writes(&mut guest.queues[0]);
    wait_until(|| fixture.device.started_count() == 5);
    assert!(fixture.runtime.block_on(async { timeout(OBSERVATION_PERIOD, fixture.server.close()).await }).is_err());
    fixture.device.set_stalled(false);
    fixture.restart_server();
    assert_eq!(guest.queues[0].get_used_index(), 5);

    submit_writes(&mut guest.queues[0]);
    guest.queues[0].call.read().unwrap();
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    guest.queues[0].wait_until_idle();
    wait_until(|| guest.queues[0].call.read().is_ok());
    assert_eq!(fixture.device.started_count(), 10);
    assert!(status_addresses.iter().all(|&address| guest.memory.read_obj::<u8>(address).unwrap() == 0));
}

#[test]
fn stopping_a_queue_waits_for_its_requests() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest::new(1);
    let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    fixture.device.set_stalled(true);
    guest.queues[0].add_request(VIRTIO_BLK_T_FLUSH, 0, &[]);
    guest.queues[0].kick();
    wait_until(|| fixture.device.started_count() == 1);
    let stop = std::thread::spawn(move || frontend.get_vring_base(0).unwrap());
    sleep(OBSERVATION_PERIOD);
    assert!(!stop.is_finished());
    fixture.device.set_stalled(false);
    assert_eq!(stop.join().unwrap(), 1);
    assert_eq!(guest.queues[0].get_used_index(), 1);
}

#[test]
fn serves_one_vmm_and_fails_its_requests_before_the_next() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let (mut first, second) = (Guest::new(1), Guest::new(1));
    let frontend = first.connect(&fixture.socket_path, 0).unwrap();
    assert!(second.connect(&fixture.socket_path, 0).is_err());
    fixture.device.set_stalled(true);
    first.memory.write_obj(1u8, GuestAddress(DATA_ADDRESS)).unwrap();
    let status_address = first.queues[0].add_request(VIRTIO_BLK_T_OUT, 0, &[(DATA_ADDRESS, 512, false)]);
    first.queues[0].kick();
    wait_until(|| fixture.device.started_count() == 1);
    drop(frontend);
    let _frontend = second.connect(&fixture.socket_path, 0).unwrap();
    assert_eq!(first.queues[0].get_used_index(), 1);
    assert_eq!(u32::from(first.memory.read_obj::<u8>(status_address).unwrap()), VIRTIO_BLK_S_IOERR);
    fixture.device.set_stalled(false);
    sleep(OBSERVATION_PERIOD);
    assert_eq!(fixture.runtime.block_on(fixture.device.memory().read(0, 1)).unwrap(), [0][..]);
}

#[test]
fn bounds_the_bytes_in_flight_of_all_queues() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest::new(2);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    fixture.device.set_stalled(true);
    // Eight reads of 30 MiB fit the limit. The second queue may still start one.
    for (queue, expected_started_count) in guest.queues.iter_mut().zip([8, 9]) {
        for _ in 0..12 {
            queue.add_request(VIRTIO_BLK_T_IN, 0, &[(DATA_ADDRESS, 30 << 20, true)]);
        }
        queue.kick();
        wait_until(|| fixture.device.started_count() >= expected_started_count);
        sleep(OBSERVATION_PERIOD);
        assert_eq!(fixture.device.started_count(), expected_started_count);
    }
    fixture.device.set_stalled(false);
    guest.queues.iter().for_each(GuestQueue::wait_until_idle);
    assert_eq!(fixture.device.started_count(), 24);
}

#[test]
fn malformed_chain_stops_only_its_queue() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut guest = Guest::new(2);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    guest.queues[0].add_chain(&[(DATA_ADDRESS, 16, false)]);
    guest.queues[0].kick();
    sleep(OBSERVATION_PERIOD);
    assert_eq!(guest.queues[0].get_used_index(), 0);
    assert_eq!(guest.queues[1].execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
}

#[test]
fn refuses_memory_beyond_the_end_of_its_file() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let guest = Guest::new(1);
    let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    assert!(frontend.set_mem_table(&[VhostUserMemoryRegionInfo { mmap_offset: 4096, ..guest.get_region() }]).is_err());
    guest.connect(&fixture.socket_path, 0).unwrap();
}

#[test]
fn full_blocking_call_descriptor_stalls_no_thread() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut guest = Guest::new(1);
    guest.queues[0].call = EventFd::new(0).unwrap();
    guest.queues[0].call.write(u64::MAX - 1).unwrap();
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    // More notifications than the kernel keeps completions for.
    for _ in 0..5000 {
        assert_eq!(guest.queues[0].execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    }
    assert_eq!(guest.queues[0].call.read().unwrap(), u64::MAX);
}

#[test]
fn refuses_descriptors_whose_use_could_wait_for_another_process() {
    let (fixture, guest) = (Fixture::new(MemoryDevice::new(SIZE)), Guest::new(1));
    let connect = || guest.connect(&fixture.socket_path, 0).unwrap();
    let file = std::fs::File::options().read(true).write(true).open("/dev/zero").unwrap();
    let region = VhostUserMemoryRegionInfo { mmap_handle: file.as_raw_fd(), ..guest.get_region() };
    assert!(connect().set_mem_table(&[region]).is_err());
    let descriptor = UnixStream::pair().unwrap().0.into_raw_fd();
    // SAFETY: the descriptor has no other owner.
    let socket = unsafe { EventFd::from_raw_fd(descriptor) };
    assert!(connect().set_vring_call(0, &socket).is_err());
    assert!(connect().set_vring_kick(0, &socket).is_err());
    connect();
}

#[test]
fn successor_continues_a_partly_sent_message() {
    let get_features = [1u32, 1, 0].map(u32::to_ne_bytes).concat();
    let set_features = [2u32, 1, 8, 0, 0].map(u32::to_ne_bytes).concat();
    for sent_size in [5, 12, 15] {
        let fixture = Fixture::new(MemoryDevice::new(SIZE));
        let mut stream = UnixStream::connect(&fixture.socket_path).unwrap();
        let (mut first_reply, mut second_reply) = ([0; 20], [0; 20]);
        stream.write_all(&[&get_features, &set_features[..sent_size]].concat()).unwrap();
        stream.read_exact(&mut first_reply).unwrap();
        sleep(OBSERVATION_PERIOD);
        let _successor = fixture.runtime.block_on(async {
            let detached = timeout(Duration::from_secs(60), fixture.server.detach()).await.unwrap();
            Server::start(&fixture.socket_path, "serial", fixture.device.clone(), Some(detached)).unwrap()
        });
        stream.write_all(&[&set_features[sent_size..], &get_features].concat()).unwrap();
        stream.read_exact(&mut second_reply).unwrap();
        assert_eq!(first_reply, second_reply, "sent_size={sent_size}");
    }
}

#[test]
fn disconnects_a_vmm_that_reads_no_replies() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut stream = UnixStream::connect(&fixture.socket_path).unwrap();
    stream.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    let get_features = [1u32, 1, 0].map(u32::to_ne_bytes).concat();
    let error = std::iter::repeat_with(|| stream.write_all(&get_features)).find_map(Result::err).unwrap();
    assert!(matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset), "error={error}");
}

#[test]
fn announces_the_size_when_a_queue_starts_unless_the_vmm_has_read_it() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut frontend = Guest::new(1).connect(&fixture.socket_path, 0).unwrap();
    let (mut channel, server_channel) = UnixStream::pair().unwrap();
    channel.set_nonblocking(true).unwrap();
    frontend.set_backend_request_fd(&server_channel).unwrap();
    for expected in [Some(u32::from(BackendReq::CONFIG_CHANGE_MSG)), None] {
        frontend.get_vring_base(0).unwrap();
        frontend.set_vring_kick(0, &EventFd::new(0).unwrap()).unwrap();
        frontend.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]).unwrap();
        let mut header = [0; 12];
        let request = channel.read_exact(&mut header).ok().map(|()| u32::from_ne_bytes(header.as_chunks().0[0]));
        assert_eq!(request, expected);
    }
}

#[test]
fn truncated_memory_ends_only_its_connection_and_writes_nothing() {
    // The first size removes only the payload, and the second the rings too.
    for file_size in [DATA_ADDRESS, 0] {
        let fixture = Fixture::new(MemoryDevice::new(SIZE));
        fixture.runtime.block_on(fixture.device.write(0, vec![1; 512].into())).unwrap();
        let mut guest = Guest::new(1);
        let mut frontend = guest.connect(&fixture.socket_path, 0).unwrap();
        frontend.set_vring_enable(0, false).unwrap();
        guest.queues[0].add_request(VIRTIO_BLK_T_OUT, 0, &[(DATA_ADDRESS, 512, false)]);
        guest.memory_file.set_len(file_size).unwrap();
        // The disconnection can precede the reply.
        let _ = frontend.set_vring_enable(0, true);
        wait_until(|| frontend.get_features().is_err());

        let mut next = Guest::new(1);
        let _frontend = next.connect(&fixture.socket_path, 0).unwrap();
        assert_eq!(next.queues[0].execute_request(VIRTIO_BLK_T_IN, 0, &[(DATA_ADDRESS, 512, true)]), VIRTIO_BLK_S_OK);
        assert_eq!(next.memory.read_obj::<u8>(GuestAddress(DATA_ADDRESS)).unwrap(), 1, "file_size={file_size}");
    }
}

#[test]
fn memory_fault_refuses_a_reconnection_only_if_that_would_repeat_a_completed_request() {
    for has_later_completion in [true, false] {
        let fixture = Fixture::new(FaultyDevice::new(SIZE));
        let mut guest = Guest::new(1);
        let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
        fixture.device.set_stalled(true);
        guest.queues[0].add_request(VIRTIO_BLK_T_IN, 0, &[(DATA_ADDRESS + 4096, 512, true)]);
        guest.queues[0].kick();
        wait_until(|| fixture.device.started_count() == 1);
        if has_later_completion {
            guest.queues[0].add_request(VIRTIO_BLK_T_GET_ID, 0, &[(DATA_ADDRESS, 20, true)]);
            guest.queues[0].kick();
            wait_until(|| guest.queues[0].get_used_index() == 1);
        }
        guest.memory_file.set_len(DATA_ADDRESS + 4096).unwrap();
        fixture.device.set_stalled(false);
        wait_until(|| frontend.get_features().is_err());
        drop(frontend);
        guest.memory_file.set_len(MEMORY_SIZE).unwrap();
        let reconnection = guest.connect(&fixture.socket_path, 0);
        assert_eq!(reconnection.is_err(), has_later_completion);
        if reconnection.is_ok() {
            guest.queues[0].wait_until_idle();
        }
    }
}
