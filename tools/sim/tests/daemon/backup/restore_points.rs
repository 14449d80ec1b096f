//! What a restore point contains, and what its backup costs.

use std::time::Duration;

use wakedisk_api::{BackupRestoreRequest, ErrorKind, ForkRequest, LabelUpdate, Labels, WakeRequest};
use wakedisk_block::{BLOCK_BYTES, BlockDevice};
use wakedisk_test_support::Method;

use super::{Options, Pair, collect_garbage, get_pack_bytes, parse_name, read_disk, record_requests};

#[tokio::test(start_paused = true)]
async fn copies_only_the_completed_writes_since_the_last_point() {
    let pair = Pair::start(Options::default()).await;
    let first = pair.create_disk("disk", 2000).await;
    assert_eq!(pair.run_backup().await, 2000);
    pair.trim_blocks("disk", 100..1500).await;
    pair.write_blocks("disk", [0, 700, 1999]).await;
    assert_eq!(pair.run_backup().await, 3);
    assert_eq!(pair.run_backup().await, 0);
    pair.assert_points("disk", &[&first, &read_disk(pair.source(), "disk").await]).await;
    assert_eq!(pair.list_source_snapshots("disk").await.len(), 1);
    let report = pair.verify_backup().await;
    assert_eq!((report.compared_count, report.problems), (1, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn sends_no_request_for_an_unchanged_sleeping_disk() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    pair.update_disk("disk", [1]).await;
    // The deletion of the previous base changes the head, so one more job confirms the disk.
    for _ in 0..2 {
        pair.run_backup().await;
    }
    // GC of both sides settles.
    tokio::time::sleep(Duration::from_secs(600)).await;
    pair.run_backup().await;
    let requests = [pair.source(), pair.target()].map(record_requests);
    assert_eq!(pair.run_backup().await, 0);
    for (method, key) in requests.iter().flat_map(|requests| requests.lock().clone()) {
        let is_per_disk = ["packs/", "heads/", "backups/disks/"].iter().any(|prefix| key.starts_with(prefix));
        assert!(!is_per_disk || method == Method::List, "{method:?} {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn notices_labels_and_snapshots_of_a_sleeping_disk() {
    let pair = Pair::start(Options::default()).await;
    let (source, labels) = (&pair.source().client, Labels::from([("owner".to_owned(), "ann".to_owned())]));
    pair.create_disk("disk", 10).await;
    let confirm_backup = async || assert_eq!([pair.run_backup().await, pair.run_backup().await][1], 0);
    confirm_backup().await;
    let update = LabelUpdate { labels: labels.clone().into_iter().map(|(key, value)| (key, Some(value))).collect() };
    source.update_labels("disk", &update).await.unwrap();
    confirm_backup().await;
    source.create_snapshot("disk", "backup-monday").await.unwrap();
    confirm_backup().await;
    source.delete_snapshot("disk", "backup-monday").await.unwrap();
    confirm_backup().await;
    let points = pair.list_points("disk").await;
    let actual: Vec<_> = points.iter().map(|point| (point.labels.len(), point.snapshots.len())).collect();
    assert_eq!(actual, [(0, 0), (1, 0), (1, 1), (1, 0)]);
    let restoration = pair.target().client.restore_backup("disk", &Default::default()).await.unwrap();
    assert_eq!((restoration.creation.disk.name.as_str(), restoration.creation.disk.labels), ("disk", labels));
}

#[tokio::test(start_paused = true)]
async fn follows_a_disk_that_grows_and_is_restored_to_a_smaller_size() {
    let pair = Pair::start(Options::default()).await;
    let source = &pair.source().client;
    source.create_disk("disk", 10 * BLOCK_BYTES + 512).await.unwrap();
    pair.update_disk("disk", 0..11).await;
    source.create_snapshot("disk", "small").await.unwrap();
    source.resize_disk("disk", 50 * BLOCK_BYTES).await.unwrap();
    let grown = pair.update_disk("disk", [40]).await;
    source.create_snapshot("disk", "large").await.unwrap();
    assert_eq!(pair.run_backup().await, 12);
    source.restore_snapshot("disk", "small").await.unwrap();
    let shrunk = pair.update_disk("disk", [3]).await;
    assert_eq!(pair.run_backup().await, 1);

    // No snapshot that both sides have is small enough now.
    source.resize_disk("disk", 60 * BLOCK_BYTES).await.unwrap();
    let regrown = pair.update_disk("disk", [55]).await;
    assert_eq!(pair.run_backup().await, 1);
    source.restore_snapshot("disk", "small").await.unwrap();
    source.delete_snapshot("disk", "small").await.unwrap();
    let last = pair.update_disk("disk", [10]).await;
    pair.run_backup().await;
    pair.assert_points("disk", &[&grown, &shrunk, &regrown, &last]).await;
    assert_eq!(pair.verify_backup().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn forks_share_their_base_in_the_target() {
    let pair = Pair::start(Options { host_count: 3, ..Options::default() }).await;
    let source = &pair.source().client;
    pair.create_disk("template", 1000).await;
    source.create_snapshot("template", "v1").await.unwrap();
    pair.update_disk("template", 0..10).await;
    // A fork of the current content starts from the snapshot that is closest in time.
    tokio::time::sleep(Duration::from_secs(60)).await;
    // The forks are listed before their parents.
    source.create_fork("of-snapshot", "template", "v1").await.unwrap();
    for (name, parent) in [("of-content", "template"), ("grandchild", "of-snapshot")] {
        source.fork_disk(parent, None, &ForkRequest::new(name)).await.unwrap();
    }
    let mut contents = Vec::new();
    for name in ["of-snapshot", "of-content", "grandchild"] {
        contents.push((name, pair.update_disk(name, [contents.len() as u64 + 500]).await));
    }
    let requests: Vec<_> = pair.targets.iter().map(record_requests).collect();
    // The grandchild also undoes the write that its parent made after the fork.
    assert_eq!(pair.run_backup().await, 1000 + 10 + 3 + 1);
    assert!(get_pack_bytes(&pair.target_cluster) < 1100 * BLOCK_BYTES);
    let has_written = |requests: &&std::sync::Arc<parking_lot::Mutex<Vec<(Method, String)>>>| {
        requests.lock().iter().any(|(method, key)| *method == Method::Put && key.starts_with("packs/"))
    };
    assert!(requests.iter().filter(has_written).count() > 1);
    for (name, content) in contents {
        pair.assert_points(name, &[&content]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_at_the_source_adds_nothing() {
    let pair = Pair::start(Options::default()).await;
    let mut contents = vec![pair.create_disk("disk", 2048).await];
    pair.run_backup().await;
    for round in 0..6 {
        let blocks = (0..2048).filter(|block| block % 8 == round);
        contents.push(pair.update_disk("disk", blocks).await);
        collect_garbage(pair.source()).await;
        assert_eq!(pair.run_backup().await, 256, "round={round}");
        collect_garbage(pair.target()).await;
    }
    // The metric also counts what background passes have moved.
    let metrics = pair.source().daemon.engine.get_metrics();
    let moved_bytes = metrics.iter().find(|metric| metric.name == "gc_moved_bytes").unwrap().value;
    assert!(moved_bytes > (1000 * BLOCK_BYTES) as f64, "moved_bytes={moved_bytes}");
    pair.assert_points("disk", &Vec::from_iter(&contents)).await;
}

#[tokio::test(start_paused = true)]
async fn reads_everything_and_stores_the_differences_if_the_base_was_deleted() {
    let pair = Pair::start(Options::default()).await;
    let first = pair.create_disk("disk", 1000).await;
    pair.run_backup().await;
    pair.source().client.delete_snapshot("disk", &pair.list_source_snapshots("disk").await[0]).await.unwrap();
    pair.trim_blocks("disk", 900..950).await;
    let second = pair.update_disk("disk", 10..20).await;
    assert_eq!(pair.run_backup().await, 950);
    assert!(get_pack_bytes(&pair.target_cluster) < 1050 * BLOCK_BYTES);
    pair.assert_points("disk", &[&first, &second]).await;
}

#[tokio::test(start_paused = true)]
async fn backs_up_the_last_flush_of_a_disk_whose_host_crashed() {
    let pair = Pair::start(Options { host_count: 2, ..Options::default() }).await;
    pair.create_disk("disk", 10).await;
    pair.write_blocks("disk", [1]).await;
    pair.source().daemon.engine.get_open_disk(&parse_name("disk")).unwrap().flush().await.unwrap();
    let expected = read_disk(pair.source(), "disk").await;
    pair.write_blocks("disk", [2]).await;
    pair.source().process.crash();
    tokio::time::sleep(Duration::from_secs(30)).await;
    pair.run_backup().await;
    pair.assert_points("disk", &[&expected]).await;
    // The control plane still learns that writes were lost.
    assert_eq!(pair.source().client.sleep_disk("disk").await.unwrap_err().kind, ErrorKind::UnflushedWrites);
}

#[tokio::test(start_paused = true)]
async fn restore_copies_nothing_and_overwrites_no_disk() {
    let pair = Pair::start(Options::default()).await;
    let target = &pair.target().client;
    pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    let expected = pair.update_disk("disk", [1]).await;
    pair.run_backup().await;
    pair.source().process.crash();

    let requests = record_requests(pair.target());
    assert!(!target.restore_backup("disk", &Default::default()).await.unwrap().creation.already_existed);
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Put && key.starts_with("packs/")));
    assert!(target.restore_backup("disk", &Default::default()).await.unwrap().creation.already_existed);
    let first_time = pair.list_points("disk").await[0].time;
    for (name, at, expected_kind) in [
        ("disk", first_time, ErrorKind::AlreadyExists),
        ("disk", first_time - 1, ErrorKind::NotFound),
        ("dis", first_time, ErrorKind::NotFound),
    ] {
        let request = BackupRestoreRequest { at: Some(at), ..Default::default() };
        assert_eq!(target.restore_backup(name, &request).await.unwrap_err().kind, expected_kind);
    }
    assert!(read_disk(pair.target(), "disk").await == expected);
    let error = target.wake_disk(&pair.list_replicas().await[0], &WakeRequest::default()).await.unwrap_err();
    assert!(error.message.contains("backup restore"), "{error}");
}
