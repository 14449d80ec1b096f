//! Finds the block devices that can contain a loop device's backing file.

use std::fs::{self, File};
use std::iter;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Dev, FileType, StatxFlags, major, makedev};
use rustix::io::Errno;

use super::btrfs::{find_btrfs, query_btrfs_member};
use super::mounts::{Mount, join_root, list_mount_tables, list_mounts};

/// The identity of a backing file.
#[derive(Clone, Copy, PartialEq)]
pub struct FileId {
    /// The `st_rdev` of a block device, and the `st_dev` of a regular file.
    pub number: Dev,
    pub inode: u64,
}

/// Returns the file that `path` names for this process, and the id of its mount.
pub fn stat_file(path: &Path) -> Result<(FileId, u64), Errno> {
    let mask = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID;
    // The flag avoids a request to a network filesystem.
    let stat = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, mask)?;
    let number = match FileType::from_raw_mode(stat.stx_mode.into()) {
        FileType::BlockDevice => makedev(stat.stx_rdev_major, stat.stx_rdev_minor),
        _ => makedev(stat.stx_dev_major, stat.stx_dev_minor),
    };
    Ok((FileId { number, inode: stat.stx_ino }, stat.stx_mnt_id))
}

/// Returns the devices that can be or contain `file_id`, which has `path` in some mount namespace. A btrfs is
/// represented by any member.
pub fn find_backing_devices(file_id: FileId, path: &Path) -> Vec<Dev> {
    if major(file_id.number) != 0 {
        return vec![file_id.number];
    }
    let own_mounts = list_mounts().unwrap_or_default();
    // A btrfs subvolume and an overlay's layer have device numbers that no mount has, so they need `path`.
    let mut candidates = Vec::new();
    let tables = iter::once((PathBuf::from("/"), own_mounts.clone())).chain(list_mount_tables());
    for (index, (root, mounts)) in tables.enumerate() {
        let resolve_mount = |mount: &Mount| list_mount_devices(mount, &root, &mounts, &own_mounts);
        if let Some(mount) = mounts.iter().find(|mount| mount.number == file_id.number) {
            return resolve_mount(mount);
        }
        let Some(mount) = find_containing_mount(mounts.iter(), path) else { continue };
        if !mount.is_btrfs() && !mount.is_overlay() {
            continue;
        }
        match stat_file(&join_root(&root, path)) {
            Ok((other_id, mount_id)) if other_id == file_id => {
                return resolve_mount(mounts.iter().find(|mount| mount.id == mount_id).unwrap_or(mount));
            }
            Err(Errno::ACCESS) => candidates.push(((mount.target.iter().count(), index == 0), resolve_mount(mount))),
            _ => {}
        }
    }
    // Without permission to compare the file, the longest mount point counts, and then this process's namespace.
    let best_rank = candidates.iter().map(|&(rank, _)| rank).max();
    candidates.into_iter().filter(|&(rank, _)| Some(rank) == best_rank).flat_map(|(_, numbers)| numbers).collect()
}

/// Returns the devices that `mount` writes to. It is one of `mounts`, whose targets are relative to `root`.
fn list_mount_devices(mount: &Mount, root: &Path, mounts: &[Mount], own_mounts: &[Mount]) -> Vec<Dev> {
    let Some(upper_path) = mount.get_option("upperdir").filter(|_| mount.is_overlay()).map(PathBuf::from) else {
        return find_mount_device(mount, root).into_iter().collect();
    };
    if upper_path.is_relative() {
        return Vec::new();
    }
    let resolve_links = |prefix| Some(fs::canonicalize(prefix).ok()?.join(upper_path.strip_prefix(prefix).ok()?));
    let own_path = upper_path.ancestors().find_map(resolve_links).unwrap_or_else(|| upper_path.clone());
    // A container's overlay is usually mounted in the host's namespace. An upper layer is never on an overlay.
    let find_upper_device = |(root, mounts, path): (&Path, &[Mount], &Path)| {
        find_mount_device(find_containing_mount(mounts.iter().filter(|mount| !mount.is_overlay()), path)?, root)
    };
    [(root, mounts, &*upper_path), (Path::new("/"), own_mounts, &own_path)]
        .into_iter()
        .filter_map(find_upper_device)
        .collect()
}

fn find_containing_mount<'a>(mounts: impl Iterator<Item = &'a Mount>, path: &Path) -> Option<&'a Mount> {
    mounts.filter(|mount| path.starts_with(&mount.target)).max_by_key(|mount| mount.target.iter().count())
}

fn find_mount_device(mount: &Mount, root: &Path) -> Option<Dev> {
    if !mount.is_btrfs() {
        return (major(mount.number) != 0).then_some(mount.number);
    }
    let source_number = rustix::fs::stat(&mount.source).ok().map(|stat| stat.st_rdev);
    (source_number.filter(|&number| find_btrfs(number).is_some()))
        .or_else(|| query_btrfs_member(&File::open(join_root(root, &mount.target)).ok()?))
}
