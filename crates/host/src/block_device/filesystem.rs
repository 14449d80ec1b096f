//! Finds the filesystem that is mounted from a volume.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fsconfig_set_flag, fspick};

use super::btrfs::{find_btrfs, is_same_btrfs, query_btrfs_id};
use super::device_nodes::send_ioctl;
use super::mounts::{Mount, list_mounts, list_mounts_of_all_processes, read_mounts};
use super::volume::Volume;

const EXT4_IOC_CHECKPOINT: libc::Ioctl = 0x4004_662b;

pub enum Filesystem {
    Absent,
    /// It may be writable, and this process can open none of its mount points.
    Inaccessible,
    Open {
        directory: File,
        is_writable: bool,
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
                return Ok(Self::Open { directory, is_writable: mount.is_writable });
            }
        }
        Ok(if is_writable.unwrap_or(has_sysfs_entry) { Self::Inaccessible } else { Self::Absent })
    }

    /// Writes an open filesystem back. Also returns an earlier writeback error that no `syncfs` has returned yet.
    pub fn sync_all(&self) -> io::Result<()> {
        let Self::Open { directory, .. } = self else { return Ok(()) };
        Ok(rustix::fs::syncfs(directory)?)
    }

    /// Fails if an error has stopped the filesystem. It then keeps its dirty pages, and its `syncfs` can succeed.
    pub fn check_running(&self, volume: &Volume) -> anyhow::Result<()> {
        const MESSAGE: &str = "an error has stopped it";
        ensure!(!is_remounted_by_error(volume)?, MESSAGE);
        let result = match self {
            Self::Open { directory, is_writable: false } => match rustix::fs::fsync(directory) {
                Err(error @ rustix::io::Errno::ROFS) => Err(error.into()),
                _ => Ok(()),
            },
            // The ext4 of Linux 6.1 still counts as writable then. Only a checkpoint, which needs a journal, shows that
            // the errors are of an earlier mount.
            Self::Open { directory, .. } if read_ext4_counter(volume, "errors_count") > 0 => {
                let options = read_ext4_options(volume);
                match send_ioctl(directory, EXT4_IOC_CHECKPOINT, 0) {
                    Err(error) if error.raw_os_error() != Some(libc::EIO) && !options.contains("errors=remount-ro") => {
                        Ok(())
                    }
                    result => result,
                }
            }
            _ => Ok(()),
        };
        result.context(MESSAGE)
    }
}

/// Ends the background initialization of the inode tables and block bitmaps of `volume`'s ext4, until its next mount.
/// Does nothing unless the ext4 is writable, accessible and without recorded errors.
pub fn stop_lazy_initialization(volume: &Volume) -> io::Result<()> {
    let is_enabled = read_ext4_options(volume).lines().any(|option| option.starts_with("init_itable"));
    if !is_enabled || read_ext4_counter(volume, "errors_count") > 0 {
        return Ok(());
    }
    // A reconfiguration without the flag `ro` would make a read-only ext4 writable.
    let Filesystem::Open { directory, is_writable: true } = Filesystem::open(volume)? else { return Ok(()) };
    // Unlike `mount` with `MS_REMOUNT`, this keeps the flags of the mount and the superblock.
    let context = fspick(&directory, "", FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC)?;
    fsconfig_set_flag(&context, "noinit_itable")?;
    Ok(fsconfig_reconfigure(&context)?)
}

/// Returns one option per line, including the defaults, or nothing if `volume` has no mounted ext4.
fn read_ext4_options(volume: &Volume) -> String {
    fs::read_to_string(format!("/proc/fs/ext4/{}/options", volume.name)).unwrap_or_default()
}

/// `errors=remount-ro` makes only the superblock read-only, whereas `mount` also sets the flag of one mount.
/// A service's namespace has copies with other flags, so the mounts of process 1 take precedence.
/// A deliberate remount through a mount that neither process lists gives the same flags, so `errors_count` must be
/// nonzero too. Only ext4 has that counter.
fn is_remounted_by_error(volume: &Volume) -> io::Result<bool> {
    if read_ext4_counter(volume, "errors_count") == 0 {
        return Ok(false);
    }
    let is_match = |mount: &Mount| {
        !mount.is_writable
            && !mount.has_read_only_flag
            && mount.get_option("errors").is_some_and(|value| value == "remount-ro")
    };
    for mut mounts in [read_mounts(Path::new("/proc/1")).unwrap_or_default(), list_mounts()?] {
        mounts.retain(|mount| mount.number == volume.number);
        if !mounts.is_empty() {
            return Ok(mounts.iter().all(is_match));
        }
    }
    Ok(false)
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

pub fn has_ext4(volume: &Volume) -> bool {
    Path::new("/sys/fs/ext4").join(&volume.name).exists()
}

/// Returns 0 if `volume` has no mounted ext4. `errors_count` includes the errors of earlier mounts.
pub fn read_ext4_counter(volume: &Volume, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/sys/fs/ext4/{}/{name}", volume.name)).unwrap_or_default();
    text.trim().parse().unwrap_or(0)
}

fn has_sysfs_entry(volume: &Volume) -> io::Result<bool> {
    let has_entry = fs::read_dir("/sys/fs")?.flatten().any(|entry| entry.path().join(&volume.name).exists());
    Ok(has_entry || find_btrfs(volume.number).is_some())
}
