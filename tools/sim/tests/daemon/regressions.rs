//! Bugs that the simulator found too rarely to rely on it. A seed does not survive changes to the engine.

use std::sync::Arc;

use async_trait::async_trait;
use tokio_util::sync::CancellationToken;
use wakedisk_block::BlockDevice;
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{
    AttachmentId, ContentVersion, Dependencies, DiskName, Engine, EngineConfig, EngineError, Peer, Peers, SleepOutcome,
    WakeMode,
};
use wakedisk_test_support::{Connection, Fault, MemoryStore, Method, Process};

/// The holder puts the disk to sleep, but its response is lost.
struct UnansweredPeers(Option<Arc<Engine>>);

#[async_trait]
impl Peers for UnansweredPeers {
    async fn request_release(
        &self,
        _: &Peer,
        name: &DiskName,
        _: AttachmentId,
        _: Option<ContentVersion>,
    ) -> Result<SleepOutcome, EngineError> {
        self.0.as_ref().unwrap().sleep_disk(name).await.unwrap();
        Ok(SleepOutcome::Failed)
    }
}

async fn start_engine(seed: u64, backend: Arc<Connection>, peer: Option<Arc<Engine>>) -> Arc<Engine> {
    let dependencies = Dependencies {
        key_store: None,
        log_store_connector: None,
        log_server_connector: None,
        backend,
        cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
        environment: Arc::new(Process::new(seed)),
        peers: Arc::new(UnansweredPeers(peer)),
    };
    Engine::start(EngineConfig::default(), dependencies).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn keeps_a_new_attachment_on_a_log_that_was_sealed_to_end_an_earlier_one() {
    let (store, name) = (MemoryStore::new(), "disk".parse().unwrap());
    let connection = store.connect(1);
    let first = start_engine(1, connection.clone(), None).await;
    let second = start_engine(2, store.connect(2), Some(first.clone())).await;
    first.create_disk(&name, 1 << 20).await.unwrap();
    first.wake_disk(&name, WakeMode::Normal).await.unwrap();

    // While its heartbeats are held, the first host does not notice the seal.
    let release = CancellationToken::new();
    let hold = Fault::Hold(release.clone());
    connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.ends_with("/descriptor")).then(|| hold.clone())
    });
    second.wake_disk(&name, WakeMode::Force).await.unwrap();
    second.sleep_disk(&name).await.unwrap();
    let disk = first.wake_disk(&name, WakeMode::Normal).await.unwrap();
    let epoch = disk.get_status().epoch;
    release.cancel();

    disk.write(0, vec![1; 4096].into()).await.unwrap();
    disk.flush().await.unwrap();
    assert_eq!(disk.get_status().epoch, epoch + 1, "the disk was not re-attached");
}

/// Their zones exchange addresses, which in release 0.3.0 made a takeover report an intact log as damaged.
#[test]
fn passes_the_seeds_that_reported_a_lost_seal() {
    for seed in [68_786, 5_059_856, 5_152_391, 5_158_511] {
        let failures = wakedisk_sim::run_seeds(seed..seed + 1, 1, 1).failures;
        assert!(failures.is_empty(), "{failures:?}");
    }
}

/// In release 0.3.0, fsck of a busy disk failed in seed 12453. Seed 300 loses a fork without `RetainEveryRunOfSuccessor`.
#[test]
fn passes_the_seeds_that_found_bugs_of_fsck_and_gc() {
    for seed in [300, 12_453] {
        let failures = wakedisk_sim::run_seeds(seed..seed + 1, 1, 1).failures;
        assert!(failures.is_empty(), "{failures:?}");
    }
}
