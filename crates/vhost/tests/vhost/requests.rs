//! Valid and invalid requests.

use az::StrictAs;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use vhost::VhostBackend;
use vhost::vhost_user::VhostUserFrontend;
use vhost::vhost_user::message::{VHOST_USER_CONFIG_OFFSET, VhostUserConfigFlags};
use virtio_bindings::virtio_blk::*;
use vm_memory::{Bytes, GuestAddress};
use wakedisk_block::{BlockDevice, BlockError, FaultyDevice, MemoryDevice};
use wakedisk_vhost::Client;

use crate::driver::*;

const SIZE: u64 = 1 << 30;

fn check_random_requests(fixture: Fixture<impl BlockDevice>) {
    const SECTOR_COUNT: usize = 4096;
    fixture.runtime.block_on(async {
        let client = Client::connect(fixture.server.uri()).await.unwrap();
        assert_eq!(client.size(), SIZE);
        let tasks = (0..32).map(|seed| {
            let (client, device) = (client.clone(), fixture.device.clone());
            tokio::spawn(async move {
                let mut rng = SmallRng::seed_from_u64(seed);
                let mut expected = vec![0; SECTOR_COUNT * 512];
                let region_offset = seed * expected.len() as u64;
                for _ in 0..200 {
                    let sector_count = rng.random_range(1..=3) << rng.random_range(0..10);
                    let (start, length) = (rng.random_range(0..=SECTOR_COUNT - sector_count) * 512, sector_count * 512);
                    let (offset, expected) = (region_offset + start as u64, &mut expected[start..start + length]);
                    match rng.random_range(0..8) {
                        0..3 => {
                            rng.fill_bytes(expected);
                            client.write(offset, expected.to_vec().into()).await.unwrap();
                        }
                        3 => {
                            expected.fill(0);
                            client.write_zeroes(offset, length as u64).await.unwrap();
                        }
                        4 => client.flush().await.unwrap(),
                        _ => assert!(
                            client.read(offset, length).await.unwrap() == *expected,
                            "seed={seed} offset={offset}"
                        ),
                    }
                }
                assert!(device.read(region_offset, expected.len()).await.unwrap() == expected, "seed={seed}");
            })
        });
        try_join_all(tasks).await.unwrap();
    });
}

#[test]
fn inline_requests_from_libblkio_match_a_model() {
    check_random_requests(Fixture::new(MemoryDevice::new(SIZE)));
}

#[test]
fn asynchronous_requests_from_libblkio_match_a_model() {
    check_random_requests(Fixture::new(FaultyDevice::new(SIZE)));
}

#[test]
fn libblkio_learns_that_flushes_are_needed() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut connection = blkio::Blkio::new("virtio-blk-vhost-user").unwrap();
    connection.set_str("path", fixture.socket_path.to_str().unwrap()).unwrap();
    connection.connect().unwrap();
    assert!(connection.get_bool("flush-needed").unwrap());
    assert_eq!(connection.get_i32("max-queues").unwrap(), 256);
    assert_eq!(connection.get_i32("discard-alignment").unwrap(), 4096);
    assert_eq!(connection.get_u64("max-write-zeroes-len").unwrap(), 4_085_320 * 512);
}

#[test]
fn serves_the_configuration_at_both_conventional_offsets() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut frontend = Guest::new(1).connect(&fixture.socket_path, 0).unwrap();
    for offset in [0, VHOST_USER_CONFIG_OFFSET] {
        let (_, config) = frontend.get_config(offset, 60, VhostUserConfigFlags::WRITABLE, &[0; 60]).unwrap();
        assert_eq!(config[..8], (SIZE / 512).to_le_bytes(), "offset={offset}");
    }
}

