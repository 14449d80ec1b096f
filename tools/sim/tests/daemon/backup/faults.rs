//! Crashes, pauses and damage on either side.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ErrorKind, WakeRequest};
use wakedisk_block::{BLOCK_BYTES, BlockDevice};
use wakedisk_engine::WakeMode;
use wakedisk_format::{Head, keys};
use wakedisk_test_support::{Fault, Method};

use super::{Options, Pair, collect_garbage, configure_engine, get_streaming_client, parse_name, read_disk};
use crate::fixture::{Cluster, Host};

/// Holds the request of `host` with `method` and `prefix` that follows `skip_count` others, and its repetitions.
/// Returns a token that is cancelled when it is sent, and one that releases it.
pub(super) fn hold_request(
    host: &Host,
    method: Method,
    prefix: &'static str,
    mut skip_count: i64,
) -> [CancellationToken; 2] {
    let tokens = [CancellationToken::new(), CancellationToken::new()];
    let [sent, release] = tokens.clone();
    host.connection.set_interceptor(move |request| {
        skip_count -= i64::from(request.method == method && request.key.starts_with(prefix));
        (request.method == method && request.key.starts_with(prefix) && skip_count < 0).then(|| {
            sent.cancel();
            Fault::Hold(release.clone())
        })
    });
    tokens
}

fn corrupt_largest_pack(cluster: &Cluster, prefix: &str) {
    let store = &cluster.store;
    let key = store.list_keys(prefix).into_iter().max_by_key(|key| store.get_object(key).unwrap().len()).unwrap();
    let mut bytes = store.get_object(&key).unwrap().to_vec();
    bytes[1000] ^= 1;
    store.set_object(&key, Some(bytes.into()));
}

