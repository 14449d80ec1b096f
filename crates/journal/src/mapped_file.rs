//! The production [`Storage`]: a shared mapping of a file in tmpfs.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering, compiler_fence};

use az::{SaturatingAs, StrictAs};
use parking_lot::Mutex;

use crate::commit_counter::{COUNTER_EXTENSION, CommitCounter};
use crate::header::COMMIT_COUNT_OFFSET;
use crate::{HEADER_SIZE, Storage, StorageId};

/// A new file is sparse, and doubles from this size.
const MIN_FILE_SIZE: usize = 1 << 20;

/// Holds no file descriptor. The mapping keeps the file's exclusive lock, so a process that gets the lock knows that
/// the previous owner has exited or dropped the journal.
pub struct MappedFile(Arc<Mapping>);

struct Mapping {
    address: *mut u8,
    capacity: usize,
    file_size: AtomicUsize,
    /// Keeps concurrent changes of `file_size` from shrinking the file.
    growth_lock: Mutex<()>,
    path: PathBuf,
    id: StorageId,
    /// `None` if the filesystem has no space for it.
    counter: Option<CommitCounter>,
}

// SAFETY: this value owns the mapping at `address`, which no thread has a reference into.
unsafe impl Send for Mapping {}
// SAFETY: the same, and the handles of a `Storage` access different ranges.
unsafe impl Sync for Mapping {}

/// Returns the random id that Linux chooses at each boot.
pub fn read_boot_id() -> io::Result<u128> {
    let text = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    u128::from_str_radix(&text.trim().replace('-', ""), 16).map_err(io::Error::other)
}

fn get_file_id(metadata: &fs::Metadata) -> u128 {
    u128::from(metadata.dev()) << 64 | u128::from(metadata.ino())
}

fn get_page_size() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) }.strict_as()
}

impl MappedFile {
    /// Replaces the file at `path` by one that can grow to `capacity` bytes.
    pub fn create(path: &Path, capacity: usize, boot_id: u128) -> io::Result<Self> {
        // Any failure but the absence of the file recurs in `open`.
        let _ = fs::remove_file(path);
        let _ = fs::remove_file(path.with_extension(COUNTER_EXTENSION));
        let mut file = File::options().read(true).write(true).create_new(true).mode(0o600).open(path)?;
        let result = file.write_all(&[0; HEADER_SIZE]).and_then(|()| Self::map_file(&file, path, capacity, boot_id));
        result.inspect_err(|_| drop(fs::remove_file(path)))
    }

    /// Fails with `WouldBlock` while another mapping has the lock.
    pub fn open(path: &Path, capacity: usize, boot_id: u128) -> io::Result<Self> {
        Self::map_file(&File::options().read(true).write(true).open(path)?, path, capacity, boot_id)
    }

