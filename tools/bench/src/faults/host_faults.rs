//! Faults of one host's process, cache and network.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use az::StrictAs;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, broadcast};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use wakedisk_api::GcRequest;

use super::fencing::race_takeover;
use super::link::{Link, LinkState};
use super::machine::{LoadArgs, SupervisedHost};
use super::record::{Entry, RecordStream};
use super::rollout::Rollout;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for the host to start a recovery.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(15);
const CORRUPTION_COUNT_PER_FILE: usize = 20_000;

/// A receiver learns of a kill of a host `KILL_NOTICE_PERIOD` in advance, so that a zone can be lost with it.
pub type KillNotices = broadcast::Sender<()>;
pub const KILL_NOTICE_PERIOD: Duration = Duration::from_millis(200);

pub struct Links {
    /// From other hosts to this host's API.
    pub peers: Link,
    pub store: Link,
    /// Notified when `peers` carries a request for a share of another host's takeover.
    pub share_requests: Arc<Notify>,
    pub kill_notices: KillNotices,
}

impl Links {
    pub fn set_states(&self, peer_state: LinkState, store_state: LinkState) {
        self.peers.send_replace(peer_state);
        self.store.send_replace(store_state);
    }
}

#[derive(Debug, Clone, Copy)]
enum HostFault {
    /// Also deletes the write journals and the cache. The guests of every other kill must continue.
    Destroy,
    Kill,
    /// A kill, and another while the next process resumes the disks.
    KillDuringResumption,
    KillDuringRecovery,
    KillDuringGc,
    PauseDuringRecovery,
    Pause,
    GracefulRestart,
    PeerPartition,
    /// A partition from both the peers and the store. Nobody can ask the host to sleep a disk, so its guests become
    /// stale holders.
    Isolation(LinkState),
    CacheCorruption,
    CacheDeletion,
}

/// Each round injects these in a random order.
const ROUND: [(HostFault, &str); 15] = [
    (HostFault::Destroy, "kill_and_delete_cache"),
    (HostFault::Destroy, "kill_and_delete_cache"),
    (HostFault::Kill, "kill"),
    (HostFault::KillDuringResumption, "kill_during_resumption"),
    (HostFault::KillDuringRecovery, "kill_during_recovery"),
    (HostFault::KillDuringGc, "kill_during_gc"),
    (HostFault::PauseDuringRecovery, "pause_during_recovery"),
    (HostFault::Pause, "pause"),
    (HostFault::Pause, "pause"),
    (HostFault::GracefulRestart, "graceful_restart"),
    (HostFault::PeerPartition, "peer_partition"),
    (HostFault::Isolation(LinkState::Blocked), "isolation"),
    (HostFault::Isolation(LinkState::Refusing), "isolation"),
    (HostFault::CacheCorruption, "cache_corruption"),
    (HostFault::CacheDeletion, "cache_deletion"),
];

const SHARE_FAULTS: [(HostFault, &str); 4] = [
    (HostFault::Kill, "kill_during_share"),
    (HostFault::Pause, "pause_during_share"),
    (HostFault::PeerPartition, "peer_partition_during_share"),
    (HostFault::Isolation(LinkState::Blocked), "isolation_during_share"),
];
/// The ways in which the last process of the previous release ends.
const RELEASE_FAULTS: [(HostFault, &str); 3] = [
    (HostFault::GracefulRestart, "restart_into_new_release"),
    (HostFault::GracefulRestart, "restart_into_new_release"),
    (HostFault::Kill, "crash_into_new_release"),
];
/// A share takes a GET and then a PUT, or about 220 ms on the standard store.
const MAX_SHARE_FAULT_DELAY_MS: u64 = 200;
/// About the time from a start until the disks are resumed, on the standard store.
const MAX_RESUMPTION_MS: u64 = 2000;

