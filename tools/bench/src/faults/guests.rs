//! The guests of one machine. They compete with those of other machines for the campaign's disks.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{random_bool, random_range};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ApiError, Attachment, ErrorKind, Protocol, WakeRequest};
use wakedisk_block::BlockError;

use super::device::Device;
use super::key_faults::{VOLATILE_TENANT, get_tenant, is_key_error_expected};
use super::machine::SupervisedHost;
use super::record::{Call, CallOutcome, DiskEntry, Entry, RecordStream, Request};
use super::rollout::Rollout;
use super::workload::{Connection, has_bulk_region};

pub const WAKE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FORCE_PROBABILITY: f64 = 0.05;
/// No guest forces a wake in every third period, so that peers recover failed hosts by themselves.
const FORCE_PERIOD: Duration = Duration::from_secs(30);
const ROTATION_PROBABILITY: f64 = 0.05;
const SNAPSHOT_PROBABILITY: f64 = 0.06;
/// How long a guest tries to reconnect to a host that was killed with its write journals, which must refuse it.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);
/// How long after a graceful restart or a crash the socket must be served again. It exceeds any one store fault.
pub const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
/// The time within which every guest must commit and sleep its disk once the faults have stopped.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);

pub fn format_disk_name(disk: u32) -> String {
    format!("faults-{disk}")
}

pub fn is_force_allowed() -> bool {
    // The wall clock only shapes the workload.
    let period = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / FORCE_PERIOD.as_secs();
    !period.is_multiple_of(3)
}

#[derive(Debug, Clone, clap::Args)]
pub struct GuestArgs {
    /// Chance that a guest of every eighth disk only flushes 1.2 to 12 MiB at a time
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub bulk_percent: u32,
    /// The guests' protocols: nbd, vhost-user-blk or file, which gets a write cache unless --write-through is given
    #[arg(long, value_name = "PROTOCOL", value_delimiter = ',', default_value = "nbd")]
    pub protocols: Vec<Protocol>,
    /// Files write through, except on every eighth disk, whose large writes the kernel would split
    #[arg(long)]
    pub write_through: bool,
    /// Passed to the hosts. A guest's request may fail once it has waited this long
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, conflicts_with = "operators")]
    pub request_deadline: Option<Duration>,
    /// The guests rotate their tenants' keys.
    #[arg(skip)]
    pub has_tenants: bool,
}

/// The time from a wake to the loss or sleep of the disk. It can span several connections.
#[derive(Clone)]
struct Session {
    epoch: u64,
    attachment: Attachment,
}

pub struct Guests {
    host: Arc<SupervisedHost>,
    stream: Arc<RecordStream>,
    args: GuestArgs,
    claimed_disks: Mutex<FxHashSet<u32>>,
    /// Epochs by URI. A repeated wake returns the same URI, possibly with the epoch of a re-attachment.
    session_epochs: Mutex<FxHashMap<String, u64>>,
}

/// The previous release has errors of its own for the objects and requests of this one.
fn describe_failure(disk: u32, error: &ApiError, is_previous_release: bool) -> CallOutcome {
    use ErrorKind::{
        Conflict, Fenced, HeldElsewhere, HostUnavailable, HostUnreachable, Store, Timeout, UnflushedWrites,
    };
    let is_expected = is_previous_release
        || is_key_error_expected(disk, error)
        || matches!(
            error.kind,
            Conflict | Fenced | HeldElsewhere | HostUnavailable | HostUnreachable | Store | Timeout | UnflushedWrites
        );
    CallOutcome::Failed { message: format!("{:?}: {error}", error.kind), is_expected }
}

impl Guests {
    pub fn new(host: Arc<SupervisedHost>, stream: Arc<RecordStream>, mut args: GuestArgs) -> Self {
        args.protocols.shuffle(&mut rand::rng());
        Self { host, stream, args, claimed_disks: Mutex::default(), session_epochs: Mutex::default() }
    }

