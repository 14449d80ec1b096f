//! One machine of a campaign: a host, its guests, and the faults that need no other machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use az::SaturatingAs;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use wakedisk_api::Client;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, Host, StoreAccess, StoreConfig};

use super::guests::{GuestArgs, Guests};
use super::host_faults::{KillNotices, Links, inject_host_faults};
use super::link::{Link, LinkState, relay_connections};
use super::operator::{ApiUrls, Operator, collect_api_urls};
use super::record::{Entry, RecordStream};
use super::rollout::Rollout;

const START_ATTEMPT_COUNT: usize = 60;
const START_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const METRICS_INTERVAL: Duration = Duration::from_millis(500);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// It exceeds any one fault of the store, for which an upgrade waits.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(120);
/// The hosts' counters that show which paths a campaign has reached, and their names in the report.
const COUNTED_METRICS: [(&str, &str); 12] = [
    ("repacked_shares", "repacked_share"),
    ("interim_checkpoints", "interim_checkpoint"),
    ("recoveries", "recovery"),
    ("reattachments", "reattachment"),
    ("resumptions", "resumption"),
    ("journal_overflows", "journal_overflow"),
    ("log_store_fallback_records", "fallback_record"),
    ("log_store_spilled_records", "spilled_record"),
    ("log_server_batches", "log_server_batch"),
    ("log_server_fallback_records", "log_server_fallback_record"),
    ("log_server_failures", "log_server_failure"),
    ("memory_delayed_writes", "delayed_write"),
];

#[derive(Debug, Clone, clap::Args)]
pub struct LoadArgs {
    /// Number of guests on each machine. All machines together should have fewer guests than there are disks
    #[arg(long, value_name = "COUNT", default_value_t = 24)]
    pub guests: usize,
    /// Mean time for which a guest uses a disk
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub session_duration: Duration,
    /// Mean time between the faults of one host
    #[arg(long, value_name = "DURATION", default_value = "12s", value_parser = humantime::parse_duration)]
    pub host_fault_interval: Duration,
    /// Number of operators on each machine, who delete, restore and fork disks of their own through any host
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub operators: usize,
    /// Chance of an extra kill, pause or partition of a host that receives a share of another host's takeover
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub share_fault_percent: u32,
    /// Chance of an upgrade in place before each fault of a host
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub upgrade_percent: u32,
    /// Chance, before each fault of a host, that it is partitioned while a peer takes one of its disks at once
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub race_percent: u32,
    #[command(flatten)]
    pub guest: GuestArgs,
}

/// A host whose guests can tell whether it was stopped on purpose.
pub struct SupervisedHost {
    pub host: Arc<Host>,
    /// Even while a process runs, and odd from just before its stop until the next one is ready.
    incarnation: watch::Sender<u64>,
    /// When the newest incarnation became ready.
    ready_at: Mutex<Instant>,
    /// Odd during an upgrade, which guests must not notice and which therefore keeps the incarnation.
    upgrade_phase: AtomicU64,
    /// The incarnations below this one run the previous release.
    first_current_incarnation: AtomicU64,
    /// The incarnations that were killed and left no write journals.
    killed_incarnations: Mutex<FxHashSet<u64>>,
    /// Those that were killed and left them.
    crashed_incarnations: Mutex<FxHashSet<u64>>,
    /// The attachment id of each disk that a graceful stop left for resumption, with the incarnation that left it.
    suspensions: Mutex<FxHashSet<(String, u64)>>,
    cluster: Cluster,
}

