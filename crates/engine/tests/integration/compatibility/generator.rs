//! Writes the bucket of the current format version.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::StrictAs;
use bytes::Bytes;
use sha2::{Digest, Sha256};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{
    Account, Codec, Disk, DiskSpecification, EngineConfig, ForkSpecification, GcOptions, Labels, QuotaAmount, WakeMode,
};
use wakedisk_format::{BLOCKS_PER_CHUNK, CHUNK_SIZE};
use wakedisk_log_server::{MemoryStorage, Storage};
use wakedisk_test_support::{MemoryStore, Method, Zones};

use super::{AlignedBlock, STORED_VERSIONS, create_cluster, format_digest, get_data_directory};
use crate::fixture::{BLOCK_BYTES, Cluster, Host, generate_block, parse_name, sleep_seconds};

/// The chunks that the disk `sleeping` reads, in order.
pub const HISTORY_CHUNKS: [u32; 3] = [1024, 0, 1];
/// Keeps the ids in the bucket distinct from those that the hosts of a test generate.
const FIRST_SEED: u64 = 1 << 32;
const TENANT: &str = "acme";
const ARCHIVED_TENANT_KEY: &str = "tenants/archived";
const SMALL_DISK_SIZE: u64 = 1 << 20;
const BLOCKS_PER_LEAF: u64 = 1024 * BLOCKS_PER_CHUNK;
const INLINE_BLOCK_COUNT: u64 = 4;

/// Tracks the expected content of each `DISK` and `DISK@SNAPSHOT` without reading from the engine.
#[derive(Default)]
struct Generator {
    cluster: Cluster,
    contents: BTreeMap<String, Vec<u8>>,
    write_count: u64,
}

impl Generator {
    async fn start_host(&self, codec: Codec) -> Host {
        self.start_host_with(codec, |_| {}).await
    }

    async fn start_host_with_log_servers(&self) -> Host {
        let urls = self.cluster.log_servers.as_ref().unwrap().list_urls();
        self.start_host_with(Codec::Zstd, |config| config.log_servers = urls).await
    }

    async fn start_host_with(&self, codec: Codec, configure: impl FnOnce(&mut EngineConfig)) -> Host {
        let host = self.cluster.start_configured_host(|config| {
            configure(config);
            config.index.page_snapshot_count = 2;
            (config.pack_codec, config.log_codec, config.gc.is_enabled) = (codec, codec, false);
            (config.lane_count, config.flush_hedge_count) = (2, 2);
            config.inline_limit = (INLINE_BLOCK_COUNT + 1) * BLOCK_BYTES;
            // With a small capacity, a few reads are enough for a history to be stored.
            config.history_size = 16 << 20;
        });
        host.await
    }

    async fn create_awake_disk(&mut self, host: &Host, name: &str, size: u64) -> Arc<Disk> {
        host.engine.create_disk(&parse_name(name), size).await.unwrap();
        self.contents.insert(name.to_owned(), vec![0; size.strict_as::<usize>()]);
        host.wake_disk(name).await
    }

    fn get_content(&mut self, disk: &Disk) -> &mut [u8] {
        self.contents.get_mut(disk.name().as_str()).unwrap()
    }

    /// Writes `blocks`, as far as they are within the disk, and flushes.
    async fn write_blocks(&mut self, disk: &Disk, blocks: Range<u64>) {
        for offset in blocks.map(|block| block * BLOCK_BYTES) {
            self.write_count += 1;
            // A repeated pattern keeps the compressed objects small.
            let mut data = generate_block(self.write_count)[..128].repeat(BLOCK_SIZE / 128);
            data.truncate((disk.size() - offset).strict_as::<usize>());
            self.get_content(disk)[offset.strict_as::<usize>()..][..data.len()].copy_from_slice(&data);
            disk.write(offset, data.into()).await.unwrap();
        }
        disk.flush().await.unwrap();
    }

