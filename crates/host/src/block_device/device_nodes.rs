//! Opens a block device by the number that sysfs gives it.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{CWD, Dev, FileType, Mode, OFlags};

/// Opens the device `number` through a temporary node beside `node_path`, since only root may open the one in `/dev`.
pub fn open_device_beside(number: Dev, node_path: &Path) -> io::Result<File> {
    let node_path = format_temporary_path(node_path);
    // A thread with the same id may have been killed here.
    let _ = fs::remove_file(&node_path);
    rustix::fs::mknodat(CWD, &node_path, FileType::BlockDevice, Mode::RUSR, number)?;
    // Opening the device can block indefinitely, so the node is removed first.
    let node = rustix::fs::open(&node_path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    fs::remove_file(&node_path)?;
    File::open(format!("/proc/self/fd/{}", node.as_ref().map_err(|&error| error)?.as_raw_fd()))
}

pub fn format_temporary_path(path: &Path) -> PathBuf {
    path.with_extension(rustix::thread::gettid().as_raw_nonzero().to_string())
}

pub fn read_device_number(sysfs_path: &Path) -> anyhow::Result<Dev> {
    parse_device_number(fs::read_to_string(sysfs_path.join("dev"))?.trim())
}

pub fn parse_device_number(text: &str) -> anyhow::Result<Dev> {
    let (major, minor) = text.split_once(':').with_context(|| format!("invalid device number {text:?}"))?;
    Ok(rustix::fs::makedev(major.parse()?, minor.parse()?))
}

/// Returns the kernel's name of the device `number`.
pub fn read_name(number: Dev) -> Option<String> {
    Some(fs::canonicalize(format_sysfs_path(number)).ok()?.file_name()?.to_str()?.to_owned())
}

pub fn format_sysfs_path(number: Dev) -> PathBuf {
    format!("/sys/dev/block/{}:{}", rustix::fs::major(number), rustix::fs::minor(number)).into()
}

pub fn send_ioctl(file: &File, request: libc::Ioctl, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: the requests of the callers read at most one `int`.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), request, &raw const argument) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
