//! `bench age`: builds an image of aged disks, through the HTTP API and NBD alone.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_api::{Client, GcRequest, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, StoreConfig};
use wakedisk_dev_store::Settings;
use wakedisk_workload::{RangeSet, mix_bits};

use super::{AgedImage, DESCRIPTION_FILE, SNAPSHOT_COUNT, Version, find_overwrite_round, format_disk_name};
use crate::print_progress;
use crate::report::Report;
use crate::usage::BYTES_PER_MIB;

const FILL_BLOCK_COUNT: u64 = 256;
const TRIM_SIZE: u64 = 1 << 30;
const QUEUE_DEPTH: usize = 64;
const FORK_CONCURRENCY: usize = 8;
const API_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Clone, clap::Args)]
pub struct AgeArgs {
    /// Directory of the image, for --aged. It must be empty or absent
    directory: PathBuf,
    #[command(flatten)]
    image: AgedImage,
    /// Number of the first disk, so that `bench populate --image` can combine images from several machines
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    first_disk: u32,
    /// Write the disks with another build of wakedisk, in that build's format
    #[arg(long, value_name = "FILE")]
    host_binary: Option<PathBuf>,
}

/// An awake disk whose writes are not recorded.
struct DiskWriter<'a> {
    client: &'a Client,
    image: AgedImage,
    name: &'a str,
    connection: wakedisk_nbd::Client,
}

fn format_snapshot_name(round: u64) -> String {
    format!("round-{round}")
}

impl<'a> DiskWriter<'a> {
    async fn wake_disk(client: &'a Client, image: AgedImage, name: &'a str) -> Result<Self> {
        let uri = client.wake_disk(name, &WakeRequest::default()).await?.uri;
        Ok(Self { client, image, name, connection: wakedisk_nbd::Client::connect(&uri).await? })
    }

    async fn write_ranges(&self, version: Version, ranges: impl Iterator<Item = Range<u64>>) -> Result<()> {
        let payload = self.image.create_payload(version);
        let tasks = ranges.map(|blocks| {
            let connection = self.connection.clone();
            tokio::spawn(async move {
                let data = payload.generate(blocks.start, blocks.clone().count());
                connection.write(blocks.start * wakedisk_block::BLOCK_BYTES, data).await
            })
        });
        stream::iter(tasks)
            .buffer_unordered(QUEUE_DEPTH)
            .map(|result| anyhow::Ok(result??))
            .try_collect::<()>()
            .await?;
        Ok(self.connection.flush().await?)
    }

    /// Writes `blocks` one by one in a pseudorandom order, and takes the snapshot of `round`.
    async fn write_round(&self, round: u64, version: Version, blocks: impl Iterator<Item = u64>) -> Result<()> {
        let mut blocks: Vec<_> = blocks.collect();
        blocks.sort_by_cached_key(|&block_index| mix_bits(block_index));
        self.write_ranges(version, blocks.into_iter().map(|block_index| block_index..block_index + 1)).await?;
        self.client.create_snapshot(self.name, &format_snapshot_name(round)).await?;
        Ok(())
    }

    async fn sleep_disk(self) -> Result<()> {
        self.connection.disconnect().await;
        self.client.sleep_disk(self.name).await?;
        Ok(())
    }
}

async fn build_base(client: &Client, image: AgedImage, base_name: &str) -> Result<()> {
    client.create_disk(base_name, image.disk_size).await?;
    let writer = DiskWriter::wake_disk(client, image, base_name).await?;
    let all_blocks = 0..image.get_block_count();
    print_progress("filling the base disk");
    writer
        .write_ranges(Version::Filled, RangeSet::from_range(all_blocks.clone()).split_ranges(FILL_BLOCK_COUNT))
        .await?;
    for round in 0..SNAPSHOT_COUNT {
        print_progress(format_args!("overwriting the base disk: round {} of {SNAPSHOT_COUNT}", round + 1));
        let blocks = all_blocks.clone().filter(|&block_index| find_overwrite_round(block_index) == Some(round));
        writer.write_round(round, Version::Overwritten, blocks).await?;
    }
    writer.sleep_disk().await
}

