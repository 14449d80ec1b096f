//! The directory of export sockets and write journals, all named by attachment id.
//!
//! | Name | Content |
//! |---|---|
//! | `ID.sock` | The socket |
//! | `ID/sock` | The socket of another user. A bind mount of its directory stays valid across a restart |
//! | `ID.mount` | Marks an attachment that may have a file, which the next daemon then removes. Has the path of its mount service's socket, unless it is of release 0.5.0 |
//! | `files/ID` | That file, if the daemon starts the mount service itself |
//! | `journals`, `ID.resume` | See [`crate::export::journal_directory`] |

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wakedisk_engine::AttachmentId;
use wakedisk_export::SharedFd;
use wakedisk_journal::COUNTER_EXTENSION;

use crate::export::access::allow_search;
use crate::export::crash_attribution::JOURNAL_EXTENSION;
use crate::export::journal_directory::{JournalDirectory, SAVED_HEADER_EXTENSION, remove_file};

/// A socket path has at most 107 bytes, of which a separator, 32 hex digits and `.sock` take 38.
const MAX_DIRECTORY_LENGTH: usize = 107 - 38;
const SOCKET_EXTENSION: &str = "sock";
/// Marks an attachment with the removed protocol `block-device`.
const DEVICE_EXTENSION: &str = "device";
/// Release 0.4.0 leaves such a file for each disk that it hands over or loses in a crash.
const RESERVATION_EXTENSION: &str = "awake";
pub const MOUNT_EXTENSION: &str = "mount";
const LOCK_FILE_NAME: &str = "wakedisk.lock";
const PROBE_FILE_NAME: &str = "wakedisk.probe";
/// A wake needs this many unused file descriptors, for its guest's connections and for store requests.
const MIN_FREE_DESCRIPTOR_COUNT: usize = 64;
/// The most threads that a hung filesystem can block. The cache needs the same pool.
const MAX_JOB_COUNT: usize = 8;

/// A directory that this process has locked.
pub struct SocketDirectory {
    path: PathBuf,
    lock_file: Mutex<File>,
    job_permits: Arc<Semaphore>,
    pub journals: JournalDirectory,
}

impl SocketDirectory {
    fn new(path: PathBuf, lock_file: File) -> anyhow::Result<Self> {
        let (journals, job_permits) = (JournalDirectory::new(&path)?, Arc::new(Semaphore::new(MAX_JOB_COUNT)));
        Ok(Self { path, lock_file: Mutex::new(lock_file), job_permits, journals })
    }

