//! Faults of hosts, networks and caches. Each ends after a random time, or when faults stop.

mod log_servers;
mod sweeps;
mod zones;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wakedisk_store::StoreError;

pub use self::log_servers::{
    CopyDamage, ServerFleet, connect_log_servers, connect_server_copy, inject_server_faults, match_server_problems,
    wait_for_stream_cleanup,
};
pub use self::zones::{ZoneLoss, connect_damaged_copy, inject_zone_faults, match_zone_problems};
use crate::MAX_DELAY_MILLISECONDS;
use crate::host::Host;
use crate::scenario::generate_fault_rates;
use crate::store_observer::KeyKind;
use crate::world::World;
use crate::{Connection, Fault, FaultRates, Method, Process, Random, Request};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FaultKind {
    Pause,
    Crash,
    /// Cuts one host off from the store and from its peers.
    Partition,
    /// Affects one host's requests for one kind of object, or for one shard of the store.
    PartialPartition,
    Outage,
    /// Raises one host's fault rates.
    Degradation,
    Cache,
}

impl FaultKind {
    pub const WEIGHTS: &[(Self, u32)] = &[
        (Self::Pause, 4),
        (Self::Crash, 3),
        (Self::Partition, 2),
        (Self::PartialPartition, 4),
        (Self::Outage, 1),
        (Self::Degradation, 2),
        (Self::Cache, 3),
    ];
}

/// Selects requests. `None` matches everything.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
struct Filter {
    key_kind: Option<KeyKind>,
    method: Option<Method>,
    shard: Option<Shard>,
}

/// A part of the store, which has a random fraction of the keys.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Shard {
    salt: u64,
    shard_count: u64,
    has_descriptors: bool,
}

impl Shard {
    fn contains_key(self, key: &str) -> bool {
        match KeyKind::from_key(key) {
            KeyKind::Descriptor => self.has_descriptors,
            _ => BuildHasherDefault::<DefaultHasher>::new().hash_one((self.salt, key)).is_multiple_of(self.shard_count),
        }
    }
}

impl Filter {
    fn generate(random: &Random) -> Self {
        if random.draw_bool(0.3) {
            let (salt, shard_count, has_descriptors) = (random.draw_u64(), random.draw(2..5), random.draw_bool(0.5));
            return Self { shard: Some(Shard { salt, shard_count, has_descriptors }), ..Self::default() };
        }
        let method = random.choose(&[None, None, Some(Method::Put), Some(Method::Put), Some(Method::Get)]);
        Self { key_kind: Some(KeyKind::choose(random)), method, shard: None }
    }

    fn is_match(&self, request: &Request<'_>) -> bool {
        self.key_kind.is_none_or(|kind| kind == KeyKind::from_key(request.key))
            && self.method.is_none_or(|method| method == request.method)
            && self.shard.is_none_or(|shard| shard.contains_key(request.key))
    }
}

enum Action {
    Inject(Fault),
    /// Pauses the process just as it has sent the request, and cancels the token.
    Pause(Process, CancellationToken),
    /// Does the same once it has let this many requests pass.
    PauseAfter(usize, Process, CancellationToken),
}

/// The rules that currently apply to one host's requests.
#[derive(Default)]
pub struct Network {
    rules: Mutex<BTreeMap<u64, (Filter, Action)>>,
    /// The DELETE requests that a rule has refused, by their first key.
    refused_delete_counts: Mutex<BTreeMap<String, u32>>,
}

impl Network {
    pub fn attach_all(networks: Vec<Arc<Self>>, connection: &Connection) {
        connection
            .set_interceptor(move |request| networks.iter().find_map(|network| network.intercept_request(request)));
    }

    /// Returns the most deletions that can have failed because a rule refused each of their attempts.
    pub fn count_failed_deletions(&self) -> u32 {
        const ATTEMPTS_PER_DELETION: u32 = 16;
        self.refused_delete_counts.lock().values().map(|count| count / ATTEMPTS_PER_DELETION).sum()
    }

