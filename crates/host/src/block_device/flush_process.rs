//! The child process that writes out the page cache of a host block device.
//!
//! A thread of the daemon would wait uninterruptibly for requests that only the daemon can answer, so after a SIGKILL
//! the daemon would never exit.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Write};
use std::mem;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::Ordering;

use anyhow::{Context, bail, ensure};
use rustix::fs::{Dev, Mode, OFlags};
use wakedisk_engine::AttachmentId;

use super::HostDevice;
use super::volume::{Volume, read_written_sector_count};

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
    for _ in 0..MAX_ATTEMPT_COUNT {
        let output = command.output().await.context("cannot start a process")?;
        device.is_removed.fetch_or(output.stdout.starts_with(REMOVAL_MARKER.as_bytes()), Ordering::Relaxed);
        if output.status.code().is_some() {
            let message = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "{} ({})", message.trim().trim_start_matches("error: "), output.status);
            return Ok(());
        }
    }
    bail!("signals killed the process that flushes {} {MAX_ATTEMPT_COUNT} times", node_path.display())
}

/// Makes durable what the page cache has for the block device at `path`, and for the devices and filesystems above it.
/// First sets the device's flag to `is_read_only`, if given. Setting the flag also removes the device, and clearing it
/// flushes nothing.
pub fn flush_device(path: &Path, is_read_only: Option<bool>) -> anyhow::Result<()> {
    let node_path = path.to_owned();
    std::thread::Builder::new().spawn(move || remove_device_after_crash(&node_path))?;
    let flush = || {
        let (number, mut volumes) = (fs::metadata(path)?.rdev(), Vec::new());
        for volume in Volume::list_all(number)? {
            let file = volume.open_beside(path)?;
            // Each partition has its own flag. A stacked device can outlast this one.
            if let Some(is_read_only) = is_read_only.filter(|_| !volume.is_stacked) {
                send_ioctl(&file, BLKROSET, is_read_only.into())?;
            }
            volumes.push((volume, file));
        }
        match is_read_only {
            None => flush_volumes(&volumes),
            Some(true) => remove_flushed_device(path, number, &volumes),
            Some(false) => Ok(()),
        }
    };
    flush().with_context(|| format!("cannot flush {}", path.display()))
}

fn flush_volumes(volumes: &[(Volume, File)]) -> anyhow::Result<()> {
    for (volume, file) in volumes {
        volume.sync_btrfs()?;
        // This reports no I/O errors, but `fsync` then does.
        send_ioctl(file, BLKFLSBUF, 0)?;
        file.sync_all()?;
    }
    Ok(())
}

/// Flushes and removes the device `number`. Fails if it lacks a write that completed before its removal.
///
/// The read-only flag stops neither a mapping, a filesystem, a stacked device nor a `write` that has begun.
fn remove_flushed_device(path: &Path, number: Dev, volumes: &[(Volume, File)]) -> anyhow::Result<()> {
    // A filesystem opens its device exclusively.
    let is_claimed = volumes.iter().any(|(volume, _)| volume.is_stacked)
        || rustix::fs::open(path, OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_err();
    let mut sector_count = read_written_sector_count(number)?;
    for _ in 0..MAX_FLUSH_COUNT {
        flush_volumes(volumes)?;
        if mem::replace(&mut sector_count, read_written_sector_count(number)?) == sector_count {
            break;
        }
    }
    let attachment_id = parse_attachment_id(path).context("its name is no attachment id")?;
    io::stdout().write_all(REMOVAL_MARKER.as_bytes())?;
    io::stdout().flush()?;
    HostDevice::remove(attachment_id)?;
    // Every request fails from here on. So would `fsync`, which always sends one.
    for (volume, file) in volumes {
        // The sector count covers filesystems.
        let _ = (volume.sync_btrfs(), send_ioctl(file, BLKFLSBUF, 0));
        // SAFETY: the call accesses no memory.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, SYNC_RANGE_FLAGS) } != 0 {
            bail!("{} was written during its removal: {}", volume.name, io::Error::last_os_error());
        }
    }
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