    /// Zeroes `blocks` without flushing.
    async fn zero_blocks(&mut self, disk: &Disk, blocks: Range<u64>) {
        let (offset, length) = (blocks.start * BLOCK_BYTES, (blocks.end - blocks.start) * BLOCK_BYTES);
        self.get_content(disk)[offset.strict_as::<usize>()..][..length.strict_as::<usize>()].fill(0);
        disk.write_zeroes(offset, length).await.unwrap();
    }

    async fn create_snapshot(&mut self, host: &Host, disk_name: &str, name: &str) {
        host.create_snapshot(disk_name, name).await;
        self.contents.insert(format!("{disk_name}@{name}"), self.contents[disk_name].clone());
    }

    async fn create_fork(&mut self, host: &Host, name: &str, parent: &str, snapshot: &str) {
        host.create_fork(name, parent, snapshot).await;
        self.contents.insert(name.to_owned(), self.contents[&format!("{parent}@{snapshot}")].clone());
    }

    async fn delete_disk(&mut self, host: &Host, name: &str) {
        host.delete_disk(name).await;
        self.contents.retain(|source, _| source.split('@').next() != Some(name));
    }

    /// A final tombstone, and the next incarnation of its name.
    async fn add_reused_name(&mut self, host: &Host) {
        let disk = self.create_awake_disk(host, "reused", SMALL_DISK_SIZE).await;
        self.write_blocks(&disk, 0..1).await;
        host.sleep_disk("reused").await;
        self.delete_disk(host, "reused").await;
        host.collect_garbage().await;
        self.create_awake_disk(host, "reused", SMALL_DISK_SIZE / 2).await;
        host.sleep_disk("reused").await;
    }

    /// A tombstone whose packs belong to its only fork.
    async fn add_successor(&mut self, host: &Host) {
        let disk = self.create_awake_disk(host, "predecessor", SMALL_DISK_SIZE).await;
        self.write_blocks(&disk, 0..20).await;
        self.create_snapshot(host, "predecessor", "base").await;
        self.create_fork(host, "successor", "predecessor", "base").await;
        host.sleep_disk("predecessor").await;
        self.delete_disk(host, "predecessor").await;
        // GC would copy a sleeping successor's blocks out of the inherited pack, and finalize the tombstone.
        self.write_blocks(&*host.wake_disk("successor").await, 18..22).await;
        host.collect_garbage().await;
    }

    /// A snapshot that is forked during its compaction, and therefore has two manifests.
    async fn add_compacted_snapshot(&mut self, host: &Host) {
        let disk = self.create_awake_disk(host, "compacted", SMALL_DISK_SIZE).await;
        self.write_blocks(&disk, 0..64).await;
        host.sleep_disk("compacted").await;
        self.write_blocks(&*host.wake_disk("compacted").await, 0..48).await;
        host.sleep_disk("compacted").await;
        self.create_snapshot(host, "compacted", "base").await;
        let collector = self.start_host(Codec::Zstd).await;
        let swap = collector.hold_requests(Method::Put, "heads/compacted/");
        let collection = collector.run_collection(GcOptions::default());
        swap.wait_until_reached().await;
        self.create_fork(host, "early-fork", "compacted", "base").await;
        swap.open();
        assert!(collection.await.moved_bytes > 0);
        collector.engine.shut_down().await.unwrap();
    }

    /// Pages of snapshots, in a disk that was undeleted and is suspended.
    async fn add_paged_snapshots(&mut self, host: &Host) {
        let (disk, name) = (self.create_awake_disk(host, "paged", SMALL_DISK_SIZE).await, parse_name("paged"));
        for index in 0..6 {
            self.write_blocks(&disk, index..index + 2).await;
            self.create_snapshot(host, "paged", &format!("s{index}")).await;
        }
        host.sleep_disk("paged").await;
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
        self.write_blocks(&*host.wake_disk("paged").await, 30..31).await;
        host.engine.suspend_disk(&name).await.unwrap();
    }

