//! The clients of a fleet of 125 hosts on the limits of the standard store. All times are simulated.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_store::{
    Backend, Class, Direction, ETag, ListPage, Method, Object, PutCondition, Requester, Store, StoreError,
};
use wakedisk_test_support::{Process, Random};

const HOST_COUNT: usize = 125;
const SURVIVOR_COUNT: usize = 83;
const PARTITION_COUNT: usize = 4;
/// Requests per second and partition, by direction.
const PARTITION_RATES: [f64; 2] = [5500.0, 3500.0];

fn hash_text(text: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(text)
}

fn get_partition(key: &str) -> usize {
    let hash = hash_text(key.rsplit_once('/').unwrap().0);
    usize::from(hash.to_le_bytes()[0]) % PARTITION_COUNT
}

/// Stores nothing. Each partition has a token bucket of one second for each direction.
struct LimitedBackend {
    random: Random,
    /// The balance, and when it was refilled.
    buckets: Mutex<[[(f64, Instant); PARTITION_COUNT]; 2]>,
}

impl LimitedBackend {
    async fn send_request(&self, direction: Direction, key: &str) -> Result<ETag, StoreError> {
        let latency = self.random.draw(20..200);
        let (request_delay, rate) = (self.random.draw(0..latency), PARTITION_RATES[direction as usize]);
        sleep(Duration::from_millis(request_delay)).await;
        let is_accepted = {
            let (balance, refilled_at) = &mut self.buckets.lock()[direction as usize][get_partition(key)];
            *balance =
                rate.min(*balance + std::mem::replace(refilled_at, Instant::now()).elapsed().as_secs_f64() * rate);
            let is_accepted = *balance >= 1.0;
            *balance -= f64::from(is_accepted);
            is_accepted
        };
        sleep(Duration::from_millis(latency - request_delay)).await;
        is_accepted.then(|| ETag(String::new())).ok_or(StoreError::Throttled)
    }
}

#[async_trait]
impl Backend for LimitedBackend {
    async fn get(&self, key: &str, _: Option<Range<u64>>) -> Result<Object, StoreError> {
        Ok(Object { bytes: Bytes::new(), etag: self.send_request(Direction::Read, key).await? })
    }

    async fn put(&self, key: &str, _: Vec<Bytes>, _: PutCondition) -> Result<ETag, StoreError> {
        self.send_request(Direction::Write, key).await
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
        unimplemented!("no test lists")
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unimplemented!("no test deletes")
    }
}

fn connect_hosts(host_count: usize) -> Vec<Arc<Store>> {
    connect_hosts_with_seed(host_count, 0)
}

fn connect_hosts_with_seed(host_count: usize, seed: u64) -> Vec<Arc<Store>> {
    let buckets = Mutex::new(PARTITION_RATES.map(|rate| [(rate, Instant::now()); PARTITION_COUNT]));
    let backend = Arc::new(LimitedBackend { random: Random::new(seed), buckets });
    let connect_host = |seed| Arc::new(Store::new(backend.clone(), Arc::new(Process::new(seed as u64))));
    (0..host_count).map(connect_host).collect()
}

/// Sends one request after the other to `directory`: a GET for each `r` in `steps`, a guest's GET for each `d`, and a PUT for
/// each `w`.
async fn run_steps(store: Arc<Store>, requester: Requester, directory: String, steps: &str) {
    let key = format!("{directory}/key");
    for step in steps.chars() {
        match step {
            'd' => {
                drop(store.get(Requester { class: Class::DemandRead, owner: hash_text(&key).into() }, &key, None).await)
            }
            'w' => store.put_immutable(requester, &key, Bytes::new()).await,
            _ => drop(store.get(requester, &key, None).await),
        }
    }
}

/// Runs `steps` for `disk_count` disks on each of `stores`, all at once. Returns the seconds until the last has ended.
async fn measure_burst(stores: &[Arc<Store>], class: Class, disk_count: usize, steps: &'static str) -> f64 {
    let start_time = Instant::now();
    let start_disk = |index: usize| {
        tokio::spawn(run_steps(stores[index % stores.len()].clone(), class.into(), format!("disk-{index}"), steps))
    };
    for task in Vec::from_iter((0..stores.len() * disk_count).map(start_disk)) {
        task.await.unwrap();
    }
    start_time.elapsed().as_secs_f64()
}