    /// Creates `path` if necessary, locks it, and removes what a killed daemon left there.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        Self::open_absolute(std::path::absolute(path)?.components().collect())
            .with_context(|| format!("cannot use --socket-dir {}", path.display()))
    }

    fn open_absolute(path: PathBuf) -> anyhow::Result<Self> {
        let length = path.to_str().context("the path is not UTF-8")?.len();
        ensure!(
            length <= MAX_DIRECTORY_LENGTH,
            "its absolute path has {length} bytes, and the length limit of Unix sockets allows {MAX_DIRECTORY_LENGTH}"
        );
        let directory = Self::new(path.clone(), lock_directory(&path)?)?;
        let journal_directory = directory.journals.create_directory()?;
        // A crash, or release 0.5.0, can leave the counter of a journal that it has removed.
        for id in
            list_files(&journal_directory, COUNTER_EXTENSION)?.into_iter().filter(|id| !directory.has_journal(*id))
        {
            directory.journals.remove_mapped_files(id)?;
        }
        directory.list_attachments()?.into_iter().try_for_each(|id| directory.remove_attachment_files(id))?;
        Ok(directory)
    }

    /// Continues to use the directory `path` of a running daemon, which has shared its `lock`.
    pub fn inherit(path: &Path, lock: &SharedFd) -> anyhow::Result<Self> {
        Self::new(std::path::absolute(path)?.components().collect(), lock.duplicate()?)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Runs `job` outside the runtime's threads, which send commits.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (permit, directory) = (self.job_permits.clone().acquire_owned().await?, self.clone());
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job(&directory)
        })
        .await?
    }

    pub fn share_lock(&self) -> anyhow::Result<SharedFd> {
        self.restore()?;
        Ok(SharedFd::new(self.lock_file.lock().try_clone()?))
    }

    /// Lists the attachments that have any file but a journal.
    pub fn list_attachments(&self) -> anyhow::Result<BTreeSet<AttachmentId>> {
        let mut ids = BTreeSet::new();
        for extension in ["", SOCKET_EXTENSION, RESERVATION_EXTENSION, MOUNT_EXTENSION] {
            ids.extend(self.list_files(extension)?);
        }
        Ok(ids)
    }

    pub fn list_journals(&self) -> anyhow::Result<BTreeSet<AttachmentId>> {
        Ok(list_journals(&self.path, &self.journals)?)
    }

    pub fn has_journal(&self, id: AttachmentId) -> bool {
        self.journals.has_journal(id)
    }

    /// Removes the files of an attachment that nothing serves. Keeps what its resumption needs if it has a journal.
    pub fn remove_attachment_files(&self, id: AttachmentId) -> anyhow::Result<()> {
        for path in [false, true].map(|has_user| self.get_socket_path(id, has_user)) {
            if fs::symlink_metadata(&path).is_ok_and(|metadata| metadata.file_type().is_socket()) {
                fs::remove_file(path)?;
            }
        }
        self.remove_file(id, RESERVATION_EXTENSION)?;
        if self.has_journal(id) {
            return Ok(());
        }
        self.remove_file(id, DEVICE_EXTENSION)?;
        // Only the daemon can create files in it, and an empty directory that remains is harmless.
        let _ = fs::remove_dir(self.get_file_path(id, ""));
        Ok(())
    }

    /// Succeeds too if the file does not exist.
    pub fn remove_file(&self, id: AttachmentId, extension: &str) -> anyhow::Result<()> {
        Ok(remove_file(&self.get_file_path(id, extension))?)
    }

    /// Returns whether the attachment may have a mounted file, and has no journal from which that could be resumed.
    pub fn has_unresumable_mount(&self, id: AttachmentId) -> bool {
        self.get_file_path(id, MOUNT_EXTENSION).exists() && !self.has_journal(id)
    }

    /// Creates the directory of a socket for another user, unless it exists.
    pub fn create_user_directory(&self, id: AttachmentId) -> anyhow::Result<()> {
        let path = self.get_file_path(id, "");
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        allow_search(&path).and_then(|()| allow_search(&self.path))
    }

    /// Creates and locks the directory again if it has been deleted.
    pub fn restore(&self) -> anyhow::Result<()> {
        let mut lock_file = self.lock_file.lock();
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let expected = get_identity(lock_file.metadata()?);
        if fs::metadata(self.path.join(LOCK_FILE_NAME)).map(get_identity).ok() != Some(expected) {
            *lock_file = lock_directory(&self.path)?;
            tracing::warn!(path = %self.path.display(), "--socket-dir or its lock was deleted, and has been recreated");
        }
        Ok(())
    }

    /// Checks that a new export would work.
    pub fn check_usable(&self) -> anyhow::Result<()> {
        let result = self.restore().and_then(|()| self.probe_resources());
        result.with_context(|| format!("cannot serve disks in --socket-dir {}", self.path.display()))
    }

    /// Allocates and releases what an export needs.
    fn probe_resources(&self) -> anyhow::Result<()> {
        let lock_file = self.lock_file.lock();
        let descriptors: io::Result<Vec<_>> = (0..MIN_FREE_DESCRIPTOR_COUNT).map(|_| lock_file.try_clone()).collect();
        descriptors.with_context(|| format!("fewer than {MIN_FREE_DESCRIPTOR_COUNT} file descriptors are free"))?;
        let path = self.path.join(PROBE_FILE_NAME);
        let journal_path = self.journals.create_directory()?.join(PROBE_FILE_NAME);
        let result = fs::write(&journal_path, [0; wakedisk_journal::HEADER_SIZE]);
        result.and(remove_file(&journal_path)).with_context(|| format!("cannot write {}", journal_path.display()))?;
        // A killed daemon can leave the file. Any other failure recurs in `bind`.
        let _ = fs::remove_file(&path);
        UnixDatagram::bind(&path).context("cannot create a socket")?;
        Ok(fs::remove_file(&path)?)
    }

    /// A client that reconnects to this path reaches the same attachment or nothing. It therefore cannot flush
    /// writes that were lost with an earlier attachment.
    pub fn get_socket_path(&self, attachment_id: AttachmentId, has_user: bool) -> PathBuf {
        if has_user {
            return self.get_file_path(attachment_id, "").join(SOCKET_EXTENSION);
        }
        self.get_file_path(attachment_id, SOCKET_EXTENSION)
    }

    pub fn get_file_path(&self, attachment_id: AttachmentId, extension: &str) -> PathBuf {
        self.path.join(attachment_id.to_string()).with_extension(extension)
    }

    /// Lists the attachments that have a file with `extension`.
    pub fn list_files(&self, extension: &str) -> io::Result<Vec<AttachmentId>> {
        list_files(&self.path, extension)
    }
}

