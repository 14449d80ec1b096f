//! Snapshots, forks, restores, deletes, resizes, imports, exports, GC and fsck, concurrent with everything else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::ensure;
use az::StrictAs;
use parking_lot::Mutex;
use wakedisk_api::{ApiError, Client, CreateRequest, DiscardQuery, ErrorKind, ForkRequest, LabelUpdate, PurgeRequest};
use wakedisk_engine::{
    Engine, EngineError, ForkSpecification, FsckOptions, FsckReport, GcOptions, GcReport, ImageExport, SnapshotName,
    WakeMode,
};
use wakedisk_format::{BLOCK_SIZE, DiskId};

use crate::audit::{inspect_store, read_image};
use crate::faults::CopyDamage;
use crate::host::Host;
use crate::layout::{CELLS_PER_BLOCK, Image, decode_cells, encode_cells, make_stamp};
use crate::oracle::{Edit, Operation};
use crate::request_trace::SETTLING_TIME;
use crate::tenants::choose_tenant;
use crate::world::{DiskRecord, World};

/// A snapshot that was created, with its verified content. Snapshot names are not reused.
pub struct SnapshotRecord {
    pub disk: Arc<DiskRecord>,
    pub name: SnapshotName,
    pub image: Image,
    is_delete_attempted: AtomicBool,
}

impl SnapshotRecord {
    pub fn must_exist(&self) -> bool {
        !self.is_delete_attempted.load(Relaxed) && !self.disk.oracle.lock().is_delete_attempted()
    }

    fn check_found<T>(&self, result: &Result<T, ApiError>) -> anyhow::Result<()> {
        let is_missing = matches!(result, Err(ApiError { kind: ErrorKind::NotFound, .. }));
        ensure!(!is_missing || !self.must_exist(), "snapshot {}@{} is missing", self.disk.name, self.name);
        Ok(())
    }
}

/// Runs an operation that may be refused because of the disk's state, but must find nothing damaged.
/// Returns `None` if the host crashes.
async fn call_engine<T, F>(
    world: &World,
    host: &Host,
    event: &'static str,
    record: &DiskRecord,
    operation: impl FnOnce(Arc<Engine>) -> F,
) -> Option<Result<T, EngineError>>
where
    T: Send + 'static,
    F: Future<Output = Result<T, EngineError>> + Send + 'static,
{
    tracing::debug!(host = host.name, disk = %record.name, "{event} starts");
    let result = host.process.run(operation(host.get_engine().clone())).await?;
    match &result {
        Ok(_) => world.recorder.record_event(event, &record.name),
        Err(error @ (EngineError::Damaged(_) | EngineError::InvalidArgument(_) | EngineError::Store(_))) => {
            world.report_failure(record, format!("{event} failed: {error}"));
        }
        Err(error) => world.recorder.record_event("lifecycle.refused", (event, &record.name, error.to_string())),
    }
    Some(result)
}

/// Sends a request that may be refused, and counts its result. The receiving host's observer checks it.
async fn send_request<T, F: Future<Output = Result<T, ApiError>>>(
    world: &World,
    host: &Host,
    event: &'static str,
    call: impl FnOnce(Client) -> F,
) -> Result<T, ApiError> {
    let result = world.call_api(host, call).await;
    world.recorder.record_event(if result.is_ok() { event } else { "lifecycle.refused" }, event);
    result
}

/// Like [`send_request`], and repeats a request that fails with `unflushed_writes` with `discard_unflushed`.
async fn send_discarding_request<T, F: Future<Output = Result<T, ApiError>>>(
    world: &World,
    host: &Host,
    event: &'static str,
    call: impl Fn(Client, DiscardQuery) -> F,
) -> Result<T, ApiError> {
    let send = |discard_unflushed| {
        let call = &call;
        send_request(world, host, event, move |client| call(client, DiscardQuery { discard_unflushed }))
    };
    match send(false).await {
        Err(error) if error.kind == ErrorKind::UnflushedWrites => send(true).await,
        result => result,
    }
}

