//! Hosts of the previous release and of this one in one cluster, and its finalization.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures::future::join_all;
use tempfile::TempDir;
use wakedisk_api::{
    Client, DiskState, ErrorKind, FsckRequest, GcReport, GcRequest, HostState, SleepQuery, WakeRequest,
};
use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, Process, StoreConfig, build_release};
use wakedisk_dev_store::Settings;

use crate::configuration::{build_host_command, start_host};
use crate::credential_reload::build_sibling_command;
use crate::fixture::*;

const CURRENT_VERSION: &str = env!("CARGO_PKG_VERSION");

const PREVIOUS_VERSION: &str = "0.5.0";
/// Its hosts cannot run beside this release, and its buckets have no indexes.
const UNSUPPORTED_VERSION: &str = "0.4.0";

/// Runs each function `$name` on a new cluster whose bucket the release `$version` has created.
macro_rules! define_tests {
    ($module:ident, $version:ident, $log_store_count:literal, $log_server_count:literal) => {
        define_tests!(@module $module, $version, $log_store_count, $log_server_count,
            rolling_upgrade_under_load_survives_a_crash_of_each_release,
            upgrade_in_place_under_load_keeps_every_guest,
            forced_wake_keeps_the_other_guests_of_the_previous_release,
            paused_host_of_the_previous_release_cannot_flush_after_its_recovery,
            previous_release_recovers_a_host_of_this_one,
            previous_release_cannot_start_on_a_finalized_bucket,
            rollback_in_place_works_only_before_the_finalization,
            finalization_waits_for_the_guests_of_a_paused_host
        );
    };
    (@module $module:ident, $version:ident, $log_store_count:literal, $log_server_count:literal, $($name:ident),*) => {
        mod $module {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $name() {
                let configure = |config: &mut super::ClusterConfig| {
                    (config.log_store_count, config.log_servers.count) = ($log_store_count, $log_server_count);
                };
                let cluster = super::MixedCluster::start(configure).await;
                if super::$version == super::UNSUPPORTED_VERSION {
                    let (process, _) = cluster.start_unsupported_host("first").await;
                    assert!(process.terminate(super::TIMEOUT).await.unwrap().success());
                }
                super::$name(cluster).await;
            }
        )*}
    };
}

define_tests!(main_bucket, PREVIOUS_VERSION, 0, 0);
define_tests!(log_stores, PREVIOUS_VERSION, 3, 0);
define_tests!(log_servers, PREVIOUS_VERSION, 0, 3);
define_tests!(unfinalized_main_bucket, UNSUPPORTED_VERSION, 0, 0);
define_tests!(unfinalized_log_stores, UNSUPPORTED_VERSION, 3, 0);

#[derive(Clone, Copy)]
enum Release {
    Previous,
    Current,
}

struct MixedCluster {
    fixture: Fixture,
    previous_binary: PathBuf,
    /// Holds the symbolic link through which every host is started.
    link_directory: TempDir,
}

