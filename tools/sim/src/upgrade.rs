//! An upgrade in place, with a crash of either process or both at a random step.
//!
//! Each disk moves with the daemon's code. A channel replaces the control socket, and the host has no API meanwhile.
//! An upgrade ends a drain, as a restart does.

use std::future::pending;
use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::sleep;
use wakedisk_engine::{HandoverTarget, ReceivingLog};
use wakedisk_host::{MovedDisk, adopt_export, hand_over_export, prepare_move};

use crate::api_observer::{DiskRequest, observe_disk_request};
use crate::faults::pause_at_random_request;
use crate::host::Host;
use crate::world::World;

#[derive(Clone, Copy, PartialEq)]
enum CrashStep {
    Never,
    /// The predecessor has just sent a request, which may take effect later.
    Request,
    /// A disk has been sent, and the successor has not received it.
    Transit,
    /// The successor has opened a disk and its journal, and does not serve it yet.
    Adoption,
}

struct Upgrade {
    world: Arc<World>,
    predecessor: Arc<Host>,
    successor: Arc<Host>,
    log: ReceivingLog,
    crash_step: CrashStep,
}

pub async fn upgrade_host(world: &Arc<World>, predecessor: &Arc<Host>) {
    if !predecessor.begin_upgrade() {
        return;
    }
    let successor = Host::start_daemon(world, &predecessor.name).await;
    let engine = successor.get_engine().clone();
    let log = successor.process.run(async move { engine.get_receiving_log().await }).await;
    let (predecessor, log) = (predecessor.clone(), log.expect("no fault affects a process without an API"));
    let crash_step =
        world.random.choose(&[CrashStep::Never, CrashStep::Request, CrashStep::Transit, CrashStep::Adoption]);
    let upgrade = Arc::new(Upgrade { world: world.clone(), predecessor, successor, log, crash_step });
    let is_complete = upgrade.transfer_disks().await;
    upgrade.continue_with_survivor(is_complete).await;
}

impl Upgrade {
    fn crash_at(&self, step: CrashStep, event: &'static str) {
        let processes = [&self.predecessor.process, &self.successor.process];
        if step == self.crash_step && !processes.iter().any(|process| process.is_crashed()) {
            self.world.recorder.record_event(event, &self.predecessor.name);
            processes[self.world.random.choose(&[0..1, 1..2, 0..2])].iter().for_each(|process| process.crash());
        }
    }

    /// Returns false if a crash has interrupted the predecessor.
    async fn transfer_disks(self: &Arc<Self>) -> bool {
        let (engine, log_id) = (self.predecessor.get_engine().clone(), self.log.id());
        let target = self.predecessor.process.run(async move { engine.resolve_handover_target(log_id).await }).await;
        let Some(Ok(target)) = target else {
            self.successor.process.crash();
            return false;
        };
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let send_disks = async {
            let mut moves = Box::pin(self.predecessor.process.run(self.clone().send_disks(target, sender)));
            if self.crash_step != CrashStep::Request {
                return moves.await.is_some();
            }
            let mut is_complete = false;
            let wait_for_moves = async { is_complete = moves.as_mut().await.is_some() };
            if pause_at_random_request(&self.world, &self.predecessor, wait_for_moves).await.is_none() {
                return is_complete;
            }
            self.crash_at(CrashStep::Request, "upgrade.crash_at_request");
            self.predecessor.process.resume();
            is_complete || moves.await.is_some()
        };
        let receive_disks = async {
            let mut adoptions = Vec::new();
            while let Some(moved) = receiver.recv().await {
                adoptions.push(self.world.tasks.spawn(self.clone().adopt_disk(moved)));
            }
            join_all(adoptions).await;
        };
        tokio::join!(biased; send_disks, receive_disks).0
    }

    async fn send_disks(self: Arc<Self>, target: HandoverTarget, sender: mpsc::UnboundedSender<MovedDisk>) {
        self.predecessor.stop_listening();
        let exports = self.predecessor.get_daemon().exports.clone();
        exports.set_handing_over(true);
        let successor = self.successor.process.clone();
        let moves = exports.run_on_exports(move |exports, export| {
            let (target, sender, successor) = (target.clone(), sender.clone(), successor.clone());
            async move {
                if prepare_move(&exports, &export).await && !successor.is_crashed() {
                    drop(sender.send(hand_over_export(&exports, &export, target).await?));
                }
                Ok(())
            }
        });
        // The resumption that follows a failed move checks that its guest may be refused.
        drop(moves.await);
    }

    async fn adopt_disk(self: Arc<Self>, moved: MovedDisk) {
        let (world, successor) = (&self.world, &self.successor);
        self.crash_at(CrashStep::Transit, "upgrade.crash_in_transit");
        // Peers can take the successor's log over meanwhile.
        sleep(world.random.draw_duration(world.random.choose(&[0..2, 0..2, 0..5000]))).await;
        let record =
            world.find_disk(&moved.head.name.parse().expect("the name is valid")).expect("the disk has a record");
        let attachment_id =
            self.predecessor.sockets.get_socket(&record).expect("the disk was served").get_attachment_id();
        let upgrade = self.clone();
        let adopt = async move {
            let (exports, log) = (upgrade.successor.get_daemon().exports.clone(), upgrade.log.clone());
            let world = upgrade.world.clone();
            let prepare_guest = async move |_, socket| {
                upgrade.crash_at(CrashStep::Adoption, "upgrade.crash_at_adoption");
                tokio::task::yield_now().await;
                socket
            };
            let result = adopt_export(&exports, log, moved, prepare_guest).await;
            world.recorder.add_count("upgrade.disk_adopted", result.is_ok().into());
            ((), result.err().map(|error| error.into_api_error()))
        };
        observe_disk_request(world, successor, &record, DiskRequest::Resume(attachment_id), adopt, pending()).await;
    }

    async fn continue_with_survivor(&self, is_complete: bool) {
        let Self { world, predecessor, successor, .. } = self;
        let (event, survivor) = match (predecessor.process.is_crashed(), successor.process.is_crashed()) {
            (true, true) => ("upgrade.both_crashed", None),
            (true, false) => ("upgrade.predecessor_crashed", Some(successor)),
            (false, true) => ("upgrade.successor_crashed", Some(predecessor)),
            (false, false) => ("upgrade.completed", Some(successor)),
        };
        world.recorder.record_event(event, &predecessor.name);
        if successor.process.is_crashed() {
            predecessor.get_daemon().exports.set_handing_over(false);
        } else if !is_complete {
            let (engine, log) = (successor.get_engine().clone(), self.log.clone());
            successor.process.run(async move { engine.recover_receiving_log(&log).await }).await;
        } else if !predecessor.process.is_crashed() {
            predecessor.shut_down().await;
        }
        match survivor {
            Some(survivor) if survivor.resume_attachments().await => survivor.start_listening(),
            _ => drop(Host::start(world, &predecessor.name).await),
        }
    }
}
