//! When restore points and the backups of deleted disks are removed.

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{BackupAcceptRequest, BackupRestoreRequest, ErrorKind, UndeleteRequest};
use wakedisk_block::BLOCK_BYTES;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::{MINUTE, Options, Pair, collect_garbage, configure_engine, get_pack_bytes, read_disk};

fn build_options() -> Options {
    Options { interval: MINUTE, keep: "5m", keep_deleted: 10 * MINUTE, ..Options::default() }
}

#[tokio::test(start_paused = true)]
async fn removes_a_point_only_once_it_has_been_superseded_for_its_age() {
    let pair = Pair::start(build_options()).await;
    let first = pair.create_disk("disk", 500).await;
    sleep(20 * MINUTE).await;
    let second = pair.update_disk("disk", 0..500).await;
    sleep(4 * MINUTE).await;
    pair.assert_points("disk", &[&first, &second]).await;
    sleep(4 * MINUTE).await;
    pair.assert_points("disk", &[&second]).await;
    collect_garbage(pair.target()).await;
    sleep(5 * MINUTE).await;
    assert!(get_pack_bytes(&pair.target_cluster) < 600 * BLOCK_BYTES);
    assert!(pair.target().client.get_backup_status().await.unwrap().lag_seconds <= 70);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_newest_point_of_a_purged_disk_until_keep_deleted() {
    let pair = Pair::start(build_options()).await;
    let target = &pair.target().client;
    let expected = pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    pair.source().client.purge_disk("disk", None).await.unwrap();
    sleep(9 * MINUTE).await;
    let request = BackupRestoreRequest { skip_deleted: true, ..Default::default() };
    assert_eq!(target.restore_backup("disk", &request).await.unwrap_err().kind, ErrorKind::NotFound);
    let at = Some(pair.list_points("disk").await[0].time);
    target.restore_backup("disk", &BackupRestoreRequest { at, ..request }).await.unwrap();

    sleep(4 * MINUTE).await;
    assert_eq!(target.get_disk_backups("disk").await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!((pair.list_replicas().await, pair.target_cluster.store.list_keys("backups/disks/")), (vec![], vec![]));
    collect_garbage(pair.target()).await;
    assert!(read_disk(pair.target(), "disk").await == expected);
}

#[tokio::test(start_paused = true)]
async fn retried_delete_spares_a_record_that_a_restore_has_brought_back() {
    let pair = Pair::start(build_options()).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    let store = pair.target_cluster.store.clone();
    let record_key = store.list_keys("backups/disks/").remove(0);
    let (record, key, first_attempt) = (store.get_object(&record_key), record_key.clone(), CancellationToken::new());
    let attempted = first_attempt.clone();
    pair.target().connection.set_interceptor(move |request| {
        (request.method == Method::Delete && request.key == key && !attempted.is_cancelled()).then_some(())?;
        attempted.cancel();
        Some(Fault::Refuse(StoreError::Unavailable("the store is being restored".to_owned())))
    });
    pair.source().client.purge_disk("disk", None).await.unwrap();
    first_attempt.cancelled().await;
    store.set_object(&record_key, record);
    sleep(MINUTE / 6).await;
    assert!(store.get_object(&record_key).is_some());
}

#[tokio::test(start_paused = true)]
async fn an_outage_or_a_damaged_head_removes_nothing_and_shows_as_lag() {
    for is_outage in [true, false] {
        let pair = Pair::start(build_options()).await;
        let expected = pair.create_disk("disk", 10).await;
        sleep(3 * MINUTE).await;
        match is_outage {
            true => pair.source().process.crash(),
            false => pair.source_cluster.store.set_object("heads/disk/00000000", Some("garbage".into())),
        }
        sleep(20 * MINUTE).await;
        pair.assert_points("disk", &[&expected]).await;
        assert_eq!(pair.target().client.get_disk_backups("disk").await.unwrap().backups[0].deleted_at, None);
        let status = pair.target().client.get_backup_status().await.unwrap();
        assert!((20 * 60..22 * 60).contains(&status.lag_seconds), "{status:?}");
        let reason = status.error.unwrap_or_else(|| status.last_pass.unwrap().report.behind.remove(0).reason);
        assert!(reason.contains(if is_outage { "cannot reach" } else { "damaged" }), "{reason}");
        let metrics = pair.target().client.get_metrics().await.unwrap();
        let lag = metrics.lines().find_map(|line| line.strip_prefix("wakedisk_backup_lag_seconds ")).unwrap();
        assert!(lag.parse::<f64>().unwrap() >= 1200.0, "lag={lag}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_undelete_ends_the_expiry_and_a_reused_name_has_its_own_backup() {
    let pair = Pair::start(build_options()).await;
    let source = &pair.source().client;
    let (undeleted, old) = (pair.create_disk("undeleted", 10).await, pair.create_disk("reused", 10).await);
    pair.run_backup().await;
    for name in ["undeleted", "reused"] {
        source.delete_disk(name).await.unwrap();
    }
    let new = pair.create_disk("reused", 20).await;
    sleep(5 * MINUTE).await;
    pair.assert_points("reused", &[&old, &new]).await;
    source.undelete_disk("undeleted", &UndeleteRequest::default()).await.unwrap();
    sleep(15 * MINUTE).await;
    pair.assert_points("undeleted", &[&undeleted]).await;
    pair.assert_points("reused", &[&new]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_disk_keeps_its_snapshots_after_its_backup_has_expired() {
    let pair = Pair::start(build_options()).await;
    let (source, target) = (&pair.source().client, &pair.target().client);
    let first = pair.create_disk("disk", 300).await;
    source.create_snapshot("disk", "first").await.unwrap();
    pair.update_disk("disk", 0..300).await;
    source.create_snapshot("disk", "deleted").await.unwrap();
    pair.run_backup().await;
    source.delete_snapshot("disk", "deleted").await.unwrap();
    let last = pair.update_disk("disk", 0..300).await;
    source.create_snapshot("disk", "last").await.unwrap();
    pair.run_backup().await;
    let restoration = target.restore_backup("disk", &Default::default()).await.unwrap();
    assert_eq!(restoration.restore_point.snapshots, ["first", "last"]);

    source.purge_disk("disk", None).await.unwrap();
    sleep(15 * MINUTE).await;
    collect_garbage(pair.target()).await;
    assert_eq!(pair.list_replicas().await, [""; 0]);
    for (snapshot, expected) in [("first", &first), ("last", &last)] {
        target.create_fork(snapshot, "disk", snapshot).await.unwrap();
        assert!(read_disk(pair.target(), snapshot).await == *expected, "snapshot={snapshot}");
    }
    assert!(get_pack_bytes(&pair.target_cluster) < 700 * BLOCK_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_shorter_retention_applies_only_once_it_is_accepted() {
    let mut pair = Pair::start(Options { keep: "365d", ..Options::default() }).await;
    let first = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.target_cluster.backup.as_mut().unwrap().retention.rules = vec!["1s".parse().unwrap()];
    pair.targets[0].process.crash();
    pair.targets.push(pair.target_cluster.start_host(configure_engine).await);
    sleep(MINUTE).await;
    let second = pair.update_disk("disk", [0]).await;
    pair.run_backup().await;
    sleep(MINUTE).await;
    let warnings = pair.try_run_backup().await.warnings;
    pair.assert_points("disk", &[&first, &second]).await;
    assert!(warnings[0].contains("backup-keep=365d"), "{warnings:?}");

    pair.accept_changes(BackupAcceptRequest { retention: true, ..Default::default() }).await;
    assert_eq!(pair.try_run_backup().await.warnings, [""; 0]);
    pair.assert_points("disk", &[&second]).await;
}

#[tokio::test(start_paused = true)]
async fn points_expire_while_a_transfer_keeps_failing() {
    let pair = Pair::start(build_options()).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    let second = pair.update_disk("disk", [0]).await;
    pair.run_backup().await;
    pair.source_cluster.hide_routes("host-0", &["/ranges"]);
    pair.update_disk("disk", [1]).await;
    sleep(10 * MINUTE).await;
    pair.assert_points("disk", &[&second]).await;
}

#[tokio::test(start_paused = true)]
async fn continues_in_a_new_replica_at_the_limit_of_snapshots() {
    let pair = Pair::start(Options { max_replica_snapshot_count: 4, ..Options::default() }).await;
    let (source, mut contents) = (&pair.source().client, vec![pair.create_disk("disk", 10).await]);
    pair.run_backup().await;
    for block in 0..4 {
        pair.update_disk("disk", [block]).await;
        source.create_snapshot("disk", "hourly").await.unwrap();
        contents.push(pair.update_disk("disk", [block]).await);
        pair.run_backup().await;
        source.delete_snapshot("disk", "hourly").await.unwrap();
    }
    for replica in pair.list_replicas().await {
        assert!(pair.target().client.list_snapshots(&replica).await.unwrap().snapshots.len() <= 4);
    }
    pair.assert_points("disk", &Vec::from_iter(&contents)).await;
    assert_eq!(pair.verify_backup().await.problems, [""; 0]);
}
