//! A cluster on `dev-store` or MinIO, with recorded guests.

use std::ffi::OsStr;
use std::fs;
use std::process::{Command, Output};
use std::sync::Arc;
use std::time::{Duration, Instant};

use wakedisk_api::{Client, TOKEN_VARIABLE, WakeRequest};
use wakedisk_bench::guest::verify_disks;
use wakedisk_bench::load::Load;
use wakedisk_bench::{AwakeDisk, Guest};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, Host, Minio, Process, StoreConfig};
use wakedisk_dev_store::{ControlClient, Settings};
use wakedisk_workload::{CheckReport, Compressibility, Recorder};

pub const BINARY: &str = env!("CARGO_BIN_EXE_wakedisk");
pub const DISK_SIZE: u64 = 200 << 30;
/// Bounds a wait for something that must happen. It is no performance target.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy)]
pub enum StoreKind {
    DevStore,
    Minio,
}

/// Defines `NAME::dev_store` and `NAME::minio` for each `async fn NAME(StoreKind)`.
macro_rules! test_on_both_stores {
    ($($name:ident),+ $(,)?) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn dev_store() {
                super::$name($crate::fixture::StoreKind::DevStore).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn minio() {
                super::$name($crate::fixture::StoreKind::Minio).await;
            }
        }
    )+};
}
pub(crate) use test_on_both_stores;

pub struct Fixture {
    pub cluster: Cluster,
    pub recorder: Recorder,
    minio: Option<Minio>,
}

impl Fixture {
    pub async fn start(store_kind: StoreKind, host_count: usize) -> Self {
        let minio = match store_kind {
            StoreKind::DevStore => None,
            StoreKind::Minio => Some(Minio::start().await.unwrap()),
        };
        let settings = Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() };
        let store =
            minio.as_ref().map(Minio::get_access).map_or(StoreConfig::InMemory(settings), StoreConfig::External);
        let cluster = Cluster::start(ClusterConfig { host_count, store, ..ClusterConfig::new(BINARY) }).await.unwrap();
        Self { cluster, recorder: Recorder::new().unwrap(), minio }
    }

    pub fn from_cluster(cluster: Cluster) -> Self {
        Self { cluster, recorder: Recorder::new().unwrap(), minio: None }
    }

    pub fn get_host(&self, index: usize) -> Arc<Host> {
        self.cluster.get_host(index)
    }

    pub fn get_store_process(&self) -> &Process {
        self.minio.as_ref().map(Minio::process).or(self.cluster.store_process()).unwrap()
    }

    pub fn get_store_control(&self) -> ControlClient {
        self.cluster.get_store_control().expect("the store is a dev-store")
    }

    /// Also ends the guest of a holder that was taken over and is silent.
    pub async fn wake_disk(&self, name: &str, host_index: usize, force: bool) -> AwakeDisk {
        let request = WakeRequest { force, ..Default::default() };
        let client = self.get_host(host_index).client().clone();
        let mut result = client.wake_disk(name, &request).await;
        if !force && result.as_ref().is_err_and(|error| error.kind == wakedisk_api::ErrorKind::UnflushedWrites) {
            result = client.wake_disk(name, &WakeRequest { discard_unflushed: true, ..request }).await;
        }
        let attachment = result.unwrap();
        AwakeDisk { name: name.to_owned(), host_index, epoch: attachment.epoch, uri: attachment.uri }
    }

    pub async fn connect_guest(&self, name: &str, host_index: usize, force: bool) -> Guest {
        Guest::connect(&self.recorder, &self.wake_disk(name, host_index, force).await).await.unwrap()
    }

    /// Creates a disk, wakes it and connects to it.
    pub async fn create_guest(&self, name: &str, host_index: usize) -> Guest {
        self.get_host(host_index).client().create_disk(name, DISK_SIZE).await.unwrap();
        self.connect_guest(name, host_index, false).await
    }

    pub async fn create_guests(&self, count: usize, host_index: usize) -> Vec<Guest> {
        let create_guest = async |index| self.create_guest(&format!("disk-{index}"), host_index).await;
        futures::future::join_all((0..count).map(create_guest)).await
    }

    /// Kills the host of `guests` and deletes its cache.
    pub fn destroy_host(&self, guests: &[Guest]) {
        self.get_host(guests[0].disk.host_index).destroy().unwrap();
        guests.iter().for_each(|guest| guest.session.mark_host_killed());
    }

    /// Wakes the disks of `guests` by force on another host, and verifies them there.
    pub async fn take_over(&self, guests: &[Guest], host_index: usize) -> Vec<Guest> {
        let connections = guests.iter().map(|guest| self.connect_guest(&guest.disk.name, host_index, true));
        let guests = futures::future::join_all(connections).await;
        self.verify_disks(&guests).await;
        guests
    }

    /// Reads back everything that was written to the disks of `guests`, and checks the whole history.
    pub async fn verify_disks(&self, guests: &[Guest]) -> CheckReport {
        let report = await_with_timeout("the read-back", verify_disks(&self.recorder, guests)).await.unwrap();
        assert!(report.read_block_count > 0, "{report}");
        report
    }

    /// Builds a client command for the host with `host_index`.
    pub fn build_client_command(&self, host_index: usize, args: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(args).env("WAKEDISK_API", self.get_host(host_index).client().api_url());
        command.env(TOKEN_VARIABLE, self.cluster.token());
        command
    }
}

