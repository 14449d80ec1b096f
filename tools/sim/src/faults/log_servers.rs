//! Faults of the log servers. Only one zone ever loses synced data, and each seed stays within what a takeover survives
//! without an operator. Audits also go beyond that, where a takeover may wait but must not lose a flush.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{LogDescriptor, LogId, LogState, ServerGroup};
use wakedisk_log_protocol::{Incarnation, LogServerError, Request, StreamId};
use wakedisk_log_server::{MemoryStorage, StorageOperation};
use wakedisk_test_support::{LogFault, LogServerConnections, LogServerOptions, LogServers, TestLogServer};

use super::zones::list_descriptors;
use super::{Network, crash_host, draw_fault_duration};
use crate::scenario::vary_weights;
use crate::world::World;
use crate::{MAX_DELAY_MILLISECONDS, Process, Random};

const LOSSY_ZONE: &str = "zone-1";
const KIB: u64 = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ServerFault {
    Pause,
    SlowSyncs,
    /// The requests of one host, or of all, to one or to all servers fail in one way.
    Disruption,
    Restart,
    DiskFailure,
    /// Every server and every host loses power.
    TotalPowerLoss,
    Wipe,
    Rollback,
    Corruption,
    /// The servers of `LOSSY_ZONE` never answer again, and a host crashes with them.
    ZoneDestruction,
}

impl ServerFault {
    const DELAYS: &[(Self, u32)] = &[(Self::Disruption, 4), (Self::Pause, 2), (Self::SlowSyncs, 2)];
    /// In any zone.
    const RESTARTS: &[(Self, u32)] = &[(Self::Restart, 4), (Self::DiskFailure, 2), (Self::TotalPowerLoss, 1)];
    /// Only in `LOSSY_ZONE`. A takeover after one of these and a restart in another zone can need an operator.
    const LOSSES: &[(Self, u32)] =
        &[(Self::Rollback, 3), (Self::Wipe, 2), (Self::Corruption, 3), (Self::Restart, 1), (Self::ZoneDestruction, 1)];
}

/// A fault of the requests to the server `server_index`, from the process `host_index` or from all.
struct Rule {
    server_index: usize,
    host_index: Option<usize>,
    fault: LogFault,
    is_over: CancellationToken,
}

/// The log servers of one seed.
pub struct ServerFleet {
    pub servers: LogServers,
    has_lossy_zone: bool,
    fault_weights: Vec<(ServerFault, u32)>,
    latency_milliseconds: std::ops::Range<u64>,
    request_fault_probability: f64,
    rules: Mutex<Vec<Rule>>,
    /// Earlier disks of the servers of `LOSSY_ZONE`, with the server's index.
    images: Mutex<Vec<(usize, MemoryStorage)>>,
    destroyed_indexes: Mutex<BTreeSet<usize>>,
    /// The numbers of the batches that a fault has not kept from each stream.
    delivered_batches: Mutex<BTreeSet<(Incarnation, u64)>>,
}

impl ServerFleet {
    pub fn generate(random: &Random) -> Self {
        let capacity_bytes = random.choose(&[1 << 10, 8 << 10, 64 << 10, 64 << 10]) * KIB;
        let options = LogServerOptions { capacity_bytes, max_log_bytes: capacity_bytes / 2, segment_size: 64 << 10 };
        let has_lossy_zone = random.draw_bool(0.5);
        let other_faults = if has_lossy_zone { ServerFault::LOSSES } else { ServerFault::RESTARTS };
        let fleet = Self {
            servers: LogServers::with_options(random.choose(&[3, 3, 4, 6]), random.draw_u64(), options),
            has_lossy_zone,
            fault_weights: vary_weights(random, &[other_faults, ServerFault::DELAYS].concat()),
            latency_milliseconds: random.choose(&[1..2, 1..10, 1..10, 1..200]),
            request_fault_probability: random.choose(&[0.0, 0.0, 0.002, 0.03]),
            rules: Mutex::default(),
            images: Mutex::default(),
            destroyed_indexes: Mutex::default(),
            delivered_batches: Mutex::default(),
        };
        tracing::info!(?options, has_lossy_zone, ?fleet.fault_weights, ?fleet.latency_milliseconds, "log servers start");
        fleet.save_images();
        fleet
    }

    fn list_lossy_indexes(&self) -> Vec<usize> {
        (0..self.servers.0.len()).filter(|index| self.servers.0[*index].get_zone() == LOSSY_ZONE).collect()
    }

    fn save_images(&self) {
        let copy_image = |index: usize| (index, self.servers.0[index].copy_image());
        self.images.lock().extend(self.list_lossy_indexes().into_iter().map(copy_image));
    }

