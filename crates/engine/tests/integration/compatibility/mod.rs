//! Opens the checked-in bucket of each format version. A failure here means that stored data no longer opens.

mod finalize;
mod generator;
mod versions;

use std::collections::BTreeSet;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use az::WrappingAs;
use sha2::{Digest, Sha256};
use wakedisk_block::{BlockDevice, MAX_PAYLOAD_SIZE};
use wakedisk_engine::{ForkSpecification, WakeMode};
use wakedisk_format::{
    AccessHistory, BucketFormat, CheckpointTable, CommitHeader, CordonState, DiskState, GcBatch, GcClock, GroupMarker,
    Head, InterimCheckpoint, KEY_STORE_BINDING_KEY, KeyStoreBinding, LOG_STORE_COUNT, LogDescriptor, LogState, Marker,
    Pin, PurgeNotice, QuotaLedger, Record, SnapshotDirectory, SnapshotPage, decode_object, decode_pack_entry,
    decode_page, keys,
};
use wakedisk_log_server::{MemoryStorage, Storage};
use wakedisk_test_support::{LogServers, MemoryStore, TestLogServer};

use crate::fixture::{Cluster, Host, parse_name, sleep_seconds};

/// The versions that have a checked-in bucket.
const STORED_VERSIONS: RangeInclusive<u8> = 1..=5;

/// The directory holds `bucket/` and from version 2 `zone-N/`, with one file for each object, and `SHA256SUMS`, with
/// one line for each `DISK` and `DISK@SNAPSHOT`, soft-deleted ones included. From version 5 it has `key-store/`, and a
/// file `log-server-N` with each written block of that server's drive after its offset, in 8 little-endian bytes.
fn get_data_directory(version: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/format-{version}"))
}

fn format_digest(hasher: Sha256) -> String {
    hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn load_objects(store: &MemoryStore, directory: &Path, prefix: &str) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let key = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            load_objects(store, &entry.path(), &format!("{key}/"));
        } else {
            store.set_object(&key, Some(fs::read(entry.path()).unwrap().into()));
        }
    }
}

#[repr(align(4096))]
struct AlignedBlock([u8; wakedisk_log_server::BLOCK_SIZE]);

fn load_blocks(server: &TestLogServer, path: &Path) {
    let storage = MemoryStorage::new(server.get_storage().get_size());
    for entry in fs::read(path).unwrap().chunks(8 + size_of::<AlignedBlock>()) {
        let (offset, block) = entry.split_first_chunk().unwrap();
        storage.write_at(u64::from_le_bytes(*offset), &AlignedBlock(block.try_into().unwrap()).0).unwrap();
    }
    storage.sync_writes().unwrap();
    server.restore_image(&storage);
}

fn create_cluster(version: u8) -> Cluster {
    match version {
        ..5 => Cluster::default(),
        5.. => Cluster { log_servers: Some(LogServers::new(3)), master_keys: vec![1], ..Cluster::default() },
    }
}

fn load_cluster(version: u8) -> Cluster {
    let cluster = create_cluster(version);
    if let Some(servers) = &cluster.log_servers {
        load_objects(&cluster.key_store, &get_data_directory(version).join("key-store"), "");
        for (index, server) in servers.0.iter().enumerate() {
            load_blocks(server, &get_data_directory(version).join(format!("log-server-{index}")));
        }
    }
    load_objects(&cluster.store, &get_data_directory(version).join("bucket"), "");
    for (index, zone) in cluster.zones.0.iter().enumerate().filter(|_| version > 1) {
        load_objects(zone, &get_data_directory(version).join(format!("zone-{index}")), "");
    }
    cluster
}

fn read_digests(version: u8) -> String {
    fs::read_to_string(get_data_directory(version).join("SHA256SUMS")).unwrap()
}

