//! Valid requests from this crate's client.

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::{BlockDevice, BlockError, Extent, FaultyDevice, MAX_PAYLOAD_SIZE, MemoryDevice};
use wakedisk_nbd::Client;

use crate::fixture::{Fixture, MIB, generate_data};

pub const REGION_COUNT: usize = 16;

/// Runs concurrent random requests of any alignment, each task on its own MiB, and checks every read.
pub async fn check_random_requests(client: &Client) {
    let tasks = (0..REGION_COUNT as u64).map(|seed| {
        let client = client.clone();
        tokio::spawn(async move {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut expected = vec![0; MIB];
            for _ in 0..300 {
                let length = rng.random_range(1..=2) << rng.random_range(0..19) | rng.random_range(0..2);
                let start = rng.random_range(0..=MIB - length);
                let (offset, expected) = (seed * MIB as u64 + start as u64, &mut expected[start..start + length]);
                match rng.random_range(0..8) {
                    0..3 => {
                        let data = generate_data(rng.random(), length);
                        expected.copy_from_slice(&data);
                        client.write(offset, data).await.unwrap();
                    }
                    3 => {
                        expected.fill(0);
                        client.write_zeroes(offset, length as u64).await.unwrap();
                    }
                    _ => {
                        assert!(client.read(offset, length).await.unwrap() == *expected, "seed={seed} offset={offset}")
                    }
                }
            }
        })
    });
    try_join_all(tasks).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn inline_requests_match_a_model() {
    let fixture = Fixture::new(MemoryDevice::new((REGION_COUNT * MIB) as u64));
    check_random_requests(&fixture.connect().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn asynchronous_requests_match_a_model() {
    let fixture = Fixture::new(FaultyDevice::new((REGION_COUNT * MIB) as u64));
    check_random_requests(&fixture.connect().await).await;
}

#[tokio::test]
async fn transfers_the_maximum_payload() {
    let fixture = Fixture::new(MemoryDevice::new(1 << 30));
    let client = fixture.connect().await;
    let data = generate_data(1, MAX_PAYLOAD_SIZE);
    client.write(513, data.clone()).await.unwrap();
    assert!(client.read(513, MAX_PAYLOAD_SIZE).await.unwrap() == data);
    assert!(matches!(client.read(0, MAX_PAYLOAD_SIZE + 1).await, Err(BlockError::LimitExceeded(_))));
}

#[tokio::test]
async fn flushes_only_for_flush_and_fua() {
    let fixture = Fixture::new(MemoryDevice::new(1 << 30));
    let client = fixture.connect().await;
    client.write(0, generate_data(1, 512)).await.unwrap();
    assert_eq!(fixture.device.flush_count(), 0);
    client.flush().await.unwrap();
    client.write_fua(0, generate_data(2, 512)).await.unwrap();
    client.write_fua(0, generate_data(3, MIB)).await.unwrap();
    assert_eq!(fixture.device.flush_count(), 3);
}

#[tokio::test]
async fn trims_a_whole_disk_and_reports_extents() {
    let size = 200 << 30;
    let fixture = Fixture::new(MemoryDevice::new(size));
    let client = fixture.connect().await;
    client.write(size - 8192, generate_data(1, 4096)).await.unwrap();
    let expected =
        [(100, false), (4096, true), (4096, false)].map(|(length, is_allocated)| Extent { length, is_allocated });
    assert_eq!(client.get_extents(size - 8292, 8292).await.unwrap(), expected);
    client.trim(0, size).await.unwrap();
    assert_eq!(client.get_extents(size - 8292, 8292).await.unwrap(), [Extent { length: 8292, is_allocated: false }]);
}

#[tokio::test]
async fn reports_device_errors_with_their_message() {
    let fixture = Fixture::new(FaultyDevice::new(1 << 30));
    let client = fixture.connect().await;
    for create_error in [BlockError::Io, BlockError::Closed, BlockError::LimitExceeded] {
        let expected = create_error("injected".into());
        fixture.device.set_error(Some(expected.clone()));
        assert_eq!(client.flush().await.unwrap_err(), expected);
        assert_eq!(client.read(0, MIB).await.unwrap_err(), expected);
        assert_eq!(client.write_fua(0, generate_data(1, 512)).await.unwrap_err(), expected);
    }
    fixture.device.set_error(None);
    client.flush().await.unwrap();
}