    /// Prefers recent images, which still have the streams that are in use.
    fn choose_image(&self, random: &Random, server_index: usize) -> MemoryStorage {
        let images = self.images.lock();
        let images = Vec::from_iter(images.iter().rev().filter(|(index, _)| *index == server_index));
        images[az::strict_cast::<_, usize>(random.draw_log_uniform(0..images.len() as u64))].1.clone()
    }

    fn add_rule(&self, server_index: usize, host_index: Option<usize>, fault: LogFault, is_over: &CancellationToken) {
        let mut rules = self.rules.lock();
        rules.retain(|rule| !rule.is_over.is_cancelled());
        rules.push(Rule { server_index, host_index, fault, is_over: is_over.clone() });
    }

    fn record_request(&self, request: &Request, fault: Option<&LogFault>) {
        if let Request::Append { incarnation, batch, .. } = request
            && !matches!(fault, Some(LogFault::LoseRequest | LogFault::Refuse(_) | LogFault::RefuseSend(_)))
        {
            self.delivered_batches.lock().insert((*incarnation, batch.number));
        }
    }

    /// Rule `ShrinkOnlyToCompleteMembers`. A takeover rarely reads only the member that lacks a batch, so this checks the swap.
    pub fn check_removed_members(&self, old: &LogDescriptor, new: &LogDescriptor) -> anyhow::Result<()> {
        let has_shrunk = |group: &&ServerGroup| {
            old.server_groups.iter().any(|old| old.number == group.number && old.members.len() > group.members.len())
        };
        let delivered_batches = self.delivered_batches.lock();
        for ServerGroup { number, members, floor, end } in new.server_groups.iter().filter(has_shrunk) {
            for member in members {
                let missing =
                    (*floor..*end).find(|batch| !delivered_batches.contains(&(member.incarnation.into(), *batch)));
                anyhow::ensure!(
                    missing.is_none(),
                    "group {number} shrank although {} lacks batch {missing:?}",
                    member.url
                );
            }
        }
        Ok(())
    }

    fn choose_request_fault(
        &self,
        world: &World,
        server_index: usize,
        host_index: usize,
        request: &Request,
    ) -> Option<LogFault> {
        let is_match = |rule: &&Rule| {
            rule.server_index == server_index
                && rule.host_index.is_none_or(|index| index == host_index)
                && !rule.is_over.is_cancelled()
        };
        if self.destroyed_indexes.lock().contains(&server_index) {
            return Some(LogFault::LoseRequest);
        } else if let Some(rule) = self.rules.lock().iter().find(is_match) {
            // A stream that is opened on the wrong server is lost once the route is right again.
            let may_lose_stream = self.has_lossy_zone && self.list_lossy_indexes() == [server_index];
            let loses_stream = matches!((&rule.fault, request), (LogFault::Misroute(_), Request::Open { .. }));
            return (may_lose_stream || !loses_stream).then(|| rule.fault.clone());
        } else if world.faults_stopped.is_cancelled() || !world.random.draw_bool(self.request_fault_probability) {
            return None;
        }
        let delay = world.random.draw_duration(1..MAX_DELAY_MILLISECONDS);
        Some(world.random.choose(&[
            LogFault::RefuseSend(LogServerError::Unavailable("injected full buffer".into())),
            LogFault::LoseRequest,
            LogFault::LoseResponse,
            LogFault::FailThenApply(delay),
            LogFault::DelayRequest(delay),
            LogFault::DelayResponse(delay),
        ]))
    }
}

/// Returns the connections of the next host process. A partition of its `network` may or may not include them.
pub fn connect_log_servers(
    world: &Arc<World>,
    process: &Process,
    network: &Arc<Network>,
) -> Option<LogServerConnections> {
    let fleet = world.log_servers.as_ref()?;
    let (connections, host_index) = (fleet.servers.connect(process), world.hosts.lock().len());
    for (server_index, connection) in connections.0.iter().enumerate() {
        let (network, world) = (world.random.draw_bool(0.4).then(|| network.clone()), Arc::downgrade(world));
        connection.set_latency(fleet.latency_milliseconds.clone());
        connection.set_interceptor(move |request| {
            let world = world.upgrade()?;
            let fleet = world.log_servers.as_ref()?;
            let fault = match network.as_ref().is_some_and(|network| network.is_partitioned()) {
                true => Some(LogFault::LoseRequest),
                false => fleet.choose_request_fault(&world, server_index, host_index, request),
            };
            fleet.record_request(request, fault.as_ref());
            fault
        });
    }
    Some(connections)
}

