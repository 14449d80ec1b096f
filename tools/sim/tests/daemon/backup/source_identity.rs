//! A source that has lost disks, is another cluster, or cannot confirm deletions.

use tokio::time::sleep;
use wakedisk_api::{BackupAcceptRequest, BackupRestoreRequest, ErrorKind, ForkRequest, UndeleteRequest};
use wakedisk_backup::SourceToken;
use wakedisk_test_support::MemoryStore;

use super::{MINUTE, Options, Pair, configure_engine, copy_store, get_streaming_client};

/// The routes that release 0.5.0 lacks.
const PROOF_ROUTES: &[&str] = &["/v1/cluster", "/tombstones/"];

fn build_options() -> Options {
    Options { interval: MINUTE, keep: "5m", keep_deleted: 10 * MINUTE, ..Options::default() }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_source_expires_nothing_until_each_step_is_accepted() {
    let mut pair = Pair::start(build_options()).await;
    let expected = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.replace_source(MemoryStore::new(), None).await;
    pair.create_disk("new", 10).await;
    sleep(30 * MINUTE).await;
    pair.assert_points("disk", &[&expected]).await;
    let (target, error) = (&pair.target().client, pair.expect_failed_pass().await);
    assert!(error.message.contains("backup accept source"), "{error}");
    assert!(target.get_backup_status().await.unwrap().lag_seconds >= 1800);
    assert_ne!(pair.verify_backup().await.problem_count, 0);

    pair.accept_changes(BackupAcceptRequest { source: true, ..Default::default() }).await;
    sleep(30 * MINUTE).await;
    let report = pair.try_run_backup().await;
    assert!(report.current_count == 1 && report.behind[0].reason.contains("accept deletion disk"), "{report:?}");
    target.restore_backup("disk", &BackupRestoreRequest { skip_deleted: true, ..Default::default() }).await.unwrap();

    let request = BackupAcceptRequest { deletion: Some("new".to_owned()), ..Default::default() };
    assert_eq!(target.accept_backup_changes(&request).await.unwrap_err().kind, ErrorKind::NotFound);
    pair.accept_changes(BackupAcceptRequest { deletion: Some("disk".to_owned()), ..request }).await;
    sleep(9 * MINUTE).await;
    pair.run_backup().await;
    pair.assert_points("disk", &[&expected]).await;
    sleep(3 * MINUTE).await;
    assert_eq!(target.get_disk_backups("disk").await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_a_restored_source_lacks_is_kept_and_reported() {
    let mut pair = Pair::start(build_options()).await;
    let earlier_store = copy_store(&pair.source_cluster.store);
    let expected = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.replace_source(earlier_store, None).await;
    assert!(pair.expect_failed_pass().await.message.contains("backup accept source"));
    pair.accept_changes(BackupAcceptRequest { source: true, ..Default::default() }).await;
    // The tombstone of another disk with that name proves nothing.
    pair.create_disk("disk", 1).await;
    pair.source().client.purge_disk("disk", None).await.unwrap();
    sleep(30 * MINUTE).await;
    pair.assert_points("disk", &[&expected]).await;
    assert_eq!(pair.try_run_backup().await.behind[0].name, "disk");
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_deletion_has_a_tombstone() {
    let pair = Pair::start(build_options()).await;
    let (source, names) = (&pair.source().client, ["deleted", "purged", "renamed", "undeleted"]);
    for name in names {
        pair.create_disk(name, 1).await;
    }
    source.fork_disk("purged", None, &ForkRequest::new("fork")).await.unwrap();
    pair.run_backup().await;
    for name in names {
        source.delete_disk(name).await.unwrap();
    }
    source.undelete_disk("renamed", &UndeleteRequest { name: Some("new".to_owned()), id: None }).await.unwrap();
    source.undelete_disk("undeleted", &UndeleteRequest::default()).await.unwrap();
    for name in ["purged", "undeleted", "fork"] {
        source.purge_disk(name, None).await.unwrap();
    }
    super::collect_garbage(pair.source()).await;
    pair.run_backup().await;
    sleep(13 * MINUTE).await;
    assert_eq!(pair.target().client.list_backup_names(&Default::default()).await.unwrap().names, ["new"]);
}

#[tokio::test(start_paused = true)]
async fn deletions_in_a_copy_of_the_source_expire_nothing() {
    for store_name in [Some("staging"), None] {
        let mut pair = Pair::start(build_options()).await;
        let expected = pair.create_disk("disk", 10).await;
        let copy = copy_store(&pair.source_cluster.store);
        if store_name.is_none() {
            let restarted_host = pair.source_cluster.start_host(configure_engine).await;
            pair.source_cluster.pass_listener("host-0", &restarted_host);
        }
        pair.run_backup().await;
        pair.replace_source(copy, store_name).await;
        pair.source().client.purge_disk("disk", None).await.unwrap();
        sleep(30 * MINUTE).await;
        pair.assert_points("disk", &[&expected]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_two_hosts_on_copies_of_one_bucket() {
    let pair = Pair::start(Options { host_count: 2, ..Options::default() }).await;
    pair.create_disk("disk", 1).await;
    pair.run_backup().await;
    let mut copy = pair.source_cluster.create_neighbour();
    copy.store = copy_store(&pair.source_cluster.store);
    copy.pass_listener("host-1", &copy.start_host(configure_engine).await);
    let error = pair.expect_failed_pass().await;
    assert!(error.message.contains("different buckets"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_host_of_another_cluster_makes_no_disk_current_or_deleted() {
    for is_previous_release in [false, true] {
        let pair = Pair::start(Options { host_count: 2, ..Options::default() }).await;
        let names = ["first", "second", "third", "fourth", "fifth", "sixth"];
        for name in names {
            pair.create_disk(name, 2).await;
        }
        pair.run_backup().await;
        let foreign_cluster = pair.source_cluster.create_neighbour();
        foreign_cluster.pass_listener("host-1", &foreign_cluster.start_host(configure_engine).await);
        if is_previous_release {
            foreign_cluster.hide_routes("host-1", PROOF_ROUTES);
        }
        let mut contents = Vec::new();
        for name in names {
            contents.push(pair.update_disk(name, [0]).await);
        }
        let behind_names = Vec::from_iter(pair.try_run_backup().await.behind.into_iter().map(|problem| problem.name));
        for (name, content) in names.into_iter().zip(contents) {
            assert!(pair.read_restore_point(name, None).await == content, "name={name}");
        }
        assert_eq!(behind_names, ["(source)"][..usize::from(!is_previous_release)]);
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_token_that_sees_only_some_disks() {
    for routes in [&[], PROOF_ROUTES] {
        let mut pair = Pair::start(Options::default()).await;
        pair.source_cluster.hide_routes("host-0", routes);
        pair.create_disk("disk", 1).await;
        pair.restart_target(|config| config.source.token = SourceToken::Fixed("tenant".to_owned())).await;
        let error = pair.expect_failed_pass().await;
        assert!(error.message.contains("needs the scope `backup`"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_what_a_source_of_the_previous_release_lacks_until_its_upgrade() {
    let pair = Pair::start(build_options()).await;
    let upgraded_host = pair.source_cluster.start_host(configure_engine).await;
    pair.source_cluster.hide_routes("host-0", PROOF_ROUTES);
    let expected = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.source().client.purge_disk("disk", None).await.unwrap();
    sleep(30 * MINUTE).await;
    pair.assert_points("disk", &[&expected]).await;
    let report = pair.try_run_backup().await;
    assert_eq!((report.behind_count, report.unconfirmed_count), (0, 1));

    let request = BackupRestoreRequest { at: Some(pair.get_unix_seconds()), skip_deleted: true, ..Default::default() };
    pair.source_cluster.pass_listener("host-0", &upgraded_host);
    sleep(9 * MINUTE).await;
    assert_eq!(pair.target().client.restore_backup("disk", &request).await.unwrap_err().kind, ErrorKind::NotFound);
    pair.assert_points("disk", &[&expected]).await;
    sleep(4 * MINUTE).await;
    assert_eq!(pair.list_replicas().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_target_leaves_the_originals_base_snapshot() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    let mut copy = pair.target_cluster.create_neighbour();
    (copy.store, copy.store_name) = (copy_store(&pair.target_cluster.store), Some("copy".to_owned()));
    copy.backup = pair.target_cluster.backup.clone();
    let host = copy.start_host(configure_engine).await;
    sleep(MINUTE).await;
    for _ in 0..2 {
        pair.update_disk("disk", [0]).await;
        assert_eq!(get_streaming_client(&host).run_backup(drop).await.unwrap().behind, []);
        pair.update_disk("disk", [0]).await;
        assert_eq!(pair.run_backup().await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_target_with_the_same_url_costs_one_transfer_of_the_whole_disk() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    let mut copy = pair.target_cluster.create_neighbour();
    (copy.store, copy.store_name) = (copy_store(&pair.target_cluster.store), pair.target_cluster.store_name.clone());
    copy.backup = pair.target_cluster.backup.clone();
    let host = copy.start_host(configure_engine).await;
    sleep(MINUTE).await;
    let mut block_counts = Vec::new();
    for _ in 0..4 {
        pair.update_disk("disk", [0]).await;
        block_counts.push(get_streaming_client(&host).run_backup(drop).await.unwrap().changed_bytes / 4096);
        pair.update_disk("disk", [0]).await;
        block_counts.push(pair.run_backup().await);
    }
    assert_eq!(block_counts, [1, 100, 1, 1, 1, 1, 1, 1]);
    assert_eq!(pair.list_source_snapshots("disk").await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_choose_between_a_lost_disk_and_its_successor() {
    let mut pair = Pair::start(Options::default()).await;
    let expected = pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    let time = pair.get_unix_seconds();
    pair.replace_source(MemoryStore::new(), None).await;
    let successor = pair.create_disk("disk", 2).await;
    pair.accept_changes(BackupAcceptRequest { source: true, ..Default::default() }).await;
    pair.try_run_backup().await;
    let error = pair.target().client.restore_backup("disk", &Default::default()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    assert!(pair.read_restore_point("disk", Some(time)).await == expected);
    pair.accept_changes(BackupAcceptRequest { all_deletions: true, ..Default::default() }).await;
    assert!(pair.read_restore_point("disk", None).await == successor);
}

#[tokio::test(start_paused = true)]
async fn hosts_of_the_previous_release_must_have_a_disk_of_an_identified_source() {
    let mut pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    pair.source_cluster.hide_routes("host-0", PROOF_ROUTES);
    pair.update_disk("disk", [0]).await;
    assert_eq!(pair.run_backup().await, 1);

    pair.replace_source(MemoryStore::new(), None).await;
    pair.source_cluster.hide_routes("host-0", PROOF_ROUTES);
    pair.create_disk("foreign", 2).await;
    for _ in 0..2 {
        assert!(pair.expect_failed_pass().await.message.contains("none of its disks"));
    }
    pair.accept_changes(BackupAcceptRequest { source: true, ..Default::default() }).await;
    assert_eq!(pair.run_backup().await, 2);
}

#[tokio::test(start_paused = true)]
async fn refuses_a_copy_that_lacks_what_the_last_pass_has_read() {
    for are_settings_lost in [false, true] {
        let mut pair = Pair::start(Options::default()).await;
        let first = pair.create_disk("disk", 10).await;
        pair.run_backup().await;
        let copy = copy_store(&pair.source_cluster.store);
        sleep(std::time::Duration::from_secs(2)).await;
        let second = pair.update_disk("disk", [0]).await;
        pair.run_backup().await;
        if are_settings_lost {
            pair.target_cluster.store.set_object(wakedisk_format::BACKUP_SETTINGS_KEY, None);
        }
        pair.replace_source(copy, None).await;
        // The copy's host recovers the original's log, which swaps its descriptor.
        for _ in 0..2 {
            let error = pair.expect_failed_pass().await;
            assert!(error.message.contains("a copy or an earlier state"), "{error}");
            sleep(MINUTE).await;
        }
        pair.assert_points("disk", &[&first, &second]).await;
    }
}
