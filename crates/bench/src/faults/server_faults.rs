//! Faults of the log servers: zones that are stopped, partitioned, killed, emptied, rolled back or corrupted.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_dev_cluster::{LogServer, ZONES};
use wakedisk_format::{LogDescriptor, LogId, LogState, decode_object, keys};
use wakedisk_store::{Backend, MAX_KEYS_PER_REQUEST};

use super::host_faults::choose_fault_duration;
use super::link::{Link, LinkState, relay_connections};
use super::record::RecordStream;

const JOURNAL_FILE_NAME: &str = "segments";
/// The longest wait for the kill of a host, with which a zone is lost.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(20);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// A host publishes a group within about this time after it has opened its streams.
const PUBLICATION_DELAY: Duration = Duration::from_secs(1);
/// A corruption inverts one byte in each range of this length.
const CORRUPTION_STRIDE: u64 = 256 << 10;

/// A fault after which the servers continue with their state.
#[derive(Debug, Clone, Copy)]
enum Outage {
    Pause,
    Link(LinkState),
}

/// The name, the fault and the number of zones.
const OUTAGES: [(&str, Outage, usize); 6] = [
    ("log_server_pause", Outage::Pause, 1),
    ("log_server_partition", Outage::Link(LinkState::Blocked), 1),
    ("log_server_partition", Outage::Link(LinkState::Refusing), 1),
    ("log_server_partial_partition", Outage::Link(LinkState::PartlyBlocked), 1),
    ("log_server_partial_partition", Outage::Link(LinkState::PartlyBlocked), 3),
    ("log_server_two_zone_pause", Outage::Pause, 2),
];

/// A fault that kills the servers of one zone, or with `AllZones` of every zone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Crash {
    Kill,
    Erasure,
    Rollback,
    Corruption,
    WithHost,
    AllZones,
}

const CRASHES: [(&str, Crash); 6] = [
    ("log_server_kill", Crash::Kill),
    ("log_server_erasure", Crash::Erasure),
    ("log_server_rollback", Crash::Rollback),
    ("log_server_corruption", Crash::Corruption),
    ("log_server_erasure_with_host", Crash::WithHost),
    ("log_server_kill_of_all_with_host", Crash::AllZones),
];

/// A server that hosts reach at `url`, as far as `link` allows.
struct RelayedServer<'a> {
    server: &'a LogServer,
    url: String,
    link: Link,
}

impl RelayedServer<'_> {
    fn get_journal_path(&self) -> PathBuf {
        self.server.get_data_directory().join(JOURNAL_FILE_NAME)
    }

    fn get_copy_path(&self) -> PathBuf {
        self.server.get_data_directory().with_extension("copy")
    }

    fn set_outage(&self, outage: Outage, is_active: bool) -> Result<()> {
        match (outage, is_active) {
            (Outage::Pause, true) => return self.server.get_process().pause(),
            (Outage::Pause, false) => return self.server.get_process().resume(),
            (Outage::Link(state), true) => self.link.send_replace(state),
            (Outage::Link(_), false) => self.link.send_replace(LinkState::Connected),
        };
        Ok(())
    }

    /// The pause makes the copy consistent, like a snapshot of the drive.
    async fn copy_journal(&self) -> Result<()> {
        self.set_outage(Outage::Pause, true)?;
        tokio::fs::copy(self.get_journal_path(), self.get_copy_path()).await.context("cannot copy a journal")?;
        self.set_outage(Outage::Pause, false)
    }

    /// The server must have been killed.
    async fn damage_journal(&self, crash: Crash) -> Result<()> {
        let path = self.get_journal_path();
        match crash {
            Crash::Kill | Crash::AllZones => Ok(()),
            Crash::Erasure | Crash::WithHost => self.server.destroy(),
            Crash::Rollback => Ok(tokio::fs::rename(self.get_copy_path(), path).await?),
            Crash::Corruption => tokio::task::spawn_blocking(move || corrupt_file(path)).await?,
        }
    }
}

