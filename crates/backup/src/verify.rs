//! Verification: jobs compare what the source still has, and `fsck` reads every restore point.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_api::BackupVerifyReport;
use wakedisk_engine::{DiskName, EngineError, FsckOptions, FsckReport, TenantState};
use wakedisk_format::{BackupKey, is_replica_name};

use crate::dispatch::{Dispatcher, Peers, RETRY_DELAYS, ResponseWatchdog};
use crate::error::{BackupError, Result, allow_absent};
use crate::record::Replica;
use crate::replicas::{get_source_name, stream_replicas};
use crate::restore::describe_missing_backup;
use crate::source::parse_key;
use crate::worker::{MAX_COMPARISON_COUNT, Outcome, Task, VerifyCursor, Worker};

/// This host reads all replicas itself, so further hosts do not raise the number of concurrent disks.
const MAX_HOST_COUNT: usize = 4;
const MAX_PROBLEM_COUNT: usize = 1000;

pub(crate) async fn verify_backups(
    worker: &Arc<Worker>,
    peers: &dyn Peers,
    name: Option<&DiskName>,
    report: &Mutex<BackupVerifyReport>,
) -> Result<()> {
    let (dispatcher, recorded_replicas) = (&Dispatcher::new(worker, peers), &Mutex::new(BTreeSet::new()));
    let keys_with_points = &Mutex::new(BTreeSet::new());
    let verify_disk = |(key, _): (BackupKey, _)| async move {
        let comparison = compare_with_source(dispatcher, &key, report).await;
        let check =
            check_replicas(worker, &key, recorded_replicas, keys_with_points).await.map_err(|error| error.to_string());
        report.lock().disk_count += 1;
        for reason in BTreeSet::from_iter([comparison, check].into_iter().filter_map(Result::err)) {
            add_problem(report, &key.name, &reason);
        }
    };
    let concurrent_count = MAX_COMPARISON_COUNT * peers.list_hosts().await.len().clamp(1, MAX_HOST_COUNT);
    worker.catalog.stream_records(name, None).for_each_concurrent(concurrent_count, verify_disk).await;

    let mut replicas = stream_replicas(&worker.engine, name);
    while let Some(info) = replicas.try_next().await? {
        // A job may have created it since its record was read, or purged it since it was listed.
        if !recorded_replicas.lock().contains(&info.name)
            && worker.catalog.find_replica_owner(&worker.engine, &info.name).await?.is_none()
            && !matches!(worker.engine.get_disk_info(&info.name).await, Err(EngineError::NotFound(_)))
        {
            let reason =
                format!("target: no intact record has replica {}, so its restore points are not listed", info.name);
            add_problem(report, get_source_name(&info).as_ref().unwrap_or(&info.name), &reason);
        }
    }
    if name.is_none()
        && let Err(error) = Box::pin(report_disks_without_points(worker, keys_with_points, report)).await
    {
        add_problem(report, "(source)", &format!("cannot list its disks: {error}"));
    }
    let is_empty = *report.lock() == BackupVerifyReport::default();
    name.filter(|_| is_empty).map_or(Ok(()), |name| Err(describe_missing_backup(name)))
}

/// Reports the disks of the source that have no restore point, although they are older than the last pass.
async fn report_disks_without_points(
    worker: &Worker,
    keys_with_points: &Mutex<BTreeSet<BackupKey>>,
    report: &Mutex<BackupVerifyReport>,
) -> Result<()> {
    let (settings, pass_time) =
        futures::try_join!(worker.catalog.read_settings(), worker.catalog.read_last_pass_time())?;
    let mut cursor = Some(None);
    while let Some(after) = cursor {
        let page = worker.source.list_disks(settings.source.as_ref(), after).await?;
        for disk in page.disks.iter().filter(|disk| !is_replica_name(&disk.name)) {
            let key = parse_key(disk)?;
            // A pass may have added the first point meanwhile. An unreadable record has been reported.
            if pass_time.is_none_or(|time| disk.created_at < time)
                && !keys_with_points.lock().contains(&key)
                && worker.catalog.read_record(&key).await.is_ok_and(|stored| stored.value.points.is_empty())
            {
                add_problem(report, &disk.name, "it has no restore point");
            }
        }
        cursor = page.next_after.map(Some);
    }
    Ok(())
}

