//! Files that a mount service has mounted.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use wakedisk_api::{Attachment, DiskState, ErrorKind, WakeRequest};

use super::build_request;
use crate::fixture::*;

mod benchmarks;
mod dependencies;
mod life_cycle;
mod mappings;
mod processes;

const DATA: [u8; 8192] = [7; 8192];

struct AwakeFile {
    attachment: Attachment,
    path: PathBuf,
}

impl AwakeFile {
    /// Creates the disk `name` unless it exists.
    async fn wake(fixture: &Fixture, host_index: usize, name: &str, request: &WakeRequest) -> Self {
        let client = fixture.get_host(host_index).client().clone();
        if client.get_disk_status(name).await.is_err() {
            client.create_disk(name, 1 << 30).await.unwrap();
        }
        let attachment = client.wake_disk(name, request).await.unwrap();
        Self { path: attachment.file_path.clone().unwrap(), attachment }
    }

    fn open(&self) -> File {
        File::options().read(true).write(true).open(&self.path).unwrap()
    }

    /// Opens the file, and writes `DATA` at its start without a flush.
    fn write_unflushed(&self) -> File {
        let file = self.open();
        file.write_all_at(&DATA, 0).unwrap();
        file
    }

    /// Does not `stat` the file, which could wait for a server.
    fn is_removed(&self) -> bool {
        let is_mounted = fs::read_to_string("/proc/self/mounts").unwrap().contains(self.path.to_str().unwrap());
        !is_mounted
            && fs::read_dir(self.path.parent().unwrap()).unwrap().all(|entry| entry.unwrap().path() != self.path)
    }

    async fn wait_until_removed(&self) {
        wait_until("the removal of the file", async || self.is_removed()).await;
    }
}

fn read_data(file: &File, offset: u64) -> [u8; DATA.len()] {
    let mut buffer = [0xff; DATA.len()];
    file.read_exact_at(&mut buffer, offset).unwrap();
    buffer
}

/// Wakes the disk `name` by force on the host with `host_index`, and reads at `offset`.
async fn read_after_forced_wake(fixture: &Fixture, host_index: usize, name: &str, offset: u64) -> [u8; DATA.len()] {
    let request = WakeRequest { force: true, ..build_request(true) };
    read_data(&AwakeFile::wake(fixture, host_index, name, &request).await.open(), offset)
}

fn assert_requests_fail(file: &File) {
    file.sync_data().unwrap_err();
    file.write_at(&DATA, 0).unwrap_err();
    file.read_at(&mut [0], 0).unwrap_err();
}

/// A loop device, which is detached on drop.
struct LoopDevice(String);

impl LoopDevice {
    fn attach(path: &Path) -> Self {
        Self(read_stdout(Command::new("losetup").args(["--find", "--show"]).arg(path)).trim().to_owned())
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        run_command(Command::new("losetup").args(["--detach", &self.0]));
    }
}

test_on_both_stores!(only_a_write_cache_loses_unflushed_writes_with_its_host);

async fn only_a_write_cache_loses_unflushed_writes_with_its_host(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    let default = AwakeFile::wake(&fixture, 0, "default", &build_request(false)).await;
    let cached = AwakeFile::wake(&fixture, 0, "cached", &build_request(true)).await;
    let files = [&default, &cached].map(|awake_file| {
        let file = awake_file.open();
        file.write_all_at(&DATA, 1 << 20).and(file.write_all_at(&DATA, 2 << 20)).unwrap();
        // Firecracker syncs every drive for a snapshot, whatever its cache type.
        file.sync_all().unwrap();
        file.write_all_at(&DATA, 0).unwrap();
        let mode = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&file, mode, 2 << 20, 1 << 20).unwrap();
        file
    });
    fixture.get_host(0).destroy().unwrap();
    files.iter().for_each(assert_requests_fail);
    default.wait_until_removed().await;
    cached.wait_until_removed().await;
    let zeros = [0; DATA.len()];
    for (name, expected) in [("default", [DATA, DATA, zeros]), ("cached", [zeros, DATA, DATA])] {
        for (offset, expected) in [0, 1 << 20, 2 << 20].into_iter().zip(expected) {
            assert_eq!(read_after_forced_wake(&fixture, 1, name, offset).await, expected, "{name} at {offset}");
        }
    }
}

#[tokio::test]
async fn status_shows_the_mode_and_reports_a_single_burst_without_a_flush() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let get_status = async |name| client.get_disk_status(name).await.unwrap().export.unwrap();
    let _default = AwakeFile::wake(&fixture, 0, "default", &build_request(false)).await.write_unflushed();
    let flushing = AwakeFile::wake(&fixture, 0, "flushing", &build_request(true)).await.write_unflushed();
    flushing.sync_data().unwrap();
    assert_eq!(get_status("flushing").await.oldest_unflushed_write_seconds, None);
    flushing.write_all_at(&DATA, 0).unwrap();
    // The flush of an earlier program, such as mkfs, says nothing about the VMM.
    let burst = AwakeFile::wake(&fixture, 0, "burst", &build_request(true)).await;
    burst.write_unflushed().sync_data().unwrap();
    let _burst = burst.write_unflushed();

    wait_until("the report", async || get_status("burst").await.is_missing_flushes).await;
    assert!(get_status("burst").await.oldest_unflushed_write_seconds >= Some(29));
    assert_eq!(read_metric(&client, "guests_without_flushes_total").await, 1.0);
    let text = read_stdout(&mut fixture.build_client_command(0, &["status", "burst"]));
    assert!(
        ["write cache", "oldest unflushed write", "never flushed"].iter().all(|part| text.contains(part)),
        "{text}"
    );
    let status = get_status("default").await;
    assert_eq!((status.is_write_through, status.oldest_unflushed_write_seconds), (true, None));
    assert!(!get_status("flushing").await.is_missing_flushes);
    assert_eq!(client.wake_disk("default", &build_request(true)).await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(client.get_disk_status("default").await.unwrap().disk.state, DiskState::Awake);
}
