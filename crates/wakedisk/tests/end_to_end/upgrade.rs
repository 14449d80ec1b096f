//! Hosts of an earlier release and of this one in one cluster. Each test runs with every release that it applies to.
//!
//! Each of their variables is the path that `scripts/build-previous-release.sh VERSION` prints.

use std::fs;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use tempfile::TempDir;
use wakedisk_api::{ApiError, Client, DiskState, ErrorKind, FsckRequest, GcReport, GcRequest, HostState, WakeRequest};
use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::fixture::*;
use crate::http_api::send_request;

const CURRENT_VERSION: &str = env!("CARGO_PKG_VERSION");

struct PreviousRelease {
    version: &'static str,
    binary_variable: &'static str,
    /// How it refuses an object of this release, unless both have the same format.
    refusal: Option<&'static str>,
}

/// Defines the module `$module`, which runs the common tests and each `$name` with the release `$release`.
macro_rules! define_tests {
    ($module:ident, $release:expr, $($name:ident),*) => {
        mod $module {
            pub const RELEASE: super::PreviousRelease = $release;
            define_tests!(
                @tests
                rolling_upgrade_under_load_survives_a_crash_of_each_release,
                $($name),*
            );
        }
    };
    (@tests $($name:ident),*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            if let Some(cluster) = super::MixedCluster::start(RELEASE).await {
                super::$name(cluster).await;
            }
        }
    )*};
    (@older_format $module:ident, $release:expr) => {
        define_tests!(
            $module,
            $release,
            previous_release_refuses_and_keeps_the_objects_of_this_one,
            previous_release_refuses_the_deletes_and_purges_of_this_one,
            forced_wake_fences_a_running_holder_of_the_previous_release,
            paused_host_of_the_previous_release_cannot_flush_after_its_recovery
        );
    };
}

define_tests!(
    @older_format from_0_1_0,
    super::PreviousRelease {
        version: "0.1.0",
        binary_variable: "WAKEDISK_OLDEST_BINARY",
        refusal: Some("format version 3 is not supported"),
    }
);
define_tests!(
    @older_format from_0_2_0,
    super::PreviousRelease {
        version: "0.2.0",
        binary_variable: "WAKEDISK_PREVIOUS_BINARY",
        refusal: Some("it has format version 3, and this release reads up to version 2"),
    }
);
define_tests!(
    from_0_3_0,
    super::PreviousRelease { version: "0.3.0", binary_variable: "WAKEDISK_LATEST_RELEASE_BINARY", refusal: None },
    forced_wake_keeps_the_other_guests_of_the_previous_release,
    refused_drain_of_the_previous_release_discards_nothing,
    previous_release_recovers_a_host_of_this_one,
    upgrade_in_place_under_load_keeps_every_guest,
    successor_closes_the_guest_memory_that_the_previous_release_leaks
);

#[derive(Clone, Copy)]
enum Release {
    Previous,
    Current,
}

struct MixedCluster {
    fixture: Fixture,
    previous: PreviousRelease,
    previous_binary: PathBuf,
    /// Holds the symbolic link through which every host is started.
    link_directory: TempDir,
}

impl MixedCluster {
    /// Starts a store without hosts, or returns `None` if the previous release is not available.
    async fn start(previous: PreviousRelease) -> Option<Self> {
        Self::start_with_log_stores(previous, 0).await
    }

