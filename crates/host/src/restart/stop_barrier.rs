//! Orders the flushes and suspensions of host block devices in a graceful stop.
//!
//! The flush of a volume sends requests to every device below it. Those to a suspended device wait for the next process,
//! which a service manager starts only after this one has exited.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_engine::{AttachmentId, DiskName};

use crate::export::Export;
use crate::exports::{DeviceResumption, Exports};
use crate::sockets::{Sockets, VolumeTable};

/// How long a device waits for the flushes that cannot reach it according to the listing. A mount can follow that.
const UNRELATED_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

pub struct StopBarrier {
    sockets: Arc<dyn Sockets>,
    resumptions: BTreeMap<AttachmentId, DeviceResumption>,
    served_devices: BTreeMap<AttachmentId, Arc<Export>>,
    /// For each device that is served or resuming, a token that is cancelled once no flush of it can run.
    flush_ends: BTreeMap<AttachmentId, CancellationToken>,
    /// `None` if the listing has failed. Any two devices may then share a volume.
    volumes: OnceCell<Option<VolumeTable>>,
}

impl StopBarrier {
    /// Also returns a guard for each device's disk, to be dropped once no flush of that device can run.
    pub fn new(exports: &Exports) -> (Arc<Self>, BTreeMap<DiskName, DropGuard>) {
        // A resumption that ends after this statement has already added its export.
        let mut resumptions = exports.device_resumptions.lock().clone();
        resumptions.retain(|_, resumption| !resumption.has_ended.is_cancelled());
        let served_devices = exports.list_exports().into_iter().filter(|export| export.device.has_page_cache);
        let served_devices: BTreeMap<_, _> =
            served_devices.map(|export| (export.disk().attachment_id(), export)).collect();
        let devices = served_devices
            .iter()
            .map(|(id, export)| (*id, export.disk().name().clone()))
            .chain(resumptions.iter().map(|(id, resumption)| (*id, resumption.name.clone())));
        let mut tokens = BTreeMap::<DiskName, CancellationToken>::new();
        let flush_ends = devices.map(|(id, name)| (id, tokens.entry(name).or_default().clone())).collect();
        let sockets = exports.sockets.clone();
        let barrier = Self { sockets, resumptions, served_devices, flush_ends, volumes: OnceCell::new() };
        (Arc::new(barrier), tokens.into_iter().map(|(name, token)| (name, token.drop_guard())).collect())
    }

    /// Waits for the resumptions of the devices that share a volume with `attachment_id`. Fails if one stays suspended.
    pub async fn wait_until_flushable(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        let Some(table) = self.get_volume_table().await else { return Ok(()) };
        for id in list_related_devices(table, attachment_id) {
            if let Some(resumption) = self.resumptions.get(&id) {
                resumption.has_ended.cancelled().await;
            }
            let is_suspended = self.sockets.read_record(id).await.is_ok();
            anyhow::ensure!(!is_suspended, "it shares a volume with attachment {id}, which has not been resumed");
        }
        Ok(())
    }

    /// Waits until no flush of another device can send a request to that of `attachment_id`.
    pub async fn wait_until_suspendable(&self, attachment_id: AttachmentId) {
        let dependent_ids = self.get_volume_table().await.map(|table| list_dependent_devices(table, attachment_id));
        let all_flushes = join_all(self.flush_ends.keys().map(|id| self.wait_for_last_flush(*id)));
        _ = timeout(UNRELATED_FLUSH_TIMEOUT, all_flushes).await;
        for id in self.flush_ends.keys().filter(|id| dependent_ids.as_ref().is_none_or(|ids| ids.contains(id))) {
            self.wait_for_last_flush(*id).await;
        }
    }

    /// `attachment_id` is a key of `flush_ends`. A stalled sleep delays that token after it has removed the device.
    async fn wait_for_last_flush(&self, attachment_id: AttachmentId) {
        let flush_end = &self.flush_ends[&attachment_id];
        match self.served_devices.get(&attachment_id) {
            Some(export) => _ = flush_end.run_until_cancelled(export.wait_until_page_cache_closed()).await,
            None => flush_end.cancelled().await,
        }
    }

    async fn get_volume_table(&self) -> Option<&VolumeTable> {
        self.volumes.get_or_init(|| self.read_volume_table()).await.as_ref()
    }

    async fn read_volume_table(&self) -> Option<VolumeTable> {
        let result = timeout(LISTING_TIMEOUT, self.sockets.list_device_volumes()).await;
        let result = result.map_err(anyhow::Error::from).flatten();
        result.inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "cannot list stacked volumes")).ok()
    }
}

/// Lists the other devices that share a volume with that of `attachment_id`.
fn list_related_devices(table: &VolumeTable, attachment_id: AttachmentId) -> BTreeSet<AttachmentId> {
    let Some(own_volumes) = table.get(&attachment_id) else { return BTreeSet::new() };
    let sharing_devices = table.iter().filter(|(_, volumes)| !volumes.names.is_disjoint(&own_volumes.names));
    sharing_devices.map(|(id, _)| *id).filter(|id| *id != attachment_id).collect()
}

/// Lists the devices whose flush may send a request to that of `attachment_id`.
fn list_dependent_devices(table: &VolumeTable, attachment_id: AttachmentId) -> BTreeSet<AttachmentId> {
    let unknown_ids = table.iter().filter(|(_, volumes)| volumes.has_unknown_members).map(|(id, _)| *id);
    unknown_ids.chain([attachment_id]).flat_map(|id| list_related_devices(table, id).into_iter().chain([id])).collect()
}
