//! What operators do. Operations run concurrently, on any host and in any state of the disk.

use std::sync::Arc;

use wakedisk_api::{AUTO_HOST, ApiError, Attachment, Client, ErrorKind, WakeRequest};

use crate::faults::{match_server_problems, match_zone_problems};
use crate::host::Host;
use crate::world::{DiskRecord, World};
use crate::{audit, faults, lifecycle, upgrade};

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
    /// A hand-over to a new process, during which either may crash.
    Upgrade,
    /// A drain that is undone later.
    Drain,
    /// Lists the hosts, and gets the status of a disk from its holder.
    Query,
    /// Resumes an attachment that has ended, from a journal whose removal has failed.
    ResumeOldAttachment,
    Audit,
    CreateSnapshot,
    DeleteSnapshot,
    Restore,
    Fork,
    /// A fork while its snapshot is being deleted.
    RaceFork,
    /// A fork, and then a purge of its parent.
    PurgeParent,
    Create,
    Purge,
    /// A delete, and then an undelete that may race with another, a create or a purge.
    DeleteAndUndelete,
    Resize,
    Label,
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
        (Self::Drain, 1),
        (Self::Query, 1),
        (Self::ResumeOldAttachment, 2),
        (Self::Audit, 2),
    ];

    pub const LIFECYCLE_WEIGHTS: &[(Self, u32)] = &[
        (Self::CreateSnapshot, 14),
        (Self::DeleteSnapshot, 3),
        (Self::Restore, 4),
        (Self::Fork, 6),
        (Self::RaceFork, 4),
        (Self::PurgeParent, 3),
        (Self::Create, 2),
        (Self::DeleteAndUndelete, 4),
        (Self::Purge, 3),
        (Self::Resize, 2),
        (Self::Label, 4),
        (Self::Import, 2),
        (Self::Export, 2),
        (Self::CollectGarbage, 8),
        (Self::CheckDisks, 1),
    ];
}

/// Usually returns a host that has the disk open, which may be a stale holder.
fn choose_holder(world: &World, record: &DiskRecord, fallback: &Arc<Host>) -> Arc<Host> {
    let mut holders = world.get_running_hosts();
    holders.retain(|host| host.get_open_disk(record).is_some());
    if holders.is_empty() || world.random.draw_bool(0.1) { fallback.clone() } else { world.random.choose(&holders) }
}

fn choose_target(world: &World, existing: &Arc<DiskRecord>) -> Arc<DiskRecord> {
    let is_new = world.get_disks().len() < MAX_DISK_COUNT && world.random.draw_bool(0.8);
    if is_new { world.add_disk() } else { existing.clone() }
}

/// Sends a wake to `host`, which passes it on if `on` selects another host. Repeats it with `discard_unflushed` if needed.
pub async fn send_wake(
    world: &World,
    host: &Host,
    record: &DiskRecord,
    request: WakeRequest,
) -> Result<Attachment, ApiError> {
    let send = |discard_unflushed| {
        let request = WakeRequest { discard_unflushed, ..request.clone() };
        world.call_api(host, async move |client: Client| client.wake_disk(record.name.as_str(), &request).await)
    };
    let attachment = match send(false).await {
        Err(error) if error.kind == ErrorKind::UnflushedWrites => send(true).await?,
        result => result?,
    };
    let expected_host = request.on.as_ref().unwrap_or(&host.name);
    if expected_host != AUTO_HOST && *expected_host != attachment.host {
        world.report_failure(record, format!("a wake on {expected_host} returned host {}", attachment.host));
    }
    world.recorder.add_count("wake.placed", (expected_host == AUTO_HOST).into());
    Ok(attachment)
}

/// Wakes the disk on a random host: directly, through another host, or by placement.
async fn wake_disk(world: &World, record: &DiskRecord, force: bool) {
    if let Some((host, target)) = world.choose_host().zip(world.choose_host()) {
        let on = world.random.choose(&[None, None, None, Some(target.name.as_str()), Some(AUTO_HOST)]);
        let request = WakeRequest { force, on: on.map(str::to_owned), ..Default::default() };
        _ = send_wake(world, &host, record, request).await;
    }
}

