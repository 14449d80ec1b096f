//! A takeover copies the records that it cannot replay into the main bucket.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineConfig, EngineError, WakeMode};
use wakedisk_format::{ARCHIVE_LANE, keys};
use wakedisk_log_protocol::Request;
use wakedisk_test_support::{LogFault, LogServers, Method, TestLogServer, Zones};

use super::{LogKind, assert_key_unavailable, flush_blocks};
use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

const RECORD_KEY: &str = "tenants/acme";
const KINDS: [LogKind; 2] = [LogKind::LogStores, LogKind::LogServers];

async fn start_host(kind: LogKind, cluster: &Cluster, configure: impl FnOnce(&mut EngineConfig)) -> Host {
    let configure = |config: &mut EngineConfig| {
        config.log_servers = cluster.log_servers.iter().flat_map(LogServers::list_urls).collect();
        config.log_stores = if kind == LogKind::LogStores { Zones::list_addresses() } else { Vec::new() };
        config.gc.log_retention = Default::default();
        configure(config);
    };
    let host = start_passive_host(cluster, configure).await;
    sleep_seconds(3).await;
    host
}

fn iter_servers(cluster: &Cluster) -> impl Iterator<Item = &TestLogServer> {
    cluster.log_servers.iter().flat_map(|servers| &servers.0)
}

/// Returns the record of `acme`.
fn remove_key(cluster: &Cluster) -> Option<Bytes> {
    let record = cluster.key_store.get_object(RECORD_KEY);
    cluster.key_store.set_object(RECORD_KEY, None);
    record
}

async fn restore_key(cluster: &Cluster, record: Option<Bytes>) {
    cluster.key_store.set_object(RECORD_KEY, record);
    sleep_seconds(3).await;
}

fn erase_servers_and_stores(cluster: &Cluster) {
    iter_servers(cluster).for_each(TestLogServer::wipe);
    (0..3).for_each(|index| cluster.zones.erase_zone(index));
}

fn list_archive_keys(cluster: &Cluster) -> Vec<String> {
    let is_archived = |key: &String| keys::parse_lane_and_slot(key).is_some_and(|(lane, _)| lane == ARCHIVE_LANE);
    cluster.store.list_keys("logs/").into_iter().filter(is_archived).collect()
}

/// Returns the number of streams and commit objects that the log of `holder` has outside the main bucket.
async fn create_part_counter(cluster: &Cluster, holder: &Host) -> impl Fn() -> usize + use<> {
    let (log_id, zones) = (holder.engine.get_receiving_log().await.id(), cluster.zones.0.clone());
    let servers = Vec::from_iter(iter_servers(cluster).cloned());
    move || {
        let streams = servers.iter().flat_map(|server| server.list_streams(0));
        let objects = zones.iter().flat_map(|zone| {
            zone.list_keys(&keys::format_log_prefix(log_id)).into_iter().filter_map(|key| zone.get_object(&key))
        });
        streams.filter(|stream| stream.log_id == u128::from(log_id)).count()
            + objects.filter(|bytes| bytes.len() > 256).count()
    }
}

