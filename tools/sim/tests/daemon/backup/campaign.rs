//! Seeded runs with guests, forks, GC, store faults, crashes and pauses on both sides.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use wakedisk_block::{BLOCK_BYTES, BlockDevice, BlockError};
use wakedisk_engine::{Disk, Engine, ForkSpecification, WakeMode};
use wakedisk_test_support::{FaultRates, Process};

use super::{Options, Pair, configure_engine, generate_data, parse_name};
use crate::fixture::START_TIME;

const BLOCK_COUNT: u64 = 96;
const FAULT_DURATION: Duration = Duration::from_secs(400);
const DISK_NAMES: [&str; 4] = ["first", "second", "third", "fork"];

fn hash_content(content: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    content.hash(&mut hasher);
    hasher.finish()
}

/// The contents that a disk has had.
#[derive(Default)]
struct History {
    /// For each content's hash, the Unix second by which a later write had been flushed.
    superseded_at: BTreeMap<u64, u64>,
    /// Those since the last flush, which a takeover can bring back.
    recent_hashes: Vec<u64>,
}

impl History {
    fn record_content(&mut self, content: &[u8]) {
        self.recent_hashes.push(hash_content(content));
        self.superseded_at.insert(hash_content(content), u64::MAX);
    }

    fn record_flush(&mut self, now: u64) {
        let newest = self.recent_hashes.pop();
        self.recent_hashes.drain(..).for_each(|hash| _ = self.superseded_at.insert(hash, now));
        self.recent_hashes.extend(newest);
        self.superseded_at.extend(newest.map(|hash| (hash, u64::MAX)));
    }
}

/// Writes until `disk` fails, or for a few seconds.
async fn run_session(disk: &Disk, history: &Mutex<History>, seed: u64, start: Instant) -> Result<(), BlockError> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut content = disk.read(0, disk.size().strict_as::<usize>()).await?.to_vec();
    history.lock().record_content(&content);
    for _ in 0..random.random_range(1..30) {
        let (offset, length) =
            (random.random_range(0..BLOCK_COUNT - 8) * BLOCK_BYTES, random.random_range(1..8) * BLOCK_BYTES);
        let data = random.random_bool(0.8).then(|| generate_data(random.random(), length));
        let part = &mut content[offset.strict_as::<usize>()..(offset + length).strict_as::<usize>()];
        part.copy_from_slice(&data.clone().unwrap_or(vec![0; part.len()]));
        history.lock().record_content(&content);
        match data {
            Some(data) => disk.write(offset, data.into()).await?,
            None => disk.write_zeroes(offset, length).await?,
        }
        if random.random_bool(0.3) {
            disk.flush().await?;
            history.lock().record_flush((START_TIME + start.elapsed()).as_secs());
        }
        sleep(Duration::from_millis(random.random_range(0..1500))).await;
    }
    Ok(())
}

type LiveHosts = RwLock<Vec<(Process, Arc<Engine>)>>;

async fn run_guest(name: &'static str, hosts: &LiveHosts, history: Arc<Mutex<History>>, seed: u64, start: Instant) {
    let (mut random, end) = (SmallRng::seed_from_u64(seed), Instant::now() + FAULT_DURATION);
    while Instant::now() < end {
        let (process, engine) = {
            let hosts = hosts.read();
            hosts[random.random_range(0..hosts.len())].clone()
        };
        let (history, session_seed, snapshot_index) = (history.clone(), random.random(), random.random_range(0..8));
        let session = process.run(async move {
            let (name, snapshot) = (parse_name(name), parse_name(&format!("user-{snapshot_index}")));
            let Ok(disk) = engine.wake_disk(&name, WakeMode::Force).await else { return };
            drop(run_session(&disk, &history, session_seed, start).await);
            drop(engine.sleep_disk(&name).await);
            if snapshot_index < 2 && engine.create_snapshot(&name, &snapshot).await.is_err() {
                drop(engine.delete_snapshot(&name, &snapshot).await);
            }
        });
        session.await;
        sleep(Duration::from_secs(random.random_range(0..20))).await;
    }
}