pub async fn sleep_disk(world: &World, host: &Host, record: &DiskRecord) {
    let name = record.name.as_str();
    let result = world.call_api(host, async |client: Client| client.sleep_disk(name).await).await;
    if result.is_err_and(|error| error.kind == ErrorKind::UnflushedWrites) && world.random.draw_bool(0.7) {
        _ = world.call_api(host, async |client: Client| client.sleep_or_discard_unflushed(name).await).await;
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
    if matches!(kind, DeleteSnapshot | Restore | Fork | RaceFork | PurgeParent)
        || (kind == Export && random.draw_bool(0.5))
    {
        snapshot = world.choose_snapshot();
        record = snapshot.as_ref().map_or(record, |snapshot| snapshot.disk.clone());
    }
    let (record, holder) = (&record, choose_holder(world, &record, host));
    match (kind, snapshot.as_deref()) {
        (Wake, _) => wake_disk(world, record, false).await,
        (ForceWake, _) => wake_disk(world, record, true).await,
        (RaceWakes, _) => _ = tokio::join!(wake_disk(world, record, true), wake_disk(world, record, true)),
        (FenceHolder, _) => {
            let wake = async {
                tokio::time::sleep(random.draw_duration(0..3000)).await;
                wake_disk(world, record, true).await;
            };
            tokio::join!(faults::isolate_host(world, &holder), wake);
        }
        (Sleep, _) => sleep_disk(world, &holder, record).await,
        (Migrate, _) => {
            sleep_disk(world, &holder, record).await;
            wake_disk(world, record, false).await;
        }
        (Restart, _) => {
            world.recorder.record_event("operation.restart", &host.name);
            host.shut_down().await;
            Host::start(world, &host.name).await;
        }
        (Upgrade, _) => upgrade::upgrade_host(world, &holder).await,
        (Drain, _) => {
            let undo = async {
                world.wait_during_faults(random.draw_duration(100..6000)).await;
                world.call_api(host, async |client: Client| client.cancel_drain().await).await
            };
            _ = tokio::join!(world.call_api(host, async |client: Client| client.drain_host().await), undo);
        }
        (Query, _) => _ = tokio::join!(host.client.list_hosts(), host.client.get_disk_status(record.name.as_str())),
        (ResumeOldAttachment, _) => {
            let attachment_id = record.attachment_ids.lock().iter().rev().take(random.draw(1..=2)).next_back().copied();
            if let Some(attachment_id) = attachment_id.filter(|id| host.sockets.journals.restore_journal(*id)) {
                host.clone().resume_attachment(attachment_id).await;
            }
        }
        (Audit, _) => audit::start_audit(world, record),
        (CreateSnapshot, _) | (DeleteSnapshot | Restore | Fork | RaceFork | PurgeParent, None) => {
            lifecycle::create_snapshot(world, &holder, record).await;
        }
        (DeleteSnapshot, Some(snapshot)) => lifecycle::delete_snapshot(world, &holder, snapshot).await,
        (Restore, Some(snapshot)) => {
            if random.draw_bool(0.8) {
                sleep_disk(world, &holder, record).await;
            }
            lifecycle::restore_snapshot(world, host, snapshot).await?;
            wake_disk(world, record, false).await;
        }
        (Fork | RaceFork | PurgeParent, Some(snapshot)) => {
            let target = choose_target(world, &random.choose(&world.get_disks()));
            let delete = async {
                if kind == RaceFork {
                    lifecycle::delete_snapshot(world, &holder, snapshot).await;
                }
            };
            tokio::join!(lifecycle::create_fork(world, host, &target, snapshot), delete).0?;
            wake_disk(world, &target, false).await;
            if kind == PurgeParent {
                sleep_disk(world, &holder, record).await;
                lifecycle::purge_disk(world, host, record).await;
            }
        }
        (Create, _) => lifecycle::create_disk(world, host, record).await,
        (Purge, _) => {
            if random.draw_bool(0.8) {
                sleep_disk(world, &holder, record).await;
            }
            lifecycle::purge_disk(world, host, record).await;
        }
        (DeleteAndUndelete, _) => {
            if random.draw_bool(0.8) {
                sleep_disk(world, &holder, record).await;
            }
            lifecycle::delete_disk(world, host, record).await;
            tokio::time::sleep(random.draw_duration(0..3000)).await;
            let run_competing_request = async {
                tokio::time::sleep(random.draw_duration(0..200)).await;
                match (world.choose_host(), random.draw(0..5)) {
                    (Some(other), 0) => lifecycle::undelete_disk(world, &other, record).await,
                    (Some(other), 1) => lifecycle::create_disk(world, &other, record).await,
                    (Some(other), 2) => lifecycle::purge_disk(world, &other, record).await,
                    _ => {}
                }
            };
            tokio::join!(lifecycle::undelete_disk(world, host, record), run_competing_request);
            wake_disk(world, record, false).await;
        }
        (Label, _) => lifecycle::update_label(world, &holder, record).await,
        (Resize, _) => lifecycle::resize_disk(world, &holder, record).await,
        (Import, _) => lifecycle::import_disk(world, host, &choose_target(world, record)).await,
        (Export, snapshot) => lifecycle::export_disk(world, &holder, record, snapshot).await?,
        (CollectGarbage, _) => {
            let (world, collector) = (world.clone(), host.clone());
            host.process
                .run(async move { lifecycle::collect_garbage_during_faults(&world, &collector).await })
                .await
                .transpose()?;
        }
        (CheckDisks, _) => {
            let (is_zone_problem, is_server_problem) = (match_zone_problems(world), match_server_problems(world));
            let is_expected = move |problem: &str| is_zone_problem(problem) || is_server_problem(problem);
            let engine = host.get_engine().clone();
            host.process
                .run(async move { lifecycle::check_disks_except(&engine, is_expected).await })
                .await
                .transpose()?;
        }
    }
    Ok(())
}