impl MixedCluster {
    /// Starts a store, and any log servers of the previous release, but no host.
    async fn start(configure: impl FnOnce(&mut ClusterConfig)) -> Self {
        let (previous_binary, link_directory) =
            (build_release(PREVIOUS_VERSION).unwrap(), tempfile::tempdir().unwrap());
        let mut config = ClusterConfig {
            host_binary: link_directory.path().join("wakedisk"),
            host_count: 0,
            host_args: ["--gc-interval=1s", "--gc-grace-period=5s", "--checkpoint-interval=2s"]
                .map(String::from)
                .into(),
            store: StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() }),
            ..ClusterConfig::new(BINARY)
        };
        configure(&mut config);
        std::os::unix::fs::symlink(&previous_binary, &config.host_binary).unwrap();
        let fixture = Fixture::from_cluster(Cluster::start(config).await.unwrap());
        Self { fixture, previous_binary, link_directory }
    }

    /// Returns the command for a host that is not among those of the fixture.
    fn build_extra_host_command(&self, name: &str, binary: &Path) -> Command {
        build_sibling_command(&build_host_command(&self.fixture, name), binary, &["host"])
    }

    async fn start_unsupported_host(&self, name: &str) -> (Process, Client) {
        let command = self.build_extra_host_command(name, &build_release(UNSUPPORTED_VERSION).unwrap());
        let (process, url) =
            start_host(command, &self.fixture.cluster.directory().join(name).with_extension("log")).await;
        (process, Client::new(&url, self.fixture.cluster.token()).unwrap())
    }

    fn install_release(&self, release: Release) {
        let binary = match release {
            Release::Previous => &self.previous_binary,
            Release::Current => Path::new(BINARY),
        };
        let link = self.link_directory.path().join("wakedisk");
        std::os::unix::fs::symlink(binary, link.with_extension("new")).unwrap();
        fs::rename(link.with_extension("new"), link).unwrap();
    }

    async fn add_hosts(&self, release: Release, host_count: usize) {
        self.install_release(release);
        self.fixture.cluster.add_hosts(host_count).await.unwrap();
    }

    /// Replaces the process of a host by one of `release`.
    async fn replace_host(&self, host_index: usize, release: Release) {
        self.install_release(release);
        self.fixture.get_host(host_index).upgrade().await.unwrap();
    }

    /// Asserts that the host refuses a successor of `version`.
    async fn assert_rollback_is_refused(&self, host_index: usize, version: &str, expected_log_text: &str) {
        let host = self.fixture.get_host(host_index);
        wakedisk_host::request_upgrade(&host.get_socket_directory(), build_release(version).unwrap())
            .await
            .unwrap_err();
        let log = host.get_process().read_log_tail();
        assert!(log.contains(expected_log_text), "{log}");
    }

    fn get_client(&self, host_index: usize) -> Client {
        self.fixture.get_host(host_index).client().clone()
    }

    /// Creates two disks on a host, and starts a load on them.
    async fn start_guests(&self, host_index: usize) -> (Vec<Guest>, Load) {
        let create_guest =
            async |index| self.fixture.create_guest(&format!("disk-{host_index}-{index}"), host_index).await;
        let guests = join_all((0..2).map(create_guest)).await;
        let load = start_load(&guests).await;
        (guests, load)
    }

    /// Kills the host of `guests` under `load`, and verifies them on another host.
    async fn crash_host(&self, guests: &[Guest], load: Load, next_host_index: usize) -> Vec<Guest> {
        wait_for_flushes(&load, 10).await;
        self.fixture.destroy_host(guests);
        load.stop().await;
        self.verify_after_recovery(guests, next_host_index).await
    }

    /// Waits for the automatic recovery of the disks of `guests`, and wakes them without force.
    async fn verify_after_recovery(&self, guests: &[Guest], next_host_index: usize) -> Vec<Guest> {
        let mut new_guests = Vec::new();
        for name in guests.iter().map(|guest| &guest.disk.name) {
            self.wait_for_release(name, next_host_index).await;
            new_guests.push(self.fixture.connect_guest(name, next_host_index, false).await);
        }
        self.fixture.verify_disks(&new_guests).await;
        new_guests
    }

    async fn wait_for_release(&self, name: &str, observer_index: usize) {
        let client = self.get_client(observer_index);
        let is_released =
            async || client.get_disk_status(name).await.is_ok_and(|status| status.disk.state != DiskState::Awake);
        wait_until("the recovery", is_released).await;
    }

    async fn collect_garbage(&self, host_index: usize) -> GcReport {
        self.get_client(host_index).collect_garbage(GcRequest::default(), drop).await.unwrap()
    }

    /// Returns whether the host with `observer_index` lists exactly `expected`: indices, versions and states.
    async fn has_host_list(&self, observer_index: usize, expected: &[(usize, &str, HostState)]) -> bool {
        let mut hosts = self.get_client(observer_index).list_hosts().await.unwrap();
        hosts.sort_by(|left, right| left.name.cmp(&right.name));
        let expected = expected.iter().map(|&(index, version, state)| (format!("host-{index}"), version, state));
        hosts.iter().map(|host| (host.name.clone(), host.version.as_str(), host.state)).eq(expected)
    }

    async fn assert_bucket_is_intact(&self, host_index: usize) {
        assert_eq!(self.collect_garbage(host_index).await.errors, [""; 0]);
        let request = FsckRequest { verify_data: true, all_names: true, ..FsckRequest::default() };
        assert_eq!(self.get_client(host_index).check_disks(&request, drop).await.unwrap().problems, [""; 0]);
    }
}