    async fn start_with_log_stores(previous: PreviousRelease, log_store_count: usize) -> Option<Self> {
        let variable = previous.binary_variable;
        let Some(previous_binary) = std::env::var_os(variable) else {
            assert!(std::env::var_os("CI").is_none(), "{variable} must be set in CI");
            eprintln!("skipped: {variable} is not set");
            return None;
        };
        let link_directory = tempfile::tempdir().unwrap();
        let config = ClusterConfig {
            host_binary: link_directory.path().join("wakedisk"),
            host_count: 0,
            log_store_count,
            host_args: ["--gc-interval=1s", "--gc-grace-period=5s", "--checkpoint-interval=2s"]
                .map(String::from)
                .into(),
            store: StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() }),
            ..ClusterConfig::new(BINARY)
        };
        let fixture = Fixture::from_cluster(Cluster::start(config).await.unwrap());
        Some(Self { fixture, previous, previous_binary: fs::canonicalize(previous_binary).unwrap(), link_directory })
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

    /// Sends the request with which the previous release's own client purges a disk to host 0.
    async fn delete_disk_as_previous_release(&self, name: &str) -> Result<(), ApiError> {
        let (token, path) = (Some(self.fixture.cluster.token()), format!("/v1/disks/{name}?purge=true"));
        let (status, body) = send_request(&self.fixture, token, "DELETE", &path, "").await;
        if status == 204 { Ok(()) } else { Err(serde_json::from_str(&body).unwrap()) }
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
        let request = FsckRequest { verify_data: true, ..FsckRequest::default() };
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

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(cluster: &MixedCluster, result: Result<T, ApiError>) {
    let error = result.unwrap_err();
    assert!(error.message.contains(cluster.previous.refusal.unwrap()), "{error}");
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
    let previous_state = if cluster.previous.refusal.is_some() { HostState::Incompatible } else { HostState::Healthy };
    let mixed_hosts = [
        (upgraded, cluster.previous.version, previous_state),
        (crashed_previous, cluster.previous.version, previous_state),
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
        (crashed_previous, cluster.previous.version, HostState::Dead),
        (crashed_current, CURRENT_VERSION, HostState::Dead),
        (survivor, CURRENT_VERSION, HostState::Healthy),
    ];
    // If the previous release has recovered `crashed_previous`, no marker lists it as dead.
    let marked_hosts = Vec::from_iter(final_hosts.into_iter().filter(|(index, ..)| *index != crashed_previous));
    let is_upgraded = async || {
        cluster.has_host_list(survivor, &final_hosts).await || cluster.has_host_list(survivor, &marked_hosts).await
    };
    wait_until("the end of the upgrade", is_upgraded).await;
    cluster.assert_bucket_is_intact(survivor).await;
    fixture.take_over(&resumed_guests, survivor).await;
    fixture.take_over(&recovered_guests, upgraded).await;
}

async fn previous_release_refuses_and_keeps_the_objects_of_this_one(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 1).await;
    let previous = cluster.get_client(0);
    let parent = fixture.create_guest("parent", 0).await;
    write_and_flush(&parent, 0, 64).await;
    let expected_data = parent.session.device().read(0, 256 << 10).await.unwrap();
    previous.create_snapshot("parent", "base").await.unwrap();
    previous.sleep_disk("parent").await.unwrap();

    // Only a pin of this release protects the parent's packs. This release's GC would rewrite the parent's head.
    cluster.install_release(Release::Current);
    fixture.cluster.add_host(&["--gc-rate=0"]).await.unwrap();
    cluster.get_client(1).create_fork("fork", "parent", "base").await.unwrap();
    cluster.delete_disk_as_previous_release("parent").await.unwrap();
    let (guests, load) = cluster.start_guests(1).await;
    fixture.destroy_host(&guests);
    load.stop().await;

    for name in ["fork", &guests[0].disk.name] {
        assert_refused(
            &cluster,
            previous.wake_disk(name, &WakeRequest { force: true, ..WakeRequest::default() }).await,
        );
        assert_refused(&cluster, cluster.delete_disk_as_previous_release(name).await);
        assert_refused(&cluster, previous.create_disk(name, DISK_SIZE).await);
    }
    let has_refused_log = async || {
        let log = fs::read_to_string(fixture.cluster.directory().join("host-0/host.log")).unwrap();
        log.lines().any(|line| line.contains("cannot watch log") && line.contains(cluster.previous.refusal.unwrap()))
    };
    wait_until("the watcher's refusal", has_refused_log).await;
    let report = cluster.collect_garbage(0).await;
    assert_eq!((report.deleted_object_count, report.error_count), (0, 4), "{report:?}");
    assert!(report.errors.iter().all(|error| error.contains(cluster.previous.refusal.unwrap())), "{report:?}");
    assert!(report.errors.iter().any(|error| error.contains("pins/")), "{report:?}");

    cluster.add_hosts(Release::Current, 1).await;
    fixture.take_over(&guests, 2).await;

    // This release's GC transfers the parent's packs to the fork, after which the parent's head protects them.
    assert_eq!(cluster.collect_garbage(2).await.errors, [""; 0]);
    let report = cluster.collect_garbage(0).await;
    assert_eq!(report.deleted_object_count, 0, "{report:?}");
    assert!(report.errors.iter().all(|error| error.contains(cluster.previous.refusal.unwrap())), "{report:?}");
    assert!(report.errors.iter().any(|error| error.contains("heads/parent/")), "{report:?}");
    let fork = fixture.connect_guest("fork", 2, false).await;
    assert_eq!(fork.session.device().read(0, expected_data.len()).await.unwrap(), expected_data);
    cluster.assert_bucket_is_intact(2).await;
}