impl SupervisedHost {
    pub async fn start(config: ClusterConfig, extra_args: &[&str], is_previous_release: bool) -> Result<Arc<Self>> {
        let cluster = Cluster::start(ClusterConfig { host_count: 0, ..config }).await?;
        // A host that starts during a store fault may give up.
        let result = cluster.add_host(extra_args).await;
        let host =
            cluster.get_hosts().pop().with_context(|| format!("cannot start a host: {:#?}", result.as_ref().err()))?;
        let host = Arc::new(Self {
            host,
            incarnation: watch::Sender::new(0),
            ready_at: Instant::now().into(),
            upgrade_phase: AtomicU64::new(0),
            first_current_incarnation: AtomicU64::new(if is_previous_release { u64::MAX } else { 0 }),
            killed_incarnations: Mutex::default(),
            crashed_incarnations: Mutex::default(),
            suspensions: Mutex::default(),
            cluster,
        });
        if result.is_err() {
            host.restart().await?;
        }
        Ok(host)
    }

    pub fn name(&self) -> &str {
        self.host.name()
    }

    pub fn get_client(&self) -> &Client {
        self.host.client()
    }

    pub fn get_incarnation(&self) -> u64 {
        *self.incarnation.borrow()
    }

    /// Returns the running incarnation.
    pub async fn wait_until_running(&self) -> u64 {
        *self.incarnation.subscribe().wait_for(|number| number.is_multiple_of(2)).await.expect("self holds the sender")
    }

    pub fn get_ready_time(&self) -> Instant {
        *self.ready_at.lock()
    }

    pub fn has_stopped_since(&self, incarnation: u64) -> bool {
        !incarnation.is_multiple_of(2) || self.get_incarnation() != incarnation
    }

    pub async fn wait_for_stop(&self, incarnation: u64) {
        let _ = self.incarnation.subscribe().wait_for(|&number| number > incarnation & !1).await;
    }

    pub fn runs_previous_release(&self, incarnation: u64) -> bool {
        incarnation < self.first_current_incarnation.load(Ordering::SeqCst)
    }

    /// Records that the next process runs the current release.
    pub fn mark_release_installed(&self) {
        self.first_current_incarnation.store((self.get_incarnation() | 1) + 1, Ordering::SeqCst);
    }

    pub fn get_upgrade_phase(&self) -> u64 {
        self.upgrade_phase.load(Ordering::SeqCst)
    }

    pub fn has_upgraded_since(&self, upgrade_phase: u64) -> bool {
        !upgrade_phase.is_multiple_of(2) || self.get_upgrade_phase() != upgrade_phase
    }

    pub fn was_killed(&self, incarnation: u64) -> bool {
        self.killed_incarnations.lock().contains(&incarnation)
    }

    pub fn has_crashed(&self, incarnation: u64) -> bool {
        self.crashed_incarnations.lock().contains(&(incarnation & !1))
    }

    /// Returns whether the host has stopped since `incarnation`, and kept its write journals each time.
    pub fn has_only_crashed_since(&self, incarnation: u64) -> bool {
        let mut stopped_incarnations = (incarnation & !1..self.get_incarnation()).step_by(2);
        stopped_incarnations.clone().next().is_some() && stopped_incarnations.all(|number| self.has_crashed(number))
    }

    pub fn has_journal(&self, attachment_id: &str) -> bool {
        self.host.list_journals().iter().any(|path| path.file_stem().is_some_and(|stem| stem == attachment_id))
    }

    pub fn has_suspended(&self, attachment_id: &str, incarnation: u64) -> bool {
        self.suspensions.lock().contains(&(attachment_id.to_owned(), incarnation & !1))
    }

