//! Host block devices: a device of the kernel's NBD driver, and a node for it that is named by attachment id.
//!
//! The kernel gives `/dev/nbdN` to another disk after a sleep, so that path is never handed out.

mod backing_file;
mod btrfs;
mod device_nodes;
mod filesystem;
mod flush_process;
mod loop_device;
mod mounts;
mod request_monitor;
mod shared_volumes;
mod volume;
mod writeback;

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::fs::{CWD, FileType, Mode};
use wakedisk_engine::AttachmentId;
use wakedisk_nbd::KernelDevice;

pub use self::flush_process::*;
pub use self::request_monitor::RequestMonitor;
pub use self::shared_volumes::read_volume_table;
pub use self::writeback::StackedFailure;
use crate::access::{allow_search, grant_access};

/// `--socket-dir` is usually below `/run`, which is mounted with `nodev`.
const NODE_DIRECTORY: &str = "/dev/wakedisk";
const IDENTIFIER_PREFIX: &str = "wakedisk:";
/// How long the requests to a suspended disk wait for the next daemon before they fail.
const RESTART_TIMEOUT: Duration = Duration::from_secs(600);
/// A device is not resumed after this long. The rest of [`RESTART_TIMEOUT`] is for the reconnection.
pub const MAX_SUSPENSION_TIME: Duration = Duration::from_secs(590);

/// Every method can block.
pub struct HostDevice {
    kernel_device: KernelDevice,
    pub node_path: PathBuf,
    crash_pipe: Mutex<CrashPipe>,
    is_removed: AtomicBool,
}

fn get_node_path(attachment_id: AttachmentId) -> PathBuf {
    Path::new(NODE_DIRECTORY).join(attachment_id.to_string())
}

fn parse_attachment_id(node_path: &Path) -> Option<AttachmentId> {
    node_path.file_name()?.to_str()?.parse().ok()
}

/// Returns the path of the file that exists once a writeback above the device at `node_path` has failed.
fn get_error_record_path(node_path: &Path) -> PathBuf {
    node_path.with_extension("error")
}

fn format_identifier(attachment_id: AttachmentId) -> String {
    format!("{IDENTIFIER_PREFIX}{attachment_id}")
}

fn create_node_directory() -> anyhow::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(NODE_DIRECTORY);
    result.with_context(|| format!("cannot create {NODE_DIRECTORY}"))
}

impl HostDevice {
    fn new(kernel_device: KernelDevice, attachment_id: AttachmentId) -> Self {
        Self {
            kernel_device,
            node_path: get_node_path(attachment_id),
            crash_pipe: Mutex::default(),
            is_removed: false.into(),
        }
    }

    /// Checks that this process can create devices.
    pub fn check_support() -> anyhow::Result<()> {
        KernelDevice::check_driver()?;
        let capabilities = rustix::thread::capabilities(None)?.effective;
        let required = rustix::thread::CapabilitySet::SYS_ADMIN | rustix::thread::CapabilitySet::MKNOD;
        ensure!(capabilities.contains(required), "the host daemon lacks CAP_SYS_ADMIN or CAP_MKNOD");
        create_node_directory()
    }

    /// Returns a new device, which has no node yet, and the stream of its NBD requests.
    pub fn connect(attachment_id: AttachmentId, size: u64) -> anyhow::Result<(Self, UnixStream)> {
        let (kernel_device, stream) =
            KernelDevice::connect(&format_identifier(attachment_id), size).context("cannot connect an NBD device")?;
        Ok((Self::new(kernel_device, attachment_id), stream))
    }

    /// Returns the device that this or an earlier process has connected.
    pub fn find(attachment_id: AttachmentId) -> io::Result<Option<Self>> {
        let kernel_device = KernelDevice::find(&format_identifier(attachment_id))?;
        Ok(kernel_device.map(|kernel_device| Self::new(kernel_device, attachment_id)))
    }

    /// Idempotent.
    pub fn create_node(&self, user_id: Option<u32>) -> anyhow::Result<()> {
        create_node_directory()?;
        let (path, number) = (&self.node_path, self.kernel_device.get_device_number()?);
        match rustix::fs::mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, number) {
            Err(rustix::io::Errno::EXIST) => {}
            result => result.with_context(|| format!("cannot create {}", path.display()))?,
        }
        let Some(user_id) = user_id else { return Ok(()) };
        allow_search(Path::new(NODE_DIRECTORY)).and_then(|()| grant_access(path, user_id))
    }

    /// Does not block.
    pub fn is_read_only(&self) -> bool {
        self.kernel_device.is_read_only()
    }

    pub fn set_size(&self, size: u64) -> anyhow::Result<()> {
        self.kernel_device.set_size(size).with_context(|| format!("cannot resize {}", self.node_path.display()))
    }

    /// Makes requests wait for [`Self::resume`] once the current stream is closed.
    pub fn prepare_suspension(&self) -> anyhow::Result<()> {
        let result = self.kernel_device.set_reconnection_timeout(RESTART_TIMEOUT);
        result.with_context(|| format!("cannot suspend {}", self.node_path.display()))
    }

    pub fn resume(&self) -> anyhow::Result<UnixStream> {
        self.kernel_device.reconnect().with_context(|| format!("cannot reconnect {}", self.node_path.display()))
    }

    /// Removes the node of `attachment_id`, if it has one, and revokes the access through its bind mounts.
    pub fn remove_node(attachment_id: AttachmentId) -> anyhow::Result<()> {
        let path = get_node_path(attachment_id);
        match fs::set_permissions(&path, Permissions::from_mode(0o0)).and_then(|()| fs::remove_file(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", path.display())),
        }
    }

    /// Removes whatever exists of the device of `attachment_id`. A VMM that has it open gets I/O errors.
    pub fn remove(attachment_id: AttachmentId) -> anyhow::Result<()> {
        // While the node exists, the kernel must not give its number to another disk.
        Self::remove_node(attachment_id)?;
        let _ = fs::remove_file(get_error_record_path(&get_node_path(attachment_id)));
        let Some(Self { kernel_device, .. }) = Self::find(attachment_id)? else { return Ok(()) };
        kernel_device.disconnect().with_context(|| format!("cannot disconnect /dev/nbd{}", kernel_device.index))
    }
}
