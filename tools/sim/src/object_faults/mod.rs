//! Loses, restores or rolls back one object at a time while GC runs, and then puts it back. Steps wall clocks while snapshots
//! expire and deleted disks are retained.
//!
//! The other phases' oracle forbids such changes of the bucket. This one has its own bucket and generator, and disks are
//! awake only during one operation.

mod expected;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use az::StrictAs;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngCore;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{DiskName, EngineConfig, GcConfig, GcOptions, WakeMode};
use wakedisk_format::{DiskState, Head, keys};

use self::expected::{BLOCK_COUNT, DISK_SIZE, ExpectedDisk, ExpectedSnapshot};
use crate::fork_chain::EngineHost;
use crate::lifecycle::{check_disks, collect_garbage};
use crate::recorder::Recorder;
use crate::{MemoryStore, Random};

/// One seed in this many has this phase.
const SEED_INTERVAL: u64 = 10;
const OPERATION_COUNT: usize = 40;
/// The prefixes of the objects that describe sleeping disks, with their weights.
const FAULT_PREFIXES: [(&str, u32); 8] = [
    ("heads/", 10),
    ("pins/", 3),
    ("references/", 2),
    ("packs/", 2),
    ("live/", 1),
    ("deleted/", 1),
    ("used/", 1),
    ("gc/", 1),
];
const CLOCK_STEP_SECONDS: i64 = 40 * 24 * 3600;
const MAX_LIFETIME_SECONDS: u64 = 60;
/// Covers a lifetime that begins again, and the stops of the clock in `gc/clock` between hosts.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(3 * MAX_LIFETIME_SECONDS);
const PHASE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone, Copy, Hash)]
enum Operation {
    Create,
    Write,
    CreateSnapshot,
    Fork,
    Delete,
    Undelete,
    Purge,
    Collect,
    StepClock,
    ChangeObject,
}

/// Every version that each key has had, with `None` for its absence.
type History = BTreeMap<String, Vec<Option<Bytes>>>;

struct ObjectFaultPhase<'a> {
    random: &'a Random,
    recorder: &'a Recorder,
    store: MemoryStore,
    history: Arc<Mutex<History>>,
    host: EngineHost,
    disks: Vec<ExpectedDisk>,
    started_at: Instant,
    has_clock_stepped: bool,
}

fn log_change(key: &str, new: Option<&Bytes>) {
    match new.map(|bytes| Head::decode(key, bytes)) {
        _ if !FAULT_PREFIXES.iter().any(|(prefix, _)| key.starts_with(prefix)) => {}
        Some(Ok(head)) => tracing::debug!(key, ?head, "head written"),
        _ => tracing::debug!(key, exists = new.is_some(), "object changed"),
    }
}

async fn start_host(store: &MemoryStore, random: &Random, is_gc_enabled: bool) -> anyhow::Result<EngineHost> {
    let gc = GcConfig {
        is_enabled: is_gc_enabled,
        rate: 1e6,
        pass_interval: Duration::from_secs(2),
        grace_period: Duration::from_secs(1),
        min_compaction_bytes: 0,
        ..GcConfig::default()
    };
    let config = EngineConfig { pack_size: 64 << 10, inline_limit: 32 << 10, lane_count: 2, gc, ..Default::default() };
    EngineHost::start(store, random, config).await
}

/// Returns once no request of `host` can take effect.
async fn stop_host(host: &EngineHost) -> anyhow::Result<()> {
    host.engine.shut_down().await?;
    host.process.crash();
    sleep(Duration::from_millis(100)).await;
    Ok(())
}