async fn start_load(guests: &[Guest]) -> Load {
    let args = LoadArgs { rate: Some(20.0), working_set: 4 << 20, ..LoadArgs::default() };
    let load = Load::start(&args, guests).unwrap();
    wait_for_flushes(&load, 10).await;
    load
}

async fn finish_load(guests: &[Guest], load: Load) {
    wait_for_flushes(&load, 10).await;
    collect_samples(guests, await_with_timeout("the end of the load", load.stop()).await).unwrap();
}

/// Asserts that the host of `client` cannot take the disk `name`, because an object has `version`.
async fn assert_takeover_is_refused(client: &Client, name: &str, version: u8) {
    let error = client.wake_disk(name, &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap_err();
    assert!(error.message.contains(&format!("it has format version {version}")), "{error}");
}

/// The procedure in `docs/operation.md`, with a crash of a host of each release in the middle.
async fn rolling_upgrade_under_load_survives_a_crash_of_each_release(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    let [upgraded, crashed_previous, crashed_current, survivor] = [0, 1, 2, 3];
    cluster.add_hosts(Release::Previous, 2).await;
    let (upgraded_guests, upgraded_load) = cluster.start_guests(upgraded).await;
    let (previous_guests, previous_load) = cluster.start_guests(crashed_previous).await;
    cluster.add_hosts(Release::Current, 2).await;
    let (current_guests, current_load) = cluster.start_guests(crashed_current).await;
    let mixed_hosts = [
        (upgraded, PREVIOUS_VERSION, HostState::Healthy),
        (crashed_previous, PREVIOUS_VERSION, HostState::Healthy),
        (crashed_current, CURRENT_VERSION, HostState::Healthy),
        (survivor, CURRENT_VERSION, HostState::Healthy),
    ];
    wait_until("the listing of all hosts", async || cluster.has_host_list(survivor, &mixed_hosts).await).await;

    let recovered_guests = join_all([
        cluster.crash_host(&previous_guests, previous_load, survivor),
        cluster.crash_host(&current_guests, current_load, survivor),
    ]);
    let recovered_guests = recovered_guests.await.concat();
    let recovered_load = start_load(&recovered_guests).await;

    finish_load(&upgraded_guests, upgraded_load).await;
    write_blocks(&upgraded_guests[0], 1 << 20, 4).await;
    let host = fixture.get_host(upgraded);
    assert!(upgraded_guests[0].session.record_as_flush(host.terminate()).await.unwrap().success());
    host.restart().await.unwrap();
    let mut resumed_guests = Vec::new();
    for Guest { disk, .. } in &upgraded_guests {
        let is_exported = async || host.client().get_disk_status(&disk.name).await.unwrap().export.is_some();
        wait_until("the resumption", is_exported).await;
        let resumed = fixture.connect_guest(&disk.name, upgraded, false).await;
        assert_eq!(resumed.disk.uri, disk.uri);
        resumed_guests.push(resumed);
    }
    fixture.verify_disks(&resumed_guests).await;
    finish_load(&resumed_guests, start_load(&resumed_guests).await).await;
    finish_load(&recovered_guests, recovered_load).await;

    let final_hosts = [
        (upgraded, CURRENT_VERSION, HostState::Healthy),
        (crashed_previous, PREVIOUS_VERSION, HostState::Dead),
        (crashed_current, CURRENT_VERSION, HostState::Dead),
        (survivor, CURRENT_VERSION, HostState::Healthy),
    ];
    wait_until("the end of the upgrade", async || cluster.has_host_list(survivor, &final_hosts).await).await;
    let load = start_load(&resumed_guests).await;
    let report = cluster.get_client(survivor).finalize_bucket(drop).await.unwrap();
    assert!(!report.was_finalized);
    finish_load(&resumed_guests, load).await;
    cluster.assert_bucket_is_intact(survivor).await;
    fixture.take_over(&resumed_guests, survivor).await;
    fixture.take_over(&recovered_guests, upgraded).await;
}

async fn paused_host_of_the_previous_release_cannot_flush_after_its_recovery(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    cluster.fixture.get_host(0).pause().unwrap();
    let mut new_guests = cluster.verify_after_recovery(&guests[..1], 1).await;
    cluster.wait_for_release(&guests[1].disk.name, 1).await;
    // Without this, the host would re-attach the disk that nobody has woken.
    let query = SleepQuery { discard_unflushed: true, ..SleepQuery::default() };
    cluster.get_client(1).sleep_attachment(&guests[1].disk.name, &query).await.unwrap();
    cluster.get_client(1).finalize_bucket(drop).await.unwrap();
    cluster.fixture.get_host(0).resume().unwrap();
    load.stop().await;
    for guest in &guests {
        assert!(await_with_timeout("the previous holder's flush", guest.session.flush()).await.is_err());
    }
    assert_takeover_is_refused(&cluster.get_client(0), &guests[0].disk.name, 6).await;
    let hosts = [(0, PREVIOUS_VERSION, HostState::Incompatible), (1, CURRENT_VERSION, HostState::Healthy)];
    wait_until("the listing of the excluded host", async || cluster.has_host_list(1, &hosts).await).await;
    new_guests.extend(cluster.verify_after_recovery(&guests[1..], 1).await);
    cluster.fixture.verify_disks(&new_guests).await;
    cluster.assert_bucket_is_intact(1).await;
}

async fn finalization_waits_for_the_guests_of_a_paused_host(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let guests = [cluster.fixture.create_guest("paused-disk", 0).await];
    write_and_flush(&guests[0], 0, 4).await;
    write_blocks(&guests[0], 4, 4).await;
    cluster.fixture.get_host(0).pause().unwrap();
    let is_refused_for_the_guest = async || {
        cluster.get_client(1).finalize_bucket(drop).await.unwrap_err().message.contains("paused-disk (host host-0)")
    };
    wait_until("the takeover", is_refused_for_the_guest).await;
    cluster.fixture.get_host(0).resume().unwrap();
    guests[0].session.flush().await.unwrap();
    cluster.replace_host(0, Release::Current).await;
    cluster.get_client(1).finalize_bucket(drop).await.unwrap();
    cluster.fixture.verify_disks(&guests).await;
}

async fn forced_wake_keeps_the_other_guests_of_the_previous_release(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let evicted = [fixture.create_guest("evicted", 0).await];
    write_and_flush(&evicted[0], 0, 4).await;
    let (guests, load) = cluster.start_guests(0).await;
    fixture.take_over(&evicted, 1).await;
    assert!(await_with_timeout("the previous holder's flush", evicted[0].session.flush()).await.is_err());
    finish_load(&guests, load).await;
    fixture.verify_disks(&guests).await;
    cluster.crash_host(&guests, start_load(&guests).await, 1).await;
    cluster.assert_bucket_is_intact(1).await;
}

async fn previous_release_recovers_a_host_of_this_one(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(1).await;
    cluster.crash_host(&guests, load, 0).await;
    cluster.assert_bucket_is_intact(0).await;
}

/// No guest here can reconnect.
async fn upgrade_in_place_under_load_keeps_every_guest(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 2).await;
    let guests = crate::handover::create_guests(fixture, 8).await;
    let load = start_load(&guests).await;
    cluster.install_release(Release::Current);
    fixture.get_host(0).upgrade().await.unwrap();
    let hosts = [(0, CURRENT_VERSION, HostState::Healthy), (1, PREVIOUS_VERSION, HostState::Healthy)];
    wait_until("the listing of the successor", async || cluster.has_host_list(0, &hosts).await).await;
    finish_load(&guests, load).await;
    fixture.verify_disks(&guests).await;
    let error = cluster.get_client(0).finalize_bucket(drop).await.unwrap_err();
    assert!(error.kind == ErrorKind::Conflict && error.message.contains("host-1"), "{error}");
    fixture.get_host(1).upgrade().await.unwrap();
    let load = start_load(&guests).await;
    cluster.get_client(0).finalize_bucket(drop).await.unwrap();
    finish_load(&guests, load).await;
    fixture.destroy_host(&guests);
    cluster.verify_after_recovery(&guests, 1).await;
    cluster.assert_bucket_is_intact(1).await;
}