/// Returns a duration around the default lease (2.5 s), or in one case of five beyond the failure timeout (10 s).
pub fn choose_fault_duration(random: &mut StdRng) -> Duration {
    let range = if random.random_bool(0.2) { 11_000..22_000 } else { 300..7_000 };
    Duration::from_millis(random.random_range(range))
}

/// Overwrites single bytes with random ones, and blocks with other blocks. Returns whether the cache had any data.
fn corrupt_cache(files: Vec<File>) -> bool {
    let mut has_corrupted = false;
    for file in files {
        let block_count = file.metadata().map_or(0, |metadata| metadata.len() / 4096);
        let choose_offset = || rand::random_range(0..block_count) * 4096;
        let mut block = [0; 4096];
        for _ in 0..CORRUPTION_COUNT_PER_FILE.min(block_count.strict_as::<usize>() / 4) {
            let byte_result = file.write_all_at(&[rand::random()], choose_offset() + rand::random_range(0..4096));
            let block_result = file
                .read_exact_at(&mut block, choose_offset())
                .and_then(|()| file.write_all_at(&block, choose_offset()));
            has_corrupted |= byte_result.is_ok() && block_result.is_ok();
        }
    }
    has_corrupted
}

/// Returns whether the host began to recover a log within `TRIGGER_TIMEOUT`.
async fn wait_for_recovery(host: &SupervisedHost) -> bool {
    let find_line = || {
        let log = host.host.get_process().read_log_tail();
        log.lines().rfind(|line| line.contains("recovering log")).map(str::to_owned)
    };
    let old_line = find_line();
    let poll_log = async {
        while find_line().is_none_or(|line| Some(&line) == old_line.as_ref()) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TRIGGER_TIMEOUT, poll_log).await.is_ok()
}

/// Injects one fault at a time until `stop`, and leaves the host running.
pub async fn inject_host_faults(
    host: &SupervisedHost,
    links: &Links,
    stream: &RecordStream,
    load: &LoadArgs,
    rollout: Option<&Rollout>,
    seed: u64,
    stop: &CancellationToken,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let wait = async |duration| stop.run_until_cancelled(sleep(duration)).await.is_some();
    let mut faults = Vec::new();
    loop {
        let interval = load.host_fault_interval.mul_f64(random.random_range(0.2..1.8));
        if !inject_share_faults(host, links, stream, load.share_fault_percent, interval, stop).await? {
            break;
        }
        if let Some(status) = host.host.get_process().get_exit_status() {
            let log = host.host.get_process().read_log_tail();
            stream.report_problem(format!("{} exited by itself ({status}):\n{log}", host.name()));
            host.restart().await?;
        }
        // These do not use the seed, so the sequence of the other faults does not depend on them.
        let is_previous_release = host.runs_previous_release(host.get_incarnation());
        if let Some(rollout) = rollout.filter(|rollout| is_previous_release && rollout.is_due()) {
            rollout.install_current_release()?;
            host.mark_release_installed();
            let fault = RELEASE_FAULTS[rand::random_range(0..RELEASE_FAULTS.len())];
            apply_fault(host, links, stream, fault, Duration::ZERO, stop).await?;
            stream.add_count("finished_rollout");
            continue;
        }
        if !is_previous_release && rand::random_ratio(load.race_percent, 100) {
            race_takeover(host, links, stream).await;
        }
        if !is_previous_release && rand::random_ratio(load.upgrade_percent, 100) {
            tracing::info!(host = host.name(), name = "upgrade", "fault");
            stream.add_count("fault_upgrade");
            host.upgrade(stream).await?;
        }
        if faults.is_empty() {
            faults = ROUND.to_vec();
            faults.shuffle(&mut random);
        }
        let (fault, name) = faults.pop().expect("ROUND is not empty");
        let duration = choose_fault_duration(&mut random);
        let trigger_delay = Duration::from_millis(random.random_range(0..3000));
        // Dropping this future would stop the pass.
        let mut gc_pass = std::pin::pin!(host.get_client().collect_garbage(GcRequest::default(), drop));
        let is_applicable = match fault {
            HostFault::KillDuringGc => timeout(trigger_delay, &mut gc_pass).await.is_err(),
            HostFault::KillDuringRecovery | HostFault::PauseDuringRecovery => {
                stop.run_until_cancelled(wait_for_recovery(host)).await == Some(true) && wait(trigger_delay).await
            }
            HostFault::CacheCorruption => {
                let files = host.host.open_cache_files();
                tokio::task::spawn_blocking(move || corrupt_cache(files)).await?
            }
            _ => true,
        };
        if !is_applicable {
            continue;
        }
        apply_fault(host, links, stream, (fault, name), duration, stop).await?;
    }
    Ok(())
}

