//! Objects of the target that are lost or damaged, and what `verify` concludes.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_api::{BackupAcceptRequest, BackupRestoreRequest, ErrorKind};
use wakedisk_format::{Head, keys};
use wakedisk_test_support::{Fault, MemoryStore, Method};

use super::{MINUTE, Options, Pair, parse_name};

fn flip_bit(store: &MemoryStore, key: &str) {
    let mut bytes = store.get_object(key).unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    store.set_object(key, Some(bytes.into()));
}

#[tokio::test(start_paused = true)]
async fn refuses_to_delete_a_replica_and_replaces_one_that_is_gone() {
    let pair = Pair::start(Options::default()).await;
    let expected = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.run_backup().await;
    let (target, replica) = (&pair.target().client, &pair.list_replicas().await[0]);
    let snapshot = &target.list_snapshots(replica).await.unwrap().snapshots[0].name;
    for result in [
        target.delete_snapshot(replica, snapshot).await,
        target.delete_disk(replica).await,
        target.purge_disk(replica, None).await,
    ] {
        assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
    }
    // A host without `backup-source` does not refuse.
    let (engine, replica) = (&pair.target().daemon.engine, &parse_name(replica));
    for is_replica_deleted in [false, true] {
        match is_replica_deleted {
            false => engine.delete_snapshot(replica, &parse_name(snapshot)).await.unwrap(),
            true => engine.delete_disk(replica).await.unwrap(),
        }
        assert!(pair.list_points("disk").await[0].damaged);
        assert_eq!(pair.run_backup().await, 10, "is_replica_deleted={is_replica_deleted}");
        pair.assert_points("disk", &[&expected]).await;
        pair.run_backup().await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_and_rebuilds_a_lost_or_damaged_record() {
    for (is_lost, is_purged) in [(true, true), (true, false), (false, true), (false, false)] {
        let pair = Pair::start(Options::default()).await;
        let first = pair.create_disk("disk", 10).await;
        pair.run_backup().await;
        let second = pair.update_disk("disk", [0]).await;
        pair.run_backup().await;
        if is_purged {
            pair.source().client.purge_disk("disk", None).await.unwrap();
            pair.run_backup().await;
        }
        let store = &pair.target_cluster.store;
        let key = &store.list_keys("backups/disks/")[0];
        if is_lost {
            store.set_object(key, None)
        } else {
            flip_bit(store, key)
        }
        assert_ne!(pair.verify_backup().await.problem_count, 0, "is_lost={is_lost} is_purged={is_purged}");
        pair.assert_points("disk", &[&first, &second]).await;

        pair.run_backup().await;
        pair.assert_points("disk", &[&first, &second, &second][..3 - usize::from(is_purged)]).await;
        assert_eq!(pair.list_points("disk").await.last().unwrap().damaged, is_purged);
    }
}

#[tokio::test(start_paused = true)]
async fn replaces_a_damaged_schedule_clock_or_settings() {
    for key in ["backups/schedule", "backups/clock", "backups/settings"] {
        let pair = Pair::start(Options { interval: MINUTE, ..Options::default() }).await;
        let first = pair.create_disk("disk", 10).await;
        pair.run_backup().await;
        flip_bit(&pair.target_cluster.store, key);
        let second = pair.update_disk("disk", [0]).await;
        sleep(3 * MINUTE).await;
        pair.assert_points("disk", &[&first, &second]).await;
        assert_eq!(pair.list_source_snapshots("disk").await.len(), 1, "key={key}");
        assert!(pair.target().client.get_backup_status().await.unwrap().lag_seconds <= 70, "key={key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_with_a_fork_fails_no_pass() {
    let pair = Pair::start(Options { keep: "1s", ..Options::default() }).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.target().client.restore_backup("disk", &BackupRestoreRequest::default()).await.unwrap();
    flip_bit(&pair.target_cluster.store, &format!("heads/{}/00000000", pair.list_replicas().await[0]));
    for _ in 0..3 {
        let expected = pair.update_disk("disk", [0]).await;
        pair.run_backup().await;
        assert!(pair.read_restore_point("disk", None).await == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn verify_marks_no_point_for_a_problem_outside_its_data() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    let store = &pair.target_cluster.store;
    let entries = Vec::from_iter(store.list_keys("live/").into_iter().map(|key| (store.get_object(&key), key)));
    entries.iter().for_each(|(_, key)| store.set_object(key, None));
    assert_eq!(pair.verify_backup().await.problem_count, 1);
    entries.into_iter().for_each(|(object, key)| store.set_object(&key, object));
    assert!(!pair.list_points("disk").await[0].damaged);
    assert_eq!(pair.verify_backup().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn verify_skips_nothing_if_a_snapshot_is_deleted_meanwhile() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 12 << 10).await;
    pair.source().client.create_snapshot("disk", "hourly").await.unwrap();
    pair.update_disk("disk", [0]).await;
    pair.run_backup().await;
    let store = &pair.target_cluster.store;
    let key = format!("{}{}/00000000", keys::HEADS_PREFIX, pair.list_replicas().await[0]);
    let mut head = Head::decode(&key, &store.get_object(&key).unwrap()).unwrap();
    head.snapshots[1].manifest = head.snapshots[0].manifest.clone();
    store.set_object(&key, Some(head.encode_finalized(&key)));

    // The first job ends within `hourly`.
    pair.source().connection.set_interceptor(|request| {
        (request.method == Method::Get && request.key.starts_with("packs/") && request.offset == 0)
            .then_some(Fault::DelayRequest(Duration::from_secs(11)))
    });
    let delete_snapshot = async {
        sleep(Duration::from_secs(10)).await;
        pair.source().client.delete_snapshot("disk", "hourly").await.unwrap();
    };
    let (report, ()) = tokio::join!(pair.verify_backup(), delete_snapshot);
    assert!(report.problems.iter().any(|problem| problem.contains("differs from the source")), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn verify_reports_a_disk_without_a_backup_and_an_unreachable_source() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 1).await;
    assert_eq!(pair.verify_backup().await.problems, [""; 0]);
    pair.source_cluster.hide_routes("host-0", &["/snapshots"]);
    sleep(MINUTE).await;
    pair.try_run_backup().await;
    assert_eq!(pair.verify_backup().await.problems, ["disk: it has no restore point"]);
    pair.source().process.crash();
    assert!(pair.verify_backup().await.problems[0].contains("cannot reach"));
}

#[tokio::test(start_paused = true)]
async fn lost_settings_remove_no_point_until_a_retention_is_accepted() {
    for is_lost in [false, true] {
        let mut pair = Pair::start(Options::default()).await;
        let first = pair.create_disk("disk", 2).await;
        pair.run_backup().await;
        let second = pair.update_disk("disk", [0]).await;
        pair.run_backup().await;
        pair.restart_target(|config| config.retention.rules = vec!["1s".parse().unwrap()]).await;
        let store = &pair.target_cluster.store;
        if is_lost {
            store.set_object("backups/settings", None)
        } else {
            flip_bit(store, "backups/settings")
        }
        pair.run_backup().await;
        pair.assert_points("disk", &[&first, &second]).await;
        pair.accept_changes(BackupAcceptRequest { retention: true, ..Default::default() }).await;
        pair.run_backup().await;
        pair.assert_points("disk", &[&second]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebuilds_a_record_that_is_lost_with_its_marker() {
    for is_source_lost in [false, true] {
        let pair = Pair::start(Options { interval: 10 * MINUTE, ..Options::default() }).await;
        let expected = pair.create_disk("disk", 2).await;
        pair.run_backup().await;
        if is_source_lost {
            pair.source().process.crash();
        }
        let store = &pair.target_cluster.store;
        store.list_keys("backups/disks/").iter().for_each(|key| store.set_object(key, None));
        pair.assert_points("disk", &[&expected]).await;
        sleep(11 * MINUTE).await;
        assert_eq!(pair.target().client.list_backup_names(&Default::default()).await.unwrap().names, ["disk"]);
        pair.assert_points("disk", &[&expected, &expected][usize::from(is_source_lost)..]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn verify_clears_the_mark_of_a_replica_whose_object_was_put_back() {
    for is_head in [true, false] {
        let pair = Pair::start(Options::default()).await;
        let first = pair.create_disk("disk", 10).await;
        pair.run_backup().await;
        let store = &pair.target_cluster.store;
        let key = &store.list_keys(if is_head { keys::HEADS_PREFIX } else { "packs/" })[0];
        let object = store.get_object(key);
        store.set_object(key, Some("damaged".into()));
        let second = pair.update_disk("disk", [0]).await;
        assert_ne!(pair.verify_backup().await.problem_count, 0);
        pair.run_backup().await;
        assert!(pair.list_points("disk").await[0].damaged);
        store.set_object(key, object);
        assert_eq!(pair.verify_backup().await.problems, [""; 0], "is_head={is_head}");
        assert!(pair.list_points("disk").await.iter().all(|point| !point.damaged));
        pair.assert_points("disk", &[&first, &second]).await;
    }
}