    fn record_suspensions(&self) {
        let paths = self.host.list_journals();
        let ids = paths.iter().filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned()));
        self.suspensions.lock().extend(ids.map(|id| (id, self.get_incarnation() & !1)));
    }

    fn mark_stopping(&self) {
        self.incarnation.send_modify(|number| *number |= 1);
    }

    /// Kills the process and deletes its write journals, so that its guests must be refused.
    pub fn kill(&self) {
        self.killed_incarnations.lock().insert(self.get_incarnation() & !1);
        self.mark_stopping();
        self.host.power_off();
    }

    /// Kills only the process, so that its guests must continue. The previous release has no write journals.
    pub fn crash(&self) {
        if self.runs_previous_release(self.get_incarnation()) {
            return self.kill();
        }
        self.crashed_incarnations.lock().insert(self.get_incarnation() & !1);
        self.mark_stopping();
        self.host.kill();
    }

    /// Sends SIGTERM, and reports a problem unless the host exits with status 0 or because it had lost disks.
    pub async fn terminate(&self, stream: &RecordStream) {
        self.mark_stopping();
        let result = self.host.terminate().await;
        self.record_suspensions();
        let log = self.host.get_process().read_log_tail();
        // Background tasks can log after the error that ends the process.
        let last_error = log.lines().rfind(|line| line.starts_with("error: "));
        let has_failed = result.as_ref().is_ok_and(|status| status.code() == Some(1));
        let has_lost_disks = last_error.is_some_and(|line| line.contains("disks were not suspended"));
        if has_failed && has_lost_disks && !log.contains("panicked") {
            stream.add_count("graceful_stop_with_lost_disks");
        } else if !result.as_ref().is_ok_and(|status| status.success()) {
            stream.report_problem(format!("{} did not stop gracefully: {result:?}\n{log}", self.name()));
        }
    }

    /// Replaces the process while its guests stay connected. A successor that starts during a store fault may give up.
    pub async fn upgrade(&self, stream: &RecordStream) -> Result<()> {
        self.upgrade_phase.fetch_add(1, Ordering::SeqCst);
        stream.append_and_wait(Entry::UpgradeStart { time: stream.get_time() }).await;
        let processes = [self.host.get_process(), self.host.spawn_successor(&[])?];
        let wait_for_exit = async {
            while processes.iter().all(|process| process.get_exit_status().is_none()) {
                tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            }
        };
        let has_timed_out = tokio::time::timeout(UPGRADE_TIMEOUT, wait_for_exit).await.is_err();
        let [predecessor, successor] = processes;
        let result = if has_timed_out {
            successor.kill();
            Err(anyhow!("neither process exited within {UPGRADE_TIMEOUT:?}"))
        } else if predecessor.get_exit_status().is_none() {
            stream.add_count("failed_successor");
            Ok(())
        } else {
            let status = self.host.switch_to(successor).await;
            status.and_then(|status| status.success().then_some(()).context(format!("the predecessor's {status}")))
        };
        if let Err(error) = result {
            let log = predecessor.read_log_tail();
            stream.report_problem(format!("the upgrade of {} failed: {error:#}\n{log}", self.name()));
        }
        stream.append(Entry::UpgradeEnd { time: stream.get_time() });
        self.upgrade_phase.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    pub async fn restart(&self) -> Result<()> {
        self.mark_stopping();
        let mut result = self.host.restart().await;
        for _ in 1..START_ATTEMPT_COUNT {
            let Err(error) = &result else { break };
            tracing::warn!(host = self.name(), %error, "retrying the start");
            tokio::time::sleep(START_RETRY_INTERVAL).await;
            result = self.host.restart().await;
        }
        *self.ready_at.lock() = Instant::now();
        self.incarnation.send_modify(|number| *number += 1);
        result
    }

    /// Stops the host gracefully, and reports a problem if any of its processes panicked.
    pub async fn shut_down(&self, stream: &RecordStream) -> Result<()> {
        self.terminate(stream).await;
        let log = std::fs::read(self.cluster.directory().join(self.name()).join("host.log"))?;
        if let Some(line) = String::from_utf8_lossy(&log).lines().find(|line| line.contains("panicked")) {
            stream.report_problem(format!("{} logged: {line}", self.name()));
        }
        Ok(())
    }
}

