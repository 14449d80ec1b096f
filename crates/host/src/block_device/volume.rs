//! The block devices through which writes can reach a host block device, according to sysfs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, CWD, Dev, FileType, Mode, StatxFlags};

/// The indexes of `write sectors` and `discard sectors` in a block device's `stat` file.
const WRITE_STAT_INDEXES: [usize; 2] = [6, 13];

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
    pub fn list_all(number: Dev) -> anyhow::Result<Vec<Self>> {
        let mut volumes = Vec::new();
        Self::collect_tree(&format_sysfs_path(number), false, &list_loop_devices()?, &mut volumes)?;
        Ok(volumes)
    }

    fn collect_tree(
        path: &Path,
        is_stacked: bool,
        loop_devices: &[(PathBuf, Dev)],
        volumes: &mut Vec<Self>,
    ) -> anyhow::Result<()> {
        let text = fs::read_to_string(path.join("dev"))?;
        let (major, minor) = text.trim().split_once(':').context("sysfs has an invalid device number")?;
        let number = rustix::fs::makedev(major.parse()?, minor.parse()?);
        for entry in fs::read_dir(path.join("holders"))? {
            Self::collect_tree(&entry?.path(), true, loop_devices, volumes)?;
        }
        for (loop_path, _) in loop_devices.iter().filter(|(_, backing_number)| *backing_number == number) {
            Self::collect_tree(loop_path, true, loop_devices, volumes)?;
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

    /// Opens it through a temporary node beside `node_path`, since only root may open the one in `/dev`.
    pub fn open_beside(&self, node_path: &Path) -> anyhow::Result<File> {
        let node_path = node_path.with_extension(std::process::id().to_string());
        // A process with the same id may have been killed here.
        let _ = fs::remove_file(&node_path);
        rustix::fs::mknodat(CWD, &node_path, FileType::BlockDevice, Mode::RUSR, self.number)?;
        let file = File::open(&node_path);
        fs::remove_file(&node_path)?;
        file.with_context(|| format!("cannot open {}", self.name))
    }

    /// A filesystem that only another mount namespace has counts as writable.
    pub fn has_writable_filesystem(&self) -> anyhow::Result<bool> {
        let (number, mounts) = (format_number(self.number), fs::read("/proc/self/mountinfo")?);
        if let Some(line) =
            String::from_utf8_lossy(&mounts).lines().find(|line| line.split(' ').nth(2) == Some(&number))
        {
            // The last field has the options of the superblock.
            return Ok(line.rsplit(' ').next().is_some_and(|options| options.starts_with("rw")));
        }
        let has_entry = fs::read_dir("/sys/fs")?.flatten().any(|entry| entry.path().join(&self.name).exists());
        Ok(has_entry || find_btrfs(self.number).is_some())
    }

    /// Writes out the btrfs that uses it, if there is one. `BLKFLSBUF` does not find that.
    pub fn sync_btrfs(&self) -> anyhow::Result<()> {
        let Some(filesystem) = find_btrfs(self.number) else { return Ok(()) };
        for line in String::from_utf8_lossy(&fs::read("/proc/self/mounts")?).lines() {
            if let [source, target, "btrfs", ..] = line.split(' ').collect::<Vec<_>>()[..]
                && rustix::fs::stat(source).is_ok_and(|stat| find_btrfs(stat.st_rdev).as_ref() == Some(&filesystem))
                && let Ok(directory) = File::open(target.replace("\\040", " "))
            {
                return Ok(rustix::fs::syncfs(directory)?);
            }
        }
        anyhow::bail!("{} has a mounted btrfs, and the host daemon can open none of its mount points", self.name)
    }
}

/// Returns the sectors of all writes and discards that the device `number` has completed or failed.
pub fn read_written_sector_count(number: Dev) -> anyhow::Result<u64> {
    let text = fs::read_to_string(format_sysfs_path(number).join("stat"))?;
    let read_field = |&index| Ok(text.split_whitespace().nth(index).context("`stat` is too short")?.parse::<u64>()?);
    WRITE_STAT_INDEXES.iter().map(read_field).sum()
}

/// Returns the sysfs path of each loop device, and the device that is or contains its backing file. Neither has a holder.
fn list_loop_devices() -> anyhow::Result<Vec<(PathBuf, Dev)>> {
    let describe_device = |path: PathBuf| {
        let backing_path = fs::read_to_string(path.join("loop/backing_file")).ok()?;
        // The flag avoids a request to a network filesystem.
        let stat = rustix::fs::statx(CWD, backing_path.trim_end(), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        match FileType::from_raw_mode(stat.stx_mode.into()) {
            FileType::BlockDevice => Some((path, rustix::fs::makedev(stat.stx_rdev_major, stat.stx_rdev_minor))),
            _ => Some((path, rustix::fs::makedev(stat.stx_dev_major, stat.stx_dev_minor))),
        }
    };
    Ok(fs::read_dir("/sys/block")?.flatten().filter_map(|entry| describe_device(entry.path())).collect())
}

/// Returns the sysfs directory of the mounted btrfs that uses the device `number`.
fn find_btrfs(number: Dev) -> Option<PathBuf> {
    let name = read_name(number)?;
    let mut paths = fs::read_dir("/sys/fs/btrfs").ok()?.flatten().map(|entry| entry.path());
    paths.find(|path| path.join("devices").join(&name).exists())
}

fn read_name(number: Dev) -> Option<String> {
    Some(fs::canonicalize(format_sysfs_path(number)).ok()?.file_name()?.to_str()?.to_owned())
}

fn format_number(number: Dev) -> String {
    format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number))
}

fn format_sysfs_path(number: Dev) -> PathBuf {
    Path::new("/sys/dev/block").join(format_number(number))
}