#[tokio::test(start_paused = true)]
async fn resumes_a_transfer_after_a_crash_of_either_side() {
    const BLOCK_COUNT: u64 = 24 << 10;
    for is_source_crashed in [false, true] {
        let mut pair = Pair::start(Options::default()).await;
        let expected = pair.create_disk("disk", BLOCK_COUNT).await;
        // Each job copies only a part of the disk.
        let slow_down = |request: &wakedisk_test_support::Request<'_>| {
            (request.method == Method::Get && request.key.starts_with("packs/") && request.offset == 0)
                .then_some(Fault::DelayRequest(Duration::from_secs(11)))
        };
        pair.source().connection.set_interceptor(slow_down);
        let client = get_streaming_client(pair.target());
        let run = tokio::spawn(async move { client.run_backup(drop).await });
        let has_partial_snapshot = async || match pair.list_replicas().await.first() {
            Some(replica) => !pair.target().client.list_snapshots(replica).await.unwrap().snapshots.is_empty(),
            None => false,
        };
        while !has_partial_snapshot().await {
            sleep(Duration::from_secs(1)).await;
        }
        sleep(Duration::from_secs(2)).await;
        assert_eq!(pair.list_points("disk").await, []);
        run.abort();
        if is_source_crashed {
            pair.source().process.crash();
            pair.sources.push(pair.source_cluster.start_host(configure_engine).await);
            pair.source_cluster.pass_listener("host-0", pair.source());
        } else {
            pair.target().process.crash();
            pair.source().connection.clear_interceptor();
            pair.targets.push(pair.target_cluster.start_host(configure_engine).await);
        }
        let later = pair.update_disk("disk", [0]).await;
        sleep(Duration::from_secs(15)).await;
        let block_count = pair.run_backup().await;
        assert!(block_count < BLOCK_COUNT * 3 / 4, "is_source_crashed={is_source_crashed} block_count={block_count}");
        pair.assert_points("disk", &[&expected, &later]).await;
        assert_eq!(pair.list_source_snapshots("disk").await.len(), 1);
        let replica = &pair.list_replicas().await[0];
        assert_eq!(pair.target().client.list_snapshots(replica).await.unwrap().snapshots.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_was_paused_at_any_write_commits_no_wrong_point() {
    for (prefix, skip_count) in [("packs/", 0), ("heads/", 0), ("heads/", 1), ("heads/", 2), ("backups/disks/", 0)] {
        let mut pair = Pair::start(Options::default()).await;
        let first = pair.create_disk("disk", 100).await;
        pair.run_backup().await;
        pair.update_disk("disk", 0..50).await;
        let [sent, release] = hold_request(pair.target(), Method::Put, prefix, skip_count);
        let client = get_streaming_client(pair.target());
        let run = tokio::spawn(async move { client.run_backup(drop).await });
        timeout(Duration::from_secs(60), sent.cancelled()).await.unwrap();
        pair.targets[0].process.pause();
        pair.targets.insert(0, pair.target_cluster.start_host(configure_engine).await);
        sleep(Duration::from_secs(30)).await;
        let third = pair.update_disk("disk", 25..75).await;
        pair.run_backup().await;

        release.cancel();
        pair.targets[1].process.resume();
        drop(run.await.unwrap());
        sleep(Duration::from_secs(120)).await;
        pair.assert_points("disk", &[&first, &third]).await;
        assert_eq!(pair.verify_backup().await.problems, [""; 0], "prefix={prefix} skip_count={skip_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_no_snapshot_of_a_replica_that_another_host_took_and_changed() {
    let mut pair = Pair::start(Options::default()).await;
    let first = pair.create_disk("disk", 100).await;
    pair.run_backup().await;
    let second = pair.update_disk("disk", 0..50).await;
    let replica = parse_name(&pair.list_replicas().await[0]);
    pair.target_cluster.backup = None;
    let other_host = pair.target_cluster.start_host(configure_engine).await;
    // Once the job has woken the replica, it reads the head only as it begins its snapshot.
    let (head_read, release) = (CancellationToken::new(), CancellationToken::new());
    let (sent, hold, mut is_woken) = (head_read.clone(), release.clone(), false);
    pair.target().connection.set_interceptor(move |request| {
        let is_head = request.key.starts_with("heads/backup-replica");
        is_woken |= is_head && request.method == Method::Put;
        (is_woken && is_head && request.method == Method::Get).then(|| {
            sent.cancel();
            Fault::Hold(hold.clone())
        })
    });
    let client = get_streaming_client(pair.target());
    let run = tokio::spawn(async move { client.run_backup(drop).await });
    timeout(Duration::from_secs(60), head_read.cancelled()).await.unwrap();

    pair.target().process.pause();
    let disk = other_host.daemon.engine.wake_disk(&replica, WakeMode::Force).await.unwrap();
    disk.write_zeroes(99 * BLOCK_BYTES, BLOCK_BYTES).await.unwrap();
    other_host.daemon.engine.sleep_disk(&replica).await.unwrap();
    release.cancel();
    pair.target().process.resume();
    assert_eq!(run.await.unwrap().unwrap().behind, []);
    pair.assert_points("disk", &[&first, &second]).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_disk_stops_no_other_and_leaves_no_snapshots() {
    let pair = Pair::start(Options::default()).await;
    let expected = pair.create_disk("intact", 100).await;
    pair.create_disk("damaged", 100).await;
    let id = pair.source().client.get_disk_status("damaged").await.unwrap().disk.id;
    corrupt_largest_pack(&pair.source_cluster, &format!("packs/{id}/"));
    for _ in 0..3 {
        let report = pair.try_run_backup().await;
        assert_eq!((report.current_count, report.behind.len(), report.behind[0].name.as_str()), (1, 1, "damaged"));
        assert!(report.behind[0].reason.starts_with("source: object packs/"), "{report:?}");
    }
    pair.assert_points("intact", &[&expected]).await;
    let error = pair.target().client.restore_backup("damaged", &Default::default()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    assert_eq!(pair.list_source_snapshots("damaged").await.len(), 1);
    let repaired = pair.update_disk("damaged", 0..100).await;
    pair.run_backup().await;
    pair.assert_points("damaged", &[&repaired]).await;
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_wrong_or_damaged_copy_and_the_next_pass_replaces_it() {
    for (damage, expected_text) in
        [("content", "differs from the source"), ("pack", "is damaged"), ("replica", "is missing")]
    {
        let pair = Pair::start(Options::default()).await;
        let expected = pair.create_disk("disk", 100).await;
        pair.run_backup().await;
        let replica = pair.list_replicas().await.remove(0);
        match damage {
            "pack" => corrupt_largest_pack(&pair.target_cluster, "packs/"),
            "replica" => pair.target().daemon.engine.delete_disk(&parse_name(&replica)).await.unwrap(),
            _ => {
                let (store, key) = (&pair.target_cluster.store, format!("{}{replica}/00000000", keys::HEADS_PREFIX));
                let mut head = Head::decode(&key, &store.get_object(&key).unwrap()).unwrap();
                head.snapshots[0].manifest = Default::default();
                store.set_object(&key, Some(head.encode(&key)));
            }
        }
        let problems = pair.verify_backup().await.problems;
        assert!(problems.iter().any(|problem| problem.contains(expected_text)), "damage={damage}: {problems:?}");
        assert!(pair.list_points("disk").await[0].damaged, "damage={damage}");

        assert_eq!(pair.run_backup().await, 100, "damage={damage}");
        pair.assert_points("disk", &[&expected]).await;
        assert_eq!((pair.verify_backup().await.problems, pair.list_replicas().await.len()), (vec![], 1));
    }
}

#[tokio::test(start_paused = true)]
async fn verify_hashes_only_the_data_of_a_sparse_disk() {
    const BLOCK_COUNT: u64 = 1 << 28;
    let pair = Pair::start(Options::default()).await;
    pair.source().client.create_disk("disk", BLOCK_COUNT * BLOCK_BYTES).await.unwrap();
    pair.write_blocks("disk", (1..=64).map(|index| index * (BLOCK_COUNT / 64) - 1)).await;
    pair.run_backup().await;
    let report = pair.verify_backup().await;
    assert_eq!((report.compared_count, report.compared_bytes, report.problem_count), (1, 64 * BLOCK_BYTES, 0));
}

#[tokio::test(start_paused = true)]
async fn verify_reads_the_points_that_the_source_no_longer_has() {
    let pair = Pair::start(Options::default()).await;
    pair.create_disk("disk", 200).await;
    pair.run_backup().await;
    pair.trim_blocks("disk", 0..200).await;
    pair.run_backup().await;
    collect_garbage(pair.target()).await;
    corrupt_largest_pack(&pair.target_cluster, "packs/");
    let report = pair.verify_backup().await;
    assert_eq!((report.compared_count, report.problem_count), (1, 1), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn another_host_continues_the_schedule_of_a_crashed_or_drained_one() {
    for is_drained in [false, true] {
        let pair =
            Pair::start(Options { host_count: 2, interval: Duration::from_secs(30), ..Options::default() }).await;
        let first = pair.create_disk("disk", 10).await;
        sleep(Duration::from_secs(60)).await;
        let coordinator = pair.target().client.get_backup_status().await.unwrap().coordinator;
        let host = pair.targets.iter().find(|host| host.daemon.name == coordinator).unwrap();
        match is_drained {
            true => drop(host.client.drain_host().await.unwrap()),
            false => host.process.crash(),
        }
        pair.source().client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
        pair.write_blocks("disk", [1]).await;
        sleep(Duration::from_secs(90)).await;
        let status = pair.target().client.get_backup_status().await.unwrap();
        assert!(status.coordinator != coordinator && status.lag_seconds < 40, "{status:?}");
        pair.assert_points("disk", &[&first, &read_disk(pair.source(), "disk").await]).await;
    }
}

/// The snapshot of the first attempt may be older than a point that another pass has added since.
#[tokio::test(start_paused = true)]
async fn a_repeated_job_does_not_reuse_the_snapshot_of_its_first_attempt() {
    let pair = Pair::start(Options::default()).await;
    let first = pair.create_disk("disk", 100).await;
    let id = pair.source().client.get_disk_status("disk").await.unwrap().disk.id;
    let id: wakedisk_format::DiskId = id.parse().unwrap();
    let job = serde_json::json!({"name": "disk", "id": id, "task": {"back_up": {"target_id": 1, "pass_id": 2}}});
    let run_job = async || pair.target().client.run_backup_job::<serde_json::Value>(&job).await.unwrap();
    run_job().await;
    let second = pair.update_disk("disk", 0..50).await;
    run_job().await;
    pair.assert_points("disk", &[&first, &second]).await;
    assert_eq!(pair.list_source_snapshots("disk").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn drain_waits_for_a_running_transfer() {
    let pair = Pair::start(Options::default()).await;
    let expected = pair.create_disk("disk", 100).await;
    let [sent, release] = hold_request(pair.target(), Method::Put, "packs/", 0);
    let drain_host = async {
        sent.cancelled().await;
        let release_request = async {
            sleep(Duration::from_secs(3)).await;
            release.cancel();
        };
        tokio::join!(pair.target().client.drain_host(), release_request).0.unwrap();
        assert_eq!(pair.target().daemon.engine.get_open_disks().len(), 0);
    };
    tokio::join!(pair.run_backup(), drain_host);
    pair.target().client.cancel_drain().await.unwrap();
    pair.assert_points("disk", &[&expected]).await;
}