impl ObjectFaultPhase<'_> {
    /// Makes the host's wall clock `error_seconds` ahead of the true time. That of a new process is random.
    fn set_wall_clock(&self, error_seconds: i64) {
        let [elapsed, boot_time]: [i64; 2] =
            [self.started_at.elapsed(), self.host.engine.get_boot_time()].map(|time| time.as_secs().strict_as());
        self.host.process.set_wall_clock_offset(elapsed - boot_time + error_seconds);
    }

    fn choose_disk(&self, is_selected: impl Fn(&ExpectedDisk) -> bool) -> Option<usize> {
        let indices = Vec::from_iter((0..self.disks.len()).filter(|index| is_selected(&self.disks[*index])));
        (!indices.is_empty()).then(|| self.random.choose(&indices))
    }

    /// Compares `disks` with a copy of `store`.
    async fn verify_disks(&self, store: &MemoryStore, disks: &[ExpectedDisk]) -> anyhow::Result<()> {
        let host = start_host(&store.copy(), self.random, false).await?;
        for disk in disks {
            disk.verify(&host.engine).await.with_context(|| format!("disk {} with id {}", disk.name, disk.id))?;
        }
        Ok(())
    }

    /// Returns a name that no live disk has, often one that was used before.
    fn choose_free_name(&self, index: usize) -> anyhow::Result<DiskName> {
        let name = format!("disk-{}", self.random.draw(0..4)).parse()?;
        let is_free = self.disks.iter().all(|disk| disk.is_retained || disk.name != name);
        Ok(if is_free && self.random.draw_bool(0.5) { name } else { format!("unique-{index}").parse()? })
    }

    async fn run_operation(&mut self, operation: Operation, index: usize) -> anyhow::Result<()> {
        use Operation::*;
        let (random, engine, name) = (self.random, self.host.engine.clone(), self.choose_free_name(index)?);
        let snapshot_name = format!("snapshot-{index}").parse()?;
        let is_retained = matches!(operation, Undelete);
        match (operation, self.choose_disk(|disk| disk.is_retained == is_retained)) {
            (Collect, _) if random.draw_bool(0.5) => drop(collect_garbage(&engine).await?),
            (Collect, _) => sleep(random.draw_duration(1..8000)).await,
            (StepClock, _) => {
                self.set_wall_clock(random.draw(-1..=1) * CLOCK_STEP_SECONDS);
                self.has_clock_stepped = true;
            }
            (ChangeObject, _) => self.change_object().await?,
            (Create, _) | (_, None) => {
                let id = engine.create_disk(&name, DISK_SIZE.strict_as()).await?.disk.id.parse()?;
                let (image, snapshots) = (vec![0; DISK_SIZE], BTreeMap::new());
                self.disks.push(ExpectedDisk { name, id, image, is_retained: false, snapshots });
                self.write_blocks(self.disks.len() - 1, 0..BLOCK_COUNT).await?;
            }
            (Write, Some(disk_index)) => {
                self.write_blocks(disk_index, random.choose(&[0..16, 10..58, 0..BLOCK_COUNT])).await?;
            }
            (CreateSnapshot, Some(disk_index)) => {
                let disk = &mut self.disks[disk_index];
                let lifetime =
                    random.draw_bool(0.7).then(|| Duration::from_secs(random.draw(10..=MAX_LIFETIME_SECONDS)));
                // A lifetime is stored in whole seconds, and a wrong wall clock can take two steps of GC's clock off it.
                let expires_at = lifetime.map(|lifetime| Instant::now() + lifetime - Duration::from_secs(5));
                engine.create_expiring_snapshot(&disk.name, &snapshot_name, lifetime).await?;
                disk.snapshots.insert(snapshot_name, ExpectedSnapshot { image: disk.image.clone(), expires_at });
            }
            (Fork, Some(disk_index)) => {
                let parent = &self.disks[disk_index];
                let specification = wakedisk_engine::ForkSpecification::new(&name, &parent.name, None);
                let id = engine.fork_disk(specification).await?.disk.id.parse()?;
                self.disks.push(ExpectedDisk { name, id, snapshots: BTreeMap::new(), ..parent.clone() });
            }
            (Delete, Some(disk_index)) => {
                engine.soft_delete_disk(&self.disks[disk_index].name).await?;
                self.disks[disk_index].is_retained = true;
            }
            (Undelete, Some(disk_index)) => {
                let disk = &mut self.disks[disk_index];
                engine.undelete_disk(&disk.name, Some(disk.id), &name).await?;
                (disk.name, disk.is_retained) = (name, false);
            }
            (Purge, Some(disk_index)) => engine.delete_disk(&self.disks.remove(disk_index).name).await?,
        }
        Ok(())
    }

    async fn write_blocks(&mut self, disk_index: usize, blocks: std::ops::Range<usize>) -> anyhow::Result<()> {
        let ExpectedDisk { name, image, .. } = &mut self.disks[disk_index];
        let disk = self.host.engine.wake_disk(name, WakeMode::Normal).await?;
        let data = &mut image[blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE];
        self.random.draw_with(|generator| generator.fill_bytes(data));
        disk.write((blocks.start * BLOCK_SIZE).strict_as(), data.to_vec().into()).await?;
        self.host.engine.sleep_disk(name).await?;
        Ok(())
    }

    /// Returns a key, and an earlier state of it.
    fn choose_earlier_state(&self) -> Option<(String, Option<Bytes>)> {
        let (prefix, history) = (self.random.choose_weighted(&FAULT_PREFIXES), self.history.lock());
        let keys = Vec::from_iter(history.keys().filter(|key| key.starts_with(prefix)));
        let key = (!keys.is_empty()).then(|| self.random.choose(&keys))?;
        let current = self.store.get_object(key);
        let states = Vec::from_iter(history[key].iter().filter(|state| **state != current));
        (!states.is_empty()).then(|| (key.clone(), self.random.choose(&states).clone()))
    }

    /// The fault affects a copy of the bucket, since a rollback that nothing shows would become part of its history.
    async fn change_object(&mut self) -> anyhow::Result<()> {
        stop_host(&self.host).await?;
        if let Some((key, earlier)) = self.choose_earlier_state() {
            let kind = match (&earlier, self.store.get_object(&key)) {
                (None, _) => "object.lost",
                (_, None) => "object.restored",
                _ => "object.rolled_back",
            };
            self.recorder.record_event(kind, &key);
            let result = self.check_fault(&key, earlier).await;
            result.with_context(|| format!("after {kind} of {key}"))?;
        }
        self.host = start_host(&self.store, self.random, true).await?;
        self.set_wall_clock(0);
        Ok(())
    }

    async fn check_fault(&self, key: &str, earlier: Option<Bytes>) -> anyhow::Result<()> {
        let (store, current, mut disks) = (self.store.copy(), self.store.get_object(key), self.disks.clone());
        store.set_observer(|key, _, new| log_change(key, new));
        store.set_object(key, earlier.clone());
        let host = start_host(&store, self.random, true).await?;
        let faulty_name = keys::parse_head_key(key).map(|key| key.name);
        for _ in 0..3 {
            host.engine.collect_garbage(GcOptions::default(), &Mutex::default()).await;
            // Its result does not matter: either way, the disk is no longer verified.
            let purged_index = disks.iter().position(|disk| {
                !disk.is_retained && Some(&disk.name) != faulty_name.as_ref() && self.random.draw_bool(0.15)
            });
            if let Some(index) = purged_index {
                drop(host.engine.delete_disk(&disks.remove(index).name).await);
            }
            sleep(self.random.draw_duration(1..5000)).await;
        }
        stop_host(&host).await?;
        let unrestored_store = store.copy();
        let rewritten = store.get_object(key).filter(|bytes| earlier.as_ref().is_some_and(|earlier| earlier != bytes));
        store.set_object(key, current);
        let Err(error) = self.verify_disks(&store, &disks).await else { return Ok(()) };
        let Some(head) = rewritten.and_then(|bytes| Head::decode(key, &bytes).ok()) else { return Err(error) };
        // Nothing shows the rollback of a head whose later versions have the same data, so GC may compact it. The disk
        // then has that data, without the later deletion or snapshots.
        self.recorder.record_event("object.rollback_accepted", key);
        for disk in disks.iter_mut().filter(|disk| disk.id == head.id) {
            disk.is_retained = head.state == DiskState::SoftDeleted;
            disk.snapshots.retain(|name, _| head.snapshots.iter().any(|snapshot| snapshot.name.as_ref() == Some(name)));
        }
        self.verify_disks(&unrestored_store, &disks).await.map_err(|_| error)
    }

    /// A wrong wall clock can delay an entry of the queue until the audit. Otherwise the background collection must suffice.
    async fn wait_for_expiry(&self) -> anyhow::Result<()> {
        for disk in self.disks.iter().filter(|disk| !disk.is_retained) {
            let is_expiring = |name| disk.snapshots.get(&name).is_some_and(|snapshot| snapshot.expires_at.is_some());
            while self.host.engine.list_snapshots(&disk.name).await?.into_iter().any(|info| is_expiring(info.name)) {
                if self.has_clock_stepped {
                    collect_garbage(&self.host.engine).await?;
                }
                sleep(Duration::from_secs(2)).await;
            }
        }
        Ok(())
    }
}

