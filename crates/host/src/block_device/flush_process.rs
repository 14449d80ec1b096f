//! The child process that writes out the page cache of a host block device.
//!
//! A thread of the daemon would wait uninterruptibly for requests that only the daemon can answer, so after a SIGKILL
//! the daemon would never exit.

use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, mem};

use anyhow::{Context, anyhow, ensure};
use rustix::fs::{Dev, Mode, OFlags};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::device_nodes::send_ioctl;
use super::filesystem::stop_lazy_initialization;
use super::volume::{Volume, has_statistics, read_written_sector_count, set_statistics};
use super::writeback::{StackedFailure, Writeback};
use super::{HostDevice, parse_attachment_id};

const BLKROSET: libc::Ioctl = 0x125d;
/// The hidden flag of `wakedisk host` that only calls [`flush_device`].
pub const FLUSH_DEVICE_FLAG: &str = "flush-device";
/// The hidden flag with the `is_read_only` argument of [`flush_device`].
pub const READ_ONLY_FLAG: &str = "set-device-read-only";
/// A child that a signal kills is started again.
const MAX_ATTEMPT_COUNT: usize = 5;
/// Before a removal, the flush is repeated until it writes nothing, or has run this many times.
const MAX_FLUSH_COUNT: usize = 4;
/// A child prints this before it removes the device. sysfs shows a removed device as connected while it is open.
const REMOVAL_MARKER: &str = "removing the device";
/// A child's last line is this and its error, if any. It cannot exit while a thread queries a stalled loop device.
const RESULT_PREFIX: &str = "result: ";
/// How long the daemon waits for the exit of a child that has printed its result.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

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
    let mut command = Command::new("/proc/self/exe");
    command.args(["host", &format!("--{FLUSH_DEVICE_FLAG}")]).arg(node_path);
    command.stdin(input).stdout(Stdio::piped()).stderr(Stdio::piped());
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
        let child_result = wait_for_result(command.spawn().context("cannot start a process")?, &mut markers).await;
        device.is_removed.fetch_or(markers.contains(REMOVAL_MARKER), Ordering::Relaxed);
        if let Some(child_result) = child_result.unwrap_or_else(|error| Some(Err(error))) {
            result = child_result;
            break;
        }
    }
    let mut failures = [StackedFailure::DroppedWrites, StackedFailure::FailedFlush].into_iter();
    match failures.find(|failure| markers.contains(&failure.to_string())) {
        Some(failure) => Err(result.map_or_else(|error| error.context(failure), |()| anyhow::Error::msg(failure))),
        None => result,
    }
}

/// Appends the other lines of `child` to `markers`. Returns `None` if a signal has killed it before it had a result.
async fn wait_for_result(mut child: Child, markers: &mut String) -> anyhow::Result<Option<anyhow::Result<()>>> {
    let mut lines = BufReader::new(child.stdout.take().context("the process has no standard output")?).lines();
    while let Some(line) = lines.next_line().await? {
        if let Some(message) = line.strip_prefix(RESULT_PREFIX) {
            let _ = tokio::time::timeout(EXIT_TIMEOUT, child.wait()).await;
            return Ok(Some(if message.is_empty() { Ok(()) } else { Err(anyhow!("{message}")) }));
        }
        *markers += &line;
    }
    let output = child.wait_with_output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    let error = anyhow!("{} ({})", message.trim().trim_start_matches("error: "), output.status);
    Ok(output.status.code().map(|_| Err(error)))
}

/// Makes durable what the page cache has for the block device at `path`, and for the devices and filesystems above it.
/// First sets the device's flag to `is_read_only`, if given. Setting the flag also removes the device, and clearing it
/// flushes nothing.
pub fn flush_device(path: &Path, is_read_only: Option<bool>) -> anyhow::Result<()> {
    let node_path = path.to_owned();
    std::thread::Builder::new().spawn(move || remove_device_after_crash(&node_path))?;
    let flush = || {
        let number = fs::metadata(path)?.rdev();
        if is_read_only == Some(false) {
            return set_read_only(path, number, false);
        }
        let writeback = Writeback::open(path)?;
        if is_read_only.is_none() {
            return writeback.flush_all()?.map_or(Ok(()), Err);
        }
        for (volume, _) in &writeback.volumes {
            // Its writes after the last flush would fail the removal, which is also the only effect of an error here.
            let _ = stop_lazy_initialization(volume);
        }
        // A loop device's writeback to a read-only device fails, and drops the writes.
        if !writeback.volumes.iter().any(|(volume, _)| volume.is_loop_device()) {
            set_read_only(path, number, true)?;
        }
        let has_enabled_statistics = !has_statistics(number) && set_statistics(number, true).is_ok();
        let result = remove_flushed_device(path, number, &writeback);
        if has_enabled_statistics {
            let _ = set_statistics(number, false);
        }
        result
    };
    let result = flush().with_context(|| format!("cannot flush {}", path.display()));
    let message = result.as_ref().err().map(|error| format!("{error:#}").replace('\n', " "));
    writeln!(io::stdout(), "{RESULT_PREFIX}{}", message.unwrap_or_default())?;
    result
}

/// Each partition has its own flag. A stacked device can outlast this one, and keeps its flag.
fn set_read_only(path: &Path, number: Dev, is_read_only: bool) -> anyhow::Result<()> {
    for volume in Volume::list_all(number, &[])?.iter().filter(|volume| !volume.is_stacked) {
        send_ioctl(&volume.open_beside(path)?, BLKROSET, is_read_only.into())?;
    }
    Ok(())
}

/// Flushes and removes the device `number`. Fails if it lacks a write that completed before its removal.
///
/// The read-only flag stops neither a mapping, a filesystem, a stacked device nor a `write` that has begun.
fn remove_flushed_device(path: &Path, number: Dev, writeback: &Writeback) -> anyhow::Result<()> {
    // A filesystem opens its device exclusively.
    let is_claimed = writeback.volumes.iter().any(|(volume, _)| volume.is_stacked)
        || rustix::fs::open(path, OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_err();
    let mut sector_count = read_written_sector_count(number)?;
    let mut stacked_error = None;
    for _ in 0..MAX_FLUSH_COUNT {
        stacked_error = stacked_error.or(writeback.flush_all()?);
        if mem::replace(&mut sector_count, read_written_sector_count(number)?) == sector_count {
            break;
        }
    }
    let attachment_id = parse_attachment_id(path).context("its name is no attachment id")?;
    writeln!(io::stdout(), "{REMOVAL_MARKER}")?;
    io::stdout().flush()?;
    HostDevice::remove(attachment_id)?;
    stacked_error.map_or(Ok(()), Err)?;
    writeback.check_clean()?;
    ensure!(!is_claimed || has_statistics(number), "`queue/iostats` is 0, which hides writes during its removal");
    // Without a claim, the count can only have grown by direct writes, whose callers got their results.
    let late_count = if is_claimed { read_written_sector_count(number)? - sector_count } else { 0 };
    ensure!(late_count == 0, "a filesystem or stacked device wrote {late_count} sectors during its removal");
    Ok(())
}

/// Fails the requests for which this process waits. A service manager starts the next daemon only after it has exited.
fn remove_device_after_crash(node_path: &Path) -> Option<()> {
    let mut input = libc::pollfd { fd: libc::STDIN_FILENO, events: libc::POLLIN, revents: 0 };
    // SAFETY: `input` is one valid `pollfd`.
    unsafe { libc::poll(&mut input, 1, -1) };
    let attachment_id = parse_attachment_id(node_path).filter(|_| input.revents == libc::POLLHUP)?;
    HostDevice::remove(attachment_id).ok()
}