/// The durations of the operations that have ended.
#[derive(Clone, Default)]
struct Latencies(Arc<Mutex<Vec<Duration>>>);

impl Latencies {
    async fn measure_operation(self, operation: impl Future<Output = ()>) {
        let start_time = Instant::now();
        operation.await;
        self.0.lock().push(start_time.elapsed());
    }

    /// Returns the count, and the 99th percentile in milliseconds, since the previous call.
    fn take_summary(&self) -> (usize, u128) {
        let mut latencies = std::mem::take(&mut *self.0.lock());
        latencies.sort_unstable();
        (latencies.len(), latencies.get(latencies.len() * 99 / 100).map_or(u128::MAX, Duration::as_millis))
    }
}

/// Starts `steps` in a new directory `rate` times a second on each of `stores`.
fn start_open_loop(stores: &[Arc<Store>], class: Class, rate: u32, steps: &'static str) -> Latencies {
    let (stores, latencies) = (stores.to_vec(), Latencies::default());
    let (shared_latencies, start_time) = (latencies.clone(), Instant::now());
    tokio::spawn(async move {
        for (store, index) in stores.iter().cycle().zip(0..) {
            let host_count = u32::try_from(stores.len()).unwrap();
            tokio::time::sleep_until(start_time + Duration::from_secs(1) * index / (rate * host_count)).await;
            let operation = run_steps(store.clone(), class.into(), format!("{}-{index}", class.as_str()), steps);
            tokio::spawn(shared_latencies.clone().measure_operation(operation));
        }
    });
    latencies
}

/// Keeps `reader_count` reads of `directory` in flight on each of `stores`.
fn start_readers(stores: &[Arc<Store>], class: Class, reader_count: u128, directory: &str) -> Latencies {
    let latencies = Latencies::default();
    for (store, owner) in stores.iter().flat_map(|store| (0..reader_count).map(move |owner| (store, owner))) {
        let (store, latencies, directory) = (store.clone(), latencies.clone(), directory.to_owned());
        tokio::spawn(async move {
            loop {
                let read = run_steps(store.clone(), Requester { class, owner }, directory.clone(), "r");
                latencies.clone().measure_operation(read).await;
            }
        });
    }
    latencies
}

const SANDBOX_STEPS: &str = "rwwwrwwrwwrwwrwww";
const RECOVERY_STEPS: &str = "rrwwrrw";

#[tokio::test(start_paused = true)]
async fn lost_zone_gets_the_writes_that_urgent_checkpoints_leave_although_sandboxes_exceed_the_limit() {
    let stores = connect_hosts(SURVIVOR_COUNT);
    stores.iter().for_each(|store| store.set_checkpoints_urgent(true));
    let checkpoints = start_open_loop(&stores, Class::Checkpoint, 60, "w");
    start_open_loop(&stores, Class::Control, 12, SANDBOX_STEPS);
    start_open_loop(&stores, Class::Gc, 12, "rrwrrwrrwrrw");
    sleep(Duration::from_secs(8)).await;
    checkpoints.take_summary();
    // 33,600 disks with three PUTs each need 11.2 s of the 9,000 writes/s that the checkpoints leave.
    let seconds = measure_burst(&stores, Class::Recovery, 405, RECOVERY_STEPS).await;
    let (_, checkpoint_p99) = checkpoints.take_summary();
    assert!(seconds <= 14.5 && checkpoint_p99 <= 600, "seconds={seconds} checkpoint_p99={checkpoint_p99}");
}

#[tokio::test(start_paused = true)]
async fn first_reads_of_recovered_disks_go_ahead_of_sandboxes() {
    let stores = connect_hosts(SURVIVOR_COUNT);
    stores.iter().for_each(|store| store.set_checkpoints_urgent(true));
    start_open_loop(&stores, Class::Checkpoint, 60, "w");
    start_open_loop(&stores, Class::Control, 12, "rrrrrwwwrrddwwrwwrwwrwww");
    start_open_loop(&stores, Class::Gc, 12, "rrwrrwrrwrrw");
    sleep(Duration::from_secs(8)).await;
    // These GETs need 9.2 s of the read limit.
    let seconds = measure_burst(&stores, Class::Recovery, 405, "rrwddddw").await;
    assert!(seconds <= 14.0, "seconds={seconds}");
}

