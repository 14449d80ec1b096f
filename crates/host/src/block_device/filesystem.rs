//! Finds the filesystem that is mounted from a volume.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{Mode, OFlags};

use super::btrfs::{find_btrfs, is_same_btrfs, query_btrfs_id};
use super::device_nodes::send_ioctl;
use super::mounts::{Mount, list_mounts, list_mounts_of_all_processes};
use super::volume::Volume;

const EXT4_IOC_CHECKPOINT: libc::Ioctl = 0x4004_662b;

pub enum Filesystem {
    Absent,
    /// It may be writable, and this process can open none of its mount points.
    Inaccessible,
    Open {
        directory: File,
        is_writable: bool,
        has_ext4_errors: bool,
    },
}

impl Filesystem {
    /// Identifies a mount point by its open descriptor, since a path can name another file.
    pub fn open(volume: &Volume) -> io::Result<Self> {
        let btrfs_path = find_btrfs(volume.number);
        let has_sysfs_entry = has_sysfs_entry(volume)?;
        // Reading every process's mounts is too slow for the common case, a device that only a VMM uses.
        let other_mounts = (has_sysfs_entry || volume.is_stacked).then(list_mounts_of_all_processes);
        let mut is_writable = None;
        for mount in list_mounts()?.into_iter().chain(other_mounts.into_iter().flatten()) {
            if mount.number == volume.number {
                is_writable = Some(mount.is_writable);
            } else if btrfs_path.is_none() || !mount.is_btrfs() {
                continue;
            }
            let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let Ok(directory) = rustix::fs::open(&mount.target, flags, Mode::empty()).map(File::from) else { continue };
            let is_match = match &btrfs_path {
                Some(path) => query_btrfs_id(&directory).is_some_and(|id| path.ends_with(id)),
                None => directory.metadata().is_ok_and(|metadata| metadata.dev() == volume.number),
            };
            if is_match {
                let has_ext4_errors = has_ext4_errors(volume);
                return Ok(Self::Open { directory, is_writable: mount.is_writable, has_ext4_errors });
            }
        }
        Ok(if is_writable.unwrap_or(has_sysfs_entry) { Self::Inaccessible } else { Self::Absent })
    }

    /// Writes an open filesystem back. Also returns an earlier writeback error that no `syncfs` has returned yet.
    pub fn sync_all(&self) -> io::Result<()> {
        let Self::Open { directory, is_writable, has_ext4_errors } = self else { return Ok(()) };
        rustix::fs::syncfs(directory)?;
        // A filesystem that an error has stopped keeps its dirty pages, and its `syncfs` can succeed.
        let (result, expected_error) = match (is_writable, has_ext4_errors) {
            (false, _) => (rustix::fs::fsync(directory).map_err(io::Error::from), libc::EROFS),
            // The ext4 of Linux 6.1 still counts as writable then. A checkpoint fails if its journal is aborted.
            (true, true) => (send_ioctl(directory, EXT4_IOC_CHECKPOINT, 0), libc::EIO),
            (true, false) => return Ok(()),
        };
        result.or_else(|error| if error.raw_os_error() == Some(expected_error) { Err(error) } else { Ok(()) })
    }
}

/// A filesystem that only another mount namespace has counts as writable. Sends no request to any device.
pub fn has_writable_filesystem(volume: &Volume) -> io::Result<bool> {
    let is_own_btrfs = |mount: &Mount| {
        mount.is_btrfs() && rustix::fs::stat(&mount.source).is_ok_and(|stat| is_same_btrfs(volume.number, stat.st_rdev))
    };
    match list_mounts()?.iter().find(|mount| mount.number == volume.number || is_own_btrfs(mount)) {
        Some(mount) => Ok(mount.is_writable),
        None => has_sysfs_entry(volume),
    }
}

/// Returns whether `volume` has a mounted ext4 whose superblock records an error, possibly of an earlier mount.
pub fn has_ext4_errors(volume: &Volume) -> bool {
    fs::read_to_string(format!("/sys/fs/ext4/{}/errors_count", volume.name)).is_ok_and(|text| text.trim() != "0")
}

fn has_sysfs_entry(volume: &Volume) -> io::Result<bool> {
    let has_entry = fs::read_dir("/sys/fs")?.flatten().any(|entry| entry.path().join(&volume.name).exists());
    Ok(has_entry || find_btrfs(volume.number).is_some())
}
