//! Disks of tenants: what is stored, master keys, and the `tenant` commands.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};

use az::StrictAs;
use bytes::Bytes;
use rustix::process::{Resource, Rlimit, Signal};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{
    Cluster, ClusterConfig, KEY_STORE_BUCKET, LOG_STORE_BUCKETS, LogServerConfig, StoreAccess, StoreConfig,
};
use wakedisk_dev_store::{Fault, FaultKind, Settings};
use wakedisk_format::{SecretKey, TenantRecord, decode_object};
use wakedisk_store::{Backend, PutCondition};

use crate::fixture::*;
use crate::host_log_servers::flush_to_log_servers;
use crate::local_cluster::read_json;
use crate::restart::{assert_refused, connect_client, wait_until_resumed};

const BLOCK_SIZE: usize = 4096;
const PLAIN_MARKER: &[u8] = b"Public:7f3a91c2e5d04b68";
const SECRET_MARKER: &[u8] = b"Secret:c41e08b7a96d25f3";

fn create_config(host_count: usize) -> ClusterConfig {
    let store = StoreConfig::InMemory(Settings { latency: "1ms..5ms".parse().unwrap(), ..Settings::default() });
    ClusterConfig { host_count, store, has_key_store: true, ..ClusterConfig::new(BINARY) }
}

async fn start_fixture(config: ClusterConfig) -> Fixture {
    Fixture::from_cluster(Cluster::start(config).await.unwrap())
}

fn build_command(fixture: &Fixture, host_index: usize, command_line: &str) -> std::process::Command {
    fixture.build_client_command(host_index, &Vec::from_iter(command_line.split(' ')))
}

fn run_client(fixture: &Fixture, host_index: usize, command_line: &str) -> String {
    read_stdout(&mut build_command(fixture, host_index, command_line))
}

async fn connect_disk(fixture: &Fixture, name: &str, host_index: usize) -> wakedisk_nbd::Client {
    wakedisk_nbd::Client::connect(&fixture.wake_disk(name, host_index, true).await.uri).await.unwrap()
}

/// Returns random blocks that each start with `marker`. Compression leaves at least its first occurrence verbatim.
fn generate_blocks(marker: &[u8], count: usize) -> Bytes {
    let mut data = vec![0; count * BLOCK_SIZE];
    rand::fill(&mut data[..]);
    data.chunks_mut(BLOCK_SIZE).for_each(|block| block[..marker.len()].copy_from_slice(marker));
    data.into()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let list_entry = |entry: fs::DirEntry| match entry.file_type() {
        // Write journals are plaintext, and always in tmpfs.
        Ok(kind) if kind.is_dir() && entry.file_name() != "journals" => list_files(&entry.path()),
        Ok(kind) if kind.is_file() => vec![entry.path()],
        _ => Vec::new(),
    };
    entries.flat_map(list_entry).collect()
}

async fn read_objects(access: &StoreAccess) -> Vec<(String, Bytes)> {
    let (backend, mut objects, mut after) = (access.connect().unwrap(), Vec::new(), None);
    loop {
        let page = backend.list("", after.as_deref(), 1000).await.unwrap();
        for listed in page.objects {
            objects.extend(backend.get(&listed.key, None).await.map(|object| (listed.key.clone(), object.bytes)));
            after = Some(listed.key);
        }
        if !page.is_truncated {
            return objects;
        }
    }
}

/// Returns the master key and the data keys of `acme`, each in binary and in hexadecimal.
async fn read_keys(cluster: &Cluster) -> Vec<Vec<u8>> {
    let mut keys = wakedisk_host::parse_master_keys(&fs::read(cluster.get_master_key_path()).unwrap()).unwrap();
    let object = cluster.get_key_store_access().connect().unwrap().get("tenants/acme", None).await.unwrap();
    let record: TenantRecord = decode_object("tenants/acme", &object.bytes).unwrap();
    keys.extend(record.unwrap_keys(&"acme".parse().unwrap(), &keys[0]).unwrap());
    let encode_key =
        |key: &[u8]| [key.to_vec(), String::from_iter(key.iter().map(|byte| format!("{byte:02x}"))).into()];
    SecretKey::export_keys(&keys).chunks(32).flat_map(encode_key).collect()
}

