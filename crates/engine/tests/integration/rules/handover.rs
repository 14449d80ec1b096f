//! A write journal moves with its disk, and protects the guest at every step of a hand-over.

use tokio::time::Instant;
use wakedisk_engine::{EngineConfig, MovedHead};
use wakedisk_journal::{Budget, MappedFile, WriteJournal};

use super::script::*;
use crate::fixture::{Host, Journal};

/// Writes one block without a flush, and hands the disk to a new process, which does not adopt it yet.
async fn hand_over_disk(scenario: &mut Scenario) -> (Host, MovedHead) {
    scenario.write_blocks([0]).await;
    let (successor, engine) = (scenario.start_host().await, &scenario.holder.engine);
    let target = engine.resolve_handover_target(successor.engine.get_receiving_log().await.id()).await.unwrap();
    (successor, engine.hand_over_disk(scenario.disk.name(), target).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn resumes_a_disk_in_transit_after_the_lease_of_the_successor() {
    let mut scenario = Scenario::start().await;
    let journal = Journal::start(&scenario.disk);
    let (successor, _) = hand_over_disk(&mut scenario).await;
    successor.process.pause();
    let start = Instant::now();
    let disk = journal.resume_disk(&scenario.holder).await.unwrap();
    assert!(start.elapsed() >= EngineConfig::default().commit_lease_duration, "{:?}", start.elapsed());
    scenario.image.assert_equal(&disk).await;
    assert!(try_flush(&disk).await);
}

#[tokio::test(start_paused = true)]
async fn successor_continues_the_journal_and_has_its_lock() {
    let (mut scenario, directory) = (Scenario::start().await, tempfile::tempdir_in("/dev/shm").unwrap());
    let (path, budget, id) = (directory.path().join("journal"), Budget::new(1 << 30), scenario.disk.attachment_id());
    scenario.disk.start_journal(Box::new(MappedFile::create(&path, 0, 0).unwrap()), budget.clone(), Vec::new());
    let open_journal =
        || MappedFile::open(&path, 0, 0).map(|file| WriteJournal::open(Box::new(file), budget.clone(), id).unwrap());
    let (successor, moved) = hand_over_disk(&mut scenario).await;
    let (journal, log) = (open_journal().unwrap(), successor.engine.get_receiving_log().await);
    moved.check_journal(&journal).unwrap();
    scenario.disk = successor.engine.adopt_disk(scenario.disk.name(), log, moved).await.unwrap();
    scenario.disk.adopt_journal(journal);
    scenario.write_blocks([1]).await;
    assert!(open_journal().is_err() && scenario.disk.has_complete_journal());
    successor.engine.suspend_disk(scenario.disk.name()).await.unwrap();
    let disk = scenario.holder.engine.resume_disk(scenario.disk.name(), open_journal().unwrap()).await.unwrap();
    scenario.image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn successor_refuses_a_journal_that_was_resumed() {
    let mut scenario = Scenario::start().await;
    let journal = Journal::start(&scenario.disk);
    let (_successor, moved) = hand_over_disk(&mut scenario).await;
    moved.check_journal(&journal.open().unwrap()).unwrap();
    journal.resume_disk(&scenario.holder).await.unwrap();
    scenario.holder.process.crash();
    let error = moved.check_journal(&journal.open().unwrap()).unwrap_err();
    assert!(error.to_string().contains("was resumed"), "{error}");
}
