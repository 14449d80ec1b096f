//! The files of the write journals. They have guests' plaintext, so they are always in tmpfs.
//!
//! | Name in `--socket-dir` | Content |
//! |---|---|
//! | `journals` | A directory, or if `--socket-dir` is not in tmpfs, a link to one in `/dev/shm` |
//! | `journals/ID.journal` | The journal of an attachment |
//! | `journals/store` | The result of the check of the store, until a graceful stop |
//! | `journals/ID.count` | The number of its commits |
//! | `journals/owner` | See [`crate::export::shared_memory`] |
//! | `ID.resume` | The header of a suspended disk's journal, if that would not outlast the daemon's container |

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use wakedisk_engine::AttachmentId;
use wakedisk_journal::{Budget, COUNTER_EXTENSION, MappedFile, Origin, WriteJournal, read_boot_id};

use crate::export::crash_attribution::JOURNAL_EXTENSION;
use crate::export::shared_memory::{SHARED_MEMORY_PATH, create_linked_directory, remove_linked_directory};
use crate::sockets::ExportDescription;

pub const SAVED_HEADER_EXTENSION: &str = "resume";
const DIRECTORY_NAME: &str = "journals";

/// Needs no fsync: a crash of the machine also ends the guests. Release 0.4.0 leaves the same file, without `boot_id`.
#[derive(Serialize, Deserialize)]
struct SavedHeader {
    #[serde(flatten)]
    description: ExportDescription,
    generation: u64,
    boot_id: Option<String>,
}

pub struct JournalDirectory {
    socket_directory: PathBuf,
    boot_id: u128,
}

fn is_in_tmpfs(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type == libc::TMPFS_MAGIC)
}

