//! The disks that starts begin from, and what each of their blocks must contain.

use std::sync::Arc;

use anyhow::{Result, ensure};
use az::StrictAs;
use bytes::Bytes;
use clap::ValueEnum;
use wakedisk_api::encode_extents;
use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice};
use wakedisk_workload::{Compressibility, Payload, Recorder};

use crate::guest::Guest;
use crate::setup::{AwakeDisk, Setup};

pub const SNAPSHOT_NAME: &str = "base";
const DISK_SIZE: u64 = 10 << 30;
/// The data at the start of each disk.
pub const DATA_BLOCK_COUNT: u64 = 256;
const PURGED_ANCESTOR_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Ancestry {
    /// Each start has a base of its own
    Unrelated,
    /// The same, but each base is the last of a chain of four forks, whose other three are purged
    Chain,
    /// All starts have the same base
    Hot,
}

/// A disk's content. Overwrite `n` has replaced the block `n - 1`.
#[derive(Debug, Clone, Copy)]
pub struct Content {
    seed: u64,
    overwrite_count: u64,
}

impl Content {
    fn generate_blocks(self, write_number: u64, first_block: u64, block_count: usize) -> Bytes {
        let payload = Payload { disk_id: self.seed, write_number, compressibility: Compressibility::TWO_TO_ONE };
        payload.generate(first_block, block_count)
    }

    fn generate_block(self, block_index: u64) -> Bytes {
        self.generate_blocks(1 + u64::from(block_index < self.overwrite_count), block_index, 1)
    }

    /// Does not flush.
    pub async fn overwrite_next_block(&mut self, device: &Arc<dyn BlockDevice>) -> Result<()> {
        let block_index = self.overwrite_count;
        self.overwrite_count += 1;
        Ok(device.write(block_index * BLOCK_BYTES, self.generate_block(block_index)).await?)
    }

    pub async fn verify_block(self, guest: &Guest, block_index: u64) -> Result<()> {
        let block = guest.session.device().read(block_index * BLOCK_BYTES, BLOCK_SIZE).await?;
        ensure!(block == self.generate_block(block_index), "block {block_index} of {} is wrong", guest.disk.name);
        Ok(())
    }

    pub async fn verify_overwritten_blocks(self, guest: &Guest) -> Result<()> {
        for block_index in 0..self.overwrite_count {
            self.verify_block(guest, block_index).await?;
        }
        Ok(())
    }
}

/// Connects without recording a history: [`Content`] verifies the reads.
pub async fn connect_guest(disk: &AwakeDisk) -> Result<Guest> {
    Guest::connect(&Recorder::with_logical_clock(), disk).await
}

pub async fn sleep_guest(setup: &Setup, guest: Guest) -> Result<()> {
    let disk = guest.disk.clone();
    Guest::disconnect_all(&[guest]).await;
    setup.sleep_disks(&[disk]).await
}

/// A sleeping disk with the snapshot [`SNAPSHOT_NAME`] of its current content.
#[derive(Debug, Clone)]
pub struct Source {
    pub name: String,
    pub content: Content,
}

impl Source {
    pub async fn create(setup: &Setup, host_index: usize, ancestry: Ancestry, has_history: bool) -> Result<Self> {
        let (client, content) = (setup.get_client(host_index)?, Content { seed: rand::random(), overwrite_count: 0 });
        let mut source = Self { name: setup.generate_disk_names(1).remove(0), content };
        let import_id = client.begin_import(&source.name, DISK_SIZE).await?.id;
        let data = content.generate_blocks(1, 0, DATA_BLOCK_COUNT.strict_as());
        client.write_import(&import_id, encode_extents(&[(0, data)])).await?;
        client.finish_import(&import_id).await?;
        source.overwrite_and_snapshot(setup, host_index, has_history).await?;
        for _ in 0..if ancestry == Ancestry::Chain { PURGED_ANCESTOR_COUNT } else { 0 } {
            let parent_name = std::mem::replace(&mut source.name, setup.generate_disk_names(1).remove(0));
            client.create_fork(&source.name, &parent_name, SNAPSHOT_NAME).await?;
            client.purge_disk(&parent_name, None).await?;
            source.overwrite_and_snapshot(setup, host_index, has_history).await?;
        }
        Ok(source)
    }

    async fn overwrite_and_snapshot(&mut self, setup: &Setup, host_index: usize, has_history: bool) -> Result<()> {
        let guest = connect_guest(&setup.wake_disk(&self.name, host_index, false).await?).await?;
        if has_history {
            guest.session.device().read(0, (DATA_BLOCK_COUNT * BLOCK_BYTES).strict_as()).await?;
        }
        self.content.overwrite_next_block(guest.session.device()).await?;
        guest.session.device().flush().await?;
        sleep_guest(setup, guest).await?;
        setup.get_client(host_index)?.create_snapshot(&self.name, SNAPSHOT_NAME).await?;
        Ok(())
    }
}
