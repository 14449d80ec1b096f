//! Writes back the caches of a host block device and of the devices and filesystems above it.
//!
//! The kernel reports a writeback error once, to whichever process asks first. That process therefore records it for
//! every attachment that may lack the writes, and each later flush of those attachments fails.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{fmt, mem, thread};

use anyhow::{Context, anyhow, bail, ensure};
use rustix::fs::Dev;

use super::btrfs::{find_btrfs, is_same_btrfs};
use super::device_nodes::{format_temporary_path, send_ioctl};
use super::filesystem::{Filesystem, has_ext4_errors, has_writable_filesystem};
use super::loop_device::{LoopDevice, is_attached, query_loop_devices};
use super::volume::{Volume, has_statistics, read_request_counts, read_written_sector_count};
use super::{NODE_DIRECTORY, get_error_record_path, parse_attachment_id};

const BLKFLSBUF: libc::Ioctl = 0x1261;
const SYNC_RANGE_FLAGS: libc::c_uint =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
/// An unresolved loop device has stalled if it completes no write for this long, before and after a flush of the volumes.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The context of an error that a device or filesystem above the host block device has caused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StackedFailure {
    /// A later flush might not report this.
    DroppedWrites,
    /// This recurs for as long as writes may be missing, for example if the device also spans a disk that is asleep.
    FailedFlush,
}

impl fmt::Display for StackedFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DroppedWrites => "a stacked device has dropped cached writes",
            Self::FailedFlush => "a filesystem or stacked device cannot be flushed",
        })
    }
}

impl StackedFailure {
    /// Tells the daemon at once, since a signal may kill this process.
    fn report_error(self, error: anyhow::Error) -> anyhow::Error {
        let _ = writeln!(io::stdout(), "{self}");
        error
    }
}

/// Whether the host block device still accepts requests.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DeviceState {
    Connected,
    Removed,
}

/// What the threads that flush volumes share.
#[derive(Clone)]
struct VolumeFlusher {
    node_path: PathBuf,
    loop_devices: Vec<LoopDevice>,
}

pub struct Writeback {
    flusher: VolumeFlusher,
    number: Dev,
    /// As [`Volume::list_all`] returns them.
    pub volumes: Vec<(Volume, File)>,
    /// The loop devices that may or may not write to `volumes`, without those that have failed.
    unresolved_devices: Vec<LoopDevice>,
}

impl Writeback {
    pub fn open(node_path: &Path) -> anyhow::Result<Self> {
        let number = fs::metadata(node_path)?.rdev();
        let flusher = VolumeFlusher { node_path: node_path.to_owned(), loop_devices: query_loop_devices(node_path)? };
        let volumes = Volume::list_all(number, &flusher.loop_devices)?;
        let unresolved_devices = flusher.list_unresolved_devices(&volumes)?;
        let volumes = volumes.into_iter().map(|volume| volume.open_beside(node_path).map(|file| (volume, file)));
        Ok(Self { flusher, number, volumes: volumes.collect::<Result<_, _>>()?, unresolved_devices })
    }

