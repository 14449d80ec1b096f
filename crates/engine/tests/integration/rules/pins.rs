//! Forks that race with the deletion and collection of their snapshot.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use wakedisk_engine::{EngineError, GcOptions, RequestScope, WakeMode};
use wakedisk_format::{
    Head, LogDescriptor, LogState, Pin, decode_object, decode_peer_message, encode_object, encode_peer_message,
};
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};

/// Creates `parent` with the snapshot `base`, which alone references the returned image.
async fn create_parent() -> (Cluster, Host, Image) {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 16).await;
    host.create_snapshot("parent", "base").await;
    host.update_disk("parent", &image, 0..16).await;
    (cluster, host, image)
}

fn start_fork(host: &Host) -> impl Future<Output = Option<Result<(), EngineError>>> + use<> {
    let (engine, [name, parent, snapshot]) = (host.engine.clone(), ["fork", "parent", "base"].map(parse_name));
    host.process.run(async move { engine.create_fork(&name, &parent, &snapshot).await.map(drop) })
}

/// Runs `operation` while a collector is paused after `request_count` requests for heads and pins.
/// Returns false if the collector finished first.
async fn run_during_collection(cluster: &Cluster, request_count: usize, operation: impl Future<Output = ()>) -> bool {
    let (collector, gate) = (cluster.start_host().await, Gate::default());
    set_script(&collector, [hold_after(HEAD_OR_PIN, request_count, &gate)]);
    let mut collection = std::pin::pin!(collector.run_collection(GcOptions::default()));
    tokio::select! {
        biased;
        _ = &mut collection => return false,
        () = gate.wait_until_reached() => {}
    }
    operation.await;
    gate.open();
    assert_eq!(collection.await.errors, [""; 0]);
    collector.collect_garbage().await;
    true
}

const HEAD_OR_PIN: Matcher = |request| request.key.starts_with("heads/") || request.key.starts_with("pins/");

