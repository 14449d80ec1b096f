//! The last phase of a seed: with default settings, GC meets its deadlines by its queue alone, in a bounded number of requests.
//!
//! No host fails, since the audit finds what a crash has left. There is neither an audit nor a requested pass. This phase has
//! its own bucket and generator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use az::StrictAs;
use tokio::time::{Instant, sleep};
use wakedisk_engine::{DiskName, Engine, EngineConfig, ForkSpecification, GcConfig, WakeMode};
use wakedisk_format::{DiskId, DiskState, Head, SnapshotName, keys};
use wakedisk_store::Environment;

use crate::final_check::{check_no_garbage, check_stored_bytes};
use crate::fixed_point::check_purged_disks;
use crate::fork_chain::{DISK_SIZE, EngineHost, verify_and_overwrite};
use crate::lifecycle::check_disks;
use crate::recorder::Recorder;
use crate::{MemoryStore, Random};

/// One seed in this many has this phase.
const SEED_INTERVAL: u64 = 20;
const OPERATION_COUNT: usize = 40;
const MAX_CHAIN_LENGTH: usize = 12;
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(60);
/// The documented 2 s, and the requests for a chain.
const PURGE_DEADLINE: Duration = Duration::from_secs(10);
/// An expiry is enqueued for `--gc-interval` later, and may then wait as long for GC's clock. Each takes up to two polls more.
const EXPIRY_DEADLINE: Duration = Duration::from_secs(60 + 2 * 420);
const QUEUE_DEADLINE: Duration = Duration::from_secs(4 * 420);
/// The requests of users count too.
const MAX_REQUESTS_PER_OPERATION: u64 = 150;

#[derive(Debug, Clone, Copy, Hash)]
enum BackgroundOperation {
    Wake,
    Sleep,
    WakeAndSleep,
    CreateSnapshot,
    DeleteSnapshot,
    Fork,
    RunChain,
    Purge,
    Wait,
}

#[derive(Clone)]
struct LiveDisk {
    name: DiskName,
    content: Vec<u8>,
    /// Those of the disk and of all its ancestors, oldest first.
    lineage: Vec<DiskId>,
    /// The host of each request for the disk, which holds it if it is awake.
    host_index: usize,
    is_awake: bool,
    /// Each with its content.
    snapshots: Vec<(SnapshotName, Vec<u8>)>,
}

struct Phase<'a> {
    store: MemoryStore,
    random: &'a Random,
    hosts: Vec<EngineHost>,
    disks: Vec<LiveDisk>,
    /// The purged disks without a live descendant, each with the time since which that is so.
    unneeded_disks: BTreeMap<DiskId, Instant>,
    /// Each with the time of its creation.
    expiring_snapshots: Vec<(DiskName, SnapshotName, Instant)>,
    operation_count: u64,
}

