//! Millions of sleeping forks and purged names. The hosts create one fork of each base, and dev-store gets copies of its
//! objects directly, in the format that those hosts write.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_api::Client;
use wakedisk_dev_cluster::StoreAccess;
use wakedisk_dev_store::{ControlClient, compute_etag};
use wakedisk_format::keys::{self, IndexKind, LabelEntry};
use wakedisk_format::{
    DiskKey, Head, Labels, Marker, Pin, encode_finalized_object, encode_object, is_finalized_object,
};
use wakedisk_store::Backend;

use crate::fork::import_disk;

pub const BASE_DATA_SIZE: u64 = 64 << 10;
pub const TENANT_COUNT: u32 = 100;
pub const GROUP_COUNT: u32 = 1000;
pub const GROUP_LABEL: &str = "group";
const BASE_SIZE: u64 = 30 << 30;
const SNAPSHOT_NAME: &str = "base";
const BATCH_SIZE: u32 = 5000;
/// A host runs at most 64.
const CONCURRENT_IMPORT_COUNT: usize = 60;
const CONCURRENT_BATCH_COUNT: usize = 8;

/// The names depend only on these counts, so that a later run can check a store that an earlier one has filled.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct PopulationArgs {
    /// Number of sleeping forks, which have no data of their own
    #[arg(long = "forks", value_name = "COUNT", default_value_t = 2_000_000)]
    pub fork_count: u32,
    /// Number of purged names, which sort between the forks
    #[arg(long = "purged-names", value_name = "COUNT", default_value_t = 2_000_000)]
    pub purged_count: u32,
    /// Number of unrelated disks from which the forks were made
    #[arg(long = "bases", value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub base_count: u32,
    /// Generators with equal counts and different indexes add disjoint names.
    #[arg(skip)]
    pub part_index: u32,
}

