//! Orders the flushes and suspensions of host block devices in a graceful stop.
//!
//! The flush of a volume sends requests to every device below it. Those to a suspended device wait for the next process,
//! which a service manager starts only after this one has exited.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_engine::{AttachmentId, DiskName};

use crate::exports::{DeviceResumption, Exports};
use crate::sockets::{Sockets, VolumeTable};

/// How long a device waits for the flushes of those that share no known volume with it. sysfs does not show every
/// dependency, such as a filesystem's external journal.
const UNRELATED_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

pub struct StopBarrier {
    sockets: Arc<dyn Sockets>,
    resumptions: BTreeMap<AttachmentId, DeviceResumption>,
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
        let devices = served_devices
            .map(|export| (export.disk().attachment_id(), export.disk().name().clone()))
            .chain(resumptions.iter().map(|(id, resumption)| (*id, resumption.name.clone())));
        let mut tokens = BTreeMap::<DiskName, CancellationToken>::new();
        let flush_ends = devices.map(|(id, name)| (id, tokens.entry(name).or_default().clone())).collect();
        let barrier = Self { sockets: exports.sockets.clone(), resumptions, flush_ends, volumes: OnceCell::new() };
        (Arc::new(barrier), tokens.into_iter().map(|(name, token)| (name, token.drop_guard())).collect())
    }

    /// Waits for the resumptions of the devices that share a volume with `attachment_id`. Fails if one stays suspended.
    pub async fn wait_until_flushable(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        for id in self.list_related_devices(attachment_id).await.unwrap_or_default() {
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
        let related_ids = self.list_related_devices(attachment_id).await;
        let all_flushes = async {
            for flush_end in self.flush_ends.values() {
                flush_end.cancelled().await;
            }
        };
        _ = timeout(UNRELATED_FLUSH_TIMEOUT, all_flushes).await;
        for (id, flush_end) in &self.flush_ends {
            if related_ids.as_ref().is_none_or(|ids| ids.contains(id)) {
                flush_end.cancelled().await;
            }
        }
    }

    /// Lists the other devices that share a volume with that of `attachment_id`, or returns `None` if they are unknown.
    async fn list_related_devices(&self, attachment_id: AttachmentId) -> Option<BTreeSet<AttachmentId>> {
        let table = self.volumes.get_or_init(|| self.read_volume_table()).await.as_ref()?;
        let Some(own_volumes) = table.get(&attachment_id) else { return Some(BTreeSet::new()) };
        let related = table.iter().filter(|(id, volumes)| **id != attachment_id && !volumes.is_disjoint(own_volumes));
        Some(related.map(|(id, _)| *id).collect())
    }

    async fn read_volume_table(&self) -> Option<VolumeTable> {
        let result = timeout(LISTING_TIMEOUT, self.sockets.list_device_volumes()).await;
        let result = result.map_err(anyhow::Error::from).flatten();
        result.inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "cannot list stacked volumes")).ok()
    }
}
