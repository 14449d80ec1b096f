//! Deletes the snapshots and replicas that the record no longer needs.
//!
//! A job deletes only what it listed or created before it swapped the record. Any other job that could still commit
//! such a snapshot read the record before that swap, so its own swap fails.

use std::collections::BTreeSet;

use wakedisk_engine::EngineError;

use super::Job;
use crate::error::{Result, allow_absent};

impl Job<'_> {
    pub(super) async fn save_and_prune(&mut self) -> Result<()> {
        let (engine, record) = (&self.worker.engine, &self.record.value);
        let mut obsolete_snapshots = self.replica_snapshots.clone();
        let current_replica = record.get_current_replica().filter(|_| record.deleted_at.is_none());
        let mut used_replicas = BTreeSet::from_iter(current_replica.map(|replica| &replica.name));
        for location in record.iter_locations() {
            obsolete_snapshots.remove(&(location.replica.clone(), location.snapshot.clone()));
            used_replicas.insert(&location.replica);
        }
        let names = record.replicas.iter().map(|replica| &replica.name);
        let obsolete_replicas: Vec<_> = names.filter(|name| !used_replicas.contains(name)).cloned().collect();
        obsolete_snapshots.retain(|(replica, _)| !obsolete_replicas.contains(replica));
        if *record == self.saved_record && obsolete_snapshots.is_empty() && obsolete_replicas.is_empty() {
            return Ok(());
        }
        // No later job may write to a replica that this one is about to purge.
        obsolete_replicas.iter().for_each(|name| _ = self.record.value.mark_damaged(name));
        self.save_record().await?;

        for entry in obsolete_snapshots {
            let result = allow_absent(engine.delete_snapshot(&entry.0, &entry.1).await);
            // A damaged replica is purged as a whole once its last point has expired.
            if self.record.value.replicas.iter().any(|replica| replica.name == entry.0 && !replica.is_damaged) {
                result?;
            }
            self.replica_snapshots.remove(&entry);
        }
        for replica in obsolete_replicas {
            match engine.delete_disk(&replica).await {
                Err(EngineError::Damaged(_)) => match engine.purge_damaged_heads(&replica).await {
                    // A fork depends on it. It stays in the record, so a later job tries again.
                    Err(error @ EngineError::Conflict(_)) => {
                        tracing::warn!(%replica, %error, "cannot purge a damaged replica");
                        continue;
                    }
                    result => result?,
                },
                result => drop(allow_absent(result)?),
            }
            self.record.value.replicas.retain(|other| other.name != replica);
            self.save_record().await?;
        }
        Ok(())
    }
}
