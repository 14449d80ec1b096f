//! Exports: reading a pinned snapshot. All their state is in the bucket, so any host can serve any read.

mod reader;

use std::ops::Range;

use bytes::Bytes;
use wakedisk_format::{CHUNK_SIZE, DiskName, DiskTenant, GcEntry, Pin, PinId, Snapshot, SnapshotName};
use wakedisk_store::Class;

use self::reader::ExportReader;
use super::DiskManager;
use super::interruption::InterruptionPolicy::RequireWrites;
use super::snapshots::get_snapshot;
use crate::bucket::{ExportId, PinStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::manifest::Manifest;
use crate::util::tenant_scope::check_head_tenant;

/// The ranges of an export are aligned to this, which bounds their number.
const REGION_SIZE: u64 = REGION_CHUNK_COUNT as u64 * CHUNK_SIZE;
const REGION_CHUNK_COUNT: u32 = 1024;

#[derive(Debug, Clone)]
pub struct ImageExport {
    pub id: ExportId,
    pub size: u64,
    /// Byte ranges in ascending order. Everything outside them is zeros.
    pub ranges: Vec<Range<u64>>,
}

fn refuse_ended_export(id: &ExportId) -> EngineError {
    EngineError::NotFound(format!("the export of {} has ended or expired", id.key.name))
}

impl DiskManager {
    /// Pins the snapshot `snapshot_name`, or else the current content of a disk that sleeps or is awake on this host.
    /// The pin lasts for GC's grace period after this call or [`Self::renew_export`].
    pub async fn begin_export(&self, name: &DiskName, snapshot_name: Option<&SnapshotName>) -> Result<ImageExport> {
        let environment = &self.environment;
        let source = self.read_snapshot_source(name, snapshot_name).await?;
        self.packs.keys.load_disk_keys(&source.head).await?;
        let (owner_id, body) =
            (PinStore::build_export_owner_id(environment.generate_random()), Pin::Export { nonce: 0 });
        let pin = match snapshot_name {
            Some(snapshot_name) => {
                let snapshot_id = get_snapshot(name, &source.head, snapshot_name)?.id;
                let pin = PinId { disk_id: source.head.id, snapshot_id, owner_id };
                self.get_pin_store().create_pin(pin, &body, None).await;
                if let Err(error) = self.confirm_snapshot(&source.key, snapshot_name, pin).await {
                    self.get_pin_store().delete_pin(pin).await;
                    return Err(error);
                }
                pin
            }
            None => loop {
                // The snapshot is marked from the start, so it ends with its pin, however the export ends.
                let pin = PinId { disk_id: source.head.id, snapshot_id: environment.generate_id(), owner_id };
                self.get_pin_store().write_pin(pin, &body).await;
                let Err(error) = self.add_snapshot(name, pin.snapshot_id, None, None, RequireWrites).await else {
                    break pin;
                };
                self.get_pin_store().delete_pin(pin).await;
                // A snapshot with another id repeats nothing.
                if error != EngineError::from_unknown_outcome(name) {
                    return Err(error);
                }
            },
        };
        // GC releases the pin if the export is abandoned.
        self.heads.gc_queue.store_intent(GcEntry { pin: Some(pin), ..GcEntry::from_key(&source.key) }, false).await;
        let id = ExportId { key: source.key, pin };
        let reader = self.open_export(&id).await?;
        let (size, manifest) = (reader.snapshot.size, Manifest::new(reader.snapshot.manifest.clone()));
        let regions = manifest.load_mapped_regions(&self.packs.pages, Class::Control.into(), REGION_CHUNK_COUNT).await;
        let regions = reader.explain_error(regions).await?;
        let ranges = regions.iter().map(|range| range.start * REGION_SIZE..size.min(range.end * REGION_SIZE)).collect();
        Ok(ImageExport { id, size, ranges })
    }

    /// Returns the data within `bytes`, which starts on a block boundary, as ascending pairs of a byte offset and
    /// data. What lies between them is zeros.
    pub async fn read_export(&self, id: &ExportId, bytes: Range<u64>) -> Result<Vec<(u64, Bytes)>> {
        self.open_export(id).await?.read_extents(bytes).await
    }

    pub async fn open_export<'a>(&'a self, id: &'a ExportId) -> Result<ExportReader<'a>> {
        let (snapshot, tenant) = self.read_exported_snapshot(id).await?;
        Ok(ExportReader { manager: self, id, snapshot, tenant })
    }

    /// Restarts the grace period of the export's pin.
    pub async fn renew_export(&self, id: &ExportId) -> Result<()> {
        self.read_exported_snapshot(id).await?;
        if !self.has_export_pin(id).await? {
            return Err(refuse_ended_export(id));
        }
        self.get_pin_store().write_pin(id.pin, &Pin::Export { nonce: self.environment.generate_random() }).await;
        Ok(())
    }

    /// Releases the export's pin. Succeeds too if the export has ended.
    pub async fn end_export(&self, id: &ExportId) -> Result<()> {
        self.read_exported_head(id).await?;
        if self.has_export_pin(id).await? {
            self.get_pin_store().delete_pin(id.pin).await;
        }
        self.collector.request_collection(&id.key);
        Ok(())
    }

    /// Returns the current name of the exported disk, which an undelete can change.
    pub async fn resolve_export_name(&self, id: &ExportId) -> Result<DiskName> {
        Ok(self.read_exported_head(id).await?.key.name)
    }

    /// A client supplies `id`, which could name the pin that keeps a fork's data, even before that is written.
    async fn has_export_pin(&self, id: &ExportId) -> Result<bool> {
        Ok(matches!(self.get_pin_store().read_pin(id.pin).await?, Some((Pin::Export { .. }, _))))
    }

    /// Fails unless the pin in `id` belongs to the disk that `id` names.
    async fn read_exported_head(&self, id: &ExportId) -> Result<StoredHead> {
        let requester = Class::Control.into();
        let stored = self.heads.read_head(requester, &id.key).await?.filter(|stored| stored.head.id == id.pin.disk_id);
        let stored = self.heads.follow_destinations(requester, stored.ok_or_else(|| refuse_ended_export(id))?).await?;
        check_head_tenant(&id.key, &stored.head).map(|()| stored)
    }

    /// Also returns the tenant of its disk.
    async fn read_exported_snapshot(&self, id: &ExportId) -> Result<(Snapshot, Option<DiskTenant>)> {
        let requester = Class::Control.into();
        let mut stored = self.read_exported_head(id).await?;
        loop {
            let key = stored.key.clone();
            let loaded = self.heads.load_snapshot_by_id(requester, stored, id.pin.snapshot_id).await;
            let result = loaded.and_then(|loaded| {
                let snapshot = loaded.head.find_snapshot(id.pin.snapshot_id).ok_or_else(|| refuse_ended_export(id))?;
                Ok((snapshot.clone(), loaded.head.tenant.clone()))
            });
            if result.is_ok() {
                return result;
            }
            // An undelete may have moved the head while its pages were read, and GC may have deleted those since.
            stored = self.heads.resolve_head(requester, &key).await?;
            if stored.key == key {
                return result;
            }
        }
    }
}
