//! Restores the bucket from a backup while its hosts keep running, with deletions that are pending or being retried.
//!
//! A restore undoes flushes, which the other phases' oracle forbids. This one has its own bucket and generator, and
//! disks are awake only during one operation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use az::StrictAs;
use rand::RngCore;
use tokio::time::{sleep, timeout};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{DiskName, EngineConfig, GcConfig, WakeMode};
use wakedisk_format::{DiskId, Head, PackId, PackPosition, keys};
use wakedisk_store::StoreError;

use crate::fork_chain::EngineHost;
use crate::lifecycle::{check_disks_except, collect_garbage};
use crate::recorder::Recorder;
use crate::{Fault, MemoryStore, Method, Random};

/// One seed in this many has this phase.
const SEED_INTERVAL: u64 = 10;
const BLOCK_COUNT: usize = 64;
const DISK_SIZE: usize = BLOCK_COUNT * BLOCK_SIZE;
const OPERATION_COUNT: usize = 30;
/// Longer than the time for which a validated deletion stays valid.
const MIN_OUTAGE_MILLISECONDS: u64 = 10_000;
const PHASE_TIMEOUT: Duration = Duration::from_secs(1200);

#[derive(Debug, Clone, Copy, Hash)]
enum RestoreOperation {
    Create,
    Write,
    Fork,
    Purge,
    CreateBackup,
    RefuseRequests,
    Wait,
    Restore,
}

/// The content of each live disk.
type Images = BTreeMap<DiskName, Vec<u8>>;

struct RestorePhase<'a> {
    random: &'a Random,
    store: MemoryStore,
    /// Runs the operations on disks, and collects nothing. It is replaced after each restore.
    operator: EngineHost,
    collectors: Vec<EngineHost>,
    images: Images,
    backup: (MemoryStore, Images),
    /// The disks whose heads a restore has removed. A compaction that was running then can still store a pack, which
    /// GC must keep and `fsck` must report, since it looks like that of a lost head.
    removed_ids: BTreeSet<DiskId>,
}

fn list_disk_ids(store: &MemoryStore) -> BTreeSet<DiskId> {
    let read_id = |key: String| Some(Head::decode(&key, &store.get_object(&key)?).ok()?.id);
    store.list_keys(keys::HEADS_PREFIX).into_iter().filter_map(read_id).collect()
}

fn create_config(is_gc_enabled: bool) -> EngineConfig {
    let gc = GcConfig {
        is_enabled: is_gc_enabled,
        rate: 1e6,
        pass_interval: Duration::from_secs(1),
        awake_interval: Duration::from_millis(200),
        min_compaction_bytes: 0,
        ..GcConfig::default()
    };
    EngineConfig { pack_size: 64 << 10, inline_limit: 32 << 10, lane_count: 2, gc, ..EngineConfig::default() }
}

fn create_refusal() -> Fault {
    Fault::Refuse(StoreError::Unavailable("the store is stopped".to_owned()))
}