pub fn generate_create_request(world: &World) -> CreateRequest {
    CreateRequest { size: world.layout.get_initial_size(), labels: Default::default(), tenant: choose_tenant(world) }
}

pub async fn create_disk(world: &World, host: &Host, record: &DiskRecord) {
    let request = generate_create_request(world);
    let create = async |client: Client| client.create_disk_with(record.name.as_str(), &request).await;
    _ = send_request(world, host, "lifecycle.create", create).await;
}

pub async fn delete_disk(world: &World, host: &Host, record: &DiskRecord) {
    let delete = |client: Client, query| async move { client.delete_disk_with(record.name.as_str(), query).await };
    _ = send_discarding_request(world, host, "lifecycle.delete", delete).await;
}

pub async fn purge_disk(world: &World, host: &Host, record: &DiskRecord) {
    let purge = |client: Client, DiscardQuery { discard_unflushed }| async move {
        client.purge_disk_with(record.name.as_str(), &PurgeRequest { discard_unflushed, ..Default::default() }).await
    };
    _ = send_discarding_request(world, host, "lifecycle.purge", purge).await;
}

pub async fn undelete_disk(world: &World, host: &Host, record: &DiskRecord) {
    let undelete = async |client: Client| client.undelete_disk(record.name.as_str(), &Default::default()).await;
    _ = send_request(world, host, "lifecycle.undelete", undelete).await;
}

pub async fn resize_disk(world: &World, host: &Host, record: &DiskRecord) {
    let resize = async |client: Client| client.resize_disk(record.name.as_str(), world.layout.get_grown_size()).await;
    _ = send_request(world, host, "lifecycle.resize", resize).await;
}

/// [`crate::index_observer`] checks the result.
pub async fn update_label(world: &World, host: &Host, record: &DiskRecord) {
    let value = world.random.draw_bool(0.7).then(|| world.random.draw(0..2).to_string());
    let update = LabelUpdate { labels: [("tag".to_owned(), value)].into() };
    let relabel = async |client: Client| client.update_labels(record.name.as_str(), &update).await;
    _ = send_request(world, host, "lifecycle.label", relabel).await;
}

/// Reads a snapshot by forking it. Returns `None` if it does not exist.
pub async fn read_snapshot(
    world: &World,
    engine: &Engine,
    record: &DiskRecord,
    name: &SnapshotName,
) -> anyhow::Result<Option<Image>> {
    let fork_name = format!("fork-of-{name}").parse()?;
    let tenant = engine.get_disk_info(&record.name).await.ok().and_then(|info| info.details.tenant);
    match engine
        .fork_disk(ForkSpecification { tenant, ..ForkSpecification::new(&fork_name, &record.name, Some(name)) })
        .await
    {
        Err(EngineError::NotFound(_)) => return Ok(None),
        result => result?,
    };
    let image = read_image(world, &*engine.wake_disk(&fork_name, WakeMode::Normal).await?).await?;
    engine.sleep_disk(&fork_name).await?;
    Ok(Some(image))
}

pub async fn create_snapshot(world: &World, host: &Host, record: &DiskRecord) {
    let name = format!("snapshot-{}", world.allocate_id());
    let create = async |client: Client| client.create_snapshot(record.name.as_str(), &name).await;
    _ = send_request(world, host, "lifecycle.snapshot", create).await;
}

/// Checks the content of a snapshot that a host has just reported as created.
pub fn verify_snapshot(world: &Arc<World>, record: &Arc<DiskRecord>, name: SnapshotName, edit: Edit) {
    // A host that forwarded the request reports it again.
    if !world.created_snapshot_names.lock().insert(name.clone()) {
        return;
    }
    let (task_world, disk) = (world.clone(), record.clone());
    let verify = async move |engine: Arc<Engine>| {
        let Some(image) = read_snapshot(&task_world, &engine, &disk, &name).await? else {
            ensure!(disk.oracle.lock().is_delete_attempted(), "snapshot {name} is missing after its creation");
            return Ok(());
        };
        let disk_id: DiskId = engine.get_disk_info(&disk.name).await?.id.parse()?;
        disk.oracle.lock().check_edit(disk_id, &image, edit).map_err(|error| anyhow::anyhow!("{name}: {error}"))?;
        task_world.snapshots.lock().push(Arc::new(SnapshotRecord {
            disk,
            name,
            image,
            is_delete_attempted: false.into(),
        }));
        Ok(())
    };
    let (task_world, verification) =
        (world.clone(), inspect_store(world, world.store.copy(), CopyDamage::Survivable, verify));
    world.tasks.spawn(async move {
        if let Err(error) = verification.await {
            task_world.recorder.record_failure(error.to_string());
        }
    });
}

