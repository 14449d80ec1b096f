//! Writes the archive with the binary of its release. The digests come from the written data, not from that binary.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use wakedisk_block::BlockDevice;

use super::*;

/// Their last flushes are only on the log servers.
pub const CRASHED_DISK_NAMES: [&str; 2] = ["plain", "acme.db"];
const DISK_SIZE: usize = 1 << 20;
const WRITE_SIZE: usize = 8192;

/// The expected content of each disk, and the lines of `SHA256SUMS`.
#[derive(Default)]
struct ExpectedContent {
    images: BTreeMap<&'static str, Vec<u8>>,
    digests: String,
    write_count: usize,
}

impl ExpectedContent {
    /// Flushes random data that overlaps the previous write, and returns the open connection.
    async fn write_disk(&mut self, source: &Fixture, name: &'static str) -> wakedisk_nbd::Client {
        let connection = wakedisk_nbd::Client::connect(&source.wake_disk(name, 0, false).await.uri).await.unwrap();
        let (offset, data) = (self.write_count % 5 * 4096, Vec::from_iter(rand::random_iter().take(WRITE_SIZE)));
        self.write_count += 1;
        self.images.entry(name).or_insert_with(|| vec![0; DISK_SIZE])[offset..][..WRITE_SIZE].copy_from_slice(&data);
        connection.write(offset as u64, data.into()).await.unwrap();
        connection.flush().await.unwrap();
        connection
    }

    fn record_digest(&mut self, name: &str, path: &str) {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, &self.images[name]).unwrap();
        writeln!(self.digests, "{}  {path}", compute_digest(file.path())).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes into the source tree; WAKEDISK_PREVIOUS_BINARY must be the archive's release"]
async fn generate_archive() {
    assert!(!Path::new(ARCHIVE_PATH).exists(), "the archive of a release is never changed");
    let (binary, directory) = (std::env::var("WAKEDISK_PREVIOUS_BINARY").unwrap(), tempfile::tempdir().unwrap());
    let (source, target) = start_pair(Path::new(&binary), directory.path()).await;
    let client = source.get_host(0).client().clone();
    wait_until("three members", async || read_metric(&client, "log_server_members").await == 3.0).await;
    run_client(&source, "tenant create acme");
    for arguments in ["plain", "deleted", "purged", "acme.db --tenant acme"] {
        run_client(&source, &format!("create {arguments} --size {DISK_SIZE}"));
    }

    let (mut expected, mut names) = (ExpectedContent::default(), vec!["plain", "acme.db", "deleted", "purged"]);
    for pass_index in 0..4 {
        for name in &names {
            expected.write_disk(&source, name).await.disconnect().await;
            run_client(&source, &format!("sleep {name}"));
        }
        if pass_index == 1 {
            run_client(&source, "snapshot create acme.db@v1");
            expected.record_digest("acme.db", "source/acme.db@v1");
            run_client(&source, "create acme.fork --from acme.db@v1");
            expected.images.insert("acme.fork", expected.images["acme.db"].clone());
            names.push("acme.fork");
            run_client(&source, "tenant rotate acme");
        }
        run_client(&target, "backup run");
        // Times have a resolution of one second.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let time = read_stdout(Command::new("date").args(["--utc", "+%FT%TZ"]));
        tokio::time::sleep(Duration::from_secs(2)).await;
        names.iter().for_each(|name| expected.record_digest(name, &format!("target/{name}@{}", time.trim())));
        if pass_index == 2 {
            run_client(&source, "delete deleted");
            run_client(&source, "delete purged --purge");
            names.retain(|name| !["deleted", "purged"].contains(name));
        }
    }
    assert!(target.get_host(0).terminate().await.unwrap().success());

    let fallback_count = read_metric(&client, "log_server_fallback_records_total").await;
    let mut connections = Vec::new();
    for name in CRASHED_DISK_NAMES {
        connections.push(expected.write_disk(&source, name).await);
    }
    assert_eq!(read_metric(&client, "log_server_fallback_records_total").await, fallback_count);
    source.get_host(0).kill();
    drop((source, target));

    for name in names.into_iter().chain(["deleted"]) {
        expected.record_digest(name, &format!("source/{name}"));
    }
    fs::write(directory.path().join("SHA256SUMS"), expected.digests).unwrap();
    let mut command = Command::new("tar");
    command.args(["--create", "--zstd", "--sort=name", "--file", ARCHIVE_PATH, "--directory"]).arg(directory.path());
    command.args(["SHA256SUMS", "store", "master-key", "backup/store", "backup/master-key"]);
    read_stdout(command.args((0..3).map(|index| format!("log-server-{index}/data"))));
}
