//! The child process that writes out the page cache of a host block device.
//!
//! A thread of the daemon would wait uninterruptibly for requests that only the daemon can answer, so after a SIGKILL
//! the daemon would never exit.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::Ordering;
use std::{fmt, mem};

use anyhow::{Context, anyhow, ensure};
use rustix::fs::{Dev, Mode, OFlags};
use wakedisk_engine::AttachmentId;

use super::HostDevice;
use super::device_nodes::format_temporary_path;
use super::volume::{Volume, has_statistics, read_written_sector_count, set_statistics};

const BLKROSET: libc::Ioctl = 0x125d;
const BLKFLSBUF: libc::Ioctl = 0x1261;
/// The hidden flag of `wakedisk host` that only calls [`flush_device`].
pub const FLUSH_DEVICE_FLAG: &str = "flush-device";
/// The hidden flag with the `is_read_only` argument of [`flush_device`].
pub const READ_ONLY_FLAG: &str = "set-device-read-only";
/// A child that a signal kills is started again.
const MAX_ATTEMPT_COUNT: usize = 5;
/// Before a removal, the flush is repeated until it writes nothing, or has run this many times.
const MAX_FLUSH_COUNT: usize = 4;
/// A child prints this before it removes the device. sysfs shows a removed device as connected while it is open.
const REMOVAL_MARKER: &str = "removing the device\n";
const SYNC_RANGE_FLAGS: libc::c_uint =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;

/// The context of an error that a device above the host block device has caused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StackedFailure {
    /// The kernel reports this only once.
    DroppedWrites,
    /// This recurs, for example if the device also spans a disk that is asleep.
    FailedFlush,
}

impl fmt::Display for StackedFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DroppedWrites => "a stacked device has dropped cached writes",
            Self::FailedFlush => "a stacked device cannot be flushed",
        })
    }
}

impl StackedFailure {
    /// Tells the daemon at once, since a signal may kill this process.
    fn report_error(self, volume: &Volume, error: io::Error) -> anyhow::Error {
        let _ = writeln!(io::stdout(), "{self}");
        anyhow!("{}: {error}", volume.name)
    }
}

/// The standard input of one device's children. Its end without data tells them that the daemon has crashed.
#[derive(Default)]
pub(super) enum CrashPipe {
    #[default]
    Unused,
    Open(PipeReader, PipeWriter),
    /// The device outlives this process.
    Released,
}

impl CrashPipe {
    fn share_reader(&mut self) -> io::Result<Stdio> {
        match self {
            Self::Unused => {
                *self = io::pipe().map(|(reader, writer)| Self::Open(reader, writer))?;
                self.share_reader()
            }
            Self::Open(reader, _) => reader.try_clone().map(Stdio::from),
            Self::Released => Ok(Stdio::null()),
        }
    }
}

impl HostDevice {
    /// Makes current and future children leave the device connected when this process exits. Does not block.
    pub fn release_flush_processes(&self) {
        if let CrashPipe::Open(_reader, mut writer) = mem::replace(&mut *self.crash_pipe.lock(), CrashPipe::Released) {
            // An empty pipe with a reader accepts a byte.
            let _ = writer.write_all(&[0]);
        }
    }

    pub async fn flush_in_child(&self) -> anyhow::Result<()> {
        run_child(self, None).await
    }

    /// Makes further writes to the device fail, flushes it and removes it. Fails if it lacks a completed write.
    pub async fn end_writes_in_child(&self) -> anyhow::Result<()> {
        run_child(self, Some(true)).await
    }

    /// Returns whether [`Self::end_writes_in_child`] has begun the removal, even if it has failed.
    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::Relaxed)
    }

    pub async fn allow_writes_in_child(&self) -> anyhow::Result<()> {
        run_child(self, Some(false)).await
    }
}

