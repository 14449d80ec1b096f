//! A source cluster and its backup target, as processes with a store each.

use std::fs;
use std::process::Command;

use wakedisk_api::{BackupRestoreRequest, WakeRequest};
use wakedisk_bench::load::{Load, LoadArgs};
use wakedisk_bench::{AwakeDisk, Guest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, Process, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::fixture::*;
use crate::local_cluster::{build_command, read_json};

const WORKING_SET: usize = 4 << 20;

/// Returns the source and its target, with two hosts each.
async fn start_pair(interval: &str) -> (Fixture, Fixture) {
    let store = StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() });
    let mut config = ClusterConfig { host_count: 2, store, ..ClusterConfig::new(BINARY) };
    config.host_args.push("--gc-interval=1s".to_owned());
    let source = Cluster::start(config.clone()).await.unwrap();
    config.host_args.push(format!("--backup-interval={interval}"));
    let target = source.start_backup_target(config).await.unwrap();
    (Fixture::from_cluster(source), Fixture::from_cluster(target))
}

fn run_client(fixture: &Fixture, host_index: usize, command_line: &str) -> String {
    read_stdout(&mut fixture.build_client_command(host_index, &Vec::from_iter(command_line.split(' '))))
}

/// Kills every process of `source`, whose bucket is in memory. The target's files are in its directory.
fn destroy_cluster(source: &Fixture) {
    source.cluster.get_hosts().iter().for_each(|host| host.kill());
    source.get_store_process().kill();
}

