//! The block devices through which writes can reach a host block device, according to sysfs.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::Dev;

use super::btrfs::is_same_btrfs;
use super::device_nodes::{format_sysfs_path, open_device_beside, read_device_number, read_name};
use super::loop_device::LoopDevice;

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
    pub fn list_all(number: Dev, loop_devices: &[LoopDevice]) -> anyhow::Result<Vec<Self>> {
        let mut volumes = Vec::new();
        Self::collect_tree(&format_sysfs_path(number), false, loop_devices, &mut volumes)?;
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
        let (own_devices, other_devices): (Vec<_>, Vec<_>) = (loop_devices.iter().cloned()).partition(|device| {
            device.backing_numbers.iter().any(|&other| other == number || is_same_btrfs(number, other))
        });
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

    /// Returns whether it is a loop device, or writes to one through the device-mapper or md.
    pub fn depends_on_loop_device(&self) -> bool {
        self.is_loop_device() || has_loop_device_below(&format_sysfs_path(self.number))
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

fn has_loop_device_below(sysfs_path: &Path) -> bool {
    let mut entries = fs::read_dir(sysfs_path.join("slaves")).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().starts_with("loop") || has_loop_device_below(&entry.path()))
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