/// Each round covers a contiguous tenth of the disk, so that all snapshots together store the index only once.
async fn build_fork(client: &Client, image: AgedImage, base_name: &str, disk_index: u64) -> Result<()> {
    let name = format_disk_name(disk_index);
    print_progress(format_args!("writing {name}"));
    client.create_fork(&name, base_name, &format_snapshot_name(SNAPSHOT_COUNT - 1)).await?;
    let writer = DiskWriter::wake_disk(client, image, &name).await?;
    let interval_count = image.disk_size.div_ceil(image.divergence_interval);
    for round in 0..SNAPSHOT_COUNT {
        let intervals = interval_count * round / SNAPSHOT_COUNT..interval_count * (round + 1) / SNAPSHOT_COUNT;
        let blocks = intervals.map(|interval_index| image.find_diverged_block(disk_index, interval_index));
        let blocks = blocks.filter(|&block_index| block_index < image.get_block_count());
        writer.write_round(round, Version::Diverged { disk_index }, blocks).await?;
    }
    writer.sleep_disk().await?;

    // A fork shares the base's oldest run until it has changed an eighth of its blocks. Trims of new space count too.
    let added_bytes = (image.disk_size / 7).next_multiple_of(wakedisk_block::BLOCK_BYTES);
    client.resize_disk(&name, image.disk_size + added_bytes).await?;
    let writer = DiskWriter::wake_disk(client, image, &name).await?;
    for bytes in RangeSet::from_range(image.disk_size..image.disk_size + added_bytes).split_ranges(TRIM_SIZE) {
        writer.connection.write_zeroes(bytes.start, bytes.end - bytes.start).await?;
    }
    writer.sleep_disk().await
}

pub async fn run(AgeArgs { directory, image, first_disk, host_binary }: AgeArgs) -> Result<Report> {
    let is_occupied = fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!is_occupied, "{} is not empty", directory.display());
    let (defaults, start_time) = (ClusterConfig::new(std::env::current_exe()?), Instant::now());
    let cluster = Cluster::start(ClusterConfig {
        host_binary: host_binary.unwrap_or(defaults.host_binary),
        host_args: vec![
            "--cache-size=512M".to_owned(),
            "--gc-rate=20000".to_owned(),
            format!("--api-timeout={}s", API_TIMEOUT.as_secs()),
        ],
        store: StoreConfig::OnDisk(Settings::UNLIMITED),
        directory: Some(directory.clone()),
        ..defaults
    })
    .await?;
    let (host, control) = (cluster.get_host(0), cluster.get_store_control().context("the cluster has no dev-store")?);
    let client = host.client().with_timeout(API_TIMEOUT);
    let measure_stored_mib = async || {
        client.collect_garbage(GcRequest::default(), drop).await?;
        anyhow::Ok(control.get_counters().await?.stored_bytes as f64 / BYTES_PER_MIB)
    };

    let base_name = if first_disk == 0 { "aged-base".to_owned() } else { format!("aged-base-{first_disk}") };
    let end_index = first_disk.checked_add(image.disk_count).context("--first-disk plus --disks is too large")?;
    build_base(&client, image, &base_name).await?;
    let (base_mib, base_time) = (measure_stored_mib().await?, start_time.elapsed());
    let forks = (first_disk..end_index).map(|disk_index| build_fork(&client, image, &base_name, disk_index.into()));
    stream::iter(forks).buffer_unordered(FORK_CONCURRENCY).try_collect::<()>().await?;
    let stored_mib = measure_stored_mib().await?;
    let usage = host.get_process().get_usage().context("the host exited")?;
    cluster.shut_down().await?;
    host.wipe_cache()?;
    fs::write(directory.join(DESCRIPTION_FILE), serde_json::to_vec(&AgedImage { disk_count: end_index, ..image })?)?;

    let mut report = Report::new(format!("age: {}", image.describe()));
    report.add_value("disk_count", image.disk_count.into());
    report.add_maximum("stored_mib", stored_mib);
    report.add_maximum("own_mib_per_disk", (stored_mib - base_mib) / f64::from(image.disk_count));
    report.add_maximum("base_seconds", base_time.as_secs_f64());
    report.add_maximum("seconds", start_time.elapsed().as_secs_f64());
    report.add_maximum("host_cpu_seconds", usage.cpu_time.as_secs_f64());
    report.add_maximum("host_peak_rss_mib", usage.peak_resident_bytes as f64 / BYTES_PER_MIB);
    Ok(report)
}