/// Asserts that no object, file or metric of `cluster` has [`SECRET_MARKER`] or a key. Returns the kinds of those that
/// have [`PLAIN_MARKER`], which shows that the search would find the former.
async fn search_cluster(cluster: &Cluster, has_log_stores: bool) -> BTreeSet<&'static str> {
    let (mut items, main_access) = (Vec::new(), cluster.store_access());
    for (key, bytes) in read_objects(main_access).await {
        items.push((if key.starts_with("packs/") { "pack" } else { "commit" }, key, bytes));
    }
    for bucket in LOG_STORE_BUCKETS.iter().filter(|_| has_log_stores) {
        let objects = read_objects(&StoreAccess { url: format!("s3://{bucket}"), ..main_access.clone() }).await;
        items.extend(objects.into_iter().map(|(key, bytes)| ("log store", key, bytes)));
    }
    let records = read_objects(&cluster.get_key_store_access()).await;
    items.extend(records.into_iter().map(|(key, bytes)| ("key store", key, bytes)));
    for path in list_files(cluster.directory()).into_iter().filter(|path| *path != cluster.get_master_key_path()) {
        let is_journal = cluster.log_servers().iter().any(|server| path.starts_with(server.get_data_directory()));
        let kind = if is_journal { "log server" } else { "file" };
        items.extend(fs::read(&path).map(|bytes| (kind, path.display().to_string(), bytes.into())));
    }
    for host in cluster.get_hosts() {
        items.extend(host.client().get_metrics().await.map(|text| ("metrics", host.name().to_owned(), text.into())));
    }
    let secrets = [read_keys(cluster).await, vec![SECRET_MARKER.to_vec()]].concat();
    let has_text = |bytes: &[u8], text: &[u8]| memchr::memmem::find(bytes, text).is_some();
    for (kind, name, bytes) in &items {
        assert_eq!(secrets.iter().position(|secret| has_text(bytes, secret)), None, "{kind} {name} has a secret");
    }
    items.iter().filter(|(.., bytes)| has_text(bytes, PLAIN_MARKER)).map(|(kind, ..)| *kind).collect()
}

