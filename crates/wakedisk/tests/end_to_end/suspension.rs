//! Disks whose guests wait for their host to restart.

use wakedisk_api::{Attachment, DiskState, DrainQuery, ErrorKind, Protocol, SleepQuery, WakeRequest};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind, read_stdout};
use crate::restart::{DATA, assert_refused, connect_client, wait_until_resumed, write_unflushed};

/// Starts two hosts, and stops the first while its guest has `DATA` unflushed.
async fn start_with_suspended_disk() -> (Fixture, Attachment) {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    assert!(fixture.get_host(0).terminate().await.unwrap().success());
    (fixture, attachment)
}

async fn assert_has_data(attachment: &Attachment) {
    assert_eq!(connect_client(attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test]
async fn suspended_disk_refuses_changes_allows_snapshots_and_gc_and_resumes() {
    let (fixture, attachment) = start_with_suspended_disk().await;
    let (peer, name) = (fixture.get_host(1), &*attachment.disk);
    let client = peer.client();
    let run_command = |args: &[&str]| read_stdout(&mut fixture.build_client_command(1, args));
    client.create_snapshot(name, "snapshot").await.unwrap();
    for (error, expected_kind) in [
        (client.wake_disk(name, &WakeRequest::default()).await.unwrap_err(), ErrorKind::HeldElsewhere),
        (client.delete_disk(name).await.unwrap_err(), ErrorKind::Conflict),
        (client.restore_snapshot(name, "snapshot").await.unwrap_err(), ErrorKind::Conflict),
        (client.resize_disk(name, 2 * DISK_SIZE).await.unwrap_err(), ErrorKind::Conflict),
        (client.set_limits(name, Default::default()).await.unwrap_err(), ErrorKind::Conflict),
    ] {
        assert!(error.kind == expected_kind && error.message.contains("is suspended"), "{error:?}");
    }
    client.create_fork("fork", name, "snapshot").await.unwrap();
    client.delete_snapshot(name, "snapshot").await.unwrap();
    let fork = client.wake_disk("fork", &WakeRequest::default()).await.unwrap();
    assert_has_data(&fork).await;
    client.sleep_attachment(name, &SleepQuery { attachment: Some(fork.id), ..SleepQuery::default() }).await.unwrap();
    run_command(&["gc"]);
    run_command(&["fsck"]);

    let disk = client.get_disk_status(name).await.unwrap().disk;
    assert_eq!((disk.state, disk.host.as_deref(), disk.content_version), (DiskState::Suspended, Some("host-0"), None));
    assert!(run_command(&["list"]).contains("suspended  host-0"));
    assert!(run_command(&["status", name]).contains("suspended"));
    fixture.get_host(0).restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(client.get_disk_status(name).await.unwrap().disk.state, DiskState::Awake);
    assert_has_data(&attachment).await;
}

#[tokio::test]
async fn sleep_ends_the_suspension_of_a_host_that_never_returns() {
    let (fixture, attachment) = start_with_suspended_disk().await;
    let peer = fixture.get_host(1);
    let query = SleepQuery { attachment: Some(attachment.id), ..SleepQuery::default() };
    let disk = peer.client().sleep_attachment(&attachment.disk, &query).await.unwrap();
    assert_eq!((disk.state, disk.host, disk.content_version.is_some()), (DiskState::Asleep, None, true));
    peer.client().delete_disk(&attachment.disk).await.unwrap();
}

#[tokio::test]
async fn host_that_lost_its_journals_wakes_its_suspended_disks_without_force() {
    let (fixture, attachment) = start_with_suspended_disk().await;
    fixture.get_host(0).power_off();
    let host = fixture.get_host(0);
    host.restart().await.unwrap();
    assert_eq!(host.client().get_disk_status(&attachment.disk).await.unwrap().disk.state, DiskState::Suspended);
    assert_has_data(&host.client().wake_disk(&attachment.disk, &WakeRequest::default()).await.unwrap()).await;
    assert_refused(&attachment);
}

#[tokio::test]
async fn drain_ends_the_attachments_of_earlier_processes() {
    let (fixture, attachment) = start_with_suspended_disk().await;
    fixture.get_host(0).power_off();
    let host = fixture.get_host(0);
    host.restart().await.unwrap();
    let _guests = [fixture.create_guest("crashed", 0).await, fixture.create_guest("other", 1).await];
    host.power_off();
    host.restart().await.unwrap();

    let query = DrainQuery { discard_unflushed: true };
    let report = fixture.get_host(1).client().drain_with_query(host.name(), query).await.unwrap();
    assert!(report.slept_disks.contains(&attachment.disk), "{report:?}");
    for disk in host.client().list_all_disks().await.unwrap() {
        assert_eq!(disk.state, if disk.name == "other" { DiskState::Awake } else { DiskState::Asleep }, "{disk:?}");
    }
}

#[tokio::test]
async fn automatic_placement_leaves_a_suspended_disk_to_its_host() {
    let (fixture, attachment) = start_with_suspended_disk().await;
    fixture.get_host(0).power_off();
    let (peer, request) = (fixture.get_host(1), WakeRequest { on: Some("auto".into()), ..WakeRequest::default() });
    assert_eq!(peer.client().wake_disk(&attachment.disk, &request).await.unwrap_err().kind, ErrorKind::HeldElsewhere);
    fixture.get_host(0).restart().await.unwrap();
    // The other host now has fewer disks.
    let _guest = fixture.create_guest("other", 0).await;
    assert_eq!(peer.client().wake_disk(&attachment.disk, &request).await.unwrap().host, "host-0");
}
