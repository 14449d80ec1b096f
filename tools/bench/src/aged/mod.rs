//! Images of aged disks: full, fragmented, with snapshots and an index of their own.
//!
//! One base disk is filled and overwritten, and each aged disk is a fork of it that has been written throughout. Every
//! block's content follows from the image's parameters, so verifying a read needs no table.

pub mod build;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wakedisk_api::format_size;
use wakedisk_block::BLOCK_BYTES;
use wakedisk_workload::{Compressibility, InitialContent, Payload, Recorder, mix_bits};

use crate::guest::compute_disk_id;
use crate::load::parse_aligned_size;

/// Written last, so an image that has it is complete.
const DESCRIPTION_FILE: &str = "image.json";
const SNAPSHOT_COUNT: u64 = 10;
/// The blocks of the base that are overwritten before each of its snapshots, per thousand.
const OVERWRITES_PER_MILLE: u64 = 15;

#[derive(Debug, Clone, Copy, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct AgedImage {
    /// Number of disks
    #[arg(long = "disks", value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disk_count: u32,
    /// Size of each disk, all of which is written
    #[arg(long, value_name = "SIZE", default_value = "100G", value_parser = parse_aligned_size)]
    pub disk_size: u64,
    /// Compression ratio of the data
    #[arg(long, value_name = "RATIO", default_value_t = 128.0, value_parser = |text: &str| text.parse().map(Compressibility::get_ratio))]
    compressibility: f64,
    /// Each disk overwrites one block of the common base in every range of this size, so that its index is its own
    #[arg(long, value_name = "SIZE", default_value = "4M", value_parser = parse_aligned_size)]
    divergence_interval: u64,
}

/// Returns the index of the snapshot before which the base's block is overwritten, if it is.
fn find_overwrite_round(block_index: u64) -> Option<u64> {
    Some(mix_bits(block_index) % 1000 / OVERWRITES_PER_MILLE).filter(|round| *round < SNAPSHOT_COUNT)
}

fn format_disk_name(disk_index: u64) -> String {
    format!("aged-{disk_index}")
}

impl AgedImage {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(DESCRIPTION_FILE);
        let read_description = || {
            let image: Self = serde_json::from_slice(&std::fs::read(&path)?)?;
            ensure!(image.divergence_interval.min(image.disk_size) >= BLOCK_BYTES, "a size is below one block");
            anyhow::Ok(image)
        };
        read_description()
            .with_context(|| format!("cannot read {}, which `wakedisk bench age` creates", path.display()))
    }

    pub fn describe(&self) -> String {
        format!("aged disks of {} at {:.0}:1", format_size(self.disk_size), self.compressibility)
    }

    pub fn get_disk_names(&self, first_index: usize, count: usize) -> Result<Vec<String>> {
        let (end_index, disk_count) = (first_index + count, self.disk_count);
        ensure!(end_index <= disk_count as usize, "the benchmark needs {end_index} disks, but --aged has {disk_count}");
        Ok((first_index as u64..end_index as u64).map(format_disk_name).collect())
    }

    /// Lets `recorder` verify reads of the image's data.
    pub fn register_disks(self, recorder: &Recorder) {
        for disk_index in 0..self.disk_count.into() {
            let get_payload = Arc::new(move |block_index| self.get_payload(disk_index, block_index));
            let content = InitialContent { block_count: self.get_block_count(), get_payload };
            recorder.set_initial_content(compute_disk_id(&format_disk_name(disk_index)), content);
        }
    }

    fn get_block_count(&self) -> u64 {
        self.disk_size / BLOCK_BYTES
    }

    /// Returns the block that a disk overwrites in one divergence interval.
    fn find_diverged_block(&self, disk_index: u64, interval_index: u64) -> u64 {
        let block_count = self.divergence_interval / BLOCK_BYTES;
        interval_index * block_count + mix_bits(mix_bits(disk_index) ^ interval_index) % block_count
    }

    fn get_payload(&self, disk_index: u64, block_index: u64) -> Payload {
        let interval_index = block_index * BLOCK_BYTES / self.divergence_interval;
        self.create_payload(if block_index == self.find_diverged_block(disk_index, interval_index) {
            Version::Diverged { disk_index }
        } else if find_overwrite_round(block_index).is_some() {
            Version::Overwritten
        } else {
            Version::Filled
        })
    }

    fn create_payload(&self, version: Version) -> Payload {
        let write_number = match version {
            Version::Filled => 0,
            Version::Overwritten => 1,
            Version::Diverged { disk_index } => 2 + disk_index,
        };
        Payload { disk_id: 0, write_number, compressibility: Compressibility::from_ratio(self.compressibility) }
    }
}

#[derive(Clone, Copy)]
enum Version {
    Filled,
    Overwritten,
    Diverged { disk_index: u64 },
}

#[test]
fn overwrites_15_percent_in_equal_rounds() {
    for round in 0..SNAPSHOT_COUNT {
        let count = (0..1_000_000).filter(|&block_index| find_overwrite_round(block_index) == Some(round)).count();
        assert!(count.abs_diff(15_000) < 500, "round={round} count={count}");
    }
}