pub async fn delete_snapshot(world: &World, host: &Host, snapshot: &SnapshotRecord) {
    snapshot.is_delete_attempted.store(true, Relaxed);
    let (disk_name, name) = (snapshot.disk.name.as_str(), snapshot.name.as_str());
    let delete = async |client: Client| client.delete_snapshot(disk_name, name).await;
    _ = send_request(world, host, "lifecycle.snapshot_delete", delete).await;
}

pub async fn restore_snapshot(world: &World, host: &Host, snapshot: &SnapshotRecord) -> anyhow::Result<()> {
    let (disk_name, name) = (snapshot.disk.name.as_str(), snapshot.name.as_str());
    let restore = |client: Client, query| async move { client.restore_snapshot_with(disk_name, name, query).await };
    snapshot.check_found(&send_discarding_request(world, host, "lifecycle.restore", restore).await)
}

pub async fn create_fork(
    world: &World,
    host: &Host,
    record: &DiskRecord,
    snapshot: &SnapshotRecord,
) -> anyhow::Result<()> {
    let (disk_name, name) = (snapshot.disk.name.as_str(), snapshot.name.as_str());
    let tenant = choose_tenant(world).filter(|_| world.random.draw_bool(0.5));
    let labels = [("parent".to_owned(), disk_name.to_owned())].into();
    let request = ForkRequest { tenant, labels, ..ForkRequest::new(record.name.as_str()) };
    let fork = async |client: Client| client.fork_disk(disk_name, Some(name), &request).await;
    snapshot.check_found(&send_request(world, host, "lifecycle.fork", fork).await)
}

pub async fn import_disk(world: &World, host: &Host, record: &Arc<DiskRecord>) {
    let (layout, name, size) = (&world.layout, record.name.clone(), world.layout.get_initial_size());
    let (mut image, mut extents) = (vec![0; layout.get_cell_count()], Vec::new());
    for cells in layout.list_regions(size).filter(|_| world.random.draw_bool(0.7)) {
        let write_id = world.allocate_id();
        cells.clone().for_each(|cell| image[cell] = make_stamp(write_id, cell));
        extents.push((layout.get_byte_range(cells.clone()).start, encode_cells(cells, |cell| image[cell])));
    }
    let tenant = choose_tenant(world).map(|name| name.parse().expect("the name is valid"));
    let import = async move |engine: Arc<Engine>| {
        let import = engine.begin_tenant_import(&name, size, tenant.as_ref()).await?;
        for extent in extents {
            import.write_extents(&[extent]).await?;
        }
        import.finish().await
    };
    let attempt = record.oracle.lock().begin_attempt(Operation::Create(image));
    let result = call_engine(world, host, "lifecycle.import", record, import).await;
    let record = record.clone();
    match result {
        Some(result) => record.oracle.lock().end_attempt(attempt, result.is_ok()),
        None => drop(tokio::spawn(async move {
            tokio::time::sleep(SETTLING_TIME).await;
            record.oracle.lock().end_attempt(attempt, false);
        })),
    }
}

