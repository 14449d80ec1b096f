//! The mounts that `/proc` lists.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io, str};

use rustix::fs::Dev;

use super::device_nodes::parse_device_number;

pub struct Mount {
    pub id: u64,
    /// The superblock's device number. That of a btrfs is anonymous.
    pub number: Dev,
    pub target: PathBuf,
    pub filesystem_type: String,
    /// For a btrfs, the path that one member had when the kernel scanned it. It may have been removed since.
    pub source: PathBuf,
    /// Whether the superblock is writable, through this or another mount.
    pub is_writable: bool,
}

impl Mount {
    pub fn is_btrfs(&self) -> bool {
        self.filesystem_type == "btrfs"
    }
}

/// Returns the mounts of this process's mount namespace.
pub fn list_mounts() -> io::Result<Vec<Mount>> {
    read_mounts(Path::new("/proc/self"))
}

/// Returns the mounts of every visible process, with duplicates. Each `target` starts with `/proc/PID/root`.
pub fn list_mounts_of_all_processes() -> impl Iterator<Item = Mount> {
    fs::read_dir("/proc").into_iter().flatten().flatten().flat_map(|entry| {
        let mut mounts = read_mounts(&entry.path()).unwrap_or_default();
        for mount in &mut mounts {
            mount.target = entry.path().join("root").join(mount.target.strip_prefix("/").unwrap_or(&mount.target));
        }
        mounts
    })
}

fn read_mounts(process_directory: &Path) -> io::Result<Vec<Mount>> {
    Ok(fs::read(process_directory.join("mountinfo"))?.split(|&byte| byte == b'\n').filter_map(parse_mount).collect())
}

fn parse_mount(line: &[u8]) -> Option<Mount> {
    let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
    let [id, _, number, _, target, .., filesystem_type, source, options] = fields[..] else { return None };
    Some(Mount {
        id: str::from_utf8(id).ok()?.parse().ok()?,
        number: parse_device_number(str::from_utf8(number).ok()?).ok()?,
        target: parse_path(target),
        filesystem_type: String::from_utf8_lossy(filesystem_type).into_owned(),
        source: parse_path(source),
        is_writable: options.starts_with(b"rw"),
    })
}

/// The kernel escapes white space and the backslash as a backslash with three octal digits.
fn parse_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, remainder) = part.split_at(part.len().min(3));
        bytes.extend(u8::from_str_radix(&String::from_utf8_lossy(digits), 8));
        bytes.extend(remainder);
    }
    OsString::from_vec(bytes).into()
}

#[test]
fn mount_target_is_unescaped() {
    let mount = parse_mount(b"36 35 43:1 / /a\\040b\\011\\134040\xff rw shared:1 - ext4 /dev/nbd0p1 ro,x").unwrap();
    assert_eq!(mount.target.into_os_string().into_vec(), b"/a b\t\\040\xff");
    assert_eq!((mount.number, mount.is_writable), (rustix::fs::makedev(43, 1), false));
}