    /// A soft-deleted fork with a snapshot and a live fork of its own.
    async fn add_retained_disk(&mut self, host: &Host) {
        self.create_fork(host, "retained", "sleeping", "first").await;
        let disk = host.wake_disk("retained").await;
        self.write_blocks(&disk, 8..12).await;
        self.create_snapshot(host, "retained", "base").await;
        self.create_fork(host, "retained-fork", "retained", "base").await;
        self.write_blocks(&disk, 10..14).await;
        host.sleep_disk("retained").await;
        host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
    }

    /// Two leaves, a partial last block, chunks of several fragments, snapshots, a history and an export's pin.
    async fn add_sleeping_disk(&mut self, host: &Host) {
        let disk = self.create_awake_disk(host, "sleeping", (BLOCKS_PER_LEAF + 2) * BLOCK_BYTES + 512).await;
        self.write_blocks(&disk, 0..40).await;
        self.create_snapshot(host, "sleeping", "first").await;
        self.zero_blocks(&disk, 20..36).await;
        self.write_blocks(&disk, 3..5).await;
        self.create_snapshot(host, "sleeping", "second").await;
        self.write_blocks(&disk, BLOCKS_PER_LEAF - 1..BLOCKS_PER_LEAF + 3).await;
        host.sleep_disk("sleeping").await;
        let disk = host.wake_disk("sleeping").await;
        for chunk in HISTORY_CHUNKS {
            disk.read(u64::from(chunk) * CHUNK_SIZE, BLOCK_SIZE).await.unwrap();
        }
        self.write_blocks(&disk, 4..6).await;
        host.sleep_disk("sleeping").await;
        host.engine.begin_export(&parse_name("sleeping"), None).await.unwrap();
    }

    /// A fork with uncompressed frames, which also reads the LZ4 frames of its deleted ancestor.
    async fn add_fork(&mut self) {
        let host = self.start_host(Codec::Lz4).await;
        let disk = self.create_awake_disk(&host, "ancestor", SMALL_DISK_SIZE).await;
        self.write_blocks(&disk, 10..30).await;
        self.create_snapshot(&host, "ancestor", "base").await;
        self.create_fork(&host, "fork", "ancestor", "base").await;
        host.sleep_disk("ancestor").await;
        self.delete_disk(&host, "ancestor").await;
        host.engine.shut_down().await.unwrap();

        let host = self.start_host(Codec::None).await;
        self.write_blocks(&*host.wake_disk("fork").await, 15..17).await;
        host.engine.shut_down().await.unwrap();
    }

    /// Leaves a disk awake with a checkpoint, followed by records that have packs, blocks and a zeroed range.
    async fn add_logged_disk(&mut self, host: &Host, name: &str) {
        let disk = self.create_awake_disk(host, name, SMALL_DISK_SIZE).await;
        self.write_logged_records(host, &disk).await;
    }

    async fn write_logged_records(&mut self, host: &Host, disk: &Disk) {
        self.write_blocks(disk, 0..INLINE_BLOCK_COUNT).await;
        self.create_snapshot(host, disk.name().as_str(), "checkpoint").await;
        // A heartbeat raises the floor.
        sleep_seconds(2).await;
        host.connection.set_latency(20..21);
        self.write_blocks(disk, 2..20).await;
        self.zero_blocks(disk, 1..10).await;
        self.write_blocks(disk, 5..7).await;
        // This record is compressed against the previous one.
        let data = self.get_content(disk)[5 * BLOCK_SIZE..7 * BLOCK_SIZE].to_vec();
        self.get_content(disk)[30 * BLOCK_SIZE..32 * BLOCK_SIZE].copy_from_slice(&data);
        disk.write(30 * BLOCK_BYTES, data.into()).await.unwrap();
        disk.flush().await.unwrap();
    }

