//! The end of a seed: GC must keep everything that is referenced, and free everything else.

use std::sync::Arc;

use anyhow::{Context, ensure};
use wakedisk_engine::{Engine, EngineError, WakeMode};

use crate::faults::{CopyDamage, match_server_problems};
use crate::fixed_point::collect_to_fixed_point;
use crate::lifecycle::{check_disks_except, read_snapshot};
use crate::oracle::Operation;
use crate::world::World;
use crate::{MemoryStore, audit};

/// Runs on `store`, a copy of the bucket.
async fn check_collection(world: &World, engine: &Engine, store: &MemoryStore) -> anyhow::Result<()> {
    // A wake that its operator stopped waiting for can finish at any time.
    for info in engine.catalog.list_disks(None, 1000).await?.disks.iter().filter(|info| info.holder.is_some()) {
        engine.wake_disk(&info.name, WakeMode::Force).await?;
        engine.sleep_disk(&info.name).await?;
    }
    collect_to_fixed_point(engine, store).await?;
    check_stored_bytes(engine, store).await?;
    undelete_disks(world, engine).await?;
    collect_to_fixed_point(engine, store).await?;
    let pack_count = check_disks_except(engine, match_server_problems(world)).await?.unreferenced_pack_count;
    ensure!(pack_count == 0, "{pack_count} unreferenced packs remain");
    for record in world.get_disks() {
        let now = record.oracle.lock().advance_time();
        audit::audit_disk(world, engine, &record, now).await?;
    }
    let snapshots = world.snapshots.lock().clone();
    for snapshot in snapshots.iter().filter(|snapshot| snapshot.must_exist()) {
        let image = read_snapshot(world, engine, &snapshot.disk, &snapshot.name).await?;
        ensure!(image.as_ref() == Some(&snapshot.image), "snapshot {} changed", snapshot.name);
    }

    let mut disks = engine.catalog.list_disks(None, 1000).await?.disks;
    for disk in &disks {
        let may_have_lost_writes = |host_name: &str| {
            let record = world.find_disk(&disk.name);
            record
                .is_some_and(|record| world.may_have_lost_writes(host_name, &record, record.count_ended_attachments()))
        };
        match engine.sleep_disk(&disk.name).await {
            Err(EngineError::UnflushedWrites { host_name, .. }) if may_have_lost_writes(&host_name) => {
                engine.end_attachment(&disk.name, None, true).await?
            }
            result => result?,
        };
    }
    while !disks.is_empty() {
        let name = disks.swap_remove(world.random.draw(0..disks.len())).name;
        engine.delete_disk(&name).await?;
        ensure!(matches!(engine.get_disk_info(&name).await, Err(EngineError::NotFound(_))), "{name} was not deleted");
        if world.random.draw_bool(0.3) {
            collect_to_fixed_point(engine, store).await?;
            check_disks_except(engine, match_server_problems(world)).await?;
        }
    }
    collect_to_fixed_point(engine, store).await?;
    check_no_garbage(store)
}

/// Checks that nothing remains but heads and markers, once every disk is purged.
pub fn check_no_garbage(store: &MemoryStore) -> anyhow::Result<()> {
    let mut leftovers = ["deleted/", "live/", "packs/", "pins/", "references/", "snapshots/"]
        .map(|prefix| store.list_keys(prefix))
        .concat();
    leftovers.retain(|key| wakedisk_format::keys::parse_head_reference_key(key).is_none());
    leftovers
        .retain(|key| !(key.starts_with("references/") && key.ends_with(wakedisk_format::keys::IMPORT_MARKER_NAME)));
    ensure!(leftovers.is_empty(), "garbage remains: {leftovers:?}");
    Ok(())
}

/// Each pack counts for exactly one live or retained disk.
pub async fn check_stored_bytes(engine: &Engine, store: &MemoryStore) -> anyhow::Result<()> {
    let mut stored_bytes = 0;
    for disk in engine.catalog.list_disks(None, 1000).await?.disks {
        stored_bytes += engine.get_disk_usage(&disk.name).await?.stored_bytes;
    }
    for disk in engine.catalog.list_deleted_disks(None).await?.disks {
        stored_bytes += engine.get_deleted_disk_usage(&disk.name, Some(disk.id)).await?.stored_bytes;
    }
    let packs = store.list_keys("packs/").into_iter().filter_map(|key| store.get_object(&key));
    let pack_bytes: u64 = packs.map(|pack| pack.len() as u64).sum();
    ensure!(stored_bytes == pack_bytes, "the disks have stored_bytes={stored_bytes}, but pack_bytes={pack_bytes}");
    Ok(())
}

/// Undeletes every retained disk under a new name, and checks that it has its last flush.
async fn undelete_disks(world: &World, engine: &Engine) -> anyhow::Result<()> {
    for deleted in engine.catalog.list_deleted_disks(None).await?.disks {
        let record = world.find_disk(&deleted.name).context("an unknown disk is deleted")?;
        let name = format!("undeleted-{}", deleted.id).parse()?;
        record.oracle.lock().begin_attempt(Operation::Undelete);
        engine.undelete_disk(&deleted.name, Some(deleted.id), &name).await?;
        let image = audit::read_image(world, &*engine.wake_disk(&name, WakeMode::Normal).await?).await?;
        engine.sleep_disk(&name).await?;
        let mut oracle = record.oracle.lock();
        let now = oracle.advance_time();
        oracle.check_copy(deleted.id, &image, now..now + 1).map_err(anyhow::Error::msg)?;
    }
    Ok(())
}

pub async fn run_final_check(world: &Arc<World>) {
    let (task_world, store) = (world.clone(), world.store.copy());
    let check = audit::inspect_store(world, store.clone(), CopyDamage::None, async move |engine| {
        check_collection(&task_world, &engine, &store).await
    });
    if let Err(error) = check.await {
        world.recorder.record_failure(format!("final check: {error}"));
    }
}
