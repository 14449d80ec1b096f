//! Finds the volumes that can span several host block devices.

use std::collections::BTreeSet;

use wakedisk_nbd::KernelDevice;

use super::btrfs::find_btrfs;
use super::filesystem::has_writable_filesystem;
use super::loop_device::{LoopDevice, list_loop_devices};
use super::volume::Volume;
use super::{HostDevice, IDENTIFIER_PREFIX};
use crate::sockets::VolumeTable;

/// Covers the devices of every daemon of this machine. Blocks, but opens no device.
pub fn read_volume_table() -> anyhow::Result<VolumeTable> {
    let (mut table, loop_devices) = (VolumeTable::new(), list_loop_devices()?);
    for device in KernelDevice::list_connected()? {
        let Some(Ok(id)) = device.identifier().strip_prefix(IDENTIFIER_PREFIX).map(str::parse) else { continue };
        match list_volume_names(&device, &loop_devices) {
            // A sleep has removed it since the listing.
            Err(_) if HostDevice::find(id)?.is_none() => {}
            result => drop(table.insert(id, result?)),
        }
    }
    Ok(table)
}

/// Returns a name for each device and btrfs that can write to `device`.
fn list_volume_names(device: &KernelDevice, loop_devices: &[LoopDevice]) -> anyhow::Result<BTreeSet<String>> {
    let volumes = Volume::list_all(device.get_device_number()?, loop_devices)?;
    let filesystems = volumes.iter().filter_map(|volume| Some(find_btrfs(volume.number)?.display().to_string()));
    let mut names: BTreeSet<_> = volumes.iter().map(|volume| volume.name.clone()).chain(filesystems).collect();
    // A loop device without a known `backing_number` may write to any filesystem, and is flushed with each.
    for loop_device in loop_devices.iter().filter(|device| device.backing_number.is_none() && device.is_writable()) {
        if volumes.iter().any(|volume| has_writable_filesystem(volume).unwrap_or(true)) {
            names.insert(loop_device.sysfs_path.display().to_string());
        }
    }
    Ok(names)
}