async fn run_child(device: &HostDevice, is_read_only: Option<bool>) -> anyhow::Result<()> {
    let (node_path, input) = (&device.node_path, device.crash_pipe.lock().share_reader()?);
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.args(["host", &format!("--{FLUSH_DEVICE_FLAG}")]).arg(node_path).stdin(input);
    command.args(is_read_only.map(|value| format!("--{READ_ONLY_FLAG}={value}")));
    // The first process of a container takes every process in the group of this one for a daemon.
    command.process_group(0);
    // systemd sends SIGTERM to every process of the service, also after a crash.
    // SAFETY: the closure makes one async-signal-safe call.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGTERM, libc::SIG_IGN);
            Ok(())
        });
    }
    let mut result =
        Err(anyhow!("signals killed the process that flushes {} {MAX_ATTEMPT_COUNT} times", node_path.display()));
    let mut markers = String::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let output = command.output().await.context("cannot start a process")?;
        markers += &String::from_utf8_lossy(&output.stdout);
        device.is_removed.fetch_or(markers.contains(REMOVAL_MARKER), Ordering::Relaxed);
        if output.status.success() {
            result = Ok(());
            break;
        } else if output.status.code().is_some() {
            let message = String::from_utf8_lossy(&output.stderr);
            result = Err(anyhow!("{} ({})", message.trim().trim_start_matches("error: "), output.status));
            break;
        }
    }
    let mut failures = [StackedFailure::DroppedWrites, StackedFailure::FailedFlush].into_iter();
    match failures.find(|failure| markers.contains(&failure.to_string())) {
        Some(failure) => Err(result.map_or_else(|error| error.context(failure), |()| anyhow::Error::msg(failure))),
        None => result,
    }
}

/// Makes durable what the page cache has for the block device at `path`, and for the devices and filesystems above it.
/// First sets the device's flag to `is_read_only`, if given. Setting the flag also removes the device, and clearing it
/// flushes nothing.
pub fn flush_device(path: &Path, is_read_only: Option<bool>) -> anyhow::Result<()> {
    let node_path = path.to_owned();
    std::thread::Builder::new().spawn(move || remove_device_after_crash(&node_path))?;
    let flush = || {
        let (number, mut volumes) = (fs::metadata(path)?.rdev(), Vec::new());
        let listed_volumes = Volume::list_all(number, Some(path))?;
        // A loop device's writeback to a read-only device fails, and drops the writes.
        let flag = is_read_only.filter(|&value| !value || !listed_volumes.iter().any(Volume::is_loop_device));
        for volume in listed_volumes {
            let file = volume.open_beside(path)?;
            // Each partition has its own flag. A stacked device can outlast this one.
            if let Some(flag) = flag.filter(|_| !volume.is_stacked) {
                send_ioctl(&file, BLKROSET, flag.into())?;
            }
            volumes.push((volume, file));
        }
        match is_read_only {
            None => flush_volumes(path, &volumes)?.map_or(Ok(()), Err),
            Some(true) => {
                let has_enabled_statistics = !has_statistics(number) && set_statistics(number, true).is_ok();
                let result = remove_flushed_device(path, number, &volumes);
                if has_enabled_statistics {
                    let _ = set_statistics(number, false);
                }
                result
            }
            Some(false) => Ok(()),
        }
    };
    flush().with_context(|| format!("cannot flush {}", path.display()))
}

/// Returns the first error of a stacked device, which does not prevent the flush of the other `volumes`.
fn flush_volumes(node_path: &Path, volumes: &[(Volume, File)]) -> anyhow::Result<Option<anyhow::Error>> {
    let mut stacked_error = None;
    for (volume, file) in volumes {
        let btrfs_result = volume.open_btrfs()?.map_or(Ok(()), rustix::fs::syncfs).map_err(io::Error::from);
        // This reports no I/O errors, but the next call does.
        send_ioctl(file, BLKFLSBUF, 0)?;
        if !volume.is_stacked {
            btrfs_result.and_then(|()| file.sync_all())?;
        } else if let Err(error) = write_out_cache(file) {
            stacked_error.get_or_insert(StackedFailure::DroppedWrites.report_error(volume, error));
        } else if let Err(error) = btrfs_result.and_then(|()| sync_stacked_volume(node_path, volume, file)) {
            stacked_error.get_or_insert(StackedFailure::FailedFlush.report_error(volume, error));
        }
    }
    Ok(stacked_error)
}

