//! Log servers in the current tokio runtime: the real journal on a disk in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use wakedisk_log_protocol::{Incarnation, LogServerError, LogServerResult, Request, Response, ServerStatus, StreamId};
use wakedisk_log_server::{BLOCK_SIZE, GroupCommit, Journal, JournalOptions, MemoryStorage, Storage};

use crate::Random;

const ZONE_COUNT: usize = 3;

#[derive(Debug, Clone, Copy)]
pub struct LogServerOptions {
    pub capacity_bytes: u64,
    pub max_log_bytes: u64,
    pub segment_size: usize,
}

impl Default for LogServerOptions {
    fn default() -> Self {
        Self { capacity_bytes: 2 << 30, max_log_bytes: 1 << 30, segment_size: 256 << 10 }
    }
}

/// Server `index` has the URL `tcp://log-{index}:7500`, and is in the zone `zone-{index % 3}`.
#[derive(Clone)]
pub struct LogServers(pub Vec<TestLogServer>);

impl LogServers {
    pub fn new(count: usize) -> Self {
        Self::with_options(count, 0, LogServerOptions::default())
    }

    pub fn with_options(count: usize, seed: u64, options: LogServerOptions) -> Self {
        let random = Random::new(seed);
        let start_server = |index| {
            let (url, zone) = (format!("tcp://log-{index}:7500"), format!("zone-{}", index % ZONE_COUNT));
            TestLogServer::create(url, zone, options, random.draw_u64(), MemoryStorage::new(options.capacity_bytes))
        };
        Self((0..count).map(start_server).collect())
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.0.iter().map(|server| server.get_url().to_owned()).collect()
    }
}

/// Clones refer to the same server.
#[derive(Clone)]
pub struct TestLogServer(Arc<Machine>);

struct Machine {
    url: String,
    zone: String,
    options: LogServerOptions,
    random: Arc<Random>,
    storage: Mutex<MemoryStorage>,
    /// `None` while the process is down.
    journal: watch::Sender<Option<Arc<Journal>>>,
    is_paused: watch::Sender<bool>,
    sync_time: Mutex<Duration>,
    /// The streams that this process has opened, unless the disk was corrupted since. A copy inherits them, and
    /// reports them as continuous although it has replayed them.
    intact_incarnations: Mutex<BTreeSet<Incarnation>>,
}

impl TestLogServer {
    fn create(url: String, zone: String, options: LogServerOptions, seed: u64, storage: MemoryStorage) -> Self {
        let server = Self(Arc::new(Machine {
            url,
            zone,
            options,
            random: Arc::new(Random::new(seed)),
            storage: Mutex::new(storage),
            journal: watch::Sender::new(None),
            is_paused: watch::Sender::new(false),
            sync_time: Mutex::new(Duration::from_millis(1)),
            intact_incarnations: Mutex::default(),
        }));
        server.start();
        server
    }

    /// Returns an independent, running server that answers fences and reads as this one would now.
    pub fn copy(&self) -> Self {
        let Machine { url, zone, options, random, .. } = &*self.0;
        let copy = Self::create(url.clone(), zone.clone(), *options, random.draw_u64(), self.copy_image());
        if self.0.journal.borrow().as_ref().is_some_and(|journal| journal.get_failure().is_none()) {
            *copy.0.intact_incarnations.lock() = self.0.intact_incarnations.lock().clone();
        }
        copy
    }

    /// Returns nothing while the process is down.
    pub fn list_streams(&self, bucket_id: u128) -> Vec<StreamId> {
        let Ok(Response::Streams(streams)) = self.run_request(Request::ListStreams { bucket_id }) else {
            return Vec::new();
        };
        streams.iter().map(|summary| summary.stream).collect()
    }

    pub fn get_url(&self) -> &str {
        &self.0.url
    }

    pub fn get_zone(&self) -> &str {
        &self.0.zone
    }

    /// Returns `None` while the process is down.
    pub fn get_status(&self) -> Option<ServerStatus> {
        self.0.journal.borrow().as_ref().map(|journal| journal.get_status())
    }

    /// Runs `request` at once, even during a pause.
    pub fn run_request(&self, request: Request) -> LogServerResult<Response> {
        let journal = self.0.journal.borrow().clone().ok_or_else(create_reset_error)?;
        let mut commit = GroupCommit::new(&journal);
        let mut result = commit.start_request(0, request);
        commit.sync_batches(|_, append_result| result = Some(append_result));
        result.expect("a request is answered at once or by the sync")
    }

    /// Starts the process, unless it runs.
    pub fn start(&self) {
        if self.0.journal.borrow().is_some() {
            return;
        }
        let (LogServerOptions { segment_size, max_log_bytes, .. }, random) = (self.0.options, self.0.random.clone());
        let generate_random = Box::new(move || random.draw_u64());
        let options = JournalOptions { zone: self.0.zone.clone(), segment_size, max_log_bytes, generate_random };
        let journal = Journal::open(self.get_storage(), options).expect("the test's disk is usable");
        self.0.is_paused.send_replace(false);
        self.0.journal.send_replace(Some(Arc::new(journal)));
    }

