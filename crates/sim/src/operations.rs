//! What operators do. Operations run concurrently, on any host and in any state of the disk.

use std::sync::Arc;

use futures::future::join_all;
use wakedisk_engine::WakeMode;

use crate::audit;
use crate::host::Host;
use crate::oracle::Operation;
use crate::world::{DiskRecord, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OperationKind {
    Wake,
    ForceWake,
    /// A forced wake on two hosts at once.
    RaceWakes,
    Sleep,
    /// A sleep, and then a wake on any host.
    Migrate,
    Restart,
    /// Resumes an attachment that may have lost writes or may have been replaced.
    ResumeOldAttachment,
    Audit,
}

impl OperationKind {
    pub const WEIGHTS: &[(Self, u32)] = &[
        (Self::Wake, 10),
        (Self::ForceWake, 8),
        (Self::RaceWakes, 2),
        (Self::Sleep, 2),
        (Self::Migrate, 6),
        (Self::Restart, 2),
        (Self::ResumeOldAttachment, 2),
        (Self::Audit, 2),
    ];
}

pub async fn create_disk(world: &World, host: &Host, record: &Arc<DiskRecord>) {
    let attempt = record.oracle.lock().begin_attempt(Operation::Create(vec![0; world.layout.get_cell_count()]));
    let (engine, name, size) = (host.get_engine().clone(), record.name.clone(), world.layout.get_initial_size());
    match host.process.run(async move { engine.create_disk(&name, size).await }).await {
        Some(result) => record.oracle.lock().end_attempt(attempt, result.is_ok()),
        None => host.abandon_attempt(record, attempt),
    }
}

/// Usually returns a host that has the disk open, which may be a zombie.
fn choose_holder(world: &World, record: &DiskRecord, fallback: Arc<Host>) -> Arc<Host> {
    let mut holders = world.get_running_hosts();
    holders.retain(|host| host.get_open_disk(record).is_some());
    if holders.is_empty() || world.random.draw_bool(0.1) { fallback } else { world.random.choose(&holders) }
}

pub async fn run_operation(world: Arc<World>) {
    let random = &world.random;
    let Some(host) = world.choose_host() else { return };
    let record = random.choose(&world.get_disks());
    match random.choose_weighted(&world.scenario.operation_weights) {
        OperationKind::Wake => _ = host.wake_disk(&record, WakeMode::Normal).await,
        OperationKind::ForceWake => _ = host.wake_disk(&record, WakeMode::Force).await,
        OperationKind::RaceWakes => {
            let hosts = [Some(host), world.choose_host()];
            join_all(hosts.iter().flatten().map(|host| host.wake_disk(&record, WakeMode::Force))).await;
        }
        OperationKind::Sleep => _ = choose_holder(&world, &record, host).sleep_disk(&record).await,
        OperationKind::Migrate => {
            choose_holder(&world, &record, host).sleep_disk(&record).await;
            if let Some(host) = world.choose_host() {
                host.wake_disk(&record, WakeMode::Normal).await;
            }
        }
        OperationKind::Restart => {
            world.recorder.record_event("operation.restart", &host.name);
            let attachments = host.shut_down().await;
            let host = Host::start(&world, &host.name).await;
            join_all(attachments.iter().map(|(record, id)| host.wake_disk(record, WakeMode::Resume(*id)))).await;
        }
        OperationKind::ResumeOldAttachment => {
            let attachment_id = record.attachment_ids.lock().iter().rev().take(random.draw(1..=2)).next_back().copied();
            if let Some(attachment_id) = attachment_id {
                host.wake_disk(&record, WakeMode::Resume(attachment_id)).await;
            }
        }
        OperationKind::Audit => audit::start_audit(&world, &record),
    }
}
