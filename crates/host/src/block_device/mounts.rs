//! The mounts that `/proc` lists.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io, str};

use rustix::fs::Dev;

use super::device_nodes::parse_device_number;

#[derive(Clone)]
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
    /// Whether this mount has the flag `ro`, which is independent of the superblock's.
    pub has_read_only_flag: bool,
    superblock_options: Vec<u8>,
}

impl Mount {
    pub fn is_btrfs(&self) -> bool {
        self.filesystem_type == "btrfs"
    }

    pub fn is_overlay(&self) -> bool {
        self.filesystem_type == "overlay"
    }

    /// Returns the value of the superblock's option `name`.
    pub fn get_option(&self, name: &str) -> Option<OsString> {
        let mut options = self.superblock_options.split(|&byte| byte == b',');
        let value = options.find_map(|option| option.strip_prefix(name.as_bytes())?.strip_prefix(b"="))?;
        Some(parse_path(value).into())
    }

    /// Returns the paths that an XFS's external log and real-time device had when it was mounted.
    pub fn list_external_device_paths(&self) -> impl Iterator<Item = OsString> {
        ["logdev", "rtdev"].into_iter().filter_map(|name| self.get_option(name))
    }
}

/// Returns the mounts of this process's mount namespace.
pub fn list_mounts() -> io::Result<Vec<Mount>> {
    read_mounts(Path::new("/proc/self"))
}

/// Returns `/proc/PID/root` and the mounts of every visible process.
pub fn list_mount_tables() -> impl Iterator<Item = (PathBuf, Vec<Mount>)> {
    let directories = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    directories.filter_map(|directory| Some((directory.join("root"), read_mounts(&directory).ok()?)))
}

/// Returns the mounts of every visible process, with duplicates. Each `target` starts with `/proc/PID/root`.
pub fn list_mounts_of_all_processes() -> impl Iterator<Item = Mount> {
    list_mount_tables().flat_map(|(root, mounts)| {
        mounts.into_iter().map(move |mount| Mount { target: join_root(&root, &mount.target), ..mount })
    })
}

pub fn join_root(root: &Path, path: &Path) -> PathBuf {
    root.join(path.strip_prefix("/").unwrap_or(path))
}

pub fn read_mounts(process_directory: &Path) -> io::Result<Vec<Mount>> {
    Ok(fs::read(process_directory.join("mountinfo"))?.split(|&byte| byte == b'\n').filter_map(parse_mount).collect())
}

fn parse_mount(line: &[u8]) -> Option<Mount> {
    let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
    let [id, _, number, _, target, flags, .., filesystem_type, source, options] = fields[..] else { return None };
    Some(Mount {
        id: str::from_utf8(id).ok()?.parse().ok()?,
        number: parse_device_number(str::from_utf8(number).ok()?).ok()?,
        target: parse_path(target),
        filesystem_type: String::from_utf8_lossy(filesystem_type).into_owned(),
        source: parse_path(source),
        is_writable: options.starts_with(b"rw"),
        has_read_only_flag: flags.starts_with(b"ro"),
        superblock_options: options.to_vec(),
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
fn external_devices_of_an_xfs_are_listed() {
    let list_paths = |options: &str| -> Vec<_> {
        let line = format!("36 35 43:0 / /mnt rw - xfs /dev/nbd0 {options}");
        parse_mount(line.as_bytes()).unwrap().list_external_device_paths().collect()
    };
    assert_eq!(list_paths("rw,logbufs=8,logdev=/dev/nbd1,rtdev=/dev/nbd2,noquota"), ["/dev/nbd1", "/dev/nbd2"]);
    assert!(list_paths("rw,logbufs=8,noquota").is_empty());
}

#[test]
fn mount_target_is_unescaped() {
    let mount =
        parse_mount(b"36 35 43:1 / /a\\040b\\011\\134040\xff rw shared:1 - ext4 /dev/nbd0p1 ro,x,upperdir=/a\\054b")
            .unwrap();
    assert_eq!((mount.get_option("upperdir"), mount.get_option("upper")), (Some("/a,b".into()), None));
    assert_eq!(mount.target.into_os_string().into_vec(), b"/a b\t\\040\xff");
    assert_eq!((mount.number, mount.is_writable), (rustix::fs::makedev(43, 1), false));
}
