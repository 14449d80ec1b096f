//! Checks what would survive if every host were destroyed now, by waking a disk in a copy of the bucket.

use std::sync::Arc;

use async_trait::async_trait;
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Disk, DiskName, Engine, EngineConfig, EngineError, Peers, WakeMode};

use crate::Process;
use crate::guest::read_stamps;
use crate::layout::Image;
use crate::world::{DiskRecord, World};

pub const PROBABILITY_PER_FLUSH: f64 = 0.02;

/// Hosts that never answer.
pub struct UnreachablePeers;

#[async_trait]
impl Peers for UnreachablePeers {
    async fn request_sleep(&self, _api_url: &str, _name: &DiskName) -> bool {
        false
    }
}

/// Copies the bucket now, and runs `inspect` on a new, fault-free host of that copy.
pub fn inspect_copy<T, I, F>(world: &World, inspect: I) -> impl Future<Output = T> + Send + use<T, I, F>
where
    T: Send + 'static,
    I: FnOnce(Arc<Engine>) -> F + Send + 'static,
    F: Future<Output = T> + Send,
{
    let process = tracing::info_span!(parent: None, "auditor").in_scope(|| Process::new(world.random.draw_u64()));
    let connection = world.store.copy().connect(world.random.draw_u64());
    connection.set_latency(1..4);
    let dependencies = Dependencies {
        backend: connection,
        cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
        environment: Arc::new(process.clone()),
        peers: Arc::new(UnreachablePeers),
    };
    let config = EngineConfig { host_name: "auditor".to_owned(), ..EngineConfig::default() };
    let result = process.run(async move {
        inspect(Engine::start(config, dependencies).await.expect("the auditor's store has no faults")).await
    });
    async move {
        let result = result.await.expect("the auditor does not crash");
        process.crash();
        result
    }
}

pub async fn read_image(world: &World, disk: &Disk) -> anyhow::Result<Image> {
    let mut image = Vec::new();
    for cells in world.layout.list_regions(disk.size()) {
        image.extend(read_stamps(world, disk, cells).await?);
    }
    image.resize(world.layout.get_cell_count(), 0);
    Ok(image)
}

pub fn start_audit(world: &Arc<World>, record: &Arc<DiskRecord>) {
    let now = record.oracle.lock().advance_time();
    world.recorder.record_event("oracle.audit", (&record.name, now));
    let (task_world, task_record) = (world.clone(), record.clone());
    world.tasks.spawn(inspect_copy(world, async move |engine| {
        let (world, record) = (task_world, task_record);
        let check = async {
            let disk = match engine.wake_disk(&record.name, WakeMode::Force).await {
                Err(EngineError::NotFound(_)) if !record.oracle.lock().must_exist_since(now) => return Ok(()),
                result => result?,
            };
            let image = read_image(&world, &disk).await?;
            record.oracle.lock().check_copy(disk.id(), &image, now..now + 1).map_err(anyhow::Error::msg)
        };
        world.check_result(&record, check.await.map_err(|error| format!("audit of time {now}: {error}")));
    }));
}
