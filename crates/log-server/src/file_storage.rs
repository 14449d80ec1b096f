//! The pool file of a data directory.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use az::StrictAs;
use rustix::fs::{AtFlags, FsWord, OFlags, StatxFlags};

use crate::semaphore::Semaphore;
use crate::storage::AlignedBuffer;
use crate::{DEFAULT_SEGMENT_SIZE, Storage};

const FILE_NAME: &str = "segments";
const SEGMENT_SIZE: u64 = DEFAULT_SEGMENT_SIZE as u64;
/// Bounds the reads that an append can queue behind at the device.
const MAX_CONCURRENT_READ_COUNT: usize = 2;
/// `TMPFS_MAGIC` and `RAMFS_MAGIC`.
const MEMORY_FILESYSTEM_TYPES: [FsWord; 2] = [0x0102_1994, 0x8584_58f6];

/// Every block is written once before use. An overwrite then changes no metadata that `fdatasync` must commit.
pub struct FileStorage {
    file: File,
    size: u64,
    /// In nanoseconds, if the filesystem records it. Unlike an inode's number, it is never reused or renumbered.
    birth_time: Option<u128>,
    reads: Semaphore,
    _directory_lock: File,
}

impl FileStorage {
    pub const MIN_SIZE: u64 = 64 << 20;
    /// The catalog of a larger pool might not fit in a segment.
    pub const MAX_SIZE: u64 = 512 << 30;
    pub const DEFAULT_SIZE: u64 = 4 << 30;

    /// Creates or grows the pool to `size`, and locks `directory`. Without a `size`, an existing pool keeps its own.
    pub fn open(directory: &Path, size: Option<u64>) -> anyhow::Result<Self> {
        if let Some(size) = size {
            ensure!((Self::MIN_SIZE..=Self::MAX_SIZE).contains(&size), "--capacity must be from 64 MiB to 512 GiB");
        }
        let is_absent = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
        let new_directory_count = directory.ancestors().take_while(is_absent).count();
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let directory_lock = File::open(directory)?;
        match directory_lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another log server uses it"),
            result => result?,
        }
        let (path, new_path) = (directory.join(FILE_NAME), directory.join(format!("{FILE_NAME}.new")));
        let is_new = !path.try_exists()?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(is_new)
            .truncate(is_new)
            .mode(0o600)
            .custom_flags(OFlags::DIRECT.bits().strict_as())
            .open(if is_new { &new_path } else { &path })
            .with_context(|| format!("cannot open {FILE_NAME} with O_DIRECT"))?;
        let current_size = file.metadata()?.len() / SEGMENT_SIZE * SEGMENT_SIZE;
        let size = size.unwrap_or(if is_new { Self::DEFAULT_SIZE } else { current_size }) / SEGMENT_SIZE * SEGMENT_SIZE;
        ensure!(
            size >= current_size,
            "--capacity {size} is below the {current_size} bytes of its pool, which cannot shrink"
        );
        let space = rustix::fs::fstatvfs(&file)?;
        let (missing_size, free_size) = (size - current_size, space.f_bavail.saturating_mul(space.f_frsize));
        ensure!(
            missing_size <= free_size,
            "--capacity {size} needs {missing_size} more bytes, and {free_size} are free"
        );
        let zeros = AlignedBuffer::new(DEFAULT_SEGMENT_SIZE);
        for offset in (current_size..size).step_by(DEFAULT_SEGMENT_SIZE) {
            file.write_all_at(&zeros, offset).context("cannot allocate the pool")?;
        }
        file.sync_all()?;
        if is_new {
            std::fs::rename(&new_path, &path)?;
        }
        directory_lock.sync_all()?;
        for created in directory.ancestors().take(new_directory_count) {
            File::open(created.join(".."))?.sync_all()?;
        }
        let birth_time = file.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let (birth_time, reads) = (birth_time.map(|time| time.as_nanos()), Semaphore::new(MAX_CONCURRENT_READ_COUNT));
        Ok(Self { file, size, birth_time, reads, _directory_lock: directory_lock })
    }

    /// Fails if `directory` is, or would be created, on a filesystem whose syncs succeed without storing anything.
    pub fn check_durability(directory: &Path) -> anyhow::Result<()> {
        let existing = directory.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
        let filesystem_type = rustix::fs::statfs(existing)?.f_type;
        ensure!(
            !MEMORY_FILESYSTEM_TYPES.contains(&filesystem_type),
            "its filesystem is kept in memory, so a power loss would lose acknowledged flushes"
        );
        Ok(())
    }
}

impl Storage for FileStorage {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn get_identity(&self) -> Option<u128> {
        self.birth_time
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _permit = self.reads.acquire_permit(1);
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    /// A sync also succeeds on a file that was deleted or truncated, whose content no later start would find.
    fn sync_writes(&self) -> io::Result<()> {
        self.file.sync_data()?;
        // A query of the timestamps would make the kernel update them on the next write.
        let status = rustix::fs::statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK | StatxFlags::SIZE)?;
        if status.stx_nlink == 0 || status.stx_size < self.size {
            return Err(io::Error::other(format!("the file `{FILE_NAME}` was deleted, replaced or truncated")));
        }
        Ok(())
    }
}