/// Connects to the restored disk as the next session of `guest`, so that reads are checked against its writes.
async fn continue_guest(source: &Fixture, target: &Fixture, guest: &Guest) -> Guest {
    let disk = target.wake_disk(&guest.disk.name, 1, false).await;
    Guest::connect(&source.recorder, &AwakeDisk { epoch: guest.disk.epoch + 1, ..disk }).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guests_continue_in_the_target_after_the_source_and_its_bucket_are_destroyed() {
    let (source, target) = start_pair("1h").await;
    let guests = source.create_guests(4, 0).await;
    run_client(&source, 0, "label disk-0 owner=ann");
    run_client(&source, 0, "create deleted --size 1G");
    for (round, host_index) in [(0, 0), (1, 1), (2, 0)] {
        for guest in &guests {
            write_and_flush(guest, round * 500, 1000).await;
        }
        let output = run_client(&target, host_index, "backup run");
        assert!(output.contains("disks are current"), "{output}");
        if round == 0 {
            run_client(&source, 0, "delete deleted --purge");
        }
        run_client(&source, 1, "gc");
        run_client(&target, 1, "gc");
    }
    assert!(run_client(&target, 0, "backup verify").contains("4 snapshots equal the source"));
    destroy_cluster(&source);
    guests.iter().for_each(|guest| guest.session.mark_host_killed());

    assert_fails_with(&mut target.build_client_command(0, &["backup", "run"]), "source: cannot reach");
    assert!(run_client(&target, 0, "backup status").contains("cannot reach"));
    let output = run_client(&target, 0, "backup restore --all");
    assert!(output.matches("restored disk-").count() == 4 && output.contains("skipped 1 disk"), "{output}");
    assert!(run_client(&target, 0, "status disk-0").contains("owner=ann"));
    let mut restored_guests = Vec::new();
    for guest in &guests {
        restored_guests.push(continue_guest(&source, &target, guest).await);
        write_and_flush(restored_guests.last().unwrap(), 5000, 1).await;
    }
    source.verify_disks(&restored_guests).await;
    run_client(&target, 0, "backup restore deleted");
    run_client(&target, 0, "fsck --verify-data");
}

async fn read_sleeping_disk(fixture: &Fixture, name: &str) -> bytes::Bytes {
    let client = fixture.get_host(0).client().clone();
    let attachment = client.wake_disk(name, &WakeRequest::default()).await.unwrap();
    let connection = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    let data = connection.read(0, WORKING_SET).await.unwrap();
    connection.disconnect().await;
    client.sleep_disk(name).await.unwrap();
    data
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scheduled_backups_continue_under_load_while_hosts_of_both_sides_are_killed() {
    let (source, target) = start_pair("2s").await;
    let guests = source.create_guests(4, 0).await;
    let args = LoadArgs { rate: Some(100.0), working_set: WORKING_SET as u64, ..LoadArgs::default() };
    let load = Load::start(&args, &guests).unwrap();
    let count_points = async |host_index: usize| {
        let list = target.get_host(host_index).client().get_disk_backups("disk-0").await;
        list.map_or(0, |list| list.backups[0].restore_points.len())
    };
    for (fixture, host_index) in [(&target, 0), (&source, 1), (&target, 1)] {
        let (other_index, host) = (1 - host_index, fixture.get_host(host_index));
        let initial_count = count_points(other_index).await;
        host.kill();
        wait_until("two more restore points", async || count_points(other_index).await >= initial_count + 2).await;
        host.restart().await.unwrap();
    }
    load.stop().await;
    run_client(&target, 0, "backup run");
    run_client(&target, 1, "backup verify");
    assert!(read_metric(target.get_host(0).client(), "backup_lag_seconds").await < TIMEOUT.as_secs_f64());
    for guest in &guests {
        let name = &guest.disk.name;
        source.get_host(0).client().sleep_disk(name).await.unwrap();
        target.get_host(0).client().restore_backup(name, &BackupRestoreRequest::default()).await.unwrap();
        assert!(read_sleeping_disk(&target, name).await == read_sleeping_disk(&source, name).await, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_wrong_token_and_follows_its_rotation() {
    let (source, target) = start_pair("1h").await;
    run_client(&source, 0, "create disk --size 1G");
    let token_path = source.cluster.directory().join("backup-token");
    fs::write(&token_path, "wrong").unwrap();
    assert_fails_with(&mut target.build_client_command(0, &["backup", "run"]), "source: the API token is wrong");
    fs::write(&token_path, format!("\u{feff}{}\r\n", source.cluster.token())).unwrap();
    assert!(run_client(&target, 0, "backup run").contains("1 of 1 disks"));
    assert_fails_with(&mut source.build_client_command(0, &["backup", "run"]), "has no --backup-source");
    assert_fails_with(&mut source.build_client_command(0, &["backup", "status"]), "is no backup target");
    assert_fails_with(&mut source.build_client_command(0, &["backup", "restore", "--all"]), "has no backups");

    target.get_host(1).kill();
    fs::remove_file(&token_path).unwrap();
    let error = target.get_host(1).restart().await.unwrap_err();
    assert!(format!("{error:#}").contains("--backup-token-file"), "{error:#}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_starts_a_source_and_its_target() {
    let directory = tempfile::tempdir().unwrap();
    let build_command = |command_line: &str| -> Command { build_command(directory.path(), command_line) };
    let command = build_command("dev --backup --hosts 1 --latency 0");
    let process = Process::spawn("dev", command, &directory.path().join("dev.log")).unwrap();
    process.wait_until_ready(|| async { process.read_log_tail().contains("backup run --api") }).await.unwrap();
    let log = process.read_log_tail();
    let target_url = log.lines().find_map(|line| line.trim().strip_prefix("wakedisk backup run --api ")).unwrap();
    read_stdout(&mut build_command("create disk --size 100G"));
    assert_eq!(read_json(&mut build_command(&format!("backup run --api {target_url}")))["current_count"], 1);
    let output = read_json(&mut build_command(&format!("backup restore disk --as copy --api {target_url}")));
    assert_eq!(
        (&output["restored"][0]["name"], &output["restored"][0]["size"]),
        (&"copy".into(), &(100_u64 << 30).into())
    );
    assert!(process.terminate(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
}
