//! Undeletes that crash or stall between their reservation, link and commit.

use wakedisk_engine::{Creation, EngineError, GcOptions};
use wakedisk_format::{DiskKey, Head};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use super::script::*;
use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};

const SOURCE_KEY: &str = "heads/disk/00000000";
const HEAD_PUT_OF_NEW: Matcher = |request| HEAD_PUT(request) && request.key.starts_with("heads/new/");
/// The number of PUTs after which an undelete has taken each step.
const RESERVED: usize = 1;
const LINKED: usize = 2;
const COMMITTED: usize = 3;

/// Returns a cluster with the soft-deleted disk `disk`, and its content.
async fn create_deleted_disk() -> (Cluster, Host, Image) {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 4).await;
    host.engine.soft_delete_disk(&parse_name("disk")).await.unwrap();
    (cluster, host, image)
}

async fn undelete_disk(host: &Host, new_name: &str) -> Result<Creation, EngineError> {
    host.engine.undelete_disk(&parse_name("disk"), None, &parse_name(new_name)).await
}

/// Crashes a host after `put_count` PUTs of an undelete of `disk` as `new`.
async fn crash_undelete(cluster: &Cluster, put_count: usize) {
    let host = cluster.start_host().await;
    crash_after_puts(&host, put_count, undelete_disk(&host, "new")).await;
}

async fn is_retained(host: &Host) -> bool {
    !host.engine.catalog.list_deleted_disks(None).await.unwrap().disks.is_empty()
}

