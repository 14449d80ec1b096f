//! Finds the device that a loop device writes to. sysfs does not list a loop device as its holder.

use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io, iter, thread};

use rustix::fs::Dev;

use super::backing_file::{FileId, find_backing_devices, stat_file};
use super::device_nodes::{open_device_beside, read_device_number};

const LOOP_GET_STATUS64: libc::Ioctl = 0x4c05;
/// The size of `struct loop_info64` in words. It begins with `lo_device`, `lo_inode` and `lo_rdevice`.
const LOOP_INFO_WORD_COUNT: usize = 29;
/// `LOOP_GET_STATUS64` waits for the backing file's filesystem, which can be an unrelated one that has stalled.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct LoopDevice {
    pub sysfs_path: PathBuf,
    pub number: Dev,
    /// As [`find_backing_devices`] returns them. Empty if there is no evidence of any.
    pub backing_numbers: Vec<Dev>,
}

/// Returns the loop devices with the `backing_numbers` of their backing paths, which can name other files here.
pub fn list_loop_devices() -> io::Result<Vec<LoopDevice>> {
    let mut devices = list_attached_devices()?;
    devices.iter_mut().for_each(|device| device.resolve_backing_file(None));
    Ok(devices)
}

/// Like [`list_loop_devices`], but also opens each device beside `node_path` and asks the kernel for its backing file.
/// The thread for a device that does not answer within [`QUERY_TIMEOUT`] continues.
pub fn query_loop_devices(node_path: &Path) -> io::Result<Vec<LoopDevice>> {
    let mut devices = list_attached_devices()?;
    let (sender, receiver) = mpsc::channel();
    for (index, mut device) in devices.iter().cloned().enumerate() {
        let (sender, node_path) = (sender.clone(), node_path.to_owned());
        thread::Builder::new().spawn(move || {
            device.resolve_backing_file(None);
            let _ = sender.send((index, device.clone()));
            if let Some(file_id) = query_backing_file(device.number, &node_path) {
                device.resolve_backing_file(Some(file_id));
                let _ = sender.send((index, device));
            }
        })?;
    }
    drop(sender);
    let deadline = Instant::now() + QUERY_TIMEOUT;
    let receive_result = || receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
    iter::from_fn(receive_result).for_each(|(index, device)| devices[index] = device);
    Ok(devices)
}

impl LoopDevice {
    pub fn is_writable(&self) -> bool {
        fs::read(self.sysfs_path.join("ro")).is_ok_and(|text| text.starts_with(b"0"))
    }

    /// Sets `backing_numbers`. `file_id` defaults to the file that the backing path names for this process.
    fn resolve_backing_file(&mut self, file_id: Option<FileId>) {
        let text = fs::read(self.sysfs_path.join("loop/backing_file")).unwrap_or_default();
        let path = Path::new(OsStr::from_bytes(text.trim_ascii_end()));
        if let Some(file_id) = file_id.or_else(|| Some(stat_file(path).ok()?.0)) {
            self.backing_numbers = find_backing_devices(file_id, path);
        }
    }
}

fn list_attached_devices() -> io::Result<Vec<LoopDevice>> {
    let describe_device = |sysfs_path: PathBuf| {
        let number = read_device_number(&sysfs_path).ok()?;
        Some(LoopDevice { sysfs_path, number, backing_numbers: Vec::new() })
    };
    let paths = fs::read_dir("/sys/block")?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| path.join("loop").exists()).filter_map(describe_device).collect())
}

fn query_backing_file(number: Dev, node_path: &Path) -> Option<FileId> {
    let file = open_device_beside(number, node_path).ok()?;
    let mut info = [0_u64; LOOP_INFO_WORD_COUNT];
    // SAFETY: `info` has the size and alignment of the `struct loop_info64` that the request writes.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), LOOP_GET_STATUS64, info.as_mut_ptr()) };
    let [filesystem_number, inode, device_number, ..] = info;
    (result == 0)
        .then_some(FileId { number: if device_number == 0 { filesystem_number } else { device_number }, inode })
}
