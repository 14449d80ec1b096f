//! Pauses a fork or an undelete at each of its requests, while another host changes its source or its name and collects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::timeout;
use wakedisk_engine::{EngineError, ForkSpecification, InheritedSnapshot};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name};

/// Each request meets each rival with this many kinds of interruption. Set it to 3, for all, after a change of the protocol.
const ROTATION_COUNT: usize = 1;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Operation {
    Fork,
    ForkWithWake,
    ForkWithInheritedSnapshot,
    ForkOfCurrentContent,
    Undelete,
    UndeleteToSameName,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rival {
    Collect,
    PurgeSource,
    ReplaceSnapshots,
    Restore,
    DeleteAndUndeleteSource,
    CreateName,
    PurgeName,
    Repeat,
}

const RIVALS: [Rival; 8] = {
    use Rival::*;
    [Collect, PurgeSource, ReplaceSnapshots, Restore, DeleteAndUndeleteSource, CreateName, PurgeName, Repeat]
};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Interruption {
    HoldRequest,
    /// The request takes effect, and its retry is held.
    LoseResponse,
    /// The same, but the host never continues.
    Crash,
}

struct Race {
    cluster: Cluster,
    rival_host: Host,
    operation: Operation,
    /// Of `source`, and of its snapshot `base`.
    image: Image,
    /// Of its snapshot `old`.
    old_image: Image,
}

impl Race {
    /// `source` is a fork whose parent is purged, so its data depends on its pin.
    async fn start(operation: Operation) -> Self {
        let cluster = Cluster::default();
        let rival_host =
            cluster.start_configured_host(|config| (config.gc.is_enabled, config.gc.rate) = (false, 1e6)).await;
        rival_host.connection.set_latency(1..2);
        let old_image = rival_host.create_filled_disk("root", 4).await;
        rival_host.create_snapshot("root", "base").await;
        rival_host.create_fork("source", "root", "base").await;
        rival_host.delete_disk("root").await;
        rival_host.create_snapshot("source", "old").await;
        let image = rival_host.update_disk("source", &old_image, 0..2).await;
        rival_host.create_snapshot("source", "base").await;
        if matches!(operation, Operation::Undelete | Operation::UndeleteToSameName) {
            rival_host.engine.soft_delete_disk(&parse_name("source")).await.unwrap();
        }
        Self { cluster, rival_host, operation, image, old_image }
    }

    fn get_new_name(&self) -> &'static str {
        if self.operation == Operation::UndeleteToSameName { "source" } else { "new" }
    }

    async fn run_operation(&self, host: &Host) -> Result<(), EngineError> {
        let [name, source, base, old] = [self.get_new_name(), "source", "base", "old"].map(parse_name);
        let (engine, fork) = (&host.engine, ForkSpecification::new(&name, &source, Some(&base)));
        let fork = match self.operation {
            Operation::Undelete | Operation::UndeleteToSameName => {
                return engine.undelete_disk(&source, None, &name).await.map(drop);
            }
            Operation::ForkWithWake => {
                let (_, disk) = engine.fork_and_wake_disk(fork).await?;
                if disk.is_some() {
                    engine.sleep_disk(&name).await?;
                }
                return Ok(());
            }
            Operation::Fork => fork,
            Operation::ForkOfCurrentContent => ForkSpecification { snapshot_name: None, ..fork },
            Operation::ForkWithInheritedSnapshot => {
                let inherited =
                    InheritedSnapshot { name: old.clone(), source_name: old, created_at: 0, expires_at: None };
                ForkSpecification { inherited_snapshots: vec![inherited], ..fork }
            }
        };
        engine.fork_disk(fork).await.map(drop)
    }

    /// Returns whether `rival` succeeded. Many are refused while the source is deleted.
    async fn run_rival(&self, rival: Rival) -> bool {
        let [name, source, base, old] = [self.get_new_name(), "source", "base", "old"].map(parse_name);
        let engine = &self.rival_host.engine;
        let run = async {
            match rival {
                Rival::Collect => Ok(()),
                Rival::PurgeSource => engine.purge_disk(&source, None).await,
                Rival::ReplaceSnapshots => {
                    for snapshot_name in [&base, &old] {
                        engine.delete_snapshot(&source, snapshot_name).await?;
                    }
                    self.rival_host.collect_garbage().await;
                    engine.create_snapshot(&source, &base).await.map(drop)
                }
                Rival::Restore => {
                    engine.restore_snapshot(&source, &old).await?;
                    engine.delete_snapshot(&source, &base).await
                }
                Rival::DeleteAndUndeleteSource => {
                    drop(engine.soft_delete_disk(&source).await);
                    engine.undelete_disk(&source, None, &parse_name("other")).await.map(drop)
                }
                Rival::CreateName => engine.create_disk(&name, 2 * DISK_SIZE).await.map(drop),
                Rival::PurgeName => engine.purge_disk(&name, None).await,
                Rival::Repeat => self.run_operation(&self.rival_host).await,
            }
        };
        let result = run.await;
        assert!(!matches!(result, Err(EngineError::Damaged(_))), "result={result:?}");
        self.rival_host.collect_garbage().await;
        result.is_ok()
    }

    /// Interrupts the request with `index`. Returns the operation's result unless its host has crashed, and whether `rival`
    /// succeeded; or `None` if the operation has fewer requests.
    async fn run(
        &self,
        index: usize,
        interruption: Interruption,
        rival: Rival,
    ) -> Option<(Option<Result<(), EngineError>>, bool)> {
        let (host, gate, request_count) =
            (self.cluster.start_host().await, Gate::default(), Arc::new(AtomicUsize::new(0)));
        host.connection.set_latency(2..3);
        let shared_gate = gate.clone();
        host.connection.set_interceptor(move |request| {
            let is_background = ["logs/", "hosts/", "packs/"].iter().any(|prefix| request.key.starts_with(prefix));
            let count =
                (!is_background).then(|| request_count.fetch_add(1, Relaxed)).filter(|count| *count >= index)?;
            let fault = shared_gate.hold_request();
            let is_applied =
                count == index && interruption != Interruption::HoldRequest && request.method == Method::Put;
            Some(if is_applied { Fault::LoseResponse } else { fault })
        });
        let mut operation = Box::pin(self.run_operation(&host));
        tokio::select! {
            biased;
            () = gate.wait_until_reached() => {}
            _ = &mut operation => return None,
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        if interruption == Interruption::Crash {
            host.process.crash();
            return Some((None, self.run_rival(rival).await));
        }
        let is_rival_done = self.run_rival(rival).await;
        gate.open();
        Some((Some(operation.await), is_rival_done))
    }

    /// Returns the content of the disk `name`, which must be that of the source, or `None` if there is no such disk.
    async fn verify_disk(&self, name: &str, may_be_restored: bool) -> Option<()> {
        let (host, disk_name) = (&self.rival_host, parse_name(name));
        host.engine.get_disk_info(&disk_name).await.ok().filter(|info| info.size == DISK_SIZE)?;
        let disk = host.engine.wake_disk(&disk_name, wakedisk_engine::WakeMode::Force).await.unwrap();
        let first_block = wakedisk_block::BlockDevice::read(&*disk, 0, 4096).await.unwrap();
        let is_restored = may_be_restored && first_block == self.old_image.get_block(0);
        (if is_restored { &self.old_image } else { &self.image }).assert_equal(&disk).await;
        host.sleep_disk(name).await;
        Some(())
    }

    async fn purge_all_disks(&self) {
        let engine = &self.rival_host.engine;
        for name in ["source", "new", "other"].map(parse_name) {
            drop(engine.purge_disk(&name, None).await);
        }
        // A repeated purge by name does not reach an older disk.
        for deleted in engine.catalog.list_deleted_disks(None).await.unwrap().disks {
            engine.purge_disk(&deleted.name, Some(deleted.id)).await.unwrap();
        }
        self.rival_host.collect_garbage().await;
        self.rival_host.collect_garbage().await;
    }
}

async fn check_race(operation: Operation, index: usize, interruption: Interruption, rival: Rival) -> Option<()> {
    let race = Race::start(operation).await;
    let (result, is_rival_done) = race.run(index, interruption, rival).await?;
    let case = format!("index={index} {interruption:?} {rival:?} result={result:?} is_rival_done={is_rival_done}");
    println!("{case}");
    race.rival_host.collect_garbage().await;

    let is_undelete = matches!(operation, Operation::Undelete | Operation::UndeleteToSameName);
    let mut live_names = Vec::new();
    for name in ["source", "new", "other"] {
        live_names.extend(race.verify_disk(name, rival == Rival::Restore).await.map(|()| name));
    }
    let (has_new_disk, new_name) = (live_names.contains(&race.get_new_name()), race.get_new_name());
    let is_removed = |rival_name| is_rival_done && new_name == rival_name;
    let may_be_removed = match rival {
        Rival::PurgeName => is_removed(new_name),
        Rival::PurgeSource | Rival::DeleteAndUndeleteSource => is_removed("source"),
        _ => false,
    };
    match &result {
        Some(Ok(())) => assert!(has_new_disk || may_be_removed, "{case}"),
        Some(Err(EngineError::NotFound(_) | EngineError::AlreadyExists(_))) => {
            assert!(is_rival_done && rival != Rival::Collect && !has_new_disk, "{case}");
        }
        Some(Err(error)) => panic!("{case}: {error}"),
        None => {}
    }
    if is_undelete && !(is_rival_done && matches!(rival, Rival::PurgeSource | Rival::PurgeName)) {
        let retained_count = race.rival_host.engine.catalog.list_deleted_disks(None).await.unwrap().disks.len();
        assert_eq!(live_names.len() + retained_count, 1, "{case} live_names={live_names:?}");
    }
    assert_eq!(race.rival_host.check_disks().await.problems, [""; 0], "{case}");
    race.purge_all_disks().await;
    race.cluster.assert_no_data();
    Some(())
}

async fn check_all_races(operation: Operation) {
    let interruptions = [Interruption::HoldRequest, Interruption::LoseResponse, Interruption::Crash];
    for rotation in 0..ROTATION_COUNT {
        for (rival_index, rival) in RIVALS.into_iter().enumerate() {
            let check = |index: usize| {
                let interruption = interruptions[(rotation + rival_index + index) % interruptions.len()];
                timeout(Duration::from_secs(900), Box::pin(check_race(operation, index, interruption, rival)))
            };
            let mut index = 0;
            while check(index).await.expect("the race stalled").is_some() {
                index += 1;
            }
            assert!(index >= 5, "the operation sent only {index} requests");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fork_is_complete_or_absent() {
    check_all_races(Operation::Fork).await;
}

#[tokio::test(start_paused = true)]
async fn fork_with_wake_is_complete_or_absent() {
    check_all_races(Operation::ForkWithWake).await;
}

#[tokio::test(start_paused = true)]
async fn fork_with_an_inherited_snapshot_is_complete_or_absent() {
    check_all_races(Operation::ForkWithInheritedSnapshot).await;
}

#[tokio::test(start_paused = true)]
async fn fork_of_current_content_is_complete_or_absent() {
    check_all_races(Operation::ForkOfCurrentContent).await;
}

#[tokio::test(start_paused = true)]
async fn undelete_leaves_one_head() {
    check_all_races(Operation::Undelete).await;
}

#[tokio::test(start_paused = true)]
async fn undelete_to_the_same_name_leaves_one_head() {
    check_all_races(Operation::UndeleteToSameName).await;
}