    /// A crashed host's disk whose newest checkpoint is only in the log's checkpoint table.
    async fn add_interim_checkpoint(&mut self) {
        let host = self.cluster.start_configured_host(|config| {
            (config.put_budget, config.memory_limit, config.gc.is_enabled) = (2, 1 << 20, false);
            // The logs of the other crashed hosts must stay unrecovered.
            config.failure_timeout = Duration::from_secs(3600);
        });
        let host = host.await;
        let disk = self.create_awake_disk(&host, "interim", SMALL_DISK_SIZE).await;
        for start in [0, 110, 20, 130] {
            self.write_blocks(&disk, start..start + 110).await;
            while disk.get_status().checkpoint_generation < disk.get_status().generation {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            if host.get_metric("interim_checkpoints") > 0.0 {
                break;
            }
        }
        // The table is published, and the records that it replaces are deleted.
        sleep_seconds(30).await;
        self.write_blocks(&disk, 5..7).await;
        host.process.crash();
    }

    async fn create_tenant_disk(&mut self, host: &Host, name: &str, tenant: &str) -> Arc<Disk> {
        let labels = Labels::from([("owner".to_owned(), tenant.to_owned())]);
        let specification = DiskSpecification { size: SMALL_DISK_SIZE, labels, tenant: Some(parse_name(tenant)) };
        host.engine.create_disk_with(&parse_name(name), specification).await.unwrap();
        self.contents.insert(name.to_owned(), vec![0; SMALL_DISK_SIZE.strict_as::<usize>()]);
        host.wake_disk(name).await
    }

    /// A tenant with a quota and two keys, whose disk is a fork of a shared tenant's.
    async fn add_tenants(&mut self, host: &Host) {
        let (tenants, tenant) = (&host.engine.tenants, parse_name(TENANT));
        tenants.create_tenant(&parse_name("images"), true, None).await.unwrap();
        tenants.create_tenant(&tenant, false, None).await.unwrap();
        let limit = QuotaAmount { disk_count: 100, size: 1 << 40 };
        host.engine.quotas.set_limits([(Account::Tenant(tenant.clone()), limit)].into());
        let base = self.create_tenant_disk(host, "shared-base", "images").await;
        self.write_blocks(&base, 0..20).await;
        self.create_snapshot(host, "shared-base", "v1").await;
        host.sleep_disk("shared-base").await;
        let fork = ForkSpecification::new(&parse_name("tenant-fork"), base.name(), Some(&parse_name("v1")));
        host.engine.fork_disk(ForkSpecification { tenant: Some(tenant.clone()), ..fork }).await.unwrap();
        self.contents.insert("tenant-fork".to_owned(), self.contents["shared-base"].clone());
        for blocks in [5..15, 12..24] {
            self.write_blocks(&*host.wake_disk("tenant-fork").await, blocks).await;
            host.sleep_disk("tenant-fork").await;
            tenants.rotate_key(&tenant).await.unwrap();
        }
    }

    /// A plaintext and an encrypted disk, whose last flushes are only on the log servers.
    async fn add_server_log(&mut self) {
        let host = self.start_host_with_log_servers().await;
        let encrypted_disk = self.create_tenant_disk(&host, "encrypted-on-servers", TENANT).await;
        self.add_logged_disk(&host, "on-servers").await;
        self.write_logged_records(&host, &encrypted_disk).await;
        host.process.crash();
    }

    /// Crashes a host while a key is missing, so that the takeover archives a disk. Returns that key's record.
    async fn add_archived_disk(&mut self) -> Option<Bytes> {
        let host = self.start_host_with_log_servers().await;
        host.engine.tenants.create_tenant(&parse_name("archived"), false, None).await.unwrap();
        let disk = self.create_tenant_disk(&host, "archived", "archived").await;
        self.write_logged_records(&host, &disk).await;
        host.process.crash();
        let record = self.cluster.key_store.get_object(ARCHIVED_TENANT_KEY);
        self.cluster.key_store.set_object(ARCHIVED_TENANT_KEY, None);
        record
    }

    fn write_files(&self) {
        let directory = get_data_directory(*STORED_VERSIONS.end());
        assert!(!directory.exists(), "{directory:?} exists; delete it only if no release has this format version");
        save_objects(&self.cluster.store, &directory.join("bucket"));
        for (index, zone) in self.cluster.zones.0.iter().enumerate() {
            save_objects(zone, &directory.join(format!("zone-{index}")));
        }
        save_objects(&self.cluster.key_store, &directory.join("key-store"));
        for (index, server) in self.cluster.log_servers.as_ref().unwrap().0.iter().enumerate() {
            save_blocks(&server.copy_image(), &directory.join(format!("log-server-{index}")));
        }
        let format_line =
            |(source, content)| format!("{}  {source}\n", format_digest(Sha256::new_with_prefix(content)));
        fs::write(directory.join("SHA256SUMS"), self.contents.iter().map(format_line).collect::<String>()).unwrap();
    }
}

fn save_objects(store: &MemoryStore, directory: &Path) {
    for key in store.list_keys("") {
        let path = directory.join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, store.get_object(&key).unwrap()).unwrap();
    }
}

