//! Finds the device that a loop device writes to. sysfs does not list a loop device as its holder.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Dev, FileType, StatxFlags};

use super::device_nodes::{open_device_beside, read_device_number};
use super::mounts::list_mounts;

const LOOP_GET_STATUS64: libc::Ioctl = 0x4c05;
/// The size of `struct loop_info64` in words. It begins with `lo_device`, `lo_inode` and `lo_rdevice`.
const LOOP_INFO_WORD_COUNT: usize = 29;

#[derive(Clone)]
pub struct LoopDevice {
    pub sysfs_path: PathBuf,
    /// The device that is or contains the backing file. For a btrfs, it is any member.
    pub backing_number: Dev,
}

/// With `node_path`, opens beside it each loop device whose backing file this process cannot see. That can wait for I/O.
pub fn list_loop_devices(node_path: Option<&Path>) -> anyhow::Result<Vec<LoopDevice>> {
    let describe_device = |sysfs_path: PathBuf| {
        Some(LoopDevice { backing_number: find_backing_number(&sysfs_path, node_path)?, sysfs_path })
    };
    Ok(fs::read_dir("/sys/block")?.flatten().filter_map(|entry| describe_device(entry.path())).collect())
}

fn find_backing_number(sysfs_path: &Path, node_path: Option<&Path>) -> Option<Dev> {
    let text = fs::read(sysfs_path.join("loop/backing_file")).ok()?;
    let backing_path = PathBuf::from(&*String::from_utf8_lossy(text.trim_ascii_end()));
    // The flag avoids a request to a network filesystem.
    let stat_path =
        |path| rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::MNT_ID).ok();
    let number = match stat_path(backing_path.as_path()) {
        Some(stat) if FileType::from_raw_mode(stat.stx_mode.into()) == FileType::BlockDevice => {
            rustix::fs::makedev(stat.stx_rdev_major, stat.stx_rdev_minor)
        }
        Some(stat) => rustix::fs::makedev(stat.stx_dev_major, stat.stx_dev_minor),
        None => query_backing_number(sysfs_path, node_path?)?,
    };
    if rustix::fs::major(number) != 0 {
        return Some(number);
    }
    // Each subvolume of a btrfs has an anonymous device number, so only its mount names a device.
    let mount_id = backing_path.ancestors().find_map(stat_path)?.stx_mnt_id;
    let source = list_mounts().ok()?.into_iter().find(|mount| mount.id == mount_id)?.btrfs_source?;
    Some(rustix::fs::stat(source).ok()?.st_rdev)
}

fn query_backing_number(sysfs_path: &Path, node_path: &Path) -> Option<Dev> {
    let file = open_device_beside(read_device_number(sysfs_path).ok()?, node_path).ok()?;
    let mut info = [0_u64; LOOP_INFO_WORD_COUNT];
    // SAFETY: `info` has the size and alignment of the `struct loop_info64` that the request writes.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), LOOP_GET_STATUS64, info.as_mut_ptr()) };
    let [filesystem_number, _, device_number, ..] = info;
    (result == 0).then_some(if device_number == 0 { filesystem_number } else { device_number })
}