    /// Ends the process like SIGTERM. Requests fail until `start`.
    pub fn stop(&self) {
        if let Some(journal) = self.0.journal.send_replace(None) {
            drop(journal.close());
        }
        self.kill();
    }

    /// Ends the process like SIGKILL: its unsynced writes survive.
    pub fn kill(&self) {
        self.replace_storage(self.get_storage().copy_after_power_loss(|| true));
    }

    /// Ends the process, and loses all, some or none of the unsynced sectors.
    pub fn lose_power(&self) {
        let kept_share = self.0.random.choose(&[0.0, 0.5, 0.95, 1.0]);
        self.replace_storage(self.get_storage().copy_after_power_loss(|| self.0.random.draw_bool(kept_share)));
    }

    /// Loses power and starts again.
    pub fn restart(&self) {
        self.lose_power();
        self.start();
    }

    /// Restarts with an empty disk.
    pub fn wipe(&self) {
        self.restore_image(&MemoryStorage::new(self.0.options.capacity_bytes));
    }

    /// Returns a copy of the synced content of the disk, for `restore_image`.
    pub fn copy_image(&self) -> MemoryStorage {
        self.get_storage().copy_after_power_loss(|| false)
    }

    /// Restarts with the disk rolled back to `image`.
    pub fn restore_image(&self, image: &MemoryStorage) {
        self.replace_storage(image.copy_after_power_loss(|| false));
        self.start();
    }

    /// Damages every copy of `bytes` that is within one block of the disk, and returns their number. The process
    /// continues, and notices only when it reads them.
    pub fn corrupt_bytes(&self, bytes: &[u8]) -> usize {
        let storage = self.get_storage();
        self.0.intact_incarnations.lock().clear();
        let offsets = storage.find_bytes(bytes);
        offsets.iter().for_each(|&offset| storage.corrupt_byte(offset));
        offsets.len()
    }

    /// Damages one byte in each of `count` random blocks that were ever written. The process continues.
    pub fn corrupt_random_blocks(&self, count: usize) {
        let (storage, random) = (self.get_storage(), &self.0.random);
        self.0.intact_incarnations.lock().clear();
        let blocks = storage.list_blocks();
        for _ in 0..count {
            storage.corrupt_byte(random.choose(&blocks) + random.draw_log_uniform(0..BLOCK_SIZE as u64));
        }
    }

    /// Returns the current disk, on which a test can inject I/O errors. Each end of the process replaces it.
    pub fn get_storage(&self) -> MemoryStorage {
        self.0.storage.lock().clone()
    }

    /// Freezes the process like SIGSTOP. Requests wait, and take effect after `resume` even if they have timed out.
    pub fn pause(&self) {
        self.0.is_paused.send_replace(true);
    }

    pub fn resume(&self) {
        self.0.is_paused.send_replace(false);
    }

    /// Sets the time between the write of a batch and the end of its sync. The default is 1 ms.
    pub fn set_sync_time(&self, sync_time: Duration) {
        *self.0.sync_time.lock() = sync_time;
    }

    /// Unfinished requests of the previous process keep the previous disk, and so cannot change this one.
    fn replace_storage(&self, storage: MemoryStorage) {
        assert_eq!(storage.get_size(), self.0.options.capacity_bytes);
        self.0.journal.send_replace(None);
        self.0.intact_incarnations.lock().clear();
        *self.0.storage.lock() = storage;
    }

    /// Fails as soon as the process that received `request` ends.
    pub(crate) async fn serve_request(&self, request: Request) -> LogServerResult<Response> {
        let mut process = self.0.journal.subscribe();
        let journal = process.borrow_and_update().clone().ok_or_else(create_reset_error)?;
        let wait_until_resumed = async || drop(self.0.is_paused.subscribe().wait_for(|is_paused| !is_paused).await);
        let run_request = async {
            wait_until_resumed().await;
            let mut commit = GroupCommit::new(&journal);
            let mut result = commit.start_request(0, request);
            match &mut result {
                Some(Ok(Response::Opened(opened))) => _ = self.0.intact_incarnations.lock().insert(opened.incarnation),
                Some(Ok(Response::Fenced(fenced))) if journal.get_failure().is_none() => {
                    fenced.is_continuous |= self.0.intact_incarnations.lock().contains(&fenced.incarnation);
                }
                _ => {}
            }
            if commit.has_unsynced_writes() {
                commit.write_buffer();
                let sync_time = *self.0.sync_time.lock();
                tokio::time::sleep(sync_time).await;
                wait_until_resumed().await;
                commit.sync_batches(|_, append_result| result = Some(append_result));
            }
            result.expect("a request is answered at once or by the sync")
        };
        tokio::select! {
            biased;
            _ = process.changed() => Err(create_reset_error()),
            result = run_request => result,
        }
    }
}

fn create_reset_error() -> LogServerError {
    LogServerError::Unavailable("the connection was refused or reset".to_owned())
}