    fn map_file(file: &File, path: &Path, capacity: usize, boot_id: u128) -> io::Result<Self> {
        file.try_lock()?;
        let metadata = file.metadata()?;
        // A read of a missing header through the mapping would raise `SIGBUS` on a full filesystem.
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, HEADER_SIZE as u64)?;
        let file_size = metadata.len().saturating_as::<usize>().max(MIN_FILE_SIZE);
        file.set_len(file_size as u64)?;
        let (capacity, protection) = (capacity.max(file_size), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses an address range that nothing uses.
        let address =
            unsafe { libc::mmap(ptr::null_mut(), capacity, protection, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let id = StorageId { boot_id, file_id: get_file_id(&metadata) };
        let (file_size, growth_lock) = (file_size.into(), Mutex::new(()));
        let (path, counter) = (path.to_owned(), CommitCounter::open(path, id.file_id).ok());
        let mapped = Mapping { address: address.cast(), capacity, file_size, growth_lock, path, id, counter };
        // Guest data stays out of core dumps, and a child process does not keep the lock.
        mapped.advise(0..capacity, libc::MADV_DONTDUMP)?;
        mapped.advise(0..capacity, libc::MADV_DONTFORK)?;
        Ok(Self(Arc::new(mapped)))
    }
}

impl Mapping {
    fn get_file_size(&self) -> usize {
        self.file_size.load(Ordering::Acquire)
    }

    /// `range.start` is a multiple of the page size.
    fn advise(&self, range: Range<usize>, advice: libc::c_int) -> io::Result<()> {
        assert!(range.end <= self.capacity, "range {range:?} exceeds the capacity of {} bytes", self.capacity);
        // SAFETY: `range` lies in the mapping, and nothing has a reference into that.
        match unsafe { libc::madvise(self.address.add(range.start).cast(), range.len(), advice) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn grow_file(&self, min_size: usize) -> io::Result<()> {
        let _guard = self.growth_lock.lock();
        if get_file_id(&fs::metadata(&self.path)?) != self.id.file_id {
            return Err(io::ErrorKind::NotFound.into());
        }
        let size = min_size.next_power_of_two().clamp(self.get_file_size(), self.capacity);
        let path = CString::new(self.path.as_os_str().as_encoded_bytes())?;
        // SAFETY: `path` ends with a zero. Unlike `File::set_len`, this call needs no free descriptor.
        if unsafe { libc::truncate(path.as_ptr(), size.strict_as()) } != 0 {
            return Err(io::Error::last_os_error());
        }
        self.file_size.store(size, Ordering::Release);
        Ok(())
    }

    fn get_word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8), "offset {offset} is not a multiple of 8");
        // SAFETY: the word is aligned, and lies in the mapping.
        unsafe { AtomicU64::from_ptr(self.get_pointer(offset, 8).cast()) }
    }

    fn get_commit_count(&self) -> u64 {
        u64::from_le(self.get_word(COMMIT_COUNT_OFFSET).load(Ordering::Relaxed))
    }

    fn store_word(&self, offset: usize, word: u64) {
        // A process that is killed completes every store that it has executed, so only their program order matters.
        compiler_fence(Ordering::SeqCst);
        self.get_word(offset).store(word.to_le(), Ordering::Relaxed);
        compiler_fence(Ordering::SeqCst);
    }

    fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        let file_size = self.get_file_size();
        assert!(offset + length <= file_size, "{length} bytes at {offset} exceed file_size {file_size}");
        self.address.wrapping_add(offset)
    }
}

impl Storage for MappedFile {
    fn get_id(&self) -> StorageId {
        self.0.id
    }

    fn is_rolled_back(&self) -> bool {
        self.0.counter.as_ref().is_some_and(|counter| counter.is_rolled_back(self.0.get_commit_count()))
    }

    fn share(&self) -> Box<dyn Storage> {
        Box::new(Self(self.0.clone()))
    }

    fn get_capacity(&self) -> usize {
        self.0.capacity
    }

    /// On a full filesystem, the first access to a page would raise `SIGBUS`, whereas `MADV_POPULATE_WRITE` fails.
    fn allocate(&mut self, range: Range<usize>) -> bool {
        if range.end > self.0.capacity || range.end > self.0.get_file_size() && self.0.grow_file(range.end).is_err() {
            return false;
        }
        self.0.advise(range.start - range.start % get_page_size()..range.end, libc::MADV_POPULATE_WRITE).is_ok()
    }

    fn release(&mut self, range: Range<usize>) {
        let (end, page_size) = (range.end.min(self.0.get_file_size()), get_page_size());
        let pages = range.start.next_multiple_of(page_size)..end - end % page_size;
        if !pages.is_empty() {
            // After a failure, the pages are freed with the file.
            let _ = self.0.advise(pages, libc::MADV_REMOVE);
        }
    }

    fn read(&self, offset: usize, buffer: &mut [u8]) {
        // SAFETY: the source lies in the mapping, which `buffer` cannot overlap.
        unsafe { ptr::copy_nonoverlapping(self.0.get_pointer(offset, buffer.len()), buffer.as_mut_ptr(), buffer.len()) }
    }

    fn write(&mut self, offset: usize, data: &[u8]) {
        // SAFETY: the destination lies in the mapping, which `data` cannot overlap.
        unsafe { ptr::copy_nonoverlapping(data.as_ptr(), self.0.get_pointer(offset, data.len()), data.len()) }
    }

    fn commit(&mut self, offset: usize, word: u64) {
        let commit_count = self.0.get_commit_count().wrapping_add(1);
        self.0.store_word(offset, word);
        self.0.store_word(COMMIT_COUNT_OFFSET, commit_count);
        self.0.counter.iter().for_each(|counter| counter.set_count(commit_count));
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this value owns the mapping.
        unsafe { libc::munmap(self.address.cast(), self.capacity) };
    }
}
