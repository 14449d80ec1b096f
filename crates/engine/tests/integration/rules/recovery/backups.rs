//! A head that is older than its log, as in a bucket that was copied key by key, is reported. No other head is.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, TakeoverState, WakeMode};
use wakedisk_format::{Head, HeadGenerations, decode_peer_message, encode_peer_message, keys};
use wakedisk_test_support::{Fault, Method};

use super::support::*;
use crate::fixture::{Cluster, Gate, Image, generate_block, parse_name, sleep_seconds};
use crate::rules::script::*;

const HEAD_KEY: &str = "heads/disk/00000000";

/// Flushes a write, and returns the head, which lacks it.
async fn flush_and_copy_head(scenario: &mut Scenario) -> Bytes {
    scenario.write_and_flush([0]).await;
    scenario.cluster.store.get_object(HEAD_KEY).unwrap()
}

/// Returns a copy of the bucket after the next heartbeats, with the earlier `head`.
async fn copy_bucket(scenario: &Scenario, head: Bytes) -> Cluster {
    sleep_seconds(10).await;
    let store = scenario.cluster.store.copy();
    store.set_object(HEAD_KEY, Some(head));
    Cluster { store, host_count: 100.into(), ..Cluster::default() }
}

async fn assert_head_is_reported(scenario: &Scenario, head: Bytes) {
    let (backup, name) = (copy_bucket(scenario, head).await, parse_name("disk"));
    let (host, is_expected) = (backup.start_host().await, |cause: &str| cause.contains("disk is older than its log"));
    for _ in 0..2 {
        let error = host.engine.wake_disk(&name, WakeMode::Force).await.err();
        assert!(matches!(&error, Some(EngineError::Damaged(cause)) if is_expected(cause)), "error={error:?}");
        let problems = host.check_disks().await.problems;
        assert!(matches!(&problems[..], [problem] if is_expected(problem)), "problems={problems:?}");
        host.collect_garbage().await;
    }
    let (info, takeover) = host.engine.get_disk_and_takeover(&name).await.unwrap();
    assert_eq!((info.content_version, takeover), (None, Some(TakeoverState::Damaged)));
    start_forced_wake(&host, "other").await;
    for is_loss_accepted in [false, true] {
        assert!(is_expected(&host.engine.accept_checkpoint(&name, is_loss_accepted).await.unwrap().1.unwrap().cause));
    }
    backup.assert_content("disk", &host.update_disk("disk", &Image::default(), [1]).await).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn reports_a_head_from_before_a_checkpoint() {
    for has_later_record in [false, true] {
        let mut scenario = Scenario::start().await;
        let head = flush_and_copy_head(&mut scenario).await;
        assert!(scenario.start_checkpoint().await);
        if has_later_record {
            sleep_seconds(10).await;
            scenario.write_and_flush([2]).await;
        }
        assert_head_is_reported(&scenario, head).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_head_from_before_a_sleep() {
    for is_woken_again in [false, true] {
        let mut scenario = Scenario::start().await;
        let head = flush_and_copy_head(&mut scenario).await;
        scenario.holder.sleep_disk("disk").await;
        if is_woken_again {
            scenario.disk = scenario.holder.wake_disk("disk").await;
            scenario.write_and_flush([2]).await;
        }
        assert_head_is_reported(&scenario, head).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_head_from_before_a_takeover() {
    let mut scenario = Scenario::start().await;
    let head = flush_and_copy_head(&mut scenario).await;
    scenario.holder.process.crash();
    scenario.recover_log().await;
    assert_head_is_reported(&scenario, head).await;
}

#[tokio::test(start_paused = true)]
async fn reports_a_head_from_before_a_shutdown() {
    let mut scenario = Scenario::start().await;
    let head = flush_and_copy_head(&mut scenario).await;
    scenario.holder.engine.shut_down().await.unwrap();
    assert_head_is_reported(&scenario, head).await;
}

#[tokio::test(start_paused = true)]
async fn reports_only_the_outdated_one_of_two_heads_that_were_handed_over() {
    let mut scenario = Scenario::start().await;
    let (sender, receiver) = (scenario.holder.engine.clone(), scenario.peer.engine.clone());
    let log = receiver.get_receiving_log().await;
    let target = sender.resolve_handover_target(log.id()).await.unwrap();
    for name in ["other", "disk"].map(parse_name) {
        let moved = sender.hand_over_disk(&name, target.clone()).await.unwrap();
        scenario.disk = receiver.adopt_disk(&name, log.clone(), moved).await.unwrap();
    }
    let head = flush_and_copy_head(&mut scenario).await;
    scenario.peer.sleep_disk("disk").await;
    assert_head_is_reported(&scenario, head).await;
}

/// A hand-over by release 0.3.0 writes holder number 0.
#[tokio::test(start_paused = true)]
async fn reports_only_the_outdated_one_of_two_heads_with_holder_number_zero() {
    let mut scenario = Scenario::start().await;
    let (sender, receiver) = (scenario.holder.engine.clone(), scenario.peer.engine.clone());
    let log = receiver.get_receiving_log().await;
    let target = sender.resolve_handover_target(log.id()).await.unwrap();
    for name in ["other", "disk"] {
        let moved = sender.hand_over_disk(&parse_name(name), target.clone()).await.unwrap();
        let mut fields: MovedHeadFields = decode_peer_message("", &encode_peer_message("", &moved)).unwrap();
        let key = format!("heads/{name}/00000000");
        let mut head = Head::decode(&key, &fields.object).unwrap();
        head.holder.as_mut().unwrap().number = 0;
        fields.object = head.encode(&key).into();
        let moved = decode_peer_message("", &encode_peer_message("", &fields)).unwrap();
        scenario.disk = receiver.adopt_disk(&parse_name(name), log.clone(), moved).await.unwrap();
        // This swap stores the head with number 0.
        scenario.peer.create_snapshot(name, "snapshot").await;
    }
    let head = flush_and_copy_head(&mut scenario).await;
    assert_eq!(Head::decode(HEAD_KEY, &head).unwrap().holder.unwrap().number, 0);
    scenario.peer.sleep_disk("disk").await;
    assert_head_is_reported(&scenario, head).await;
}

#[tokio::test(start_paused = true)]
async fn recovers_a_head_from_before_a_checkpoint_whose_records_are_in_the_copy() {
    let mut scenario = Scenario::start().await;
    Image::default().write_blocks(&scenario.other_disk, [0]).await;
    assert!(try_flush(&scenario.other_disk).await);
    let head = flush_and_copy_head(&mut scenario).await;
    scenario.holder.create_snapshot("disk", "snapshot").await;
    copy_bucket(&scenario, head).await.assert_content("disk", &scenario.image).await;
}

#[tokio::test(start_paused = true)]
async fn accepts_a_head_that_changed_after_it_was_read() {
    for is_checkpointed in [false, true] {
        let (mut scenario, descriptor_read) = (Scenario::start().await, Gate::default());
        scenario.write_and_flush([0]).await;
        let (host, key, gate) = (scenario.start_host().await, scenario.descriptor_key.clone(), descriptor_read.clone());
        host.connection.set_interceptor(move |request| {
            (request.method == Method::Get && request.key == key).then(|| gate.hold_request())
        });
        let wake = start_forced_wake(&host, "disk");
        let recover_log = async {
            sleep_seconds(1).await;
            assert!(!is_checkpointed || scenario.start_checkpoint().await);
            sleep_seconds(2).await;
            scenario.holder.process.crash();
            scenario.recover_log().await;
            sleep_seconds(1).await;
            descriptor_read.open();
        };
        let (status, ()) = tokio::join!(host.engine.get_disk_and_takeover(scenario.disk.name()), recover_log);
        assert_eq!(status.unwrap().1, None);
        scenario.image.assert_equal(&*wake.await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn descriptor_does_not_grow_with_the_count_of_sleeps() {
    let scenario = Scenario::start().await;
    let initial_size = scenario.get_descriptor_bytes().len();
    for _ in 0..200 {
        scenario.holder.update_disk("other", &Image::default(), [0]).await;
    }
    sleep_seconds(2).await;
    assert!(scenario.get_descriptor_bytes().len() < initial_size + 64, "{:?}", read_descriptor(&scenario));
}

#[tokio::test(start_paused = true)]
async fn lost_wake_races_leave_no_ranges_in_the_descriptor() {
    let scenario = Scenario::start().await;
    let (holder, peer) = (&scenario.holder, &scenario.peer);
    holder.sleep_disk("other").await;
    for _ in 0..10 {
        let swap = holder.hold_requests(Method::Put, "heads/other/");
        let win_race = async {
            swap.wait_until_reached().await;
            peer.wake_disk("other").await;
            swap.open();
        };
        let name = parse_name("other");
        assert!(tokio::join!(holder.engine.wake_disk(&name, WakeMode::Normal), win_race).0.is_err());
        peer.sleep_disk("other").await;
        holder.wake_disk("other").await;
        holder.sleep_disk("other").await;
    }
    sleep_seconds(3).await;
    // Number 1 is that of `disk`, which is still awake.
    let mut expected = HeadGenerations::default();
    (2..=22).for_each(|number| expected.set_generation(number, HeadGenerations::RELEASED));
    assert_eq!(read_descriptor(&scenario).head_generations, expected);
}

/// The swap is applied, and another version with the same holder replaces it before the response is decided.
#[tokio::test(start_paused = true)]
async fn conflict_with_a_head_that_has_the_new_holder_does_not_release_it() {
    let scenario = Scenario::start().await;
    let (holder, store, sent) = (&scenario.holder, &scenario.cluster.store, Gate::default());
    holder.sleep_disk("disk").await;
    set_script(holder, [inject_once(HEAD_PUT, Fault::LoseResponse, &sent)]);
    let wake = start_forced_wake(holder, "disk");
    sent.wait_until_reached().await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    let mut head = Head::decode(HEAD_KEY, &store.get_object(HEAD_KEY).unwrap()).unwrap();
    head.swap_count += 1;
    store.set_object(HEAD_KEY, Some(head.encode(HEAD_KEY)));
    wake.await;
    assert!(head.holder.is_some() && !read_descriptor(&scenario).is_head_outdated(&head));
}

/// The proof in `journal/bugs/k80-torn-backup.md`. The same seeds give both histories the same ids and nonces.
#[tokio::test(start_paused = true)]
async fn copy_that_reads_the_slots_last_equals_the_bucket_of_an_unacknowledged_flush() {
    let mut buckets = Vec::new();
    for is_acknowledged in [true, false] {
        let scenario = Scenario::start().await;
        let (store, descriptor) = (&scenario.cluster.store, scenario.get_descriptor_bytes());
        // No heartbeat may fall within the flush's timeout.
        while scenario.get_descriptor_bytes() == descriptor {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        // No heartbeat may fall between the times at which the two histories are copied.
        let previous_descriptor = scenario.get_descriptor_bytes();
        while scenario.get_descriptor_bytes() == previous_descriptor {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        scenario.disk.write(0, generate_block(1)).await.unwrap();
        if !is_acknowledged {
            set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
        }
        let flush = tokio::time::timeout(Duration::from_millis(100), scenario.disk.flush());
        assert_eq!(flush.await.is_ok(), is_acknowledged);
        let keys = store.list_keys("");
        let mut bucket = BTreeMap::from_iter(keys.into_iter().map(|key| (key.clone(), store.get_object(&key))));
        if is_acknowledged {
            scenario.holder.sleep_disk("disk").await;
            sleep_seconds(60).await;
            let slots = bucket.iter_mut().filter(|(key, _)| keys::parse_slot_key(key).is_some());
            slots.for_each(|(key, object)| *object = store.get_object(key));
        }
        bucket.retain(|_, object| object.is_some());
        buckets.push(bucket);
    }
    assert!(buckets[0].contains_key(HEAD_KEY));
    assert_eq!(buckets[0], buckets[1]);
}
