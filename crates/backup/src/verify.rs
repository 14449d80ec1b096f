//! Verification: jobs compare what the source still has, and `fsck` reads every restore point.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use wakedisk_api::BackupVerifyReport;
use wakedisk_engine::{DiskName, EngineError, FsckOptions, FsckReport};
use wakedisk_format::BackupKey;

use crate::dispatch::{Dispatcher, Peers};
use crate::error::{BackupError, Result, allow_absent};
use crate::record::Replica;
use crate::restore::describe_missing_backup;
use crate::worker::{JobResult, Outcome, Task, VerifyCursor, Worker};

/// Leaves most of each host's jobs to the passes.
const CONCURRENT_DISK_COUNT: usize = 8;
const MAX_PROBLEM_COUNT: usize = 1000;

pub(crate) async fn verify_backups(
    worker: &Arc<Worker>,
    peers: &dyn Peers,
    name: Option<&DiskName>,
    report: &Mutex<BackupVerifyReport>,
) -> Result<()> {
    let dispatcher = &Dispatcher::new(worker, peers);
    let verify_disk = |(key, _): (BackupKey, _)| async move {
        let comparison = compare_with_source(dispatcher, &key, report).await;
        let check = check_replicas(worker, &key).await.map_err(|error| error.to_string());
        let mut report = report.lock();
        report.disk_count += 1;
        for reason in BTreeSet::from_iter([comparison, check].into_iter().filter_map(Result::err)) {
            report.problem_count += 1;
            if report.problems.len() < MAX_PROBLEM_COUNT {
                report.problems.push(format!("{}: {reason}", key.name));
            }
        }
    };
    worker.catalog.stream_records(name, None).for_each_concurrent(CONCURRENT_DISK_COUNT, verify_disk).await;
    name.filter(|_| report.lock().disk_count == 0).map_or(Ok(()), |name| Err(describe_missing_backup(name)))
}

async fn compare_with_source(
    dispatcher: &Dispatcher<'_>,
    key: &BackupKey,
    report: &Mutex<BackupVerifyReport>,
) -> Result<(), String> {
    let count_result = |result: &JobResult| {
        let mut report = report.lock();
        report.compared_count += result.compared_count;
        report.compared_bytes += result.data_bytes;
    };
    let mut task = Task::Verify(VerifyCursor::default());
    loop {
        task = match dispatcher.run_job(key, task, count_result).await {
            Outcome::Complete => return Ok(()),
            Outcome::Incomplete(next_task) => next_task,
            Outcome::Failed { reason, .. } => return Err(reason),
        };
    }
}

/// Fails unless every snapshot that the record names exists, and all its data has valid checksums.
async fn check_replicas(worker: &Worker, key: &BackupKey) -> Result<()> {
    let (record, mut first_error) = (worker.catalog.read_record(key).await?.value, None);
    for Replica { name: replica, is_damaged, .. } in
        record.replicas.iter().filter(|replica| !replica.contents.is_empty())
    {
        let result = match is_damaged {
            true => {
                Err(EngineError::Damaged(format!("replica {replica} is damaged, and still has restore points")).into())
            }
            false => Box::pin(check_replica(worker, key, replica)).await,
        };
        if let Err(BackupError::Target(EngineError::Damaged(_))) = result {
            worker.catalog.mark_damaged(key, replica).await?;
        }
        first_error = first_error.or(result.err());
    }
    first_error.map_or(Ok(()), Err)
}

async fn check_replica(worker: &Worker, key: &BackupKey, replica: &DiskName) -> Result<()> {
    // Jobs go on meanwhile, so a snapshot is missing only if the record names it before and after the listing.
    let earlier_record = worker.catalog.read_record(key).await?.value;
    let snapshots = allow_absent(worker.engine.list_snapshots(replica).await)?.unwrap_or_default();
    let mut missing_names: BTreeSet<_> = earlier_record.iter_locations().map(|location| &location.snapshot).collect();
    snapshots.iter().for_each(|info| _ = missing_names.remove(&info.name));
    for location in worker.catalog.read_record(key).await?.value.iter_locations() {
        if location.replica == *replica && missing_names.contains(&location.snapshot) {
            return Err(EngineError::Damaged(format!("snapshot {replica}@{} is missing", location.snapshot)).into());
        }
    }
    let (options, report) = (
        FsckOptions { name: Some(replica.clone()), is_data_verified: true, ..FsckOptions::default() },
        Mutex::default(),
    );
    allow_absent(worker.engine.check_disks(&options, &report).await)?;
    let FsckReport { problems, .. } = report.into_inner();
    problems.into_iter().next().map_or(Ok(()), |problem| Err(EngineError::Damaged(problem).into()))
}