impl RestorePhase<'_> {
    /// Returns whether a compaction has stored the pack `key` after a restore had removed its disk.
    fn is_late_pack(&self, key: &str) -> bool {
        keys::parse_pack_key(key).is_some_and(|PackId { disk_id, position }| {
            position.sequence >= PackPosition::FIRST_RECOVERY_SEQUENCE
                && self.removed_ids.contains(&disk_id)
                && !list_disk_ids(&self.store).contains(&disk_id)
        })
    }

    async fn verify_disks(&self) -> anyhow::Result<()> {
        let engine = &self.operator.engine;
        let has_only_late_packs = |prefix: &str| {
            let pack_keys = self.store.list_keys(prefix);
            !pack_keys.is_empty() && pack_keys.iter().all(|key| self.is_late_pack(key))
        };
        let is_expected = |problem: &str| {
            let prefix = problem.strip_prefix("the packs in ").and_then(|text| text.strip_suffix(" belong to no head"));
            prefix.is_some_and(has_only_late_packs)
        };
        check_disks_except(engine, is_expected).await?;
        for (name, expected) in &self.images {
            let disk = engine.wake_disk(name, WakeMode::Normal).await?;
            ensure!(disk.read(0, DISK_SIZE).await? == *expected, "disk {name} differs from its writes");
            engine.sleep_disk(name).await?;
        }
        Ok(())
    }

    async fn run_operation(&mut self, operation: RestoreOperation, new_name: DiskName) -> anyhow::Result<()> {
        use RestoreOperation::*;
        let (random, engine) = (self.random, self.operator.engine.clone());
        let name = (!self.images.is_empty()).then(|| random.choose(&Vec::from_iter(self.images.keys().cloned())));
        match (operation, name) {
            (Create, _) | (Write | Fork | Purge, None) => {
                engine.create_disk(&new_name, DISK_SIZE.strict_as()).await?;
                self.images.insert(new_name.clone(), vec![0; DISK_SIZE]);
                self.write_blocks(&new_name, 0..BLOCK_COUNT).await?;
            }
            (Write, Some(name)) => self.write_blocks(&name, random.choose(&[0..20, 10..50, 0..BLOCK_COUNT])).await?,
            (Fork, Some(name)) => {
                let snapshot_name = new_name.as_str().parse()?;
                engine.create_snapshot(&name, &snapshot_name).await?;
                engine.create_fork(&new_name, &name, &snapshot_name).await?;
                if random.draw_bool(0.5) {
                    engine.delete_snapshot(&name, &snapshot_name).await?;
                }
                self.images.insert(new_name, self.images[&name].clone());
            }
            (Purge, Some(name)) => {
                engine.delete_disk(&name).await?;
                self.images.remove(&name);
            }
            (CreateBackup, _) => self.backup = (self.store.copy(), self.images.clone()),
            (RefuseRequests, _) => {
                let (method, prefix) =
                    random.choose(&[(Method::Delete, ""), (Method::Delete, "pins/"), (Method::Put, "heads/")]);
                for host in &self.collectors {
                    host.connection.set_interceptor(move |request| {
                        (request.method == method && request.key.starts_with(prefix)).then(create_refusal)
                    });
                }
            }
            (Wait, _) => sleep(random.draw_duration(1..3000)).await,
            (Restore, _) => self.restore_backup().await?,
        }
        Ok(())
    }

    async fn write_blocks(&mut self, name: &DiskName, blocks: std::ops::Range<usize>) -> anyhow::Result<()> {
        let disk = self.operator.engine.wake_disk(name, WakeMode::Normal).await?;
        let image = self.images.get_mut(name).context("the disk is not live")?;
        let data = &mut image[blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE];
        self.random.draw_with(|generator| generator.fill_bytes(data));
        disk.write((blocks.start * BLOCK_SIZE).strict_as(), data.to_vec().into()).await?;
        self.operator.engine.sleep_disk(name).await?;
        Ok(())
    }

    /// A collector that is paused meanwhile sees no request fail.
    async fn restore_backup(&mut self) -> anyhow::Result<()> {
        self.operator.process.crash();
        for host in &self.collectors {
            host.connection.set_interceptor(|_| Some(create_refusal()));
            if self.random.draw_bool(0.3) {
                host.process.pause();
            }
        }
        sleep(self.random.draw_duration(MIN_OUTAGE_MILLISECONDS..2 * MIN_OUTAGE_MILLISECONDS)).await;
        self.removed_ids.extend(&list_disk_ids(&self.store) - &list_disk_ids(&self.backup.0));
        self.store.exchange_objects(&self.backup.0.copy());
        self.images = self.backup.1.clone();
        for host in &self.collectors {
            host.connection.clear_interceptor();
            host.process.resume();
        }
        self.operator = EngineHost::start(&self.store, self.random, create_config(false)).await?;
        sleep(self.random.draw_duration(0..3000)).await;
        Ok(())
    }
}

async fn run_operations(random: &Random, recorder: &Recorder) -> anyhow::Result<()> {
    use RestoreOperation::*;
    let store = MemoryStore::new();
    let start_host = |is_gc_enabled| EngineHost::start(&store, random, create_config(is_gc_enabled));
    let (operator, collectors) = (start_host(false).await?, vec![start_host(true).await?, start_host(true).await?]);
    let backup = (store.copy(), Images::new());
    let (images, removed_ids) = Default::default();
    let mut phase = RestorePhase { random, store, operator, collectors, images, backup, removed_ids };
    let weights = [
        (Create, 1),
        (Write, 3),
        (Fork, 3),
        (Purge, 3),
        (CreateBackup, 2),
        (RefuseRequests, 2),
        (Wait, 4),
        (Restore, 2),
    ];
    for index in 0..OPERATION_COUNT {
        let operation = random.choose_weighted(&weights);
        recorder
            .record_event(if matches!(operation, Restore) { "restore.bucket" } else { "restore.operation" }, operation);
        phase.run_operation(operation, format!("disk-{index}").parse()?).await?;
    }
    phase.restore_backup().await?;
    sleep(Duration::from_secs(5)).await;
    phase.verify_disks().await?;

    // A host that has run through the restores still deletes garbage.
    for name in phase.images.keys() {
        phase.operator.engine.delete_disk(name).await?;
    }
    while !phase.store.list_keys("packs/").iter().all(|key| phase.is_late_pack(key)) {
        collect_garbage(&phase.collectors[0].engine).await?;
        sleep(Duration::from_secs(1)).await;
    }
    recorder.add_count("restore.late_pack", phase.store.list_keys("packs/").len() as u64);
    Ok(())
}

pub async fn run_restores(seed: u64, recorder: &Recorder) {
    if seed % SEED_INTERVAL == 1 {
        let result = timeout(PHASE_TIMEOUT, run_operations(&Random::new(seed), recorder)).await;
        if let Err(error) = result.context("the phase did not finish").flatten() {
            recorder.record_failure(format!("restores of the bucket: {error:#}"));
        }
    }
}
