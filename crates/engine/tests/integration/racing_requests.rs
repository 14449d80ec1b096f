//! Requests that other hosts overtake between two of their requests to the store.

use std::collections::BTreeMap;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{EngineError, ForkSpecification, WakeMode};
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_unfinalized_cluster;

/// Loses the response to the next swap of a head, and holds every later request of `host` until the gate opens.
fn lose_swap_response(host: &Host) -> Gate {
    let (gate, mut is_swapped) = (Gate::default(), false);
    let shared = gate.clone();
    host.connection.set_interceptor(move |request| {
        if is_swapped {
            return Some(shared.hold_request());
        }
        is_swapped = request.method == Method::Put && request.key.starts_with("heads/");
        is_swapped.then_some(Fault::LoseResponse)
    });
    gate
}

/// Runs `request`, and `rival` while `gate` holds it.
async fn run_overtaken<T>(gate: Gate, request: impl Future<Output = T>, rival: impl Future<Output = ()>) -> T {
    let run_rival = async {
        gate.wait_until_reached().await;
        rival.await;
        gate.open();
    };
    futures::join!(request, run_rival).0
}

async fn start_with_sleeping_disk(cluster: &Cluster) -> (Host, Host) {
    let (slow, peer) = (cluster.start_host().await, cluster.start_host().await);
    peer.create_filled_disk("disk", 1).await;
    (slow, peer)
}

fn build_label_change(value: Option<&str>) -> BTreeMap<String, Option<String>> {
    [("owner".to_owned(), value.map(str::to_owned))].into()
}

