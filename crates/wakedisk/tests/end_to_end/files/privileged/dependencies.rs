//! Each dependency of a stop, a start and a hand-over fails, briefly and for longer than its timeouts. The guests of all
//! protocols must continue with their state.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rustix::process::{Signal, kill_process};
use wakedisk_api::{ExportStatus, Limits, Protocol};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, KEY_STORE_BUCKET, LogServerConfig};
use wakedisk_dev_store::{Fault, FaultKind};

use super::processes::find_mount_service;
use super::*;
use crate::access_control::format_token_file;
use crate::restart::{connect_client, wait_until_resumed};

const BRIEF_DURATION: Duration = Duration::from_secs(2);
/// The longest timeout is that of a request to the mount service, 30 s.
const LONG_DURATION: Duration = Duration::from_secs(40);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Dependency {
    /// The keys that contain this text.
    Store(&'static str),
    KeyStore,
    LogServers,
    MountService,
    SocketPaths,
    CacheDirectory,
    TokenFile,
}

macro_rules! test_dependencies {
    ($($name:ident: $dependency:expr,)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            check_dependency($dependency).await;
        }
    )+};
}

test_dependencies! {
    guests_outlast_the_store: Dependency::Store(""),
    guests_outlast_its_check: Dependency::Store("probes/"),
    guests_outlast_its_logs: Dependency::Store("logs/"),
    guests_outlast_its_heads: Dependency::Store("heads/"),
    guests_outlast_its_packs: Dependency::Store("packs/"),
    guests_outlast_its_cordons: Dependency::Store("cordon"),
    guests_outlast_the_key_store: Dependency::KeyStore,
    guests_outlast_the_log_servers: Dependency::LogServers,
    guests_outlast_the_mount_service: Dependency::MountService,
    guests_outlast_blocked_socket_paths: Dependency::SocketPaths,
    guests_outlast_a_blocked_cache_directory: Dependency::CacheDirectory,
    guests_outlast_an_invalid_token_file: Dependency::TokenFile,
}

/// What runs while the dependency fails.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Event {
    Stop,
    StartAfterStop,
    StartAfterCrash,
    Upgrade,
}

enum Client {
    Socket(Arc<dyn BlockDevice>),
    File(File),
}

struct Case {
    fixture: Fixture,
    dependency: Dependency,
    event: Event,
    is_brief: bool,
    attachments: Vec<Attachment>,
}

async fn check_dependency(dependency: Dependency) {
    let events = [Event::Stop, Event::StartAfterStop, Event::StartAfterCrash, Event::Upgrade];
    let check_case = async |(event, is_brief)| Case::start(dependency, event, is_brief).await.check_guests().await;
    join_all(events.into_iter().flat_map(|event| [(event, true), (event, false)]).map(check_case)).await;
}

impl Case {
    async fn start(dependency: Dependency, event: Event, is_brief: bool) -> Self {
        let (has_key_store, count) =
            (dependency == Dependency::KeyStore, 3 * usize::from(dependency == Dependency::LogServers));
        let log_servers = LogServerConfig { count, capacity_bytes: 64 << 20, ..LogServerConfig::default() };
        let config = ClusterConfig { host_count: 0, has_key_store, log_servers, ..ClusterConfig::new(BINARY) };
        let fixture = Fixture::from_cluster(Cluster::start(config).await.unwrap());
        let mut case = Self { fixture, dependency, event, is_brief, attachments: Vec::new() };
        let flag = format!("--token-file={}", case.write_token_file(true).display());
        let host = case.fixture.cluster.add_host(&[&flag]).await.unwrap();
        let run_client = |args: &[&str]| read_stdout(&mut case.fixture.build_client_command(0, args));
        if has_key_store {
            run_client(&["tenant", "create", "acme"]);
        }
        for protocol in [Protocol::Nbd, Protocol::VhostUserBlk, Protocol::File] {
            let name = protocol.to_string();
            run_client(&["create", &name, "--size=1G", "--tenant=acme"][..3 + usize::from(has_key_store)]);
            let limits = Limits { iops: 5000.try_into().ok(), bandwidth: None };
            let request =
                WakeRequest { protocol, write_cache: protocol == Protocol::File, limits, ..Default::default() };
            case.attachments.push(host.client().wake_disk(&name, &request).await.unwrap());
        }
        case
    }

    fn write_token_file(&self, is_valid: bool) -> PathBuf {
        let text =
            if is_valid { format_token_file(&[(self.fixture.cluster.token(), "host")]) } else { "invalid".to_owned() };
        let path = self.fixture.cluster.directory().join("tokens");
        fs::write(&path, text).unwrap();
        path
    }

