//! Segments striped over the files of one directory, one file for the header and the records, and one each for the tags
//! and the origins.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, AtFlags, FallocateFlags, FileType, Mode, OFlags};
use rustix::io::{Errno, ReadWriteFlags};

use crate::index::{RECORD_SIZE, TAG_SIZE};
use crate::layout::{Layout, ORIGIN_SIZE};
use crate::persistence::HEADER_SIZE;
use crate::writeback::Writeback;
use crate::{Area, BLOCK_SIZE, CacheStorage, Position, StoreVersion};

/// Buffered writes to one file hold its inode lock, so concurrent inserts need several files.
const FILE_COUNT: u32 = 16;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct FileStorage {
    path: PathBuf,
    layout: Layout,
    inherited_version: Option<StoreVersion>,
    /// `None` until the filesystem has accepted the files. Write-locked only to open the directory.
    directory: RwLock<Option<Directory>>,
    /// Whether another process may be writing to the files.
    is_released: AtomicBool,
    is_release_requested: AtomicBool,
    update_lock: Mutex<()>,
}

/// A locked directory and the cache files in it.
struct Directory {
    handle: Arc<File>,
    data_files: Vec<Arc<File>>,
    /// The header shares a filesystem block with the first records, so it can be written on a full filesystem.
    index_file: Arc<File>,
    tag_file: Arc<File>,
    origin_file: Arc<File>,
    read_flags: ReadWriteFlags,
    /// `None` in a tmpfs.
    writeback: Option<Writeback>,
}

impl Directory {
    fn open(path: &Path, layout: Layout) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "another host is using it"),
            TryLockError::Error(error) => error,
        })?;
        // tmpfs refuses RWF_NOWAIT, and has no device to wait for.
        let is_tmpfs = rustix::fs::fstatfs(&handle)?.f_type == TMPFS_MAGIC;
        let read_flags = if is_tmpfs { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        let open_data_file = |file_index| {
            let segment_count = layout.segment_count.saturating_sub(file_index).div_ceil(FILE_COUNT);
            let max_length = compute_offset(layout, segment_count, BLOCK_SIZE);
            let file = open_private_file(&handle, &format!("frames-{file_index:02}.cache"), max_length)?;
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
            Ok(file)
        };
        let data_files = (0..FILE_COUNT).map(open_data_file).collect::<io::Result<_>>()?;
        let index_length = HEADER_SIZE as u64 + compute_offset(layout, layout.segment_count, RECORD_SIZE);
        let index_file = open_private_file(&handle, "index.cache", index_length)?;
        let tag_file =
            open_private_file(&handle, "tags.cache", compute_offset(layout, layout.segment_count, TAG_SIZE))?;
        let origin_length = compute_offset(layout, layout.segment_count, ORIGIN_SIZE);
        let origin_file = open_private_file(&handle, "origins.cache", origin_length)?;
        let writeback = (!is_tmpfs).then(Writeback::start).transpose()?;
        Ok(Self { handle: handle.into(), data_files, index_file, tag_file, origin_file, read_flags, writeback })
    }

    fn is_deleted(&self) -> bool {
        self.handle.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }
}

fn is_configuration_error(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind(),
        ResourceBusy | PermissionDenied | NotFound | NotADirectory | AlreadyExists | InvalidFilename | InvalidInput
    )
}

/// Returns the size of `segment_count` segments with `item_size` bytes for each block.
fn compute_offset(layout: Layout, segment_count: u32, item_size: usize) -> u64 {
    u64::from(segment_count) * u64::from(layout.segment_blocks) * item_size as u64
}

/// Opens or creates `name`, and truncates it to at most `max_length`. Replaces anything but a private regular file.
fn open_private_file(directory: &File, name: &str, max_length: u64) -> io::Result<Arc<File>> {
    // An update of the access time would make `try_read` wait for the filesystem's journal.
    let mut flags = OFlags::RDWR | OFlags::NOATIME | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mode = Mode::RUSR | Mode::WUSR;
    let is_private = rustix::fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|stat| {
        stat.st_mode == FileType::RegularFile.as_raw_mode() | mode.bits()
            && stat.st_uid == rustix::process::geteuid().as_raw()
            && stat.st_nlink == 1
    });
    if !is_private {
        // If the file cannot be removed, its exclusive creation reports the error.
        let _ = rustix::fs::unlinkat(directory, name, AtFlags::empty());
        flags |= OFlags::CREATE | OFlags::EXCL;
    }
    let file = File::from(rustix::fs::openat(directory, name, flags, mode)?);
    if file.metadata()?.len() > max_length {
        file.set_len(max_length)?;
    }
    Ok(file.into())
}

impl FileStorage {
    /// Returns the storage for a cache of `capacity` bytes in the directory `path`, without accessing it.
    pub fn new(path: &Path, capacity: u64) -> Self {
        Self {
            path: path.to_owned(),
            layout: Layout::new(capacity),
            inherited_version: None,
            directory: RwLock::new(None),
            is_released: false.into(),
            is_release_requested: false.into(),
            update_lock: Mutex::new(()),
        }
    }

