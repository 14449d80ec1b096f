//! Requests and takeovers that meet a lost or an outdated head.

use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, WakeMode};
use wakedisk_format::DiskState;
use wakedisk_test_support::ProcessOptions;

use super::{read_head, remove_object, replace_by_fork};
use crate::fixture::{Cluster, DISK_SIZE, Gate, Image, parse_name, sleep_seconds};
use crate::rules::script::*;

const HEAD_KEY: &str = "heads/disk/00000000";

#[tokio::test(start_paused = true)]
async fn no_request_takes_the_key_of_a_lost_head() {
    for (incarnation, is_retained, is_finalized) in (0..12).map(|case| (case % 3, case / 3 % 2 == 1, case < 6)) {
        let cluster = if is_finalized { Cluster::default() } else { create_unfinalized_cluster() };
        let host = cluster.start_host().await;
        let [name, other, snapshot] = ["disk", "other", "base"].map(parse_name);
        for _ in 0..incarnation {
            host.create_filled_disk("disk", 1).await;
            host.delete_disk("disk").await;
            host.collect_garbage().await;
        }
        let image = host.create_filled_disk("disk", 4).await;
        host.create_filled_disk("other", 1).await;
        host.create_snapshot("other", "base").await;
        host.create_filled_disk("retained", 1).await;
        host.engine.soft_delete_disk(&parse_name("retained")).await.unwrap();
        if is_retained {
            host.engine.soft_delete_disk(&name).await.unwrap();
            host.collect_garbage().await;
        }
        let key = format!("heads/disk/{incarnation:08x}");
        let head = remove_object(&cluster, &key);
        for engine in [host.engine.clone(), cluster.start_host().await.engine] {
            let errors = [
                engine.get_disk_info(&name).await.err(),
                engine.wake_disk(&name, WakeMode::Normal).await.err(),
                engine.create_disk(&name, DISK_SIZE).await.err(),
                engine.create_fork(&name, &other, &snapshot).await.err(),
                engine.undelete_disk(&parse_name("retained"), None, &name).await.err(),
                engine.undelete_disk(&name, None, &parse_name("new")).await.err(),
                engine.purge_disk(&name, None).await.err(),
            ];
            let is_damage = |error: &Option<EngineError>| matches!(error, Some(EngineError::Damaged(_)));
            assert!(errors.iter().all(is_damage), "key={key} is_retained={is_retained} errors={errors:?}");
        }
        // A refused request leaves at most its reservation, which GC and `fsck` take for the lost head too.
        let reservation = cluster.store.get_object(&key);
        assert!(reservation.is_none() || read_head(&cluster, &key).state == DiskState::Creating);
        for _ in 0..2 {
            host.run_collection(Default::default()).await;
            sleep_seconds(1).await;
        }
        assert_eq!(cluster.store.get_object(&key), reservation);
        assert!(host.check_disks().await.problem_count > 0);
        assert!(matches!(host.engine.create_disk(&name, DISK_SIZE).await, Err(EngineError::Damaged(_))));
        cluster.store.set_object(&key, head);
        if is_retained {
            host.engine.undelete_disk(&name, None, &name).await.unwrap();
        }
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_creation_loses_no_flush_of_an_awake_disk_whose_head_is_lost() {
    for is_holder_crashed in [false, true] {
        let (mut scenario, name) = (Scenario::start().await, parse_name("disk"));
        scenario.write_and_flush([0]).await;
        let head = remove_object(&scenario.cluster, HEAD_KEY);
        let result = scenario.peer.engine.create_disk(&name, DISK_SIZE).await;
        assert!(matches!(result, Err(EngineError::Damaged(_))), "{result:?}");
        if is_holder_crashed {
            scenario.holder.process.crash();
            start_forced_wake(&scenario.peer, "other").await;
        } else {
            drop(scenario.start_checkpoint());
        }
        sleep_seconds(120).await;
        scenario.holder.process.crash();
        scenario.cluster.store.set_object(HEAD_KEY, head);
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_request_leaves_the_key_of_a_lost_head_empty_while_the_previous_release_can_start() {
    let (cluster, name) = (create_format_5_cluster(), parse_name("disk"));
    let holder = cluster.start_host().await;
    holder.create_awake_disk("disk").await;
    let image = holder.create_filled_disk("parent", 1).await;
    holder.create_snapshot("parent", "base").await;
    let host = cluster.start_host().await;
    let head = remove_object(&cluster, HEAD_KEY);
    assert!(matches!(host.engine.create_disk(&name, DISK_SIZE).await, Err(EngineError::Damaged(_))));
    let result = host.engine.create_fork(&name, &parse_name("parent"), &parse_name("base")).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))));
    assert_eq!(cluster.count_objects(HEAD_KEY), 0);
    cluster.store.set_object(HEAD_KEY, head);
    host.create_fork("fork", "parent", "base").await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn undelete_during_the_search_for_a_tombstone_does_not_look_like_a_loss() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (host, peer) = (cluster.start_host().await, cluster.start_host().await);
    host.create_filled_disk("disk", 1).await;
    host.engine.soft_delete_disk(&name).await.unwrap();
    let (id, gate) =
        (read_head(&cluster, HEAD_KEY).id, peer.hold_requests(wakedisk_test_support::Method::Get, HEAD_KEY));
    let undelete = async {
        gate.wait_until_reached().await;
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
        gate.open();
    };
    let (result, ()) = tokio::join!(peer.engine.has_tombstone(&name, id), undelete);
    assert!(matches!(result, Err(EngineError::Conflict(_))), "{result:?}");
    remove_object(&cluster, "heads/disk/00000001");
    assert_ne!(peer.engine.has_tombstone(&name, id).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_lost_head_frees_its_name_after_a_refused_creation() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 1).await;
    remove_object(&cluster, HEAD_KEY);
    assert!(matches!(host.engine.create_disk(&name, DISK_SIZE).await, Err(EngineError::Damaged(_))));
    host.engine.purge_damaged_heads(&name).await.unwrap();
    assert!(!host.engine.create_disk(&name, DISK_SIZE).await.unwrap().already_existed);
}

