//! The phases of one seed: start, faults, and convergence.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_api::{ErrorKind, WakeRequest};
use wakedisk_format::keys;

use crate::host::Host;
use crate::operations::{send_wake, sleep_disk};
use crate::world::{DiskRecord, World};
use crate::{
    FaultRates, Outcome, background_collection, faults, final_check, fork_chain, lifecycle, object_faults, operations,
    quota, restore, tenants,
};

/// How long each step may take once faults have stopped.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

pub async fn run_simulation(seed: u64) -> Outcome {
    let world = World::new(seed);
    tracing::info!(scenario = ?world.scenario, "simulation starts");
    tokio::select! {
        biased;
        () = world.recorder.wait_until_failed() => {}
        () = run_phases(&world) => {}
    }
    let hosts = std::mem::take(&mut *world.hosts.lock());
    for host in &hosts {
        host.record_metrics();
        host.process.crash();
    }
    if timeout(PROGRESS_TIMEOUT, fork_chain::run_fork_chain(seed, &world.recorder)).await.is_err() {
        world.recorder.record_failure(format!("the chain of forks did not finish within {PROGRESS_TIMEOUT:?}"));
    }
    restore::run_restores(seed, &world.recorder).await;
    object_faults::run_object_faults(seed, &world.recorder).await;
    background_collection::run_background_collection(seed, &world.recorder).await;
    world.recorder.get_outcome()
}

async fn run_phases(world: &Arc<World>) {
    let scenario = &world.scenario;
    let start_host = async |index| Host::start(world, &format!("host-{index}")).await;
    let hosts = join_all((0..scenario.host_count).map(start_host)).await;
    let start_disk = async |_| {
        let (host, record) = (world.random.choose(&hosts[..2]), world.add_disk());
        let request = lifecycle::generate_create_request(world);
        while host.client.create_disk_with(record.name.as_str(), &request).await.is_err() {}
        while send_wake(world, &host, &record, WakeRequest::default()).await.is_err() {}
    };
    require_progress(world, "the first wakes", join_all((0..scenario.disk_count).map(start_disk))).await;
    world.first_wakes_finished.cancel();

    if world.tenants.is_some() {
        world.tasks.spawn(tenants::inject_key_faults(world.clone()));
    }
    let operators = spawn_periodically(world, scenario.operation_interval_milliseconds, operations::run_operation);
    let faults = spawn_periodically(world, scenario.fault_interval_milliseconds, faults::inject_fault);
    let (zone_faults, server_faults) = (faults::inject_zone_faults(world), faults::inject_server_faults(world));
    _ = timeout(scenario.duration, futures::future::join4(operators, faults, zone_faults, server_faults)).await;

    world.recorder.record_event("faults_stopped", ());
    world.faults_stopped.cancel();
    world.hosts.lock().iter().for_each(|host| host.set_fault_rates(FaultRates::default()));
    world.tasks.close();
    require_progress(world, "operations", world.tasks.wait()).await;
    flush_and_move_disks(world).await;
    require_progress(world, "audits", world.tasks.wait()).await;
    // Their timers would only cost time from here on.
    world.hosts.lock().iter().for_each(|host| host.process.crash());
    require_progress(world, "the final check", final_check::run_final_check(world)).await;
    require_progress(world, "the use of the free quota", quota::check_free_quota(world)).await;
}

async fn spawn_periodically<F>(world: &Arc<World>, mean_milliseconds: u64, create_task: impl Fn(Arc<World>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    loop {
        sleep(Duration::from_millis(world.random.draw(0..2 * mean_milliseconds))).await;
        world.tasks.spawn(create_task(world.clone()));
    }
}

async fn require_progress<T>(world: &World, step: &str, future: impl Future<Output = T>) -> T {
    if let Ok(result) = timeout(PROGRESS_TIMEOUT, future).await {
        return result;
    }
    world.recorder.record_failure(format!("{step} did not finish within {PROGRESS_TIMEOUT:?}"));
    std::future::pending().await
}

/// Every guest that still has its disk flushes, and every disk then moves to another host and is read in full.
async fn flush_and_move_disks(world: &Arc<World>) {
    let (hosts, records) = (world.get_running_hosts(), world.get_disks());
    let pairs = || hosts.iter().flat_map(|host| records.iter().map(move |record| (host, record)));
    require_progress(world, "guests", join_all(pairs().map(|(host, record)| host.finish_guest(record)))).await;

    require_progress(world, "undoing drains", join_all(hosts.iter().map(|host| host.client.cancel_drain()))).await;

    // Without a forced wake, the hosts have to notice the dead ones by themselves.
    let force = world.random.draw_bool(0.7);
    let reopen = async |record: &Arc<DiskRecord>| {
        let host = world.random.choose(&hosts);
        loop {
            let holders = hosts.iter().filter(|host| host.get_open_disk(record).is_some());
            join_all(holders.map(|host| sleep_disk(world, host, record))).await;
            match send_wake(world, &host, record, WakeRequest { force, ..WakeRequest::default() }).await {
                // A suspension never expires.
                Err(error) if error.message.contains("is suspended") => _ = sleep_disk(world, &host, record).await,
                Err(error) if error.kind != ErrorKind::NotFound => sleep(Duration::from_secs(2)).await,
                _ => break,
            }
        }
        host.finish_guest(record).await;
        sleep_disk(world, &host, record).await;
    };
    require_progress(world, "the last wakes", join_all(records.iter().map(reopen))).await;
    if !force {
        require_progress(world, "the cleanup of dead logs", wait_for_log_cleanup(world, hosts.len())).await;
        require_progress(world, "the cleanup of streams", faults::wait_for_stream_cleanup(world)).await;
    }
}

async fn wait_for_log_cleanup(world: &World, host_count: usize) {
    while world.store.list_keys(keys::LOG_MARKERS_PREFIX).len() != host_count {
        sleep(Duration::from_secs(1)).await;
    }
}