impl Phase<'_> {
    fn get_engine(&self, index: usize) -> Arc<Engine> {
        self.hosts[self.disks[index].host_index].engine.clone()
    }

    async fn add_disk(&mut self, name: DiskName, content: Vec<u8>, mut lineage: Vec<DiskId>) -> anyhow::Result<usize> {
        lineage.push(self.hosts[0].engine.get_disk_info(&name).await?.id.parse()?);
        self.disks.push(LiveDisk { name, content, lineage, host_index: 0, is_awake: false, snapshots: Vec::new() });
        Ok(self.disks.len() - 1)
    }

    async fn wake_and_write(&mut self, index: usize) -> anyhow::Result<()> {
        self.operation_count += 1;
        let disk = &mut self.disks[index];
        if !std::mem::replace(&mut disk.is_awake, true) {
            disk.host_index = self.random.draw(0..self.hosts.len());
        }
        let device = self.hosts[disk.host_index].engine.wake_disk(&disk.name, WakeMode::Normal).await?;
        verify_and_overwrite(&device, &mut disk.content, self.random).await?;
        // The API's sleep waits for this.
        device.wait_for_chain_compaction().await;
        Ok(())
    }

    async fn sleep_disk(&mut self, index: usize) -> anyhow::Result<()> {
        if std::mem::take(&mut self.disks[index].is_awake) {
            self.get_engine(index).sleep_disk(&self.disks[index].name).await?;
        }
        Ok(())
    }

    async fn fork_disk(&mut self, index: usize, may_use_snapshot: bool) -> anyhow::Result<usize> {
        self.operation_count += 1;
        let (parent, name) = (self.disks[index].clone(), format!("fork-{}", self.operation_count).parse()?);
        let snapshot = parent.snapshots.last().filter(|_| may_use_snapshot);
        let specification = ForkSpecification::new(&name, &parent.name, snapshot.map(|(name, _)| name));
        self.get_engine(index).fork_disk(specification).await?;
        self.add_disk(name, snapshot.map_or(&parent.content, |(_, content)| content).clone(), parent.lineage).await
    }

    /// Moves the last disk to `index`.
    async fn purge_disk(&mut self, index: usize) -> anyhow::Result<()> {
        self.operation_count += 1;
        self.sleep_disk(index).await?;
        self.get_engine(index).delete_disk(&self.disks[index].name).await?;
        let mut lineage = self.disks.swap_remove(index).lineage;
        lineage.retain(|disk_id| self.disks.iter().all(|disk| !disk.lineage.contains(disk_id)));
        self.unneeded_disks.extend(lineage.into_iter().map(|disk_id| (disk_id, Instant::now())));
        Ok(())
    }

    async fn run_operation(&mut self, operation: BackgroundOperation) -> anyhow::Result<()> {
        use BackgroundOperation::*;
        self.operation_count += 1;
        if self.disks.is_empty() {
            let name = format!("root-{}", self.operation_count).parse()?;
            self.hosts[0].engine.create_disk(&name, DISK_SIZE.strict_as()).await?;
            self.add_disk(name, vec![0; DISK_SIZE], Vec::new()).await?;
        }
        let index = self.random.draw(0..self.disks.len());
        let (engine, name) = (self.get_engine(index), self.disks[index].name.clone());
        match operation {
            Wake => self.wake_and_write(index).await?,
            Sleep => self.sleep_disk(index).await?,
            WakeAndSleep => {
                self.wake_and_write(index).await?;
                self.sleep_disk(index).await?;
            }
            CreateSnapshot => {
                let snapshot_name = format!("snapshot-{}", self.operation_count).parse()?;
                let lifetime = self.random.draw_bool(0.4).then_some(SNAPSHOT_LIFETIME);
                engine.create_expiring_snapshot(&name, &snapshot_name, lifetime).await?;
                let disk = &mut self.disks[index];
                match lifetime {
                    Some(_) => self.expiring_snapshots.push((name, snapshot_name, Instant::now())),
                    None => disk.snapshots.push((snapshot_name, disk.content.clone())),
                }
            }
            DeleteSnapshot => {
                if let Some((snapshot_name, _)) = self.disks[index].snapshots.pop() {
                    engine.delete_snapshot(&name, &snapshot_name).await?;
                }
            }
            Fork => drop(self.fork_disk(index, true).await?),
            RunChain => {
                for _ in 0..self.random.draw(1..MAX_CHAIN_LENGTH) {
                    let fork_index = self.fork_disk(index, false).await?;
                    self.wake_and_write(fork_index).await?;
                    self.purge_disk(index).await?;
                    self.sleep_disk(index).await?;
                    sleep(Duration::from_millis(self.random.draw(0..3000))).await;
                }
            }
            Purge => self.purge_disk(index).await?,
            Wait => sleep(Duration::from_secs(self.random.choose(&[1, 3, 3, 20, 20, 400]))).await,
        }
        self.check_deadlines().await
    }

    async fn check_deadlines(&mut self) -> anyhow::Result<()> {
        for (disk_id, _) in self.unneeded_disks.extract_if(.., |_, time| time.elapsed() >= PURGE_DEADLINE) {
            let pack_keys = self.store.list_keys(&keys::format_packs_prefix(disk_id));
            ensure!(pack_keys.is_empty(), "{pack_keys:?} remain after PURGE_DEADLINE={PURGE_DEADLINE:?}");
        }
        self.expiring_snapshots.retain(|(name, ..)| self.disks.iter().any(|disk| disk.name == *name));
        for (name, snapshot_name, _) in
            self.expiring_snapshots.iter().filter(|(.., time)| time.elapsed() >= EXPIRY_DEADLINE)
        {
            let snapshots = self.hosts[0].engine.list_snapshots(name).await?;
            let is_listed = snapshots.iter().any(|snapshot| snapshot.name == *snapshot_name);
            ensure!(!is_listed, "{name}@{snapshot_name} remains after EXPIRY_DEADLINE={EXPIRY_DEADLINE:?}");
        }
        Ok(())
    }

    /// An entry is stored within `PURGE_DEADLINE`, so the queue has to be empty at both ends of that time.
    async fn wait_for_empty_queue(&mut self) -> anyhow::Result<()> {
        let (started_at, mut was_empty) = (Instant::now(), false);
        loop {
            sleep(PURGE_DEADLINE).await;
            self.check_deadlines().await?;
            let batch_keys = self.store.list_keys("gc/queue/");
            if std::mem::replace(&mut was_empty, batch_keys.is_empty()) && was_empty {
                return Ok(());
            }
            ensure!(
                started_at.elapsed() < QUEUE_DEADLINE,
                "{batch_keys:?} remain after QUEUE_DEADLINE={QUEUE_DEADLINE:?}"
            );
        }
    }

    /// No snapshot may be waiting for its expiry or its release.
    fn check_snapshots(&self) -> anyhow::Result<()> {
        for key in self.store.list_keys(keys::HEADS_PREFIX).iter().filter(|key| keys::parse_head_key(key).is_some()) {
            let head = Head::decode(key, &self.store.get_object(key).context("a head was deleted")?)?;
            for snapshot in &head.snapshots {
                let is_live = head.state == DiskState::Live && snapshot.name.is_some();
                let is_pinned =
                    !self.store.list_keys(&keys::format_snapshot_pins_prefix(head.id, snapshot.id)).is_empty();
                ensure!(
                    is_pinned || is_live && snapshot.expires_at.is_none(),
                    "{key} still has snapshot {}",
                    snapshot.id
                );
            }
        }
        Ok(())
    }
}