pub async fn write_blocks(guest: &Guest, first_block: u64, block_count: u64) {
    guest.session.write(first_block, block_count, Compressibility::TWO_TO_ONE).await.unwrap();
}

pub async fn write_and_flush(guest: &Guest, first_block: u64, block_count: u64) {
    write_blocks(guest, first_block, block_count).await;
    await_with_timeout("a flush", guest.session.flush()).await.unwrap();
}

pub async fn await_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.unwrap_or_else(|_| panic!("{description} took over {TIMEOUT:?}"))
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TIMEOUT, "{description} did not happen within {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Waits until every disk of `load` has had `count` more flushes acknowledged.
pub async fn wait_for_flushes(load: &Load, count: usize) {
    let initial = load.get_progress();
    let has_progressed = async || {
        load.get_progress().iter().zip(&initial).all(|(now, initial)| now.flush_count >= initial.flush_count + count)
    };
    wait_until("progress on every disk", has_progressed).await;
}

pub async fn read_metric(client: &Client, name: &str) -> f64 {
    let text = client.get_metrics().await.unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("wakedisk_{name} ")));
    value.unwrap_or_else(|| panic!("no metric {name} in:\n{text}")).parse().unwrap()
}

pub fn run_command(command: &mut Command) -> Output {
    command.output().unwrap_or_else(|error| panic!("cannot run {:?}: {error}", command.get_program()))
}

/// Runs `command`, which must succeed, and returns its standard output.
pub fn read_stdout(command: &mut Command) -> String {
    let output = run_command(command);
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{command:?} failed: {stdout}{}", String::from_utf8_lossy(&output.stderr));
    stdout
}

/// Runs `command`, which must fail without a panic and name `expected` in its error.
pub fn assert_fails_with(command: &mut Command, expected: &str) {
    let output = run_command(command);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{command:?}: {}: {stderr}", output.status);
    assert!(stderr.contains(expected), "{command:?} did not name {expected:?}: {stderr}");
}

/// A mounted filesystem, which is unmounted on drop.
pub struct Mount(std::path::PathBuf);

impl Mount {
    pub fn create(args: &[&dyn AsRef<OsStr>], directory: &std::path::Path) -> Self {
        if !directory.is_file() {
            fs::create_dir_all(directory).unwrap();
        }
        read_stdout(Command::new("mount").args(args).arg(directory));
        Self(directory.to_owned())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        run_command(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}
