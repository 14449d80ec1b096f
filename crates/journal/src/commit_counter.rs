//! A second file with the number of a journal's commits, which shows that an earlier content was written back to the journal.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::FallocateFlags;

/// Replaces the extension of the journal's path.
pub const COUNTER_EXTENSION: &str = "count";
/// The count, followed by the journal's file id.
const FILE_SIZE: usize = 24;
/// The count is stored again beyond the end of the file. tmpfs keeps that in the page, and no read or write of the file
/// reaches it. If it is zeroed, as by a truncation, the first count remains.
const COUNT_OFFSETS: [usize; 2] = [0, FILE_SIZE];

pub(crate) struct CommitCounter {
    mapping: MmapRaw,
    /// Whether the file has lost the page that is allocated beyond its end, as it does if `cp` overwrites it.
    is_truncated: bool,
}

fn get_path(journal_path: &Path) -> PathBuf {
    journal_path.with_extension(COUNTER_EXTENSION)
}

impl CommitCounter {
    /// Opens the counter of the journal at `journal_path`, which has `file_id`, or creates it with the count 0.
    pub fn open(journal_path: &Path, file_id: u128) -> io::Result<Self> {
        let (path, page_size) = (get_path(journal_path), rustix::param::page_size() as u64);
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        let mut stored_id = [0; 16];
        if file.read_exact_at(&mut stored_id, 8).is_err() || stored_id != file_id.to_le_bytes() {
            file.set_len(0)?;
            let content = [&[0; 8][..], &file_id.to_le_bytes()].concat();
            let result = rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 2 * page_size);
            let result = result.map_err(io::Error::from).and_then(|()| file.write_all_at(&content, 0));
            result.inspect_err(|_| drop(fs::remove_file(&path)))?;
        }
        let mapping = MmapOptions::new().len(FILE_SIZE + 8).map_raw(&file)?;
        mapping.advise(Advice::DontFork)?;
        Ok(Self { mapping, is_truncated: file.metadata()?.blocks() * 512 <= page_size })
    }

    fn get_words(&self) -> [&AtomicU64; 2] {
        // SAFETY: each word is aligned, lies in the mapping, which lives as long as `self`, and has only atomic accesses.
        COUNT_OFFSETS.map(|offset| unsafe { AtomicU64::from_ptr(self.mapping.as_mut_ptr().add(offset).cast()) })
    }

    /// The journal must have `commit_count` already.
    pub fn set_count(&self, commit_count: u64) {
        self.get_words().iter().for_each(|word| word.store(commit_count.to_le(), Ordering::Relaxed));
    }

    /// Returns whether a journal with `commit_count` lacks commits, or was overwritten together with this file.
    pub fn is_rolled_back(&self, commit_count: u64) -> bool {
        self.is_truncated
            || self.get_words().iter().any(|word| commit_count < u64::from_le(word.load(Ordering::Relaxed)))
    }
}