    fn is_write_through(&self, disk: u32, protocol: Protocol) -> bool {
        self.args.write_through && protocol == Protocol::File && !has_bulk_region(disk)
    }

    fn append(&self, disk: u32, entry: DiskEntry) {
        self.stream.append(Entry::Disk(disk, entry));
    }

    async fn start_call(&self, disk: u32, call: Call, epoch: u64) -> u64 {
        let id = self.stream.get_time();
        self.stream.append_and_wait(Entry::Disk(disk, DiskEntry::CallStart { id, call, epoch })).await;
        id
    }

    async fn wake_disk(&self, disk: u32, force: bool) -> Result<Session, ApiError> {
        let id = self.start_call(disk, if force { Call::ForcedWake } else { Call::Wake }, 0).await;
        let is_previous_release = self.host.runs_previous_release(self.host.get_incarnation());
        if is_previous_release {
            self.stream.add_count("previous_release_wake");
        }
        // A repeated wake cannot change the protocol.
        let protocol = self.args.protocols[disk as usize % self.args.protocols.len()];
        let request = WakeRequest {
            force,
            protocol,
            write_cache: protocol == Protocol::File && !self.is_write_through(disk, protocol),
            ..WakeRequest::default()
        };
        let (client, name) = (self.host.get_client(), format_disk_name(disk));
        let mut result = client.wake_disk(&name, &request).await;
        if !force && result.as_ref().is_err_and(|error| error.kind == ErrorKind::UnflushedWrites) {
            result = client.wake_disk(&name, &WakeRequest { discard_unflushed: true, ..request }).await;
        }
        let outcome = match &result {
            Ok(_) => CallOutcome::Succeeded { is_host_unchanged: true },
            Err(error) if matches!(error.kind, ErrorKind::HeldElsewhere | ErrorKind::Busy) && !force => {
                CallOutcome::Refused
            }
            // Another wake has defeated this one, and that one explains the end of the earlier guest.
            Err(error) if error.kind == ErrorKind::Fenced => CallOutcome::Refused,
            Err(error) if error.kind == ErrorKind::HostUnavailable && !is_previous_release => CallOutcome::Refused,
            Err(error) if error.kind == ErrorKind::UnflushedWrites => {
                CallOutcome::Failed { message: format!("{:?}: {error}", error.kind), is_expected: false }
            }
            Err(error) => describe_failure(disk, error, is_previous_release),
        };
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::KeyUnavailable) {
            self.stream.add_count("wake_without_key");
        }
        self.append(disk, DiskEntry::CallEnd { id, outcome });
        let attachment = result?;
        let epoch = *self.session_epochs.lock().entry(attachment.uri.clone()).or_insert(attachment.epoch);
        self.append(disk, DiskEntry::Open { epoch, call_id: id, time: self.stream.get_time() });
        Ok(Session { epoch, attachment })
    }

    async fn sleep_disk(&self, disk: u32, session: &Session, incarnation: u64) {
        let id = self.start_call(disk, Call::Sleep, session.epoch).await;
        // The previous release loses unflushed writes without a wake elsewhere, if a newer host recovers its log.
        let is_previous_release = self.host.runs_previous_release(incarnation);
        let outcome = match self.host.get_client().sleep_disk(&format_disk_name(disk)).await {
            Ok(_) => CallOutcome::Succeeded {
                is_host_unchanged: !is_previous_release && !self.host.has_stopped_since(incarnation),
            },
            Err(error) => describe_failure(disk, &error, is_previous_release),
        };
        self.append(disk, DiskEntry::CallEnd { id, outcome });
    }

    async fn connect(&self, disk: u32, session: &Session) -> Result<Connection> {
        let client = Device::connect(&session.attachment, &self.host, &self.stream).await?;
        Ok(Connection {
            disk,
            epoch: session.epoch,
            client,
            is_write_through: self.is_write_through(disk, session.attachment.protocol),
            stream: self.stream.clone(),
            first_failure_duration: OnceLock::new(),
        })
    }

    /// Connects to the same socket again, as a VMM would. Returns once the host runs.
    async fn reconnect(&self, disk: u32, session: &Session, incarnation: u64) -> Option<Connection> {
        let was_killed = self.host.was_killed(incarnation);
        // The host serves a resumed disk before it is ready. It can be taken over meanwhile, and any wake then succeeds.
        let next_incarnation = loop {
            if let Ok(next_incarnation) = timeout(WAKE_RETRY_INTERVAL, self.host.wait_until_running()).await {
                break next_incarnation;
            }
            if self.host.has_suspended(&session.attachment.id, incarnation)
                && let Ok(connection) = self.connect(disk, session).await
            {
                self.stream.add_count("early_reconnection");
                self.host.wait_until_running().await;
                return Some(connection);
            }
        };
        // The guest can be late by the 90 s of an API request that the stop has interrupted.
        let resume_deadline = self.host.get_ready_time() + if was_killed { Duration::ZERO } else { RESUME_TIMEOUT };
        let end = resume_deadline.max(Instant::now() + REFUSAL_DURATION);
        while Instant::now() < end {
            if let Ok(connection) = self.connect(disk, session).await {
                if was_killed {
                    self.stream.report_problem(format!(
                        "{} accepted a client after its host was killed",
                        session.attachment.uri
                    ));
                }
                return Some(connection);
            }
            sleep(WAKE_RETRY_INTERVAL).await;
        }
        if !was_killed && next_incarnation == incarnation + 2 && !self.host.has_stopped_since(next_incarnation) {
            let has_crashed = self.host.has_crashed(incarnation);
            let has_suspended = self.host.has_suspended(&session.attachment.id, incarnation);
            let is_previous_release = self.host.runs_previous_release(incarnation);
            if has_suspended || !is_previous_release {
                let message = format!(
                    "the disk was not resumed after a {}",
                    if has_crashed { "crash" } else { "graceful restart" }
                );
                self.append(disk, DiskEntry::Error { epoch: session.epoch, message, has_host_stopped: false });
            }
            // Release 0.1.0 leaves its disks asleep, so that any wake ends the session.
            if has_suspended && !is_previous_release {
                self.append(disk, DiskEntry::EndedSuspension { epoch: session.epoch });
            }
        }
        None
    }

    async fn take_snapshot(&self, connection: &Connection) -> Result<(), BlockError> {
        connection.read_all_blocks().await?;
        let digest = connection.compute_digest().await?;
        let (disk_name, name) = (format_disk_name(connection.disk), format!("s{}", self.stream.get_time()));
        let client = self.host.get_client();
        let is_created = client.create_snapshot(&disk_name, &name).await.is_ok();
        // A successful flush shows that the snapshot is not one of another holder's content.
        connection.commit_transaction().await?;
        if is_created && random_bool(0.5) {
            self.append(connection.disk, DiskEntry::SnapshotCreation { name, digest });
        } else {
            let _ = client.delete_snapshot(&disk_name, &name).await;
        }
        Ok(())
    }

    async fn use_connection(
        &self,
        connection: &Connection,
        end: Instant,
        stop: &CancellationToken,
    ) -> Result<(), BlockError> {
        connection.run_workload(end, self.args.bulk_percent, stop).await?;
        if random_bool(SNAPSHOT_PROBABILITY) {
            self.take_snapshot(connection).await?;
        }
        if let Some(tenant) =
            get_tenant(connection.disk).filter(|name| self.args.has_tenants && *name != VOLATILE_TENANT)
            && random_bool(ROTATION_PROBABILITY)
            && self.host.get_client().rotate_tenant_key(tenant).await.is_ok()
        {
            self.stream.add_count("key_rotation");
        }
        // The sleep must make this write durable.
        connection.write_without_flush().await
    }

    /// A file waits through graceful restarts without an error. Records the generation that each may have
    /// published, and advances `incarnation`. Never returns.
    async fn record_restarts(&self, disk: u32, epoch: u64, incarnation: &mut u64) -> Result<(), BlockError> {
        loop {
            self.host.wait_for_stop(*incarnation).await;
            if self.host.was_killed(*incarnation) {
                return std::future::pending().await;
            } else if self.host.has_crashed(*incarnation) {
                *incarnation = self.host.wait_until_running().await;
                self.stream.add_count("file_crash");
                continue;
            }
            // This request ends only with the restart, so the record allows a cut even if the session ends first.
            let id = self.stream.get_time();
            self.append(disk, DiskEntry::RequestStart { epoch, id, request: Request::EmptyFlush });
            *incarnation = self.host.wait_until_running().await;
            let end_time = self.stream.get_time();
            self.append(disk, DiskEntry::RequestEnd { id, start_time: id, end_time, is_success: false });
            self.stream.add_count("file_restart");
        }
    }

    /// Wakes `disk`, and uses it until `duration` has passed or it is lost.
    async fn run_session(&self, disk: u32, force: bool, duration: Duration, stop: &CancellationToken) {
        let mut incarnation = self.host.wait_until_running().await;
        let upgrade_phase = self.host.get_upgrade_phase();
        let Ok(session) = self.wake_disk(disk, force).await else { return };
        let report_error = |message: String, incarnation, is_crash_transparent: bool| {
            let has_host_stopped = self.host.has_stopped_since(incarnation)
                && !(is_crash_transparent && self.host.has_only_crashed_since(incarnation));
            // The previous release cannot re-attach a disk that a newer host has recovered.
            if !has_host_stopped && self.host.runs_previous_release(incarnation) {
                return self.stream.add_count("error_on_previous_release");
            }
            self.append(disk, DiskEntry::Error { epoch: session.epoch, message, has_host_stopped });
        };
        let mut connection = match self.connect(disk, &session).await {
            Ok(connection) => connection,
            Err(error) => return report_error(format!("{error:#}"), incarnation, false),
        };
        let protocol = session.attachment.protocol;
        let is_file = protocol == Protocol::File;
        self.stream.add_count(format!("{protocol}_session").replace('-', "_"));
        if self.host.runs_previous_release(incarnation) {
            self.stream.add_count("previous_release_session");
        }
        let end = Instant::now() + duration;
        loop {
            if !is_file {
                incarnation = self.host.get_incarnation();
            }
            let result = tokio::select! {
                biased;
                result = self.record_restarts(disk, session.epoch, &mut incarnation), if is_file => result,
                result = self.use_connection(&connection, end, stop) => result,
            };
            if let Device::Vhost(device) = &connection.client {
                incarnation = device.get_incarnation();
            }
            let Err(error) = result else { break };
            let was_killed = self.host.was_killed(incarnation);
            let start_time = self.stream.get_time();
            if was_killed && !self.host.has_upgraded_since(upgrade_phase) {
                self.append(disk, DiskEntry::Kill { epoch: session.epoch, time: start_time });
            }
            match (self.args.request_deadline, connection.first_failure_duration.get()) {
                (Some(deadline), Some(&duration)) if duration >= deadline => self.stream.add_count("missed_deadline"),
                _ => report_error(error.to_string(), incarnation, protocol != Protocol::Nbd),
            }
            let has_host_stopped = self.host.has_stopped_since(incarnation);
            if connection.flush_as_zombie().await && was_killed {
                self.stream.report_problem(format!("disk {disk}: a flush succeeded after its host was killed"));
            }
            connection.client.disconnect().await;
            let new_connection =
                if has_host_stopped && !is_file { self.reconnect(disk, &session, incarnation).await } else { None };
            let end_time = self.stream.get_time();
            // A resumption after a crash publishes no generation that the guest has not asked for.
            if new_connection.is_some()
                && self.host.has_crashed(incarnation)
                && self.host.get_incarnation() == incarnation + 2
            {
                self.stream.add_count("reconnection_after_crash");
            } else {
                self.append(disk, DiskEntry::Reconnect { epoch: session.epoch, start_time, end_time });
            }
            let Some(new_connection) = new_connection else { return };
            self.stream.add_count("reconnection");
            if self.host.runs_previous_release(incarnation) && !self.host.runs_previous_release(incarnation + 2) {
                self.stream.add_count("reconnection_to_new_release");
            }
            connection = new_connection;
        }
        connection.client.disconnect().await;
        if stop.is_cancelled() {
            self.stream.add_count("final_commit");
        }
        self.sleep_disk(disk, &session, incarnation).await;
    }

    /// Runs one session after another on random disks, until `stop`.
    pub async fn run_guest(
        self: Arc<Self>,
        disk_count: u32,
        rollout: Option<Arc<Rollout>>,
        mean_duration: Duration,
        stop: CancellationToken,
    ) {
        while !stop.is_cancelled() {
            let limit = rollout.as_ref().filter(|_| !self.host.runs_previous_release(self.host.get_incarnation()));
            let disk = random_range(0..limit.map_or(disk_count, |rollout| rollout.limit_disk_count(disk_count)));
            if self.claimed_disks.lock().insert(disk) {
                let force = is_force_allowed() && random_bool(FORCE_PROBABILITY);
                let duration =
                    mean_duration.mul_f64(rand_distr::Distribution::sample(&rand_distr::Exp1, &mut rand::rng()));
                let wait_for_timeout = async {
                    stop.cancelled().await;
                    sleep(PROGRESS_TIMEOUT).await;
                };
                tokio::select! {
                    () = self.run_session(disk, force, duration, &stop) => {}
                    () = wait_for_timeout => self.stream.report_problem(format!(
                        "disk {disk} on {} made no progress within {PROGRESS_TIMEOUT:?} after the faults stopped",
                        self.host.name()
                    )),
                }
                self.claimed_disks.lock().remove(&disk);
            }
            sleep(WAKE_RETRY_INTERVAL).await;
        }
    }

    async fn read_back_snapshot(&self, disk: u32, name: String) -> Result<()> {
        let (client, disk_name) = (self.host.get_client(), format_disk_name(disk));
        let fork_name = format!("{disk_name}-{name}");
        client.create_fork(&fork_name, &disk_name, &name).await?;
        let attachment = client.wake_disk(&fork_name, &WakeRequest::default()).await?;
        let connection = self.connect(disk, &Session { epoch: attachment.epoch, attachment }).await?;
        self.append(disk, DiskEntry::SnapshotRead { name, digest: connection.compute_digest().await? });
        connection.client.disconnect().await;
        client.sleep_disk(&fork_name).await?;
        Ok(())
    }

    /// Reads all of `disk` after a forced wake, and all of a fork of each of its snapshots.
    pub async fn read_back_disk(&self, disk: u32) {
        let read_back = async {
            let session = self.wake_disk(disk, true).await?;
            let connection = self.connect(disk, &session).await?;
            connection.read_all_blocks().await?;
            connection.client.disconnect().await;
            self.sleep_disk(disk, &session, self.host.get_incarnation()).await;
            for snapshot in self.host.get_client().list_snapshots(&format_disk_name(disk)).await?.snapshots {
                self.read_back_snapshot(disk, snapshot.name).await?;
            }
            anyhow::Ok(())
        };
        match timeout(PROGRESS_TIMEOUT, read_back).await.context("timeout").flatten() {
            Ok(()) => self.stream.add_count("read_back_disk"),
            Err(error) => self.stream.report_problem(format!("cannot read back disk {disk}: {error:#}")),
        }
    }
}
