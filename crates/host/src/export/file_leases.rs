//! Keeps the mount service from ending the files whose resumption is pending.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_engine::AttachmentId;
use wakedisk_fuse::MountClient;

/// Most resumptions end within this time, and need no lease of their own.
const LEASE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FileLeases {
    /// Each ends the task that has the lease.
    tasks: Mutex<BTreeMap<AttachmentId, DropGuard>>,
}

impl FileLeases {
    /// Holds the file of `attachment_id`, which no process serves, until [`Self::release_file`]. Idempotent.
    pub fn hold_file(&self, attachment_id: AttachmentId, mounts: Arc<MountClient>) {
        self.tasks.lock().entry(attachment_id).or_insert_with(|| {
            let release = CancellationToken::new();
            tokio::spawn(release.clone().run_until_cancelled_owned(async move {
                let _lease = loop {
                    tokio::time::sleep(LEASE_DELAY).await;
                    match mounts.open_session(&attachment_id.to_string()).await {
                        Ok(session) => break session.into_lease(),
                        Err(error) => {
                            tracing::warn!(%attachment_id, error = format!("{error:#}"), "cannot hold a file")
                        }
                    }
                };
                std::future::pending::<()>().await;
            }));
            release.drop_guard()
        });
    }

    pub fn release_file(&self, attachment_id: AttachmentId) {
        self.tasks.lock().remove(&attachment_id);
    }
}

#[cfg(test)]
mod privileged {
    use super::*;

    #[tokio::test]
    async fn held_file_outlasts_the_timeout_of_the_mount_service() {
        let directory = tempfile::tempdir().unwrap();
        let (socket_path, server_timeout) = (directory.path().join("socket"), 3 * LEASE_DELAY);
        let listener = tokio::net::UnixListener::bind(&socket_path).unwrap();
        let service = wakedisk_fuse::MountService::new(directory.path().join("files"));
        tokio::spawn(async move { service.serve_clients(&listener).await });
        let mounts = Arc::new(MountClient::new(socket_path, None, server_timeout));
        let (leases, ids) = (FileLeases::default(), [1, 2].map(AttachmentId::from));
        for id in ids {
            drop(mounts.open_session(&id.to_string()).await.unwrap());
            leases.hold_file(id, mounts.clone());
        }
        leases.release_file(ids[1]);
        while mounts.check_mount(&ids[1].to_string()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        mounts.check_mount(&ids[0].to_string()).await.unwrap();
        mounts.remove_file(&ids[0].to_string()).await.unwrap();
    }
}