    fn intercept_request(&self, request: &Request<'_>) -> Option<Fault> {
        self.rules.lock().values_mut().filter(|(filter, _)| filter.is_match(request)).find_map(|(_, action)| {
            match action {
                Action::Inject(fault) => {
                    if request.method == Method::Delete && matches!(fault, Fault::Refuse(_)) {
                        *self.refused_delete_counts.lock().entry(request.key.to_owned()).or_default() += 1;
                    }
                    Some(fault.clone())
                }
                Action::PauseAfter(request_count @ 1.., ..) => {
                    *request_count -= 1;
                    None
                }
                Action::Pause(process, triggered) | Action::PauseAfter(0, process, triggered) => {
                    process.pause();
                    triggered.cancel();
                    None
                }
            }
        })
    }

    pub fn is_partitioned(&self) -> bool {
        self.rules.lock().values().any(|(filter, _)| *filter == Filter::default())
    }

    async fn apply_rule(&self, world: &World, filter: Filter, action: Action, until: impl Future<Output = ()>) {
        let id = world.allocate_id();
        self.rules.lock().insert(id, (filter, action));
        let _guard = RuleGuard { network: self, id };
        until.await;
    }
}

/// Removes a rule, also if the end of the faults cancels the task that applies it.
struct RuleGuard<'a> {
    network: &'a Network,
    id: u64,
}

impl Drop for RuleGuard<'_> {
    fn drop(&mut self) {
        self.network.rules.lock().remove(&self.id);
    }
}

async fn disrupt_requests(world: &World, host: &Host, filter: Filter, duration: Duration) {
    disrupt_network(world, &host.network, &host.name, filter, duration).await;
}

pub async fn disrupt_all_requests(world: &World, network: &Network, name: &str, duration: Duration) {
    disrupt_network(world, network, name, Filter::default(), duration).await;
}

/// Makes the requests that match `filter` fail in one way for `duration`.
async fn disrupt_network(world: &World, network: &Network, name: &str, filter: Filter, duration: Duration) {
    let healed = CancellationToken::new();
    let fault = world.random.choose(&[
        Fault::LoseRequest,
        Fault::LoseResponse,
        Fault::DelayResponse(duration.mul_f64(world.random.draw(0.1..1.0))),
        Fault::Hold(healed.clone()),
        Fault::Hold(healed.clone()),
        Fault::Refuse(StoreError::Throttled),
        Fault::Refuse(StoreError::Unavailable("injected outage".to_owned())),
    ]);
    tracing::debug!(name, ?filter, ?fault, ?duration, "requests are disrupted");
    network.apply_rule(world, filter, Action::Inject(fault), world.wait_during_faults(duration)).await;
    healed.cancel();
}

/// Pauses the host now, or at its next request of a random kind, which is more often in the middle of a protocol.
async fn pause_host(world: &World, host: &Host) {
    if world.random.draw_bool(0.6) {
        let triggered = CancellationToken::new();
        let action = Action::Pause(host.process.clone(), triggered.clone());
        let until = async { _ = triggered.run_until_cancelled(world.wait_during_faults(Duration::from_secs(4))).await };
        host.network.apply_rule(world, Filter::generate(&world.random), action, until).await;
    }
    host.process.pause();
}

/// Crashes the host at one of its requests during `resumptions`, or just after them. The request may take effect later.
pub async fn crash_at_random_step(world: &World, host: &Host, resumptions: impl Future) {
    let key_kind = pause_at_random_request(world, host, resumptions).await;
    let event = if key_kind.is_some() { "fault.crash_during_resumption" } else { "fault.crash_after_resumption" };
    world.recorder.record_event(event, (&host.name, key_kind));
    host.process.crash();
}