/// Asserts that `host` reads the content in one `line` of `SHA256SUMS`.
async fn assert_digest(host: &Host, line: &str) {
    let (expected_digest, source) = line.split_once("  ").unwrap();
    let name = source.replace('@', ".");
    if let Some((disk_name, snapshot_name)) = source.split_once('@') {
        let (parent, snapshot) = (parse_name(disk_name), parse_name(snapshot_name));
        let fork = ForkSpecification::new(&parse_name(&name), &parent, Some(&snapshot));
        let tenant = (disk_name == "shared-base").then(|| parse_name("images"));
        host.engine.fork_disk(ForkSpecification { tenant, ..fork }).await.unwrap();
    }
    let disk = host.engine.wake_disk(&parse_name(&name), WakeMode::Force).await.unwrap();
    let mut hasher = Sha256::new();
    for offset in (0..disk.size()).step_by(MAX_PAYLOAD_SIZE) {
        hasher.update(
            disk.read(offset, MAX_PAYLOAD_SIZE.min((disk.size() - offset).wrapping_as::<usize>())).await.unwrap(),
        );
    }
    assert_eq!(format_digest(hasher), expected_digest, "source={source}");
    host.sleep_disk(&name).await;
    if name != source {
        host.delete_disk(&name).await;
    }
}