#[tokio::test(start_paused = true)]
async fn takeover_on_one_host_goes_ahead_of_the_sandboxes_of_other_hosts() {
    let stores = connect_hosts(HOST_COUNT);
    start_open_loop(&stores, Class::Control, 16, SANDBOX_STEPS);
    start_open_loop(&stores, Class::Checkpoint, 40, "w");
    sleep(Duration::from_secs(8)).await;
    let seconds = measure_burst(&stores[..1], Class::Recovery, 800, RECOVERY_STEPS).await;
    assert!(seconds <= 5.0, "seconds={seconds}");
}

#[tokio::test(start_paused = true)]
async fn burst_of_wakes_uses_the_write_limit_fully() {
    // 100,000 PUTs need 7.1 s at 14,000 a second.
    let seconds = measure_burst(&connect_hosts(HOST_COUNT), Class::Control, 800, "rw").await;
    assert!(seconds <= 7.5, "seconds={seconds}");
}

#[test]
fn readers_of_a_hot_directory_delay_neither_a_takeover_nor_the_reads_of_other_partitions() {
    let run_seed = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(measure_takeover_steps_beside_hot_readers(seed))
    };
    // The store can refuse one request many times in a row.
    let slow_steps = Vec::from_iter((0..25).flat_map(run_seed).filter(|seconds| *seconds > 0.7));
    assert!(slow_steps.len() <= 1, "slow_steps={slow_steps:?}");
}

/// Returns the seconds of each step.
async fn measure_takeover_steps_beside_hot_readers(seed: u64) -> Vec<f64> {
    let stores = connect_hosts_with_seed(HOST_COUNT, seed);
    let hot_reads = start_readers(&stores, Class::DemandRead, 100, "base");
    start_readers(&stores, Class::Prefetch, 50, "base");
    let is_in_other_partition = |directory: &String| get_partition(&format!("{directory}/")) != get_partition("base/");
    let other_directory = (0..).map(|index| format!("other-{index}")).find(is_in_other_partition).unwrap();
    let other_reads = start_readers(&stores[..10], Class::DemandRead, 32, &other_directory);
    sleep(Duration::from_secs(5)).await;
    _ = [&hot_reads, &other_reads].map(Latencies::take_summary);
    sleep(Duration::from_secs(5)).await;
    // The hot partition allows 27,500 reads in that time, and a request takes up to 200 ms.
    let [(hot_read_count, _), (_, other_p99)] = [&hot_reads, &other_reads].map(Latencies::take_summary);
    assert!(
        hot_read_count >= 24_000 && other_p99 <= 200,
        "seed={seed} hot_read_count={hot_read_count} other_p99={other_p99}"
    );
    // Each step of a takeover waits for all its requests, so five take at least 1 s.
    let mut steps = Vec::new();
    for _ in 0..5 {
        steps.push(measure_burst(&stores[..1], Class::Recovery, 200, "r").await);
    }
    assert!(steps.iter().sum::<f64>() <= 3.0, "seed={seed} steps={steps:?}");
    steps
}

#[tokio::test(start_paused = true)]
async fn requests_get_no_copies_during_a_burst() {
    for (burst_class, burst_size, expected_count) in
        [(Class::Control, 100, 3), (Class::Control, 800, 1), (Class::Recovery, 100, 3), (Class::Recovery, 400, 1)]
    {
        let store = connect_hosts(1).remove(0);
        for (index, steps) in (0..burst_size).zip(["r", "w"].into_iter().cycle()) {
            tokio::spawn(run_steps(store.clone(), burst_class.into(), format!("disk-{index}"), steps));
        }
        sleep(Duration::from_millis(1)).await;
        let count_requests =
            || Method::ALL.map(|method| store.get_counters(Class::Control, method).request_count.load(Relaxed));
        let [previous_get_count, previous_put_count, ..] = count_requests();
        let requester = Class::Control.into();
        tokio::join!(
            store.get_hedged(requester, "a/key", None, 3),
            store.put_immutable_hedged(requester, "a/key", Bytes::new(), 3)
        );
        let [get_count, put_count, ..] = count_requests();
        let counts = [get_count - previous_get_count, put_count - previous_put_count];
        assert_eq!(counts, [expected_count; 2], "burst_class={burst_class:?} burst_size={burst_size}");
    }
}