#[tokio::test(start_paused = true)]
async fn new_disk_survives_the_return_of_a_lost_final_tombstone() {
    for (incarnation, request) in
        (0..2).flat_map(|index| ["create", "fork", "import", "undelete"].map(|name| (index, name)))
    {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let host = cluster.start_host().await;
        for _ in 0..=incarnation {
            host.create_filled_disk("disk", 1).await;
            host.delete_disk("disk").await;
            host.collect_garbage().await;
        }
        let key = format!("heads/disk/{incarnation:08x}");
        assert!(read_head(&cluster, &key).is_final_tombstone());
        let (tombstone, mut image) = (remove_object(&cluster, &key), host.create_filled_disk("source", 2).await);
        let host = cluster.start_host().await;
        match request {
            "create" => image = host.create_filled_disk("disk", 2).await,
            "fork" => {
                host.create_snapshot("source", "base").await;
                host.create_fork("disk", "source", "base").await;
            }
            "import" => {
                host.engine.begin_import(&name, DISK_SIZE).await.unwrap().finish().await.unwrap();
                image = Image::default();
            }
            _ => {
                host.engine.soft_delete_disk(&parse_name("source")).await.unwrap();
                host.engine.undelete_disk(&parse_name("source"), None, &name).await.unwrap();
            }
        }
        cluster.store.set_object(&key, tombstone);
        host.collect_garbage().await;
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn successor_does_not_inherit_a_disk_that_has_the_key_of_its_lost_ancestor() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    host.create_filled_disk("disk", 4).await;
    for (parent, name) in [("disk", "first"), ("first", "second"), ("second", "survivor")] {
        replace_by_fork(&host, parent, name).await;
    }
    assert!(read_head(&cluster, "heads/second/00000000").shortcut.is_some());
    remove_object(&cluster, HEAD_KEY);
    cluster.remove_index_entries("disk");
    let image = host.create_filled_disk("disk", 4).await;
    host.create_snapshot("disk", "base").await;
    host.create_fork("unrelated", "disk", "base").await;
    host.delete_disk("disk").await;
    for _ in 0..2 {
        host.run_collection(Default::default()).await;
    }
    image.assert_equal(&*host.wake_disk("unrelated").await).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_to_purge_the_lost_head_of_an_undeleted_disk_that_has_a_fork() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let image = host.create_filled_disk("disk", 4).await;
    host.create_snapshot("disk", "base").await;
    host.create_fork("fork", "disk", "base").await;
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &name).await.unwrap();
    let head = remove_object(&cluster, "heads/disk/00000001");
    assert!(matches!(host.engine.purge_damaged_heads(&name).await, Err(EngineError::Conflict(_))));
    cluster.store.set_object("heads/disk/00000001", head);
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_recovers_the_flushes_after_a_restored_quiesced_head() {
    let (cluster, mut image) = (Cluster::default(), Image::default());
    let host = cluster.start_host().await;
    let disk = host.create_awake_disk("disk").await;
    disk.record_disconnection();
    sleep_seconds(3).await;
    assert!(read_head(&cluster, HEAD_KEY).is_quiesced);
    let head = cluster.store.get_object(HEAD_KEY);
    disk.record_new_client();
    image.write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    host.process.crash();
    cluster.store.set_object(HEAD_KEY, head);
    cluster.assert_content("disk", &image).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_keeps_a_flush_that_follows_its_read_of_a_quiesced_head() {
    let (mut scenario, seals) = (Scenario::start().await, Gate::default());
    scenario.write_and_flush([0]).await;
    scenario.disk.record_disconnection();
    sleep_seconds(3).await;
    set_script(&scenario.peer, [hold_after(SLOT_PUT, 0, &seals)]);
    let wake = start_forced_wake(&scenario.peer, "other");
    seals.wait_until_reached().await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    scenario.disk.record_new_client();
    scenario.write_and_flush([1]).await;
    scenario.holder.process.crash();
    seals.open();
    wake.await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn holder_closes_only_the_disk_whose_head_is_from_an_earlier_epoch() {
    let (cluster, mut image) = (Cluster::default(), Image::default());
    let (host, _peer) = (cluster.start_host().await, cluster.start_host().await);
    let (disk, other_disk) = (host.create_awake_disk("disk").await, host.create_awake_disk("other").await);
    let head = cluster.store.get_object(HEAD_KEY);
    for _ in 0..2 {
        host.pause_for_takeover().await;
        sleep_seconds(10).await;
    }
    assert_eq!(read_head(&cluster, HEAD_KEY).epoch, 3);
    cluster.store.set_object(HEAD_KEY, head);
    let [name, snapshot] = ["disk", "base"].map(parse_name);
    let result = tokio::time::timeout(Duration::from_secs(600), host.engine.create_snapshot(&name, &snapshot));
    assert!(result.await.unwrap().is_err());
    assert!(disk.get_loss_reason().unwrap().contains("older than its log"), "{:?}", disk.get_loss_reason());
    image.write_blocks(&other_disk, [0]).await;
    other_disk.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn illegal_transition_fails_only_its_disk() {
    let process_options = ProcessOptions { is_violation_fatal: false, ..ProcessOptions::default() };
    let cluster = Cluster { process_options, ..Cluster::default() };
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 4).await;
    let (object, mut head) = (cluster.store.get_object(HEAD_KEY), read_head(&cluster, HEAD_KEY));
    head.watermark.epoch += 5;
    cluster.store.set_object(HEAD_KEY, Some(head.encode_finalized(HEAD_KEY)));
    let result = cluster.start_host().await.engine.wake_disk(&parse_name("disk"), WakeMode::Normal).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))));
    cluster.store.set_object(HEAD_KEY, object);
    cluster.assert_content("disk", &image).await;
}