/// Adds the increments of `COUNTED_METRICS` to the report, but for those just before a process of `host` stops.
async fn count_metrics(host: &SupervisedHost, stream: &RecordStream) -> Result<()> {
    let mut last_counts = FxHashMap::default();
    loop {
        tokio::time::sleep(METRICS_INTERVAL).await;
        let incarnation = host.wait_until_running().await;
        let upgrade_phase = host.get_upgrade_phase();
        let metrics = host.get_client().get_metrics().await.unwrap_or_default();
        if host.has_stopped_since(incarnation) || host.has_upgraded_since(upgrade_phase) {
            continue;
        }
        let pid = host.host.get_process().pid();
        for (metric, name) in COUNTED_METRICS {
            let prefix = format!("wakedisk_{metric}_total ");
            let Some(value) = metrics.lines().find_map(|line| line.strip_prefix(&prefix)) else { continue };
            let count = value.parse::<f64>()?.saturating_as::<u64>();
            let increment = count.saturating_sub(last_counts.insert((pid, metric), count).unwrap_or(0));
            if increment > 0 {
                stream.append(Entry::Sum(name.to_owned(), increment));
            }
        }
    }
}

pub struct Machine {
    pub cluster: ClusterConfig,
    pub store: StoreAccess,
    /// Accepts other hosts' connections to `advertise_url`.
    pub listener: TcpListener,
    pub advertise_url: String,
    pub disk_count: u32,
    pub load: LoadArgs,
    pub rollout: Option<Rollout>,
    pub seed: u64,
    pub kill_notices: KillNotices,
}

impl Machine {
    /// Runs the guests and injects faults until `stop`. Every guest must then commit once more.
    pub async fn run(self, stream: Arc<RecordStream>, stop: CancellationToken) -> Result<()> {
        let Self { cluster, store, listener, advertise_url, disk_count, load, rollout, seed, kill_notices } = self;
        let rollout = rollout.map(Arc::new);
        let links = Links {
            peers: Link::new(LinkState::Connected),
            store: Link::new(LinkState::Connected),
            share_requests: Arc::default(),
            kill_notices,
        };
        let store_listener = TcpListener::bind("127.0.0.1:0").await?;
        let relayed_store =
            StoreAccess { endpoint: format!("http://{}", store_listener.local_addr()?), ..store.clone() };
        let run_host = async {
            let mut config = ClusterConfig { store: StoreConfig::External(relayed_store), ..cluster };
            if let Some(deadline) = load.guest.request_deadline {
                config.host_args.push(format!("--request-deadline={}ms", deadline.as_millis()));
            }
            let host = SupervisedHost::start(config, &["--advertise-url", &advertise_url], rollout.is_some()).await?;
            let guests = Arc::new(Guests::new(host.clone(), stream.clone(), load.guest.clone()));
            let stop_guests = CancellationToken::new();
            let tasks: JoinSet<()> = (0..load.guests)
                .map(|_| {
                    guests.clone().run_guest(disk_count, rollout.clone(), load.session_duration, stop_guests.clone())
                })
                .collect();
            let api_urls = ApiUrls::default();
            let run_operator = |_| Operator::run(host.clone(), stream.clone(), api_urls.clone(), stop_guests.clone());
            let run_operators = async {
                if load.operators > 0 {
                    tokio::select! {
                        _ = join_all((0..load.operators).map(run_operator)) => {}
                        () = collect_api_urls(host.clone(), api_urls.clone()) => {}
                    }
                }
                Ok(())
            };
            let inject_faults = async {
                let _stop_guests = stop_guests.drop_guard_ref();
                inject_host_faults(&host, &links, &stream, &load, rollout.as_deref(), seed, &stop).await
            };
            let run_campaign = async {
                tokio::try_join!(inject_faults, run_operators)?;
                tasks.join_all().await;
                host.shut_down(&stream).await
            };
            let api_url = host.get_client().api_url();
            tokio::select! {
                result = run_campaign => result,
                result = relay_connections(listener, api_url, &links.peers, links.share_requests.clone()) => result,
                result = count_metrics(&host, &stream) => result,
            }
        };
        tokio::select! {
            result = run_host => result,
            result = relay_connections(store_listener, &store.endpoint, &links.store, Arc::default()) => result,
        }
    }
}
