//! The vhost-user-blk server, through a virtqueue in shared memory.

#[expect(dead_code, reason = "the input replaces the driver's methods that build requests")]
#[path = "../../../crates/vhost/tests/vhost/driver.rs"]
mod driver;

use driver::{Fixture, Guest, GuestQueue, wait_until};
use vhost::VhostBackend;
use vm_memory::{Bytes, GuestAddress};
use wakedisk_block::SECTOR_SIZE;

use crate::AcceptedKinds;
use crate::strict_device::StrictDevice;

/// The flags, the index and 14 entries.
const AVAILABLE_RING_SIZE: usize = 32;

/// `input` is the start of the available ring, followed by the guest's memory from address 0. The descriptor table is
/// there, and its entries can point to headers and indirect tables behind them.
pub fn check_queue(input: &[u8]) -> AcceptedKinds {
    let (available_ring, memory) = input.split_at(AVAILABLE_RING_SIZE.min(input.len()));
    let (fixture, guest) = (Fixture::new(StrictDevice::new(SECTOR_SIZE)), Guest::new(1));
    guest.memory.write_slice(memory, GuestAddress(0)).unwrap();
    guest.memory.write_slice(available_ring, GuestAddress(GuestQueue::AVAILABLE_OFFSET)).unwrap();
    // A queue that starts signals the guest, and serves one batch before it can be stopped.
    let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    wait_until(|| guest.queues[0].call.read().is_ok());
    frontend.get_vring_base(0).unwrap();
    fixture.runtime.block_on(fixture.server.close());
    fixture.device.get_accepted_kinds()
}