async fn previous_release_refuses_the_deletes_and_purges_of_this_one(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    let client = cluster.get_client(0);
    let expected_disks = [client.create_disk("disk", DISK_SIZE).await.unwrap().disk];
    for result in [
        client.delete_disk("disk").await,
        client.purge_disk("disk", None).await,
        client.purge_disk("disk", Some("00112233445566778899aabbccddeeff")).await,
    ] {
        assert_eq!(result.unwrap_err().kind, ErrorKind::UnknownRoute);
    }
    assert_eq!(client.list_all_disks().await.unwrap(), expected_disks);
}

/// The holder can read neither the seals in its log, nor the eviction in its descriptor.
async fn forced_wake_fences_a_running_holder_of_the_previous_release(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    for guest in guests.chunks(1) {
        cluster.fixture.take_over(guest, 1).await;
        assert!(await_with_timeout("the previous holder's flush", guest[0].session.flush()).await.is_err());
    }
    load.stop().await;

    // The host continues with a new log, which only this release is left to recover.
    let guests = [cluster.fixture.create_guest("later", 0).await];
    cluster.crash_host(&guests, start_load(&guests).await, 1).await;
    cluster.assert_bucket_is_intact(1).await;
}

async fn paused_host_of_the_previous_release_cannot_flush_after_its_recovery(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let (guests, load) = cluster.start_guests(0).await;
    cluster.fixture.get_host(0).pause().unwrap();
    let mut new_guests = cluster.verify_after_recovery(&guests[..1], 1).await;
    cluster.wait_for_release(&guests[1].disk.name, 1).await;
    cluster.fixture.get_host(0).resume().unwrap();
    load.stop().await;
    for guest in &guests {
        assert!(await_with_timeout("the previous holder's flush", guest.session.flush()).await.is_err());
    }
    new_guests.extend(cluster.verify_after_recovery(&guests[1..], 1).await);
    cluster.fixture.verify_disks(&new_guests).await;
    cluster.assert_bucket_is_intact(1).await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn release_0_3_0_cannot_discard_an_intact_log_in_log_stores() {
    let Some(cluster) = MixedCluster::start_with_log_stores(from_0_3_0::RELEASE, 3).await else { return };
    let fixture = &cluster.fixture;
    cluster.install_release(Release::Previous);
    fixture.cluster.add_host(&["--api-timeout=10s"]).await.unwrap();
    cluster.add_hosts(Release::Current, 1).await;
    let guests = fixture.create_guests(1, 1).await;
    crate::log_stores::flush_to_log_stores(fixture, &guests[0]).await;
    fixture.destroy_host(&guests);
    let (client, name) = (cluster.get_client(0), &guests[0].disk.name);
    let error = client.wake_disk(name, &WakeRequest { force: true, ..Default::default() }).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::UnsupportedFormat, "{error}");
    let request = wakedisk_api::AcceptCheckpointRequest { discard_flushes: true };
    let error = client.accept_checkpoint(name, request).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Timeout, "{error}");
    // The previous release keeps renewing its claim.
    cluster.add_hosts(Release::Current, 1).await;
    fixture.take_over(&guests, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_claim_of_0_3_0_is_taken_over_without_the_failure_timeout() {
    let Some(cluster) = MixedCluster::start_with_log_stores(from_0_3_0::RELEASE, 3).await else { return };
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 1).await;
    cluster.add_hosts(Release::Current, 1).await;
    let guests = fixture.create_guests(1, 1).await;
    crate::log_stores::flush_to_log_stores(fixture, &guests[0]).await;
    fixture.destroy_host(&guests);
    let request = WakeRequest { force: true, ..Default::default() };
    let error = cluster.get_client(0).wake_disk(&guests[0].disk.name, &request).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::UnsupportedFormat, "{error}");
    fixture.cluster.add_host(&[&format!("--failure-timeout={}s", 2 * TIMEOUT.as_secs())]).await.unwrap();
    cluster.verify_after_recovery(&guests, 2).await;
}

