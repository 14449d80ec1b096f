//! The life cycle of a file: its opens, its move to another server, and its removal.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rustix::io::Errno;
use wakedisk_block::{BlockDevice, FaultyDevice, MemoryDevice};
use wakedisk_fuse::{FileOptions, Server};

use super::fixture::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

#[test]
fn barrier_waits_for_the_last_close_and_refuses_opens() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (server, file) = fixture.serve_device(&device);
    let second_file = open_file(&fixture.path).unwrap();
    drop(file);
    assert!(fixture.runtime.block_on(server.refuse_opens(SHORT_TIMEOUT)).is_none());
    drop((second_file, open_file(&fixture.path).unwrap()));
    let barrier = fixture.runtime.block_on(server.refuse_opens(TIMEOUT)).unwrap();
    assert_eq!(get_error_number(open_file(&fixture.path)), Errno::BUSY);
    drop(barrier);
    open_file(&fixture.path).unwrap();
}

#[test]
fn kept_session_continues_with_its_opens_and_waiting_requests() {
    let (fixture, device) = (Fixture::start(), Arc::new(FaultyDevice::new(SIZE)));
    let (server, file) = fixture.serve_device(&device);
    device.set_stalled(true);
    let server = std::thread::scope(|scope| {
        let first_write = scope.spawn(|| file.write_all_at(&[1], 0).unwrap());
        fixture.runtime.block_on(device.wait_until_started(1));
        assert!(server.detach().now_or_never().is_none(), "a write is in flight");
        device.set_stalled(false);
        let session = fixture.runtime.block_on(server.detach()).unwrap();
        first_write.join().unwrap();
        drop((session, server));

        scope.spawn(|| file.write_all_at(&[2], 1).unwrap());
        fixture.start_server(fixture.open_session(), device.clone())
    });
    assert_eq!(fixture.runtime.block_on(device.read(0, 2)).unwrap(), [1, 2][..]);
    assert!(fixture.runtime.block_on(server.refuse_opens(SHORT_TIMEOUT)).is_none());
    drop(file);
    assert!(fixture.runtime.block_on(server.refuse_opens(TIMEOUT)).is_some());
}

#[test]
fn file_without_a_server_fails_its_requests_and_is_removed() {
    let fixture = Fixture::start_with_server_timeout(Duration::from_secs(1));
    let (server, file) = fixture.serve_device(&Arc::new(MemoryDevice::new(SIZE)));
    drop(fixture.runtime.block_on(server.detach()).unwrap());
    assert!([Errno::CONNABORTED, Errno::NOTCONN].contains(&get_error_number(file.sync_data())));
    assert_eq!(get_error_number(file.write_at(&[1], 0)), Errno::NOTCONN);
    fixture.wait_until_removed();
}

#[test]
fn next_server_answers_the_requests_of_a_crashed_one_and_knows_its_opens() {
    let (fixture, device) = (Fixture::start(), Arc::new(FaultyDevice::new(SIZE)));
    let (crashing_runtime, session) = (tokio::runtime::Runtime::new().unwrap(), fixture.open_session());
    let options = FileOptions { owner: OWNER, is_mappable: false };
    let server =
        crashing_runtime.block_on(async { Server::start(session, fixture.client.clone(), device.clone(), options) });
    let file = open_file(&fixture.path).unwrap();
    device.set_stalled(true);
    let server = std::thread::scope(|scope| {
        scope.spawn(|| file.write_all_at(&[1], 0).unwrap());
        scope.spawn(|| file.read_exact_at(&mut [0], 1).unwrap());
        fixture.runtime.block_on(device.wait_until_started(2));
        drop((crashing_runtime, server));
        device.set_stalled(false);
        fixture.start_server(fixture.open_session(), device.clone())
    });
    assert_eq!(device.started_count(), 4);
    assert!(fixture.runtime.block_on(server.refuse_opens(SHORT_TIMEOUT)).is_none());
    drop(file);
    assert!(fixture.runtime.block_on(server.refuse_opens(TIMEOUT)).is_some());
}

#[test]
fn server_ends_when_its_file_is_unmounted_and_the_mount_point_accepts_no_write() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (server, file) = fixture.serve_device(&device);
    fixture.runtime.block_on(fixture.client.check_mount(NAME)).unwrap();
    rustix::mount::unmount(&fixture.path, rustix::mount::UnmountFlags::DETACH).unwrap();
    fixture.runtime.block_on(fixture.client.check_mount(NAME)).unwrap_err();
    assert_eq!(get_error_number(open_file(&fixture.path)), Errno::NXIO);
    file.write_all_at(&[1], 0).unwrap();
    drop(file);
    fixture.runtime.block_on(async { tokio::time::timeout(TIMEOUT, server.wait_until_ended()).await }).unwrap();
}

#[test]
fn service_refuses_a_name_that_is_no_plain_file_name() {
    let fixture = Fixture::start();
    for name in ["", ".", "..", "../outside", "a/b", "a\0b", &"a".repeat(65)] {
        let open_error = fixture.runtime.block_on(fixture.client.open_session(name)).err().unwrap();
        let removal_error = fixture.runtime.block_on(fixture.client.remove_file(name)).unwrap_err();
        assert!([open_error, removal_error].iter().all(|error| error.to_string().contains("letters and digits")));
    }
}
