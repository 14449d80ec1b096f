//! The objects of one bucket, in memory or in a directory.
//!
//! In a directory, an object is one file named by the hash of its key: the body, the metadata as JSON, and the length
//! of that JSON. A rename commits it, so it survives a killed process. Nothing is synced against power loss.
//! A bucket in memory can start with the objects of such a directory, which it only reads.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use az::{StrictAs, WrappingAs};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::checksum::matches_etag;
use crate::error::S3Error;
use crate::listing::{ListQuery, Listing};

const KEY_LOCK_COUNT: usize = 256;
const STAGED_FILE_PREFIX: &str = "staged-";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub key: String,
    pub etag: String,
    pub size: usize,
    pub modified_at: SystemTime,
    /// The headers of the upload that a GET returns.
    pub headers: Vec<(String, String)>,
}

#[derive(Clone)]
pub(crate) struct Object {
    pub metadata: Arc<Metadata>,
    /// `None` if the body is in a file.
    body: Option<Bytes>,
}

/// An uploaded object that is not visible yet.
pub(crate) struct StagedObject {
    object: Object,
    file: Option<TempPath>,
}

/// One version of an object's body, which stays readable if the object is replaced.
pub(crate) enum Content {
    Memory(Bytes),
    File(File),
}

impl Content {
    pub fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        match self {
            Self::Memory(body) => Ok(body.slice(range)),
            Self::File(file) => {
                let mut buffer = vec![0; range.len()];
                file.read_exact_at(&mut buffer, range.start as u64)?;
                Ok(buffer.into())
            }
        }
    }
}

pub(crate) struct Bucket {
    directory: Option<PathBuf>,
    /// Whether changes go to `directory` instead of memory.
    is_persistent: bool,
    index: RwLock<BTreeMap<String, Object>>,
    stored_bytes: AtomicUsize,
    /// A key's lock makes its precondition, its file and its index entry change together.
    key_locks: [Mutex<()>; KEY_LOCK_COUNT],
}

