//! Requests that are in flight when their server ends without draining.

use std::sync::OnceLock;

use tokio::runtime::Runtime;
use vhost::VhostBackend;
use virtio_bindings::virtio_blk::*;
use vm_memory::{Bytes, GuestAddress};
use wakedisk_block::{BlockDevice, FaultyDevice};
use wakedisk_vhost::Server;

use crate::driver::*;

const SIZE: u64 = 1 << 30;
const STALLED_COUNT: u16 = 3;
/// Enough to overwrite every slot of the available ring.
const OVERTAKING_COUNT: u16 = QUEUE_SIZE + 10;

/// Drops the server's tasks wherever they wait, and starts another.
fn crash_server(fixture: &mut Fixture<FaultyDevice>) {
    fixture.runtime = Runtime::new().unwrap();
    std::fs::remove_file(&fixture.socket_path).ok();
    let _context = fixture.runtime.enter();
    let path = fixture.socket_path.with_added_extension("next");
    fixture.server = Server::bind(&path, "serial", fixture.device.clone()).unwrap();
    fixture.socket_path = path;
}

/// Stalls writes of the byte 1 to the first sectors, and completes requests for the serial number, which need no device.
fn overtake_stalled_writes(fixture: &Fixture<FaultyDevice>, queue: &mut GuestQueue) {
    fixture.device.set_stalled(true);
    queue.memory.write_slice(&[1; 512], GuestAddress(DATA_ADDRESS)).unwrap();
    for sector in 0..STALLED_COUNT {
        // The headers of the other requests wrap around.
        let header_address = DATA_ADDRESS + 1024 + u64::from(sector) * 32;
        queue.memory.write_obj([VIRTIO_BLK_T_OUT.into(), u64::from(sector)], GuestAddress(header_address)).unwrap();
        queue.add_chain(&[(header_address, 16, false), (DATA_ADDRESS, 512, false), (header_address + 16, 1, true)]);
    }
    for used_count in 1..=OVERTAKING_COUNT {
        queue.next_descriptor_index = 3 * STALLED_COUNT;
        queue.add_request(VIRTIO_BLK_T_GET_ID, 0, &[(DATA_ADDRESS + 512, 20, true)]);
        queue.kick();
        wait_until(|| queue.get_used_index() == used_count);
    }
}

#[test]
fn completes_each_request_once_after_crashes_with_out_of_order_completions() {
    let mut fixture = Fixture::new(FaultyDevice::new(SIZE));
    let guest = &mut Guest { inflight_region: Some(OnceLock::new()), ..Guest::new(2) };
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    // The region must also reach the successor of an upgrade.
    fixture.server = fixture.runtime.block_on(async {
        let detached = fixture.server.detach().await;
        Server::start(&fixture.socket_path, "serial", fixture.device.clone(), Some(detached)).unwrap()
    });
    overtake_stalled_writes(&fixture, &mut guest.queues[1]);
    assert!(fixture.device.is_crash_resumable());
    crash_server(&mut fixture);
    guest.queues[1].add_request(VIRTIO_BLK_T_FLUSH, 0, &[]);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    wait_until(|| fixture.device.started_count() == usize::from(2 * STALLED_COUNT + 1));
    crash_server(&mut fixture);

    fixture.device.set_stalled(false);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    guest.queues[1].wait_until_idle();
    let mut heads = [0, 1, 2, 3].map(|index| guest.queues[1].get_used_head(OVERTAKING_COUNT + index));
    heads.sort_unstable();
    assert_eq!(heads, [0, 3, 6, 12]);
    assert_eq!(fixture.runtime.block_on(fixture.device.read(0, 3 * 512)).unwrap(), [1; 3 * 512][..]);
    assert_eq!(guest.queues[1].execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
}

#[test]
fn guest_without_an_inflight_region_is_unresumable_while_its_used_ring_has_a_gap() {
    let (fixture, mut guest) = (Fixture::new(FaultyDevice::new(SIZE)), Guest::new(1));
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    assert!(fixture.device.is_crash_resumable());
    overtake_stalled_writes(&fixture, &mut guest.queues[0]);
    assert!(!fixture.device.is_crash_resumable());
    fixture.device.set_stalled(false);
    guest.queues[0].wait_until_idle();
    wait_until(|| fixture.device.is_crash_resumable());
}

#[test]
fn guest_with_an_inflight_region_continues_after_a_memory_fault() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest { inflight_region: Some(OnceLock::new()), ..Guest::new(1) };
    let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    overtake_stalled_writes(&fixture, &mut guest.queues[0]);
    let mut buffers = [0; 4096];
    guest.memory.read_slice(&mut buffers, GuestAddress(DATA_ADDRESS)).unwrap();
    guest.memory_file.set_len(DATA_ADDRESS).unwrap();
    fixture.device.set_stalled(false);
    wait_until(|| frontend.get_features().is_err());
    guest.memory_file.set_len(MEMORY_SIZE).unwrap();
    guest.memory.write_slice(&buffers, GuestAddress(DATA_ADDRESS)).unwrap();
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    guest.queues[0].wait_until_idle();
    let mut heads = [0, 1, 2].map(|index| guest.queues[0].get_used_head(OVERTAKING_COUNT + index));
    heads.sort_unstable();
    assert_eq!(heads, [0, 3, 6]);
}
