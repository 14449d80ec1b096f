//! The checker accepts what a correct disk can do, and rejects each broken promise.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{Blocks, VersionedDevice};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_workload::ViolationKind::{self, LostFlush, MixedGeneration, StaleRead, UnwrittenData, ZombieFlush};
use wakedisk_workload::{Compressibility, History, Payload, Recorder, Session, check_history};

const DISK_ID: u64 = 1;
const BLOCK_COUNT: u64 = 8;

/// A disk whose first session wrote blocks 0 and 1 and flushed, twice. Generations 1 and 2 are those flushes.
struct Fixture {
    recorder: Recorder,
    device: Arc<VersionedDevice>,
    session: Session,
}

impl Fixture {
    async fn new() -> Self {
        let recorder = Recorder::with_logical_clock();
        let device = VersionedDevice::open(Blocks::new());
        let session = recorder.open_session(DISK_ID, 1, device.clone());
        let fixture = Self { recorder, device, session };
        for _ in 0..2 {
            fixture.write_blocks(&[0, 1]).await;
            fixture.session.flush().await.unwrap();
        }
        fixture
    }

    async fn write_blocks(&self, blocks: &[u64]) {
        for &block in blocks {
            self.session.write(block, 1, Compressibility::TWO_TO_ONE).await.unwrap();
        }
    }

    /// Cuts a generation whose flush fails.
    async fn fail_flush(&self) {
        let flush = async { self.session.device().flush().await.map_err(drop).and(Err::<(), ()>(())) };
        self.session.record_as_flush(flush).await.unwrap_err();
    }

    async fn reopen_and_read(&self, epoch: u64, blocks: Blocks) -> Vec<ViolationKind> {
        let session = self.recorder.open_session(DISK_ID, epoch, VersionedDevice::open(blocks));
        session.read(0, BLOCK_COUNT).await.unwrap();
        find_violations(&self.recorder.get_history())
    }
}

fn find_violations(history: &History) -> Vec<ViolationKind> {
    let mut kinds: Vec<_> = check_history(history).violations.iter().map(|violation| violation.kind).collect();
    kinds.dedup();
    kinds
}

#[tokio::test]
async fn accepts_any_generation_from_the_last_acknowledged_one() {
    for index in 2..=4 {
        let fixture = Fixture::new().await;
        for _ in 0..2 {
            fixture.write_blocks(&[0, 1, 2]).await;
            fixture.fail_flush().await;
        }
        fixture.write_blocks(&[0]).await;
        assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(index)).await, []);
    }
}

#[tokio::test]
async fn rejects_a_lost_flush() {
    for index in 0..2 {
        let fixture = Fixture::new().await;
        assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(index)).await, [LostFlush]);
    }
}

#[tokio::test]
async fn rejects_lost_zeroes() {
    let fixture = Fixture::new().await;
    fixture.session.write_zeroes(1, 1 << 20).await.unwrap();
    fixture.session.flush().await.unwrap();
    assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(3)).await, []);
    assert_eq!(fixture.reopen_and_read(3, fixture.device.get_generation(2)).await, [LostFlush]);
}

#[tokio::test]
async fn rejects_part_of_a_flush() {
    for published_block in [0, 1, 2] {
        let fixture = Fixture::new().await;
        fixture.write_blocks(&[0, 1, 2]).await;
        fixture.fail_flush().await;
        let mut blocks = fixture.device.get_generation(2);
        blocks.insert(published_block, fixture.device.get_generation(3)[&published_block].clone());
        assert_eq!(fixture.reopen_and_read(2, blocks).await, [MixedGeneration]);
    }
}

#[tokio::test]
async fn accepts_unflushed_writes_only_if_the_disk_could_have_slept() {
    for (is_killed, expected) in [(false, vec![]), (true, vec![MixedGeneration])] {
        let fixture = Fixture::new().await;
        fixture.write_blocks(&[0, 5]).await;
        if is_killed {
            fixture.session.mark_host_killed();
        }
        let blocks = fixture.device.blocks.lock().clone();
        assert_eq!(fixture.reopen_and_read(2, blocks).await, expected);
    }
}

#[tokio::test]
async fn rejects_a_generation_that_changes_between_opens() {
    for (first_index, second_index) in [(2, 3), (3, 2)] {
        let fixture = Fixture::new().await;
        let write = fixture.session.write(0, 1, Compressibility::NONE);
        let flush = async { write.await.map_err(drop).and(Err::<(), ()>(())) };
        fixture.session.record_as_flush(flush).await.unwrap_err();
        fixture.fail_flush().await;
        assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(first_index)).await, []);
        assert_eq!(fixture.reopen_and_read(3, fixture.device.get_generation(second_index)).await, [MixedGeneration]);
    }
}

