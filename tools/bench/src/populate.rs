//! `bench populate`: sleeping disks with data, and dead objects for GC to delete.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use wakedisk_api::{Client, format_size};
use wakedisk_dev_cluster::StoreAccess;
use wakedisk_dev_store::{DevStore, DevStoreArgs};
use wakedisk_format::{PackId, PackPosition, keys};
use wakedisk_store::{Backend, MAX_KEYS_PER_REQUEST, PutCondition, S3Backend};

use crate::aged::AgedImage;
use crate::fork::import_disk;
use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};

/// Dead packs are numbered from here, in the epoch of the import, which the watermark has passed.
const FIRST_DEAD_SEQUENCE: u64 = 1 << 32;
const CONCURRENCY: usize = 48;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("store_endpoint", |arg| arg.required(true)))]
pub struct PopulateArgs {
    /// Number of sleeping disks, each of 30 to 200 GiB
    #[arg(long, value_name = "COUNT", default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..))]
    disks: u32,
    /// Data at the start of each disk
    #[arg(long, value_name = "SIZE", default_value = "256K", value_parser = parse_aligned_size)]
    data_size: u64,
    /// Dead objects of each disk
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    dead_per_disk: u32,
    /// Also copy the disks of this image from `bench age` to the store
    #[arg(long, value_name = "DIR")]
    image: Option<PathBuf>,
    #[command(flatten)]
    setup: SetupArgs,
}

pub struct Population {
    pub client: Client,
    /// The bucket of the host behind `client`.
    pub store: Arc<S3Backend>,
    pub data_size: u64,
    pub dead_per_disk: u32,
}

impl Population {
    async fn create_disk(&self, name: &str) -> Result<()> {
        let size = rand::random_range(30..=200) << 30;
        let disk_id = import_disk(&self.client, name, size, self.data_size).await?.id.parse()?;
        for sequence in (FIRST_DEAD_SEQUENCE..).take(self.dead_per_disk as usize) {
            let key = keys::format_pack_key(PackId { disk_id, position: PackPosition { epoch: 0, sequence } });
            self.store.put(&key, vec!["dead".into()], PutCondition::None).await?;
        }
        Ok(())
    }

    pub async fn create_disks(self, names: Vec<String>) -> Result<()> {
        let population = Arc::new(self);
        let tasks = stream::iter(names).map(|name| {
            let population = population.clone();
            tokio::spawn(async move { population.create_disk(&name).await })
        });
        tasks.buffer_unordered(CONCURRENCY).map(|result| result?).try_collect().await
    }
}

/// Lists all packs, and counts the prepared dead ones among them.
pub async fn count_dead_objects(store: &S3Backend) -> Result<usize> {
    let count_prefix = async |first_byte: u8| {
        let (prefix, mut after, mut count) = (format!("packs/{first_byte:02x}"), None, 0);
        loop {
            let Ok(mut page) = store.list(&prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let positions = page.objects.iter().filter_map(|object| Some(keys::parse_pack_key(&object.key)?.position));
            count +=
                positions.filter(|position| position.epoch == 0 && position.sequence >= FIRST_DEAD_SEQUENCE).count();
            if !page.is_truncated {
                return anyhow::Ok(count);
            }
            after = page.objects.pop().map(|object| object.key);
        }
    };
    Ok(try_join_all((0..=u8::MAX).map(count_prefix)).await?.into_iter().sum())
}

async fn copy_image(directory: &Path, destination: &S3Backend) -> Result<()> {
    AgedImage::load(directory)?;
    let server_args = DevStoreArgs { base_directory: Some(directory.join("store")), ..DevStoreArgs::for_tests() };
    let server = DevStore::start(&server_args).await?;
    let (source, mut after) = (&StoreAccess::for_dev_store(server.endpoint()).connect()?, None);
    loop {
        let page = source.list("", after.as_deref(), MAX_KEYS_PER_REQUEST).await?;
        let keys: Vec<_> = page.objects.into_iter().map(|object| object.key).collect();
        after = keys.last().cloned();
        let copies = stream::iter(keys).map(|key| async move {
            let body = source.get(&key, None).await?.bytes;
            destination.put(&key, vec![body], PutCondition::None).await.map(drop)
        });
        copies.buffer_unordered(CONCURRENCY).try_collect::<()>().await?;
        if !page.is_truncated {
            return Ok(());
        }
    }
}

pub async fn run(args: PopulateArgs) -> Result<Report> {
    let PopulateArgs { disks, data_size, dead_per_disk, .. } = args;
    let (setup, start_time) = (Setup::start(&args.setup).await?, Instant::now());
    let endpoint = args.setup.store_endpoint.expect("clap requires --store-endpoint");
    let store = Arc::new(StoreAccess::for_dev_store(endpoint).connect()?);
    let population = Population { client: setup.get_client(0)?, store: store.clone(), data_size, dead_per_disk };
    population.create_disks(setup.generate_disk_names(disks as usize)).await?;
    setup.shut_down().await?;
    if let Some(directory) = &args.image {
        copy_image(directory, &store).await.with_context(|| format!("cannot copy --image {}", directory.display()))?;
    }
    let mut report = Report::new(format!("populate: {} on each disk", format_size(data_size)));
    report.add_value("disk_count", disks.into());
    report.add_value("dead_object_count", f64::from(disks) * f64::from(dead_per_disk));
    report.add_maximum("seconds", start_time.elapsed().as_secs_f64());
    Ok(report)
}
