//! What each system call on the file does to the device.

use std::fs::{File, Permissions};
use std::io::{IoSlice, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use rustix::fs::{AtFlags, FallocateFlags, OFlags, StatxFlags, fallocate, statx};
use rustix::io::{Errno, ReadWriteFlags};
use wakedisk_block::{BlockDevice, BlockError, FaultyDevice, MemoryDevice};

use super::fixture::*;

fn read_file(file: &File, offset: u64, length: usize) -> Vec<u8> {
    let mut buffer = vec![0xff; length];
    file.read_exact_at(&mut buffer, offset).unwrap();
    buffer
}

#[test]
fn reads_and_writes_reach_the_device_at_any_alignment_and_size() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    for (offset, length) in [(0, 4096), (5000, 1), (12_345, 200_000), (1 << 24, (3 << 20) + 7), (SIZE - 512, 512)] {
        let data: Vec<u8> = (0..length).map(|index| u8::try_from(index % 251).unwrap() + 1).collect();
        file.write_all_at(&data, offset).unwrap();
        assert_eq!(fixture.runtime.block_on(device.read(offset, length)).unwrap(), data);
        assert_eq!(read_file(&file, offset, length), data);
    }
    // A page cache would return the previous content.
    fixture.runtime.block_on(device.write(0, vec![9; 4096].into())).unwrap();
    assert_eq!(read_file(&file, 0, 4096), [9; 4096]);
    assert_eq!(device.flush_count(), 0);
}

#[test]
fn every_kind_of_sync_flushes_the_device() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    file.sync_all().unwrap();
    file.sync_data().unwrap();
    assert_eq!(device.flush_count(), 2);
    rustix::io::pwritev2(&file, &[IoSlice::new(&[1; 4096])], 0, ReadWriteFlags::DSYNC).unwrap();
    assert_eq!(device.flush_count(), 3);
    // `O_DSYNC` is the lower of the two bits of `O_SYNC`.
    let sync_flags = OFlags::SYNC.bits().cast_signed();
    for (flags, expected_count) in [(sync_flags, 4), (sync_flags & -sync_flags, 5)] {
        let file = File::options().write(true).custom_flags(flags).open(&fixture.path).unwrap();
        file.write_all_at(&[2; 4096], 0).unwrap();
        assert_eq!(device.flush_count(), expected_count);
    }
}

#[test]
fn discard_flushes_the_device_only_through_a_synchronous_descriptor() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let _guards = fixture.serve_device(&device);
    for mode in [FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, FallocateFlags::ZERO_RANGE] {
        for flags in [0, libc::O_DSYNC, libc::O_SYNC] {
            let (file, initial_count) =
                (File::options().write(true).custom_flags(flags).open(&fixture.path).unwrap(), device.flush_count());
            fallocate(&file, mode, 0, 4096).unwrap();
            assert_eq!(device.flush_count() > initial_count, flags != 0, "mode={mode:?} flags={flags:#x}");
        }
    }
}

#[test]
fn late_announcement_of_the_size_changes_no_mapped_byte() {
    let fixture = Fixture::start();
    let (server, file) = fixture.serve_device(&Arc::new(MemoryDevice::new(SIZE)));
    let start_server = |previous: wakedisk_fuse::Server, device| {
        fixture.start_server(fixture.runtime.block_on(previous.detach()).unwrap(), device)
    };
    let device = Arc::new(MemoryDevice::new(2 * SIZE));
    fixture.runtime.block_on(device.write(2 * SIZE - 1, vec![0xab].into())).unwrap();
    let server = start_server(server, device.clone());
    let status = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap();
    assert_eq!(status.stx_size, 2 * SIZE, "the kernel's copy of the size is outdated");
    // SAFETY: nothing changes the file.
    let mapping = unsafe { memmap2::MmapOptions::new().offset(2 * SIZE - 4096).len(4096).map_copy(&file) }.unwrap();
    assert_eq!(mapping[4095], 0xab);
    // The smaller device makes the recorded size differ, as after a resize that was not announced.
    let _server = start_server(start_server(server, Arc::new(MemoryDevice::new(SIZE))), device);
    assert_eq!(*std::hint::black_box(&mapping[4095]), 0xab);
}

#[test]
fn sendfile_and_a_new_mapping_see_every_completed_write_and_discard() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    for value in [1, 2, 0, 3] {
        match value {
            0 => fallocate(&file, FallocateFlags::ZERO_RANGE, 0, 4096).unwrap(),
            _ => file.write_all_at(&[value; 4096], 0).unwrap(),
        }
        let copy = tempfile::tempfile().unwrap();
        rustix::fs::sendfile(&copy, &file, Some(&mut 0), 4096).unwrap();
        assert_eq!(read_file(&copy, 0, 4096), [value; 4096]);
        // SAFETY: nothing changes the file while it is mapped.
        assert_eq!(unsafe { memmap2::MmapOptions::new().len(4096).map_copy(&file) }.unwrap()[..], [value; 4096]);
    }
}