async fn previous_release_cannot_start_on_a_finalized_bucket(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    cluster.install_release(Release::Current);
    fixture.get_host(0).upgrade().await.unwrap();
    assert_eq!(cluster.get_client(0).finalize_bucket(drop).await.unwrap().damaged_disk_count, 0);

    assert_fails_with(&mut cluster.build_extra_host_command("late", &cluster.previous_binary), "format version 6");
    finish_load(&guests, load).await;
    fixture.verify_disks(&guests).await;
    cluster.assert_bucket_is_intact(0).await;
}

async fn rollback_in_place_works_only_before_the_finalization(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    for release in [Release::Current, Release::Previous, Release::Current] {
        cluster.replace_host(0, release).await;
    }
    cluster.get_client(0).finalize_bucket(drop).await.unwrap();
    cluster.assert_rollback_is_refused(0, PREVIOUS_VERSION, "format version 6").await;
    finish_load(&guests, load).await;
    cluster.fixture.verify_disks(&guests).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unsupported_release_neither_precedes_nor_replaces_nor_takes_over_a_host() {
    let cluster = MixedCluster::start(|_| {}).await;
    let (process, _) = cluster.start_unsupported_host("first").await;
    assert_fails_with(&mut cluster.build_extra_host_command("early", Path::new(BINARY)), "release before 0.5.0");
    assert!(process.terminate(TIMEOUT).await.unwrap().success());

    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    cluster.assert_rollback_is_refused(0, UNSUPPORTED_VERSION, "release before 0.5.0").await;
    let (_process, client) = cluster.start_unsupported_host("late").await;
    assert_takeover_is_refused(&client, &guests[0].disk.name, 5).await;
    finish_load(&guests, load).await;
    cluster.fixture.verify_disks(&guests).await;
}

/// Nothing in a bucket can keep that release from starting.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unsupported_release_cannot_use_the_disks_of_a_finalized_bucket() {
    let cluster = MixedCluster::start(|_| {}).await;
    let (process, client) = cluster.start_unsupported_host("first").await;
    client.create_disk("parent", DISK_SIZE).await.unwrap();
    let (uri, data) = (client.wake_disk("parent", &WakeRequest::default()).await.unwrap().uri, vec![7; 256 << 10]);
    wakedisk_nbd::Client::connect(&uri).await.unwrap().write(0, data.clone().into()).await.unwrap();
    client.create_snapshot("parent", "base").await.unwrap();
    client.sleep_disk("parent").await.unwrap();
    client.create_fork("fork", "parent", "base").await.unwrap();
    client.purge_disk("parent", None).await.unwrap();
    assert!(process.terminate(TIMEOUT).await.unwrap().success());
    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    assert_eq!(cluster.get_client(0).finalize_bucket(drop).await.unwrap().damaged_disk_count, 0);

    let (_process, client) = cluster.start_unsupported_host("late").await;
    for name in ["fork", &guests[0].disk.name] {
        assert_takeover_is_refused(&client, name, 5).await;
        for result in
            [client.purge_disk(name, None).await.map(drop), client.create_disk(name, DISK_SIZE).await.map(drop)]
        {
            assert!(result.as_ref().unwrap_err().message.contains("it has format version"), "{result:?}");
        }
    }
    assert_eq!(client.collect_garbage(GcRequest::default(), drop).await.unwrap().deleted_object_count, 0);
    finish_load(&guests, load).await;
    cluster.fixture.verify_disks(&guests).await;
    let fork = cluster.fixture.connect_guest("fork", 0, false).await;
    assert_eq!(fork.session.device().read(0, data.len()).await.unwrap(), data);
    cluster.assert_bucket_is_intact(0).await;
}