#[test]
fn writes_through_only_if_the_driver_declines_flushes() {
    for (declined_features, expected_flush_count) in [(0, 0), (1 << VIRTIO_BLK_F_FLUSH, 2)] {
        let fixture = Fixture::new(MemoryDevice::new(SIZE));
        let mut guest = Guest::new(1);
        let frontend = guest.connect(&fixture.socket_path, declined_features).unwrap();
        assert_eq!(frontend.get_features().unwrap() & 1 << VIRTIO_BLK_F_CONFIG_WCE, 0);
        guest.memory.write_obj([0u64, 8], GuestAddress(DATA_ADDRESS)).unwrap();
        let queue = &mut guest.queues[0];
        assert_eq!(queue.execute_request(VIRTIO_BLK_T_OUT, 0, &[(DATA_ADDRESS, 512, false)]), VIRTIO_BLK_S_OK);
        assert_eq!(queue.execute_request(VIRTIO_BLK_T_DISCARD, 0, &[(DATA_ADDRESS, 16, false)]), VIRTIO_BLK_S_OK);
        assert_eq!(fixture.device.flush_count(), expected_flush_count);
        assert_eq!(fixture.runtime.block_on(fixture.device.read(0, 512)).unwrap(), [0; 512][..]);
        assert_eq!(queue.execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
        assert_eq!(fixture.device.flush_count(), expected_flush_count + 1);
    }
}

#[test]
fn accepts_any_descriptor_layout_on_any_queue() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut guest = Guest::new(4);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    let data: Vec<u8> = (0..512).map(|index| (index % 251).strict_as::<u8>()).collect();
    guest.memory.write_obj([VIRTIO_BLK_T_OUT.into(), 3u64], GuestAddress(DATA_ADDRESS)).unwrap();
    guest.memory.write_slice(&data, GuestAddress(DATA_ADDRESS + 16)).unwrap();
    let (status_address, output_address) = (DATA_ADDRESS + 1024, DATA_ADDRESS + 2048);
    guest.queues[3].add_chain(&[
        (DATA_ADDRESS, 5, false),
        (0, 0, false),
        (DATA_ADDRESS + 5, 523, false),
        (status_address, 1, true),
    ]);
    guest.queues[3].kick();
    guest.queues[3].wait_until_idle();

    let buffers = [(output_address, 100, true), (output_address + 100, 412, true)];
    assert_eq!(guest.queues[1].execute_request(VIRTIO_BLK_T_IN, 3, &buffers), VIRTIO_BLK_S_OK);
    let mut actual = [0; 512];
    guest.memory.read_slice(&mut actual, GuestAddress(output_address)).unwrap();
    assert_eq!(actual[..], data);

    assert_eq!(guest.queues[0].execute_request(VIRTIO_BLK_T_GET_ID, 0, &[(output_address, 20, true)]), VIRTIO_BLK_S_OK);
    assert_eq!(&guest.memory.read_obj::<[u8; 8]>(GuestAddress(output_address)).unwrap(), b"serial\0\0");
}

#[test]
fn executes_a_request_above_the_payload_limit_in_parts() {
    const BUFFER_SIZE: u32 = (35 << 20) + 512;
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest::new(1);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    let (mut data, mut actual) = (vec![0; BUFFER_SIZE as usize], vec![0; BUFFER_SIZE as usize]);
    SmallRng::seed_from_u64(1).fill_bytes(&mut data);
    guest.memory.write_slice(&data, GuestAddress(DATA_ADDRESS)).unwrap();
    let queue = &mut guest.queues[0];
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_OUT, 1, &[(DATA_ADDRESS, BUFFER_SIZE, false); 2]), VIRTIO_BLK_S_OK);
    assert_eq!(fixture.device.started_count(), 3);

    // This reads the second half of one copy and the first half of the other.
    let half = BUFFER_SIZE / 1024 * 512;
    let buffers = [(DATA_ADDRESS + u64::from(half), BUFFER_SIZE - half, true), (DATA_ADDRESS, half, true)];
    guest.memory.write_slice(&actual, GuestAddress(DATA_ADDRESS)).unwrap();
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_IN, 1 + u64::from(half) / 512, &buffers), VIRTIO_BLK_S_OK);
    guest.memory.read_slice(&mut actual, GuestAddress(DATA_ADDRESS)).unwrap();
    assert!(actual == data);

    fixture.device.set_error(Some(BlockError::Io("injected".into())));
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_IN, 0, &buffers), VIRTIO_BLK_S_IOERR);
    fixture.device.set_error(None);
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_IN, 1, &[(DATA_ADDRESS, 512, true)]), VIRTIO_BLK_S_OK);
    assert_eq!(queue.get_used_index(), 4);
}

#[test]
fn reports_invalid_requests_and_device_errors() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut guest = Guest::new(1);
    let _frontend = guest.connect(&fixture.socket_path, 0).unwrap();
    // A range with the unmap flag, then one beyond the end of the device.
    guest.memory.write_obj([0, 8 | 1 << 32, SIZE / 512, 8], GuestAddress(DATA_ADDRESS)).unwrap();
    let queue = &mut guest.queues[0];
    for (request_type, sector, buffer, expected) in [
        (VIRTIO_BLK_T_IN, SIZE / 512, (DATA_ADDRESS, 512, true), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 1 << 55, (DATA_ADDRESS, 512, true), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 0, (DATA_ADDRESS, 511, true), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 0, (DATA_ADDRESS, 512, false), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, (SIZE - (32 << 20)) / 512, (DATA_ADDRESS, 33 << 20, true), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_OUT, 0, (MEMORY_SIZE - 1, 512, false), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_OUT, 0, (u64::MAX, 512, false), VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_DISCARD, 0, (DATA_ADDRESS, 16, false), VIRTIO_BLK_S_UNSUPP),
        (VIRTIO_BLK_T_WRITE_ZEROES, 0, (DATA_ADDRESS + 16, 16, false), VIRTIO_BLK_S_IOERR),
        (99, 0, (DATA_ADDRESS, 512, false), VIRTIO_BLK_S_UNSUPP),
    ] {
        assert_eq!(
            queue.execute_request(request_type, sector, &[buffer]),
            expected,
            "{request_type} {sector} {buffer:?}"
        );
    }
    assert_eq!(fixture.device.started_count(), 0);
    fixture.device.set_error(Some(BlockError::Io("injected".into())));
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_IOERR);
    fixture.device.set_error(None);
    assert_eq!(queue.execute_request(VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
}