fn save_blocks(storage: &MemoryStorage, path: &Path) {
    let mut bytes = Vec::new();
    for offset in storage.list_blocks() {
        let mut block = AlignedBlock([0; _]);
        storage.read_at(offset, &mut block.0).unwrap();
        bytes.extend(offset.to_le_bytes().into_iter().chain(block.0));
    }
    fs::write(path, bytes).unwrap();
}

#[tokio::test(start_paused = true)]
#[ignore = "writes into the source tree"]
async fn generate_bucket() {
    let mut generator = Generator { cluster: create_cluster(*STORED_VERSIONS.end()), ..Generator::default() };
    generator.cluster.host_count.store(FIRST_SEED, Relaxed);
    let host = generator.start_host(Codec::Zstd).await;
    generator.add_reused_name(&host).await;
    generator.add_successor(&host).await;
    generator.add_compacted_snapshot(&host).await;
    generator.add_sleeping_disk(&host).await;
    generator.add_retained_disk(&host).await;
    generator.add_paged_snapshots(&host).await;
    generator.add_fork().await;
    generator.add_tenants(&host).await;
    let import = host.engine.begin_import(&parse_name("importing"), SMALL_DISK_SIZE).await.unwrap();
    import.write_extents(&[(0, generate_block(1))]).await.unwrap();

    // `host` recovers this log after the failure timeout, which leaves a delta.
    let recovered_host = generator.start_host(Codec::Zstd).await;
    generator.add_logged_disk(&recovered_host, "recovered").await;
    recovered_host.process.crash();
    let tenant_record = generator.add_archived_disk().await;
    sleep_seconds(60).await;
    host.engine.write_cordon(true).await;
    host.engine.shut_down().await.unwrap();

    // One host crashes, and another crashes while it takes over the first one's log.
    let (sealed_host, crashed_host) = (generator.start_host(Codec::Lz4).await, generator.start_host(Codec::Zstd).await);
    generator.add_logged_disk(&sealed_host, "sealed").await;
    generator.add_logged_disk(&crashed_host, "crashed").await;
    let encrypted_disk = generator.create_tenant_disk(&crashed_host, "encrypted", TENANT).await;
    generator.write_logged_records(&crashed_host, &encrypted_disk).await;
    sealed_host.process.crash();
    let (gate, engine) = (crashed_host.hold_requests(Method::Put, "heads/sealed/"), crashed_host.engine.clone());
    let wake = crashed_host.process.run(async move { engine.wake_disk(&parse_name("sealed"), WakeMode::Force).await });
    gate.wait_until_reached().await;
    crashed_host.process.crash();
    assert!(wake.await.is_none());

    generator.add_interim_checkpoint().await;

    // The last flushes of this disk are only in the log stores.
    let zonal_host = generator.start_host_with(Codec::Zstd, |config| config.log_stores = Zones::list_addresses()).await;
    generator.add_logged_disk(&zonal_host, "zonal").await;
    zonal_host.process.crash();
    generator.add_server_log().await;
    generator.cluster.key_store.set_object(ARCHIVED_TENANT_KEY, tenant_record);
    generator.write_files();
}