async fn read_export(world: &World, engine: &Engine, export: &ImageExport) -> Result<Image, EngineError> {
    let mut image = vec![0; world.layout.get_cell_count()];
    for cells in world.layout.list_regions(export.size) {
        let bytes = world.layout.get_byte_range(cells.clone());
        let blocks: BTreeMap<_, _> = engine.read_export(&export.id, bytes).await?.into_iter().collect();
        for first in cells.step_by(CELLS_PER_BLOCK) {
            let offset = world.layout.get_byte_range(first..first + 1).start;
            let is_listed = export.ranges.iter().any(|range| range.contains(&offset));
            let extent = blocks.range(..=offset).next_back().filter(|_| is_listed);
            if let Some(data) =
                extent.and_then(|(start, data)| data.get((offset - start).strict_as::<usize>()..)?.get(..BLOCK_SIZE))
            {
                let stamps = decode_cells(first..first + CELLS_PER_BLOCK, data).map_err(EngineError::Damaged)?;
                image[first..first + CELLS_PER_BLOCK].copy_from_slice(&stamps);
            }
        }
    }
    engine.end_export(&export.id).await?;
    Ok(image)
}

/// Exports `snapshot`, or else the current content. An export may expire, but never returns other data.
pub async fn export_disk(
    world: &Arc<World>,
    host: &Host,
    record: &Arc<DiskRecord>,
    snapshot: Option<&SnapshotRecord>,
) -> anyhow::Result<()> {
    let (disk_name, name) = (record.name.clone(), snapshot.map(|snapshot| snapshot.name.clone()));
    let begin = async move |engine: Arc<Engine>| {
        let id_before = engine.get_disk_info(&disk_name).await?.id;
        let export = engine.begin_export(&disk_name, name.as_ref()).await?;
        Ok((export, Some(engine.get_disk_info(&disk_name).await?.id).filter(|id| *id == id_before)))
    };
    let edit = host.sockets.begin_edit(record);
    let begun = (call_engine(world, host, "lifecycle.export_begin", record, begin).await, edit.finish());
    let ((Some(Ok((export, Some(disk_id)))), edit), Some(reader)) = (begun, world.choose_host()) else { return Ok(()) };
    let task_world = world.clone();
    let read = async move |engine: Arc<Engine>| read_export(&task_world, &engine, &export).await;
    match (call_engine(world, &reader, "lifecycle.export", record, read).await, snapshot) {
        (Some(Ok(image)), Some(snapshot)) => {
            ensure!(image == snapshot.image, "the export of {} differs", snapshot.name)
        }
        (Some(Ok(image)), None) => {
            let result = record.oracle.lock().check_edit(disk_id.parse()?, &image, edit);
            result.map_err(|error| anyhow::anyhow!("export: {error}"))?;
        }
        _ => {}
    }
    Ok(())
}

pub async fn collect_garbage(engine: &Engine) -> anyhow::Result<GcReport> {
    collect_garbage_except(engine, |_| false).await
}

/// Like [`collect_garbage`], but the pass may skip an awake disk whose checkpoint a fault of `host` can have stalled.
pub async fn collect_garbage_during_faults(world: &World, host: &Host) -> anyhow::Result<GcReport> {
    collect_garbage_except(host.get_engine(), match_swap_timeouts(world, host)).await
}

/// Matches the timeout of a head swap in a pass that starts now, if that is before `faults_stopped` and a fault affects
/// `host` or its store requests during the pass.
fn match_swap_timeouts(world: &World, host: &Host) -> impl Fn(&str) -> bool {
    let (start_time, is_fault_phase) = (tokio::time::Instant::now(), !world.faults_stopped.is_cancelled());
    move |error| {
        is_fault_phase && host.has_fault_since(start_time) && error.contains(": its head was not swapped within ")
    }
}

/// Fails for each error that `is_expected` refuses.
async fn collect_garbage_except(engine: &Engine, is_expected: impl Fn(&str) -> bool) -> anyhow::Result<GcReport> {
    let report = Mutex::default();
    engine.collect_garbage(GcOptions::default(), &report).await;
    let report = report.into_inner();
    ensure!(report.errors.iter().all(|error| is_expected(error)), "GC failed: {:?}", report.errors);
    Ok(report)
}

pub async fn check_disks(engine: &Engine) -> anyhow::Result<FsckReport> {
    check_disks_except(engine, |_| false).await
}