async fn refused_drain_of_the_previous_release_discards_nothing(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Current, 1).await;
    cluster.add_hosts(Release::Previous, 2).await;
    let _crashed_guests = [fixture.create_guest("crashed", 1).await, fixture.create_guest("other", 2).await];
    fixture.get_host(1).kill();
    fixture.get_host(2).kill();
    cluster.wait_for_release("crashed", 0).await;
    cluster.wait_for_release("other", 0).await;
    let (client, host) = (cluster.get_client(0), fixture.get_host(1));
    host.restart().await.unwrap();
    let _guest = fixture.create_guest("awake", 1).await;

    let query = wakedisk_api::DrainQuery { discard_unflushed: true };
    assert_eq!(client.drain_with_query(host.name(), query).await.unwrap_err().kind, ErrorKind::InvalidArgument);
    assert_eq!(cluster.get_client(1).drain_host().await.unwrap().slept_disks, ["awake"]);
    for name in ["crashed", "other"] {
        assert_eq!(client.sleep_disk(name).await.unwrap_err().kind, ErrorKind::UnflushedWrites);
    }
}

/// No guest here can reconnect.
async fn upgrade_in_place_under_load_keeps_every_guest(cluster: MixedCluster) {
    let fixture = &cluster.fixture;
    cluster.add_hosts(Release::Previous, 2).await;
    let guests = crate::handover::create_guests(fixture, 8).await;
    let load = start_load(&guests).await;
    cluster.install_release(Release::Current);
    fixture.get_host(0).upgrade().await.unwrap();
    let hosts = [(0, CURRENT_VERSION, HostState::Healthy), (1, cluster.previous.version, HostState::Healthy)];
    wait_until("the listing of the successor", async || cluster.has_host_list(0, &hosts).await).await;
    finish_load(&guests, load).await;
    fixture.verify_disks(&guests).await;
    fixture.get_host(1).upgrade().await.unwrap();
    fixture.destroy_host(&guests);
    cluster.verify_after_recovery(&guests, 1).await;
    cluster.assert_bucket_is_intact(1).await;
}

async fn successor_closes_the_guest_memory_that_the_previous_release_leaks(cluster: MixedCluster) {
    cluster.add_hosts(Release::Previous, 1).await;
    crate::handover::check_release_of_guest_memory(&cluster.fixture).await;
}

mod privileged {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn upgrade_of_0_3_0_as_the_main_process_of_a_container_is_refused() {
        let release =
            PreviousRelease { version: "0.3.0", binary_variable: "WAKEDISK_LATEST_RELEASE_BINARY", refusal: None };
        let Some(cluster) = MixedCluster::start(release).await else { return };
        cluster.add_hosts(Release::Previous, 1).await;
        let init_scripts = [
            r#"exec "$@""#,
            r#""$@"; exit"#,
            r#"sh -c '"$@"; exit' sh "$@"; exit"#,
            r#"sh -c 'sleep infinity & "$@"; exit' sh "$@"; exit"#,
            r#"NOTIFY_SOCKET=/nonexistent "$@"; exit"#,
        ];
        crate::handover::check_refusal_in_container(&cluster.fixture, &init_scripts).await;
        crate::handover::check_refusal_of_replacement_in_container(&cluster.fixture).await;
    }
}