/// Succeeds too if the file does not exist.
pub fn remove_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl JournalDirectory {
    pub fn new(socket_directory: &Path) -> anyhow::Result<Self> {
        let boot_id = read_boot_id().context("cannot read /proc/sys/kernel/random/boot_id")?;
        Ok(Self { socket_directory: socket_directory.to_owned(), boot_id })
    }

    pub fn get_path(&self) -> PathBuf {
        self.socket_directory.join(DIRECTORY_NAME)
    }

    /// Returns the directory's path without a link, so that access to it does not depend on another filesystem.
    /// After a reboot, any user could have created the target of the link.
    pub fn find_directory(&self) -> Option<PathBuf> {
        let target = fs::read_link(self.get_path()).ok();
        let path = target.clone().unwrap_or_else(|| self.get_path());
        let metadata = fs::symlink_metadata(&path).ok()?;
        let is_private = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0;
        (metadata.is_dir() && (is_private || target.is_none()) && is_in_tmpfs(&path).ok()?).then_some(path)
    }

    /// Returns the result of [`Self::find_directory`], after it has created the directory if necessary.
    pub fn create_directory(&self) -> anyhow::Result<PathBuf> {
        static CREATION_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _guard = CREATION_LOCK.lock();
        if let Some(path) = self.find_directory() {
            return Ok(path);
        }
        let link = self.get_path();
        remove_file(&link).or_else(|_| fs::remove_dir_all(&link))?;
        if is_in_tmpfs(&self.socket_directory)? {
            DirBuilder::new().mode(0o700).create(&link).with_context(|| format!("cannot create {}", link.display()))?;
            return Ok(link);
        }
        let is_usable = is_in_tmpfs(SHARED_MEMORY_PATH.as_ref()).unwrap_or(false);
        ensure!(is_usable, "write journals need a tmpfs, and neither --socket-dir nor /dev/shm is in one");
        create_linked_directory(SHARED_MEMORY_PATH.as_ref(), &link)
    }

    /// Ends a graceful stop. Removes a directory in `/dev/shm` that has no journal.
    pub fn close(&self) -> anyhow::Result<()> {
        Ok(remove_linked_directory(&self.get_path())?)
    }

    fn get_journal_path(&self, id: AttachmentId) -> Option<PathBuf> {
        Some(self.find_directory()?.join(format!("{id}.{JOURNAL_EXTENSION}")))
    }

    fn find_journal_path(&self, id: AttachmentId) -> Option<PathBuf> {
        self.get_journal_path(id).filter(|path| path.is_file())
    }

    fn get_saved_header_path(&self, id: AttachmentId) -> PathBuf {
        self.socket_directory.join(format!("{id}.{SAVED_HEADER_EXTENSION}"))
    }

    pub fn has_journal(&self, id: AttachmentId) -> bool {
        self.find_journal_path(id).is_some() || self.get_saved_header_path(id).exists()
    }

    pub fn create_journal(&self, id: AttachmentId, capacity: usize) -> anyhow::Result<MappedFile> {
        let path = self.create_directory()?.join(format!("{id}.{JOURNAL_EXTENSION}"));
        MappedFile::create(&path, capacity, self.boot_id).with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn open_journal(&self, id: AttachmentId, capacity: usize) -> anyhow::Result<Option<MappedFile>> {
        self.restore_saved_header(id)?;
        let Some(path) = self.get_journal_path(id) else { return Ok(None) };
        match MappedFile::open(&path, capacity, self.boot_id) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot open and lock {}", path.display())),
        }
    }

    pub fn remove_journal(&self, id: AttachmentId) -> anyhow::Result<()> {
        Ok(self.remove_mapped_files(id).and_then(|()| self.remove_saved_header(id))?)
    }

    pub fn remove_saved_header(&self, id: AttachmentId) -> io::Result<()> {
        remove_file(&self.get_saved_header_path(id))
    }

    /// Leaves a saved header.
    pub fn remove_mapped_files(&self, id: AttachmentId) -> io::Result<()> {
        let Some(directory) = self.find_directory() else { return Ok(()) };
        let remove = |extension| remove_file(&directory.join(format!("{id}.{extension}")));
        [JOURNAL_EXTENSION, COUNTER_EXTENSION].into_iter().try_for_each(remove)
    }

    /// Saves the header of a suspended disk's journal, unless the journal itself is in the socket directory.
    pub fn preserve_journal(
        &self,
        id: AttachmentId,
        description: ExportDescription,
        generation: u64,
    ) -> anyhow::Result<()> {
        let journal_path = self.find_journal_path(id);
        if journal_path.as_ref().is_some_and(|path| path.starts_with(&self.socket_directory)) {
            return Ok(());
        }
        let header = SavedHeader { description, generation, boot_id: Some(self.boot_id.to_string()) };
        let (path, text) = (self.get_saved_header_path(id), serde_json::to_vec(&header)?);
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
        match (file.and_then(|mut file| file.write_all(&text)), journal_path) {
            (Ok(()), _) => Ok(self.remove_mapped_files(id)?),
            // The journal in `/dev/shm` serves every restart that keeps that filesystem.
            (Err(error), Some(_)) => {
                tracing::warn!(path = %path.display(), %error, "cannot save the header of a write journal");
                drop(remove_file(&path));
                Ok(())
            }
            (Err(error), _) => Err(error).with_context(|| format!("cannot write {}", path.display())),
        }
    }

    /// Creates from a saved header a journal without changes, which matches only the head of a suspended disk. The header
    /// stays until the disk is served, since this process may end before that, with its container.
    fn restore_saved_header(&self, id: AttachmentId) -> anyhow::Result<()> {
        let path = self.get_saved_header_path(id);
        if self.find_journal_path(id).map_or(Ok(false), |path| is_initialized(&path))? {
            return Ok(());
        }
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let is_current =
            |header: &SavedHeader| header.boot_id.as_ref().is_none_or(|id| *id == self.boot_id.to_string());
        let header = serde_json::from_slice(&text).ok().filter(is_current);
        match header.filter(|header| header.description.encode().len() <= wakedisk_journal::MAX_METADATA_SIZE) {
            Some(SavedHeader { description, generation, .. }) => {
                let origin = Origin { attachment_id: id, wake_nonce: rand::random(), generation };
                WriteJournal::create(
                    Box::new(self.create_journal(id, 0)?),
                    Budget::new(0),
                    origin,
                    description.encode(),
                );
            }
            None => {
                tracing::warn!(path = %path.display(), "the file is damaged or from another boot, and resumes no disk")
            }
        }
        Ok(())
    }
}

/// Returns false for a journal whose creation was interrupted.
fn is_initialized(path: &Path) -> io::Result<bool> {
    let mut signature = [0; 8];
    File::open(path)?.read_at(&mut signature, 0).map(|_| signature != [0; 8])
}