/// Runs the default check, which follows the indexes, and then the most thorough one. Fails for each problem that
/// `is_expected` refuses.
pub async fn check_disks_except(engine: &Engine, is_expected: impl Fn(&str) -> bool) -> anyhow::Result<FsckReport> {
    let run_check = async |options: FsckOptions| {
        let report = Mutex::default();
        engine.check_disks(&options, &report).await?;
        let report: FsckReport = report.into_inner();
        ensure!(report.problems.iter().all(|problem| is_expected(problem)), "fsck failed: {:?}", report.problems);
        Ok(report)
    };
    run_check(FsckOptions::default()).await?;
    run_check(FsckOptions { is_data_verified: true, are_all_names_listed: true, ..FsckOptions::default() }).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};
    use wakedisk_block::BlockDevice;

    use super::*;
    use crate::MAX_DELAY_MILLISECONDS;
    use crate::{Fault, FaultRates, Method};

    /// Starts a host with an awake disk that has an expired snapshot, and whose checkpoint a fault stalls.
    async fn start_stalled_host(world: &Arc<World>) -> Arc<Host> {
        let host = Host::start(world, "host").await;
        host.set_fault_rates(FaultRates::default());
        let (engine, name) = (host.get_engine(), "disk".parse().unwrap());
        engine.create_disk(&name, 1 << 20).await.unwrap();
        let disk = engine.wake_disk(&name, WakeMode::Normal).await.unwrap();
        let lifetime = Duration::from_secs(10);
        engine.create_expiring_snapshot(&name, &"expiring".parse().unwrap(), Some(lifetime)).await.unwrap();
        host.connection.set_interceptor(|request| {
            (request.method == Method::Put && request.key.starts_with("packs/")).then_some(Fault::LoseResponse)
        });
        disk.write(0, vec![1; BLOCK_SIZE].into()).await.unwrap();
        timeout(lifetime, engine.create_snapshot(&name, &"stalled".parse().unwrap())).await.unwrap_err();
        sleep(lifetime).await;
        host
    }

    #[tokio::test(start_paused = true)]
    async fn accepts_only_the_timeout_of_a_head_swap_and_only_during_faults() {
        let world = World::new(0);
        let host = start_stalled_host(&world).await;
        assert_eq!(collect_garbage_during_faults(&world, &host).await.unwrap().error_count, 1);
        host.get_engine().create_disk(&"damaged".parse().unwrap(), 1 << 20).await.unwrap();
        let intact_head = world.store.get_object("heads/damaged/00000000");
        world.store.set_object("heads/damaged/00000000", Some("damaged".into()));
        collect_garbage_during_faults(&world, &host).await.unwrap_err();
        world.store.set_object("heads/damaged/00000000", intact_head);
        world.faults_stopped.cancel();
        let error = collect_garbage_during_faults(&world, &host).await.unwrap_err().to_string();
        assert!(error.contains("its head was not swapped"), "error={error}");
    }

    #[tokio::test(start_paused = true)]
    async fn rejects_the_timeout_of_a_head_swap_unless_a_fault_affects_the_host_during_the_pass() {
        let world = World::new(0);
        let (stalled_host, host) = (start_stalled_host(&world).await, Host::start(&world, "other").await);
        // To the checker, the checkpoint of `host` stalls without a fault.
        let run_pass =
            async || collect_garbage_except(stalled_host.get_engine(), match_swap_timeouts(&world, &host)).await;
        let pause_host = async || {
            host.process.pause();
            sleep(Duration::from_secs(1)).await;
            host.process.resume();
        };
        let delay_requests = async || {
            host.connection.set_interceptor(|_| Some(Fault::DelayResponse(Duration::from_millis(100))));
            sleep(Duration::from_secs(5)).await;
            host.connection.clear_interceptor();
        };
        host.set_fault_rates(FaultRates::default());
        tokio::join!(pause_host(), delay_requests());
        sleep(Duration::from_millis(MAX_DELAY_MILLISECONDS)).await;

        let error = run_pass().await.unwrap_err().to_string();
        assert!(error.contains("its head was not swapped"), "error={error}");
        assert_eq!(tokio::join!(biased; run_pass(), pause_host()).0.unwrap().error_count, 1);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(tokio::join!(biased; run_pass(), delay_requests()).0.unwrap().error_count, 1);
    }
}