    async fn set_failing(&self, is_failing: bool) {
        let (host, control) = (self.fixture.get_host(0), self.fixture.get_store_control());
        let signal = if is_failing { Signal::STOP } else { Signal::CONT };
        let fault = if self.is_brief {
            Fault::new(FaultKind::Disconnect).with_limit(1)
        } else {
            Fault::new(FaultKind::DropRequest)
        };
        match self.dependency {
            // A brief fault stays until it has failed one request.
            Dependency::Store(_) | Dependency::KeyStore if !is_failing && self.is_brief => {}
            Dependency::Store(_) | Dependency::KeyStore if !is_failing => control.clear_faults().await.unwrap(),
            Dependency::Store(text) => drop(control.add_fault(&fault.with_key_containing(text)).await.unwrap()),
            Dependency::KeyStore => drop(control.add_fault(&fault.with_bucket(KEY_STORE_BUCKET)).await.unwrap()),
            Dependency::LogServers => {
                self.fixture
                    .cluster
                    .log_servers()
                    .iter()
                    .for_each(|server| server.get_process().send_signal(signal).unwrap());
            }
            Dependency::MountService => kill_process(find_mount_service(&host).unwrap(), signal).unwrap(),
            Dependency::SocketPaths => {
                for path in self.attachments[..2].iter().map(|attachment| &attachment.socket_path) {
                    drop(fs::remove_file(path));
                    if is_failing { fs::create_dir(path) } else { fs::remove_dir(path) }.unwrap();
                }
            }
            Dependency::CacheDirectory if is_failing => {
                let link = self.fixture.cluster.directory().join("link");
                std::os::unix::fs::symlink("/dev/null", &link).unwrap();
                let (directory, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
                rustix::fs::renameat_with(directory, link, directory, host.get_cache_directory(), flags).unwrap();
            }
            Dependency::CacheDirectory => fs::remove_file(host.get_cache_directory()).unwrap(),
            Dependency::TokenFile => drop(self.write_token_file(!is_failing)),
        }
    }

    async fn run_event(&self) {
        let host = self.fixture.get_host(0);
        match self.event {
            Event::StartAfterStop => assert!(host.terminate().await.unwrap().success()),
            Event::StartAfterCrash => host.kill(),
            Event::Stop | Event::Upgrade => {}
        }
        self.set_failing(true).await;
        let end_failure = async {
            tokio::time::sleep(if self.is_brief { BRIEF_DURATION } else { LONG_DURATION }).await;
            self.set_failing(false).await;
        };
        match self.event {
            Event::Stop => {
                assert!(tokio::join!(host.terminate(), end_failure).0.unwrap().success(), "{}", self.describe());
                host.restart().await.unwrap();
            }
            Event::StartAfterStop | Event::StartAfterCrash => tokio::join!(host.restart(), end_failure).0.unwrap(),
            Event::Upgrade => {
                let (predecessor, successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
                end_failure.await;
                let has_ended = async || predecessor.get_exit_status().or(successor.get_exit_status()).is_some();
                wait_until("the end of the upgrade", has_ended).await;
                // An upgrade may fail, since that affects no guest.
                match successor.get_exit_status() {
                    Some(_) => host.upgrade().await.unwrap(),
                    None => assert!(host.switch_to(successor).await.unwrap().success(), "{}", self.describe()),
                }
            }
        }
        wait_until("an answer of the API", async || host.client().get_host().await.is_ok()).await;
    }

    fn describe(&self) -> String {
        format!("dependency={:?} event={:?} is_brief={}", self.dependency, self.event, self.is_brief)
    }

    async fn get_status(&self, attachment: &Attachment) -> ExportStatus {
        wait_until_resumed(&self.fixture, attachment).await;
        self.fixture.get_host(0).client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap()
    }

    async fn check_guests(self) {
        let mut guests = Vec::new();
        for attachment in &self.attachments {
            let client = match &attachment.file_path {
                Some(path) => Client::File(File::options().read(true).write(true).open(path).unwrap()),
                None => Client::Socket(connect_client(attachment).await),
            };
            client.write_data(0).await;
            client.flush_writes().await;
            client.write_data(1 << 20).await;
            guests.push((attachment, client, self.get_status(attachment).await));
        }
        self.run_event().await;
        for (attachment, client, before) in guests {
            let (after, case) =
                (self.get_status(attachment).await, format!("{} disk={}", self.describe(), attachment.disk));
            assert_eq!(
                (&after.attachment, &after.uri, after.limits),
                (&before.attachment, &before.uri, before.limits),
                "{case}"
            );
            if self.event != Event::StartAfterCrash {
                assert_eq!(after.attachment_io, before.attachment_io, "{case}");
            }
            let client = match client {
                Client::Socket(_) if self.event != Event::Upgrade => Client::Socket(connect_client(attachment).await),
                client => client,
            };
            assert!(client.read_data(0).await == DATA && client.read_data(1 << 20).await == DATA, "{case}");
            client.write_data(2 << 20).await;
            client.flush_writes().await;
        }
        let host = self.fixture.get_host(0);
        assert_eq!(read_metric(host.client(), "refused_resumptions_total").await, 0.0, "{}", self.describe());
    }
}

impl Client {
    async fn run_on_file<T: Send + 'static>(file: &File, operation: impl FnOnce(File) -> T + Send + 'static) -> T {
        let file = file.try_clone().unwrap();
        await_with_timeout("a request to the file", tokio::task::spawn_blocking(move || operation(file))).await.unwrap()
    }

    async fn read_data(&self, offset: u64) -> Vec<u8> {
        match self {
            Self::Socket(device) => await_with_timeout("a read", device.read(offset, DATA.len())).await.unwrap().into(),
            Self::File(file) => Self::run_on_file(file, move |file| read_data(&file, offset)).await.into(),
        }
    }

    async fn write_data(&self, offset: u64) {
        match self {
            Self::Socket(device) => device.write(offset, DATA.to_vec().into()).await.unwrap(),
            Self::File(file) => Self::run_on_file(file, move |file| file.write_all_at(&DATA, offset)).await.unwrap(),
        }
    }

    async fn flush_writes(&self) {
        match self {
            Self::Socket(device) => await_with_timeout("a flush", device.flush()).await.unwrap(),
            Self::File(file) => Self::run_on_file(file, |file| file.sync_data()).await.unwrap(),
        }
    }
}