/// Sends a flush request, which fails once any disk below `volume` is asleep. That loses nothing if `volume` has had no
/// write since its last successful one, which a file beside `node_path` records for the processes of all disks.
fn sync_stacked_volume(node_path: &Path, volume: &Volume, file: &File) -> io::Result<()> {
    let Some(version) = volume.read_write_version() else { return file.sync_all() };
    let record_path = node_path.with_file_name(format!("{}.flushed", volume.name));
    let request_count = volume.read_write_request_count();
    if let Err(error) = file.sync_all() {
        // The device-mapper of Linux 6.1 counts requests although its `queue/iostats` is 0.
        let is_counting = volume.read_write_request_count() > request_count;
        let is_unchanged = fs::read_to_string(&record_path).is_ok_and(|text| Some(text) == volume.read_write_version());
        return if is_counting && is_unchanged { Ok(()) } else { Err(error) };
    }
    let temporary_path = format_temporary_path(&record_path);
    // A missing record can only cause a failure.
    let _ = fs::write(&temporary_path, version).and_then(|()| fs::rename(&temporary_path, &record_path));
    Ok(())
}

/// Like `fsync`, but sends no flush request.
fn write_out_cache(device: &File) -> io::Result<()> {
    // SAFETY: the call accesses no memory.
    let result = unsafe { libc::sync_file_range(device.as_raw_fd(), 0, 0, SYNC_RANGE_FLAGS) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Flushes and removes the device `number`. Fails if it lacks a write that completed before its removal.
///
/// The read-only flag stops neither a mapping, a filesystem, a stacked device nor a `write` that has begun.
fn remove_flushed_device(path: &Path, number: Dev, volumes: &[(Volume, File)]) -> anyhow::Result<()> {
    // A filesystem opens its device exclusively.
    let is_claimed = volumes.iter().any(|(volume, _)| volume.is_stacked)
        || rustix::fs::open(path, OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_err();
    let mut sector_count = read_written_sector_count(number)?;
    let mut stacked_error = None;
    for _ in 0..MAX_FLUSH_COUNT {
        stacked_error = stacked_error.or(flush_volumes(path, volumes)?);
        if mem::replace(&mut sector_count, read_written_sector_count(number)?) == sector_count {
            break;
        }
    }
    let attachment_id = parse_attachment_id(path).context("its name is no attachment id")?;
    io::stdout().write_all(REMOVAL_MARKER.as_bytes())?;
    io::stdout().flush()?;
    HostDevice::remove(attachment_id)?;
    stacked_error.map_or(Ok(()), Err)?;
    // Every request fails from here on. So would `fsync`, which always sends one.
    for (volume, file) in volumes {
        // The sector count covers filesystems.
        let _ = (volume.open_btrfs().ok().flatten().map(rustix::fs::syncfs), send_ioctl(file, BLKFLSBUF, 0));
        write_out_cache(file).with_context(|| format!("{} was written during its removal", volume.name))?;
    }
    ensure!(!is_claimed || has_statistics(number), "`queue/iostats` is 0, which hides writes during its removal");
    // Without a claim, the count can only have grown by direct writes, whose callers got their results.
    let late_count = if is_claimed { read_written_sector_count(number)? - sector_count } else { 0 };
    ensure!(late_count == 0, "a filesystem or stacked device wrote {late_count} sectors during its removal");
    Ok(())
}

fn parse_attachment_id(node_path: &Path) -> Option<AttachmentId> {
    node_path.file_name()?.to_str()?.parse().ok()
}

fn send_ioctl(device: &File, request: libc::Ioctl, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: the requests of this module read at most one `int`.
    let result = unsafe { libc::ioctl(device.as_raw_fd(), request, &raw const argument) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Fails the requests for which this process waits. A service manager starts the next daemon only after it has exited.
fn remove_device_after_crash(node_path: &Path) -> Option<()> {
    let mut input = libc::pollfd { fd: libc::STDIN_FILENO, events: libc::POLLIN, revents: 0 };
    // SAFETY: `input` is one valid `pollfd`.
    unsafe { libc::poll(&mut input, 1, -1) };
    let attachment_id = parse_attachment_id(node_path).filter(|_| input.revents == libc::POLLHUP)?;
    HostDevice::remove(attachment_id).ok()
}