/// Returns whether guests may wait for a daemon with the socket directory `path`. Needs no lock.
pub fn has_journals(path: &Path) -> bool {
    JournalDirectory::new(path).is_ok_and(|journals| list_journals(path, &journals).is_ok_and(|ids| !ids.is_empty()))
}

fn list_journals(socket_directory: &Path, journals: &JournalDirectory) -> io::Result<BTreeSet<AttachmentId>> {
    let ids = journals.find_directory().map(|path| list_files(&path, JOURNAL_EXTENSION)).transpose()?;
    Ok(ids.into_iter().flatten().chain(list_files(socket_directory, SAVED_HEADER_EXTENSION)?).collect())
}

fn list_files(directory: &Path, extension: &str) -> io::Result<Vec<AttachmentId>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let attachment_id = path.file_stem().and_then(|stem| stem.to_str()?.parse::<AttachmentId>().ok());
        ids.extend(attachment_id.filter(|id| path == directory.join(id.to_string()).with_extension(extension)));
    }
    Ok(ids)
}

/// Fails if the previous process of `directory` serves or has suspended a block device, whose completed writes may be
/// only in the page cache. Changes nothing.
pub fn refuse_block_devices(directory: &Path) -> anyhow::Result<()> {
    // A later step reports a directory that cannot be read.
    let ids = list_files(directory, DEVICE_EXTENSION).unwrap_or_default();
    let Some(first_id) = ids.first() else { return Ok(()) };
    bail!(
        "this release cannot serve the {} block devices of {}, such as /dev/wakedisk/{first_id}: run release 0.4.0, stop \
         their guests and sleep their disks, then wake them on this release with `--protocol file --write-cache`",
        ids.len(),
        directory.display()
    )
}

fn lock_directory(path: &Path) -> anyhow::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let lock_file = File::create(path.join(LOCK_FILE_NAME))?;
    // Anyone who can open the file can lock it.
    lock_file.set_permissions(Permissions::from_mode(0o600))?;
    match lock_file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another wakedisk host is using it"),
        result => result?,
    }
    Ok(lock_file)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn removes_only_its_own_stale_sockets() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [format!("{:032x}.sock", 7), "other.sock".into()].map(|name| directory.path().join(name));
        for path in &paths {
            drop(UnixListener::bind(path).unwrap());
        }
        let _locked = SocketDirectory::open(directory.path()).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true]);
        let error = SocketDirectory::open(directory.path()).err().unwrap();
        assert!(format!("{error:#}").contains("another wakedisk host"), "{error:#}");
    }

    #[test]
    fn longest_directory_fits_a_socket() {
        let parent = tempfile::tempdir().unwrap();
        let name_length = MAX_DIRECTORY_LENGTH - parent.path().as_os_str().len() - 1;
        let directory = SocketDirectory::open(&parent.path().join("x".repeat(name_length))).unwrap();
        let id = "f".repeat(32).parse().unwrap();
        directory.create_user_directory(id).unwrap();
        for has_user in [false, true] {
            UnixListener::bind(directory.get_socket_path(id, has_user)).unwrap();
        }
        assert!(SocketDirectory::open(&parent.path().join("x".repeat(name_length + 1))).is_err());
    }
}
