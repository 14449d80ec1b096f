//! Opens a block device by the number that sysfs gives it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{CWD, Dev, FileType, Mode};

/// Opens the device `number` through a temporary node beside `node_path`, since only root may open the one in `/dev`.
pub fn open_device_beside(number: Dev, node_path: &Path) -> io::Result<File> {
    let node_path = format_temporary_path(node_path);
    // A process with the same id may have been killed here.
    let _ = fs::remove_file(&node_path);
    rustix::fs::mknodat(CWD, &node_path, FileType::BlockDevice, Mode::RUSR, number)?;
    let file = File::open(&node_path);
    fs::remove_file(&node_path)?;
    file
}

pub fn format_temporary_path(path: &Path) -> PathBuf {
    path.with_extension(std::process::id().to_string())
}

pub fn read_device_number(sysfs_path: &Path) -> anyhow::Result<Dev> {
    let text = fs::read_to_string(sysfs_path.join("dev"))?;
    let (major, minor) = text.trim().split_once(':').context("sysfs has an invalid device number")?;
    Ok(rustix::fs::makedev(major.parse()?, minor.parse()?))
}
