//! A long chain of forks whose ancestors are purged, while collectors pause for several operations between two requests.
//!
//! The other phases have too few disks and too short delays for that. This one has its own bucket and generator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use az::StrictAs;
use futures::future::try_join_all;
use rand::RngCore;
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Disk, DiskName, Engine, EngineConfig, GcConfig, WakeMode};
use wakedisk_format::{Head, keys};

use crate::audit::UnreachablePeers;
use crate::final_check::check_stored_bytes;
use crate::lifecycle::{check_disks, collect_garbage};
use crate::recorder::Recorder;
use crate::{Connection, Fault, MemoryStore, Process, Random};

/// One seed in this many has this phase.
const SEED_INTERVAL: u64 = 10;
const BLOCK_COUNT: usize = 128;
pub const DISK_SIZE: usize = BLOCK_COUNT * BLOCK_SIZE;
const OPERATION_COUNT: usize = 30;

#[derive(Debug, Clone, Copy, Hash)]
enum ChainOperation {
    Write,
    Fork,
    PurgeAncestors,
    Collect,
    StartPausedCollection,
    ResumeCollection,
}

/// An engine without a daemon. Dropping it crashes its process.
pub struct EngineHost {
    pub engine: Arc<Engine>,
    pub connection: Arc<Connection>,
    pub process: Process,
}

impl EngineHost {
    pub async fn start(store: &MemoryStore, random: &Random, config: EngineConfig) -> anyhow::Result<Self> {
        let (connection, process) = (store.connect(random.draw_u64()), Process::new(random.draw_u64()));
        connection.set_latency(1..4);
        let dependencies = Dependencies {
            key_store: None,
            log_store_connector: None,
            log_server_connector: None,
            backend: connection.clone(),
            cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
            environment: Arc::new(process.clone()),
            peers: Arc::new(UnreachablePeers),
        };
        Ok(Self { engine: Engine::start(config, dependencies).await?, connection, process })
    }

    /// Starts a collection whose requests for keys under `prefix` wait until the returned future is polled.
    fn start_paused_collection(self, prefix: String) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let (resumed, engine) = (CancellationToken::new(), self.engine.clone());
        let fault = Fault::Hold(resumed.clone());
        self.connection.set_interceptor(move |request| request.key.starts_with(&prefix).then(|| fault.clone()));
        let collection = self.process.run(async move { collect_garbage(&engine).await.map(drop) });
        async move {
            resumed.cancel();
            let result = collection.await.context("the collector crashed")?;
            drop(self);
            result
        }
    }
}

impl Drop for EngineHost {
    fn drop(&mut self) {
        self.process.crash();
    }
}

fn create_config() -> EngineConfig {
    let gc = GcConfig { is_enabled: false, rate: 1e6, ..GcConfig::default() };
    EngineConfig { pack_size: 64 << 10, inline_limit: 32 << 10, gc, ..EngineConfig::default() }
}

async fn verify_and_write(
    engine: &Engine,
    name: &DiskName,
    expected: &mut [u8],
    random: &Random,
) -> anyhow::Result<()> {
    verify_and_overwrite(&*engine.wake_disk(name, WakeMode::Normal).await?, expected, random).await?;
    engine.sleep_disk(name).await?;
    Ok(())
}

/// Compares `disk` with `expected`, and then overwrites a random range in both.
pub async fn verify_and_overwrite(disk: &Disk, expected: &mut [u8], random: &Random) -> anyhow::Result<()> {
    ensure!(disk.read(0, DISK_SIZE).await? == *expected, "disk {} differs from its writes", disk.name());
    // With few distinct ranges, a fork often overwrites all that an ancestor has written.
    let blocks = match expected.iter().all(|byte| *byte == 0) {
        true => 0..BLOCK_COUNT,
        false => random.choose(&[0..2, 0..20, 0..20, 0..20, 40..60]),
    };
    let data = &mut expected[blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE];
    random.draw_with(|generator| generator.fill_bytes(data));
    disk.write((blocks.start * BLOCK_SIZE).strict_as(), data.to_vec().into()).await?;
    Ok(())
}

async fn run_operations(random: &Random, recorder: &Recorder) -> anyhow::Result<()> {
    use ChainOperation::*;
    let store = MemoryStore::new();
    let host = EngineHost::start(&store, random, create_config()).await?;
    let (engine, snapshot_name) = (&host.engine, "forked".parse()?);
    let (mut name, mut expected): (DiskName, _) = ("base".parse()?, vec![0; DISK_SIZE]);
    let (mut live_ancestors, mut paused_collections) = (Vec::new(), Vec::new());
    let mut parent_prefix = keys::format_incarnations_prefix(&name);
    engine.create_disk(&name, DISK_SIZE.strict_as()).await?;
    for index in 0..OPERATION_COUNT {
        let weights = [
            (Write, 3),
            (Fork, 4),
            (PurgeAncestors, 1),
            (Collect, 2),
            (StartPausedCollection, 3),
            (ResumeCollection, 1),
        ];
        let operation = random.choose_weighted(&weights);
        recorder.record_event("chain.operation", (operation, &name));
        match operation {
            Write => verify_and_write(engine, &name, &mut expected, random).await?,
            Fork => {
                let fork_name = format!("fork-{index}").parse()?;
                engine.create_snapshot(&name, &snapshot_name).await?;
                engine.create_fork(&fork_name, &name, &snapshot_name).await?;
                parent_prefix = keys::format_incarnations_prefix(&name);
                live_ancestors.push(std::mem::replace(&mut name, fork_name));
            }
            PurgeAncestors => {
                for ancestor in live_ancestors.extract_if(.., |_| random.draw_bool(0.9)) {
                    engine.delete_disk(&ancestor).await?;
                }
            }
            Collect => drop(collect_garbage(engine).await?),
            ResumeCollection => drop(try_join_all(paused_collections.pop()).await?),
            StartPausedCollection => {
                let paused_host = EngineHost::start(&store, random, create_config()).await?;
                let prefix = random.choose(&[&parent_prefix, &parent_prefix, "packs/", "pins/"]);
                paused_collections.push(paused_host.start_paused_collection(prefix.to_owned()));
                tokio::time::sleep(Duration::from_millis(random.draw(0..100))).await;
            }
        }
    }
    try_join_all(paused_collections).await?;
    let find_shortcut = |key: &String| Head::decode(key, &store.get_object(key)?).ok()?.shortcut;
    let shortcut_count = store.list_keys(keys::HEADS_PREFIX).iter().filter_map(find_shortcut).count();
    recorder.add_count("chain.shortcut", shortcut_count.strict_as());
    check_disks(engine).await?;
    check_stored_bytes(engine, &store).await?;
    verify_and_write(engine, &name, &mut expected, random).await
}

pub async fn run_fork_chain(seed: u64, recorder: &Recorder) {
    if seed.is_multiple_of(SEED_INTERVAL)
        && let Err(error) = run_operations(&Random::new(seed), recorder).await
    {
        recorder.record_failure(format!("chain of forks: {error:#}"));
    }
}
