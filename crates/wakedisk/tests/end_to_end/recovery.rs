//! Automatic recovery of a failed host's commit log, and re-attachment by a host that was only presumed dead.

use std::time::Duration;

use az::StrictAs;
use wakedisk_api::{DiscardQuery, DiskState, ErrorKind, SleepQuery, WakeRequest};
use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_dev_store::{Fault, FaultKind};

use crate::fixture::*;

test_on_both_stores!(
    peers_recover_a_killed_host,
    forcing_one_disk_off_a_paused_host_only_stalls_the_others,
    recovered_host_reattaches_only_disks_that_nobody_opened_or_slept,
);

/// Twice the default of `--failure-timeout`.
const OUTAGE_DURATION: Duration = Duration::from_secs(20);

async fn start_load(guests: &[Guest]) -> Load {
    let load =
        Load::start(&LoadArgs { rate: Some(20.0), working_set: 4 << 20, ..LoadArgs::default() }, guests).unwrap();
    wait_for_flushes(&load, 10).await;
    load
}

/// Waits until the host with `observer_index` lists host 0 as dead, which means that its log is recovered.
async fn wait_for_recovery(fixture: &Fixture, observer_index: usize) {
    let client = fixture.get_host(observer_index).client().clone();
    let is_recovered = async || {
        client
            .list_hosts()
            .await
            .unwrap()
            .iter()
            .any(|host| host.name == "host-0" && host.state == wakedisk_api::HostState::Dead)
    };
    wait_until("the recovery of host-0", is_recovered).await;
}

async fn get_epoch(fixture: &Fixture, guest: &Guest) -> u64 {
    fixture.get_host(guest.disk.host_index).client().get_disk_status(&guest.disk.name).await.unwrap().disk.epoch
}

async fn peers_recover_a_killed_host(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 3).await;
    let guests = fixture.create_guests(4, 0).await;
    // The first disk stays idle, so the log has no record of it.
    let load = start_load(&guests[1..]).await;
    let refusal = fixture.get_host(1).client().wake_disk("disk-0", &WakeRequest::default()).await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::HeldElsewhere, "{refusal}");
    fixture.destroy_host(&guests);
    load.stop().await;

    wait_for_recovery(&fixture, 1).await;
    let mut new_guests = Vec::new();
    for (index, guest) in guests.iter().enumerate() {
        new_guests.push(fixture.connect_guest(&guest.disk.name, 1 + index % 2, false).await);
    }
    fixture.verify_disks(&new_guests).await;
}

async fn forcing_one_disk_off_a_paused_host_only_stalls_the_others(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let guests = fixture.create_guests(5, 0).await;
    let (stale_holders, other_guests) = guests.split_at(1);
    write_and_flush(&stale_holders[0], 0, 4).await;
    let load = start_load(other_guests).await;
    fixture.get_host(0).pause().unwrap();
    fixture.take_over(stale_holders, 1).await;
    fixture.get_host(0).resume().unwrap();

    assert!(await_with_timeout("the previous holder's flush", stale_holders[0].session.flush()).await.is_err());
    wait_for_flushes(&load, 10).await;
    collect_samples(other_guests, await_with_timeout("the end of the load", load.stop()).await).unwrap();
    for guest in other_guests {
        assert!(get_epoch(&fixture, guest).await > guest.disk.epoch, "{} was not re-attached", guest.disk.name);
    }
    fixture.destroy_host(other_guests);
    fixture.take_over(other_guests, 1).await;
}

