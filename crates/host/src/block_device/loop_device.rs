//! Finds the device that a loop device writes to. sysfs does not list a loop device as its holder.

use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io, iter, thread};

use rustix::fs::{AtFlags, CWD, Dev, FileType, StatxFlags, major, makedev};

use super::btrfs::find_btrfs;
use super::device_nodes::{open_device_beside, read_device_number};
use super::mounts::list_mounts;

const LOOP_GET_STATUS64: libc::Ioctl = 0x4c05;
/// The size of `struct loop_info64` in words. It begins with `lo_device`, `lo_inode` and `lo_rdevice`.
const LOOP_INFO_WORD_COUNT: usize = 29;
/// `LOOP_GET_STATUS64` waits for the backing file's filesystem, which can be an unrelated one that has stalled.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// These write to memory or to a server. Any other type with an anonymous device number may write to a block device.
const DEVICELESS_FILESYSTEM_TYPES: [&str; 10] =
    ["tmpfs", "ramfs", "rootfs", "devtmpfs", "nfs", "nfs4", "cifs", "smb3", "ceph", "9p"];

#[derive(Clone)]
pub struct LoopDevice {
    pub sysfs_path: PathBuf,
    pub number: Dev,
    /// The device that is or contains the backing file. For a btrfs, it is any member.
    pub backing_number: Option<Dev>,
    /// Whether it is certain that it writes to no device but `backing_number`.
    pub is_resolved: bool,
}

/// The identity of a backing file.
#[derive(Clone, Copy, PartialEq)]
struct FileId {
    /// The `st_rdev` of a block device, and the `st_dev` of a regular file.
    number: Dev,
    inode: u64,
}

/// Returns the loop devices with the `backing_number` of their backing paths, which can name other files here.
pub fn list_loop_devices() -> io::Result<Vec<LoopDevice>> {
    let mut devices = list_attached_devices()?;
    for device in &mut devices {
        device.backing_number = stat_backing_path(&device.sysfs_path).and_then(|(_, number)| number);
    }
    Ok(devices)
}

/// Like [`list_loop_devices`], but also opens each device beside `node_path` and asks the kernel for its backing file.
/// The thread for a device that does not answer within [`QUERY_TIMEOUT`] continues.
pub fn query_loop_devices(node_path: &Path) -> io::Result<Vec<LoopDevice>> {
    let mut devices = list_attached_devices()?;
    let (sender, receiver) = mpsc::channel();
    for (index, mut device) in devices.iter().cloned().enumerate() {
        let (sender, node_path) = (sender.clone(), node_path.to_owned());
        thread::Builder::new().spawn(move || {
            let path_result = stat_backing_path(&device.sysfs_path);
            device.backing_number = path_result.and_then(|(_, number)| number);
            let _ = sender.send((index, device.clone()));
            if let Some(file_id) = query_backing_file(device.number, &node_path) {
                device.backing_number = match path_result {
                    Some((path_id, number)) if path_id == file_id => number,
                    _ => (major(file_id.number) != 0).then_some(file_id.number),
                };
                device.is_resolved = device.backing_number.is_some() || is_deviceless_filesystem(file_id.number);
                let _ = sender.send((index, device));
            }
        })?;
    }
    drop(sender);
    let deadline = Instant::now() + QUERY_TIMEOUT;
    let receive_result = || receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
    iter::from_fn(receive_result).for_each(|(index, device)| devices[index] = device);
    Ok(devices)
}

impl LoopDevice {
    pub fn is_writable(&self) -> bool {
        fs::read(self.sysfs_path.join("ro")).is_ok_and(|text| text.starts_with(b"0"))
    }
}

pub fn is_attached(sysfs_path: &Path) -> bool {
    sysfs_path.join("loop").exists()
}

fn list_attached_devices() -> io::Result<Vec<LoopDevice>> {
    let describe_device = |sysfs_path: PathBuf| {
        let number = read_device_number(&sysfs_path).ok()?;
        Some(LoopDevice { sysfs_path, number, backing_number: None, is_resolved: false })
    };
    let paths = fs::read_dir("/sys/block")?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| is_attached(path)).filter_map(describe_device).collect())
}

/// Returns the file that the backing path names for this process, and the device that is or contains that file.
fn stat_backing_path(sysfs_path: &Path) -> Option<(FileId, Option<Dev>)> {
    let text = fs::read(sysfs_path.join("loop/backing_file")).ok()?;
    let mask = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID;
    // The flag avoids a request to a network filesystem.
    let stat = rustix::fs::statx(CWD, OsStr::from_bytes(text.trim_ascii_end()), AtFlags::STATX_DONT_SYNC, mask).ok()?;
    let number = match FileType::from_raw_mode(stat.stx_mode.into()) {
        FileType::BlockDevice => makedev(stat.stx_rdev_major, stat.stx_rdev_minor),
        _ => makedev(stat.stx_dev_major, stat.stx_dev_minor),
    };
    let backing_number = if major(number) != 0 { Some(number) } else { find_btrfs_member(stat.stx_mnt_id) };
    Some((FileId { number, inode: stat.stx_ino }, backing_number))
}

/// Each subvolume of a btrfs has an anonymous device number, so only its mount names a device.
fn find_btrfs_member(mount_id: u64) -> Option<Dev> {
    let mount = list_mounts().ok()?.into_iter().find(|mount| mount.id == mount_id && mount.is_btrfs())?;
    Some(rustix::fs::stat(mount.source).ok()?.st_rdev).filter(|&number| find_btrfs(number).is_some())
}

fn is_deviceless_filesystem(number: Dev) -> bool {
    let mounts = list_mounts().unwrap_or_default();
    mounts.iter().any(|mount| mount.number == number && DEVICELESS_FILESYSTEM_TYPES.contains(&&*mount.filesystem_type))
}

fn query_backing_file(number: Dev, node_path: &Path) -> Option<FileId> {
    let file = open_device_beside(number, node_path).ok()?;
    let mut info = [0_u64; LOOP_INFO_WORD_COUNT];
    // SAFETY: `info` has the size and alignment of the `struct loop_info64` that the request writes.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), LOOP_GET_STATUS64, info.as_mut_ptr()) };
    let [filesystem_number, inode, device_number, ..] = info;
    (result == 0)
        .then_some(FileId { number: if device_number == 0 { filesystem_number } else { device_number }, inode })
}