#[tokio::test(start_paused = true)]
async fn resize_is_not_repeated_after_a_restore() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (slow, peer) = start_with_sleeping_disk(&cluster).await;
    peer.create_snapshot("disk", "small").await;
    let restore = async {
        sleep_seconds(1).await;
        assert_eq!(peer.engine.get_disk_info(&name).await.unwrap().size, 2 * DISK_SIZE);
        peer.engine.restore_snapshot(&name, &parse_name("small")).await.unwrap();
    };
    let result = run_overtaken(lose_swap_response(&slow), slow.engine.resize_disk(&name, 2 * DISK_SIZE), restore).await;
    assert_eq!(peer.engine.get_disk_info(&name).await.unwrap().size, DISK_SIZE);
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn label_change_is_not_repeated_after_its_reversal() {
    for is_awake in [true, false] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        if is_awake {
            slow.wake_disk("disk").await;
        }
        let revert = async {
            sleep_seconds(30).await;
            slow.pause_for_takeover().await;
            assert_eq!(peer.engine.get_disk_info(&name).await.unwrap().details.labels.len(), 1);
            peer.engine.update_labels(&name, build_label_change(None)).await.unwrap();
        };
        let change = slow.engine.update_labels(&name, build_label_change(Some("old")));
        let result = run_overtaken(lose_swap_response(&slow), change, revert).await;
        assert_eq!(peer.engine.get_disk_info(&name).await.unwrap().details.labels.len(), 0, "is_awake={is_awake}");
        assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn label_change_whose_response_is_lost_succeeds_beside_other_changes() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (slow, peer) = start_with_sleeping_disk(&cluster).await;
    let change = slow.engine.update_labels(&name, build_label_change(Some("old")));
    let result = run_overtaken(lose_swap_response(&slow), change, peer.create_snapshot("disk", "base")).await;
    assert_eq!(result.unwrap().details.labels.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn deleted_snapshot_is_not_created_again() {
    let (cluster, name, snapshot) = (Cluster::default(), parse_name("disk"), parse_name("base"));
    let (slow, peer) = start_with_sleeping_disk(&cluster).await;
    let delete = async {
        sleep_seconds(1).await;
        peer.delete_snapshot("disk", "base").await;
        peer.collect_garbage().await;
    };
    let result = run_overtaken(lose_swap_response(&slow), slow.engine.create_snapshot(&name, &snapshot), delete).await;
    assert_eq!(peer.engine.list_snapshots(&name).await.unwrap(), []);
    assert!(matches!(result, Err(EngineError::Conflict(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn snapshot_deletion_is_not_repeated_on_a_later_incarnation() {
    for is_purged in [false, true] {
        let (cluster, name, snapshot) = (Cluster::default(), parse_name("disk"), parse_name("base"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        peer.create_snapshot("disk", "base").await;
        let replace_disk = async {
            sleep_seconds(1).await;
            if is_purged {
                peer.delete_disk("disk").await;
                peer.collect_garbage().await;
                peer.engine.create_disk(&name, DISK_SIZE).await.unwrap();
            } else {
                peer.engine.soft_delete_disk(&name).await.unwrap();
                peer.engine.undelete_disk(&name, None, &name).await.unwrap();
            }
            peer.wake_disk("disk").await;
            peer.create_snapshot("disk", "base").await;
        };
        let deletion = slow.engine.delete_snapshot(&name, &snapshot);
        let result = run_overtaken(lose_swap_response(&slow), deletion, replace_disk).await;
        // After `HeldElsewhere`, the host would forward the request to the later incarnation.
        assert!(matches!(result, Err(EngineError::Conflict(_))), "is_purged={is_purged} result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn edit_that_took_effect_before_a_deletion_does_not_report_a_missing_disk() {
    for (edit, is_undeleted) in
        ["restore", "delete snapshot", "sleep"].into_iter().flat_map(|edit| [(edit, true), (edit, false)])
    {
        let (cluster, name, snapshot) = (Cluster::default(), parse_name("disk"), parse_name("base"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        peer.create_snapshot("disk", "base").await;
        if edit == "sleep" {
            peer.wake_disk("disk").await;
            peer.engine.suspend_disk(&name).await.unwrap();
        }
        let request = async {
            match edit {
                "restore" => slow.engine.restore_snapshot(&name, &snapshot).await.map(drop),
                "sleep" => slow.engine.end_attachment(&name, None, false).await.map(drop),
                _ => slow.engine.delete_snapshot(&name, &snapshot).await,
            }
        };
        let delete = async {
            sleep_seconds(1).await;
            peer.engine.soft_delete_disk(&name).await.unwrap();
            match is_undeleted {
                true => drop(peer.engine.undelete_disk(&name, None, &name).await.unwrap()),
                false => peer.engine.purge_disk(&name, None).await.unwrap(),
            }
        };
        let result = run_overtaken(lose_swap_response(&slow), request, delete).await;
        assert!(
            matches!(result, Err(EngineError::Conflict(_))),
            "edit={edit} is_undeleted={is_undeleted} result={result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn fork_and_export_of_the_current_content_succeed_after_a_late_refusal() {
    for is_export in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        let gate = slow.hold_requests(Method::Put, "heads/disk/");
        let request = async {
            if is_export {
                slow.engine.begin_export(&name, None).await.map(drop)
            } else {
                slow.engine.fork_disk(ForkSpecification::new(&parse_name("fork"), &name, None)).await.map(drop)
            }
        };
        let swap_twice = async {
            peer.create_snapshot("disk", "first").await;
            peer.create_snapshot("disk", "second").await;
            sleep_seconds(2).await;
        };
        assert_eq!(run_overtaken(gate, request, swap_twice).await, Ok(()), "is_export={is_export}");
    }
}

#[tokio::test(start_paused = true)]
async fn overtaken_undelete_returns_the_last_disk_of_its_name() {
    for (disk_count, method) in [(2, Method::Get), (2, Method::Put), (1, Method::Get), (1, Method::Put)] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (slow, peer) = (cluster.start_host().await, cluster.start_host().await);
        let mut expected_id = String::new();
        for _ in 0..disk_count {
            expected_id = peer.engine.create_disk(&name, DISK_SIZE).await.unwrap().disk.id;
            peer.engine.soft_delete_disk(&name).await.unwrap();
        }
        // Holds the reads that follow the listing, or else the reservation.
        let (gate, mut list_count) = (Gate::default(), 0);
        let shared = gate.clone();
        slow.connection.set_interceptor(move |request| {
            let is_head = request.key.starts_with("heads/");
            list_count += usize::from(is_head && request.method == Method::List);
            (is_head && request.method == method && list_count > 0).then(|| shared.hold_request())
        });
        let undelete_and_delete = async {
            peer.engine.undelete_disk(&name, None, &name).await.unwrap();
            peer.engine.soft_delete_disk(&name).await.unwrap();
        };
        let result = run_overtaken(gate, slow.engine.undelete_disk(&name, None, &name), undelete_and_delete).await;
        assert_eq!(result.unwrap().disk.id, expected_id, "disk_count={disk_count} method={method:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn undelete_does_not_skip_a_disk_that_is_deleted_during_its_search() {
    // Only a claim lists the name again.
    for (cluster, method, index) in
        [(Cluster::default(), Method::Put, 1), (create_unfinalized_cluster(), Method::List, 2)]
    {
        let ((slow, peer), name) = (start_with_sleeping_disk(&cluster).await, parse_name("disk"));
        peer.engine.soft_delete_disk(&name).await.unwrap();
        let (gate, mut request_count) = (Gate::default(), 0);
        let shared = gate.clone();
        slow.connection.set_interceptor(move |request| {
            let is_counted = request.key.starts_with("heads/") && request.method == method;
            request_count += usize::from(is_counted);
            (is_counted && request_count == index).then(|| shared.hold_request())
        });
        let create_and_delete = async {
            peer.engine.create_disk(&name, 2 * DISK_SIZE).await.unwrap();
            peer.engine.soft_delete_disk(&name).await.unwrap();
        };
        let result = run_overtaken(gate, slow.engine.undelete_disk(&name, None, &name), create_and_delete).await;
        assert_eq!(result.unwrap().disk.size, 2 * DISK_SIZE, "method={method:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_fork_succeeds_without_its_source() {
    let cluster = Cluster::default();
    let (holder, host) = start_with_sleeping_disk(&cluster).await;
    let [disk, base, of_snapshot, of_content] = ["disk", "base", "of-snapshot", "of-content"].map(parse_name);
    let fork_snapshot = async |name| host.engine.create_fork(name, &disk, &base).await;
    let fork_content = async |name| host.engine.fork_disk(ForkSpecification::new(name, &disk, None)).await;
    host.create_snapshot("disk", "base").await;
    fork_snapshot(&of_snapshot).await.unwrap();
    fork_content(&of_content).await.unwrap();

    host.delete_snapshot("disk", "base").await;
    assert!(fork_snapshot(&of_snapshot).await.unwrap().already_existed);
    holder.wake_disk("disk").await;
    holder.process.crash();
    sleep_seconds(60).await;
    assert!(fork_content(&of_content).await.unwrap().already_existed);
    host.delete_disk("disk").await;
    assert!(fork_snapshot(&of_snapshot).await.unwrap().already_existed);
    assert!(fork_content(&of_content).await.unwrap().already_existed);
    assert!(matches!(fork_snapshot(&of_content).await, Err(EngineError::NotFound(_))));
    assert!(matches!(fork_content(&of_snapshot).await, Err(EngineError::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn fork_of_an_earlier_release_is_no_fork_of_the_current_content() {
    let cluster = Cluster::default();
    let (_, host) = start_with_sleeping_disk(&cluster).await;
    host.create_snapshot("disk", "base").await;
    host.create_fork("fork", "disk", "base").await;
    let key = "heads/fork/00000000";
    let mut head = wakedisk_format::Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
    (head.parent_snapshot_name, head.inherited_content) = (None, None);
    cluster.store.set_object(key, Some(head.encode(key)));
    let result = host.engine.fork_disk(ForkSpecification::new(&parse_name("fork"), &parse_name("disk"), None)).await;
    assert!(matches!(result, Err(EngineError::AlreadyExists(_))), "result={result:?}");
}

#[tokio::test(start_paused = true)]
async fn listing_during_a_graceful_stop_reports_no_takeover() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (slow, holder) = start_with_sleeping_disk(&cluster).await;
    holder.wake_disk("disk").await;
    let describe =
        async { futures::try_join!(slow.engine.get_disk_info(&name), slow.engine.catalog.list_disks(None, 10)) };
    let stop = async {
        sleep_seconds(1).await;
        holder.engine.suspend_disk(&name).await.unwrap();
        holder.engine.shut_down().await.unwrap();
    };
    let (info, page) = run_overtaken(slow.hold_requests(Method::Get, "logs/"), describe, stop).await.unwrap();
    let expected = slow.engine.get_disk_info(&name).await.unwrap();
    assert!(expected.suspended_by.is_some());
    assert_eq!((info, page.disks), (expected.clone(), vec![expected]));
}

#[tokio::test(start_paused = true)]
async fn overtaken_sleep_describes_no_redirect_or_tombstone() {
    for is_undeleted in [true, false] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        let delete = async {
            peer.engine.soft_delete_disk(&name).await.unwrap();
            match is_undeleted {
                true => drop(peer.engine.undelete_disk(&name, None, &name).await.unwrap()),
                false => peer.engine.purge_disk(&name, None).await.unwrap(),
            }
        };
        let gate = slow.hold_requests(Method::Put, "heads/");
        let result = run_overtaken(gate, slow.engine.end_attachment(&name, None, false), delete).await;
        assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn disk_with_a_damaged_record_has_no_content_version() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let holder = cluster.start_host().await;
    let disk = holder.create_awake_disk("disk").await;
    Image::default().write_blocks(&disk, [0]).await;
    disk.flush().await.unwrap();
    sleep_seconds(1).await;
    holder.process.crash();
    crate::commit_log::damage_records(&cluster, "disk");
    let host = cluster.start_host().await;
    let result = host.engine.wake_disk(&name, WakeMode::Force).await;
    assert!(matches!(result, Err(EngineError::Damaged(_))));
    assert_eq!(host.engine.get_disk_info(&name).await.unwrap().content_version, None);
    assert_eq!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks[0].content_version, None);
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_deny_a_disk_that_is_undeleted_meanwhile() {
    for method in [Method::List, Method::Put] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (slow, peer) = start_with_sleeping_disk(&cluster).await;
        peer.engine.soft_delete_disk(&name).await.unwrap();
        let undelete = async { drop(peer.engine.undelete_disk(&name, None, &name).await.unwrap()) };
        let gate = slow.hold_requests(method, "heads/disk/");
        let result = run_overtaken(gate, slow.engine.purge_disk(&name, None), undelete).await;
        let is_live = peer.engine.get_disk_info(&name).await.is_ok();
        assert!(
            matches!((&result, is_live), (Ok(()), false) | (Err(EngineError::Conflict(_)), true)),
            "method={method:?} result={result:?} is_live={is_live}"
        );
    }
}
