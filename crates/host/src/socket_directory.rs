//! The directory of export sockets and resume records, both named by attachment id.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use wakedisk_engine::AttachmentId;

/// A socket path has at most 107 bytes, of which a separator, 32 hex digits and `.sock` take 38.
const MAX_DIRECTORY_LENGTH: usize = 107 - 38;
const SOCKET_EXTENSION: &str = "sock";

/// A directory that this process has locked.
pub struct SocketDirectory {
    path: PathBuf,
    _lock: File,
}

impl SocketDirectory {
    /// Creates `path` if necessary, locks it, and removes the sockets that a killed daemon left there.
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
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let lock = File::create(path.join("wakedisk.lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another wakedisk host is using it"),
            result => result?,
        }
        let directory = Self { path, _lock: lock };
        for (_, path) in directory.list_files(SOCKET_EXTENSION)? {
            if fs::symlink_metadata(&path)?.file_type().is_socket() {
                fs::remove_file(path)?;
            }
        }
        Ok(directory)
    }

    /// A client that reconnects to this path reaches the same attachment or nothing. It therefore cannot flush
    /// writes that were lost with an earlier attachment.
    pub fn get_socket_path(&self, attachment_id: AttachmentId) -> PathBuf {
        self.get_file_path(attachment_id, SOCKET_EXTENSION)
    }

    pub fn get_file_path(&self, attachment_id: AttachmentId, extension: &str) -> PathBuf {
        self.path.join(format!("{attachment_id}.{extension}"))
    }

    /// Lists the files named by an attachment id and `extension`.
    pub fn list_files(&self, extension: &str) -> io::Result<Vec<(AttachmentId, PathBuf)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let attachment_id = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            files.extend(attachment_id.filter(|&id| path == self.get_file_path(id, extension)).map(|id| (id, path)));
        }
        Ok(files)
    }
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
        UnixListener::bind(directory.get_socket_path("f".repeat(32).parse().unwrap())).unwrap();
        assert!(SocketDirectory::open(&parent.path().join("x".repeat(name_length + 1))).is_err());
    }
}