async fn recovered_host_reattaches_only_disks_that_nobody_opened_or_slept(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let guests = fixture.create_guests(3, 0).await;
    for guest in &guests {
        write_and_flush(guest, 0, 8).await;
        write_blocks(guest, 4, 8).await;
    }
    fixture.get_host(0).pause().unwrap();
    wait_for_recovery(&fixture, 1).await;
    fixture.wake_disk("disk-0", 1, false).await;
    fixture.get_host(1).client().sleep_disk("disk-0").await.unwrap();
    assert_eq!(fixture.get_host(1).client().sleep_disk("disk-2").await.unwrap_err().kind, ErrorKind::UnflushedWrites);
    fixture.get_host(1).client().sleep_or_discard_unflushed("disk-2").await.unwrap();
    fixture.get_host(0).resume().unwrap();

    assert!(await_with_timeout("the flush of disk-2", guests[2].session.flush()).await.is_err());
    // Although disk-0 is asleep again, its guest must not continue.
    assert!(await_with_timeout("the flush of disk-0", guests[0].session.flush()).await.is_err());
    // This flush covers a write from before the pause, which only host-0 has.
    await_with_timeout("the flush of disk-1", guests[1].session.flush()).await.unwrap();
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_outage_seals_nobody() {
    let fixture = Fixture::start(StoreKind::DevStore, 3).await;
    let mut guests = Vec::new();
    for host_index in 0..3 {
        guests.push(fixture.create_guest(&format!("disk-{host_index}"), host_index).await);
    }
    let load = start_load(&guests).await;
    let control = fixture.get_store_control();
    for kind in [FaultKind::DropRequest, FaultKind::SlowDown] {
        control.add_fault(&Fault::new(kind)).await.unwrap();
        tokio::time::sleep(OUTAGE_DURATION).await;
        control.clear_faults().await.unwrap();
        // This includes 5 s of new arrivals, in which a watcher that counted the outage would have sealed a peer.
        wait_for_flushes(&load, 20 * (OUTAGE_DURATION.as_secs().strict_as::<usize>() + 5)).await;
    }
    collect_samples(&guests, load.stop().await).unwrap();
    for guest in &guests {
        assert_eq!(get_epoch(&fixture, guest).await, guest.disk.epoch, "{} was re-attached", guest.disk.name);
    }
    fixture.verify_disks(&guests).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_share_the_takeover_of_a_large_log() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    // Only the last host takes the log for a large one, so no other may start the takeover.
    for _ in 0..4 {
        fixture.cluster.add_host(&["--failure-timeout=1h"]).await.unwrap();
    }
    fixture.cluster.add_host(&["--log-size-target=1M"]).await.unwrap();
    let guests = fixture.create_guests(4, 0).await;
    let load = start_load(&guests).await;
    fixture.destroy_host(&guests);
    load.stop().await;
    fixture.take_over(&guests, 4).await;
    let mut share_count = 0.0;
    for host_index in 1..4 {
        share_count += read_metric(fixture.get_host(host_index).client(), "repacked_shares_total").await;
    }
    assert!(share_count > 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sleep_on_a_stale_holder_resolves_the_name_again() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (holder, peer, control) = (fixture.get_host(0), fixture.get_host(1), fixture.get_store_control());
    holder.client().create_disk("recreated", DISK_SIZE).await.unwrap();
    let attachment = holder.client().wake_disk("recreated", &WakeRequest::default()).await.unwrap();
    fixture.create_guest("moved", 0).await;
    control.add_fault(&Fault::new(FaultKind::InternalError).with_client(holder.access_key_id())).await.unwrap();
    holder.pause().unwrap();
    wait_for_recovery(&fixture, 1).await;
    holder.resume().unwrap();
    peer.client().delete_disk_with("recreated", DiscardQuery { discard_unflushed: true }).await.unwrap();
    let later_guest = fixture.create_guest("recreated", 1).await;
    let request = WakeRequest { discard_unflushed: true, ..WakeRequest::default() };
    let later_attachment = peer.client().wake_disk("moved", &request).await.unwrap();
    let query = SleepQuery { attachment: Some(later_attachment.id), ..SleepQuery::default() };
    let stale_query = SleepQuery { attachment: Some(attachment.id.clone()), ..SleepQuery::default() };

    let heal_during_sleep = async {
        wait_until("the end of the export", async || !attachment.socket_path.exists()).await;
        control.clear_faults().await.unwrap();
    };
    let client = holder.client();
    let (moved, recreated, ()) = tokio::join!(
        client.sleep_attachment("moved", &query),
        client.sleep_attachment("recreated", &stale_query),
        heal_during_sleep
    );
    assert_eq!([moved.unwrap().state, recreated.unwrap().state], [DiskState::Asleep, DiskState::Awake]);
    write_and_flush(&later_guest, 0, 8).await;
}