/// Crashes or pauses a host of either side every few seconds. A crashed one is replaced at its URL.
async fn inject_faults(pair: &mut Pair, live_sources: &LiveHosts, seed: u64) {
    let (mut random, end) = (SmallRng::seed_from_u64(seed), Instant::now() + FAULT_DURATION);
    let rates = FaultRates {
        unavailable: 0.01,
        failed_but_applied: 0.002,
        delayed: 0.002,
        duplicate: 0.002,
        ..Default::default()
    };
    while Instant::now() < end {
        pair.sources.iter().chain(&pair.targets).for_each(|host| host.connection.set_fault_rates(rates));
        sleep(Duration::from_millis(random.random_range(0..30_000))).await;
        let (is_source, index) = (random.random_bool(0.4), random.random_range(0..pair.sources.len()));
        let (cluster, hosts) = if is_source {
            (&pair.source_cluster, &mut pair.sources)
        } else {
            (&pair.target_cluster, &mut pair.targets)
        };
        if random.random_bool(0.4) {
            hosts[index].process.pause();
            sleep(Duration::from_millis(random.random_range(0..25_000))).await;
            hosts[index].process.resume();
            continue;
        }
        hosts[index].process.crash();
        hosts[index] = cluster.start_host(configure_engine).await;
        if is_source {
            cluster.pass_listener(&format!("host-{index}"), &hosts[index]);
            live_sources.write()[index] = (hosts[index].process.clone(), hosts[index].daemon.engine.clone());
        }
    }
    pair.sources.iter().chain(&pair.targets).for_each(|host| host.connection.set_fault_rates(Default::default()));
}

/// Returns the number of restore points that were checked.
async fn run_campaign(seed: u64) -> usize {
    let options = Options { host_count: 2, interval: Duration::from_secs(5), keep: "2m,1h/20s", ..Options::default() };
    let mut pair = Pair::start(options).await;
    let histories = DISK_NAMES.map(|_| Arc::new(Mutex::new(History::default())));
    for (name, history) in DISK_NAMES.into_iter().zip(&histories) {
        history.lock().record_content(&vec![0; (BLOCK_COUNT * BLOCK_BYTES).strict_as::<usize>()]);
        let (engine, name) = (&pair.source().daemon.engine, parse_name(name));
        match name.as_str() {
            "fork" => drop(engine.fork_disk(ForkSpecification::new(&name, &parse_name("first"), None)).await.unwrap()),
            _ => drop(engine.create_disk(&name, BLOCK_COUNT * BLOCK_BYTES).await.unwrap()),
        }
    }
    let live_sources =
        RwLock::new(pair.sources.iter().map(|host| (host.process.clone(), host.daemon.engine.clone())).collect());
    let start = pair.source_cluster.clock_start.unwrap();
    let guests = (0..)
        .zip(DISK_NAMES)
        .zip(&histories)
        .map(|((index, name), history)| run_guest(name, &live_sources, history.clone(), seed * 10 + index, start));
    tokio::join!(biased; join_all(guests), inject_faults(&mut pair, &live_sources, seed));

    sleep(Duration::from_secs(120)).await;
    let mut point_count = 0;
    for (name, history) in DISK_NAMES.into_iter().zip(&histories) {
        let expected = super::read_disk(pair.source(), name).await;
        pair.run_backup().await;
        assert!(pair.read_restore_point(name, None).await == expected, "seed={seed} disk={name}");
        for point in pair.list_points(name).await {
            let hash = hash_content(&pair.read_restore_point(name, Some(point.time)).await);
            let superseded_at = history.lock().superseded_at.get(&hash).copied();
            assert!(
                superseded_at >= Some(point.started_at),
                "seed={seed} disk={name} {point:?} superseded_at={superseded_at:?}"
            );
            point_count += 1;
        }
        let snapshots = pair.list_source_snapshots(name).await;
        assert_eq!(snapshots.iter().filter(|name| name.starts_with("backup-")).count(), 1, "seed={seed} {snapshots:?}");
    }
    assert_eq!(pair.verify_backup().await.problems, [""; 0], "seed={seed}");
    assert_eq!(pair.list_replicas().await.len(), DISK_NAMES.len(), "seed={seed}");
    pair.sources.iter().chain(&pair.targets).for_each(|host| host.process.crash());
    point_count
}

/// `WAKEDISK_BACKUP_SEEDS=FIRST..END` selects other seeds.
#[tokio::test(start_paused = true)]
async fn every_restore_point_is_a_state_of_its_disk_with_all_earlier_flushes() {
    let seeds = std::env::var("WAKEDISK_BACKUP_SEEDS").unwrap_or("0..3".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut point_count = 0;
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let count = run_campaign(seed).await;
        assert!(count >= 3 * DISK_NAMES.len(), "seed={seed} has only {count} restore points");
        point_count += count;
    }
    println!("checked {point_count} restore points");
}