/// Pauses the host just as it has sent a request, and returns its kind. Returns `None` if `operation` ends first.
pub async fn pause_at_random_request(world: &World, host: &Host, operation: impl Future) -> Option<KeyKind> {
    let (random, triggered) = (&world.random, CancellationToken::new());
    let key_kind = random.choose(&[KeyKind::Head, KeyKind::Head, KeyKind::Descriptor, KeyKind::choose(random)]);
    let action = Action::PauseAfter(random.draw(0..6), host.process.clone(), triggered.clone());
    let until = async { _ = triggered.run_until_cancelled(operation).await };
    host.network.apply_rule(world, Filter { key_kind: Some(key_kind), ..Filter::default() }, action, until).await;
    triggered.is_cancelled().then_some(key_kind)
}

/// Both sides of the lease duration and of the failure detector's timeout are common.
pub fn draw_fault_duration(random: &Random) -> Duration {
    random.draw_duration(random.choose(&[20..2000, 2000..8000, 8000..MAX_DELAY_MILLISECONDS]))
}

/// Keeps the host from noticing what other hosts do for a while.
pub async fn isolate_host(world: &World, host: &Host) {
    let duration = draw_fault_duration(&world.random);
    world.recorder.record_event("fault.isolation", (&host.name, duration));
    match world.random.choose(&[None, Some(Filter::default()), Some(Filter::generate(&world.random))]) {
        Some(filter) => disrupt_requests(world, host, filter, duration).await,
        None => {
            pause_host(world, host).await;
            world.wait_during_faults(duration).await;
            host.process.resume();
        }
    }
}

/// Starts a new process after `downtime`, unless a restart or another crash has already taken that on.
async fn crash_host(world: &Arc<World>, host: &Host, downtime: Duration) {
    let needs_restart = host.is_running();
    host.process.crash();
    if needs_restart {
        match world.random.draw(0..10) {
            0 | 1 => host.sockets.journals.reboot_machine(&world.random),
            2 => host.sockets.journals.corrupt_journals(&world.random),
            _ => {}
        }
        world.wait_during_faults(downtime).await;
        Host::start(world, &host.name).await;
    }
}

pub async fn inject_fault(world: Arc<World>) {
    let random = &world.random;
    let Some(host) = world.choose_host() else { return };
    let duration = draw_fault_duration(random);
    let record = |name| world.recorder.record_event(name, (&host.name, duration));
    match random.choose_weighted(&world.scenario.fault_weights) {
        FaultKind::Pause => {
            pause_host(&world, &host).await;
            record("fault.pause");
            world.wait_during_faults(duration).await;
            host.process.resume();
        }
        FaultKind::Crash => {
            pause_host(&world, &host).await;
            record("fault.crash");
            crash_host(&world, &host, duration / 4).await;
        }
        FaultKind::Partition => {
            record("fault.partition");
            disrupt_requests(&world, &host, Filter::default(), duration).await;
        }
        FaultKind::PartialPartition => {
            record("fault.partial_partition");
            disrupt_requests(&world, &host, Filter::generate(random), duration).await;
        }
        FaultKind::Outage => {
            record("fault.outage");
            let hosts = world.get_running_hosts();
            join_all(hosts.iter().map(|host| disrupt_requests(&world, host, Filter::default(), duration))).await;
        }
        FaultKind::Degradation => {
            record("fault.degradation");
            host.set_fault_rates(generate_fault_rates(random, 0.5));
            world.wait_during_faults(duration).await;
            // This task may have started only after faults were stopped and all rates were reset.
            let is_stopped = world.faults_stopped.is_cancelled();
            host.set_fault_rates(if is_stopped { FaultRates::default() } else { world.scenario.fault_rates });
        }
        FaultKind::Cache => {
            record("fault.cache");
            match random.draw(0..6) {
                5 => host.sockets.journals.set_full(random.draw_bool(0.5)),
                0 => host.cache_storage.wipe(),
                1 => host.cache_storage.set_full(random.draw_bool(0.5)),
                2 => host.cache_storage.set_nonresident(random.draw_bool(0.5)),
                _ => host.cache_storage.corrupt(random.draw_u64(), random.draw(1..5)),
            }
        }
    }
}
