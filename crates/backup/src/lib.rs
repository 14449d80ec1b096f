//! The target of an online, incremental backup. `docs/backup.md` describes its use, and `journal/backup.md` its design.
//!
//! A **pass** lists the source once, and sends a **job** for each disk that may have changed to a host of the target.
//! The job copies the changed blocks of a new source snapshot into a **replica**, an ordinary disk, snapshots that, and
//! commits the result to the disk's **record** by compare-and-swap. Any number of passes and jobs may run at once: a
//! replica is only written from a verified content version, and only the record makes a snapshot a restore point.
//!
//! Nothing is removed without proof: a tombstone at the source, and a timer on a clock that cannot jump.
//!
//! Like the engine, this crate takes time, randomness and tasks from an [`Environment`], and reaches other hosts only
//! through an API client whose transport can be replaced.

mod acceptance;
mod catalog;
mod clock;
mod copy;
mod dispatch;
mod error;
mod job;
mod pass;
mod record;
mod replicas;
mod restore;
mod retention;
mod schedule;
mod settings;
mod source;
mod summary;
mod tenants;
mod verify;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use wakedisk_api::{BackupAcceptRequest, BackupAcceptance, BackupReport, BackupVerifyReport};
use wakedisk_engine::{DiskName, Engine, Metric};
use wakedisk_store::Environment;

pub use crate::catalog::Catalog;
pub use crate::dispatch::Peers;
pub use crate::error::BackupError;
use crate::error::Result;
pub use crate::restore::Restorer;
pub use crate::retention::{KeepRule, Retention};
use crate::schedule::Scheduler;
pub use crate::source::{SourceConfig, SourceToken};
use crate::worker::Worker;
pub use crate::worker::{JobRequest, JobResult};

#[derive(Debug, Clone)]
pub struct BackupConfig {
    pub source: SourceConfig,
    pub interval: Duration,
    pub retention: Retention,
    /// A disk continues in a new replica once its current one has this many snapshots.
    pub max_replica_snapshot_count: u64,
}

/// One host's part in the backup of a source.
///
/// A job's future nests most of the engine's. It is boxed at several levels so that it fits on a thread's stack.
pub struct Backup {
    worker: Arc<Worker>,
    scheduler: Scheduler,
}

impl Backup {
    pub fn new(
        config: &BackupConfig,
        host_name: &str,
        store_url: &str,
        engine: Arc<Engine>,
        environment: Arc<dyn Environment>,
    ) -> Self {
        let worker = Arc::new(Worker::new(config, host_name, engine, environment));
        Self { scheduler: Scheduler::new(worker.clone(), config.interval, store_url), worker }
    }

    /// Runs a pass at each interval while this host is the coordinator. Never completes.
    pub fn run_schedule<'a>(&'a self, peers: &'a dyn Peers) -> BoxFuture<'a, ()> {
        self.scheduler.run_schedule(peers).boxed()
    }

    /// Completes once every disk is current or has failed, and keeps `report` up to date.
    pub fn run_pass<'a>(&'a self, peers: &'a dyn Peers, report: &'a Mutex<BackupReport>) -> BoxFuture<'a, Result<()>> {
        self.scheduler.run_pass(peers, None, report).boxed()
    }

    /// Reads the restore points of `name` or of all disks, and compares those that the source still has with it.
    pub fn verify<'a>(
        &'a self,
        peers: &'a dyn Peers,
        name: Option<&'a DiskName>,
        report: &'a Mutex<BackupVerifyReport>,
    ) -> BoxFuture<'a, Result<()>> {
        verify::verify_backups(&self.worker, peers, name, report).boxed()
    }

    pub fn accept_changes<'a>(&'a self, request: &'a BackupAcceptRequest) -> BoxFuture<'a, Result<BackupAcceptance>> {
        self.apply_acceptance(request).boxed()
    }

    pub fn run_job(&self, request: JobRequest) -> BoxFuture<'_, Result<JobResult>> {
        self.worker.run_job(request).boxed()
    }

    /// Waits until the running jobs have put their replicas to sleep. A draining host starts no further one.
    pub async fn wait_for_jobs(&self) {
        self.worker.wait_for_jobs().await;
    }

    pub fn get_metrics(&self) -> Vec<Metric> {
        [self.scheduler.get_metrics(), self.worker.counters.get_metrics()].concat()
    }
}