    /// Returns the first error with a [`StackedFailure`], which does not prevent the flush of the other volumes.
    pub fn flush_all(&mut self) -> anyhow::Result<Option<anyhow::Error>> {
        let loop_error = self.flush_unresolved_devices(DeviceState::Connected)?;
        let stacked_error = self.flush_volumes()?.or(loop_error);
        let recorded_error = match fs::read_to_string(get_error_record_path(&self.flusher.node_path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(StackedFailure::FailedFlush.report_error(anyhow!("a writeback has failed: {}", result?))),
        };
        Ok(stacked_error.or(recorded_error))
    }

    /// Writes every cache back after the device's removal. A filesystem's failure shows in the device's sector count.
    pub fn check_clean(&mut self) -> anyhow::Result<()> {
        self.flush_unresolved_devices(DeviceState::Removed)?.map_or(Ok(()), Err)?;
        self.volumes.iter().try_for_each(|(volume, file)| self.flusher.check_clean(volume, file))
    }

    fn flush_volumes(&self) -> anyhow::Result<Option<anyhow::Error>> {
        let mut stacked_error = None;
        for (volume, file) in &self.volumes {
            if let Some((failure, error)) = self.flusher.flush_volume(volume, file)? {
                stacked_error.get_or_insert(failure.report_error(error));
            }
        }
        Ok(stacked_error)
    }

    /// Any of these may write to any other, so each pass can leave dirty pages for the next. Returns the first failure,
    /// which does not end the attachment, since the device may be unrelated.
    fn flush_unresolved_devices(&mut self, state: DeviceState) -> anyhow::Result<Option<anyhow::Error>> {
        let mut first_error = None;
        for _ in 0..self.unresolved_devices.len() {
            let devices = mem::take(&mut self.unresolved_devices);
            let read_sector_counts = || -> Option<Vec<_>> {
                let numbers = devices.iter().map(|device| device.number);
                numbers
                    .map(|number| read_written_sector_count(number).ok().filter(|_| has_statistics(number)))
                    .collect()
            };
            let sector_counts = read_sector_counts();
            for device in &devices {
                let (sender, receiver) = mpsc::channel();
                let (flusher, number) = (self.flusher.clone(), device.number);
                thread::Builder::new().spawn(move || sender.send(flusher.flush_loop_device(number, state)))?;
                match self.wait_for_loop_device(number, state, &receiver)? {
                    Ok(()) => self.unresolved_devices.push(device.clone()),
                    // Its last close has written its cache back.
                    Err(_) if !is_attached(&device.sysfs_path) => {}
                    Err(error) => {
                        let path = device.sysfs_path.display();
                        let error = error.context(format!("{path} may have its backing file on this device"));
                        first_error.get_or_insert(StackedFailure::FailedFlush.report_error(error));
                    }
                }
            }
            if sector_counts.is_some() && sector_counts == read_sector_counts() {
                break;
            }
        }
        Ok(first_error)
    }

    /// Returns the result from `receiver`, or an error once the loop device `number` waits for something but this device.
    fn wait_for_loop_device(
        &self,
        number: Dev,
        state: DeviceState,
        receiver: &Receiver<anyhow::Result<()>>,
    ) -> anyhow::Result<anyhow::Result<()>> {
        let mut has_flushed_volumes = false;
        loop {
            let (sector_count, request_counts) =
                (read_written_sector_count(number).ok(), read_request_counts(self.number)?);
            match receiver.recv_timeout(STALL_TIMEOUT) {
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result?),
            }
            let is_disk_stalled = request_counts.in_flight_count > 0
                && read_request_counts(self.number)?.completed_count == request_counts.completed_count;
            if is_disk_stalled || read_written_sector_count(number).ok() != sector_count {
                has_flushed_volumes = false;
            } else if mem::replace(&mut has_flushed_volumes, true) {
                return Ok(Err(anyhow!("it has completed no write for {} s", 2 * STALL_TIMEOUT.as_secs())));
            } else if state == DeviceState::Connected {
                // This lasts as long as an `fsync` of the backing file can. Its failures recur, or end the attachment.
                self.flush_volumes()?;
            }
        }
    }
}

impl VolumeFlusher {
    /// An overlay, a btrfs or a FUSE filesystem hides its devices, but writes to `volumes` only through a filesystem.
    fn list_unresolved_devices(&self, volumes: &[Volume]) -> io::Result<Vec<LoopDevice>> {
        let mut devices = self.loop_devices.clone();
        let is_listed = |device: &LoopDevice| volumes.iter().any(|volume| volume.number == device.number);
        devices.retain(|device| !device.is_resolved && device.is_writable() && !is_listed(device));
        for volume in volumes {
            if devices.is_empty() || has_writable_filesystem(volume)? {
                return Ok(devices);
            }
        }
        Ok(Vec::new())
    }

    /// Flushes the loop device `number` and the devices above it.
    fn flush_loop_device(&self, number: Dev, state: DeviceState) -> anyhow::Result<()> {
        let mut first_error = None;
        for volume in Volume::list_stacked(number, &self.loop_devices)? {
            let file = volume.open_beside(&self.node_path)?;
            match state {
                DeviceState::Connected => first_error = first_error.or(self.flush_volume(&volume, &file)?),
                DeviceState::Removed => self.check_clean(&volume, &file)?,
            }
        }
        first_error.map_or(Ok(()), |(_, error)| Err(error))
    }

    fn flush_volume(&self, volume: &Volume, file: &File) -> anyhow::Result<Option<(StackedFailure, anyhow::Error)>> {
        let (name, _lock) = (&volume.name, lock_shared_volume(volume)?);
        let filesystem = Filesystem::open(volume)?;
        let is_inaccessible = matches!(filesystem, Filesystem::Inaccessible);
        // `BLKFLSBUF` does not find that filesystem.
        ensure!(
            !is_inaccessible || find_btrfs(volume.number).is_none(),
            "{name} has a mounted btrfs, and the host daemon can open none of its mount points"
        );
        let filesystem_result = filesystem.sync_all().with_context(|| format!("the filesystem on {name}"));
        // This writes back any other filesystem too, but returns no I/O errors.
        send_ioctl(file, BLKFLSBUF, 0)?;
        let record_error = |error| Some((self.record_error(volume, &error), error));
        let describe_inaccessible = || {
            let problem = "the host daemon can open none of its mount points to check its writeback";
            (StackedFailure::FailedFlush, anyhow!("{name} has a mounted filesystem, and {problem}"))
        };
        if !volume.is_stacked {
            // The daemon itself sees a failed write to this volume, so an inaccessible filesystem hides none.
            let failure = filesystem_result.err().and_then(record_error);
            file.sync_all()?;
            return Ok(failure.or((is_inaccessible && has_ext4_errors(volume)).then(describe_inaccessible)));
        } else if let Err(error) = write_out_cache(file).context(name.clone()) {
            return Ok(record_error(error).map(|(_, error)| (StackedFailure::DroppedWrites, error)));
        }
        Ok(match (filesystem_result, send_flush_request(volume, file)) {
            // `syncfs` has failed too if it has sent a flush request.
            (_, FlushResult::Redundant) => None,
            (Err(error), _) => record_error(error),
            (Ok(()), FlushResult::Failed(error)) if file.sync_all().is_ok() => record_error(anyhow!("{name}: {error}")),
            (Ok(()), FlushResult::Failed(error)) => Some((StackedFailure::FailedFlush, anyhow!("{name}: {error}"))),
            (Ok(()), FlushResult::Succeeded) => is_inaccessible.then(describe_inaccessible),
        })
    }