    pub fn with_inherited_version(self, inherited_version: Option<StoreVersion>) -> Self {
        Self { inherited_version, ..self }
    }

    /// Creates the directory if necessary, and fails if another cache is open there. It also fails for a wrong path
    /// or permission. On a full, read-only or failing filesystem it succeeds, and nothing is stored until that works.
    pub fn open_directory(&self) -> io::Result<()> {
        self.replace_missing_directory().or_else(|error| {
            let path = self.path.display();
            if is_configuration_error(&error) {
                return Err(io::Error::new(error.kind(), format!("cannot open the cache directory {path}: {error}")));
            }
            tracing::warn!(%error, %path, "nothing is cached until the cache's filesystem can be written");
            Ok(())
        })
    }

    /// Chooses the effect of [`Self::update_directory_lock`]. Never blocks.
    pub fn set_release_requested(&self, is_requested: bool) {
        self.is_release_requested.store(is_requested, Ordering::SeqCst);
    }

    /// Carries out the latest request, so calls that a stalled device has delayed may end in any order.
    ///
    /// A release lets another cache open the directory. Writes then fail. Reads continue, and miss what that overwrites.
    /// Undoing it blocks until no other cache has the directory open.
    pub fn update_directory_lock(&self) -> io::Result<()> {
        let _guard = self.update_lock.lock();
        if self.is_release_requested.load(Ordering::SeqCst) {
            // The lock waits for the writes in progress.
            let directory = self.directory.write();
            self.is_released.store(true, Ordering::Relaxed);
            return directory.as_ref().map_or(Ok(()), |directory| directory.handle.unlock());
        }
        let handle = self.directory.read().as_ref().map(|directory| directory.handle.clone());
        handle.map_or(Ok(()), |handle| handle.lock())?;
        self.is_released.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn locate<'a>(&self, directory: Option<&'a Directory>, position: Position) -> io::Result<(&'a Arc<File>, u64)> {
        let Directory { data_files, index_file, tag_file, origin_file, .. } =
            directory.ok_or(ErrorKind::StorageFull)?;
        let index = position.segment_index;
        let (file, start) = match position.area {
            Area::Data => (
                &data_files[(index % FILE_COUNT) as usize],
                compute_offset(self.layout, index / FILE_COUNT, BLOCK_SIZE),
            ),
            Area::Records => (index_file, HEADER_SIZE as u64 + compute_offset(self.layout, index, RECORD_SIZE)),
            Area::Tags => (tag_file, compute_offset(self.layout, index, TAG_SIZE)),
            Area::Origins => (origin_file, compute_offset(self.layout, index, ORIGIN_SIZE)),
            Area::Header => (index_file, 0),
        };
        Ok((file, start + position.offset as u64))
    }

    /// Unlinked files keep working through their descriptors until the directory is gone too. Recreating them
    /// any earlier would make a concurrent `rm -r` fail.
    fn replace_missing_directory(&self) -> io::Result<()> {
        let is_missing = |directory: &Option<Directory>| directory.as_ref().is_none_or(Directory::is_deleted);
        if !is_missing(&self.directory.read()) {
            return Ok(());
        }
        let mut directory = self.directory.write();
        if is_missing(&directory) && !self.is_released.load(Ordering::Relaxed) {
            let deleted = directory.replace(Directory::open(&self.path, self.layout)?);
            // Closing large files is slow, so it happens after the lock is released.
            drop((directory, deleted));
        }
        Ok(())
    }
}

impl CacheStorage for FileStorage {
    fn get_inherited_version(&self) -> Option<StoreVersion> {
        self.inherited_version
    }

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

    /// A hole spares the device the write.
    fn erase(&self, position: Position, length: usize) -> io::Result<()> {
        let punch_hole = || {
            let directory = self.directory.read();
            let (file, offset) = self.locate(directory.as_ref(), position).ok()?;
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            (position.area == Area::Data && !self.is_released.load(Ordering::Relaxed)).then_some(())?;
            rustix::fs::fallocate(file, flags, offset, length as u64).ok()
        };
        punch_hole().map_or_else(|| self.write(position, &mut [IoSlice::new(&vec![0; length])]), Ok)
    }

    fn write(&self, position: Position, mut data: &mut [IoSlice<'_>]) -> io::Result<()> {
        // After a failure, the deleted files remain in use.
        let _ = self.replace_missing_directory();
        let directory = self.directory.read();
        if self.is_released.load(Ordering::Relaxed) {
            return Err(io::Error::new(ErrorKind::ResourceBusy, "the next process has the cache directory"));
        }
        let (file, start) = self.locate(directory.as_ref(), position)?;
        let mut offset = start;
        while !data.is_empty() {
            let length = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, data, offset))?;
            if length == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut data, length);
        }
        let writeback = directory.as_ref().and_then(|directory| directory.writeback.as_ref());
        if let Some(writeback) = writeback.filter(|_| position.area == Area::Data) {
            // The range extends to the segment's end, so a queue of small writes shares one request to the device.
            let segment_end = start - position.offset as u64 + compute_offset(self.layout, 1, BLOCK_SIZE);
            writeback.queue_range(file, start..segment_end);
        }
        Ok(())
    }
}