#[tokio::test(start_paused = true)]
async fn disk_is_retained_until_the_link_and_live_from_then_on() {
    for put_count in 0..=COMMITTED {
        for request in ["list", "status", "create", "gc", "undelete"] {
            let ((cluster, host, image), name) = (create_deleted_disk().await, parse_name("new"));
            crash_undelete(&cluster, put_count).await;
            let (is_moved, context) = (put_count >= LINKED, format!("put_count={put_count} request={request}"));
            assert_eq!(is_retained(&host).await, !is_moved, "{context}");
            assert_eq!(host.check_disks().await.problems, [""; 0], "{context}");
            let is_found = match request {
                "list" => !host.engine.catalog.list_disks(None, 10).await.unwrap().disks.is_empty(),
                "status" => host.engine.get_disk_info(&name).await.is_ok(),
                "create" => host.engine.create_disk(&name, DISK_SIZE).await.unwrap().already_existed,
                "gc" => {
                    host.collect_garbage().await;
                    host.check_disks().await.disk_count == 1
                }
                _ => undelete_disk(&host, "new").await.unwrap().already_existed,
            };
            assert_eq!(is_found, is_moved, "{context}");
            host.collect_garbage().await;
            let result = undelete_disk(&host, "other").await;
            assert_eq!(result.is_ok(), !is_moved && request != "undelete", "{context} result={result:?}");
            cluster.assert_content(if result.is_ok() { "other" } else { "new" }, &image).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retained_disk_can_be_undeleted_whatever_happens_to_the_destination_of_a_crashed_undelete() {
    for undelete_put_count in 0..=COMMITTED {
        for create_put_count in 0..=3 {
            let ((cluster, host, image), name) = (create_deleted_disk().await, parse_name("new"));
            crash_undelete(&cluster, undelete_put_count).await;
            let creator = cluster.start_host().await;
            crash_after_puts(&creator, create_put_count, creator.engine.create_disk(&name, 2 * DISK_SIZE)).await;
            let was_retained = is_retained(&host).await;
            for key in cluster.store.list_keys("heads/new/0") {
                cluster.store.set_object(&key, Some("damaged".into()));
            }
            drop(host.engine.purge_damaged_heads(&name).await);
            assert_eq!(is_retained(&host).await, was_retained);
            if was_retained {
                undelete_disk(&host, "disk").await.unwrap();
                cluster.assert_content("disk", &image).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn collector_does_not_commit_a_reservation_whose_link_a_restore_has_undone() {
    let (cluster, host, image) = create_deleted_disk().await;
    let unlinked_source = cluster.store.get_object(SOURCE_KEY);
    crash_undelete(&cluster, LINKED).await;
    let commit = Gate::default();
    let gate = commit.clone();
    host.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/new/")).then(|| {
            gate.mark_reached();
            Fault::Refuse(StoreError::Unavailable("stopped".to_owned()))
        })
    });
    let collection = host.run_collection(GcOptions::default());
    commit.wait_until_reached().await;
    host.cut_off_store();
    sleep_seconds(10).await;
    cluster.store.set_object(SOURCE_KEY, unlinked_source);
    host.connection.clear_interceptor();
    collection.await;
    assert!(host.engine.get_disk_info(&parse_name("new")).await.is_err(), "the disk has two heads");
    undelete_disk(&host, "other").await.unwrap();
    cluster.assert_content("other", &image).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_link_does_not_lead_to_a_cancelled_reservation() {
    for canceller in ["create", "gc", "purge"] {
        let (cluster, host, image) = create_deleted_disk().await;
        let undeleter = cluster.start_host().await;
        let link = undeleter.hold_requests(Method::Put, SOURCE_KEY);
        let cancel = async {
            link.wait_until_reached().await;
            match canceller {
                "create" => drop(host.engine.create_disk(&parse_name("new"), DISK_SIZE).await.unwrap()),
                "purge" => host.engine.purge_disk(&parse_name("disk"), None).await.unwrap(),
                _ => {}
            }
            host.collect_garbage().await;
            link.open();
        };
        match (canceller, tokio::join!(undelete_disk(&undeleter, "new"), cancel).0) {
            ("create", Err(EngineError::AlreadyExists(_))) => {
                undelete_disk(&host, "other").await.unwrap();
                cluster.assert_content("other", &image).await;
            }
            ("gc", Ok(_)) => cluster.assert_content("new", &image).await,
            ("purge", Err(EngineError::NotFound(_))) => cluster.assert_no_data(),
            (_, result) => panic!("canceller={canceller} result={result:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repetition_does_not_link_a_reservation_that_is_being_cancelled() {
    let (cluster, host, image) = create_deleted_disk().await;
    crash_undelete(&cluster, RESERVED).await;
    let (creator, name) = (cluster.start_host().await, parse_name("new"));
    let (cancellation, next_put) = (Gate::default(), Gate::default());
    // The first PUT tries the name as an unused one.
    set_script(&creator, [hold_after(HEAD_PUT_OF_NEW, 1, &cancellation)]);
    let repeat_undelete = async {
        cancellation.wait_until_reached().await;
        set_script(&host, [hold_after(HEAD_PUT_OF_NEW, 0, &next_put)]);
        let continue_cancellation = async {
            next_put.wait_until_reached().await;
            cancellation.open();
        };
        tokio::join!(undelete_disk(&host, "new"), continue_cancellation).0
    };
    let create = async {
        creator.engine.create_disk(&name, 2 * DISK_SIZE).await.unwrap();
        next_put.open();
    };
    assert!(matches!(tokio::join!(repeat_undelete, create).0, Err(EngineError::AlreadyExists(_))));
    undelete_disk(&host, "other").await.unwrap();
    cluster.assert_content("other", &image).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_reservation_while_its_source_is_lost() {
    for (put_count, is_restored) in [(RESERVED, true), (LINKED, true), (LINKED, false)] {
        let ((cluster, host, image), name) = (create_deleted_disk().await, parse_name("new"));
        crash_undelete(&cluster, put_count).await;
        let source = cluster.store.get_object(SOURCE_KEY);
        cluster.store.set_object(SOURCE_KEY, None);
        assert_eq!(host.run_collection(Default::default()).await.error_count, 1);
        assert!(matches!(host.engine.create_disk(&name, DISK_SIZE).await, Err(EngineError::Damaged(_))));
        let damaged_names = host.engine.catalog.list_disks(None, 10).await.unwrap().damaged_names;
        assert_eq!(damaged_names, [parse_name("disk"), name.clone()].into());
        assert!(host.check_disks().await.problems[0].contains(SOURCE_KEY));
        if is_restored {
            cluster.store.set_object(SOURCE_KEY, source);
            assert_eq!(undelete_disk(&host, "new").await.unwrap().already_existed, put_count == LINKED);
            cluster.assert_content("new", &image).await;
        } else {
            host.engine.purge_damaged_heads(&name).await.unwrap();
            assert!(!host.engine.create_disk(&name, DISK_SIZE).await.unwrap().already_existed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn claim_fails_on_a_reservation_of_the_same_disk() {
    let (cluster, host, image) = create_deleted_disk().await;
    crash_undelete(&cluster, RESERVED).await;
    // A request that began before the bucket was finalized.
    let source = Head::decode(SOURCE_KEY, &cluster.store.get_object(SOURCE_KEY).unwrap()).unwrap();
    let destination = Some(DiskKey { name: parse_name("new"), incarnation: 0 });
    let claim = Head { swap_count: source.swap_count + 1, destination, ..source };
    cluster.store.set_object(SOURCE_KEY, Some(claim.encode(SOURCE_KEY)));
    assert!(is_retained(&host).await);
    undelete_disk(&host, "other").await.unwrap();
    host.collect_garbage().await;
    cluster.assert_content("other", &image).await;
}
