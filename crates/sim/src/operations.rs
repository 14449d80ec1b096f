//! What operators do. Operations run concurrently, on any host and in any state of the disk.

use std::sync::Arc;

use futures::future::join_all;
use wakedisk_engine::WakeMode;

use crate::host::Host;
use crate::world::{DiskRecord, World};
use crate::{audit, faults, lifecycle};

/// Forks and imports beyond this reuse a name.
const MAX_DISK_COUNT: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OperationKind {
    Wake,
    ForceWake,
    /// A forced wake on two hosts at once.
    RaceWakes,
    /// A forced wake while the holder is paused or cut off.
    FenceHolder,
    Sleep,
    /// A sleep, and then a wake on any host.
    Migrate,
    Restart,
    /// Resumes an attachment that may have lost writes or may have been replaced.
    ResumeOldAttachment,
    Audit,
    CreateSnapshot,
    DeleteSnapshot,
    Restore,
    Fork,
    /// A fork while its snapshot is being deleted.
    RaceFork,
    Create,
    Delete,
    Resize,
    Import,
    Export,
    CollectGarbage,
    CheckDisks,
}

impl OperationKind {
    pub const HANDOVER_WEIGHTS: &[(Self, u32)] = &[
        (Self::Wake, 10),
        (Self::ForceWake, 8),
        (Self::RaceWakes, 2),
        (Self::FenceHolder, 5),
        (Self::Sleep, 2),
        (Self::Migrate, 6),
        (Self::Restart, 2),
        (Self::ResumeOldAttachment, 2),
        (Self::Audit, 2),
    ];

    pub const LIFECYCLE_WEIGHTS: &[(Self, u32)] = &[
        (Self::CreateSnapshot, 14),
        (Self::DeleteSnapshot, 3),
        (Self::Restore, 4),
        (Self::Fork, 6),
        (Self::RaceFork, 4),
        (Self::Create, 2),
        (Self::Delete, 3),
        (Self::Resize, 2),
        (Self::Import, 2),
        (Self::Export, 2),
        (Self::CollectGarbage, 8),
        (Self::CheckDisks, 1),
    ];
}

/// Usually returns a host that has the disk open, which may be a zombie.
fn choose_holder(world: &World, record: &DiskRecord, fallback: &Arc<Host>) -> Arc<Host> {
    let mut holders = world.get_running_hosts();
    holders.retain(|host| host.get_open_disk(record).is_some());
    if holders.is_empty() || world.random.draw_bool(0.1) { fallback.clone() } else { world.random.choose(&holders) }
}

fn choose_target(world: &World, existing: &Arc<DiskRecord>) -> Arc<DiskRecord> {
    let is_new = world.get_disks().len() < MAX_DISK_COUNT && world.random.draw_bool(0.8);
    if is_new { world.add_disk() } else { existing.clone() }
}

async fn wake_anywhere(world: &World, record: &Arc<DiskRecord>, mode: WakeMode) {
    if let Some(host) = world.choose_host() {
        host.wake_disk(record, mode).await;
    }
}

pub async fn run_operation(world: Arc<World>) {
    let Some(host) = world.choose_host() else { return };
    let kind = world.random.choose_weighted(&world.scenario.operation_weights);
    if let Err(error) = perform_operation(&world, &host, kind).await {
        world.recorder.record_failure(format!("{kind:?}: {error}"));
    }
}

async fn perform_operation(world: &Arc<World>, host: &Arc<Host>, kind: OperationKind) -> anyhow::Result<()> {
    let random = &world.random;
    let (mut record, mut snapshot) = (random.choose(&world.get_disks()), None);
    use OperationKind::*;
    if matches!(kind, DeleteSnapshot | Restore | Fork | RaceFork) || (kind == Export && random.draw_bool(0.5)) {
        snapshot = world.choose_snapshot();
        record = snapshot.as_ref().map_or(record, |snapshot| snapshot.disk.clone());
    }
    let (record, holder) = (&record, choose_holder(world, &record, host));
    match (kind, snapshot.as_deref()) {
        (Wake, _) => _ = host.wake_disk(record, WakeMode::Normal).await,
        (ForceWake, _) => _ = host.wake_disk(record, WakeMode::Force).await,
        (RaceWakes, _) => {
            _ = tokio::join!(host.wake_disk(record, WakeMode::Force), wake_anywhere(world, record, WakeMode::Force))
        }
        (FenceHolder, _) => {
            let wake = async {
                tokio::time::sleep(random.draw_duration(0..3000)).await;
                wake_anywhere(world, record, WakeMode::Force).await;
            };
            tokio::join!(faults::isolate_host(world, &holder), wake);
        }
        (Sleep, _) => _ = holder.sleep_disk(record).await,
        (Migrate, _) => {
            holder.sleep_disk(record).await;
            wake_anywhere(world, record, WakeMode::Normal).await;
        }
        (Restart, _) => {
            world.recorder.record_event("operation.restart", &host.name);
            let attachments = host.shut_down().await;
            let host = Host::start(world, &host.name).await;
            join_all(attachments.iter().map(|(record, id)| host.wake_disk(record, WakeMode::Resume(*id)))).await;
        }
        (ResumeOldAttachment, _) => {
            let attachment_id = record.attachment_ids.lock().iter().rev().take(random.draw(1..=2)).next_back().copied();
            if let Some(attachment_id) = attachment_id {
                host.wake_disk(record, WakeMode::Resume(attachment_id)).await;
            }
        }
        (Audit, _) => audit::start_audit(world, record),
        (CreateSnapshot, _) | (DeleteSnapshot | Restore | Fork | RaceFork, None) => {
            lifecycle::create_snapshot(world, &holder, record).await?;
        }
        (DeleteSnapshot, Some(snapshot)) => lifecycle::delete_snapshot(world, &holder, snapshot).await,
        (Restore, Some(snapshot)) => {
            if random.draw_bool(0.8) {
                holder.sleep_disk(record).await;
            }
            lifecycle::restore_snapshot(world, host, snapshot).await?;
            wake_anywhere(world, record, WakeMode::Normal).await;
        }
        (Fork | RaceFork, Some(snapshot)) => {
            let target = choose_target(world, &random.choose(&world.get_disks()));
            let delete = async {
                if kind == RaceFork {
                    lifecycle::delete_snapshot(world, &holder, snapshot).await;
                }
            };
            tokio::join!(lifecycle::create_fork(world, host, &target, snapshot), delete).0?;
            wake_anywhere(world, &target, WakeMode::Normal).await;
        }
        (Create, _) => lifecycle::create_disk(world, host, record).await,
        (Delete, _) => {
            if random.draw_bool(0.8) {
                holder.sleep_disk(record).await;
            }
            lifecycle::delete_disk(world, host, record).await;
        }
        (Resize, _) => lifecycle::resize_disk(world, &holder, record).await,
        (Import, _) => lifecycle::import_disk(world, host, &choose_target(world, record)).await,
        (Export, snapshot) => lifecycle::export_disk(world, &holder, record, snapshot).await?,
        (CollectGarbage, _) => {
            let engine = host.get_engine().clone();
            host.process.run(async move { lifecycle::collect_garbage(&engine).await }).await.transpose()?;
        }
        (CheckDisks, _) => {
            let engine = host.get_engine().clone();
            host.process.run(async move { lifecycle::check_disks(&engine).await }).await.transpose()?;
        }
    }
    Ok(())
}
