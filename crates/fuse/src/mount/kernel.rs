//! The system calls that create and remove a mount. None sends a request to its server, which may be stalled.

use std::ffi::CString;
use std::fs::{self, DirBuilder, Permissions};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::process::{getegid, geteuid};
use rustix::thread::CapabilitySet;
use wakedisk_export::SharedFd;

use crate::protocol::{FILE_MODE, MAX_TRANSFER_SIZE};

const FUSE_DEVICE: &str = "/dev/fuse";

fn open_connection() -> anyhow::Result<OwnedFd> {
    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    rustix::fs::open(FUSE_DEVICE, flags, Mode::empty()).with_context(|| format!("cannot open {FUSE_DEVICE}"))
}

pub fn check_support() -> anyhow::Result<()> {
    let capabilities = rustix::thread::capabilities(None)?.effective;
    ensure!(capabilities.contains(CapabilitySet::SYS_ADMIN), "mounting a file requires CAP_SYS_ADMIN");
    open_connection().map(drop)
}

/// Mounts a new file at `path`, which must not exist, and returns its connection.
pub fn mount_file(path: &Path) -> anyhow::Result<SharedFd> {
    let (connection, directory) = (open_connection()?, path.parent().context("the path has no directory")?);
    DirBuilder::new().recursive(true).mode(0o711).create(directory)?;
    fs::set_permissions(directory, Permissions::from_mode(0o711))?;
    // Nobody can open a socket's inode, so a process that does not see the mount cannot write to the mount point instead.
    rustix::fs::mknodat(CWD, path, FileType::Socket, Mode::empty(), 0)?;
    let options = format!(
        "fd={},rootmode={FILE_MODE:o},user_id={},group_id={},max_read={MAX_TRANSFER_SIZE},allow_other,default_permissions",
        connection.as_raw_fd(),
        geteuid().as_raw(),
        getegid().as_raw()
    );
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC | MountFlags::NOATIME;
    let result = rustix::mount::mount("wakedisk", path, "fuse.wakedisk", flags, &*CString::new(options)?);
    result.inspect_err(|_| drop(fs::remove_file(path)))?;
    Ok(SharedFd::new(connection))
}

pub fn get_file_type(path: &Path) -> Option<FileType> {
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW, StatxFlags::TYPE);
    status.ok().map(|status| FileType::from_raw_mode(status.stx_mode.into()))
}

/// Returns whether `path` exists, without a request to the server of a file that is mounted there.
pub fn has_mount_point(path: &Path) -> bool {
    get_file_type(path).is_some()
}

pub fn is_mounted(path: &Path) -> bool {
    get_file_type(path) == Some(FileType::RegularFile)
}

/// Removes the mount at `path`, if any, and its mount point. Open descriptors and bind mounts keep their connection.
pub fn remove_file(path: &Path) -> anyhow::Result<()> {
    match rustix::mount::unmount(path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
        Err(Errno::NOENT) => Ok(()),
        // `EINVAL` means that nothing is mounted there.
        Ok(()) | Err(Errno::INVAL) => Ok(fs::remove_file(path)?),
        Err(error) => Err(error.into()),
    }
}