async fn apply_fault(
    host: &SupervisedHost,
    links: &Links,
    stream: &RecordStream,
    (fault, name): (HostFault, &str),
    duration: Duration,
    stop: &CancellationToken,
) -> Result<()> {
    let wait = async |duration| stop.run_until_cancelled(sleep(duration)).await;
    tracing::info!(host = host.name(), name, ?duration, "fault");
    stream.append_and_wait(Entry::Count(format!("fault_{name}"))).await;
    match fault {
        HostFault::Destroy
        | HostFault::Kill
        | HostFault::KillDuringResumption
        | HostFault::KillDuringRecovery
        | HostFault::KillDuringGc => {
            if links.kill_notices.send(()).is_ok() {
                sleep(KILL_NOTICE_PERIOD).await;
            }
            if matches!(fault, HostFault::Destroy) {
                host.kill();
                host.host.wipe_cache()?;
            } else {
                host.crash();
            }
            wait(duration / 4).await;
            if matches!(fault, HostFault::KillDuringResumption) {
                // The next start kills this process, whether or not it is ready.
                drop(
                    timeout(Duration::from_millis(rand::random_range(0..MAX_RESUMPTION_MS)), host.host.restart()).await,
                );
            }
            host.restart().await?;
        }
        HostFault::Pause | HostFault::PauseDuringRecovery => {
            host.host.pause()?;
            wait(duration).await;
            host.host.resume()?;
        }
        HostFault::GracefulRestart => {
            host.terminate(stream).await;
            host.restart().await?;
        }
        HostFault::PeerPartition => {
            links.peers.send_replace(LinkState::Blocked);
            wait(duration).await;
            links.peers.send_replace(LinkState::Connected);
        }
        HostFault::Isolation(state) => {
            links.set_states(state, state);
            wait(duration).await;
            links.set_states(LinkState::Connected, LinkState::Connected);
        }
        HostFault::CacheCorruption => {}
        HostFault::CacheDeletion => {
            // Without truncation, the host would keep reading the deleted files through its descriptors.
            host.host.open_cache_files().iter().try_for_each(|file| file.set_len(0))?;
            host.host.wipe_cache()?;
        }
    }
    Ok(())
}

/// Waits for `interval`, and injects a fault after `percent` of the requests for a share meanwhile. It does not use
/// the seed, so the sequence of the other faults does not depend on `percent`. Returns false after `stop`.
async fn inject_share_faults(
    host: &SupervisedHost,
    links: &Links,
    stream: &RecordStream,
    percent: u32,
    interval: Duration,
    stop: &CancellationToken,
) -> Result<bool> {
    let end = Instant::now() + interval;
    while let Some(Ok(())) = stop.run_until_cancelled(timeout_at(end, links.share_requests.notified())).await {
        if rand::random_ratio(percent, 100) && host.host.get_process().get_exit_status().is_none() {
            sleep(Duration::from_millis(rand::random_range(0..MAX_SHARE_FAULT_DELAY_MS))).await;
            let fault = SHARE_FAULTS[rand::random_range(0..SHARE_FAULTS.len())];
            let duration = choose_fault_duration(&mut StdRng::from_rng(&mut rand::rng()));
            apply_fault(host, links, stream, fault, duration, stop).await?;
        }
    }
    Ok(!stop.is_cancelled())
}
