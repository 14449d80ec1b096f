//! The mounts of this process's mount namespace.

use std::path::PathBuf;
use std::{fs, io};

pub struct Mount {
    pub id: u64,
    /// The superblock's device as `major:minor`. That of a btrfs is anonymous.
    pub device: String,
    pub target: PathBuf,
    /// One of the member devices, if the filesystem is a btrfs.
    pub btrfs_source: Option<PathBuf>,
    /// Whether the superblock is writable, through this or another mount.
    pub is_writable: bool,
}

pub fn list_mounts() -> io::Result<Vec<Mount>> {
    Ok(String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).lines().filter_map(parse_mount).collect())
}

fn parse_mount(line: &str) -> Option<Mount> {
    let fields: Vec<_> = line.split(' ').collect();
    let [id, _, device, _, target, .., filesystem_type, source, options] = fields[..] else { return None };
    let parse_path = |text: &str| PathBuf::from(text.replace("\\040", " "));
    Some(Mount {
        id: id.parse().ok()?,
        device: device.to_owned(),
        target: parse_path(target),
        btrfs_source: (filesystem_type == "btrfs").then(|| parse_path(source)),
        is_writable: options.starts_with("rw"),
    })
}