fn add_problem(report: &Mutex<BackupVerifyReport>, name: impl std::fmt::Display, reason: &str) {
    let mut report = report.lock();
    report.problem_count += 1;
    if report.problems.len() < MAX_PROBLEM_COUNT {
        report.problems.push(format!("{name}: {reason}"));
    }
}

async fn compare_with_source(
    dispatcher: &Dispatcher<'_>,
    key: &BackupKey,
    report: &Mutex<BackupVerifyReport>,
) -> Result<(), String> {
    let (mut task, mut watchdog, mut failure_count) =
        (Task::Verify(VerifyCursor::default()), ResponseWatchdog::default(), 0);
    loop {
        let sent_at = Instant::now();
        let result = dispatcher.send_job(key, task.clone(), None).await;
        report.lock().compared_count += result.compared_count;
        report.lock().compared_bytes += result.data_bytes;
        match (watchdog.check_result(&result, sent_at.elapsed()), RETRY_DELAYS.get(failure_count)) {
            (Outcome::Complete, _) => return Ok(()),
            (Outcome::Incomplete(_), _) if result.is_pending => {}
            (Outcome::Incomplete(next_task), _) => (task, failure_count) = (next_task, 0),
            (Outcome::Failed { is_permanent: false, .. }, Some(delay)) => {
                failure_count += 1;
                sleep(*delay).await;
            }
            (Outcome::Failed { reason, .. }, _) => return Err(reason),
        }
    }
}

/// Fails unless every snapshot that the record names exists, and all its data has valid checksums.
async fn check_replicas(
    worker: &Worker,
    key: &BackupKey,
    recorded_replicas: &Mutex<BTreeSet<DiskName>>,
    keys_with_points: &Mutex<BTreeSet<BackupKey>>,
) -> Result<()> {
    let (record, mut first_error) = (worker.catalog.read_record(key).await?.value, None);
    keys_with_points.lock().extend(record.points.last().map(|_| key.clone()));
    recorded_replicas.lock().extend(record.replicas.iter().map(|replica| replica.name.clone()));
    for Replica { name: replica, is_damaged, is_damage_recoverable, .. } in
        record.replicas.iter().filter(|replica| !replica.contents.is_empty())
    {
        let result = match *is_damaged && !is_damage_recoverable {
            true => {
                Err(EngineError::Damaged(format!("replica {replica} is damaged, and still has restore points")).into())
            }
            false => Box::pin(check_replica(worker, key, replica)).await,
        };
        match result {
            Err(BackupError::Target(EngineError::Damaged(_))) => {
                worker.catalog.update_record(key, |record| record.mark_unreadable(replica)).await?;
            }
            Ok(true) if *is_damaged => {
                worker.catalog.update_record(key, |record| record.mark_readable(replica)).await?
            }
            _ => {}
        }
        first_error = first_error.or(result.err());
    }
    first_error.map_or(Ok(()), Err)
}

/// Returns false if the data of `replica` was not read, because its tenant is disabled.
async fn check_replica(worker: &Worker, key: &BackupKey, replica: &DiskName) -> Result<bool> {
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
    let FsckReport { problems, data_problem_count, keyless_disk_count, .. } = report.into_inner();
    match problems.into_iter().next() {
        Some(problem) if data_problem_count > 0 => Err(EngineError::Damaged(problem).into()),
        // A problem of a log or an index affects no snapshot, and may be an outage.
        Some(problem) => Err(EngineError::Conflict(problem).into()),
        None if keyless_disk_count > 0 => check_keyless_replica(worker, replica).await.map(|()| false),
        None => Ok(true),
    }
}

/// Fails unless the tenant of `replica` has been disabled or destroyed.
async fn check_keyless_replica(worker: &Worker, replica: &DiskName) -> Result<()> {
    let tenant = worker.engine.get_disk_info(replica).await?.details.tenant;
    if let Some(name) = &tenant
        && worker.engine.tenants.get_tenant(name).await?.state != TenantState::Enabled
    {
        return Ok(());
    }
    Err(EngineError::KeyUnavailable(format!("a key of replica {replica} is unavailable")).into())
}