pub async fn inject_server_faults(world: &Arc<World>) {
    let Some(fleet) = &world.log_servers else { return };
    loop {
        for _ in 0..4 {
            sleep(world.random.draw_duration(0..world.scenario.fault_interval_milliseconds)).await;
            fleet.save_images();
        }
        world.tasks.spawn(inject_server_fault(world.clone()));
    }
}

async fn inject_server_fault(world: Arc<World>) {
    let (fleet, random) = (world.log_servers.as_ref().expect("the seed has log servers"), &world.random);
    let (fault, duration) = (random.choose_weighted(&fleet.fault_weights), draw_fault_duration(random));
    let index = match fleet.has_lossy_zone && ServerFault::DELAYS.iter().all(|(delay, _)| *delay != fault) {
        true => random.choose(&fleet.list_lossy_indexes()),
        false => random.draw(0..fleet.servers.0.len()),
    };
    let server = &fleet.servers.0[index];
    let record = |name| world.recorder.record_event(name, (server.get_url(), duration));
    match fault {
        ServerFault::Pause => {
            record("fault.server_pause");
            server.pause();
            world.wait_during_faults(duration).await;
            server.resume();
        }
        ServerFault::SlowSyncs => {
            record("fault.server_slow_syncs");
            server.set_sync_time(random.draw_duration(2..3000));
            world.wait_during_faults(duration).await;
            server.set_sync_time(Duration::from_millis(1));
        }
        ServerFault::Disruption => disrupt_servers(&world, fleet, index, duration).await,
        ServerFault::Restart => {
            delay_syncs(&world, std::slice::from_ref(server)).await;
            record("fault.server_restart");
            random.choose(&[TestLogServer::stop, TestLogServer::kill, TestLogServer::lose_power])(server);
            world.wait_during_faults(duration / 4).await;
            server.start();
        }
        ServerFault::DiskFailure if server.get_status().is_none() => {}
        ServerFault::DiskFailure => {
            record("fault.server_disk_failure");
            let failed_operation = random.choose(&[StorageOperation::Write, StorageOperation::Sync]);
            let mut has_failed = false;
            let should_fail =
                move |operation| operation == failed_operation && !std::mem::replace(&mut has_failed, true);
            server.get_storage().inject_failures(should_fail);
            world.wait_during_faults(duration / 4).await;
            server.restart();
        }
        ServerFault::TotalPowerLoss => lose_all_power(&world, fleet, duration / 4).await,
        ServerFault::Wipe => {
            record("fault.server_wipe");
            server.wipe();
        }
        ServerFault::Rollback => {
            record("fault.server_rollback");
            server.restore_image(&fleet.choose_image(random, index));
        }
        ServerFault::Corruption => {
            record("fault.server_corruption");
            server.corrupt_random_blocks(random.choose(&[1, 10, 300]));
        }
        ServerFault::ZoneDestruction => {
            record("fault.server_zone_destruction");
            fleet.destroyed_indexes.lock().extend(fleet.list_lossy_indexes());
            if let Some(host) = world.choose_host() {
                crash_host(&world, &host, duration / 4).await;
            }
        }
    }
}

/// Lets unsynced writes accumulate.
async fn delay_syncs(world: &World, servers: &[TestLogServer]) {
    let delay = world.random.draw_duration(0..300);
    servers.iter().for_each(|server| server.set_sync_time(delay.mul_f64(world.random.choose(&[0.01, 0.5, 2.0]))));
    world.wait_during_faults(delay).await;
    servers.iter().for_each(|server| server.set_sync_time(Duration::from_millis(1)));
}

async fn lose_all_power(world: &Arc<World>, fleet: &ServerFleet, duration: Duration) {
    delay_syncs(world, &fleet.servers.0).await;
    world.recorder.record_event("fault.total_power_loss", duration);
    fleet.servers.0.iter().for_each(TestLogServer::lose_power);
    let draw_downtime = || duration.mul_f64(world.random.draw(0.0..1.0));
    let restart_server = async |server: &TestLogServer| {
        world.wait_during_faults(draw_downtime()).await;
        server.start();
    };
    let hosts = world.get_running_hosts();
    let host_restarts = futures::future::join_all(hosts.iter().map(|host| crash_host(world, host, draw_downtime())));
    futures::join!(host_restarts, futures::future::join_all(fleet.servers.0.iter().map(restart_server)));
}

