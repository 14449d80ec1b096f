//! Finds the volumes that can span several host block devices.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use wakedisk_nbd::KernelDevice;

use super::btrfs::find_btrfs;
use super::device_nodes::read_name;
use super::filesystem::has_writable_filesystem;
use super::loop_device::{LoopDevice, list_loop_devices};
use super::mounts::list_mounts;
use super::volume::Volume;
use super::{HostDevice, IDENTIFIER_PREFIX};
use crate::sockets::{DeviceVolumes, VolumeTable};

/// Has an entry `DEVICE-INODE` for each internal journal of a mounted ext4, and `DEVICE` for each external one.
const JOURNAL_DIRECTORY: &str = "/proc/fs/jbd2";
const EXT4_JOURNAL_INODE: u32 = 8;

/// Covers the devices of every daemon of this machine. Blocks, but opens no device.
pub fn read_volume_table() -> anyhow::Result<VolumeTable> {
    let (mut table, loop_devices) = (VolumeTable::new(), list_loop_devices()?);
    for device in KernelDevice::list_connected()? {
        let Some(Ok(id)) = device.identifier().strip_prefix(IDENTIFIER_PREFIX).map(str::parse) else { continue };
        match read_device_volumes(&device, &loop_devices) {
            // A sleep has removed it since the listing.
            Err(_) if HostDevice::find(id)?.is_none() => {}
            result => drop(table.insert(id, result?)),
        }
    }
    Ok(table)
}

fn read_device_volumes(device: &KernelDevice, loop_devices: &[LoopDevice]) -> anyhow::Result<DeviceVolumes> {
    let volumes = Volume::list_all(device.get_device_number()?, loop_devices)?;
    let filesystems = volumes.iter().filter_map(|volume| Some(find_btrfs(volume.number)?.display().to_string()));
    let mut names: BTreeSet<_> = volumes.iter().map(|volume| volume.name.clone()).chain(filesystems).collect();
    // A loop device without `backing_numbers` may get some from the query of a flush.
    for loop_device in loop_devices.iter().filter(|device| device.backing_numbers.is_empty() && device.is_writable()) {
        if volumes.iter().any(|volume| has_writable_filesystem(volume).unwrap_or(true)) {
            names.insert(loop_device.sysfs_path.display().to_string());
        }
    }
    let mut has_unknown_members = false;
    for volume in volumes.iter().filter(|volume| may_have_unknown_members(volume)) {
        has_unknown_members = true;
        names.extend(list_external_devices(volume));
        // Linux does not show which filesystem an external journal belongs to.
        if Path::new("/sys/fs/ext4").join(&volume.name).exists() {
            names.extend(list_external_journals());
        }
    }
    Ok(DeviceVolumes { names, has_unknown_members })
}

/// Returns whether `volume` has a filesystem that may write to a device which sysfs does not show, such as an XFS's `logdev`.
fn may_have_unknown_members(volume: &Volume) -> bool {
    let has_internal_journal = Path::new(&format!("{JOURNAL_DIRECTORY}/{}-{EXT4_JOURNAL_INODE}", volume.name)).exists();
    !has_internal_journal && find_btrfs(volume.number).is_none() && has_writable_filesystem(volume).unwrap_or(true)
}

/// Returns the names of the devices in the mount options of `volume`'s XFS. Omits one whose path no longer exists.
fn list_external_devices(volume: &Volume) -> Vec<String> {
    let mount = list_mounts().into_iter().flatten().find(|mount| mount.number == volume.number);
    let paths = mount.iter().flat_map(|mount| mount.list_external_device_paths());
    paths.filter_map(|path| read_name(rustix::fs::stat(path).ok()?.st_rdev)).collect()
}

/// Returns the names of the devices that are the external journal of a mounted ext4.
fn list_external_journals() -> impl Iterator<Item = String> {
    let entries = fs::read_dir(JOURNAL_DIRECTORY).into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    names.filter(|name| Path::new("/sys/class/block").join(name).exists())
}