/// Spares the first range, without which the server refuses to start.
fn corrupt_file(path: PathBuf) -> Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    for index in 1..file.metadata()?.len() / CORRUPTION_STRIDE {
        let (offset, mut byte) = (index * CORRUPTION_STRIDE + rand::random_range(0..CORRUPTION_STRIDE), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}

/// The log servers of a campaign, each behind a relay.
pub struct ServerFaults<'a> {
    servers: Vec<RelayedServer<'a>>,
    /// Of the campaign's bucket.
    backend: Box<dyn Backend>,
    host_kills: Arc<Notify>,
    _relays: JoinSet<Result<()>>,
}

impl<'a> ServerFaults<'a> {
    /// `host_kills` is notified just after a host is killed.
    pub async fn start(servers: &'a [LogServer], backend: Box<dyn Backend>, host_kills: Arc<Notify>) -> Result<Self> {
        let (mut relayed_servers, mut relays) = (Vec::new(), JoinSet::new());
        for server in servers {
            let (listener, link) = (TcpListener::bind("127.0.0.1:0").await?, Link::new(LinkState::Connected));
            let (url, server_url, relay_link) =
                (format!("tcp://{}", listener.local_addr()?), server.get_url(), link.clone());
            relays.spawn(async move { relay_connections(listener, &server_url, &relay_link, Arc::default()).await });
            relayed_servers.push(RelayedServer { server, url, link });
        }
        Ok(Self { servers: relayed_servers, backend, host_kills, _relays: relays })
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.url.clone()).collect()
    }

    /// In each of `zone_count` zones, chooses all servers or one.
    fn choose_servers(&self, zone_count: usize, random: &mut StdRng) -> Vec<&RelayedServer<'a>> {
        let mut chosen_servers = Vec::new();
        for zone in ZONES.choose_multiple(random, zone_count) {
            let servers = Vec::from_iter(self.servers.iter().filter(|server| server.server.zone() == *zone));
            let count = if random.random() { servers.len() } else { 1 };
            chosen_servers.extend(servers.choose_multiple(random, count));
        }
        chosen_servers
    }

    /// Returns the groups that a takeover may still read, or `None` if a fault of the store prevents that.
    async fn list_groups(&self, is_selected: impl Fn(&str) -> bool) -> Option<BTreeSet<(LogId, u32)>> {
        let read_descriptor = async |log_id| {
            let key = keys::format_descriptor_key(log_id);
            anyhow::Ok((log_id, decode_object::<LogDescriptor>(&key, &self.backend.get(&key, None).await?.bytes)?))
        };
        let read_descriptors = async {
            let markers = self.backend.list(keys::LOG_MARKERS_PREFIX, None, MAX_KEYS_PER_REQUEST).await?.objects;
            try_join_all(
                markers.iter().filter_map(|marker| keys::parse_log_marker_key(&marker.key)).map(read_descriptor),
            )
            .await
        };
        let mut groups = BTreeSet::new();
        for (log_id, descriptor) in timeout(LISTING_TIMEOUT, read_descriptors).await.ok()?.ok()? {
            let is_recovered = matches!(descriptor.state, LogState::Recovered(_));
            let server_groups = descriptor.server_groups.iter().filter(|_| !is_recovered);
            let selected = server_groups.filter(|group| group.members.iter().any(|member| is_selected(&member.url)));
            groups.extend(selected.map(|group| (log_id, group.number)));
        }
        Some(groups)
    }

    /// Injects one fault at a time until `stop`, and leaves every server running.
    pub async fn inject_faults(
        &self,
        stream: &RecordStream,
        mean_interval: Duration,
        seed: u64,
        stop: &CancellationToken,
    ) -> Result<()> {
        let mut injector = Injector { faults: self, stream, mean_interval, stop, random: StdRng::seed_from_u64(!seed) };
        let mut crashes = CRASHES;
        crashes.shuffle(&mut injector.random);
        for (name, crash) in crashes.into_iter().cycle().take_while(|_| !stop.is_cancelled()) {
            let mut damaged_groups = injector.inject_crash(name, crash).await?;
            // The promises cover one lost zone for each group, and a dead host's log can outlast any number of faults.
            while !stop.is_cancelled() {
                injector.inject_outage().await?;
                if let Some(groups) = self.list_groups(|_| true).await {
                    damaged_groups.retain(|group| groups.contains(group));
                }
                if damaged_groups.is_empty() {
                    break;
                }
            }
        }
        Ok(())
    }
}

