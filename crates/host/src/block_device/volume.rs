//! The block devices through which writes can reach a host block device, according to sysfs.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::Dev;

use super::device_nodes::{open_device_beside, read_device_number};
use super::loop_device::{LoopDevice, list_loop_devices};
use super::mounts::{Mount, list_mounts};

/// The indexes of `write sectors` and `discard sectors` in a block device's `stat` file.
const WRITE_STAT_INDEXES: [usize; 2] = [6, 13];
const WRITE_REQUEST_STAT_INDEX: usize = 4;

/// A block device with its own page cache, and possibly a filesystem.
pub struct Volume {
    pub number: Dev,
    /// The kernel's name, such as `nbd0p1` or `dm-0`.
    pub name: String,
    /// Whether it is neither the host block device nor a partition of it.
    pub is_stacked: bool,
}

impl Volume {
    /// Returns the device `number`, its partitions and the devices stacked on either. Each precedes those that it writes to.
    /// See [`list_loop_devices`] for `node_path`.
    pub fn list_all(number: Dev, node_path: Option<&Path>) -> anyhow::Result<Vec<Self>> {
        let mut volumes = Vec::new();
        Self::collect_tree(&format_sysfs_path(number), false, &list_loop_devices(node_path)?, &mut volumes)?;
        Ok(volumes)
    }

    fn collect_tree(
        path: &Path,
        is_stacked: bool,
        loop_devices: &[LoopDevice],
        volumes: &mut Vec<Self>,
    ) -> anyhow::Result<()> {
        let number = read_device_number(path)?;
        for entry in fs::read_dir(path.join("holders"))? {
            Self::collect_tree(&entry?.path(), true, loop_devices, volumes)?;
        }
        // Recursing with only the other loop devices prevents a cycle.
        let (own_devices, other_devices): (Vec<_>, Vec<_>) = (loop_devices.iter().cloned())
            .partition(|device| device.backing_number == number || is_same_btrfs(number, device.backing_number));
        for device in own_devices {
            Self::collect_tree(&device.sysfs_path, true, &other_devices, volumes)?;
        }
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            if path.join("partition").exists() {
                Self::collect_tree(&path, is_stacked, loop_devices, volumes)?;
            }
        }
        volumes.push(Self { number, name: read_name(number).context("sysfs has no such device")?, is_stacked });
        Ok(())
    }

    pub fn open_beside(&self, node_path: &Path) -> anyhow::Result<File> {
        open_device_beside(self.number, node_path).with_context(|| format!("cannot open {}", self.name))
    }

    pub fn is_loop_device(&self) -> bool {
        self.name.starts_with("loop")
    }

    fn list_own_mounts(&self) -> io::Result<Vec<Mount>> {
        let is_own_btrfs = |source| rustix::fs::stat(source).is_ok_and(|stat| is_same_btrfs(self.number, stat.st_rdev));
        let (number, mut mounts) = (format_number(self.number), list_mounts()?);
        mounts.retain(|mount| mount.device == number || mount.btrfs_source.clone().is_some_and(is_own_btrfs));
        Ok(mounts)
    }

    /// A filesystem that only another mount namespace has counts as writable.
    pub fn has_writable_filesystem(&self) -> anyhow::Result<bool> {
        if let Some(mount) = self.list_own_mounts()?.first() {
            return Ok(mount.is_writable);
        }
        let has_entry = fs::read_dir("/sys/fs")?.flatten().any(|entry| entry.path().join(&self.name).exists());
        Ok(has_entry || find_btrfs(self.number).is_some())
    }

    /// Opens a mount point of the btrfs that uses it, if there is one. `BLKFLSBUF` does not find that filesystem.
    pub fn open_btrfs(&self) -> anyhow::Result<Option<File>> {
        if find_btrfs(self.number).is_none() {
            return Ok(None);
        }
        let directory = self.list_own_mounts()?.iter().find_map(|mount| File::open(&mount.target).ok());
        directory.map(Some).with_context(|| {
            format!("{} has a mounted btrfs, and the host daemon can open none of its mount points", self.name)
        })
    }

    /// Returns a text that changes with every counted write, and differs for a later device with the same name.
    pub fn read_write_version(&self) -> Option<String> {
        let inode = fs::metadata(format_sysfs_path(self.number)).ok()?.ino();
        Some(format!("{inode} {}", read_written_sector_count(self.number).ok()?))
    }

    /// Returns the number of its write requests, which includes flush requests.
    pub fn read_write_request_count(&self) -> Option<u64> {
        sum_stat_fields(self.number, &[WRITE_REQUEST_STAT_INDEX]).ok()
    }
}

/// Returns whether the kernel updates [`read_written_sector_count`] for the device `number`.
pub fn has_statistics(number: Dev) -> bool {
    fs::read(format_iostats_path(number)).is_ok_and(|text| text.starts_with(b"1"))
}

/// Only root may do this.
pub fn set_statistics(number: Dev, is_enabled: bool) -> io::Result<()> {
    fs::write(format_iostats_path(number), u8::from(is_enabled).to_string())
}

fn format_iostats_path(number: Dev) -> PathBuf {
    format_sysfs_path(number).join("queue/iostats")
}

/// Returns the sectors of all writes and discards that the device `number` has completed or failed.
pub fn read_written_sector_count(number: Dev) -> anyhow::Result<u64> {
    sum_stat_fields(number, &WRITE_STAT_INDEXES)
}

fn sum_stat_fields(number: Dev, indexes: &[usize]) -> anyhow::Result<u64> {
    let text = fs::read_to_string(format_sysfs_path(number).join("stat"))?;
    let read_field = |&index| Ok(text.split_whitespace().nth(index).context("`stat` is too short")?.parse::<u64>()?);
    indexes.iter().map(read_field).sum()
}

fn is_same_btrfs(first_number: Dev, second_number: Dev) -> bool {
    find_btrfs(first_number).is_some_and(|filesystem| find_btrfs(second_number) == Some(filesystem))
}

/// Returns the sysfs directory of the mounted btrfs that uses the device `number`.
fn find_btrfs(number: Dev) -> Option<PathBuf> {
    let name = read_name(number)?;
    let mut paths = fs::read_dir("/sys/fs/btrfs").ok()?.flatten().map(|entry| entry.path());
    paths.find(|path| path.join("devices").join(&name).exists())
}

fn read_name(number: Dev) -> Option<String> {
    Some(fs::canonicalize(format_sysfs_path(number)).ok()?.file_name()?.to_str()?.to_owned())
}

fn format_number(number: Dev) -> String {
    format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number))
}

fn format_sysfs_path(number: Dev) -> PathBuf {
    Path::new("/sys/dev/block").join(format_number(number))
}