mod privileged {
    use wakedisk_api::{CreateRequest, Protocol};
    use wakedisk_bench::AwakeDisk;

    use super::*;

    /// No guest here can reconnect.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn upgrade_and_rollback_keep_every_protocol_with_log_servers_tenants_and_a_backup() {
        let mut target_config = None;
        let configure = |config: &mut ClusterConfig| {
            config.has_key_store = true;
            target_config = Some(ClusterConfig { host_count: 1, ..config.clone() });
            config.log_servers = LogServerConfig { count: 3, ..LogServerConfig::default() };
        };
        let (cluster, mut guests) = (MixedCluster::start(configure).await, Vec::new());
        cluster.add_hosts(Release::Previous, 2).await;
        let (fixture, client, mut target_config) = (&cluster.fixture, cluster.get_client(0), target_config.unwrap());
        target_config.host_args.push("--backup-interval=2s".to_owned());
        let target = Fixture::from_cluster(fixture.cluster.start_backup_target(target_config).await.unwrap());
        client.create_tenant("acme", false).await.unwrap();
        for protocol in [Protocol::Nbd, Protocol::VhostUserBlk, Protocol::File] {
            let (name, tenant) = (format!("disk-{protocol}"), Some("acme".to_owned()));
            client
                .create_disk_with(&name, &CreateRequest { size: DISK_SIZE, labels: Default::default(), tenant })
                .await
                .unwrap();
            let attachment = client.wake_disk(&name, &WakeRequest { protocol, ..Default::default() }).await.unwrap();
            let uri = attachment.file_path.map_or(attachment.uri, |path| path.display().to_string());
            let disk = AwakeDisk { name, host_index: 0, epoch: attachment.epoch, uri };
            guests.push(Guest::connect(&fixture.recorder, &disk).await.unwrap());
        }
        let run_target_command = |args: &[&str]| read_stdout(&mut target.build_client_command(0, args));
        let load = start_load(&guests).await;
        run_target_command(&["backup", "run"]);
        for release in [Release::Current, Release::Previous, Release::Current] {
            cluster.install_release(release);
            // The target is first, and so runs each release beside a source of the other.
            for host in [target.get_host(0), fixture.get_host(0), fixture.get_host(1)] {
                host.upgrade().await.unwrap();
                wait_for_flushes(&load, 10).await;
                assert!(run_target_command(&["backup", "run"]).contains("3 of 3 disks are current"));
            }
            let server = &fixture.cluster.log_servers()[0];
            server.restart().await.unwrap();
        }
        finish_load(&guests, load).await;
        fixture.verify_disks(&guests).await;
        cluster.assert_bucket_is_intact(1).await;
        run_target_command(&["backup", "run"]);
        run_target_command(&["backup", "verify"]);
        assert_eq!(run_target_command(&["backup", "restore", "--all"]).matches("restored disk-").count(), 3);
        Guest::disconnect_all(&guests).await;
    }
}
