//! An in-memory disk whose generations the tests choose and alter.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError, Extent};

pub type Blocks = BTreeMap<u64, Bytes>;

pub struct VersionedDevice {
    pub blocks: Mutex<Blocks>,
    /// The opened state, then the state at each flush.
    pub generations: Mutex<Vec<Blocks>>,
    /// The index in `generations` of the newest flush that returned.
    pub durable_index: Mutex<usize>,
    /// The range of each of the two delays around a request's effect.
    delay_range_ms: (u64, u64),
    random: Mutex<SmallRng>,
}

impl VersionedDevice {
    pub fn open(blocks: Blocks) -> Arc<Self> {
        Self::open_with_delay(blocks, (0, 0), 0)
    }

    pub fn open_with_delay(blocks: Blocks, delay_range_ms: (u64, u64), seed: u64) -> Arc<Self> {
        Arc::new(Self {
            generations: Mutex::new(vec![blocks.clone()]),
            blocks: Mutex::new(blocks),
            durable_index: Mutex::new(0),
            delay_range_ms,
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
        })
    }

    pub fn get_generation(&self, index: usize) -> Blocks {
        self.generations.lock()[index].clone()
    }

    async fn delay(&self) {
        let delay_ms = self.random.lock().random_range(self.delay_range_ms.0..=self.delay_range_ms.1);
        if delay_ms > 0 {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
    }

    async fn apply<T>(&self, effect: impl FnOnce(&mut Blocks) -> T) -> Result<T, BlockError> {
        self.delay().await;
        let result = effect(&mut self.blocks.lock());
        self.delay().await;
        Ok(result)
    }
}

#[async_trait]
impl BlockDevice for VersionedDevice {
    fn size(&self) -> u64 {
        8 << 30
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        self.apply(|blocks| {
            let mut data = vec![0; length];
            for (index, block) in (offset / BLOCK_SIZE as u64..).zip(data.chunks_mut(BLOCK_SIZE)) {
                if let Some(content) = blocks.get(&index) {
                    block.copy_from_slice(content);
                }
            }
            data.into()
        })
        .await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        let contents = data.chunks(BLOCK_SIZE).map(|block| data.slice_ref(block));
        self.apply(|blocks| blocks.extend((offset / BLOCK_SIZE as u64..).zip(contents))).await
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        self.apply(|blocks| blocks.retain(|index, _| !(offset..offset + length).contains(&(index * BLOCK_SIZE as u64))))
            .await
    }

    async fn flush(&self) -> Result<(), BlockError> {
        let index = self
            .apply(|blocks| {
                let mut generations = self.generations.lock();
                generations.push(blocks.clone());
                generations.len() - 1
            })
            .await?;
        let mut durable_index = self.durable_index.lock();
        *durable_index = index.max(*durable_index);
        Ok(())
    }

    async fn get_extents(&self, _offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        Ok(vec![Extent { length, is_allocated: true }])
    }
}
