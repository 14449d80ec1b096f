//! Forks whose heads are lost, and the pins that earlier releases have left without a head.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_engine::{EngineError, ForkSpecification};
use wakedisk_format::{DiskKey, Pin, decode_object, encode_object};

use super::pins::create_parent;
use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Image, parse_name};

const FORK_HEAD_KEY: &str = "heads/fork/00000000";
const PIN_KINDS: [fn(DiskKey) -> Pin; 3] = [Pin::Fork, Pin::PendingFork, Pin::UnmarkedFork];

fn read_only_pin(cluster: &Cluster) -> (String, Pin) {
    let [key] = cluster.store.list_keys("pins/").try_into().unwrap();
    let body = decode_object(&key, &cluster.store.get_object(&key).unwrap()).unwrap();
    (key, body)
}

/// Gives the only pin the body that `build_pin` returns, and returns its key.
fn rewrite_only_pin(cluster: &Cluster, build_pin: fn(DiskKey) -> Pin) -> String {
    let (key, body) = read_only_pin(cluster);
    cluster.store.set_object(&key, Some(encode_object(&key, &build_pin(body.get_fork_key().unwrap().clone()))));
    key
}

/// Deletes the head of `fork`, collects garbage, and asserts that the fork has `expected_image` once its head is restored.
async fn assert_restorable(cluster: &Cluster, expected_image: &Image, is_name_reused: bool) {
    let (host, head) = (cluster.start_host().await, cluster.store.get_object(FORK_HEAD_KEY));
    let pin_key = cluster.store.list_keys("pins/").remove(0);
    cluster.store.set_object(FORK_HEAD_KEY, None);
    if is_name_reused {
        cluster.remove_index_entries("fork");
        host.engine.create_disk(&parse_name("fork"), DISK_SIZE).await.unwrap();
    }
    host.delete_disk("parent").await;
    host.collect_garbage().await;
    let problems = host.check_disks().await.problems;
    cluster.store.set_object(FORK_HEAD_KEY, head);
    cluster.assert_content("fork", expected_image).await;
    let expected_start = format!("the pin {pin_key} belongs to no head; it names {FORK_HEAD_KEY}");
    assert!(problems.len() == 1 && problems[0].starts_with(&expected_start), "problems={problems:?}");
}

#[tokio::test(start_paused = true)]
async fn keeps_the_pin_of_an_unwritten_fork_whose_head_is_lost() {
    for build_pin in PIN_KINDS {
        for is_name_reused in [false, true] {
            let (cluster, host, image) = create_parent().await;
            host.create_fork("fork", "parent", "base").await;
            rewrite_only_pin(&cluster, build_pin);
            assert_restorable(&cluster, &image, is_name_reused).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fork_that_exists_after_a_crash_at_any_step_is_restorable() {
    let [name, parent, snapshot] = ["fork", "parent", "base"].map(parse_name);
    for put_count in 0..=3 {
        let (cluster, host, image) = create_parent().await;
        let forking_host = cluster.start_host().await;
        crash_after_puts(&forking_host, put_count, forking_host.engine.create_fork(&name, &parent, &snapshot)).await;
        match host.engine.get_disk_info(&name).await {
            Ok(_) => assert_restorable(&cluster, &image, false).await,
            Err(error) => assert!(matches!(error, EngineError::NotFound(_)) && put_count < 3, "error={error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_for_an_existing_fork_waits_for_its_pin() {
    let ((_cluster, host, _), name) = (create_parent().await, parse_name("fork"));
    host.create_fork("fork", "parent", "base").await;
    set_script(&host, [lose_requests(|request| request.key.starts_with("pins/"))]);
    let send_requests = async {
        host.create_fork("fork", "parent", "base").await;
        host.engine.create_disk(&name, DISK_SIZE).await.unwrap();
        host.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap();
        host.engine.update_labels(&name, [("a".into(), Some("b".into()))].into()).await.unwrap();
        host.engine.end_attachment(&name, None, false).await.unwrap();
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &name).await.unwrap();
        host.wake_disk("fork").await;
    };
    timeout(Duration::from_secs(60), send_requests).await.expect("a request waits for the pin");
}

#[tokio::test(start_paused = true)]
async fn collects_the_data_of_a_fork_without_a_head_once_its_pin_is_released() {
    for build_pin in PIN_KINDS {
        let (cluster, host, _) = create_parent().await;
        host.create_fork("fork", "parent", "base").await;
        let pin_keys = [rewrite_only_pin(&cluster, build_pin)];
        cluster.store.set_object(FORK_HEAD_KEY, None);
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        let problems = host.check_disks().await.problems;
        assert!(problems.len() == 1 && problems[0].contains(&format!("--release-pin {}", pin_keys[0])), "{problems:?}");
        host.engine.release_pins(&pin_keys).await.unwrap();
        assert!(cluster.store.get_object(FORK_HEAD_KEY).is_some(), "a slow fork of release 0.4.0 is not fenced");
        host.collect_garbage().await;
        cluster.assert_no_data();
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        assert!(matches!(host.engine.release_pins(&pin_keys).await, Err(EngineError::NotFound(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn does_not_release_a_pin_that_a_disk_may_need() {
    for owner in ["live", "retained", "undeleted", "damaged", "with a fork"] {
        let ((cluster, host, _), name) = (create_parent().await, parse_name("fork"));
        host.create_fork("fork", "parent", "base").await;
        let pin_keys = [read_only_pin(&cluster).0];
        if matches!(owner, "retained" | "undeleted") {
            host.engine.soft_delete_disk(&name).await.unwrap();
        }
        match owner {
            "undeleted" => drop(host.engine.undelete_disk(&name, None, &parse_name("moved")).await.unwrap()),
            "with a fork" => {
                drop(host.engine.fork_disk(ForkSpecification::new(&parse_name("child"), &name, None)).await.unwrap())
            }
            "damaged" => cluster.store.set_object(FORK_HEAD_KEY, Some("damaged".into())),
            _ => {}
        }
        if matches!(owner, "undeleted" | "with a fork") {
            cluster.store.set_object(FORK_HEAD_KEY, None);
        }
        let head = cluster.store.get_object(FORK_HEAD_KEY);
        let result = host.engine.release_pins(&pin_keys).await;
        assert!(
            matches!(result, Err(EngineError::Conflict(_) | EngineError::Damaged(_))),
            "owner={owner} result={result:?}"
        );
        assert!(cluster.store.get_object(&pin_keys[0]).is_some() && cluster.store.get_object(FORK_HEAD_KEY) == head);
    }
}

#[tokio::test(start_paused = true)]
async fn finalization_completes_a_pending_pin_that_has_a_head_and_exposes_one_without() {
    for has_head in [false, true] {
        let cluster = create_unfinalized_cluster();
        let host = cluster.start_host().await;
        host.create_filled_disk("parent", 4).await;
        host.create_snapshot("parent", "base").await;
        host.create_fork("fork", "parent", "base").await;
        rewrite_only_pin(&cluster, Pin::PendingFork);
        if !has_head {
            cluster.store.set_object(FORK_HEAD_KEY, None);
        }
        // A host of release 0.4.0 may be about to create the head.
        assert_eq!(host.check_disks().await.problems, [""; 0]);
        host.engine.finalize_bucket(&Mutex::default()).await.unwrap();
        assert_eq!(read_only_pin(&cluster).1.is_completed(), has_head);
        assert_eq!(host.check_disks().await.problems.len(), usize::from(!has_head));
    }
}