    /// Sends no flush request, which always fails after the removal.
    fn check_clean(&self, volume: &Volume, file: &File) -> anyhow::Result<()> {
        let _lock = lock_shared_volume(volume)?;
        let btrfs_result = find_btrfs(volume.number).map_or(Ok(()), |_| Filesystem::open(volume)?.sync_all());
        let _ = send_ioctl(file, BLKFLSBUF, 0);
        let result = btrfs_result.and(write_out_cache(file));
        result.with_context(|| format!("{} was written during its removal", volume.name)).inspect_err(|error| {
            self.record_error(volume, error);
        })
    }

    /// Records `error` for each attachment that `volume` may write to, and returns whether it will therefore recur.
    fn record_error(&self, volume: &Volume, error: &anyhow::Error) -> StackedFailure {
        let mut failure = StackedFailure::FailedFlush;
        let Ok(entries) = fs::read_dir(NODE_DIRECTORY) else { return StackedFailure::DroppedWrites };
        for node_path in entries.flatten().map(|entry| entry.path()).filter(|path| parse_attachment_id(path).is_some())
        {
            if self.may_write_to(volume, &node_path).unwrap_or_else(|_| node_path.exists())
                && fs::write(get_error_record_path(&node_path), format!("{error:#}")).is_err()
            {
                failure = StackedFailure::DroppedWrites;
            }
        }
        failure
    }

    fn may_write_to(&self, volume: &Volume, node_path: &Path) -> anyhow::Result<bool> {
        let mut volumes = Volume::list_all(fs::metadata(node_path)?.rdev(), &self.loop_devices)?;
        for device in self.list_unresolved_devices(&volumes)? {
            volumes.extend(Volume::list_stacked(device.number, &self.loop_devices)?);
        }
        Ok(volumes.iter().any(|other| other.number == volume.number || is_same_btrfs(other.number, volume.number)))
    }
}

/// Keeps another disk's process from flushing `volume` between this one's receipt of an error and its record.
fn lock_shared_volume(volume: &Volume) -> anyhow::Result<Option<File>> {
    let name = match find_btrfs(volume.number) {
        Some(path) => fs::read_dir(path.join("devices"))?.flatten().map(|entry| entry.file_name()).min(),
        None if volume.is_stacked => Some(volume.name.clone().into()),
        None => return Ok(None),
    };
    let Some(name) = name else { bail!("the btrfs on {} has no devices", volume.name) };
    let path = Path::new(NODE_DIRECTORY).join(name).with_extension("lock");
    let file = File::options().create(true).append(true).mode(0o600).open(&path);
    file.and_then(|file| file.lock().map(|()| Some(file))).with_context(|| format!("cannot lock {}", path.display()))
}

enum FlushResult {
    Succeeded,
    /// The request failed, but the volume has had no write since its last successful one.
    Redundant,
    Failed(io::Error),
}

/// The request fails once any disk below `volume` is asleep. A file records the last success for the processes of all disks.
fn send_flush_request(volume: &Volume, file: &File) -> FlushResult {
    let record_path = Path::new(NODE_DIRECTORY).join(format!("{}.flushed", volume.name));
    let (version, request_count) = (volume.read_write_version(), volume.read_write_request_count());
    if let Err(error) = file.sync_all() {
        // The device-mapper of Linux 6.1 counts requests although its `queue/iostats` is 0.
        let is_counting = volume.read_write_request_count() > request_count;
        let is_unchanged = fs::read_to_string(&record_path).is_ok_and(|text| Some(text) == volume.read_write_version());
        return if is_counting && is_unchanged { FlushResult::Redundant } else { FlushResult::Failed(error) };
    }
    if let Some(version) = version {
        let temporary_path = format_temporary_path(&record_path);
        // A missing record can only cause a failure.
        let _ = fs::write(&temporary_path, version).and_then(|()| fs::rename(&temporary_path, &record_path));
    }
    FlushResult::Succeeded
}

/// Like `fsync`, but sends no flush request.
fn write_out_cache(device: &File) -> io::Result<()> {
    // SAFETY: the call accesses no memory.
    let result = unsafe { libc::sync_file_range(device.as_raw_fd(), 0, 0, SYNC_RANGE_FLAGS) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