async fn run_operations(random: &Random, recorder: &Recorder) -> anyhow::Result<()> {
    use Operation::*;
    let (store, history) = (MemoryStore::new(), Arc::<Mutex<History>>::default());
    let observed_history = history.clone();
    store.set_observer(move |key, old, new| {
        log_change(key, new);
        observed_history.lock().entry(key.to_owned()).or_default().push(old.cloned());
    });
    let host = start_host(&store, random, true).await?;
    let mut phase = ObjectFaultPhase {
        random,
        recorder,
        store,
        history,
        host,
        disks: Vec::new(),
        started_at: Instant::now(),
        has_clock_stepped: false,
    };
    phase.set_wall_clock(0);
    let weights = [
        (Create, 1),
        (Write, 5),
        (CreateSnapshot, 2),
        (Fork, 4),
        (Delete, 2),
        (Undelete, 2),
        (Purge, 3),
        (Collect, 4),
        (StepClock, 1),
        (ChangeObject, 5),
    ];
    for index in 0..OPERATION_COUNT {
        let operation = random.choose_weighted(&weights);
        recorder
            .record_event(if matches!(operation, StepClock) { "clock.stepped" } else { "object.operation" }, operation);
        phase.run_operation(operation, index).await.with_context(|| format!("{operation:?}"))?;
    }
    phase.verify_disks(&phase.store, &phase.disks).await?;

    // A snapshot expires only once the wall clock agrees, and it may have been created while that was ahead.
    phase.set_wall_clock(if phase.has_clock_stepped { CLOCK_STEP_SECONDS } else { 0 });
    timeout(EXPIRY_TIMEOUT, phase.wait_for_expiry()).await.context("a snapshot has not expired")??;
    phase.verify_disks(&phase.store, &phase.disks).await?;
    check_disks(&phase.host.engine).await.map(drop)
}

pub async fn run_object_faults(seed: u64, recorder: &Recorder) {
    if seed % SEED_INTERVAL == 2 {
        let result = timeout(PHASE_TIMEOUT, run_operations(&Random::new(seed), recorder)).await;
        if let Err(error) = result.context("the phase did not finish").flatten() {
            recorder.record_failure(format!("faults of single objects: {error:#}"));
        }
    }
}