#[tokio::test(start_paused = true)]
async fn held_flushes_survive_the_loss_of_all_log_servers_and_log_stores() {
    for kind in KINDS {
        println!("kind={kind:?}");
        let (cluster, mut image) = (kind.create_cluster(), Image::default());
        let holder = start_host(kind, &cluster, |_| {}).await;
        let (disk, _) = (holder.wake_tenant_disk("acme").await, holder.create_awake_disk("plain").await);
        for block in 0..20 {
            flush_blocks(&mut image, &disk, block..block + 8).await;
        }
        let (count_parts, record) = (create_part_counter(&cluster, &holder).await, remove_key(&cluster));
        holder.process.crash();
        assert!(count_parts() > 0);

        let recoverer = start_host(kind, &cluster, |_| {}).await;
        start_forced_wake(&recoverer, "plain").await;
        sleep_seconds(30).await;
        assert_eq!(count_parts(), 0);
        recoverer.engine.sweep_logs().await;
        recoverer.sleep_disk("plain").await;
        recoverer.process.crash();
        erase_servers_and_stores(&cluster);

        let host = start_host(LogKind::MainBucket, &cluster, |config| config.log_servers.clear()).await;
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        assert_key_unavailable(host.engine.accept_checkpoint(disk.name(), true).await, "does not exist");
        restore_key(&cluster, record).await;
        image.assert_equal(&*host.wake_disk("acme").await).await;
        sleep_seconds(30).await;
        assert_eq!(list_archive_keys(&cluster), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn log_keeps_its_streams_until_the_archive_is_stored() {
    let kind = LogKind::LogServers;
    let (cluster, mut image, gate) = (kind.create_cluster(), Image::default(), Gate::default());
    let holder = start_host(kind, &cluster, |_| {}).await;
    let (disk, _) = (holder.wake_tenant_disk("acme").await, holder.create_awake_disk("idle").await);
    flush_blocks(&mut image, &disk, 0..8).await;
    let (count_parts, record) = (create_part_counter(&cluster, &holder).await, remove_key(&cluster));
    holder.process.crash();

    let recoverer = start_host(kind, &cluster, |_| {}).await;
    let is_archive_put: Matcher = |request| request.method == Method::Put && request.key.contains("/ffffffff/");
    set_script(&recoverer, [hold_after(is_archive_put, 0, &gate)]);
    start_forced_wake(&recoverer, "idle").await;
    gate.wait_until_reached().await;
    sleep_seconds(60).await;
    assert_eq!(count_parts(), 3);
    recoverer.process.crash();
    restore_key(&cluster, record).await;
    image.assert_equal(&*start_forced_wake(&start_host(kind, &cluster, |_| {}).await, "acme").await).await;
}

#[tokio::test(start_paused = true)]
async fn archives_a_disk_whose_head_is_unreadable() {
    for kind in KINDS {
        let (cluster, mut image, head_key) = (kind.create_cluster(), Image::default(), "heads/disk/00000000");
        let holder = start_host(kind, &cluster, |_| {}).await;
        let (disk, _) = (holder.create_awake_disk("disk").await, holder.create_awake_disk("other").await);
        flush_blocks(&mut image, &disk, 0..8).await;
        holder.process.crash();
        let (head, host) = (cluster.store.get_object(head_key), start_host(kind, &cluster, |_| {}).await);
        cluster.store.set_object(head_key, Some("damaged".into()));
        start_forced_wake(&host, "other").await;
        sleep_seconds(10).await;
        erase_servers_and_stores(&cluster);
        cluster.store.set_object(head_key, head);
        image.assert_equal(&*host.wake_disk("disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn archives_disks_whose_index_exceeds_the_memory() {
    for kind in KINDS {
        let (cluster, mut images) = (kind.create_cluster(), Vec::new());
        let holder = start_host(kind, &cluster, |_| {}).await;
        holder.create_tenant("acme", false).await;
        holder.create_awake_disk("plain").await;
        for (name, record_count) in [("large", 3000), ("first", 600), ("second", 600)] {
            holder.create_tenant_disk(name, Some("acme")).await.unwrap();
            let (disk, mut image, mut flushes) = (holder.wake_disk(name).await, Image::default(), Vec::new());
            for index in 0..record_count {
                match index % 50 {
                    0 => image.write_blocks(&disk, [index / 50]).await,
                    _ => image.trim_blocks(&disk, 1000 + index % 100..1001 + index % 100).await,
                }
                let disk = disk.clone();
                flushes.push(tokio::spawn(async move { try_flush(&disk).await }));
                tokio::task::yield_now().await;
            }
            assert!(join_all(flushes).await.into_iter().all(Result::unwrap));
            images.push((name, image, disk.get_status().durable_generation));
        }
        let record = remove_key(&cluster);
        holder.process.crash();
        assert_eq!(holder.get_metric("checkpoints"), 0.0);

        let host = start_host(LogKind::MainBucket, &cluster, |config| config.memory_limit = 2 << 20).await;
        start_forced_wake(&host, "plain").await;
        sleep_seconds(60).await;
        erase_servers_and_stores(&cluster);
        restore_key(&cluster, record).await;
        for (name, image, generation) in images {
            let disk = host.wake_disk(name).await;
            assert_eq!(disk.get_status().durable_generation, generation, "kind={kind:?} name={name}");
            image.assert_equal(&disk).await;
        }
    }
}

/// Returns the data of the batches that the holder sends to server 0. Server 2 gets none.
fn capture_batches(holder: &Host) -> Arc<Mutex<Vec<Bytes>>> {
    let (batches, connections) = (Arc::<Mutex<Vec<Bytes>>>::default(), &holder.server_connections.0);
    let captured = batches.clone();
    connections[0].set_interceptor(move |request| {
        if let Request::Append { batch, .. } = request {
            captured.lock().push(batch.content.to_bytes());
        }
        None
    });
    connections[2].set_interceptor(|request| (request.get_kind() == "append").then_some(LogFault::LoseRequest));
    batches
}

#[tokio::test(start_paused = true)]
async fn unreadable_record_keeps_the_streams_only_for_its_own_disk() {
    for are_servers_erased in [false, true] {
        let kind = LogKind::LogServers;
        let (cluster, mut images) = (kind.create_cluster(), [(); 2].map(|()| Image::default()));
        let holder = start_host(kind, &cluster, |_| {}).await;
        let (disk, _) = (holder.wake_tenant_disk("acme").await, holder.create_awake_disk("plain").await);
        holder.create_tenant_disk("damaged", Some("acme")).await.unwrap();
        let damaged_disk = holder.wake_disk("damaged").await;
        flush_blocks(&mut images[0], &disk, 0..8).await;
        flush_blocks(&mut images[1], &damaged_disk, 0..8).await;
        let batches = capture_batches(&holder);
        flush_blocks(&mut images[1], &damaged_disk, 4..12).await;
        holder.process.crash();
        let (record, last_batch) = (remove_key(&cluster), batches.lock().pop().unwrap());
        // The only intact copy is on a server that the recoverer does not reach.
        assert_eq!(iter_servers(&cluster).next().unwrap().corrupt_bytes(&last_batch[last_batch.len() - 16..]), 1);
        let host = start_host(kind, &cluster, |config| config.log_servers.clear()).await;
        host.server_connections.0[1].set_partitioned(true);
        start_forced_wake(&host, "plain").await;
        sleep_seconds(120).await;
        host.server_connections.0[1].set_partitioned(false);

        if are_servers_erased {
            erase_servers_and_stores(&cluster);
        }
        restore_key(&cluster, record).await;
        images[0].assert_equal(&*host.wake_disk("acme").await).await;
        match host.engine.wake_disk(&parse_name("damaged"), WakeMode::Normal).await {
            Ok(disk) if !are_servers_erased => images[1].assert_equal(&disk).await,
            Err(EngineError::LogUnavailable(_)) if are_servers_erased => {}
            result => panic!("are_servers_erased={are_servers_erased} error={:?}", result.err()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn archives_a_record_that_a_late_checkpoint_makes_durable() {
    let kind = LogKind::LogServers;
    let (cluster, mut image, head_swap) = (kind.create_cluster(), Image::default(), Gate::default());
    let holder = start_host(kind, &cluster, |config| config.pack_size = 16 << 20).await;
    let (disk, _) = (holder.wake_tenant_disk("acme").await, holder.create_awake_disk("plain").await);
    flush_blocks(&mut image, &disk, [0]).await;
    // The record of the checkpoint's generation is stored nowhere.
    for connection in &holder.server_connections.0 {
        connection.set_interceptor(|request| {
            let Request::Append { batch, .. } = request else { return None };
            (batch.get_size() > 1 << 20).then_some(LogFault::LoseRequest)
        });
    }
    set_script(&holder, [hold_after(HEAD_PUT, 0, &head_swap), lose_requests(SLOT_PUT)]);
    image.write_blocks(&disk, 0..768).await;
    let (engine, size) = (holder.engine.clone(), disk.size());
    drop(holder.process.run(async move { engine.resize_disk(&parse_name("acme"), 2 * size).await }));
    head_swap.wait_until_reached().await;
    image.write_blocks(&disk, [1]).await;
    assert!(!try_flush(&disk).await, "generation 3 was acknowledged without generation 2");

    let (record, host) = (remove_key(&cluster), start_host(kind, &cluster, |_| {}).await);
    set_script(&holder, [hold_after(HEAD_PUT, 0, &head_swap), lose_requests(ANY_REQUEST)]);
    start_forced_wake(&host, "plain").await;
    sleep_seconds(5).await;
    set_script(&holder, [lose_requests(ANY_REQUEST)]);
    release_requests(&head_swap).await;
    holder.process.crash();
    erase_servers_and_stores(&cluster);
    restore_key(&cluster, record).await;
    let disk = host.wake_disk("acme").await;
    assert_eq!(disk.get_status().durable_generation, 3);
    image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn lost_slot_of_an_archive_is_reported_until_it_is_restored() {
    let kind = LogKind::LogServers;
    let (cluster, mut image) = (kind.create_cluster(), Image::default());
    let holder = start_host(kind, &cluster, |_| {}).await;
    let (disk, _) = (holder.wake_tenant_disk("acme").await, holder.create_awake_disk("plain").await);
    flush_blocks(&mut image, &disk, 0..8).await;
    holder.process.crash();
    let (record, host) = (remove_key(&cluster), start_host(kind, &cluster, |_| {}).await);
    start_forced_wake(&host, "plain").await;
    sleep_seconds(5).await;
    let [key] = &list_archive_keys(&cluster)[..] else { panic!("the archive does not have one slot") };
    let bytes = cluster.store.get_object(key);
    cluster.store.set_object(key, None);
    let problems = host.check_disks().await.problems;
    assert!(problems.iter().any(|problem| problem.contains(key)), "problems={problems:?}");

    restore_key(&cluster, record).await;
    let error = host.engine.wake_disk(disk.name(), WakeMode::Normal).await.err();
    assert!(matches!(error, Some(EngineError::Damaged(_))), "error={error:?}");
    cluster.store.set_object(key, bytes);
    image.assert_equal(&*host.wake_disk("acme").await).await;
}