struct Injector<'a> {
    faults: &'a ServerFaults<'a>,
    stream: &'a RecordStream,
    mean_interval: Duration,
    stop: &'a CancellationToken,
    random: StdRng,
}

impl Injector<'_> {
    /// Returns false after `stop`.
    async fn wait_for_interval(&mut self) -> bool {
        let interval = self.mean_interval.mul_f64(self.random.random_range(0.2..1.8));
        self.stop.run_until_cancelled(sleep(interval)).await.is_some()
    }

    fn record_fault(&self, name: &str, servers: &[&RelayedServer<'_>], duration: Duration) {
        let targets = Vec::from_iter(servers.iter().map(|server| server.server.name()));
        tracing::info!(name, ?targets, ?duration, "fault");
        self.stream.add_count(format!("fault_{name}"));
    }

    async fn inject_outage(&mut self) -> Result<()> {
        let (name, outage, zone_count) = OUTAGES[self.random.random_range(0..OUTAGES.len())];
        let servers = self.faults.choose_servers(zone_count, &mut self.random);
        let duration = choose_fault_duration(&mut self.random);
        if self.wait_for_interval().await {
            self.record_fault(name, &servers, duration);
            servers.iter().try_for_each(|server| server.set_outage(outage, true))?;
            self.stop.run_until_cancelled(sleep(duration)).await;
            servers.iter().try_for_each(|server| server.set_outage(outage, false))?;
        }
        Ok(())
    }

    /// Returns the groups that have lost a member.
    async fn inject_crash(&mut self, name: &str, crash: Crash) -> Result<BTreeSet<(LogId, u32)>> {
        let servers = match crash {
            Crash::AllZones => self.faults.servers.iter().collect(),
            _ => self.faults.choose_servers(1, &mut self.random),
        };
        let duration = choose_fault_duration(&mut self.random) / 2 + PUBLICATION_DELAY;
        if crash == Crash::Rollback {
            try_join_all(servers.iter().map(|server| server.copy_journal())).await?;
        }
        let mut is_due = self.wait_for_interval().await;
        if matches!(crash, Crash::WithHost | Crash::AllZones) {
            let host_kill = timeout(TRIGGER_TIMEOUT, self.faults.host_kills.notified());
            is_due = matches!(self.stop.run_until_cancelled(host_kill).await, Some(Ok(())));
        }
        if !is_due {
            return Ok(BTreeSet::new());
        }
        servers.iter().for_each(|server| server.server.get_process().kill());
        self.record_fault(name, &servers, duration);
        try_join_all(servers.iter().map(|server| server.damage_journal(crash))).await?;
        let restart_servers = async {
            self.stop.run_until_cancelled(sleep(duration)).await;
            try_join_all(servers.iter().map(|server| server.server.restart())).await
        };
        // A listing that a fault of the store delays beyond the restart only adds intact groups.
        let list_damaged_groups = async {
            loop {
                sleep(PUBLICATION_DELAY).await;
                if let Some(groups) =
                    self.faults.list_groups(|url| servers.iter().any(|server| server.url == url)).await
                {
                    return groups;
                }
            }
        };
        let (result, groups) = tokio::join!(restart_servers, self.stop.run_until_cancelled(list_damaged_groups));
        result.map(|_| groups.unwrap_or_default())
    }
}
