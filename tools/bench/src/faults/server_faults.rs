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
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_dev_cluster::{LogServer, ZONES};
use wakedisk_format::{LogDescriptor, LogId, LogState, decode_object, keys};
use wakedisk_store::{Backend, MAX_KEYS_PER_REQUEST};

use super::host_faults::{KILL_NOTICE_PERIOD, KillNotices, choose_fault_duration};
use super::link::{Link, LinkState, relay_connections};
use super::record::RecordStream;

const JOURNAL_FILE_NAME: &str = "segments";
/// The longest wait for the kill of a host, with which a zone is lost.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(20);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// A host publishes a group within about this time after it has opened its streams.
const PUBLICATION_DELAY: Duration = Duration::from_secs(1);
/// Within this time, each relay notices that it must close its connection.
const RESET_DURATION: Duration = Duration::from_millis(100);
/// Within this time, a killed host is usually taken over.
const TAKEOVER_DURATION: Duration = Duration::from_secs(6);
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

/// What happens to the journal of a killed server.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Damage {
    None,
    Erasure,
    Rollback,
    Corruption,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scope {
    Zone,
    /// The last batches of the host miss this many of the other zones, of which one then stays silent during the takeover.
    ZoneWithHost {
        lagging_zone_count: usize,
    },
    AllZonesWithHost,
}

const CRASHES: [(&str, Damage, Scope); 8] = [
    ("log_server_kill", Damage::None, Scope::Zone),
    ("log_server_erasure", Damage::Erasure, Scope::Zone),
    ("log_server_rollback", Damage::Rollback, Scope::Zone),
    ("log_server_corruption", Damage::Corruption, Scope::Zone),
    ("log_server_erasure_with_host", Damage::Erasure, Scope::ZoneWithHost { lagging_zone_count: 1 }),
    ("log_server_erasure_with_host", Damage::Erasure, Scope::ZoneWithHost { lagging_zone_count: 2 }),
    ("log_server_rollback_with_host", Damage::Rollback, Scope::ZoneWithHost { lagging_zone_count: 1 }),
    ("log_server_kill_of_all_with_host", Damage::None, Scope::AllZonesWithHost),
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
    async fn damage_journal(&self, damage: Damage) -> Result<()> {
        let path = self.get_journal_path();
        match damage {
            Damage::None => Ok(()),
            Damage::Erasure => self.server.destroy(),
            Damage::Rollback => Ok(tokio::fs::rename(self.get_copy_path(), path).await?),
            Damage::Corruption => tokio::task::spawn_blocking(move || corrupt_file(path)).await?,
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
    kill_notices: KillNotices,
    _relays: JoinSet<Result<()>>,
}

impl<'a> ServerFaults<'a> {
    pub async fn start(servers: &'a [LogServer], backend: Box<dyn Backend>, kill_notices: KillNotices) -> Result<Self> {
        let (mut relayed_servers, mut relays) = (Vec::new(), JoinSet::new());
        for server in servers {
            let (listener, link) = (TcpListener::bind("127.0.0.1:0").await?, Link::new(LinkState::Connected));
            let (url, server_url, relay_link) =
                (format!("tcp://{}", listener.local_addr()?), server.get_url(), link.clone());
            relays.spawn(async move { relay_connections(listener, &server_url, &relay_link, Arc::default()).await });
            relayed_servers.push(RelayedServer { server, url, link });
        }
        Ok(Self { servers: relayed_servers, backend, kill_notices, _relays: relays })
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.url.clone()).collect()
    }

    fn set_link_states(&self, zones: &[&str], state: LinkState) {
        let servers = self.servers.iter().filter(|server| zones.contains(&server.server.zone()));
        servers.for_each(|server| _ = server.link.send_replace(state));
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

    /// Returns the groups that a takeover may still read, once with each selected member's URL, or `None` if a fault of the store prevents that.
    async fn list_groups(&self, is_selected: impl Fn(&str) -> bool) -> Option<BTreeSet<(LogId, u32, String)>> {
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
            for group in descriptor.server_groups.into_iter().filter(|_| !is_recovered) {
                let selected = group.members.into_iter().filter(|member| is_selected(&member.url));
                groups.extend(selected.map(|member| (log_id, group.number, member.url)));
            }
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
        for crash in crashes.into_iter().cycle().take_while(|_| !stop.is_cancelled()) {
            let mut damaged_groups = injector.inject_crash(crash).await?;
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

    /// Returns false if no host is about to be killed.
    async fn wait_for_kill_notice(&self) -> bool {
        let mut notices = self.faults.kill_notices.subscribe();
        matches!(self.stop.run_until_cancelled(timeout(TRIGGER_TIMEOUT, notices.recv())).await, Some(Ok(_)))
    }

    /// Discards the bytes that `lagging_zones` have not received, and partitions `silent_zone` during the takeover.
    async fn end_lag(&self, lagging_zones: &[&str], silent_zone: &str) {
        self.faults.set_link_states(lagging_zones, LinkState::Refusing);
        sleep(RESET_DURATION).await;
        self.faults.set_link_states(lagging_zones, LinkState::Connected);
        self.faults.set_link_states(&[silent_zone], LinkState::Blocked);
        self.stop.run_until_cancelled(sleep(TAKEOVER_DURATION)).await;
        self.faults.set_link_states(&[silent_zone], LinkState::Connected);
    }

    /// Returns the groups that have lost a member.
    async fn inject_crash(
        &mut self,
        (name, damage, scope): (&str, Damage, Scope),
    ) -> Result<BTreeSet<(LogId, u32, String)>> {
        let servers = match scope {
            Scope::AllZonesWithHost => self.faults.servers.iter().collect(),
            _ => self.faults.choose_servers(1, &mut self.random),
        };
        let duration = choose_fault_duration(&mut self.random) / if scope == Scope::Zone { 2 } else { 20 };
        if damage == Damage::Rollback {
            try_join_all(servers.iter().map(|server| server.copy_journal())).await?;
        }
        if !self.wait_for_interval().await || scope != Scope::Zone && !self.wait_for_kill_notice().await {
            return Ok(BTreeSet::new());
        }
        let other_zones = Vec::from_iter(ZONES.into_iter().filter(|zone| *zone != servers[0].server.zone()));
        let lagging_zones = match scope {
            Scope::ZoneWithHost { lagging_zone_count } => &other_zones[..lagging_zone_count],
            _ => &[],
        };
        self.faults.set_link_states(lagging_zones, LinkState::Blocked);
        sleep(KILL_NOTICE_PERIOD).await;
        servers.iter().for_each(|server| server.server.get_process().kill());
        self.record_fault(name, &servers, duration);
        let end_lag = async {
            if !lagging_zones.is_empty() {
                self.end_lag(lagging_zones, other_zones[1]).await;
            }
        };
        let restart_servers = async {
            try_join_all(servers.iter().map(|server| server.damage_journal(damage))).await?;
            self.stop.run_until_cancelled(sleep(duration)).await;
            try_join_all(servers.iter().map(|server| server.server.restart())).await
        };
        // A listing after the restart only adds intact groups, for which the next crash waits needlessly.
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
        let (result, (), groups) =
            tokio::join!(restart_servers, end_lag, self.stop.run_until_cancelled(list_damaged_groups));
        result.map(|_| groups.unwrap_or_default())
    }
}