async fn run_operations(random: &Random, recorder: &Recorder) -> anyhow::Result<()> {
    use BackgroundOperation::*;
    let (store, request_count, mut hosts) = (MemoryStore::new(), Arc::new(AtomicU64::new(0)), Vec::new());
    for index in 0..random.draw(1..3) {
        let config = EngineConfig {
            host_name: format!("host-{index}"),
            pack_size: 64 << 10,
            inline_limit: 32 << 10,
            // Rare heartbeats make the waits cheap.
            heartbeat_interval: Duration::from_secs(20),
            failure_timeout: Duration::from_secs(200),
            gc: GcConfig { audit_interval: Duration::MAX, ..GcConfig::default() },
            ..EngineConfig::default()
        };
        let (host, request_count) = (EngineHost::start(&store, random, config).await?, request_count.clone());
        // The wall clock of a process is otherwise ahead by its random boot time, which delays an expiry by as much.
        host.process.set_wall_clock_offset(-host.process.get_boot_time().as_secs().strict_as::<i64>());
        host.connection.set_interceptor(move |request| {
            let is_counted =
                ["heads/", "pins/", "references/", "snapshots/"].iter().any(|prefix| request.key.starts_with(prefix));
            request_count.fetch_add(is_counted.into(), Relaxed);
            None
        });
        hosts.push(host);
    }
    let (disks, unneeded_disks, expiring_snapshots) = Default::default();
    let mut phase = Phase { store, random, hosts, disks, unneeded_disks, expiring_snapshots, operation_count: 0 };
    for _ in 0..OPERATION_COUNT {
        let weights = [
            (Wake, 2),
            (Sleep, 2),
            (WakeAndSleep, 4),
            (CreateSnapshot, 3),
            (DeleteSnapshot, 1),
            (Fork, 5),
            (RunChain, 2),
            (Purge, 3),
            (Wait, 4),
        ];
        let operation = random.choose_weighted(&weights);
        recorder.record_event("background.operation", operation);
        phase.run_operation(operation).await?;
    }
    for index in 0..phase.disks.len() {
        phase.sleep_disk(index).await?;
    }
    phase.wait_for_empty_queue().await?;
    let (request_count, operation_count) = (request_count.load(Relaxed), phase.operation_count);
    ensure!(
        request_count <= MAX_REQUESTS_PER_OPERATION * operation_count,
        "request_count={request_count} for operation_count={operation_count}"
    );
    recorder.add_count("background.request", request_count);
    recorder.add_count("background.step", operation_count);

    let engine = phase.hosts[0].engine.clone();
    let pack_count = check_disks(&engine).await?.unreferenced_pack_count;
    ensure!(pack_count == 0, "{pack_count} unreferenced packs remain");
    phase.check_snapshots()?;
    check_purged_disks(&phase.store)?;
    check_stored_bytes(&engine, &phase.store).await?;
    while !phase.disks.is_empty() {
        let index = random.draw(0..phase.disks.len());
        phase.wake_and_write(index).await?;
        phase.purge_disk(index).await?;
    }
    phase.wait_for_empty_queue().await?;
    check_no_garbage(&phase.store)
}

pub async fn run_background_collection(seed: u64, recorder: &Recorder) {
    if seed.is_multiple_of(SEED_INTERVAL)
        && let Err(error) = run_operations(&Random::new(seed), recorder).await
    {
        recorder.record_failure(format!("background collection: {error:#}"));
    }
}
