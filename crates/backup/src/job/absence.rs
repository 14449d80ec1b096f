//! A disk that the source does not have. Its backup expires only if the source has a tombstone of it.

use std::collections::BTreeSet;

use futures::future::join_all;
use wakedisk_api::{ApiError, ErrorKind};

use super::{BackupResult, Job, SourceState};
use crate::error::Result;
use crate::source::PROBE_TIMEOUT;

pub(super) enum Presence {
    Present(Box<SourceState>),
    Deleted,
    /// The source has neither the disk nor a tombstone.
    Missing,
    /// The host runs release 0.5.0, which reports no tombstones.
    Unconfirmed,
}

impl Job<'_> {
    pub(super) async fn locate_disk(&mut self) -> Result<Presence> {
        if let Some(state) = self.read_source().await? {
            return Ok(Presence::Present(Box::new(state)));
        } else if self.record.value.deletion_timer.is_some() {
            return Ok(Presence::Deleted);
        }
        let (name, id) = (self.key.name.as_str(), &self.key.id.to_string());
        match self.source.find_tombstone(name, id).await {
            Ok(()) => return Ok(Presence::Deleted),
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(Presence::Missing),
            Err(error) if error.kind == ErrorKind::UnknownRoute => {}
            Err(error) => return Err(error.into()),
        }
        // Such a host does not report its cluster either, so it may belong to another one.
        let others = self.worker.source.list_other_hosts(&self.source, self.settings.source.as_ref()).await?;
        let lookups = others.into_iter().map(|client| async move {
            let status = client.with_timeout(PROBE_TIMEOUT).get_disk_status(name).await;
            status.is_ok_and(|status| status.disk.id == *id).then_some(client)
        });
        let Some(client) = join_all(lookups).await.into_iter().flatten().next() else {
            return Ok(Presence::Unconfirmed);
        };
        self.source = client;
        Ok(self.read_source().await?.map_or(Presence::Unconfirmed, |state| Presence::Present(Box::new(state))))
    }

    /// Keeps every restore point. Fails unless the source is unable to report tombstones.
    pub(super) async fn keep_missing_disk(&mut self, can_report_tombstones: bool) -> Result<BackupResult> {
        let record = &mut self.record.value;
        if self.record.etag.is_none() && record.replicas.is_empty() {
            self.worker.catalog.delete_marker(self.key).await?;
        } else {
            record.missing_since.get_or_insert(self.clock.get_time().get_unix_seconds_ceiling());
            // Release 0.5.0 sets `deleted_at` without a tombstone.
            record.deleted_at.take_if(|_| can_report_tombstones);
            record.lacks_tombstone |= can_report_tombstones;
            record.fingerprint = None;
            if *record != self.saved_record {
                self.save_record().await?;
            }
        }
        if !can_report_tombstones {
            return Ok(BackupResult::DeletionUnconfirmed);
        }
        let message = format!(
            "it has neither the disk with id {} nor a record of its deletion, so the backup is kept: restore it, or run \
             `wakedisk backup accept deletion {}`",
            self.key.id, self.key.name
        );
        Err(ApiError::new(ErrorKind::Damaged, message).into())
    }

    pub(super) async fn expire_deleted_disk(&mut self) -> Result<()> {
        let (record, now) = (&mut self.record.value, self.clock.get_time());
        record.mark_deleted(&now);
        record.remove_expired(&self.settings.retention, &now, BTreeSet::new());
        if self.record.etag.is_some() || !record.replicas.is_empty() {
            Box::pin(self.save_and_prune()).await?;
        }
        if self.record.value.points.is_empty() && self.record.value.replicas.is_empty() {
            let keys = [self.key.format_record_key(), self.key.format_marker_key()];
            match self.record.etag.clone() {
                // An undelete of the disk, or a restore of this bucket, can give the record restore points again.
                Some(etag) => self.worker.engine.delete_objects_if(&keys, keys[0].clone(), etag).await?,
                None => self.worker.catalog.delete_marker(self.key).await?,
            }
        }
        Ok(())
    }
}