#[tokio::test(start_paused = true)]
async fn keeps_a_snapshot_that_is_forked_and_deleted_at_any_point_of_a_collection() {
    for request_count in 0.. {
        let (cluster, host, image) = create_parent().await;
        let fork_and_delete = async {
            host.create_fork("fork", "parent", "base").await;
            host.delete_snapshot("parent", "base").await;
        };
        if !run_during_collection(&cluster, request_count, fork_and_delete).await {
            return assert!(request_count > 1);
        }
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_a_fork_that_is_forked_and_deleted_at_any_point_of_a_collection() {
    for request_count in 0.. {
        let (cluster, host, image) = create_parent().await;
        host.create_fork("fork", "parent", "base").await;
        host.create_snapshot("fork", "base").await;
        host.delete_snapshot("parent", "base").await;
        let fork_and_delete = async {
            host.create_fork("descendant", "fork", "base").await;
            host.delete_disk("fork").await;
        };
        if !run_during_collection(&cluster, request_count, fork_and_delete).await {
            return assert!(request_count > 1);
        }
        cluster.assert_content("descendant", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fails_a_fork_whose_snapshot_name_was_reused() {
    let (cluster, host, _) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let pin = forking_host.hold_requests(Method::Put, "pins/");
    let fork = start_fork(&forking_host);
    pin.wait_until_reached().await;
    host.delete_snapshot("parent", "base").await;
    host.collect_garbage().await;
    host.create_snapshot("parent", "base").await;
    pin.open();
    assert!(matches!(fork.await, Some(Err(EngineError::NotFound(_)))));
}

#[tokio::test(start_paused = true)]
async fn fork_keeps_its_pin_while_the_creation_of_its_head_is_undecided() {
    let (cluster, host, image) = create_parent().await;
    host.connection.set_interceptor(|request| HEAD_PUT(request).then_some(Fault::LoseResponse));
    let fork = start_fork(&host);
    sleep_seconds(60).await;
    set_script(&host, []);
    fork.await.unwrap().unwrap();
    host.delete_snapshot("parent", "base").await;
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_to_restore_a_deleted_snapshot() {
    let (_cluster, host, _) = create_parent().await;
    host.delete_snapshot("parent", "base").await;
    let result = host.engine.restore_snapshot(&parse_name("parent"), &parse_name("base")).await;
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn releases_the_pin_of_a_crashed_fork() {
    for is_name_reused in [false, true] {
        let (cluster, host, _) = create_parent().await;
        let forking_host = cluster.start_host().await;
        let head_creation = forking_host.hold_requests(Method::Put, "heads/fork/");
        drop(start_fork(&forking_host));
        head_creation.wait_until_reached().await;
        forking_host.process.crash();
        if is_name_reused {
            host.engine.create_disk(&parse_name("fork"), DISK_SIZE).await.unwrap();
        }
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        cluster.assert_no_data();
    }
}

const FORK_HEAD_KEY: &str = "heads/fork/00000000";
const PIN_PUT: Matcher = |request| request.method == Method::Put && request.key.starts_with("pins/");

/// Deletes the head of `fork`, collects garbage, and asserts that the fork has `expected_image` once its head is restored.
async fn assert_restorable(cluster: &Cluster, expected_image: &Image, is_name_reused: bool) {
    let (host, head) = (cluster.start_host().await, cluster.store.get_object(FORK_HEAD_KEY));
    let pin_key = cluster.store.list_keys("pins/").remove(0);
    cluster.store.set_object(FORK_HEAD_KEY, None);
    if is_name_reused {
        host.engine.create_disk(&parse_name("fork"), DISK_SIZE).await.unwrap();
    }
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    let problems = host.check_disks().await.problems;
    cluster.store.set_object(FORK_HEAD_KEY, head);
    cluster.assert_content("fork", expected_image).await;
    assert_eq!(problems, [format!("the pin {pin_key} belongs to no head; it names {FORK_HEAD_KEY}")]);
}

/// Starts a fork, and holds the PUT that completes its pin.
async fn hold_pin_completion(host: &Host) -> (Gate, impl Future<Output = Option<Result<(), EngineError>>> + use<>) {
    let completion = Gate::default();
    set_script(host, [hold_after(PIN_PUT, 1, &completion)]);
    let fork = start_fork(host);
    completion.wait_until_reached().await;
    (completion, fork)
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_an_unwritten_fork_whose_head_is_lost() {
    for is_name_reused in [false, true] {
        let (cluster, host, image) = create_parent().await;
        host.create_fork("fork", "parent", "base").await;
        assert_restorable(&cluster, &image, is_name_reused).await;
    }
}

#[tokio::test(start_paused = true)]
async fn collects_the_data_of_a_lost_fork_once_its_pin_is_deleted() {
    let (cluster, host, _) = create_parent().await;
    host.create_fork("fork", "parent", "base").await;
    cluster.store.set_object(FORK_HEAD_KEY, None);
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    cluster.store.set_object(&cluster.store.list_keys("pins/")[0], None);
    host.collect_garbage().await;
    cluster.assert_no_data();
    assert_eq!(host.check_disks().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn completes_the_pin_of_a_fork_whose_host_crashed_after_creating_its_head() {
    for operation in ["repetition", "repetition without snapshot", "wake", "collection"] {
        let (cluster, host, image) = create_parent().await;
        let forking_host = cluster.start_host().await;
        drop(hold_pin_completion(&forking_host).await);
        forking_host.process.crash();
        if operation != "repetition" {
            host.delete_snapshot("parent", "base").await;
        }
        match operation {
            "wake" => {
                host.wake_disk("fork").await;
                host.sleep_disk("fork").await;
            }
            "collection" => drop(host.collect_garbage().await),
            _ => host.create_fork("fork", "parent", "base").await,
        }
        assert_restorable(&cluster, &image, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fails_a_fork_whose_head_is_lost_before_its_pin_is_completed() {
    let (cluster, host, _) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let (completion, fork) = hold_pin_completion(&forking_host).await;
    cluster.store.set_object(FORK_HEAD_KEY, None);
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    completion.open();
    let result = fork.await;
    assert!(matches!(result, Some(Err(EngineError::Damaged(_)))), "result={result:?}");
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn fails_a_soft_deletion_whose_head_is_lost_and_replaced_by_a_tombstone() {
    let (cluster, host, _) = create_parent().await;
    let (forking_host, deleting_host) = (cluster.start_host().await, cluster.start_host().await);
    drop(hold_pin_completion(&forking_host).await);
    forking_host.process.crash();
    let (pin_read, name) = (deleting_host.hold_requests(Method::Get, "pins/"), parse_name("fork"));
    let lose_head = async {
        pin_read.wait_until_reached().await;
        cluster.store.set_object(FORK_HEAD_KEY, None);
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        pin_read.open();
    };
    let (result, ()) = tokio::join!(deleting_host.engine.soft_delete_disk(&name), lose_head);
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn late_duplicate_of_a_pending_pin_does_not_replace_the_completed_one() {
    let (cluster, host, image) = create_parent().await;
    set_script(&host, [inject_once(PIN_PUT, Fault::Duplicate(RESPONSE_DELAY), &Gate::default())]);
    host.create_fork("fork", "parent", "base").await;
    tokio::time::sleep(2 * RESPONSE_DELAY).await;
    assert_restorable(&cluster, &image, false).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_pin_that_is_completed_after_the_collector_has_read_it() {
    let (cluster, host, image) = create_parent().await;
    let forking_host = cluster.start_host().await;
    let (completion, fork) = hold_pin_completion(&forking_host).await;
    host.delete_disk("parent").await;
    let head_read = host.hold_requests(Method::Get, FORK_HEAD_KEY);
    let collection = host.run_collection(GcOptions::default());
    let lose_head = async {
        head_read.wait_until_reached().await;
        sleep_seconds(1).await;
        completion.open();
        fork.await.unwrap().unwrap();
        let head = cluster.store.get_object(FORK_HEAD_KEY);
        cluster.store.set_object(FORK_HEAD_KEY, None);
        head_read.open();
        head
    };
    let (_, head) = tokio::join!(collection, lose_head);
    cluster.store.set_object(FORK_HEAD_KEY, head);
    cluster.assert_content("fork", &image).await;
}

fn read_only_pin(cluster: &Cluster) -> (String, Pin) {
    let [key] = cluster.store.list_keys("pins/").try_into().unwrap();
    let body = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    (key, body)
}

#[tokio::test(start_paused = true)]
async fn completes_a_pending_pin_before_each_acknowledged_use() {
    let [name, new_name] = ["fork", "moved"].map(parse_name);
    for operation in
        ["create", "resize", "resize to the same size", "labels", "snapshot", "sleep", "delete", "undelete"]
    {
        let (cluster, host, _) = create_parent().await;
        let forking_host = cluster.start_host().await;
        drop(hold_pin_completion(&forking_host).await);
        forking_host.process.crash();
        let (engine, (pin_key, pending_pin)) = (&host.engine, read_only_pin(&cluster));
        assert!(pending_pin.is_pending());
        match operation {
            "create" => drop(engine.create_disk(&name, DISK_SIZE).await.unwrap()),
            "resize" => drop(engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap()),
            "resize to the same size" => drop(engine.resize_disk(&name, DISK_SIZE).await.unwrap()),
            "labels" => drop(engine.update_labels(&name, [("a".into(), Some("b".into()))].into()).await.unwrap()),
            "snapshot" => drop(engine.create_snapshot(&name, &parse_name("first")).await.unwrap()),
            "sleep" => drop(engine.end_attachment(&name, None, false).await.unwrap()),
            _ => engine.soft_delete_disk(&name).await.unwrap(),
        }
        if operation == "undelete" {
            // A deletion by release 0.3.0 leaves the pin pending.
            cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, &pending_pin)));
            engine.undelete_disk(&name, None, &new_name).await.unwrap();
        }
        assert!(read_only_pin(&cluster).1.is_completed(), "operation={operation}");
    }
}

/// Leaves `fork` asleep and with a pending pin, as after a crash in its creation and a wake on release 0.3.0.
async fn create_previously_woken_fork(cluster: &Cluster, host: &Host) {
    let forking_host = cluster.start_host().await;
    drop(hold_pin_completion(&forking_host).await);
    forking_host.process.crash();
    let (pin_key, pending_pin) = read_only_pin(cluster);
    host.wake_disk("fork").await;
    host.sleep_disk("fork").await;
    cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, &pending_pin)));
    let object = cluster.store.get_object(FORK_HEAD_KEY).unwrap();
    cluster.store.set_object(FORK_HEAD_KEY, Some(clear_pin_completion(&object)));
}

/// Returns the head `object` of `fork` as release 0.3.0 writes it.
fn clear_pin_completion(object: &[u8]) -> Bytes {
    Head { is_pin_completed: false, ..Head::decode(FORK_HEAD_KEY, object).unwrap() }.encode(FORK_HEAD_KEY)
}

#[tokio::test(start_paused = true)]
async fn completes_the_pending_pin_of_a_fork_that_an_earlier_release_has_woken() {
    for operation in ["wake", "snapshot", "sleep"] {
        let (cluster, host, image) = create_parent().await;
        create_previously_woken_fork(&cluster, &host).await;
        match operation {
            "wake" => {
                host.wake_disk("fork").await;
                host.sleep_disk("fork").await;
            }
            "snapshot" => host.create_snapshot("fork", "first").await,
            _ => drop(host.engine.end_attachment(&parse_name("fork"), None, false).await.unwrap()),
        }
        assert!(read_only_pin(&cluster).1.is_completed(), "operation={operation}");
        assert_restorable(&cluster, &image, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn completes_the_pending_pin_of_an_adopted_fork_without_delaying_its_guest() {
    let (cluster, host, image) = create_parent().await;
    let (successor, name) = (cluster.start_host().await, parse_name("fork"));
    host.create_fork("fork", "parent", "base").await;
    host.wake_disk("fork").await;
    let log = successor.engine.get_receiving_log().await;
    let target = host.engine.resolve_handover_target(log.id()).await.unwrap();
    let moved = host.engine.hand_over_disk(&name, target).await.unwrap();
    let mut fields: MovedHeadFields = decode_peer_message("", &encode_peer_message("", &moved)).unwrap();
    fields.object = clear_pin_completion(&fields.object).into();
    let moved = decode_peer_message("", &encode_peer_message("", &fields)).unwrap();
    let (pin_key, body) = read_only_pin(&cluster);
    let pending_pin = Pin::PendingFork(body.get_fork_key().unwrap().clone());
    cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, &pending_pin)));

    let pin_read = successor.hold_requests(Method::Get, "pins/");
    image.assert_equal(&successor.engine.adopt_disk(&name, log, moved).await.unwrap()).await;
    pin_read.open();
    sleep_seconds(10).await;
    assert!(read_only_pin(&cluster).1.is_completed());
}

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Suspends `fork` with a pending pin, as release 0.3.0 may, and resumes it while `host` gets no answer for `pins/`.
async fn resume_fork_with_pending_pin(cluster: &Cluster, host: &Host) {
    let (name, attachment_id) = (parse_name("fork"), host.wake_disk("fork").await.attachment_id());
    host.engine.suspend_disk(&name).await.unwrap();
    let key = cluster.store.list_keys("heads/fork/").pop().unwrap();
    let head = Head::decode(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    cluster.store.set_object(&key, Some(Head { is_pin_completed: false, ..head }.encode(&key)));
    let (pin_key, body) = read_only_pin(cluster);
    let pending_pin = Pin::PendingFork(body.get_fork_key().unwrap().clone());
    cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, &pending_pin)));
    set_script(host, [lose_requests(PIN_REQUEST)]);
    let resumption = timeout(REQUEST_TIMEOUT, host.engine.wake_disk(&name, WakeMode::Resume(attachment_id)));
    resumption.await.expect("the resumption waits for the pin").unwrap();
}

const PIN_REQUEST: Matcher = |request| request.key.starts_with("pins/");

#[tokio::test(start_paused = true)]
async fn resumption_and_eviction_complete_a_pending_pin_in_the_background() {
    for is_evicted in [false, true] {
        let (cluster, parent_host, image) = create_parent().await;
        parent_host.create_fork("fork", "parent", "base").await;
        parent_host.process.crash();
        let (host, peer) = (start_passive_host(&cluster, |_| {}).await, start_passive_host(&cluster, |_| {}).await);
        resume_fork_with_pending_pin(&cluster, &host).await;
        if is_evicted {
            set_script(&peer, [lose_requests(PIN_REQUEST)]);
            image.assert_equal(&*start_forced_wake(&peer, "fork").await).await;
        }
        let head = Head::decode(FORK_HEAD_KEY, &cluster.store.get_object(FORK_HEAD_KEY).unwrap()).unwrap();
        assert!(!head.is_pin_completed && read_only_pin(&cluster).1.is_pending(), "is_evicted={is_evicted}");
        set_script(if is_evicted { &peer } else { &host }, []);
        sleep_seconds(300).await;
        assert!(read_only_pin(&cluster).1.is_completed(), "is_evicted={is_evicted}");
    }
}

/// Creates `fork`, deletes it, and undeletes it.
async fn create_undeleted_fork(host: &Host) {
    let name = parse_name("fork");
    host.create_fork("fork", "parent", "base").await;
    host.engine.soft_delete_disk(&name).await.unwrap();
    host.engine.undelete_disk(&name, None, &name).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn undelete_that_waits_for_a_pin_releases_the_lock_when_its_request_ends() {
    let ((cluster, host, _), name) = (create_parent().await, parse_name("fork"));
    create_undeleted_fork(&host).await;
    resume_fork_with_pending_pin(&cluster, &host).await;
    let undelete = RequestScope::run_request(None, host.engine.undelete_disk(&name, None, &name));
    assert!(timeout(REQUEST_TIMEOUT, undelete).await.is_err(), "the undelete did not wait for the pin");
    timeout(REQUEST_TIMEOUT, host.engine.suspend_disk(&name)).await.expect("the undelete holds the lock").unwrap();
}

#[tokio::test(start_paused = true)]
async fn repeated_fork_and_undelete_of_an_awake_fork_read_no_pin() {
    let ((_cluster, host, _), name) = (create_parent().await, parse_name("fork"));
    create_undeleted_fork(&host).await;
    host.wake_disk("fork").await;
    let requests = host.record_requests();
    assert!(host.engine.undelete_disk(&name, None, &name).await.unwrap().already_existed);
    host.create_fork("fork", "parent", "base").await;
    assert_eq!(requests.lock().iter().find(|(_, key)| key.starts_with("pins/")), None);
}

#[tokio::test(start_paused = true)]
async fn reads_no_pin_after_the_first_wake_of_a_fork() {
    let (_cluster, host, _) = create_parent().await;
    host.create_fork("fork", "parent", "base").await;
    host.wake_disk("fork").await;
    host.sleep_disk("fork").await;
    let requests = host.record_requests();
    host.create_snapshot("fork", "first").await;
    host.wake_disk("fork").await;
    assert_eq!(requests.lock().iter().find(|(_, key)| key.starts_with("pins/")), None);
}

#[tokio::test(start_paused = true)]
async fn keeps_and_reports_the_unmarked_pin_of_a_lost_head() {
    let (cluster, host, image) = create_parent().await;
    host.create_fork("fork", "parent", "base").await;
    let ((pin_key, body), head) = (read_only_pin(&cluster), cluster.store.get_object(FORK_HEAD_KEY));
    let unmarked_pin = Pin::UnmarkedFork(body.get_fork_key().unwrap().clone());
    cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, &unmarked_pin)));
    cluster.store.set_object(FORK_HEAD_KEY, None);
    let problems = host.check_disks().await.problems;
    assert!(problems.len() == 1 && problems[0].contains("a release before 0.4.0"), "problems={problems:?}");
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    cluster.store.set_object(FORK_HEAD_KEY, head);
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn reports_an_unmarked_pin_only_while_no_host_of_an_earlier_release_is_active() {
    let (cluster, host, _) = create_parent().await;
    host.create_fork("fork", "parent", "base").await;
    let (pin_key, completed_pin) = read_only_pin(&cluster);
    let unmarked_pin = Pin::UnmarkedFork(completed_pin.get_fork_key().unwrap().clone());
    cluster.store.set_object(FORK_HEAD_KEY, None);
    let previous_keys = cluster.store.list_keys("logs/");
    cluster.start_host().await.process.crash();
    let is_new_descriptor = |key: &String| key.ends_with("/descriptor") && !previous_keys.contains(key);
    let key = cluster.store.list_keys("logs/").into_iter().find(is_new_descriptor).unwrap();
    let mut descriptor: LogDescriptor = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    for (pin, host_version, state, expected_count) in [
        (&unmarked_pin, "0.3.0", LogState::Active, 0),
        (&completed_pin, "0.3.0", LogState::Active, 1),
        (&unmarked_pin, "0.4.0", LogState::Active, 1),
        (&unmarked_pin, "0.3.0", LogState::Sealing, 1),
    ] {
        (descriptor.host_version, descriptor.state) = (host_version.to_owned(), state);
        cluster.store.set_object(&key, Some(encode_object(&key, &descriptor)));
        cluster.store.set_object(&pin_key, Some(encode_object(&pin_key, pin)));
        let problems = host.check_disks().await.problems;
        assert_eq!(problems.len(), expected_count, "pin={pin:?} host_version={host_version} problems={problems:?}");
    }
}
