//! Promises 1, 2, 3 and 5, on `dev-store` and on MinIO. Promise 4 is in `cache`.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wakedisk_api::{ErrorKind, WakeRequest};
use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs};
use wakedisk_block::{BLOCK_SIZE, BlockError};
use wakedisk_workload::{BlockContent, Compressibility};

use crate::fixture::*;

test_on_both_stores!(
    flushed_writes_survive_the_loss_of_their_host,
    sleep_publishes_unflushed_writes,
    reopened_disk_shows_exactly_one_generation,
    previous_holder_cannot_flush_after_a_pause,
    previous_holder_cannot_flush_after_a_handover,
    racing_wakes_have_one_winner,
    flush_does_not_succeed_while_the_store_is_paused,
);

/// Promise 1.
async fn flushed_writes_survive_the_loss_of_their_host(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let guests = fixture.create_guests(1, 0).await;
    let guest = &guests[0];
    let last_block = DISK_SIZE / BLOCK_SIZE as u64 - 1;
    for (first_block, block_count) in [(0, 1), (3, 8192), (100, 2), (1 << 24, 17), (last_block, 1)] {
        write_and_flush(guest, first_block, block_count).await;
    }
    guest.session.write_zeroes(50, 1000).await.unwrap();
    write_and_flush(guest, 60, 4).await;
    // The recorder addresses whole blocks, so this write is checked by hand.
    let unaligned_offset = (1 << 30) + 4090;
    guest.nbd_client.as_ref().unwrap().write_fua(unaligned_offset, "spans two blocks".into()).await.unwrap();

    fixture.destroy_host(&guests);
    let guests = fixture.take_over(&guests, 1).await;
    assert_eq!(guests[0].session.device().read(unaligned_offset - 1, 18).await.unwrap(), "\0spans two blocks\0");
}

async fn sleep_publishes_unflushed_writes(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let guest = fixture.create_guest("disk", 0).await;
    write_blocks(&guest, 7, 300).await;
    guest.session.record_as_flush(fixture.get_host(1).client().sleep_disk("disk")).await.unwrap();
    fixture.destroy_host(&[guest]);
    fixture.verify_disks(&[fixture.connect_guest("disk", 1, false).await]).await;
}

/// Overwrites distant ranges before each flush until a request fails, so that part of a flush would be detected.
async fn write_transactions(guest: &Guest) -> Result<(), BlockError> {
    loop {
        for (first_block, block_count) in [(0, 1), (1 << 14, 600), (1 << 20, 3), (1 << 25, 16)] {
            guest.session.write(first_block, block_count, Compressibility::TWO_TO_ONE).await?;
        }
        guest.session.flush().await?;
    }
}

/// Promise 2.
async fn reopened_disk_shows_exactly_one_generation(store_kind: StoreKind) {
    const KILL_COUNT: usize = 4;
    let fixture = Fixture::start(store_kind, KILL_COUNT + 1).await;
    let mut guests = fixture.create_guests(6, 0).await;
    for host_index in 1..=KILL_COUNT {
        let (transactional_guest, idle_guest) = (&guests[0], &guests[1]);
        write_and_flush(idle_guest, 0, 4).await;
        write_blocks(idle_guest, 2, 4096).await;
        let args = LoadArgs { rate: Some(100.0), working_set: 4 << 20, ..LoadArgs::default() };
        let load = Load::start(&args, &guests[2..]).unwrap();
        let kill_host = async {
            wait_for_flushes(&load, 30).await;
            fixture.destroy_host(&guests);
        };
        let (result, ()) = tokio::join!(write_transactions(transactional_guest), kill_host);
        assert!(matches!(result, Err(BlockError::Closed(_))), "{result:?}");
        load.stop().await;
        guests = fixture.take_over(&guests, host_index).await;
    }
}

async fn assert_cannot_flush(guest: &Guest) {
    // The write may succeed, since it promises nothing.
    let _ = guest.session.write(0, 4, Compressibility::NONE).await;
    assert!(await_with_timeout("the previous holder's flush", guest.session.flush()).await.is_err());
}

/// Promise 3.
async fn previous_holder_cannot_flush_after_a_pause(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 3).await;
    let stale_holders = fixture.create_guests(3, 0).await;
    join_all(stale_holders.iter().map(|guest| write_and_flush(guest, 0, 8))).await;
    write_blocks(&stale_holders[0], 2, 4).await;
    fixture.get_host(0).pause().unwrap();
    let guests = fixture.take_over(&stale_holders, 1).await;
    write_and_flush(&guests[0], 1, 2).await;

    fixture.get_host(0).resume().unwrap();
    let flush_with_data = await_with_timeout("a flush of earlier writes", stale_holders[0].session.flush());
    let empty_flush = await_with_timeout("an empty flush", stale_holders[1].session.flush());
    let (with_data, empty, ()) = tokio::join!(flush_with_data, empty_flush, assert_cannot_flush(&stale_holders[2]));
    assert!(with_data.is_err() && empty.is_err(), "with_data={with_data:?} empty={empty:?}");

    write_and_flush(&guests[2], 5, 1).await;
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 2).await;
}

/// Promise 3.
async fn previous_holder_cannot_flush_after_a_handover(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let previous_guests = fixture.create_guests(1, 0).await;
    let refusal = fixture.get_host(1).client().wake_disk("disk-0", &WakeRequest::default()).await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::HeldElsewhere, "{refusal}");

    let load = Load::start(&LoadArgs { rate: Some(200.0), ..LoadArgs::default() }, &previous_guests).unwrap();
    wait_for_flushes(&load, 20).await;
    let guest = fixture.connect_guest("disk-0", 1, true).await;
    assert_cannot_flush(&previous_guests[0]).await;
    load.stop().await;
    fixture.verify_disks(&[guest]).await;
}

/// Promise 3.
async fn racing_wakes_have_one_winner(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 4).await;
    let hosts = fixture.cluster.get_hosts();
    hosts[0].client().create_disk("disk", DISK_SIZE).await.unwrap();
    for round in 0..10 {
        let request = WakeRequest::default();
        let results = join_all(hosts.iter().map(|host| host.client().wake_disk("disk", &request))).await;
        let winners: Vec<usize> = (0..hosts.len()).filter(|&index| results[index].is_ok()).collect();
        assert_eq!(winners.len(), 1, "round={round} results={results:?}");
        let guest = fixture.connect_guest("disk", winners[0], false).await;
        write_and_flush(&guest, round, 2).await;
        fixture.verify_disks(&[guest]).await;
        hosts[0].client().sleep_disk("disk").await.unwrap();
    }
}

/// Promise 5.
async fn flush_does_not_succeed_while_the_store_is_paused(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let guests = fixture.create_guests(1, 0).await;
    let guest = &guests[0];
    write_and_flush(guest, 0, 4).await;

    fixture.get_store_process().pause().unwrap();
    let write_number = guest.session.write(0, 4, Compressibility::NONE).await.unwrap();
    let mut flush = pin!(guest.session.flush());
    assert!(timeout(Duration::from_secs(5), &mut flush).await.is_err(), "the flush ended without the store");
    fixture.get_store_process().resume().unwrap();
    await_with_timeout("the stalled flush", flush).await.unwrap();

    fixture.destroy_host(&guests);
    let guests = fixture.take_over(&guests, 1).await;
    assert_eq!(guests[0].session.read(0, 4).await.unwrap()[0].content, BlockContent::Written(write_number));
}
