//! Segments striped over the files of one directory.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use rustix::fs::{Advice, AtFlags, Mode, OFlags};
use rustix::io::{Errno, ReadWriteFlags};

use crate::{CacheStorage, Position};

/// Buffered writes to one file hold its inode lock, so concurrent inserts need several files.
const FILE_COUNT: u32 = 16;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub(crate) struct FileStorage {
    path: PathBuf,
    segment_size: u64,
    /// `None` until the filesystem has had space for the files. Write-locked only to replace the directory.
    directory: RwLock<Option<Directory>>,
}

/// A locked directory and the cache files in it. Dropping it removes the files.
struct Directory {
    handle: File,
    files: Vec<File>,
    read_flags: ReadWriteFlags,
}

impl Directory {
    fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "another host is using it"),
            TryLockError::Error(error) => error,
        })?;
        // tmpfs refuses RWF_NOWAIT, and has no device to wait for.
        let is_tmpfs = rustix::fs::fstatfs(&handle)?.f_type == TMPFS_MAGIC;
        let read_flags = if is_tmpfs { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        let mut directory = Self { handle, files: Vec::new(), read_flags };
        directory.remove_files();
        for file_index in 0..FILE_COUNT {
            // An update of the access time would make `try_read` wait for the filesystem's journal.
            let flags = OFlags::RDWR | OFlags::NOATIME | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let name = format_file_name(file_index);
            let file = rustix::fs::openat(&directory.handle, name, flags, Mode::RUSR | Mode::WUSR)?;
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
            directory.files.push(file.into());
        }
        Ok(directory)
    }

    /// A file that cannot be removed makes its exclusive creation fail, which reports the error.
    fn remove_files(&self) {
        for file_index in 0..FILE_COUNT {
            let _ = rustix::fs::unlinkat(&self.handle, format_file_name(file_index), AtFlags::empty());
        }
    }

    fn is_deleted(&self) -> bool {
        self.handle.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        self.remove_files();
    }
}

fn format_file_name(file_index: u32) -> String {
    format!("frames-{file_index:02}.cache")
}

impl FileStorage {
    pub fn open(path: &Path, segment_size: usize) -> io::Result<Self> {
        let directory = RwLock::new(match Directory::open(path) {
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                tracing::warn!(%error, ?path, "nothing is cached until the cache's filesystem has space");
                None
            }
            result => Some(result?),
        });
        Ok(Self { path: path.to_owned(), segment_size: segment_size as u64, directory })
    }

    fn locate<'a>(&self, directory: Option<&'a Directory>, position: Position) -> io::Result<(&'a File, u64)> {
        let directory = directory.ok_or(ErrorKind::StorageFull)?;
        let offset = u64::from(position.segment_index / FILE_COUNT) * self.segment_size + u64::from(position.offset);
        Ok((&directory.files[(position.segment_index % FILE_COUNT) as usize], offset))
    }

    /// Unlinked files keep working through their descriptors until the directory is gone too. Recreating them
    /// any earlier would make a concurrent `rm -r` fail.
    fn create_missing_directory(&self) {
        if self.directory.read().as_ref().is_none_or(Directory::is_deleted)
            && let Ok(replacement) = Directory::open(&self.path)
        {
            // Closing large files is slow, so it happens after the lock is released.
            let deleted = self.directory.write().replace(replacement);
            drop(deleted);
        }
    }
}

impl CacheStorage for FileStorage {
    fn read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        let directory = self.directory.read();
        let (file, offset) = self.locate(directory.as_ref(), position)?;
        file.read_exact_at(buffer, offset)
    }

    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        let directory = self.directory.try_read().ok_or(ErrorKind::WouldBlock)?;
        let (file, offset) = self.locate(directory.as_ref(), position)?;
        let flags = directory.as_ref().ok_or(ErrorKind::StorageFull)?.read_flags;
        match rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, flags) {
            Ok(length) if length == buffer.len() => Ok(()),
            // A short read is a partly resident or truncated file. OPNOTSUPP is a filesystem without RWF_NOWAIT.
            Ok(_) | Err(Errno::AGAIN | Errno::INTR | Errno::OPNOTSUPP) => Err(ErrorKind::WouldBlock.into()),
            Err(error) => Err(error.into()),
        }
    }

    fn write(&self, position: Position, mut data: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.create_missing_directory();
        let directory = self.directory.read();
        let (file, mut offset) = self.locate(directory.as_ref(), position)?;
        while !data.is_empty() {
            let length = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, data, offset))?;
            if length == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut data, length);
        }
        Ok(())
    }
}
