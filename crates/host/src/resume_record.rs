//! The file from which a restarted daemon serves a disk at its previous socket.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use wakedisk_api::Limits;

use crate::sockets::SocketOptions;

pub const RECORD_EXTENSION: &str = "resume";
pub const RESERVATION_EXTENSION: &str = "awake";
/// One filesystem block.
const RESERVATION_SIZE: usize = 4096;

/// Needs no fsync: a crash of the machine also ends the guests, and an unreadable record resumes nothing.
#[derive(Serialize, Deserialize)]
pub struct ResumeRecord {
    pub disk: String,
    #[serde(flatten)]
    pub options: SocketOptions,
    pub limits: Limits,
    /// The store that holds the disk.
    pub store: String,
    /// The disk's generation when it slept. Unlike the epoch, compaction does not change it.
    pub generation: u64,
}

/// A blank file that holds the space for the record of an awake disk, in case the filesystem is full at shutdown.
/// Dropping it removes the file.
pub struct RecordReservation {
    path: PathBuf,
    is_kept: AtomicBool,
}

impl RecordReservation {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let reservation = Self::new(path);
        reservation.allocate_file().map(|()| reservation)
    }

    /// Reserves nothing before [`Self::allocate_file`].
    pub fn new(path: &Path) -> Self {
        Self { path: path.with_extension(RESERVATION_EXTENSION), is_kept: false.into() }
    }

    pub fn allocate_file(&self) -> anyhow::Result<()> {
        self.overwrite_file("")
    }

    /// Leaves the file to another process.
    pub fn keep(&self) {
        self.is_kept.store(true, Ordering::Relaxed);
    }

    pub fn save_record(&self, text: &str) -> anyhow::Result<()> {
        self.overwrite_file(text)?;
        Ok(fs::rename(&self.path, self.path.with_extension(RECORD_EXTENSION))?)
    }

    /// Pads `text` instead of truncating the file, which would release its space.
    fn overwrite_file(&self, text: &str) -> anyhow::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        file.and_then(|mut file| file.write_all(format!("{text:RESERVATION_SIZE$}").as_bytes()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

impl Drop for RecordReservation {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            // The next daemon removes a file that remains.
            let _ = fs::remove_file(&self.path);
        }
    }
}