async fn disrupt_servers(world: &World, fleet: &ServerFleet, server_index: usize, duration: Duration) {
    let (random, is_over) = (&world.random, CancellationToken::new());
    let host_index = random.draw_bool(0.6).then(|| {
        let (host, hosts) = (world.choose_host(), world.hosts.lock());
        hosts.iter().position(|other| host.as_ref().is_some_and(|host| Arc::ptr_eq(host, other))).unwrap_or(0)
    });
    let faults = [
        ("fault.server_partition", LogFault::LoseRequest),
        ("fault.server_partition", LogFault::LoseResponse),
        ("fault.server_partition", LogFault::Hold(is_over.clone())),
        ("fault.server_partition", LogFault::HoldResponse(is_over.clone())),
        ("fault.server_partition", LogFault::Refuse(LogServerError::Unavailable("injected reset".into()))),
        ("fault.server_misrouting", LogFault::Misroute(random.choose(&fleet.servers.0))),
    ];
    let (fault_index, is_total) = (random.draw(0..faults.len()), random.draw_bool(0.3));
    let (name, fault) = &faults[fault_index];
    world.recorder.record_event(name, (fault_index, host_index, (!is_total).then_some(server_index), duration));
    for index in (0..fleet.servers.0.len()).filter(|index| is_total || *index == server_index) {
        fleet.add_rule(index, host_index, fault.clone(), &is_over);
    }
    world.wait_during_faults(duration).await;
    is_over.cancel();
}

/// What happens to a copy of the servers while all hosts are destroyed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyDamage {
    None,
    /// A takeover must succeed.
    Survivable,
    /// `LOSSY_ZONE` loses data and other servers restart, so a takeover may wait.
    Excessive,
}

/// Returns connections of `process` to a copy of the servers.
pub fn connect_server_copy(world: &World, process: &Process, damage: CopyDamage) -> Option<LogServerConnections> {
    let (fleet, random) = (world.log_servers.as_ref()?, &world.random);
    let servers = LogServers(fleet.servers.0.iter().map(TestLogServer::copy).collect());
    let connections = servers.connect(process);
    connections.0.iter().for_each(|connection| connection.set_latency(random.choose(&[1..2, 1..2, 1..300])));
    fleet.destroyed_indexes.lock().iter().for_each(|index| connections.0[*index].set_partitioned(true));
    let is_included =
        |is_survivable: bool| damage == CopyDamage::Excessive || damage == CopyDamage::Survivable && is_survivable;
    if is_included(fleet.has_lossy_zone) {
        for index in fleet.list_lossy_indexes() {
            match random.draw(0..5) {
                0 => servers.0[index].wipe(),
                1 => connections.0[index].set_partitioned(true),
                2 => servers.0[index].corrupt_random_blocks(random.choose(&[10, 300])),
                _ => servers.0[index].restore_image(&fleet.choose_image(random, index)),
            }
        }
    }
    if is_included(!fleet.has_lossy_zone) {
        let probability = random.choose(&[0.4, 1.0]);
        servers.0.iter().filter(|_| random.draw_bool(probability)).for_each(TestLogServer::restart);
    }
    Some(connections)
}

/// Returns whether a problem that fsck reports is one that the faults of log servers cause.
pub fn match_server_problems(world: &World) -> impl Fn(&str) -> bool + Send + use<> {
    let has_lossy_zone = world.log_servers.as_ref().map(|fleet| fleet.has_lossy_zone);
    move |problem| {
        has_lossy_zone.is_some_and(|has_lossy_zone| {
            problem.contains(" in server group ") || has_lossy_zone && problem.contains("on fewer than two servers")
        })
    }
}

/// Waits until the reachable servers have only streams that an active log lists, or whose descriptor is gone.
pub async fn wait_for_stream_cleanup(world: &World) {
    let Some(fleet) = &world.log_servers else { return };
    if world.get_running_hosts().iter().all(|host| !host.sweeps_streams.load(Relaxed)) {
        return;
    }
    let is_leaked = |stream: &StreamId| {
        let prefix = format!("logs/{}/", LogId::from(stream.log_id));
        list_descriptors(&world.store, &prefix).iter().any(|log| {
            log.state != LogState::Active || log.server_groups.iter().all(|group| group.number != stream.group_number)
        })
    };
    let bucket_id = wakedisk_engine::EngineConfig::default().bucket_id.into();
    for (index, server) in fleet.servers.0.iter().enumerate() {
        while !fleet.destroyed_indexes.lock().contains(&index)
            && let Some(stream) = server.list_streams(bucket_id).into_iter().find(is_leaked)
        {
            tracing::debug!(server = server.get_url(), %stream, "a stream is not yet deleted");
            sleep(Duration::from_secs(1)).await;
        }
    }
}
