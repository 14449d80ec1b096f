//! Seeded mutation fuzzing of the virtqueue. `FUZZ_CASES` sets the number of connections.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use vhost::VhostBackend;
use virtio_bindings::virtio_blk::*;
use vm_memory::{Bytes, GuestAddress};
use wakedisk_block::MemoryDevice;

use crate::driver::*;

const SIZE: u64 = 1 << 20;
const MAX_REQUEST_COUNT: u64 = 12;

fn add_random_request(queue: &mut GuestQueue, rng: &mut SmallRng) {
    let request_type = rng.random_range(0..15);
    let request_type = *[VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, request_type].choose(rng).unwrap();
    let sector = *[0, 7, SIZE / 512 - 1, SIZE / 512, u64::MAX / 512, u64::MAX].choose(rng).unwrap();
    let buffers: Vec<Buffer> = (0..rng.random_range(0..4))
        .map(|_| {
            let address =
                *[DATA_ADDRESS, DATA_ADDRESS, queue.base_address, MEMORY_SIZE - 512, u64::MAX - 8].choose(rng).unwrap();
            let length = *[0, 1, 16, 16, 512, 512, 4096, 256 << 10].choose(rng).unwrap();
            (address, length, request_type == VIRTIO_BLK_T_IN)
        })
        .collect();
    queue.add_request(request_type, sector, &buffers);
}

#[test]
fn survives_mutated_rings() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let case_count = std::env::var("FUZZ_CASES").map_or(500, |count| count.parse().unwrap());
    let mut completed_count = 0;
    for seed in 0..case_count {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut guest = Guest::new(1);
        let queue = &mut guest.queues[0];
        queue
            .memory
            .write_obj([rng.random_range(0..3000u64), rng.random_range(0..64)], GuestAddress(DATA_ADDRESS))
            .unwrap();
        for _ in 0..rng.random_range(1..=MAX_REQUEST_COUNT) {
            add_random_request(queue, &mut rng);
        }
        for _ in 0..rng.random_range(0..6) {
            let descriptor_byte = rng.random_range(0..MAX_REQUEST_COUNT * 3 * 16);
            let descriptor_flags = descriptor_byte & !15 | 12;
            let available_byte = GuestQueue::AVAILABLE_OFFSET + rng.random_range(0..4 + MAX_REQUEST_COUNT * 2);
            let offset =
                *[descriptor_byte, descriptor_byte, descriptor_flags, available_byte].choose(&mut rng).unwrap();
            let value = if rng.random() { rng.random_range(0..8u8) } else { rng.random() };
            queue.memory.write_obj(value, GuestAddress(queue.base_address + offset)).unwrap();
        }

        // A queue serves what is available when it starts. Stopping it fails if its task panicked.
        let frontend = guest.connect(&fixture.socket_path, 0).unwrap();
        wait_until(|| guest.queues[0].call.read().is_ok());
        frontend.get_vring_base(0).unwrap_or_else(|error| panic!("seed={seed}: {error}"));
        completed_count += u64::from(guest.queues[0].get_used_index()).min(MAX_REQUEST_COUNT);
    }
    assert!(completed_count > case_count, "only {completed_count} requests completed");
    let mut guest = Guest::new(1);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    assert_eq!(guest.queues[0].execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
}