/// Takes a tenant's disk and a plaintext one through every path that stores data. `log_kind` has their records.
async fn check_stored_data(mut config: ClusterConfig, log_kind: &str) {
    config.host_args.push("--cache-size=256M".to_owned());
    config.host_variables.push(("RUST_LOG".to_owned(), "debug".to_owned()));
    let (fixture, has_log_stores) = (start_fixture(config.clone()).await, config.log_store_count > 0);
    let (mut kinds, mut disks) = (BTreeSet::new(), Vec::new());
    let image_directory = tempfile::tempdir().unwrap();
    run_client(&fixture, 0, "tenant create acme");
    for (name, marker, flag) in [("plain", PLAIN_MARKER, ""), ("secret", SECRET_MARKER, " --tenant acme")] {
        let (image, path) = (generate_blocks(marker, 4096), image_directory.path().join(name));
        fs::write(&path, &image).unwrap();
        run_client(&fixture, 0, &format!("import {name}-base {}{flag}", path.display()));
        run_client(&fixture, 0, &format!("create {name} --from {name}-base"));
        disks.push((name, marker, image.to_vec(), connect_disk(&fixture, name, 0).await));
    }
    let mut write_round = async |fixture: &Fixture, first_block: usize| {
        for (_, marker, image, client) in &mut disks {
            assert!(client.read(0, image.len()).await.unwrap() == *image);
            // A flush of 6 MiB goes to a pack, and the others to the log.
            for (block, count) in [(first_block, 1536)].into_iter().chain((0..40).map(|index| (index * 100, 2))) {
                let data = generate_blocks(marker, count);
                image[block * BLOCK_SIZE..][..data.len()].copy_from_slice(&data);
                client.write_fua((block * BLOCK_SIZE).strict_as(), data).await.unwrap();
            }
        }
        kinds.extend(search_cluster(&fixture.cluster, has_log_stores).await);
    };
    write_round(&fixture, 0).await;
    run_client(&fixture, 1, "tenant rotate acme");
    fixture.get_host(0).upgrade().await.unwrap();
    write_round(&fixture, 1500).await;
    fixture.get_host(0).kill();
    for (name, _, image, _) in &disks {
        assert!(connect_disk(&fixture, name, 1).await.read(0, image.len()).await.unwrap() == *image);
        run_client(&fixture, 1, &format!("sleep {name}"));
        run_client(&fixture, 1, &format!("delete {name}-base --purge"));
    }
    kinds.extend(search_cluster(&fixture.cluster, has_log_stores).await);
    for command_line in ["gc", "gc", "fsck --verify-data"] {
        run_client(&fixture, 1, command_line);
    }
    assert!(read_metric(fixture.get_host(1).client(), "gc_moved_bytes_total").await > 0.0);
    kinds.extend(search_cluster(&fixture.cluster, has_log_stores).await);
    assert!(kinds.is_superset(&["pack", "file", log_kind].into()), "kinds={kinds:?}");

    let target_config = ClusterConfig { host_count: 1, log_store_count: 0, ..config };
    let target = Fixture::from_cluster(fixture.cluster.start_backup_target(target_config).await.unwrap());
    run_client(&target, 0, "backup run");
    for (name, _, image, _) in &disks {
        let path = image_directory.path().join(format!("{name}-restored"));
        run_client(&target, 0, &format!("backup restore {name}"));
        run_client(&target, 0, &format!("export {name} {}", path.display()));
        assert!(fs::read(path).unwrap() == *image);
    }
    assert!(search_cluster(&target.cluster, false).await.contains("pack"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_no_plaintext_and_no_key_with_the_main_bucket() {
    check_stored_data(create_config(2), "commit").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_no_plaintext_and_no_key_with_log_stores() {
    check_stored_data(ClusterConfig { log_store_count: 3, ..create_config(2) }, "log store").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_no_plaintext_and_no_key_with_log_servers() {
    let log_servers = LogServerConfig { count: 3, capacity_bytes: 128 << 20, ..LogServerConfig::default() };
    check_stored_data(ClusterConfig { log_servers, ..create_config(2) }, "log server").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_survives_the_loss_of_its_host_while_its_key_is_missing() {
    let fixture = start_fixture(create_config(2)).await;
    run_client(&fixture, 0, "tenant create acme");
    run_client(&fixture, 0, "create disk --size 1G --tenant acme");
    let guests = [fixture.connect_guest("disk", 0, false).await, fixture.create_guest("plain", 0).await];
    let key_store = fixture.cluster.get_key_store_access().connect().unwrap();
    let record = key_store.get("tenants/acme", None).await.unwrap().bytes;
    key_store.delete(&["tenants/acme".to_owned()]).await.unwrap();
    let get_count = async || read_metric(fixture.get_host(0).client(), "tenant_keys_unavailable").await;
    wait_until("the detection of the missing key", async || get_count().await == 1.0).await;
    for guest in &guests {
        write_and_flush(guest, 0, 8).await;
    }
    fixture.destroy_host(&guests);

    fixture.take_over(&guests[1..], 1).await;
    for command_line in ["wake disk --force", "accept-checkpoint disk --discard-flushes", "delete disk"] {
        assert_fails_with(&mut build_command(&fixture, 1, command_line), "does not exist in the key store");
    }
    for command_line in ["tenant create acme", "create second --size 1G --tenant acme"] {
        assert_fails_with(&mut build_command(&fixture, 1, command_line), "restore its object tenants/acme");
    }
    assert!(run_client(&fixture, 1, "status disk").contains("key store"));
    run_client(&fixture, 1, "gc");
    assert_eq!(read_json(&mut build_command(&fixture, 1, "fsck --verify-data"))["keyless_disk_count"], 1);

    key_store.put("tenants/acme", vec![record], PutCondition::Absent).await.unwrap();
    wait_until("a wake", async || {
        run_command(&mut build_command(&fixture, 1, "wake disk --discard-unflushed")).status.success()
    })
    .await;
    fixture.take_over(&guests[..1], 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_without_its_key_survives_the_loss_of_its_host_and_then_of_all_log_servers() {
    let log_servers = LogServerConfig { count: 3, capacity_bytes: 128 << 20, ..LogServerConfig::default() };
    let fixture = start_fixture(ClusterConfig { log_servers, ..create_config(1) }).await;
    run_client(&fixture, 0, "tenant create acme");
    run_client(&fixture, 0, "create disk --size 1G --tenant acme");
    let guests = [fixture.connect_guest("disk", 0, false).await, fixture.create_guest("plain", 0).await];
    for guest in &guests {
        flush_to_log_servers(&fixture, guest, 3).await;
    }
    let key_store = fixture.cluster.get_key_store_access().connect().unwrap();
    let record = key_store.get("tenants/acme", None).await.unwrap().bytes;
    key_store.delete(&["tenants/acme".to_owned()]).await.unwrap();
    fixture.destroy_host(&guests);

    fixture.cluster.add_host(&[]).await.unwrap();
    fixture.take_over(&guests[1..], 1).await;
    wait_until("the end of the takeover", async || run_client(&fixture, 1, "status disk").contains("key store")).await;
    fixture.cluster.log_servers().iter().for_each(|server| server.destroy().unwrap());
    key_store.put("tenants/acme", vec![record], PutCondition::Absent).await.unwrap();
    wait_until("a wake", async || {
        run_command(&mut build_command(&fixture, 1, "wake disk --discard-unflushed")).status.success()
    })
    .await;
    fixture.take_over(&guests[..1], 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn destroys_only_a_disabled_tenant_with_the_given_id() {
    let host_args = ["--tenant-destroy-delay=0", "--require-encryption"].map(str::to_owned).to_vec();
    let fixture = start_fixture(ClusterConfig { host_args, ..create_config(1) }).await;
    let assert_fails = |line: &str, expected| assert_fails_with(&mut build_command(&fixture, 0, line), expected);
    assert_fails("create plain --size 1G", "require-encryption");
    assert_fails("create disk --size 1G --tenant acme", "does not exist");
    let mut ids = Vec::new();
    for name in ["acme", "acne"] {
        let tenant = read_json(&mut build_command(&fixture, 0, &format!("tenant create {name}")));
        ids.push(tenant["id"].as_str().unwrap().to_owned());
        run_client(&fixture, 0, &format!("create {name} --size 1G --tenant {name}"));
        connect_disk(&fixture, name, 0).await.write(0, name.into()).await.unwrap();
        assert_fails(&format!("tenant destroy {name} --id {}", ids.last().unwrap()), "tenant disable");
        run_client(&fixture, 0, &format!("tenant disable {name}"));
        assert_fails(&format!("wake {name}"), "is disabled");
    }
    assert_fails("create fork --from acme --tenant acne", "is disabled");
    assert_fails(&format!("tenant destroy acne --id {}", ids[0]), "is unchanged");
    for _ in 0..2 {
        run_client(&fixture, 0, &format!("tenant destroy acme --id {}", ids[0]));
    }
    for command_line in ["tenant enable acme", "tenant create acme", "tenant rotate acme", "wake acme"] {
        assert_fails(command_line, "is destroyed");
    }
    run_client(&fixture, 0, "delete acme --purge");
    run_client(&fixture, 0, "tenant enable acne");
    assert_eq!(connect_disk(&fixture, "acne", 0).await.read(0, 4).await.unwrap(), "acne");
    let list = run_client(&fixture, 0, "tenant list");
    assert!(list.contains("destroyed") && list.contains("enabled"), "{list}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rewraps_under_a_running_guest_and_refuses_the_previous_master_key() {
    let fixture = start_fixture(create_config(1)).await;
    let (host, path) = (fixture.get_host(0), fixture.cluster.get_master_key_path());
    run_client(&fixture, 0, "tenant create acme");
    run_client(&fixture, 0, "create disk --size 1G --tenant acme");
    let guest = fixture.connect_guest("disk", 0, false).await;
    write_and_flush(&guest, 0, 8).await;
    let (old_key, new_key) = (fs::read_to_string(&path).unwrap(), "5e".repeat(32));
    let wait_for_log =
        async |text: &str| wait_until(text, async || host.get_process().read_log_tail().contains(text)).await;
    fs::write(&path, &new_key).unwrap();
    wait_for_log("keeping the previous master keys: wrong master key").await;
    assert!(!host.spawn_successor(&[]).unwrap().wait_for_exit(TIMEOUT).await.unwrap().success());
    fs::write(&path, format!("{new_key}\n{old_key}")).unwrap();
    host.get_process().send_signal(Signal::HUP).unwrap();
    wait_for_log("reloaded the master keys").await;
    assert!(run_client(&fixture, 0, "tenant rewrap").contains("rewrapped 1 "));
    write_and_flush(&guest, 8, 8).await;

    fs::write(&path, &old_key).unwrap();
    let error = fixture.cluster.add_host(&[]).await.err().unwrap().to_string();
    assert!(error.contains("wrong master key") && !error.contains(old_key.trim()), "{error}");
    fs::write(&path, &new_key).unwrap();
    fixture.cluster.add_host(&[]).await.unwrap();
    let guests = [guest];
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn master_key_command_supplies_the_key_and_the_host_writes_no_core_dump() {
    let store_cluster = Cluster::start(create_config(0)).await.unwrap();
    let store = StoreConfig::External(store_cluster.store_access().clone());
    let cluster = Cluster::start(ClusterConfig { has_key_store: false, store, ..create_config(0) }).await.unwrap();
    let key = "c7".repeat(32);
    let key_store_flag = format!("--key-store={}", cluster.get_key_store_access().url);
    for (command, expected) in [("exit 3", "exit status: 3"), (&format!("echo x{key}"), "line 1 is not 64 hexadecimal")]
    {
        let result = cluster.add_host(&[&key_store_flag, &format!("--master-key-command={command}")]).await;
        let error = result.err().unwrap().to_string();
        assert!(error.contains(expected) && !error.contains(&key), "{error}");
    }
    let host = cluster.add_host(&[&key_store_flag, &format!("--master-key-command=echo {key}")]).await.unwrap();
    host.client().create_tenant("acme", false).await.unwrap();
    let (process, limit) = (host.get_process(), rustix::process::getrlimit(Resource::Core).maximum);
    let pid = rustix::process::Pid::from_raw(process.pid().strict_as());
    rustix::process::prlimit(pid, Resource::Core, Rlimit { current: limit, maximum: limit }).ok();
    process.send_signal(Signal::ABORT).unwrap();
    assert!(!process.wait_for_exit(TIMEOUT).await.unwrap().core_dumped());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_keeps_a_write_journal_until_its_key_returns_or_is_destroyed() {
    let host_args = vec!["--tenant-destroy-delay=0".to_owned()];
    let fixture = start_fixture(ClusterConfig { host_args, ..create_config(1) }).await;
    let (host, key_store) = (fixture.get_host(0), fixture.cluster.get_key_store_access().connect().unwrap());
    let id = host.client().create_tenant("acme", false).await.unwrap().tenant.id;
    run_client(&fixture, 0, "create disk --size 1G --tenant acme");
    let attachment = host.client().wake_disk("disk", &Default::default()).await.unwrap();
    let record = key_store.get("tenants/acme", None).await.unwrap().bytes;
    for is_graceful in [false, true] {
        let client = connect_client(&attachment).await;
        client.write(0, generate_blocks(SECRET_MARKER, 1)).await.unwrap();
        client.flush().await.unwrap();
        let data = generate_blocks(SECRET_MARKER, 2);
        client.write(0, data.clone()).await.unwrap();
        key_store.delete(&["tenants/acme".to_owned()]).await.unwrap();
        if is_graceful {
            host.terminate().await.unwrap();
        }
        host.restart().await.unwrap();
        assert_refused(&attachment);
        key_store.put("tenants/acme", vec![record.clone()], PutCondition::Absent).await.unwrap();
        wait_until_resumed(&fixture, &attachment).await;
        assert_eq!(connect_client(&attachment).await.read(0, data.len()).await.unwrap(), data);
    }

    host.kill();
    let peer = fixture.cluster.add_host(&[]).await.unwrap();
    peer.client().disable_tenant("acme").await.unwrap();
    host.restart().await.unwrap();
    assert_eq!(host.list_journals().len(), 1);
    peer.client().destroy_tenant("acme", &id).await.unwrap();
    wait_until("the removal of the journal", async || host.list_journals().is_empty()).await;
    // As after any crash, the disk counts as awake until the takeover of its log.
    let is_awake =
        async || peer.client().get_disk_status("disk").await.unwrap().disk.state == wakedisk_api::DiskState::Awake;
    wait_until("the takeover", async || !is_awake().await).await;
    run_client(&fixture, 0, "delete disk --purge --discard-unflushed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_refuses_a_key_store_with_a_mistyped_prefix() {
    let cluster = Cluster::start(create_config(1)).await.unwrap();
    let url = cluster.get_key_store_access().url;
    let error = cluster.add_host(&[&format!("--key-store={url}/typo")]).await.err().unwrap().to_string();
    let expected = format!("{url}/typo is not this cluster's key store, which is {url} at ");
    assert!(error.contains(&expected), "{error}");
    let objects = read_objects(&cluster.get_key_store_access()).await;
    assert!(objects.iter().all(|(key, _)| !key.contains("typo")), "objects={objects:?}");
}

/// Restarts host 0 without the key of `acme`, after each of `names` has got a flush and an unflushed write.
async fn restart_without_key(fixture: &Fixture, names: &[&str]) -> (Bytes, Bytes) {
    let (host, key_store) = (fixture.get_host(0), fixture.cluster.get_key_store_access().connect().unwrap());
    let (data, mut clients) = (generate_blocks(SECRET_MARKER, 1), Vec::new());
    run_client(fixture, 0, "tenant create acme");
    for name in names {
        run_client(fixture, 0, &format!("create {name} --size 1G --tenant acme"));
        let client = connect_disk(fixture, name, 0).await;
        client.write_fua(0, data.clone()).await.unwrap();
        client.write(0, generate_blocks(SECRET_MARKER, 1)).await.unwrap();
        clients.push(client);
    }
    host.kill();
    let record = key_store.get("tenants/acme", None).await.unwrap().bytes;
    key_store.delete(&["tenants/acme".to_owned()]).await.unwrap();
    host.restart().await.unwrap();
    wait_until("the takeover", async || {
        run_client(fixture, 1, &format!("status {}", names[0])).contains("key is back")
    })
    .await;
    (data, record)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guests_that_wait_for_their_key_block_neither_a_purge_nor_a_drain() {
    let fixture = start_fixture(create_config(2)).await;
    let ((data, record), host) = (restart_without_key(&fixture, &["purged", "kept"]).await, fixture.get_host(0));
    for host_index in [0, 1] {
        for command_line in ["delete purged --purge", "delete purged"] {
            assert!(!run_command(&mut build_command(&fixture, host_index, command_line)).status.success());
        }
    }
    run_client(&fixture, 1, "delete purged --purge --discard-unflushed");
    wait_until("the removal of one journal", async || host.list_journals().len() == 1).await;
    assert_fails_with(&mut build_command(&fixture, 0, "drain"), "--discard-unflushed");
    assert_eq!(host.list_journals().len(), 1);
    for _ in 0..2 {
        run_client(&fixture, 0, "drain --discard-unflushed");
        assert_eq!(host.list_journals().len(), 0);
    }

    let key_store = fixture.cluster.get_key_store_access().connect().unwrap();
    key_store.put("tenants/acme", vec![record], PutCondition::Absent).await.unwrap();
    wait_until("a wake", async || {
        run_command(&mut build_command(&fixture, 1, "wake kept --discard-unflushed")).status.success()
    })
    .await;
    assert_eq!(connect_disk(&fixture, "kept", 1).await.read(0, data.len()).await.unwrap(), data);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_removes_the_journal_of_a_disk_that_was_purged_after_a_refused_drain() {
    let fixture = start_fixture(create_config(2)).await;
    restart_without_key(&fixture, &["purged"]).await;
    assert_fails_with(&mut build_command(&fixture, 0, "drain"), "--discard-unflushed");
    run_client(&fixture, 1, "delete purged --purge --discard-unflushed");
    run_client(&fixture, 0, "drain");
    assert_eq!(fixture.get_host(0).list_journals().len(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_serves_plaintext_guests_and_the_api_before_any_read_of_a_silent_key_store_has_failed() {
    let fixture = start_fixture(create_config(1)).await;
    let (host, control) = (fixture.get_host(0), fixture.get_store_control());
    run_client(&fixture, 0, "tenant create acme");
    let (data, mut guests) = (generate_blocks(PLAIN_MARKER, 1), Vec::new());
    for (name, flag) in [("plain", ""), ("secret", " --tenant acme")] {
        run_client(&fixture, 0, &format!("create {name} --size 1G{flag}"));
        let attachment = host.client().wake_disk(name, &Default::default()).await.unwrap();
        let client = connect_client(&attachment).await;
        client.write(0, data.clone()).await.unwrap();
        guests.push((attachment, client));
    }
    control.add_fault(&Fault::new(FaultKind::DropRequest).with_bucket(KEY_STORE_BUCKET)).await.unwrap();
    host.restart().await.unwrap();
    let log = host.get_process().read_log_tail();
    assert!(log.contains("within 500ms"), "{log}");
    let find_line = |text: &str| log.find(text).unwrap_or(usize::MAX);
    assert!(find_line("host is ready") < find_line("disk was not resumed"), "{log}");
    assert_eq!(connect_client(&guests[0].0).await.read(0, data.len()).await.unwrap(), data);

    control.clear_faults().await.unwrap();
    wait_until_resumed(&fixture, &guests[1].0).await;
    assert_eq!(connect_client(&guests[1].0).await.read(0, data.len()).await.unwrap(), data);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_with_waiting_guests_survives_a_failing_master_key_command() {
    let directory = tempfile::tempdir().unwrap();
    let (key_path, key) = (directory.path().join("key"), "c7".repeat(32));
    fs::write(&key_path, &key).unwrap();
    let store_cluster = Cluster::start(create_config(0)).await.unwrap();
    let store = StoreConfig::External(store_cluster.store_access().clone());
    let host_args = vec![
        format!("--key-store={}", store_cluster.get_key_store_access().url),
        format!("--master-key-command=/bin/cat {}", key_path.display()),
    ];
    let fixture = start_fixture(ClusterConfig { has_key_store: false, store, host_args, ..create_config(1) }).await;
    let (host, data) = (fixture.get_host(0), generate_blocks(SECRET_MARKER, 1));
    run_client(&fixture, 0, "tenant create acme");
    let mut attachments = Vec::new();
    for (name, flags) in [("plain", ""), ("secret", " --tenant acme")] {
        run_client(&fixture, 0, &format!("create {name} --size 1G{flags}"));
        let attachment = host.client().wake_disk(name, &Default::default()).await.unwrap();
        connect_client(&attachment).await.write(0, data.clone()).await.unwrap();
        attachments.push(attachment);
    }
    fs::remove_file(&key_path).unwrap();
    host.restart().await.unwrap();
    for attachment in &attachments {
        wait_until_resumed(&fixture, attachment).await;
        assert_eq!(connect_client(attachment).await.read(0, data.len()).await.unwrap(), data);
        fs::write(&key_path, &key).unwrap();
    }
}