#[tokio::test]
async fn rejects_unwritten_data() {
    let never_sent = Payload { disk_id: DISK_ID, write_number: 1 << 40, compressibility: Compressibility::NONE };
    for case in 0..3 {
        let fixture = Fixture::new().await;
        let mut blocks = fixture.device.get_generation(2);
        let content = [vec![1; 4096].into(), blocks[&0].clone(), never_sent.generate(4, 1)][case].clone();
        blocks.insert(4, content);
        assert_eq!(fixture.reopen_and_read(2, blocks).await, [UnwrittenData], "case={case}");
    }
}

#[tokio::test]
async fn rejects_a_stale_read_within_a_session() {
    for index in 0..2 {
        let fixture = Fixture::new().await;
        *fixture.device.blocks.lock() = fixture.device.get_generation(index);
        fixture.session.read(0, 2).await.unwrap();
        assert_eq!(find_violations(&fixture.recorder.get_history()), [StaleRead]);
    }
}

#[tokio::test]
async fn rejects_only_a_successful_flush_of_a_zombie() {
    let fixture = Fixture::new().await;
    assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(2)).await, []);
    fixture.fail_flush().await;
    assert_eq!(find_violations(&fixture.recorder.get_history()), []);
    fixture.session.flush().await.unwrap();
    assert_eq!(find_violations(&fixture.recorder.get_history()), [ZombieFlush]);
}

#[tokio::test]
async fn rejects_a_zombie_flush_without_a_shared_clock() {
    for (is_marked, expected) in [(false, vec![]), (true, vec![ZombieFlush])] {
        let fixture = Fixture::new().await;
        let remote = Recorder::new().unwrap();
        remote
            .open_session(DISK_ID, 2, VersionedDevice::open(fixture.device.get_generation(2)))
            .read(0, 2)
            .await
            .unwrap();
        if is_marked {
            fixture.session.mark_superseded();
        }
        fixture.session.flush().await.unwrap();

        let file = tempfile::NamedTempFile::new().unwrap();
        remote.get_history().append_to_file(file.path()).unwrap();
        fixture.recorder.get_history().append_to_file(file.path()).unwrap();
        let history = History::read_files(&[file.path()]).unwrap();
        assert_eq!(history.sessions.len(), 2);
        assert_eq!(find_violations(&history), expected);

        file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
        assert!(History::read_files(&[file.path()]).is_err(), "a truncated history was accepted");
    }
}

#[tokio::test]
async fn treats_a_reconnection_as_the_same_session() {
    let fixture = Fixture::new().await;
    fixture.write_blocks(&[0]).await;
    fixture.recorder.open_session(DISK_ID, 1, fixture.device.clone()).read(0, 2).await.unwrap();
    assert_eq!(fixture.reopen_and_read(2, fixture.device.get_generation(2)).await, []);
}

async fn send_random_requests(session: &Session, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    loop {
        let (first_block, block_count) = (random.random_range(0..BLOCK_COUNT - 1), random.random_range(1..=2));
        match random.random_range(0..10) {
            0..4 => session.write(first_block, block_count, Compressibility::NONE).await.map(drop),
            4..6 => session.write_zeroes(first_block, block_count).await,
            6..9 => session.read(first_block, block_count).await.map(drop),
            _ => session.flush().await,
        }
        .unwrap();
    }
}

/// Crashes a disk six times under concurrent requests, and reopens a generation that was not yet acknowledged or the
/// last one that was. With `loses_flushes`, it reopens the state that the crashed session had opened.
async fn run_crashes(seed: u64, loses_flushes: bool) -> Vec<ViolationKind> {
    let mut random = SmallRng::seed_from_u64(seed);
    let recorder = Recorder::with_logical_clock();
    let mut blocks = Blocks::new();
    for epoch in 1..=6 {
        let device = VersionedDevice::open_with_delay(blocks, (0, 5), random.random());
        let session = recorder.open_session(DISK_ID, epoch, device.clone());
        if loses_flushes || random.random() {
            session.read(0, BLOCK_COUNT).await.unwrap();
        }
        let clients = futures::future::join_all((0..3).map(|_| send_random_requests(&session, random.random())));
        tokio::time::timeout(Duration::from_millis(random.random_range(1..100)), clients).await.unwrap_err();
        session.mark_host_killed();
        let index = random.random_range(*device.durable_index.lock()..device.generations.lock().len());
        blocks = device.get_generation(if loses_flushes { 0 } else { index });
    }
    find_violations(&recorder.get_history())
}

#[tokio::test(start_paused = true)]
async fn separates_correct_from_lossy_disks_under_concurrency() {
    let mut detected_count = 0;
    for seed in 0..2000 {
        assert_eq!(run_crashes(seed, false).await, [], "seed={seed}");
        detected_count += u32::from(run_crashes(seed, true).await.contains(&LostFlush));
    }
    // A few runs acknowledge no flush that covers a write.
    assert!(detected_count > 1950, "detected_count={detected_count}");
}
