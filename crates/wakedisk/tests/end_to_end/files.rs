//! Disks that are served as files.

use wakedisk_api::{DiskState, ErrorKind, Protocol, WakeRequest};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind};

mod privileged;

fn build_request(write_cache: bool) -> WakeRequest {
    WakeRequest { protocol: Protocol::File, write_cache, ..WakeRequest::default() }
}

#[tokio::test]
async fn refused_wake_names_its_cause_and_leaves_the_disk_asleep() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let socket_path = fixture.cluster.directory().join("absent.sock").display().to_string();
    let client = fixture.cluster.add_host(&["--mount-socket", &socket_path]).await.unwrap().client().clone();
    let epoch = client.create_disk("disk", DISK_SIZE).await.unwrap().disk.epoch;
    for (request, expected) in [
        (build_request(false), &*format!("cannot reach the mount service at {socket_path}")),
        (WakeRequest { protocol: Protocol::BlockDevice, ..WakeRequest::default() }, "use `--protocol file`"),
        (WakeRequest { write_cache: true, ..WakeRequest::default() }, "only for protocol file"),
        (WakeRequest { mappable: true, ..WakeRequest::default() }, "only for protocol file"),
    ] {
        let error = client.wake_disk("disk", &request).await.unwrap_err();
        assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains(expected), "{error}");
    }
    let disk = client.get_disk_status("disk").await.unwrap().disk;
    assert_eq!((disk.state, disk.epoch), (DiskState::Asleep, epoch));
}
