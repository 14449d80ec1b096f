//! The body of an import's upload, from its parser to the content of the disk.

use std::sync::Arc;

use bytes::Bytes;
use wakedisk_api::{DataExtent, decode_extents};
use wakedisk_block::{BlockDevice, SECTOR_SIZE};
use wakedisk_cache::{Cache, MemoryStorage};
use wakedisk_engine::{Dependencies, Engine, EngineConfig, EngineError, Peers, WakeMode};
use wakedisk_format::CHUNK_SIZE;
use wakedisk_test_support::{MemoryStore, Process};

use crate::AcceptedKinds;

/// The last block is partial.
const DISK_SIZE: u64 = 2 * CHUNK_SIZE + SECTOR_SIZE;

struct NoPeers;

impl Peers for NoPeers {}

/// The disk must hold exactly the extents of an accepted body, and nothing of a refused one.
pub fn check_upload(input: &[u8]) -> AcceptedKinds {
    let Ok(extents) = decode_extents(Bytes::copy_from_slice(input)) else { return AcceptedKinds::new() };
    let (is_accepted, content) = import_extents(&extents);
    let (mut expected, mut kinds) = (vec![0; content.len()], AcceptedKinds::new());
    for (offset, data) in extents.iter().filter(|_| is_accepted) {
        expected[usize::try_from(*offset).unwrap()..][..data.len()].copy_from_slice(data);
        kinds.insert(if offset + data.len() as u64 == DISK_SIZE { "partial block" } else { "whole blocks" }.into());
    }
    assert!(content == expected, "the disk differs from the upload: is_accepted={is_accepted}");
    kinds
}

/// Returns whether `extents` were accepted, and the content of the disk.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn import_extents(extents: &[DataExtent]) -> (bool, Bytes) {
    let dependencies = Dependencies {
        key_store: None,
        log_store_connector: None,
        log_server_connector: None,
        backend: MemoryStore::default().connect(0),
        cache: Arc::new(Cache::with_storage(Arc::new(MemoryStorage::new()), 0)),
        environment: Arc::new(Process::new(0)),
        peers: Arc::new(NoPeers),
    };
    let engine = Engine::start(EngineConfig::default(), dependencies).await.unwrap();
    let name = "disk".parse().unwrap();
    let import = engine.begin_import(&name, DISK_SIZE).await.unwrap();
    let result = import.write_extents(extents).await;
    assert!(matches!(result, Ok(()) | Err(EngineError::InvalidArgument(_))), "{result:?}");
    import.finish().await.unwrap();
    let disk = engine.wake_disk(&name, WakeMode::Force).await.unwrap();
    let content = disk.read(0, DISK_SIZE.try_into().unwrap()).await.unwrap();
    engine.shut_down().await.unwrap();
    (result.is_ok(), content)
}