impl Bucket {
    pub fn open(directory: Option<PathBuf>, is_persistent: bool) -> io::Result<Self> {
        let mut index = BTreeMap::new();
        if let Some(directory) = directory.as_ref().filter(|directory| is_persistent || directory.exists()) {
            fs::create_dir_all(directory)?;
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                let path = entry.path();
                if entry.file_name().to_string_lossy().starts_with(STAGED_FILE_PREFIX) {
                    if is_persistent {
                        fs::remove_file(path)?;
                    }
                    continue;
                }
                let metadata = read_metadata(&path).map_err(|error| {
                    io::Error::new(error.kind(), format!("{} is not a valid object file: {error}", path.display()))
                })?;
                index.insert(metadata.key.clone(), Object { metadata: Arc::new(metadata), body: None });
            }
        }
        let stored_bytes = AtomicUsize::new(index.values().map(|object| object.metadata.size).sum());
        Ok(Self {
            directory,
            is_persistent,
            index: RwLock::new(index),
            stored_bytes,
            key_locks: [const { Mutex::new(()) }; KEY_LOCK_COUNT],
        })
    }

    /// Returns a bucket with the current objects, or `None` if this one has a directory.
    pub fn copy_in_memory(&self) -> Option<Self> {
        let index = self.directory.is_none().then(|| self.index.read().clone())?;
        let stored_bytes = AtomicUsize::new(index.values().map(|object| object.metadata.size).sum());
        Some(Self { index: RwLock::new(index), stored_bytes, ..Self::open(None, false).ok()? })
    }

    pub fn stage_object(
        &self,
        key: &str,
        etag: String,
        headers: Vec<(String, String)>,
        body: Bytes,
    ) -> io::Result<StagedObject> {
        let metadata =
            Arc::new(Metadata { key: key.to_owned(), etag, size: body.len(), modified_at: SystemTime::now(), headers });
        let Some(directory) = self.directory.as_ref().filter(|_| self.is_persistent) else {
            return Ok(StagedObject { object: Object { metadata, body: Some(body) }, file: None });
        };
        let mut trailer = serde_json::to_vec(&metadata)?;
        trailer.extend((trailer.len() as u64).to_le_bytes());
        let mut file = tempfile::Builder::new().prefix(STAGED_FILE_PREFIX).tempfile_in(directory)?;
        file.write_all(&body)?;
        file.write_all(&trailer)?;
        Ok(StagedObject { object: Object { metadata, body: None }, file: Some(file.into_temp_path()) })
    }

    /// Atomically checks the preconditions and makes `staged` visible.
    pub fn commit_object(&self, staged: StagedObject, if_match: Option<&str>, if_absent: bool) -> Result<(), S3Error> {
        let key = staged.object.metadata.key.clone();
        let _guard = self.lock_key(&key);
        // Dropped after the index lock is released, since freeing a large body is slow.
        let current = self.index.read().get(&key).cloned();
        match (&current, if_match) {
            (None, Some(_)) => return Err(S3Error::no_such_key(&key)),
            (Some(_), _) if if_absent => return Err(S3Error::precondition_failed()),
            (Some(object), Some(etag)) if !matches_etag(etag, &object.metadata.etag) => {
                return Err(S3Error::precondition_failed());
            }
            _ => {}
        }
        if let Some((file, path)) = staged.file.zip(self.get_path(&key)) {
            file.persist(path).map_err(io::Error::from)?;
        }
        self.stored_bytes.fetch_add(staged.object.metadata.size, Ordering::Relaxed);
        self.index.write().insert(key, staged.object);
        self.stored_bytes.fetch_sub(current.map_or(0, |object| object.metadata.size), Ordering::Relaxed);
        Ok(())
    }

    /// Makes `objects` visible under one lock. No other request may write their keys meanwhile.
    pub fn insert_objects(&self, objects: Vec<StagedObject>) -> io::Result<()> {
        let mut entries =
            Vec::from_iter(objects.into_iter().map(|staged| (staged.object.metadata.key.clone(), staged)));
        entries.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        let mut index = self.index.write();
        for (key, StagedObject { object, file }) in entries {
            if let Some(file) = file {
                file.persist(self.get_path(&key).expect("a bucket that stages files has a directory"))?;
            }
            self.stored_bytes.fetch_add(object.metadata.size, Ordering::Relaxed);
            let replaced = index.insert(key, object);
            self.stored_bytes.fetch_sub(replaced.map_or(0, |object| object.metadata.size), Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn get_object(&self, key: &str) -> Result<(Arc<Metadata>, Content), S3Error> {
        let _guard = self.lock_key(key);
        let object = self.index.read().get(key).cloned().ok_or_else(|| S3Error::no_such_key(key))?;
        let content = match (object.body, self.get_path(key)) {
            (None, Some(path)) => Content::File(File::open(path)?),
            (body, _) => Content::Memory(body.unwrap_or_default()),
        };
        Ok((object.metadata, content))
    }

    pub fn delete_object(&self, key: &str) -> io::Result<()> {
        let _guard = self.lock_key(key);
        let Some(current) = self.index.read().get(key).cloned() else { return Ok(()) };
        if let Some(path) = self.get_path(key).filter(|_| self.is_persistent) {
            fs::remove_file(path)?;
        }
        self.index.write().remove(key);
        self.stored_bytes.fetch_sub(current.metadata.size, Ordering::Relaxed);
        Ok(())
    }

    pub fn delete_objects(&self, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
        let keys: Vec<_> = self.index.read().keys().filter(|key| is_selected(key)).cloned().collect();
        keys.iter().try_for_each(|key| self.delete_object(key))
    }

    pub fn list_objects(&self, query: &ListQuery) -> Listing {
        Listing::scan(&self.index.read(), query)
    }

    /// Returns the number of objects and their total size.
    pub fn get_usage(&self) -> (u64, u64) {
        (self.index.read().len() as u64, self.stored_bytes.load(Ordering::Relaxed) as u64)
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[xxh3_64(key.as_bytes()).wrapping_as::<usize>() % KEY_LOCK_COUNT].lock()
    }

    fn get_path(&self, key: &str) -> Option<PathBuf> {
        Some(self.directory.as_ref()?.join(format!("{:032x}", xxh3_128(key.as_bytes()))))
    }
}

fn read_metadata(path: &Path) -> io::Result<Metadata> {
    let file = File::open(path)?;
    let mut length = [0; 8];
    let end = file.metadata()?.len().checked_sub(8).ok_or(io::ErrorKind::InvalidData)?;
    file.read_exact_at(&mut length, end)?;
    let start = end.checked_sub(u64::from_le_bytes(length)).ok_or(io::ErrorKind::InvalidData)?;
    Ok(serde_json::from_slice(&Content::File(file).read_range(start.strict_as::<usize>()..end.strict_as::<usize>())?)?)
}