/// Asserts that a new host reads the content in each line of `digests`, and that fsck finds nothing before or after.
async fn assert_digests(cluster: &Cluster, digests: &str) {
    let host = cluster.start_host().await;
    let mut problems = host.check_disks().await.problems;
    // Loading a log server restarts it, which fsck reports until the log on it is recovered.
    problems.retain(|problem| !problem.contains("the log server has restarted"));
    assert_eq!(problems, [""; 0]);
    for disk in host.engine.catalog.list_deleted_disks(None).await.unwrap().disks {
        host.engine.undelete_disk(&disk.name, None, &disk.name).await.unwrap();
    }
    for line in digests.lines() {
        assert_digest(&host, line).await;
    }
    let disks = host.engine.catalog.list_disks(None, 100).await.unwrap().disks;
    assert_eq!(disks.len(), digests.lines().filter(|line| !line.contains('@')).count());
    assert_eq!(host.check_disks().await.problems, [""; 0]);
    host.engine.shut_down().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_every_version_before_and_after_collection() {
    for version in STORED_VERSIONS {
        let (cluster, digests) = (load_cluster(version), read_digests(version));
        assert_digests(&cluster, &digests).await;
        assert!(cluster.start_host().await.collect_garbage().await.deleted_object_count > 0);
        assert_digests(&cluster, &digests).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reads_every_version_after_automatic_recovery_and_collection() {
    for version in STORED_VERSIONS {
        let cluster = load_cluster(version);
        let host = cluster.start_collecting_host().await;
        sleep_seconds(120).await;
        host.engine.shut_down().await.unwrap();
        assert_digests(&cluster, &read_digests(version)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_a_stored_zonal_log_without_any_one_zone() {
    for version in STORED_VERSIONS.filter(|version| *version > 1) {
        for zone in 0..LOG_STORE_COUNT {
            let cluster = load_cluster(version);
            cluster.zones.erase_zone(zone);
            let digest = read_digests(version).lines().find(|line| line.ends_with(" zonal")).unwrap().to_owned();
            assert_digest(&cluster.start_host().await, &digest).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_a_stored_log_only_with_its_log_servers() {
    for version in STORED_VERSIONS.filter(|version| *version > 4) {
        let cluster = load_cluster(version);
        let servers = &cluster.log_servers.as_ref().unwrap().0;
        servers.iter().for_each(TestLogServer::kill);
        let host = cluster.start_host().await;
        let name = parse_name("on-servers");
        let wake = tokio::time::timeout(Duration::from_secs(60), host.engine.wake_disk(&name, WakeMode::Force));
        assert!(!matches!(wake.await, Ok(Ok(_))));
        servers.iter().for_each(TestLogServer::start);
        for line in read_digests(version).lines().filter(|line| line.ends_with("on-servers")) {
            assert_digest(&host, line).await;
        }
    }
}

/// Returns the codec of each section in `bytes`, using only the layout in `docs/internals/formats.md`.
fn list_codecs(mut bytes: &[u8]) -> Vec<&'static str> {
    let mut codecs = Vec::new();
    while !bytes.is_empty() {
        codecs.push(["uncompressed", "lz4", "zstd"][usize::from(bytes[1] & 127)]);
        codecs.extend((bytes[1] >= 128).then_some("encrypted"));
        bytes = &bytes[18 + u32::from_le_bytes(bytes[6..10].try_into().unwrap()) as usize..];
    }
    codecs
}

/// Decodes the object at `key`, and returns the names of the format features that it uses.
fn list_features(store: &MemoryStore, key: &str) -> Vec<&'static str> {
    let bytes = store.get_object(key).unwrap();
    let features = match key.split_once('/').unwrap().0 {
        "heads" if key.contains("/-final-") => vec![("tombstone marker", decode_object::<Marker>(key, &bytes).is_ok())],
        "heads" if keys::parse_incarnation_marker_key(key).is_some() => {
            decode_object::<Marker>(key, &bytes).unwrap();
            Vec::new()
        }
        "heads" => {
            let head = Head::decode(key, &bytes).unwrap();
            let history = head.manifest.history.map(|location| {
                let pack = store.get_object(&keys::format_pack_key(location.pack)).unwrap();
                let page = decode_pack_entry(location, &pack[location.offset as usize..]).unwrap();
                decode_page::<AccessHistory>(&page).unwrap()
            });
            let history_chunks = history.iter().flat_map(|history| &history.entries).map(|entry| entry.chunk);
            vec![
                ("held head", head.holder.is_some()),
                ("resumable head", head.is_resumable),
                ("importing head", head.state == DiskState::Creating),
                ("later incarnation", keys::parse_head_key(key).unwrap().incarnation > 0),
                ("tombstone with a snapshot", head.state == DiskState::Deleted && !head.snapshots.is_empty()),
                ("final tombstone", head.is_final_tombstone()),
                ("named snapshot", head.snapshots.iter().any(|snapshot| snapshot.name.is_some())),
                ("parent", head.parent.is_some()),
                ("several runs", head.manifest.runs.len() > 1),
                ("history", history_chunks.eq(generator::HISTORY_CHUNKS)),
                ("soft-deleted head", head.state == DiskState::SoftDeleted),
                ("moved head", head.state == DiskState::Moved),
                ("suspended head", head.suspended_by.is_some()),
                ("successor", head.successor.is_some()),
                ("previous manifest", head.snapshots.iter().any(|snapshot| snapshot.previous_manifest.is_some())),
            ]
        }
        "packs" => list_codecs(&bytes).into_iter().map(|codec| (codec, true)).collect(),
        "pins" => match decode_object(key, &bytes).unwrap() {
            Pin::Fork(_) | Pin::PendingFork(_) | Pin::UnmarkedFork(_) | Pin::Format1Fork(_) => vec![("fork pin", true)],
            Pin::Export { .. } => vec![("export pin", true)],
        },
        "snapshots" => vec![
            ("snapshot page", decode_object::<SnapshotPage>(key, &bytes).is_ok()),
            ("snapshot directory", decode_object::<SnapshotDirectory>(key, &bytes).is_ok()),
        ],
        "logs" if key.contains("/group-") => vec![("group marker", decode_object::<GroupMarker>(key, &bytes).is_ok())],
        "logs" if key.contains("/checkpoints/") => {
            let is_newer_than_head = |entry: &InterimCheckpoint| {
                let head_key = keys::format_head_key(&entry.disk_key);
                entry.generation > Head::decode(&head_key, &store.get_object(&head_key).unwrap()).unwrap().generation
            };
            let table: CheckpointTable = decode_object(key, &bytes).unwrap();
            vec![("interim checkpoint", table.entries.iter().any(is_newer_than_head))]
        }
        "live" | "deleted" | "held" | "labels" | "owned" | "tenants" => {
            let kinds = ["live", "deleted", "held", "labels", "owned", "tenants"];
            decode_object::<Marker>(key, &bytes).unwrap();
            kinds.into_iter().map(|kind| (kind, key.starts_with(kind))).collect()
        }
        "cluster" => vec![
            ("bucket format", key == keys::BUCKET_FORMAT_KEY && decode_object::<BucketFormat>(key, &bytes).is_ok()),
            (
                "key store binding",
                key == KEY_STORE_BINDING_KEY && decode_object::<KeyStoreBinding>(key, &bytes).is_ok(),
            ),
        ],
        "quotas" => vec![("quota ledger", decode_object::<QuotaLedger>(key, &bytes).is_ok())],
        "gc" => vec![
            ("GC batch", key.starts_with("gc/queue/") && decode_object::<GcBatch>(key, &bytes).is_ok()),
            ("GC clock", key == "gc/clock" && decode_object::<GcClock>(key, &bytes).is_ok()),
            ("purge notice", key.starts_with("gc/purged/") && decode_object::<PurgeNotice>(key, &bytes).is_ok()),
        ],
        "takeovers" => vec![("takeover marker", decode_object::<Marker>(key, &bytes).is_ok())],
        "cordons" => vec![("cordon", decode_object::<CordonState>(key, &bytes).unwrap().is_set)],
        "hosts" => vec![("marker", decode_object::<Marker>(key, &bytes).is_ok())],
        "logs" if key.ends_with("/descriptor") => {
            let descriptor: LogDescriptor = decode_object(key, &bytes).unwrap();
            vec![
                ("active log", descriptor.state == LogState::Active),
                ("sealing log", descriptor.state == LogState::Sealing),
                ("recovered log", matches!(descriptor.state, LogState::Recovered(_))),
                ("archive", descriptor.get_archive().is_some_and(|archive| !archive.slots.is_empty())),
                ("server group", !descriptor.server_groups.is_empty()),
                ("lane group", !descriptor.lane_groups.is_empty()),
                ("evicted attachment", descriptor.evicted_attachment.is_some()),
                (
                    "raised floor",
                    descriptor.state == LogState::Active && descriptor.floors.iter().any(|floor| *floor > 0),
                ),
            ]
        }
        "logs" => match CommitHeader::decode(key, &bytes).unwrap() {
            (CommitHeader::Seal, _) => vec![("seal", true)],
            (CommitHeader::Records { entries, .. }, mut offset) => {
                let mut features = vec![("mirrored commit", bytes[0] == 4)];
                for entry in entries {
                    let record = &bytes[offset..];
                    offset += entry.length as usize;
                    if record[1] >= 128 {
                        features.push(("encrypted record", Record::verify(entry.id, record).is_ok()));
                        continue;
                    }
                    if entry.dependency_count > 0 {
                        features.push(("record with references", Record::verify(entry.id, record).is_ok()));
                        continue;
                    }
                    let Record { changes, blocks } = Record::decode(entry.id, record).unwrap();
                    features.extend([
                        ("record copy", entry.is_copy),
                        ("record with blocks", !blocks.is_empty()),
                        ("record with packs", !changes.fragments.is_empty()),
                        ("record with zeroed ranges", !changes.zeroed.is_empty()),
                    ]);
                }
                features
            }
        },
        _ => panic!("unexpected key {key}"),
    };
    features.into_iter().filter_map(|(name, is_used)| is_used.then_some(name)).collect()
}

#[test]
fn decodes_every_kind_of_object_in_every_version() {
    let mut expected_features = BTreeSet::from([
        "held head",
        "resumable head",
        "importing head",
        "later incarnation",
        "tombstone with a snapshot",
        "final tombstone",
        "named snapshot",
        "parent",
        "several runs",
        "history",
        "uncompressed",
        "lz4",
        "zstd",
        "fork pin",
        "export pin",
        "marker",
        "active log",
        "sealing log",
        "recovered log",
        "evicted attachment",
        "raised floor",
        "seal",
        "record copy",
        "record with blocks",
        "record with packs",
        "record with zeroed ranges",
    ]);
    for version in STORED_VERSIONS {
        if version == 2 {
            expected_features.extend([
                "tombstone marker",
                "soft-deleted head",
                "moved head",
                "suspended head",
                "successor",
                "previous manifest",
                "snapshot page",
                "snapshot directory",
                "group marker",
                "lane group",
                "record with references",
            ]);
        }
        if version == 3 {
            expected_features.extend(["takeover marker", "interim checkpoint"]);
        }
        if version == 4 {
            expected_features.extend(["cordon", "mirrored commit"]);
        }
        if version == 5 {
            expected_features.remove("tombstone marker");
            expected_features.extend(["live", "deleted", "held", "labels", "owned", "tenants", "bucket format"]);
            expected_features.extend(["quota ledger", "GC batch", "GC clock", "purge notice"]);
            expected_features.extend(["encrypted", "encrypted record", "archive", "server group", "key store binding"]);
        }
        let (cluster, mut features) = (load_cluster(version), BTreeSet::new());
        for store in cluster.zones.0.iter().chain([&cluster.store]) {
            features.extend(store.list_keys("").iter().flat_map(|key| list_features(store, key)));
        }
        assert_eq!(features, expected_features, "version={version}");
    }
}
