//! Opens the files that the processes of release 0.5.0 have written. A failure here means that stored data no longer opens.

mod generator;

use std::fs;
use std::path::Path;
use std::process::Command;

use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::fixture::*;

/// It has a source's bucket, key store, master key and three log servers' directories, and those of its target in
/// `backup/`. `SHA256SUMS` has a line for each `source/DISK`, `source/DISK@SNAPSHOT` and `target/DISK@TIME`.
const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/release-0.5.0.tar.zst");

/// Starts a source and its target on the files in `directory`. Nothing in them expires.
async fn start_pair(binary: &Path, directory: &Path) -> (Fixture, Fixture) {
    let mut config = ClusterConfig {
        store: StoreConfig::OnDisk(Settings { latency: "2ms..5ms".parse().unwrap(), ..Settings::default() }),
        log_servers: LogServerConfig { count: 3, capacity_bytes: 64 << 20, ..LogServerConfig::default() },
        has_key_store: true,
        directory: Some(directory.to_owned()),
        host_args: ["--checkpoint-interval=10m", "--delete-retention=3650d"].map(str::to_owned).into(),
        ..ClusterConfig::new(binary)
    };
    let source = Cluster::start(config.clone()).await.unwrap();
    let backup_args = ["--backup-interval=1d", "--backup-keep=3650d", "--backup-keep-deleted=3650d"];
    config.host_args.extend(backup_args.map(str::to_owned));
    let target = source.start_backup_target(config).await.unwrap();
    (Fixture::from_cluster(source), Fixture::from_cluster(target))
}

fn run_client(fixture: &Fixture, command_line: &str) -> String {
    read_stdout(&mut fixture.build_client_command(0, &Vec::from_iter(command_line.split(' '))))
}

fn compute_digest(path: &Path) -> String {
    read_stdout(Command::new("sha256sum").arg(path))[..64].to_owned()
}

/// `image_name` is `DISK` or `DISK@SNAPSHOT`.
fn export_digest(fixture: &Fixture, image_name: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("image");
    run_client(fixture, &format!("export {image_name} {}", path.display()));
    compute_digest(&path)
}

/// Restores the points under names that start with `restore_prefix`.
fn assert_digests(source: &Fixture, target: &Fixture, digests: &str, restore_prefix: &str) {
    for (index, line) in digests.lines().enumerate() {
        let (expected_digest, path) = line.split_once("  ").unwrap();
        let digest = match path.split_once('/').unwrap() {
            ("source", image_name) => export_digest(source, image_name),
            (_, point) => {
                let (name, time) = point.split_once('@').unwrap();
                run_client(target, &format!("backup restore {name} --at {time} --as {restore_prefix}-{index}"));
                export_digest(target, &format!("{restore_prefix}-{index}"))
            }
        };
        assert_eq!(digest, expected_digest, "path={path}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn opens_the_key_stores_backups_and_log_servers_of_release_0_5_0() {
    let directory = tempfile::tempdir().unwrap();
    let tar_args = ["--extract", "--zstd", "--no-same-owner", "--file", ARCHIVE_PATH, "--directory"];
    read_stdout(Command::new("tar").args(tar_args).arg(directory.path()));
    let digests = fs::read_to_string(directory.path().join("SHA256SUMS")).unwrap();
    let (source, target) = start_pair(Path::new(BINARY), directory.path()).await;

    for name in generator::CRASHED_DISK_NAMES {
        run_client(&source, &format!("wake {name} --force"));
        run_client(&source, &format!("sleep {name}"));
    }
    run_client(&source, "undelete deleted");
    assert_digests(&source, &target, &digests, "before");

    run_client(&target, "backup run");
    run_client(&target, "backup verify");
    for name in generator::CRASHED_DISK_NAMES {
        run_client(&target, &format!("backup restore {name}"));
        assert_eq!(export_digest(&target, name), export_digest(&source, name), "name={name}");
    }
    for fixture in [&source, &target] {
        run_client(fixture, "gc");
        run_client(fixture, "fsck --verify-data");
    }
    assert_digests(&source, &target, &digests, "after");
}
