//! The disks and snapshots that the phase has created, and their comparison with a bucket.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tokio::time::Instant;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{DiskName, Engine, SnapshotName, WakeMode};
use wakedisk_format::DiskId;

pub const BLOCK_COUNT: usize = 64;
pub const DISK_SIZE: usize = BLOCK_COUNT * BLOCK_SIZE;

#[derive(Clone)]
pub struct ExpectedSnapshot {
    pub image: Vec<u8>,
    /// In simulated time, which no host's wall clock affects.
    pub expires_at: Option<Instant>,
}

impl ExpectedSnapshot {
    pub fn must_exist(&self) -> bool {
        self.expires_at.is_none_or(|time| Instant::now() < time)
    }
}

#[derive(Clone)]
pub struct ExpectedDisk {
    pub name: DiskName,
    pub id: DiskId,
    pub image: Vec<u8>,
    /// The disk is deleted, and can be undeleted.
    pub is_retained: bool,
    pub snapshots: BTreeMap<SnapshotName, ExpectedSnapshot>,
}

async fn verify_content(engine: &Engine, name: &DiskName, image: &[u8]) -> anyhow::Result<()> {
    let disk = engine.wake_disk(name, WakeMode::Force).await?;
    ensure!(disk.read(0, DISK_SIZE).await? == image, "its content differs from its writes");
    engine.sleep_disk(name).await?;
    Ok(())
}

impl ExpectedDisk {
    /// Undeletes and forks the disk, so `engine` must run on a copy of the bucket.
    pub async fn verify(&self, engine: &Engine) -> anyhow::Result<()> {
        let mut name = self.name.clone();
        if self.is_retained {
            name = format!("undeleted-{}", self.id).parse()?;
            engine.undelete_disk(&self.name, Some(self.id), &name).await?;
        }
        verify_content(engine, &name, &self.image).await?;
        for (snapshot_name, snapshot) in self.snapshots.iter().filter(|(_, snapshot)| snapshot.must_exist()) {
            let verify_snapshot = async {
                let fork_name = format!("fork-of-{snapshot_name}").parse()?;
                engine.create_fork(&fork_name, &name, snapshot_name).await?;
                verify_content(engine, &fork_name, &snapshot.image).await
            };
            verify_snapshot.await.with_context(|| format!("snapshot {snapshot_name}"))?;
        }
        Ok(())
    }
}
