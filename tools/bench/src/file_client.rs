//! A client of the file protocol. Each request in flight is a blocking system call on a thread of its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::runtime::{Builder, Runtime};
use wakedisk_block::{BlockDevice, BlockError, Extent, check_range};

/// Further requests to one file wait for a thread.
const MAX_THREAD_COUNT: usize = 64;

pub struct FileClient {
    size: u64,
    /// `None` after [`Self::close`]. The runtime is only a thread pool. With a shared one, the requests to a stalled file
    /// would occupy every thread.
    file: Mutex<Option<(Arc<File>, Runtime)>>,
}

impl FileClient {
    pub async fn open(path: &Path) -> Result<Self> {
        let open_file = async {
            let file = tokio::fs::File::options().read(true).write(true).open(path).await?;
            io::Result::Ok((file.metadata().await?.len(), file.into_std().await))
        };
        let (size, file) = open_file.await.with_context(|| format!("cannot open {}", path.display()))?;
        let pool = Builder::new_current_thread().max_blocking_threads(MAX_THREAD_COUNT).build()?;
        Ok(Self { size, file: Mutex::new(Some((Arc::new(file), pool))) })
    }

    /// Closes the file once the requests in flight have ended, so that the disk can sleep. Later requests fail.
    pub fn close(&self) {
        // A `close` can block until the file's host starts again, so it must not use a thread of the runtime.
        if let Some(file_and_pool) = self.file.lock().take() {
            std::thread::spawn(move || drop(file_and_pool));
        }
    }

    pub async fn trim(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.zero_range(FallocateFlags::PUNCH_HOLE, offset, length).await
    }

    async fn zero_range(&self, mode: FallocateFlags, offset: u64, length: u64) -> Result<(), BlockError> {
        self.run_system_call(move |file| Ok(fallocate(file, mode | FallocateFlags::KEEP_SIZE, offset, length)?)).await
    }

    async fn run_system_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BlockError> {
        let task = self.file.lock().as_ref().map(|(file, pool)| {
            let file = file.clone();
            pool.spawn_blocking(move || call(&file))
        });
        let task = task.ok_or_else(|| BlockError::Closed("the file is closed".to_owned()))?;
        task.await.map_err(io::Error::from).flatten().map_err(|error| BlockError::Io(error.to_string()))
    }
}

impl Drop for FileClient {
    fn drop(&mut self) {
        self.close();
    }
}

#[async_trait]
impl BlockDevice for FileClient {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.run_system_call(move |file| {
            let mut buffer = vec![0; length];
            file.read_exact_at(&mut buffer, offset).map(|()| buffer.into())
        })
        .await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        self.run_system_call(move |file| file.write_all_at(&data, offset)).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.zero_range(FallocateFlags::ZERO_RANGE, offset, length).await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.run_system_call(File::sync_data).await
    }

    /// The file does not report holes.
    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        check_range(offset, length, self.size).map(|()| vec![Extent { length, is_allocated: true }])
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn stalled_file_does_not_block_another_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let client = FileClient::open(file.path()).await.unwrap();
        // Each call blocks until its sender is dropped. Tokio's shared pool has 512 threads.
        let start_stalled_call = |_| {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            assert!(client.run_system_call(move |_| Ok(receiver.recv())).now_or_never().is_none());
            sender
        };
        let _senders = Vec::from_iter((0..512).map(start_stalled_call));
        let flush_other_file = async { FileClient::open(file.path()).await.unwrap().flush().await };
        tokio::time::timeout(Duration::from_secs(20), flush_other_file).await.unwrap().unwrap();
    }
}