/// A bijection whose results are in no relation to `number`.
fn scramble(number: u64) -> u64 {
    let product = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ product >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

pub fn format_tenant_prefix(number: u32) -> String {
    format!("tenant-{:02}.", number % TENANT_COUNT)
}

/// The fork has the label [`GROUP_LABEL`] with the value `number % GROUP_COUNT`.
pub fn format_fork_name(number: u32) -> String {
    format!("{}{:016x}", format_tenant_prefix(number), scramble(number.into()))
}

fn format_purged_name(number: u32) -> String {
    format!("{}{:016x}", format_tenant_prefix(number), scramble(u64::from(number) + (1 << 32)))
}

fn format_base_names(number: u32) -> [String; 2] {
    [format!("base-{number}"), format!("base-{number}.fork")]
}

fn parse_first_key(name: &str) -> DiskKey {
    DiskKey { name: name.parse().expect("generated names are valid"), incarnation: 0 }
}

struct Templates {
    forks: Vec<Head>,
    is_finalized: bool,
}

impl Templates {
    fn encode_head(&self, object_key: &str, head: &Head) -> Bytes {
        if self.is_finalized { head.encode_finalized(object_key) } else { head.encode(object_key) }
    }

    fn build_fork(&self, number: u32) -> Vec<(String, Bytes)> {
        let key = parse_first_key(&format_fork_name(number));
        let labels = Labels::from([(GROUP_LABEL.to_owned(), (number % GROUP_COUNT).to_string())]);
        let label_hash = LabelEntry::hash_label(GROUP_LABEL, &labels[GROUP_LABEL]);
        let template = self.forks[number as usize % self.forks.len()].clone();
        let head = Head { id: rand::random::<u128>().into(), nonce: rand::random(), labels, ..template };
        let pin_key = keys::format_pin_key(head.get_parent_pin().expect("a fork has a parent"));
        let (head_key, entry_key) = (keys::format_head_key(&key), IndexKind::Live.format_entry_key(&key));
        let label_key =
            LabelEntry { label_hash, disk_key: key.clone(), label_version: head.label_version }.format_key();
        let encode_pin = if self.is_finalized { encode_finalized_object } else { encode_object };
        let mut objects = vec![
            (head_key.clone(), self.encode_head(&head_key, &head)),
            (pin_key.clone(), encode_pin(&pin_key, &Pin::Fork(key))),
        ];
        let entry_keys = [entry_key, label_key].into_iter().filter(|_| self.is_finalized);
        objects.extend(entry_keys.map(|key| (key.clone(), encode_object(&key, &Marker))));
        objects
    }

    fn build_purged_name(&self, number: u32) -> Vec<(String, Bytes)> {
        let key = parse_first_key(&format_purged_name(number));
        let head =
            Head { swap_count: 4, nonce: rand::random(), ..Head::new_final_tombstone(rand::random::<u128>().into()) };
        let head_key = keys::format_head_key(&key);
        let body = self.encode_head(&head_key, &head);
        let marker_key = (!self.is_finalized).then(|| keys::format_final_marker_key(&key, &compute_etag(&body)));
        let marker = marker_key.map(|key| (key.clone(), encode_object(&key, &Marker)));
        marker.into_iter().chain([(head_key, body)]).collect()
    }
}

impl PopulationArgs {
    /// Returns the names of the live disks, in no particular order.
    pub fn iter_live_names(&self) -> impl Iterator<Item = String> {
        let fork_names = self.get_numbers(self.fork_count).map(format_fork_name);
        fork_names.chain(self.get_numbers(self.base_count).flat_map(format_base_names))
    }

    fn get_numbers(&self, count: u32) -> Range<u32> {
        self.part_index * count..(self.part_index + 1) * count
    }

    async fn create_templates(&self, client: &Client, access: &StoreAccess) -> Result<Templates> {
        let store = &access.connect()?;
        let create_template = |number| async move {
            let [base, fork] = format_base_names(number);
            import_disk(client, &base, BASE_SIZE, BASE_DATA_SIZE).await?;
            client.create_snapshot(&base, SNAPSHOT_NAME).await?;
            client.create_fork(&fork, &base, SNAPSHOT_NAME).await?;
            let key = keys::format_head_key(&parse_first_key(&fork));
            let bytes = store.get(&key, None).await?.bytes;
            anyhow::Ok((Head::decode(&key, &bytes)?, is_finalized_object(&bytes)))
        };
        let (forks, versions): (Vec<Head>, Vec<bool>) = stream::iter(self.get_numbers(self.base_count))
            .map(create_template)
            .buffered(CONCURRENT_IMPORT_COUNT)
            .try_collect()
            .await?;
        Ok(Templates { forks, is_finalized: versions[0] })
    }

    /// Fills the dev-store at `access`, which is the bucket of the host behind `client`.
    pub async fn populate_store(&self, client: &Client, access: &StoreAccess) -> Result<()> {
        let templates = Arc::new(self.create_templates(client, access).await?);
        let (bucket, prefix) =
            access.url.trim_start_matches("s3://").split_once('/').context("the store has no prefix")?;
        let control = ControlClient::new(&access.endpoint);
        let split_numbers = |count| {
            let Range { start, end } = self.get_numbers(count);
            (start..end).step_by(BATCH_SIZE as usize).map(move |start| start..end.min(start + BATCH_SIZE))
        };
        let batches = split_numbers(self.fork_count).map(|numbers| (numbers, true));
        let batches = batches.chain(split_numbers(self.purged_count).map(|numbers| (numbers, false)));
        let upload_batch = |(numbers, is_live): (Range<u32>, bool)| {
            let (templates, control) = (templates.clone(), control.clone());
            let (bucket, prefix) = (bucket.to_owned(), prefix.to_owned());
            let upload = tokio::spawn(async move {
                let build = if is_live { Templates::build_fork } else { Templates::build_purged_name };
                let objects = numbers.flat_map(|number| build(&templates, number));
                let objects = Vec::from_iter(objects.map(|(key, body)| (format!("{prefix}/{key}"), body)));
                control.insert_objects(&bucket, &objects).await
            });
            async { upload.await? }
        };
        stream::iter(batches).map(upload_batch).buffer_unordered(CONCURRENT_BATCH_COUNT).try_collect().await
    }
}
