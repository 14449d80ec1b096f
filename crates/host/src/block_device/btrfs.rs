//! Identifies a btrfs, which has several member devices and an anonymous device number.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use rustix::fs::Dev;

use super::device_nodes::{read_device_number, read_name};

const BTRFS_IOC_FS_INFO: libc::Ioctl = 0x8400_941f_u32 as libc::Ioctl;
/// The size of `struct btrfs_ioctl_fs_info_args` in units of 16 bytes. The second is `fsid`.
const BTRFS_INFO_LENGTH: usize = 64;

pub fn is_same_btrfs(first_number: Dev, second_number: Dev) -> bool {
    find_btrfs(first_number).is_some_and(|filesystem| find_btrfs(second_number) == Some(filesystem))
}

/// Returns the sysfs directory of the mounted btrfs that uses the device `number`.
pub fn find_btrfs(number: Dev) -> Option<PathBuf> {
    let name = read_name(number)?;
    let mut paths = fs::read_dir("/sys/fs/btrfs").ok()?.flatten().map(|entry| entry.path());
    paths.find(|path| path.join("devices").join(&name).exists())
}

/// Returns any device of the btrfs that contains `directory`.
pub fn query_btrfs_member(directory: &File) -> Option<Dev> {
    let entries = fs::read_dir(format!("/sys/fs/btrfs/{}/devices", query_btrfs_id(directory)?)).ok()?;
    entries.flatten().find_map(|entry| read_device_number(&entry.path()).ok())
}

/// Returns the UUID of the btrfs that contains `directory`, in the format of sysfs.
pub fn query_btrfs_id(directory: &File) -> Option<String> {
    let mut info = [0_u128; BTRFS_INFO_LENGTH];
    // SAFETY: `info` has the size and alignment of the structure that the request reads and writes.
    let result = unsafe { libc::ioctl(directory.as_raw_fd(), BTRFS_IOC_FS_INFO, info.as_mut_ptr()) };
    let digits = format!("{:032x}", u128::from_be(info[1]));
    (result == 0).then(|| [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-"))
}