#[test]
fn errors_of_the_device_fail_their_requests_and_no_later_one() {
    let (fixture, device) = (Fixture::start(), Arc::new(FaultyDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    device.set_error(Some(BlockError::Closed("fenced".to_owned())));
    for _ in 0..2 {
        assert_eq!(get_error_number(file.sync_data()), Errno::IO);
        assert_eq!(get_error_number(file.write_at(&[1], 0)), Errno::IO);
        assert_eq!(get_error_number(file.read_at(&mut [0], 0)), Errno::IO);
        assert_eq!(fallocate(&file, FallocateFlags::ZERO_RANGE, 0, 1), Err(Errno::IO));
    }
    device.set_error(None);
    file.sync_data().unwrap();
    assert_eq!(device.memory().flush_count(), 1);
}

#[test]
fn fallocate_zeroes_exactly_its_range() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    for mode in [FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, FallocateFlags::ZERO_RANGE] {
        file.write_all_at(&[1; 10_000], 0).unwrap();
        fallocate(&file, FallocateFlags::empty(), 0, SIZE).unwrap();
        fallocate(&file, mode, 100, 9000).unwrap();
        assert_eq!(read_file(&file, 0, 10_000), [vec![1; 100], vec![0; 9000], vec![1; 900]].concat());
    }
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 2 * SIZE).unwrap();
    assert_eq!(read_file(&file, 0, 10_000), [0; 10_000]);
}

#[test]
fn size_and_owner_cannot_be_changed_through_the_file() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let (_server, mut file) = fixture.serve_device(&device);
    assert_eq!(file.write_at(&[1; 1024], SIZE - 512).unwrap(), 512);
    assert_eq!(get_error_number(file.write_at(&[1], SIZE)), Errno::NOSPC);
    assert_eq!(file.read_at(&mut [0; 1024], SIZE - 512).unwrap(), 512);
    assert_eq!(file.read_at(&mut [0; 1024], SIZE + 1).unwrap(), 0);
    assert_eq!(fallocate(&file, FallocateFlags::empty(), SIZE, 1), Err(Errno::NOSPC));
    assert_eq!(get_error_number(File::create(&fixture.path)), Errno::PERM);
    assert_eq!(get_error_number(file.set_len(2 * SIZE)), Errno::PERM);
    assert_eq!(get_error_number(file.set_permissions(Permissions::from_mode(0o666))), Errno::PERM);
    assert_eq!(get_error_number(std::os::unix::fs::fchown(&file, Some(1), None)), Errno::PERM);
    file.set_len(SIZE).unwrap();
    std::os::unix::fs::fchown(&file, Some(OWNER.user_id), None).unwrap();
    let metadata = file.metadata().unwrap();
    assert_eq!((metadata.len(), metadata.mode(), metadata.uid()), (SIZE, 0o100600, OWNER.user_id));
    assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), SIZE);
}

#[test]
fn only_the_owner_can_open_the_file() {
    let (fixture, device) = (Fixture::start(), Arc::new(MemoryDevice::new(SIZE)));
    let _guards = fixture.serve_device(&device);
    for user_id in [OWNER.user_id, OWNER.user_id + 1] {
        let output = Command::new("head").arg("-c1").arg(&fixture.path).uid(user_id).gid(OWNER.group_id).output();
        assert_eq!(output.unwrap().status.success(), user_id == OWNER.user_id);
    }
}

#[test]
fn stalled_requests_run_concurrently_within_the_memory_limit() {
    const THREAD_COUNT: usize = 300;
    /// With requests of 1 MiB, this is the limit of one connection.
    const EXPECTED_COUNT: usize = 256;
    let (fixture, device) = (Fixture::start(), Arc::new(FaultyDevice::new(SIZE)));
    let (_server, file) = fixture.serve_device(&device);
    device.set_stalled(true);
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let mut buffer = vec![0; (1 << 20) + 4096];
                let start = buffer.as_ptr().align_offset(4096);
                file.read_exact_at(&mut buffer[start..][..1 << 20], 0).unwrap();
            });
        }
        fixture.runtime.block_on(device.wait_until_started(EXPECTED_COUNT));
        std::thread::sleep(std::time::Duration::from_millis(300));
        let started_count = device.started_count();
        device.set_stalled(false);
        assert_eq!(started_count, EXPECTED_COUNT);
    });
    assert_eq!(device.started_count(), THREAD_COUNT);
}
