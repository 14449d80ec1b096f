//! Writes back the caches of a host block device and of the devices and filesystems above it.
//!
//! The kernel reports a writeback error once, to whichever process asks first. That process therefore records it for
//! every attachment that may lack the writes, and each later flush of those attachments fails.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};

use super::btrfs::{find_btrfs, is_same_btrfs};
use super::device_nodes::{format_temporary_path, send_ioctl};
use super::filesystem::{Filesystem, has_ext4, read_ext4_counter};
use super::loop_device::{LoopDevice, query_loop_devices};
use super::volume::Volume;
use super::{NODE_DIRECTORY, get_error_record_path, parse_attachment_id};

const BLKFLSBUF: libc::Ioctl = 0x1261;
const SYNC_RANGE_FLAGS: libc::c_uint =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;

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

pub struct Writeback {
    node_path: PathBuf,
    loop_devices: Vec<LoopDevice>,
    /// As [`Volume::list_all`] returns them.
    pub volumes: Vec<(Volume, File)>,
}

impl Writeback {
    pub fn open(node_path: &Path) -> anyhow::Result<Self> {
        let loop_devices = query_loop_devices(node_path)?;
        let volumes = Volume::list_all(fs::metadata(node_path)?.rdev(), &loop_devices)?;
        let volumes = volumes.into_iter().map(|volume| volume.open_beside(node_path).map(|file| (volume, file)));
        Ok(Self { node_path: node_path.to_owned(), loop_devices, volumes: volumes.collect::<Result<_, _>>()? })
    }

    /// Returns the first error with a [`StackedFailure`], which does not prevent the flush of the other volumes.
    pub fn flush_all(&self) -> anyhow::Result<Option<anyhow::Error>> {
        let mut stacked_error = None;
        for (volume, file) in &self.volumes {
            if let Some((failure, error)) = self.flush_volume(volume, file)? {
                stacked_error.get_or_insert(failure.report_error(error));
            }
        }
        let recorded_error = match fs::read_to_string(get_error_record_path(&self.node_path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(StackedFailure::FailedFlush.report_error(anyhow!("a writeback has failed: {}", result?))),
        };
        Ok(stacked_error.or(recorded_error))
    }

    /// Writes every cache back after the device's removal. A filesystem's failure shows in the device's sector count.
    pub fn check_clean(&self) -> anyhow::Result<()> {
        self.volumes.iter().try_for_each(|(volume, file)| self.check_volume_clean(volume, file))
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
        let error_count = read_ext4_counter(volume, "errors_count");
        let sync_result = filesystem.sync_all();
        // This writes back any other filesystem too, but returns no I/O errors.
        send_ioctl(file, BLKFLSBUF, 0)?;
        let record_error = |error| Some((self.record_error(volume, &error), error));
        let flush_result = if !volume.is_stacked {
            file.sync_all().map_or_else(FlushResult::Failed, |()| FlushResult::Succeeded)
        } else if let Err(error) = write_out_cache(file).context(name.clone()) {
            return Ok(record_error(error).map(|(_, error)| (StackedFailure::DroppedWrites, error)));
        } else {
            send_flush_request(volume, file)
        };
        let check_filesystem = || {
            // The `syncfs` of an ext4 sends a flush request even if it has written nothing.
            let is_redundant = matches!(flush_result, FlushResult::Redundant) && has_ext4(volume);
            match sync_result {
                Err(error) if is_redundant && error.raw_os_error() == Some(libc::EIO) => {}
                result => result?,
            }
            // An ext4 discards the pages whose delayed allocation fails, and its `syncfs` succeeds.
            ensure!(read_ext4_counter(volume, "errors_count") <= error_count, "it found an error during its writeback");
            filesystem.check_running(volume)
        };
        let failure =
            check_filesystem().with_context(|| format!("the filesystem on {name}")).err().and_then(record_error);
        Ok(match flush_result {
            FlushResult::Failed(error) if !volume.is_stacked => return Err(error.into()),
            _ if failure.is_some() => failure,
            FlushResult::Failed(error) if file.sync_all().is_ok() => record_error(anyhow!("{name}: {error}")),
            FlushResult::Failed(error) => Some((StackedFailure::FailedFlush, anyhow!("{name}: {error}"))),
            _ => (is_inaccessible && may_hide_writeback_error(volume)).then(|| {
                let problem = "the host daemon can open none of its mount points to check its writeback";
                (StackedFailure::FailedFlush, anyhow!("{name} has a mounted filesystem, and {problem}"))
            }),
        })
    }

    /// Sends no flush request, which always fails after the removal.
    fn check_volume_clean(&self, volume: &Volume, file: &File) -> anyhow::Result<()> {
        let _lock = lock_shared_volume(volume)?;
        let btrfs_result = find_btrfs(volume.number).map_or(Ok(()), |_| {
            let filesystem = Filesystem::open(volume)?;
            filesystem.sync_all()?;
            filesystem.check_running(volume)
        });
        let _ = send_ioctl(file, BLKFLSBUF, 0);
        let result = btrfs_result.and(write_out_cache(file).map_err(anyhow::Error::from));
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
        let volumes = Volume::list_all(fs::metadata(node_path)?.rdev(), &self.loop_devices)?;
        Ok(volumes.iter().any(|other| other.number == volume.number || is_same_btrfs(other.number, volume.number)))
    }
}

/// Returns whether there is reason to doubt a writeback of `volume`'s filesystem whose result is unavailable.
///
/// The daemon itself sees a write that its device fails. A loop device also fails writes once its backing filesystem is
/// full. An ext4 logs a warning for each failed write.
fn may_hide_writeback_error(volume: &Volume) -> bool {
    read_ext4_counter(volume, "errors_count") > 0
        || volume.is_stacked && (volume.depends_on_loop_device() || read_ext4_counter(volume, "warning_count") > 0)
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
    let open_file = || File::options().create(true).append(true).mode(0o600).open(&path);
    let file = match open_file() {
        // An earlier daemon of another user has left it.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            let _ = fs::remove_file(&path);
            open_file()
        }
        result => result,
    };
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
